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
    SlotTime {
        slot: uptime_ms / 1000,
        slot_ms: 1000,
        since_ms: uptime_ms % 1000,
        uptime_ms,
        has_rounds: false,
    }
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
    play_in(false, offered)
}

/// Admission is not told that [`PER_SLOT`] can end in a slot: either at its end, or in rounds of 40 ms.
fn play_in(has_rounds: bool, offered: &[usize]) -> Vec<Played> {
    let ([hub, _, other], mut admission, mut in_line) = (LEDGERS, Admission::default(), 0);
    let (bundle, links, mut ended) = (&bundle([hub, other]), if has_rounds { 25 } else { 1 }, 0);
    let play_slot = |(slot, weight): (usize, &usize)| {
        let mut played = Played::default();
        let time = |since_ms| SlotTime { has_rounds, ..time_at(slot as u64 * 1000 + since_ms) };
        admission.end_slot(time(0), in_line + ended, std::iter::empty());
        for since_ms in (0..1000).step_by(10) {
            admission.advance(time(since_ms), in_line, mem::take(&mut ended));
            for (index, (sender, weight)) in [(BUSY, *weight), (LIGHT, 2000)].into_iter().enumerate() {
                for _ in 0..weight / 200 {
                    let is_taken = admission.take(Applicant { bundle, sender, saving: 0 }, in_line);
                    *(if is_taken { &mut in_line } else { &mut played.refused[index] }) += 2;
                }
            }
            if (since_ms + 10) % (1000 / links) == 0 {
                ended = in_line.min(PER_SLOT / links as usize);
                (in_line, played.linked) = (in_line - ended, played.linked + ended);
            }
        }
        Played { left: in_line, ..played }
    };
    offered.iter().enumerate().map(play_slot).collect()
}

#[test]
fn under_rounds_an_overload_leaves_a_line_of_about_half_a_second_and_a_burst_is_queued() {
    let slots = play_in(true, &[[2 * PER_SLOT; 15].as_slice(), &[0; 5], &[3 * PER_SLOT, 0, 0, 0]].concat());
    assert!(slots[..15].iter().all(|slot| slot.linked == PER_SLOT && slot.refused[1] == 0), "{slots:?}");
    assert!(slots[7..15].iter().all(|slot| slot.left <= PER_SLOT * 2 / 3), "{slots:?}");
    assert!(slots[20..].iter().all(|slot| slot.refused == [0; 2]), "{slots:?}");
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
    let mut slots = 1..;
    let rooms = [10_000, 10_000, 10_000, 100].map(|left_over| {
        let time = time_at(slots.next().unwrap() * 1000);
        admission.left_over(behind, Load::ordinary(left_over));
        admission.end_slot(
            time,
            0,
            LEDGERS.into_iter().map(|it| (it, Progress { finished: 100, ..Progress::default() })),
        );
        admission.advance(time, 0, 0);
        let mut takes = |ledger, sender| {
            admission.take(Applicant { bundle: &bundle([hub, ledger]), sender, saving: 0 }, 0)
        };
        assert!(takes(other, BUSY) && takes(behind, LIGHT));
        takes(behind, BUSY)
    });
    assert_eq!(rooms, [true, true, false, true]);
}

/// A sender keeps some heavy bundles in flight, and signs the next as soon as one has landed.
#[test]
fn a_refused_heavy_bundle_gets_in_though_new_ones_use_up_the_share_as_each_slot_begins() {
    let (mut admission, mut salts) = (Admission::default(), 0u64..);
    let mut sign = || {
        let Bundle { steps, .. } = bundle([LEDGERS[0], LEDGERS[2]]);
        let (steps, salt) = (vec![steps; 100].concat(), Salt(salts.next().unwrap().to_be_bytes()));
        Bundle { steps, salt, ..bundle([LEDGERS[0], LEDGERS[2]]) }
    };
    let mut refused = None;
    for slot in 0..4 {
        admission.end_slot(time_at(slot * 1000), 0, std::iter::empty());
        admission.advance(time_at(slot * 1000), 0, 0);
        let mut take = |bundle: &Bundle| admission.take(Applicant { bundle, sender: BUSY, saving: 0 }, 0);
        let next = std::iter::repeat_with(&mut sign).find(|it| !take(it)).unwrap();
        assert!(!take(&next), "it has passed the share in the slot in which it came");
        assert!(refused.as_ref().is_none_or(take), "it is refused again in slot {slot}");
        refused = (slot > 0).then_some(next);
    }
}
