//! Rules 3 and 5: a ledger waits for nobody beyond its grace, and its vote never changes.

use sb_group::{Request, Response};
use sb_protocol::{Decision::*, Name, NodeId, Status};

use crate::{cast::*, net::Net};

/// How far into `slot`, which is that of the last cut, its block was sealed.
fn sealed_after_ms(net: &mut Net, ledger: Name, slot: u64) -> u64 {
    let header = net.block(ledger, net.last_cut(ledger)).unwrap().seal.header;
    assert_eq!(header.slot, slot);
    header.sealed_at_ms - slot * 1000
}

#[test]
fn a_ledger_seals_at_the_builders_word_or_at_the_end_of_its_grace() {
    let mut net = Net::start();
    let slot = net.next_slot();
    net.wait_ms(50);
    net.ask(BUILDER, CASH, Request::Pass { slot });
    net.wait_ms(340);
    let base = net.base(TICKETS);
    assert!(net.offer(TICKETS, base, &[]).is_some());
    assert_eq!(LEDGERS.map(|ledger| sealed_after_ms(&mut net, ledger, slot)), [50, 390, 400]);
}

#[test]
fn a_word_that_was_overtaken_does_not_make_a_ledger_wait() {
    let mut net = Net::start();
    net.wait_ms(900);
    let slot = net.slot() + 1;
    net.ask(BUILDER, CASH, Request::Pass { slot });
    net.ask(BUILDER, CASH, Request::Pass { slot: slot - 1 });
    net.next_slot();
    assert_eq!(sealed_after_ms(&mut net, CASH, slot), 0);
}

#[test]
fn a_deposed_leaders_pass_does_not_end_the_slot_that_its_successor_has_read() {
    let mut net = Net::start();
    let slot = net.next_slot();
    net.base(CASH);
    net.ask(NodeId { number: 1, ..BUILDER }, CASH, Request::Pass { slot });
    net.wait_ms(50);
    net.ask(BUILDER, CASH, Request::Pass { slot });
    assert_eq!(sealed_after_ms(&mut net, CASH, slot), 50);
}

#[test]
fn a_read_that_is_repeated_before_the_cut_is_not_missed() {
    let mut net = Net::start();
    net.wait_ms(900);
    let read = Request::Read { slot: net.slot() + 1, keys: Vec::new(), close_ms: 0, unconfirmed: false };
    for attempt in [(); 2].map(|()| net.send(BUILDER, CASH, read.clone())) {
        assert!(matches!(net.await_answer(attempt), Response::Base { .. }));
    }
}

#[test]
fn only_a_builder_that_has_read_and_is_still_heard_gets_overtime() {
    for (builder_pings, sealed_ms) in [(true, 470), (false, 400)] {
        let mut net = Net::start();
        let slot = net.next_slot();
        net.base(CASH);
        net.builder_pings = builder_pings;
        assert_eq!([CASH, TICKETS].map(|ledger| sealed_after_ms(&mut net, ledger, slot)), [sealed_ms, 400]);
    }
}

#[test]
fn a_builder_that_asks_for_more_grace_does_not_outlast_the_link_of_another() {
    let mut net = Net::start();
    let slot = net.next_slot();
    for ledger in [CASH, TICKETS] {
        net.ask(
            RIVAL,
            ledger,
            Request::Read { slot, keys: Vec::new(), close_ms: u64::MAX, unconfirmed: false },
        );
    }
    let base = net.base(CASH);
    assert!(net.offer(CASH, base, &[]).is_some());
    assert_eq!([CASH, TICKETS].map(|ledger| sealed_after_ms(&mut net, ledger, slot)), [470, 850]);
}

#[test]
fn a_leader_that_is_elected_after_the_grace_still_takes_the_offer() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    net.stage_everywhere(&sale);
    net.next_slot();
    let base = net.base(CASH);
    net.wait_ms(390);
    net.restart(CASH);
    net.wait_ms(40);
    assert!(net.offer(CASH, base, &[sale.id]).is_some_and(|vote| vote.vetoes.is_empty()));
}

#[test]
fn an_offer_after_the_grace_is_missed() {
    for (builder_pings, grace_ms) in [(false, 400), (true, 470)] {
        let mut net = Net::start();
        let sale = net.sign(&ALICE, checkout(&ALICE, 1));
        net.stage_everywhere(&sale);
        let base = net.base(CASH);
        net.builder_pings = builder_pings;
        net.wait_ms(grace_ms);
        assert_eq!(net.offer(CASH, base, &[sale.id]), None);
        net.next_slot();
        assert_eq!(net.owns(&ALICE), (100, 0));
    }
}

#[test]
fn with_the_builder_gone_and_a_link_open_there_is_still_one_block_a_slot() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let link = net.link(&[&sale]);
    net.builder_pings = false;
    let mut parent = net.chain(CASH).tip().unwrap().clone();
    for _ in 0..5 {
        let single = net.sign(&ALICE, pay(&ALICE, 1));
        net.save(&single).unwrap();
        let slot = net.next_slot();
        assert_eq!(net.status(&single), Status::Applied { at: parent.header.height + 1 });
        assert_eq!(sealed_after_ms(&mut net, CASH, slot), 0);

        let seal = net.block(CASH, parent.header.height + 1).unwrap().seal;
        assert_eq!((seal.header.slot, seal.header.parent), (slot, parent.hash));
        parent = seal;
    }
    net.decide(&link, &[Committed]);
    assert_eq!(net.owns(&ALICE), (65, 1));
}

#[test]
fn offering_twice_gives_the_same_vote_even_after_a_power_cut() {
    // At once the vote comes back from the log, and later from a checkpoint.
    for pause_ms in [0, 8000] {
        let mut net = Net::start();
        let sales = [1, 4].map(|seats| net.sign(&ALICE, checkout(&ALICE, seats)));
        let link = net.link(&sales.each_ref());
        let (before, sealed) = (net.picture(), &link.candidates[&CASH]);
        assert_eq!(net.offer(CASH, sealed.base, &sealed.parts).as_ref(), Some(&sealed.vote));

        net.wait_ms(pause_ms);
        net.restart(CASH);
        assert_eq!(net.offer(CASH, sealed.base, &sealed.parts).as_ref(), Some(&sealed.vote));
        assert_eq!(net.picture(), before, "the part is still open, and its money held");
        net.decide(&link, &[Committed, Void]);
        assert_eq!(net.owns(&ALICE), (70, 1));
    }
}

#[test]
fn links_may_be_settled_in_any_order() {
    let mut net = Net::start();
    let sales = [1, 2].map(|seats| net.sign(&ALICE, checkout(&ALICE, seats)));
    let links = sales.each_ref().map(|sale| net.link(&[sale]));
    links.iter().rev().for_each(|link| net.decide(link, &[Committed]));
    for (link, sale) in links.iter().zip(&sales) {
        let block = net.block(CASH, link.at(CASH).height).unwrap();
        assert_eq!(block.linked[0].accepted(), [sale.id]);
    }
    assert_eq!(net.owns(&ALICE), (10, 3));
}

#[test]
fn a_ledger_whose_clocks_went_back_says_how_far_its_time_is_ahead_until_they_catch_up() {
    let mut net = Net::start();
    net.next_slot();
    net.node(CASH).set_clock_back(350);
    net.restart(CASH);
    let ahead_ms = |net: &mut Net| net.node(CASH).ledger.status().replica.group_ahead_of_wall_ms;
    net.wait_ms(2000);
    assert!((233..350).contains(&ahead_ms(&mut net)));
    net.wait_ms(8000);
    assert_eq!(ahead_ms(&mut net), 0);
    let slots =
        (1..=net.chain(CASH).height()).map(|height| net.block(CASH, height).unwrap().seal.header.slot);
    assert!(slots.collect::<Vec<_>>().is_sorted_by(|before, after| before < after), "no slot came again");
}
