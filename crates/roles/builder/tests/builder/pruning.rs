//! A link is kept until its own ledgers have settled it, and no other ledger has a say in that.

use std::{
    io,
    ops::Range,
    sync::{Arc, Mutex},
};

use sb_group::{Request, Response, Trouble};
use sb_host::{HistoryObject, HistoryStore};
use sb_protocol::{Decision, Hasher, LinkAt, Name, Network, Veto, Vote};

use crate::stage::{BUILDER, LEDGERS, NETWORK, Stage, key};

/// Enough for a link to be released, and to outlive its retention.
const LONG_MS: u64 = 15_000;

fn with_short_retention() -> Stage {
    Stage::start_with(|network| network.retention_s = Some(2))
}

/// Lands a bundle of `a` and `b`, and returns its link as `b` knows it. Neither has yet shown that block in a pulse.
fn link(stage: &mut Stage) -> LinkAt {
    link_of(stage, [LEDGERS[0], LEDGERS[1]])
}

/// The same for any two `ledgers`, as the second knows it.
fn link_of(stage: &mut Stage, ledgers @ [_, second]: [Name; 2]) -> LinkAt {
    stage.wait_until(500);
    let id = stage.save(ledgers).unwrap();
    for _ in 0..400 {
        stage.wait_ms(5);
        let certificates = &stage.ledger(second).link_certificates;
        if let Some(certificate) = certificates.iter().find(|it| it.parts == [(id, Decision::Committed)]) {
            return certificate.link;
        }
    }
    panic!("it has not landed")
}

fn is_kept(stage: &mut Stage, link: LinkAt) -> bool {
    match stage.ask(Request::Certificate { number: link.number, ledger: LEDGERS[1] }) {
        Some(Response::Certificate(_)) => true,
        Some(Response::Trouble(Trouble::Pruned)) => false,
        other => panic!("{other:?}"),
    }
}

#[test]
fn links_are_pruned_while_a_ledger_that_has_no_part_in_them_is_down() {
    let ([.., c], mut stage) = (LEDGERS, with_short_retention());
    stage.ledger(c).is_up = false;
    let link = link(&mut stage);
    assert!(is_kept(&mut stage, link));
    stage.wait_ms(LONG_MS);
    assert!(!is_kept(&mut stage, link));
}

#[test]
fn a_link_is_kept_for_as_long_as_a_ledger_lists_it_as_open() {
    let ([_, b, _], mut stage) = (LEDGERS, with_short_retention());
    let (earlier, open) = (link(&mut stage), link(&mut stage));
    stage.ledger(b).pulse_lie = Box::new(move |pulse| pulse.open = vec![open]);
    let later = link(&mut stage);
    stage.wait_ms(2 * LONG_MS);
    assert_eq!([earlier, open, later].map(|link| is_kept(&mut stage, link)), [false, true, false]);

    stage.ledger(b).pulse_lie = Box::new(|_| {});
    stage.wait_ms(LONG_MS);
    assert!(!is_kept(&mut stage, open));
}

#[test]
fn a_link_is_kept_for_a_ledger_that_went_down_before_it_showed_that_block() {
    let ([_, b, _], mut stage) = (LEDGERS, with_short_retention());
    // The builder's next question is not due as this link ends.
    stage.wait_ms(2000);
    let link = link(&mut stage);
    stage.ledger(b).is_up = false;
    stage.wait_ms(LONG_MS);
    stage.replace_builder();
    stage.wait_ms(LONG_MS);
    assert!(is_kept(&mut stage, link));

    stage.ledger(b).elect();
    stage.wait_ms(LONG_MS);
    assert!(!is_kept(&mut stage, link));
}

#[test]
fn a_ledger_that_is_down_keeps_only_its_own_links_from_being_pruned() {
    let ([_, b, c], mut stage) = (LEDGERS, with_short_retention());
    stage.wait_ms(2000);
    let own = link_of(&mut stage, [b, c]);
    stage.ledger(c).is_up = false;
    stage.wait_ms(2000);
    let other = link(&mut stage);
    stage.wait_ms(LONG_MS);
    stage.replace_builder();
    stage.wait_ms(LONG_MS);
    assert_eq!([own, other].map(|link| is_kept(&mut stage, link)), [true, false]);

    stage.ledger(c).elect();
    stage.wait_ms(LONG_MS);
    assert!(!is_kept(&mut stage, own));
}

fn with_short_slots() -> Stage {
    Stage::start_with(|network| (network.retention_s, network.slot_ms) = (Some(2), 200))
}

/// Sends the last ledger a bundle every 200 ms, so many `times`.
fn keep_the_last_ledger_busy(stage: &mut Stage, times: usize) {
    let [_, b, c] = LEDGERS;
    for _ in 0..times {
        stage.save([c, b]).unwrap();
        stage.wait_ms(200);
    }
}

fn assert_the_liar_keeps_only_its_own_links(mut stage: Stage) {
    let [a, b, _] = LEDGERS;
    keep_the_last_ledger_busy(&mut stage, 1100);
    stage.wait_ms(1000);
    stage.save([a, b]).unwrap();
    stage.wait_ms(1000);
    let other = stage.ledger(a).link_certificates[0].link;
    stage.wait_ms(8 * LONG_MS);
    assert!(!is_kept(&mut stage, other), "the others' link is still kept");
}

#[test]
fn a_ledger_that_takes_links_and_never_shows_their_blocks_keeps_only_its_own_from_being_pruned() {
    let mut stage = with_short_slots();
    stage.ledger(LEDGERS[2]).pulse_lie = Box::new(|pulse| pulse.height = 0);
    assert_the_liar_keeps_only_its_own_links(stage);
}

#[test]
fn a_ledger_that_never_shows_its_open_links_after_a_restart_keeps_only_its_own_from_being_pruned() {
    let mut stage = with_short_slots();
    stage.ledger(LEDGERS[2]).lie = Box::new(|request, response| {
        if matches!(request, Request::OpenLinks) {
            *response = Response::Trouble(Trouble::Unavailable);
        }
    });
    stage.replace_builder();
    assert_the_liar_keeps_only_its_own_links(stage);
}

#[test]
fn a_ledger_that_has_hidden_its_blocks_takes_bundles_again_once_it_is_mended() {
    let ([_, b, c], mut stage) = (LEDGERS, with_short_slots());
    stage.ledger(c).pulse_lie = Box::new(|pulse| pulse.height = 0);
    keep_the_last_ledger_busy(&mut stage, 550);

    stage.ledger(c).pulse_lie = Box::new(|_| {});
    stage.wait_ms(LONG_MS);
    assert_eq!(stage.pending(), 0);
    for _ in 0..5 {
        let id = stage.save([c, b]).unwrap();
        assert!(stage.waits_ms(id) < 1000);
    }
}

/// Every base is a million blocks too high.
#[test]
fn a_ledger_that_never_reaches_the_heights_of_its_old_links_is_rid_of_them() {
    let ([_, b, c], mut stage) = (LEDGERS, with_short_slots());
    stage.ledger(c).lie = Box::new(|_, response| {
        if let Response::Base { base, .. } = response {
            base.height += 1_000_000;
        }
    });
    keep_the_last_ledger_busy(&mut stage, 550);
    let first = stage.ledger(c).link_certificates[0].link;

    stage.ledger(c).lie = Box::new(|_, _| {});
    keep_the_last_ledger_busy(&mut stage, 550);
    assert!(!is_kept(&mut stage, first));
    for _ in 0..5 {
        let id = stage.save([c, b]).unwrap();
        assert!(stage.waits_ms(id) < 1000);
    }
}

#[test]
fn a_busy_ledger_that_is_often_down_takes_bundles_as_soon_as_it_is_back() {
    let ([_, b, c], mut stage) = (LEDGERS, with_short_slots());
    for outage in 0..8 {
        keep_the_last_ledger_busy(&mut stage, 60 + 3 * outage);
        stage.ledger(c).is_up = false;
        stage.wait_ms(LONG_MS);
        stage.ledger(c).is_up = true;
        let id = stage.save([c, b]).unwrap();
        assert!(stage.waits_ms(id) < 1000);
    }
}

#[test]
fn a_busy_ledger_goes_on_taking_bundles_though_another_was_down_at_a_restart() {
    for phase_ms in [0, 1700, 3400] {
        let ([down, b, c], mut stage) = (LEDGERS, with_short_slots());
        stage.ledger(down).is_up = false;
        stage.replace_builder();
        stage.wait_ms(phase_ms);
        keep_the_last_ledger_busy(&mut stage, 200);

        stage.ledger(down).elect();
        for _ in 0..10 {
            let id = stage.save([c, b]).unwrap();
            let waited_ms = stage.waits_ms(id);
            assert!(waited_ms < 1000, "it has waited for {waited_ms} ms");
        }
    }
}

/// The links of its lost blocks are kept until it has as many blocks again.
#[test]
fn a_busy_ledger_that_has_lost_many_blocks_goes_on_taking_bundles() {
    let ([_, b, c], mut stage) = (LEDGERS, with_short_slots());
    for lost in [10_000, 20_000] {
        keep_the_last_ledger_busy(&mut stage, 73);
        stage.ledger(c).pulse_lie = Box::new(move |pulse| pulse.height -= lost);
        stage.ledger(c).lie = Box::new(move |_, response| {
            if let Response::Base { base, .. } = response {
                base.height -= lost;
            }
        });
    }
    for _ in 0..100 {
        let id = stage.save([c, b]).unwrap();
        assert!(stage.waits_ms(id) < 1000);
    }
}

/// The builder restarts while a ledger is down. The last ledger takes about so many `links`, and goes back so many blocks.
fn restart_and_lose(links: usize, lost: u64) -> Stage {
    let ([down, _, c], mut stage) = (LEDGERS, with_short_slots());
    stage.ledger(down).is_up = false;
    stage.replace_builder();
    keep_the_last_ledger_busy(&mut stage, links);
    stage.ledger(c).lie = Box::new(move |_, response| {
        if let Response::Base { base, .. } = response {
            base.height -= lost;
        }
    });
    stage.ledger(c).pulse_lie = Box::new(move |pulse| pulse.height -= lost);
    stage.ledger(down).elect();
    stage.wait_ms(LONG_MS);
    stage
}

fn assert_the_last_ledger_is_not_slowed(stage: &mut Stage) {
    let [_, b, c] = LEDGERS;
    for _ in 0..5 {
        let id = stage.save([c, b]).unwrap();
        assert!(stage.waits_ms(id) < 1000, "an honest ledger is slowed");
    }
}

#[test]
fn a_busy_ledger_that_loses_blocks_after_a_restart_goes_on_taking_bundles() {
    for (links, lost) in [(200, 50_000), (130, 50_000), (200, 100)] {
        assert_the_last_ledger_is_not_slowed(&mut restart_and_lose(links, lost));
    }
}

/// Its height has been lowered by a later link, and the ledger's list still keeps it.
#[test]
fn an_open_link_is_kept_though_the_ledger_never_reaches_its_height() {
    let ([_, b, _], mut stage) = (LEDGERS, with_short_retention());
    stage.ledger(b).lie = Box::new(|_, response| {
        if let Response::Base { base, .. } = response {
            base.height += 1_000_000;
        }
    });
    let next = |stage: &mut Stage| {
        link(stage);
        stage.ledger(b).link_certificates.last().unwrap().link
    };
    let (settled, open) = (next(&mut stage), next(&mut stage));
    stage.ledger(b).lie = Box::new(|_, _| {});
    let later = next(&mut stage);
    stage.ledger(b).pulse_lie = Box::new(move |pulse| pulse.open = vec![open]);
    stage.wait_ms(LONG_MS);
    stage.replace_builder();
    stage.wait_ms(2 * LONG_MS);
    assert_eq!([settled, open, later].map(|link| is_kept(&mut stage, link)), [false, true, false]);
}

/// It puts the same bundles off in every link, so that the test need not sign a million.
fn hide_the_blocks_of_links_with(bundles: usize, has_rounds: bool) {
    let start = if has_rounds { Stage::start_with } else { Stage::start_without_rounds_with };
    let ([a, b, c], mut stage) = (LEDGERS, start(|it: &mut Network| it.retention_s = Some(2)));
    stage.ledger(c).pulse_lie = Box::new(|pulse| pulse.height = 0);
    stage.ledger(c).lie = Box::new(move |request, response| {
        if let (Request::Offer { number, base, .. }, Response::Vote { vote, covers }) = (request, response) {
            let vetoes = (0..*covers).map(|index| (index, Veto::NotNow)).collect();
            *vote = Vote::sign(
                &key(),
                (NETWORK, c, LinkAt::on(base, BUILDER.group, *number)),
                vetoes,
                Vec::new(),
            );
        }
    });
    assert!(stage.save_many([c, b], bundles).iter().all(Result::is_ok));
    stage.wait_ms(90_000);
    stage.save([a, b]).unwrap();
    stage.wait_ms(2000);
    let other = stage.ledger(a).link_certificates[0].link;
    let is_own = stage.ledger(c).link_certificates.iter().any(|it| it.link.number == other.number);
    assert!(!is_own, "the test needs a link without it");
    // Links of that size are set aside two at a time.
    stage.wait_ms(12 * LONG_MS);
    assert!(!is_kept(&mut stage, other), "the others' link is still kept");
}

#[test]
fn a_ledger_that_takes_very_large_links_and_never_shows_their_blocks_keeps_only_its_own_from_being_pruned() {
    hide_the_blocks_of_links_with(16_000, false);
}

/// Rounds soon leave such a ledger out, so its links are small.
#[test]
fn with_rounds_a_ledger_that_hides_the_blocks_of_a_flood_keeps_only_its_own_from_being_pruned() {
    hide_the_blocks_of_links_with(100_000, true);
}

// Known issue: a ledger that lies can fill the room for links before it is seen to be late.
#[test]
#[should_panic(expected = "the others' link is still kept")]
fn a_ledger_that_hides_the_blocks_of_the_largest_links_keeps_only_its_own_from_being_pruned() {
    hide_the_blocks_of_links_with(100_000, false);
}

#[derive(Default)]
struct Objects(Mutex<Vec<(HistoryObject, Vec<u8>)>>);

impl HistoryStore for Objects {
    fn put(&self, contents: &[u8]) -> io::Result<HistoryObject> {
        let object = HistoryObject {
            hash: Hasher::new("history").bytes(contents).finish(),
            bytes: contents.len() as u64,
        };
        self.0.lock().unwrap().push((object, contents.into()));
        Ok(object)
    }

    fn read(&self, object: HistoryObject, offsets: Range<u64>) -> io::Result<Vec<u8>> {
        let objects = self.0.lock().unwrap();
        let (_, contents) = objects.iter().find(|it| it.0 == object).ok_or(io::ErrorKind::NotFound)?;
        Ok(contents[offsets.start as usize..offsets.end as usize].into())
    }
}

/// Release 0.2.0 moved links that were still open. Here the ledger lists one as open only after it has moved.
#[test]
fn a_link_that_has_moved_is_certified_as_before_once_the_store_has_it_and_never_as_void() {
    let ([a, b, c], objects) = (LEDGERS, Arc::new(Objects::default()));
    let mut stage = Stage::start_with_history(objects.clone());
    let moved = link(&mut stage);
    let before = stage.ledger(b).link_certificates.pop().unwrap();
    for _ in 0..10 {
        stage.save_many([a, c], 50);
        stage.wait_ms(1000);
    }
    stage.wait_ms(LONG_MS);
    stage.replace_builder();
    stage.wait_ms(LONG_MS);
    let stored = std::mem::take(&mut *objects.0.lock().unwrap());
    stage.ledger(b).link_certificates.clear();

    stage.ledger(b).pulse_lie = Box::new(move |pulse| pulse.open = vec![moved]);
    stage.wait_ms(LONG_MS);
    assert_eq!(stage.ledger(b).link_certificates, []);
    *objects.0.lock().unwrap() = stored;
    stage.wait_ms(LONG_MS);

    assert_eq!(stage.ledger(b).link_certificates.first(), Some(&before));
}
