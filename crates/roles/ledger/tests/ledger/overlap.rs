//! Rounds overlap, so a busy ledger always has an open part, and some entry on its way through the log.

use sb_execution::{Key, Range, View, kinds::Money};
use sb_group::{Request, Response};
use sb_protocol::{
    CheckedBundle,
    Decision::{Committed, Void},
    Step, Wallet, action,
};

use crate::{
    cast::*,
    link::Link,
    net::{Asked, Net},
    rounds::{end_of, offer_of, start},
};

fn exactly(value: u64) -> View {
    View::Counter(Range { low: value, high: value })
}

impl Net {
    fn look(&mut self, keys: &[Key]) -> Asked {
        self.send(gateway(), CASH, Request::Look { keys: keys.to_vec(), patient: true })
    }

    fn seen(&self, asked: Asked) -> Option<Vec<View>> {
        self.answer(asked).map(|answer| match answer {
            Response::Seen { views, .. } => views,
            other => panic!("{other:?}"),
        })
    }

    fn sale(&mut self, buyer: &Wallet, seats: u64) -> CheckedBundle {
        self.sign(buyer, checkout(buyer, seats))
    }

    fn read_for_round(&mut self) -> Asked {
        let read = Request::Read { slot: self.slot(), keys: Vec::new(), close_ms: 0, unconfirmed: true };
        self.send(BUILDER, CASH, read)
    }

    /// For 400 ms Alice always has an open part, none of which is open for longer than 100. Returns the last one's round.
    fn keep_alice_busy(&mut self, mut open: Link) -> Link {
        for index in 10..14 {
            self.wait_ms(100);
            let sale = self.sale(&ALICE, 1);
            let next = self.round(index, &[&sale]);
            self.decide(&std::mem::replace(&mut open, next), &[Void]);
        }
        open
    }

    /// Whether `asked` is answered within a few writes of the log, though `busy` adds an entry before each.
    fn is_answered_beside(&mut self, asked: Asked, mut busy: impl FnMut(&mut Self, u64)) -> bool {
        for turn in 0..4 {
            busy(self, turn);
            self.node(CASH).finish_write();
        }
        self.answer(asked).is_some()
    }
}

#[test]
fn a_decision_and_an_end_wait_for_no_other_links_rounds() {
    let mut net = start();
    let sale = net.sale(&ALICE, 1);
    let old = net.round(0, &[&sale]);
    net.next_slot();
    let base = net.base(CASH);
    net.node(CASH).hold_writes();
    net.send(BUILDER, CASH, offer_of(base, 0, &[]));

    let decision = net.send(BUILDER, CASH, Request::Settle(old.certificate(CASH, &[Committed])));
    let end =
        Request::End { certificate: end_of(&old, CASH, &[(&sale, Committed)]).into(), rounds: Vec::new() };
    let end = net.send(BUILDER, CASH, end);
    assert!(
        net.is_answered_beside(end, |net, turn| _ = net.send(BUILDER, CASH, offer_of(base, 1 + turn, &[])))
    );
    assert!([decision, end].iter().all(|&it| matches!(net.answer(it), Some(Response::Done))));
}

#[test]
fn a_builders_read_waits_for_no_decision_and_a_check_only_for_those_before_it() {
    for is_check in [false, true] {
        let mut net = start();
        let sales = [&ALICE, &BOB, &ALICE, &BOB, &ALICE].map(|buyer| net.sale(buyer, 1));
        let rounds = Vec::from_iter((0..).zip(&sales).map(|(index, sale)| net.round(index, &[sale])));
        let decide = |net: &mut Net, index: u64| {
            net.send(BUILDER, CASH, Request::Settle(rounds[index as usize].certificate(CASH, &[Void])));
        };
        net.node(CASH).hold_writes();
        decide(&mut net, 0);

        let (slot, close_ms, unconfirmed) = (net.slot(), 0, true);
        let read = match is_check {
            true => Request::Check { slot, ids: Vec::new(), linked: 0, close_ms, unconfirmed },
            false => Request::Read { slot, keys: Vec::new(), close_ms, unconfirmed },
        };
        let read = net.send(BUILDER, CASH, read);
        assert_eq!(net.answer(read).is_none(), is_check);
        assert!(net.is_answered_beside(read, |net, turn| decide(net, 1 + turn)));
    }
}

#[test]
fn the_reads_of_many_beats_wait_for_a_slow_cut() {
    let mut net = start();
    net.wait_ms(990);
    net.node(CASH).hold_writes();
    let slot = net.next_slot();
    let read = || Request::Read { slot, keys: Vec::new(), close_ms: 0, unconfirmed: true };
    let reads = Vec::from_iter((0..20).map(|_| net.send(BUILDER, CASH, read())));
    assert!(reads.iter().all(|&read| net.answer(read).is_none()));
    (0..4).for_each(|_| net.node(CASH).finish_write());
    assert!(reads.iter().all(|&read| matches!(net.answer(read), Some(Response::Base { .. }))));
}

/// The part may not yet be held on its other ledgers, so it cannot be dated before what has been told since the read came.
#[test]
fn a_read_that_shows_a_part_shows_every_single_that_was_told_before_that_part_was_settled() {
    let mut net = start();
    let sale = net.sale(&ALICE, 1);
    let round = net.round(0, &[&sale]);
    let asked = net.look(&[ALICE.address(), BOB.address()].map(Money::balance));
    let gift = Step { to: BOB.address(), amount: 1, ..Step::new(CASH, action::ISSUE, ISSUER.address()) };
    let gift = net.sign(&ISSUER, vec![gift]);
    assert!(net.save(&gift).unwrap().is_final());
    net.decide(&round, &[Committed]);
    assert_eq!(net.seen(asked), Some(vec![exactly(70), exactly(101)]));
}

/// A read of Alice's busy balance has waited for long. If it `has_slow_round`, one part of that buyer is open throughout.
fn starved_read(has_slow_round: Option<&Wallet>) -> (Net, Asked, Link) {
    let mut net = start();
    let slow = has_slow_round.map(|buyer| net.sale(buyer, 1));
    slow.iter().for_each(|sale| _ = net.round(0, &[sale]));
    let sale = net.sale(&ALICE, 1);
    let first = net.round(1, &[&sale]);
    let asked = net.look(&[Money::balance(ALICE.address())]);
    let last = net.keep_alice_busy(first);
    net.wait_ms(70);
    assert_eq!(net.seen(asked), None);
    (net, asked, last)
}

#[test]
fn rounds_pause_for_a_read_that_has_waited_long_until_it_is_answered() {
    for has_slow_round in [None, Some(&*BOB)] {
        let (mut net, asked, last) = starved_read(has_slow_round);
        let read = net.read_for_round();
        net.wait_ms(50);
        assert!(net.answer(read).is_none());
        net.decide(&last, &[Committed]);
        net.wait_ms(10);
        assert_eq!(net.seen(asked), Some(vec![exactly(70)]));
        assert!(matches!(net.answer(read), Some(Response::Base { .. })));
    }
}

#[test]
fn a_pause_ends_in_time_and_none_is_made_for_a_key_that_a_slow_round_holds() {
    let (mut net, ..) = starved_read(None);
    let read = net.read_for_round();
    net.wait_ms(200);
    assert!(net.answer(read).is_none());
    net.wait_ms(60);
    assert!(net.answer(read).is_some());

    let (mut net, ..) = starved_read(Some(&ALICE));
    let read = net.read_for_round();
    assert!(net.answer(read).is_some());
}

#[test]
fn a_cut_brings_a_pause_for_a_read_that_has_waited_only_a_little() {
    for (waited_ms, is_paused) in [(20, false), (120, true)] {
        let mut net = start();
        net.wait_ms(1000 - waited_ms);
        let sale = net.sale(&ALICE, 1);
        let round = net.round(0, &[&sale]);
        let asked = net.look(&[Money::balance(ALICE.address())]);
        net.wait_ms(waited_ms - 10);
        let read = Request::Read { slot: net.slot() + 1, keys: Vec::new(), close_ms: 0, unconfirmed: true };
        let read = net.send(BUILDER, CASH, read);
        net.wait_ms(20);
        assert_eq!(net.answer(read).is_none(), is_paused);
        net.decide(&round, &[Committed]);
        assert!(net.seen(asked).is_some() && net.answer(read).is_some());
    }
}
