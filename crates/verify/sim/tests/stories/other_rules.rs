//! One replica of three runs a program whose rules differ, or all of a ledger's do.

use std::{cell::Cell, rc::Rc};

use sb_client::api::{GetTickets, WaitForOutcome};
use sb_execution::{
    Access, BadStep, Halt, Key, Keys, Opening, Rulebook, Rules,
    kinds::{Money, Ticketing},
};
use sb_group::{Message, Request, Response};
use sb_host::Point;
use sb_protocol::{Failure, Genesis, Name, Network, NodeId, Payment, Reason, Status, Step, action::kind};
use sb_replica::Standing;
use sb_sim::Story;

use crate::{
    BUILDER, CASH, CASH_AND_TICKETS, FEES, GIG, SHOP, TICKETS, buy_seats, genesis, is_certificate, is_offer,
};

/// Money with which nobody can pay.
struct Stingy;

impl Rules for Stingy {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        Money::Currency.check(step)
    }

    fn keys(&self, step: &Step, payment: Option<Payment>) -> Keys {
        Money::Currency.keys(step, payment)
    }

    fn execute(&self, _: &Step, _: Option<Payment>, _: &[Key], _: &mut Access) -> Result<(), Halt> {
        Err(Reason::InsufficientFunds.into())
    }

    fn opening<'a>(&self, genesis: &'a Genesis, ledger: Name) -> Opening<'a> {
        Money::Currency.opening(genesis, ledger)
    }
}

/// Replica 1 of `group` is the odd one, and replica `leader` leads it.
fn start(seed: u64, delay_ms: u64, group: Name, leader: u16) -> Story {
    let network = Network { delay_ms, ..Story::network(&CASH_AND_TICKETS) };
    let mut story = Story::start(seed, network, genesis(2, 100));
    story.change_rules(NodeId { group, number: 1 }, Rulebook::standard().with(kind::PAYMENTS, Stingy));
    story.wait_ms(2000);
    story.make_leader(NodeId { group, number: leader });
    story.wait_ms(1000);
    story
}

/// The first outcome that Alice hears of these steps, and after how long.
fn outcome(story: &mut Story, steps: Vec<Step>) -> (Status, u64) {
    story.wait_until_slot_age(10);
    let (signed, sent_ms) = (story.sign(&Story::user(1), 60, steps), story.now_ms());
    let id = story.send(&signed).unwrap();
    let status = story.ask(0, WaitForOutcome { id, timeout_ms: None }).unwrap().status;
    (status, story.now_ms() - sent_ms)
}

#[test]
fn a_single_has_its_true_outcome_within_2_s_whichever_replica_has_another_rule() {
    for (seed, delay_ms, leader) in (0..12).map(|seed| (seed, [1, 20][seed as usize / 6], seed as u16 % 3)) {
        let mut story = start(seed, delay_ms, CASH, leader);
        let (status, waited_ms) =
            outcome(&mut story, vec![Step::transfer(CASH, Story::user(1).address(), SHOP, 1)]);
        assert!(matches!(status, Status::Applied { .. }), "seed {seed}: {status:?}");
        assert!(waited_ms <= 2000, "seed {seed}: {waited_ms} ms");
        story.wait_ms(1000);
        assert_eq!(story.replica(NodeId { group: CASH, number: 1 }).unwrap().standing, Standing::Diverged);
    }
}

#[test]
fn a_bundle_lands_though_its_ledgers_leader_would_veto_it() {
    let mut story = start(0, 1, CASH, 1);
    let (status, _) = outcome(&mut story, buy_seats(Story::user(1).address(), CASH, 1, 30));
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
    assert_eq!(story.balance(CASH, SHOP), Ok(30));
    assert_eq!(story.replica(NodeId { group: CASH, number: 1 }).unwrap().standing, Standing::Diverged);
}

/// Whether the leader of `group` sends what `tells` picks, if it hears its followers no more once it has come to `point`.
fn tells_unconfirmed(delay_ms: u64, group: Name, point: Point, tells: fn(Option<&Message>) -> bool) -> bool {
    let network = Network { delay_ms, ..Story::network(&CASH_AND_TICKETS) };
    // The reads of rounds ask for bases that are not confirmed, since a false one costs only that round.
    let start = if point == Point::AfterCut { Story::start_without_rounds } else { Story::start };
    let (mut story, alice) = (start(0, network, genesis(2, 100)), Story::user(1));
    story.wait_until_slot_age(300);
    story.close_slot();
    let sale = story.sign(&alice, 60, buy_seats(alice.address(), CASH, 1, 30));
    let id = story.send(&sale).unwrap();
    story.begin(0, WaitForOutcome { id, timeout_ms: None });
    story.wait_ms(300);
    let (leader, before) = (story.leader(group), story.times_reached(point));
    let (is_deaf, has_told) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(false)));
    story.lose({
        let (is_deaf, has_told) = (is_deaf.clone(), has_told.clone());
        move |_, from, to, message| {
            has_told.set(has_told.get() || from == leader && tells(message));
            is_deaf.get() && to == leader && from.group == group
        }
    });
    story.wait_for("the point", |story| story.times_reached(point) > before);
    is_deaf.set(true);
    // In a network as far as that, no second round fits into the slot of one that has missed.
    story.wait_ms(if story.has_rounds() && delay_ms >= 100 { 6000 } else { 4000 });
    assert!(matches!(story.status(id), Status::Applied { .. }), "its successor goes on");
    has_told.get()
}

#[test]
fn a_builders_leader_sends_no_offer_that_its_followers_have_not_confirmed() {
    for delay_ms in [20, 30, 50, 80] {
        assert!(!tells_unconfirmed(delay_ms, BUILDER, Point::AfterOpen, is_offer), "{delay_ms} ms each way");
    }
}

#[test]
fn a_builders_leader_sends_no_certificate_or_outcome_that_its_followers_have_not_confirmed() {
    assert!(!tells_unconfirmed(20, BUILDER, Point::AfterDecide, is_certificate));
    let is_notice = |message: Option<&Message>| matches!(message, Some(Message::Notice { .. }));
    assert!(!tells_unconfirmed(20, BUILDER, Point::AfterDecide, is_notice));
}

#[test]
fn a_ledgers_leader_shows_no_base_that_its_followers_have_not_confirmed() {
    let is_base =
        |it: Option<&Message>| matches!(it, Some(Message::Answer { response: Response::Base { .. }, .. }));
    assert!(!tells_unconfirmed(20, CASH, Point::AfterCut, is_base));
}

#[test]
fn a_far_builders_leader_sends_no_offer_that_its_followers_have_not_confirmed() {
    assert!(!tells_unconfirmed(100, BUILDER, Point::AfterOpen, is_offer), "it has sent the offer");
}

#[test]
fn a_builders_leader_with_another_rule_fails_no_good_bundle() {
    let mut story = start(0, 1, BUILDER, 1);
    let (status, _) = outcome(&mut story, buy_seats(Story::user(1).address(), CASH, 1, 30));
    assert!(!matches!(status, Status::Failed(_)), "a good bundle has failed: {status:?}");
    assert_eq!(story.balance(CASH, SHOP), Ok(30));
    assert_eq!(story.replica(NodeId { group: BUILDER, number: 1 }).unwrap().standing, Standing::Diverged);
}

const VOUCHER: Name = Name::new("voucher");
const VOUCHERS: Name = Name::new("voucher-0");

/// A team has added a kind of money, of which everyone has 100.
fn start_with_vouchers(delay_ms: u64) -> Story {
    let network = Network { delay_ms, ..Story::network(&[(kind::PAYMENTS, 0), (VOUCHER, 0)]) };
    Story::start_with_rules(0, network, genesis(2, 100), Rulebook::standard().with(VOUCHER, Money::Currency))
}

fn pay_with_vouchers(amount: u64) -> Vec<Step> {
    let alice = Story::user(1).address();
    vec![Step::transfer(CASH, alice, SHOP, 1), Step::transfer(VOUCHERS, alice, SHOP, amount)]
}

#[test]
fn a_leader_with_another_rule_for_a_teams_own_kind_fails_no_good_bundle() {
    for delay_ms in [1, 30] {
        let (mut story, odd) = (start_with_vouchers(delay_ms), NodeId { group: BUILDER, number: 1 });
        story.change_rules(odd, Rulebook::standard().with(VOUCHER, Stingy));
        story.wait_ms(2000);
        story.make_leader(odd);
        let payment = story.sign(&Story::user(1), 60, pay_with_vouchers(100));
        let id = story.send(&payment).unwrap();
        story.wait_ms(5000);
        assert!(!matches!(story.status(id), Status::Failed(_)), "a good bundle has failed");
        story.make_leader(NodeId { number: 2, ..odd });
        story.wait_ms(3000);
        assert!(matches!(story.status(id), Status::Applied { .. }), "the next leader lands it");
    }
}

#[test]
fn a_bundle_that_fails_by_a_teams_own_rule_does_so_within_two_slots() {
    for delay_ms in [1, 30, 80] {
        let (status, waited_ms) = outcome(&mut start_with_vouchers(delay_ms), pay_with_vouchers(101));
        assert_eq!(status, Status::Failed(Failure::at(2, VOUCHERS, Reason::InsufficientFunds)));
        assert!(waited_ms < 3000, "{delay_ms} ms each way: {waited_ms} ms, of which 990 are before its slot");
    }
}

/// They take several calls to the team's ledger, whose leader dies before it has answered one.
#[test]
fn thousands_that_fail_by_a_teams_own_rule_do_so_through_a_failover_of_its_ledger() {
    let (mut story, alice) = (start_with_vouchers(1), Story::user(1));
    let payments: Vec<_> = (0..3000).map(|_| story.sign(&alice, 60, pay_with_vouchers(101))).collect();
    let (leader, is_asked) = (story.leader(VOUCHERS), Rc::new(Cell::new(false)));
    let noted = is_asked.clone();
    story.lose(move |_, _, to, message| {
        let is_rerun =
            matches!(message, Some(Message::Call { request, .. }) if matches!(**request, Request::Rerun(_)));
        noted.set(noted.get() || is_rerun);
        is_rerun && to == leader
    });
    let ids = story.send_all(&payments);
    story.wait_for("a call to run them again", |_| is_asked.get());
    story.kill(leader);
    story.wait_ms(3000);
    assert_eq!(story.tally(&ids), [("insufficient_funds", 3000)].into());
}

/// A single brings Alice what her purchase needs, but not on the odd leader, whose base is sent unconfirmed.
#[test]
fn without_rounds_a_far_ledgers_leader_with_another_rule_shows_no_base_that_fails_a_good_bundle() {
    top_up_on_an_odd_leader(0);
}

#[test]
fn a_far_ledgers_leader_with_another_rule_foresees_nothing_that_fails_a_good_bundle() {
    top_up_on_an_odd_leader(Story::ROUND_MS);
}

fn top_up_on_an_odd_leader(round_ms: u64) {
    let (mut story, alice, donor) = (start(0, 30, CASH, 1), Story::user(1), Story::user(0));
    story.set_round_ms(round_ms);
    story.wait_ms(2000);
    story.wait_until_slot_age(10);
    let gift = story.sign(&donor, 60, vec![Step::transfer(CASH, donor.address(), alice.address(), 50)]);
    let mut steps = buy_seats(alice.address(), CASH, 1, 30);
    steps.push(Step::transfer(CASH, alice.address(), SHOP, 100));
    let purchase = story.sign(&alice, 60, steps);
    let [_, id] = [gift, purchase].map(|it| story.send(&it).unwrap());
    let status = story.ask(0, WaitForOutcome { id, timeout_ms: None }).unwrap().status;
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
}

/// The odd leader vetoes the sale, so its pulse shows the block with nothing open. Its successor votes for it.
#[test]
fn an_odd_leaders_pulse_does_not_have_a_link_pruned_that_its_ledger_has_open() {
    for seed in 0..4 {
        let ledgers = [(kind::PAYMENTS, 0), (kind::PAYMENTS, 1), (kind::PAYMENTS, 2), (kind::TICKETING, 0)];
        let network = Network { delay_ms: 10 + seed, retention_s: Some(1), ..Story::network(&ledgers) };
        let (mut story, alice) = (Story::start(seed, network, genesis(2, 100)), Story::user(1));
        let odd = NodeId { group: CASH, number: 1 };
        story.change_rules(odd, Rulebook::standard().with(kind::PAYMENTS, Stingy));
        story.wait_ms(2000);
        story.make_leader(odd);

        // A bundle that is void on two silent ledgers makes the builder heed every pulse at once.
        let silent = [FEES, Name::new("payments-2")];
        let mut has_offered = false;
        story.lose(move |_, from, to, message| {
            has_offered |= is_offer(message);
            let is_cut_off = has_offered && from.group == BUILDER && silent.contains(&to.group);
            is_cut_off || to.group == CASH && is_certificate(message)
        });
        let void = story.sign_payment(&alice, 60, &silent);
        story.send(&void).unwrap();
        story.wait_ms(3000);

        let (status, _) = outcome(&mut story, buy_seats(alice.address(), CASH, 1, 30));
        assert!(matches!(status, Status::Applied { .. }), "seed {seed}: {status:?}");
        // The builder keeps its last link in memory, so there must be another.
        let (status, _) = outcome(&mut story, buy_seats(alice.address(), CASH, 31, 1));
        assert!(matches!(status, Status::Applied { .. }), "seed {seed}: {status:?}");
        story.wait_ms(20_000);
        // Its leader has the certificate in a call, which ends with the lead.
        let number = (story.leader(BUILDER).number + 1) % 3;
        story.make_leader(NodeId { group: BUILDER, number });
        story.heal();
        story.wait_ms(3000);
        assert_eq!(story.balance(CASH, SHOP), Ok(31), "seed {seed}: a ticket has no payment");
    }
}

#[test]
fn a_long_slots_deadlines_leave_room_for_confirming() {
    for (slot_ms, delay_ms) in [(1000, 25), (4000, 100), (8000, 200), (20_000, 500)] {
        let network = Network { slot_ms, delay_ms, ..Story::network(&CASH_AND_TICKETS) };
        let (mut story, alice) = (Story::start(0, network, genesis(2, 100)), Story::user(1));
        story.wait_ms(slot_ms);
        story.wait_until_slot_age(slot_ms / 4);
        let sale = story.sign(&alice, 60, buy_seats(alice.address(), CASH, 1, 30));
        let id = story.send(&sale).unwrap_or_else(|error| panic!("{delay_ms} ms each way: {error:?}"));
        story.wait_ms(slot_ms * 3 / 2);
        let status = story.status(id);
        assert!(matches!(status, Status::Applied { .. }), "{delay_ms} ms each way: {status:?}");
    }
}

/// A ticketing ledger's program that takes every step, and does nothing.
struct Idle;

impl Rules for Idle {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        Ticketing.check(step)
    }

    fn keys(&self, step: &Step, payment: Option<Payment>) -> Keys {
        Ticketing.keys(step, payment)
    }

    fn execute(&self, _: &Step, _: Option<Payment>, _: &[Key], _: &mut Access) -> Result<(), Halt> {
        Ok(())
    }

    fn opening<'a>(&self, genesis: &'a Genesis, ledger: Name) -> Opening<'a> {
        Ticketing.opening(genesis, ledger)
    }
}

// Known issue: nobody can make a ledger apply what it has voted for.
#[test]
#[should_panic(expected = "Alice has paid and has no ticket")]
fn a_ledger_that_does_not_apply_what_it_voted_for_splits_no_bundle() {
    let (mut story, alice) =
        (Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100)), Story::user(1).address());
    for id in story.members(TICKETS) {
        story.change_rules(id, Rulebook::standard().with(kind::TICKETING, Idle));
        story.wait_ms(2000);
    }
    outcome(&mut story, buy_seats(alice, CASH, 1, 30));
    let tickets = story.ask(0, GetTickets { ledger: TICKETS, event: GIG, account: alice }).unwrap().value;
    assert_eq!(story.balance(CASH, SHOP).unwrap(), tickets, "Alice has paid and has no ticket");
}
