//! An event's takings are the money that has moved.

use sb_indexer::api::GetSales;
use sb_protocol::{Address, Bundle, Step, action};

use crate::gateway::{MONEY, TICKETS};
use crate::{ALICE, BOB, EVENT, SELLER, Stage, payment, purchase, until};

fn pay(from: Address, to: Address, amount: u64) -> Step {
    Step::transfer(MONEY, from, to, amount)
}

fn give(from: Address, to: Address) -> Step {
    Step { action: action::GIVE_TICKET, to, ..Step::buy_ticket(TICKETS, from, EVENT, 1, 0) }
}

fn refund(holder: Address, payment: u8) -> Step {
    Step { action: action::REFUND_TICKET, payment, ..give(SELLER, holder) }
}

fn return_for(price: u64) -> Step {
    Step { action: action::RETURN_TICKET, price, ..Step::buy_ticket(TICKETS, ALICE, EVENT, 1, 1) }
}

fn free_seat() -> Step {
    Step { action: action::SELL_TICKET, ..give(SELLER, ALICE) }
}

/// Alice and Bob each buy a seat for 10, and then these bundles land.
async fn after_two_purchases(bundles: Vec<Vec<Step>>) -> Stage {
    let stage = Stage::new().await;
    stage.gateway.chains().land(&[&purchase(ALICE), &purchase(BOB)]);
    for steps in bundles {
        stage.gateway.chains().land(&[&Bundle { steps, ..payment(ALICE, 0) }]);
    }
    stage.caught_up(0).await;
    stage
}

const SALES: GetSales = GetSales { ledger: TICKETS, event: EVENT, before: None, limit: None };

async fn totals(stage: &Stage) -> [u64; 4] {
    let [it] = &stage.ask(SALES).await.value.takings[..] else { panic!("there is one money") };
    [it.sold, it.paid, it.refunded, it.paid_back]
}

fn refund_for_3() -> Vec<Step> {
    vec![pay(SELLER, ALICE, 3), give(ALICE, SELLER), pay(SELLER, SELLER, 10), refund(SELLER, 3)]
}

#[tokio::test]
async fn the_takings_come_to_what_the_organizer_has_kept() {
    let (bought_back, put_on_sale) =
        (vec![pay(SELLER, ALICE, 3), give(ALICE, SELLER)], vec![pay(SELLER, SELLER, 10), refund(SELLER, 1)]);
    let cases = [
        (vec![vec![pay(SELLER, ALICE, 10), refund(ALICE, 1)]], [2, 20, 1, 10]),
        (vec![refund_for_3()], [2, 20, 1, 3]),
        (vec![bought_back, put_on_sale], [2, 20, 1, 3]),
        (vec![vec![pay(SELLER, ALICE, 10), refund(ALICE, 1), pay(ALICE, SELLER, 4)]], [2, 20, 1, 6]),
        (vec![vec![pay(ALICE, ALICE, 10), refund(ALICE, 1), pay(ALICE, SELLER, 4)]], [2, 24, 1, 0]),
        (vec![vec![pay(ALICE, SELLER, 7), Step { price: 7, payment: 1, ..free_seat() }]], [3, 27, 0, 0]),
        (vec![vec![pay(SELLER, ALICE, 3), return_for(3)]], [2, 20, 1, 3]),
        (vec![vec![pay(BOB, ALICE, 3), return_for(3)]], [2, 20, 1, 0]),
        (vec![vec![free_seat()]], [2, 20, 0, 0]),
        (vec![purchase(SELLER).steps], [3, 20, 0, 0]),
        (vec![purchase(SELLER).steps, vec![pay(BOB, SELLER, 7), give(SELLER, BOB)]], [3, 27, 0, 0]),
        (vec![vec![pay(ALICE, SELLER, 7), free_seat(), pay(SELLER, ALICE, 2)]], [2, 27, 0, 2]),
        (vec![vec![pay(BOB, ALICE, 3), give(ALICE, BOB)]], [2, 20, 0, 0]),
    ];
    for (bundles, expected @ [_, paid, _, paid_back]) in cases {
        let stage = after_two_purchases(bundles).await;
        assert_eq!(totals(&stage).await, expected);
        assert_eq!(stage.owns(SELLER).await[0], 1 + paid - paid_back);
    }
}

#[tokio::test]
async fn a_transfer_beside_a_refund_counts_only_in_money_that_the_event_accepts() {
    let (stage, points) = (Stage::new().await, sb_protocol::Name::new("loyalty-0"));
    stage.gateway.chains().add_ledger(points, action::kind::LOYALTY);
    let steps = vec![pay(SELLER, ALICE, 10), refund(ALICE, 1), Step::transfer(points, ALICE, SELLER, 5)];
    stage.gateway.chains().land(&[&purchase(ALICE)]);
    stage.gateway.chains().land(&[&Bundle { steps, ..payment(ALICE, 0) }]);
    stage.caught_up(0).await;
    assert_eq!(totals(&stage).await, [1, 10, 1, 10]);
}

#[tokio::test]
async fn the_takings_that_an_older_release_has_stored_are_corrected() {
    let mut stage = after_two_purchases(vec![refund_for_3()]).await;
    stage.restart_after("DROP TABLE corrections; DROP TABLE reviewed");
    until("it answers", async || stage.try_to_ask(SALES).await.is_ok()).await;
    assert_eq!(totals(&stage).await, [2, 20, 1, 3]);
}

#[tokio::test]
async fn the_counts_add_up_to_the_seats_that_are_out_also_in_an_index_that_0_4_0_has_reviewed() {
    let for_nothing = Step { payment: 0, ..return_for(0) };
    let refunded = vec![pay(SELLER, ALICE, 10), refund(ALICE, 1)];
    let mut stage =
        after_two_purchases(vec![vec![free_seat(), free_seat()], vec![for_nothing], refunded]).await;
    for is_older in [false, true] {
        if is_older {
            stage.restart_after("DROP TABLE free_seats; DROP TABLE reviewed_with_free_seats");
            until("it answers", async || stage.try_to_ask(SALES).await.is_ok()).await;
        }
        let (sales, [sold, _, refunded, _]) = (stage.ask(SALES).await.value, totals(&stage).await);
        assert_eq!([sales.free.sold, sales.free.returned], [2, 1]);
        assert_eq!(sold + sales.free.sold - refunded - sales.free.returned, 9 - sales.seats_left);
    }
}
