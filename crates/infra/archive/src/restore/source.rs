//! Reading archives, any of which may be damaged or may lie.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Display;

use bytes::Bytes;
use sb_protocol::{Keyring, Name};
use sb_replica::Checkpoint;
use sb_replica::archive::{Choice, Run, Wanted, choose};
use sb_store::{FrameRange, Manifest};

use super::Unrestorable;
use crate::StoppedArchive;
use crate::export::{ExportAnswer, ExportRequest, Listing};

/// One archive, live or stopped.
pub trait Source: Sync {
    /// What to call it in an error.
    fn name(&self) -> String;

    /// Its answer. If it gives none, that is [`ExportAnswer::Lacks`].
    fn ask(&self, request: ExportRequest) -> ExportAnswer;

    /// Whether it gives the same `answer` as another has.
    fn agrees(&self, request: ExportRequest, answer: &ExportAnswer) -> bool {
        self.ask(request) == *answer
    }

    /// Whether others should be asked first.
    fn is_slow(&self) -> bool {
        false
    }

    /// The checkpoint of `group` at `index`, whose manifest has been signed with `key`.
    fn checkpoint(&self, group: Name, keyring: &Keyring, index: u64) -> Result<Checkpoint, Unrestorable> {
        let checkpoint = match self.ask(ExportRequest::Manifest { group, index }) {
            ExportAnswer::Manifest(bytes) => {
                Manifest::decode(&bytes).and_then(Checkpoint::new).map_err(|error| error.to_string())
            }
            other => Err(problem(other)),
        };
        let is_right = |it: &Checkpoint| it.index() == index && it.has_signed_manifest(keyring);
        let checkpoint =
            checkpoint.and_then(|it| is_right(&it).then_some(it).ok_or("the group has not signed it".into()));
        checkpoint.map_err(|problem| damaged(self, group, format!("checkpoint at entry {index}"), problem))
    }

    /// Some entries of `group`, unchecked.
    fn run(&self, group: Name, wanted: Wanted) -> Result<Run, Unrestorable> {
        match self.ask(ExportRequest::Entries { group, wanted }) {
            ExportAnswer::Entries(run) => Ok(*run),
            other => Err(damaged(self, group, format!("entries after {}", wanted.after), problem(other))),
        }
    }

    /// All the frames of `range`, with right checksums.
    fn frames(&self, group: Name, range: FrameRange) -> Result<Bytes, Unrestorable> {
        match self.ask(ExportRequest::Frames { group, range }) {
            ExportAnswer::Frames(frames) if range.is_whole(&frames) => Ok(frames),
            other => Err(damaged(self, group, range, problem(other))),
        }
    }
}

impl Source for StoppedArchive {
    fn name(&self) -> String {
        "the archive".into()
    }

    fn ask(&self, request: ExportRequest) -> ExportAnswer {
        self.export(request)
    }
}

pub(super) fn damaged(
    source: &(impl Source + ?Sized),
    group: Name,
    part: impl Display,
    problem: impl Display,
) -> Unrestorable {
    Unrestorable::Damaged {
        origin: source.name(),
        group,
        part: part.to_string(),
        problem: problem.to_string(),
    }
}

fn problem(answer: ExportAnswer) -> String {
    if let ExportAnswer::Lacks(problem) = answer { problem } else { "it is damaged or incomplete".into() }
}

/// What some archives had at one time.
pub struct Catalogues<'a, S>(Vec<(&'a S, BTreeMap<Name, Listing>)>);

impl<'a, S: Source> Catalogues<'a, S> {
    /// Asks each of `sources`, and leaves out those that do not say.
    pub fn of(sources: impl IntoIterator<Item = &'a S>) -> Self {
        let catalogue = |source: &'a S| match source.ask(ExportRequest::Catalogue) {
            ExportAnswer::Catalogue(groups) => Some((source, groups)),
            _ => None,
        };
        Self(sources.into_iter().filter_map(catalogue).collect())
    }

    /// Why `group` has no [holders](Self::holders).
    pub fn why_no_log(&self, group: Name) -> Unrestorable {
        match self.0.iter().any(|(_, groups)| groups.get(&group).is_some_and(|it| it.holding.end.is_some())) {
            true => Unrestorable::UnknownKey(group),
            false => Unrestorable::NoLog(group),
        }
    }

    /// Those that have a log which the group with this `key` has signed. The first has the log that a recovery would
    /// take, and the others follow from the longest down.
    pub fn holders(&self, group: Name, keyring: &Keyring) -> Vec<(&'a S, &Listing)> {
        let listings = self.0.iter().filter_map(|(source, groups)| Some((*source, groups.get(&group)?)));
        let mut holders = Vec::from_iter(
            listings.filter(|(_, it)| it.holding.end.is_some() && it.holding.is_signed(keyring)),
        );
        holders.sort_by_key(|(_, listing)| Reverse(listing.holding.end().map(|end| end.rank())));
        let holdings = Vec::from_iter(holders.iter().take(3).map(|(_, listing)| listing.holding));
        let mut ends = BTreeMap::new();
        loop {
            match choose(&holdings, |place, index| ends.get(&(place, index)).copied()) {
                Choice::Ask(questions) => ends.extend(questions.into_iter().map(|(place, index)| {
                    let run = holders[place].0.run(group, Wanted { after: index, up_to: index });
                    ((place, index), run.map(|run| run.after).unwrap_or_default())
                })),
                Choice::Take(place) => break holders[..=place].rotate_right(1),
                // The cut keeps nothing that rests on another branch, so any is safe.
                Choice::Nothing | Choice::Forked => break,
            }
        }
        holders
    }
}
