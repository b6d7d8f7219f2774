//! With a retention, the index goes back to a backup of any age.

use std::time::Duration;

use rusqlite::Connection;
use sb_indexer::api::GetAlarms;

use crate::gateway::{MONEY, TICKETS};
use crate::{ALICE, BOB, Stage, genesis, payment, purchase, until};

#[tokio::test]
async fn the_index_goes_back_to_a_backup_that_is_days_old_though_it_has_thinned_out_its_marks() {
    let mut stage = Stage::new().await;
    stage.indexer = None;
    stage.gateway.chains().network.retention_s = Some(32);
    stage.indexer = Some(stage.start(genesis()).unwrap());
    for height in 1..=26 {
        if height == 17 {
            stage.gateway.chains().time_ahead_ms = 3 * 86_400_000;
        }
        let bundle = if height == 10 { payment(ALICE, 7) } else { payment(BOB, 1) };
        let bundle =
            sb_protocol::Bundle { expires_at: height, ..if height == 12 { purchase(ALICE) } else { bundle } };
        stage.gateway.chains().land(&[&bundle]);
        stage.caught_up(0).await;
    }
    stage.indexer = None;
    let database = Connection::open(stage.folder.path().join("index.sqlite")).unwrap();
    let old_marks: u64 =
        database.query_row("SELECT count(*) FROM marks WHERE time_ms < 17000", [], |row| row.get(0)).unwrap();

    stage.gateway.chains().blocks.values_mut().for_each(|chain| chain.truncate(11));
    stage.gateway.chains().pruned_below = [(MONEY, 4), (TICKETS, 4)].into();
    stage.gateway.chains().land(&[&payment(ALICE, 2)]);
    stage.indexer = Some(stage.start(genesis()).unwrap());

    until("it has noticed", async || stage.ask(GetAlarms::default()).await.alarms > 0).await;
    stage.caught_up(1).await;
    assert_eq!([stage.owns(ALICE).await, stage.owns(BOB).await], [[91, 0], [90, 0]]);
    assert!((1..=8).contains(&old_marks), "{old_marks} marks are left of 16 s");
}

#[tokio::test]
#[should_panic(expected = "a new index gets nowhere")]
async fn a_new_index_can_begin_after_the_first_blocks_are_pruned() {
    let mut stage = Stage::new().await;
    stage.indexer = None;
    [1, 2].into_iter().for_each(|amount| stage.gateway.chains().land(&[&payment(ALICE, amount)]));
    stage.gateway.chains().pruned_below.insert(MONEY, 2);
    stage.indexer = Some(stage.start(genesis()).unwrap());
    loop {
        let answer = stage.ask(GetAlarms::default()).await;
        assert!(answer.troubles.is_empty(), "a new index gets nowhere");
        if answer.as_of.heights.get(&MONEY) == Some(&2) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
