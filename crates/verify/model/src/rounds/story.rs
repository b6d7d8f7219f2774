//! The small networks on which rounds are checked.

use std::{rc::Rc, sync::Arc};

use sb_execution::{Footprint, Key, Rules, State, Verdict, run, run_single};
use sb_protocol::{Name, Step, Veto, Wallet, action::CLOSE_SALE};

use super::{Flaw, set::Set};
use crate::{
    Scenario,
    ledger::Ledger,
    scenario::{
        BUILDERS, CASH, OPERA, POINTS, SEAT_PRICE, Stance, TICKETS, alice, bob, checkout, refund_to, shop,
        spend, tip,
    },
    values::Values,
};

/// How far a search goes.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    /// Rounds go into the blocks below this height. The block at this height gets only singles.
    pub(super) blocks: usize,
    pub(super) rounds: usize,
}

/// What never changes about a ledger.
pub(super) struct Site {
    name: Name,
    rules: Arc<dyn Rules>,
    pub(super) opening: Rc<Values>,
    /// The bundles that touch it.
    pub(super) parts: Set,
    pub(super) singles: Set,
    /// What its policy may do besides taking a round as offered.
    pub(super) stances: Vec<Stance>,
}

/// One builder group, two or three ledgers, and what the people of a [`Scenario`] have sent them.
///
/// Transactions go by their place in the scenario, and ledgers by theirs among those that it touches.
pub struct Story {
    scenario: Rc<Scenario>,
    pub(super) sites: Vec<Site>,
    pub(super) bounds: Bounds,
    flaw: Option<Flaw>,
}

impl Story {
    /// Two buyers want one numbered seat, which is a cell. The ticketing ledger may reorder.
    pub fn one_seat() -> Self {
        let scenario = Scenario::new(vec![(TICKETS, Stance::Reversed)]);
        Self::new(bundles(scenario, [(alice(), checkout(&alice())), (bob(), checkout(&bob()))]))
    }

    /// A single wants the money that a checkout pays, which is a counter.
    pub fn one_wallet() -> Self {
        let gift = Step::transfer(CASH, alice().address(), bob().address(), SEAT_PRICE);
        Self::new(sale().with(CASH, &alice(), vec![gift]))
    }

    /// A single closes the sale, and so writes a cell that a checkout reads.
    pub fn closing_sale() -> Self {
        let close = Step {
            action: CLOSE_SALE,
            asset: OPERA,
            ..Step::transfer(TICKETS, shop().address(), Default::default(), 0)
        };
        Self::new(sale().with(TICKETS, &shop(), vec![close]))
    }

    /// A single spends what the shop has only if a checkout lands.
    pub fn refund_by_single() -> Self {
        Self::new(sale().with(CASH, &shop(), vec![refund_to(&alice())]))
    }

    /// The same with a second buyer, whose round may come while the single waits.
    pub fn refund_between_buyers() -> Self {
        Self::new(bundles(sale(), [(bob(), checkout(&bob()))]).with(CASH, &shop(), vec![refund_to(&alice())]))
    }

    /// A bundle spends what the shop has only if another bundle lands.
    pub fn refund_by_bundle() -> Self {
        let refund = vec![refund_to(&alice()), tip(POINTS, &shop())];
        Self::new(bundles(Scenario::new(Vec::new()), [(alice(), spend(&alice())), (shop(), refund)]))
    }

    /// A bundle can be paid for only after a single has topped up its payer. Another single is of no help.
    pub fn top_up() -> Self {
        let pay =
            |from: Wallet, to: Wallet, amount| Step::transfer(CASH, from.address(), to.address(), amount);
        let purchase = vec![pay(alice(), shop(), 150), tip(POINTS, &alice())];
        let scenario = bundles(Scenario::new(Vec::new()), [(alice(), purchase)]);
        let top_up = pay(bob(), alice(), SEAT_PRICE);
        Self::new(scenario.with(CASH, &bob(), vec![top_up]).with(CASH, &bob(), vec![tip(CASH, &bob())]))
    }

    /// A bundle is so cheap that it could land twice, and the loyalty ledger may veto it for now or for good.
    pub fn vetoes() -> Self {
        let stances = [Veto::NotNow, Veto::Never].map(|veto| (POINTS, Stance::VetoFirst(veto)));
        let tips = vec![tip(CASH, &alice()), tip(POINTS, &alice())];
        Self::new(bundles(Scenario::new(stances.into()), [(alice(), tips)]))
    }

    /// Two bundles share one ledger of three, so a round is decided in instalments, and a ledger can miss a round
    /// that changes its peer's block.
    pub fn three_ledgers() -> Self {
        let tips = vec![tip(CASH, &bob()), tip(POINTS, &bob())];
        Self::new(bundles(sale(), [(bob(), tips)]))
    }

    /// The same, with so many `rounds` in all, which go into the first so many `blocks`.
    pub fn within(self, blocks: usize, rounds: usize) -> Self {
        Self { bounds: Bounds { blocks, rounds }, ..self }
    }

    /// The same, while every group's time keeps going back, so that those blocks are all of one slot.
    pub fn as_time_goes_back(mut self) -> Self {
        Rc::get_mut(&mut self.scenario).expect("no search has begun").time_goes_back = true;
        self
    }

    /// The same, with a deliberate bug.
    pub fn with(self, flaw: Flaw) -> Self {
        Self { flaw: Some(flaw), ..self }
    }

    fn new(scenario: Scenario) -> Self {
        let scenario = Rc::new(scenario);
        let site = |name: Name| {
            let touching =
                scenario.sent.iter().enumerate().filter(|it| it.1.bundle.ledgers().contains(&name));
            let singles = Set::from_iter(scenario.saved_by(name).map(|(place, _)| place));
            Site {
                name,
                rules: scenario.rules(name),
                opening: Rc::new(Ledger::new(scenario.clone(), name).opening()),
                parts: Set::from_iter(touching.map(|(place, _)| place)) - singles,
                singles,
                stances: scenario.stances.iter().filter(|it| it.0 == name).map(|it| it.1).collect(),
            }
        };
        let sites = [CASH, TICKETS, POINTS].map(site).into_iter().filter(|it| !it.parts.is_empty()).collect();
        Self { scenario, sites, bounds: Bounds { blocks: 2, rounds: 2 }, flaw: None }
    }

    pub(super) fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub(super) fn time_goes_back(&self) -> bool {
        self.scenario.time_goes_back
    }

    /// The slot of every ledger's block at `height`. To its peers, a ledger that skips a slot has an empty block there.
    pub(super) fn slot_at(&self, height: usize) -> usize {
        if self.time_goes_back() && height < self.bounds.blocks { 0 } else { height }
    }

    pub(super) fn transactions(&self) -> usize {
        self.scenario.sent.len()
    }

    pub(super) fn bundles(&self) -> Set {
        self.sites.iter().map(|site| site.parts).collect()
    }

    pub(super) fn ledgers_of(&self, bundles: Set) -> Set {
        (0..self.sites.len()).filter(|&ledger| self.sites[ledger].parts.meets(bundles)).collect()
    }

    /// Runs a single, or a bundle's part, on the real rules.
    pub(super) fn run(&self, ledger: usize, transaction: usize, state: &dyn State) -> Verdict {
        let (site, bundle) = (&self.sites[ledger], &self.scenario.sent[transaction].bundle);
        let run = if site.singles.has(transaction) { run_single } else { run };
        run(&*site.rules, bundle, site.name, state)
    }

    pub(super) fn keys(&self, ledger: usize, transaction: usize) -> Vec<Key> {
        let (site, mut footprint) = (&self.sites[ledger], Footprint::default());
        footprint.add(&*site.rules, &self.scenario.sent[transaction].bundle, site.name);
        footprint.keys().to_vec()
    }
}

fn bundles<const N: usize>(scenario: Scenario, sent: [(Wallet, Vec<Step>); N]) -> Scenario {
    sent.into_iter().fold(scenario, |scenario, (signer, steps)| scenario.with(BUILDERS[0], &signer, steps))
}

/// Alice checks out.
fn sale() -> Scenario {
    bundles(Scenario::new(Vec::new()), [(alice(), checkout(&alice()))])
}
