//! The process: it passes each input to the group that it concerns, and does what all groups share.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use sb_group::{Configuration, HistoryMessage, Message, SealCheck, SignedMark, WitnessMessage};
use sb_host::{Bytes, Channel, Disk, Done, Fatal, Host, Lane, Process};
use sb_protocol::{ArchiveSets, KeyChanges, Name, NodeId, wire};
use sb_replica::{
    Heard,
    archive::{FromArchive, ToArchive},
    note,
};

use crate::{
    ArchiveConfig, ArchiveStatus, Operation,
    context::{Context, Shared},
    cut::greatest_cut,
    disk::{self, Journal, Kept, Opened, Owner},
    export::ExportRequest,
    exporting::{self, ExportJob},
    group::Group,
    job::{self, Finished},
    memento::Memento,
    message::{Exchange, Hello, PeerMessage},
    other_sets::OtherSets,
    pauses::Pauses,
    peers::Peers,
    witnessing::Witnessing,
};

/// Every group's timers are looked at this often.
const TICK_MS: u64 = 100;
const PRUNE_EVERY_MS: u64 = 2_000;
/// If either clock leaps by more than this, the machine may have gone on from a snapshot.
const LEAST_PAUSE_MS: u64 = 2_000;
/// A write that takes this long is a trouble. Ledgers wait a tenth of that for their archives.
const SLOW_FSYNC_MS: u64 = 1_000;
/// Bounds the work of decoding one message. See [`wire::decode_within`].
const MAX_PIECES: usize = 16 << 20;
/// The note of the last network file that has changed a key. The host's file may be older than one that a peer has told,
/// and by that file all that the new key has signed would be dropped as forged.
const KEYS_NOTE: &str = "keys";

/// The archive role.
pub struct Archive {
    shared: Shared,
    seal_check: SealCheck,
    /// Those of the network file.
    sets: ArchiveSets,
    /// The groups that the file gives to this set.
    groups: BTreeMap<Name, Group>,
    /// What the disk holds of any others. It stays, since the file may be old.
    unlisted: BTreeMap<Name, Kept>,
    has_new_file: bool,
    /// Those of [`KEYS_NOTE`].
    noted_keys: KeyChanges,
    /// The groups that have had an input in this turn.
    stirred: BTreeSet<Name>,
    /// The groups whose logs have had a mark of a ledger. As a rule those are the few builder groups.
    hearers_of_ledgers: BTreeSet<Name>,
    other_sets: OtherSets,
    witnessing: Witnessing,
    /// The uptime and the wall clock at the last input.
    clocks_ms: [u64; 2],
    pauses: Pauses,
    tick_at_ms: u64,
    prune_at_ms: u64,
    /// While its disk is nearly full, when it next tells its groups so.
    warn_at_ms: Option<u64>,
    kept_bytes: u64,
    is_measuring: bool,
}

impl Archive {
    /// Starts on `disk`, which may be empty. Blocks while it reads the journal.
    pub fn new(config: ArchiveConfig, disk: Arc<dyn Disk>, host: &mut dyn Host) -> Result<Self, Fatal> {
        let ArchiveConfig { id, file, seal_check, name_object, sizes } = config;
        let (owner, sets) = (Owner::new(id, &file.network), file.archives());
        if !sets.has_node(id) {
            return Err(Fatal::Mismatch(format!("the network file does not list {id} as an archive")));
        }
        let Opened { groups: unlisted, segments } = disk::open(&*disk, &owner, sizes.span_bytes)?;
        let noted = note::read::<Configuration>(&*disk, KEYS_NOTE)?.filter(|it| (seal_check.0)(it));
        let journal = Journal::new(disk.clone(), owner, sizes, segments);
        let (file, peers) = (Arc::new(file), Peers::new(id.number, host.random()));
        let mut archive = Self {
            shared: Shared {
                id,
                file,
                sizes,
                name_object,
                disk,
                journal,
                peers,
                turns: Default::default(),
                is_vouched: false,
                must_renew: false,
            },
            seal_check,
            sets,
            groups: BTreeMap::new(),
            unlisted,
            has_new_file: true,
            noted_keys: noted.as_ref().map(|it| it.network.key_changes.clone()).unwrap_or_default(),
            stirred: BTreeSet::new(),
            hearers_of_ledgers: BTreeSet::new(),
            other_sets: OtherSets::default(),
            witnessing: Witnessing::default(),
            clocks_ms: [host.uptime_ms(), host.wall_ms()],
            pauses: Pauses::default(),
            tick_at_ms: 0,
            prune_at_ms: 0,
            warn_at_ms: None,
            kept_bytes: 0,
            is_measuring: false,
        };
        if let Some(noted) = noted.filter(|it| it.network.revision > archive.revision()) {
            archive.configure(noted);
        }
        archive.witnessing.began_ms = archive.clocks_ms[0];
        archive.begin_turn(host);
        archive.go_on_after_crash(host);
        Ok(archive)
    }

    /// Takes a crash for a pause, if the last process's memento shows that the disk has not gone back.
    fn go_on_after_crash(&mut self, host: &mut dyn Host) {
        let memento = wire::decode::<Memento>(&host.take_memento()).ok();
        let Some(memento) = memento.filter(|it| it.is_borne_out_by(&self.groups)) else { return };
        self.pauses.add(memento.incarnation, memento.clocks_ms);
        for (&name, group) in self.groups.iter_mut().filter(|(name, _)| memento.has_served(**name)) {
            group.serve_soon(&Context::new(host, &mut self.shared, name));
        }
        self.leave_memento(host);
    }

    /// Call it before anything is told that has just become durable.
    fn leave_memento(&self, host: &mut dyn Host) {
        let memento = Memento::of(self.shared.peers.incarnation(), self.clocks_ms, &self.groups);
        host.leave_memento(&wire::encode(&memento));
    }

    /// Takes a network file, unless it knows a later one.
    pub fn configure(&mut self, file: Configuration) {
        if file.network.revision >= self.revision() {
            (self.sets, self.shared.file, self.has_new_file) = (file.archives(), Arc::new(file), true);
        }
    }

    /// The newest network file that it knows: its own, or another archive's.
    pub fn newest(&self) -> &Arc<Configuration> {
        &self.shared.file
    }

    /// Takes an operator's command.
    pub fn operate(&mut self, host: &mut dyn Host, operation: Operation) {
        self.begin_turn(host);
        match operation {
            Operation::Vouch => (self.shared.is_vouched, self.tick_at_ms) = (true, 0),
            Operation::Welcome(name) => self.with_group(host, name, |group, _| group.welcome()),
        }
    }

    /// Plans the answer to a backup's request. What it asks for is kept for a while longer.
    pub fn export(&mut self, request: ExportRequest) -> ExportJob {
        let groups = self.groups.iter_mut().map(|(&name, group)| (name, &mut group.kept));
        exporting::plan(groups, self.shared.disk.clone(), request, self.clocks_ms[0])
    }

    /// Its state.
    pub fn status(&self) -> ArchiveStatus {
        let (shared, now_ms) = (&self.shared, self.clocks_ms[0]);
        let groups = BTreeMap::from_iter(
            self.groups.iter().map(|(&name, it)| (name, it.status(shared, name, now_ms))),
        );
        let heard = |name| Some((name, self.heard_of(name)?.mark.progress.position.index));
        let mut status = ArchiveStatus {
            is_serving: self.sets.has_node(shared.id) && groups.values().all(|group| group.is_serving),
            revision: self.revision(),
            silent_peers: shared
                .peers
                .numbers()
                .filter(|&number| !shared.peers.is_heard(now_ms, number))
                .collect(),
            kept_bytes: self.kept_bytes,
            journal_bytes: shared.journal.bytes(),
            fsync_ms: shared.journal.fsync_ms(now_ms),
            groups,
            heard: shared.file.network.groups().filter_map(heard).collect(),
            troubles: Vec::new(),
        };
        status.troubles.extend(self.waiting_for(&status));
        status.troubles.extend(
            (status.fsync_ms >= SLOW_FSYNC_MS).then(|| format!("a write took {} ms", status.fsync_ms)),
        );
        status
            .troubles
            .extend(self.groups.iter().flat_map(|(&name, group)| group.troubles(shared, name, now_ms)));
        status
    }

    fn waiting_for(&self, status: &ArchiveStatus) -> Option<String> {
        let id = self.shared.id;
        if !self.sets.has_node(id) {
            return Some("the network file no longer lists it".into());
        }
        let (behind, _) = self.groups.iter().find(|(_, group)| !group.has_caught_up())?;
        let silent =
            Vec::from_iter(status.silent_peers.iter().map(|&number| NodeId { number, ..id }.to_string()));
        if silent.is_empty() {
            return Some(format!("it is catching up with the other archives' logs of {behind}"));
        }
        let limit = match status.groups.iter().find(|(_, group)| !group.is_serving) {
            None => "was paused or has crashed, and takes part in no override".into(),
            Some((name, _)) if status.groups.values().any(|it| it.is_serving) => {
                format!("does not serve {name}")
            }
            Some(_) => "serves no group".into(),
        };
        Some(format!(
            "it {limit} until it has heard {}, or an operator vouches for its disk",
            silent.join(" and ")
        ))
    }

    fn revision(&self) -> u64 {
        self.shared.file.network.revision
    }

    /// The furthest mark of `group` in any log, or of which it has been reminded. One that shows a loss comes first, so
    /// that the group stops and its override is refused, however far its copies have come since.
    fn heard_of(&self, group: Name) -> Option<Heard> {
        let progress = |heard: &Heard| heard.mark.progress;
        let mark = |hearer: &Group| hearer.kept.heard.furthest.get(&group).copied();
        if self.shared.file.network.builder(group).is_some() {
            let marks = self.groups.values().filter_map(mark).chain(self.witnessing.unconfirmed(group));
            self.witnessing.lost(group).or_else(|| marks.max_by_key(progress))
        } else {
            self.hearers_of_ledgers.iter().filter_map(|it| mark(self.groups.get(it)?)).max_by_key(progress)
        }
    }

    /// Call it whenever the log of `name` may have changed.
    fn note_hearer(&mut self, name: Name) {
        let mut heard = self.groups.get(&name).into_iter().flat_map(|it| it.kept.heard.furthest.keys());
        if heard.any(|&it| self.shared.file.network.builder(it).is_none()) {
            self.hearers_of_ledgers.insert(name);
        }
    }

    /// Comes before each input.
    fn begin_turn(&mut self, host: &mut dyn Host) {
        let before_ms = mem::replace(&mut self.clocks_ms, [host.uptime_ms(), host.wall_ms()]);
        let has_paused =
            self.clocks_ms.iter().zip(before_ms).any(|(now_ms, then_ms)| *now_ms > then_ms + LEAST_PAUSE_MS);
        if self.shared.must_renew {
            self.pauses = Pauses::default();
        } else if has_paused {
            self.pauses.add(self.shared.peers.incarnation(), before_ms);
        }
        if mem::take(&mut self.shared.must_renew) || has_paused {
            tracing::warn!(node = %self.shared.id, has_paused, "the archive compares its logs with the others' again");
            self.shared.peers.renew(host.random());
            self.witnessing.began_ms = self.clocks_ms[0];
            (self.shared.is_vouched, self.tick_at_ms) = (false, 0);
            for (&name, group) in &mut self.groups {
                group.renew(&Context::new(host, &mut self.shared, name));
            }
        }
        if mem::take(&mut self.has_new_file) {
            self.follow_file(host);
        }
    }

    fn follow_file(&mut self, host: &mut dyn Host) {
        let (id, network) = (self.shared.id, self.shared.file.network.clone());
        let set = self.sets.named(id.group).filter(|set| set.has_node(id));
        self.witnessing.follow(&network);
        self.shared.peers.set_members(set.map_or(&[], |set| &set.members));
        let served = set.into_iter().flat_map(|set| &set.groups);
        let keyrings = BTreeMap::from_iter(served.filter_map(|&name| Some((name, network.keyring(name)?))));
        let gone = self
            .groups
            .extract_if(.., |name, group| keyrings.get(name).is_none_or(|it| it.id() != group.keyring.id()));
        self.unlisted.extend(gone.map(|(name, group)| (name, group.kept)));
        for (name, keyring) in keyrings {
            self.groups.entry(name).and_modify(|group| group.keyring = keyring.clone()).or_insert_with(
                || {
                    let kept = self.unlisted.remove(&name).unwrap_or_default();
                    Group::new(&mut Context::new(host, &mut self.shared, name), keyring, kept)
                },
            );
            self.note_hearer(name);
        }
        self.tick_at_ms = 0;
    }

    /// Passes an input to the group `name`, if it is served here.
    fn with_group(&mut self, host: &mut dyn Host, name: Name, take: impl FnOnce(&mut Group, &mut Context)) {
        if let Some(group) = self.groups.get_mut(&name) {
            take(group, &mut Context::new(host, &mut self.shared, name));
            self.stirred.insert(name);
            self.note_hearer(name);
        }
    }

    fn hear_replica(&mut self, host: &mut dyn Host, from: NodeId, message: ToArchive) {
        let exchange = match message {
            ToArchive::Ask(ask) => {
                let heard = self.heard_of(from.group);
                let may_show_disk = self.witnessing.may_show_disk(host, &self.shared);
                return self.with_group(host, from.group, |group, context| {
                    group.ask(context, (from, *ask), heard, may_show_disk)
                });
            }
            ToArchive::WantConfiguration => {
                let answer = FromArchive::Configuration(wire::encode(&self.shared.file).into());
                return host.send(from, Channel::Replication, wire::encode(&answer).into());
            }
            ToArchive::WantSources => {
                let sources = self.groups.get(&from.group).and_then(Group::sources).map(FromArchive::Sources);
                let paused = self.pauses.told(self.shared.peers.incarnation(), self.clocks_ms);
                let paused = paused.map(FromArchive::Paused);
                return sources
                    .iter()
                    .chain(&paused)
                    .for_each(|it| host.send(from, Channel::Replication, wire::encode(it).into()));
            }
            ToArchive::WantEntries(wanted) => Exchange::WantEntries(wanted),
            ToArchive::Transfer(transfer) => Exchange::Transfer(transfer),
        };
        self.with_group(host, from.group, |group, context| group.receive(context, from, exchange));
    }

    /// Nothing here needs trust in the sender, since marks are signed.
    fn hear_witness(&mut self, host: &mut dyn Host, from: NodeId, message: &Bytes) {
        match Message::decode(message, from) {
            Ok(Message::WitnessMessage(WitnessMessage::Remind { group, signed }))
                if self.groups.contains_key(&group) =>
            {
                self.witnessing.remind(&self.shared.file.network, from, group, signed);
            }
            Ok(Message::WitnessMessage(WitnessMessage::Ask { .. })) => {
                if let Some(heard) = self.heard_of(from.group) {
                    let signed = SignedMark::of_heard(heard, &self.shared.file.network);
                    Message::WitnessMessage(WitnessMessage::Show(signed)).send(host, from);
                }
            }
            _ => {}
        }
    }

    fn hear_archive(&mut self, host: &mut dyn Host, from: NodeId, message: PeerMessage) {
        let is_peer = from.group == self.shared.id.group;
        if let PeerMessage::Hello(Hello { revision, .. }) | PeerMessage::Progress { revision, .. } = message
            && revision < self.revision()
        {
            send(host, from, &PeerMessage::Configuration((*self.shared.file).clone()));
        }
        match message {
            PeerMessage::Hello(hello) if is_peer => {
                self.shared.must_renew |= self.shared.peers.shows_another_past(host.uptime_ms(), &hello);
                self.shared.peers.hear(host.uptime_ms(), from.number, hello);
                self.stirred
                    .extend(self.groups.iter().filter(|(_, it)| !it.has_caught_up()).map(|(name, _)| name));
            }
            PeerMessage::About(name, exchange) if is_peer => {
                self.with_group(host, name, |group, context| group.receive(context, from, exchange));
            }
            PeerMessage::Progress { logs, .. } if !is_peer => {
                self.other_sets.hear(host.uptime_ms(), from, logs)
            }
            PeerMessage::Configuration(file) => {
                if file.network.revision > self.revision()
                    && (self.seal_check.0)(&file)
                    && file.has_charters_of(&self.shared.file)
                {
                    self.configure(file);
                }
            }
            PeerMessage::Hello(_) | PeerMessage::About(..) | PeerMessage::Progress { .. } => {}
        }
    }

    /// An archive stops at its first failed write, so its groups must stop taking transactions before that.
    fn warn_of_full_disk(&mut self, host: &mut dyn Host, now_ms: u64) {
        if !host.is_short_of_room() {
            self.warn_at_ms = None;
        } else if self.warn_at_ms.is_none_or(|at_ms| now_ms >= at_ms) {
            self.warn_at_ms = Some(now_ms + HistoryMessage::SHORT_OF_ROOM_EVERY_MS);
            for &group in self.groups.keys() {
                for &number in self.shared.file.network.members(group).unwrap_or_default() {
                    Message::History(HistoryMessage::ShortOfRoom).send(host, NodeId { group, number });
                }
            }
        }
    }

    /// Tells the other sets how far its logs go, and drops what the consistent cut has left behind.
    fn prune(&mut self, host: &mut dyn Host) {
        let (set, network) = (self.shared.id.group, self.shared.file.network.clone());
        let summaries = |groups: &BTreeMap<Name, Group>| {
            BTreeMap::from_iter(groups.iter().map(|(&name, group)| (name, group.summary())))
        };
        let mut logs = self.other_sets.logs(&self.sets, set);
        logs.extend(summaries(&self.groups));
        let is_forged = |heard: &Heard| {
            logs.get(&heard.group).is_none_or(|log| log.forged.contains(&heard.mark.lead))
                || network.members(heard.group).is_some() && !heard.is_signed(&network)
        };
        for group in self.groups.values_mut() {
            group.kept.heard.drop_forged(|name| logs.get(&name).map_or(0, |log| log.span.last), is_forged);
        }
        let own = summaries(&self.groups);
        for to in self.sets.nodes().filter(|to| to.group != set) {
            send(host, to, &PeerMessage::Progress { revision: network.revision, logs: own.clone() });
        }
        let spans = logs.into_iter().chain(own).map(|(name, log)| (name, log.span)).collect();
        for (name, cut) in greatest_cut(&spans) {
            self.with_group(host, name, |group, context| group.prune(context, cut));
        }
        let kept = self.groups.values().map(|group| &group.kept).chain(self.unlisted.values());
        let used = BTreeSet::from_iter(kept.flat_map(|kept| kept.log.segments()));
        self.shared.journal.remove_unused(host, |segment| used.contains(segment));
        if !mem::replace(&mut self.is_measuring, true) {
            let disk = self.shared.disk.clone();
            job::spawn(host, Lane::Store, move || {
                Ok(Finished::Measured(disk.list()?.iter().map(|it| it.1).sum()))
            });
        }
    }
}

fn send(host: &mut dyn Host, to: NodeId, message: &PeerMessage) {
    host.send(to, Channel::Replication, wire::encode(message).into());
}

impl Process for Archive {
    fn receive(&mut self, host: &mut dyn Host, from: NodeId, channel: Channel, message: Bytes) {
        self.begin_turn(host);
        if channel != Channel::Replication {
            return self.hear_witness(host, from, &message);
        }
        let result = if self.sets.has_node(from) {
            wire::decode_within(&message, MAX_PIECES).map(|message| self.hear_archive(host, from, message))
        } else if self.groups.contains_key(&from.group) {
            wire::decode_within(&message, MAX_PIECES).map(|message| self.hear_replica(host, from, message))
        } else {
            Ok(())
        };
        if let Err(error) = result {
            tracing::debug!(node = %self.shared.id, %from, %error, "a message is dropped");
        }
    }

    fn hear_newcomer(&mut self, host: &mut dyn Host, from: NodeId, message: Bytes) {
        self.receive(host, from, Channel::Service, message);
    }

    fn complete(&mut self, host: &mut dyn Host, done: Done) -> Result<(), Fatal> {
        self.begin_turn(host);
        match job::finished(done)? {
            Finished::Written(written) => {
                for placed in self.shared.journal.written(host, written) {
                    match self.unlisted.get_mut(&placed.group) {
                        Some(kept) => kept.apply(placed, self.shared.sizes.span_bytes),
                        None => self
                            .with_group(host, placed.group, |group, context| group.written(context, placed)),
                    }
                }
                self.leave_memento(host);
            }
            // A withdrawn group may have been added again while the job ran.
            Finished::ForGroup { name, revision, news }
                if self.groups.get(&name).is_some_and(|it| it.listed_at <= revision) =>
            {
                self.with_group(host, name, |group, context| group.complete(context, news));
            }
            Finished::Measured(bytes) => (self.kept_bytes, self.is_measuring) = (bytes, false),
            Finished::ForGroup { .. } | Finished::Tidied => {}
        }
        Ok(())
    }

    fn advance(&mut self, host: &mut dyn Host) -> Result<u64, Fatal> {
        self.begin_turn(host);
        if self.noted_keys != self.shared.file.network.key_changes {
            note::write(&*self.shared.disk, KEYS_NOTE, &self.shared.file)?;
            self.noted_keys = self.shared.file.network.key_changes.clone();
        }
        let now_ms = host.uptime_ms();
        if now_ms >= self.tick_at_ms {
            self.tick_at_ms = now_ms + TICK_MS;
            self.stirred.extend(self.groups.keys());
            self.leave_memento(host);
            self.warn_of_full_disk(host, now_ms);
            self.witnessing.tick(host, &self.shared, &mut self.groups);
        }
        if now_ms >= self.prune_at_ms {
            self.prune_at_ms = now_ms + PRUNE_EVERY_MS;
            self.prune(host);
        }
        for name in mem::take(&mut self.stirred) {
            if let Some(group) = self.groups.get_mut(&name) {
                group.advance(&mut Context::new(host, &mut self.shared, name));
                self.note_hearer(name);
            }
        }
        let kept = self.groups.iter().map(|(name, group)| (name, &group.kept)).chain(&self.unlisted);
        let restate = |(&name, kept): (&Name, &Kept)| kept.restate().map(move |change| (name, change));
        self.shared.journal.write(host, || kept.clone().flat_map(restate).collect());
        let holdings = || kept.clone().map(|(&name, kept)| (name, kept.holding_for_peers())).collect();
        for (number, hello) in self.shared.peers.greet(now_ms, self.shared.file.network.revision, holdings) {
            send(host, NodeId { number, ..self.shared.id }, &PeerMessage::Hello(hello));
        }
        Ok(if self.shared.must_renew { now_ms } else { self.tick_at_ms })
    }
}
