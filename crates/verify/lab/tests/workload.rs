//! The transactions that a scenario stands for.

use std::{collections::BTreeSet, sync::Arc};

use sb_audit::Flaw;
use sb_lab::{
    scenario::{Overrides, Scenario},
    workload::{self, Order, Share, Workload},
};
use sb_protocol::{Genesis, Name, action};

const START_MS: u64 = 1_800_000_000_000;
const NETWORK: &str = r#"
warmup_s = 2
duration_s = 8

[network]
payments = 3
marketplace = 1
ticketing = 2
loyalty = 1
users = 100
merchants = 10

[[event]]
name = "opera"
ledger = "ticketing-1"
seats = 20
numbered = true
price = 7

[[traffic]]
name = "stream"
rate = 1000
"#;

fn draw(stream: &str, seed: u64, share: Share) -> (Vec<Order>, Arc<Genesis>) {
    let scenario = Scenario::parse(&format!("{NETWORK}{stream}"), &Overrides::default()).unwrap();
    let genesis = Arc::new(workload::genesis(&scenario, seed));
    let workload = Workload::new(&scenario, seed, share, Name::new("test"), genesis.clone());
    ((0..workload.windows()).flat_map(|window| workload.orders(window, START_MS)).collect(), genesis)
}

fn orders(stream: &str) -> Vec<Order> {
    draw(stream, 1, Share::WHOLE).0
}

#[track_caller]
fn assert_about(count: usize, mean: f64) {
    assert!((count as f64 - mean).abs() < 4.0 * mean.sqrt(), "{count} is not about {mean}");
}

#[test]
fn the_seed_fixes_the_orders() {
    let with_seed = |seed| draw("steps = ['pay']", seed, Share::WHOLE).0;
    assert_eq!(with_seed(1), with_seed(1));
    assert_ne!(with_seed(1), with_seed(2));
}

#[test]
fn arrivals_are_poisson_and_start_with_the_warm_up() {
    let orders = orders("steps = ['pay']");
    assert_about(orders.len(), 10_000.0);
    assert!(orders.is_sorted_by_key(|order| order.due_us));
    let long_gaps = orders.windows(2).filter(|pair| pair[1].due_us - pair[0].due_us > 2_000).count();
    assert_about(long_gaps, 10_000.0 * (-2.0_f64).exp());
}

#[test]
fn a_stream_runs_from_its_start_to_its_end() {
    let orders = orders("steps = ['pay']\nfrom_s = 1.01\nuntil_s = 3.01");
    assert_about(orders.len(), 2_000.0);
    assert!(orders.iter().all(|order| (3_010_000..5_010_000).contains(&order.due_us)));
}

#[test]
fn shares_add_up_to_the_whole_and_repeat_nothing() {
    let shares = (0..4).flat_map(|index| draw("steps = ['pay']", 1, Share { index, count: 4 }).0);
    assert_about(shares.map(|order| order.bundle.salt).collect::<BTreeSet<_>>().len(), 10_000.0);
}

#[test]
fn skews_follow_zipf() {
    let (orders, genesis) =
        draw("steps = ['pay']\nusers = 3\nuser_skew = 1\ntarget_skew = 2\nledger_skew = 1", 1, Share::WHOLE);
    let count = |is: &dyn Fn(&Order) -> bool| orders.iter().filter(|order| is(order)).count();
    assert_about(count(&|order| order.signer == 2), 10_000.0 * 2.0 / 11.0);
    assert_about(
        count(&|order| order.bundle.steps[0].ledger == Name::new("payments-0")),
        10_000.0 * 6.0 / 11.0,
    );
    assert_about(count(&|order| order.bundle.steps[0].to == genesis.merchants[0]), 10_000.0 / 1.5498);
}

#[test]
fn each_purchase_takes_the_nearest_free_payment_and_pays_its_exact_price() {
    let stream = "steps = ['pay', 'pay', 'ticket', 'item', 'earn']\non = ['', 'payments-0', '', '', '']\n\
                  event = 'opera'\nquantity = [2, 4]";
    let (orders, genesis) = draw(stream, 1, Share::WHOLE);
    for order in orders {
        let [first, second, ticket, item, earn] = &order.bundle.steps[..] else { panic!("five steps") };
        assert_eq!(order.bundle.ledgers().len(), 5);
        assert_eq!((second.ledger.as_str(), ticket.ledger.as_str()), ("payments-0", "ticketing-1"));
        assert_eq!((ticket.payment, item.payment, earn.payment), (2, 1, 1));
        assert_eq!((second.to, second.amount), (genesis.events[0].organizer, 7 * ticket.amount));
        assert_eq!((first.to, first.amount), (item.to, 20 * item.amount));
        assert!((2..=4).contains(&ticket.amount) && (1..=21 - ticket.amount).contains(&ticket.seat.into()));
    }
}

#[test]
fn nobody_sends_to_itself() {
    let orders = orders("steps = ['send', 'gift']\nusers = 2\nuser_skew = 8\ntarget_skew = 8");
    assert!(orders.iter().flat_map(|order| &order.bundle.steps).all(|step| step.from != step.to));
}

#[test]
fn invalid_orders_come_on_top_and_have_their_flaws() {
    let orders = orders("steps = ['pay', 'ticket']\ninvalid = 0.5");
    let flawed = |flaw| orders.iter().filter(move |order| order.flaw == flaw);
    assert_about(flawed(None).count(), 10_000.0);
    for flaw in [Flaw::BadSignature, Flaw::Expired, Flaw::Malformed, Flaw::Underpaid, Flaw::Unpaid] {
        assert_about(flawed(Some(flaw)).count(), 1_000.0);
    }
    assert!(flawed(Some(Flaw::Expired)).all(|order| u64::from(order.bundle.expires_at) < START_MS / 1000));
    assert!(flawed(Some(Flaw::Underpaid)).all(|order| order.bundle.steps[0].amount == 19));
    assert!(flawed(Some(Flaw::Unpaid)).all(|order| order.bundle.steps[0].action == action::BUY_TICKET));
}
