//! A transaction's life: sent, sent again, perhaps cancelled, and waited for.

use std::ops::Range;

use sb_audit::{Answer, Flaw, Promise, Seen, Sent};
use sb_client::{
    ApiError, Report,
    api::{Cancel, Reply, Request, SendAndWait, SendBundle, SendBundles, WaitForOutcome},
};
use sb_protocol::{BundleId, LedgerInfo, Name, Network, NodeId, Reason, Refusal, SignedBundle, Status};

use super::{
    Clients, Errand, OpenCall, RETRY_MS,
    excuses::{Hindrance, soundest},
};
use crate::{
    Check,
    world::{EPOCH_MS, World},
};

/// Between two probes. It shares no factor with any slot's length.
const PROBE_GAP_MS: u64 = 293;

/// What its client knows of a transaction.
pub(crate) struct Transaction {
    pub(crate) signed: SignedBundle,
    pub(crate) sent_ms: u64,
    /// The gateway of its first attempt, unless none was running.
    pub(crate) gateway: Option<u16>,
    pub(crate) hindrance: Hindrance,
    /// When it was first acknowledged.
    pub(crate) saved_ms: Option<u64>,
    pub(crate) outcome: Option<Status>,
    /// When it was last sent, or acknowledged as pending.
    pub(super) attempted_ms: u64,
    /// When it was first refused for a real reason, or its outcome told.
    pub(crate) answered_ms: Option<u64>,
    /// When the calls were made and answered whose refusals may mean that clocks disagree.
    pub(crate) disputed_ms: Vec<Range<u64>>,
    /// When its status first read as pruned. An outage that outlasts the retention can hide its outcome.
    pub(crate) pruned_ms: Option<u64>,
}

/// A ledger's doubt of rule 17 has ended once every group has been able to answer for so long.
const DOUBT_ENDS_MS: u64 = 10_000;

impl Clients {
    /// Sends the transactions that are due in this millisecond, and returns their ids.
    pub(crate) fn send_traffic(&mut self, world: &mut World) -> Vec<BundleId> {
        let dice = &mut self.workload.dice;
        if dice.below(1250) >= world.plan.transactions_per_s {
            return Vec::new();
        }
        let burst = if dice.percent(3) { 9 } else { 1 };
        (0..burst).filter_map(|_| self.send_one(world)).collect()
    }

    /// Returns its id, unless a gateway is to make that.
    fn send_one(&mut self, world: &mut World) -> Option<BundleId> {
        let (signed, flaw) = self.workload.next(known_network(world), EPOCH_MS + world.now_ms);
        if signed.bundle.raw_transaction().is_some() && self.dice.percent(50) {
            self.send_as_wallet(world, &signed.bundle.steps[0]);
            return None;
        }
        let signer = self.dice.pick(&signed.bundle.signers());
        let id = self.send(world, signed, flaw);
        if self.dice.percent(12) {
            let (again_ms, notify) = (world.now_ms + self.dice.mostly_small(12_000), self.dice.percent(50));
            self.put_off(again_ms, Errand::Send { id, notify });
        }
        if self.dice.percent(6) {
            let cancellation = self.workload.wallet(signer).cancel(world.network.name, id);
            let cancel_ms = world.now_ms + self.dice.within(0..=2 * world.network.slot_ms);
            self.put_off(cancel_ms, Errand::Read(Box::new(Cancel { cancellation }.into())));
        }
        Some(id)
    }

    /// Sends a transaction from a wallet whose clock is so far ahead, and sends it again later.
    pub(crate) fn send_by_wrong_clock(&mut self, world: &mut World, ahead_ms: i64) -> BundleId {
        let wall_ms = (EPOCH_MS + world.now_ms).saturating_add_signed(ahead_ms);
        let (signed, flaw) = self.workload.next(known_network(world), wall_ms);
        let id = self.send(world, signed, flaw);
        // If the run gets that far, when the true time is what this wallet took it for.
        let again_ms = world.now_ms + ahead_ms.clamp(1000, 60_000) as u64;
        self.put_off(again_ms, Errand::Send { id, notify: false });
        id
    }

    /// Sends a bundle that nothing but a fault can keep from landing.
    pub(crate) fn send_fresh_bundle(&mut self, world: &mut World) -> BundleId {
        let signed = self.probes.sure_to_land(
            &world.network,
            &open_ledgers(world, &world.network),
            EPOCH_MS + world.now_ms,
        );
        self.send(world, signed, None)
    }

    /// The same on these ledgers, and sure to land in the next slot.
    pub(crate) fn send_uncontended(&mut self, world: &mut World, ledgers: &[LedgerInfo]) -> BundleId {
        let signed = self.probes.uncontended(&world.network, ledgers, EPOCH_MS + world.now_ms);
        self.send(world, signed, None)
    }

    /// Sends one that is sure to land on two or three ledgers, if one is due, to be timed.
    pub(crate) fn send_probe(&mut self, world: &mut World) {
        if !world.now_ms.is_multiple_of(PROBE_GAP_MS) {
            return;
        }
        let (network, dice) = (known_network(world), &mut self.probes.dice);
        let mut ledgers = open_ledgers(world, network);
        ledgers.sort_by_cached_key(|_| dice.roll());
        ledgers.truncate(dice.pick(&[2, 2, 3]));
        let signed = self.probes.uncontended(network, &ledgers, EPOCH_MS + world.now_ms);
        let id = self.send(world, signed, None);
        self.timed_probes.push(id);
    }

    fn send(&mut self, world: &mut World, signed: SignedBundle, flaw: Option<Flaw>) -> BundleId {
        let (id, notify) = (self.begin(world, signed, flaw), self.dice.percent(50));
        self.transaction(id).gateway = self.run(world, Errand::Send { id, notify }, None);
        id
    }

    /// Writes down a transaction that is about to be sent for the first time.
    pub(super) fn begin(&mut self, world: &World, signed: SignedBundle, flaw: Option<Flaw>) -> BundleId {
        let (id, sent_ms) = (Sent::id_of(&signed.bundle, &world.network), world.now_ms);
        tracing::debug!("{sent_ms} ms: {id} for {:?} is {:?}", world.network.home(&id), signed.bundle);
        self.record.sent(&Sent { id, sent_ms: EPOCH_MS + sent_ms, flaw, signed: signed.clone() });
        self.transactions.insert(
            id,
            Transaction {
                signed,
                sent_ms,
                gateway: None,
                hindrance: Hindrance::default(),
                saved_ms: None,
                outcome: None,
                attempted_ms: sent_ms,
                answered_ms: None,
                disputed_ms: Vec::new(),
                pruned_ms: None,
            },
        );
        self.sent.push(id);
        id
    }

    fn transaction(&mut self, id: BundleId) -> &mut Transaction {
        self.transactions.get_mut(&id).expect("it was sent")
    }

    pub(super) fn request_to_send(&mut self, world: &World, id: BundleId, notify: bool) -> Request {
        self.transaction(id).attempted_ms = world.now_ms;
        let bundle = self.transactions[&id].signed.clone().into();
        if notify {
            SendBundles { bundles: vec![bundle], notify: Some(0) }.into()
        } else if id.single_on().is_none() && id.0[6].is_multiple_of(3) {
            // Not for singles, whose clients must be free to leave a gateway that falls ill.
            SendAndWait { bundle, timeout_ms: id.0[7].is_multiple_of(4).then_some(id.0[8].into()) }.into()
        } else {
            SendBundle { bundle }.into()
        }
    }

    /// Most waits never run out, so that an outcome which a gateway fails to pass on is missed.
    pub(super) fn request_to_wait(&mut self, id: BundleId) -> Request {
        WaitForOutcome { id, timeout_ms: self.dice.percent(15).then(|| self.dice.below(1000)) }.into()
    }

    pub(super) fn attempted(
        &mut self,
        world: &World,
        call: &OpenCall,
        (id, notify): (BundleId, bool),
        answer: Result<Reply, ApiError>,
    ) {
        let report = if let Ok(Reply::SendAndWait(report)) = answer { Some(report) } else { None };
        let given = answer.and_then(|reply| match reply {
            Reply::SendAndWait(report) => Ok(report.id),
            Reply::SendBundle(given) => Ok(given),
            Reply::SendBundles(mut items) => items.pop().expect("an item for each bundle").0,
            other => panic!("{other:?} answers a send"),
        });
        if given == Err(sb_group::CLOCKS_DISAGREE.into()) {
            self.transaction(id).disputed_ms.push(call.asked_ms..world.now_ms);
            self.disputes.push((id, call.asked_ms..world.now_ms));
        }
        let answer = match given {
            Ok(given) => {
                self.transaction(id).saved_ms.get_or_insert(world.now_ms);
                if self.transactions[&id].outcome.is_none() {
                    // It may have been on its way at a cut, and so have room in the block after.
                    self.transaction(id).attempted_ms = world.now_ms;
                }
                if notify {
                    self.subscribed.entry((call.gateway, id)).or_insert(call.asked_ms);
                } else {
                    self.go_on(world, call, (id, Errand::Wait(id)), 0);
                }
                Answer::acknowledged(id, given)
            }
            Err(ApiError::Refused(refusal @ Refusal::Overloaded { retry_after_ms }))
                if refusal == sb_group::CLOCKS_DISAGREE || !self.is_overloaded(world, call, id) =>
            {
                self.go_on(world, call, (id, Errand::Send { id, notify }), retry_after_ms);
                Answer::Refused(refusal)
            }
            Err(ApiError::Refused(Refusal::UnknownLedger { ledger, .. }))
                if may_lack(world, call, ledger) =>
            {
                return self.go_on(world, call, (id, Errand::Send { id, notify }), RETRY_MS);
            }
            Err(ApiError::Refused(refusal)) => {
                self.transaction(id).answered_ms.get_or_insert(world.now_ms);
                Answer::Refused(refusal)
            }
            Err(error) if is_in_doubt(world, &id, &error) => {
                self.transaction(id).answered_ms.get_or_insert(world.now_ms);
                Answer::Unknown
            }
            // It takes the place of that refusal, and is judged as strictly.
            Err(ApiError::InDoubt) if may_fear_a_rollback(world, &id, call.asked_ms) => {
                self.transaction(id).answered_ms.get_or_insert(world.now_ms);
                Answer::Refused(Refusal::Expired)
            }
            Err(error) => {
                self.go_on(world, call, (id, Errand::Send { id, notify }), RETRY_MS);
                match error {
                    // It promises that nothing was changed, which no entry is needed to allow for.
                    ApiError::Unavailable => return,
                    ApiError::OutcomeUnknown => Answer::Unknown,
                    other => panic!("{other:?} answers a send"),
                }
            }
        };
        self.note(world, call, Seen::Attempt(id, answer));
        report.into_iter().filter(|it| it.id == id).for_each(|report| self.told(world, call, report));
    }

    /// Follows `call` with another. Any sound gateway must tell the outcome in time, and not only
    /// the one that took the transaction, so one is drawn afresh.
    pub(super) fn go_on(
        &mut self,
        world: &World,
        call: &OpenCall,
        (id, errand): (BundleId, Errand),
        after_ms: u64,
    ) {
        let sound = soundest(world, &id, &self.transactions[&id]);
        let gateway = if sound.is_empty() { call.gateway } else { self.dice.pick(&sound) };
        self.counter += 1;
        self.agenda.insert((world.now_ms + after_ms, self.counter), (errand, Some(gateway)));
    }

    pub(super) fn waited(
        &mut self,
        world: &World,
        call: &OpenCall,
        id: BundleId,
        answer: Result<Reply, ApiError>,
    ) {
        match answer {
            Ok(Reply::WaitForOutcome(report)) => {
                self.told(world, call, report);
                if matches!(report.status, Status::Pending(_)) {
                    self.go_on(world, call, (id, Errand::Wait(id)), 0);
                }
            }
            Err(ApiError::Pruned) if has_lost_its_home(world, &id) => {}
            Err(error) if is_in_doubt(world, &id, &error) => {
                self.go_on(world, call, (id, Errand::Send { id, notify: false }), RETRY_MS);
            }
            _ => self.go_on(world, call, (id, Errand::Wait(id)), RETRY_MS),
        }
    }

    /// Sends again what a subscription calls in doubt.
    pub(super) fn untold(&mut self, world: &World, gateway: u16, id: BundleId, error: &ApiError) {
        if is_in_doubt(world, &id, error) && self.subscribed.remove(&(gateway, id)).is_some() {
            self.put_off(world.now_ms + RETRY_MS, Errand::Send { id, notify: true });
        }
    }

    pub(super) fn notified(&mut self, world: &mut World, gateway: u16, report: Report) {
        let known = world.node(NodeId::gateway(gateway)).file.network.clone();
        if world.plan.is_lying_gateway(gateway) || self.has_lying_home(world, &known, &report.id) {
            return;
        }
        if !self.transactions.contains_key(&report.id) {
            let detail = format!("gateway {gateway} tells of {report:?}, which nobody sent");
            return world.breach(Check::Record(Promise::Validity), detail);
        }
        let subscribed_ms = self.subscribed.remove(&(gateway, report.id));
        let call = OpenCall {
            errand: Errand::Wait(report.id),
            gateway,
            asked_ms: subscribed_ms.unwrap_or(self.transactions[&report.id].sent_ms),
            known,
        };
        self.told(world, &call, report);
    }

    pub(super) fn told(&mut self, world: &World, call: &OpenCall, Report { id, status }: Report) {
        if self.has_lying_home(world, &call.known, &id) {
            return;
        }
        self.note(world, call, Seen::Status(id, status));
        if status == Status::Pruned {
            self.pruned_statuses += 1;
            self.transaction(id).pruned_ms.get_or_insert(world.now_ms);
        }
        if status.is_final() && self.transactions[&id].outcome.is_none() {
            self.transaction(id).outcome = Some(status);
            self.transaction(id).answered_ms.get_or_insert(world.now_ms);
            self.look_for_halves(world, id);
            let bundle = &self.transactions[&id].signed.bundle;
            if bundle.raw_transaction().is_some() && matches!(status, Status::Applied { .. }) {
                self.workload.raw_has_landed(&bundle.steps[0]);
            }
        } else if matches!(status, Status::Failed(failure) if failure.reason == Reason::Lost) {
            self.transaction(id).outcome = Some(status);
        }
    }
}

/// Whether `error` says that `id` may have been in a past that was given up, and that can be true.
fn is_in_doubt(world: &World, id: &BundleId, error: &ApiError) -> bool {
    *error == ApiError::InDoubt && world.given_up.may_leave_in_doubt(&world.network, id)
}

/// Whether `id` is a single whose ledger may have been in the doubt of rule 17 when a call was made at `asked_ms`. That
/// begins only once half of its archives have been disturbed, or a replica that must then hear them anew. It ends once
/// every group can answer.
fn may_fear_a_rollback(world: &World, id: &BundleId, asked_ms: u64) -> bool {
    let Some(ledger) = world.network.home(id).filter(|_| id.single_on().is_some()) else { return false };
    let archives = world.archives().serving(ledger).map_or_else(Vec::new, |set| world.members(set.name));
    let disturbed = |ids: &[NodeId]| ids.iter().filter(|&&id| !is_left_alone_since(world, id, 0)).count();
    let may_have_begun = disturbed(&world.members(ledger)) > 0 || 2 * disturbed(&archives) >= archives.len();
    may_have_begun && !asked_ms.checked_sub(DOUBT_ENDS_MS).is_some_and(|ms| can_all_answer_since(world, ms))
}

/// Whether no group or archive lies, or has had a fault since `since_ms`, and each has the present file and any leader.
fn can_all_answer_since(world: &World, since_ms: u64) -> bool {
    let (network, archives) = (&world.network, world.archives());
    let can_answer = |id: NodeId| {
        is_left_alone_since(world, id, since_ms)
            && world.node(id).is_informed
            && (archives.has_node(id) || world.leader(id.group).is_some())
    };
    let is_listed = |&id: &NodeId| !id.is_gateway() && (network.has_node(id) || archives.has_node(id));
    world.plan.liar.is_none() && world.all_ids().into_iter().filter(is_listed).all(can_answer)
}

fn is_left_alone_since(world: &World, id: NodeId, since_ms: u64) -> bool {
    world.node(id).undisturbed_since_ms.is_some_and(|from_ms| from_ms <= since_ms)
        && world.clock_moves.get(&id).into_iter().flatten().all(|&(at_ms, _)| at_ms < since_ms)
}

/// Whether the gateway or some group had yet to hear of a new `ledger`. Rule 11 says to send again.
fn may_lack(world: &World, call: &OpenCall, ledger: Name) -> bool {
    let is_early = |&added_ms: &u64| call.asked_ms <= added_ms || call.known.ledger(ledger).is_none();
    world.ledgers_added_ms.get(&ledger).is_some_and(is_early)
}

/// Those of `known` that the operator has not closed.
fn open_ledgers(world: &World, known: &Network) -> Vec<LedgerInfo> {
    known.ledgers.iter().filter(|it| !world.network.departures.is_closed(it.name)).cloned().collect()
}

/// Whether `id` is a single on a ledger that has left, so that nobody can tell its outcome any more.
fn has_lost_its_home(world: &World, id: &BundleId) -> bool {
    world.network.home(id).is_some_and(|home| world.network.departures.has_left(home))
}

/// Clients learn of a new ledger from a gateway, and then use any. That may be one that has missed it.
fn known_network(world: &World) -> &Network {
    let gateways = world.members(NodeId::GATEWAYS).into_iter().map(|id| world.node(id));
    let known = gateways.filter(|node| node.is_informed).map(|node| &node.file.network);
    known.min_by_key(|network| network.revision).expect("some gateway hears of every revision")
}

#[cfg(test)]
mod tests {
    use sb_ledger::{BlockSize, StandardPolicy};
    use sb_protocol::{Address, Step, action::kind::PAYMENTS};

    use super::*;
    use crate::Story;

    #[test]
    fn only_a_doubt_that_can_have_begun_and_not_ended_excuses_in_doubt() {
        let network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]);
        let [ledger, other] = [0, 1].map(|place| network.ledgers[place].name);
        let mut story = Story::start(0, network.clone(), Story::genesis(2, 2));
        let id = story.sign_payment(&Story::user(1), 1, &[ledger]).bundle.id(&network).unwrap();
        let is_excused = |story: &Story| may_fear_a_rollback(&story.world, &id, story.now_ms());
        let (archives, others) = (story.archives(), story.members(other));

        others.iter().chain(&archives[..1]).for_each(|&id| story.kill(id));
        assert!(!is_excused(&story), "two archives have run all along");
        story.kill(archives[1]);
        archives[..2].iter().for_each(|&id| story.boot(id));
        story.wait_ms(2 * DOUBT_ENDS_MS);
        assert!(is_excused(&story), "the other ledger may know better");
        others.iter().for_each(|&id| story.boot(id));
        story.wait_ms(DOUBT_ENDS_MS + 100);
        assert!(!is_excused(&story), "every group has had time to answer");
        archives.iter().for_each(|&id| story.kill(id));
        archives.iter().for_each(|&id| story.boot(id));
        assert!(is_excused(&story), "the archives alone have just restarted");
    }

    #[test]
    fn a_single_that_was_on_its_way_at_a_cut_counts_towards_the_next_block() {
        let (network, user) = (Story::network(&[(PAYMENTS, 0)]), Story::user(1));
        let ledger = network.ledgers[0].name;
        let policy = StandardPolicy {
            block_size: BlockSize { singles: 1, parts: 1 },
            singles_wait_for_cut: true,
            ..Default::default()
        };
        let mut story = Story::start_with_policy(0, network, Story::genesis(2, 2), (ledger, policy));
        let pay = vec![Step::transfer(ledger, user.address(), Address([7; 20]), 1)];
        let [first, second] = [(); 2].map(|()| story.sign(&user, 60, pay.clone()));
        story.delay_by(|_, _| 20);
        story.wait_until_slot_age(990);
        let (mut clients, world) = (Clients::new(story.world.plan.clone()), &mut story.world);
        let mut send_and_wait = |signed, duration_ms, was_refused_before: bool| {
            let id = clients.send(world, signed, None);
            clients.transaction(id).answered_ms = was_refused_before.then_some(0);
            for _ in 0..duration_ms {
                world.tick();
                clients.tick(world);
            }
            (clients.transactions[&id].outcome, clients.transactions[&id].answered_ms)
        };

        assert_eq!(send_and_wait(first, 1005, true).0, None);
        let (outcome, answered_ms) = send_and_wait(second, 300, false);
        assert!(
            outcome.is_none() && answered_ms.is_some(),
            "its refusal is an answer, since the block is full"
        );
    }
}
