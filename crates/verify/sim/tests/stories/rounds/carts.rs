//! Carts on a ledger whose clocks are wrong. Journal: journal/bugs/875-carts-and-wrong-clocks.md.

use sb_client::api::GetHeader;
use sb_protocol::{BundleId, Failure, Genesis, Name, Network, Reason, Status, Step, action};
use sb_sim::Story;

use super::{BALANCE, USERS};
use crate::{CASH, GATEWAYS, GIG, THREE_LEDGERS, TICKETS, genesis, machines::nodes};

const ANN: u64 = 1;
const BOB: u64 = 2;
const CART_SEATS: u32 = 320;

/// A story in which Ann's cart has the first seats.
struct Cart {
    story: Story,
    end_s: u32,
}

impl Cart {
    fn new(start: fn(u64, Network, Genesis) -> Story, life_s: u32) -> Self {
        let mut genesis = genesis(USERS, BALANCE);
        genesis.events[0].organizer = Story::user(0).address();
        let mut cart = Self { story: start(0, Story::network(&THREE_LEDGERS), genesis), end_s: 0 };
        cart.story.wait_ms(3000);
        cart.story.wait_until_slot_age(100);
        for first in (1..CART_SEATS).step_by(64) {
            let signed =
                cart.story.sign(&Story::user(0), life_s, vec![seats(action::RESERVE_SEATS, ANN, first, 64)]);
            cart.end_s = cart.story.send(&signed).unwrap().expiry_s();
        }
        cart.story.wait_ms(2000);
        cart
    }

    fn move_clocks(&mut self, groups: &[Name], by_ms: i64) {
        nodes(&self.story, groups).into_iter().for_each(|id| self.story.move_clock(id, by_ms));
    }

    /// `None` if it is refused.
    fn sell(&mut self, buyer: u64, seat: u32) -> Option<BundleId> {
        let signed = self.story.sign(&Story::user(0), 300, vec![seats(action::SELL_TICKET, buyer, seat, 1)]);
        self.story.send(&signed).ok()
    }

    /// What a sale has come to after three seconds.
    fn try_to_sell(&mut self, buyer: u64, seat: u32) -> Status {
        let id = self.sell(buyer, seat).unwrap();
        self.story.wait_ms(3000);
        self.story.status(id)
    }
}

fn seats(action: Name, buyer: u64, seat: u32, amount: u64) -> Step {
    let step = Step::new(TICKETS, action, Story::user(0).address());
    Step { to: Story::user(buyer).address(), asset: GIG, seat, amount, ..step }
}

/// Known issue 875a.
#[test]
#[should_panic(expected = "the cart has ended early")]
fn a_cart_lasts_to_its_true_end_on_a_ledger_whose_clocks_are_ahead() {
    let mut cart = Cart::new(Story::start, 70);
    cart.move_clocks(&[TICKETS], 100_000);
    cart.story.wait_ms(25_000);
    let rival = cart.sell(BOB, 1).unwrap();
    cart.story.wait_ms(3000);
    assert_eq!(cart.story.tally(&[rival]), [("pending", 1)].into(), "the cart has ended early");

    assert!(matches!(cart.try_to_sell(ANN, 2), Status::Applied { .. }));
    assert!(matches!(cart.try_to_sell(BOB, 2), Status::Failed(Failure { reason: Reason::SeatTaken, .. })));
    cart.story.wait_ms(40_000);
    assert_eq!(cart.story.tally(&[rival]), [("applied", 1)].into());
}

/// Known issue 875b.
#[test]
#[should_panic(expected = "seat_taken")]
fn a_single_waits_for_a_cart_that_has_ended_by_all_clocks_but_its_ledgers() {
    let mut cart = Cart::new(Story::start, 30);
    cart.move_clocks(&[TICKETS], -12_000);
    cart.story.wait_ms(33_000);
    let rival = cart.sell(BOB, 1).unwrap();
    cart.story.wait_ms(15_000);
    assert_eq!(cart.story.tally(&[rival]), [("applied", 1)].into());
}

#[test]
fn a_bundle_is_not_turned_away_by_a_cart_that_has_ended_by_all_clocks_but_the_gateways() {
    let mut cart = Cart::new(Story::start, 30);
    cart.move_clocks(&[GATEWAYS], -12_000);
    let replicas = cart.story.members(TICKETS);
    replicas.iter().for_each(|&id| cart.story.kill(id));
    cart.story.wait_ms(15_000);
    replicas.iter().for_each(|&id| cart.story.boot(id));
    cart.story.wait_ms(18_000);
    let [organizer, buyer] = [0, BOB].map(|user| Story::user(user).address());
    let seat = Step { seat: 1, ..Step::buy_ticket(TICKETS, buyer, GIG, 1, 1) };
    let signed =
        cart.story.sign(&Story::user(BOB), 300, vec![Step::transfer(CASH, buyer, organizer, 1), seat]);
    let id = cart.story.send(&signed).unwrap();
    cart.story.wait_ms(15_000);
    let status = cart.story.status(id);
    assert!(!matches!(status, Status::Failed(_)), "{status:?}");
}

/// Sells the cart's seats one by one, while the ledger's time steps back to before its end.
fn sell_through_a_step_back(start: fn(u64, Network, Genesis) -> Story, ahead: &[Name]) {
    let mut cart = Cart::new(start, 100);
    cart.move_clocks(ahead, 100_000);
    cart.story.wait_ms(25_000);
    cart.move_clocks(&[TICKETS], -100_000);
    let sales = Vec::from_iter((1..=CART_SEATS).filter_map(|seat| {
        cart.story.wait_ms(90);
        cart.sell(BOB, seat)
    }));
    cart.story.wait_ms(3000);

    let mut sold = 0;
    for &id in &sales {
        let Status::Applied { at: height } = cart.story.status(id) else { continue };
        let slot = cart.story.ask(0, GetHeader { ledger: TICKETS, height }).unwrap().header.slot;
        assert!(slot >= cart.end_s.into(), "block {height} fails on replay");
        sold += 1;
    }
    assert!(0 < sold && sold < sales.len(), "{sold} of {} were sold before the step", sales.len());
}

/// The gateways are ahead too, so nobody denies that the cart has ended.
#[test]
fn no_block_sells_a_cart_that_is_in_force_in_its_slot() {
    sell_through_a_step_back(Story::start, &[TICKETS, GATEWAYS]);
}

#[test]
fn before_the_switch_the_leader_keeps_a_cart_that_is_in_force_out_of_a_block() {
    sell_through_a_step_back(Story::start_unswitched, &[TICKETS]);
}
