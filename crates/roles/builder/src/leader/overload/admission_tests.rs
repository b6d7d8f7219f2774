use sb_protocol::{Address, Bundle, Salt, Step};

use super::*;

const LEDGERS: [Name; 3] = [Name::new("hub"), Name::new("behind"), Name::new("other")];
const PER_SLOT: usize = 40_000;
const LIGHT: Option<Holding> = Some(Holding { flow: 0, party: 0 });
const BUSY: Option<Holding> = Some(Holding { flow: 100_000, party: 100_000 });

fn bundle(ledgers: [Name; 2]) -> Bundle {
    let steps = ledgers.map(|ledger| Step::transfer(ledger, Address([1; 20]), Address([7; 20]), 1)).into();
    Bundle { network: Name::new("test"), steps, expires_at: 1, salt: Salt([0; 8]) }
}

fn time_at(uptime_ms: u64) -> SlotTime {
    SlotTime { slot: uptime_ms / 1000, slot_ms: 1000, since_ms: uptime_ms % 1000, uptime_ms }
}

/// What came of one slot.
#[derive(Debug, Default)]
struct Played {
    /// In weight, for the busy sender and for the light one.
    refused: [usize; 2],
    /// What the link at its end left in line.
    left: usize,
    linked: usize,
}

/// A busy sender offers so much weight in each slot, and a light one 2,000.
fn play(offered: &[usize]) -> Vec<Played> {
    let ([hub, _, other], mut admission, mut in_line) = (LEDGERS, Admission::default(), 0);
    let bundle = &bundle([hub, other]);
    let play_slot = |(slot, weight): (usize, &usize)| {
        let mut played = Played::default();
        admission.end_slot(time_at(slot as u64 * 1000), std::iter::empty());
        for since_ms in (0..1000).step_by(10) {
            admission
                .advance(time_at(slot as u64 * 1000 + since_ms), LineState { in_line, per_slot: PER_SLOT });
            for (index, (sender, weight)) in [(BUSY, *weight), (LIGHT, 2000)].into_iter().enumerate() {
                for _ in 0..weight / 200 {
                    let line = LineState { in_line, per_slot: PER_SLOT };
                    let is_taken = admission.take(Applicant { bundle, sender, saving: 0 }, line);
                    *(if is_taken { &mut in_line } else { &mut played.refused[index] }) += 2;
                }
            }
        }
        played.linked = in_line.min(PER_SLOT);
        in_line -= played.linked;
        Played { left: in_line, ..played }
    };
    offered.iter().enumerate().map(play_slot).collect()
}

#[test]
fn a_burst_of_four_links_is_queued() {
    let slots = play(&[0, 4 * PER_SLOT, 0, 0, 0, 0]);
    assert!(slots.iter().all(|slot| slot.refused == [0; 2]), "{slots:?}");
    assert_eq!(slots[5].left, 0);
}

#[test]
fn in_an_overload_every_link_is_full_the_line_is_short_and_light_senders_are_never_refused() {
    let slots = play(&[[2 * PER_SLOT; 15].as_slice(), &[0; 5], &[3 * PER_SLOT]].concat());
    assert!(slots[..15].iter().all(|slot| slot.linked == PER_SLOT && slot.refused[1] == 0), "{slots:?}");
    assert!(slots[7..15].iter().all(|slot| slot.left <= PER_SLOT), "{slots:?}");
    assert_eq!(slots[20].refused, [0; 2], "a burst is queued again once it is over");
}

#[test]
fn a_ledger_that_keeps_bundles_waiting_slot_after_slot_gets_no_more_until_it_stops() {
    let ([hub, behind, other], mut admission) = (LEDGERS, Admission::default());
    let (line, mut slots) = (LineState { in_line: 0, per_slot: PER_SLOT }, 1..);
    let rooms = [10_000, 10_000, 10_000, 100].map(|left_over| {
        let time = time_at(slots.next().unwrap() * 1000);
        admission.left_over(behind, Load::ordinary(left_over));
        admission.end_slot(
            time,
            LEDGERS.into_iter().map(|it| (it, Progress { finished: 100, ..Progress::default() })),
        );
        admission.advance(time, line);
        let mut takes = |ledger, sender| {
            admission.take(Applicant { bundle: &bundle([hub, ledger]), sender, saving: 0 }, line)
        };
        assert!(takes(other, BUSY) && takes(behind, LIGHT));
        takes(behind, BUSY)
    });
    assert_eq!(rooms, [true, true, false, true]);
}
