//! One group's log in a running archive.

mod catch_up;
mod comparison;
mod fetch;
mod graft;
mod health;
mod intake;
mod prune;
mod queries;
mod repair;
mod serve;

pub(crate) use comparison::Comparison;
use sb_protocol::{Keyring, NodeId};
use sb_replica::{
    Heard, Transfer,
    archive::{Ask, End, Run, SignedEnd, SignedFence},
};
pub(crate) use serve::read_frames;

use crate::{
    context::Context,
    disk::{Change, Grant, Kept, Placed},
    job::News,
    message::Exchange,
};

/// What the archive decides for a group goes by `fence`, `series` and `end`. What it tells anyone goes by `kept`,
/// which follows them once the journal is synced.
pub(crate) struct Group {
    pub(crate) keyring: Keyring,
    /// The revision of the network file from which on this process has served it.
    pub(crate) listed_at: u64,
    pub(crate) kept: Kept,
    fence: u64,
    /// The last record of that fence that has gone to the journal.
    grant: Grant,
    series: u64,
    end: Option<SignedEnd>,
    /// The batch with which those three will be durable.
    last_batch: u64,
    /// Whether some of its files may no longer be needed.
    wants_sweep: bool,
    /// Set if this process was seeded while it had no log: the index at which it will have all that the group had
    /// committed. It is the highest possible until a leader has said.
    refilled_at: Option<u64>,
    /// The uptime at which the group last offered it some of its log, or at which it had fetched the start of that.
    fed_ms: u64,
    intake: intake::Intake,
    queries: queries::Queries,
    catch_up: catch_up::CatchUp,
    fetcher: fetch::Fetcher,
    serving: serve::Serving,
    repair: repair::Repair,
}

impl Group {
    pub(crate) fn new(context: &mut Context, keyring: Keyring, mut kept: Kept) -> Self {
        // The disk may hold a withdrawn group of the same name.
        if kept.checkpoints.iter().any(|stored| stored.group_id.is_some_and(|it| it != keyring.id())) {
            kept.drop_log();
        }
        if !kept.grant.fence.is_signed(&keyring) {
            kept.grant = Grant::default();
        }
        if kept.holes().next().is_some() || kept.checkpoints.iter().any(|stored| stored.checkpoint.is_none())
        {
            repair::report_damage(context, "its journal or a manifest");
        }
        kept.checkpoints.iter_mut().for_each(|stored| stored.used_at_ms = context.now_ms);
        Self {
            keyring,
            listed_at: context.shared.file.network.revision,
            fence: kept.grant.fence.generation,
            grant: kept.grant,
            series: kept.series,
            end: kept.log.end,
            kept,
            last_batch: 0,
            wants_sweep: true,
            refilled_at: None,
            fed_ms: 0,
            intake: Default::default(),
            queries: Default::default(),
            catch_up: Default::default(),
            fetcher: Default::default(),
            serving: Default::default(),
            repair: Default::default(),
        }
    }

    fn end(&self) -> Option<End> {
        self.end.map(|signed| signed.end)
    }

    fn is_serving(&self, now_ms: u64) -> bool {
        self.catch_up.is_done || self.catch_up.serve_at_ms.is_some_and(|at_ms| now_ms >= at_ms)
    }

    fn is_durable(&self, context: &Context) -> bool {
        context.shared.journal.is_durable(self.last_batch)
    }

    /// Whether the first record of a new series is on its way to the disk.
    fn is_beginning_anew(&self) -> bool {
        self.series != self.kept.series
    }

    fn set_fence(&mut self, context: &mut Context, fence: SignedFence, holder: Option<u64>) {
        assert!(fence.generation > self.fence, "a fence only rises");
        (self.fence, self.intake.shipper) = (fence.generation, None);
        self.write_grant(context, Grant { fence, holder, ..self.grant });
    }

    fn set_unsure(&mut self, context: &mut Context, is_unsure: bool) {
        if self.grant.is_unsure != is_unsure {
            self.write_grant(context, Grant { is_unsure, ..self.grant });
        }
    }

    fn write_grant(&mut self, context: &mut Context, grant: Grant) {
        self.grant = grant;
        self.last_batch = context.shared.journal.push(context.group, Change::Fence(grant));
    }

    /// Cuts the log back to where `run` begins, and ends it with that.
    fn append(&mut self, context: &mut Context, run: Run) {
        assert!(run.end.end.generation <= self.fence, "a generation is the fence before it writes");
        if self.grant.awaits_first_log {
            self.write_grant(context, Grant { awaits_first_log: false, ..self.grant });
        }
        self.end = Some(run.end);
        self.last_batch =
            context.shared.journal.push(context.group, Change::Append { series: self.series, run });
    }

    /// Appends the rest of `run` if it passes through the log's end. If not, it is left as it is.
    fn extend(&mut self, context: &mut Context, run: &mut Run) -> bool {
        let extends = self.end().is_some_and(|own| graft::skip_to(run, own));
        if extends && !run.entries.is_empty() {
            self.append(context, Run { entries: std::mem::take(&mut run.entries), ..*run });
        }
        extends
    }

    /// For a new incarnation of the same process.
    pub(crate) fn renew(&mut self, context: &Context) {
        self.catch_up.renew(context);
    }

    /// `heard` is the furthest mark of this group in the archive's other logs. With `may_show_disk`, it answers though it
    /// does not serve.
    pub(crate) fn ask(
        &mut self,
        context: &mut Context,
        (from, ask): (NodeId, Ask),
        heard: Option<Heard>,
        may_show_disk: bool,
    ) {
        self.intake.heard = heard;
        self.hear_ask(context, from, ask, may_show_disk);
    }

    /// Takes a message from one of its replicas, or from another archive of the set.
    pub(crate) fn receive(&mut self, context: &mut Context, from: NodeId, exchange: Exchange) {
        match exchange {
            Exchange::WantEntries(wanted) => self.serve_entries(context, from, wanted),
            Exchange::Entries(wanted, run) => {
                self.queries.hear(&self.keyring, from, wanted, run, context.now_ms)
            }
            Exchange::Transfer(Transfer::WantManifest) => self.offer(context, from),
            Exchange::Transfer(Transfer::WantHead { index, offset }) => {
                self.serve_head(context, from, index, offset)
            }
            Exchange::Transfer(Transfer::WantRange(range)) => self.serve_range(context, from, range),
            Exchange::Transfer(answer) => {
                if let Transfer::Range(range, frames) = &answer
                    && self.repair.frames.ranges_left() > 0
                    && self.sources_of_frames(context).contains(&from)
                {
                    self.repair.frames.hear(from, *range, frames.clone(), context.now_ms);
                }
                self.hear_fetched(context, from, answer);
            }
        }
    }

    /// Notes that a change is durable.
    pub(crate) fn written(&mut self, context: &mut Context, placed: Placed) {
        // A new segment that was on its way to the disk may restate the end of a withdrawn group of the same name.
        if self.end.is_none() && matches!(placed.change, Change::Append { .. }) {
            return;
        }
        let had_said_so = self.kept.grant.awaits_first_log;
        self.kept.apply(placed, context.shared.sizes.span_bytes);
        if self.kept.grant.awaits_first_log && !had_said_so {
            // The other archives wait to hear it.
            context.shared.peers.greet_now();
        }
        self.intake.note_written();
    }

    pub(crate) fn complete(&mut self, context: &mut Context, news: News) {
        match news {
            News::Read(ticket, found) => {
                self.lose_spans(context, &found.unreadable);
                self.queries.read(ticket, found.run);
            }
            News::Served { to, message, spans, frames } => {
                self.lose_spans(context, &spans);
                self.lose_frames(context, frames);
                self.served(context, to, message);
            }
            News::Loaded { file, head } => self.loaded(context, file, head),
            News::Fetched(accepted) => self.fetched(context, accepted),
            News::CheckedMoves(end, found) => self.fetcher.moves.checked(end, found),
            News::Installed(hashes) => self.installed(context, hashes),
            News::Rejected(damaged) => self.rejected(context, damaged),
            News::Scrubbed(damaged) => self.scrubbed(context, damaged),
            News::Repaired(accepted) => {
                self.fetcher.hashes.clear();
                self.repair.repaired(accepted, context.now_ms);
                if self.repair.frames.ranges_left() == 0 {
                    self.check_signatures(context);
                }
            }
            News::Falsified(files) => files.into_iter().for_each(|file| self.lose_checkpoint(context, file)),
        }
    }

    pub(crate) fn advance(&mut self, context: &mut Context) {
        self.advance_intake(context);
        self.advance_fetch(context);
        self.advance_catch_up(context);
        self.advance_repair(context);
        self.queries.advance(context, &self.kept);
        self.serving.forget_heads(context.now_ms);
    }
}
