//! The archives, and the wires between them. Each message and each job takes one step.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sb_archive::{
    Archive, ArchiveConfig, ArchiveStatus, GroupStatus, StoppedArchive,
    export::{ExportAnswer, ExportRequest},
};
use sb_group::Configuration;
use sb_host::{Bytes, Channel, Fatal, Host, Job, MemoryDisk, MemoryHost, Process, Sent};
use sb_protocol::{ArchiveSet, ArchiveSets, LedgerInfo, Name, Network, NodeId, wire};
use sb_replica::{
    Checkpoint, Transfer,
    archive::{Ask, End, FromArchive, Holding, Report, Request, ToArchive, Wanted},
};
use sb_store::{Manifest, fetch};

use crate::history::{CASH, FEES, History, NETWORK, Offer, key};

const STEP_MS: u64 = 2;
const HEAD_PIECE_BYTES: usize = 16 << 10;
pub(crate) const SET: Name = Name::new("archive-0");
pub(crate) const A: NodeId = NodeId { group: SET, number: 0 };
pub(crate) const B: NodeId = NodeId { group: SET, number: 1 };
pub(crate) const C: NodeId = NodeId { group: SET, number: 2 };
pub(crate) const ALL: [NodeId; 3] = [A, B, C];

pub(crate) fn file(revision: u64, sets: Vec<ArchiveSet>) -> Configuration {
    let ledger =
        |name| LedgerInfo { name, kind: Name::new("payments"), key: key(name).public(), members: vec![0] };
    let network = Network {
        name: NETWORK,
        revision,
        slot_ms: 1000,
        delay_ms: 1,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: [CASH, FEES].map(ledger).into(),
        builders: Vec::new(),
        gateways: Vec::new(),
        key_changes: Default::default(),
        departures: Default::default(),
    };
    Configuration::with_archives(network.into(), ArchiveSets(sets))
}

pub(crate) fn one_set(members: &[u16]) -> Vec<ArchiveSet> {
    vec![ArchiveSet { name: SET, members: members.into(), groups: vec![CASH, FEES] }]
}

#[derive(Clone)]
pub(crate) struct Letter {
    pub(crate) from: NodeId,
    pub(crate) to: NodeId,
    pub(crate) bytes: Bytes,
}

#[derive(Default)]
pub(crate) struct Machine {
    pub(crate) disk: Arc<MemoryDisk>,
    pub(crate) archive: Option<Archive>,
    pub(crate) is_disk_hung: bool,
    jobs: Vec<Job>,
}

pub(crate) struct World {
    pub(crate) file: Configuration,
    pub(crate) now_ms: u64,
    pub(crate) random: ChaCha8Rng,
    pub(crate) letters: Vec<Letter>,
    /// These hear no other archive, and none hears them.
    pub(crate) cut_off: BTreeSet<NodeId>,
    /// The number of the replica that speaks, of any group.
    pub(crate) speaker: u16,
    /// What each replica offers.
    pub(crate) offers: BTreeMap<NodeId, Offer>,
    /// The size of the frames that replicas have served.
    pub(crate) served_bytes: usize,
    machines: BTreeMap<NodeId, Machine>,
    reports: BTreeMap<NodeId, Report>,
    round: u64,
}

impl World {
    pub(crate) fn of(seed: u64, sets: Vec<ArchiveSet>) -> Self {
        let mut world = Self {
            file: file(1, sets),
            now_ms: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
            letters: Vec::new(),
            cut_off: BTreeSet::new(),
            speaker: 0,
            offers: BTreeMap::new(),
            served_bytes: 0,
            machines: BTreeMap::new(),
            reports: BTreeMap::new(),
            round: 0,
        };
        world.file.archives().nodes().for_each(|id| world.boot(id));
        world.wait_ms(20);
        world
    }

    /// Three archives, which all have the first ten entries of `CASH` as a checkpoint.
    pub(crate) fn seeded(seed: u64) -> (Self, History) {
        let (mut world, history) = (Self::of(seed, one_set(&[0, 1, 2])), History::new(CASH));
        world.seed(&ALL, &history);
        (world, history)
    }

    pub(crate) fn machine(&mut self, id: NodeId) -> &mut Machine {
        self.machines.entry(id).or_default()
    }

    /// Calls into the process of `id`, which ends if its disk fails.
    pub(crate) fn turn(
        &mut self,
        id: NodeId,
        act: impl FnOnce(&mut Option<Archive>, &mut dyn Host) -> Result<(), Fatal>,
    ) {
        let Machine { archive, jobs, .. } = self.machines.entry(id).or_default();
        let mut host = MemoryHost::drawing(0, &mut self.random, |random| random.random());
        host.now_ms = self.now_ms;
        let outcome = act(archive, &mut host);
        jobs.extend(host.jobs.into_iter().map(|(_, job)| job));
        self.letters.extend(host.sent.into_iter().map(|Sent { to, bytes, .. }| Letter {
            from: id,
            to,
            bytes,
        }));
        match outcome {
            Ok(()) => {}
            Err(Fatal::Disk(_)) => self.kill(id),
            Err(fatal) => panic!("{id}: {fatal}"),
        }
    }

    pub(crate) fn boot(&mut self, id: NodeId) {
        self.kill(id);
        let (config, disk) = (ArchiveConfig::tiny(id, self.file.clone()), self.machine(id).disk.clone());
        self.turn(id, |archive, host| Archive::new(config, disk, host).map(|new| *archive = Some(new)));
    }

    pub(crate) fn kill(&mut self, id: NodeId) {
        let machine = self.machine(id);
        (machine.archive, machine.jobs) = (None, Vec::new());
    }

    pub(crate) fn cut_power(&mut self, id: NodeId) {
        self.kill(id);
        self.machines[&id].disk.power_loss(&mut || self.random.random());
    }

    pub(crate) fn status(&self, id: NodeId) -> ArchiveStatus {
        self.machines[&id].archive.as_ref().expect("it runs").status()
    }

    pub(crate) fn kept(&self, id: NodeId, group: Name) -> GroupStatus {
        self.status(id).groups[&group].clone()
    }

    pub(crate) fn wait_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.now_ms += STEP_MS;
            mem::take(&mut self.letters).into_iter().for_each(|letter| self.deliver(letter));
            for id in Vec::from_iter(self.machines.keys().copied()) {
                let machine = self.machine(id);
                let jobs = if machine.is_disk_hung { Vec::new() } else { mem::take(&mut machine.jobs) };
                self.turn(id, |archive, host| {
                    let Some(archive) = archive else { return Ok(()) };
                    jobs.into_iter().try_for_each(|job| archive.complete(host, job()))?;
                    archive.advance(host).map(drop)
                });
            }
        }
    }

    fn deliver(&mut self, Letter { from, to, bytes }: Letter) {
        let are_archives = [from, to].iter().all(|id| self.machines.contains_key(id));
        if are_archives && [from, to].iter().any(|id| self.cut_off.contains(id)) {
            return;
        }
        if self.file.network.ledger(to.group).is_none() {
            return self.turn(to, |archive, host| {
                archive.iter_mut().for_each(|it| it.receive(host, from, Channel::Replication, bytes.clone()));
                Ok(())
            });
        }
        match wire::decode(&bytes).unwrap() {
            FromArchive::Report(report) => drop(self.reports.insert(from, *report)),
            FromArchive::Transfer(request) => {
                if let Some(answer) = self.answer(to, request) {
                    let bytes = wire::encode(&ToArchive::Transfer(answer)).into();
                    self.letters.push(Letter { from: to, to: from, bytes });
                }
            }
            FromArchive::Starting(_) => {}
            other => panic!("nobody has asked for {other:?}"),
        }
    }

    fn answer(&mut self, replica: NodeId, request: Transfer) -> Option<Transfer> {
        let Offer { checkpoint, disk } = self.offers.get(&replica)?;
        let mut manifest = checkpoint.manifest.clone();
        let head = mem::take(&mut manifest.head);
        let piece = |offset: usize| head.slice(offset..head.len().min(offset + HEAD_PIECE_BYTES));
        match request {
            Transfer::WantManifest => {
                manifest.head = piece(0);
                Some(Transfer::Manifest { manifest: manifest.encode().into(), head_bytes: head.len() as u64 })
            }
            Transfer::WantHead { index, offset } => {
                Some(Transfer::Head { index, offset, piece: piece(offset as usize) })
            }
            Transfer::WantRange(range) => {
                let frames = fetch::serve(&**disk, range).unwrap_or_default();
                self.served_bytes += frames.len();
                Some(Transfer::Range(range, frames))
            }
            _ => None,
        }
    }

    /// Sends a request from this `incarnation` of a replica of `group`. No time passes.
    pub(crate) fn post(&mut self, to: NodeId, group: Name, incarnation: u64, request: Request) {
        self.round += 1;
        let bytes =
            wire::encode(&ToArchive::Ask(Ask { incarnation, round: self.round, request }.into())).into();
        self.letters.push(Letter { from: NodeId { group, number: self.speaker }, to, bytes });
    }

    /// The answer to the last request, if it comes soon.
    pub(crate) fn report(&mut self, from: NodeId) -> Option<Report> {
        self.wait_ms(10);
        self.reports.remove(&from).filter(|report| report.round == self.round)
    }

    pub(crate) fn ask(&mut self, to: NodeId, request: Request) -> Option<Report> {
        self.post(to, CASH, 1, request);
        self.report(to)
    }

    /// Where the archive reports its log to end after the request.
    #[track_caller]
    pub(crate) fn end_after(&mut self, to: NodeId, request: Request) -> End {
        self.ask(to, request).expect("it answers").holding.end().expect("it has a log")
    }

    /// Sends the entries after `index`, in runs of five, and expects each archive to take them.
    #[track_caller]
    pub(crate) fn ship(&mut self, archives: &[NodeId], history: &History, index: u64) {
        for (&to, after) in
            archives.iter().flat_map(|to| (index..history.index()).step_by(5).map(move |it| (to, it)))
        {
            let part = history.up_to(history.index().min(after + 5));
            self.post(
                to,
                history.group,
                1,
                Request::Append { fence: history.fence(), run: part.run_after(after), is_whole: true },
            );
            let end = self.report(to).and_then(|report| report.holding.end()).expect("it answers");
            assert!(end.index() >= part.index() && history.passes_through(end), "{to} refuses");
        }
    }

    pub(crate) fn offer(&mut self, group: Name, offer: Offer) {
        self.offers.insert(NodeId { group, number: self.speaker }, offer);
    }

    pub(crate) fn seed(&mut self, archives: &[NodeId], history: &History) {
        self.offer(history.group, history.offer());
        let seed = Request::Seed { fence: history.fence(), checkpoint: history.signed_end() };
        archives.iter().for_each(|&to| self.post(to, history.group, 1, seed.clone()));
        self.wait_ms(60);
    }

    /// What the disk of `id` holds of `group`. It is read as a restore would read it, and found sound: each
    /// checkpoint is whole and signed, and the log leads from there to its end.
    pub(crate) fn read_back(&self, id: NodeId, group: Name) -> Result<Holding, String> {
        let disk = Arc::new(self.machines[&id].disk.copy());
        disk.fail_after(0);
        let archive = StoppedArchive::open(disk).unwrap();
        let export = |request| match archive.export(request) {
            ExportAnswer::Lacks(reason) => Err(reason),
            answer => Ok(answer),
        };
        let ExportAnswer::Catalogue(mut catalogue) = export(ExportRequest::Catalogue)? else { panic!() };
        let Some(listing) = catalogue.remove(&group) else { return Ok(Holding::NOTHING) };
        let key = sb_protocol::Keyring::of_first_key(key(group).public());
        assert!(listing.holding.is_signed(&key));
        if listing.holding.end.is_some() && listing.checkpoints.is_empty() {
            return Err("no checkpoint is intact".into());
        }
        for index in listing.checkpoints {
            let ExportAnswer::Manifest(bytes) = export(ExportRequest::Manifest { group, index })? else {
                panic!()
            };
            let (checkpoint, frames) =
                (Checkpoint::new(Manifest::decode(&bytes).unwrap()).unwrap(), MemoryDisk::new());
            let mut ranges = Vec::from_iter(fetch::ranges(&checkpoint.manifest));
            while let Some(range) = ranges.pop() {
                let ExportAnswer::Frames(bytes) = export(ExportRequest::Frames { group, range })? else {
                    panic!()
                };
                ranges.extend(fetch::accept(&frames, [(range, bytes)]).unwrap());
            }
            assert!(checkpoint.is_signed(&key, &frames).unwrap());
            let mut end = checkpoint.end();
            while Some(end) != listing.holding.end() {
                let wanted = Wanted { after: end.index(), up_to: u64::MAX };
                let ExportAnswer::Entries(run) = export(ExportRequest::Entries { group, wanted })? else {
                    panic!()
                };
                if run.entries.is_empty() || run.after != end {
                    return Err(format!("the log breaks off at {}", end.index()));
                }
                assert!(run.is_signed(&key));
                end = run.end.end;
            }
        }
        Ok(listing.holding)
    }

    #[track_caller]
    pub(crate) fn assert_holds(&self, archives: &[NodeId], history: &History) {
        for &id in archives {
            assert_eq!(self.read_back(id, history.group).map(|it| it.end()), Ok(Some(history.end())), "{id}");
        }
    }
}
