//! What clients send: every action, among so few accounts, seats and items that they contend.

mod shop;

use std::{collections::BTreeMap, sync::Arc};

use sb_audit::Flaw;
use sb_protocol::{
    Address, Bundle, Genesis, LedgerInfo, MAX_AMOUNT, Name, Network, Salt, ScarceEvent, SignedBundle, Step,
    Wallet,
    action::{self, kind},
    eip712,
};

use crate::{
    Plan,
    dice::Dice,
    plan::{SPARE_GRANTS, spare_account},
};

/// How many events, and how many items, users may create.
const CREATABLE: u64 = 3;

/// Something for sale, on the terms that everyone expects.
#[derive(Clone, Copy)]
pub(super) struct Ware {
    pub(super) asset: Name,
    pub(super) seller: Address,
    price: u64,
    /// 0 unless they are numbered.
    pub(super) seats: u64,
}

impl Ware {
    fn of_event(event: &ScarceEvent) -> Self {
        let seats = if event.numbered { event.seats } else { 0 };
        Self { asset: event.name, seller: event.organizer, price: event.price, seats }
    }
}

pub(super) struct Workload {
    plan: Arc<Plan>,
    /// Of the plan's wallets.
    addresses: Vec<Address>,
    /// How many spare grants it has moved on each ledger.
    grants_moved: BTreeMap<Name, u64>,
    nonces: shop::Nonces,
    pub(super) dice: Dice,
}

impl Workload {
    pub(super) fn new(plan: Arc<Plan>, purpose: &str) -> Self {
        let Genesis { issuer, users, merchants, .. } = &*plan.genesis;
        let addresses = [&[*issuer], &users[..], merchants].concat();
        let (grants_moved, nonces) = Default::default();
        Self { addresses, grants_moved, nonces, dice: Dice::new(plan.seed, purpose), plan }
    }

    pub(super) fn wallet(&self, address: Address) -> &Wallet {
        &self.plan.wallets[self.addresses.iter().position(|&own| own == address).expect("one of the cast")]
    }

    /// The next transaction, and what is wrong with it on purpose.
    pub(super) fn next(&mut self, network: &Network, wall_ms: u64) -> (SignedBundle, Option<Flaw>) {
        let mut steps = Vec::new();
        let only = self.dice.percent(self.plan.singles_percent).then(|| self.dice.pick(&network.ledgers));
        if let Some(ledger) = only.as_ref().filter(|it| it.kind == kind::EVM && self.dice.percent(50)) {
            let (step, lifetime_s) = (self.raw(network, ledger.name, wall_ms), self.lifetime_s(network));
            let bundle = self.bundle(network, vec![step], wall_ms / 1000 + lifetime_s);
            return (SignedBundle::new(bundle, Default::default()), None);
        }
        let mut actor = self.user();
        let is_trader =
            only.is_none() && self.plan.traders_percent > 0 && self.dice.percent(self.plan.traders_percent);
        for _ in 0..self.dice.pick(&[1, 1, 1, 1, 1, 2, 2, 4]) {
            let ledger = only.clone().unwrap_or_else(|| self.dice.pick(&network.ledgers));
            if is_trader {
                self.pass_on(&network.ledgers[0], &mut steps);
                self.pass_on(&ledger, &mut steps);
            } else if (self.plan.is_closed() || self.plan.has_small_cap()) && self.dice.percent(20) {
                self.try_limits(&ledger, actor, &mut steps);
            } else if ledger.kind == kind::TICKETING && self.dice.percent(12) {
                self.organize(network, &ledger, only.is_none(), &mut steps);
            } else if ledger.kind == kind::TICKETING && self.dice.percent(15) {
                self.run_shop(network, &ledger, only.is_none(), &mut steps);
            } else if only.is_some() || self.dice.percent(30) {
                self.act_alone(&ledger, actor, &mut steps);
            } else {
                self.trade(network, &ledger, actor, &mut steps);
            }
            if self.dice.percent(30) {
                actor = self.user();
            }
        }
        let lifetime_s = self.lifetime_s(network);
        let mut bundle = self.bundle(network, steps, wall_ms / 1000 + lifetime_s);
        if self.dice.percent(12) {
            bundle = self.add_reference(network, bundle);
        }
        let flaw = self.dice.percent(4).then(|| self.spoil(&mut bundle)).flatten();
        let mut signed = self.sign(bundle);
        if flaw == Some(Flaw::BadSignature) {
            // Many bits, or a lying gateway that flips one at random would sometimes mend it.
            signed.signatures[0].0[7..15].iter_mut().for_each(|byte| *byte ^= 0x55);
        }
        (signed, flaw)
    }

    /// One bundle of a rush, on both ledgers of money. Most bring a user a coin, and the rest spend more than a few of
    /// those, so that some are chained, wait or fail in each batch.
    pub(super) fn of_a_rush(&mut self, network: &Network, wall_ms: u64) -> SignedBundle {
        let (from, to, is_gift) = (self.user(), self.user(), self.dice.percent(97));
        let money = network.ledgers.iter().filter(|it| it.kind == kind::PAYMENTS).take(2);
        let step = |ledger: &LedgerInfo| match is_gift {
            true => Step { to, amount: 1, ..Step::new(ledger.name, action::ISSUE, self.plan.genesis.issuer) },
            false => Step::transfer(ledger.name, from, self.plan.genesis.merchants[0], 40),
        };
        let steps = money.map(step).collect();
        let bundle = self.bundle(network, steps, wall_ms / 1000 + u64::from(network.max_lifetime_s) - 1);
        self.sign(bundle)
    }

    /// A bundle that changes the state of each of `ledgers`, and that no state and no deny list can stop.
    pub(super) fn sure_to_land(
        &mut self,
        network: &Network,
        ledgers: &[LedgerInfo],
        wall_ms: u64,
    ) -> SignedBundle {
        self.by_issuer(network, ledgers, wall_ms, true)
    }

    /// The same, which no other transaction can cost a slot either. Creating can, where grants change.
    pub(super) fn uncontended(
        &mut self,
        network: &Network,
        ledgers: &[LedgerInfo],
        wall_ms: u64,
    ) -> SignedBundle {
        self.by_issuer(network, ledgers, wall_ms, !self.plan.is_closed())
    }

    fn by_issuer(
        &mut self,
        network: &Network,
        ledgers: &[LedgerInfo],
        wall_ms: u64,
        may_create: bool,
    ) -> SignedBundle {
        let (issuer, fresh) = (self.plan.genesis.issuer, self.dice.roll());
        let (asset, mut steps) = (Name::new(&format!("new-{fresh:x}")), Vec::new());
        for ledger in ledgers {
            let step = |action| Step { amount: 1, ..Step::new(ledger.name, action, issuer) };
            let grant = |action, to| Step { to, ..Step::new(ledger.name, action, issuer) };
            match ledger.kind {
                // Some ether for a merchant, who has an account already.
                kind::EVM => steps.push(Step { to: self.plan.genesis.merchants[0], ..step(action::CALL) }),
                // Moving a grant from one spare account to another needs no room.
                _ if self.plan.has_small_cap() => {
                    let moved = self.grants_moved.entry(ledger.name).or_default();
                    let [from, to] =
                        [*moved, *moved + SPARE_GRANTS].map(|it| spare_account(it % (2 * SPARE_GRANTS)));
                    *moved += 1;
                    steps.extend([grant(action::REVOKE, from), grant(action::GRANT, to)]);
                }
                kind::MARKETPLACE | kind::TICKETING if !may_create => {
                    steps.push(grant(action::GRANT, spare_account(fresh)));
                }
                kind::MARKETPLACE => steps.push(Step { asset, ..step(action::CREATE_ITEM) }),
                kind::TICKETING => {
                    steps.push(Step {
                        asset,
                        price: 1,
                        accepts: vec![kind::PAYMENTS],
                        ..step(action::CREATE_EVENT)
                    });
                }
                _ => steps.push(Step { to: issuer, ..step(action::ISSUE) }),
            }
        }
        let bundle = self.bundle(network, steps, wall_ms / 1000 + u64::from(network.max_lifetime_s) - 1);
        self.sign(bundle)
    }

    /// Half of the references are among so few that they repeat. A single stays one, since it names its own ledger as keeper.
    fn add_reference(&mut self, network: &Network, bundle: Bundle) -> Bundle {
        let number = if self.dice.percent(50) { self.dice.below(3) } else { self.dice.roll() };
        let any = self.dice.percent(25).then(|| self.dice.pick(&network.ledgers).name);
        let text = match bundle.only_ledger().or(any).and_then(|keeper| network.ledger(keeper)) {
            Some(keeper) if keeper.kind == kind::EVM => return bundle,
            Some(keeper) => format!("@{}/{number}", keeper.name),
            None => format!("order-{number}"),
        };
        let reference = text.parse().expect("it is short, and has no spaces");
        bundle.clone().with_reference(&reference, network).unwrap_or(bundle)
    }

    fn lifetime_s(&mut self, network: &Network) -> u64 {
        self.dice.within(1..=u64::from(network.max_lifetime_s) - 1)
    }

    fn bundle(&mut self, network: &Network, steps: Vec<Step>, expiry_s: u64) -> Bundle {
        let salt = Salt(self.dice.roll().to_be_bytes());
        Bundle { network: network.name, steps, expires_at: expiry_s as u32, salt }
    }

    fn sign(&self, bundle: Bundle) -> SignedBundle {
        let digest = eip712::bundle_digest(&bundle);
        let signatures = bundle.signers().iter().map(|&who| self.wallet(who).sign_digest(&digest)).collect();
        SignedBundle::new(bundle, signatures)
    }

    fn spoil(&mut self, bundle: &mut Bundle) -> Option<Flaw> {
        let flaw =
            self.dice.pick(&[Flaw::BadSignature, Flaw::Expired, Flaw::Malformed, Flaw::Unpaid, Flaw::Unpaid]);
        match flaw {
            Flaw::Expired => bundle.expires_at -= 100,
            Flaw::Malformed if [action::SET_LIMIT, action::CALL].contains(&bundle.steps[0].action) => {
                bundle.steps[0].price = 1
            }
            Flaw::Malformed => bundle.steps[0].amount = u64::from(bundle.steps[0].amount == 0),
            Flaw::Unpaid => {
                let purchase = bundle.steps.iter().find(|step| step.payment != 0)?.clone();
                // A call may well name no payment.
                let none = if purchase.action == action::CALL { purchase.payment } else { 0 };
                bundle.steps.push(Step {
                    payment: self.dice.pick(&[none, purchase.payment, purchase.payment]),
                    ..purchase
                });
            }
            Flaw::BadSignature | Flaw::Underpaid => {}
        }
        Some(flaw)
    }

    /// Adds a step that changes the grants or the cap, or that fills or empties an account.
    fn try_limits(&mut self, ledger: &LedgerInfo, actor: Address, steps: &mut Vec<Step>) {
        let Genesis { issuer, balance, state_cap_bytes, .. } = *self.plan.genesis;
        let from = if self.dice.percent(90) { issuer } else { actor };
        let to = if self.dice.percent(10) { action::ANYONE } else { self.user() };
        // Merchants and the issuer begin with little or nothing, so their accounts come and go.
        let (first, second) = (self.dice.pick(&self.addresses), self.dice.pick(&self.addresses));
        let asset = if ledger.kind == kind::TICKETING { Genesis::SEASON_PASS } else { Genesis::COLLECTIBLE };
        let step = |action, from| Step::new(ledger.name, action, from);
        steps.push(match (self.dice.below(10), ledger.kind) {
            (0, _) => Step { to, ..step(action::GRANT, from) },
            (1, _) => Step { to, ..step(action::REVOKE, from) },
            (2, _) => {
                Step { amount: state_cap_bytes - 500 + self.dice.below(1500), ..step(action::SET_CAP, from) }
            }
            // The issuer names only itself, since the probes need its key.
            (9, _) if self.dice.percent(50) => Step { to: issuer, ..step(action::NAME_ISSUER, from) },
            (9, _) => step(action::BECOME_ISSUER, from),
            (_, kind::TICKETING) => Step { to: second, asset, amount: 1, ..step(action::GIVE_TICKET, first) },
            (3..=5, kind::MARKETPLACE) => Step {
                asset,
                amount: 1,
                price: 2,
                accepts: vec![kind::PAYMENTS],
                ..step(action::LIST, first)
            },
            (_, kind::MARKETPLACE) => Step { asset, amount: 1, ..step(action::DELIST, first) },
            _ => Step::transfer(ledger.name, first, second, self.dice.pick(&[1, 1, 1, balance])),
        });
    }

    /// Adds a step by which an organizer changes a sale, gives a seat away or, if it `may_pay` on another ledger, sells or refunds one.
    fn organize(&mut self, network: &Network, ledger: &LedgerInfo, may_pay: bool, steps: &mut Vec<Step>) {
        // The audit counts the scarce events' seats twice, which needs their first terms.
        let is_scarce = |plan: &Plan, ware: &Ware| plan.genesis.events.iter().any(|it| it.name == ware.asset);
        let mut ware = self.ware(ledger.kind);
        while is_scarce(&self.plan, &ware) || ware.asset == Genesis::SEASON_PASS {
            ware = self.ware(ledger.kind);
        }
        let Ware { asset, seller, price, .. } = ware;
        let from = if self.dice.percent(90) { seller } else { self.user() };
        let step = |action| Step { asset, ..Step::new(ledger.name, action, from) };
        let step = match self.dice.below(if may_pay { 20 } else { 10 }) {
            0 => step(action::CLOSE_SALE),
            1..=3 => step(action::OPEN_SALE),
            4 => Step { to: self.user(), amount: 1, seat: self.seat(ware), ..step(action::SELL_TICKET) },
            10..=13 => {
                let (to, price) = (self.user(), self.dice.within(1..=price + 1));
                steps.push(Step::transfer(network.ledgers[0].name, to, seller, price));
                let (payment, seat) = (steps.len() as u8, self.seat(ware));
                Step { to, amount: 1, price, payment, seat, ..step(action::SELL_TICKET) }
            }
            5..=6 => Step { amount: self.dice.below(5), ..step(action::SET_LIMIT) },
            7..=9 => Step { price: price + u64::from(self.dice.percent(20)), ..step(action::SET_PRICE) },
            _ => {
                let (to, paid) = (self.user(), price + u64::from(self.dice.percent(20)));
                steps.push(Step::transfer(network.ledgers[0].name, from, to, paid));
                let (payment, seat) = (steps.len() as u8, self.seat(ware));
                Step { to, amount: 1, payment, seat, ..step(action::REFUND_TICKET) }
            }
        };
        steps.push(step);
    }

    /// Adds one to three steps in the life of one numbered seat, from the cart to the door. Some are paid if it `may_pay`.
    fn run_shop(&mut self, network: &Network, ledger: &LedgerInfo, may_pay: bool, steps: &mut Vec<Step>) {
        let ware @ Ware { asset, seller, price, seats } = self.made(1, true);
        let (buyer, seat) = (self.plan.genesis.users[self.dice.below(2) as usize], self.seat(ware));
        let step = |action, from| Step { asset, amount: 1, seat, ..Step::new(ledger.name, action, from) };
        let by_seller = |action| Step { to: buyer, ..step(action, seller) };
        let money = network.ledgers[0].name;
        if self.dice.percent(15) {
            let (accepts, create) = (vec![kind::PAYMENTS], step(action::CREATE_NUMBERED_EVENT, seller));
            steps.push(Step { amount: seats, seat: 0, price, accepts, ..create });
        }
        let payment = steps.len() as u8 + 1;
        match self.dice.below(if may_pay { 16 } else { 12 }) {
            0..=3 => steps.push(by_seller(action::RESERVE_SEATS)),
            4 if self.dice.percent(50) => steps.push(by_seller(action::RELEASE_SEATS)),
            4 => steps.extend([action::RESERVE_SEATS, action::RELEASE_SEATS].map(by_seller)),
            5 => steps.push(Step { amount: 0, seat: 0, ..step(action::RECORD_PRICES, seller) }),
            6 => steps.push(by_seller(action::SELL_TICKET)),
            7 => steps.extend([by_seller(action::SELL_TICKET), step(action::REDEEM_TICKET, buyer)]),
            8 | 9 => steps.push(step(action::REDEEM_TICKET, buyer)),
            10 => steps.push(Step {
                asset: Genesis::SEASON_PASS,
                seat: 0,
                ..step(action::REDEEM_TICKET, buyer)
            }),
            11 if self.dice.percent(50) => steps.push(step(action::RETURN_TICKET, buyer)),
            11 => steps.extend([by_seller(action::SELL_TICKET), step(action::RETURN_TICKET, buyer)]),
            12 | 13 => {
                let sale = Step { price: price - 1, payment, ..by_seller(action::SELL_TICKET) };
                steps.extend([Step::transfer(money, buyer, seller, price - 1), sale]);
            }
            14 => {
                let refund = Step { payment, ..by_seller(action::REFUND_TICKET) };
                steps.extend([Step::transfer(money, seller, buyer, price - self.dice.below(2)), refund]);
            }
            _ => {
                let given_back = Step { price: 1, payment, ..step(action::RETURN_TICKET, buyer) };
                steps.extend([Step::transfer(money, seller, buyer, 1), given_back]);
            }
        }
    }

    /// Adds a step by which one of three users gives another, or puts on sale, much of what they began with.
    fn pass_on(&mut self, ledger: &LedgerInfo, steps: &mut Vec<Step>) {
        let (giver, ahead) = (self.dice.below(3) as usize, self.dice.within(1..=2) as usize);
        let [from, to] = [giver, (giver + ahead) % 3].map(|number| self.plan.genesis.users[number]);
        let amount = self.dice.within(1..=Genesis::OPENING_STOCK * 2 / 3);
        let step = |action, asset| Step { asset, amount, ..Step::new(ledger.name, action, from) };
        steps.push(match ledger.kind {
            kind::EVM if !sb_contracts::has_money(ledger.name) => self.act_in_shop(ledger.name, from),
            kind::TICKETING => Step { to, ..step(action::GIVE_TICKET, Genesis::SEASON_PASS) },
            kind::MARKETPLACE if ahead == 1 => step(action::DELIST, Genesis::COLLECTIBLE),
            kind::MARKETPLACE => {
                Step { price: 2, accepts: vec![kind::PAYMENTS], ..step(action::LIST, Genesis::COLLECTIBLE) }
            }
            _ => Step::transfer(ledger.name, from, to, self.sum()),
        });
    }

    /// Adds a step that needs no payment.
    fn act_alone(&mut self, ledger: &LedgerInfo, actor: Address, steps: &mut Vec<Step>) {
        if ledger.kind == kind::EVM {
            return steps.push(self.act_in_shop(ledger.name, actor));
        }
        let ware @ Ware { asset, seller, price, seats } = self.ware(ledger.kind);
        let (to, amount) = (self.user(), self.dice.within(1..=3));
        let step = |action, from| Step { asset, amount, ..Step::new(ledger.name, action, from) };
        let families = [(kind::PAYMENTS, 90), (Name::new("payments-1"), 100), (kind::LOYALTY, 70)];
        let accepts = families
            .into_iter()
            .filter(|&(_, percent)| self.dice.percent(percent))
            .map(|(name, _)| name)
            .collect();
        let owner = if self.dice.percent(85) { seller } else { actor };
        steps.push(match (ledger.kind, self.dice.below(10)) {
            (kind::TICKETING, 0..=2) if asset.as_str().starts_with("made") => {
                let action = if seats > 0 { action::CREATE_NUMBERED_EVENT } else { action::CREATE_EVENT };
                Step { price, accepts, amount: seats.max(amount), ..step(action, owner) }
            }
            (kind::TICKETING, 0..=6) => {
                Step { to, asset: Genesis::SEASON_PASS, ..step(action::GIVE_TICKET, actor) }
            }
            (kind::TICKETING, _) => Step { to, seat: self.seat(ware), ..step(action::GIVE_TICKET, actor) },
            (kind::MARKETPLACE, 0..=2) if asset.as_str().starts_with("made") => {
                Step { amount: 2 * amount, ..step(action::CREATE_ITEM, owner) }
            }
            (kind::MARKETPLACE, 0..=6) => Step { price, accepts, ..step(action::LIST, owner) },
            (kind::MARKETPLACE, _) => step(action::DELIST, owner),
            (_, 0) => Step {
                asset: Name::default(),
                price: amount + 1,
                accepts,
                ..step(action::RUN_PROGRAMME, owner)
            },
            (_, 1..=3) => {
                let issuer = if self.dice.percent(90) { self.plan.genesis.issuer } else { actor };
                let amount = if self.dice.below(200) == 0 { MAX_AMOUNT - self.sum() } else { 2 * self.sum() };
                Step { to, amount, ..Step::new(ledger.name, action::ISSUE, issuer) }
            }
            _ => Step::transfer(ledger.name, actor, to, self.sum()),
        });
    }

    /// Adds a payment, and on `ledger` what it pays for.
    fn trade(&mut self, network: &Network, ledger: &LedgerInfo, buyer: Address, steps: &mut Vec<Step>) {
        let has_box_office = ledger.kind == kind::EVM && ledger.name.is_in_family(kind::TICKETING);
        let ware @ Ware { asset, seller, price, .. } =
            if has_box_office { self.event(ledger.name) } else { self.ware(ledger.kind) };
        let amount = self.dice.pick(&[1, 1, 2, 3]);
        let is_money = |it: &&LedgerInfo| {
            it.name.is_in_family(kind::PAYMENTS) || (it.kind == kind::LOYALTY && amount == 3)
        };
        let money = self.dice.pick(&network.ledgers.iter().filter(is_money).collect::<Vec<_>>()).name;
        let payee = if self.dice.percent(3) { self.user() } else { seller };
        steps.push(Step::transfer(money, buyer, payee, price * amount + u64::from(self.dice.percent(3))));
        let payment = steps.len() as u8;
        let step = |action| Step { payment, ..Step::new(ledger.name, action, buyer) };
        let ticket = |seat| Step { asset, amount, seat, ..step(action::BUY_TICKET) };
        steps.push(match ledger.kind {
            kind::EVM if has_box_office => shop::at_box_office(ticket(self.seat(ware))),
            kind::TICKETING => ticket(self.seat(ware)),
            kind::MARKETPLACE => Step { asset, amount, to: seller, ..step(action::BUY_ITEM) },
            kind::LOYALTY => step(action::EARN),
            _ => Step::transfer(ledger.name, self.user(), buyer, self.sum()),
        });
    }

    /// Something that a ledger of this kind sells, or may come to sell.
    pub(super) fn ware(&mut self, kind: Name) -> Ware {
        let genesis = &self.plan.genesis;
        let (merchant, number) = (self.dice.below(2) as usize, self.dice.below(CREATABLE));
        let (seller, is_ticketing) = (genesis.users[number as usize], kind == kind::TICKETING);
        match self.dice.below(10) {
            0..=3 if is_ticketing => Ware::of_event(&self.dice.pick(&genesis.events)),
            0..=4 => {
                let (asset, seller) = (Genesis::merchant_asset(merchant), genesis.merchants[merchant]);
                Ware { asset, seller, price: Genesis::MERCHANT_PRICE, seats: 0 }
            }
            5 => {
                let asset = if is_ticketing { Genesis::SEASON_PASS } else { Genesis::COLLECTIBLE };
                Ware { asset, seller, price: 2, seats: 0 }
            }
            _ => self.made(number, is_ticketing),
        }
    }

    /// The event or item that the user with this `number` may create.
    fn made(&self, number: u64, is_event: bool) -> Ware {
        let (seller, seats) =
            (self.plan.genesis.users[number as usize], if is_event { 4 * number } else { 0 });
        Ware { asset: Name::new(&format!("made-{number}")), seller, price: 3 + number, seats }
    }

    fn seat(&mut self, ware: Ware) -> u32 {
        (self.dice.within(ware.seats.min(1)..=ware.seats) + u64::from(self.dice.percent(2))) as u32
    }

    pub(super) fn user(&mut self) -> Address {
        self.dice.pick(&self.plan.genesis.users)
    }

    /// So much money that a user can spend it only a few times.
    fn sum(&mut self) -> u64 {
        self.dice.within(1..=self.plan.genesis.balance * 2 / 3)
    }
}

#[cfg(test)]
mod tests {
    use sb_execution::{CellView, Effect, Key, Range, Rulebook, State, Verdict, run, size::cell_bytes};
    use sb_host::Bytes;

    use super::*;
    use crate::{Focus, world::EPOCH_MS};

    /// A ledger's cells. Its counters are all zero.
    struct Cells(Vec<(Key, Bytes)>);

    impl State for Cells {
        fn counter(&self, _: &Key) -> Range {
            Range::default()
        }

        fn cell(&self, key: &Key) -> CellView {
            let newest = self.0.iter().rfind(|(written, _)| written == key);
            CellView {
                value: newest.map(|(_, value)| value.clone()).unwrap_or_default(),
                ..CellView::default()
            }
        }
    }

    /// Otherwise a ledger that held up only the parts which change something would pass.
    #[test]
    fn every_timed_part_changes_the_state_and_needs_no_room_under_a_small_cap() {
        let (rulebook, mut settings) = (Rulebook::standard(), std::collections::BTreeSet::new());
        let focus = Focus { evm: Some(false), ..Focus::default() };
        for plan in (0..30).map(|seed| Arc::new(Plan::draw(seed, &focus))) {
            settings.insert((plan.has_small_cap(), plan.is_closed()));
            let (network, mut workload) = (&plan.network, Workload::new(plan.clone(), "probes"));
            for ledger in network.ledgers.chunks(1) {
                let (name, rules) = (ledger[0].name, rulebook.of(network, ledger[0].name).unwrap());
                let mut cells = Cells(rules.opening(&plan.genesis, name).cells);
                for make in [Workload::sure_to_land, Workload::uncontended].repeat(SPARE_GRANTS as usize + 1)
                {
                    let bundle = make(&mut workload, network, ledger, 0).bundle;
                    let Verdict::Yes(effects) = run(&**rules, &bundle, name, &cells) else {
                        panic!("{bundle:?} fails")
                    };
                    let (mut changes, mut growth) = (false, 0);
                    for (key, effect) in effects {
                        if let Effect::Write(value) = effect {
                            let before = cells.cell(&key).value;
                            changes |= before != value;
                            growth += cell_bytes(&value) as i64 - cell_bytes(&before) as i64;
                            cells.0.push((key, value));
                        } else if let Effect::Add(amount @ 1..) = effect {
                            (changes, growth) = (true, growth + amount);
                        }
                    }
                    assert!(changes && (growth == 0 || !plan.has_small_cap()), "{bundle:?}");
                }
            }
        }
        assert_eq!(settings.len(), 4, "with and without a small cap, open and closed");
    }

    #[test]
    fn a_liar_that_flips_one_bit_cannot_mend_a_bad_signature() {
        let plan = Arc::new(Plan::draw(0, &Focus::default()));
        let (network, mut workload) = (plan.network.clone(), Workload::new(plan, "test"));
        let mut transactions = std::iter::repeat_with(|| workload.next(&network, EPOCH_MS));
        let (spoilt, _) = transactions.find(|(_, flaw)| *flaw == Some(Flaw::BadSignature)).expect("no end");
        assert!(spoilt.bundle.check_form(&network).is_ok(), "only its signature is wrong");
        for bit in 0..8 * spoilt.signatures[0].0.len() {
            let mut altered = spoilt.clone();
            altered.signatures[0].0[bit / 8] ^= 1 << (bit % 8);
            assert!(altered.check(&network).is_err(), "flipping bit {bit} mends it");
        }
    }
}
