//! No answer rests on one replica's memory.
//!
//! Replicas compare all that they write, but a read writes nothing. So a leader sends the question to the other voters,
//! and holds its answer until one of them has found the same. That runs beside the wait for a majority to confirm the
//! state, and puts nothing in the log.
//!
//! A follower reads once it has applied as much as the leader had. It may be further on by then, and find something else
//! for that reason. The leader then reads again.
//!
//! Some old state is kept only in memory, so a follower that has restarted may have forgotten it. The leader's word alone
//! is enough for that if no follower contradicts it, and all that are healthy say that they have forgotten.

mod lanes;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use lanes::{Lanes, Parcel};
use sb_host::Host;
use sb_protocol::{Hash, Hasher, Name, NodeId, wire};
use serde::{Deserialize, Serialize};

use crate::{Call, Message, Request, Response, Trouble};

/// A question is first sent again after this long and a round trip, and then after twice as long each time.
const ASK_AGAIN_MS: u64 = 25;
/// It is given up after this long and two round trips. Its caller waits no longer either.
const PATIENCE_MS: u64 = 2000;
/// A long question is given up if it finds no room for this long, since its gateway's outcomes may wait behind it.
const CROWDED_OUT_MS: u64 = 250;
/// A follower keeps so many questions that wait for its state, and as many findings for questions that are repeated.
const MAX_KEPT: usize = 1024;

/// A leader asks a follower to repeat a read.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CrossCheck {
    number: u64,
    /// Of the state that the leader has read.
    index: u64,
    /// The group that has asked the leader.
    caller: Name,
    request: Request,
}

/// What the follower has found.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    number: u64,
    /// Of the state that the follower has read.
    index: u64,
    /// Of its answer, if it has one in memory.
    digest: Option<Hash>,
}

impl Response {
    /// What a follower finds in a cross-check, if it no longer has old state that its leader may still have.
    pub const FORGOTTEN: Self = Self::Trouble(Trouble::Pruned);

    /// Leaves out the height, so that a follower which is further on can still bear out the values.
    fn digest(&self) -> Hash {
        let bytes = match self {
            Self::Seen { views, .. } => wire::encode(views),
            Self::Queried { answer, .. } => answer.to_vec(),
            whole => wire::encode(whole),
        };
        Hasher::new("answer").bytes(&bytes).finish()
    }
}

struct Unchecked {
    call: Call,
    question: Arc<CrossCheck>,
    parcel: Parcel,
    digest: Hash,
    retry: Option<Request>,
    /// What each follower that disagrees has found.
    dissent: BTreeMap<u16, Finding>,
    /// The followers that have forgotten the state.
    excused: BTreeSet<u16>,
    since_ms: u64,
    due_ms: u64,
}

impl Unchecked {
    fn ask(&mut self, host: &mut dyn Host, lanes: &mut Lanes, followers: &[NodeId], delay_ms: u64) {
        let (is_repeat, now_ms) = (self.due_ms > 0, host.uptime_ms());
        followers.iter().for_each(|&follower| lanes.send(host, follower, &self.parcel, is_repeat));
        let wait_ms = (now_ms - self.since_ms).max(ASK_AGAIN_MS + 2 * delay_ms);
        self.due_ms = (now_ms + wait_ms).min(self.deadline_ms(delay_ms));
    }

    fn deadline_ms(&self, delay_ms: u64) -> u64 {
        self.since_ms + if self.parcel.is_crowded_out() { CROWDED_OUT_MS } else { PATIENCE_MS + 4 * delay_ms }
    }

    /// Whether the `followers` that could answer have all forgotten the state.
    fn is_excused(&self, followers: &[u16]) -> bool {
        self.dissent.is_empty()
            && !self.excused.is_empty()
            && followers.iter().all(|it| self.excused.contains(it))
    }

    /// Ends one that no follower has borne out.
    fn end(self, followers: &[u16]) -> Outcome {
        if self.is_excused(followers) {
            return Outcome::Passed(self.call);
        }
        let index = self.question.index;
        let at_index = || self.dissent.values().filter(|it| it.index == index && it.digest.is_some());
        let is_outvoted = at_index().any(|one| at_index().filter(|&other| other == one).count() > 1);
        Outcome::Failed {
            call: self.call,
            retry: self.retry.filter(|_| !self.dissent.is_empty()),
            is_outvoted,
        }
    }
}

/// What has become of a cross-check.
pub(crate) enum Outcome {
    /// The answer may be sent.
    Passed(Call),
    /// It must not be. The leader `is_outvoted` if two followers agree on another answer from the same state.
    Failed { call: Call, retry: Option<Request>, is_outvoted: bool },
}

impl Outcome {
    pub(crate) fn call(&self) -> Call {
        let (&Self::Passed(call) | &Self::Failed { call, .. }) = self;
        call
    }
}

/// A leader's answers that no follower has borne out yet. Their callers' allowances bound them.
pub(crate) struct CrossChecks {
    next_number: u64,
    unchecked: BTreeMap<u64, Unchecked>,
    /// None of those is due before this uptime.
    due_ms: u64,
    lanes: Lanes,
}

impl CrossChecks {
    /// Numbers start from the lead's random `session`, so that no finding for an earlier lead fits.
    pub(crate) fn new(session: u64) -> Self {
        Self {
            next_number: session >> 1,
            unchecked: BTreeMap::new(),
            due_ms: u64::MAX,
            lanes: Lanes::default(),
        }
    }

    /// Asks the `followers` whether `response` is the answer to `request` at `index`.
    pub(crate) fn begin(
        &mut self,
        host: &mut dyn Host,
        (followers, delay_ms): (&[NodeId], u64),
        (call, retry): (Call, Option<Request>),
        (index, request, response): (u64, Request, &Response),
    ) {
        let (number, since_ms) = (self.next_number, host.uptime_ms());
        self.next_number += 1;
        let question = Arc::new(CrossCheck { number, index, caller: call.from.group, request });
        let (digest, dissent, excused) = (response.digest(), BTreeMap::new(), BTreeSet::new());
        let parcel = Parcel::new(&question, followers.len(), delay_ms);
        let mut unchecked =
            Unchecked { call, question, parcel, digest, retry, dissent, excused, since_ms, due_ms: 0 };
        unchecked.ask(host, &mut self.lanes, followers, delay_ms);
        self.due_ms = self.due_ms.min(unchecked.due_ms);
        self.unchecked.insert(number, unchecked);
    }

    pub(crate) fn hear(
        &mut self,
        host: &mut dyn Host,
        followers: &[NodeId],
        from: NodeId,
        finding: Finding,
    ) -> Option<Outcome> {
        self.lanes.hear(host, from, finding.number);
        let unchecked = self.unchecked.get_mut(&finding.number).filter(|_| followers.contains(&from))?;
        if finding.digest == Some(unchecked.digest) {
            return self.unchecked.remove(&finding.number).map(|it| Outcome::Passed(it.call));
        }
        if finding.digest == Some(Response::FORGOTTEN.digest()) {
            unchecked.excused.insert(from.number);
        } else {
            unchecked.dissent.insert(from.number, finding);
        }
        let all = Vec::from_iter(followers.iter().map(|it| it.number));
        all.iter()
            .all(|it| unchecked.excused.contains(it) || unchecked.dissent.contains_key(it))
            .then_some(())?;
        self.unchecked.remove(&finding.number).map(|it| it.end(&all))
    }

    pub(crate) fn due_ms(&self) -> u64 {
        self.due_ms
    }

    /// Asks again where no follower has answered. Ends those that are overdue, have met dissent, or that no
    /// `healthy` follower can check.
    pub(crate) fn advance(
        &mut self,
        host: &mut dyn Host,
        (followers, healthy): (&[NodeId], &[u16]),
        delay_ms: u64,
    ) -> Vec<Outcome> {
        let now_ms = host.uptime_ms();
        let is_over = |_: &u64, it: &mut Unchecked| {
            it.due_ms <= now_ms
                && (!it.dissent.is_empty() || it.is_excused(healthy) || now_ms >= it.deadline_ms(delay_ms))
        };
        let ended = self.unchecked.extract_if(.., is_over).map(|(_, it)| it.end(healthy)).collect();
        let due = self.unchecked.values_mut().filter(|it| it.due_ms <= now_ms);
        due.for_each(|it| it.ask(host, &mut self.lanes, followers, delay_ms));
        self.due_ms = self.unchecked.values().map(|it| it.due_ms).min().unwrap_or(u64::MAX);
        ended
    }
}

/// A follower's side.
#[derive(Default)]
pub(crate) struct Rereads {
    /// Each with the leader that has asked.
    waiting: VecDeque<(NodeId, Arc<CrossCheck>)>,
    /// A read may run contracts for long, so none is made twice.
    found: VecDeque<Finding>,
}

impl Rereads {
    pub(crate) fn take(&mut self, leader: NodeId, question: Arc<CrossCheck>) {
        if self.waiting.len() == MAX_KEPT {
            self.waiting.pop_front();
        }
        self.waiting.push_back((leader, question));
    }

    /// Answers the questions that need no later state than the one at `index`, by what `read` finds for their callers.
    pub(crate) fn answer(
        &mut self,
        host: &mut dyn Host,
        index: u64,
        read: impl Fn(Name, &Request) -> Option<Response>,
    ) {
        self.waiting.retain(|(leader, question)| {
            let CrossCheck { number, index: wanted, caller, ref request } = **question;
            if wanted <= index {
                let finding =
                    self.found.iter().find(|it| it.number == number).copied().unwrap_or_else(|| {
                        self.found.truncate(MAX_KEPT - 1);
                        self.found.push_front(Finding {
                            number,
                            index,
                            digest: read(caller, request).map(|it| it.digest()),
                        });
                        self.found[0]
                    });
                Message::Found(finding).send(host, *leader);
            }
            wanted > index
        });
    }
}
