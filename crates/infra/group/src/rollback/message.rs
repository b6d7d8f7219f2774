//! What a group and its witnesses say to each other.

use std::collections::BTreeSet;

use sb_host::Host;
use sb_protocol::{Name, NodeId};
use sb_replica::{Machine, Mark, Replica};
use serde::{Deserialize, Serialize};

use crate::{Marks, Message, Route, SignedMark};

/// What a replica's own state shows of the witness that it asks. By this a witness group that holds no mark
/// of the asker tells "it made none that I could have logged" from "I am too new to have seen any".
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Acquaintance {
    /// Its group is so new that it has logged no mark of any witness.
    Newborn,
    /// It founds the network, has heard every witness group once, and asks whether each has heard all of its own.
    Founder,
    /// It has logged this mark of the witness, so the witness's history began before the asker's disk was written.
    Holds(Mark),
    /// It knows only other witnesses, or has yet to load its state.
    Stranger,
    /// From format 10: it leads, its archives may have been put back with it, and it hears every witness group.
    Doubter,
}

impl Acquaintance {
    pub(super) fn of(witness: Name, logged: Option<&Marks>) -> Self {
        match logged {
            Some(marks) if marks.is_empty() => Self::Newborn,
            _ => logged.and_then(|it| it.get(&witness)).map_or(Self::Stranger, |it| Self::Holds(it.mark)),
        }
    }

    /// Whether `witness` would have a mark of the asker if it had been sent one.
    pub(crate) fn is_old_enough<M: Machine>(self, witness: &Replica<M>, now_ms: u64) -> bool {
        match self {
            Self::Newborn | Self::Founder | Self::Doubter => true,
            Self::Holds(mark) => witness.has_kept(&mark, now_ms),
            Self::Stranger => false,
        }
    }
}

/// What a group and its witnesses say to each other.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum WitnessMessage {
    /// A leader to a witness.
    Keep {
        /// Its newest mark.
        signed: SignedMark,
        /// An earlier one, which it has checked.
        replaces: Option<Mark>,
    },
    /// A replica to a witness: which mark of this group does it hold?
    Ask {
        /// Present if it needs an [answer](Self::Answer). It is new at each start, so that no answer from before then counts.
        nonce: Option<u64>,
        /// What it knows of this witness.
        acquaintance: Acquaintance,
        /// How far the asker has heard the witness's own log. A witness that ends before that may have gone back.
        heard_index: u64,
    },
    /// A witness to a replica: this one, though it may know of a later one soon.
    Show(SignedMark),
    /// A gateway, or a replica that is current, to one that asked: this one, or none.
    Answer {
        /// The question's.
        nonce: u64,
        /// The newest that it or its group holds.
        held: Option<SignedMark>,
        /// Whether it is a replica whose log shows that its group has had a leader.
        has_been_led: bool,
    },
    /// A ledger's leader to the replicas of other groups: it tells its gateways this much, which the archives lack.
    /// They show it only to that ledger.
    Unprotected(SignedMark),
    /// A leader to its followers, for the witnesses that it may not reach itself, or not even know of.
    PassOn {
        /// Its newest mark.
        signed: SignedMark,
        /// The gateways that need not be told, and the groups, each as its replica 0.
        in_touch: BTreeSet<NodeId>,
    },
    /// From format 10, a builder's replica that cannot answer, to a ledger's that asked: it has shown what mark it has, and
    /// has no sign that archives have been put back.
    Second {
        /// The question's.
        nonce: u64,
    },
    /// From format 10, in place of that: it has such a sign.
    Object {
        /// The question's.
        nonce: u64,
    },
    /// From format 10, a witness to a group that has fallen silent, and to a builder group's archives.
    Remind {
        /// That group.
        group: Name,
        /// The latest mark that it holds of it.
        signed: SignedMark,
    },
    /// From format 10, an archive to every ledger: its set lacks entries that a builder group had archived.
    Warn(Option<Oversight>),
    /// That archive again, once its set has those entries back.
    AllClear,
}

/// The witness that has shown an archive its loss is newer than its network file. So that builder group may not have
/// asked it either, and may have ended the ledgers' doubt wrongly.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Oversight {
    /// That of the archive's file.
    pub revision: u64,
    /// How long ago the archive's incarnation began.
    pub age_ms: u64,
}

impl WitnessMessage {
    pub(crate) fn send(self, host: &mut dyn Host, to: NodeId) {
        Message::WitnessMessage(self).send(host, to);
    }

    pub(super) fn send_by(self, host: &mut dyn Host, route: &Route) {
        route.send(host, &Message::WitnessMessage(self));
    }
}
