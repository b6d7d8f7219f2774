//! A ledger is overridden on a replica that is behind, and so loses parts of bundles that have landed elsewhere.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
    sync::{Arc, Mutex},
};

use sb_client::api::GetPart;
use sb_protocol::{BundleId, Name, Network, NodeId, PartStatus, Status, Step};
use sb_replica::Operation;
use sb_sim::Story;
use tracing::{Event, Level, Metadata, Subscriber, field::Field, span, subscriber::DefaultGuard};

use crate::{BUILDER, CASH, FEES, SHOP, THREE_LEDGERS, TICKETS, buy_seats, genesis};

/// The fields of the warnings and errors that nodes log about a ledger.
#[derive(Clone, Default)]
struct Log(Arc<Mutex<Vec<BTreeMap<&'static str, String>>>>);

impl Subscriber for Log {
    fn enabled(&self, metadata: &Metadata) -> bool {
        *metadata.level() <= Level::WARN && metadata.fields().field("ledger").is_some()
    }
    fn event(&self, event: &Event) {
        let mut fields = BTreeMap::from([("level", event.metadata().level().to_string())]);
        event.record(&mut |field: &Field, value: &dyn Debug| {
            drop(fields.insert(field.name(), format!("{value:?}")))
        });
        self.0.lock().unwrap().push(fields);
    }
    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

struct Sale {
    story: Story,
    ids: Vec<BundleId>,
    log: Log,
    _guard: DefaultGuard,
}

impl Sale {
    fn start(network: Network) -> Self {
        let log = Log::default();
        let _guard = tracing::subscriber::set_default(log.clone());
        let mut sale =
            Self { story: Story::start(0, network, genesis(2, 10_000)), ids: Vec::new(), log, _guard };
        sale.sell(2);
        sale
    }

    /// Sells so many seats at once, and waits until they have landed. Another link follows, which has no seat.
    fn sell(&mut self, seats: usize) {
        let (story, buyer) = (&mut self.story, Story::user(1));
        let purchase = |seat| story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, seat as u32, 1));
        let purchases: Vec<_> = (self.ids.len() + 1..).take(seats).map(purchase).collect();
        let ids = story.send_all(&purchases);
        story.wait_ms(1500);
        assert_eq!(story.tally(&ids), [("applied", seats)].into());
        self.ids.extend(ids);
        let fees = story.sign(
            &buyer,
            60,
            [CASH, FEES].map(|it| Step::transfer(it, buyer.address(), SHOP, 1)).into(),
        );
        story.send(&fees).unwrap();
        story.wait_ms(1500);
    }

    /// Cuts a follower of each of these groups off.
    fn leave_behind<const N: usize>(&mut self, groups: [Name; N]) -> [NodeId; N] {
        let behind = groups.map(|group| {
            let leader = self.story.leader(group);
            self.story.members(group).into_iter().find(|&id| id != leader).unwrap()
        });
        self.story.lose(move |_, from, to, _| behind.contains(&from) || behind.contains(&to));
        behind
    }

    fn kill_peers(&mut self, survivor: NodeId) {
        let members = self.story.members(survivor.group);
        members.into_iter().filter(|&id| id != survivor).for_each(|id| self.story.kill(id));
    }

    fn override_on(&mut self, survivor: NodeId, after_ms: u64) {
        self.kill_peers(survivor);
        self.story.heal();
        self.story.wait_ms(after_ms);
        assert!(self.story.operate(survivor, Operation::Override));
        self.story.wait_ms(8000);
    }

    /// The purchases whose ticket is missing. They all still read as applied.
    fn without_ticket(&mut self) -> BTreeSet<String> {
        let story = &mut self.story;
        assert!(self.ids.iter().all(|&id| matches!(story.status(id), Status::Applied { .. })));
        let is_absent =
            |&&id: &&BundleId| story.ask(0, GetPart { ledger: TICKETS, id }) == Ok(PartStatus::Absent);
        self.ids.iter().filter(is_absent).map(BundleId::to_string).collect()
    }

    fn named(&self) -> BTreeSet<String> {
        self.log.0.lock().unwrap().iter().filter_map(|line| line.get("id").cloned()).collect()
    }

    /// For each list that has ended, whether it was called complete.
    fn lists(&self) -> Vec<bool> {
        let lines = self.log.0.lock().unwrap();
        lines.iter().filter(|line| line.contains_key("named")).map(|line| line["level"] == "WARN").collect()
    }

    fn assert_named(&mut self, count: usize, lists: &[bool]) {
        let split = self.without_ticket();
        assert_eq!(split.len(), count);
        assert_eq!((self.named(), &*self.lists()), (split, lists));
    }
}

/// The ticket ledger loses two links, of so many seats and of one.
fn lose_tickets(seats: usize, after_ms: u64) -> Sale {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.sell(seats);
    sale.sell(1);
    sale.override_on(survivor, after_ms);
    sale
}

// Known issue: an override of a ledger forgets the parts that only its lost replicas had.
#[test]
#[should_panic(expected = "paid for, with no ticket")]
fn an_overridden_ledger_gets_back_the_parts_that_have_landed_elsewhere() {
    assert_eq!(lose_tickets(2, 3000).without_ticket(), [].into(), "paid for, with no ticket");
}

#[test]
fn each_bundle_whose_part_an_overridden_ledger_has_lost_is_named_once() {
    let mut sale = lose_tickets(1100, 70_000);
    let leader = sale.story.leader(BUILDER);
    sale.story.kill(leader);
    sale.story.wait_ms(5000);
    sale.assert_named(1101, &[true]);
}

#[test]
fn an_override_that_loses_nothing_names_no_bundle() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let survivor = sale.story.leader(TICKETS);
    sale.override_on(survivor, 3000);
    sale.assert_named(0, &[true]);
}

/// The links between the two overrides are older than the second, and must not end the search.
#[test]
fn lost_parts_are_named_though_the_ledger_has_gone_on_and_been_overridden_again() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.sell(2);
    sale.kill_peers(survivor);
    sale.story.lose(|_, from, to, message| {
        from.group == TICKETS
            && !to.is_gateway()
            && matches!(message, Some(sb_service::Message::Testimony(_)))
    });
    sale.story.wait_ms(3000);
    assert!(sale.story.operate(survivor, Operation::Override));
    sale.story.wait_ms(5000);
    sale.sell(1);
    let disk = sale.story.back_up(survivor);
    sale.sell(3);
    assert!(sale.lists().is_empty(), "the story needs a builder group that has not noticed");
    sale.story.kill(survivor);
    sale.story.swap_disk(survivor, &disk);
    sale.story.boot(survivor);
    sale.override_on(survivor, 3000);
    sale.assert_named(5, &[true]);
}

#[test]
fn a_builder_group_that_was_overridden_too_names_what_it_can_and_says_that_there_may_be_more() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.sell(2);
    sale.kill_peers(survivor);
    let builder = sale.story.leader(BUILDER);
    sale.override_on(builder, 3000);
    let buyer = Story::user(1);
    let steps = [CASH, FEES].map(|it| Step::transfer(it, buyer.address(), SHOP, 1));
    let fees = sale.story.sign(&buyer, 60, steps.into());
    sale.story.send(&fees).unwrap();
    sale.override_on(survivor, 3000);
    sale.assert_named(2, &[false]);
}

#[test]
fn a_list_is_not_called_complete_if_the_links_are_pruned() {
    let mut sale = Sale::start(Network { retention_s: Some(20), ..Story::network(&THREE_LEDGERS) });
    let [survivor] = sale.leave_behind([TICKETS]);
    (0..6).for_each(|_| sale.sell(1));
    sale.override_on(survivor, 200_000);
    assert_eq!(sale.lists(), [false]);
}
