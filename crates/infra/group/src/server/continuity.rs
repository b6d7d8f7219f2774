//! Rule 17: once most of its archives have restarted, a group may have been put back with them, and silence is no evidence.
//!
//! The log names the incarnations of the archives that the group trusts. A leader names a new one only if a trusted
//! majority has seen it start or has given it its log, or else once every witness group has sworn to a mark that the log bears out. So the doubt
//! outlasts failovers and restarts, and a snapshot of memory meets it just as an old disk does.
//!
//! Meanwhile a builder group counts nothing as archived, and so tells nothing. A ledger must go on with its singles, but
//! does not say that it has never had a transaction or a part.

use std::collections::BTreeSet;

use sb_host::Host;
use sb_protocol::{Name, NodeId};
use sb_replica::{Continuity, archive::Incarnations};

use super::Server;
use crate::{
    AWAITED_GAUGE, Acquaintance, Command, Gauge, Leader, Route, SignedMark, WitnessMessage,
    rollback::witness::{ASK_EVERY_MS, witness_groups},
};

/// The first format whose logs name the archives' incarnations.
pub(super) const NAMES_ARCHIVES: u16 = 10;
/// A builder group that has started gives the ledgers that its network file may lack this long to remind it.
const NEWCOMERS_MS: u64 = 1500;

#[derive(Default)]
pub(super) struct Doubt {
    started_ms: u64,
    inquiry: Option<Inquiry>,
    ask_at_ms: u64,
    /// The last incarnations that this lead has proposed to trust.
    proposed: Incarnations,
    /// Whether the operator has vouched since the doubt arose.
    pub(super) is_vouched: bool,
}

impl Doubt {
    pub(super) fn new(started_ms: u64) -> Self {
        Self { started_ms, ..Self::default() }
    }

    /// That of the inquiry, if one is under way.
    pub(super) fn nonce(&self) -> Option<u64> {
        Some(self.inquiry.as_ref()?.nonce)
    }
}

/// A leader's question to every witness group.
struct Inquiry {
    nonce: u64,
    /// The archives that had restarted when it began. Its answers say nothing of a later restart.
    restarted: Incarnations,
    sworn: BTreeSet<Name>,
}

impl<L: Leader> Server<L> {
    pub(super) fn is_builder(&self) -> bool {
        self.newest.network.builder(self.group).is_some()
    }

    /// Call it before anything is told.
    pub(super) fn follow_continuity(&mut self, host: &mut dyn Host) {
        let (none, is_strict) = (Incarnations::default(), self.is_builder());
        let named = match self.replica.machine().map(|(machine, _)| &machine.trusted_archives) {
            Some(named) if *named != none => Some(named),
            _ if host.format() < NAMES_ARCHIVES => Some(&none),
            named => named.filter(|_| self.lead.is_some() || self.replica.has_applied_its_log()),
        };
        self.replica.trust_archives(named.cloned(), is_strict);
        if self.replica.awaits_witness() && host.format() >= NAMES_ARCHIVES {
            let (network, now_ms) =
                (self.distances.network.applied_to(&self.newest.network), host.uptime_ms());
            let is_seconded = self.marking.are_archives_seconded(&network, self.group, now_ms)
                && self.warned_by(now_ms).is_none();
            self.replica.second_archives(is_seconded);
        }
        let is_unbroken = self.replica.continuity() == Continuity::Unbroken;
        self.doubt.is_vouched &= !is_unbroken;
        if self.lead.is_none() || self.replica.machine().is_none_or(|it| it.0.format.number < NAMES_ARCHIVES)
        {
            return (self.doubt.inquiry, self.doubt.proposed) = Default::default();
        }
        let (restarted, mut cleared) = (self.replica.restarted_archives(), self.replica.rejoined_archives());
        let answered = self.doubt.inquiry.as_ref().filter(|_| self.unsworn().next().is_none());
        let inquired = answered.into_iter().flat_map(|it| &it.restarted.0);
        cleared.0.extend(inquired.filter(|&(number, it)| restarted.0.get(number) == Some(it)));
        let is_sure = is_unbroken || answered.is_some() && cleared == restarted;
        if !is_sure || cleared != restarted {
            self.inquire(host, restarted);
        } else if is_unbroken && restarted == none {
            self.doubt.inquiry = None;
        }
        if let Some((_, resources)) = &mut self.lead {
            resources.may_have_gone_back = !is_sure;
        }
        if cleared != none && cleared != self.doubt.proposed {
            self.doubt.proposed = cleared.clone();
            self.as_leader(host, |_, cx| cx.propose_any(&Command::TrustArchives(cleared)));
        }
    }

    /// Asks the witness groups that have yet to swear. If there are none, it asks all anew about the `restarted` archives.
    fn inquire(&mut self, host: &mut dyn Host, restarted: Incarnations) {
        let now_ms = host.uptime_ms();
        if now_ms < self.doubt.ask_at_ms {
            return;
        }
        self.doubt.ask_at_ms = now_ms + ASK_EVERY_MS;
        self.replica.ask_for_sources(host);
        let is_early = self.is_builder() && now_ms < self.doubt.started_ms + NEWCOMERS_MS;
        if is_early && self.replica.continuity() != Continuity::Unbroken {
            return;
        }
        if self.unsworn().next().is_none() {
            self.doubt.inquiry = Some(Inquiry { nonce: host.random(), restarted, sworn: BTreeSet::new() });
        }
        let (nonce, acquaintance) = (self.doubt.nonce(), Acquaintance::Doubter);
        for (group, members) in self.unsworn() {
            for &number in members {
                WitnessMessage::Ask { nonce, acquaintance, heard_index: 0 }
                    .send(host, NodeId { group, number });
            }
        }
    }

    fn unsworn(&self) -> impl Iterator<Item = (Name, &[u16])> {
        let inquiry = self.doubt.inquiry.as_ref().filter(|_| !self.doubt.is_vouched);
        witness_groups(&self.newest.network, self.group)
            .filter(move |(group, _)| inquiry.is_some_and(|it| !it.sworn.contains(group)))
    }

    /// Takes an answer to the inquiry. A mark that the log lacks stops the group, and a forgery is as good as none.
    pub(super) fn hear_inquired(&mut self, host: &mut dyn Host, route: &Route, held: Option<SignedMark>) {
        let shows_no_loss = held.is_none_or(|held| {
            let is_true = self.marking.check(host, &self.newest.network, &mut self.replica, (route, held));
            is_true == Some(false)
                || held.is_in_the_past_of(&self.replica) && !held.is_unjudged_by(&self.replica)
        });
        if let Some(inquiry) = self.doubt.inquiry.as_mut().filter(|_| shows_no_loss) {
            inquiry.sworn.insert(route.peer.group);
        }
    }

    /// The witness groups whose silence keeps it in doubt.
    fn awaited(&self) -> impl Iterator<Item = Name> {
        self.unsworn().map(|(group, _)| group).filter(|_| self.replica.continuity() == Continuity::Broken)
    }

    pub(super) fn awaited_gauges(&self) -> impl Iterator<Item = Gauge> {
        let awaited = BTreeSet::from_iter(self.awaited());
        let ledgers = self.newest.network.ledgers.iter().filter(|_| self.is_builder() && self.is_leading());
        ledgers.map(move |it| Gauge {
            ledger: Some(it.name),
            ..Gauge::new(AWAITED_GAUGE, awaited.contains(&it.name).into())
        })
    }

    pub(super) fn continuity_trouble(&self) -> Option<String> {
        let silent = Vec::from_iter(self.awaited().map(|group| group.to_string())).join(", ");
        let limit = if self.is_builder() { "bundles wait" } else { "it calls nothing unknown or absent" };
        (!silent.is_empty()).then(|| {
            format!(
                "its archives have restarted, so {limit} until {silent} can show that it has not been put back with \
                 them. Start what is down. If no disk is from a copy, `superbuilder admin vouch {} --no-disk-is-old` \
                 ends the wait",
                self.group
            )
        })
    }
}
