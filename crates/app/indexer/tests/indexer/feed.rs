//! The feed gives each bundle once, or says why it cannot.

use sb_indexer::api::{Cursor, FeedEntry, GetFeed, GetHoldings};
use sb_protocol::{Bundle, BundleId, Departure, Step, action};
use tempfile::TempDir;

use crate::gateway::TICKETS;
use crate::{ALICE, BOB, EVENT, SELLER, Stage, genesis, payment, purchase, until};

/// Reads on to the end, one entry at a time.
async fn read(stage: &Stage, mut question: GetFeed) -> Vec<FeedEntry> {
    let mut entries = Vec::new();
    loop {
        let page = stage.ask(GetFeed { limit: Some(1), ..question.clone() }).await.value;
        entries.extend(page.entries);
        question.after = page.next;
        if !page.has_more {
            return entries;
        }
    }
}

fn ids(entries: &[FeedEntry]) -> Vec<BundleId> {
    entries.iter().map(|entry| entry.bundle.id).collect()
}

fn after(cursor: Cursor) -> GetFeed {
    GetFeed { after: Some(cursor), ..GetFeed::default() }
}

async fn refusal(stage: &Stage, question: GetFeed) -> String {
    stage.try_to_ask(question).await.unwrap_err().to_string()
}

#[tokio::test]
async fn it_goes_on_through_a_restart_and_its_changes_add_up_to_the_holdings() {
    let gift = Step { action: action::GIVE_TICKET, to: BOB, ..Step::buy_ticket(TICKETS, ALICE, EVENT, 1, 0) };
    let bundles =
        [purchase(ALICE), payment(BOB, 3), Bundle { steps: vec![gift], ..payment(ALICE, 0) }, purchase(BOB)];
    let mut stage = Stage::new().await;
    bundles[..2].iter().for_each(|it| stage.gateway.chains().land(&[it]));
    stage.caught_up(0).await;
    let mut all = read(&stage, GetFeed::default()).await;
    stage.indexer = None;
    bundles[2..].iter().for_each(|it| stage.gateway.chains().land(&[it]));
    stage.indexer = Some(stage.start(genesis()).unwrap());
    stage.caught_up(0).await;
    all.extend(read(&stage, after(all[1].cursor)).await);

    let [first, second, third, fourth] = bundles.each_ref().map(|it| stage.id(it));
    assert_eq!(ids(&all), [first, second, third, fourth]);
    assert_eq!(stage.ask(after(all[3].cursor)).await.value.next, Some(all[3].cursor));
    let of_event = GetFeed { ledger: Some(TICKETS), event: Some(EVENT), ..GetFeed::default() };
    assert_eq!(ids(&read(&stage, of_event.clone()).await), [first, third, fourth]);
    for (account, opening) in [(ALICE, 100), (BOB, 100), (SELLER, 1)] {
        let mut books = [opening, 0_u64];
        let entries = read(&stage, GetFeed { account: Some(account), ..GetFeed::default() }).await;
        for change in entries.iter().flat_map(|entry| &entry.changes) {
            let book = &mut books[usize::from(change.ledger == TICKETS)];
            *book = book.strict_add_signed(change.change);
        }
        assert_eq!(books, stage.owns(account).await);
    }
    assert!(refusal(&stage, GetFeed { account: Some(BOB), ..of_event }).await.contains("give an `account`"));
}

#[tokio::test]
async fn after_a_restore_it_refuses_just_the_cursors_that_it_cannot_go_on_from() {
    for retention_s in [None, Some(600)] {
        let mut stage = Stage::new().await;
        stage.indexer = None;
        stage.gateway.chains().network.retention_s = retention_s;
        stage.indexer = Some(stage.start(genesis()).unwrap());
        for amount in [1, 2] {
            stage.gateway.chains().land(&[&payment(ALICE, amount)]);
            stage.caught_up(0).await;
        }
        let old = read(&stage, GetFeed::default()).await;
        stage.indexer = None;
        stage.gateway.chains().blocks.values_mut().for_each(|chain| chain.truncate(1));
        stage.gateway.chains().land(&[&payment(ALICE, 3)]);
        stage.gateway.chains().land(&[]);
        stage.indexer = Some(stage.start(genesis()).unwrap());
        stage.caught_up(1).await;

        assert!(refusal(&stage, after(old[1].cursor)).await.contains("a restore"));
        let now = [1, 3].map(|amount| stage.id(&payment(ALICE, amount)));
        assert_eq!(ids(&read(&stage, GetFeed::default()).await), now);
        match retention_s {
            None => assert!(refusal(&stage, after(old[0].cursor)).await.contains("a restore")),
            Some(_) => assert_eq!(ids(&read(&stage, after(old[0].cursor)).await), now[1..]),
        }
    }
}

#[tokio::test]
async fn another_index_with_the_same_bundle_at_that_position_refuses_the_cursor() {
    let stages = [Stage::new().await, Stage::new().await];
    for (stage, first) in stages.iter().zip([1, 2]) {
        [first, 3].into_iter().for_each(|amount| stage.gateway.chains().land(&[&payment(ALICE, amount)]));
        stage.caught_up(0).await;
    }
    let cursor = read(&stages[0], GetFeed::default()).await[1].cursor;
    assert!(refusal(&stages[1], after(cursor)).await.contains("not the one that gave the cursor"));
}

#[tokio::test]
async fn the_index_of_an_older_release_says_where_its_feed_begins() {
    let mut stage = Stage::new().await;
    stage.gateway.chains().land(&[&payment(ALICE, 1)]);
    stage.caught_up(0).await;
    stage.restart_after("DROP TABLE changes; DROP TABLE event_steps; DROP TABLE feed_gaps");
    stage.gateway.chains().land(&[&payment(ALICE, 2)]);
    stage.caught_up(0).await;

    let refusal = refusal(&stage, GetFeed::default()).await;
    let cursor = refusal.split([' ', ':']).find_map(|word| word.parse().ok()).unwrap();
    assert_eq!(ids(&read(&stage, after(cursor)).await), [stage.id(&payment(ALICE, 2))]);
}

#[tokio::test]
async fn a_ledger_that_left_before_all_its_blocks_were_read_is_named_as_not_covered() {
    let mut stage = Stage::new().await;
    stage.gateway.chains().land(&[&purchase(ALICE)]);
    stage.caught_up(0).await;
    stage.indexer = None;
    stage.gateway.chains().land(&[&purchase(BOB)]);
    stage.gateway.chains().network.departures.0.insert(TICKETS, Departure::Left);

    for (is_built_again, of_the_first) in [(false, vec![]), (true, vec![TICKETS])] {
        if is_built_again {
            (stage.indexer, stage.folder) = (None, TempDir::new().unwrap());
        }
        stage.indexer = Some(stage.start(genesis()).unwrap());
        until("it has Bob's payment", async || stage.owns(BOB).await == [90, 0]).await;

        let entries = read(&stage, GetFeed::default()).await;
        assert_eq!(
            Vec::from_iter(entries.into_iter().map(|it| it.not_covered)),
            [of_the_first, vec![TICKETS]]
        );
        assert_eq!(stage.ask(GetHoldings { account: BOB }).await.value.not_covered, [TICKETS]);
    }
}
