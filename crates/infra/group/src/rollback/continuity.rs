//! Rule 17: once most of its archives have restarted, a group may have been rolled back with them, and silence is no evidence.
//!
//! The log names the incarnations of the archives that the group trusts. A leader names a new one only if a trusted
//! majority has seen it start or has given it its log, or else once every witness group has answered with a mark that the log bears out. So the doubt
//! outlasts failovers and restarts, and a snapshot of memory meets it just as an old disk does.
//!
//! Meanwhile a builder group counts nothing as archived, and so tells nothing. A ledger must go on with its singles, but
//! does not say that it has never had a transaction or a part.

use std::collections::BTreeSet;

use sb_protocol::{Name, Network, NodeId};
use sb_replica::{Continuity, Machine, Replica, archive::Incarnations};

use super::{Rollback, Scope, start_check::ASK_EVERY_MS, witness::witness_groups};
use crate::{AWAITED_GAUGE, Acquaintance, Command, Gauge, RoleState, Route, SignedMark, WitnessMessage};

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
    answered: BTreeSet<Name>,
}

impl Rollback {
    /// Works out whether it is in doubt, and which archives to trust. Call it before anything is told.
    pub(crate) fn follow_archives<C: RoleState>(&mut self, scope: &mut Scope<C>) {
        let (none, is_strict) = (Incarnations::default(), scope.is_builder());
        let named = match scope.replica.machine().map(|(machine, _)| &machine.trusted_archives) {
            Some(named) if *named != none => Some(named),
            named => named.filter(|_| self.lead.is_some() || scope.replica.has_applied_its_log()),
        };
        scope.replica.trust_archives(named.cloned(), is_strict);
        if scope.replica.awaits_witness() {
            let (network, now_ms) = (scope.measured.applied_to(scope.network), scope.host.uptime_ms());
            let doubters = self.marking.awaited_keys(&network).map(|(witness, _)| witness).collect();
            let is_seconded =
                self.start_check.are_archives_seconded(&network, scope.group, now_ms, &doubters)
                    && self.warnings.warned_by((scope.network, scope.archives), now_ms).is_none();
            scope.replica.second_archives(is_seconded);
        }
        self.doubt.is_vouched = self.doubt.is_vouched && scope.replica.continuity() != Continuity::Unbroken;
        if self.lead.is_none() || scope.replica.machine().is_none() {
            return (self.doubt.inquiry, self.doubt.proposed) = Default::default();
        }
        let is_unbroken = scope.replica.continuity() == Continuity::Unbroken;
        let restarted = scope.replica.restarted_archives();
        let mut cleared = if restarted == none { none.clone() } else { scope.replica.rejoined_archives() };
        let answered = self
            .doubt
            .inquiry
            .as_ref()
            .filter(|_| self.unanswered(scope.network, scope.group).next().is_none());
        let inquired = answered.into_iter().flat_map(|it| &it.restarted.0);
        cleared.0.extend(inquired.filter(|&(number, it)| restarted.0.get(number) == Some(it)));
        let is_sure = is_unbroken || answered.is_some() && cleared == restarted;
        if !is_sure || cleared != restarted {
            self.inquire(scope, restarted);
        } else if is_unbroken && restarted == none {
            self.doubt.inquiry = None;
        }
        if let Some(lead) = &mut self.lead {
            lead.is_in_doubt = !is_sure;
        }
        if cleared != none && cleared != self.doubt.proposed {
            self.doubt.proposed = cleared.clone();
            scope.propose(&Command::TrustArchives(cleared));
        }
    }

    /// Asks the witness groups that have yet to answer. If there are none, it asks all anew about the `restarted` archives.
    fn inquire<C: RoleState>(&mut self, scope: &mut Scope<C>, restarted: Incarnations) {
        let now_ms = scope.host.uptime_ms();
        if now_ms < self.doubt.ask_at_ms {
            return;
        }
        self.doubt.ask_at_ms = now_ms + ASK_EVERY_MS;
        scope.replica.ask_for_sources(scope.host);
        let is_early = scope.is_builder() && now_ms < self.doubt.started_ms + NEWCOMERS_MS;
        if is_early && scope.replica.continuity() != Continuity::Unbroken {
            return;
        }
        if self.unanswered(scope.network, scope.group).next().is_none() {
            self.doubt.inquiry =
                Some(Inquiry { nonce: scope.host.random(), restarted, answered: BTreeSet::new() });
        }
        let (nonce, acquaintance) = (self.doubt.nonce(), Acquaintance::Doubter);
        for (group, members) in self.unanswered(scope.network, scope.group) {
            for &number in members {
                WitnessMessage::Ask { nonce, acquaintance, heard_index: 0 }
                    .send(scope.host, NodeId { group, number });
            }
        }
    }

    fn unanswered<'a>(&self, network: &'a Network, own: Name) -> impl Iterator<Item = (Name, &'a [u16])> {
        let inquiry = self.doubt.inquiry.as_ref().filter(|_| !self.doubt.is_vouched);
        witness_groups(network, own)
            .filter(move |(group, _)| inquiry.is_some_and(|it| !it.answered.contains(group)))
    }

    /// Takes an answer to the inquiry. A mark that the log lacks stops the group, and a forgery is as good as none.
    pub(super) fn hear_inquired<C: RoleState>(
        &mut self,
        scope: &mut Scope<C>,
        route: &Route,
        held: Option<SignedMark>,
    ) {
        let shows_no_loss = held.is_none_or(|held| {
            let is_true = self.marking.check(scope.host, scope.network, scope.replica, (route, held));
            is_true == Some(false)
                || held.is_in_the_past_of(scope.replica) && !held.is_unjudged_by(scope.replica)
        });
        if let Some(inquiry) = self.doubt.inquiry.as_mut().filter(|_| shows_no_loss) {
            inquiry.answered.insert(route.peer.group);
        }
    }

    /// The witness groups whose silence keeps it in doubt.
    fn awaited<M: Machine>(&self, network: &Network, replica: &Replica<M>) -> impl Iterator<Item = Name> {
        self.unanswered(network, replica.id().group)
            .map(|(group, _)| group)
            .filter(|_| replica.continuity() == Continuity::Broken)
    }

    pub(crate) fn gauges<M: Machine>(
        &self,
        network: &Network,
        replica: &Replica<M>,
    ) -> impl Iterator<Item = Gauge> {
        let awaited = BTreeSet::from_iter(self.awaited(network, replica));
        let leads_builders = self.lead.is_some() && network.builder(replica.id().group).is_some();
        let ledgers = network.serving_ledgers().filter(move |_| leads_builders);
        ledgers.map(move |it| Gauge {
            ledger: Some(it.name),
            ..Gauge::new(AWAITED_GAUGE, awaited.contains(&it.name).into())
        })
    }

    pub(crate) fn trouble<M: Machine>(&self, network: &Network, replica: &Replica<M>) -> Option<String> {
        let (own, is_builder) = (replica.id().group, network.builder(replica.id().group).is_some());
        let silent = Vec::from_iter(self.awaited(network, replica).map(|group| group.to_string())).join(", ");
        let limit = if is_builder { "bundles wait" } else { "it calls nothing unknown or absent" };
        (!silent.is_empty()).then(|| {
            format!(
                "its archives have restarted, so {limit} until {silent} can show that it has not been put back with \
                 them. Start what is down. If no disk is from a copy, `superbuilder admin vouch {own} --no-disk-is-old` \
                 ends the wait"
            )
        })
    }
}
