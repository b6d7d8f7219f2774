//! The greatest consistent cut, against examples and against a search of every cut.

use std::collections::BTreeMap;

use proptest::prelude::*;
use sb_archive::cut::{Heard, LogSpan, greatest_cut};
use sb_protocol::Name;

const BUILDER: Name = Name::new("builder-0");
const PAYMENTS: Name = Name::new("payments-0");
const TICKETING: Name = Name::new("ticketing-0");
const GROUPS: [Name; 3] = [BUILDER, PAYMENTS, TICKETING];

type Logs = BTreeMap<Name, LogSpan>;

fn cut_of(logs: &Logs) -> [u64; 3] {
    let cut = greatest_cut(logs);
    GROUPS.map(|group| cut[&group])
}

/// One purchase. The builder opens a link (1), commits it (2) and prunes it (3). Each ledger votes (1) and applies (2).
fn purchase(ends: [u64; 3]) -> Logs {
    let of_ledgers = |at, index| [PAYMENTS, TICKETING].map(|group| Heard { at, group, index });
    let builder = [of_ledgers(2, 1), of_ledgers(3, 2)].concat();
    let ledger = vec![Heard { at: 1, group: BUILDER, index: 1 }, Heard { at: 2, group: BUILDER, index: 2 }];
    let spans = [builder, ledger.clone(), ledger].into_iter().zip(ends).map(|(mut heard, last)| {
        heard.retain(|heard| heard.at <= last);
        LogSpan { last, heard }
    });
    GROUPS.into_iter().zip(spans).collect()
}

#[test]
fn whole_logs_lose_nothing() {
    assert_eq!(cut_of(&purchase([3, 2, 2])), [3, 2, 2]);
}

#[test]
fn a_payment_is_given_up_if_the_vote_for_its_ticket_is_missing() {
    assert_eq!(cut_of(&purchase([3, 2, 0])), [1, 1, 0]);
}

#[test]
fn a_decision_is_kept_for_a_ledger_that_has_yet_to_apply_it() {
    assert_eq!(cut_of(&purchase([3, 2, 1])), [2, 2, 1]);
}

#[test]
fn no_vote_is_kept_for_a_link_that_the_builder_lacks() {
    assert_eq!(cut_of(&purchase([0, 2, 2])), [0, 0, 0]);
}

#[test]
fn a_group_of_another_set_holds_nothing_back() {
    let mut logs = purchase([3, 2, 0]);
    logs.remove(&TICKETING);
    assert_eq!(greatest_cut(&logs), [(BUILDER, 3), (PAYMENTS, 2)].into());
}

fn is_consistent(logs: &Logs, cut: [u64; 3]) -> bool {
    let cut = BTreeMap::from_iter(GROUPS.into_iter().zip(cut));
    let holds = |group: &Name, heard: &Heard| heard.at > cut[group] || heard.index <= cut[&heard.group];
    logs.iter().all(|(group, log)| log.heard.iter().all(|heard| holds(group, heard)))
}

fn any_logs() -> impl Strategy<Value = Logs> {
    let heard = (1..8_u64, 0..3_usize, 0..9_u64);
    let heard = heard.prop_map(|(at, group, index)| Heard { at, group: GROUPS[group], index });
    let span = (0..8_u64, prop::collection::vec(heard, 0..6)).prop_map(|(last, mut heard)| {
        heard.retain(|heard| heard.at <= last);
        heard.sort_by_key(|heard| heard.at);
        LogSpan { last, heard }
    });
    prop::collection::vec(span, 3).prop_map(|spans| GROUPS.into_iter().zip(spans).collect())
}

proptest! {
    #[test]
    fn the_cut_is_consistent_and_no_consistent_cut_keeps_more_of_any_log(logs in any_logs()) {
        let (cut, ends) = (cut_of(&logs), GROUPS.map(|group| logs[&group].last));
        prop_assert!(is_consistent(&logs, cut));
        prop_assert!((0..3).all(|place| cut[place] <= ends[place]));
        for other in (0..512).map(|number| [number / 64, number / 8 % 8, number % 8]) {
            if (0..3).all(|place| other[place] <= ends[place]) && is_consistent(&logs, other) {
                prop_assert!((0..3).all(|place| other[place] <= cut[place]), "{other:?} beats {cut:?}");
            }
        }
    }

    /// Archives prune by the cut, so it must never go back as logs grow.
    #[test]
    fn a_longer_log_never_lowers_the_cut(logs in any_logs(), group in 0..3_usize, lost in 0..4_u64) {
        let mut shorter = logs.clone();
        let log = shorter.get_mut(&GROUPS[group]).unwrap();
        log.last = log.last.saturating_sub(lost);
        log.heard.retain(|heard| heard.at <= log.last);
        let (before, after) = (cut_of(&shorter), cut_of(&logs));
        prop_assert!((0..3).all(|place| before[place] <= after[place]));
    }
}
