//! Senders who keep more raw transactions open than a block holds.

use sb_client::eth::{EthMethod, SignedTransaction};
use sb_gateway::CallId;
use sb_ledger::{BlockSize, StandardPolicy};
use sb_protocol::{Network, action::kind::EVM};
use sb_sim::{RawCall, Story};

use crate::{CASH, SHOP, THREE_LEDGERS};

const SENDERS: u64 = 100;
const CONNECTIONS: u64 = 16;
const PAUSE_MS: u64 = 200;

/// Once all its calls are answered, those that have not landed are made again after a pause.
struct Batch {
    connection: u64,
    left: Vec<EthMethod>,
    calls: Vec<CallId>,
    due_ms: u64,
}

fn network() -> Network {
    let mut network = Story::network(&THREE_LEDGERS[..1]);
    network.ledgers[0].kind = EVM;
    network
}

fn raw(user: u64, nonce: u64) -> EthMethod {
    let step =
        RawCall { nonce, to: Some(SHOP), input: Vec::new() }.sign(&Story::user(user), network().name, CASH);
    EthMethod::Send(SignedTransaction::new(step.data).unwrap().into())
}

/// The client is that of `bench/versus-anvil`. Each batch has one nonce of every sender.
#[test]
fn senders_with_a_whole_block_of_open_nonces_do_not_stall() {
    let mut story = Story::start(0, network(), Story::genesis(SENDERS, 1));
    let began_ms = story.now_ms();
    let mut batches = Vec::from_iter((0..300).map(|nonce| {
        let (connection, left) = (nonce % CONNECTIONS, (0..SENDERS).map(|user| raw(user, nonce)).collect());
        Batch { connection, left, calls: Vec::new(), due_ms: began_ms + 10 * connection }
    }));
    while !batches.is_empty() {
        let now_ms = story.now_ms();
        assert!(now_ms - began_ms < 10_000, "{} batches have yet to land", batches.len());
        batches.retain_mut(|Batch { connection, left, calls, due_ms }| {
            if calls.is_empty() && *due_ms <= now_ms {
                let gateway = (*connection % 2) as u16;
                calls
                    .extend(left.iter().map(|it| story.begin_eth_on(gateway, *connection, CASH, it.clone())));
            } else if !calls.is_empty() && calls.iter().all(|&call| story.has_answer(call)) {
                let mut answers = calls.drain(..).map(|call| story.eth_answer(call));
                left.retain(|_| !matches!(answers.next(), Some(Ok(Ok(_)))));
                *due_ms = now_ms + PAUSE_MS;
            }
            !left.is_empty()
        });
        story.wait_ms(20);
    }
}

#[test]
fn one_early_nonce_does_not_keep_a_small_block_crowded() {
    let policy = StandardPolicy {
        block_size: BlockSize { singles: 3, ..BlockSize::default() },
        ..StandardPolicy::default()
    };
    let mut story = Story::start_with_policy(0, network(), Story::genesis(4, 1), (CASH, policy));
    let crowd = [1, 2, 3].map(|user| story.begin_eth(CASH, raw(user, 0)));
    crowd.into_iter().for_each(|call| assert!(matches!(story.eth_answer(call), Ok(Ok(_)))));
    // The ledger takes it, and its cut then says that the nonce is too high.
    let answer = story.ask_eth(CASH, raw(0, 9));
    assert!(matches!(answer, Ok(Err(_))), "{answer:?}");
}
