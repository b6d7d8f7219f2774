//! What replicas ask of an archive: appends, fences and seeds, each answered by a report of what is on the disk.

use std::{collections::BTreeMap, task::Poll};

use sb_host::Channel;
use sb_protocol::{NodeId, wire};
use sb_replica::{
    Heard,
    archive::{
        Ask, FromArchive, MAX_GENERATION_STEP, Report, Request, Run, SignedEnd, SignedFence, WINDOW_BYTES,
    },
};

use super::{
    Group,
    graft::{Fit, Graft},
};
use crate::context::Context;

/// A run that has overtaken another waits this long for it.
const EARLY_MS: u64 = 1_000;
const MAX_EARLY_RUNS: usize = 256;
/// The signature of one append in this time is checked for each sender. See [`Group::is_credible`].
const CHECK_EVERY_MS: u64 = 1_000;
const WARY_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct Intake {
    /// By the replica's number.
    askers: BTreeMap<u16, Asker>,
    /// Runs that wait for their turn, by the index after which each begins.
    early: BTreeMap<u64, Offered>,
    /// A run of a later generation that may cut the log back, and that generation.
    graft: Option<(u64, Graft)>,
    /// The replica of the present generation that last lengthened the log. It is usually the leader.
    pub(super) shipper: Option<u16>,
    /// Until when every signature is checked, since a replica has sent one that is not its group's.
    pub(super) wary_until_ms: u64,
    /// The furthest mark of this group in the archive's other logs.
    pub(super) heard: Option<Heard>,
}

#[derive(Default)]
struct Asker {
    incarnation: u64,
    round: u64,
    /// The batch with which all that it has asked for is durable, until it has been told so.
    awaited_batch: Option<u64>,
    is_owed_report: bool,
    check_at_ms: u64,
}

struct Offered {
    from: u16,
    generation: u64,
    run: Run,
    is_whole: bool,
    bytes: u64,
    until_ms: u64,
}

impl Intake {
    /// Notes that more of the log is durable, which those who wait are told even if they wait for more.
    pub(super) fn note_written(&mut self) {
        self.askers.values_mut().for_each(|asker| asker.is_owed_report |= asker.awaited_batch.is_some());
    }
}

impl Group {
    pub(super) fn hear_ask(&mut self, context: &mut Context, from: NodeId, ask: Ask, may_show_disk: bool) {
        let Ask { incarnation, round, request } = ask;
        if !self.is_serving(context.now_ms) {
            if may_show_disk {
                let report = Report { is_granted: false, ..self.report(context, incarnation, round) };
                let message = wire::encode(&FromArchive::Starting(report.into()));
                context.host.send(from, Channel::Replication, message.into());
            }
            return;
        }
        let asker = self.intake.askers.remove(&from.number).filter(|it| it.incarnation == incarnation);
        if asker.is_none() {
            // It has started anew, perhaps on a disk of another history.
            self.intake.shipper.take_if(|it| *it == from.number);
            self.fetcher.last_source.take_if(|it| *it == from);
        }
        let mut asker = asker.unwrap_or(Asker { incarnation, ..Asker::default() });
        // Appends may overtake each other. But the rounds of a replica that goes on from a snapshot really do fall.
        asker.round = if matches!(request, Request::Append { .. }) { asker.round.max(round) } else { round };
        let waits = !matches!(request, Request::Report);
        match request {
            Request::Report => asker.is_owed_report = true,
            // A recovery trusts that the archives which grant its fence have forgotten nothing.
            Request::Fence(_) if !self.catch_up.is_done => return,
            Request::Fence(fence) => _ = self.admits(context, fence, Some(incarnation)),
            Request::Seed { fence, checkpoint } => {
                if self.admits(context, fence, None) {
                    self.hear_seed(context, from, checkpoint);
                }
            }
            Request::Append { fence, run, is_whole } => {
                if self.admits(context, fence, None) && self.is_credible(context.now_ms, &mut asker, &run.end)
                {
                    self.fed_ms = context.now_ms;
                    if is_whole {
                        self.refilled_at = self.refilled_at.map(|it| it.min(run.end.end.index()));
                    }
                    let (bytes, until_ms) = (run.bytes(), context.now_ms + EARLY_MS);
                    self.take_in_turn(Offered {
                        from: from.number,
                        generation: fence.generation,
                        run,
                        is_whole,
                        bytes,
                        until_ms,
                    });
                    self.take_early_runs(context);
                }
            }
        }
        if waits {
            asker.awaited_batch = Some(self.last_batch);
        }
        self.intake.askers.insert(from.number, asker);
    }

    /// Whether a sender of this generation is not fenced out. A later one than any so far becomes the fence.
    fn admits(&mut self, context: &mut Context, fence: SignedFence, holder: Option<u64>) -> bool {
        let step = fence.generation.saturating_sub(self.fence);
        if step > 0 && (step <= MAX_GENERATION_STEP || self.end.is_none()) && fence.is_signed(&self.keyring) {
            self.set_fence(context, fence, holder);
        }
        fence.generation == self.fence
    }

    /// The connection shows that a replica of the group sent `end`, and each replica has the group's key. So a check
    /// can only find a replica that is set up wrongly or is faulty, and a sample finds that too.
    fn is_credible(&mut self, now_ms: u64, asker: &mut Asker, end: &SignedEnd) -> bool {
        if now_ms < asker.check_at_ms && now_ms >= self.intake.wary_until_ms {
            return true;
        }
        asker.check_at_ms = now_ms + CHECK_EVERY_MS;
        let is_signed = end.is_signed(&self.keyring);
        if !is_signed {
            self.intake.wary_until_ms = now_ms + WARY_MS;
        }
        is_signed
    }

    fn take_in_turn(&mut self, offered: Offered) {
        let early = &mut self.intake.early;
        early.insert(offered.run.after.index(), offered);
        while early.len() > MAX_EARLY_RUNS
            || early.values().skip(1).map(|it| it.bytes).sum::<u64>() > WINDOW_BYTES
        {
            early.pop_last();
        }
    }

    fn take_early_runs(&mut self, context: &mut Context) {
        while self.intake.graft.is_none()
            && !context.shared.journal.is_full()
            && let Some(own) = self.end()
            && let Some(first) = self.intake.early.first_entry().filter(|it| *it.key() <= own.index())
        {
            let mut offered = first.remove();
            let (end, may_cut) = (offered.run.end.end, offered.generation > own.generation);
            let is_stale = offered.generation < self.fence || !may_cut && end.index() <= own.index();
            if is_stale || end.generation > offered.generation {
                continue;
            }
            if self.extend(context, &mut offered.run) {
                self.intake.shipper = Some(offered.from);
                if offered.is_whole {
                    self.set_unsure(context, false);
                }
            } else if may_cut && self.is_durable(context) {
                self.intake.graft = Some((offered.generation, self.begin_graft(context, own, offered.run)));
            } else if may_cut {
                return self.take_in_turn(offered);
            }
        }
    }

    pub(super) fn advance_intake(&mut self, context: &mut Context) {
        if !self.is_serving(context.now_ms) {
            self.intake = Intake { heard: self.intake.heard, ..Intake::default() };
            return;
        }
        if let Some((generation, mut graft)) = self.intake.graft.take() {
            match self.poll_graft(&mut graft) {
                Poll::Pending => self.intake.graft = Some((generation, graft)),
                Poll::Ready(Fit::Branches) if generation == self.fence => {
                    self.append(context, graft.run);
                    let awaited =
                        self.intake.askers.values_mut().filter_map(|asker| asker.awaited_batch.as_mut());
                    awaited.for_each(|batch| *batch = self.last_batch);
                }
                Poll::Ready(_) => {}
            }
        }
        self.take_early_runs(context);
        self.intake.early.retain(|_, offered| context.now_ms < offered.until_ms);
        self.send_reports(context);
    }

    fn send_reports(&mut self, context: &mut Context) {
        let mut askers = std::mem::take(&mut self.intake.askers);
        for (&number, asker) in &mut askers {
            let is_done = asker
                .awaited_batch
                .take_if(|batch| self.intake.graft.is_none() && context.shared.journal.is_durable(*batch))
                .is_some();
            if !std::mem::take(&mut asker.is_owed_report) && !is_done {
                continue;
            }
            let report = self.report(context, asker.incarnation, asker.round);
            let message = wire::encode(&FromArchive::Report(report.into()));
            context.host.send(NodeId { group: context.group, number }, Channel::Replication, message.into());
        }
        self.intake.askers = askers;
    }

    /// The answer to the question `round` of a replica's `incarnation`.
    fn report(&self, context: &Context, incarnation: u64, round: u64) -> Report {
        Report {
            incarnation,
            round,
            archives: context.shared.peers.incarnations(),
            holding: self.kept.holding(),
            taken: self.end.map_or(0, |it| it.end.index()),
            is_granted: self.kept.grant.holder == Some(incarnation),
            heard: self.intake.heard,
            revision: context.shared.file.network.revision,
            wall_ms: context.host.wall_ms(),
        }
    }
}
