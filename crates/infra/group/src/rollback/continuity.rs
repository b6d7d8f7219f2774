//! Rule 17: once most of its archives have restarted, a group may have been rolled back with them, and silence is no evidence.
//!
//! The log names the incarnations of the archives that the group trusts. A leader names a new one only if a trusted
//! majority has seen it start or has given it its log, or else once every witness group has answered with a mark that the log bears out. So the doubt
//! outlasts failovers and restarts, and a snapshot of memory meets it just as an old disk does.
//!
//! Meanwhile a builder group counts nothing as archived, and so tells nothing, unless it can [go on](super::unheard) without
//! the ledgers that are silent. A ledger must go on with its singles, but
//! does not say that it has never had a transaction or a part.

use std::collections::BTreeSet;

use sb_protocol::{Name, Network, NodeId};
use sb_replica::{Continuity, Machine, Replica, archive::Incarnations};

use super::{Rollback, Scope, start_check::ASK_EVERY_MS, unheard::Unheard, witness::witness_groups};
use crate::{
    AWAITED_GAUGE, Acquaintance, Command, Gauge, RoleState, Route, SignedMark, WitnessMessage,
    rpc::contacts::witness_of,
};

/// A builder group that has started gives the ledgers that its network file may lack this long to remind it.
const NEWCOMERS_MS: u64 = 1500;

/// A builder group that still awaits a ledger after this long asks the gateways too.
const ASK_GATEWAYS_AFTER_MS: u64 = 500;
/// It takes a ledger or a gateway to be down that has not answered by then, besides the way.
const SILENCE_MS: u64 = 1500;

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
    began_ms: u64,
    /// The groups, each as its replica 0, and the gateways.
    answered: BTreeSet<NodeId>,
    /// Those that have answered with a mark which the log has yet to bear out.
    objectors: BTreeSet<NodeId>,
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
        let applied_index = scope.replica.applied_index();
        if let Some((machine, _)) = scope.replica.machine().filter(|_| is_strict) {
            machine.link_history.borrow_mut().note(applied_index, || machine.core.ledgers_in_open_link());
        }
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
        if is_strict {
            self.go_on_without_the_silent(scope, is_sure, &restarted);
        }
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

    /// Has a builder group count the archives that its inquiry is about, if it may go on without those that have not answered.
    fn go_on_without_the_silent<C: RoleState>(
        &mut self,
        scope: &mut Scope<C>,
        is_sure: bool,
        restarted: &Incarnations,
    ) {
        let silent = (!is_sure).then(|| self.ledgers_to_do_without(scope)).flatten();
        let may_go_on = silent.is_some();
        let (Some(lead), mut counted) = (&mut self.lead, Incarnations::default()) else { return };
        if let Some((ledgers, inquiry)) = silent.zip(self.doubt.inquiry.as_ref()) {
            lead.unheard = Some(Unheard { nonce: inquiry.nonce, ledgers });
            counted = inquiry.restarted.clone();
        } else if is_sure {
            lead.unheard = None;
        }
        let are_any_newer =
            may_go_on && restarted.0.iter().any(|(number, it)| counted.0.get(number) != Some(it));
        scope.replica.count_provisionally(counted);
        // The answers say nothing of archives that have restarted since, so it asks again once it needs those.
        if are_any_newer && !scope.replica.hears_counted_archives() {
            self.doubt.inquiry = None;
        }
    }

    /// The ledgers that have not answered, if all else within reach has, and no link with them can have ended otherwise.
    fn ledgers_to_do_without<C: RoleState>(&self, scope: &Scope<C>) -> Option<BTreeSet<Name>> {
        let (inquiry, now_ms) = (self.doubt.inquiry.as_ref()?, scope.host.uptime_ms());
        let network = scope.measured.applied_to(scope.network);
        let have_others_borne_it_out = now_ms >= inquiry.began_ms + SILENCE_MS + 4 * network.delay_ms
            && inquiry.answered.iter().any(|it| !it.is_gateway())
            && inquiry.objectors.is_empty()
            && self.marking.awaited_keys(&network).next().is_none();
        if !have_others_borne_it_out || scope.replica.continuity() != Continuity::Broken {
            return None;
        }
        let silent = BTreeSet::from_iter(self.unanswered(scope.network, scope.group).map(|(it, _)| it));
        let has_begun = self.unheard().is_some_and(|it| it.nonce == inquiry.nonce);
        let (links, settled_index) =
            (scope.replica.machine()?.0.link_history.borrow(), scope.replica.settled_index());
        let can_do_without = |&it: &Name| {
            (has_begun || self.marking.contacts.is_silent(it, now_ms))
                && links.has_ended_by(it, settled_index)
        };
        silent.iter().all(can_do_without).then_some(silent)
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
            let (nonce, (answered, objectors)) = (scope.host.random(), Default::default());
            self.doubt.inquiry = Some(Inquiry { nonce, restarted, began_ms: now_ms, answered, objectors });
        }
        let (nonce, acquaintance) = (self.doubt.nonce(), Acquaintance::Doubter);
        let groups = self.unanswered(scope.network, scope.group);
        let replicas =
            groups.flat_map(|(group, members)| members.iter().map(move |&number| NodeId { group, number }));
        let overdue = self
            .doubt
            .inquiry
            .as_ref()
            .filter(|it| scope.is_builder() && now_ms >= it.began_ms + ASK_GATEWAYS_AFTER_MS);
        let gateways = scope.network.gateways.iter().copied().map(NodeId::gateway);
        for witness in
            replicas.chain(gateways.filter(|id| overdue.is_some_and(|it| !it.answered.contains(id))))
        {
            WitnessMessage::Ask { nonce, acquaintance, heard_index: 0 }.send(scope.host, witness);
        }
    }

    fn unanswered<'a>(&self, network: &'a Network, own: Name) -> impl Iterator<Item = (Name, &'a [u16])> {
        let inquiry = self.doubt.inquiry.as_ref().filter(|_| !self.doubt.is_vouched);
        witness_groups(network, own).filter(move |&(group, _)| {
            inquiry.is_some_and(|it| !it.answered.contains(&NodeId { group, number: 0 }))
        })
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
        let (Some(inquiry), witness) = (&mut self.doubt.inquiry, witness_of(route.peer)) else { return };
        if shows_no_loss {
            inquiry.answered.insert(witness);
            inquiry.objectors.remove(&witness);
        } else if !inquiry.answered.contains(&witness) {
            inquiry.objectors.insert(witness);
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
        let limit = match self.unheard() {
            _ if !is_builder => "it calls nothing unknown or absent",
            Some(_) if replica.hears_counted_archives() => {
                "other bundles go on, but it withholds some failures"
            }
            _ => "bundles wait",
        };
        (!silent.is_empty()).then(|| {
            format!(
                "its archives have restarted, so {limit} until {silent} can show that it has not been put back with \
                 them. Start what is down. If no disk is from a copy, `superbuilder admin vouch {own} --no-disk-is-old` \
                 ends the wait"
            )
        })
    }
}
