//! The model's own rules, seen through the check: what succeeds, and for which reasons the rest fails.

use sb_audit::{Answer, Fact, Seen};
use sb_protocol::{Address, AsOf, Failure, Genesis, MAX_AMOUNT, Name, Reason, Reason::*, Step, action::*};

use crate::{
    honest::assert_clean,
    story::{Who::*, *},
};

const HAT: Name = Name::new("hat");

fn step(ledger: Name, action: Name, from: Who, asset: Name, amount: u64) -> Step {
    Step { asset, amount, ..Step::new(ledger, action, from.address()) }
}

fn sell(step: Step, price: u64, accepts: &str) -> Step {
    Step { price, accepts: vec![Name::new(accepts)], ..step }
}

fn give(event: Name, seat: u32, amount: u64) -> Step {
    Step { to: Bob.address(), seat, ..step(TICKETS, GIVE_TICKET, Ann, event, amount) }
}

fn buy(seller: Who, item: Name, amount: u64) -> Step {
    Step { to: seller.address(), payment: 1, ..step(MARKET, BUY_ITEM, Ann, item, amount) }
}

fn ticket(event: Name, seat: u32, amount: u64) -> Step {
    Step { seat, ..Step::buy_ticket(TICKETS, Ann.address(), event, amount, 1) }
}

fn earn() -> Step {
    Step { payment: 1, ..Step::new(POINTS, EARN, Ann.address()) }
}

fn issue(from: Who, amount: u64) -> Step {
    Step { action: ISSUE, ..pay(from, Ann, amount) }
}

fn govern(ledger: Name, action: Name, from: Who, to: Address) -> Step {
    Step { to, ..Step::new(ledger, action, from.address()) }
}

fn programme(points: u64, accepts: &str) -> Step {
    sell(step(POINTS, RUN_PROGRAMME, Bob, Name::default(), points), 2, accepts)
}

fn hats(accepts: &str) -> [Step; 2] {
    [step(MARKET, CREATE_ITEM, Bob, HAT, 5), sell(step(MARKET, LIST, Bob, HAT, 2), 7, accepts)]
}

#[test]
#[rustfmt::skip]
fn the_last_step_fails_for_exactly_these_reasons() {
    let listed = |paid: Step, accepts, last: Step| [&[paid], &hats(accepts)[..], &[last]].concat();
    let rows: Vec<(Vec<Step>, &[Reason])> = vec![
        (vec![pay(Ann, Bob, 60), pay(Ann, Bob, 41)], &[InsufficientFunds]),
        (vec![issue(Bob, 1)], &[NotIssuer]),
        (vec![govern(MARKET, GRANT, Bob, Bob.address())], &[NotIssuer]),
        (vec![govern(MARKET, REVOKE, Issuer, ANYONE), step(MARKET, CREATE_ITEM, Ann, HAT, 1)], &[NotAuthorised]),
        (vec![issue(Issuer, MAX_AMOUNT - 99)], &[Overflow]),
        (vec![pay(Ann, Bob, 10), earn()], &[NotFound]),
        (vec![pay(Ann, Bob, 10), programme(1, "pay"), earn()], &[MoneyNotAccepted]),
        (vec![pay(Ann, Bob, 10), programme(21, "payments-0"), earn()], &[InsufficientFunds]),
        (vec![sell(step(TICKETS, CREATE_EVENT, Ann, GIG, 1), 1, "payments")], &[AlreadyExists]),
        (vec![step(MARKET, CREATE_ITEM, Ann, Genesis::COLLECTIBLE, 1)], &[AlreadyExists]),
        (vec![pay(Ann, Shop, 30), ticket(HAT, 0, 1)], &[NotFound]),
        (vec![pay(Ann, Bob, 29), ticket(GIG, 0, 1)], &[WrongPayee, WrongAmount]),
        (vec![Step { ledger: POINTS, ..pay(Ann, Shop, 30) }, ticket(GIG, 0, 1)], &[MoneyNotAccepted]),
        (vec![pay(Ann, Shop, 90), ticket(GIG, 0, 3)], &[SoldOut]),
        (vec![pay(Ann, Shop, 30), ticket(GIG, 1, 1)], &[NoSuchSeat]),
        (vec![pay(Ann, Shop, 30), ticket(OPERA, 0, 1)], &[NoSuchSeat]),
        (vec![pay(Ann, Shop, 60), ticket(OPERA, 10, 2)], &[NoSuchSeat]),
        (vec![pay(Ann, Shop, 60), ticket(OPERA, 4, 2), pay(Ann, Shop, 30), Step { payment: 3, ..ticket(OPERA, 5, 1) }], &[SeatTaken]),
        (vec![give(GIG, 0, 1)], &[NotOwned]),
        (vec![pay(Ann, Shop, 30), ticket(OPERA, 4, 1), give(OPERA, 5, 1)], &[NotOwned]),
        (vec![sell(step(MARKET, LIST, Ann, HAT, 1), 1, "payments")], &[NotOwned]),
        (listed(pay(Ann, Bob, 7), "payments", step(MARKET, DELIST, Bob, HAT, 3)), &[NotOwned]),
        (listed(pay(Ann, Bob, 7), "payments", buy(Cat, HAT, 1)), &[SoldOut]),
        (listed(pay(Ann, Bob, 7), "payments-1", buy(Bob, HAT, 1)), &[MoneyNotAccepted]),
        (listed(pay(Ann, Bob, 21), "payments", buy(Bob, HAT, 3)), &[SoldOut]),
    ];
    for (steps, reasons) in rows {
        let believed = |&reason: &Reason| {
            let mut story = Story::new();
            story.fails(1, steps.clone(), Failure::at(steps.len() as u8, steps.last().unwrap().ledger, reason));
            story.verdict().is_ok()
        };
        assert_eq!(Reason::ALL.iter().copied().filter(believed).collect::<Vec<_>>(), reasons, "{steps:?}");
    }
}

#[test]
fn every_action_has_its_effect() {
    let (ann, bob, stock) = (Ann.address(), Bob.address(), Genesis::merchant_asset(0));
    let mut story = Story::new();
    story.applies(1, vec![issue(Issuer, 50)]);
    story.applies(1, [&hats("payments")[..], &[step(MARKET, DELIST, Bob, HAT, 1)]].concat());
    story.applies(1, vec![programme(3, "payments")]);
    story.applies(1, vec![sell(step(TICKETS, CREATE_NUMBERED_EVENT, Cat, HAT, 3), 4, "payments-0")]);
    story.applies(2, vec![pay(Ann, Bob, 7), buy(Bob, HAT, 1), earn()]);
    story.applies(2, vec![pay(Ann, Shop, 40), buy(Shop, stock, 2), earn()]);
    story.applies(2, vec![pay(Ann, Cat, 8), ticket(HAT, 2, 2)]);
    story.applies(3, vec![give(HAT, 3, 1), give(Genesis::SEASON_PASS, 0, 5)]);
    let facts = [
        (PAY, Fact::Balance { account: ann, amount: 100 + 50 - 7 - 40 - 8 }),
        (POINTS, Fact::Balance { account: ann, amount: 100 + 9 + 4 }),
        (POINTS, Fact::Balance { account: Shop.address(), amount: Genesis::PLENTY - 4 }),
        (MARKET, Fact::Owned { item: HAT, owner: bob, count: 4 }),
        (MARKET, Fact::Owned { item: stock, owner: ann, count: 2 }),
        (MARKET, Fact::Listing { item: HAT, seller: bob, count: 0 }),
        (MARKET, Fact::Listing { item: stock, seller: Shop.address(), count: Genesis::PLENTY - 2 }),
        (TICKETS, Fact::Event { event: HAT, seats_left: Some(1) }),
        (TICKETS, Fact::Event { event: Genesis::COLLECTIBLE, seats_left: None }),
        (TICKETS, Fact::SeatOwner { event: HAT, seat: 1, owner: None }),
        (TICKETS, Fact::SeatOwner { event: HAT, seat: 3, owner: Some(bob) }),
        (
            TICKETS,
            Fact::Tickets { event: Genesis::SEASON_PASS, owner: bob, count: Genesis::OPENING_STOCK + 5 },
        ),
    ];
    for (ledger, fact) in facts {
        story.see(3200, Seen::State(ledger, AsOf::new(3, true), fact));
    }
    assert_clean(&story);
}

/// A story in which the payments ledger has room for so many bytes more.
fn with_room(bytes: u64) -> Story {
    // Three accounts, the issuer's cell, three grants and the cap.
    let opening_bytes = 3 * 48 + 117 + 3 * 97 + 104;
    let mut story = Story::new();
    story.applies(1, vec![step(PAY, SET_CAP, Issuer, Name::default(), opening_bytes + bytes)]);
    story.see(
        1200,
        Seen::State(PAY, AsOf::new(1, true), Fact::Balance { account: Ann.address(), amount: 100 }),
    );
    story
}

#[test]
fn a_part_lands_or_fails_as_state_full_by_the_exact_size() {
    let rows = [
        ("a new account", 48, pay(Ann, Shop, 1), true),
        ("a byte short", 47, pay(Ann, Shop, 1), false),
        ("an account that exists", 0, pay(Ann, Bob, 1), true),
        ("one account for another", 0, pay(Ann, Shop, 100), true),
        ("a grant", 96, govern(PAY, GRANT, Issuer, Ann.address()), false),
    ];
    for (case, room, step, fits) in rows {
        let (mut lands, mut fails) = (with_room(room), with_room(room));
        lands.applies(2, vec![step.clone()]);
        fails.fails(2, vec![step], Failure::at(1, PAY, StateFull));
        assert_eq!((lands.verdict().is_ok(), fails.verdict().is_ok()), (fits, !fits), "{case}");
    }
}

#[test]
fn an_open_part_excuses_a_single_on_other_keys_only_near_the_cap() {
    for (room, is_believed) in [(48, true), (1000, false)] {
        let mut story = with_room(room);
        let open = story.send(1500, checkout(Ann, 0), Answer::Unknown);
        story.place(open, 2, Some(4000));
        story.fails(3, vec![pay(Bob, Issuer, 1)], Failure::at(1, PAY, Held));
        assert_eq!(story.verdict().is_ok(), is_believed, "{}", story.verdict());
    }
}
