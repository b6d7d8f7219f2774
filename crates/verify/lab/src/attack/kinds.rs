//! What each kind of attack sends.

use anyhow::{Context, Result};
use futures_util::{FutureExt, future::BoxFuture};
use rand::seq::IndexedRandom;
use sb_client::{
    ApiError, CallError, Connection, Method,
    api::{
        Cancel, GetBlock, GetEvent, GetNetwork, GetReceipt, MAX_REQUEST_BYTES, SendBundle, Simulate,
        SubscribeHeaders, Subscription,
    },
};
use sb_node::rpc::Limits;
use sb_protocol::{
    Address, BundleId, Genesis, MAX_STEPS, Name, SignedBundle, Step,
    action::{self, MAX_ADJACENT_SEATS, kind},
};
use serde_json::{Value, json};

use super::{
    bare::Message,
    stranger::{Key, Stranger},
};
use crate::scenario::{Attack, AttackKind};

/// What a funded key is given.
const FUNDS: u64 = 1_000_000_000;
/// How many different payments a replay goes round.
const REPLAYED: u64 = 4_000;
/// The transactions that are sent to make a large block, unless the scenario says.
const LARGE_BLOCK: u32 = 5_000;
/// What nearly fills a request.
const FILLING_BYTES: usize = MAX_REQUEST_BYTES as usize - 1_000;

/// What the strangers do for each number.
pub(super) enum Plan {
    /// They send this transaction.
    Send(ByNumber<SignedBundle>),
    /// They send it, and watch it on as many subscriptions as they can open.
    SendAndWatch(ByNumber<SignedBundle>),
    /// They make this call.
    Call(Box<dyn Fn(Connection) -> BoxFuture<'static, Result<(), CallError>> + Send + Sync>),
    /// They write this to a WebSocket, and make nothing of the answers.
    Write(Message),
}

pub(super) type ByNumber<T> = Box<dyn Fn(&Stranger, u64) -> T + Send + Sync>;

/// Prepares the attack.
pub(super) async fn plan(stranger: &Stranger) -> Result<Plan> {
    let (attack, shape) = (&stranger.attack, &stranger.scenario.network);
    let ledgers = attack.money_ledgers(shape);
    let (money, tickets) = (ledgers[0], attack.ticketing_ledger(shape).unwrap_or_default());
    Ok(match attack.kind {
        AttackKind::HeavyBundles => {
            let steps = move |from, number: u64, seats| {
                let event = Name::new(&format!("nothing-{number}"));
                [vec![payment(money, from)], gifts(tickets, event, from, 1, seats)].concat()
            };
            let seats = heaviest(stranger, |seats| steps(Address([1; 20]), 0, seats)).await?;
            Plan::Send(signed(move |_, from, number| steps(from, number, seats)))
        }
        AttackKind::HeavySingles => {
            let (owner, steps) = buy_seats(stranger).await?;
            Plan::Send(Box::new(move |stranger, _| {
                stranger.sign(&owner, stranger.bundle(steps.clone())).signed
            }))
        }
        AttackKind::HeavySimulations => {
            let bundle = stranger.bundle(buy_seats(stranger).await?.1);
            calls(move || Simulate { bundle: bundle.clone() })
        }
        AttackKind::ConflictingProgrammes => {
            stranger.grant(attack.keys, &ledgers).await?;
            Plan::Send(signed(move |_, from, number| {
                let programme = |&ledger| offer(Step::new(ledger, action::RUN_PROGRAMME, from), number + 1);
                ledgers.iter().map(programme).collect()
            }))
        }
        AttackKind::ConflictingTransfers => Plan::Send(ring(stranger, ledgers).await?),
        AttackKind::Watches => Plan::SendAndWatch(ring(stranger, ledgers).await?),
        AttackKind::NewEvents => Plan::Send(signed(move |_, from, _| {
            let name = || Name::new(&format!("{:x}", rand::random::<u64>()));
            full(|| offer(Step { asset: name(), ..Step::new(tickets, action::CREATE_EVENT, from) }, 1))
        })),
        AttackKind::Dust => {
            stranger.fund(attack.keys, &[money], FUNDS).await?;
            Plan::Send(signed(move |_, from, _| {
                full(|| Step::transfer(money, from, Address(rand::random()), 1))
            }))
        }
        AttackKind::Forged => {
            Plan::Send(signed(move |_, _, _| vec![payment(money, Address(rand::random()))]))
        }
        AttackKind::Unfunded => Plan::Send(signed(move |_, from, _| vec![payment(money, from)])),
        AttackKind::Replayed => {
            stranger.fund(attack.keys, &[money], FUNDS).await?;
            let sign = |key: Key| {
                let mut bundle = stranger.bundle(vec![payment(money, key.address)]);
                bundle.expires_at += (stranger.scenario.warmup_s + attack.end_s(&stranger.scenario)) as u32;
                stranger.sign(&key, bundle).signed
            };
            let payments: Vec<_> = (0..REPLAYED).map(|number| sign(stranger.key(number))).collect();
            Plan::Send(Box::new(move |_, number| payments[(number % REPLAYED) as usize].clone()))
        }
        AttackKind::Receipts => {
            let block = large_block(stranger, money).await?;
            calls(move || GetReceipt { id: block.choose(&mut rand::rng()).expect("it is not empty").1 })
        }
        AttackKind::Blocks => {
            let (height, _) = large_block(stranger, money).await?[0];
            calls(move || GetBlock { ledger: money, height })
        }
        AttackKind::Batches => {
            let (height, _) = large_block(stranger, money).await?[0];
            let call = request(GetBlock::NAME, json!([money, height]));
            Plan::Write(Message::new(&vec![call; Limits::default().batch_calls as usize].into()))
        }
        AttackKind::SmallCalls => Plan::Write(Message::new(&request(GetNetwork::NAME, json!([])))),
        AttackKind::Discoveries => Plan::Write(Message::new(&request("rpc.discover", json!([])))),
        AttackKind::Cancellations => {
            let cancellation = stranger.key(0).wallet.cancel(stranger.network.name, BundleId::default());
            Plan::Write(Message::new(&request(Cancel::NAME, json!([cancellation]))))
        }
        AttackKind::Subscriptions => {
            Plan::Write(Message::new(&request(SubscribeHeaders::NAME, json!({ "ledger": money }))))
        }
        AttackKind::Malformed => {
            let names = vec!["a"; FILLING_BYTES / r#""a","#.len()];
            let bundle = json!({ "bundle": { "steps": [{ "accepts": names }] } });
            Plan::Write(Message::new(&request(SendBundle::NAME, json!([bundle]))))
        }
        AttackKind::Unread => Plan::Write(Message::new(&json!({ "id": "a".repeat(FILLING_BYTES) })).unread()),
        AttackKind::SoldOut => {
            let market = attack.marketplace(shape).expect("the scenario was checked");
            Plan::Send(signed(move |_, from, _| purchase_of_nothing(market, money, from).into()))
        }
        AttackKind::ManySigners => many_signers(stranger, money),
        AttackKind::DustBundles => {
            stranger.fund(attack.keys, &ledgers, FUNDS).await?;
            Plan::Send(signed(move |_, from, _| {
                ledgers
                    .iter()
                    .map(|&ledger| Step::transfer(ledger, from, Address(rand::random()), 1))
                    .collect()
            }))
        }
    })
}

/// Transactions with these `steps`, signed by the attack's keys in turn.
fn signed(
    steps: impl Fn(&Stranger, Address, u64) -> Vec<Step> + Send + Sync + 'static,
) -> ByNumber<SignedBundle> {
    Box::new(move |stranger, number| {
        let key = stranger.key(number);
        stranger.sign(&key, stranger.bundle(steps(stranger, key.address, number))).signed
    })
}

fn calls<M: Method>(call: impl Fn() -> M + Send + Sync + 'static) -> Plan {
    Plan::Call(Box::new(move |connection| {
        let call = call();
        async move { connection.call_unparsed(&call).await }.boxed()
    }))
}

fn request(method: &str, params: Value) -> Value {
    json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params })
}

/// The purchase comes before its payment, so that it is the first to fail.
fn purchase_of_nothing(market: Name, money: Name, from: Address) -> [Step; 2] {
    let buy = Step::new(market, action::BUY_ITEM, from);
    [Step { to: from, asset: Name::new("nothing"), amount: 1, payment: 2, ..buy }, payment(money, from)]
}

/// Each ledger of a bundle checks all its signatures, so the work is the product of the two.
fn many_signers(stranger: &Stranger, money: Name) -> Plan {
    let market = stranger.attack.marketplace(&stranger.scenario.network).expect("the scenario was checked");
    let count = stranger.attack.size.map_or(MAX_STEPS, |size| size as usize).max(2);
    let keys: Vec<_> = (0..count as u64).map(|number| stranger.key(number)).collect();
    let others = stranger.network.ledgers.iter().filter(|it| ![market, money].contains(&it.name));
    let others = others.chain(&stranger.network.ledgers).cycle();
    let mut steps = Vec::from(purchase_of_nothing(market, money, keys[0].address));
    steps[1].from = keys[1].address;
    // Every kind of ledger has this action.
    let revoke = |ledger, from| Step { to: from, ..Step::new(ledger, action::REVOKE, from) };
    steps.extend(others.zip(&keys[2..]).map(|(ledger, key)| revoke(ledger.name, key.address)));
    Plan::Send(Box::new(move |stranger, _| {
        stranger.sign_jointly(&keys, stranger.bundle(steps.clone())).signed
    }))
}

/// Each key passes all that it has to the next. So only one bundle of each fits in a link, and after it
/// the others are as good as before: they neither land nor fail.
async fn ring(stranger: &Stranger, ledgers: Vec<Name>) -> Result<ByNumber<SignedBundle>> {
    stranger.fund(stranger.attack.keys, &ledgers, FUNDS).await?;
    Ok(signed(move |stranger, from, number| {
        let to = stranger.key(number + 1).address;
        ledgers.iter().map(|&ledger| Step::transfer(ledger, from, to, FUNDS)).collect()
    }))
}

/// Sends many singles at once, and returns the height and the ids of the block that got most of them.
async fn large_block(stranger: &Stranger, ledger: Name) -> Result<Vec<(u64, BundleId)>> {
    stranger.fund(1, &[ledger], FUNDS).await?;
    let (key, count) = (stranger.key(0), stranger.attack.size.unwrap_or(LARGE_BLOCK) as usize);
    let mut landed = stranger.land(&key, vec![full(|| payment(ledger, key.address)); count]).await?;
    landed.sort_unstable();
    let blocks = landed.chunk_by(|one, other| one.0 == other.0);
    Ok(blocks.max_by_key(|block| block.len()).context("nothing landed")?.to_vec())
}

/// Buys seats, and returns their owner and the steps by which it hands them all to itself.
async fn buy_seats(stranger: &Stranger) -> Result<(Key, Vec<Step>)> {
    let event = stranger.attack.event(&stranger.scenario).expect("the scenario was checked");
    let money = *stranger.scenario.network.ledgers_of(kind::PAYMENTS).first().context("there is no money")?;
    let (owner, first) = (stranger.key(0), stranger.place as u32 * Attack::MAX_SEATS + 1);
    let steps = |seats| gifts(event.ledger, event.name, owner.address, first, seats);
    let steps = steps(heaviest(stranger, steps).await?);

    let terms = stranger.client.call(GetEvent { ledger: event.ledger, event: event.name }).await?;
    let organizer = terms.value.context("the event does not exist")?.organizer;
    let purchase = |&Step { amount, seat, .. }: &Step| {
        let ticket = Step { seat, ..Step::buy_ticket(event.ledger, owner.address, event.name, amount, 1) };
        vec![Step::transfer(money, owner.address, organizer, amount * event.price), ticket]
    };
    stranger.fund(1, &[money], FUNDS + u64::from(Attack::MAX_SEATS) * event.price).await?;
    stranger.land(&owner, steps.iter().map(purchase).collect()).await?;
    Ok((owner, steps))
}

/// The attack's `size`, or else the most seats for which the network does not refuse `steps` outright.
async fn heaviest(stranger: &Stranger, steps: impl Fn(u32) -> Vec<Step>) -> Result<u32> {
    if let Some(seats) = stranger.attack.size {
        return Ok(seats);
    }
    let (mut taken, mut refused) = (1, Attack::MAX_SEATS + 1);
    while taken + 1 < refused {
        let seats = taken.midpoint(refused);
        match stranger.client.call(Simulate { bundle: stranger.bundle(steps(seats)) }).await {
            Ok(_) => taken = seats,
            Err(ApiError::Refused(_)) => refused = seats,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(taken)
}

/// The steps by which `owner` hands itself `seats` numbered seats, from `first` on.
fn gifts(ledger: Name, event: Name, owner: Address, first: u32, seats: u32) -> Vec<Step> {
    let gift = |given: u32| Step {
        to: owner,
        asset: event,
        seat: first + given,
        amount: u64::from(seats - given).min(MAX_ADJACENT_SEATS),
        ..Step::new(ledger, action::GIVE_TICKET, owner)
    };
    (0..seats).step_by(MAX_ADJACENT_SEATS as usize).map(gift).collect()
}

/// A payment to oneself, which can be made any number of times.
fn payment(ledger: Name, from: Address) -> Step {
    Step::transfer(ledger, from, from, Genesis::MERCHANT_PRICE)
}

/// `step`, with the terms that a programme or an event needs.
fn offer(step: Step, amount: u64) -> Step {
    Step { amount, price: 1, accepts: vec![kind::PAYMENTS], ..step }
}

/// As many steps as a transaction may have.
fn full(step: impl Fn() -> Step) -> Vec<Step> {
    std::iter::repeat_with(step).take(MAX_STEPS).collect()
}
