//! No client can take all that a gateway has for waits or for reads.

use sb_client::{
    ApiError, Report,
    api::{GetBalance, GetBlock, GetReceipt, MAX_ITEMS, WaitForHeight, WaitForOutcome, WatchOutcomes},
};
use sb_gateway::Origin;
use sb_group::{Request, Response, Trouble};
use sb_protocol::{BundleId, Status};

use crate::stage::*;

/// Ids of singles on the payments ledger, which nobody sent.
fn made_up_ids(count: usize) -> Vec<BundleId> {
    let model = id_of(&payment(0));
    let numbered = |number: usize| {
        let mut id = model;
        id.0[8..16].copy_from_slice(&number.to_le_bytes());
        id
    };
    (0..count).map(numbered).collect()
}

/// Watches `ids` on `feeds` subscriptions, down to the last id that fits. Returns how many were taken.
fn watch_greedily(stage: &mut Stage, origin: Origin, feeds: u64, ids: &[BundleId]) -> usize {
    let mut taken = 0;
    stage.origin = origin;
    for subscription in 0..feeds {
        stage.open_feed(subscription);
        let (mut rest, mut at_once) = (ids, MAX_ITEMS);
        while !rest.is_empty() && at_once > 0 {
            let (some, after) = rest.split_at(at_once.min(rest.len()));
            let call = stage.call(WatchOutcomes { subscription, ids: some.to_vec() });
            match stage.answer(&call).unwrap() {
                Ok(()) => (rest, taken) = (after, taken + some.len()),
                Err(_) => at_once /= 2,
            }
        }
    }
    taken
}

fn assert_is_told(stage: &mut Stage, origin: Origin) {
    stage.origin = origin;
    let id = id_of(&payment(1));
    let wait = stage.call(WaitForOutcome { id, timeout_ms: None });
    stage.notify(MONEY, vec![(id, APPLIED)]);
    assert_eq!(stage.answer(&wait), Some(Ok(Report { id, status: APPLIED })));
}

#[test]
fn one_connection_leaves_waits_for_the_others_even_at_its_own_address() {
    let (mut stage, ids) = (Stage::new(), made_up_ids(4_200));
    watch_greedily(&mut stage, client(1, 1), 256, &ids);
    assert_is_told(&mut stage, client(2, 1));
    assert_eq!(watch_greedily(&mut stage, client(3, 1), 1, &ids), ids.len());
}

#[test]
fn one_address_leaves_waits_for_other_addresses_and_a_few_for_each_connection() {
    let (mut stage, ids) = (Stage::new(), made_up_ids(4_200));
    for connection in 10..30 {
        watch_greedily(&mut stage, client(connection, 1), 256, &ids);
    }
    assert_is_told(&mut stage, client(2, 1));
    assert_eq!(watch_greedily(&mut stage, client(3, 2), 1, &ids), ids.len());
}

#[test]
fn the_addresses_of_one_ipv6_site_count_as_one() {
    let address = |text: &str| Origin::new(1, text.parse().unwrap()).address;
    assert_eq!(address("2001:db8:1:ff00::1"), address("2001:db8:1:2::3"));
    assert_ne!(address("2001:db8:1::1"), address("2001:db8:2::1"));
}

#[test]
fn waits_that_have_ended_count_no_more() {
    let (mut stage, ids) = (Stage::new(), made_up_ids(4_200));
    let taken = watch_greedily(&mut stage, client(1, 1), 100, &ids);
    stage.notify(MONEY, ids.iter().map(|&id| (id, APPLIED)).collect());
    assert_eq!(watch_greedily(&mut stage, client(1, 1), 100, &ids), taken);

    (0..100).for_each(|subscription| {
        let feed = stage.open_feed(subscription);
        stage.gateway.close_feed(feed);
    });
    stage.pass(1_100);
    assert_eq!(watch_greedily(&mut stage, client(1, 1), 100, &ids), taken);
}

#[test]
fn one_connection_leaves_waits_for_a_height_to_the_others() {
    let mut stage = Stage::new();
    for _ in 0..70_000 {
        stage.call(WaitForHeight { ledger: MONEY, height: u64::MAX });
    }
    stage.origin = client(2, 1);
    let wait = stage.call(WaitForHeight { ledger: MONEY, height: 1 });
    stage.seal(MONEY, 1);
    stage.pass(200);
    assert_eq!(stage.answer(&wait), Some(Ok(1)));
}

#[test]
fn a_wait_is_not_put_to_the_leader_behind_all_the_ids_of_another_client() {
    let mut stage = Stage::new();
    watch_greedily(&mut stage, client(1, 1), 1, &made_up_ids(200_000));
    stage.origin = client(2, 1);
    let id = id_of(&payment(1));
    let wait = stage.call(WaitForOutcome { id, timeout_ms: None });

    let mut looked_up = 0;
    while stage.answer(&wait).is_none() {
        for asked in stage.all_asked(MONEY) {
            let Request::Status { ids, .. } = &asked.request else { panic!("{:?}", asked.request) };
            looked_up += ids.len();
            let status = |other| if other == &id { APPLIED } else { Status::Unknown };
            stage.respond(&asked, Response::Statuses(ids.iter().map(status).map(Ok).collect()));
        }
    }
    assert!(looked_up < 50_000, "{looked_up}");
}

/// Has the leader answer in order of arrival, and returns how many came before the first that `is_wanted`.
fn reads_before(stage: &mut Stage, is_wanted: impl Fn(&Request) -> bool) -> usize {
    let mut before = 0;
    loop {
        let all = stage.all_asked(MONEY);
        assert!(!all.is_empty(), "it never reached the leader");
        for asked in all {
            if is_wanted(&asked.request) {
                return before;
            }
            stage.respond(&asked, Response::Trouble(Trouble::NotFound));
            before += 1;
        }
    }
}

/// Each of these connections, all from one address, asks for so many blocks.
fn ask_for_blocks(stage: &mut Stage, connections: u64, each: usize) {
    for connection in 10..10 + connections {
        stage.origin = client(connection, 1);
        for _ in 0..each {
            stage.call(GetBlock { ledger: MONEY, height: 1 });
        }
    }
}

#[test]
fn a_read_goes_ahead_of_a_flood_of_heavy_ones_from_its_own_address() {
    let mut stage = Stage::new();
    ask_for_blocks(&mut stage, 3, 3_000);
    stage.origin = client(2, 1);
    stage.call(GetBalance { ledger: MONEY, account: ALICE });
    assert!(reads_before(&mut stage, |request| matches!(request, Request::Look { .. })) < 20);
}

#[test]
fn many_connections_from_one_address_read_no_more_than_one_from_another() {
    let mut stage = Stage::new();
    ask_for_blocks(&mut stage, 256, 4);
    stage.origin = client(2, 2);
    stage.call(GetBlock { ledger: MONEY, height: 7 });
    assert!(reads_before(&mut stage, |request| matches!(request, Request::Block(7))) < 20);
}

#[test]
fn a_full_queue_drops_the_reads_of_those_who_have_many_waiting_and_not_one_costly_read() {
    let mut stage = Stage::new();
    for read in 0..16_384 {
        stage.origin = client(10 + read % 2_048, (read % 32) as u8);
        stage.call(GetBalance { ledger: MONEY, account: ALICE });
    }
    stage.origin = client(2, 1);
    let receipt = stage.call(GetReceipt { id: id_of(&payment(1)) });
    assert_eq!(stage.answer(&receipt), None, "it was turned away");
    reads_before(&mut stage, |request| matches!(request, Request::PartProof(_)));
}

#[test]
fn a_read_that_never_gets_its_turn_is_unavailable() {
    let mut stage = Stage::new();
    ask_for_blocks(&mut stage, 1, 1_000);
    let last = stage.call(GetBlock { ledger: MONEY, height: 7 });
    stage.pass(2_100);
    assert_eq!(stage.answer(&last), Some(Err(ApiError::Unavailable)));
}
