//! How full the next block's own section is. A single that is acknowledged must fit in it, or it
//! would wait a second slot.

use std::{mem, ops::Add};

use hashbrown::HashSet;
use sb_protocol::{
    Bundle, BundleId, CheckedBundle, Load, Status,
    action::{SET_LIMIT, kind},
    format::since,
};

use super::{Context, nonces::Nonces};
use crate::LedgerCommand;

/// A cut that runs contracts should end within this much of its slot. Fuel bounds its work, but not the machine's speed.
const CUT_PERCENT: u64 = 50;
/// Slow cuts never limit a block to less weight than this. With so little, the cause is not the work.
const MIN_PACED_WEIGHT: usize = 2000;
/// An endless loop burns about so many times the fuel of a payment with the same weight.
const LOOP_FACTOR: usize = 4;
/// In a crowded block, one single in this many may wait for an earlier nonce.
const EARLY_ONE_IN: usize = 4;
/// However small the block, the first such single has a place. Its refusal would keep the next block crowded, and so on for good.
const LEAST_EARLY: usize = 2;

/// How much weight a ledger's cuts have shown that they can run in time.
#[derive(Default)]
struct Pace {
    limit: Option<usize>,
    was_slow: bool,
}

impl Pace {
    /// A cut of this `weight` has ended at `percent` of its slot. One slow cut may be a pause, and changes nothing.
    fn note_cut(&mut self, weight: usize, percent: u64) {
        let is_slow = percent > CUT_PERCENT;
        let would_fit = (weight * CUT_PERCENT as usize / percent.max(1) as usize).max(MIN_PACED_WEIGHT);
        self.limit = match (mem::replace(&mut self.was_slow, is_slow), is_slow) {
            (true, true) => Some(would_fit),
            (false, true) => self.limit,
            _ if 2 * percent < CUT_PERCENT => self.limit.and_then(|limit| limit.checked_mul(2)),
            _ => self.limit.map(|limit| limit.max(would_fit)),
        };
    }
}

#[derive(Clone, Copy, Default)]
struct Singles {
    count: usize,
    /// An ordinary single has one step. To fill a block with those takes more signatures than a leader checks.
    load: Load<1>,
    /// The same, where that step ordinarily has some data.
    load_with_data: Load<2>,
    /// The heavy ones of those whose signers can pay for gas. The others cost their senders nothing, and are not in their way.
    funded: Load<2>,
    /// The sum of [`reserved_for`].
    reserved: usize,
    /// How many of them [may move a ceiling](may_move_ceiling).
    ceiling_movers: usize,
}

impl Singles {
    fn waiting(cx: &Context) -> Self {
        let (count, load) = cx.core().early_singles();
        let early = Self { count, load, ..Self::default() };
        cx.core().live_singles(cx.start_ms(cx.slot())).fold(early, |sum, it| sum + Self::of(cx, it))
    }

    fn of(cx: &Context, single: &CheckedBundle) -> Self {
        let (weight, reserved) = (single.weight(), reserved_for(cx, &single.bundle));
        Self {
            count: 1,
            load: Load::from_iter([weight]),
            load_with_data: Load::from_iter([weight]),
            funded: Load::from_iter(is_heavy_and_funded(cx, &single.bundle, weight).then_some(weight)),
            reserved,
            ceiling_movers: may_move_ceiling(cx, &single.bundle).into(),
        }
    }
}

fn is_heavy_and_funded(cx: &Context, single: &Bundle, weight: usize) -> bool {
    Load::<2>::is_heavy(weight) && cx.core().engine().is_funded(single)
}

/// The time that a cut must keep for `single`, as the weight of payments that take as long.
fn reserved_for(cx: &Context, single: &Bundle) -> usize {
    single.weight() * if cx.core().engine().may_loop(single) { LOOP_FACTOR } else { 1 }
}

/// Whether `single` may lower a ceiling and put it back, in a format whose ledgers would not notice that. No single may then
/// run early beside it, since a part could fill the counter, and so make an early single fail on replay.
fn may_move_ceiling(cx: &Context, single: &Bundle) -> bool {
    let is_built_in = || cx.network.ledger(cx.group).is_some_and(|it| kind::ALL.contains(&it.kind));
    cx.format() < since::EARLY_CEILINGS
        && cx.core().engine().has_early_singles()
        && (single.steps.iter().any(|step| step.action == SET_LIMIT) || !is_built_in())
}

impl Add for Singles {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            load: self.load + other.load,
            load_with_data: self.load_with_data + other.load_with_data,
            funded: self.funded + other.funded,
            reserved: self.reserved + other.reserved,
            ceiling_movers: self.ceiling_movers + other.ceiling_movers,
        }
    }
}

/// The singles that have been taken in, by where they are.
#[derive(Default)]
pub(super) struct Admission {
    /// In the log, ahead of any cut that is on its way.
    logged: Singles,
    /// In the log behind such a cut, and so for the block after it.
    behind_cut: Singles,
    /// Not yet in the log.
    gathered: Singles,
    /// Of those taken in since the last cut, which the chain may not know yet.
    ids: HashSet<BundleId>,
    /// If so, its steps ordinarily have data, and may take long.
    runs_contracts: bool,
    pace: Pace,
    /// Only while blocks are crowded.
    nonces: Option<Nonces>,
}

impl Admission {
    pub(super) fn new(cx: &Context) -> Self {
        let runs_contracts = cx.settings.rulebook.gives_verdicts(cx.network, cx.group);
        Self { logged: Singles::waiting(cx), runs_contracts, ..Self::default() }
    }

    pub(super) fn fits(&self, cx: &Context, single: &Bundle) -> bool {
        let Singles { count, load, load_with_data, funded, reserved, .. } =
            self.logged + self.behind_cut + self.gathered;
        let (weight, bound) = (single.weight(), cx.core().max_own_weight());
        count < cx.settings.policy.block_size().singles as usize
            && self.pace.limit.is_none_or(|limit| load.total() + weight <= limit)
            && if self.runs_contracts {
                let rivals = if is_heavy_and_funded(cx, single, weight) { funded } else { load_with_data };
                !rivals.is_too_heavy(weight, bound) && reserved + reserved_for(cx, single) <= bound
            } else {
                load.has_room(weight, bound)
            }
    }

    /// Whether the block has room for this nonce. If so, it counts as taken in.
    pub(super) fn takes_turn(&mut self, cx: &Context, single: &CheckedBundle) -> bool {
        let turn = self.nonces.as_ref().and_then(|_| cx.core().engine().turn_of(single));
        turn.is_none_or(|turn| {
            let max_early =
                self.max_transfers(cx) * single.weight() / reserved_for(cx, &single.bundle) / EARLY_ONE_IN;
            self.nonces.get_or_insert_default().take(turn, max_early.max(LEAST_EARLY))
        })
    }

    /// How many raw transfers a block holds. Each weighs 2.
    fn max_transfers(&self, cx: &Context) -> usize {
        let weight = cx.core().max_own_weight().min(self.pace.limit.unwrap_or(usize::MAX));
        (weight / 2).min(cx.settings.policy.block_size().singles as usize)
    }

    pub(super) fn has(&self, id: &BundleId) -> bool {
        self.ids.contains(id)
    }

    pub(super) fn take(&mut self, cx: &mut Context, single: &CheckedBundle) {
        let taken = Singles::of(cx, single);
        let may_run_early = self.allows_early_singles() || cx.core().max_early_singles() > 0;
        if taken.ceiling_movers > 0 && self.gathered.ceiling_movers == 0 && may_run_early {
            cx.propose(LedgerCommand::AllowEarly { max_singles: 0 });
        }
        self.ids.insert(single.id);
        self.gathered = self.gathered + taken;
    }

    /// Whether it is safe for all the singles that have been taken in to run early.
    pub(super) fn allows_early_singles(&self) -> bool {
        (self.logged + self.behind_cut + self.gathered).ceiling_movers == 0
    }

    /// The chain knows these now. Where singles run early, that keeps the set small enough for the processor's cache.
    pub(super) fn finished(&mut self, outcomes: &[(BundleId, Status)]) {
        if !self.ids.is_empty() {
            outcomes.iter().for_each(|(id, _)| _ = self.ids.remove(id));
        }
    }

    pub(super) fn flush(&mut self, is_cutting: bool) {
        let singles = if is_cutting { &mut self.behind_cut } else { &mut self.logged };
        *singles = *singles + mem::take(&mut self.gathered);
    }

    /// The cut is applied, but will be finished by another entry. What was logged behind the first is ahead of that one.
    pub(super) fn was_deferred(&mut self) {
        self.logged = self.logged + mem::take(&mut self.behind_cut);
    }

    pub(super) fn was_cut(&mut self, cx: &Context) {
        if let Some(base) = cx.core().base().filter(|_| self.runs_contracts) {
            let is_crowded = self.logged.load.total() / 2 >= self.max_transfers(cx) * 9 / 10
                || self.logged.reserved >= cx.core().max_own_weight() * 9 / 10
                || self.nonces.as_ref().is_some_and(|nonces| nonces.has_refused);
            self.nonces = is_crowded.then(Nonces::default);
            // A short slot's cut takes most of it to reach the followers.
            let percent = cx.since_ms(base.slot) * 100 / cx.network.slot_ms.max(1000);
            self.pace.note_cut(self.logged.load.total(), percent);
        }
        self.ids.clear();
        self.logged = Singles::waiting(cx) + mem::take(&mut self.behind_cut);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_second_slow_cut_limits_the_block_and_quick_ones_soon_lift_that() {
        let mut pace = Pace::default();
        let cuts = [
            (16_000, 300),
            (16_000, 10),
            (48_000, 200),
            (48_000, 200),
            (12_000, 40),
            (15_000, 10),
            (30_000, 20),
        ];
        let limits = cuts.map(|(weight, percent)| {
            pace.note_cut(weight, percent);
            pace.limit
        });
        assert_eq!(limits, [None, None, None, Some(12_000), Some(15_000), Some(30_000), Some(60_000)]);
    }
}
