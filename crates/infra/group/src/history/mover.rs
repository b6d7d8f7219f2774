//! Moves a group's oldest history to the history store, one object at a time.
//!
//! The leader writes the object. A majority of the replicas each read every copy of it back, and compare it with their own disk.
//! Only then does the leader log [`Command::Moved`], which takes it out of the checkpoints. Each replica still keeps it
//! until [its own read-back](ReadBack). So nothing is dropped on another machine's word.
//!
//! The store may fail, so what the role [still needs](RoleState::needed_history) is neither written nor verified.

use std::{io, sync::Arc};

use sb_host::{HistoryObject, HistoryStore, HistoryUse, Host, Lane};
use sb_protocol::{HistorySettings, Network, NodeId, wire};
use sb_replica::Replica;
use sb_store::{Moved, Needed, Store, StoreError};

use super::{
    HistoryMessage, Stored,
    jobs::{self, HistoryDone},
    offer::Offer,
    read_back::ReadBack,
    scrubber::Scrubber,
};
use crate::{Command, Gauge, GroupMachine, Message, RoleState};

/// How often a replica looks whether there is anything to do, and a leader asks its followers again.
const LOOK_MS: u64 = 250;
/// How often each replica reads a byte of some object.
const PROBE_MS: u64 = 10_000;
/// The pause after a failure.
const RETRY_MS: u64 = 2_000;
/// An object that no majority has verified after this long is written again.
const VERIFY_PATIENCE_MS: u64 = 60_000;
/// A job that takes this much longer than [it may](HistoryUse::patience_ms) is reported. It may hang where no deadline reaches.
const HUNG_AFTER_MS: u64 = 5_000;

/// One replica's part in it.
#[derive(Default)]
pub(crate) struct Mover {
    /// The revision that all the rest is about.
    revision: u64,
    /// While it has a job, when that must have ended.
    job_due_ms: Option<u64>,
    /// What was not pruned when it last looked, and when it looks again.
    unpruned: Needed,
    unpruned_at_ms: u64,
    scrubber: Scrubber,
    read_back: ReadBack,
    look_at_ms: u64,
    put_at_ms: u64,
    probe_at_ms: u64,
    /// An object that the leader has written, and that its group has yet to let go of.
    offer: Option<Offer<Stored>>,
    /// The last object that a probe could read.
    probed: Option<HistoryObject>,
    /// One that could not be read. Probes stay with it, so that the alarm lasts as long as its cause.
    suspect: Option<HistoryObject>,
    read_failure: Option<String>,
    move_failure: Option<String>,
}

/// A replica's state, if its log names a history store.
struct View<'a> {
    store: &'a Store,
    settings: &'a HistorySettings,
    network: &'a Network,
    keep_bytes: u64,
}

impl<'a> View<'a> {
    fn of(replica: &'a Replica<GroupMachine<impl RoleState>>) -> Option<Self> {
        let (machine, store) = replica.machine()?;
        let (settings, network) = (machine.history.as_ref()?, &machine.configuration.as_ref()?.network);
        Some(Self { store, settings, network, keep_bytes: machine.keep_bytes() })
    }

    fn awaits(&self, stored: Stored) -> bool {
        stored.revision == self.network.revision && self.store.may_move(stored.moved.span, self.keep_bytes)
    }
}

impl Mover {
    /// Returns when to be called again.
    pub(crate) fn advance<C: RoleState>(
        &mut self,
        host: &mut dyn Host,
        replica: &mut Replica<GroupMachine<C>>,
    ) -> u64 {
        let now_ms = host.uptime_ms();
        if now_ms < self.look_at_ms {
            return self.look_at_ms;
        }
        let needed = if replica.is_leading() { needed_if_due(replica) } else { None };
        if let Some(revision) =
            View::of(replica).map(|it| it.network.revision).filter(|&it| it != self.revision)
        {
            *self = Self {
                revision,
                job_due_ms: self.job_due_ms,
                read_back: self.read_back.renewed(),
                scrubber: self.scrubber.renewed(),
                ..Self::default()
            };
        }
        if now_ms >= self.unpruned_at_ms
            && let Some(read) = replica.machine().map(|(_, store)| store.unpruned())
        {
            self.unpruned_at_ms = now_ms + PROBE_MS;
            self.unpruned = read.map_err(|error| replica.report(error)).unwrap_or_default();
            replica.machine().inspect(|(_, store)| store.moved_objects(&self.unpruned).release_pruned());
        }
        let Some(view) = View::of(replica) else { return u64::MAX };
        let objects = view.store.moved_objects(&self.unpruned);
        self.suspect.take_if(|it| objects.is_pruned(*it));
        self.scrubber.advance(host, view.settings, &objects, (self.suspect, replica.is_leading()));
        self.read_back.advance(host, view.settings, self.revision, view.store);
        self.look_at_ms = now_ms + LOOK_MS;
        let next = needed.and_then(|needed| view.store.next_to_move(view.keep_bytes, &needed));
        let is_over = |it: &mut Offer<Stored>| it.has_lost_its_leader(replica) || !view.awaits(it.subject);
        if self.offer.take_if(is_over).is_some() || next.is_none() {
            self.move_failure = None;
        }
        if self.offer.take_if(|it| now_ms >= it.since_ms + VERIFY_PATIENCE_MS).is_some() {
            self.move_failure = Some("most replicas cannot read what this one has written".into());
        }
        if let Some(due_ms) = self.job_due_ms {
            if now_ms >= due_ms + HUNG_AFTER_MS {
                note_failure(&mut self.read_failure, &io::Error::other("it hangs, or is very slow"));
            }
        } else if now_ms >= self.probe_at_ms {
            let last = || self.probed.filter(|&it| !objects.is_pruned(it));
            let object = self.suspect.or(objects.get(host.random())).or_else(last);
            let (draw, is_first) = (host.random(), self.probed.is_none());
            self.spawn(host, &view, HistoryUse::Probe, move |history| {
                jobs::probe(history, object, draw, is_first)
            });
        } else if let Some(span) = next.filter(|_| self.offer.is_none() && now_ms >= self.put_at_ms) {
            let (own, revision) = (view.store.span_reader(span), self.revision);
            self.spawn(host, &view, HistoryUse::Move, move |history| {
                let stored = |it: HistoryObject| Stored { moved: Moved { span, hash: it.hash }, revision };
                HistoryDone::Put(jobs::put(history, own).map(stored))
            });
        }
        let members = view.network.members(replica.id().group).unwrap_or_default();
        if let Some(offer) = &mut self.offer
            && offer.pursue(host, replica.id(), members, HistoryMessage::Verify(offer.subject))
        {
            replica.propose(wire::encode(&(0u64, Command::<C::Command>::Moved(offer.subject))));
            return now_ms;
        }
        self.look_at_ms
    }

    /// Takes the leader's request to verify `stored`.
    pub(crate) fn verify(
        &mut self,
        host: &mut dyn Host,
        replica: &mut Replica<GroupMachine<impl RoleState>>,
        stored: Stored,
    ) {
        if self.read_back.has_verified(stored) {
            tell_leader(host, replica, HistoryMessage::Verified(stored));
        } else if self.job_due_ms.is_none()
            && host.uptime_ms() >= self.put_at_ms
            && needed_if_due(replica).is_some_and(|needed| !needed.overlaps(stored.moved.span))
            && let Some(view) = View::of(replica).filter(|view| view.awaits(stored))
        {
            let own = view.store.span_reader(stored.moved.span);
            self.spawn(host, &view, HistoryUse::Move, move |history| {
                HistoryDone::Verified(stored, jobs::verify(history, stored.moved.object(), own))
            });
        }
    }

    /// Takes the word of the replica `number` that it has.
    pub(crate) fn hear_verified(&mut self, number: u16, stored: Stored) {
        if let Some(offer) = self.offer.as_mut().filter(|offer| offer.subject == stored) {
            offer.hear_verified(number);
            self.look_at_ms = 0;
        }
    }

    pub(crate) fn complete(
        &mut self,
        host: &mut dyn Host,
        replica: &mut Replica<GroupMachine<impl RoleState>>,
        done: HistoryDone,
    ) {
        let now_ms = host.uptime_ms();
        match done {
            HistoryDone::ReadAhead => return,
            HistoryDone::Scrubbed(object, result) => {
                self.look_at_ms = 0;
                return self.scrubber.complete(now_ms, object, result);
            }
            HistoryDone::ReadBack(Stored { moved, revision }, result) => {
                self.look_at_ms = 0;
                let store = View::of(replica).filter(|it| it.network.revision == revision).map(|it| it.store);
                return self.read_back.complete(now_ms, store, moved, result);
            }
            HistoryDone::Put(Ok(stored)) => {
                self.read_back.note_verified(stored);
                self.offer = Some(Offer::new(stored, replica, now_ms));
            }
            HistoryDone::Verified(stored, Ok(())) => {
                self.read_back.note_verified(stored);
                tell_leader(host, replica, HistoryMessage::Verified(stored));
            }
            HistoryDone::Probed(object, Ok(())) => {
                (self.probed, self.suspect, self.read_failure) = (object, None, None);
                self.probe_at_ms = now_ms + PROBE_MS;
            }
            HistoryDone::Probed(object, Err(error)) => {
                // If only the probe's own object is missing, the next probe writes it again.
                let has_moved = replica.machine().is_some_and(|(_, store)| self.object_count(store) > 0);
                self.suspect = object.filter(|_| has_moved).or(self.suspect);
                (self.probed, self.probe_at_ms) = (None, now_ms + RETRY_MS);
                note_failure(&mut self.read_failure, &error);
            }
            HistoryDone::Put(Err(StoreError::History(error))) => {
                self.put_at_ms = now_ms + RETRY_MS;
                note_failure(&mut self.move_failure, &error);
            }
            HistoryDone::Verified(stored, Err(StoreError::History(error))) => {
                (self.suspect, self.put_at_ms) = (Some(stored.moved.object()), now_ms + RETRY_MS);
                note_failure(&mut self.read_failure, &error);
            }
            HistoryDone::Put(Err(own)) | HistoryDone::Verified(_, Err(own)) => {
                self.put_at_ms = now_ms + RETRY_MS;
                replica.report(own);
            }
        }
        (self.job_due_ms, self.look_at_ms) = (None, 0);
    }

    /// Adds its figures to `gauges`, and returns what is amiss.
    pub(crate) fn health(
        &self,
        replica: &Replica<GroupMachine<impl RoleState>>,
        gauges: &mut Vec<Gauge>,
    ) -> Option<String> {
        let (machine, store) = replica.machine()?;
        let trouble = match &machine.history {
            Some(HistorySettings { store, .. }) => (self
                .read_back
                .trouble()
                .or(self.read_failure.as_deref())
                .or(self.move_failure.as_deref())
                .or(self.scrubber.trouble()))
            .map(|why| format!("the history store {store} fails: {why}")),
            None => (self.object_count(store) > 0)
                .then(|| "old history cannot be read: put `[history]` back into the network file".into()),
        };
        let unchecked = View::of(replica).map_or(0, |view| {
            let leads_with_mirror = replica.is_leading() && view.settings.mirror.is_some();
            self.scrubber.unchecked(
                self.object_count(store),
                leads_with_mirror,
                view.network.revision != self.revision,
            )
        });
        gauges.extend([
            Gauge::new("history_recent_bytes", store.recent_bytes()),
            Gauge::new("history_objects", self.object_count(store)),
            Gauge::new("history_unchecked", unchecked),
            Gauge::new("history_store_fails", trouble.is_some().into()),
        ]);
        trouble.or_else(|| {
            (unchecked > 0)
                .then(|| format!("{unchecked} objects of old history are not yet known to be in both places"))
        })
    }

    fn object_count(&self, store: &Store) -> u64 {
        store.moved_objects(&self.unpruned).count()
    }

    fn spawn(
        &mut self,
        host: &mut dyn Host,
        view: &View,
        purpose: HistoryUse,
        job: impl FnOnce(&dyn HistoryStore) -> HistoryDone + Send + 'static,
    ) {
        let history: Option<Arc<dyn HistoryStore>> = host.history_store(view.settings, purpose);
        if let Some(history) = history {
            self.job_due_ms = Some(host.uptime_ms() + purpose.patience_ms());
            host.spawn(Lane::History, Box::new(move || Box::new(job(&*history))));
        }
    }
}

/// What must stay, if there is so much history that some should move. While that cannot be read, nothing moves.
fn needed_if_due(replica: &mut Replica<GroupMachine<impl RoleState>>) -> Option<Needed> {
    let (machine, store) = replica.machine()?;
    if machine.history.is_none() || store.recent_bytes() <= machine.keep_bytes() {
        return None;
    }
    let needed = machine.core.needed_history(store).and_then(|it| Ok(it.and(store.needed_to_tell_pruned()?)));
    needed.map_err(|error| replica.report(error)).ok()
}

pub(super) fn tell_leader(
    host: &mut dyn Host,
    replica: &Replica<GroupMachine<impl RoleState>>,
    message: HistoryMessage,
) {
    if let Some(number) = replica.leader().filter(|&number| number != replica.id().number) {
        Message::History(message).send(host, NodeId { number, ..replica.id() });
    }
}

fn note_failure(failure: &mut Option<String>, error: &io::Error) {
    if failure.replace(error.to_string()).is_none() {
        tracing::warn!(%error, "the history store fails");
    }
}
