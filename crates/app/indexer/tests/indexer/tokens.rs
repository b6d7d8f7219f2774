//! Tokens on an EVM ledger whose one transaction mints.

use std::sync::Mutex;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use jsonrpsee::{ConnectionId, RpcModule, types::ErrorObjectOwned};
use sb_indexer::api::{GetAlarms, GetFeed, GetHoldings};
use sb_protocol::{Bundle, BundleId, Name, Step, action::kind};
use serde_json::{Value, json};

use crate::{
    ALICE, BOB, SELLER, Stage,
    gateway::{Chains, MONEY},
    payment, until,
};

/// What the gateway's `eth_` methods say.
#[derive(Default)]
pub(crate) struct Eth {
    bundle: Option<BundleId>,
    /// What blocks from 3 on have in its place. With it, the ledger's own block vanishes once block 2 is first asked for.
    later: Option<BundleId>,
    /// What those blocks have, if the ledger's own is to stay.
    settled_late: Option<BundleId>,
    /// Those blocks begin so much later.
    extra_blocks: u64,
    /// Whether the blocks before those are pruned.
    are_first_pruned: bool,
    minted: U256,
    /// The topics and the words of data of each log, in place of the mint's.
    logs: Vec<(Vec<B256>, Vec<U256>)>,
    has_too_many_logs: bool,
    /// Whether the first connection never gets the block.
    lags: bool,
    first_connection: Option<ConnectionId>,
    last_connection: Option<ConnectionId>,
}

impl Eth {
    fn logs(&self) -> Value {
        let topics =
            [keccak256("Transfer(address,address,uint256)"), B256::ZERO, B256::left_padding_from(&ALICE.0)];
        let mint = [(topics.to_vec(), vec![self.minted])];
        let log = |(topics, data): &(Vec<B256>, Vec<U256>)| {
            json!({
                "address": SELLER,
                "topics": topics,
                "data": Bytes::from_iter(data.iter().flat_map(U256::to_be_bytes::<32>)),
                "blockHash": B256::ZERO,
                "transactionIndex": "0x0",
            })
        };
        if self.logs.is_empty() { &mint[..] } else { &self.logs }.iter().map(log).collect()
    }
}

pub(crate) fn serve(module: &mut RpcModule<Mutex<Chains>>) {
    for method in ["eth_getBlockByNumber", "eth_getLogs", "eth_getTransactionReceipt"] {
        let registered = module.register_method(method, move |parameters, chains, extensions| {
            let (Chains { eth, pruned_below, .. }, connection) =
                (&mut *chains.lock().unwrap(), *extensions.get().unwrap());
            if eth.later.is_some() && eth.first_connection.is_none() {
                pruned_below.insert(Name::new("rollup"), 2);
            }
            eth.last_connection = Some(connection);
            let is_behind = *eth.first_connection.get_or_insert(connection) == connection && eth.lags;
            let is_later =
                parameters.sequence().next::<U256>().is_ok_and(|number| number > 2 + eth.extra_blocks);
            let bundle = eth.later.or(eth.settled_late).filter(|_| is_later).or(eth.bundle);
            let transaction = json!({ "hash": B256::ZERO, "bundleId": bundle });
            match method {
                "eth_getBlockByNumber" if is_behind => Ok(Value::Null),
                "eth_getBlockByNumber" if eth.are_first_pruned && !is_later => {
                    Err(ErrorObjectOwned::owned(4444, "pruned", None::<()>))
                }
                "eth_getBlockByNumber" => Ok(json!({ "hash": B256::ZERO, "transactions": [transaction] })),
                "eth_getLogs" if eth.has_too_many_logs => {
                    Err(ErrorObjectOwned::owned(-32602, "too large", None::<()>))
                }
                "eth_getLogs" => Ok(eth.logs()),
                _ => Ok(json!({ "logs": eth.logs() })),
            }
        });
        registered.unwrap();
    }
}

async fn after_a_call(eth: Eth) -> (Stage, Bundle) {
    let (stage, ledger) = (Stage::new().await, Name::new("rollup"));
    let mint = Bundle { steps: vec![Step::call(ledger, ALICE, SELLER, &[1][..])], ..payment(ALICE, 1) };
    stage.gateway.chains().add_ledger(ledger, kind::EVM);
    let bundle = Some(stage.id(&mint));
    stage.gateway.chains().eth = Eth { bundle, ..eth };
    stage.gateway.chains().land(&[&mint]);
    stage.gateway.chains().land(&[]);
    stage.caught_up(0).await;
    (stage, mint)
}

async fn mint_is_listed(eth: Eth) -> (Stage, Bundle) {
    let (minted, (stage, mint)) = (eth.minted, after_a_call(eth).await);
    let tokens = stage.ask(GetHoldings { account: ALICE }).await.value.tokens;
    assert_eq!(Vec::from_iter(tokens.into_iter().map(|it| it.amount)), [minted.to_string()]);
    (stage, mint)
}

const SINGLE: &str = "TransferSingle(address,address,address,uint256,uint256)";
const ME: U256 = U256::from_be_slice(&ALICE.0);

fn log(event: &str, indexed: &[U256], data: &[U256]) -> (Vec<B256>, Vec<U256>) {
    ([keccak256(event)].into_iter().chain(indexed.iter().map(|&it| it.into())).collect(), data.into())
}

/// Her tokens of the one contract as amount, ids and amounts, and whether its ledger is covered.
async fn alices_tokens(stage: &Stage) -> (String, bool) {
    let said = stage.ask(GetHoldings { account: ALICE }).await.value;
    let tokens = said
        .tokens
        .iter()
        .map(|it| format!("{} [{}] [{}]", it.amount, it.ids.join(" "), it.amounts.join(" ")));
    (tokens.collect(), said.not_covered.is_empty())
}

#[tokio::test]
async fn each_standards_tokens_are_counted_or_their_ledger_is_not_covered() {
    let n = |number: u64| U256::from(number);
    let transfer = |indexed: &[U256], data: &[U256]| log("Transfer(address,address,uint256)", indexed, data);
    let run = |first, last| {
        log("ConsecutiveTransfer(uint256,uint256,address,address)", &[first, n(0), ME], &[last])
    };
    let batch = |data: &[u64]| {
        let data = Vec::from_iter(data.iter().map(|&it| n(it)));
        log("TransferBatch(address,address,address,uint256[],uint256[])", &[n(9), n(0), ME], &data)
    };
    let lowest = Vec::from_iter((1..=500).map(|id| id.to_string())).join(" ");
    let endless = format!("{} [{lowest}] []", U256::MAX);
    let cases = [
        (vec![log(SINGLE, &[n(9), n(0), ME], &[n(0), n(5)])], "5 [0] [5]", true),
        (
            vec![batch(&[64, 160, 2, 7, 3, 2, 4, 6]), log(SINGLE, &[ME, ME, n(9)], &[n(7), n(1)])],
            "9 [3 7] [6 3]",
            true,
        ),
        (
            vec![log("Transfer(address,address,address,uint256,uint256)", &[n(0), ME, n(2)], &[n(9), n(8)])],
            "8 [2] [8]",
            true,
        ),
        (
            vec![
                run(n(3), n(6)),
                run(n(7), n(8)),
                transfer(&[ME, n(9), n(3)], &[]),
                transfer(&[ME, n(9), n(5)], &[]),
            ],
            "4 [4 6 7 8] []",
            true,
        ),
        (vec![run(n(1), U256::MAX)], &endless, true),
        (vec![run(n(2), n(1))], "", false),
        (vec![batch(&[64, 128, 1, 7, 0])], "", false),
        (vec![log("Deposit(address,uint256)", &[ME], &[n(5)])], "", false),
        (vec![transfer(&[], &[n(0), ME, n(1)])], "", false),
        (vec![transfer(&[ME, n(9)], &[n(1)])], "", false),
        (vec![log("Deposit(address,uint256)", &[n(9)], &[n(5)])], "", true),
    ];
    for (logs, tokens, is_covered) in cases {
        let (stage, _) = after_a_call(Eth { logs, ..Eth::default() }).await;
        assert_eq!(alices_tokens(&stage).await, (tokens.into(), is_covered));
    }
}

#[tokio::test]
async fn a_ledger_whose_blocks_an_older_release_has_indexed_is_not_covered() {
    let logs = vec![log(SINGLE, &[ME, U256::ZERO, ME], &[U256::ONE; 2])];
    let (mut stage, _) = after_a_call(Eth { logs, ..Eth::default() }).await;
    stage.restart_after("DROP TABLE more_tokens; DROP TABLE counted");
    stage.gateway.chains().land(&[]);
    stage.caught_up(0).await;
    assert_eq!(alices_tokens(&stage).await, (String::new(), false));
}

#[tokio::test]
async fn the_largest_balance_is_listed() {
    mint_is_listed(Eth { minted: U256::MAX, ..Eth::default() }).await;
}

#[tokio::test]
async fn a_block_with_more_logs_than_fit_in_an_answer_is_indexed() {
    mint_is_listed(Eth { minted: U256::ONE, has_too_many_logs: true, ..Eth::default() }).await;
}

#[tokio::test]
async fn a_gateway_that_lacks_a_block_is_left() {
    mint_is_listed(Eth { minted: U256::ONE, lags: true, ..Eth::default() }).await;
}

#[tokio::test]
async fn the_connection_that_has_worked_after_a_failure_is_kept() {
    let (stage, mint) = mint_is_listed(Eth { minted: U256::ONE, lags: true, ..Eth::default() }).await;
    let (good, later) = (stage.gateway.chains().eth.last_connection, Bundle { expires_at: 599, ..mint });
    stage.gateway.chains().eth.settled_late = Some(stage.id(&later));
    stage.gateway.chains().land(&[&later]);
    stage.caught_up(0).await;
    assert_eq!(stage.gateway.chains().eth.last_connection, good);
}

#[tokio::test]
async fn a_part_that_a_restore_has_voided_is_not_searched_for_without_end() {
    let (stage, ledger) = (Stage::new().await, Name::new("rollup"));
    let mut bought = payment(ALICE, 1);
    bought.steps.push(Step::call(ledger, ALICE, SELLER, &[1][..]));
    stage.gateway.chains().add_ledger(ledger, kind::EVM);
    stage.gateway.chains().eth.bundle = Some(BundleId([7; 32]));
    stage.gateway.chains().seal(ledger, &[&bought], &[]);
    until("it searches", async || stage.gateway.chains().eth.first_connection.is_some()).await;
    {
        let mut chains = stage.gateway.chains();
        chains.blocks.insert(ledger, Vec::new());
        chains.seal(ledger, &[], &[&bought]);
    }
    stage.caught_up(0).await;
    assert_eq!(stage.history(ALICE).await, []);
}

#[tokio::test]
async fn a_part_that_a_restore_settles_anew_under_the_same_header_has_its_new_logs() {
    for (retention_s, is_restarted) in [(None, false), (Some(86_400), false), (Some(86_400), true)] {
        let (mut stage, ledger) = (Stage::new().await, Name::new("rollup"));
        let mut bought = payment(ALICE, 1);
        bought.steps.push(Step::call(ledger, ALICE, SELLER, &[1][..]));
        stage.gateway.chains().network.retention_s = retention_s;
        stage.gateway.chains().add_ledger(ledger, kind::EVM);
        stage.gateway.chains().land(&[]);
        stage.caught_up(0).await;
        let bundle = Some(stage.id(&bought));
        let settle = |chains: &mut Chains, at_ms, minted: u64| {
            chains.eth = Eth { bundle, minted: U256::from(minted), ..Eth::default() };
            chains.blocks.get_mut(&ledger).unwrap()[1].linked[0].settled_at_ms = at_ms;
        };
        {
            let mut chains = stage.gateway.chains();
            chains.land(&[&bought]);
            settle(&mut chains, 2100, 9);
        }
        stage.caught_up(0).await;
        assert_eq!(alices_tokens(&stage).await, ("9 [] []".into(), true));
        stage.indexer.take_if(|_| is_restarted);

        settle(&mut stage.gateway.chains(), 2900, 6);
        stage.gateway.chains().land(&[]);
        if is_restarted {
            stage.indexer = Some(stage.start(crate::genesis()).unwrap());
        }

        let has_next_block =
            async || stage.ask(GetAlarms::default()).await.as_of.heights.get(&ledger) == Some(&3);
        until("it has the next block", has_next_block).await;
        assert_eq!(alices_tokens(&stage).await, ("6 [] []".into(), true));
        assert_eq!(stage.caught_up(1).await.len(), 1);
    }
}

#[tokio::test]
async fn a_read_that_fails_between_two_eth_blocks_is_repeated_whole() {
    let (stage, ledger) = (Stage::new().await, Name::new("rollup"));
    let [first, second] = [1, 2].map(|amount| {
        let mut bought = payment(ALICE, amount);
        bought.steps.push(Step::call(ledger, ALICE, SELLER, &[1][..]));
        bought
    });
    stage.gateway.chains().add_ledger(ledger, kind::EVM);
    let [bundle, later] = [&first, &second].map(|it| Some(stage.id(it)));
    stage.gateway.chains().eth = Eth { bundle, later, minted: U256::ONE, ..Eth::default() };
    stage.gateway.chains().land(&[&first, &second]);
    until("a read has failed", async || stage.ask(GetAlarms::default()).await.troubles.contains_key(&ledger))
        .await;

    stage.gateway.chains().pruned_below.clear();

    stage.caught_up(0).await;
    assert_eq!(stage.ask(GetHoldings { account: ALICE }).await.value.tokens[0].amount, "2");
}

/// Known issue 145. Journal: journal/bugs/history-order-on-evm-ledgers.md.
#[tokio::test]
#[should_panic(expected = "the part ran last")]
async fn a_part_that_stayed_open_is_listed_after_the_single_that_ran_ahead_of_it() {
    let (stage, ledger) = (Stage::new().await, Name::new("rollup"));
    let single = Bundle { steps: vec![Step::call(ledger, ALICE, SELLER, &[1][..])], ..payment(ALICE, 1) };
    let mut bought = payment(ALICE, 1);
    bought.steps.extend(single.steps.clone());
    stage.gateway.chains().add_ledger(ledger, kind::EVM);
    let [bundle, settled_late] = [&single, &bought].map(|it| Some(stage.id(it)));
    stage.gateway.chains().eth = Eth { bundle, settled_late, ..Eth::default() };
    stage.gateway.chains().land(&[&bought]);
    stage.gateway.chains().land(&[&single]);
    stage.gateway.chains().land(&[]);
    stage.caught_up(0).await;
    assert_eq!(stage.history(ALICE).await, [&bought, &single].map(|it| stage.id(it)), "the part ran last");
}

/// A stranger's transaction may build on it, through a seat or a listing.
#[tokio::test]
async fn a_bundle_that_an_evm_ledger_ran_late_keeps_its_place_on_its_other_ledger() {
    let (stage, ledger) = (Stage::new().await, Name::new("rollup"));
    let single = Bundle { steps: vec![Step::call(ledger, ALICE, SELLER, &[1][..])], ..payment(ALICE, 1) };
    let mut bought = payment(ALICE, 1);
    bought.steps.extend(single.steps.clone());
    let later =
        Bundle { steps: vec![Step::transfer(MONEY, BOB, crate::Address([9; 20]), 1)], ..payment(BOB, 1) };
    stage.gateway.chains().add_ledger(ledger, kind::EVM);
    let [bundle, settled_late] = [&single, &bought].map(|it| Some(stage.id(it)));
    stage.gateway.chains().eth = Eth { bundle, settled_late, extra_blocks: 20, ..Eth::default() };
    for landed in [&[&bought][..], &[&later]].into_iter().chain([&[][..]; 19]).chain([&[&single][..], &[]]) {
        stage.gateway.chains().land(landed);
    }
    stage.caught_up(0).await;
    let feed = stage.ask(GetFeed::default()).await.value.entries;
    let listed = feed.iter().map(|it| it.bundle.id).filter(|&id| id != stage.id(&single));
    assert_eq!(Vec::from_iter(listed), [&bought, &later].map(|it| stage.id(it)));
}

#[tokio::test]
async fn a_part_that_stayed_open_is_indexed_though_the_blocks_before_its_logs_are_pruned() {
    let (stage, ledger) = (Stage::new().await, Name::new("rollup"));
    let mut bought = payment(ALICE, 1);
    bought.steps.push(Step::call(ledger, ALICE, SELLER, &[1][..]));
    stage.gateway.chains().add_ledger(ledger, kind::EVM);
    let settled_late = Some(stage.id(&bought));
    stage.gateway.chains().eth = Eth { settled_late, are_first_pruned: true, ..Eth::default() };
    stage.gateway.chains().land(&[&bought]);
    until("it is listed", async || {
        assert_eq!(stage.ask(GetAlarms::default()).await.troubles.get(&ledger), None);
        stage.history(ALICE).await == [stage.id(&bought)]
    })
    .await;
}

#[tokio::test]
async fn a_part_whose_logs_are_pruned_is_a_trouble_and_is_not_stored_without_them() {
    let (stage, ledger) = (Stage::new().await, Name::new("rollup"));
    let mut bought = payment(ALICE, 1);
    bought.steps.push(Step::call(ledger, ALICE, SELLER, &[1][..]));
    stage.gateway.chains().add_ledger(ledger, kind::EVM);
    let [bundle, settled_late] = [stage.id(&bought), BundleId([7; 32])].map(Some);
    stage.gateway.chains().eth = Eth { bundle, settled_late, are_first_pruned: true, ..Eth::default() };
    stage.gateway.chains().land(&[&bought]);
    until("it complains", async || stage.ask(GetAlarms::default()).await.troubles.contains_key(&ledger))
        .await;
    assert_eq!(stage.history(ALICE).await, []);
}
