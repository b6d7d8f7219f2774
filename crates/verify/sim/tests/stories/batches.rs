//! Offers that come in batches, as from a builder of release 0.3.0, and faults that strike between two of them.

use sb_client::api::{GetHead, GetHeader};
use sb_group::{Message, Request};
use sb_host::Point;
use sb_protocol::{BundleId, Name, Network, Status, Step};
use sb_replica::Standing;
use sb_sim::{Auditor, Story};

use crate::{
    BUILDER, CASH, FEES, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    chance::tell_each,
    genesis,
    machines::{boot, follower, kill},
    messages::request,
    stalled_bundles::at_home,
};

const CLOSE_MS: u64 = 100;
const BALANCE: u64 = 100;
/// The users before this one trade, and those from it on buy seats.
const FIRST_BUYER: u64 = 20;

/// Each trader passes on all that he has and has been given, so every trade is chained to the one before.
struct Market {
    story: Story,
    auditor: Auditor,
    trades: Vec<BundleId>,
    purchases: Vec<BundleId>,
}

impl Market {
    /// Returns once the link's first batch is held. It has four trades and four purchases.
    fn open(seed: u64) -> Self {
        Self::open_losing(seed, None)
    }

    /// The same, but the link's last batch does not reach that `ledger`. The network's deadlines are then long.
    fn open_losing(seed: u64, ledger: Option<Name>) -> Self {
        let delay_ms = ledger.map_or(1, |_| 40);
        let mut story = start(seed, Network { delay_ms, ..Story::network(&THREE_LEDGERS) });
        story.delay_by(|_, _| 1);
        story.lose(move |_, _, to, message| {
            let is_last = matches!(request(message), Some(Request::Offer { last: true, .. }));
            Some(to.group) == ledger && (is_last || matches!(message, Some(Message::Relayed { .. })))
        });
        let mut market =
            Self { story, auditor: Auditor::default(), trades: Vec::new(), purchases: Vec::new() };
        market.send();
        market.story.wait_for_step(Point::AfterHold);
        market
    }

    fn send(&mut self) {
        for number in 0..4 {
            let [trader, next, buyer] = [number, number + 1, FIRST_BUYER + number].map(Story::user);
            let steps = vec![
                Step::transfer(CASH, trader.address(), next.address(), BALANCE * (number + 1)),
                Step::transfer(FEES, trader.address(), SHOP, 1),
            ];
            let trade = self.story.sign(&trader, 60, steps);
            self.trades.push(self.auditor.send(&mut self.story, trade));
            let purchase =
                self.story.sign(&buyer, 60, buy_seats(buyer.address(), FEES, number as u32 + 1, 1));
            self.purchases.push(self.auditor.send(&mut self.story, purchase));
        }
    }

    /// The link that each of `ids` has landed in, if it has.
    fn links(&mut self, ids: &[BundleId]) -> Vec<Option<u64>> {
        let link = |&id: &BundleId| match self.story.status(id) {
            Status::Applied { at } => Some(at),
            _ => None,
        };
        ids.iter().map(link).collect()
    }

    fn ids(&self) -> Vec<BundleId> {
        [&self.trades[..], &self.purchases].concat()
    }

    #[track_caller]
    fn assert_all_applied(&mut self) {
        let ids = self.ids();
        assert_eq!(self.story.tally(&ids), [("applied", ids.len())].into());
    }

    /// Checks the whole record, and that nothing is held any more.
    #[track_caller]
    fn audit(mut self) {
        self.assert_all_applied();
        self.story.wait_ms(2000);
        self.ids().into_iter().for_each(|id| self.auditor.ask_status(&mut self.story, id));
        let trades = self.trades.len() as u64;
        assert_eq!(self.story.balance(CASH, Story::user(trades).address()), Ok(BALANCE * (trades + 1)));
        assert_eq!(self.story.balance(FEES, SHOP), Ok(2 * trades));
        assert_eq!(self.auditor.check(&mut self.story), []);
    }
}

fn start(seed: u64, network: Network) -> Story {
    let mut story = Story::start_with_batches(seed, network, genesis(2 * FIRST_BUYER, BALANCE), CLOSE_MS);
    story.wait_until_slot_age(500);
    story
}

#[derive(Debug, Clone, Copy)]
enum Moment {
    /// The first batch is held, and the last is on its way.
    Held,
    Sealed,
    Decided,
}

impl Moment {
    const ALL: [Self; 3] = [Self::Held, Self::Sealed, Self::Decided];

    fn reach(self, seed: u64) -> Market {
        let mut market = Market::open(seed);
        match self {
            Self::Held => {}
            Self::Sealed => market.story.wait_for_step(Point::AfterSeal),
            Self::Decided => market.story.wait_for_step(Point::AfterDecide),
        }
        market
    }
}

/// Tells a story at each moment, once of the builder group and once of a ledger that every bundle touches.
fn strike_at_each_moment(strike: impl Fn(&mut Market, Name)) {
    let cases = Moment::ALL.into_iter().flat_map(|moment| [(moment, BUILDER), (moment, FEES)]);
    tell_each((0..).zip(cases), |(seed, (moment, group))| {
        let mut market = moment.reach(seed);
        strike(&mut market, group);
        market.audit();
    });
}

#[test]
fn a_leader_that_dies_between_batches_costs_one_slot_at_most() {
    strike_at_each_moment(|market, group| {
        let leader = market.story.leader(group);
        market.story.kill(leader);
        market.story.wait_until_slot_age(0);
        market.story.wait_until_slot_age(CLOSE_MS + 200);
        market.assert_all_applied();
        market.story.boot(leader);
    });
}

#[test]
fn a_leader_that_wakes_up_with_half_a_link_does_no_harm() {
    for pause_ms in [150, 450, 1300] {
        strike_at_each_moment(|market, group| {
            let leader = market.story.leader(group);
            market.story.pause(leader, pause_ms);
            market.story.wait_ms(2000);
        });
    }
}

/// Cut off from its followers alone, it still hears and is heard by the other groups.
#[test]
fn a_leader_that_is_cut_off_between_batches_does_no_harm() {
    for is_only_from_followers in [true, false] {
        strike_at_each_moment(|market, group| {
            let leader = market.story.leader(group);
            market.story.lose(move |_, from, to, _| {
                [from, to].contains(&leader) && (from.group == to.group || !is_only_from_followers)
            });
            market.story.wait_ms(3000);
            market.assert_all_applied();
            market.story.heal();
        });
    }
}

#[test]
fn a_whole_group_restarts_with_half_a_link() {
    strike_at_each_moment(|market, group| {
        kill(&mut market.story, &[group]);
        market.story.wait_ms(1);
        boot(&mut market.story, &[group]);
        market.story.wait_ms(4000);
    });
}

#[test]
fn a_group_that_loses_every_disk_with_half_a_link_is_recovered_whole() {
    strike_at_each_moment(|Market { story, .. }, group| {
        let survivor = story.members(group)[0];
        kill(story, &[group]);
        story.wipe(survivor);
        story.boot(survivor);
        story.wait_ms(3000);
        story.recover(survivor);
        story.wait_ms(4000);
    });
}

/// The next batch spends a credit of the held one, and so runs differently on a replica that has forgotten either.
#[test]
fn a_replica_that_restarts_from_a_checkpoint_with_held_batches_runs_the_next_batch_alike() {
    let mut market = Market::open_losing(0, Some(CASH));
    let replica = follower(&mut market.story, CASH);
    let held_at = market.story.replica(replica).unwrap().applied_index;
    // These fill its log.
    let stranger = Story::user(1000);
    let unfunded = Vec::from_iter((0..200).map(|_| market.story.sign_payment(&stranger, 60, &[CASH])));
    market.story.send_all(&unfunded);
    market.story.wait_for("a checkpoint", |story| story.replica(replica).unwrap().checkpoint_index > held_at);
    assert_eq!(market.story.times_reached(Point::AfterDecide), 0, "the story needs the link to be open");
    market.story.kill(replica);
    market.story.heal();
    market.story.wait_ms(1000);
    let trades = market.trades.clone();
    assert_eq!(market.links(&trades), [Some(1); 4], "the story needs a later batch in that block");

    market.story.boot(replica);
    market.story.wait_ms(2000);
    assert_ne!(market.story.replica(replica).unwrap().standing, Standing::Diverged);
    market.story.make_leader(replica);
    market.audit();
}

#[test]
fn a_ledger_that_misses_later_batches_still_commits_the_first() {
    let mut market = Market::open_losing(0, Some(TICKETS));
    market.story.wait_for("every seal", |story| story.times_reached(Point::AfterSeal) == 3);
    market.story.heal();
    market.story.wait_ms(2000);

    let (trades, purchases) = (market.trades.clone(), market.purchases.clone());
    assert_eq!(market.links(&trades), [Some(1); 4]);
    assert_eq!(market.links(&purchases), [Some(1), Some(1), Some(2), Some(2)]);
    market.audit();
}

#[test]
fn a_reader_does_not_wait_for_a_hold_that_is_not_sealed() {
    let mut market = Market::open(0);
    market.story.wait_ms(20);
    assert_eq!(market.story.balance(CASH, Story::user(0).address()), Ok(BALANCE));
    assert_eq!(market.story.times_reached(Point::AfterSeal), 0, "it waited for the seal");
}

/// Each group is nearer to another of the two ledgers, so that its batches reach that one first.
#[test]
fn one_of_two_rivals_lands_at_once_though_their_batches_arrive_in_opposite_orders() {
    let mut network = Story::network(&THREE_LEDGERS);
    network.builders.push(Story::builder(1, 0));
    let (mut story, payer, other) = (start(0, network.clone()), Story::user(1), network.builders[1].name);
    story.delay_by(
        move |from, to| {
            if [(BUILDER, CASH), (other, FEES)].contains(&(from.group, to.group)) { 25 } else { 1 }
        },
    );
    let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, payer.address(), SHOP, BALANCE));
    let rivals = [true, false].map(|is_first| {
        let rival = at_home(&network, is_first, || story.sign(&payer, 60, steps.to_vec()));
        story.send(&rival).unwrap()
    });
    story.wait_until_slot_age(0);
    story.wait_until_slot_age(CLOSE_MS + 300);
    assert_eq!(story.tally(&rivals).get("applied"), Some(&1));
    story.wait_ms(2000);
    assert_eq!(story.tally(&rivals), [("applied", 1), ("insufficient_funds", 1)].into());
}

/// Rule B5: [`CASH`] has not heard the group whose turn it is, and holds the other's batch first. [`FEES`] waits for it.
#[test]
fn ledgers_that_take_two_groups_in_opposite_orders_land_all_that_fits_and_one_of_two_rivals() {
    let mut network = Story::network(&THREE_LEDGERS);
    network.builders.push(Story::builder(1, 0));
    let mut story = Story::start_with_batches(0, network.clone(), genesis(3, BALANCE), CLOSE_MS);
    let mut auditor = Auditor::default();
    let head = |story: &mut Story, ledger| {
        let height = story.ask(0, GetHead { ledger }).unwrap().height;
        story.ask(0, GetHeader { ledger, height }).unwrap().header
    };
    story.wait_ms(2000);
    story.wait_until_slot_age(150);
    let next_slot = head(&mut story, CASH).slot + 1;
    let [first, second] = [next_slot, next_slot + 1].map(|slot| network.builders[slot as usize % 2].name);
    let mut send_to_both = |story: &mut Story, payer, amount| {
        let steps = [CASH, FEES].map(|it| Step::transfer(it, Story::user(payer).address(), SHOP, amount));
        [true, false].map(|is_first| {
            let sign = || story.sign(&Story::user(payer), 60, steps.to_vec());
            let bundle = at_home(&network, is_first, sign);
            auditor.send(story, bundle)
        })
    };
    let (rivals, friends) = (send_to_both(&mut story, 1, BALANCE), send_to_both(&mut story, 2, BALANCE / 2));
    story.wait_until_slot_age(300);
    // The ledger's last answers are slow, so the group still counts it as alive when the slot begins.
    story.delay_by(move |from, to| if (from.group, to.group) == (CASH, first) { 400 } else { 1 });
    story.wait_ms(90);
    story.lose(move |_, from, to, _| (from.group, to.group) == (first, CASH));
    story.wait_until_slot_age(990);
    story.heal();
    story.delay_by(move |from, to| if (from.group, to.group) == (first, CASH) { 40 } else { 1 });
    story.wait_ms(900);

    let groups = |ledger| Vec::from_iter(head(&mut story, ledger).links.iter().map(|link| link.group));
    assert_eq!([CASH, FEES].map(groups), [[second, first], [first, second]]);
    assert_eq!(story.tally(&friends), [("applied", 2)].into());
    assert_eq!(story.tally(&rivals), [("applied", 1), ("insufficient_funds", 1)].into());
    rivals.into_iter().chain(friends).for_each(|id| auditor.ask_status(&mut story, id));
    assert_eq!(auditor.check(&mut story), []);
}
