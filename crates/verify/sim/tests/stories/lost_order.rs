//! A ledger is overridden on a replica that lacks parts and singles which depend on each other.

use sb_client::api::{GetBlock, GetHead, GetReceipt};
use sb_group::{Message, Request};
use sb_ledger::{BlockSize, StandardPolicy};
use sb_protocol::{BundleId, Name, NodeId, Status, Step};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, THREE_LEDGERS, TICKETS, buy_seats,
    machines::{boot, kill, kill_peers},
    messages::request,
    sale::{
        OTHER_BUILDER, SHOW, Sale, TIPS, create_the_show, four_ledgers, lose_an_event_and_its_ticket,
        send_the_show, two_builders,
    },
};

/// One unit goes back and forth, by the bundles of two builder groups, and is then spent. No other order would do.
#[test]
fn the_lost_parts_of_several_builder_groups_come_back_in_their_old_order() {
    let mut sale = Sale::start(two_builders());
    for user in [5, 6] {
        sale.pay(FEES, [1, user], 100).unwrap();
    }
    sale.pay(CASH, [1, 5], 1).unwrap();
    sale.story.wait_ms(2000);
    let [survivor] = sale.leave_behind([CASH]);
    let (story, mut ids) = (&mut sale.story, Vec::new());
    let moves =
        [(5, 6, OTHER_BUILDER), (6, 5, BUILDER), (5, 6, BUILDER), (6, 5, OTHER_BUILDER), (5, 7, BUILDER)];
    for (from, to, home) in moves {
        let (from, to) = (Story::user(from), Story::user(to).address());
        let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, from.address(), to, 1));
        let mut bundles = std::iter::repeat_with(|| story.sign(&from, 60, steps.clone().into()));
        let bundle =
            bundles.find(|it| sale.network.home(&it.bundle.id(&sale.network).unwrap()) == Some(home));
        ids.push(story.send(&bundle.unwrap()).unwrap());
        story.wait_ms(2000);
    }
    assert_eq!(story.tally(&ids), [("applied", 5)].into());
    kill(&mut sale.story, &[OTHER_BUILDER]);
    sale.override_on(survivor, 3000);
    boot(&mut sale.story, &[OTHER_BUILDER]);
    sale.heal();
    sale.ids = ids;
    assert_eq!(sale.missing_on(CASH), [].into());
}

/// The buyer's money comes by a single, which the survivor has saved or has never heard of.
fn lose_a_gift_and_what_it_paid_for(is_saved: bool) -> Sale {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    sale.story.wait_until_slot_age(300);
    let early = (!is_saved).then(|| sale.leave_behind([CASH]));
    sale.pay(CASH, [1, 9], 1).unwrap();
    sale.story.wait_ms(200);
    let [survivor] = early.unwrap_or_else(|| sale.leave_behind([CASH]));
    sale.story.wait_ms(2000);
    let buyer = Story::user(9);
    let purchase = sale.story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 100, 1));
    sale.ids.push(sale.story.send(&purchase).unwrap());
    sale.story.wait_ms(2000);
    sale.override_on(survivor, 3000);
    sale
}

#[test]
fn a_lost_part_comes_back_after_the_saved_single_that_paid_for_it() {
    assert_eq!(lose_a_gift_and_what_it_paid_for(true).missing_on(CASH), [].into());
}

#[test]
fn a_lost_part_comes_back_though_a_lost_single_paid_for_it() {
    assert_eq!(
        lose_a_gift_and_what_it_paid_for(false).missing_on(CASH),
        [].into(),
        "a ticket is not paid for"
    );
}

#[test]
fn a_part_that_a_lost_single_paid_for_takes_nothing_of_a_later_gift() {
    let mut sale = lose_a_gift_and_what_it_paid_for(false);
    let survivor = sale.story.leader(CASH);
    sale.story.kill(survivor);
    sale.story.revise(|network| network.ledgers[0].members = vec![survivor.number]);
    sale.story.boot(survivor);
    sale.story.publish(survivor);
    sale.story.wait_ms(100_000);
    sale.pay(CASH, [1, 9], 5).unwrap();
    sale.story.wait_ms(5000);
    sale.assert_whole();
    assert_eq!(sale.story.balance(CASH, Story::user(9).address()), Ok(5));
}

#[test]
fn a_lost_ticket_comes_back_though_a_lost_single_made_its_event() {
    let (mut sale, _) = lose_an_event_and_its_ticket(Sale::start(Story::network(&THREE_LEDGERS)), [TICKETS]);
    assert_eq!(sale.missing_on(TICKETS), [].into(), "paid for, with no ticket");
}

#[test]
fn a_ticket_for_an_event_that_the_survivor_lacks_has_its_receipt_whether_or_not_its_link_is_lost() {
    for is_link_lost in [false, true] {
        let sale = Sale::start(Story::network(&THREE_LEDGERS));
        let (mut sale, id) = match is_link_lost {
            false => lose_an_event_and_its_ticket(sale, [TICKETS]),
            true => lose_an_event_and_its_ticket(sale, [TICKETS, BUILDER]),
        };
        assert_eq!(sale.story.ask(0, GetReceipt { id }).err(), None);
        create_the_show(&mut sale.story);
        sale.assert_whole();
    }
}

fn sale_in_blocks_of(singles: u32) -> Sale {
    let block_size = BlockSize { singles, parts: 4 };
    let policy = StandardPolicy { block_size, ..StandardPolicy::default() };
    Sale::start_with_policy(Story::network(&THREE_LEDGERS), policy)
}

fn largest_own_section(story: &mut Story) -> usize {
    let heights = 1..story.ask(0, GetHead { ledger: TICKETS }).unwrap().height;
    heights.map(|height| story.ask(0, GetBlock { ledger: TICKETS, height }).unwrap().own.len()).max().unwrap()
}

/// The survivor has a single waiting too, unless the ledger takes none.
#[test]
fn lost_parts_come_back_in_blocks_of_the_ledgers_own_size() {
    for singles in [4, 0] {
        let mut sale = sale_in_blocks_of(singles);
        sale.story.wait_until_slot_age(300);
        let saved = send_the_show(&mut sale.story).ok();
        sale.story.wait_ms(200);
        let [survivor] = sale.leave_behind([TICKETS]);
        (0..4).for_each(|_| sale.sell(4));
        sale.override_on(survivor, 3000);
        sale.story.wait_ms(15_000);
        sale.assert_whole();
        assert_eq!(largest_own_section(&mut sale.story), usize::from(singles > 0));
        assert_eq!(
            saved.is_some_and(|id| matches!(sale.story.status(id), Status::Applied { .. })),
            singles > 0
        );
    }
}

/// A rival wants the same seat, in the slot whose only place the single takes.
#[test]
fn a_lost_ticket_keeps_its_seat_though_its_event_is_made_again_beside_a_rival() {
    let (mut sale, _) = lose_an_event_and_its_ticket(sale_in_blocks_of(1), [TICKETS]);
    let rival = Story::user(0);
    let steps = vec![
        Step::transfer(CASH, rival.address(), rival.address(), 1),
        Step { seat: 1, ..Step::buy_ticket(TICKETS, rival.address(), SHOW, 1, 1) },
    ];
    let purchase = sale.story.sign(&rival, 60, steps);
    sale.story.wait_until_slot_age(300);
    let id = sale.story.send(&purchase).unwrap();
    create_the_show(&mut sale.story);
    sale.story.wait_ms(2000);
    assert_eq!(largest_own_section(&mut sale.story), 1, "a block is over its size");
    assert_eq!(sale.story.tally(&[id]), [("seat_taken", 1)].into());
    sale.assert_whole();
    sale.sell(1);
}

/// The ledger or the builder group loses power every few blocks.
#[test]
fn lost_parts_come_back_in_small_blocks_through_restarts() {
    let mut sale = sale_in_blocks_of(1);
    let [survivor] = sale.leave_behind([TICKETS]);
    (0..16).for_each(|_| sale.sell(1));
    sale.override_apart(survivor);
    sale.story.heal();
    for round in 0..8 {
        sale.story.wait_ms(1300);
        let nodes = if round % 2 == 0 { sale.story.members(BUILDER) } else { vec![survivor] };
        nodes.iter().for_each(|&id| sale.story.kill(id));
        sale.story.wait_ms(100);
        nodes.iter().for_each(|&id| sale.story.boot(id));
    }
    sale.story.wait_ms(25_000);
    sale.assert_whole();
    assert_eq!(largest_own_section(&mut sale.story), 0);
}

fn give(story: &mut Story, [from, to]: [u64; 2], ledgers: [Name; 2]) -> BundleId {
    let (from, to) = (Story::user(from), Story::user(to).address());
    let gift = story.sign(&from, 60, ledgers.map(|it| Step::transfer(it, from.address(), to, 1)).into());
    story.send(&gift).unwrap()
}

/// The second bundle is chained on the first. Their link is lost, and no other ledger has both, to show their order.
/// The unit then comes back, and is spent.
#[test]
fn a_chained_part_of_a_lost_link_comes_back_before_a_later_part_can_spend_its_credit() {
    for [first, second] in [[FEES, TIPS], [TIPS, FEES]] {
        let mut sale = Sale::start(four_ledgers());
        for (ledger, user) in [FEES, TIPS].into_iter().flat_map(|it| [(it, 5), (it, 6)]) {
            sale.pay(ledger, [1, user], 100).unwrap();
        }
        sale.story.wait_ms(2000);
        let survivors = sale.leave_behind([BUILDER, CASH]);
        let story = &mut sale.story;
        story.wait_until_slot_age(300);
        story.close_slot();
        let mut ids = vec![give(story, [1, 5], [CASH, first]), give(story, [5, 6], [CASH, second])];
        for users in [[6, 5], [5, 7]] {
            story.wait_ms(2000);
            ids.push(give(story, users, [CASH, FEES]));
        }
        story.wait_ms(2000);
        assert_eq!(story.status(ids[0]), story.status(ids[1]), "the story needs a chain");
        kill_peers(&mut sale.story, survivors[1]);
        survivors.into_iter().for_each(|survivor| sale.override_on(survivor, 3000));
        sale.ids = ids;
        assert_eq!(sale.missing_on(CASH), [].into());
    }
}

/// Users 5 and 6 have money on `FEES` and `TIPS`. On `CASH`, user 5 has one unit, and user 6 has none.
fn sale_with_one_unit() -> Sale {
    let mut sale = Sale::start(four_ledgers());
    for (ledger, user) in [FEES, TIPS].into_iter().flat_map(|it| [(it, 5), (it, 6)]) {
        sale.pay(ledger, [1, user], 100).unwrap();
    }
    sale.pay(CASH, [1, 5], 1).unwrap();
    sale.story.wait_ms(2000);
    sale
}

/// In one link the unit goes to user 6, comes back, and is spent. Only the first two bundles share another ledger.
#[test]
fn the_parts_of_a_lost_link_come_back_in_their_old_order() {
    for [chain, last] in [[FEES, TIPS], [TIPS, FEES]] {
        let mut sale = sale_with_one_unit();
        let survivors = sale.leave_behind([BUILDER, CASH]);
        sale.story.wait_until_slot_age(300);
        sale.story.close_slot();
        let moves = [([5, 6], chain), ([6, 5], chain), ([5, 7], last)];
        sale.ids = moves.map(|(users, other)| give(&mut sale.story, users, [CASH, other])).into();
        sale.story.wait_ms(2000);
        assert_eq!(sale.story.status(sale.ids[0]), sale.story.status(sale.ids[2]), "the story needs a chain");
        kill_peers(&mut sale.story, survivors[1]);
        survivors.into_iter().for_each(|survivor| sale.override_on(survivor, 3000));
        assert_eq!(sale.missing_on(CASH), [].into(), "a part has taken what a chain needs");
    }
}

/// User 6 sends a single that it cannot pay for. The survivor has saved it, and has missed its failure.
fn miss_a_failure(sale: &mut Sale) -> (NodeId, BundleId) {
    sale.story.wait_until_slot_age(300);
    let single = sale.pay(CASH, [6, 7], 1).unwrap();
    sale.story.wait_ms(200);
    let [survivor] = sale.leave_behind([CASH]);
    sale.story.wait_ms(2000);
    assert_eq!(sale.story.tally(&[single]), [("insufficient_funds", 1)].into());
    (survivor, single)
}

#[test]
fn a_saved_single_that_has_failed_does_not_land_after_an_override() {
    let mut sale = sale_with_one_unit();
    let (survivor, single) = miss_a_failure(&mut sale);
    give(&mut sale.story, [5, 6], [CASH, FEES]);
    sale.story.wait_ms(2000);
    sale.override_on(survivor, 3000);
    assert!(matches!(sale.story.status(single), Status::Failed(_)), "it was told as failed");
}

/// The first bundle spends what a lost single gave, and the second brings as much again.
#[test]
fn a_saved_single_that_has_failed_takes_nothing_that_lost_parts_need() {
    let mut sale = sale_with_one_unit();
    let (survivor, _) = miss_a_failure(&mut sale);
    sale.pay(CASH, [1, 6], 1).unwrap();
    sale.story.wait_ms(2000);
    sale.ids.clear();
    for users in [[6, 7], [5, 6]] {
        sale.ids.push(give(&mut sale.story, users, [CASH, FEES]));
        sale.story.wait_ms(2000);
    }
    sale.override_on(survivor, 3000);
    assert_eq!(sale.missing_on(CASH), [].into());
}

/// The leader logs a single and a cut that nobody else hears of. Under the next leader, a bundle spends the same unit.
#[test]
fn a_lost_part_comes_back_before_the_singles_that_only_a_deposed_leader_has() {
    let mut sale = sale_with_one_unit();
    let (survivor, payer) = (sale.story.leader(CASH), Story::user(5));
    let single = sale.story.sign_payment(&payer, 60, &[CASH]);
    sale.story.wait_until_slot_age(950);
    sale.story.lose(move |_, from, to, message| match request(message) {
        Some(Request::Save { .. }) if to.group == CASH => to != survivor,
        _ => [from, to].contains(&survivor) || matches!(message, Some(Message::Relayed { .. })),
    });
    sale.story.begin(0, sb_client::api::SendBundle { bundle: single.into() });
    sale.story.wait_ms(2000);
    sale.ids = vec![give(&mut sale.story, [5, 6], [CASH, FEES])];
    sale.story.wait_ms(2000);
    sale.override_on(survivor, 3000);
    assert_eq!(sale.missing_on(CASH), [].into(), "a single that never ran has taken what a part needs");
}
