//! Verdicts on parts, for builders that cannot run them.
//!
//! The engine runs those parts on the node's thread, which must soon be back for its followers and its singles. So each
//! call, and each builder group's calls in one slot, get a bounded time. What does not fit is left untried.

use std::{collections::BTreeMap, mem};

use sb_group::{Call, PartVerdict, Request, Response};
use sb_host::Point;
use sb_protocol::{Base, BundleId, CheckedBundle, Name};

use super::{Context, ahead::Foresight, readers::patience_ms, staging::Staging};
use crate::engine::Engine;

/// The shares of a slot that one call may take, and all calls together.
const CALL_PERCENT: u64 = 15;
const SLOT_PERCENT: u64 = 50;
/// What a unit of weight is taken to cost until that has been measured. A call that mints a token weighs 2.
const FIRST_US_PER_WEIGHT: u64 = 40;
/// A call is given at least this weight.
const MIN_WEIGHT: usize = 256;

/// [`Engine::check`] or [`Engine::judge`].
type Trial = fn(&dyn Engine, &[&CheckedBundle]) -> Vec<PartVerdict>;

pub(super) struct Trials {
    /// The time and the weight of recent calls, of which each cut forgets half. A light call counts for little, since
    /// one endless loop can make it slow.
    recent_us: u64,
    recent_weight: u64,
    /// The time that each builder group has had since the last cut.
    spent_us: BTreeMap<Name, u64>,
    /// Their callers' allowances bound them.
    to_judge: Vec<ToJudge>,
}

/// As in [`Request::Judge`] or [`Request::JudgeAhead`].
struct ToJudge {
    call: Call,
    ids: Vec<BundleId>,
    /// Until this uptime it waits for its group's links to be settled.
    until_ms: u64,
    looks_ahead: bool,
}

impl Trials {
    pub(super) fn new() -> Self {
        Self {
            recent_us: FIRST_US_PER_WEIGHT * MIN_WEIGHT as u64,
            recent_weight: MIN_WEIGHT as u64,
            spent_us: BTreeMap::new(),
            to_judge: Vec::new(),
        }
    }

    pub(super) fn was_cut(&mut self) {
        self.spent_us.clear();
        if self.recent_weight > MIN_WEIGHT as u64 {
            (self.recent_us, self.recent_weight) = (self.recent_us.div_ceil(2), self.recent_weight / 2);
        }
    }

    /// Answers `call` with the verdicts on the parts that its group has staged as `ids`, one after the other.
    pub(super) fn check(
        &mut self,
        cx: &mut Context,
        staging: &Staging,
        call: Call,
        base: Base,
        ids: &[BundleId],
    ) {
        let verdicts = self.run(cx, staging, call.from.group, ids, |engine, parts| engine.check(parts));
        cx.answer(call, Response::Checked { base, verdicts });
        cx.reach_once_answered(Point::AfterRead);
    }

    /// Takes a call for the verdict on each part alone.
    pub(super) fn judge(&mut self, cx: &Context, call: Call, ids: Vec<BundleId>, is_patient: bool) {
        let until_ms = if is_patient { cx.host.uptime_ms() + patience_ms(cx) } else { 0 };
        self.to_judge.push(ToJudge { call, ids, until_ms, looks_ahead: false });
    }

    /// The same, with what the saved singles may change.
    pub(super) fn judge_ahead(&mut self, call: Call, ids: Vec<BundleId>) {
        self.to_judge.push(ToJudge { call, ids, until_ms: 0, looks_ahead: true });
    }

    /// Answers those calls that need wait no longer, and returns when to be called again.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        staging: &mut Staging,
        foresight: &mut Foresight,
    ) -> u64 {
        let mut wake_ms = u64::MAX;
        for asked in mem::take(&mut self.to_judge) {
            let is_patient = cx.host.uptime_ms() < asked.until_ms
                && cx.core().links_with_open_parts().any(|link| link.group == asked.call.from.group);
            if is_patient {
                wake_ms = wake_ms.min(asked.until_ms);
            }
            // A follower can repeat a verdict only on a part that the log has given it.
            if staging.hurry(cx, &asked.ids) || is_patient || asked.looks_ahead && cx.core().is_own_open() {
                self.to_judge.push(asked);
            } else {
                self.answer(cx, staging, foresight, asked);
            }
        }
        wake_ms
    }

    fn answer(&mut self, cx: &mut Context, staging: &Staging, foresight: &mut Foresight, asked: ToJudge) {
        let (ToJudge { call, ids, looks_ahead, .. }, group) = (&asked, asked.call.from.group);
        let verdicts = self.run(cx, staging, group, ids, |engine, parts| engine.judge(parts));
        cross_check(cx, &asked, &verdicts);
        if !looks_ahead {
            return cx.answer(*call, Response::Judged(verdicts));
        }
        let (chain, as_of) = (cx.core(), cx.core().as_of());
        let ahead = foresight.ahead(chain);
        let may_be_helped = |id| {
            chain.singles_waiting() > 0
                && chain.staged(group, id).is_none_or(|part| chain.engine().may_be_helped(part, ahead))
        };
        let may_be_helped = ids.iter().map(may_be_helped).collect();
        cx.answer(*call, Response::JudgedAhead { as_of, verdicts, may_be_helped });
    }

    fn run(
        &mut self,
        cx: &Context,
        staging: &Staging,
        group: Name,
        ids: &[BundleId],
        trial: Trial,
    ) -> Vec<PartVerdict> {
        let (chain, max_weight) = (cx.core(), self.max_weight(cx, group));
        let (mut places, mut parts, mut weight) = (Vec::new(), Vec::new(), 0);
        for (place, id) in ids.iter().enumerate() {
            // A part that is held, from a link that is not yet settled, would stand in its own way.
            let Some(bundle) = staging.find(chain, group, id).filter(|_| !chain.is_held(id) && cx.is_new(id))
            else {
                continue;
            };
            let with_it = weight + bundle.bundle.weight_on(cx.group);
            if with_it > max_weight {
                break;
            }
            weight = with_it;
            places.push(place);
            parts.push(&**bundle);
        }
        let mut verdicts = vec![PartVerdict::Untried; ids.len()];
        if !parts.is_empty() {
            let began_ms = cx.host.uptime_ms();
            let given = trial(chain.engine(), &parts);
            assert_eq!(given.len(), parts.len(), "the engine answers for each part");
            places.into_iter().zip(given).for_each(|(place, verdict)| verdicts[place] = verdict);
            // The clock shows whole milliseconds, and no call may be free.
            let took_us = (cx.host.uptime_ms() - began_ms + 1) * 1000;
            *self.spent_us.entry(group).or_default() += took_us;
            if 2 * weight >= MIN_WEIGHT {
                self.recent_us += took_us;
                self.recent_weight += weight as u64;
            }
        }
        verdicts
    }

    /// The most weight to run for the next call of `group`.
    fn max_weight(&self, cx: &Context, group: Name) -> usize {
        let percent_us = cx.network.slot_ms.min(1000) * 10;
        let share_us = SLOT_PERCENT * percent_us / cx.network.builders.len() as u64;
        match share_us.checked_sub(self.spent_us.get(&group).copied().unwrap_or(0)) {
            None => 0,
            Some(left_us) => {
                let weight = left_us.min(CALL_PERCENT * percent_us) * self.recent_weight / self.recent_us;
                (weight as usize).max(MIN_WEIGHT).min(cx.core().engine().max_weight())
            }
        }
    }
}

/// A bundle may fail on any verdict but *yes*. A follower tries all the same parts, since they share their fuel.
fn cross_check(cx: &mut Context, asked: &ToJudge, verdicts: &[PartVerdict]) {
    let tried = asked.ids.iter().zip(verdicts).filter(|(_, verdict)| **verdict != PartVerdict::Untried);
    let (tried, found): (Vec<BundleId>, Vec<PartVerdict>) = tried.unzip();
    if found.iter().any(|verdict| *verdict != PartVerdict::Yes) {
        let (judge, ids) = (|ids| Request::Judge { ids, patient: false }, asked.ids.clone());
        let retry = if asked.looks_ahead { Request::JudgeAhead { ids } } else { judge(ids) };
        cx.cross_check(asked.call, judge(tried), &Response::Judged(found), Some(retry));
    }
}
