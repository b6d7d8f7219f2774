//! The `[[traffic]]` tables.

use std::ops::Range;

use sb_protocol::{
    Genesis, MAX_AMOUNT, MAX_STEPS, Name, Network,
    action::{MAX_ADJACENT_SEATS, kind},
};
use serde::Deserialize;

use super::{BadScenario, Effect, Event, Scenario, Shape, require, require_time};

const MAX_RATE: f64 = 1e8;
const MAX_READS: f64 = 100.0;
const MAX_SKEW: f64 = 20.0;

/// One step of a stream's transactions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StepKind {
    /// Pays a merchant.
    Pay,
    /// Pays another of the stream's users.
    Send,
    /// Spends points at a merchant.
    Points,
    /// Buys seats.
    Ticket,
    /// Buys items.
    Item,
    /// Earns points for the bundle's first `pay`.
    Earn,
    /// Hands a ticket to another user.
    Gift,
    /// Puts an owned item up for sale.
    List,
    /// Calls a contract that loops for ever.
    Loop,
}

impl StepKind {
    /// The key of `[network]` that gives the ledgers that it runs on.
    fn ledger_kind(self) -> Name {
        match self {
            Self::Pay | Self::Send => kind::PAYMENTS,
            Self::Points | Self::Earn => kind::LOYALTY,
            Self::Ticket | Self::Gift => kind::TICKETING,
            Self::Item | Self::List => kind::MARKETPLACE,
            Self::Loop => kind::EVM,
        }
    }

    /// The ledgers that it can run on.
    pub fn ledgers(self, shape: &Shape) -> Vec<Name> {
        let mut ledgers =
            if self == Self::Loop { shape.evm.clone() } else { shape.ledgers_of(self.ledger_kind()) };
        ledgers.retain(|ledger| self != Self::Gift || !shape.evm.contains(ledger));
        ledgers
    }

    /// Whether it uses up a payment.
    pub fn is_purchase(self) -> bool {
        matches!(self, Self::Ticket | Self::Item)
    }
}

/// How a stream's transactions reach the gateways.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Via {
    /// In arrays, on a few WebSockets.
    #[default]
    Batch,
    /// Each on an HTTPS connection of its own.
    Phone,
    /// Each in a request of its own, on the connections that a load balancer keeps.
    Proxy,
}

/// A stream of like transactions, with Poisson arrivals.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    /// What the report calls it.
    pub name: String,
    /// The steps, each on a ledger of its own.
    pub steps: Vec<StepKind>,
    /// Transactions a second.
    pub rate: f64,
    /// When it starts.
    #[serde(default)]
    pub from_s: f64,
    /// When it ends, if before the run does.
    pub until_s: Option<f64>,
    /// One ledger for each step, or the empty name for any.
    pub on: Option<Vec<Name>>,
    /// Where `ticket` buys, if not at the drawn merchant's event.
    pub event: Option<Name>,
    /// Signers are drawn from this many of the users, if not from all.
    pub users: Option<u32>,
    /// The Zipf exponent over signers.
    #[serde(default)]
    pub user_skew: f64,
    /// The Zipf exponent over merchants, receiving users or numbered seats.
    #[serde(default)]
    pub target_skew: f64,
    /// The Zipf exponent over the ledgers of a step's kind.
    #[serde(default)]
    pub ledger_skew: f64,
    /// The least and the most that is paid where no purchase sets the price.
    #[serde(default = "usual_amount")]
    pub amount: [u64; 2],
    /// The least and the most seats or items in one purchase.
    #[serde(default = "usual_quantity")]
    pub quantity: [u64; 2],
    /// For how long a transaction lives after it is due.
    #[serde(default = "usual_lifetime_s")]
    pub expires_s: f64,
    /// The share that is sent a second time, through another gateway.
    #[serde(default)]
    pub resend: f64,
    /// The share that carries an order's reference, which the ledger of its first step keeps.
    #[serde(default)]
    pub references: f64,
    /// An extra share that must be turned down.
    #[serde(default)]
    pub invalid: f64,
    /// The share whose status, parts and balances are polled through every gateway.
    #[serde(default)]
    pub watch: f64,
    /// How its transactions reach the gateways.
    #[serde(default)]
    pub via: Via,
    /// How many reads go with each transaction.
    #[serde(default)]
    pub reads: u32,
    /// The builder group that its clients choose for their bundles.
    pub home: Option<Name>,
    /// The gateway that its arrays go through while they can.
    pub gateway: Option<u16>,
}

fn usual_amount() -> [u64; 2] {
    [1, 100]
}

fn usual_quantity() -> [u64; 2] {
    [1, 1]
}

fn usual_lifetime_s() -> f64 {
    60.0
}

impl Traffic {
    /// When it runs. One that is active at second 0 starts with the warm-up, before 0.
    pub fn active_s(&self, scenario: &Scenario) -> Range<f64> {
        let start_s = if self.from_s == 0.0 { -scenario.warmup_s } else { self.from_s };
        start_s..self.until_s.map_or(scenario.duration_s, |until_s| until_s.min(scenario.duration_s))
    }

    /// Whether it makes HTTPS requests, so that the gateways need a certificate.
    pub fn uses_https(&self) -> bool {
        self.via != Via::Batch || self.reads > 0
    }

    /// Whether any of its steps may run on an EVM ledger.
    fn uses_evm(&self, scenario: &Scenario) -> bool {
        let choices = |(pin, step): (Option<Name>, &StepKind)| {
            pin.map_or_else(|| step.ledgers(&scenario.network), |it| vec![it])
        };
        self.pins(scenario)
            .into_iter()
            .zip(&self.steps)
            .flat_map(choices)
            .any(|it| scenario.network.evm.contains(&it))
    }

    /// Whether some of its orders are singles on an EVM ledger, which go as raw transactions.
    pub fn sends_raw(&self, scenario: &Scenario) -> bool {
        self.steps.len() == 1 && self.uses_evm(scenario)
    }

    /// How many users it draws from.
    pub fn user_count(&self, shape: &Shape) -> u32 {
        self.users.map_or(shape.users, |users| users.min(shape.users))
    }

    /// The place of the `pay` that the step at `place` names as its payment.
    pub fn payer_of(&self, place: usize) -> Option<usize> {
        if self.steps[place] == StepKind::Earn {
            return self.steps.iter().position(|&step| step == StepKind::Pay);
        }
        let mut unspent = Vec::new();
        for (earlier, step) in self.steps[..place].iter().enumerate() {
            if *step == StepKind::Pay {
                unspent.push(earlier);
            } else if step.is_purchase() {
                unspent.pop();
            }
        }
        unspent.pop().filter(|_| self.steps[place].is_purchase())
    }

    /// The scarce event that it buys, with the place of the `ticket` step that does so. An event is
    /// on one ledger, so any other `ticket` step buys from a merchant.
    pub fn scarce<'a>(&self, scenario: &'a Scenario) -> Option<(usize, &'a Event)> {
        let event = scenario.events.iter().find(|event| Some(event.name) == self.event)?;
        let ticket_on = |ledger: Option<Name>| {
            (0..self.steps.len()).find(|&at| self.steps[at] == StepKind::Ticket && self.named(at) == ledger)
        };
        Some((ticket_on(Some(event.ledger)).or_else(|| ticket_on(None))?, event))
    }

    /// For each step, the ledger on which it must run, if it has no choice.
    pub fn pins(&self, scenario: &Scenario) -> Vec<Option<Name>> {
        let mut pins: Vec<_> = (0..self.steps.len()).map(|place| self.named(place)).collect();
        if let Some((place, event)) = self.scarce(scenario) {
            pins[place] = Some(event.ledger);
        }
        pins
    }

    fn named(&self, place: usize) -> Option<Name> {
        self.on.as_ref()?.get(place).copied().filter(|ledger| !ledger.is_empty())
    }

    pub(super) fn check(&self, scenario: &Scenario) -> Result<(), BadScenario> {
        require(!self.name.is_empty(), "name", "must not be empty")?;
        let has_override = scenario.faults.iter().any(|fault| fault.effect == Effect::Override);
        let can_run = !self.uses_https() || scenario.attacks.is_empty() && !has_override;
        let key = if self.via == Via::Batch { "reads" } else { "via" };
        require(can_run, key, "cannot be combined with attacks or with an override")?;
        require(
            self.home.is_none_or(|it| scenario.network.builders().contains(&it)),
            "home",
            "is no builder group",
        )?;
        require(
            self.gateway.is_none_or(|it| it < scenario.network.gateways),
            "gateway",
            "is no gateway's number",
        )?;
        require(
            self.gateway.is_none() || self.via == Via::Batch,
            "gateway",
            "is only for a stream that sends arrays",
        )?;
        self.check_numbers()?;
        self.check_steps(&scenario.network)?;
        self.check_purchases(scenario)?;
        self.check_ledgers(scenario)?;
        let has_keeper = self.steps.len() < MAX_STEPS && !self.uses_evm(scenario);
        require(self.references == 0.0 || has_keeper, "references", "need a spare step, and no EVM ledger")?;
        require(!(self.uses_https() && self.uses_evm(scenario)), key, "cannot be combined with an EVM ledger")
    }

    fn check_numbers(&self) -> Result<(), BadScenario> {
        let up_to = |key, value, most: f64| {
            require((0.0..=most).contains(&value), key, format!("must be from 0 to {most}"))
        };
        up_to("rate", self.rate, MAX_RATE)?;
        up_to("user_skew", self.user_skew, MAX_SKEW)?;
        up_to("target_skew", self.target_skew, MAX_SKEW)?;
        up_to("ledger_skew", self.ledger_skew, MAX_SKEW)?;
        up_to("resend", self.resend, 1.0)?;
        up_to("references", self.references, 1.0)?;
        up_to("watch", self.watch, 1.0)?;
        up_to("reads", self.reads.into(), MAX_READS)?;
        up_to("invalid", self.invalid * self.rate.max(1.0), MAX_RATE)?;
        require_time("from_s", self.from_s)?;
        require(self.until_s.is_none_or(|until_s| until_s > self.from_s), "until_s", "must be after from_s")?;
        let longest_s = f64::from(Network::LONGEST_LIFETIME_S);
        let lives = self.expires_s > 0.0 && self.expires_s <= longest_s;
        require(lives, "expires_s", format!("must be above 0, and at most {longest_s}"))?;
        for (key, [least, most]) in [("amount", self.amount), ("quantity", self.quantity)] {
            let rises = 1 <= least && least <= most && most <= MAX_AMOUNT;
            require(rises, key, format!("must be [least, most], from 1 to {MAX_AMOUNT}"))?;
        }
        Ok(())
    }

    fn check_steps(&self, shape: &Shape) -> Result<(), BadScenario> {
        let count = |wanted| self.steps.iter().filter(|&&step| step == wanted).count();
        require((1..=MAX_STEPS).contains(&self.steps.len()), "steps", format!("takes 1 to {MAX_STEPS}"))?;
        require(count(StepKind::Earn) <= 1, "steps", "a payment earns points only once")?;
        for (place, step) in self.steps.iter().enumerate() {
            let paid = self.payer_of(place).is_some();
            require(paid || !step.is_purchase(), "steps", "each purchase needs an earlier `pay` of its own")?;
            require(paid || *step != StepKind::Earn, "steps", "`earn` needs a `pay`")?;
            let is_placed = *step != StepKind::Loop || self.named(place).is_some();
            require(is_placed, "on", "must name the ledger of each `loop`")?;
            let kind = step.ledger_kind();
            let needed = self.steps.iter().filter(|other| other.ledger_kind() == kind).count();
            let enough = needed <= step.ledgers(shape).len();
            require(enough, "steps", format!("network.{kind} must be at least {needed}: one for each step"))?;
        }
        let least_users = if count(StepKind::Send) + count(StepKind::Gift) > 0 { 2 } else { 1 };
        require(self.user_count(shape) >= least_users, "users", format!("needs at least {least_users}"))
    }

    fn check_purchases(&self, scenario: &Scenario) -> Result<(), BadScenario> {
        let mut price = Genesis::MERCHANT_PRICE;
        if let Some(name) = self.event {
            let known = scenario.events.iter().any(|event| event.name == name);
            require(known, "event", format!("there is no event {name}"))?;
            let Some((_, event)) = self.scarce(scenario) else {
                return Err(BadScenario::new("event", "no `ticket` step can run on the event's ledger"));
            };
            let most = MAX_ADJACENT_SEATS.min(event.seats);
            let adjacent = !event.numbered || self.quantity[1] <= most;
            require(adjacent, "quantity", format!("at most {most} adjacent seats fit in one purchase"))?;
            price = price.max(event.price);
        }
        require(self.quantity[1] <= MAX_AMOUNT / price, "quantity", "costs more than the largest amount")
    }

    fn check_ledgers(&self, scenario: &Scenario) -> Result<(), BadScenario> {
        let one_each = self.on.as_ref().is_none_or(|on| on.len() == self.steps.len());
        require(one_each, "on", "needs one ledger, or \"\", for each step")?;
        let pins = self.pins(scenario);
        for step in self.steps.iter().zip(&pins).filter(|(_, pin)| pin.is_none()).map(|(step, _)| step) {
            let is_rival = |(other, pin): &(&StepKind, &Option<Name>)| {
                pin.is_none() && other.ledger_kind() == step.ledger_kind()
            };
            let free = step.ledgers(&scenario.network).into_iter().filter(|&it| !pins.contains(&Some(it)));
            let enough = self.steps.iter().zip(&pins).filter(is_rival).count() <= free.count();
            require(
                enough,
                "on",
                format!("leaves too few {} ledgers for the other steps", step.ledger_kind()),
            )?;
        }
        for (place, pin) in pins.iter().enumerate() {
            let (Some(ledger), kind) = (pin, self.steps[place].ledger_kind()) else { continue };
            let suits = self.steps[place].ledgers(&scenario.network).contains(ledger);
            require(suits, "on", format!("{ledger} is not a {kind} ledger of this network"))?;
            require(!pins[..place].contains(pin), "on", format!("two steps would run on {ledger}"))?;
        }
        Ok(())
    }
}
