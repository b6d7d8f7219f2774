//! Taking the other archives' log: after a start, and whenever this one's has fallen behind theirs.
//!
//! A round compares the logs, chooses one as a recovery would, and copies it. An incarnation has caught up once it
//! has finished a round in which every other archive took part.

use std::{
    collections::BTreeMap,
    mem,
    task::{Poll, ready},
};

use sb_replica::archive::{Choice, End, Holding, Incarnations, Run, Wanted, choose};

use super::{
    Group,
    fetch::Purpose,
    graft::{Fit, Graft},
};
use crate::job::Ticket;
use crate::{context::Context, disk::Grant};

/// The time between rounds, and for how long another archive must have been ahead for one to be needed.
const REST_MS: u64 = 200;
/// Another archive that stands still for this long, behind this one, may be on another branch.
const LAG_MS: u64 = 2_000;
/// After a pause, an archive waits this long for a silent peer before it takes appends again.
const PATIENCE_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct CatchUp {
    /// Whether this incarnation has caught up.
    pub(super) is_done: bool,
    /// The incarnations that took part in the round by which it has, if all did.
    sources: Option<Incarnations>,
    /// When it serves even if it has not. It then still grants no fence.
    pub(super) serve_at_ms: Option<u64>,
    /// Whether the last round found branches of which no two archives share one.
    pub(super) is_forked: bool,
    /// How many rounds with all the other archives this incarnation has tried.
    pub(super) attempts: u64,
    /// See [`Operation::Welcome`](crate::Operation::Welcome).
    is_welcomed: bool,
    round: Option<Round>,
    rest_until_ms: u64,
    /// The furthest end among the others at the last look.
    ahead: Option<End>,
    /// The shortest that differed from this archive's, and when to compare with it if it stays.
    laggard: Option<End>,
    suspect_at_ms: u64,
    /// The archive that failed to supply its log in the last round. The next leaves it out, if it may.
    shunned: Option<u16>,
}

struct Round {
    /// Whether this incarnation has caught up if the round succeeds.
    is_deciding: bool,
    /// The incarnations that take part, if all do.
    sources: Option<Incarnations>,
    step: Step,
}

enum Step {
    Comparing(Comparison),
    Copying(Box<Copying>),
    /// The log begins anew at this archive's checkpoint. Another round then copies the rest.
    Fetching(u16),
    /// The chosen log is on its way to the disk.
    Writing,
    /// The round has failed, perhaps through this archive.
    Failed(Option<u16>),
    Done,
}

struct Comparison {
    /// This archive is the first.
    numbers: Vec<u16>,
    holdings: Vec<Holding>,
    asked: BTreeMap<(usize, u64), Ticket>,
}

struct Copying {
    source: u16,
    /// Where the source's log begins.
    first: u64,
    has_checkpoint: bool,
    target: End,
    /// Whether the comparison found this archive's log to be no beginning of that one.
    is_outvoted: bool,
    /// The index after which entries are to be asked for.
    cursor: u64,
    asked: Option<Ticket>,
    graft: Option<Graft>,
}

impl CatchUp {
    /// For a new incarnation of the same process. Unlike a restart, a pause is rarely a return to the past.
    pub(super) fn renew(&mut self, context: &Context) {
        let serve_at_ms = self.serve_at_ms.or(self.is_done.then(|| end_of_patience_ms(context)));
        *self = Self { serve_at_ms, ..Self::default() };
    }
}

fn end_of_patience_ms(context: &Context) -> u64 {
    context.now_ms + context.patience_ms(PATIENCE_MS)
}

impl Group {
    /// For a new process whose disk is known to be the last one's. It goes on as after a pause.
    pub(crate) fn serve_soon(&mut self, context: &Context) {
        self.catch_up.serve_at_ms = Some(end_of_patience_ms(context));
    }

    /// Whether it serves, or soon will though its peers stay silent.
    pub(crate) fn needs_no_peer(&self) -> bool {
        self.catch_up.is_done || self.catch_up.serve_at_ms.is_some()
    }

    pub(crate) fn welcome(&mut self) {
        self.catch_up.is_welcomed = true;
    }

    pub(crate) fn sources(&self) -> Option<Incarnations> {
        self.catch_up.sources.clone()
    }

    /// Whether the operator has let it go on without the archives that it cannot hear.
    fn is_vouched(&self, context: &Context) -> bool {
        context.shared.is_vouched || self.catch_up.is_welcomed
    }

    pub(super) fn advance_catch_up(&mut self, context: &mut Context) {
        let Some(Round { is_deciding, sources, mut step }) =
            self.catch_up.round.take().or_else(|| self.begin_round(context))
        else {
            return;
        };
        let has_succeeded = loop {
            let next = match &mut step {
                Step::Comparing(comparison) => self.compare(comparison),
                Step::Copying(copying) => self.copy(context, copying, is_deciding),
                Step::Fetching(source) => self
                    .fetcher
                    .outcome()
                    .map(|is_installed| Step::Failed((!is_installed).then_some(*source))),
                Step::Writing if self.is_durable(context) || self.is_serving(context.now_ms) => {
                    Poll::Ready(Step::Done)
                }
                Step::Writing => Poll::Pending,
                Step::Failed(source) => {
                    tracing::debug!(node = %context.shared.id, group = %context.group, ?source, end = self.end().map(|it| it.index()), "a round has failed");
                    self.catch_up.shunned = *source;
                    break false;
                }
                Step::Done => break true,
            };
            let Poll::Ready(next) = next else {
                self.catch_up.round = Some(Round { is_deciding, sources, step });
                return;
            };
            step = next;
        };
        self.catch_up.attempts += u64::from(is_deciding);
        if is_deciding && (has_succeeded || self.is_vouched(context)) && !context.shared.must_renew {
            (self.catch_up.is_done, self.catch_up.serve_at_ms) = (true, None);
            self.catch_up.sources = sources.filter(|_| has_succeeded);
        }
        self.catch_up.rest_until_ms = context.now_ms + REST_MS;
    }

    fn begin_round(&mut self, context: &mut Context) -> Option<Round> {
        let (now_ms, peers) = (context.now_ms, &context.shared.peers);
        let is_vouched = self.is_vouched(context);
        let may_decide = |heard: usize| heard == peers.count() || is_vouched;
        let (is_starting, heard) = (!self.catch_up.is_done, peers.holdings(now_ms, context.group));
        if now_ms < self.catch_up.rest_until_ms || self.is_beginning_anew() {
            return None;
        }
        let mut others: Vec<_> = heard.collect();
        if !(is_starting && may_decide(others.len())) {
            if !self.is_serving(now_ms) || !self.is_out_of_step(now_ms, &others) {
                return None;
            }
            let shunned = self.catch_up.shunned.take();
            others.retain(|(number, _)| Some(*number) != shunned);
        }
        others.retain(|(_, holding)| holding.is_signed(&self.keyring));
        let is_deciding = is_starting && may_decide(others.len());
        if !is_deciding && !self.is_serving(now_ms) {
            return Some(Round { is_deciding, sources: None, step: Step::Failed(None) });
        }
        // A running archive takes another's fence only to copy its log. It could no longer grant that fence itself.
        let needs =
            |holding: &Holding| is_deciding || holding.end().is_some_and(|it| it.generation > self.fence);
        let fences = others.iter().filter(|(_, holding)| needs(holding)).map(|(_, holding)| holding.fence);
        if let Some(fence) = fences.max_by_key(|it| it.generation).filter(|it| it.generation > self.fence) {
            self.set_fence(context, fence, None);
        }
        if !self.is_serving(now_ms) && !others.is_empty() && others.len() == context.shared.peers.count() {
            self.drop_damaged_tail(context, &others);
        }
        if self.grant.awaits_first_log && others.iter().any(|(_, it)| it.awaits_first_log) {
            // Only one archive has ever had a log, so nothing is archived. It cannot be copied without a checkpoint.
            for (_, holding) in others.iter_mut().filter(|(_, it)| it.end.is_some() && it.checkpoint == 0) {
                *holding = Holding { end: None, awaits_first_log: true, ..*holding };
            }
        }
        if self.end.is_none() && !self.note_why_empty(context, &others) {
            return None;
        }
        let peers = &context.shared.peers;
        let sources = (others.len() == peers.count()).then(|| peers.incarnations());
        let own = (context.shared.id.number, Holding { end: self.end, ..self.kept.holding() });
        let (numbers, holdings) = [own].into_iter().chain(others).unzip();
        Some(Round {
            is_deciding,
            sources,
            step: Step::Comparing(Comparison { numbers, holdings, asked: BTreeMap::new() }),
        })
    }

    /// Records whether this archive, which has no log, may have lost one. Returns whether a round may begin.
    ///
    /// An empty disk does not show whether it is new or was emptied. So no archive takes a group's first log until
    /// all have recorded that there was none before.
    fn note_why_empty(&mut self, context: &mut Context, others: &[(u16, Holding)]) -> bool {
        let (others, peers) = (others.iter().map(|(_, holding)| holding), context.shared.peers.count());
        if others.clone().any(|it| it.end.is_some()) {
            // An entry that this archive has lost may be on any one other, so it takes them all to be sure of it.
            let sure = others.filter(|it| it.awaits_first_log || it.end.is_some() && !it.is_unsure).count();
            self.set_unsure(context, sure < peers && !self.grant.awaits_first_log);
            return true;
        }
        if others.len() == peers && !self.grant.awaits_first_log {
            self.write_grant(context, Grant { awaits_first_log: true, is_unsure: false, ..self.grant });
        }
        self.is_vouched(context) || others.into_iter().all(|it| it.awaits_first_log)
    }

    /// Whether the log still lacks what another archive had at the last look, or another has long stood still behind it.
    fn is_out_of_step(&mut self, now_ms: u64, others: &[(u16, Holding)]) -> bool {
        let (own, fence, state) = (self.end(), self.fence, &mut self.catch_up);
        let ends =
            others.iter().filter_map(|(_, holding)| holding.end()).filter(|end| end.generation >= fence);
        let lacks = |end: &End| own.is_none_or(|own| own != *end && own.rank() <= end.rank());
        let is_behind =
            mem::replace(&mut state.ahead, ends.clone().max_by_key(End::rank)).is_some_and(|it| lacks(&it));
        let laggard = ends.filter(|end| Some(*end) != own).min_by_key(End::rank);
        if mem::replace(&mut state.laggard, laggard) != laggard || laggard.is_none() {
            state.suspect_at_ms = now_ms + LAG_MS;
        }
        let is_due = is_behind || state.is_forked || now_ms >= state.suspect_at_ms;
        if is_due {
            state.suspect_at_ms = now_ms + LAG_MS;
        }
        state.is_forked &= laggard.is_some();
        state.rest_until_ms = now_ms + REST_MS;
        is_due
    }

    /// Cuts the log back to before a hole that no other archive reaches. What follows it was never archived, and a
    /// recovery that chose this log could never fetch it.
    fn drop_damaged_tail(&mut self, context: &mut Context, others: &[(u16, Holding)]) {
        let Some(longest) = others.iter().filter_map(|(_, it)| it.end).max_by_key(|it| it.end.rank()) else {
            return;
        };
        let Some(hole) = self.kept.holes().find(|hole| longest.end.rank() < hole.up_to.rank()) else {
            return;
        };
        // A hole that begins the log has no signed end before it. The other archive can fill it up to its own.
        let theirs = Some(longest).filter(|it| it.end.generation == hole.up_to.generation);
        if let Some(end) = self.kept.log.signed_end_before(hole.after).or(theirs)
            && end.end.index() >= self.kept.floor()
            && self.end == self.kept.log.end
        {
            self.append(context, Run { after: end.end, entries: Vec::new(), end });
        }
    }

    fn compare(&mut self, comparison: &mut Comparison) -> Poll<Step> {
        let Comparison { numbers, holdings, asked } = comparison;
        let mut found = BTreeMap::new();
        for (&question, &ticket) in &*asked {
            let Some(end) = ready!(self.queries.end(ticket)) else {
                return Poll::Ready(Step::Failed(Some(numbers[question.0])));
            };
            found.insert(question, end);
        }
        let choice = choose(holdings, |place, index| found.get(&(place, index)).copied());
        if !matches!(choice, Choice::Ask(_)) {
            self.catch_up.is_forked = choice == Choice::Forked;
        }
        Poll::Ready(match choice {
            Choice::Ask(questions) => {
                for (place, index) in questions {
                    asked.insert((place, index), self.queries.ask_end(numbers[place], index));
                }
                return Poll::Pending;
            }
            Choice::Forked => Step::Failed(None),
            Choice::Take(place) if holdings[place].end() != holdings[0].end() => {
                let (source, first) = (numbers[place], holdings[place].first);
                let target = holdings[place].end().expect("only a log is chosen");
                let cursor = self.end().map_or(0, |own| own.index().min(target.index()));
                let theirs = found.get(&(place, cursor)).copied().unwrap_or(target);
                let is_outvoted =
                    holdings[0].end().is_some_and(|own| own != theirs) && holdings[0].end == self.end;
                Step::Copying(Box::new(Copying {
                    source,
                    first,
                    has_checkpoint: holdings[place].checkpoint > 0,
                    target,
                    is_outvoted,
                    cursor,
                    asked: None,
                    graft: None,
                }))
            }
            Choice::Take(_) | Choice::Nothing => Step::Writing,
        })
    }

    fn copy(&mut self, context: &mut Context, copying: &mut Copying, is_deciding: bool) -> Poll<Step> {
        let Copying { source, first, target, is_outvoted, .. } = *copying;
        let is_serving = self.is_serving(context.now_ms);
        loop {
            if is_serving && target.generation < self.fence {
                // The log that it showed to the recovery must not change. Only the new generation may add to it.
                return Poll::Ready(if is_deciding {
                    self.stop_serving(context)
                } else {
                    Step::Failed(None)
                });
            }
            let Some(own) = self.end().filter(|_| copying.cursor >= first) else {
                // It would offer nothing, and waiting for that would only delay the call for the operator.
                if !copying.has_checkpoint {
                    return Poll::Ready(Step::Failed(Some(source)));
                }
                let has_begun = self.copy_checkpoint(
                    context,
                    source,
                    Purpose::Copy { generation: target.generation, is_outvoted },
                );
                return Poll::Ready(if has_begun { Step::Fetching(source) } else { Step::Failed(None) });
            };
            if let Some(graft) = &mut copying.graft {
                let fit = ready!(self.poll_graft(graft));
                let run = copying.graft.take().expect("it was just polled").run;
                let (floor, may_cut) =
                    (first.max(self.kept.floor()), !is_serving || target.generation > own.generation);
                copying.cursor = match fit {
                    Fit::Outdated => return Poll::Ready(Step::Failed(None)),
                    Fit::Branches | Fit::Apart if !may_cut && is_outvoted => {
                        return Poll::Ready(self.stop_serving(context));
                    }
                    Fit::Branches | Fit::Apart if !may_cut => return Poll::Ready(Step::Failed(Some(source))),
                    Fit::Held | Fit::Branches => run.end.end.index(),
                    Fit::Apart if copying.cursor > floor => floor,
                    Fit::Apart => 0,
                };
                match fit {
                    Fit::Branches => self.append(context, run),
                    Fit::Apart => continue,
                    _ => {}
                }
            } else {
                let wanted = Wanted { after: copying.cursor, up_to: target.index() };
                let ticket = *copying.asked.get_or_insert_with(|| self.queries.ask(source, wanted));
                let start = ready!(self.queries.end(ticket));
                if self.catch_up.is_done && !is_outvoted && own.rank() > target.rank() {
                    return Poll::Ready(Step::Done);
                } else if context.shared.journal.is_full() || start != Some(own) && !self.is_durable(context)
                {
                    return Poll::Pending;
                }
                copying.asked = None;
                let run = ready!(self.queries.take(ticket));
                let is_useful = |run: &Run| {
                    run.end.end.generation <= self.fence
                        && (!run.entries.is_empty() || wanted.after == wanted.up_to)
                };
                let Some(mut run) = run.filter(|run| is_useful(run)) else {
                    return Poll::Ready(Step::Failed(Some(source)));
                };
                let last = run.end.end.index();
                if !self.extend(context, &mut run) {
                    copying.graft = Some(self.begin_graft(context, own, *run));
                    continue;
                }
                copying.cursor = last;
            }
            if copying.cursor >= target.index() {
                return Poll::Ready(Step::Writing);
            }
        }
    }

    /// The log must change in a way that this incarnation's reports rule out. So another begins, as after a restart.
    fn stop_serving(&mut self, context: &mut Context) -> Step {
        tracing::warn!(node = %context.shared.id, group = %context.group, "the other archives have another log");
        (self.catch_up.is_done, self.catch_up.serve_at_ms, context.shared.must_renew) = (false, None, true);
        Step::Failed(None)
    }
}
