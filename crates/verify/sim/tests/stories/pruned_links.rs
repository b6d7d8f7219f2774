//! Ledgers prune a link that is still open elsewhere, or that the survivor of their builder group never had.

use sb_client::{
    ApiError,
    api::{Cancel, GetBlock, GetPart, GetReceipt, GetSeatOwner, SendBundle, WaitForOutcome},
};
use sb_protocol::{BundleId, Network, NodeId, PartStatus, SignedBundle, Status, Step};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, GATEWAYS, GIG, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    clocks::HOUR_MS,
    genesis, is_certificate,
    machines::{follower, kill_all_but, kill_peers, override_on},
    purchases::{assert_applied, buy, leave_a_ticket_open, lose_a_first_link, pay_twice, purchase, start},
};

/// The builder group has all of its link, and the ledger that has applied its part has pruned that block.
#[test]
fn a_link_that_the_survivor_has_decided_needs_no_ledgers_history() {
    let (mut story, _) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    let (survivor, purchase) = (story.leader(BUILDER), purchase(&mut story, 1, 300));
    let id = story.send(&purchase).unwrap();
    story.wait_ms(30_000);
    kill_peers(&mut story, survivor);
    story.wait_ms(3000);
    story.heal();
    story.begin_recovery(survivor);
    story.wait_ms(5000);
    assert_applied(&mut story, id);
}

fn lose_a_purchase_until_it_is_pruned(story: &mut Story, survivor: NodeId) -> BundleId {
    let purchase = purchase(story, 1, 5);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(100);
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    story.wait_ms(30_000);
    id
}

/// The survivor is far behind, and by the override every trace of the purchase is older than the retention.
#[test]
fn a_bundle_whose_ledgers_have_pruned_it_is_not_failed_after_an_override() {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    let id = lose_a_purchase_until_it_is_pruned(&mut story, survivor);
    override_on(&mut story, survivor);
    assert_eq!((story.balance(CASH, SHOP), story.status(id)), (Ok(1), Status::Pruned));
}

/// The same, but the ledgers still keep the certificate of an earlier link, whose bundle could be sent again.
#[test]
fn an_older_certificate_does_not_hide_that_the_ledgers_have_pruned_a_bundle() {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    let earlier = purchase(&mut story, 2, 300);
    story.send(&earlier).unwrap();
    story.wait_ms(3000);
    let id = lose_a_purchase_until_it_is_pruned(&mut story, survivor);
    override_on(&mut story, survivor);
    assert_eq!((story.balance(CASH, SHOP), story.status(id)), (Ok(2), Status::Pruned));
}

#[test]
fn a_longer_retention_does_not_hide_that_the_ledgers_have_pruned_a_bundle() {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    let id = lose_a_purchase_until_it_is_pruned(&mut story, survivor);
    story.revise(|network| network.retention_s = Some(86_400));
    override_on(&mut story, survivor);
    assert_eq!((story.balance(CASH, SHOP), story.status(id)), (Ok(1), Status::Pruned));
}

/// The survivor never had the purchases, their blocks are pruned, and one of them can still be sent again.
#[test]
fn bundles_that_the_survivor_never_had_are_not_unknown_or_failed_once_their_blocks_are_pruned() {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let [short, long] = [(1, 5), (2, 300)].map(|(number, lifetime_s)| {
        let purchase = purchase(&mut story, number, lifetime_s);
        story.send(&purchase).unwrap();
        story.wait_ms(1000);
        purchase
    });
    story.wait_ms(30_000);
    override_on(&mut story, survivor);
    let id = story.send(&long).unwrap();
    story.wait_ms(3000);
    assert_applied(&mut story, id);
    let id = short.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
    assert_eq!((story.balance(CASH, SHOP), story.status(id)), (Ok(2), Status::Pruned));
    assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::Pruned), "its receipt is denied");
}

/// The group goes on for longer than the retention, while the survivor and one ledger hear nothing of it.
#[test]
fn a_ledger_keeps_its_certificate_for_as_long_as_another_has_the_link_open() {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message)
    });
    let purchase = purchase(&mut story, 1, 300);
    let id = story.send(&purchase).unwrap();
    for _ in 0..30 {
        let payments = pay_twice(&mut story, 2);
        story.send(&payments).unwrap();
        story.wait_ms(1000);
    }
    override_on(&mut story, survivor);
    assert_applied(&mut story, id);
}

/// The ledgers go on for longer than their retention before the operator acts.
#[test]
fn a_lost_link_stays_whole_though_the_ledger_that_applied_it_prunes_its_blocks() {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message)
    });
    let purchase = purchase(&mut story, 1, 300);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(1000);
    kill_all_but(&mut story, survivor);
    story.wait_ms(30_000);
    override_on(&mut story, survivor);
    assert_applied(&mut story, id);
}

/// `CASH` has applied a bundle that `FEES` has open. `FEES` cannot settle that link while `TICKETS` is silent,
/// and meanwhile `CASH` settles more links than it has room to keep the certificates of.
#[test]
fn a_lost_link_stays_whole_however_many_are_settled_while_a_ledger_is_silent() {
    let network = Network { slot_ms: 100, retention_s: Some(8), ..Story::network(&THREE_LEDGERS) };
    let mut story = Story::start(0, network, genesis(8, 10_000));
    let survivor = follower(&mut story, BUILDER);
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group != CASH && is_certificate(message)
    });
    let (bob, carol) = (Story::user(2), Story::user(3));
    let bundles = [pay_twice(&mut story, 1), story.sign(&bob, 60, buy_seats(bob.address(), FEES, 1, 1))];
    story.send_all(&bundles);
    story.wait_ms(1000);
    kill_all_but(&mut story, survivor);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, TICKETS));
    story.begin_recovery(survivor);
    story.wait_ms(3000);
    for _ in 0..5500 {
        let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, carol.address(), SHOP, 1));
        let payments = story.sign(&carol, 590, steps.into());
        story.begin(0, SendBundle { bundle: payments.into() });
        story.wait_ms(100);
    }
    story.heal();
    story.kill(survivor);
    story.revise(|network| network.builders[0].members = vec![survivor.number]);
    story.boot(survivor);
    story.publish(survivor);
    story.wait_ms(8000);
    assert_eq!(
        [CASH, FEES].map(|ledger| story.balance(ledger, Story::user(1).address())),
        [Ok(9999), Ok(9999)]
    );
    assert!(story.balance(CASH, SHOP).unwrap() > 5000, "the story needs that many links");
}

/// `TICKETS` is overridden with the builder group and has lost its part, and `CASH` has pruned the payment.
#[test]
fn a_bundle_that_one_ledger_has_pruned_and_the_other_has_lost_is_not_failed_after_an_override() {
    for (is_saved, is_ledger_first) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
        let (leader, mut lost) = (story.leader(TICKETS), story.members(TICKETS));
        let behind = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
        let cut_off = |story: &mut Story| {
            story.lose(move |_, from, to, _| [from, to].iter().any(|it| [survivor, behind].contains(it)))
        };
        if !is_saved {
            cut_off(&mut story);
        }
        let signed = purchase(&mut story, 1, 5);
        let id = story.send(&signed).unwrap();
        story.wait_ms(100);
        cut_off(&mut story);
        story.wait_ms(30_000);
        lost.into_iter().for_each(|id| story.kill(id));
        kill_all_but(&mut story, survivor);
        for id in if is_ledger_first { [behind, survivor] } else { [survivor, behind] } {
            story.begin_recovery(id);
            story.wait_ms(5000);
        }
        assert_eq!(story.balance(CASH, SHOP), Ok(1), "the story needs a payment");
        assert_eq!(story.status(id), Status::Pruned, "saved: {is_saved}, ledger first: {is_ledger_first}");
        assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::Pruned));
        // A bundle that is signed since still gets its failure.
        let unpaid = purchase(&mut story, 100, 60);
        let unpaid = story.send(&unpaid).unwrap();
        story.wait_ms(3000);
        assert_eq!(story.tally(&[unpaid]), [("insufficient_funds", 1)].into());
    }
}

/// The purchase `signed` has landed, and its ledgers have pruned it before its expiry. `survivor` has not heard that.
fn assert_pruned_and_never_failed(story: &mut Story, survivor: NodeId, signed: &SignedBundle) {
    let id = signed.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
    assert_applied(story, id);
    override_on(story, survivor);
    assert_applied(story, id);
    assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::Pruned));
    // One that expires later still gets its failure.
    let unpaid = purchase(story, 100, 120);
    let unpaid = story.send(&unpaid).unwrap();
    let _ = story.send(signed);
    story.wait_ms(3000);
    assert_eq!(story.tally(&[unpaid]), [("insufficient_funds", 1)].into());
    assert_ne!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::NotFound), "she has paid");
    story.wait_ms(120_000);
    assert_eq!(story.status(id), Status::Pruned, "she has paid once");
    assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::Pruned));
    assert_eq!(story.balance(CASH, SHOP), Ok(1));
}

#[test]
fn a_landed_bundle_is_not_failed_after_an_override_though_the_retention_has_been_shortened() {
    for (retention_s, is_saved) in [(None, true), (None, false), (Some(3600), true), (Some(3600), false)] {
        let (mut story, survivor) = start(Network { retention_s, ..Story::network(&THREE_LEDGERS) });
        let cut_off = |story: &mut Story| story.lose(move |_, from, to, _| [from, to].contains(&survivor));
        if !is_saved {
            cut_off(&mut story);
        }
        let signed = purchase(&mut story, 1, 120);
        story.send(&signed).unwrap();
        story.wait_ms(100);
        cut_off(&mut story);
        story.wait_ms(15_000);
        story.revise(|network| network.retention_s = Some(8));
        story.wait_ms(25_000);
        assert_pruned_and_never_failed(&mut story, survivor, &signed);
    }
}

/// Each ledger is overridden in turn, and gets its part back.
#[test]
fn a_bundle_whose_parts_were_restored_and_pruned_is_not_failed_after_an_override() {
    let (mut story, survivor) = start(Network { retention_s: Some(30), ..Story::network(&THREE_LEDGERS) });
    let behind = [CASH, TICKETS].map(|ledger| {
        let leader = story.leader(ledger);
        story.members(ledger).into_iter().find(|&id| id != leader).unwrap()
    });
    let signed = purchase(&mut story, 1, 120);
    story.send(&signed).unwrap();
    story.wait_ms(100);
    let cut_off = |story: &mut Story, ids: &[NodeId]| {
        let ids = ids.to_vec();
        story.lose(move |_, from, to, _| [from, to].iter().any(|it| *it == survivor || ids.contains(it)))
    };
    cut_off(&mut story, &behind);
    story.wait_ms(2000);
    for (place, last) in behind.into_iter().enumerate() {
        story.members(last.group).into_iter().filter(|&id| id != last).for_each(|id| story.kill(id));
        cut_off(&mut story, &behind[place + 1..]);
        story.wait_ms(3000);
        story.begin_recovery(last);
        story.wait_ms(5000);
    }
    story.wait_ms(45_000);
    assert_pruned_and_never_failed(&mut story, survivor, &signed);
}

/// The ledgers have pruned a purchase that has minutes to live, and the builder group is overridden without it.
fn override_after_pruning_ahead() -> (Story, BundleId) {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let signed = purchase(&mut story, 1, 200);
    let id = story.send(&signed).unwrap();
    story.wait_ms(3000);
    story.revise(|network| network.retention_s = Some(8));
    story.wait_ms(25_000);
    override_on(&mut story, survivor);
    (story, id)
}

#[test]
fn a_wait_ends_with_its_true_failure_after_an_override_though_the_ledgers_have_pruned_ahead() {
    let (mut story, _) = override_after_pruning_ahead();
    let unpaid = purchase(&mut story, 100, 60);
    let id = story.send(&unpaid).unwrap();
    let wait = story.begin(0, WaitForOutcome { id, timeout_ms: Some(10_000) });
    story.wait_ms(3000);
    let told = story.answer_so_far::<WaitForOutcome>(wait).map(|it| it.map(|it| it.status));
    assert_eq!(told, Some(Ok(story.status(id))));
    assert_eq!(story.tally(&[id]), [("insufficient_funds", 1)].into());
    assert_eq!(story.send(&unpaid), Ok(id), "it was saved, and has not expired");
}

#[test]
fn a_new_bundle_does_not_read_as_pruned_and_then_land() {
    let (mut story, old) = override_after_pruning_ahead();
    let (signed, network) = (purchase(&mut story, 2, 60), Story::network(&THREE_LEDGERS));
    let id = signed.bundle.id(&network).unwrap();
    assert_eq!(story.status(id), Status::Unknown);
    let cancelled = story.ask(0, Cancel { cancellation: Story::user(2).cancel(network.name, id) });
    assert_eq!(cancelled.map(|it| it.status), Ok(Status::Unknown));
    story.send(&signed).unwrap();
    assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::NotFound));
    story.wait_ms(3000);
    assert_applied(&mut story, id);

    assert_applied(&mut story, old);
    story.wait_ms(180_000);
    assert_eq!(story.status(old), Status::Pruned, "its status is kept for its life and the retention");
}

/// By the survivor's own time the purchase expires too late to have been sent yet.
fn override_on_slow_clocks(are_gateways_slow: bool, is_the_ledger_slow: bool) -> Status {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    let (leader, mut lost) = (story.leader(TICKETS), story.members(TICKETS));
    let behind = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
    story.lose(move |_, from, to, _| [from, to].iter().any(|it| [survivor, behind].contains(it)));
    story.wait_ms(700_000);
    let signed = purchase(&mut story, 1, 5);
    let id = story.send(&signed).unwrap();
    story.wait_ms(30_000);
    lost.extend(story.members(BUILDER).into_iter().filter(|&id| id != survivor));
    lost.into_iter().for_each(|id| story.kill(id));
    let mut slow = vec![survivor];
    slow.extend(is_the_ledger_slow.then_some(behind));
    slow.extend(story.members(GATEWAYS).into_iter().filter(|_| are_gateways_slow));
    slow.iter().for_each(|&id| story.move_clock(id, -3_600_000));
    story.wait_ms(25_000);
    override_on(&mut story, survivor);
    story.begin_recovery(behind);
    story.wait_ms(if are_gateways_slow { 5000 } else { 0 });
    slow.iter().for_each(|&id| story.move_clock(id, 3_600_000));
    story.wait_ms(5000);
    assert_eq!(story.balance(CASH, SHOP), Ok(1), "the story needs a payment");
    story.status(id)
}

#[test]
fn a_bundle_that_one_ledger_has_pruned_and_the_other_has_lost_is_not_unknown_on_a_slow_clock() {
    for are_gateways_slow in [false, true] {
        assert_eq!(override_on_slow_clocks(are_gateways_slow, false), Status::Pruned, "she has paid");
    }
}

#[test]
fn a_bundle_that_one_ledger_has_pruned_and_the_other_has_lost_is_not_unknown_though_all_other_clocks_are_slow()
 {
    assert_eq!(override_on_slow_clocks(true, true), Status::Pruned, "she has paid");
}

/// `CASH` settles the payment before there is a retention, so it keeps no certificate.
#[test]
fn a_link_that_is_open_when_the_retention_is_first_set_stays_whole_after_an_override() {
    for is_saved in [true, false] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        let id = leave_a_ticket_open(&mut story, survivor, is_saved);
        story.revise(|network| network.retention_s = Some(8));
        story.wait_ms(25_000);
        override_on(&mut story, survivor);
        assert_eq!(story.balance(CASH, SHOP), Ok(1), "the story needs a payment");
        assert_applied(&mut story, id);
    }
}

/// By the override `CASH` has pruned its block, so only the builder group's log shows that the purchase was committed.
#[test]
fn a_link_from_before_the_retention_stays_whole_though_it_is_open_for_over_a_day() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let id = leave_a_ticket_open(&mut story, survivor, false);
    story.revise(|network| network.retention_s = Some(8));
    story.wait_ms(25_000);
    story.nodes().into_iter().for_each(|it| story.move_clock(it, 25 * HOUR_MS));
    story.wait_ms(120_000);
    assert_eq!(story.ask(0, GetPart { ledger: CASH, id }), Ok(PartStatus::Pruned), "the story needs that");
    override_on(&mut story, survivor);
    let owner = story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat: 1 }).unwrap().value;
    assert_eq!((story.balance(CASH, SHOP), owner), (Ok(1), Some(Story::user(1).address())));
}

#[test]
fn a_link_that_is_open_when_the_retention_is_first_set_holds_up_no_other_ledgers_pruning() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    let id = buy(&mut story, 1);
    story.wait_ms(3000);
    let Ok(PartStatus::Included { height }) = story.ask(0, GetPart { ledger: CASH, id }) else { panic!() };
    story.revise(|network| network.retention_s = Some(8));
    story.wait_ms(25_000);
    assert_eq!(story.ask(0, GetBlock { ledger: CASH, height }).err(), Some(ApiError::Pruned));
    story.heal();
    story.wait_ms(15_000);
    assert!(story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat: 1 }).unwrap().value.is_some());
}

#[test]
fn a_first_retention_prunes_the_links_that_an_override_has_lost() {
    for has_later_link in [true, false] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        story.lose(move |_, from, to, _| [from, to].contains(&survivor));
        let id = buy(&mut story, 1);
        story.wait_ms(3000);
        let Ok(PartStatus::Included { height }) = story.ask(0, GetPart { ledger: CASH, id }) else {
            panic!()
        };
        override_on(&mut story, survivor);
        story.revise(|network| network.retention_s = Some(8));
        if has_later_link {
            buy(&mut story, 2);
        }
        story.wait_ms(40_000);
        let is_pruned = story.ask(0, GetBlock { ledger: CASH, height }).err() == Some(ApiError::Pruned);
        assert!(is_pruned, "with {} later link, nothing is pruned", if has_later_link { "a" } else { "no" });
    }
}

#[test]
fn the_receipt_of_a_bundle_from_before_a_restore_is_pruned_and_not_in_doubt() {
    let (mut story, _) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    let id = buy(&mut story, 1);
    story.wait_ms(2000);
    let copy = story.back_up(story.archives()[0]);

    story.restore(&[copy]).unwrap();
    story.wait_ms(200_000);

    assert_eq!((story.balance(CASH, SHOP), story.status(id)), (Ok(1), Status::Pruned));
    assert_eq!(story.ask(0, GetReceipt { id }), Err(ApiError::Pruned));
}

#[test]
fn a_bundle_has_a_receipt_though_one_ledger_settles_it_later_than_the_retention() {
    let (mut story, _) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    let id = buy(&mut story, 1);
    let mut has_had_one = false;
    for second in 0..30 {
        if second == 20 {
            story.heal();
        }
        story.wait_ms(1000);
        has_had_one |= story.ask(0, GetReceipt { id }).is_ok();
    }
    assert_eq!(story.balance(CASH, SHOP), Ok(1), "the story needs a payment");
    assert!(matches!(story.ask(0, GetPart { ledger: TICKETS, id }), Ok(PartStatus::Included { .. })));
    assert!(has_had_one, "it never had a receipt");
}

/// Known issue 33.
#[test]
#[should_panic(expected = "it has a receipt")]
fn a_bundle_has_a_receipt_though_its_builder_group_is_out_for_the_retention_after_its_blocks_are_finalized() {
    let (mut story, _) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    let id = buy(&mut story, 1);
    story.wait_ms(2000);
    let archives = story.archives();
    story.lose(move |_, from, to, _| from.group == BUILDER && archives.contains(&to));
    story.wait_ms(30_000);
    story.heal();
    story.wait_ms(3000);
    story.ask(0, GetReceipt { id }).expect("it has a receipt");
}

/// Three ledgers settle it more than a retention apart. The builder group restarts from its checkpoints in between.
#[test]
fn a_late_bundles_receipt_is_good_and_lasts_for_a_retention_after_its_last_ledger_has_settled_it() {
    let (mut story, _) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(|_, _, to, message| to.group != CASH && is_certificate(message));
    let buyer = Story::user(1);
    let mut steps = buy_seats(buyer.address(), CASH, 1, 1);
    steps.push(Step::transfer(FEES, buyer.address(), SHOP, 1));
    let purchase = story.sign(&buyer, 3, steps);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(20_000);
    story.heal();
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    story.wait_ms(20_000);
    let builders = story.members(BUILDER);
    builders.iter().for_each(|&id| story.crash(id));
    builders.iter().for_each(|&id| story.boot(id));
    story.wait_ms(5000);
    assert_eq!(story.ask(0, GetPart { ledger: FEES, id }), Ok(PartStatus::Pruned), "the story needs that");

    story.heal();
    for wait_ms in [2000, 5000] {
        story.wait_ms(wait_ms);
        let receipt = story.ask(0, GetReceipt { id }).expect("it has a receipt");
        assert_eq!(receipt.verify(story.newest_network()), Ok(id));
    }
    story.wait_ms(20_000);
    assert_eq!(story.ask(0, GetReceipt { id }), Err(ApiError::Pruned));
}

#[test]
fn a_bundle_has_a_receipt_though_its_builder_group_lacks_its_archives_for_longer_than_the_retention() {
    let (mut story, _) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.wait_until_slot_age(200);
    let purchase = purchase(&mut story, 1, 3);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(300);
    assert!(matches!(story.status(id), Status::Applied { .. }));
    let archives = story.archives();
    story.lose(move |_, from, to, _| from.group == BUILDER && archives.contains(&to));
    story.wait_ms(30_000);
    assert!(story.ask(0, GetReceipt { id }).is_err(), "the story needs a link that has not ended");
    story.heal();
    story.wait_ms(3000);
    story.ask(0, GetReceipt { id }).unwrap();
}

/// The certificate outlasts the blocks, since its bundle lives for long.
#[test]
fn a_certificate_of_the_first_block_does_not_hide_that_a_ledger_has_pruned_a_bundle() {
    let (mut story, survivor, _) = lose_a_first_link(Some(8));
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let bob = Story::user(2);
    let purchase = story.sign(&bob, 5, buy_seats(bob.address(), FEES, 2, 1));
    let id = story.send(&purchase).unwrap();
    story.wait_ms(30_000);
    override_on(&mut story, survivor);
    assert_eq!((story.balance(FEES, SHOP), story.status(id)), (Ok(2), Status::Pruned));
}
