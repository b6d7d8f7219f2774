//! What ledgers have told this gateway before their archives had it.
//!
//! A single must be final in 2 s even while the archives are down, so a ledger then answers with an *unprotected* mark.
//! Before any client hears such an answer, the gateway has the ledger's [tail] up to that mark on its disk. If the
//! ledger then loses its disks, its recovery [collects](collection) the tails, and loses nothing.
//!
//! A *note* of what was told follows the tail. By the notes a recovery lists what no tail can bring back: the singles of
//! a tail that is damaged, those from before format 10, and those of a ledger that has since gone on from old disks.
//! Both are dropped once the archives have caught up. While they keep up, nothing is written, and an answer that they
//! have come to hold waits for the disk no longer. A gateway whose disk is full goes on telling such answers, and no others.

mod collection;
mod copying;
mod format;
mod journal;
mod lag;
mod room;
mod singles;
mod tail;

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
};

pub(crate) use collection::PageRead;
use collection::Question;
pub(crate) use copying::CopyRead;
use copying::Copying;
use format::Record;
pub(crate) use format::{read_file, replace_file};
use journal::{Journal, WriteNumber};
use lag::Lag;
use room::Limits;
use sb_group::{CallEvent, Message, Note, Route, SignedMark, TailAnswer, Witness, WitnessMessage};
use sb_host::{Disk, Fatal, Host, Room};
use sb_protocol::{Name, Network, sabotage::Bug};
use tail::Tail;

use crate::{GatewayConfig, gateway::Purpose};

/// An answer whose tail and note take longer than this is given up, so that its client can try another gateway.
const MAX_HELD_MS: u64 = 1000;
/// Between two looks for notes that are archived.
const SWEEP_MS: u64 = 500;

/// An event that waits for its own note, or behind one that does.
struct Held {
    event: CallEvent<Purpose>,
    /// `None` while it waits for the tail, and has no note yet.
    write: Option<WriteNumber>,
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
    tails: BTreeMap<Name, Tail>,
    copying: Copying,
    limits: Limits,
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
        let (journal, kept) = Journal::open(disk, config)?;
        let tails = kept.into_iter().map(|(ledger, kept)| (ledger, Tail::new(kept))).collect();
        journal.marks().for_each(|(ledger, mark)| witness.note(&config.network, ledger, Some(mark), false));
        let (held, last_noted, archived, running_since, questions) = Default::default();
        Ok(Self {
            journal,
            held,
            tails,
            copying: Copying::default(),
            limits: Limits::new(Room::ENDLESS, 0),
            last_noted,
            archived,
            running_since,
            sweep_at_ms: 0,
            overdue: 0,
            questions,
        })
    }

    /// The size of the notes on its disk.
    pub(crate) fn bytes(&self) -> u64 {
        self.journal.bytes()
    }

    pub(crate) fn is_disk_stuck(&self) -> bool {
        !self.journal.is_durable(self.overdue)
    }

    /// Whether it could pass on no answer of `ledger` in time.
    pub(crate) fn cannot_follow(&self, ledger: Name, now_ms: u64) -> bool {
        self.tails.get(&ledger).is_some_and(|it| it.lag.is_seen_too_long())
            || self.is_disk_stuck() && self.is_unprotected(ledger, now_ms)
    }

    /// Whether the tail may come too late for a new single of `ledger`, or its room may end before that is final.
    pub(crate) fn takes_no_singles_of(&self, ledger: Name, now_ms: u64) -> bool {
        let is_short = self.journal.is_out_of_room() || self.journal.bytes() >= self.limits.for_singles_bytes;
        is_short && self.is_unprotected(ledger, now_ms)
            || self.tails.get(&ledger).is_some_and(|it| it.lag.is_too_long())
    }

    fn is_unprotected(&self, ledger: Name, now_ms: u64) -> bool {
        let followed = self.tails.get(&ledger).and_then(|it| it.followed(now_ms));
        followed.is_some_and(|it| !self.is_archived(ledger, &it))
    }

    /// Whether more of a tail is to be asked for.
    fn has_room(&self) -> bool {
        !self.is_full() && !self.journal.is_behind()
    }

    fn is_full(&self) -> bool {
        self.journal.is_out_of_room()
            || self.journal.bytes() + self.journal.gathered_bytes() >= self.limits.for_tails_bytes
    }

    /// Takes a `message` of a group before anything else does. Says whether it is to be heard, which one from
    /// replicas that a recovery has left behind is not.
    pub(crate) fn admit(
        &mut self,
        host: &dyn Host,
        network: &Network,
        route: &Route,
        message: &Message,
    ) -> bool {
        let group = route.peer.group;
        let kept = match *message {
            Message::WitnessMessage(WitnessMessage::Keep { signed, replaces: None }) => Some(signed),
            _ => None,
        };
        let unprotected = message.mark().or(kept).filter(|it| it.unprotected_in().is_some());
        let generation = message.stamp().map(|it| it.generation).or_else(|| unprotected?.unprotected_in());
        if is_fenced(&self.journal, group, generation) {
            return false;
        }
        if let Some(mark) = unprotected.filter(|_| network.ledger(group).is_some()) {
            let tail = self.tails.entry(group).or_default();
            if !self.running_since.contains_key(&group) {
                tail.lag = Lag::UNKNOWN;
                tail.follow(route, mark, host.uptime_ms());
            }
            if !matches!(message, Message::Tail(_)) {
                tail.lag.hear(network, &mark, host.uptime_ms());
            }
            match message {
                Message::WitnessMessage(_) => tail.follow(route, mark, host.uptime_ms()),
                // A follower that has helped out may be behind.
                Message::Tail(_) => {}
                _ => tail.hear_by(route),
            }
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
    pub(crate) fn pass(&mut self, host: &dyn Host, event: CallEvent<Purpose>) -> Option<CallEvent<Purpose>> {
        let (CallEvent::Answer { group, .. }
        | CallEvent::Outcomes { group, .. }
        | CallEvent::WatchesLost(group)) = event
        else {
            return Some(event);
        };
        let write = self.write_awaited_by(group, &event, None);
        if write.is_some_and(|it| self.journal.is_durable(it)) && !self.held.contains_key(&group) {
            return Some(event);
        }
        self.held.entry(group).or_default().push_back(Held { event, write, since_ms: host.uptime_ms() });
        None
    }

    /// Returns the write after which `event` may be told, unless it must first wait for the tail. It makes the
    /// event's note, if that is needed and is not `noted` yet.
    fn write_awaited_by(
        &mut self,
        ledger: Name,
        event: &CallEvent<Purpose>,
        noted: Option<WriteNumber>,
    ) -> Option<WriteNumber> {
        let Some(mark) = unprotected_mark(event).filter(|_| !Bug::PassWithoutNote.is_planted()) else {
            return Some(0);
        };
        if self.is_archived(ledger, &mark) && !self.is_fenced(ledger, &mark) {
            return Some(0);
        }
        noted.or_else(|| {
            let may_be_told = !self.is_fenced(ledger, &mark) && self.covers(ledger, &mark);
            may_be_told.then(|| self.note(ledger, &Note { mark, singles: singles::told_by(event) }))
        })
    }

    /// Whether a recovery can rebuild the log of `ledger` up to `mark`, once the journal is durable.
    fn covers(&self, ledger: Name, mark: &SignedMark) -> bool {
        self.tails.get(&ledger).is_some_and(|it| it.covers(mark)) || self.is_archived(ledger, mark)
    }

    fn is_archived(&self, ledger: Name, mark: &SignedMark) -> bool {
        self.archived.get(&ledger).is_some_and(|it| it.covers(mark, || false))
    }

    /// The mark up to which the tail of `ledger` is needed next.
    fn wanted(&self, ledger: Name, now_ms: u64) -> Option<SignedMark> {
        let waiting = self.held.get(&ledger).into_iter().flatten().filter(|it| it.write.is_none());
        let followed = self.tails.get(&ledger)?.followed(now_ms);
        let mut marks = waiting.filter_map(|it| unprotected_mark(&it.event)).chain(followed);
        marks.find(|it| !self.covers(ledger, it) && !self.is_fenced(ledger, it))
    }

    /// Takes a replica's `answer`, which has been [admitted](Self::admit).
    pub(crate) fn hear_tail(&mut self, network: &Network, route: &Route, answer: &TailAnswer, now_ms: u64) {
        let ledger = route.peer.group;
        let is_taken = !self.is_full()
            && self.tails.get_mut(&ledger).is_some_and(|it| it.take(network, route, answer, now_ms));
        if is_taken {
            self.copying.end(ledger);
        }
        if is_taken && !answer.stretch.entries.is_empty() {
            self.journal.append(Record::of_stretch(ledger, answer.mark, &answer.stretch));
        }
    }

    fn note(&mut self, ledger: Name, note: &Note) -> WriteNumber {
        match self.last_noted.get(&ledger) {
            Some(&(mark, write)) if mark == note.mark && note.singles.is_empty() => write,
            _ => {
                self.journal.append(Record::of_note(ledger, note));
                if note.singles.is_empty() {
                    self.last_noted.insert(ledger, (note.mark, self.journal.covering_write()));
                }
                self.journal.covering_write()
            }
        }
    }

    /// The events that are to wait no longer.
    pub(crate) fn release(&mut self, host: &dyn Host) -> Vec<Released> {
        let (mut all_held, mut released) = (std::mem::take(&mut self.held), Vec::new());
        all_held.retain(|&group, held| {
            for waiting in held.iter_mut() {
                waiting.write = self.write_awaited_by(group, &waiting.event, waiting.write);
            }
            let is_durable = |it: &Held| it.write.is_some_and(|write| self.journal.is_durable(write));
            let is_due = |it: &mut Held| is_durable(it) || host.uptime_ms() >= it.since_ms + MAX_HELD_MS;
            while let Some(due) = held.pop_front_if(is_due) {
                self.overdue = self.overdue.max(due.write.unwrap_or(0));
                let generation = unprotected_mark(&due.event).and_then(|it| it.unprotected_in());
                let may_be_told = is_durable(&due) && !is_fenced(&self.journal, group, generation);
                released.push(if may_be_told {
                    Released::Noted(due.event)
                } else {
                    Released::GivenUp(due.event)
                });
            }
            !held.is_empty()
        });
        self.held = all_held;
        released
    }

    /// Takes the `result` of a write. Any failure but a lack of room is returned.
    pub(crate) fn written(&mut self, result: io::Result<()>) -> io::Result<()> {
        self.journal.written(result)
    }

    /// Begins the writes, reads and questions that are due. Returns when to be called again.
    pub(crate) fn advance(&mut self, host: &mut dyn Host, network: &Network, witness: &Witness) -> u64 {
        if host.uptime_ms() >= self.sweep_at_ms {
            self.sweep_at_ms = host.uptime_ms() + SWEEP_MS;
            self.journal.drop_archived(|ledger, noted| {
                let is_checked = || witness.all(ledger).all(|it| it.lead() != noted.lead());
                self.archived.get(&ledger).is_some_and(|it| it.covers(noted, is_checked))
            });
            self.journal.try_again();
            self.limits = Limits::new(host.room(), self.journal.durable_bytes());
        }
        self.journal.advance(host);
        self.read_pages(host);
        self.ask_for_copies(host, network);
        self.ask_for_tails(host, network)
    }

    fn ask_for_tails(&mut self, host: &mut dyn Host, network: &Network) -> u64 {
        let (has_room, now_ms) = (self.has_room(), host.uptime_ms());
        let reviews = self.tails.iter().map(|(&ledger, tail)| {
            let wanted = self.wanted(ledger, now_ms);
            (wanted, tail.lag.review(network, wanted, |it| self.covers(ledger, it), now_ms))
        });
        let tails = Vec::from_iter(reviews).into_iter().zip(&mut self.tails);
        tails
            .map(|((wanted, lag), (&ledger, tail))| {
                tail.lag = lag;
                tail.ask(host, network, ledger, wanted.filter(|_| has_room))
            })
            .fold(u64::MAX, u64::min)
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
