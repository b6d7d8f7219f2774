//! A ledger that the index cannot replay is left out, and the others stay covered.

use sb_indexer::api::{GetFeed, GetHoldings, GetSales};
use sb_protocol::{Bundle, Departure, Name, Step, action::RETURN_TICKET};

use crate::gateway::{MONEY, TICKETS};
use crate::{ALICE, BOB, EVENT, SELLER, Stage, genesis, payment, purchase, until};

impl Stage {
    /// The ledgers that answers do not cover, and the subjects of their troubles.
    async fn left_out(&self) -> [Vec<Name>; 2] {
        let answer = self.ask(GetHoldings { account: ALICE }).await;
        [answer.value.not_covered, answer.troubles.into_keys().collect()]
    }
}

const SALES: GetSales = GetSales { ledger: TICKETS, event: EVENT, before: None, limit: None };

#[tokio::test]
async fn a_ledger_is_left_out_while_its_opening_balances_are_missing_and_is_covered_once_they_come() {
    for retention_s in [None, Some(600)] {
        let mut stage = Stage::new().await;
        stage.indexer = None;
        stage.gateway.chains().lacks_balances_of = Some(TICKETS);
        stage.gateway.chains().network.retention_s = retention_s;
        stage.indexer = Some(stage.start(genesis()).unwrap());
        // Bob pays for this return, so it is no part of what the organizer has paid back.
        let back = Step {
            asset: EVENT,
            amount: 1,
            price: 4,
            payment: 1,
            ..Step::new(TICKETS, RETURN_TICKET, ALICE)
        };
        let returned =
            Bundle { steps: vec![Step::transfer(MONEY, BOB, ALICE, 4), back], ..payment(ALICE, 0) };
        let again = |expires_at| Bundle { expires_at, ..purchase(ALICE) };
        [again(1), again(2), returned].iter().for_each(|bundle| stage.gateway.chains().land(&[bundle]));
        stage.caught_up(0).await;
        assert_eq!((stage.owns(ALICE).await, stage.history(ALICE).await.len()), ([84, 0], 3));
        assert_eq!(stage.left_out().await, [[TICKETS]; 2]);
        assert!(stage.try_to_ask(SALES).await.unwrap_err().to_string().contains("balances are missing"));

        stage.indexer = None;
        stage.gateway.chains().pruned_below.insert(TICKETS, 4);
        stage.gateway.chains().lacks_balances_of = None;
        stage.indexer = Some(stage.start(genesis()).unwrap());
        stage.gateway.chains().land(&[&again(3)]);
        stage.caught_up(0).await;

        assert_eq!((stage.owns(ALICE).await, stage.left_out().await), ([74, 2], Default::default()));
        let sales = stage.ask(SALES).await.value;
        assert_eq!((sales.seats_left, sales.takings[0].paid, sales.takings[0].paid_back), (7, 30, 0));
        let feed = stage.ask(GetFeed::default()).await.value.entries;
        assert_eq!(Vec::from_iter(feed.iter().map(|entry| entry.not_covered.len())), [1, 1, 1, 0]);
    }
}

#[tokio::test]
async fn a_ledger_that_has_left_needs_no_opening_balances() {
    let mut stage = Stage::new().await;
    stage.indexer = None;
    stage.gateway.chains().lacks_balances_of = Some(TICKETS);
    stage.gateway.chains().network.departures.0.insert(TICKETS, Departure::Left);
    stage.gateway.chains().seal(MONEY, &[&payment(ALICE, 1)], &[]);
    stage.indexer = Some(stage.start(genesis()).unwrap());

    until("it has the payment", async || !stage.history(ALICE).await.is_empty()).await;

    assert_eq!((stage.owns(ALICE).await, stage.left_out().await), ([99, 0], [vec![TICKETS], vec![]]));
}

#[tokio::test]
async fn a_ledger_whose_block_cannot_be_replayed_is_a_trouble_and_none_of_its_holdings_are_shown() {
    let stage = Stage::new().await;
    stage.gateway.chains().land(&[&payment(ALICE, 1), &payment(ALICE, 100)]);
    stage.gateway.chains().land(&[&purchase(BOB)]);

    stage.caught_up(0).await;

    assert_eq!(stage.left_out().await, [[MONEY]; 2]);
    assert_eq!(
        [stage.owns(ALICE).await, stage.owns(BOB).await, stage.owns(SELLER).await],
        [[0, 0], [0, 1], [0, 0]]
    );
    let feed = stage.ask(GetFeed::default()).await.value.entries;
    assert!(
        feed.iter()
            .all(|entry| entry.not_covered == [MONEY] && entry.changes.iter().all(|it| it.ledger != MONEY))
    );
}
