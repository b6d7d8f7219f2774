//! Notes of what ledgers have told this gateway before their archives had it.
//!
//! A single must be final in 2 s even while the archives are down, so a ledger then answers with an *unprotected* mark.
//! The gateway makes a note of such an answer durable before any client hears it. If the ledger then loses its disks,
//! its recovery [collects](collection) the notes, and so can list what is lost. Notes are dropped once the archives
//! have caught up. While they keep up, nothing is written.

mod collection;
mod format;
mod journal;
mod singles;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

pub(crate) use collection::PageRead;
use collection::Question;
use journal::{Journal, WriteNumber};
use sb_group::{CallEvent, Message, Note, SignedMark, Witness, WitnessMessage};
use sb_host::{Disk, Fatal, Host};
use sb_protocol::{Name, Network, sabotage::Bug};

use crate::{GatewayConfig, gateway::Purpose};

/// An answer whose note takes longer than this is given up, so that its client can try another gateway.
const MAX_HELD_MS: u64 = 1000;
/// Between two looks for notes that are archived.
const SWEEP_MS: u64 = 500;

/// An event that waits for its own note, or behind one that does.
struct Held {
    event: CallEvent<Purpose>,
    write: WriteNumber,
    since_ms: u64,
}

/// What has become of an event that was held.
pub(crate) enum Released {
    /// Clients may hear it.
    Noted(CallEvent<Purpose>),
    /// It must be treated as lost on the way.
    GivenUp(CallEvent<Purpose>),
}

/// How far a ledger's archives have come, by its leader's last pong.
struct Archived {
    generation: u64,
    mark: SignedMark,
}

pub(crate) struct Notes {
    journal: Journal,
    /// Each ledger's, in order, since an outcome must not overtake the acknowledgement of its single.
    held: BTreeMap<Name, VecDeque<Held>>,
    /// The last note that names no single.
    last_noted: BTreeMap<Name, (SignedMark, WriteNumber)>,
    archived: BTreeMap<Name, Archived>,
    /// How far each ledger had come when this process first heard it.
    running_since: BTreeMap<Name, SignedMark>,
    sweep_at_ms: u64,
    /// A write that has kept an answer waiting for too long.
    overdue: WriteNumber,
    questions: BTreeMap<Name, Question>,
}

impl Notes {
    /// Reads the disk, and gives `witness` the marks on it. They can stop a ledger that has gone back.
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        config: &GatewayConfig,
        witness: &mut Witness,
    ) -> Result<Self, Fatal> {
        let journal = Journal::open(disk, config)?;
        journal.marks().for_each(|(ledger, mark)| witness.note(&config.network, ledger, Some(mark), false));
        let (held, last_noted, archived, running_since, questions) = Default::default();
        Ok(Self { journal, held, last_noted, archived, running_since, sweep_at_ms: 0, overdue: 0, questions })
    }

    /// The size of the notes on its disk.
    pub(crate) fn bytes(&self) -> u64 {
        self.journal.bytes()
    }

    pub(crate) fn is_disk_stuck(&self) -> bool {
        !self.journal.is_durable(self.overdue)
    }

    /// Takes a `message` of `group` before anything else does. Says whether it is to be heard, which one from
    /// replicas that a recovery has left behind is not.
    pub(crate) fn admit(&mut self, network: &Network, group: Name, message: &Message) -> bool {
        let kept = match *message {
            Message::WitnessMessage(WitnessMessage::Keep { signed, replaces: None }) => Some(signed),
            _ => None,
        };
        let unprotected = message.mark().or(kept).filter(|it| it.unprotected_in().is_some());
        let generation = message.stamp().map(|it| it.generation).or_else(|| unprotected?.unprotected_in());
        if is_fenced(&self.journal, group, generation) {
            return false;
        }
        // These two kinds of mark cover all that the ledger has told so far, and so all that an earlier disk held.
        if let Some(mark) = kept.or(unprotected)
            && network.ledger(group).is_some()
            && !self.running_since.contains_key(&group)
            && mark.is_signed_by(network, group)
        {
            self.running_since.insert(group, mark);
            self.journal.change_summary().complete_after.entry(group).or_insert(mark);
        }
        if let &Message::Pong { term, stamp, .. } = message
            && network.ledger(group).is_some()
            && let Some(mark) = stamp.mark.filter(|it| unprotected.is_none() && it.position().term == term)
        {
            self.archived.insert(group, Archived { generation: stamp.generation, mark });
        }
        true
    }

    /// Whether a recovery of `group` has begun since it made `signed`.
    pub(crate) fn is_fenced(&self, group: Name, signed: &SignedMark) -> bool {
        is_fenced(&self.journal, group, Some(signed.mark().generation()))
    }

    /// Gives `event` back, unless it must wait for the disk.
    pub(crate) fn pass(&mut self, event: CallEvent<Purpose>, now_ms: u64) -> Option<CallEvent<Purpose>> {
        let (CallEvent::Answer { group, .. }
        | CallEvent::Outcomes { group, .. }
        | CallEvent::WatchesLost(group)) = event
        else {
            return Some(event);
        };
        let write = unprotected_mark(&event)
            .filter(|_| !Bug::PassWithoutNote.is_planted())
            .map_or(0, |mark| self.note(group, &Note { mark, singles: singles::told_by(&event) }));
        if self.journal.is_durable(write) && !self.held.contains_key(&group) {
            return Some(event);
        }
        self.held.entry(group).or_default().push_back(Held { event, write, since_ms: now_ms });
        None
    }

    fn note(&mut self, ledger: Name, note: &Note) -> WriteNumber {
        match self.last_noted.get(&ledger) {
            Some(&(mark, write)) if mark == note.mark && note.singles.is_empty() => write,
            _ => {
                self.journal.append(ledger, note);
                if note.singles.is_empty() {
                    self.last_noted.insert(ledger, (note.mark, self.journal.covering_write()));
                }
                self.journal.covering_write()
            }
        }
    }

    /// The events that are to wait no longer.
    pub(crate) fn release(&mut self, now_ms: u64) -> Vec<Released> {
        let mut released = Vec::new();
        self.held.retain(|&group, held| {
            let is_due =
                |it: &mut Held| self.journal.is_durable(it.write) || now_ms >= it.since_ms + MAX_HELD_MS;
            while let Some(Held { event, write, .. }) = held.pop_front_if(is_due) {
                self.overdue = self.overdue.max(write);
                let generation = unprotected_mark(&event).and_then(|it| it.unprotected_in());
                let may_be_told =
                    self.journal.is_durable(write) && !is_fenced(&self.journal, group, generation);
                released.push(if may_be_told { Released::Noted(event) } else { Released::GivenUp(event) });
            }
            !held.is_empty()
        });
        released
    }

    /// Learns that a write is durable.
    pub(crate) fn written(&mut self) {
        self.journal.written();
    }

    /// Begins the writes and reads that are due.
    pub(crate) fn advance(&mut self, host: &mut dyn Host, witness: &Witness) {
        if host.uptime_ms() >= self.sweep_at_ms {
            self.sweep_at_ms = host.uptime_ms() + SWEEP_MS;
            self.journal.drop_archived(|ledger, noted| {
                let is_checked = || witness.all(ledger).all(|it| it.lead() != noted.lead());
                self.archived.get(&ledger).is_some_and(|it| it.covers(noted, is_checked))
            });
        }
        self.journal.advance(host);
        self.read_pages(host);
    }
}

impl Archived {
    /// Whether no recovery can lose what is `noted` any more. A ledger that has gone back uses its indexes again, so
    /// those of another lead count only once that one `is_checked` by the present leader.
    fn covers(&self, noted: &SignedMark, is_checked: impl Fn() -> bool) -> bool {
        let has_passed = self.mark.position() >= noted.position();
        if self.mark.lead() == noted.lead() {
            return has_passed;
        }
        (has_passed || noted.unprotected_in() < Some(self.generation)) && is_checked()
    }
}

fn unprotected_mark<T>(event: &CallEvent<T>) -> Option<SignedMark> {
    let (CallEvent::Answer { mark, .. } | CallEvent::Outcomes { mark, .. }) = event else { return None };
    mark.filter(|it| it.unprotected_in().is_some())
}

fn is_fenced(journal: &Journal, group: Name, generation: Option<u64>) -> bool {
    generation.zip(journal.summary().fences.get(&group)).is_some_and(|(it, fence)| it < fence.generation)
}
