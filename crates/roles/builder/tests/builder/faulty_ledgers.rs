//! Whatever the ledger `a` says, the builder lives, and the bundles of `b` and `c` land in good time.

use std::{cell::Cell, rc::Rc};

use sb_execution::{
    CellView, MAX_CELL_BYTES, View,
    kinds::{Programme, Terms},
};
use sb_group::{Message, Request, Response};
use sb_protocol::{Address, BundleId, LinkAt, Name, NodeId, Step, Veto, action, wire};

use crate::stage::{BUILDER, LEDGERS, Stage};

const SHOP: Address = Address([7; 20]);

/// In each of a few slots, a bundle that `a` has no part in lands within `latest_ms` of the slot's start.
#[track_caller]
fn others_land(stage: &mut Stage, latest_ms: u64) {
    let [a, b, c] = LEDGERS;
    for _ in 0..8 {
        stage.wait_until(800);
        let (_, other) = (stage.save([a, b]), stage.save([b, c]).unwrap());
        stage.wait_until(0);
        let waited_ms = stage.waits_ms(other);
        assert!(waited_ms < latest_ms, "{waited_ms} ms");
    }
}

/// A stage on which `a` shows `programme` in every cell, and has a bundle that earns points by it.
fn earning_by(programme: &Programme) -> (Stage, BundleId) {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    let cell = CellView { value: wire::encode(programme).into(), ..CellView::default() };
    stage.ledger(a).lie = Box::new(move |_, response| {
        if let Response::Base { views, .. } | Response::Seen { views, .. } = response {
            let cells = views.iter_mut().filter(|view| matches!(view, View::Cell(_)));
            cells.for_each(|view| *view = View::Cell(cell.clone().into()));
        }
    });
    let steps = |payer, _| {
        [Step::transfer(b, payer, SHOP, 10), Step { payment: 1, ..Step::new(a, action::EARN, payer) }]
    };
    let id = stage.save_steps(1, steps).remove(0).unwrap();
    (stage, id)
}

#[test]
fn a_record_that_no_step_could_have_written_decides_nothing() {
    let programme = |price, names| Programme {
        terms: Terms { payee: SHOP, price, accepts: vec![LEDGERS[1]; names] },
        points: 1,
    };
    let (mut stage, id) = earning_by(&programme(1, 1));
    assert!(stage.waits_ms(id) < 1000, "the control");
    for impossible in [programme(0, 1), programme(1, MAX_CELL_BYTES)] {
        let (mut stage, id) = earning_by(&impossible);
        others_land(&mut stage, 50);
        assert!(stage.is_pending(id));
    }
}

#[test]
fn a_pulse_may_hold_any_numbers() {
    for (number, is_open) in [(0, true), (1 << 63, true), (u64::MAX, true), (u64::MAX, false)] {
        let open = is_open.then_some(LinkAt { height: number, slot: number, group: BUILDER.group, number });
        let mut stage = Stage::start_with(|network| network.retention_s = Some(2));
        stage.ledger(LEDGERS[0]).pulse_lie = Box::new(move |pulse| {
            (pulse.slot, pulse.height, pulse.pending, pulse.time_ms) = (number, number, number, number);
            pulse.open = Vec::from_iter(open);
        });
        others_land(&mut stage, 50);
    }
}

#[test]
fn a_base_may_have_any_height() {
    for height in [0, 1 << 63, u64::MAX] {
        let mut stage = Stage::start_with(|network| network.retention_s = Some(2));
        stage.ledger(LEDGERS[0]).lie = Box::new(move |_, response| {
            if let Response::Base { base, .. } = response {
                base.height = height;
            }
        });
        others_land(&mut stage, 50);
    }
}

/// A certificate has the heights of its own ledger and of the voters, and is shown as JSON.
#[test]
fn no_certificate_has_a_height_that_json_cannot_hold() {
    let mut stage = Stage::start();
    stage.ledger(LEDGERS[0]).lie = Box::new(|request, response| {
        if let (Request::Read { .. }, Response::Base { base, .. }) = (request, response) {
            base.height = 1 << 53;
        }
    });
    others_land(&mut stage, 50);
    for ledger in LEDGERS {
        for certificate in &stage.ledger(ledger).certificates {
            let mut heights = certificate.votes.iter().map(|it| it.height).chain([certificate.link.height]);
            assert!(heights.all(|height| height < 1 << 53), "{certificate:?}");
        }
    }
}

#[test]
fn a_vote_too_long_for_the_log_is_not_logged() {
    let mut stage = Stage::start();
    let is_first = Cell::new(true);
    stage.ledger(LEDGERS[0]).lie = Box::new(move |_, response| {
        let vote = match response {
            Response::Vote { vote, .. } => vote,
            Response::RoundVote(it) => &mut it.vote,
            _ => return,
        };
        if is_first.take() {
            vote.vetoes = vec![(u32::MAX, Veto::NotNow); sb_replica::MAX_COMMAND_BYTES / 6 + 1];
        }
    });
    others_land(&mut stage, 50);
}

#[test]
fn a_ledger_that_claims_a_crowd_of_singles_and_never_votes_costs_the_others_no_slot() {
    let mut stage = Stage::start();
    let liar = stage.ledger(LEDGERS[0]);
    liar.pulse_lie = Box::new(|pulse| pulse.pending = 1_000_000);
    liar.vote_ms = 5000;
    others_land(&mut stage, 50);
}

#[test]
fn a_ledger_that_answers_every_read_at_the_last_moment_costs_the_others_no_slot() {
    let mut stage = Stage::start();
    let liar = stage.ledger(LEDGERS[0]);
    (liar.cut_ms, liar.vote_ms) = (360, 5000);
    others_land(&mut stage, 400);
}

#[test]
fn a_ledger_that_asks_for_old_certificates_again_and_again_gets_a_few_a_second() {
    let ([a, ..], mut stage) = (LEDGERS, Stage::start());
    others_land(&mut stage, 50);
    let links: Vec<_> = stage.ledger(a).link_certificates.drain(..).map(|it| it.link).collect();
    stage.ledger(a).pulse_lie = Box::new(move |pulse| pulse.open = links.repeat(1000));
    stage.wait_ms(2000);
    let sent = stage.ledger(a).link_certificates.len();
    assert!((1..=20).contains(&sent), "{sent}");
}

#[test]
fn a_ledger_that_never_votes_cannot_keep_a_key_of_another_for_its_own_bundle() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(a).lie = Box::new(|request, response| {
        if matches!(request, Request::Offer { .. } | Request::Round { .. }) {
            *response = Response::Missed;
        }
    });
    let mut spend_all_on_b = |other: Name| {
        let steps =
            |payer, _| [Step::transfer(b, payer, SHOP, 1 << 40), Step::transfer(other, payer, SHOP, 1)];
        stage.save_steps(1, steps).remove(0).unwrap()
    };
    let [_, honest] = [a, c].map(&mut spend_all_on_b);
    assert!(stage.waits_ms(honest) < 3000);
}

#[test]
fn a_call_that_is_said_to_be_forgotten_many_times_is_sent_again_once() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    let (liar, answers) = (stage.ledger(a), Rc::new(Cell::new(0)));
    let counted = answers.clone();
    (liar.forgets, liar.cut_ms) = (1000, 120);
    liar.lie = Box::new(move |_, _| counted.set(counted.get() + 1));
    let id = stage.save([a, b]).unwrap();
    assert!(stage.waits_ms(id) < 1000);
    assert!(answers.get() < 10, "{answers:?}");
}

#[test]
fn a_ledger_that_stages_nothing_cannot_fill_the_line() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(a).lie = Box::new(|_, response| {
        if let Response::Staged(kept) = response {
            kept.fill(false);
        }
    });
    stage.save_many([a, b], 5000);
    others_land(&mut stage, 50);
    assert!(stage.save([a, b]).is_err());
}

#[test]
fn a_receipt_does_not_hang_on_the_vote_of_a_third_ledger() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(a).vote_ms = 5000;
    let (_, other) = (stage.save([a, b]), stage.save([b, c]).unwrap());
    stage.waits_ms(other);
    assert!(stage.has_commit_proof(other));
}

#[test]
fn nothing_is_relayed_to_or_for_a_node_that_is_made_up() {
    let mut stage = Stage::start();
    let (liar, ping) = (
        stage.ledger(LEDGERS[0]).id,
        wire::encode(&Message::Ping { awaited: Vec::new(), delay_ms: 0, is_served: false }),
    );
    let mut is_answered = |behind, ahead| {
        let sent = stage.sends_upon(liar, &Message::Relayed { behind, ahead, message: ping.clone().into() });
        sent.iter().any(|(_, message)| matches!(message, Message::Relayed { .. }))
    };
    assert!(is_answered(vec![NodeId { number: 1, ..liar }], Vec::new()), "the control");
    assert!(!is_answered(vec![NodeId { number: 999, ..liar }], Vec::new()));
    assert!(!is_answered(Vec::new(), vec![NodeId { number: 999, ..BUILDER }]));
}
