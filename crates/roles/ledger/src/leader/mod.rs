//! What a ledger's leader does.

mod admission;
mod readers;
mod recovery;
mod slot;
mod staging;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use sb_execution::{Rulebook, View, failure_on};
use sb_group::{Call, Gauge, Leader, LogLimit, Pulse, Request, Response, Trouble, Verdicts};
use sb_host::Point;
use sb_protocol::{
    Bundle, BundleId, Certificate, CheckedBundle, Hash, LinkAt, Name, NodeId, Refusal, WaitingFor,
};
use sb_replica::ProposalId;

use self::{
    admission::Admission,
    readers::Readers,
    recovery::{Restoring, is_recovering},
    slot::{Offer, Slot},
    staging::Staging,
};
use crate::{BadCertificate, LedgerCommand, LedgerEvent, LedgerState, Policy, Retired};

type Context<'a> = sb_group::Context<'a, LedgerLeader>;

/// From this share of its cap on, a ledger asks for its operator's attention.
const STATE_ALARM_PERCENT: u64 = 80;

/// What an operator has set on a ledger's node.
pub struct LedgerSettings {
    pub(crate) rulebook: Rulebook,
    /// The node's policy, which may be replaced at any time.
    pub policy: Box<dyn Policy>,
}

/// A ledger's leader.
pub struct LedgerLeader {
    slot: Slot,
    staging: Staging,
    readers: Readers,
    restoring: Restoring,
    admission: Admission,
    /// Calls to settle, whose commands are on their way through the log, each with its certificate's digest.
    settling: Vec<(ProposalId, Hash, Call)>,
    /// Each builder group whose retired replicas are on their way through the log.
    retiring: BTreeMap<Name, Option<ProposalId>>,
    /// The release of each builder group that is on its way through the log.
    releasing: BTreeMap<Name, Option<ProposalId>>,
    refused_certificates: LogLimit,
}

impl Leader for LedgerLeader {
    type RoleState = LedgerState;
    type Settings = LedgerSettings;

    fn new(cx: &mut Context) -> Self {
        if cx.core().epoch() < cx.epoch() {
            let builders = cx.network.builders.iter().map(|builder| builder.name).collect();
            // The survivor's clock may be the one that the lost replicas outvoted.
            let slot = cx.time_ms().max(cx.outside_time().gateways_from_ms.unwrap_or(0)) / cx.network.slot_ms;
            cx.propose(LedgerCommand::Overridden { epoch: cx.epoch(), slot, builders });
        }
        Self {
            slot: Slot::new(cx),
            staging: Staging::default(),
            readers: Readers::default(),
            restoring: Restoring::default(),
            admission: Admission::new(cx),
            settling: Vec::new(),
            retiring: BTreeMap::new(),
            releasing: BTreeMap::new(),
            refused_certificates: LogLimit::default(),
        }
    }

    fn has_room(&mut self, cx: &Context, bundle: &Bundle) -> bool {
        !is_recovering(cx) && self.admission.fits(bundle, cx.settings.policy.block_size().singles)
    }

    fn admit(&mut self, cx: &mut Context, single: &CheckedBundle) -> Result<(), Refusal> {
        cx.settings.rulebook.check_part(cx.network, &single.bundle, cx.group)?;
        if !cx.settings.policy.allows(cx.group, single) {
            return Err(Refusal::Denied);
        }
        // Anyone can repeat a single that they have seen, and must not fill the block with it.
        if !cx.is_new(&single.id) || self.admission.has(&single.id) {
            return Ok(());
        }
        if !self.has_room(cx, &single.bundle) {
            return Err(Refusal::Overloaded { retry_after_ms: cx.network.slot_ms });
        }
        self.admission.take(single);
        Ok(())
    }

    fn flush(&mut self, cx: &mut Context, _: &[Arc<CheckedBundle>]) {
        self.admission.flush(self.slot.is_cutting());
        self.staging.flush(cx);
    }

    fn has_gathered(&self) -> bool {
        self.staging.has_gathered()
    }

    fn request(&mut self, cx: &mut Context, call: Call, request: Request) {
        match request {
            _ if is_outdated(cx, call) => cx.answer(call, Response::Trouble(Trouble::Unavailable)),
            Request::Stage { bundles, forget } => self.staging.take(cx, call, bundles, forget),
            Request::Rerun(parts) => rerun(cx, call, parts),
            Request::StagedBefore { epoch, from } => staging::list_earlier(cx, call, epoch, from),
            Request::Recall(ids) => staging::recall(cx, call, &ids),
            Request::Read { slot, .. } | Request::Pass { slot } if is_recovering(cx) => {
                let (group, epoch) = (call.from.group, cx.epoch());
                let is_awaited = cx.core().epoch() < epoch || cx.core().awaits(group, epoch);
                self.slot.pass(cx, call.from, slot);
                cx.answer(call, if is_awaited { Response::Overridden { epoch } } else { Response::Missed });
            }
            Request::Read { slot, keys, extra_ms } => self.slot.read(cx, call, (slot, extra_ms), keys),
            Request::Offer { number, base, parts, chained } => {
                self.slot.offer(cx, call, base, Offer { number, parts, chained })
            }
            Request::Pass { slot } => {
                self.slot.pass(cx, call.from, slot);
                cx.answer(call, Response::Done);
            }
            Request::Settle(_) | Request::Restore { .. } | Request::Delivered { .. }
                if is_retired(cx, call) =>
            {
                cx.answer(call, Response::Trouble(Trouble::Unavailable))
            }
            Request::Settle(certificate) => self.settle(cx, call, certificate),
            Request::Release { needed } => self.release(cx, call, needed),
            Request::SectionBefore { ref retired, .. } | Request::RestoredFrom { ref retired, .. }
                if !self.shut_out(cx, call, retired) =>
            {
                cx.answer(call, Response::Trouble(Trouble::Unavailable));
            }
            Request::Lacks { epoch, .. } | Request::Restore { epoch, .. } | Request::Delivered { epoch } => {
                self.restoring.serve(cx, call, epoch, request);
            }
            request => self.readers.serve(cx, call, request),
        }
    }

    fn checked(&mut self, cx: &mut Context, call: Call, verdicts: Verdicts) {
        self.staging.checked(cx, call, verdicts);
    }

    fn heard(&mut self, cx: &mut Context, from: NodeId) {
        self.slot.heard(cx, from.group);
    }

    fn applied(&mut self, cx: &mut Context, event: LedgerEvent, proposal_id: Option<ProposalId>) {
        match event {
            LedgerEvent::Staged => return self.staging.applied(cx, proposal_id),
            LedgerEvent::Cut { held } => {
                self.admission.was_cut(cx);
                (0..held).for_each(|_| cx.host.reach(Point::Held));
                return self.slot.was_cut(cx);
            }
            LedgerEvent::Released => return self.releasing.retain(|_, releasing| *releasing != proposal_id),
            LedgerEvent::Retired => return self.retiring.retain(|_, retiring| *retiring != proposal_id),
            LedgerEvent::Overridden => return,
            LedgerEvent::Restored { is_taken } => self.restoring.applied(cx, proposal_id, is_taken),
            LedgerEvent::Sealed => self.slot.was_sealed(cx),
            // What was logged may not be what was sent, so this is no verdict on the caller.
            LedgerEvent::Refused => {
                return self.answer_settling(cx, proposal_id, Response::Trouble(Trouble::Unavailable));
            }
            LedgerEvent::Settled { link, void, open } => {
                self.answer_settling(cx, proposal_id, Response::Done);
                let settled_ms = cx.since_ms(link.slot);
                cx.host.observe("settled_ms", settled_ms);
                let points =
                    [(Point::VoidPart, void > 0), (Point::Instalment, open > 0), (Point::AfterSettle, true)];
                points
                    .into_iter()
                    .filter(|&(_, reached)| reached)
                    .for_each(|(point, _)| cx.host.reach(point));
            }
        }
        self.readers.retry(cx);
    }

    fn advance(&mut self, cx: &mut Context) -> u64 {
        self.slot.advance(cx).min(self.readers.advance(cx))
    }

    fn waiting_for(&self, _: &Context, _: &BundleId) -> WaitingFor {
        WaitingFor::Slot
    }

    fn is_recovering(cx: &Context) -> bool {
        is_recovering(cx)
    }

    fn pulse(chain: &LedgerState) -> Pulse {
        Pulse {
            slot: chain.sealed_slot(),
            height: chain.height(),
            pending: chain.singles_waiting() as u64,
            open: chain.open_links().collect(),
            ..Pulse::default()
        }
    }

    fn gauges(&self, chain: &LedgerState, gauges: &mut Vec<Gauge>) {
        let counts = [
            ("keys_stored", chain.keys_stored()),
            ("keys_held", chain.keys_held()),
            ("staged", chain.staged_count()),
        ];
        gauges.extend(counts.map(|(name, count)| Gauge::new(name, count as u64)));
        gauges.push(Gauge::new("state_bytes", chain.state_bytes()));
        gauges.push(Gauge::new("state_cap_bytes", chain.state_cap_bytes()));
    }

    fn trouble(&self, chain: &LedgerState) -> Option<String> {
        if let Some(id) = self.restoring.denied.values().next() {
            return Some(format!(
                "it was overridden, and waits until its policy allows its lost part of {id}"
            ));
        }
        let awaited: Vec<_> = chain.awaited_groups().map(|group| group.to_string()).collect();
        if !awaited.is_empty() {
            return Some(format!(
                "it was overridden, and takes nothing new until it has its lost parts from {}",
                awaited.join(", ")
            ));
        }
        if let Some(first) = chain.owed().next() {
            let count = chain.owed().len();
            return Some(format!(
                "{count} of the parts that an override lost cannot land yet, and the first is of {first}"
            ));
        }
        let (bytes, cap_bytes) = (chain.state_bytes(), chain.state_cap_bytes());
        let percent = bytes * 100 / cap_bytes.max(1);
        (percent >= STATE_ALARM_PERCENT).then(|| {
            format!("its state is at {percent}% of its cap of {cap_bytes} bytes: raise that with `set-cap`")
        })
    }
}

/// A builder group's followers do not run a team's own rules, so its leader asks here before it fails a bundle by them.
fn rerun(cx: &mut Context, call: Call, parts: Vec<(Bundle, Vec<View>)>) {
    let (rulebook, network) = (&cx.settings.rulebook, cx.network);
    let failure = |(bundle, views): (Bundle, _)| {
        bundle.check_form(network).and_then(|()| rulebook.check_part(network, &bundle, cx.group)).ok()?;
        failure_on(&**rulebook.of(network, cx.group)?, &bundle, cx.group, views)
    };
    let failures = parts.into_iter().map(failure).collect();
    cx.answer(call, Response::Reran(failures));
}

/// Whether an override has given up the maker of `call`. Once the network has been revised, that says which replicas are
/// shut out. So a thief's word ends with its revocation.
fn is_retired(cx: &Context, call: Call) -> bool {
    let is_stale = |revision| revision != cx.network.revision && cx.network.has_node(call.from);
    let is_named = |it: &Retired| it.replicas.contains(&call.from.number) && !is_stale(it.revision);
    cx.core().retired(call.from.group).is_some_and(is_named) || is_outdated(cx, call)
}

/// Whether `call` was made before its group's last override, by the word of a replica that has not been revoked since.
fn is_outdated(cx: &Context, call: Call) -> bool {
    cx.core().retired(call.from.group).is_some_and(|it| {
        let teller = NodeId { number: it.teller, ..call.from };
        cx.caller_epoch(call) < it.epoch
            && (it.revision == cx.network.revision || cx.network.has_node(teller))
    })
}

impl LedgerLeader {
    /// Takes no more certificates from these `replicas` of the caller's group, and no calls of its earlier epochs. Says whether that is in the
    /// log, for the next leader, and their last certificate has been applied: one that came after an answer could contradict the group's next.
    fn shut_out(&mut self, cx: &mut Context, call: Call, replicas: &[u16]) -> bool {
        let (NodeId { group, number: teller }, revision) = (call.from, cx.network.revision);
        let replicas = BTreeSet::from_iter(replicas.iter().copied());
        let retired = Retired { replicas, epoch: cx.caller_epoch(call), teller, revision };
        if cx.core().retired(group) != Some(&retired) {
            self.retiring
                .entry(group)
                .or_insert_with(|| cx.propose(LedgerCommand::Retire { group, retired }));
            return false;
        }
        !self.settling.iter().any(|&(.., call)| is_retired(cx, call))
    }

    fn release(&mut self, cx: &mut Context, call: Call, needed: Vec<Range<u64>>) {
        let group = call.from.group;
        let (now_s, retention_s) = (cx.time_ms() / 1000, cx.network.retention_s.unwrap_or(u32::MAX));
        let pruned_at_s = |link: LinkAt| now_s.max(cx.start_ms(link.slot) / 1000 + u64::from(retention_s));
        let unreleased = cx.core().unreleased(group);
        let heights = unreleased.unneeded(&needed, pruned_at_s);
        if !heights.is_empty() || unreleased.has_unneeded_blocks(&needed) {
            self.releasing
                .entry(group)
                .or_insert_with(|| cx.propose(LedgerCommand::Release { group, heights, needed }));
        }
        cx.answer(call, Response::OpenLinks(cx.core().shown.clone()));
    }

    fn answer_settling(&mut self, cx: &mut Context, proposal_id: Option<ProposalId>, response: Response) {
        for (.., call) in self.settling.extract_if(.., |(settling, ..)| Some(*settling) == proposal_id) {
            cx.answer(call, response.clone());
        }
    }

    fn settle(&mut self, cx: &mut Context, call: Call, certificate: Certificate) {
        match cx.core().check_certificate(&certificate, cx.network) {
            Ok(None) => cx.answer(call, Response::Done),
            Ok(Some(digest)) => {
                // A copy waits for the first, so that a small message cannot be used to fill the log.
                let first = self.settling.iter().find(|it| it.1 == digest).map(|it| it.0);
                let command = LedgerCommand::Settle(certificate);
                self.settling.extend(
                    first.or_else(|| cx.propose(command)).map(|proposal_id| (proposal_id, digest, call)),
                );
            }
            Err(BadCertificate) => {
                if self.refused_certificates.allows(cx.host.uptime_ms()) {
                    tracing::error!(from = %call.from, slot = certificate.link.slot, "refused a certificate");
                }
                cx.host.reach(Point::BadCertificate);
                cx.answer(call, Response::Trouble(Trouble::Rejected));
            }
        }
    }
}
