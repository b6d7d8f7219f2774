//! Whether a slot has many rounds, or one that is its whole link.
//!
//! The network file can change that at any moment, but a link keeps the mode in which it began. So the leader changes its
//! own only between links, in [`Rounds::follow_mode`]. Each ledger changes at a cut of its own, so this mode says nothing
//! about a ledger's block. Journal: journal/bugs/814-a-change-of-rounds.md.

use super::{super::World, Rounds, whole::Whole};
use crate::leader::Context;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Mode {
    /// A round may begin in each beat.
    #[default]
    Beats,
    /// One round begins with the slot.
    Whole,
}

impl Mode {
    /// That which the network file asks for.
    pub(super) fn wanted(cx: &Context) -> Self {
        if cx.round_ms() > 0 { Self::Beats } else { Self::Whole }
    }

    /// That in which a new leader begins. A link that it finds in the log keeps its own.
    pub(super) fn found(cx: &Context) -> Self {
        match (cx.core().unended(), cx.core().undecided()) {
            (Some(_), _) => Self::Beats,
            (None, Some(_)) => Self::Whole,
            (None, None) => Self::wanted(cx),
        }
    }
}

impl Rounds {
    /// Whether the round that is under way, or else the next, is its slot's whole link.
    pub(crate) fn is_whole(&self) -> bool {
        self.mode == Mode::Whole
    }

    /// Takes the mode that is wanted, once no round and no link is under way.
    pub(super) fn follow_mode(&mut self, World { cx, ledgers, .. }: &mut World) {
        let wanted = Mode::wanted(cx);
        if wanted == self.mode || !self.is_idle() || !cx.core().may_open() {
            return;
        }
        self.mode = wanted;
        self.questions.give_up_on_the_late(ledgers, u64::MAX);
        self.whole.cancel_passes(ledgers);
        // The present slot's blocks were cut in the old mode, and would refuse a whole link.
        self.whole = Whole::after(cx.slot());
        (self.rested, self.review_at_ms) = (None, 0);
        self.redraft(cx);
    }
}
