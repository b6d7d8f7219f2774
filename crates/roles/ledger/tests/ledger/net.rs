//! Three ledgers on one clock, and what a gateway can do with them.

use std::{collections::BTreeMap, sync::Arc};

use sb_execution::{
    Range, Rulebook, View,
    kinds::{Money, Ticketing},
};
use sb_group::{Message, Request, Response, Trouble};
use sb_ledger::{LedgerState, StandardPolicy};
use sb_protocol::{
    Block, Bundle, BundleId, CheckedBundle, Name, Network, NodeId, PartStatus, Refusal, Salt, Status, Step,
    Wallet, format::Format, wire,
};

use crate::{cast::*, node::Node};

const TICK_MS: u64 = 10;
const PING_MS: u64 = 100;
/// For how long a bundle lives, unless a test says otherwise.
const LIFETIME_S: u32 = 20;

/// A call that has been made.
#[derive(Clone, Copy)]
pub(crate) struct Asked(Name, u64);

/// All that a faulty builder might hope to change.
#[derive(Debug, PartialEq)]
pub(crate) struct Picture {
    /// Every balance and every count of tickets, with the holds on them.
    views: Vec<View>,
    /// What each ledger's finished blocks hold.
    landed: Vec<(Name, BundleId)>,
}

pub(crate) struct Net {
    pub(crate) network: Arc<Network>,
    /// Whether [`BUILDER`] pings the ledgers, as a running builder does.
    pub(crate) builder_pings: bool,
    /// How many parts at the end of each candidate it offers as chained.
    pub(crate) chained: u32,
    nodes: BTreeMap<Name, Node>,
    uptime_ms: u64,
    serial: u64,
}

impl Net {
    /// Ledgers that have made a few blocks, at the start of a slot. The ticketing ledger is a block behind.
    pub(crate) fn start() -> Self {
        Self::start_with(&Rulebook::standard())
    }

    pub(crate) fn start_with(rulebook: &Rulebook) -> Self {
        Self::start_on(network(), rulebook)
    }

    pub(crate) fn start_on(network: Network, rulebook: &Rulebook) -> Self {
        Self::start_in(Format::newest().number, network, rulebook)
    }

    pub(crate) fn start_in(format: u16, network: Network, rulebook: &Rulebook) -> Self {
        let (slot_ms, network) = (network.slot_ms, Arc::new(network));
        let nodes =
            LEDGERS.map(|name| (name, Node::found_with(&network, name, rulebook.clone(), format))).into();
        let mut net = Self { network, builder_pings: true, chained: 0, nodes, uptime_ms: 0, serial: 0 };
        let late = net.nodes.remove(&TICKETS).unwrap();
        net.wait_ms(slot_ms);
        net.nodes.insert(TICKETS, late);
        net.wait_ms(2 * slot_ms);
        assert_ne!(net.last_cut(TICKETS), net.last_cut(CASH));
        net
    }

    pub(crate) fn slot(&self) -> u64 {
        (START_MS + self.uptime_ms) / self.network.slot_ms
    }

    pub(crate) fn ms_into_slot(&self) -> u64 {
        (START_MS + self.uptime_ms) % self.network.slot_ms
    }

    pub(crate) fn wait_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            self.uptime_ms += TICK_MS;
            for node in self.nodes.values_mut() {
                node.run_at(self.uptime_ms);
                // The retention counts only the time in which a gateway could ask.
                if self.uptime_ms.is_multiple_of(PING_MS) {
                    node.receive(
                        gateway(),
                        &Message::Ping { awaited: Vec::new(), delay_ms: 0, is_served: true },
                    );
                }
                if self.builder_pings && self.uptime_ms.is_multiple_of(PING_MS) {
                    node.receive(
                        BUILDER,
                        &Message::Ping { awaited: Vec::new(), delay_ms: 0, is_served: false },
                    );
                }
            }
        }
    }

    /// Runs only `ledger`, and in long steps, until it has cut the block at `height`.
    #[allow(dead_code, reason = "only the tests of pruning wait so long")]
    pub(crate) fn hurry_to(&mut self, ledger: Name, height: u64) {
        self.nodes.retain(|&name, _| name == ledger);
        while self.last_cut(ledger) < height {
            let uptime_ms = self.uptime_ms + self.network.slot_ms / 2;
            self.uptime_ms = uptime_ms;
            self.node(ledger).run_at(uptime_ms);
        }
    }

    /// Lets this time go by with every ledger frozen.
    #[allow(dead_code, reason = "only the tests of rounds freeze them")]
    pub(crate) fn freeze_ms(&mut self, duration_ms: u64) {
        self.uptime_ms += duration_ms;
        self.nodes.values_mut().for_each(|node| node.host.now_ms = self.uptime_ms);
    }

    /// Waits for the next cut, and returns its slot.
    pub(crate) fn next_slot(&mut self) -> u64 {
        self.wait_ms(self.network.slot_ms - self.ms_into_slot());
        self.slot()
    }

    /// Waits for the next cut, and returns the payments ledger's height at it.
    pub(crate) fn next_block(&mut self) -> u64 {
        self.next_slot();
        self.last_cut(CASH)
    }

    /// The height of the last block that `ledger` has cut.
    pub(crate) fn last_cut(&self, ledger: Name) -> u64 {
        self.chain(ledger).base().map_or(self.chain(ledger).height(), |base| base.height)
    }

    pub(crate) fn node(&mut self, ledger: Name) -> &mut Node {
        self.nodes.get_mut(&ledger).unwrap()
    }

    pub(crate) fn chain(&self, ledger: Name) -> &LedgerState {
        self.nodes[&ledger].ledger.core().unwrap()
    }

    pub(crate) fn set_policy(&mut self, ledger: Name, policy: StandardPolicy) {
        self.node(ledger).ledger.settings_mut().policy = Box::new(policy);
    }

    /// Cuts the power of `ledger`, and waits until it leads again.
    pub(crate) fn restart(&mut self, ledger: Name) {
        self.nodes.get_mut(&ledger).unwrap().lose_power(&self.network);
        self.within_seconds(|net| net.nodes[&ledger].ledger.is_leading().then_some(()));
    }

    /// Restarts it on the next revision, which names this `format`.
    pub(crate) fn restart_in(&mut self, ledger: Name, format: u16) {
        self.network = Arc::new(Network { revision: self.network.revision + 1, ..(*self.network).clone() });
        self.node(ledger).host.format = format;
        self.restart(ledger);
    }

    fn within_seconds<T>(&mut self, look: impl Fn(&Self) -> Option<T>) -> T {
        for _ in 0..3000 / TICK_MS {
            match look(self) {
                Some(found) => return found,
                None => self.wait_ms(TICK_MS),
            }
        }
        panic!("it did not happen within three seconds")
    }

    pub(crate) fn send(&mut self, from: NodeId, ledger: Name, request: Request) -> Asked {
        self.serial += 1;
        let call =
            Message::Call { serial: self.serial, request: request.into(), mark: None, shown: Vec::new() };
        self.node(ledger).receive(from, &call);
        Asked(ledger, self.serial)
    }

    pub(crate) fn answer(&self, Asked(ledger, serial): Asked) -> Option<Response> {
        self.nodes[&ledger].answer(serial)
    }

    pub(crate) fn await_answer(&mut self, asked: Asked) -> Response {
        self.within_seconds(|net| net.answer(asked))
    }

    pub(crate) fn ask(&mut self, from: NodeId, ledger: Name, request: Request) -> Response {
        let asked = self.send(from, ledger, request);
        self.await_answer(asked)
    }

    /// A single, or a bundle whose home is [`BUILDER`].
    pub(crate) fn sign(&mut self, wallet: &Wallet, steps: Vec<Step>) -> CheckedBundle {
        self.sign_for(BUILDER.group, LIFETIME_S, wallet, steps)
    }

    /// A single, or a bundle whose home is `group`.
    pub(crate) fn sign_for(
        &mut self,
        group: Name,
        lifetime_s: u32,
        wallet: &Wallet,
        steps: Vec<Step>,
    ) -> CheckedBundle {
        let expires_at = ((START_MS + self.uptime_ms) / 1000) as u32 + lifetime_s;
        let bundle = Bundle { network: NETWORK, steps, expires_at, salt: Salt::default() };
        wallet.sign(self.salt_for(group, bundle)).check(&self.network).unwrap()
    }

    /// `bundle` with a fresh salt, under which its home is `group` unless it is a single.
    pub(crate) fn salt_for(&mut self, group: Name, mut bundle: Bundle) -> Bundle {
        loop {
            self.serial += 1;
            bundle.salt = Salt(self.serial.to_be_bytes());
            let id = bundle.id(&self.network).unwrap();
            if id.single_on().is_some() || self.network.home(&id) == Some(group) {
                return bundle;
            }
        }
    }

    /// Sends a single to the payments ledger.
    pub(crate) fn save(&mut self, single: &CheckedBundle) -> Result<Status, Refusal> {
        match self.ask(
            gateway(),
            single.bundle.only_ledger().unwrap_or(CASH),
            Request::Save {
                bundles: vec![single.to_signed()],
                watch: false,
                within_ms: Vec::new(),
                senders: Vec::new(),
            },
        ) {
            Response::Saved(mut verdicts) => verdicts.remove(0).map(|(_, status)| status),
            other => panic!("{other:?}"),
        }
    }

    pub(crate) fn status(&mut self, single: &CheckedBundle) -> Status {
        let ledger = single.bundle.only_ledger().unwrap_or(CASH);
        match self.ask(gateway(), ledger, Request::Status { ids: vec![single.id], watch: false }) {
            Response::Statuses(statuses) => statuses[0].expect("it is at home here"),
            other => panic!("{other:?}"),
        }
    }

    pub(crate) fn part(&mut self, ledger: Name, bundle: &CheckedBundle) -> Result<PartStatus, Trouble> {
        match self.ask(gateway(), ledger, Request::Part(bundle.id)) {
            Response::Part(status) => Ok(status),
            Response::Trouble(trouble) => Err(trouble),
            other => panic!("{other:?}"),
        }
    }

    pub(crate) fn block(&mut self, ledger: Name, height: u64) -> Result<Block, Trouble> {
        match self.ask(gateway(), ledger, Request::Block(height)) {
            Response::Block(bytes) => Ok(wire::decode(&bytes).unwrap()),
            Response::Trouble(trouble) => Err(trouble),
            other => panic!("{other:?}"),
        }
    }

    /// Someone's money and tickets for the gig. Neither may be held.
    pub(crate) fn owns(&self, owner: &Wallet) -> (u64, u64) {
        let exactly = |ledger, key| match self.chain(ledger).views(&[key])[0] {
            View::Counter(Range { low, high }) if low == high => low,
            ref held => panic!("{held:?}"),
        };
        let owner = owner.address();
        (exactly(CASH, Money::balance(owner)), exactly(TICKETS, Ticketing::tickets(GIG, owner)))
    }

    pub(crate) fn picture(&mut self) -> Picture {
        let people = [ALICE.address(), BOB.address(), SHOP];
        let keys = people.map(|who| [Money::balance(who), Ticketing::tickets(GIG, who)]).concat();
        let mut picture = Picture { views: Vec::new(), landed: Vec::new() };
        for ledger in LEDGERS {
            let chain = self.chain(ledger);
            picture.views.extend(chain.views(&keys));
            picture.views.extend(chain.views(&[Ticketing::seats_left(GIG)]));
            for height in 1..=chain.height() {
                let Ok(block) = self.block(ledger, height) else { continue };
                let parts = block.linked.iter().flat_map(|section| &section.committed);
                picture.landed.extend(block.own.iter().chain(parts).map(|bundle| (ledger, bundle.id)));
            }
        }
        picture
    }
}
