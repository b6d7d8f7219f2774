//! Builds a record and its chains by hand. Times count from the story's start, and block `n` is of
//! slot `n`.

use std::{collections::BTreeMap, sync::Arc};

use sb_audit::{Allowances, Answer, Call, Flaw, Options, Record, Seen, Sent, Setting, Verdict, check};
use sb_protocol::{
    Address, Block, BuilderInfo, Bundle, BundleId, CheckedBundle, Failure, Genesis, GroupKey, Hash, Header,
    LedgerInfo, LinkedSection, Name, Network, Salt, ScarceEvent, SealedLink, SignedBundle, SignedHeader,
    Status, Step, Wallet, action::kind, eip712, root,
};

pub(crate) const PAY: Name = Name::new("payments-0");
pub(crate) const TICKETS: Name = Name::new("ticketing-0");
pub(crate) const MARKET: Name = Name::new("marketplace-0");
pub(crate) const POINTS: Name = Name::new("loyalty-0");
/// Two counted seats, and ten numbered ones, at 30 each.
pub(crate) const GIG: Name = Name::new("gig");
pub(crate) const OPERA: Name = Name::new("opera");
pub(crate) const BUILDER: Name = Name::new("builder-0");
pub(crate) const RIVAL: Name = Name::new("builder-1");
pub(crate) const START_S: u64 = 1_800_000_000;
const SLOTS: u64 = 12;

/// Ann, Bob and Cat are users, with 100 each. The shop is the merchant, and organizes both events.
#[derive(Clone, Copy)]
pub(crate) enum Who {
    Ann,
    Bob,
    Cat,
    Shop,
    Issuer,
}

impl Who {
    const ALL: [Self; 5] = [Self::Ann, Self::Bob, Self::Cat, Self::Shop, Self::Issuer];

    fn wallet(self) -> Wallet {
        Wallet::derive(0, "story", self as u64)
    }

    pub(crate) fn address(self) -> Address {
        self.wallet().address()
    }
}

/// A part's place in a block.
#[derive(Clone)]
pub(crate) struct Place {
    pub(crate) ledger: Name,
    pub(crate) slot: u64,
    pub(crate) part: CheckedBundle,
    /// For a void part, when it was settled.
    pub(crate) void_until_ms: Option<u64>,
    /// Whether it is in the own section, though its bundle has other parts.
    pub(crate) is_in_own_section: bool,
}

pub(crate) type ChainsByName = BTreeMap<Name, Vec<Block>>;

pub(crate) struct Story {
    pub(crate) setting: Setting,
    pub(crate) sent: Vec<Sent>,
    pub(crate) calls: Vec<Call>,
    pub(crate) places: Vec<Place>,
    /// Changes each header before it is signed, and the chains after.
    pub(crate) alter_header: fn(&mut Header),
    pub(crate) alter_chains: fn(&mut ChainsByName),
    /// The expiry of what is sent from now on.
    pub(crate) expiry_s: u64,
    /// The home of the bundles that are sent from now on.
    pub(crate) home: Name,
    /// A ledger that lists the last builder group first.
    pub(crate) reverses_groups: Option<Name>,
}

pub(crate) fn time_ms(since_start_ms: u64) -> u64 {
    START_S * 1000 + since_start_ms
}

/// The number of the link of `slot`.
fn link_number(slot: u64) -> u64 {
    100 + slot
}

pub(crate) fn applied(id: BundleId, slot: u64) -> Status {
    Status::Applied { at: if id.single_on().is_some() { slot } else { link_number(slot) } }
}

pub(crate) fn pay(from: Who, to: Who, amount: u64) -> Step {
    Step::transfer(PAY, from.address(), to.address(), amount)
}

/// One seat of the gig, or with a number, of the opera.
pub(crate) fn checkout(buyer: Who, seat: u32) -> Vec<Step> {
    let event = if seat == 0 { GIG } else { OPERA };
    vec![pay(buyer, Who::Shop, 30), Step { seat, ..Step::buy_ticket(TICKETS, buyer.address(), event, 1, 1) }]
}

fn key(group: Name) -> GroupKey {
    GroupKey::from_secret(*blake3::hash(group.as_bytes()).as_bytes())
}

fn setting() -> Setting {
    let kinds = [
        (PAY, kind::PAYMENTS),
        (TICKETS, kind::TICKETING),
        (MARKET, kind::MARKETPLACE),
        (POINTS, kind::LOYALTY),
    ];
    let network = Network {
        name: Name::new("story"),
        revision: 1,
        slot_ms: 1000,
        delay_ms: 0,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: kinds
            .map(|(name, kind)| LedgerInfo { name, kind, key: key(name).public(), members: vec![0] })
            .into(),
        builders: vec![BuilderInfo {
            name: BUILDER,
            key: key(BUILDER).public(),
            members: vec![0],
            from_expiry_s: 0,
        }],
        gateways: vec![0],
        key_changes: Default::default(),
        departures: Default::default(),
    };
    let organizer = Who::Shop.address();
    let event =
        |name, seats, numbered| ScarceEvent { name, ledger: TICKETS, organizer, seats, numbered, price: 30 };
    let genesis = Genesis {
        issuer: Who::Issuer.address(),
        users: [Who::Ann, Who::Bob, Who::Cat].map(Who::address).into(),
        merchants: vec![organizer],
        balance: 100,
        accounts_per_ledger: 50_000_000,
        events: vec![event(GIG, 2, false), event(OPERA, 10, true)],
        creators: vec![sb_protocol::action::ANYONE],
        ..Genesis::default()
    };
    Setting { network: network.into(), genesis: genesis.into(), allowances: Allowances::default() }
}

impl Story {
    pub(crate) fn new() -> Self {
        Self {
            setting: setting(),
            sent: Vec::new(),
            calls: Vec::new(),
            places: Vec::new(),
            alter_header: |_| {},
            alter_chains: |_| {},
            expiry_s: 60,
            home: BUILDER,
            reverses_groups: None,
        }
    }

    /// With [`RIVAL`] as a second builder group.
    pub(crate) fn with_a_rival() -> Self {
        let mut story = Self::new();
        let rival = BuilderInfo { name: RIVAL, key: key(RIVAL).public(), members: vec![0], from_expiry_s: 0 };
        Arc::make_mut(&mut story.setting.network).builders.push(rival);
        story
    }

    /// Signs and sends a bundle, with one attempt.
    pub(crate) fn send(&mut self, at_ms: u64, steps: Vec<Step>, answer: Answer) -> BundleId {
        let (network, expires_at) = (&self.setting.network, (START_S + self.expiry_s) as u32);
        let salt = Salt(((self.sent.len() as u64) << 32).to_be_bytes());
        let mut bundle = Bundle { network: network.name, steps, expires_at, salt };
        if network.builders.len() > 1 && bundle.only_ledger().is_none() {
            bundle.choose_home(self.home, network);
        }
        let wallet = |address| Who::ALL.into_iter().find(|who| who.address() == address).unwrap().wallet();
        let digest = eip712::bundle_digest(&bundle);
        let signatures = bundle.signers().into_iter().map(|who| wallet(who).sign_digest(&digest)).collect();
        let id = Sent::id_of(&bundle, network);
        self.sent.push(Sent {
            id,
            sent_ms: time_ms(at_ms),
            flaw: None,
            signed: SignedBundle::new(bundle, signatures),
        });
        self.see(at_ms, Seen::Attempt(id, answer));
        id
    }

    /// Marks what was sent last as invalid on purpose.
    pub(crate) fn flaw(&mut self, flaw: Flaw) {
        self.sent.last_mut().unwrap().flaw = Some(flaw);
    }

    /// A call that takes 5 ms.
    pub(crate) fn see(&mut self, at_ms: u64, seen: Seen) {
        self.calls.push(Call { gateway: 0, asked_ms: time_ms(at_ms), answered_ms: time_ms(at_ms + 5), seen });
    }

    /// Gives each part its place in the blocks of `slot`.
    pub(crate) fn place(&mut self, id: BundleId, slot: u64, void_until_ms: Option<u64>) {
        let SignedBundle { bundle, signatures, .. } =
            self.sent.iter().find(|sent| sent.id == id).unwrap().signed.clone();
        let part = CheckedBundle::new(id, bundle, signatures);
        let place =
            |ledger| Place { ledger, slot, part: part.clone(), void_until_ms, is_in_own_section: false };
        self.places.extend(part.bundle.ledgers().into_iter().map(place));
    }

    /// A bundle that is sent half a slot before `slot`, lands in it, and is seen to 100 ms into it.
    pub(crate) fn applies(&mut self, slot: u64, steps: Vec<Step>) -> BundleId {
        let id = self.send(slot * 1000 - 500, steps, Answer::Acknowledged);
        self.place(id, slot, None);
        self.see(slot * 1000 + 100, Seen::Status(id, applied(id, slot)));
        id
    }

    /// As [`Self::applies`], for one that fails.
    pub(crate) fn fails(&mut self, slot: u64, steps: Vec<Step>, failure: Failure) -> BundleId {
        let id = self.send(slot * 1000 - 500, steps, Answer::Acknowledged);
        self.see(slot * 1000 + 100, Seen::Status(id, Status::Failed(failure)));
        id
    }

    pub(crate) fn record(&self) -> Record {
        let mut record = Record::default();
        self.sent.iter().for_each(|sent| record.sent(sent));
        self.calls.iter().for_each(|call| record.call(call));
        record
    }

    pub(crate) fn chains(&self) -> ChainsByName {
        let mut chains = ChainsByName::new();
        for ledger in &self.setting.network.ledgers {
            let chain = chains.entry(ledger.name).or_default();
            for slot in 1..=SLOTS {
                chain.push(self.block(
                    ledger.name,
                    slot,
                    chain.last().map(|last| last.seal.hash).unwrap_or_default(),
                ));
            }
        }
        (self.alter_chains)(&mut chains);
        chains
    }

    fn block(&self, ledger: Name, slot: u64, parent: Hash) -> Block {
        let here = self.places.iter().filter(|place| (place.ledger, place.slot) == (ledger, slot));
        let (own, linked): (Vec<&Place>, Vec<&Place>) =
            here.partition(|place| place.is_in_own_section || place.part.id.single_on().is_some());
        let network = &self.setting.network;
        let section = |group| {
            let settled_at_ms = time_ms(slot * 1000 + 60);
            let mut section = LinkedSection { group, committed: Vec::new(), void: Vec::new(), settled_at_ms };
            let at_home = linked.iter().filter(|place| network.home(&place.part.id) == Some(group));
            for (index, place) in (0..).zip(at_home) {
                if let Some(until_ms) = place.void_until_ms {
                    section.void.push((index, place.part.id));
                    section.settled_at_ms = time_ms(until_ms);
                } else {
                    section.committed.push(place.part.clone().into());
                }
            }
            section
        };
        let mut sections = Vec::from_iter(network.builders.iter().map(|builder| section(builder.name)));
        if self.reverses_groups == Some(ledger) {
            sections.reverse();
        }
        let link = |section: &LinkedSection| SealedLink {
            group: section.group,
            number: link_number(slot),
            accepted: root(section.accepted()),
        };
        let mut header = Header {
            network: self.setting.network.name,
            ledger,
            height: slot,
            slot: START_S + slot,
            sealed_at_ms: time_ms(slot * 1000 + 40),
            parent,
            own: root(own.iter().map(|place| place.part.id)),
            links: sections.iter().map(link).collect(),
            settled: Hash::default(),
            effects: Hash::default(),
        };
        (self.alter_header)(&mut header);
        let seal = SignedHeader { hash: header.hash(), signature: key(ledger).sign(&header.hash()), header };
        Block { seal, own: own.iter().map(|place| Arc::new(place.part.clone())).collect(), linked: sections }
    }

    pub(crate) fn verdict(&self) -> Verdict {
        self.verdict_with_liar(None)
    }

    pub(crate) fn verdict_with_liar(&self, liar: Option<Name>) -> Verdict {
        check(
            &self.setting,
            &self.record(),
            &self.chains(),
            &Options { threads: 1, liar, ..Options::default() },
        )
        .unwrap()
    }
}
