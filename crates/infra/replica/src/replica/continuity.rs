//! Which archives a replica trusts not to have been put back with its group.

use super::Replica;
use crate::{Continuity, Machine, archive::Incarnations};

impl<M: Machine> Replica<M> {
    /// Gives it the incarnations that its state names, or `None` until that is loaded. With `is_strict`, no other
    /// counts for what is archived.
    pub fn trust_archives(&mut self, named: Option<Incarnations>, is_strict: bool) {
        self.is_stirred |= self.consensus.trust_archives(named, is_strict) && self.has_started;
    }

    /// Has these `incarnations` count too, in place of the last that it was given, for as long as it leads.
    pub fn count_provisionally(&mut self, incarnations: Incarnations) {
        self.is_stirred |= self.consensus.count_provisionally(incarnations);
    }

    /// The log up to here is known to have been archived, so a past that its group has forgotten had it too.
    pub fn settled_index(&self) -> u64 {
        self.consensus.settled_index()
    }

    /// Whether a majority of the archives that count have answered lately.
    pub fn hears_counted_archives(&self) -> bool {
        self.consensus.hears_counted_archives()
    }

    /// Whether most of those that its state names still run.
    pub fn continuity(&self) -> Continuity {
        self.consensus.continuity()
    }

    /// Since when it has known that it was not put back at its last start or sleep.
    pub fn sure_since_ms(&self) -> Option<u64> {
        self.consensus.sure_since_ms()
    }

    /// The incarnations that have answered, and that its state does not name.
    pub fn restarted_archives(&self) -> Incarnations {
        self.consensus.restarted_archives()
    }

    /// Those of them that have caught up with a trusted majority, by that majority's word or by their own, and those
    /// that have only been paused while it led.
    pub fn rejoined_archives(&self) -> Incarnations {
        self.consensus.rejoined_archives()
    }

    /// How long ago it last knew every archive to be one that its state names, or the maximum if one is not.
    /// `None` if it trusts no majority, and so has no trust to lose.
    pub fn archives_untrusted_ms(&self) -> Option<u32> {
        self.consensus.archives_untrusted_ms()
    }

    /// Says whether it may start on the word of archives that have restarted.
    pub fn second_archives(&mut self, is_seconded: bool) {
        self.consensus.second_archives(is_seconded);
    }

    /// Whether it has been shown that its group had come further than its own log, or any archive's.
    pub fn may_have_gone_back_with_archives(&self) -> bool {
        self.consensus.may_have_gone_back_with_archives()
    }

    /// Whether its [continuity](Self::continuity) is unbroken by what the archives have said since it last slept. What
    /// they said before may be from a snapshot of its memory.
    pub fn is_surely_unbroken(&self) -> bool {
        self.consensus.is_surely_unbroken()
    }
}
