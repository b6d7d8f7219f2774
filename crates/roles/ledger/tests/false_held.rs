//! Promise 8 and rule 7: a single fails as `held` only if what happens to it depends on an open part.
//!
//! Each story is played three ways: with the link open at the single's cut, and settled before it in each way
//! that it can go. If the single lands in all of those, it must land while the link is open too.
#![allow(dead_code, reason = "it uses only some of the other tests' modules")]

#[path = "ledger/cast.rs"]
mod cast;
#[path = "ledger/link.rs"]
mod link;
#[path = "ledger/net.rs"]
mod net;
#[path = "ledger/node.rs"]
mod node;

use sb_execution::size::COUNTER_BYTES;
use sb_group::Request;
use sb_ledger::{BlockSize, StandardPolicy};
use sb_protocol::{
    Address, CheckedBundle, Decision,
    Decision::*,
    Failure, Name, Reason, Status, Step, Wallet,
    action::{ANYONE, CREATE_NUMBERED_EVENT, GIVE_TICKET, GRANT, ISSUE, RUN_PROGRAMME, SET_CAP},
};

use crate::{cast::*, link::Link, net::Net};

const STRANGER: Address = Address([100; 20]);

fn send(net: &mut Net, from: &Wallet, to: Address, amount: u64) -> CheckedBundle {
    net.sign(from, vec![Step::transfer(CASH, from.address(), to, amount)])
}

/// `from` pays `to`, and tips the shop on another ledger.
fn trade(net: &mut Net, from: &Wallet, to: Address, amount: u64) -> CheckedBundle {
    let tip = Step::transfer(POINTS, from.address(), SHOP, 1);
    net.sign(from, vec![Step::transfer(CASH, from.address(), to, amount), tip])
}

/// What becomes of the last of `singles`, which all go into the next block.
fn last_outcome(net: &mut Net, singles: &[CheckedBundle]) -> Status {
    for single in singles {
        net.save(single).unwrap();
    }
    net.next_block();
    net.next_block();
    net.status(singles.last().unwrap())
}

#[track_caller]
fn lands_while_open_if_it_does_in_each_of(
    fates: &[&[Decision]],
    story: impl Fn(&mut Net) -> (Link, Vec<CheckedBundle>),
) {
    for fate in fates {
        let mut net = Net::start();
        let (link, singles) = story(&mut net);
        net.decide(&link, fate);
        let status = last_outcome(&mut net, &singles);
        assert!(matches!(status, Status::Applied { .. }), "the story is wrong: {status:?} after {fate:?}");
    }
    let mut net = Net::start();
    let (_, singles) = story(&mut net);
    let status = last_outcome(&mut net, &singles);
    assert!(matches!(status, Status::Applied { .. }), "it lands whichever way the link goes, but {status:?}");
}

/// Bob has 100, is paid 100, and pays 101. He ends with 100, 200 or 99.
#[test]
fn a_single_that_an_open_chain_leaves_enough_for_is_not_held() {
    lands_while_open_if_it_does_in_each_of(&[&[Void, Void], &[Committed, Void], &[Committed; 2]], |net| {
        let (credit, debit) = (trade(net, &ALICE, BOB.address(), 100), trade(net, &BOB, SHOP, 101));
        net.chained = 1;
        let link = net.link(&[&credit, &debit]);
        assert_eq!(link.candidates[&CASH].vote.after, [(1, 0)]);
        (link, vec![send(net, &BOB, SHOP, 1)])
    });
}

fn leave_room_for(net: &mut Net, accounts: u64) {
    let amount = net.chain(CASH).usage().bytes + accounts * COUNTER_BYTES;
    let cap = net.sign(&ISSUER, vec![Step { amount, ..Step::new(CASH, SET_CAP, ISSUER.address()) }]);
    assert!(matches!(last_outcome(net, &[cap]), Status::Applied { .. }));
}

/// The open part can only make the state smaller, and there is room for ten more accounts. Some money passes
/// through the account that it may empty, which never adds to the state. Then Bob pays someone new.
#[test]
fn a_single_that_fits_with_room_to_spare_is_not_held() {
    lands_while_open_if_it_does_in_each_of(&[&[Void], &[Committed]], |net| {
        leave_room_for(net, 10);
        let all_she_has = trade(net, &ALICE, BOB.address(), 100);
        let link = net.link(&[&all_she_has]);
        let mut singles = Vec::new();
        for _ in 0..16 {
            singles.extend([send(net, &BOB, ALICE.address(), 1), send(net, &ALICE, BOB.address(), 1)]);
        }
        singles.push(send(net, &BOB, STRANGER, 1));
        (link, singles)
    });
}

/// Bob has 100, is paid 100, pays 150, is paid 140 and pays 120, each after the one before. So he ends with
/// 100, 200, 50, 190 or 70.
#[test]
fn a_single_that_a_long_chain_leaves_enough_for_is_not_held() {
    let fates = [0, 1, 2, 3, 4].map(|landed| [vec![Committed; landed], vec![Void; 4 - landed]].concat());
    lands_while_open_if_it_does_in_each_of(&fates.each_ref().map(Vec::as_slice), |net| {
        let (alice, bob) = (ALICE.address(), BOB.address());
        let chain = [(&ALICE, bob, 100), (&BOB, alice, 150), (&ALICE, bob, 140), (&BOB, SHOP, 120)]
            .map(|(from, to, amount)| trade(net, from, to, amount));
        net.chained = 3;
        let link = net.link(&chain.each_ref());
        assert_eq!(link.vetoes(CASH), []);
        (link, vec![send(net, &BOB, SHOP, 50)])
    });
}

/// Alice moves all that she has to a new account, which leaves the size as it is. There is room for one more.
#[test]
fn a_single_that_just_fits_is_not_held() {
    lands_while_open_if_it_does_in_each_of(&[&[Void], &[Committed]], |net| {
        leave_room_for(net, 1);
        let all_she_has = trade(net, &ALICE, Address([101; 20]), 100);
        (net.link(&[&all_she_has]), vec![send(net, &BOB, STRANGER, 1)])
    });
}

#[test]
fn a_single_that_overwrites_what_an_open_part_writes_is_not_held() {
    lands_while_open_if_it_does_in_each_of(&[&[Void], &[Committed]], |net| {
        let set_cap = |amount| Step { amount, ..Step::new(CASH, SET_CAP, ISSUER.address()) };
        let tip = Step { to: SHOP, amount: 1, ..Step::new(POINTS, ISSUE, ISSUER.address()) };
        let open = net.sign(&ISSUER, vec![set_cap(1 << 30), tip]);
        (net.link(&[&open]), vec![net.sign(&ISSUER, vec![set_cap(1 << 31)])])
    });
}

/// The open part lets anyone run a programme, as the issuer may in any case.
#[test]
fn a_single_that_reads_what_an_open_part_writes_is_not_held_if_either_value_will_do() {
    lands_while_open_if_it_does_in_each_of(&[&[Void], &[Committed]], |net| {
        let grant = Step { to: ANYONE, ..Step::new(CASH, GRANT, ISSUER.address()) };
        let tip = Step { to: SHOP, amount: 1, ..Step::new(POINTS, ISSUE, ISSUER.address()) };
        let open = net.sign(&ISSUER, vec![grant, tip]);
        let programme = Step::new(CASH, RUN_PROGRAMME, ISSUER.address());
        let programme = Step { amount: 1, price: 1, accepts: vec![CASH], ..programme };
        (net.link(&[&open]), vec![net.sign(&ISSUER, vec![programme])])
    });
}

#[test]
fn an_open_part_that_lands_does_not_undo_the_single_that_overwrote_it() {
    let mut net = Net::start();
    let set_cap = |amount| Step { amount, ..Step::new(CASH, SET_CAP, ISSUER.address()) };
    let tip = Step { to: SHOP, amount: 1, ..Step::new(POINTS, ISSUE, ISSUER.address()) };
    let open = net.sign(&ISSUER, vec![set_cap(1 << 30), tip]);
    let (link, single) = (net.link(&[&open]), net.sign(&ISSUER, vec![set_cap(1 << 31)]));
    last_outcome(&mut net, &[single]);
    net.decide(&link, &[Committed]);
    assert_eq!(net.chain(CASH).usage().cap_bytes, 1 << 31);
}

const PARTS: u64 = 800;

/// Alice pays Carol in 800 parts, Carol passes it all to Dave, and he pays it back in 800. Finding Alice's range
/// takes all the steps that the cut has. Bob's chain is that of the first test.
fn long_chain(net: &mut Net) -> Link {
    let [carol, dave] = [2, 3].map(|number| Wallet::derive(0, "user", number));
    let issue = |(ledger, to): (_, &Wallet)| Step {
        to: to.address(),
        amount: PARTS,
        ..Step::new(ledger, ISSUE, ISSUER.address())
    };
    let gifts = [(CASH, &*ALICE), (POINTS, &ALICE), (POINTS, &carol), (POINTS, &dave)].map(issue);
    let gifts = net.sign(&ISSUER, gifts.into());
    net.land(&gifts);
    let mut parts = vec![trade(net, &ALICE, BOB.address(), 100)];
    parts.extend((0..PARTS).map(|_| trade(net, &ALICE, carol.address(), 1)));
    parts.extend([trade(net, &BOB, SHOP, 101), trade(net, &carol, dave.address(), PARTS)]);
    parts.extend((0..PARTS).map(|_| trade(net, &dave, ALICE.address(), 1)));
    net.chained = 2 + PARTS as u32;
    for (ledger, batch) in parts.chunks(200).flat_map(|batch| [(CASH, batch), (POINTS, batch)]) {
        let bundles = batch.iter().map(CheckedBundle::to_signed).collect();
        net.ask(BUILDER, ledger, Request::Stage { bundles, forget: Vec::new() });
    }
    let link = net.offer_next([CASH, POINTS].map(|ledger| (ledger, parts.iter().map(|it| it.id).collect())));
    assert_eq!(link.vetoes(CASH), []);
    link
}

#[test]
fn a_single_is_not_held_for_the_length_of_another_chain() {
    let fates = [0, 1, 3 + 2 * PARTS as usize]
        .map(|landed| [vec![Committed; landed], vec![Void; 3 + 2 * PARTS as usize - landed]].concat());
    lands_while_open_if_it_does_in_each_of(&fates.each_ref().map(Vec::as_slice), |net| {
        (long_chain(net), vec![send(net, &ALICE, SHOP, 1), send(net, &BOB, SHOP, 1)])
    });
}

/// Alice's singles use up the cut's steps, both for ranges and for trials, before Bob's turn.
#[test]
fn a_single_that_its_own_short_chain_leaves_enough_for_lands_though_others_have_used_up_the_steps() {
    let mut net = Net::start();
    long_chain(&mut net);
    let mut singles = Vec::from_iter((0..300).map(|_| send(&mut net, &ALICE, SHOP, 1)));
    singles.push(send(&mut net, &BOB, SHOP, 1));
    let bundles = singles.iter().map(CheckedBundle::to_signed).collect();
    net.ask(
        gateway(),
        CASH,
        Request::Save { bundles, watch: false, within_ms: Vec::new(), senders: Vec::new() },
    );
    let status = last_outcome(&mut net, &singles[300..]);
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
    assert_eq!(net.status(&singles[299]), Status::Failed(Failure::at(1, CASH, Reason::TooBusy)));
}

/// Alice uses up each cut's steps with singles that want what her own chain holds. They take a third of a block.
#[test]
fn singles_that_there_is_no_time_to_try_do_not_pile_up_while_the_builder_is_down() {
    let mut net = Net::start();
    long_chain(&mut net);
    let block_size = BlockSize { singles: 300, ..BlockSize::default() };
    net.set_policy(CASH, StandardPolicy { block_size, ..StandardPolicy::default() });
    let mut others = Vec::new();
    for _ in 0..10 {
        for _ in 0..100 {
            let single = send(&mut net, &ALICE, SHOP, 1);
            net.save(&single).ok();
        }
        let gift = Step { to: STRANGER, amount: 1, ..Step::new(CASH, ISSUE, ISSUER.address()) };
        others.extend([net.sign(&ISSUER, vec![gift]), send(&mut net, &BOB, SHOP, 100)]);
        for single in &others[others.len() - 2..] {
            net.save(single).expect("there is room for it");
        }
        net.next_block();
    }
    net.next_block();
    assert_eq!(net.chain(CASH).singles_waiting(), 0);
    assert!(others.iter().step_by(2).all(|gift| matches!(net.status(gift), Status::Applied { .. })));
}

/// In each of twelve open parts, someone moves all that they have to a new account, which leaves the size as it is.
/// With `is_shared`, a little of it goes to one more new account, the same for all, which ties their fates together.
/// There is room for 13 more, or 14 with that one, and Bob adds two. His single succeeds in every fate.
fn twelve_moves(net: &mut Net, is_shared: bool) -> (Link, CheckedBundle) {
    let movers = Vec::from_iter((2..14).map(|number| Wallet::derive(0, "user", number)));
    for mover in &movers {
        let issue =
            |ledger| Step { to: mover.address(), amount: 2, ..Step::new(ledger, ISSUE, ISSUER.address()) };
        let gifts = net.sign(&ISSUER, vec![issue(CASH), issue(POINTS)]);
        net.land(&gifts);
    }
    leave_room_for(net, 13 + u64::from(is_shared));
    let moves = Vec::from_iter((200..).zip(&movers).map(|(to, from)| {
        let payees = [(CASH, to), (CASH, if is_shared { 199 } else { to }), (POINTS, to)];
        net.sign(
            from,
            payees.map(|(ledger, to)| Step::transfer(ledger, from.address(), Address([to; 20]), 1)).into(),
        )
    }));
    let link = net.link(&Vec::from_iter(&moves));
    assert_eq!(link.vetoes(CASH), []);
    let gifts = [100, 101].map(|to| Step::transfer(CASH, BOB.address(), Address([to; 20]), 1));
    (link, net.sign(&BOB, gifts.into()))
}

fn gifts_of_bob(net: &mut Net, payees: [u8; 3]) -> CheckedBundle {
    net.sign(&BOB, payees.map(|to| Step::transfer(CASH, BOB.address(), Address([to; 20]), 1)).into())
}

#[test]
fn a_single_that_fits_beside_many_unrelated_parts_does_not_wait() {
    let mut net = Net::start();
    let (_, single) = twelve_moves(&mut net, false);
    assert!(matches!(last_outcome(&mut net, &[single]), Status::Applied { .. }));
}

#[test]
fn a_single_with_too_many_fates_to_try_is_final_while_the_link_is_open() {
    // A log of format 9 replays without asking whether a single has room at worst.
    for (format, payees) in [(9, [100, 101, 102]), (10, [100, 101, 199])] {
        let mut net = Net::start_in(format, network(), &sb_execution::Rulebook::standard());
        twelve_moves(&mut net, true);
        let (single, other) = (gifts_of_bob(&mut net, payees), send(&mut net, &ALICE, BOB.address(), 1));
        assert!(matches!(last_outcome(&mut net, &[single.clone(), other]), Status::Applied { .. }));
        assert_eq!(net.status(&single), Status::Failed(Failure::at(1, CASH, Reason::TooBusy)));
    }
}

#[test]
fn a_single_with_too_many_fates_to_try_lands_if_the_link_is_settled_by_the_next_cut() {
    let mut net = Net::start();
    let (link, _) = twelve_moves(&mut net, true);
    let single = gifts_of_bob(&mut net, [100, 101, 199]);
    net.wait_ms(800 - net.ms_into_slot());
    net.save(&single).unwrap();
    net.next_block();
    assert!(matches!(net.status(&single), Status::Pending(_)), "{:?}", net.status(&single));
    net.decide(&link, &[Committed; 12]);
    net.next_block();
    assert!(matches!(net.status(&single), Status::Applied { .. }));
}

#[test]
fn a_single_with_too_many_fates_to_try_lands_while_the_link_is_open() {
    let mut net = Net::start();
    let (_, single) = twelve_moves(&mut net, true);
    let status = last_outcome(&mut net, &[single]);
    assert!(matches!(status, Status::Applied { .. }), "it fits whichever way the link goes, but {status:?}");
}

/// There is room for 14, and all twelve together add one.
#[test]
fn a_single_with_too_many_fates_to_try_lands_only_if_it_fits_in_the_largest() {
    for (payees, fits) in [(13, true), (14, false)] {
        let mut net = Net::start();
        twelve_moves(&mut net, true);
        let gifts = (100..100 + payees).map(|to| Step::transfer(CASH, BOB.address(), Address([to; 20]), 1));
        let single = net.sign(&BOB, gifts.collect());
        assert_eq!(matches!(last_outcome(&mut net, &[single]), Status::Applied { .. }), fits);
    }
}

/// It also pays the account that all twelve pay.
// Known issue: such a single fails as `too_busy`, though it would succeed.
#[test]
#[should_panic(expected = "it fits whichever way the link goes")]
fn a_single_whose_own_keys_have_too_many_fates_lands_while_the_link_is_open() {
    let mut net = Net::start();
    twelve_moves(&mut net, true);
    let single = gifts_of_bob(&mut net, [100, 101, 199]);
    let status = last_outcome(&mut net, &[single]);
    assert!(matches!(status, Status::Applied { .. }), "it fits whichever way the link goes, but {status:?}");
}

/// The single must fail for `reason` while the link is open, as it does after each of the `fates`.
#[track_caller]
fn fails_while_open_as_it_does_in_each_of(
    fates: &[&[Decision]],
    reason: Reason,
    story: impl Fn(&mut Net) -> (Link, Vec<CheckedBundle>),
) {
    for fate in fates.iter().map(Some).chain([None]) {
        let mut net = Net::start();
        let (link, singles) = story(&mut net);
        fate.into_iter().for_each(|fate| net.decide(&link, fate));
        let status = last_outcome(&mut net, &singles);
        assert!(matches!(status, Status::Failed(it) if it.reason == reason), "{status:?} after {fate:?}");
    }
}

/// The open part gives the first of two seats away, and the second is gone already.
#[test]
fn a_single_that_wants_a_held_seat_and_a_lost_one_is_told_of_the_lost_one() {
    fails_while_open_as_it_does_in_each_of(&[&[Void], &[Committed]], Reason::NotOwned, |net| {
        let (play, alice) = (Name::new("play"), ALICE.address());
        let event = Step::new(TICKETS, CREATE_NUMBERED_EVENT, ISSUER.address());
        let event = Step { asset: play, amount: 2, price: 1, accepts: vec![CASH], ..event };
        let event = net.sign(&ISSUER, vec![event]);
        last_outcome(net, &[event]);
        let seat = Step { seat: 1, ..Step::buy_ticket(TICKETS, alice, play, 1, 1) };
        let sale = net.sign(&ALICE, vec![Step::transfer(CASH, alice, ISSUER.address(), 1), seat]);
        net.land(&sale);
        let give = |amount| Step {
            to: SHOP,
            asset: play,
            seat: 1,
            amount,
            ..Step::new(TICKETS, GIVE_TICKET, alice)
        };
        let open = net.sign(&ALICE, [vec![give(1)], pay(&ALICE, 1)].concat());
        (net.link(&[&open]), vec![net.sign(&ALICE, vec![give(2)])])
    });
}

/// Alice moves all that she has to a new account, which frees no room, and there is none.
#[test]
fn a_single_that_fits_in_no_fate_is_told_that_the_state_is_full() {
    fails_while_open_as_it_does_in_each_of(&[&[Void], &[Committed]], Reason::StateFull, |net| {
        leave_room_for(net, 1);
        let all_she_has = trade(net, &ALICE, Address([101; 20]), 100);
        let link = net.link(&[&all_she_has]);
        (link, vec![send(net, &BOB, STRANGER, 1), send(net, &BOB, Address([102; 20]), 1)])
    });
}

/// Alice never has over 900, but the search that would show that is cut short.
#[test]
fn a_single_that_no_fate_of_a_long_chain_pays_for_is_not_held() {
    let mut net = Net::start();
    long_chain(&mut net);
    let single = send(&mut net, &ALICE, SHOP, 901);
    let status = last_outcome(&mut net, &[single]);
    let is_true = |reason| matches!(reason, Reason::InsufficientFunds | Reason::TooBusy);
    assert!(matches!(status, Status::Failed(it) if is_true(it.reason)), "{status:?}");
}

/// It fails either way, but the open part decides at which step, so no other reason is sure to be true.
#[test]
fn a_single_is_held_if_an_open_part_decides_which_of_its_steps_fails() {
    let mut net = Net::start();
    let open = trade(&mut net, &ALICE, BOB.address(), 100);
    net.link(&[&open]);
    let single = net.sign(&BOB, [pay(&BOB, 150), pay(&BOB, 150)].concat());
    assert_eq!(last_outcome(&mut net, &[single]), Status::Failed(Failure::at(1, CASH, Reason::Held)));
}

/// Each of them wants what an open part brings Bob, and pays an account that 800 open parts pay.
#[test]
fn many_singles_that_spend_an_open_credit_beside_a_busy_account_are_all_held() {
    let mut net = Net::start();
    long_chain(&mut net);
    let carol = Wallet::derive(0, "user", 2).address();
    let singles = Vec::from_iter((0..300).map(|_| send(&mut net, &BOB, carol, 150)));
    assert_eq!(last_outcome(&mut net, &singles), Status::Failed(Failure::at(1, CASH, Reason::Held)));
}
