//! A ledger has the last word on what is in its blocks, and in which order.

use sb_group::Request;
use sb_ledger::{BlockSize, Order, StandardPolicy};
use sb_protocol::{
    BundleId, CheckedBundle, Decision::*, Name, Refusal, Status, Step, Veto::*, Wallet, action,
};

use crate::{cast::*, link::Link, net::Net};

fn parts_in_block(net: &mut Net, ledger: Name, link: &Link) -> Vec<BundleId> {
    net.block(ledger, link.at(ledger).height).unwrap().linked[0]
        .committed
        .iter()
        .map(|part| part.id)
        .collect()
}

#[test]
fn a_denied_account_is_refused_its_singles_and_vetoed_for_good() {
    let mut net = Net::start();
    net.set_policy(CASH, StandardPolicy { deny: [BOB.address()].into(), ..StandardPolicy::default() });
    let (denied, allowed) = (net.sign(&BOB, pay(&BOB, 1)), net.sign(&ALICE, pay(&ALICE, 1)));
    assert_eq!(net.save(&denied), Err(Refusal::Denied));
    assert!(net.save(&allowed).is_ok());

    let (denied, allowed) = (net.sign(&BOB, checkout(&BOB, 1)), net.sign(&ALICE, checkout(&ALICE, 1)));
    let link = net.link(&[&denied, &allowed]);
    assert_eq!((link.vetoes(CASH), link.vetoes(TICKETS)), (&[(0, Never)][..], &[][..]));
    net.decide(&link, &[Void, Committed]);
    assert_eq!((net.owns(&ALICE), net.owns(&BOB)), ((69, 1), (100, 0)));
}

#[test]
fn a_ledger_denies_only_what_is_in_its_own_part() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let no_gig = StandardPolicy { deny_assets: [GIG].into(), ..StandardPolicy::default() };
    net.set_policy(CASH, no_gig.clone());
    net.set_policy(TICKETS, no_gig);
    let link = net.link(&[&sale]);
    assert_eq!((link.vetoes(CASH), link.vetoes(TICKETS)), (&[][..], &[(0, Never)][..]));
}

#[test]
fn a_ledger_shares_bundles_only_with_its_partners() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let with = |partner| StandardPolicy { partners: Some([partner].into()), ..StandardPolicy::default() };
    net.set_policy(CASH, with(TICKETS));
    net.set_policy(TICKETS, with(Name::new("elsewhere")));
    let link = net.link(&[&sale]);
    assert_eq!((link.vetoes(CASH), link.vetoes(TICKETS)), (&[][..], &[(0, Never)][..]));
    let single = net.sign(&BOB, pay(&BOB, 1));
    assert!(net.save(&single).is_ok());
}

#[test]
fn what_is_vetoed_as_not_now_can_land_later() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    net.set_policy(TICKETS, StandardPolicy { not_now_percent: 100, ..StandardPolicy::default() });
    let link = net.link(&[&sale]);
    assert_eq!(link.vetoes(TICKETS), [(0, NotNow)]);
    net.decide(&link, &[Void]);
    assert_eq!(net.owns(&ALICE), (100, 0));

    net.set_policy(TICKETS, StandardPolicy::default());
    net.land(&sale);
    assert_eq!(net.owns(&ALICE), (70, 1));
}

#[test]
fn a_full_block_turns_singles_away_before_the_acknowledgement_and_vetoes_parts() {
    let mut net = Net::start();
    let block_size = BlockSize { singles: 2, parts: 1 };
    net.set_policy(CASH, StandardPolicy { block_size, ..StandardPolicy::default() });
    let singles = [1, 2, 4].map(|amount| net.sign(&BOB, pay(&BOB, amount)));
    let refusals = singles.each_ref().map(|single| net.save(single).err());
    assert_eq!(refusals, [None, None, Some(Refusal::Overloaded { retry_after_ms: 1000 })]);

    let sales = [1, 2].map(|seats| net.sign(&ALICE, checkout(&ALICE, seats)));
    let link = net.link(&sales.each_ref());
    assert_eq!(link.vetoes(CASH), [(1, NotNow)]);
    net.decide(&link, &[Committed, Void]);
    assert_eq!((net.owns(&ALICE), net.owns(&BOB)), ((70, 1), (97, 0)));
    assert!(net.save(&singles[2]).is_ok(), "the next block has room");
}

#[test]
fn repeats_of_a_single_take_no_room_in_the_block() {
    let mut net = Net::start();
    let block_size = BlockSize { singles: 2, parts: 1 };
    net.set_policy(CASH, StandardPolicy { block_size, ..StandardPolicy::default() });
    let [landed, pending, last] = [1, 2, 4].map(|amount| net.sign(&BOB, pay(&BOB, amount)));
    assert!(net.save(&landed).is_ok());
    net.next_slot();

    let bundles = [&landed, &pending, &pending].map(CheckedBundle::to_signed).into();
    net.ask(
        gateway(),
        CASH,
        Request::Save { bundles, watch: false, within_ms: Vec::new(), senders: Vec::new() },
    );
    assert!(net.save(&pending).is_ok());
    assert!(net.save(&last).is_ok());
}

#[test]
fn singles_that_were_acknowledged_outlast_a_smaller_block() {
    let mut net = Net::start();
    let singles = [1, 2].map(|amount| net.sign(&BOB, pay(&BOB, amount)));
    assert!(singles.iter().all(|single| net.save(single).is_ok()));
    let block_size = BlockSize { singles: 1, ..BlockSize::default() };
    net.set_policy(CASH, StandardPolicy { block_size, ..StandardPolicy::default() });
    let heights = [net.next_block(), net.next_block()];
    assert_eq!(singles.map(|single| net.status(&single)), heights.map(|at| Status::Applied { at }));
}

#[test]
fn each_ledger_has_its_own_order_and_the_votes_still_fit() {
    let mut net = Net::start();
    net.set_policy(CASH, StandardPolicy { order: Order::Reversed, ..StandardPolicy::default() });
    net.set_policy(TICKETS, StandardPolicy { order: Order::ById, ..StandardPolicy::default() });
    // An id starts with its expiry.
    let sales = [20, 10, 30].map(|life_s| net.sign_for(BUILDER.group, life_s, &ALICE, checkout(&ALICE, 1)));
    let link = net.link(&sales.each_ref());
    net.decide(&link, &[Committed; 3]);

    assert_eq!(parts_in_block(&mut net, CASH, &link), [2, 1, 0].map(|place| sales[place].id));
    assert_eq!(parts_in_block(&mut net, TICKETS, &link), [1, 0, 2].map(|place| sales[place].id));
    assert_eq!(net.owns(&ALICE), (10, 3));
}

#[test]
fn the_ledgers_order_decides_who_gets_what_is_scarce() {
    let mut net = Net::start();
    net.set_policy(CASH, StandardPolicy { order: Order::Reversed, ..StandardPolicy::default() });
    let sales = [2, 3].map(|seats| net.sign(&ALICE, checkout(&ALICE, seats)));
    let link = net.link(&sales.each_ref());
    assert_eq!(link.vetoes(CASH), [(0, NotNow)]);
    net.decide(&link, &[Void, Committed]);
    assert_eq!(net.owns(&ALICE), (10, 3));
}

/// In each slot the other group offers a whole block of its own parts, and never decides them.
#[test]
fn a_builder_group_cannot_crowd_another_out_of_a_limited_block() {
    for order in [Order::Offered, Order::Reversed] {
        let mut net = Net::start();
        let block_size = BlockSize { parts: 4, ..BlockSize::default() };
        net.set_policy(CASH, StandardPolicy { block_size, order, ..StandardPolicy::default() });
        let tip =
            |from: &Wallet| [CASH, POINTS].map(|ledger| Step::transfer(ledger, from.address(), SHOP, 1));
        for _ in 0..4 {
            let crowd = [(); 4].map(|()| net.sign_for(RIVAL.group, 60, &BOB, tip(&BOB).into()));
            let bundles = crowd.iter().map(CheckedBundle::to_signed).collect();
            net.ask(RIVAL, CASH, Request::Stage { bundles, forget: Vec::new() });
            let own = net.sign(&ALICE, tip(&ALICE).into());
            net.stage_everywhere(&own);
            net.next_slot();
            let base = net.base(CASH);
            let offer = Request::Offer {
                number: base.slot,
                base,
                first: 0,
                parts: crowd.map(|it| it.id).into(),
                chained: 0,
                last: true,
            };
            net.send(RIVAL, CASH, offer);
            let held_before = net.chain(CASH).open_links().count();
            assert_eq!(net.offer(CASH, base, &[own.id]).unwrap().vetoes, [], "it has been crowded out");
            assert_eq!(net.chain(CASH).open_links().count(), held_before + 2, "both have parts in the block");
        }
    }
}

#[test]
fn nobody_earns_points_out_of_a_denied_account() {
    let mut net = Net::start();
    net.set_policy(POINTS, StandardPolicy { deny: [SHOP].into(), ..StandardPolicy::default() });
    let earn = Step { payment: 1, ..Step::new(POINTS, action::EARN, ALICE.address()) };
    let earning = net.sign(&ALICE, [pay(&ALICE, 50), vec![earn]].concat());
    assert_eq!(net.link(&[&earning]).vetoes(POINTS), [(0, Never)]);
}
