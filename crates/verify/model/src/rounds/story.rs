//! The small networks on which rounds are checked.

use std::{rc::Rc, sync::Arc};

use sb_execution::{Chained, Credits, Footprint, Key, Rules, State, Verdict, run, run_single};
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
    /// Whether several rounds and links may be open, as in format 12.
    pub(super) overlaps: bool,
    pub(super) has_early_singles: bool,
    pub(super) has_chains: bool,
    /// If rounds may be switched on and off, how the first blocks are made.
    pub(super) first_mode: Option<Mode>,
    /// The ledger that no other ledger's bundles may wait for.
    pub(super) laggard: Option<usize>,
    flaw: Option<Flaw>,
}

/// How a link is made, and which links a block takes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Mode {
    /// Of rounds.
    #[default]
    Rounds,
    /// In one piece, on which a ledger votes as it seals.
    Whole,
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
        Self::sale_and_tips(Vec::new())
    }

    /// The same, where the ticketing ledger may put off the sale while the other bundle keeps their round open.
    pub fn three_ledgers_and_a_veto() -> Self {
        Self::sale_and_tips(vec![(TICKETS, Stance::VetoFirst(Veto::NotNow))])
    }

    fn sale_and_tips(stances: Vec<(Name, Stance)>) -> Self {
        let tips = vec![tip(CASH, &bob()), tip(POINTS, &bob())];
        Self::new(bundles(Scenario::new(stances), [(alice(), checkout(&alice())), (bob(), tips)]))
    }

    /// Two bundles pay one shop from different wallets, so neither is in the other's way.
    pub fn two_tips() -> Self {
        let tips = |giver: Wallet| vec![tip(CASH, &giver), tip(POINTS, &giver)];
        Self::new(bundles(Scenario::new(Vec::new()), [(alice(), tips(alice())), (bob(), tips(bob()))]))
    }

    /// A single wants the money that one bundle pays, and another bundle's round may come between them.
    pub fn one_wallet_and_a_tip() -> Self {
        let gift = Step::transfer(CASH, alice().address(), bob().address(), SEAT_PRICE);
        let sent = [(alice(), spend(&alice())), (bob(), vec![tip(CASH, &bob()), tip(POINTS, &bob())])];
        Self::new(bundles(Scenario::new(Vec::new()), sent).with(CASH, &alice(), vec![gift]))
    }

    /// A sale on two ledgers brings what a refund on two ledgers spends. They share only the payments ledger.
    pub fn refund_across_ledgers() -> Self {
        Self::new(bundles(sale(), [(shop(), vec![refund_to(&alice()), tip(POINTS, &shop())])]))
    }

    /// The same story in format 12, where a round waits for no other, nor a link for the last one's end.
    pub fn overlapping(self) -> Self {
        Self { overlaps: true, ..self }
    }

    /// The same, where a single may run as it is saved.
    pub fn with_early_singles(self) -> Self {
        Self { has_early_singles: true, ..self }
    }

    /// The same, where a part may spend what earlier parts of its round credit.
    pub fn with_chains(self) -> Self {
        Self { has_chains: true, ..self }
    }

    /// The same, where the first blocks are of this `mode`, and each group may change it for any later block or link.
    pub fn changing_mode_from(self, mode: Mode) -> Self {
        Self { first_mode: Some(mode), ..self }
    }

    /// The same, where it is also checked in every state that the other bundles end if the last ledger freezes.
    pub fn with_laggard(self) -> Self {
        Self { laggard: Some(self.sites.len() - 1), ..self }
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
        Self {
            scenario,
            sites,
            bounds: Bounds { blocks: 2, rounds: 2 },
            overlaps: false,
            has_early_singles: false,
            has_chains: false,
            first_mode: None,
            laggard: None,
            flaw: None,
        }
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

    /// Runs a part as if these `credits` land.
    pub(super) fn run_chained(
        &self,
        ledger: usize,
        bundle: usize,
        credits: &Credits,
        state: &dyn State,
    ) -> Option<Chained> {
        let site = &self.sites[ledger];
        credits.run(&*site.rules, &self.scenario.sent[bundle].bundle, site.name, state)
    }

    /// Whether the bundle `payer` credits an account on `ledger` that the bundle `payee` spends from.
    pub(super) fn pays(&self, ledger: usize, payer: usize, payee: usize) -> bool {
        let steps = |bundle: usize| self.scenario.sent[bundle].bundle.part(self.sites[ledger].name);
        steps(payer).any(|(_, credit)| steps(payee).any(|(_, debit)| credit.to == debit.from))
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
