//! A call to save, from its arrival to its acknowledgement: room, signatures, times, and the log.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

use sb_host::Point;
use sb_protocol::{BundleId, CheckedBundle, Refusal, SignedBundle, Status, format::since};
use sb_store::StoreError;

use super::{Awaited, Leadership, pulses::NextPulse};
use crate::{
    Admitted, Applicant, BUNDLE_LOG, Call, Checked, Command, Context, Holding, Leader, Response, RoleState,
    Rule, Sheet, SheetsFor, Trouble,
    history::room::Lack,
    overload::admission::{Gathered, Saving, Terms, gather_ms},
    time::expiry::{SavingLimits, TimeVerdict},
};

/// A group that must wait for its archives refuses transactions once it has for this long, and two round trips. It could
/// not acknowledge them, and each would add to the log that it must keep.
const MAX_UNARCHIVED_MS: u64 = 1000;
/// A call to save waits for the role for so long at most.
const MAX_HELD_MS: u64 = 1000;
/// It is refused if its check has not begun after this long, which is within its gateway's patience.
const MAX_UNCHECKED_MS: u64 = 1500;
/// The calls that wait are looked at this often.
const HELD_STEP_MS: u64 = 5;
/// An entry waits for up to this long for calls whose signatures are still being checked.
const LINGER_MS: u64 = 4;
/// Slow checks show a machine that is short of processors, where small entries would take what the checks need. So an
/// entry then waits for half of the time that they take, up to this.
const MAX_LINGER_MS: u64 = 50;

/// Why a batch of signatures is being checked.
pub(crate) enum Checking {
    ToSave(ToSave),
    ForRole(Call),
}

/// A call to save, whose bundles are being checked.
pub(crate) struct ToSave {
    call: Call,
    watch: bool,
    arrived_ms: u64,
    /// For each of its bundles.
    terms: Vec<Result<Terms, Refusal>>,
    /// The weight of those that are not refused.
    taken: usize,
}

/// A [`Request::Save`] that has not been looked at.
pub(super) struct Save {
    pub(super) call: Call,
    pub(super) arrived_ms: u64,
    pub(super) bundles: Vec<SignedBundle>,
    pub(super) watch: bool,
    pub(super) within_ms: Vec<u32>,
    pub(super) senders: Vec<Holding>,
}

impl Save {
    /// Whether it has no busy sender's bundle, as far as its gateway says.
    fn is_light(&self) -> bool {
        self.senders.iter().all(|sender| sender.is_light())
    }

    /// Whether it has waited too long, or all its singles have missed their last cut.
    fn is_overdue(&self, now_ms: u64, next_cut_ms: u64) -> bool {
        now_ms >= self.arrived_ms + MAX_UNCHECKED_MS
            || self.within_ms.iter().max().is_some_and(|&ms| next_cut_ms > self.arrived_ms + u64::from(ms))
    }
}

impl<L: Leader> Leadership<L> {
    /// Takes a call in now, or has it wait for its turn.
    pub(super) fn save(&mut self, cx: &mut Context<L>, save: Save) {
        let (gateway, is_urgent) = (save.call.from.number, cx.saves_singles() || save.is_light());
        if self.held[usize::from(is_urgent)].is_empty() && self.has_turn(cx, &save, is_urgent) {
            self.take_in(cx, save, is_urgent, None);
        } else if self.held_space.has_room(gateway, gateway.into(), 1) {
            let weight = save.bundles.iter().map(|signed| signed.bundle.weight()).sum();
            self.held_space.take(gateway, gateway.into(), weight);
            self.held[usize::from(is_urgent)].push_back((save, weight));
        } else {
            self.take_in(cx, save, is_urgent, Some(Rule::Space));
        }
    }

    /// Whether the call would be checked soon. A busy sender's also waits while the role has more urgent work.
    fn has_turn(&self, cx: &mut Context<L>, save: &Save, is_urgent: bool) -> bool {
        cx.resources.checkers.of(is_urgent).has_room()
            && (is_urgent
                || self.role.is_ready_for_more()
                || cx.host.uptime_ms() >= save.arrived_ms + MAX_HELD_MS)
    }

    /// Returns when to be called again.
    pub(super) fn take_in_held(&mut self, cx: &mut Context<L>) -> u64 {
        let now_ms = cx.host.uptime_ms();
        for is_urgent in [true, false] {
            while let Some((save, _)) = self.held[usize::from(is_urgent)].front() {
                let has_turn = self.has_turn(cx, save, is_urgent);
                if !has_turn && !save.is_overdue(now_ms, cx.next_cut_ms()) {
                    break;
                }
                let (save, weight) = self.held[usize::from(is_urgent)].pop_front().expect("just seen");
                self.held_space.give_back(save.call.from.number.into(), weight);
                self.take_in(cx, save, is_urgent, (!has_turn).then_some(Rule::Delay));
            }
        }
        if self.held.iter().all(VecDeque::is_empty) { u64::MAX } else { now_ms + HELD_STEP_MS }
    }

    /// Refuses what there is no room for, before any work is spent on it, and has the rest checked.
    /// By the rule that it is `refused_by`, there is room for nothing new.
    fn take_in(&mut self, cx: &mut Context<L>, save: Save, is_urgent: bool, refused_by: Option<Rule>) {
        let Save { call, arrived_ms, mut bundles, watch, within_ms, senders } = save;
        let (now_ms, gateway) = (cx.host.uptime_ms(), call.from.number);
        // A check will take about as long as those that are under way, and may so miss the next cut.
        let misses_cut = now_ms + cx.resources.checkers.of(is_urgent).delay_ms(cx.host) > cx.next_cut_ms();
        let next_cut_ms = cx.next_cut_ms() + if misses_cut { cx.network.slot_ms } else { 0 };
        let is_overdue = |it: &NextPulse| now_ms >= it.since_ms + MAX_UNARCHIVED_MS + 4 * cx.network.delay_ms;
        let waits_for_archives = L::waits_for_archives(cx.settings);
        if waits_for_archives && self.next_pulse.as_ref().is_some_and(is_overdue) {
            // Archives that answer and fall behind are an overload. Otherwise no client can help by sending less.
            if !cx.replica.hears_counted_archives() && cx.host.format() >= since::WAITING_SAID {
                return cx.answer_at_once(call, Response::Trouble(Trouble::Waiting));
            }
            cx.host.reach(Point::Overloaded);
            return cx.answer_at_once(call, Response::Saved(vec![Err(Rule::Delay.refusal()); bundles.len()]));
        }
        let lacks_room = self.lack_of_room.is_some_and(|it| it == Lack::OfReplicas || waits_for_archives);
        let is_full =
            lacks_room || cx.replica.is_congested() || !self.saving.has_room(gateway, gateway.into(), 1);
        let refused_by = is_full.then_some(Rule::Space).or(refused_by);
        let (mut terms, mut taken) = (Vec::with_capacity(bundles.len()), 0);
        // In this short loop the processor waits for the memory of many at once.
        let mut known = Vec::from_iter(bundles.iter().map(|it| self.copies.passed(it))).into_iter();
        bundles.retain(|SignedBundle { bundle, signatures, .. }| {
            let within_ms = within_ms.get(terms.len());
            let last_cut_ms = within_ms.map_or(u64::MAX, |&ms| arrived_ms + u64::from(ms));
            let (sender, saving) = (senders.get(terms.len()).copied(), self.saving.held() + taken);
            let known = known.next().flatten();
            let room = if !is_full && known.as_ref().is_some_and(|it| cx.core().pending(&it.id).is_some()) {
                Ok(())
            } else if let Some(rule) = refused_by.or_else(|| {
                let is_late =
                    next_cut_ms > last_cut_ms || self.copies.is_late(bundle, signatures, arrived_ms);
                is_late.then_some(Rule::Delay)
            }) {
                if within_ms.is_some() && now_ms > arrived_ms {
                    self.copies.note_late(bundle, signatures, now_ms);
                }
                Err(self.overloaded_by.refuse(rule))
            } else {
                // What the role lacks comes free only with a slot.
                self.role.find_room(cx, Applicant { bundle, sender, saving }).map_err(|rule| {
                    self.overloaded_by.add(rule, 1);
                    Refusal::Overloaded { retry_after_ms: cx.network.slot_ms }
                })
            };
            let needs_check = room.is_ok() && known.is_none();
            taken += if room.is_ok() { bundle.weight() } else { 0 };
            terms.push(room.map(|()| Terms { last_cut_ms, sender, known }));
            needs_check
        });
        if terms.iter().any(Result::is_err) {
            cx.host.reach(Point::Overloaded);
        }
        if terms.iter().all(Result::is_err) {
            let refusals = terms.into_iter().filter_map(Result::err);
            return cx.answer(call, Response::Saved(refusals.map(Err).collect()));
        }
        self.saving.take(gateway, gateway.into(), taken);
        let purpose = Checking::ToSave(ToSave { call, watch, arrived_ms, terms, taken });
        if bundles.is_empty() {
            self.checked(cx, purpose, Checked::default());
        } else {
            cx.check_for(purpose, bundles, is_urgent);
        }
    }

    pub(crate) fn checked(&mut self, cx: &mut Context<L>, purpose: Checking, checked: Checked) {
        // Another processor has made them.
        CheckedBundle::warm(checked.verdicts.iter().flatten().map(|it| &**it));
        let ToSave { call, watch, arrived_ms, terms, taken } = match purpose {
            Checking::ToSave(to_save) => to_save,
            Checking::ForRole(call) => return self.role.checked(cx, call, checked),
        };
        let Checked { verdicts, sheets } = checked;
        cx.statuses().warm(verdicts.iter().flatten().map(|it| &it.id));
        self.gathered.sheets.extend(sheets.iter().cloned());
        self.gathered.bundles.reserve(verdicts.len());
        let mut row_of = Sheet::finder(&sheets);
        let limits @ SavingLimits { next_cut_ms, .. } = cx.saving_limits();
        let (mut checked, checked_ms) = (verdicts.into_iter(), cx.host.uptime_ms());
        let mut unfit = BTreeMap::new();
        let mut judge = |terms: Result<Terms, Refusal>| {
            let terms = terms?;
            let last_cut_ms = terms.last_cut_after_check_ms(arrived_ms..checked_ms, cx.network.slot_ms);
            let Terms { sender, known, .. } = terms;
            let bundle =
                known.map_or_else(|| checked.next().expect("a verdict for each that was checked"), Ok)?;
            let row = row_of(&bundle);
            self.copies.note_passed(&bundle, arrived_ms, checked_ms);
            if !cx.is_home(&bundle.id) {
                // The gateway has yet to hear of a new builder group, or that is only announced.
                return Err(Rule::Delay.refusal());
            }
            let is_late = next_cut_ms > last_cut_ms
                || self.copies.is_late(&bundle.bundle, &bundle.signatures, arrived_ms);
            match (cx.judge_by_time(&limits, &bundle.id, is_late), bundle.bundle.check_new(cx.network)) {
                (TimeVerdict::Refuse(refusal), _) => return Err(refusal),
                (TimeVerdict::Expired, _) => return Ok(bundle.id),
                // It is left out like one that has expired, since an earlier copy may be from before the rule that it breaks.
                (_, Err(refusal)) => {
                    unfit.insert(bundle.id, refusal);
                    return Ok(bundle.id);
                }
                (TimeVerdict::TooLate, Ok(())) => {
                    if is_late {
                        self.copies.note_late(&bundle.bundle, &bundle.signatures, checked_ms);
                    }
                    return Err(self.overloaded_by.refuse(Rule::Delay));
                }
                (TimeVerdict::Save, Ok(())) => {}
            }
            self.role.admit(cx, &bundle, row).inspect_err(|refusal| {
                self.overloaded_by.add(Rule::Space, matches!(refusal, Refusal::Overloaded { .. }).into());
            })?;
            cx.resources.failures.admit(cx.rollback.unheard(), &bundle);
            let id = bundle.id;
            self.gathered.weight += bundle.weight();
            self.gathered.bundles.push(Admitted { bundle, sender });
            Ok(id)
        };
        let verdicts = terms.into_iter().map(&mut judge).collect();
        if !self.gathered.bundles.is_empty() {
            cx.note_saving();
        }
        self.gathered.by_ms.get_or_insert(next_cut_ms);
        self.gathered.calls.push(Saving { call, watch, taken, verdicts, unfit });
        if self.gathered.is_full() {
            self.flush(cx);
        }
    }

    pub(super) fn flush_when_due(&mut self, cx: &mut Context<L>) -> u64 {
        if self.gathered.calls.is_empty() && !self.role.has_gathered() {
            return u64::MAX;
        }
        let gap_ms = if cx.saves_singles() {
            // What must still cross the network before it is due has to start that much earlier.
            gather_ms(cx.network, self.role.until_due_ms(cx).saturating_sub(3 * cx.network.delay_ms))
        } else {
            // It is less than a beat, so that an entry that was late does not make later ones late.
            cx.network.builder_beat_ms() / 2
        };
        // The calls of one beat come together, and their checks end one after the other.
        let since_ms = *self.gathered.since_ms.get_or_insert(cx.host.uptime_ms());
        let linger_ms = if cx.resources.checkers.are_busy() { LINGER_MS.min(gap_ms) } else { 0 };
        let check_ms = cx.resources.checkers.of(true).delay_ms(cx.host);
        let linger_ms = linger_ms.max((check_ms / 2).min(MAX_LINGER_MS));
        // Each caller comes to this ledger at another moment of its sweep.
        let linger_ms =
            linger_ms.max(if cx.saves_singles() { cx.network.sweep_ms().min(gap_ms / 4) } else { 0 });
        let linger_ms = linger_ms.max(self.decisions.worth_waiting_ms(since_ms).min(gap_ms));
        let due_ms = (self.flushed_ms + gap_ms).max(since_ms + linger_ms);
        let due_ms = due_ms.min(self.gathered.by_ms.unwrap_or(u64::MAX));
        if cx.host.uptime_ms() < due_ms {
            return due_ms;
        }
        self.flush(cx);
        u64::MAX
    }

    /// A ledger has just logged a builder's decision. The singles that have gathered go with it, since a commit's messages
    /// and fsyncs cost more than a hundred singles. Just then they hold up no vote, and meet the fewest holds.
    pub(super) fn share_decisions_write(&mut self, cx: &mut Context<L>) {
        if cx.round_ms() > 0 {
            self.decisions.note(cx.host.uptime_ms(), cx.round_ms());
            if !self.gathered.calls.is_empty() {
                self.flush(cx);
            }
        }
    }

    pub(super) fn flush(&mut self, cx: &mut Context<L>) {
        self.flushed_ms = cx.host.uptime_ms();
        let Gathered { mut bundles, calls, mut sheets, .. } = mem::take(&mut self.gathered);
        if !calls.is_empty() {
            // The time may have stepped back since the check. What is left out is refused in `acknowledge`.
            let latest_expiry_s = cx.latest_expiry_s_at(cx.time_at(self.flushed_ms));
            bundles.retain(|it| u64::from(it.bundle.id.expiry_s()) <= latest_expiry_s);
            let checked = Vec::from_iter(bundles.iter().map(|it| it.bundle.clone()));
            sheets = Sheet::covering(&checked, &sheets);
            let verified = cx.saves_singles().then(|| self.second_checks.take(&checked, self.flushed_ms));
            let save = Command::Sheets(sheets.clone(), SheetsFor::Save { verified: verified.unwrap_or(0) });
            let proposal_id = cx.propose_bundles(save);
            self.awaited.extend(proposal_id.map(|proposal_id| (proposal_id, Awaited::Save(calls))));
        }
        // After the entry, so that whatever has expired by its time has by the role's too.
        self.role.flush(cx, &bundles, &sheets);
    }

    /// Answers a call to save, whose entry has been applied. A bundle that is unknown even now was
    /// left out for its expiry or as unfit, and one that is pruned may never have been saved.
    /// The entry's `outcomes` that are this call's come first, and are taken off.
    pub(super) fn acknowledge(
        &mut self,
        cx: &mut Context<L>,
        Saving { call, watch, taken, verdicts, unfit }: Saving,
        outcomes: &mut &[(BundleId, Status)],
    ) {
        self.saving.give_back(call.from.number.into(), taken);
        let (ids, limits) = (verdicts.iter().flatten().copied().collect(), cx.expiry_limits());
        let doubted: BTreeSet<_> = verdicts.iter().flatten().copied().filter(|id| cx.doubts(id)).collect();
        // Rule 17: an expired single may have landed in a past that is lost. A builder group's answer waits out the doubt.
        let may_have_forgotten = cx.may_have_gone_back() && cx.saves_singles();
        // One that goes on without some ledger has the gateway ask again instead, which is answered once the doubt is over.
        let has_unheard = cx.rollback.unheard().is_some();
        let withheld =
            BTreeSet::from_iter(verdicts.iter().flatten().copied().filter(|id| cx.withholds_failure_of(id)));
        let closes_ledger = cx.network.departures.under_way().next().is_some();
        let mut own = outcomes.iter().peekable();
        let ran = Vec::from_iter(verdicts.iter().map(|it| own.next_if(|(id, _)| *it == Ok(*id)).is_some()));
        self.tell(cx, (call, None), (ids, outcomes), watch, move |statuses| {
            // The rest of the call must not wait for the history store, so the gateway asks again for such an id.
            let unless_moved =
                |read| if let Err(StoreError::Moved) = read { Ok(None) } else { read.map(Some) };
            let mut statuses = statuses.map(unless_moved).collect::<Result<Vec<_>, _>>()?.into_iter();
            let results =
                verdicts.iter().cloned().map(|verdict| match (verdict?, statuses.next().flatten()) {
                    (id, None) => Ok((id, Status::Pruned)),
                    (id, Some(Status::Failed(_))) if withheld.contains(&id) => Ok((id, Status::Pruned)),
                    (id, Some(Status::Unknown)) if doubted.contains(&id) => Ok((id, Status::Unknown)),
                    (id, Some(Status::Unknown)) if unfit.contains_key(&id) => Err(unfit[&id].clone()),
                    (id, Some(status @ (Status::Unknown | Status::Never | Status::Pruned))) => {
                        match limits.refusal(&id, status) {
                            Refusal::Expired if has_unheard => Ok((id, Status::Pruned)),
                            Refusal::Expired if may_have_forgotten => Ok((id, Status::Unknown)),
                            // It may have been checked just before its ledger was closed. Sent again, it is told so.
                            crate::CLOCKS_DISAGREE if closes_ledger && !limits.has_passed(&id, status) => {
                                Err(Rule::Delay.refusal())
                            }
                            refusal => Err(refusal),
                        }
                    }
                    (id, Some(status)) => {
                        tracing::debug!(target: BUNDLE_LOG, %id, ?status, "saved");
                        Ok((id, status))
                    }
                });
            Ok(match results.collect() {
                verdicts if watch && ran.contains(&true) => {
                    Response::SavedAndRan { verdicts, ran: ran.clone() }
                }
                verdicts => Response::Saved(verdicts),
            })
        });
    }
}
