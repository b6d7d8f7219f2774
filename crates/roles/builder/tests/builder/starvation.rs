//! Bundles that cannot land never keep out those that can, however many they are.

use std::collections::{BTreeMap, BTreeSet};

use sb_group::Holding;
use sb_protocol::{Address, Bundle, BundleId, Decision, Refusal, Salt, Step, Wallet, action};

use crate::stage::{LEDGERS, Stage};

#[test]
fn a_slow_ledgers_bundles_do_not_fill_anothers_cap_for_good() {
    let ([hub, slow, other], mut stage) = (LEDGERS, Stage::start());
    // One miss of a small link brings the hub's cap down to the least.
    (stage.ledger(hub).cut_ms, stage.ledger(slow).cut_ms) = (450, 450);
    stage.save([hub, slow]).unwrap();
    stage.wait_ms(1000);
    stage.ledger(hub).cut_ms = 0;

    assert!(stage.save_many([hub, slow], 1024).iter().all(Result::is_ok));
    let id = stage.save([hub, other]).unwrap();
    assert!(stage.waits_ms(id) < 3000);
}

/// How long a bundle waits behind more held ones than its ledger's cap.
fn wait_behind_held_bundles_ms(mut stage: Stage) -> u64 {
    let [a, b, held] = LEDGERS;
    // Links that are decided late bring the ledgers' caps down to the least.
    for _ in 0..8 {
        stage.save([a, b]).unwrap();
        stage.wait_until(0);
        stage.freeze_ms(900);
        stage.wait_until(500);
    }
    stage.ledger(held).is_held = true;
    assert!(stage.save_many([a, held], 8192).iter().all(Result::is_ok));
    let id = stage.save([a, b]).unwrap();
    stage.waits_ms(id)
}

#[test]
fn held_bundles_do_not_fill_the_draft_for_good() {
    let waited_ms = wait_behind_held_bundles_ms(Stage::start_without_rounds());
    assert!((1000..4000).contains(&waited_ms), "it is kept out at first, and then lands: {waited_ms} ms");
}

#[test]
fn held_bundles_keep_no_other_out_of_its_slots_rounds() {
    let waited_ms = wait_behind_held_bundles_ms(Stage::start_with_rounds());
    assert!(waited_ms < 600, "{waited_ms} ms");
}

#[test]
fn a_ledger_takes_bundles_again_once_its_backlog_waits_for_another() {
    let ([down, slow, other], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(slow).ahead_ms = 1900;
    assert!(stage.save_many([down, slow], 48_000).iter().all(Result::is_ok));
    stage.wait_ms(4000);
    assert!(stage.save([slow, other]).is_err(), "so many are left over that it takes no more");

    // They are left over once more, and from then on every draft is empty.
    stage.wait_until(600);
    stage.ledger(down).is_up = false;
    stage.wait_ms(3000);
    stage.ledger(slow).ahead_ms = 0;
    let id = stage.save([slow, other]).unwrap();
    assert!(stage.waits_ms(id) < 1000);
}

/// Bundles that cost nothing and cannot fail. Each gives one cell another value, so one lands in a slot.
fn rivals(stage: &mut Stage, sender: u64, count: usize) -> Vec<BundleId> {
    let [a, b, _] = LEDGERS;
    let bundles = stage.sign(&Wallet::derive(0, "rival", sender), count, |owner, amount| {
        let programme = Step::new(a, action::RUN_PROGRAMME, owner);
        [
            Step { amount, price: 1, accepts: vec![a], ..programme },
            Step::transfer(b, owner, Address([7; 20]), 1),
        ]
    });
    stage.save_signed(&bundles).into_iter().flatten().collect()
}

#[test]
fn bundles_that_wait_for_each_other_do_not_close_their_ledger_to_the_rest() {
    let ([a, _, c], mut stage) = (LEDGERS, Stage::start());
    let ids = rivals(&mut stage, 0, 5_000);
    assert_eq!(ids.len(), 5_000);
    for _ in 0..8 {
        stage.wait_ms(1000);
        let id = stage.save([a, c]).unwrap();
        assert!(stage.waits_ms(id) < 1200);
    }
    assert!(stage.pending() > 4_000, "the test needs a backlog");
    let ended = Vec::from_iter(ids.into_iter().filter(|&id| !stage.is_pending(id)));
    stage.wait_ms(100);
    let decided = stage.ledger(a).certificates.iter().flat_map(|it| it.ids(Decision::Committed));
    let landed = BTreeSet::from_iter(decided.copied());
    assert!(ended.iter().all(|id| landed.contains(id)), "some have failed");
}

#[test]
fn a_flood_of_them_fails_from_the_ends_of_its_longest_lines_and_keeps_nobody_out() {
    let ([a, _, c], mut stage) = (LEDGERS, Stage::start());
    let short_line = rivals(&mut stage, 100, 8);
    for wave in 0..3 {
        (0..10).for_each(|sender| drop(rivals(&mut stage, 10 * wave + sender, 4_500)));
        let id = stage.save([a, c]).unwrap();
        assert!(stage.waits_ms(id) < 1200);
        stage.wait_until(500);
    }
    stage.wait_ms(1000);
    assert!((30_000..33_000).contains(&stage.pending()), "{} are pending", stage.pending());
    let last = short_line[7];
    assert!(stage.is_pending(last) || stage.has_commit_proof(last), "the last of a short line has failed");
}

/// Known issue 25. Journal: journal/bugs/issue-25-held-by-a-void-part.md.
#[test]
#[should_panic(expected = "saved rivals have failed")]
fn every_rival_that_was_saved_waits_for_its_turn() {
    let mut stage = Stage::start();
    let saved: usize = (0..10).map(|sender| rivals(&mut stage, sender, 4_500).len()).sum();
    stage.wait_ms(3000);
    // Only one of each sender's lands in a slot.
    assert!(saved - stage.pending() <= 100, "saved rivals have failed");
}

#[test]
fn a_flood_of_them_is_cut_down_beside_another_bundle_that_is_void_in_every_link() {
    let ([a, _, late], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(late).vote_ms = 5000;
    let void = stage.save([a, late]).unwrap();
    (0..10).for_each(|sender| drop(rivals(&mut stage, sender, 4_500)));
    stage.wait_ms(5000);
    assert!(stage.is_pending(void));
    assert!((30_000..33_000).contains(&stage.pending()), "{} are pending", stage.pending());
}

#[test]
fn a_flood_of_them_whose_other_ledger_misses_every_link_is_refused_and_keeps_nobody_out() {
    let ([a, late, c], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(late).vote_ms = 5000;
    let mut taken = Vec::new();
    for (wave, senders) in (0..).zip([10, 1, 1, 1, 1, 1, 1, 1]) {
        taken.push((0..senders).map(|sender| rivals(&mut stage, 10 * wave + sender, 4_500).len()).sum());
        let id = stage.save([a, c]).unwrap();
        assert!(stage.waits_ms(id) < 1200);
        stage.wait_until(500);
    }
    assert_eq!(taken[5..], [0; 3], "{taken:?}");
    assert_eq!(stage.pending(), taken.iter().sum::<usize>(), "some have failed");
}

#[test]
fn a_ledger_that_says_all_is_held_cannot_make_bundles_fail_that_wait_on_another() {
    let ([_, b, liar], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(liar).is_held = true;
    let steps = |payer, _| [b, liar].map(|ledger| Step::transfer(ledger, payer, Address([7; 20]), 1));
    let short_lines: Vec<_> =
        (0..700).flat_map(|it| stage.sign(&Wallet::derive(0, "many", it), 50, steps)).collect();
    let long_line = rivals(&mut stage, 0, 100);
    stage.save_signed(&short_lines);
    stage.wait_ms(3000);
    assert!(stage.pending() < 35_000, "some have failed");
    assert!(stage.is_pending(long_line[99]));
}

#[test]
fn heavy_bundles_get_a_small_share_of_a_link_and_leave_the_rest_to_ordinary_ones() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    let heavy = |owner, amount| {
        let programme =
            Step { amount, price: 1, accepts: vec![a; 8], ..Step::new(a, action::RUN_PROGRAMME, owner) };
        [programme.clone(), Step { ledger: b, ..programme }]
    };
    let taken = stage.save_steps(15_000, heavy).iter().flatten().count();
    assert!((10_000..12_000).contains(&taken), "{taken} were taken");
    let id = stage.save([a, b]).unwrap();
    assert!(stage.waits_ms(id) < 1200);
    let taken = stage.save_steps(15_000, heavy).iter().flatten().count();
    assert!((4_700..7_000).contains(&taken), "{taken} were taken in the next slot");
}

#[test]
fn a_ledger_whose_time_is_ahead_does_not_fill_the_line() {
    let ([a, b, ahead], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(ahead).ahead_ms = 1600;
    stage.wait_ms(2000);
    assert!(stage.save_many([a, ahead], 10_000).iter().all(Result::is_ok));
    stage.wait_ms(4000);
    assert!(stage.save([a, ahead]).is_err(), "its backlog has a bound of its own");
    let id = stage.save([a, b]).unwrap();
    assert!(stage.waits_ms(id) < 1200);
}

#[test]
fn bundles_that_fail_at_a_ledgers_cap_do_not_close_it_to_the_rest() {
    let ([full, b, _], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(full).is_full = true;
    for _ in 0..5 {
        stage.wait_until(500);
        assert_eq!(stage.pending(), 0);
        assert!(stage.save_many([full, b], 4_200).iter().all(Result::is_ok));
        stage.wait_until(0);
    }
}

#[test]
fn heavy_bundles_that_a_ledger_leaves_over_close_it_only_to_heavy_ones() {
    let ([a, b, slow], mut stage) = (LEDGERS, Stage::start());
    let heavy = |owner, amount| {
        let programme = |ledger| Step::new(ledger, action::RUN_PROGRAMME, owner);
        [a, slow].map(|ledger| Step { amount, price: 1, accepts: vec![a; 8], ..programme(ledger) })
    };
    stage.ledger(slow).ahead_ms = 1600;
    stage.wait_ms(2000);
    assert!(stage.save_steps(2_000, heavy).iter().all(Result::is_ok));
    stage.wait_ms(4000);
    assert!(stage.save_steps(1, heavy)[0].is_err());
    assert!(stage.save([b, slow]).is_ok());
}

#[test]
fn a_backlog_of_heavy_bundles_does_not_fill_a_small_cap_for_ordinary_ones() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    // One miss of a small link brings the cap down to the least.
    stage.ledger(a).cut_ms = 450;
    stage.save([a, b]).unwrap();
    stage.wait_ms(1000);
    stage.ledger(a).cut_ms = 0;
    let heavy = stage.save_steps(2_000, |owner, amount| {
        let programme = |ledger| Step::new(ledger, action::RUN_PROGRAMME, owner);
        [a, b].map(|ledger| Step { amount, price: 1, accepts: vec![a; 8], ..programme(ledger) })
    });
    assert!(heavy.iter().all(Result::is_ok));
    let id = stage.save([a, b]).unwrap();
    assert!(stage.waits_ms(id) < 1200);
}

/// Four steps are ordinary with one signer. A second signer's signature makes them heavy.
#[test]
fn beside_heavy_bundles_for_a_ledger_that_was_paused_no_ordinary_one_is_refused() {
    let ([a, paused, _], mut stage) = (LEDGERS, Stage::start());
    let [user, friend] = ["user", "friend"].map(|name| Wallet::derive(0, name, 0));
    let mut last_refusals = BTreeMap::new();
    for tenth in 0..100 {
        stage.ledger(paused).cut_ms = if (10..50).contains(&tenth) { 5000 } else { 0 };
        let programme = |owner, amount| Step {
            amount,
            price: 1,
            accepts: vec![a; 8],
            ..Step::new(paused, action::RUN_PROGRAMME, owner)
        };
        let pay = |ledger, payer: &Wallet| Step::transfer(ledger, payer.address(), Address([7; 20]), 1);
        let owner = Wallet::derive(0, "heavy", tenth);
        let mut heavy = stage.sign(&owner, 1, |_, _| [pay(a, &owner), pay(paused, &owner)]).remove(0).bundle;
        let mut light = heavy.clone();
        heavy.steps.extend(vec![programme(owner.address(), 1); 14]);
        let salted = |number: u64| owner.sign(Bundle { salt: Salt(number.to_be_bytes()), ..heavy.clone() });
        stage.save_signed(&(0..40).map(salted).collect::<Vec<_>>());

        for last_payer in [&user, &friend] {
            light.steps = vec![pay(a, &user), pay(paused, &user), pay(paused, &user), pay(a, last_payer)];
            let mut signed = user.sign(light.clone());
            if last_payer.address() != user.address() {
                signed.signatures.extend(friend.sign(light.clone()).signatures);
            }
            match stage.save_signed(&[signed]).remove(0) {
                Err(Refusal::Overloaded { .. }) => drop(last_refusals.insert(light.weight(), tenth)),
                verdict => drop(verdict.unwrap()),
            }
        }
        stage.wait_until((tenth + 6) % 10 * 100);
    }
    assert_eq!(last_refusals.get(&4), None);
    assert!(
        (50..90).contains(&last_refusals[&5]),
        "the heavy ones fill its queue until some slots after it is back"
    );
}

#[test]
fn a_busy_senders_bundles_are_taken_in_at_the_pace_of_links_and_a_light_ones_at_once() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    let mut saving_ms = |sender, count| {
        stage.sender = Some(Holding { flow: sender, party: sender });
        let from_ms = stage.uptime_ms();
        assert!(stage.save_many([a, b], count).iter().all(Result::is_ok));
        stage.uptime_ms() - from_ms
    };
    // That is a quarter of a link, which goes at once, and over a quarter more.
    assert!((200..400).contains(&saving_ms(100_000, 36_000)));
    assert!(saving_ms(0, 2_000) < 50);
}

#[test]
fn a_light_senders_bundle_goes_past_a_burst_that_fills_several_links() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_without_rounds());
    // One miss of a small link brings the cap down to the least.
    stage.ledger(a).cut_ms = 450;
    stage.save([a, b]).unwrap();
    stage.wait_ms(1000);
    stage.ledger(a).cut_ms = 0;
    assert!(stage.save_many([a, b], 30_000).iter().all(Result::is_ok));
    let busy = stage.save([a, b]).unwrap();
    stage.sender = Some(Holding::default());
    let light = stage.save([a, b]).unwrap();
    assert!(stage.waits_ms(light) < 1200 && stage.is_pending(busy));
}
