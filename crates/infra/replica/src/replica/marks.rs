//! The marks that a replica gives its group's witnesses, and takes from them.

use sb_host::Host;

use super::Replica;
use crate::{Machine, Mark};

impl<M: Machine> Replica<M> {
    /// The mark of what is both applied and archived. No recovery takes that back.
    pub fn told_mark(&self) -> Option<Mark> {
        let archived = self.consensus.tellable_index();
        if archived < self.applied_index() { self.consensus.mark_at(archived) } else { self.applied_mark() }
    }

    /// How far this replica has applied the log, which covers all that it can tell anyone.
    pub fn applied_mark(&self) -> Option<Mark> {
        let applied = self.applier.applied()?;
        let mark = applied.lineage.mark(applied.members.epoch)?;
        Some(Mark { fingerprint: applied.archival.tails.at(&mark), ..mark })
    }

    /// Whether `mark` is of the past that this replica has applied, or no longer counts. One that it has yet to
    /// [look up](Self::must_look_up) is presumed to be.
    pub fn accounts_for(&self, mark: &Mark) -> bool {
        let recalled = self.applier.recalled(mark.progress.position.index).unwrap_or_default();
        let is_contradicted = self.consensus.contradicts(mark) || recalled.contradicts(mark.fingerprint);
        self.applier.applied().is_some_and(|applied| {
            applied.lineage.accounts_for(mark, applied.members.epoch) && !is_contradicted
                || self.consensus.disowns(mark)
        })
    }

    /// Whether only its disk can tell if `mark` is of its past, and it has not read that yet.
    pub fn must_look_up(&self, mark: &Mark) -> bool {
        mark.fingerprint.is_known()
            && !self.consensus.fingerprint_at(mark).is_known()
            && self.applier.recalled(mark.progress.position.index).is_none()
            && self.accounts_for(mark)
            && !self.consensus.disowns(mark)
    }

    /// Whether what it must look up of `mark` is damaged on every node within reach.
    pub fn cannot_look_up(&self, mark: &Mark) -> bool {
        self.applier.cannot_recall(mark.progress.position.index)
    }

    /// Begins to read what it [must](Self::must_look_up) of `mark`. Repeat it until that is over.
    pub fn look_up(&mut self, host: &mut dyn Host, mark: &Mark) {
        self.applier.recall(host, mark.progress.position.index);
    }

    /// Whether its group still has all that it had when it made `mark`.
    pub fn has_kept(&self, mark: &Mark, now_ms: u64) -> bool {
        mark.progress.epoch == self.epoch()
            && (self.accounts_for(mark) || self.consensus.has_yet_to_commit(mark, now_ms))
    }

    /// Looks for a sign that its machine has gone on from a snapshot, and then lets witnesses tell the two pasts apart.
    /// Call it before anything else in a turn.
    pub fn renew_lead_after_sleep(&mut self, host: &mut dyn Host) {
        self.is_stirred |= self.has_started && self.consensus.renew_lead_after_sleep(host);
    }

    /// Whether its log goes as far as `index`.
    pub fn reaches(&self, index: u64) -> bool {
        self.consensus.log().last().index >= index
    }

    /// Whether its state shows all that its own log holds as committed.
    pub fn has_applied_its_log(&self) -> bool {
        self.applied_index() >= self.consensus.commit()
    }

    /// Whether it has started and has had no leader yet. Witnesses should be asked for marks meanwhile.
    pub fn wants_marks(&self) -> bool {
        self.has_started && self.consensus.wants_witnesses()
    }

    /// Whether it will believe its peers only once [`vouch`](Self::vouch) is called.
    pub fn awaits_witness(&self) -> bool {
        self.has_started && self.consensus.awaits_witness()
    }

    /// Whether it is a founder that has never taken part in its group.
    pub fn is_unused(&self) -> bool {
        self.consensus.is_unused()
    }

    /// See [`ReplicaConfig::is_added`](crate::ReplicaConfig::is_added).
    pub fn is_added(&self) -> bool {
        self.config.is_added
    }

    /// Whether its log shows that its group has had a leader.
    pub fn has_been_led(&self) -> bool {
        self.consensus.has_been_led()
    }

    /// Says that it has heard a witness whose mark cannot be from an old disk.
    pub fn vouch(&mut self, host: &mut dyn Host) {
        self.is_stirred = true;
        self.consensus.vouch(host);
    }

    /// Whether the marks that it keeps for others are the newest that its group has logged.
    pub fn is_current(&self, now_ms: u64) -> bool {
        (self.is_leading() && self.hears_majority())
            || (self.machine().is_some() && self.consensus.is_current(now_ms))
    }

    /// Takes a mark that the group really made. If the group has lost what it marks, it stops.
    pub fn hear_mark(&mut self, host: &mut dyn Host, mark: Mark) {
        self.is_stirred = true;
        if self.consensus.disowns(&mark) {
            return;
        }
        if self.wants_marks() {
            self.consensus.hear_witness(host, mark.progress);
        } else if !self.accounts_for(&mark)
            && let Some(barrier) = self.barrier()
            && let Some(tenure) = &mut self.tenure
        {
            tenure.suspect.get_or_insert((barrier, mark));
        }
    }
}
