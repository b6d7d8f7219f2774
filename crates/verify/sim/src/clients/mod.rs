//! Clients, which know the network through the gateways' API alone, and write down all that they see.

mod chains;
mod eth;
mod excuses;
mod lied_to;
mod overload;
mod reads;
mod retention;
mod rush;
mod sends;
mod workload;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr},
    sync::Arc,
};

pub(crate) use chains::Fetch;
use sb_audit::{Answer, Call, Record, Seen};
use sb_client::{
    ApiError, Notice,
    api::{Reply, Request},
};
use sb_gateway::{CallId, Origin, Output};
use sb_protocol::{BundleId, Name, Network, NodeId, PartStatus, Refusal, Status};
pub(crate) use sends::Transaction;

use self::{
    excuses::{is_sound_since, soundest},
    retention::Ages,
    workload::Workload,
};
use crate::{
    Plan,
    dice::Dice,
    evm::EthChains,
    world::{EPOCH_MS, News, World},
};

/// The pause before a call that came to nothing is made again.
const RETRY_MS: u64 = 40;

/// What a call is for.
#[derive(Debug, Clone)]
enum Errand {
    /// To send a transaction, and with `notify` to hear its outcome on a subscription.
    Send { id: BundleId, notify: bool },
    /// To send many bundles of a rush.
    Rush(Vec<BundleId>),
    /// To wait for a saved transaction's outcome.
    Wait(BundleId),
    /// To fetch a ledger's next block.
    Fetch(Name),
    /// To write down the answer, if there is one.
    Read(Box<Request>),
}

struct OpenCall {
    errand: Errand,
    gateway: u16,
    asked_ms: u64,
    /// The network as the gateway knew it then.
    known: Arc<Network>,
}

/// A ledger that may serve from old disks, since the operator has sworn that they are not.
pub(crate) struct FalseOath {
    pub(crate) ledger: Name,
    /// Those disks hold all that it had committed by then.
    pub(crate) kept_until_ms: u64,
}

pub(crate) struct Clients {
    pub(crate) record: Record,
    pub(crate) transactions: BTreeMap<BundleId, Transaction>,
    pub(crate) chains: BTreeMap<Name, Fetch>,
    /// The highest whole block that a client has been shown of each ledger.
    shown_heights: BTreeMap<Name, u64>,
    pub(crate) eth_chains: EthChains,
    /// How often a transaction's status was *pruned*.
    pub(crate) pruned_statuses: u64,
    /// The probes whose waits are being timed.
    pub(crate) timed_probes: Vec<BundleId>,
    pub(crate) false_oath: Option<FalseOath>,
    /// In the order in which they were first sent.
    sent: Vec<BundleId>,
    /// Each call that was refused since clocks disagree on its transaction's expiry.
    pub(crate) disputes: Vec<(BundleId, std::ops::Range<u64>)>,
    open: BTreeMap<CallId, OpenCall>,
    /// By when they are due and the order in which they were put off, each with the gateway to keep to.
    agenda: BTreeMap<(u64, u64), (Errand, Option<u16>)>,
    /// The transactions whose outcomes are to come on a gateway's subscription, with when that was asked for.
    subscribed: BTreeMap<(u16, BundleId), u64>,
    /// The ledger of each `eth_sendRawTransaction` that has ended, and when it did.
    wallet_sends: Vec<(Name, u64)>,
    /// For each ledger that is about to leave, the singles whose statuses are still to be read again.
    unrecalled: BTreeMap<Name, BTreeSet<BundleId>>,
    ages: Ages,
    counter: u64,
    workload: Workload,
    probes: Workload,
    dice: Dice,
}

impl Clients {
    pub(crate) fn new(plan: Arc<Plan>) -> Self {
        Self {
            record: Record::default(),
            transactions: BTreeMap::new(),
            chains: BTreeMap::new(),
            shown_heights: BTreeMap::new(),
            eth_chains: EthChains::default(),
            pruned_statuses: 0,
            timed_probes: Vec::new(),
            false_oath: None,
            sent: Vec::new(),
            disputes: Vec::new(),
            open: BTreeMap::new(),
            agenda: BTreeMap::new(),
            subscribed: BTreeMap::new(),
            wallet_sends: Vec::new(),
            unrecalled: BTreeMap::new(),
            ages: Ages::default(),
            counter: 0,
            dice: Dice::new(plan.seed, "clients"),
            workload: Workload::new(plan.clone(), "workload"),
            probes: Workload::new(plan, "probes"),
        }
    }

    /// Takes in what the gateways have said, and makes the calls that are due.
    pub(crate) fn tick(&mut self, world: &mut World) {
        self.rewind_chains(world);
        if world.network.retention_s.is_some() && world.now_ms.is_multiple_of(world.network.slot_ms) {
            self.eth_chains.follow(world);
        }
        for (gateway, news) in std::mem::take(&mut world.news) {
            match news {
                News::Output(Output::Answer(call, answer)) => {
                    let call = self.open.remove(&call).expect("a gateway answers a call once");
                    self.answered(world, call, answer);
                }
                News::Output(Output::Outcomes(_, notices)) => {
                    for notice in notices {
                        match notice {
                            Notice::Report(report) => self.notified(world, gateway, report),
                            Notice::Untold { id, error } => self.untold(world, gateway, id, &error),
                        }
                    }
                }
                News::HungUp => self.hung_up(world, gateway),
            }
        }
        while let Some(due) = self.agenda.first_entry().filter(|due| due.key().0 <= world.now_ms) {
            let (errand, gateway) = due.remove();
            self.run(world, errand, gateway);
        }
        self.note_hindrances(world);
    }

    /// What they still wait for, if anything.
    pub(crate) fn unfinished(&self) -> Option<String> {
        let errands =
            self.open.values().map(|call| &call.errand).chain(self.agenda.values().map(|(errand, _)| errand));
        let errand = errands.into_iter().find(|errand| !matches!(errand, Errand::Fetch(_)));
        let untold = || {
            self.subscribed.keys().next().map(|(gateway, id)| format!("gateway {gateway} to tell of {id}"))
        };
        errand.map(|errand| format!("an answer to {errand:?}")).or_else(untold)
    }

    fn put_off(&mut self, until_ms: u64, errand: Errand) {
        self.counter += 1;
        self.agenda.insert((until_ms, self.counter), (errand, None));
    }

    /// Makes the call, through the gateway `drawn` for it if that is still sound, and says through which.
    fn run(&mut self, world: &mut World, errand: Errand, drawn: Option<u16>) -> Option<u16> {
        let mut gateways = match (&errand, drawn) {
            (Errand::Wait(id), _) | (Errand::Send { id, .. }, Some(_)) => {
                soundest(world, id, &self.transactions[id])
            }
            _ => Vec::new(),
        };
        if gateways.is_empty() {
            gateways.clone_from(&world.network.gateways);
            gateways.retain(|&number| world.node(NodeId::gateway(number)).role().is_some());
        }
        if matches!(errand, Errand::Fetch(_)) {
            // A liar's blocks are not believed, and a fetch that waits for them falls behind the pruning.
            gateways.retain(|&number| !world.plan.is_lying_gateway(number));
        }
        if gateways.is_empty() {
            self.put_off(world.now_ms + RETRY_MS, errand);
            return None;
        }
        let gateway = drawn
            .filter(|&number| is_sound_since(world, number, world.now_ms))
            .unwrap_or_else(|| self.dice.pick(&gateways));
        let request = match &errand {
            &Errand::Send { id, notify } => self.request_to_send(world, id, notify),
            Errand::Rush(ids) => self.request_to_rush(ids),
            &Errand::Wait(id) => self.request_to_wait(id),
            Errand::Fetch(ledger) => self.chains[ledger].request(*ledger),
            Errand::Read(request) => (**request).clone(),
        };
        self.counter += 1;
        let origin = Origin::new(self.dice.below(4), IpAddr::V4(Ipv4Addr::LOCALHOST));
        world.call(gateway, CallId(self.counter), origin, request);
        let known = world.node(NodeId::gateway(gateway)).file.network.clone();
        self.open.insert(CallId(self.counter), OpenCall { errand, gateway, asked_ms: world.now_ms, known });
        Some(gateway)
    }

    fn answered(&mut self, world: &mut World, call: OpenCall, answer: Result<Reply, ApiError>) {
        if self.may_be_a_lie(world, &call) {
            return self.disbelieve(world, &call);
        }
        self.check_age(world, &call.errand, &answer);
        match &call.errand {
            &Errand::Send { id, notify } => self.attempted(world, &call, (id, notify), answer),
            Errand::Rush(ids) => self.rushed(world, &call, ids, answer),
            &Errand::Wait(id) => self.waited(world, &call, id, answer),
            &Errand::Fetch(ledger) => self.fetched(world, &call, ledger, answer),
            Errand::Read(request) => self.read(world, &call, request, answer),
        }
    }

    fn hung_up(&mut self, world: &mut World, gateway: u16) {
        for (_, call) in self.open.extract_if(.., |_, call| call.gateway == gateway).collect::<Vec<_>>() {
            self.answered(world, call, Err(ApiError::OutcomeUnknown));
        }
        for ((_, id), _) in self.subscribed.extract_if(.., |(at, _), _| *at == gateway).collect::<Vec<_>>() {
            self.put_off(world.now_ms, Errand::Wait(id));
        }
    }

    fn note(&mut self, world: &World, &OpenCall { gateway, asked_ms, .. }: &OpenCall, seen: Seen) {
        tracing::debug!("{} ms: asked at {asked_ms} ms, gateway {gateway} shows {seen:?}", world.now_ms);
        if matches!(&seen, Seen::State(ledger, ..) if world.spent_ledgers.contains(ledger)) {
            return;
        }
        if let Seen::Block(block) = &seen
            && block.contents.is_some()
        {
            let highest = self.shown_heights.entry(block.ledger).or_default();
            *highest = block.height.max(*highest);
        }
        let denial = match seen {
            Seen::Status(id, Status::Unknown | Status::Never | Status::Pending(_))
            | Seen::Attempt(id, Answer::Refused(Refusal::Expired)) => {
                world.network.home(&id).map(|home| (home, id))
            }
            Seen::Part(id, ledger, PartStatus::Absent) => Some((ledger, id)),
            _ => None,
        };
        if let (Some((denier, id)), Some(oath)) = (denial, &self.false_oath) {
            // A part reaches its ledger's log after its bundle's outcome is told, so only a single's outcome dates it.
            let told_ms =
                self.transactions.get(&id).and_then(|it| it.answered_ms).filter(|_| id.single_on().is_some());
            if denier == oath.ledger && told_ms.is_none_or(|told_ms| told_ms >= oath.kept_until_ms) {
                return;
            }
        }
        let (asked_ms, answered_ms) = (EPOCH_MS + asked_ms, EPOCH_MS + world.now_ms);
        self.record.call(&Call { gateway, asked_ms, answered_ms, seen });
    }
}
