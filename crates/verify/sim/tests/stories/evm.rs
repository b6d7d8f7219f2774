//! Checkouts on EVM ledgers, which answer a builder with verdicts.

use std::{
    cell::{Cell, OnceCell},
    collections::BTreeMap,
    ops::Range,
    rc::Rc,
};

use alloy_primitives::{B256, U256};
use alloy_sol_types::SolCall;
use sb_client::{
    ApiError,
    eth::{EthError, EthMethod, EthReply, SignedTransaction},
};
use sb_contracts::{MONEY, Money, Tickets, box_office_address, buy_data, tickets_address};
use sb_eth::{At, Call, from_eth, to_eth};
use sb_group::{Message, PartVerdict, Request, Response};
use sb_host::Point;
use sb_ledger::{BlockSize, StandardPolicy};
use sb_protocol::{
    Address, BundleId, Genesis, Name, Network, NodeId, ScarceEvent, SignedBundle, Status, Step,
    action::kind::EVM,
};
use sb_sim::{RawCall, Story};

use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GATEWAYS, GIG, SHOP, THREE_LEDGERS, TICKETS,
    machines::{back_up, boot, kill, put_back, switch_off, vouch_for},
    messages::{is_offer, is_read, is_vote, request},
};

const PRICE: u64 = 10;
/// Each user's, on each ledger with money.
const BALANCE: u64 = 100;
const ROUND_MS: u64 = Story::ROUND_MS;

/// Tickets and cash are on EVM ledgers, and fees on a built-in one.
fn network() -> Network {
    let mut network = Story::network(&THREE_LEDGERS);
    network.ledgers.iter_mut().filter(|it| it.name != FEES).for_each(|it| it.kind = EVM);
    network
}

fn genesis(users: u64, seats: u64) -> Genesis {
    let gig =
        ScarceEvent { name: GIG, ledger: TICKETS, organizer: SHOP, seats, numbered: false, price: PRICE };
    Genesis { events: vec![gig], ..Story::genesis(users, BALANCE) }
}

fn address(user: u64) -> Address {
    Story::user(user).address()
}

/// The user pays for one seat on the ledger `money`.
fn checkout(story: &mut Story, user: u64, money: Name) -> SignedBundle {
    let seat = Step::call(TICKETS, address(user), from_eth(box_office_address(GIG)), buy_data(0, 1));
    let steps = vec![Step::transfer(money, address(user), SHOP, PRICE), Step { payment: 1, ..seat }];
    story.sign(&Story::user(user), 300, steps)
}

fn send_checkouts(story: &mut Story, users: Range<u64>, money: Name) -> Vec<BundleId> {
    let bundles = Vec::from_iter(users.map(|user| checkout(story, user, money)));
    let ids = story.send_all(&bundles);
    assert_eq!(ids.len(), bundles.len());
    ids
}

fn raw(user: u64, ledger: Name, call: RawCall) -> EthMethod {
    let step = call.sign(&Story::user(user), network().name, ledger);
    EthMethod::Send(SignedTransaction::new(step.data).unwrap().into())
}

fn deploy_nuisance(story: &mut Story, ledger: Name) -> Address {
    story.ask_eth(ledger, raw(0, ledger, RawCall::deploying_nuisance())).unwrap().unwrap();
    RawCall::nuisance_of(address(0))
}

fn read(to: Address, input: Vec<u8>) -> EthMethod {
    let call = Call { to: Some(to_eth(to)), input: input.into(), ..Call::default() };
    EthMethod::Call { call: call.into(), at: At::Latest }
}

fn sold(story: &mut Story) -> Result<u64, ApiError> {
    match story.ask_eth(TICKETS, read(from_eth(tickets_address(GIG)), Tickets::soldCall.abi_encode()))? {
        Ok(EthReply::Data(word)) => Ok(U256::from_be_slice(&word).to()),
        other => panic!("{other:?} answers a call"),
    }
}

#[test]
fn a_sale_sells_each_seat_once_and_none_unpaid_though_every_ledger_vetoes_a_tenth() {
    for (builders, round_ms) in [(1, 0), (1, ROUND_MS), (3, 0)] {
        let builders = (0..builders).map(|number| Story::builder(number, 0)).collect();
        let mut story =
            Story::start_with_rounds(0, Network { builders, ..network() }, genesis(800, 700), round_ms);
        for id in [CASH, FEES, TICKETS].map(|ledger| story.members(ledger)).concat() {
            story.change_policy(id, StandardPolicy { not_now_percent: 10, ..StandardPolicy::default() });
        }
        let (mut ids, began_ms) = (Vec::new(), story.now_ms());
        for wave in 0..16 {
            story.wait_for("the next wave", |story| story.now_ms() >= began_ms + 100 * wave);
            ids.extend(send_checkouts(
                &mut story,
                50 * wave..50 * (wave + 1),
                [CASH, FEES][wave as usize % 2],
            ));
        }
        story.wait_until_slot_age(900);
        let in_two_links = story.tally(&ids[..500])["applied"];
        assert!(
            in_two_links > 370,
            "a void part costs the others nothing, yet only {in_two_links} have landed"
        );
        story.wait_ms(8000);
        assert_eq!(story.tally(&ids), [("applied", 700), ("reverted", 100)].into());
        let paid = [CASH, FEES].map(|money| story.balance(money, SHOP).unwrap());
        assert_eq!((sold(&mut story), paid[0] + paid[1]), (Ok(700), 700 * PRICE));
    }
}

#[test]
fn with_an_expected_log_only_who_gets_a_ticket_pays() {
    let (mut story, mut auditor) = (Story::start(0, network(), genesis(40, 100)), sb_sim::Auditor::default());
    let purchase = |story: &mut Story, user: u64, owner: u64, token: Option<u8>| {
        let mint = [
            <Tickets::Transfer as alloy_sol_types::SolEvent>::SIGNATURE_HASH,
            B256::ZERO,
            to_eth(address(owner)).into_word(),
        ];
        let words =
            Vec::from_iter(mint.into_iter().chain(token.map(B256::with_last_byte)).map(|word| word.0));
        let mut steps = checkout(story, user, CASH).bundle.steps;
        steps.push(Step::expect_log(TICKETS, address(user), from_eth(tickets_address(GIG)), &words));
        story.sign(&Story::user(user), 300, steps)
    };
    story.wait_ms(3000);

    let mut send = |story: &mut Story, user, owner, token| {
        let signed = purchase(story, user, owner, token);
        auditor.send(story, signed)
    };
    let rivals = Vec::from_iter((0..4).map(|user| send(&mut story, user, user, Some(1))));
    story.wait_ms(3000);
    let buyers = Vec::from_iter((4..30).map(|user| send(&mut story, user, user, None)));
    let misled = Vec::from_iter((30..40).map(|user| send(&mut story, user, 0, None)));
    story.kill_at(Point::AfterSeal);
    story.wait_ms(8000);

    assert_eq!(story.tally(&rivals), [("applied", 1), ("reverted", 3)].into());
    assert_eq!(
        [story.tally(&buyers), story.tally(&misled)],
        [[("applied", 26)].into(), [("reverted", 10)].into()]
    );
    assert_eq!((sold(&mut story), story.balance(CASH, SHOP)), (Ok(27), Ok(27 * PRICE)));
    [rivals, buyers, misled].concat().into_iter().for_each(|id| auditor.ask_status(&mut story, id));
    assert_eq!(Vec::from_iter(auditor.check(&mut story).iter().map(ToString::to_string)), [""; 0]);
}

#[test]
fn the_losers_of_the_last_seats_hear_in_the_same_slot_as_the_winners() {
    for round_ms in [0, ROUND_MS] {
        let mut story = Story::start_with_rounds(0, network(), genesis(300, 100), round_ms);
        story.wait_until_slot_age(200);
        let ids = send_checkouts(&mut story, 0..300, CASH);
        story.wait_until_slot_age(0);
        story.wait_until_slot_age(150);
        assert_eq!(
            story.tally(&ids),
            [("applied", 100), ("reverted", 200)].into(),
            "rounds of {round_ms} ms"
        );
    }
}

#[test]
fn transfers_to_the_hot_seller_land_within_two_seconds_while_the_builder_is_down_for_a_minute_with_a_link_open()
 {
    let mut story = Story::start(0, network(), genesis(200, 1000));
    story.lose(|_, _, _, message| is_vote(message));
    story.wait_until_slot_age(500);
    story.close_slot();
    let ids = send_checkouts(&mut story, 0..200, CASH);
    story.wait_for("both votes", |story| story.times_reached(Point::AfterVote) == 2);
    story.members(BUILDER).into_iter().for_each(|id| story.kill(id));
    story.heal();

    let (until_ms, mut paid) = (story.now_ms() + 60_000, 0);
    while story.now_ms() < until_ms {
        // The sender's own balance is held too, for its checkout.
        let input = Money::transferCall { to: to_eth(SHOP), value: U256::ONE }.abi_encode();
        let (sent_ms, transfer) = (story.now_ms(), RawCall { nonce: 0, to: Some(from_eth(MONEY)), input });
        let call = story.begin_eth(CASH, raw(paid, CASH, transfer));
        let restarted = (paid % 10 == 5).then(|| story.leader(CASH));
        restarted.into_iter().for_each(|id| story.kill(id));
        assert!(matches!(story.eth_answer(call), Ok(Ok(EthReply::Word(_)))));
        assert!(story.now_ms() - sent_ms < 2000);
        restarted.into_iter().for_each(|id| story.boot(id));
        paid += 1;
        story.wait_ms(paid * 137 % 1000);
    }
    assert_eq!(
        (story.balance(CASH, SHOP), sold(&mut story)),
        (Err(ApiError::InDoubt), Err(ApiError::InDoubt))
    );

    story.members(BUILDER).into_iter().for_each(|id| story.boot(id));
    story.wait_ms(4000);
    assert_eq!(story.tally(&ids), [("applied", 200)].into());
    assert_eq!((story.balance(CASH, SHOP), sold(&mut story)), (Ok(200 * PRICE + paid), Ok(200)));
}

#[test]
fn a_flood_of_endless_loops_and_failing_parts_gets_clear_errors_and_costs_no_checkout_its_slot() {
    let mut story = Story::start_with_rounds(0, network(), genesis(100, 1000), ROUND_MS);
    let (nuisance, flooder) = (deploy_nuisance(&mut story, TICKETS), Story::user(99));
    let endless = Step::call(TICKETS, flooder.address(), nuisance, Vec::new());
    let unpaid = Step::call(TICKETS, flooder.address(), from_eth(box_office_address(GIG)), buy_data(0, 1));
    let fee = Step::transfer(FEES, flooder.address(), SHOP, 1);
    for slot in 0..3 {
        story.wait_until_slot_age(300);
        let kinds =
            [vec![endless.clone()], vec![fee.clone(), endless.clone()], vec![fee.clone(), unpaid.clone()]];
        let flood =
            Vec::from_iter(kinds.iter().cycle().take(600).map(|it| story.sign(&flooder, 60, it.clone())));
        let flood = story.send_all(&flood);
        let checkouts = send_checkouts(&mut story, 30 * slot..30 * (slot + 1), CASH);
        story.wait_until_slot_age(0);
        story.wait_until_slot_age(150);
        assert_eq!(story.tally(&checkouts), [("applied", 30)].into());
        story.wait_until_slot_age(100);
        let failures = story.tally(&flood);
        assert_eq!(failures["reverted"] + failures["too_busy"], 600, "{failures:?}");
    }
    assert_eq!(story.balance(FEES, flooder.address()), Ok(BALANCE));
}

#[test]
fn a_bundle_that_depended_on_doomed_ones_is_asked_about_again_and_lands_in_the_same_slot() {
    let mut story = Story::start_with_rounds(0, network(), genesis(5, 5), ROUND_MS);
    let gift = story.sign(&Story::user(4), 60, vec![Step::transfer(FEES, address(4), SHOP, BALANCE)]);
    story.send(&gift).unwrap();
    story.wait_ms(1000);
    story.wait_until_slot_age(200);
    let buyers = [4, 4, 4, 4, 4, 0, 1, 2, 3];
    let bundles = buyers.map(|user| checkout(&mut story, user, if user == 4 { FEES } else { CASH }));
    let ids = story.send_all(&bundles);
    story.wait_ms(150);
    assert_eq!(story.tally(&ids[..5]), [("insufficient_funds", 5)].into());
    assert_eq!(story.tally(&ids[5..]), [("applied", 4)].into());
}

#[test]
fn bundles_that_another_ledger_keeps_out_do_not_stand_in_the_way_for_ever() {
    let mut story = Story::start(0, network(), genesis(4, 1));
    story.lose(|_, _, to, message| to.group == FEES && is_read(message));
    let stuck = send_checkouts(&mut story, 0..2, FEES);
    let sound = send_checkouts(&mut story, 2..3, CASH);
    story.wait_ms(4000);
    assert_eq!(story.tally(&sound), [("applied", 1)].into());
    story.wait_ms(1000);
    assert_eq!(story.tally(&stuck), [("reverted", 2)].into());
}

/// Of these, no two can be open at once.
fn send_a_crowd(story: &mut Story) -> Vec<BundleId> {
    let nuisance = deploy_nuisance(story, TICKETS);
    let steps = vec![
        Step::call(CASH, address(0), SHOP, Vec::new()),
        Step::call(TICKETS, address(0), nuisance, vec![1]),
    ];
    let crowd = Vec::from_iter((0..1500).map(|_| story.sign(&Story::user(0), 60, steps.clone())));
    let crowd = story.send_all(&crowd);
    story.wait_ms(1500);
    crowd
}

#[test]
fn a_crowd_of_parts_that_wait_for_each_other_keeps_no_new_bundle_out_of_the_rounds() {
    let mut story = Story::start_with_rounds(0, network(), genesis(2, 5), Story::ROUND_MS);
    let crowd = send_a_crowd(&mut story);
    let leader = story.leader(TICKETS);
    story.make_leader(NodeId { number: (leader.number + 1) % 3, ..leader });
    let ids = send_checkouts(&mut story, 1..2, FEES);
    story.wait_ms(600);
    assert_eq!(story.tally(&ids), [("applied", 1)].into());
    assert!(story.tally(&crowd)["pending"] > 1300, "the story needs them to land one in a round");
}

#[test]
fn a_crowd_of_parts_that_wait_for_each_other_takes_no_checks_time_from_a_new_bundle() {
    let mut story = Story::start_without_rounds(0, Network { slot_ms: 200, ..network() }, genesis(2, 5));
    let crowd = send_a_crowd(&mut story);
    // Simulated checks take no time. A new leader has yet to learn that, and runs only 375 of these.
    let leader = story.leader(TICKETS);
    story.wait_for_step(Point::AfterSettle);
    let ids = send_checkouts(&mut story, 1..2, FEES);
    story.make_leader(NodeId { number: (leader.number + 1) % 3, ..leader });
    story.wait_for_step(Point::AfterDecide);
    assert_eq!(story.tally(&ids), [("applied", 1)].into());
    assert!(story.tally(&crowd)["pending"] > 1400, "the story needs them to land one in a slot");
}

#[test]
fn a_checkout_goes_past_more_failing_calls_of_another_contract_than_a_check_has_time_for() {
    let builders = vec![Story::builder(0, 0), Story::builder(1, 0)];
    let mut story = Story::start(0, Network { slot_ms: 200, builders, ..network() }, genesis(2, 5));
    story.lose(|_, _, _, message| matches!(request(message), Some(Request::Check { .. })));
    let fails = Step::call(TICKETS, address(0), from_eth(tickets_address(GIG)), vec![1]);
    let steps = vec![Step::transfer(FEES, address(0), SHOP, 1), fails];
    let flood = Vec::from_iter((0..1500).map(|_| story.sign(&Story::user(0), 60, steps.clone())));
    let flood = story.send_all(&flood);
    let ids = send_checkouts(&mut story, 1..2, FEES);
    story.wait_until_slot_age(199);
    story.heal();
    story.wait_ms(150);
    assert_eq!(story.tally(&ids), [("applied", 1)].into());
    assert!(story.tally(&flood)["pending"] > 0, "the story needs a flood that outlasts the slot");
}

#[test]
fn no_batch_waits_for_a_slow_check_whose_bundles_still_land_in_that_slot() {
    const CHECK_MS: u64 = 160;
    let mut network = Story::network(&THREE_LEDGERS);
    network.ledgers[2].kind = EVM;
    let mut story = Story::start_with_rounds(0, network, genesis(3, 5), ROUND_MS);
    story.wait_until_slot_age(200);
    story.close_slot();
    let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, address(2), SHOP, 1));
    let bundles = [checkout(&mut story, 1, FEES), story.sign(&Story::user(2), 60, steps.into())];
    let (ids, offered_ms) = (story.send_all(&bundles), Rc::new(Cell::new(u64::MAX)));
    let first_offer_ms = offered_ms.clone();
    story.lose(move |now_ms, _, _, message| {
        if is_offer(message) {
            first_offer_ms.set(first_offer_ms.get().min(now_ms));
        }
        false
    });
    let slow = story.leader(TICKETS);
    story.wait_until_slot_age(1);
    story.pause(slow, CHECK_MS);
    assert!(offered_ms.get() < story.now_ms());
    story.wait_until_slot_age(150);
    assert_eq!(story.tally(&ids), [("applied", 2)].into());
}

#[test]
fn a_checkout_is_chained_on_a_built_in_ledger_after_a_bundle_that_waits_for_a_slow_check() {
    for pause_ms in [0, 160] {
        let mut story = Story::start_with_rounds(0, network(), genesis(8, 100), ROUND_MS);
        story.wait_until_slot_age(200);
        story.close_slot();
        // Each user passes on all that they have and all that they have got, and buys a seat.
        let mut ids = Vec::new();
        for user in 0..7 {
            let mut steps = checkout(&mut story, user, CASH).bundle.steps;
            steps.push(Step::transfer(FEES, address(user), address(user + 1), (user + 1) * BALANCE));
            let bundle = story.sign(&Story::user(user), 60, steps);
            ids.push(story.send(&bundle).unwrap());
        }
        let slow = story.leader(TICKETS);
        story.wait_until_slot_age(1);
        story.pause(slow, pause_ms);
        story.wait_until_slot_age(150);
        assert_eq!(story.tally(&ids), [("applied", 7)].into());
        assert_eq!(story.balance(FEES, address(7)), Ok(8 * BALANCE));
    }
}

#[test]
fn a_bundle_that_came_after_the_cut_waits_for_the_saved_single_that_pays_for_it() {
    let mut story = Story::start_with_rounds(0, network(), genesis(3, 5), ROUND_MS);
    story.wait_until_slot_age(50);
    let gift = story.sign(&Story::user(1), 60, vec![Step::transfer(CASH, address(1), address(2), BALANCE)]);
    let steps =
        vec![Step::transfer(CASH, address(2), SHOP, 2 * BALANCE), Step::transfer(FEES, address(2), SHOP, 1)];
    let bundle = story.sign(&Story::user(2), 60, steps);
    story.send(&gift).unwrap();
    let id = story.send(&bundle).unwrap();
    story.wait_ms(1600);
    assert!(matches!(story.status(id), Status::Applied { .. }));
}

#[test]
fn a_backlog_that_is_too_large_for_one_check_lands_in_order() {
    // The check that a round began with is sent again, and has only the first call's bundles.
    [(0, 375), (ROUND_MS, 200)].into_iter().for_each(|(round_ms, first)| land_a_backlog(round_ms, first));
}

fn land_a_backlog(round_ms: u64, in_first_check: usize) {
    let mut story =
        Story::start_with_rounds(0, Network { slot_ms: 200, ..network() }, genesis(1200, 1000), round_ms);
    story.lose(|_, _, _, message| matches!(request(message), Some(Request::Check { .. })));
    let ids =
        Vec::from_iter((0..6).flat_map(|it| send_checkouts(&mut story, 200 * it..200 * (it + 1), CASH)));
    let first_tried = Rc::new(OnceCell::new());
    let tried = first_tried.clone();
    story.lose(move |_, from, _, message| {
        if let Some(Message::Answer { response: Response::Checked { verdicts, .. }, .. }) = message
            && from.group == TICKETS
        {
            tried.get_or_init(|| verdicts.iter().filter(|&&it| it != PartVerdict::Untried).count());
        }
        false
    });
    story.wait_ms(2000);
    assert_eq!(
        first_tried.get(),
        Some(&in_first_check),
        "a check gets 30 ms of such a slot, at first for 80 µs a mint"
    );
    assert_eq!(story.tally(&ids[..1000]), [("applied", 1000)].into());
    assert_eq!(story.tally(&ids[1000..]), [("reverted", 200)].into());
}

#[test]
fn singles_beyond_what_the_engine_can_run_in_a_cut_are_refused_before_they_are_saved() {
    let mut story = Story::start(0, network(), genesis(2, 1));
    // Such a one weighs 101, so those like it have room for a fiftieth of the bound. A built-in ledger would take all.
    let mut question = Money::totalSupplyCall {}.abi_encode();
    question.resize(100 * 256, 0);
    let heavy = vec![Step::call(CASH, address(1), from_eth(MONEY), question)];
    let singles = Vec::from_iter((0..30).map(|_| story.sign(&Story::user(1), 60, heavy.clone())));
    story.wait_until_slot_age(300);
    let saved = story.send_all(&singles);
    story.wait_until_slot_age(100);
    assert!((1..20).contains(&saved.len()));
    assert_eq!(story.tally(&saved), [("applied", saved.len())].into());
}

#[test]
fn a_flood_of_endless_reads_gets_a_quarter_of_the_leaders_time_and_holds_up_no_look_up() {
    let mut story = Story::start(0, network(), genesis(2, 1));
    let nuisance = deploy_nuisance(&mut story, CASH);
    // Reads that are alike would share one query.
    let endless = |user| Call { from: to_eth(address(user)), to: Some(to_eth(nuisance)), ..Call::default() };
    let reads = (0..100).map(|user| EthMethod::Call { call: endless(user).into(), at: At::Latest });
    let calls = Vec::from_iter(reads.map(|read| story.begin_eth(CASH, read)));
    let began_ms = story.now_ms();
    story.wait_ms(100);
    let nonce = story.ask_eth(CASH, EthMethod::Nonce { account: to_eth(address(0)), at: At::Latest });
    assert_eq!(nonce, Ok(Ok(EthReply::Quantity(U256::ONE))));
    assert!(story.now_ms() - began_ms < 120);

    let mut answers = BTreeMap::<_, u64>::new();
    for call in calls {
        let has_run = match story.eth_answer(call) {
            Ok(Err(EthError::Halted(words))) if words.contains("fuel") => true,
            Err(ApiError::Unavailable) => false,
            other => panic!("{other:?} answers an endless read"),
        };
        *answers.entry(has_run).or_default() += 1;
    }
    // Each counts for over 10 ms.
    assert!(
        answers[&true] <= 2 + (story.now_ms() - began_ms) / 40,
        "{answers:?} in {} ms",
        story.now_ms() - began_ms
    );
}

#[test]
fn an_ordinary_call_passes_the_endless_ones_that_came_before_it() {
    let mut story = Story::start(0, network(), genesis(2, 1));
    let nuisance = deploy_nuisance(&mut story, TICKETS);
    for user in 0..200 {
        let call = Call { from: to_eth(address(user)), to: Some(to_eth(nuisance)), ..Call::default() };
        story.begin_eth(TICKETS, EthMethod::Call { call: call.into(), at: At::Latest });
    }
    let began_ms = story.now_ms();
    assert_eq!(sold(&mut story), Ok(0));
    assert!(story.now_ms() - began_ms < 300, "{} ms", story.now_ms() - began_ms);
}

/// Each slot, whatever has not landed is sent again, with the highest nonces first.
#[test]
fn nonces_that_wait_for_refused_ones_do_not_fill_block_after_block() {
    let policy = StandardPolicy {
        block_size: BlockSize { singles: 24, ..BlockSize::default() },
        ..StandardPolicy::default()
    };
    let mut story = Story::start(0, network(), genesis(11, 1));
    story.members(CASH).into_iter().for_each(|id| story.change_policy(id, policy.clone()));
    let mut left = Vec::from_iter((0..4).rev().flat_map(|nonce| (1..=10).map(move |user| (user, nonce))));
    for _ in 0..5 {
        story.wait_until_slot_age(100);
        let calls = Vec::from_iter(left.iter().map(|&(user, nonce)| {
            story.begin_eth(CASH, raw(user, CASH, RawCall { nonce, to: Some(SHOP), input: Vec::new() }))
        }));
        let mut answers = calls.into_iter().map(|call| story.eth_answer(call));
        left.retain(|_| !matches!(answers.next(), Some(Ok(Ok(_)))));
    }
    assert_eq!(left, []);
}

#[test]
fn endless_loops_at_one_contract_leave_fuel_for_a_heavy_checkout_at_another() {
    let mut story = Story::start_with_rounds(0, network(), genesis(100, 1000), ROUND_MS);
    let endless = Step::call(TICKETS, address(99), deploy_nuisance(&mut story, TICKETS), Vec::new());
    let steps = vec![Step::transfer(FEES, address(99), SHOP, 1), endless];
    story.wait_until_slot_age(300);
    let flood = Vec::from_iter((0..100).map(|_| story.sign(&Story::user(99), 60, steps.clone())));
    story.send_all(&flood);
    let checkouts = Vec::from_iter((0..30).map(|user| {
        let seats = Step::call(TICKETS, address(user), from_eth(box_office_address(GIG)), buy_data(0, 5));
        let steps = vec![Step::transfer(CASH, address(user), SHOP, 5 * PRICE), Step { payment: 1, ..seats }];
        story.sign(&Story::user(user), 60, steps)
    }));
    let checkouts = story.send_all(&checkouts);
    story.wait_ms(2000);
    assert_eq!(story.tally(&checkouts), [("applied", 30)].into());
}

#[test]
fn a_cut_is_given_no_more_endless_loops_than_it_has_time_for() {
    let mut story = Story::start(0, network(), genesis(2, 1));
    let endless = vec![Step::call(CASH, address(1), deploy_nuisance(&mut story, CASH), Vec::new()); 2];
    // Each may burn 8,000 of its own fuel, so 6,000 may take over half a second.
    let flood = Vec::from_iter((0..7000).map(|_| story.sign(&Story::user(1), 60, endless.clone())));
    story.wait_until_slot_age(50);
    let began_ms = story.now_ms();
    let saved: usize = flood.chunks(500).map(|batch| story.send_all(batch).len()).sum();
    assert!(story.now_ms() - began_ms < 900, "the story needs them all in one slot");
    assert_eq!(saved, 6000);
}

#[test]
fn a_pending_nonce_does_not_count_a_saved_transaction_that_will_revert() {
    let mut story = Story::start(0, network(), genesis(2, 1));
    for (amount, next) in [(BALANCE + 1, 0), (1, 1)] {
        let input = Money::transferCall { to: to_eth(SHOP), value: U256::from(amount) }.abi_encode();
        story.wait_until_slot_age(100);
        let send =
            story.begin_eth(CASH, raw(1, CASH, RawCall { nonce: 0, to: Some(from_eth(MONEY)), input }));
        story.wait_ms(200);
        let asked_ms = story.now_ms();
        let nonce = story.ask_eth(CASH, EthMethod::PendingNonce(to_eth(address(1))));
        assert_eq!(nonce, Ok(Ok(EthReply::Quantity(U256::from(next)))));
        assert_eq!(story.now_ms() - asked_ms < 100, next == 1, "only a doubtful nonce waits for the cut");
        assert_eq!(story.eth_answer(send).unwrap().is_ok(), next == 1);
    }
}

#[test]
fn a_pending_nonce_counts_neither_a_tenth_nor_a_heavy_saved_transaction_that_will_revert() {
    // Code that counts down from 32,768, and then reverts.
    let heavy = vec![0x61, 0x80, 0, 0x5b, 0x60, 1, 0x90, 0x03, 0x80, 0x60, 3, 0x57, 0x5f, 0x5f, 0xfd];
    let pay = |nonce, amount: u64| {
        let input = Money::transferCall { to: to_eth(SHOP), value: U256::from(amount) }.abi_encode();
        RawCall { nonce, to: Some(from_eth(MONEY)), input }
    };
    let ten = Vec::from_iter((0..10).map(|nonce| pay(nonce, BALANCE / 9)));
    for (calls, next) in [(ten, 9), (vec![RawCall { nonce: 0, to: None, input: heavy }], 0)] {
        let genesis = Genesis { merchants: vec![SHOP, address(1)], ..genesis(2, 1) };
        let mut story = Story::start(0, network(), genesis);
        story.wait_until_slot_age(100);
        calls.into_iter().for_each(|call| _ = story.begin_eth(CASH, raw(1, CASH, call)));
        story.wait_ms(200);
        let nonce = story.ask_eth(CASH, EthMethod::PendingNonce(to_eth(address(1))));
        assert_eq!(nonce, Ok(Ok(EthReply::Quantity(U256::from(next)))));
    }
}

#[test]
fn long_calls_of_a_key_with_no_ether_take_no_room_from_those_that_are_paid_for() {
    let mut story = Story::start_with_rounds(0, network(), genesis(2, 1), ROUND_MS);
    story.wait_until_slot_age(100);
    let mut call = |user, bytes| {
        let step = Step::call(CASH, address(user), SHOP, vec![0; bytes]);
        let signed = story.sign(&Story::user(user), 30, vec![step]);
        story.send(&signed).is_ok()
    };
    let unfunded = [50_000, 50_000, 50_000, 20_000, 20_000, 20_000, 20_000, 20_000, 20_000, 24_000];
    assert!(!Vec::from_iter(unfunded.map(|bytes| call(99, bytes)))[9], "the stranger has had its share");
    assert_eq!([1; 4].map(|user| call(user, 50_000)), [true, true, true, false]);
}

/// Known issue 874. Journal: journal/bugs/874-unfunded-calls-keep-large-transactions-out.md.
#[test]
#[should_panic(expected = "Overloaded")]
fn long_calls_that_fail_take_no_room_from_others_though_their_key_has_ether() {
    let mut story = Story::start_with_rounds(0, network(), genesis(2, 1), ROUND_MS);
    story.wait_until_slot_age(100);
    for (user, to) in [(0, from_eth(MONEY)); 3].into_iter().chain([(1, SHOP)]) {
        let step = Step::call(CASH, address(user), to, vec![0; 50_000]);
        let signed = story.sign(&Story::user(user), 30, vec![step]);
        assert_eq!(story.send(&signed).err().filter(|_| user == 1), None);
    }
}

fn pay_shop(amount: u64) -> EthMethod {
    let input = Money::transferCall { to: to_eth(SHOP), value: U256::from(amount) }.abi_encode();
    raw(1, CASH, RawCall { nonce: 0, to: Some(from_eth(MONEY)), input })
}

#[test]
fn a_transaction_whose_nonce_is_used_waits_for_no_cut_at_any_gateway() {
    for round_ms in [0, ROUND_MS] {
        let mut story = Story::start_with_rounds(0, network(), genesis(2, 1), round_ms);
        let hash = story.ask_eth(CASH, pay_shop(1));
        assert!(matches!(hash, Ok(Ok(_))), "{hash:?}");
        story.wait_until_slot_age(200);
        let (asked_ms, calls) =
            (story.now_ms(), [1, 2].map(|it| story.begin_eth_on(1, it, CASH, pay_shop(it))));
        let [repeat, other] = calls.map(|call| story.eth_answer(call));
        let message = "nonce too low: next nonce 1, tx nonce 0".into();
        assert_eq!(repeat, hash);
        assert_eq!(other, Ok(Err(EthError::Failed { reason: sb_protocol::Reason::AlreadyExists, message })));
        assert!(story.now_ms() - asked_ms < 250, "they took {} ms", story.now_ms() - asked_ms);
        story.wait_ms(2000);
        assert_eq!(story.balance(CASH, SHOP), Ok(1));
    }
}

/// The cut comes before, between or after the second call's saving and the questions about it.
#[test]
fn of_two_equal_payments_before_one_cut_exactly_one_gets_the_hash() {
    for (round_ms, age_ms) in
        [0, ROUND_MS].into_iter().flat_map(|it| (880..995).step_by(16).map(move |age| (it, age)))
    {
        let mut story = Story::start_with_rounds(0, network(), genesis(2, 1), round_ms);
        story.wait_until_slot_age(800);
        let first = story.begin_eth(CASH, pay_shop(1));
        story.wait_until_slot_age(age_ms);
        let second = story.begin_eth_on(1, 1, CASH, pay_shop(1));
        let Ok(Ok(EthReply::Word(hash))) = story.eth_answer(first) else { panic!("the first has failed") };
        assert_eq!(story.eth_answer(second), Ok(Err(EthError::LandedByAnother(hash))), "at {age_ms} ms");
    }
}

/// Known issue 89. Two processes of one shop have taken the same nonce, and each means to pay.
#[test]
#[should_panic(expected = "2 payments are confirmed, and 1 arrived")]
fn each_of_two_equal_payments_that_is_confirmed_arrives() {
    let mut story = Story::start(0, network(), genesis(2, 1));
    let answers = [0, 1].map(|gateway| {
        let call = story.begin_eth_on(gateway, 1, CASH, pay_shop(1));
        story.wait_ms(2000);
        story.eth_answer(call)
    });
    let confirmed = answers.iter().filter(|it| matches!(it, Ok(Ok(_)))).count() as u64;
    let arrived = story.balance(CASH, SHOP).unwrap();
    assert!(confirmed == arrived, "{confirmed} payments are confirmed, and {arrived} arrived");
}

/// Known issue 98. Journal: journal/bugs/nonce-gap-told-as-held.md.
#[test]
#[should_panic(expected = "nonce too high: next nonce 0, tx nonce 1")]
fn a_pending_nonce_can_be_used_though_a_later_bundle_makes_the_saved_transaction_revert() {
    let mut story = Story::start_with_rounds(0, network(), genesis(2, 1), ROUND_MS);
    let pay = |nonce, amount: u64| {
        let input = Money::transferCall { to: to_eth(SHOP), value: U256::from(amount) }.abi_encode();
        raw(1, CASH, RawCall { nonce, to: Some(from_eth(MONEY)), input })
    };
    story.wait_until_slot_age(20);
    story.begin_eth(CASH, pay(0, BALANCE));
    story.wait_ms(150);
    let nonce = story.ask_eth(CASH, EthMethod::PendingNonce(to_eth(address(1))));
    let Ok(Ok(EthReply::Quantity(nonce))) = nonce else { panic!("{nonce:?} is no nonce") };
    send_checkouts(&mut story, 1..2, CASH);
    story.ask_eth(CASH, pay(nonce.to(), 1)).unwrap().unwrap();
}

#[test]
fn no_call_runs_at_the_time_of_the_crash_before_a_ledgers_first_cut() {
    // Code that returns `TIMESTAMP`.
    let call = Call { input: [0x42, 0x60, 0, 0x52, 0x60, 32, 0x60, 0, 0xf3].into(), ..Call::default() };
    let read_time = |story: &mut Story| {
        let answer = story.ask_eth(CASH, EthMethod::Call { call: call.clone().into(), at: At::Latest });
        let Ok(Ok(EthReply::Data(word))) = answer else { return None };
        Some(U256::from_be_slice(&word).to::<u64>())
    };
    let mut story = Story::start(0, network(), genesis(2, 1));
    story.wait_ms(3000);
    story.wait_until_slot_age(100);
    let crash_s = read_time(&mut story).expect("a call reads the time");
    switch_off(&mut story, &[CASH]);
    story.wait_ms(40_000);
    boot(&mut story, &[CASH]);
    let first_s = (0..1000).find_map(|_| {
        story.wait_ms(10);
        read_time(&mut story)
    });
    assert_ne!(first_s.expect("the ledger returns"), crash_s, "a call runs at the time of the crash");
    assert!(first_s >= Some(crash_s + 40), "a call runs at a time within the outage");
}

/// Known issue 44. Journal: journal/bugs/raw-sends.md.
#[test]
#[should_panic(expected = "Overloaded")]
fn a_ledger_that_wakes_takes_all_that_it_has_missed() {
    let block_size = BlockSize { singles: 24, ..BlockSize::default() };
    let policy = StandardPolicy { block_size, ..StandardPolicy::default() };
    let mut story = Story::start_with_policy(0, network(), genesis(60, 1), (CASH, policy));
    story.members(CASH).into_iter().for_each(|id| story.freeze(id, true));
    story.wait_ms(3000);
    let send = |user| raw(user, CASH, RawCall { nonce: 0, to: Some(SHOP), input: Vec::new() });
    (0..60).for_each(|user| assert!(story.ask_eth(CASH, send(user)) == Err(ApiError::Unavailable)));
    story.members(CASH).into_iter().for_each(|id| story.freeze(id, false));
    story.wait_ms(500);
    for call in Vec::from_iter((0..60).map(|user| story.begin_eth(CASH, send(user)))) {
        story.eth_answer(call).unwrap().unwrap();
    }
}

#[test]
fn recent_state_is_read_though_no_follower_that_runs_still_has_it() {
    for is_other_down in [true, false] {
        let mut story = Story::found_with_tiny_files(0, network(), genesis(2, 1));
        story.wait_ms(5000);
        let leader = story.leader(CASH);
        let followers = Vec::from_iter(story.members(CASH).into_iter().filter(|&id| id != leader));
        let Ok(Ok(EthReply::Quantity(early))) = story.ask_eth(CASH, EthMethod::BlockNumber) else { panic!() };
        for nonce in 0..20 {
            let call = RawCall { nonce, to: Some(SHOP), input: vec![0; 1000] };
            story.ask_eth(CASH, raw(0, CASH, call)).unwrap().unwrap();
        }
        for &id in &followers {
            story.kill(id);
            if !(is_other_down && id == followers[1]) {
                story.boot(id);
                story.wait_ms(3000);
            }
        }
        let nonce = EthMethod::Nonce { account: to_eth(address(0)), at: At::Number(early.to()) };
        assert_eq!(story.ask_eth(CASH, nonce), Ok(Ok(EthReply::Quantity(U256::ZERO))));
        assert_eq!(
            (story.leader(CASH), story.troubles(leader).iter().any(|it| it.contains("memory"))),
            (leader, false)
        );
    }
}

/// Rule 17. `FEES` is down, so the builder group cannot tell `CASH` that nothing was rolled back.
#[test]
fn an_evm_ledger_that_may_have_been_rolled_back_denies_no_transaction() {
    let mut story = Story::start(0, network(), genesis(2, 1));
    story.wait_ms(2000);
    let call = |input| raw(0, CASH, RawCall { nonce: 0, to: Some(SHOP), input: vec![input] });
    let send = |story: &mut Story, call| match story.ask_eth(CASH, call) {
        Ok(Ok(EthReply::Word(hash))) => hash,
        other => panic!("{other:?} answers a transaction"),
    };
    let has = |story: &mut Story, hash| {
        [EthMethod::Receipt(hash), EthMethod::Transaction(hash)]
            .map(|read| story.ask_eth(CASH, read).map(|reply| !matches!(reply.unwrap(), EthReply::Null)))
    };
    let groups = [CASH, TICKETS, BUILDER, ARCHIVES, GATEWAYS];
    let backups = back_up(&story, &groups);
    let forgotten = send(&mut story, call(1));
    assert_eq!(has(&mut story, forgotten), [Ok(true), Ok(true)]);
    kill(&mut story, &[FEES]);
    switch_off(&mut story, &groups);
    put_back(&mut story, &backups);
    boot(&mut story, &groups);
    story.wait_ms(5000);

    let later = send(&mut story, call(2));
    assert_eq!(has(&mut story, later), [Ok(true), Ok(true)]);
    assert_eq!(has(&mut story, forgotten), [Err(ApiError::Unavailable), Err(ApiError::Unavailable)]);
    assert!(matches!(story.ask_eth(CASH, call(1)), Ok(Err(_))), "a single that fails still hears why");
    vouch_for(&mut story, BUILDER);
    story.wait_ms(3000);
    assert_eq!(has(&mut story, Default::default()), [Ok(false), Ok(false)]);
}

/// Each bundle spends all that the one before it brings, and is saved after that one.
#[test]
fn a_chain_of_saved_bundles_lands_on_an_evm_ledger() {
    let mut story = Story::start_with_rounds(0, network(), genesis(8, 1), ROUND_MS);
    story.wait_ms(2000);
    story.wait_until_slot_age(200);
    let links = (0..6).map(|user| {
        let pass_on = Step::transfer(CASH, address(user), address(user + 1), (user + 1) * BALANCE);
        story.sign(&Story::user(user), 60, vec![pass_on, Step::transfer(FEES, address(user), SHOP, 1)])
    });
    let chain = Vec::from_iter(links);
    let ids = story.send_all(&chain);
    story.wait_ms(5000);
    assert_eq!(story.tally(&ids), [("applied", 6)].into());
}

/// The last bundle can come before its lender in the check after the cut, and a verdict lends nothing.
#[test]
fn a_chain_that_begins_with_a_single_lands_on_an_evm_ledger() {
    crate::chance::tell_each((100..1000).step_by(135), |age_ms| {
        let mut story = Story::start_with_rounds(age_ms, network(), genesis(8, 1), ROUND_MS);
        story.wait_until_slot_age(age_ms);
        let ids = [0, 1, 2].map(|user| {
            let pass_on = Step::transfer(CASH, address(user), address(user + 1), (user + 1) * BALANCE);
            let fee = (user > 0).then(|| Step::transfer(FEES, address(user), SHOP, 1));
            let hop = story.sign(&Story::user(user), 60, [pass_on].into_iter().chain(fee).collect());
            story.send(&hop).unwrap()
        });
        story.wait_ms(2000);
        assert_eq!(story.tally(&ids), [("applied", 3)].into());
    });
}

/// With slow disks each round is open for longer than a beat, so the shop's balance always has an open part.
#[test]
fn a_word_that_every_round_changes_can_be_read() {
    let (mut story, mut auditor) =
        (Story::start(0, network(), genesis(300, 300)), sb_sim::Auditor::default());
    story.members(FEES).into_iter().for_each(|id| story.slow_disk(id, 50));
    let (mut ids, mut reads) = (Vec::new(), Vec::new());
    for user in 0..300 {
        let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, address(user), SHOP, PRICE));
        let sale = story.sign(&Story::user(user), 60, steps.into());
        ids.push(auditor.post(&mut story, sale));
        if user >= 50 && user % 5 == 0 {
            reads.push((user, auditor.begin_read(&mut story, CASH, SHOP)));
        }
        story.wait_ms(10);
    }
    story.wait_ms(1000);
    for (sent, read) in reads {
        let paid = auditor.finish_read(&mut story, read).expect("it is not in doubt").value / PRICE;
        assert!(paid.abs_diff(sent) < 60, "a read that came after {sent} sales has waited for {paid}");
    }
    assert!(story.times_reached(Point::ReadByTally) > 0);
    assert_eq!(story.tally(&ids), [("applied", 300)].into());
    assert_eq!(auditor.check(&mut story), []);
}
