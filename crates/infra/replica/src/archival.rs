//! What a log says about its archives, its recoveries and the other groups that it rests on.

use std::collections::BTreeMap;

use bytes::Bytes;
use sb_protocol::Name;
use serde::{Deserialize, Serialize};

use crate::{Entry, Heard, Mark, Membership, Payload, Position, archive::End, fingerprint::Tails};

/// The most leads that are remembered as forged. The oldest are forgotten first.
pub(crate) const MAX_FORGED: usize = 1024;
/// The most groups whose marks are remembered, far more than a network has.
const MAX_HEARD: usize = 1 << 14;
/// Later generations share the first term of this one, so that there are always terms left.
const LAST_GENERATION_WITH_TERMS: u64 = 1 << 29;

/// All that a recovery logs. It is one entry, so no log ever has a part of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// Greater than that of every earlier one.
    pub number: u64,
    /// The members from here on.
    #[serde(deserialize_with = "Membership::decode_with_voter")]
    pub members: Membership,
    /// The leads whose marks the operator has called forged.
    pub forged: Vec<u64>,
    /// For the machine.
    pub commands: Vec<Bytes>,
    /// Whether the whole network goes back to here. All that the group has told of any other past is then given up.
    pub is_restore: bool,
}

impl Generation {
    /// Terms jump with the generation. So whatever replicas of an earlier one may still write, or may have told
    /// anyone, has an earlier position than all of this one's entries.
    pub(crate) fn first_term(number: u64) -> u64 {
        number.min(LAST_GENERATION_WITH_TERMS) << 32
    }

    /// The entry that begins it `after` that position, in `least_term` or a later one.
    pub fn into_entry(mut self, after: Position, least_term: u64) -> Entry {
        let term = Self::first_term(self.number).max(after.term + 1).max(least_term);
        let position = Position { term, index: after.index + 1 };
        self.members.index = position.index;
        Entry { position, previous_term: after.term, payload: Payload::Generation(Box::new(self)) }
    }
}

/// The same on all replicas at one entry, and kept in checkpoints.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Archival {
    pub(crate) end: End,
    /// The entry that began the present generation.
    pub(crate) recovered_at: Position,
    /// Whether other groups hear only what is archived.
    pub(crate) is_bound: bool,
    /// The highest index that the log says was archived.
    pub(crate) archived: u64,
    /// The furthest mark of each other group.
    pub(crate) heard: BTreeMap<Name, Heard>,
    /// Oldest first.
    pub(crate) forged: Vec<u64>,
    /// The entry of the last restore.
    pub(crate) restored_at: Position,
    pub(crate) tails: Tails,
    /// The index at which each other group was last heard. One that is silent may hold any mark since about then.
    pub(crate) heard_at: BTreeMap<Name, u64>,
}

impl Archival {
    /// That of a log which ends at `position` and has never had archives.
    pub(crate) fn none_up_to(position: Position) -> Self {
        Self { end: End { position, ..End::default() }, ..Self::default() }
    }

    /// Takes the next committed entry, with which the log has this `end`.
    pub(crate) fn extend(&mut self, entry: &Entry, end: End) {
        self.end = end;
        self.tails.extend(&end);
        match &entry.payload {
            Payload::Archives { is_binding: true, .. } | Payload::Seeded => self.is_bound = true,
            Payload::Generation(generation) => {
                self.recovered_at = entry.position;
                if generation.is_restore {
                    self.restored_at = entry.position;
                }
                self.forged.extend(&generation.forged);
                self.forged.drain(..self.forged.len().saturating_sub(MAX_FORGED));
            }
            Payload::Heard { marks, archived } => {
                marks.iter().for_each(|heard| self.hear(heard));
                self.archived = self.archived.max(*archived);
            }
            _ => {}
        }
    }

    /// Whether `mark` shows no loss even if the log lacks it: the operator has called it forged, or has given it up.
    pub(crate) fn disowns(&self, mark: &Mark) -> bool {
        self.forged.contains(&mark.lead) || mark.progress.position < self.restored_at
    }

    fn hear(&mut self, heard: &Heard) {
        let index = |it: &Heard| it.mark.progress.position.index;
        let has_room = self.heard.len() < MAX_HEARD;
        if self.heard.get(&heard.group).map_or(has_room, |known| index(known) < index(heard)) {
            self.heard.insert(heard.group, *heard);
            self.heard_at.insert(heard.group, self.end.index());
        }
    }
}
