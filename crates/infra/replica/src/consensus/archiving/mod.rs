//! The replica's side of the [archives' protocol](crate::archive).

mod continuity;
mod later_generations;
mod orders;
mod pauses;
mod protection;
mod provisional;
mod recovery;
mod reports;
mod resuming;
mod seats;
mod shipping;
mod stream;
mod tail;
mod tail_start;
mod trail;

use bytes::Bytes;
use sb_host::Host;
use sb_protocol::{ArchiveSet, GroupKey, Keyring, Name};

pub use self::continuity::Continuity;
pub(crate) use self::seats::Archives;
pub use self::tail::Stretch;
use self::{
    continuity::Trust, pauses::SteadyLead, protection::Fences, provisional::Provisional, recovery::Attempt,
    trail::Trail,
};
use super::Consensus;
use crate::{Heard, Recovery, archive::End};

#[derive(Default)]
pub(super) struct Archiving {
    /// `None` until a network file lists any.
    archives: Option<Archives>,
    trail: Trail,
    trust: Trust,
    provisional: Provisional,
    steady_lead: Option<SteadyLead>,
    /// Most archives have this log up to here. It is 0 until that is known of any entry.
    archived: u64,
    /// Since when this replica has been sending entries to the archives, as leader or to help one.
    shipping_since_ms: Option<u64>,
    /// Until then entries gather, but for those up to the index `hurried`.
    gather_until_ms: u64,
    hurried: u64,
    /// Whether the last leader that it heard could not get its entries archived.
    is_help_wanted: bool,
    /// Until then a leader's own link counts as the reason why its archives are behind.
    link_full_until_ms: u64,
    /// Whether the operator has asked for a seeding that is not yet done.
    is_seeding_ordered: bool,
    fences: Fences,
    /// Present while its log lacks the start of the tail.
    tail_question: Option<tail_start::Question>,
    /// When the archives' word will count for this start.
    vouch_at_ms: Option<u64>,
    /// What the last recovery of this process shows, and its workings while it is under way.
    recovery: Option<Recovery>,
    attempt: Option<Attempt>,
    /// Since when it could have resumed its group.
    resumable_since_ms: Option<u64>,
    /// The leads that the operator has called forged, for the next recovery to log.
    forged: Vec<u64>,
    /// The last network file that an archive has sent.
    configuration: Option<Bytes>,
    /// The revision claimed by the last archive that has shown a signature by no key that this replica knows.
    unjudged_revision: u64,
}

impl Consensus {
    pub(crate) fn set_archives(&mut self, set: &ArchiveSet, key: &GroupKey, keyring: Keyring) {
        self.archiving.archives = Some(Archives::new(set, key, keyring, self.archiving.archives.take()));
    }

    pub(crate) fn archives(&self) -> Option<&Archives> {
        self.archiving.archives.as_ref()
    }

    pub(crate) fn take_configuration(&mut self) -> Option<Bytes> {
        self.archiving.configuration.take()
    }

    pub(crate) fn take_unjudged_revision(&mut self) -> u64 {
        std::mem::take(&mut self.archiving.unjudged_revision)
    }

    pub(crate) fn heard_of(&self, group: Name) -> Option<Heard> {
        let tail = self.log().after(self.commit()).flat_map(|entry| entry.payload.heard());
        let marks = tail.filter(|heard| heard.group == group).chain(self.archival.heard.get(&group));
        marks.max_by_key(|heard| heard.mark.progress.position.index).copied()
    }

    /// That of the committed log.
    pub(crate) fn generation(&self) -> u64 {
        self.archival.end.generation
    }

    /// The committed log's end at `index`, if that is still known.
    pub(crate) fn end_at(&self, index: u64) -> Option<End> {
        self.archiving.trail.end_at(index)
    }

    /// Notes where the committed log now ends.
    pub(super) fn extend_trail(&mut self) {
        let base = self.log().base().index;
        self.archiving.trail.push(self.archival.end, base);
    }

    /// Appends the entries that a leader owes to its archives.
    pub(super) fn log_for_archives(&mut self, host: &dyn Host) {
        self.bind_to_archives();
        self.give_helpers_an_entry();
        self.log_start_of_tail(host);
    }

    /// Does all that is due, and returns when to be called again.
    pub(super) fn advance_archiving(&mut self, host: &mut dyn Host) -> u64 {
        if self.archives().is_none() || self.is_retired && self.archiving.attempt.is_none() {
            return u64::MAX;
        }
        let now_ms = host.uptime_ms();
        self.archiving.trail.stamp(now_ms);
        let ships = self.lead.is_some() || self.archiving.is_help_wanted && self.floor.is_some();
        self.archiving.shipping_since_ms =
            self.archiving.shipping_since_ms.or(Some(now_ms)).filter(|_| ships);
        let fences_at_ms = self.check_fences(now_ms);
        self.consider_help(host, now_ms);
        let ship_at_ms = if ships { self.ship(host) } else { u64::MAX };
        self.ask_archives(host)
            .min(fences_at_ms.min(ship_at_ms))
            .min(self.impatient_at_ms().filter(|&it| it > self.turn_at_ms).unwrap_or(u64::MAX))
    }
}
