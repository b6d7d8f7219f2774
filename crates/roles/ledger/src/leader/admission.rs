//! How full the next block's own section is. A single that is acknowledged must fit in it, or it
//! would wait a second slot.

use std::{mem, ops::Add};

use hashbrown::HashSet;
use sb_protocol::{Bundle, BundleId, CheckedBundle, Load};

use super::Context;

#[derive(Clone, Copy, Default)]
struct Singles {
    count: usize,
    /// An ordinary single has one step. To fill a block with those takes more signatures than a leader checks.
    load: Load<1>,
    /// The same, where that step ordinarily has some data.
    load_with_data: Load<2>,
}

impl Singles {
    fn waiting(cx: &Context) -> Self {
        let weights = cx.core().live_single_weights(cx.start_ms(cx.slot()));
        Self {
            count: weights.clone().count(),
            load: weights.clone().collect(),
            load_with_data: weights.collect(),
        }
    }
}

impl Add for Singles {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            load: self.load + other.load,
            load_with_data: self.load_with_data + other.load_with_data,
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
    /// Whether the ledger's steps ordinarily have data.
    expects_data: bool,
}

impl Admission {
    pub(super) fn new(cx: &Context) -> Self {
        let expects_data = cx.settings.rulebook.gives_verdicts(cx.network, cx.group);
        Self { logged: Singles::waiting(cx), expects_data, ..Self::default() }
    }

    pub(super) fn fits(&self, cx: &Context, single: &Bundle) -> bool {
        let Singles { count, load, load_with_data } = self.logged + self.behind_cut + self.gathered;
        let (weight, bound) = (single.weight(), cx.core().max_own_weight());
        count < cx.settings.policy.block_size().singles as usize
            && if self.expects_data {
                load_with_data.has_room(weight, bound)
            } else {
                load.has_room(weight, bound)
            }
    }

    pub(super) fn has(&self, id: &BundleId) -> bool {
        self.ids.contains(id)
    }

    pub(super) fn take(&mut self, single: &CheckedBundle) {
        self.ids.insert(single.id);
        self.gathered.count += 1;
        self.gathered.load.insert(single.weight());
        self.gathered.load_with_data.insert(single.weight());
    }

    pub(super) fn flush(&mut self, is_cutting: bool) {
        let singles = if is_cutting { &mut self.behind_cut } else { &mut self.logged };
        *singles = *singles + mem::take(&mut self.gathered);
    }

    pub(super) fn was_cut(&mut self, cx: &Context) {
        self.ids.clear();
        self.logged = Singles::waiting(cx) + mem::take(&mut self.behind_cut);
    }
}
