//! The steps of one stream's transactions.

use std::ops::Range;

use rand::Rng;
use sb_protocol::{Address, Genesis, Name, ScarceEvent, Step, action};

use super::{
    contracts,
    ranks::{LedgerChoice, other_rank, rank},
};
use crate::clock::microseconds;
use crate::scenario::{Scenario, StepKind, Traffic};

/// One `[[traffic]]` table, ready to draw from.
pub(super) struct Stream {
    pub(super) traffic: Traffic,
    pub(super) sends_raw: bool,
    /// The ledgers that run the EVM.
    pub(super) evm: Vec<Name>,
    active_us: Range<u64>,
    users: u64,
    plans: Vec<Plan>,
}

/// What is the same about one step in all of a stream's transactions.
struct Plan {
    kind: StepKind,
    ledgers: LedgerChoice,
    /// The place of the `pay` that it names.
    payer: Option<usize>,
    /// The scarce event that it buys.
    event: Option<Name>,
}

impl Stream {
    pub(super) fn new(traffic: &Traffic, scenario: &Scenario) -> Self {
        let pins = traffic.pins(scenario);
        let plan = |(place, &kind): (usize, &StepKind)| Plan {
            kind,
            ledgers: match pins[place] {
                Some(ledger) => LedgerChoice::new(vec![ledger], 0.0, &[]),
                None => {
                    let ledgers = kind.ledgers(&scenario.network);
                    LedgerChoice::new(ledgers, traffic.ledger_skew, &pins)
                }
            },
            payer: traffic.payer_of(place),
            event: traffic.scarce(scenario).filter(|scarce| scarce.0 == place).map(|scarce| scarce.1.name),
        };
        let active_s = traffic.active_s(scenario);
        let since_start_us = |time_s| microseconds(scenario.warmup_s + time_s);
        Self {
            traffic: traffic.clone(),
            sends_raw: traffic.sends_raw(scenario),
            evm: scenario.network.evm.clone(),
            active_us: since_start_us(active_s.start)..since_start_us(active_s.end),
            users: traffic.user_count(&scenario.network).into(),
            plans: traffic.steps.iter().enumerate().map(plan).collect(),
        }
    }

    /// The part of `span_us` in which it runs.
    pub(super) fn active_within(&self, span_us: Range<u64>) -> Range<u64> {
        span_us.start.max(self.active_us.start)..span_us.end.min(self.active_us.end)
    }

    pub(super) fn draw_signer(&self, rng: &mut impl Rng) -> u64 {
        rank(self.users, self.traffic.user_skew, rng)
    }

    /// The number of one transaction's signer, and its steps.
    pub(super) fn draw(&self, genesis: &Genesis, rng: &mut impl Rng) -> (u32, Vec<Step>) {
        let signer = self.draw_signer(rng);
        let steps = Vec::with_capacity(self.plans.len());
        let mut draft = Draft { stream: self, genesis, rng, signer, steps };
        self.plans.iter().for_each(|plan| draft.add(plan));
        (signer as u32, draft.steps)
    }
}

/// One transaction while it is drawn.
struct Draft<'a, R> {
    stream: &'a Stream,
    genesis: &'a Genesis,
    rng: &'a mut R,
    signer: u64,
    steps: Vec<Step>,
}

impl<R: Rng> Draft<'_, R> {
    fn add(&mut self, plan: &Plan) {
        let ledger =
            plan.ledgers.draw(|ledger| self.steps.iter().any(|step| step.ledger == ledger), self.rng);
        let from = self.genesis.users[self.signer as usize];
        let payment = plan.payer.map_or(0, |place| place as u8 + 1);
        let blank = |action| Step { payment, ..Step::new(ledger, action, from) };
        let step = match plan.kind {
            StepKind::Pay | StepKind::Points => {
                Step::transfer(ledger, from, self.merchant().1, self.within(self.stream.traffic.amount))
            }
            StepKind::Send => {
                Step::transfer(ledger, from, self.other_user(), self.within(self.stream.traffic.amount))
            }
            StepKind::Ticket => match self.genesis.events.iter().find(|event| Some(event.name) == plan.event)
            {
                Some(event) => self.buy_scarce(blank(action::BUY_TICKET), event),
                None => self.buy_stock(blank(action::BUY_TICKET)),
            },
            StepKind::Item => self.buy_stock(blank(action::BUY_ITEM)),
            StepKind::Earn => blank(action::EARN),
            StepKind::Gift => Step {
                to: self.other_user(),
                asset: Genesis::SEASON_PASS,
                amount: 1,
                ..blank(action::GIVE_TICKET)
            },
            StepKind::List => Step {
                asset: Genesis::COLLECTIBLE,
                amount: 1,
                price: Genesis::MERCHANT_PRICE,
                accepts: vec![action::kind::PAYMENTS],
                ..blank(action::LIST)
            },
            StepKind::Loop => Step::call(ledger, from, contracts::loop_address(self.genesis), Vec::new()),
        };
        let is_minted = plan.kind == StepKind::Ticket && self.stream.evm.contains(&ledger);
        self.steps.push(if is_minted { contracts::purchase(&step) } else { step });
    }

    fn buy_scarce(&mut self, purchase: Step, event: &ScarceEvent) -> Step {
        let amount = self.pay_for(&purchase, event.organizer, event.price);
        let skew = self.stream.traffic.target_skew;
        let seat = if event.numbered { 1 + rank(event.seats - amount + 1, skew, self.rng) as u32 } else { 0 };
        Step { asset: event.name, amount, seat, ..purchase }
    }

    fn buy_stock(&mut self, purchase: Step) -> Step {
        let (number, seller) = self.merchant();
        let amount = self.pay_for(&purchase, seller, Genesis::MERCHANT_PRICE);
        let to = if purchase.action == action::BUY_ITEM { seller } else { Address::default() };
        Step { to, asset: Genesis::merchant_asset(number), amount, ..purchase }
    }

    /// Draws a quantity, and makes the purchase's payment pay for exactly that.
    fn pay_for(&mut self, purchase: &Step, seller: Address, price: u64) -> u64 {
        let quantity = self.within(self.stream.traffic.quantity);
        let payment = &mut self.steps[usize::from(purchase.payment) - 1];
        (payment.to, payment.amount) = (seller, price * quantity);
        quantity
    }

    fn merchant(&mut self) -> (usize, Address) {
        let merchants = &self.genesis.merchants;
        let number = rank(merchants.len() as u64, self.stream.traffic.target_skew, self.rng) as usize;
        (number, merchants[number])
    }

    fn other_user(&mut self) -> Address {
        let number = other_rank(self.stream.users, self.stream.traffic.target_skew, self.signer, self.rng);
        self.genesis.users[number as usize]
    }

    fn within(&mut self, [least, most]: [u64; 2]) -> u64 {
        self.rng.random_range(least..=most)
    }
}
