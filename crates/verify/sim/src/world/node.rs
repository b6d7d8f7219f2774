//! One machine: its disk, its clocks, what ails it, and the process that it runs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use sb_archive::ArchiveStatus;
use sb_group::Configuration;
use sb_host::{Job, Lane, MemoryDisk};
use sb_protocol::{Network, NodeId};
use sb_replica::ReplicaStatus;

use super::{Input, LongStall, Role, turn::Outbox};
use crate::{dice::Dice, liar::Lying};

/// What the present faults do to one node. The default is a healthy one.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Conditions {
    /// Whether any fault is aimed at it, so that it does not count towards a healthy majority.
    pub(crate) is_targeted: bool,
    pub(crate) is_down: bool,
    pub(crate) is_paused: bool,
    pub(crate) stall: Option<LongStall>,
    pub(crate) is_disk_failing: bool,
    /// The nodes to which all that it sends is lost.
    pub(crate) cut_from: BTreeSet<NodeId>,
    pub(crate) loss_percent: u64,
    /// Of what it is sent.
    pub(crate) inward_loss_percent: u64,
    pub(crate) repeat_percent: u64,
    pub(crate) delay_ms: u64,
    /// The most extra delay of any one message.
    pub(crate) jitter_ms: u64,
    /// The extra delay of all that passes between it and any other group, both ways.
    pub(crate) far_ms: u64,
    pub(crate) slow_disk_ms: u64,
    pub(crate) slow_checks_ms: u64,
    pub(crate) skew_ms: i64,
    pub(crate) not_now_percent: u8,
    /// Only of an archive.
    pub(crate) lying: Option<Lying>,
}

pub(crate) struct Node {
    pub(crate) id: NodeId,
    pub(crate) disk: Arc<MemoryDisk>,
    pub(crate) conditions: Conditions,
    /// Since when it has run with no fault aimed at it.
    pub(crate) undisturbed_since_ms: Option<u64>,
    /// Its own copy of the network file.
    pub(crate) file: Configuration,
    /// Those in its key file, after its group's first.
    pub(super) later_secrets: Vec<sb_protocol::GroupKey>,
    /// The revision for which its certificate was issued.
    pub(super) certified_revision: u64,
    /// Whether the operator's revisions reach it.
    pub(crate) is_informed: bool,
    /// If an earlier machine had the same id: its place, and the first revision that names this one instead.
    pub(super) predecessor: Option<(usize, u64)>,
    pub(crate) clock_error_ms: i64,
    pub(super) running: Option<Running>,
    /// What its last process has left for the next.
    pub(super) memento: Vec<u8>,
    pub(super) sent_lately: sb_host::SentLately,
    /// The [`Running::booted_ms`] of a process that has ended while its machine runs on.
    pub(super) still_booted_ms: Option<u64>,
    /// How often it has started. What was meant for an earlier life is dropped.
    pub(crate) life: u64,
    /// How far its wall clock had jumped when it last started.
    pub(crate) skew_at_start_ms: i64,
}

/// All that a crash forgets.
pub(super) struct Running {
    pub(super) role: Role,
    /// The world's time less its uptime, modulo 2^64.
    pub(super) booted_ms: u64,
    /// The one wakeup in the queue that counts.
    pub(super) wake_ms: u64,
    /// Those not yet run, by the order in which they were spawned.
    pub(super) jobs: BTreeMap<u64, (Lane, Job)>,
    /// When each serial lane will have done all that it has.
    pub(super) lanes_free_ms: BTreeMap<Lane, u64>,
    /// If its turn has stalled, when that ends, and what it has done after the stall.
    pub(super) busy: Option<(u64, Outbox)>,
    /// What has come during a pause or a stall.
    pub(super) deferred: Vec<Input>,
}

impl Node {
    pub(crate) fn role(&self) -> Option<&Role> {
        Some(&self.running.as_ref()?.role)
    }

    pub(crate) fn replica(&self) -> Option<ReplicaStatus> {
        Some(self.role()?.status()?.replica)
    }

    pub(crate) fn archive(&self) -> Option<ArchiveStatus> {
        if let Role::Archive(archive) = self.role()? { Some(archive.status()) } else { None }
    }

    /// The revision by which it finds its peers and lets them in.
    pub(super) fn routed_by(&self) -> &Network {
        &self.role().and_then(Role::newest).unwrap_or(&self.file).network
    }

    /// When its present turn ends, if that has stalled.
    pub(super) fn busy_until_ms(&self) -> Option<u64> {
        Some(self.running.as_ref()?.busy.as_ref()?.0)
    }

    /// When a job that is spawned now will be done.
    pub(super) fn finish_ms(&mut self, lane: Lane, now_ms: u64, disk_ms: u64, dice: &mut Dice) -> u64 {
        let Conditions { slow_disk_ms, slow_checks_ms, .. } = self.conditions;
        let work_ms = match lane {
            Lane::Compute | Lane::Singles => return now_ms + dice.below(2) + slow_checks_ms,
            Lane::Read => return now_ms + dice.within(0..=disk_ms),
            Lane::History => return now_ms + dice.within(1..=30),
            Lane::Log => dice.within(0..=disk_ms) + slow_disk_ms,
            Lane::Store => dice.mostly_small(10 * disk_ms) + slow_disk_ms,
        };
        let free_ms = self.running.as_mut().expect("it spawned a job").lanes_free_ms.entry(lane).or_default();
        *free_ms = now_ms.max(*free_ms) + work_ms;
        *free_ms
    }

    /// Ends the process. The job that each serial lane is at may have got part of the way.
    pub(super) fn stop(&mut self, dice: &mut Dice) {
        self.undisturbed_since_ms = None;
        let Some(Running { jobs, .. }) = self.running.take() else { return };
        let mut lanes = vec![Lane::Log, Lane::Store];
        for (lane, job) in jobs.into_values() {
            if lanes.contains(&lane) && !self.conditions.is_disk_failing {
                lanes.retain(|&other| other != lane);
                self.disk.fail_after(dice.mostly_small(12));
                drop(job());
                self.disk.stop_failing();
            }
        }
    }
}
