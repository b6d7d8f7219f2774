//! What a ledger's leader does.

mod admission;
mod nonces;
mod queries;
mod readers;
mod rereads;
mod slot;
mod staging;
mod verdicts;

use sb_execution::{Reading, Rulebook};
use sb_group::{
    Admitted, Applicant, Call, Gauge, GroupMachine, Leader, LogLimit, Pulse, Request, Response, Rule,
    Trouble, Verdicts,
};
use sb_host::Point;
use sb_protocol::{Bundle, BundleId, Certificate, CheckedBundle, Hash, Name, NodeId, Refusal, WaitingFor};
use sb_replica::ProposalId;
use sb_store::Store;

use self::{
    admission::Admission,
    queries::Queries,
    readers::Readers,
    slot::{Offer, Read, Slot, Subject},
    staging::Staging,
};
use crate::{BadCertificate, LedgerCommand, LedgerEvent, LedgerState, Policy, engine::Usage};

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
    queries: Queries,
    admission: Admission,
    /// Calls to settle, whose commands are on their way through the log, each with its certificate's digest.
    settling: Vec<(ProposalId, Hash, Call)>,
    refused_certificates: LogLimit,
}

impl Leader for LedgerLeader {
    type RoleState = LedgerState;
    type Settings = LedgerSettings;

    fn waits_for_archives(settings: &LedgerSettings) -> bool {
        settings.policy.waits_for_archives()
    }

    fn new(cx: &mut Context) -> Self {
        if cx.core().needs_upgrade() {
            cx.propose(LedgerCommand::Upgrade);
        }
        Self {
            slot: Slot::new(cx),
            staging: Staging::default(),
            readers: Readers::default(),
            queries: Queries::default(),
            admission: Admission::new(cx),
            settling: Vec::new(),
            refused_certificates: LogLimit::default(),
        }
    }

    fn find_room(&mut self, cx: &Context, Applicant { bundle, .. }: Applicant) -> Result<(), Rule> {
        self.admission.fits(cx, bundle).then_some(()).ok_or(Rule::Space)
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
        if !(self.admission.fits(cx, &single.bundle) && self.admission.takes_turn(cx, single)) {
            return Err(Refusal::Overloaded { retry_after_ms: cx.network.slot_ms });
        }
        self.admission.take(cx, single);
        Ok(())
    }

    fn flush(&mut self, cx: &mut Context, _: &[Admitted]) {
        self.admission.flush(self.slot.is_cutting());
        self.staging.flush(cx);
    }

    fn until_due_ms(&self, cx: &Context) -> u64 {
        self.slot.until_close_ms(cx).unwrap_or_else(|| cx.until_next_slot_ms())
    }

    fn has_gathered(&self) -> bool {
        self.staging.has_gathered()
    }

    fn request(&mut self, cx: &mut Context, call: Call, request: Request) {
        match request {
            Request::Stage { bundles, forget } => self.staging.take(cx, call, bundles.into_vec(), forget),
            Request::Rerun(parts) => rerun(cx, call, parts),
            Request::Recall(ids) => staging::recall(cx, call, &ids),
            Request::Read { slot, keys, close_ms, .. } => {
                self.slot.read(cx, Read { call, slot, subject: Subject::Keys(keys) }, close_ms)
            }
            Request::Check { slot, ids, linked, close_ms, .. } => {
                self.slot.read(cx, Read { call, slot, subject: Subject::Parts { ids, linked } }, close_ms)
            }
            Request::Judge { ids, patient } => self.slot.trials.judge(cx, call, ids, patient),
            Request::Query { question, cost } => self.queries.take(cx, call, question, cost),
            Request::Offer { number, base, first, parts, chained, last } => {
                self.slot.offer(cx, call, base, Offer { number, first, parts, chained, last })
            }
            Request::Pass { slot } => {
                self.slot.pass(cx, call.from, slot);
                cx.answer(call, Response::Done);
            }
            Request::Settle(certificate) => self.settle(cx, call, certificate),
            Request::OpenLinks => cx.answer(call, Response::OpenLinks(cx.core().shown.clone())),
            request => self.readers.serve(cx, call, request),
        }
    }

    fn reread(
        machine: &GroupMachine<LedgerState>,
        store: &Store,
        caller: Name,
        question: &Request,
    ) -> Option<Response> {
        rereads::reread(machine, store, caller, question)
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
                self.queries.was_cut(cx);
                return self.slot.was_cut(cx);
            }
            LedgerEvent::Held => return self.slot.was_held(cx, proposal_id),
            LedgerEvent::Other => return,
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
        self.queries.retry(cx);
    }

    fn advance(&mut self, cx: &mut Context) -> u64 {
        self.slot.advance(cx).min(self.readers.advance(cx)).min(self.queries.advance(cx))
    }

    fn waiting_for(&self, _: &Context, _: &BundleId) -> WaitingFor {
        WaitingFor::Slot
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
        let Usage { keys_stored, keys_held, bytes, reference_bytes, cap_bytes } = chain.usage();
        let counts =
            [("keys_stored", keys_stored), ("keys_held", keys_held), ("staged", chain.staged_count())];
        gauges.extend(counts.map(|(name, count)| Gauge::new(name, count as u64)));
        gauges.push(Gauge::new("state_bytes", bytes));
        gauges.push(Gauge::new("reference_bytes", reference_bytes));
        gauges.push(Gauge::new("state_cap_bytes", cap_bytes));
    }

    fn trouble(&self, chain: &LedgerState) -> Option<String> {
        let Usage { bytes, reference_bytes, cap_bytes, .. } = chain.usage();
        let near_cap = |subject: &str, bytes: u64| {
            let percent = bytes * 100 / cap_bytes.max(1);
            (percent >= STATE_ALARM_PERCENT).then(|| {
                format!("{subject} at {percent}% of its cap of {cap_bytes} bytes: raise that with `set-cap`")
            })
        };
        near_cap("its state is", bytes)
            .into_iter()
            .chain(near_cap("its references are", reference_bytes))
            .chain(chain.owed_trouble())
            .chain(chain.engine().trouble())
            .chain(chain.block_time_trouble())
            .reduce(|one, other| format!("{one}; {other}"))
    }
}

/// A builder group's followers do not run a team's own rules, so its leader asks here before it fails a bundle by them.
fn rerun(cx: &mut Context, call: Call, parts: Vec<(Bundle, Reading)>) {
    let (rulebook, network) = (&cx.settings.rulebook, cx.network);
    let failure = |(bundle, reading): (Bundle, Reading)| {
        bundle.check_form(network).and_then(|()| rulebook.check_part(network, &bundle, cx.group)).ok()?;
        let rules = &**rulebook.of(network, cx.group)?;
        reading.failure(rules, &bundle, cx.group)
    };
    let failures = parts.into_iter().map(failure).collect();
    cx.answer(call, Response::Reran(failures));
}

impl LedgerLeader {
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
