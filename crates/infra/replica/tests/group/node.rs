//! One simulated machine, and a role that checks all that its replica says.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rand_chacha::ChaCha8Rng;
use sb_host::{Bytes, Fatal, Job, Lane, MemoryDisk, MemoryHost};
use sb_protocol::NodeId;
use sb_replica::{Barrier, Event, ProposalId, Replica};

use crate::tally::{Build, Tally};

/// The true time when a run begins.
pub(crate) const EPOCH_MS: u64 = 1_800_000_000_000;

/// What outlives a process: a disk, and whatever ails the machine.
#[derive(Default)]
pub(crate) struct Node {
    pub(crate) disk: Arc<MemoryDisk>,
    pub(crate) process: Option<Process>,
    /// Why the last process stopped by itself.
    pub(crate) fatal: Option<Fatal>,
    /// What its next process will run.
    pub(crate) build: Build,
    /// Only then may it have a wrong state. No other may take one from it.
    pub(crate) has_run_wrong_build: bool,
    pub(crate) skew_ms: i64,
    pub(crate) stalled_ms_per_s: u64,
    pub(crate) slow_disk_ms: u64,
    /// Slow reads make a small store behave as a large one does.
    pub(crate) read_bytes_per_ms: Option<u64>,
    /// Added to, and lost of, what it sends.
    pub(crate) delay_ms: u64,
    pub(crate) loss_percent: u64,
    pub(crate) paused_until_ms: u64,
}

pub(crate) struct Process {
    pub(crate) replica: Replica<Tally>,
    build: Build,
    may_be_wrong: bool,
    pub(crate) started_ms: u64,
    pub(crate) inbox: VecDeque<(NodeId, Bytes)>,
    /// By the time that each is done.
    pub(crate) jobs: BTreeMap<(u64, u64), (Lane, Job)>,
    /// Until then it is in one long turn, in which it polls the replica and reads no message.
    pub(crate) busy_until_ms: u64,
    /// What it has proposed in its present lead and not yet applied, and when.
    proposals: VecDeque<(ProposalId, Vec<u8>, u64)>,
    /// Its barriers, each with the number of commands that had been applied anywhere before it.
    barriers: VecDeque<(Barrier, u64)>,
    /// The index of each command that it has applied and may not yet tell, and how many commands there were with it.
    untold: VecDeque<(u64, u64)>,
    /// What it has applied while the history was open, by sequence.
    candidate: BTreeMap<u64, (Vec<u8>, u64)>,
}

/// What all replicas have done, against which each is checked.
#[derive(Default, PartialEq, Eq, Debug)]
pub(crate) struct History {
    /// Every command applied anywhere, with the digest after it.
    pub(crate) applied: Vec<(Vec<u8>, u64)>,
    /// When each acknowledged command was proposed, and when it was acknowledged.
    pub(crate) acknowledged_ms: Vec<(u64, u64)>,
    pub(crate) confirmed: u64,
    /// How many commands could have been told to other groups.
    pub(crate) protected: u64,
    /// Whether the disks may hold different tails, and no recovery has yet chosen one.
    is_open: bool,
    leaders: BTreeMap<u64, NodeId>,
}

impl History {
    /// Until the next recovery is finished, holds replicas only to the protected commands.
    pub(crate) fn forget_unprotected(&mut self) {
        self.is_open = true;
    }
}

impl Node {
    /// If reads are slow, does the job's work now to learn how long its reads are to take.
    pub(crate) fn time_reads(&self, job: Job) -> (u64, Job) {
        let Some(bytes_per_ms) = self.read_bytes_per_ms else { return (0, job) };
        let (bytes_before, done) = (self.disk.bytes_read(), job());
        ((self.disk.bytes_read() - bytes_before) / bytes_per_ms, Box::new(|| done))
    }
}

impl Process {
    pub(crate) fn new(replica: Replica<Tally>, build: Build, may_be_wrong: bool, started_ms: u64) -> Self {
        let (inbox, jobs, proposals, barriers, untold, candidate) = Default::default();
        Self {
            replica,
            build,
            may_be_wrong,
            started_ms,
            inbox,
            jobs,
            busy_until_ms: 0,
            proposals,
            barriers,
            untold,
            candidate,
        }
    }

    pub(crate) fn propose(&mut self, command: Vec<u8>, now_ms: u64) {
        let proposal_id = self.replica.propose(command.clone());
        assert_eq!(proposal_id.is_some(), self.replica.is_leading());
        self.proposals.extend(proposal_id.map(|proposal_id| (proposal_id, command, now_ms)));
    }

    pub(crate) fn read(&mut self, history: &History) {
        self.barriers.extend(self.replica.barrier().map(|barrier| (barrier, history.applied.len() as u64)));
    }

    /// Makes its own past the one that all are held to, if that has all that was protected. Returns its length.
    #[track_caller]
    pub(crate) fn make_history(&mut self, history: &mut History) -> u64 {
        let (tally, _) = self.replica.machine().expect("it has a state");
        assert!(
            tally.count >= history.protected,
            "{} of {} protected commands are kept",
            tally.count,
            history.protected
        );
        history.applied.resize(tally.count as usize, Default::default());
        for (sequence, applied) in std::mem::take(&mut self.candidate) {
            let known = &mut history.applied[sequence as usize];
            assert!(
                sequence >= history.protected || *known == applied,
                "protected command {sequence} has changed"
            );
            *known = applied;
        }
        assert!(
            history.applied.last().is_none_or(|(_, digest)| *digest == tally.digest),
            "its state is of no known past"
        );
        history.is_open = false;
        tally.count
    }

    /// Hands the replica all that has arrived, and checks what it makes of it.
    pub(crate) fn turn(&mut self, host: &mut TestHost, history: &mut History) -> Result<(), Fatal> {
        while let Some(job) = self.jobs.first_entry().filter(|job| job.key().0 <= host.now_ms) {
            let (_, job) = job.remove();
            assert!(self.replica.complete(host, job())?.is_none());
        }
        let is_busy = host.now_ms < self.busy_until_ms;
        while let Some((from, message)) = self.inbox.pop_front_if(|_| !is_busy) {
            self.replica.receive(host, from, message);
        }
        while let Some(event) = self.replica.poll(host)? {
            self.check(event, history, host.now_ms);
        }
        if self.replica.machine().is_none() {
            self.untold.clear();
            self.candidate.clear();
        }
        while let Some((_, count)) =
            self.untold.pop_front_if(|(index, _)| *index <= self.replica.confirmed_index())
        {
            history.protected = history.protected.max(count);
        }
        self.replica.checkpoint_if_due(host);
        if !is_busy {
            self.replica.end_turn();
        }
        Ok(())
    }

    fn check(&mut self, event: Event<(u64, Vec<u8>, u64)>, history: &mut History, now_ms: u64) {
        match event {
            Event::Applied { applied: (sequence, command, digest), proposal_id } => {
                assert_eq!(proposal_id.is_some(), self.replica.is_leading(), "a leader applies only its own");
                self.untold.push_back((self.replica.applied_index(), sequence + 1));
                if let Some(proposal_id) = proposal_id {
                    let (expected, proposed, proposed_ms) = self.proposals.pop_front().unwrap();
                    assert_eq!(
                        (proposal_id, &command),
                        (expected, &proposed),
                        "a lead's commands have a gap"
                    );
                    history.acknowledged_ms.push((proposed_ms, now_ms));
                }
                let is_wrong = self.replica.machine().is_some_and(|(tally, _)| tally.is_wrong);
                assert!(self.may_be_wrong || !is_wrong, "it has taken another's wrong state");
                match history.applied.get(sequence as usize) {
                    _ if self.build != Build::default() || is_wrong => {}
                    _ if history.is_open => drop(self.candidate.insert(sequence, (command, digest))),
                    Some(first) => {
                        assert!(*first == (command, digest), "replicas differ at command {sequence}")
                    }
                    None => history.applied.push((command, digest)),
                }
            }
            Event::Leading => {
                let id = self.replica.status().id;
                assert_eq!(
                    *history.leaders.entry(self.replica.term()).or_insert(id),
                    id,
                    "two lead one term"
                );
            }
            Event::Deposed => (self.proposals, self.barriers) = Default::default(),
            Event::Confirmed(passed) => {
                let (tally, _) = self.replica.machine().expect("a leader has its machine");
                while let Some((_, applied)) = self.barriers.pop_front_if(|(barrier, _)| *barrier <= passed) {
                    assert!(tally.count >= applied, "a read is stale");
                    history.confirmed += 1;
                }
            }
        }
    }
}

pub(crate) type TestHost = MemoryHost<ChaCha8Rng>;
