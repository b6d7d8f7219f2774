//! A ledger's tail: the committed entries that its archives lack. Gateways keep it, and a recovery takes it back.

use sb_host::Host;
use serde::{Deserialize, Serialize};

use super::stream::Relation;
use crate::{
    Continuity, Entry, Payload, Position, RecoveryStep, Standing,
    archive::{Report, Run, SignedEnd},
    consensus::{Consensus, MAX_BACKLOG_BYTES},
};

/// Consecutive entries of a tail.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// There may be none.
    pub entries: Vec<Entry>,
    /// The end of the log with them. A replica that has restarted knows no hash from before its checkpoint, and then
    /// the end of a later stretch must bear these entries out.
    pub end: Option<SignedEnd>,
}

impl Stretch {
    /// Adds the `next` one, which begins anew unless it follows these entries or repeats some of them.
    pub fn extend(&mut self, next: Self) {
        let Some(joint) = next.entries.first().map(Entry::previous) else { return };
        self.entries
            .truncate(self.entries.iter().rposition(|it| it.position == joint).map_or(0, |it| it + 1));
        self.entries.extend(next.entries);
        self.end = next.end;
    }
}

/// A long tail is handed out only once its first entry has waited this long...
const LONG_TAIL_AFTER_MS: u64 = 400;
/// ...so that archives which are merely slow under load do not have a busy ledger send its log to every gateway too.
const LONG_TAIL_BYTES: u64 = 256 << 10;
/// A gateway soon asks each replica in turn. A follower leaves any longer stretch to a leader that has it.
const SHORT_STRETCH_BYTES: u64 = 16 << 10;
/// The log says how far it is archived whenever another group has been heard, and otherwise after this long.
const LOG_ARCHIVED_AFTER_MS: u64 = 3000;

impl Consensus {
    pub(super) fn has_tail(&self) -> bool {
        self.config.serves_unprotected
    }

    /// The index up to which the archives need the log no more, and nor do the gateways. After a restart with no
    /// archives, only the log itself can say where the tail begins.
    pub(in crate::consensus) fn dispensable_index(&self) -> u64 {
        if self.has_tail() {
            self.archived_index().min(self.archival.archived)
        } else {
            // A leader that counts archives provisionally tells its followers how far they have come only by its log.
            let archives = self.archives().filter(|_| self.continuity() == Continuity::Broken);
            let held = archives.and_then(|it| it.by_majority(|report| self.matched_index(report)));
            self.archived_index().max(held.unwrap_or(0).min(self.archival.archived))
        }
    }

    pub(super) fn log_start_of_tail(&mut self, host: &dyn Host) {
        let (archived, logged) = (self.archived_index(), self.archival.archived);
        let is_stale = |since_ms| host.uptime_ms() >= since_ms + LOG_ARCHIVED_AFTER_MS;
        if self.has_tail()
            && self.opening().is_some()
            && self.archiving.trail.passed_at_ms(logged).is_some_and(is_stale)
            && self.once_archived() < archived
        {
            self.append(&Payload::Heard { marks: Vec::new(), archived });
        }
    }

    /// The next entries on the way to the index `up_to`, for a gateway that has the tail up to the index `kept`.
    /// `None` if the gateway is to ask again, or ask another replica.
    pub(crate) fn stretch(&self, kept: u64, up_to: u64, now_ms: u64) -> Option<Stretch> {
        let key = &self.archives()?.key;
        let archived = self.archived_index().max(self.once_archived()).max(self.recovered_base());
        let after = archived.max(kept).min(up_to);
        let is_early = self.log().bytes_after(archived) > LONG_TAIL_BYTES
            && self.archiving.trail.passed_at_ms(archived).is_some_and(|it| now_ms < it + LONG_TAIL_AFTER_MS);
        if after < self.log().base().index || is_early {
            return None;
        }
        let mut bytes = 0;
        let entries = Vec::from_iter(self.log().after(after).cloned().take_while(|entry| {
            let has_room = bytes < self.config.message_bytes;
            bytes += entry.bytes();
            has_room && entry.position.index <= up_to
        }));
        if bytes > SHORT_STRETCH_BYTES && self.leader_has_log_after(after) {
            return None;
        }
        let last = after + entries.len() as u64;
        let end = self.end_at(last).filter(|end| end.lead != 0).map(|end| SignedEnd::new(end, key));
        (end.is_some() || last < up_to).then_some(Stretch { entries, end })
    }

    /// Whether another replica leads, and is sure to have the entries after `index`.
    fn leader_has_log_after(&self, index: u64) -> bool {
        let report = self.leader().and_then(|leader| self.peers.get(&leader)?.recent_report(self.turn_at_ms));
        report.is_some_and(|it| it.standing == Standing::Good && it.checkpoint <= index)
    }

    /// A recovered log may begin at a checkpoint that no entry yet calls archived. Most archives have shown it, though.
    fn recovered_base(&self) -> u64 {
        let base = self.log().base().index;
        let has_it =
            |it: &Report| matches!(self.relation(it.holding.end()), Relation::Within(index) if index >= base);
        let is_shown = self.recovery_step() == Some(&RecoveryStep::Archiving)
            && self.archives().is_some_and(|it| it.most(has_it));
        Position::FOUNDED.index.max(if is_shown { base } else { 0 })
    }

    /// The index after which its recovery can take more of a tail now.
    pub(crate) fn wanted_tail(&self) -> Option<u64> {
        let backlog_bytes = self.log().bytes_after(self.local.applied.min(self.durable_index()));
        (self.recovery_step()?.takes_tails() && backlog_bytes < MAX_BACKLOG_BYTES).then(|| self.commit())
    }

    /// Commits what `stretch` adds to the recovered log, and leaves in it what has yet to be borne out.
    /// Returns `false` if it had entries that this log cannot take.
    pub(crate) fn take_tail(&mut self, stretch: &mut Stretch) -> bool {
        let Some(end) = stretch.end else {
            let bytes: u64 = stretch.entries.iter().map(Entry::bytes).sum();
            let is_possible = bytes <= 2 * self.config.unarchived_log_bytes;
            stretch.entries.retain(|_| is_possible);
            return is_possible;
        };
        let (mut entries, after) = (std::mem::take(stretch).entries, self.archival.end);
        let is_wanted =
            self.recovery().is_some_and(|it| it.step.takes_tails() && end.end.generation < it.generation);
        if !is_wanted || !self.archives().is_some_and(|it| end.is_signed(&it.keyring)) {
            return false;
        }
        if end.end.position > after.position
            && (self.yield_to_later_generation(&entries, end) || self.yield_own_tail(&entries))
        {
            return false;
        }
        entries.retain(|entry| entry.position.index > after.index());
        let run = Run { after, entries, end };
        if run.entries.is_empty() {
            return true;
        }
        let follows = run.ends().is_some();
        if follows {
            let later = &self.attempt().later;
            let sound = run.entries.iter().take_while(|it| !later.have_given_up(it.position)).count();
            self.take_as_committed(&run.entries[..sound]);
            if sound > 0 && self.recovery_step() == Some(&RecoveryStep::Ready) {
                self.set_step(RecoveryStep::Applying);
            }
        }
        follows
    }
}
