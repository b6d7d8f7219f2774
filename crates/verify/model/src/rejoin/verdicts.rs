//! What the production rule makes of a probe. Most probes recur, so each is put to it only once.

use std::hash::BuildHasher;

use foldhash::{HashMap, quality::FixedState};
use sb_replica::probe::{Probe, Verdict};

use super::{
    Weakness,
    replica::{Floor, MAX_REPLICAS, Point, Replica, Set, numbers, position},
};

/// What a replica learns from one probe.
#[derive(Debug, Clone, Copy)]
pub(super) struct Outcome {
    /// The floor's term, and its last entry.
    pub(super) floor: Option<(u8, (u8, u8))>,
    pub(super) is_stop: bool,
    pub(super) awaited: Set,
    /// Whether the last entry that it claims may have been committed.
    pub(super) may_be_committed: bool,
}

#[derive(Default)]
pub(super) struct Verdicts {
    known: HashMap<u64, Outcome>,
}

/// The replicas as a probe finds them.
pub(super) struct Respondents<'a> {
    replicas: &'a [Replica; MAX_REPLICAS],
    listed: Set,
    mark: Point,
    weakness: Option<Weakness>,
    /// Of all that each one's answer depends on.
    hashes: [u64; MAX_REPLICAS],
}

impl<'a> Respondents<'a> {
    pub(super) fn new(
        replicas: &'a [Replica; MAX_REPLICAS],
        (listed, mark): (Set, Point),
        weakness: Option<Weakness>,
    ) -> Self {
        let hashes = std::array::from_fn(|number| {
            let mut answering = replicas[number];
            (answering.floor, answering.acknowledged, answering.is_harmed) = (Floor::None, None, false);
            FixedState::default().hash_one((number, answering, listed, mark))
        });
        Self { replicas, listed, mark, weakness, hashes }
    }
}

impl Verdicts {
    pub(super) fn of(
        &mut self,
        respondents: &Respondents,
        me: usize,
        answered_by: Set,
        is_current: bool,
    ) -> Outcome {
        let &Respondents { replicas, listed, mark, weakness, hashes } = respondents;
        let key =
            numbers(answered_by).fold(hashes[me].rotate_left(1), |key, it| key.wrapping_add(hashes[it]));
        *self.known.entry(key ^ u64::from(is_current)).or_insert_with(|| {
            let answers: Vec<_> = numbers(answered_by)
                .map(|it| (it as u16, replicas[it].answer(listed, mark, weakness)))
                .collect();
            let probe =
                Probe { me: me as u16, answers: answers.iter().map(|(it, answer)| (*it, answer)).collect() };
            let verdict = probe.verdict_given(is_current);
            let floor = match verdict {
                Verdict::Floor { term, last, .. } => Some((term as u8, (last.term as u8, last.index as u8))),
                Verdict::Unanswered(_) | Verdict::Stop(_) => None,
            };
            Outcome {
                floor,
                is_stop: matches!(verdict, Verdict::Stop(_)),
                awaited: probe.awaited().into_iter().map(|number| 1 << number).sum(),
                may_be_committed: floor.is_none()
                    || probe.may_be_committed(position(replicas[me].log.last())),
            }
        })
    }
}
