//! The small networks that are checked.

use std::sync::{Arc, LazyLock};

use sb_execution::{Rulebook, Rules};
use sb_protocol::{
    BuilderInfo, Bundle, BundleId, CheckedBundle, Genesis, GroupKey, Hasher, LedgerInfo, Name, Network, Salt,
    ScarceEvent, Step, Veto, Wallet, action::kind,
};

pub(crate) const SLOT_MS: u64 = 1000;
/// Slots run from 1 to this at most. The model names each by the height of its blocks.
const LAST_SLOT: u64 = 2;
/// Every bundle expires just after the last slot.
pub(crate) const EXPIRY_S: u32 = LAST_SLOT as u32 + 1;

pub(crate) const CASH: Name = Name::new("payments-0");
pub(crate) const TICKETS: Name = Name::new("ticketing-0");
pub(crate) const POINTS: Name = Name::new("loyalty-0");
pub(crate) const OPERA: Name = Name::new("opera");
pub(crate) const BUILDERS: [Name; 2] = [Name::new("builder-0"), Name::new("builder-1")];
pub(crate) const SEAT_PRICE: u64 = 60;

/// What a ledger's policy may make of a candidate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Stance {
    AsOffered,
    Reversed,
    VetoFirst(Veto),
}

/// Three ledgers, two builder groups, and what their clients have sent.
///
/// Alice and Bob have 100 in cash and 100 points each. The shop has no cash, and sells the numbered
/// seats of an opera at 60.
pub struct Scenario {
    pub(crate) network: Network,
    /// Bundles are saved from the start. A single is saved just before any cut, or never.
    pub(crate) sent: Vec<Arc<CheckedBundle>>,
    /// What a ledger may do besides taking a candidate as offered.
    pub(crate) stances: Vec<(Name, Stance)>,
    /// Whether every block is in the first slot, and a builder may offer its links on any of them in any order.
    pub(crate) time_goes_back: bool,
    /// If there are chains, how many bundles of a link's first batch come before those that are offered as chained.
    pub(crate) chains_after: Option<usize>,
    /// The slot in which links grow, any run of a candidate's places is offered, and outcomes are told before they are
    /// stored. With batches in both slots, a search takes many minutes.
    pub(crate) batched_slot: Option<u64>,
    pub(crate) last_slot: u64,
}

impl Scenario {
    /// One link holds a bundle over three ledgers and one over two, so it is decided in instalments.
    /// The ticketing ledger may veto.
    pub fn instalments() -> Self {
        let stances =
            vec![(TICKETS, Stance::VetoFirst(Veto::NotNow)), (TICKETS, Stance::VetoFirst(Veto::Never))];
        Self::new(stances)
            .with(BUILDERS[0], &alice(), [checkout(&alice()), vec![tip(POINTS, &alice())]].concat())
            .with(BUILDERS[0], &bob(), vec![tip(CASH, &bob()), tip(POINTS, &bob())])
    }

    /// Two groups want one seat, and a single wants the money that one of them pays for it.
    pub fn rivals() -> Self {
        Self::new(Vec::new())
            .with(BUILDERS[0], &alice(), [checkout(&alice()), vec![tip(POINTS, &alice())]].concat())
            .with(BUILDERS[1], &bob(), checkout(&bob()))
            .with(CASH, &alice(), vec![Step::transfer(CASH, alice().address(), bob().address(), SEAT_PRICE)])
    }

    /// Two groups want one seat, and one of their links also holds a bundle that can be decided first.
    pub fn rivals_in_instalments() -> Self {
        Self::new(Vec::new())
            .with(BUILDERS[0], &alice(), checkout(&alice()))
            .with(BUILDERS[0], &bob(), vec![tip(CASH, &bob()), tip(POINTS, &bob())])
            .with(BUILDERS[1], &bob(), checkout(&bob()))
    }

    /// A bundle and a single each spend what the shop has only if a sale lands. The payments ledger
    /// may reorder.
    pub fn refund() -> Self {
        let refund = |ledger| Step::transfer(ledger, shop().address(), bob().address(), SEAT_PRICE);
        Self::new(vec![(CASH, Stance::Reversed)])
            .with(BUILDERS[0], &alice(), checkout(&alice()))
            .with(BUILDERS[0], &shop(), vec![refund(CASH), refund(POINTS)])
            .with(CASH, &shop(), vec![refund(CASH)])
    }

    /// As [`Self::refund`], but the refund may follow the sale in one link, and the sale may be vetoed.
    pub fn chained_refund() -> Self {
        Self {
            chains_after: Some(1),
            stances: vec![(TICKETS, Stance::VetoFirst(Veto::NotNow))],
            ..Self::refund()
        }
    }

    /// Money goes from Alice to the shop, on to Bob, and on again. The second link of the chain is made on
    /// another ledger than the first.
    pub fn chain_of_three() -> Self {
        let pay = |ledger, from: Wallet, to: Wallet, amount| {
            Step::transfer(ledger, from.address(), to.address(), amount)
        };
        Self { chains_after: Some(1), ..Self::new(Vec::new()) }
            .with(BUILDERS[0], &alice(), checkout(&alice()))
            .with(BUILDERS[0], &shop(), vec![pay(CASH, shop(), bob(), 60), pay(POINTS, shop(), bob(), 60)])
            .with(BUILDERS[0], &bob(), vec![tip(CASH, &bob()), pay(POINTS, bob(), alice(), 160)])
    }

    /// Alice pays the shop on two ledgers, and a bundle that may be chained spends all of that. So does a single.
    pub fn plain_refund() -> Self {
        Self::paid_and_refunded().with(CASH, &shop(), vec![refund_to(&bob())])
    }

    /// The same, with a second bundle in place of the single.
    pub fn two_refunds() -> Self {
        Self::paid_and_refunded().with(BUILDERS[0], &shop(), vec![refund_to(&bob()), tip(POINTS, &shop())])
    }

    /// Alice and Bob each pay the shop, and a refund may be chained to either. The payments ledger may reverse the two
    /// sales, and so lend the other's money. The loyalty ledger may veto the first.
    pub fn chain_after_reordering() -> Self {
        let stances = vec![(CASH, Stance::Reversed), (POINTS, Stance::VetoFirst(Veto::NotNow))];
        Self { chains_after: Some(2), ..Self::new(stances) }
            .with(BUILDERS[0], &alice(), spend(&alice()))
            .with(BUILDERS[0], &bob(), spend(&bob()))
            .with(BUILDERS[0], &shop(), vec![refund_to(&alice()), tip(POINTS, &shop())])
    }

    /// One group has a sale. The other has a bundle that brings the shop nothing, and chains a refund to it.
    pub fn chain_beside_a_rivals_sale() -> Self {
        let gift = Step::transfer(CASH, bob().address(), alice().address(), 1);
        Self { chains_after: Some(1), ..Self::new(Vec::new()) }
            .with(BUILDERS[0], &alice(), spend(&alice()))
            .with(BUILDERS[1], &bob(), vec![gift, tip(POINTS, &bob())])
            .with(BUILDERS[1], &shop(), vec![refund_to(&bob()), tip(POINTS, &shop())])
    }

    /// One group chains a refund to its sale, and the other wants the same money for a second refund.
    pub fn chain_and_a_rival_refund() -> Self {
        Self::paid_and_refunded().with(BUILDERS[1], &shop(), vec![refund_to(&bob()), tip(POINTS, &shop())])
    }

    fn paid_and_refunded() -> Self {
        Self { chains_after: Some(1), ..Self::new(Vec::new()) }
            .with(BUILDERS[0], &alice(), spend(&alice()))
            .with(BUILDERS[0], &shop(), vec![refund_to(&alice()), tip(POINTS, &shop())])
    }

    /// Two groups want Alice's cash, and one of their links also holds a bundle of Bob's.
    pub fn rival_payments() -> Self {
        Self::new(Vec::new())
            .with(BUILDERS[0], &bob(), spend(&bob()))
            .with(BUILDERS[0], &alice(), spend(&alice()))
            .with(BUILDERS[1], &alice(), spend(&alice()))
    }

    /// The same, with links that grow by batches in this `slot`.
    pub fn with_batches_in(self, slot: u64) -> Self {
        Self { batched_slot: Some(slot), ..self }
    }

    /// The same, for one slot only.
    pub fn in_one_slot(self) -> Self {
        Self { last_slot: 1, ..self }
    }

    /// The same, while every group's time keeps going back.
    pub fn as_time_goes_back(self) -> Self {
        Self { time_goes_back: true, ..self }
    }

    /// The slot that is signed for the block at `height`.
    pub(crate) fn slot_at(&self, height: u64) -> u64 {
        if self.time_goes_back { 1 } else { height }
    }

    pub(crate) fn new(stances: Vec<(Name, Stance)>) -> Self {
        let kinds = [(CASH, kind::PAYMENTS), (TICKETS, kind::TICKETING), (POINTS, kind::LOYALTY)];
        let ledger = |(name, kind)| LedgerInfo { name, kind, key: key_of(name).public(), members: vec![0] };
        let builder =
            |name| BuilderInfo { name, key: key_of(name).public(), members: vec![0], from_expiry_s: 0 };
        let network = Network {
            name: Name::new("model"),
            revision: 1,
            slot_ms: SLOT_MS,
            delay_ms: 0,
            max_lifetime_s: Network::LONGEST_LIFETIME_S,
            retention_s: None,
            ledgers: kinds.map(ledger).into(),
            builders: BUILDERS.map(builder).into(),
            gateways: Vec::new(),
            key_changes: Default::default(),
            departures: Default::default(),
        };
        Self {
            network,
            sent: Vec::new(),
            stances,
            time_goes_back: false,
            chains_after: None,
            batched_slot: None,
            last_slot: LAST_SLOT,
        }
    }

    /// Adds a bundle, with a salt that makes `home` the group that saves it.
    pub(crate) fn with(mut self, home: Name, signer: &Wallet, steps: Vec<Step>) -> Self {
        let salted = (0u64..).map(|salt| {
            let (network, salt) = (self.network.name, Salt(salt.to_be_bytes()));
            let bundle = Bundle { network, steps: steps.clone(), expires_at: EXPIRY_S, salt };
            signer.sign(bundle).check(&self.network).expect("a well-formed bundle")
        });
        let at_home = salted.take(64).find(|bundle| self.network.home(&bundle.id) == Some(home));
        self.sent.push(Arc::new(at_home.expect("a group that can be its home")));
        self
    }

    /// What `group` saves, each with its place among all that was sent.
    pub(crate) fn saved_by(&self, group: Name) -> impl Iterator<Item = (usize, &Arc<CheckedBundle>)> {
        self.sent.iter().enumerate().filter(move |(_, sent)| self.network.home(&sent.id) == Some(group))
    }

    pub(crate) fn place_of(&self, id: &BundleId) -> usize {
        self.sent.iter().position(|sent| sent.id == *id).expect("a bundle of the scenario")
    }

    pub(crate) fn rules(&self, ledger: Name) -> Arc<dyn Rules> {
        Rulebook::standard().of(&self.network, ledger).expect("a built-in kind").clone()
    }
}

pub(crate) fn key_of(group: Name) -> GroupKey {
    GroupKey::from_secret(Hasher::new("key").name(group).finish().0)
}

pub(crate) static GENESIS: LazyLock<Genesis> = LazyLock::new(|| {
    let organizer = shop().address();
    let opera =
        ScarceEvent { name: OPERA, ledger: TICKETS, organizer, seats: 9, numbered: true, price: SEAT_PRICE };
    let users = vec![alice().address(), bob().address()];
    Genesis { users, merchants: vec![organizer], balance: 100, events: vec![opera], ..Genesis::default() }
});

pub(crate) fn alice() -> Wallet {
    Wallet::derive(0, "user", 0)
}

pub(crate) fn bob() -> Wallet {
    Wallet::derive(0, "user", 1)
}

pub(crate) fn shop() -> Wallet {
    Wallet::derive(0, "merchant", 0)
}

/// Buys the first seat.
pub(crate) fn checkout(buyer: &Wallet) -> Vec<Step> {
    let payment = Step::transfer(CASH, buyer.address(), shop().address(), SEAT_PRICE);
    vec![payment, Step { seat: 1, ..Step::buy_ticket(TICKETS, buyer.address(), OPERA, 1, 1) }]
}

/// Pays the shop more than half of the payer's cash, and a point.
pub(crate) fn spend(payer: &Wallet) -> Vec<Step> {
    vec![Step::transfer(CASH, payer.address(), shop().address(), SEAT_PRICE), tip(POINTS, payer)]
}

/// The shop pays back all that one sale brings.
pub(crate) fn refund_to(payee: &Wallet) -> Step {
    Step::transfer(CASH, shop().address(), payee.address(), SEAT_PRICE)
}

/// So little that it could land twice.
pub(crate) fn tip(ledger: Name, giver: &Wallet) -> Step {
    Step::transfer(ledger, giver.address(), shop().address(), 1)
}
