//! A builder group goes on from old disks on the operator's word, and hears neither its witnesses nor its archives. Nobody may
//! hear of that second history, and an override on either must keep all of the first.
//!
//! `STORY_SEEDS=0..300` tells more of the random stories.

use sb_client::api::{GetPart, GetReceipt, SendBundle};
use sb_protocol::{BundleId, Name, Network, NodeId, PartStatus, SignedBundle, Status, Step};
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, CASH_AND_TICKETS, FEES, GATEWAYS, PAYMENTS, THREE_LEDGERS, TICKETS, buy_seats,
    chance::{Dice, marker},
    genesis, is_certificate,
    machines::{
        Backups, back_up, boot, kill, kill_peers, override_on, put_back, recover_within, switch_off,
        vouch_for,
    },
    messages::{is_vote, is_witness_message},
    purchases::{ending, pay_twice, purchase},
    tell_all,
};

/// The user with this number buys the seat with it, and hears that it is applied.
fn buy(story: &mut Story, number: u64) -> BundleId {
    let buyer = Story::user(number);
    let purchase = story.sign(&buyer, 600, buy_seats(buyer.address(), CASH, number as u32, 1));
    let id = story.send(&purchase).unwrap();
    story.wait_ms(2000);
    assert!(matches!(story.status(id), Status::Applied { .. }), "the story needs a commit");
    id
}

/// Returns the story and a backup of each builder replica, which has one link.
fn start() -> (Story, Backups) {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(12, 100));
    buy(&mut story, 1);
    let backups = back_up(&story, &[BUILDER]);
    (story, backups)
}

/// Has the group go on from `backups`, unseen by its witnesses and archives. The gateways restart, and so forget its
/// marks. Returns the disks that it had.
fn go_back(story: &mut Story, backups: &Backups) -> Backups {
    go_back_unheard_by(story, backups, None)
}

/// The same, while no certificate reaches the `deaf` ledger.
fn go_back_unheard_by(story: &mut Story, backups: &Backups, deaf: Option<Name>) -> Backups {
    switch_off(story, &[BUILDER, GATEWAYS]);
    story.lose(move |_, from, to, message| {
        is_witness_message(message)
            || is_with_archives(from, to)
            || Some(to.group) == deaf && is_certificate(message)
    });
    let had = put_back(story, backups);
    boot(story, &[BUILDER, GATEWAYS]);
    story.wait_ms(1000);
    vouch_for(story, BUILDER);
    story.wait_ms(3000);
    had
}

fn is_with_archives(from: NodeId, to: NodeId) -> bool {
    [(BUILDER, ARCHIVES), (ARCHIVES, BUILDER)].contains(&(from.group, to.group))
}

/// Sends a bundle to the second history, which must not acknowledge it or give it to a ledger.
fn send_in_vain(story: &mut Story, signed: SignedBundle) {
    let id = signed.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
    let call = story.begin(0, SendBundle { bundle: signed.into() });
    story.wait_ms(2000);
    assert_ne!(story.answer_so_far::<SendBundle>(call), Some(Ok(id)), "a second history has told of it");
    assert_eq!(story.ask(0, GetPart { ledger: CASH, id }), Ok(PartStatus::Absent));
}

fn buy_in_vain(story: &mut Story, number: u64) {
    let purchase = purchase(story, number, 600);
    send_in_vain(story, purchase);
}

/// Lets the group hear that it has two histories, and stops all of it but the replica that it returns.
fn stop(story: &mut Story) -> NodeId {
    let survivor = story.leader(BUILDER);
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    story.wait_for("the stop", |story| {
        story.replica(survivor).unwrap().stoppage.is_some_and(|it| it.loss == sb_replica::probe::Loss::Forked)
    });
    kill_peers(story, survivor);
    story.heal();
    survivor
}

fn assert_whole(story: &mut Story, id: BundleId) {
    let has_part = |ledger| matches!(story.ask(0, GetPart { ledger, id }), Ok(PartStatus::Included { .. }));
    assert_eq!([CASH, TICKETS].map(has_part), [true; 2], "the payment and the ticket");
    assert!(matches!(story.status(id), Status::Applied { .. }), "{:?}", story.status(id));
    let receipt = story.ask(0, GetReceipt { id }).unwrap();
    assert_eq!(receipt.verify(&Story::network(&CASH_AND_TICKETS)), Ok(id));
}

#[test]
fn an_override_on_a_disk_of_the_earlier_history_splits_no_bundle() {
    let (mut story, backups) = start();
    let ids: Vec<_> = (2..=6).map(|number| buy(&mut story, number)).collect();
    let true_disks = go_back(&mut story, &backups);
    buy_in_vain(&mut story, 7);
    story.lose(|_, from, to, message| {
        is_witness_message(message)
            || is_with_archives(from, to)
            || to.group == TICKETS && is_certificate(message)
    });
    buy_in_vain(&mut story, 8);

    let survivor = stop(&mut story);
    story.kill(survivor);
    story.swap_disk(survivor, &true_disks[usize::from(survivor.number)].1);
    story.boot(survivor);
    override_on(&mut story, survivor);
    ids.into_iter().rev().for_each(|id| assert_whole(&mut story, id));
}

/// The second history is longer than the first, or shorter.
#[test]
fn an_override_on_a_disk_of_the_later_history_splits_no_bundle() {
    for (links_before, links_after) in [(0, 4), (2, 4), (4, 2)] {
        let (mut story, backups) = start();
        let mut buyers = 2..;
        buyers.by_ref().take(links_before).for_each(|number| _ = buy(&mut story, number));
        story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
        let id = buy(&mut story, buyers.next().unwrap());
        go_back(&mut story, &backups);
        buyers.take(links_after).for_each(|number| buy_in_vain(&mut story, number));

        let survivor = stop(&mut story);
        override_on(&mut story, survivor);
        assert_whole(&mut story, id);
    }
}

/// The backups have the purchase in an open link. It is then committed, and `TICKETS` does not hear of that.
fn back_up_an_open_link() -> (Story, Backups, BundleId) {
    let (mut story, _) = start();
    story.wait_until_slot_age(500);
    story.close_slot();
    story.lose(|_, _, _, message| is_vote(message));
    let buyer = Story::user(2);
    let purchase = story.sign(&buyer, 600, buy_seats(buyer.address(), CASH, 2, 1));
    let id = story.send(&purchase).unwrap();
    story.wait_until_slot_age(100);
    let backups = back_up(&story, &[BUILDER]);
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    buy(&mut story, 3);
    assert!(matches!(story.status(id), Status::Applied { .. }), "the story needs a commit");
    (story, backups, id)
}

#[test]
fn a_link_that_old_disks_have_open_is_not_decided_a_second_time() {
    let (mut story, backups, id) = back_up_an_open_link();
    go_back(&mut story, &backups);
    let survivor = stop(&mut story);
    override_on(&mut story, survivor);
    assert_whole(&mut story, id);
}

/// The second decision has reached no ledger by the time that the group stops.
#[test]
fn an_override_finishes_a_link_that_was_decided_twice_as_a_ledger_has_settled_it() {
    for links_after in [0, 2] {
        let (mut story, backups, id) = back_up_an_open_link();
        go_back_unheard_by(&mut story, &backups, Some(TICKETS));
        (4..4 + links_after).for_each(|number| buy_in_vain(&mut story, number));
        let survivor = stop(&mut story);
        override_on(&mut story, survivor);
        assert_whole(&mut story, id);
    }
}

/// The backups have the purchase pending. It is then committed, and only `CASH` settles it.
fn back_up_a_pending_purchase(story: &mut Story, lifetime_s: u32) -> (Backups, BundleId) {
    story.wait_until_slot_age(500);
    story.close_slot();
    let buyer = Story::user(1);
    let purchase = story.sign(&buyer, lifetime_s, buy_seats(buyer.address(), CASH, 1, 1));
    let id = story.send(&purchase).unwrap();
    story.wait_ms(100);
    let backups = back_up(story, &[BUILDER]);
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    story.wait_ms(2000);
    assert!(matches!(story.status(id), Status::Applied { .. }), "the story needs a commit");
    (backups, id)
}

fn three_ledgers(retention_s: Option<u32>) -> Story {
    Story::start(0, Network { retention_s, ..Story::network(&THREE_LEDGERS) }, genesis(12, 100))
}

fn pay_in_vain(story: &mut Story, number: u64) {
    let payments = pay_twice(story, number);
    send_in_vain(story, payments);
}

/// The group goes on from `backups`, and never reaches `TICKETS`. It is sent some bundles `meanwhile`, and is overridden.
fn override_without_tickets(story: &mut Story, backups: &Backups, meanwhile: impl Fn(&mut Story)) {
    kill(story, &[TICKETS]);
    go_back(story, backups);
    meanwhile(story);
    let survivor = story.leader(BUILDER);
    kill_peers(story, survivor);
    story.heal();
    story.wait_ms(3000);
    recover_within(story, survivor, 3000);
}

/// Starts `TICKETS` again, and says whether the first user has paid and has the seat.
fn paid_and_seated(story: &mut Story, id: BundleId) -> [bool; 2] {
    boot(story, &[TICKETS]);
    story.wait_ms(8000);
    let ticket = story.ask(0, GetPart { ledger: TICKETS, id }).expect("no hold stays");
    [story.balance(CASH, Story::user(1).address()) == Ok(99), matches!(ticket, PartStatus::Included { .. })]
}

#[test]
fn a_bundle_of_the_earlier_history_is_not_called_overridden_before_all_its_ledgers_are_heard() {
    let mut story = three_ledgers(None);
    let (backups, id) = back_up_a_pending_purchase(&mut story, 60);
    override_without_tickets(&mut story, &backups, |story| pay_in_vain(story, 2));
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    assert_eq!(paid_and_seated(&mut story, id), [true; 2]);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

/// `FEES` has one link open, and `TICKETS` a later one.
#[test]
fn two_links_of_the_earlier_history_stay_whole_that_are_open_on_different_ledgers() {
    let mut story = three_ledgers(None);
    let backups = back_up(&story, &[BUILDER]);
    story.lose(|_, _, to, message| to.group != CASH && is_certificate(message));
    let payments = pay_twice(&mut story, 2);
    let earlier = story.send(&payments).unwrap();
    story.wait_ms(2000);
    let id = buy(&mut story, 1);
    override_without_tickets(&mut story, &backups, |story| pay_in_vain(story, 3));
    assert_eq!(paid_and_seated(&mut story, id), [true; 2]);
    assert_eq!(ending(&mut story, earlier, [CASH, FEES]), ([true; 2], true));
}

#[test]
fn a_bundle_that_the_earlier_history_had_settled_everywhere_reads_as_applied() {
    let (mut story, backups) = start();
    let id = buy(&mut story, 2);
    go_back(&mut story, &backups);
    buy_in_vain(&mut story, 3);
    let survivor = stop(&mut story);
    override_on(&mut story, survivor);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "it has landed");
}

#[test]
fn a_link_of_the_earlier_history_stays_whole_though_a_ledger_is_down_for_a_whole_retention() {
    let mut story = three_ledgers(Some(15));
    let (backups, _) = back_up_a_pending_purchase(&mut story, 10);
    override_without_tickets(&mut story, &backups, |story| {
        (0..30).for_each(|round| pay_in_vain(story, 2 + round % 10));
    });
    let paid = story.balance(CASH, Story::user(1).address()) == Ok(99);
    assert!(paid, "the story needs a payment");
    boot(&mut story, &[TICKETS]);
    story.wait_ms(8000);
    let buyer = Story::user(11);
    let rival = story.sign(&buyer, 10, buy_seats(buyer.address(), CASH, 1, 1));
    let rival = story.send(&rival).unwrap();
    story.wait_ms(3000);
    assert_eq!(story.tally(&[rival]), [("seat_taken", 1)].into(), "she has paid and has no seat");
}

#[test]
fn a_link_of_the_earlier_history_stays_whole_though_the_clocks_have_stepped_back_since() {
    let mut story = three_ledgers(None);
    let nodes = story.nodes();
    nodes.iter().for_each(|&id| story.move_clock(id, 200_000));
    story.wait_ms(40_000);
    let (backups, id) = back_up_a_pending_purchase(&mut story, 500);
    nodes.iter().for_each(|&id| story.move_clock(id, -200_000));
    override_without_tickets(&mut story, &backups, |story| {
        story.wait_ms(40_000);
        (2..5).for_each(|number| pay_in_vain(story, number));
    });
    assert_eq!(paid_and_seated(&mut story, id), [true; 2], "she has paid and has no seat");
}

const LEDGERS: [Name; 4] = [CASH, FEES, Name::new("payments-2"), Name::new("payments-3")];

/// Sends bundles for some seconds, while ledgers miss certificates. Half of the payers have only what others give them.
fn send_at_random(story: &mut Story, dice: &mut Dice, sent: &mut Vec<SignedBundle>, has_gone_back: bool) {
    let end_ms = story.now_ms() + 1000 + dice.below(6000);
    let deaf = LEDGERS.map(|ledger| (ledger, end_ms + 1000 - dice.below(4000).min(end_ms)));
    story.lose(move |now_ms, from, to, message| {
        is_witness_message(message)
            || has_gone_back && is_with_archives(from, to)
            || is_certificate(message) && deaf.iter().any(|&(it, from_ms)| it == to.group && now_ms > from_ms)
    });
    while story.now_ms() < end_ms {
        let [payer, payee] = [(); 2].map(|()| Story::user(1 + dice.below(8)));
        let (from, first) = (payer.address(), dice.below(4) as usize);
        let ledgers = [first, (first + 1 + dice.below(3) as usize) % 4].map(|place| LEDGERS[place]);
        let mut steps = Vec::from(ledgers.map(|ledger| Step::transfer(ledger, from, marker(sent.len()), 1)));
        let gifts = ledgers.map(|ledger| Step::transfer(ledger, from, payee.address(), 2));
        steps.extend(gifts.into_iter().filter(|it| it.to != from));
        sent.push(story.sign(&payer, 3 + dice.below(40) as u32, steps));
        story.begin(0, SendBundle { bundle: sent[sent.len() - 1].clone().into() });
        story.wait_ms(dice.below(100));
    }
}

fn tell(seed: u64) {
    let dice = &mut Dice(seed);
    let mut network = Story::network(&[0, 1, 2, 3].map(|number| (PAYMENTS, number)));
    network.retention_s = dice.pick(&[None, None, Some(3), Some(15), Some(50)]);
    let mut story = Story::start(seed, network.clone(), Story::genesis(5, 1000));
    let (members, mut sent) = (story.members(BUILDER), Vec::new());
    send_at_random(&mut story, dice, &mut sent, false);
    // In half of the stories a link is being decided.
    let age_ms = dice.below(20);
    story.wait_until_slot_age(if seed.is_multiple_of(2) { 900 } else { age_ms });
    let backups = back_up(&story, &[BUILDER]);
    send_at_random(&mut story, dice, &mut sent, false);
    let true_disks = go_back(&mut story, &backups);
    send_at_random(&mut story, dice, &mut sent, true);

    members.iter().for_each(|&id| story.kill(id));
    let (survivor, keeps_the_earlier) = (dice.pick(&members), dice.below(2) == 0);
    if keeps_the_earlier {
        story.swap_disk(survivor, &true_disks[usize::from(survivor.number)].1);
    }
    story.boot(survivor);
    let apart = LEDGERS.map(|ledger| (ledger, story.now_ms() + dice.below(2) * dice.below(30_000)));
    story.lose(move |now_ms, from, to, _| {
        from.group == BUILDER && apart.iter().any(|&(it, until_ms)| it == to.group && now_ms < until_ms)
    });
    story.wait_ms(3000);
    recover_within(&mut story, survivor, 5000);
    if dice.below(2) == 0 {
        story.kill(survivor);
        story.wait_ms(dice.below(3000));
        story.boot(survivor);
    }
    story.wait_ms(65_000);

    for (number, signed) in sent.iter().enumerate() {
        let ledgers = signed.bundle.ledgers().into_iter();
        let paid = ledgers.map(|ledger| story.balance(ledger, marker(number)).expect("no hold stays"));
        let (paid, status) = (paid.collect::<Vec<_>>(), story.status(signed.bundle.id(&network).unwrap()));
        assert!(paid == [0, 0] || paid == [1, 1], "it is half applied: {paid:?}");
        let is_true = (paid == [1, 1]) == matches!(status, Status::Applied { .. });
        assert!(is_true || status == Status::Pruned, "it has paid {paid:?}, and is {status:?}");
    }
}

#[test]
fn after_random_overrides_of_two_histories_each_bundle_is_whole() {
    tell_all(0..10, tell);
}
