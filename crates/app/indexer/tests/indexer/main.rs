//! The indexer against chains that are written by hand. `superbuilder`'s tests run it against real ones.

mod coverage;
mod feed;
mod gateway;
mod old_backups;
mod sales;
mod seats;
mod tokens;

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use gateway::{BUILDER, Gateway, MONEY, NETWORK, TICKETS};
use sb_indexer::api::{self, Alarm, Answer, GetAlarms, GetHistory, GetHoldings, GetSales, Question};
use sb_indexer::{Config, Indexer};
use sb_protocol::action::{SELL_TICKET, SET_LIMIT, kind};
use sb_protocol::{Address, Bundle, BundleId, Genesis, Name, Salt, ScarceEvent, Step};
use tempfile::TempDir;

const ALICE: Address = Address([1; 20]);
const BOB: Address = Address([2; 20]);
const SELLER: Address = Address([3; 20]);
const EVENT: Name = Name::new("final");

struct Stage {
    indexer: Option<Indexer>,
    gateway: Arc<Gateway>,
    folder: TempDir,
}

fn genesis() -> Genesis {
    let event =
        ScarceEvent { name: EVENT, ledger: TICKETS, organizer: SELLER, seats: 9, numbered: false, price: 10 };
    Genesis {
        users: vec![ALICE, BOB],
        merchants: vec![SELLER],
        balance: 100,
        accounts_per_ledger: 5_000_000,
        least_balance: 1,
        events: vec![event],
        ..Genesis::default()
    }
}

fn payment(payer: Address, amount: u64) -> Bundle {
    let steps = vec![Step::transfer(MONEY, payer, SELLER, amount)];
    Bundle { network: NETWORK, steps, expires_at: 600, salt: Salt::default() }
}

fn purchase(buyer: Address) -> Bundle {
    let mut bundle = payment(buyer, 10);
    bundle.steps.push(Step::buy_ticket(TICKETS, buyer, EVENT, 1, 1));
    bundle
}

async fn until(what: &str, holds: impl AsyncFn() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    assert!(tokio::time::timeout(Duration::from_secs(120), waiting).await.is_ok(), "never: {what}");
}

impl Stage {
    async fn new() -> Self {
        let mut stage =
            Self { indexer: None, gateway: Gateway::start().await.into(), folder: TempDir::new().unwrap() };
        stage.indexer = Some(stage.start(genesis()).unwrap());
        stage
    }

    fn start(&self, genesis: Genesis) -> anyhow::Result<Indexer> {
        let (files, gateways) = (self.gateway.clone(), vec![self.gateway.url.clone()]);
        let config = Config { directory: self.folder.path().into(), files, genesis, gateways };
        Indexer::start(config, TcpListener::bind("127.0.0.1:0")?)
    }

    /// Stops the indexer, runs `sql` on its database, and starts it again.
    fn restart_after(&mut self, sql: &str) {
        self.indexer = None;
        rusqlite::Connection::open(self.folder.path().join("index.sqlite"))
            .unwrap()
            .execute_batch(sql)
            .unwrap();
        self.indexer = Some(self.start(genesis()).unwrap());
    }

    async fn try_to_ask<Q: Question>(&self, question: Q) -> anyhow::Result<Answer<Q::Value>> {
        api::ask(&self.indexer.as_ref().unwrap().url(), question).await
    }

    async fn ask<Q: Question>(&self, question: Q) -> Answer<Q::Value> {
        self.try_to_ask(question).await.unwrap()
    }

    /// Waits until the index has every block, and so many alarms. Returns those.
    async fn caught_up(&self, alarms: u64) -> Vec<Alarm> {
        until("the index has caught up", async || {
            let (answer, chains) = (self.ask(GetAlarms::default()).await, self.gateway.chains());
            let heights = chains.blocks.keys().map(|&ledger| (ledger, chains.height(ledger)));
            answer.alarms == alarms && heights.eq(answer.as_of.heights)
        })
        .await;
        self.ask(GetAlarms::default()).await.value.entries
    }

    /// The account's money, and its tickets for the event.
    async fn owns(&self, account: Address) -> [u64; 2] {
        let holdings = self.ask(GetHoldings { account }).await.value.holdings;
        let amount =
            |wanted| holdings.iter().find(|it| (it.ledger, it.asset) == wanted).map_or(0, |it| it.amount);
        [(MONEY, Name::default()), (TICKETS, EVENT)].map(amount)
    }

    async fn history(&self, account: Address) -> Vec<BundleId> {
        let page = self.ask(GetHistory { account, before: None, limit: None }).await.value;
        page.entries.iter().map(|entry| entry.id).collect()
    }

    fn id(&self, bundle: &Bundle) -> BundleId {
        bundle.id(&self.gateway.chains().network).unwrap()
    }
}

#[tokio::test]
async fn a_bundle_is_shown_only_once_all_its_parts_are_in_even_across_a_restart() {
    let (mut stage, bought) = (Stage::new().await, purchase(ALICE));
    stage.gateway.chains().land(&[&payment(ALICE, 1)]);
    stage.caught_up(0).await;
    stage.gateway.chains().seal(MONEY, &[&bought], &[]);
    until("it asks for the other part", async || !stage.gateway.chains().doubted.is_empty()).await;
    stage.indexer = None;
    stage.indexer = Some(stage.start(genesis()).unwrap());
    assert_eq!((stage.owns(ALICE).await, stage.history(ALICE).await.len()), ([99, 0], 1));

    stage.gateway.chains().seal(TICKETS, &[&bought], &[]);

    stage.caught_up(0).await;
    assert_eq!(stage.owns(ALICE).await, [89, 1]);
    assert_eq!(stage.history(ALICE).await, [stage.id(&bought), stage.id(&payment(ALICE, 1))]);
    assert_eq!(stage.ask(GetHoldings { account: ALICE }).await.as_of.time_ms, 2000);
}

#[tokio::test]
async fn a_split_raises_one_alarm_with_its_proof_and_the_index_goes_on() {
    let (mut stage, split, whole) = (Stage::new().await, purchase(ALICE), purchase(BOB));
    (0..5).for_each(|_| stage.gateway.chains().land(&[]));
    stage.gateway.chains().seal(TICKETS, &[&whole], &[&split]);
    stage.gateway.chains().seal(MONEY, &[&whole, &split], &[]);
    (0..20).for_each(|_| stage.gateway.chains().land(&[]));

    let [Alarm::Split(alarm)] = &stage.caught_up(1).await[..] else { panic!("another alarm") };

    let network = stage.gateway.chains().network.clone();
    assert_eq!(
        (&alarm.ids[..], alarm.missing_from, alarm.liar),
        (&[stage.id(&split)][..], TICKETS, Some(BUILDER))
    );
    assert_eq!(alarm.certificates[0].contradiction(&alarm.certificates[1], &network), Some(stage.id(&split)));
    assert_eq!(stage.history(SELLER).await, [stage.id(&whole)]);
    let sales = stage.ask(GetSales { ledger: TICKETS, event: EVENT, before: None, limit: None }).await.value;
    assert_eq!((sales.seats_left, sales.takings[0].paid), (8, 10));
    assert_eq!(stage.owns(ALICE).await, [90, 0], "that is what her ledgers say");

    // The missing part may land in a later link, and its other part is then not waited for.
    stage.indexer = None;
    stage.gateway.chains().seal(TICKETS, &[&split], &[]);
    stage.indexer = Some(stage.start(genesis()).unwrap());
    stage.caught_up(1).await;
    assert_eq!(stage.owns(ALICE).await, [90, 1]);
}

#[tokio::test]
async fn an_index_whose_file_is_from_before_a_leaver_came_back_waits_for_the_new_one() {
    let mut stage = Stage::new().await;
    stage.indexer = None;
    let departures = sb_protocol::Departures([(TICKETS, sb_protocol::Departure::Left)].into());
    stage.gateway.chains().departures_in_file = Some(departures);
    stage.gateway.chains().land(&[&purchase(ALICE)]);
    stage.indexer = Some(stage.start(genesis()).unwrap());
    until("it says why it waits", async || {
        assert_eq!(stage.history(ALICE).await, [], "it has stored half of the purchase");
        stage.ask(GetAlarms::default()).await.troubles.values().any(|it| it.contains("ticketing-0 has left"))
    })
    .await;

    stage.gateway.chains().departures_in_file = None;

    stage.caught_up(0).await;
    assert_eq!(stage.owns(ALICE).await, [90, 1]);
}

#[tokio::test]
async fn a_bundle_whose_other_ledger_leaves_without_its_part_raises_the_alarm() {
    let (mut stage, whole, split) = (Stage::new().await, purchase(BOB), purchase(ALICE));
    stage.gateway.chains().land(&[&whole]);
    stage.caught_up(0).await;
    stage.indexer = None;
    stage.gateway.chains().network.departures.0.insert(TICKETS, sb_protocol::Departure::Left);
    stage.indexer = Some(stage.start(genesis()).unwrap());
    stage.gateway.chains().seal(MONEY, &[&split], &[]);

    until("it has the block", async || stage.owns(ALICE).await == [90, 0]).await;

    let [Alarm::Split(alarm)] = &stage.ask(GetAlarms::default()).await.value.entries[..] else {
        panic!("no alarm")
    };
    assert_eq!((&alarm.ids[..], alarm.missing_from), (&[stage.id(&split)][..], TICKETS));
}

#[tokio::test]
async fn a_chain_that_is_replaced_by_a_shorter_or_a_longer_one_is_indexed_again() {
    let (mut stage, kept) = (Stage::new().await, payment(ALICE, 1));
    let go_back =
        |stage: &Stage| stage.gateway.chains().blocks.values_mut().for_each(|chain| chain.truncate(1));
    stage.gateway.chains().land(&[&kept]);
    stage.gateway.chains().land(&[&purchase(ALICE)]);
    stage.caught_up(0).await;
    let before = stage.ask(GetHistory { account: ALICE, before: None, limit: Some(1) }).await.value.next;

    go_back(&stage);

    assert!(matches!(stage.caught_up(1).await[..], [Alarm::Replaced(tip)] if tip.height == 2));
    assert_eq!((stage.owns(ALICE).await, stage.history(ALICE).await), ([99, 0], vec![stage.id(&kept)]));
    let refusal = stage.try_to_ask(GetHistory { account: ALICE, before, limit: None }).await.unwrap_err();
    assert!(refusal.to_string().contains("replaced"), "{refusal}");

    stage.gateway.chains().land(&[&payment(ALICE, 2)]);
    stage.caught_up(1).await;
    stage.indexer = None;
    go_back(&stage);
    (3..6).for_each(|amount| stage.gateway.chains().land(&[&payment(ALICE, amount)]));
    stage.indexer = Some(stage.start(genesis()).unwrap());

    stage.caught_up(2).await;
    assert_eq!(stage.owns(ALICE).await, [100 - 1 - 3 - 4 - 5, 0]);
}

#[tokio::test]
async fn parts_that_are_many_blocks_apart_are_joined() {
    let (stage, one, other) = (Stage::new().await, purchase(ALICE), purchase(BOB));
    stage.gateway.chains().add_ledger(Name::new("bystander"), kind::LOYALTY);
    for (ledger, [first, last]) in [(MONEY, [&one, &other]), (TICKETS, [&other, &one])] {
        let mut chains = stage.gateway.chains();
        chains.seal(ledger, &[first], &[]);
        (0..40).for_each(|_| chains.seal(ledger, &[], &[]));
        chains.seal(ledger, &[last], &[]);
    }

    stage.caught_up(0).await;

    assert_eq!([stage.owns(ALICE).await, stage.owns(BOB).await], [[90, 1]; 2]);
}

#[tokio::test]
async fn opening_balances_count_for_every_sort_of_account_and_on_a_ledger_that_is_added() {
    let (stage, keyless) = (Stage::new().await, genesis().other_accounts(MONEY).nth(70).unwrap());
    let added = Name::new("loyalty-0");
    let steps = vec![Step::transfer(MONEY, ALICE, keyless, 5), Step::transfer(added, ALICE, BOB, 7)];
    stage.gateway.chains().add_ledger(added, kind::LOYALTY);
    stage.gateway.chains().land(&[&Bundle { steps, ..payment(ALICE, 0) }]);

    stage.caught_up(0).await;

    for (account, money) in [(ALICE, 95), (BOB, 100), (SELLER, 1), (keyless, 6), (Address([9; 20]), 0)] {
        assert_eq!(stage.owns(account).await, [money, 0], "{account}");
    }
    let points = &stage.ask(GetHoldings { account: BOB }).await.value.holdings[0];
    assert_eq!((points.ledger, points.kind.as_str(), points.amount), (added, "points", 107));
}

#[tokio::test]
async fn a_block_that_is_forged_is_a_trouble_and_is_not_stored() {
    let stage = Stage::new().await;
    {
        let mut chains = stage.gateway.chains();
        chains.seal(MONEY, &[&payment(ALICE, 1), &payment(ALICE, 100)], &[]);
        chains.blocks.get_mut(&MONEY).unwrap()[0].own.truncate(1);
    }

    until("it complains", async || stage.ask(GetAlarms::default()).await.troubles.contains_key(&MONEY)).await;

    assert_eq!((stage.owns(ALICE).await, stage.history(ALICE).await), ([100, 0], vec![]));
}

#[tokio::test]
async fn a_database_has_one_indexer_and_one_network() {
    let mut stage = Stage::new().await;
    let refusal = |stage: &Stage, genesis| format!("{:#}", stage.start(genesis).err().unwrap());
    assert!(refusal(&stage, genesis()).contains("another indexer"));
    stage.indexer = None;
    assert!(refusal(&stage, Genesis { balance: 5, ..genesis() }).contains("another network"));
}

#[tokio::test]
async fn history_keeps_the_order_of_each_ledger() {
    let (stage, other) = (Stage::new().await, Name::new("loyalty-0"));
    stage.gateway.chains().add_ledger(other, kind::LOYALTY);
    let steps = vec![Step::transfer(MONEY, SELLER, BOB, 20), Step::transfer(other, SELLER, BOB, 1)];
    let (sales, spend) = ([ALICE, BOB].map(purchase), Bundle { steps, ..payment(ALICE, 1) });
    stage.gateway.chains().seal(MONEY, &[&sales[0], &sales[1], &spend], &[]);
    stage.gateway.chains().seal(TICKETS, &[&sales[1], &sales[0]], &[]);
    stage.gateway.chains().seal(other, &[&spend], &[]);
    stage.caught_up(0).await;
    let history = stage.history(SELLER).await;
    assert_eq!((history.len(), history[0]), (3, stage.id(&spend)));
}

#[tokio::test]
async fn after_a_panic_of_the_writer_or_a_follower_the_index_goes_on() {
    for method in ["imported", "has_shop"] {
        let stage = Stage::new().await;
        stage.gateway.chains().add_ledger(Name::new("rollup"), kind::EVM);
        stage.gateway.chains().panics_in = Some(method);
        stage.gateway.chains().land(&[&payment(ALICE, 1)]);
        stage.caught_up(0).await;
        assert_eq!(stage.gateway.chains().panics_in, None);
        assert_eq!(stage.owns(ALICE).await, [99, 0]);
    }
}

#[tokio::test]
async fn a_link_that_a_restore_decides_another_way_under_the_same_headers_is_indexed_again() {
    for (open_for_blocks, is_restarted) in [(0, false), (3, true)] {
        let (mut stage, bought) = (Stage::new().await, purchase(ALICE));
        let write_chains = |stage: &Stage, landed: &[&Bundle], void: &[&Bundle]| {
            let mut chains = stage.gateway.chains();
            [MONEY, TICKETS].map(|ledger| {
                chains.blocks.insert(ledger, Vec::new());
                chains.seal(ledger, landed, void);
                (0..open_for_blocks).for_each(|_| chains.seal(ledger, &[], &[]));
                let chain = chains.blocks.get_mut(&ledger).unwrap();
                chain[0].linked[0].settled_at_ms = open_for_blocks * 1000 + 1500;
                chain.last().unwrap().seal.hash
            })
        };
        let tips = write_chains(&stage, &[], &[&bought]);
        stage.caught_up(0).await;
        stage.indexer.take_if(|_| is_restarted);

        assert_eq!(write_chains(&stage, &[&bought], &[]), tips);
        stage.gateway.chains().land(&[]);
        if is_restarted {
            stage.indexer = Some(stage.start(genesis()).unwrap());
        }

        assert!(matches!(stage.caught_up(1).await[..], [Alarm::Replaced(block)] if block.height == 1));
        assert_eq!((stage.owns(ALICE).await, stage.history(ALICE).await), ([90, 1], vec![stage.id(&bought)]));
    }
}

#[tokio::test]
async fn a_ledger_that_a_restore_has_lost_leaves_the_index_and_another_kind_can_take_its_name() {
    let (stage, extra) = (Stage::new().await, Name::new("extra"));
    let replace = |kind: Option<Name>| {
        let mut chains = stage.gateway.chains();
        chains.network.ledgers.retain(|ledger| ledger.name != extra);
        chains.blocks.insert(extra, Vec::new());
        kind.inspect(|&kind| chains.add_ledger(extra, kind));
    };
    stage.gateway.chains().land(&[]);
    replace(Some(kind::PAYMENTS));
    stage.caught_up(0).await;

    replace(None);
    until("it is gone", async || stage.ask(GetAlarms::default()).await.as_of.time_ms == 1000).await;

    replace(Some(kind::PAYMENTS));
    stage.gateway.chains().land(&[]);
    stage.caught_up(0).await;
    stage.gateway.chains().network.ledgers.last_mut().unwrap().kind = kind::LOYALTY;
    stage.caught_up(1).await;
    let points = &stage.ask(GetHoldings { account: BOB }).await.value.holdings[0];
    assert_eq!((points.ledger, points.kind.as_str()), (extra, "points"));
}

#[tokio::test]
async fn an_index_that_is_built_later_lists_an_added_ledgers_bundles_in_order() {
    let (mut stage, added) = (Stage::new().await, Name::new("payments-1"));
    stage.indexer = None;
    let later = Bundle { steps: vec![Step::transfer(added, ALICE, SELLER, 2)], ..payment(ALICE, 0) };
    {
        let mut chains = stage.gateway.chains();
        (0..60).for_each(|_| chains.land(&[]));
        chains.land(&[&payment(ALICE, 1)]);
        chains.add_ledger(added, kind::PAYMENTS);
        chains.added_after.insert(added, 61);
        chains.land(&[&later]);
        chains.land(&[&payment(ALICE, 3)]);
    }
    stage.indexer = Some(stage.start(genesis()).unwrap());
    stage.caught_up(0).await;
    assert_eq!(
        stage.history(ALICE).await,
        [payment(ALICE, 3), later, payment(ALICE, 1)].map(|it| stage.id(&it))
    );
}

#[tokio::test]
async fn a_link_that_a_restore_voids_after_one_part_was_read_is_not_split() {
    let (stage, bought) = (Stage::new().await, purchase(ALICE));
    stage.gateway.chains().seal(MONEY, &[&bought], &[]);
    until("it asks for the other part", async || !stage.gateway.chains().doubted.is_empty()).await;
    for ledger in [MONEY, TICKETS] {
        let mut chains = stage.gateway.chains();
        chains.blocks.insert(ledger, Vec::new());
        chains.seal(ledger, &[], &[&bought]);
    }
    until("it goes on", async || stage.ask(GetAlarms::default()).await.as_of.heights[&MONEY] == 1).await;
    assert_eq!((stage.ask(GetAlarms::default()).await.alarms, stage.owns(ALICE).await), (0, [100, 0]));
}

#[tokio::test]
async fn a_block_that_takes_longer_than_the_first_patience_is_indexed() {
    let stage = Stage::new().await;
    stage.gateway.chains().busy_block_takes = Duration::from_secs(11);
    stage.gateway.chains().land(&[&payment(ALICE, 1)]);
    stage.caught_up(0).await;
    assert_eq!(stage.owns(ALICE).await, [99, 0]);
}

#[tokio::test]
async fn with_a_retention_the_index_goes_back_only_as_far_as_its_chains_were_replaced() {
    let (mut stage, kept) = (Stage::new().await, [payment(ALICE, 1), purchase(ALICE)]);
    stage.indexer = None;
    stage.gateway.chains().network.retention_s = Some(600);
    stage.indexer = Some(stage.start(genesis()).unwrap());
    kept.iter().for_each(|bundle| stage.gateway.chains().land(&[bundle]));
    stage.caught_up(0).await;
    stage.gateway.chains().pruned_below = [(MONEY, 2), (TICKETS, 2)].into();

    for alarms in [1, 2] {
        let (again, later) = (Bundle { expires_at: 599, ..purchase(ALICE) }, payment(ALICE, 1 + alarms));
        for lost in [again, purchase(BOB)] {
            stage.gateway.chains().land(&[&lost]);
            stage.caught_up(alarms - 1).await;
        }
        stage.indexer = None;
        stage.gateway.chains().blocks.values_mut().for_each(|chain| chain.truncate(2));
        stage.gateway.chains().land(&[&later]);
        stage.indexer = Some(stage.start(genesis()).unwrap());

        stage.caught_up(alarms).await;
        assert_eq!([stage.owns(ALICE).await, stage.owns(BOB).await], [[88 - alarms, 1], [100, 0]]);
        assert_eq!(stage.history(SELLER).await, [&later, &kept[1], &kept[0]].map(|it| stage.id(it)));
        let sales =
            stage.ask(GetSales { ledger: TICKETS, event: EVENT, before: None, limit: None }).await.value;
        assert_eq!((sales.seats_left, sales.takings[0].paid, sales.bundles.entries.len()), (8, 10, 1));
    }
}

#[tokio::test]
async fn the_index_goes_back_though_its_file_never_had_the_retention_and_that_has_been_lifted() {
    let mut stage = Stage::new().await;
    stage.gateway.chains().file_lacks_retention = true;
    stage.gateway.chains().network.retention_s = Some(600);
    let described = stage.gateway.chains().described;
    until("it has read that", async || stage.gateway.chains().described > described + 1).await;
    for amount in [1, 2, 4] {
        stage.gateway.chains().land(&[&payment(ALICE, amount)]);
        stage.caught_up(0).await;
        stage.indexer = None;
        stage.gateway.chains().network.retention_s = None;
        stage.indexer = Some(stage.start(genesis()).unwrap());
    }

    stage.indexer = None;
    stage.gateway.chains().pruned_below.insert(MONEY, 2);
    stage.gateway.chains().blocks.values_mut().for_each(|chain| chain.truncate(2));
    [3, 5].into_iter().for_each(|amount| stage.gateway.chains().land(&[&payment(ALICE, amount)]));
    stage.indexer = Some(stage.start(genesis()).unwrap());

    stage.caught_up(1).await;
    assert_eq!(stage.owns(ALICE).await, [89, 0]);
}

#[tokio::test]
async fn the_index_outlasts_a_ledgers_outage_that_is_longer_than_the_retention() {
    for is_restarted in [false, true] {
        let (mut stage, bought) = (Stage::new().await, purchase(ALICE));
        stage.gateway.chains().network.retention_s = Some(10);
        stage.gateway.chains().seal(MONEY, &[&bought], &[]);
        (0..15).for_each(|_| stage.gateway.chains().seal(MONEY, &[], &[]));
        stage.gateway.chains().seal(MONEY, &[&payment(BOB, 7)], &[]);
        (0..14).for_each(|_| stage.gateway.chains().seal(MONEY, &[], &[]));
        until("it has read on", async || stage.gateway.chains().awaited.get(&MONEY) == Some(&32)).await;
        stage.gateway.chains().pruned_below.insert(MONEY, 20);
        if is_restarted {
            stage.indexer = None;
            stage.indexer = Some(stage.start(genesis()).unwrap());
        }

        stage.gateway.chains().seal(TICKETS, &[&bought], &[]);

        assert_eq!(stage.caught_up(0).await, []);
        assert_eq!([stage.owns(ALICE).await, stage.owns(BOB).await], [[90, 1], [93, 0]]);
    }
}

#[tokio::test]
async fn a_damaged_reserve_is_set_aside_and_the_index_goes_on() {
    // With its first page intact it opens, and fails when it is used.
    for intact_bytes in [0, 4096] {
        let mut stage = Stage::new().await;
        stage.indexer = None;
        stage.folder = TempDir::new().unwrap();
        let path = stage.folder.path().join("reserve.sqlite");
        let schema = "PRAGMA journal_mode = WAL; CREATE TABLE blocks (ledger, height, bytes)";
        rusqlite::Connection::open(&path).unwrap().execute_batch(schema).unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[intact_bytes..].fill(0xab);
        std::fs::write(&path, &bytes).unwrap();

        stage.indexer = Some(stage.start(genesis()).unwrap());
        stage.gateway.chains().land(&[&purchase(ALICE)]);

        stage.caught_up(0).await;
        assert_eq!(stage.owns(ALICE).await, [90, 1]);
        assert!(std::fs::read(path.with_extension("damaged")).unwrap().ends_with(&bytes[intact_bytes..]));
    }
}

#[tokio::test]
async fn the_index_outlasts_a_restore_to_before_it_began_to_record_the_way_back() {
    // With no retention it records none, as 0.2.0 never did.
    let mut stage = Stage::new().await;
    [1, 2].into_iter().for_each(|amount| stage.gateway.chains().land(&[&payment(ALICE, amount)]));
    stage.caught_up(0).await;
    stage.indexer = None;
    stage.gateway.chains().network.retention_s = Some(600);
    stage.gateway.chains().pruned_below = [(MONEY, 2), (TICKETS, 2)].into();
    stage.gateway.chains().blocks.values_mut().for_each(|chain| chain.truncate(1));
    [3, 5].into_iter().for_each(|amount| stage.gateway.chains().land(&[&payment(ALICE, amount)]));
    stage.indexer = Some(stage.start(genesis()).unwrap());

    until("it has noticed", async || stage.ask(GetAlarms::default()).await.alarms > 0).await;
    assert!(stage.history(ALICE).await.contains(&stage.id(&payment(ALICE, 1))), "the index is emptied");
    let answer = stage.ask(GetAlarms::default()).await;
    assert!(answer.troubles[&Name::new("indexer")].contains("chains that have been replaced"));
    assert!(stage.try_to_ask(api::GetFeed::default()).await.unwrap_err().to_string().contains("a restore"));
    assert_eq!((answer.as_of.heights[&MONEY], stage.owns(ALICE).await), (2, [97, 0]));

    // Another restore brings back the first blocks.
    stage.gateway.chains().pruned_below.clear();
    assert_eq!(stage.caught_up(1).await.len(), 1);
    assert_eq!(stage.owns(ALICE).await, [91, 0]);
    assert!(stage.ask(GetAlarms::default()).await.troubles.is_empty());
}

#[tokio::test]
async fn a_sale_that_format_11_has_let_past_a_limit_that_was_put_back_is_indexed() {
    for is_put_back in [true, false] {
        let stage = Stage::new().await;
        let step = |action, amount| Step { asset: EVENT, amount, ..Step::new(TICKETS, action, SELLER) };
        let single = |steps| Bundle { steps, ..payment(ALICE, 0) };
        let mut steps = vec![step(SET_LIMIT, 1), Step { to: ALICE, ..step(SELL_TICKET, 1) }];
        steps.extend(is_put_back.then(|| step(SET_LIMIT, 0)));
        stage.gateway.chains().land(&[&purchase(ALICE)]);
        stage.gateway.chains().land(&[&single(steps)]);

        if is_put_back {
            stage.caught_up(0).await;
            assert_eq!(stage.owns(ALICE).await, [90, 2]);
        } else {
            let troubles = async || format!("{:?}", stage.ask(GetAlarms::default()).await.troubles);
            until("it complains", async || troubles().await.contains("OverLimit")).await;
        }
    }
}

#[tokio::test]
async fn an_index_that_is_behind_reads_several_blocks_again_in_one_round_trip() {
    let mut stage = Stage::new().await;
    stage.indexer = None;
    stage.gateway.chains().round_trip = Duration::from_millis(100);
    for expires_at in 0..40 {
        let steps = vec![
            Step::transfer(MONEY, ALICE, BOB, 1),
            Step { asset: EVENT, ..Step::new(TICKETS, SET_LIMIT, SELLER) },
        ];
        stage.gateway.chains().land(&[&Bundle { steps, expires_at, ..payment(ALICE, 1) }]);
    }
    stage.indexer = Some(stage.start(genesis()).unwrap());

    stage.caught_up(0).await;

    assert_eq!(stage.owns(ALICE).await, [60, 0]);
    assert!(stage.gateway.chains().second_reads.1 >= 4, "it gains one block in a round trip");
}
