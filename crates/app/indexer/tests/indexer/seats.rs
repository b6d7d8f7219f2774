//! An event's map and its holders.

use sb_indexer::api::{GetHolders, GetHoldings, GetSeatMap, Holder};
use sb_protocol::action::{self, kind};
use sb_protocol::{Address, Bundle, Genesis, Name, Step};

use crate::gateway::TICKETS;
use crate::{ALICE, BOB, EVENT, SELLER, Stage, payment};

const OPERA: Name = Name::new("opera");
const MAP: GetSeatMap = GetSeatMap { ledger: TICKETS, event: OPERA, first_seat: None, count: None };
const HOLDERS: GetHolders = GetHolders { ledger: TICKETS, event: OPERA, after: None, limit: None };

fn on_seats(action: Name, from: Address, to: Address, seat: u32, amount: u64) -> Step {
    Step { asset: OPERA, to, seat, amount, ..Step::new(TICKETS, action, from) }
}

/// A block is sealed each second.
fn land(stage: &Stage, expires_at: u32, steps: Vec<Step>) {
    stage.gateway.chains().land(&[&Bundle { steps, expires_at, ..payment(ALICE, 0) }]);
}

/// Alice has seats 1 to 3 and has used the second, Bob has 4, and 5 and 6 are in his cart for the first 4 s.
fn sell_some(stage: &Stage) {
    let (nobody, accepts) = (Address::default(), vec![kind::PAYMENTS]);
    let steps = vec![
        Step { price: 10, accepts, ..on_seats(action::CREATE_NUMBERED_EVENT, SELLER, nobody, 0, 8) },
        on_seats(action::SELL_TICKET, SELLER, ALICE, 1, 3),
        on_seats(action::RESERVE_SEATS, SELLER, BOB, 4, 3),
    ];
    land(stage, 4, steps);
    let sale = on_seats(action::SELL_TICKET, SELLER, BOB, 4, 1);
    land(stage, 600, vec![sale, on_seats(action::REDEEM_TICKET, ALICE, nobody, 2, 1)]);
}

#[tokio::test]
async fn the_map_shows_carts_until_they_lapse_and_is_right_after_a_restore() {
    let stage = Stage::new().await;
    let map = async |alarms| {
        stage.caught_up(alarms).await;
        stage.ask(MAP).await.value.map
    };
    sell_some(&stage);
    assert_eq!(map(0).await, "srsscc..");
    assert_eq!(stage.ask(GetSeatMap { first_seat: Some(4), count: Some(2), ..MAP }).await.value.map, "sc");

    (0..2).for_each(|_| stage.gateway.chains().land(&[]));
    assert_eq!(map(0).await, "srss....");
    land(&stage, 600, vec![on_seats(action::SELL_TICKET, SELLER, ALICE, 5, 1)]);
    assert_eq!(map(0).await, "srsss...");

    stage.gateway.chains().blocks.values_mut().for_each(|chain| chain.truncate(1));
    assert_eq!(map(1).await, "sssccc..");
    assert_eq!(stage.ask(HOLDERS).await.value.entries.len(), 1);
}

#[tokio::test]
async fn the_holders_are_listed_a_page_at_a_time_and_bad_questions_are_refused() {
    let stage = Stage::new().await;
    sell_some(&stage);
    stage.caught_up(0).await;

    let first = stage.ask(GetHolders { limit: Some(1), ..HOLDERS }).await.value;
    let second = stage.ask(GetHolders { after: first.next, limit: Some(1), ..HOLDERS }).await.value;
    let alice =
        Holder { account: ALICE, tickets: 2, redeemed: 1, seats: vec![1, 3], redeemed_seats: vec![2] };
    let bob = Holder { account: BOB, tickets: 1, seats: vec![4], ..Holder::default() };
    assert_eq!((first.entries, second.entries, second.next), (vec![alice], vec![bob], None));
    let mut holdings = stage.ask(GetHoldings { account: ALICE }).await.value.holdings;
    holdings.retain(|it| it.asset == OPERA);
    let kinds = Vec::from_iter(holdings.iter().map(|it| (it.kind.as_str(), &it.seats[..])));
    assert_eq!(kinds, [("redeemed", &[2][..]), ("tickets", &[1, 3])]);

    let maps = [
        (GetSeatMap { event: EVENT, ..MAP }, "no numbered seats"),
        (GetSeatMap { first_seat: Some(9), ..MAP }, "from 1 to 8"),
        (GetSeatMap { count: Some(u64::MAX), ..MAP }, "from 1 to 200000"),
    ];
    for (question, words) in maps {
        assert!(stage.try_to_ask(question).await.unwrap_err().to_string().contains(words), "{words}");
    }
    assert!(stage.try_to_ask(GetHolders { event: Genesis::SEASON_PASS, ..HOLDERS }).await.is_err());
}
