//! Links that are made of rounds: when rounds begin, whom they wait for, and how a link ends.

use sb_execution::{Range, View};
use sb_group::{Request, Response, Trouble};
use sb_protocol::{Address, BundleId, Decision, Name, Step, Wallet, split_round_number};

use crate::stage::{LEDGERS, Stage};

/// The numbers of the rounds that `ledger` has answered.
fn rounds_of(stage: &mut Stage, ledger: Name) -> Vec<u64> {
    let number = |(_, request): &(u64, Request)| match request {
        Request::Round { number, .. } => Some(*number),
        _ => None,
    };
    stage.ledger(ledger).asked.iter().filter_map(number).collect()
}

/// The longest wait of bundles on these `ledgers` that are sent one after the other, for about this long.
fn longest_wait_ms(stage: &mut Stage, ledgers: [Name; 2], duration_ms: u64) -> u64 {
    let (until_ms, mut longest_ms) = (stage.uptime_ms() + duration_ms, 0);
    while stage.uptime_ms() < until_ms {
        let id = stage.save(ledgers).unwrap();
        longest_ms = longest_ms.max(stage.waits_ms(id));
    }
    longest_ms
}

/// Has `ledger` show that nobody has money.
fn empty_all_wallets(stage: &mut Stage, ledger: Name) {
    stage.ledger(ledger).lie = Box::new(|_, response| {
        if let Response::Base { views, .. } | Response::Seen { views, .. } = response {
            let counters = views.iter_mut().filter(|it| matches!(it, View::Counter(_)));
            counters.for_each(|it| *it = View::Counter(Range { low: 0, high: 0 }));
        }
    });
}

#[test]
fn a_lone_bundle_begins_its_round_at_once_and_no_other_ledger_hears_of_it() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start_with_rounds());
    for offset_ms in [45, 330, 925] {
        stage.wait_until(offset_ms);
        let id = stage.save([a, b]).unwrap();
        assert!(stage.waits_ms(id) <= 15, "it was sent {offset_ms} ms into the slot");
    }
    stage.wait_ms(2000);
    assert!(stage.ledger(c).asked.is_empty() && stage.ledger(c).ends.is_empty());
}

#[test]
fn a_steady_load_gets_one_round_in_each_beat_and_one_link_in_each_slot() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_rounds());
    stage.wait_until(0);
    assert!(longest_wait_ms(&mut stage, [a, b], 2000) <= 40);
    let links =
        Vec::from_iter(rounds_of(&mut stage, a).into_iter().map(|it| split_round_number(it).unwrap().0));
    assert_eq!([1, 2].map(|link| links.iter().filter(|&&it| it == link).count()), [25, 25]);
    assert_eq!(stage.ledger(a).ends.len(), 2);
}

#[test]
fn the_end_lists_each_id_once_and_receipts_rest_on_it() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start_with_rounds());
    stage.wait_until(100);
    // Its first place is void, since one ledger has lost it.
    stage.ledger(b).commit_ms = 20;
    let retried = stage.save([a, b]).unwrap();
    stage.wait_ms(10);
    stage.ledger(b).staged.remove(&retried).expect("the test needs a staged bundle");
    assert!(stage.waits_ms(retried) < 150);
    stage.ledger(c).is_full = true;
    let vetoed = stage.save([a, c]).unwrap();
    stage.waits_ms(vetoed);
    let plain = stage.save([a, b]).unwrap();
    stage.waits_ms(plain);
    assert!(matches!(stage.ask(Request::CommitProof(plain)), Some(Response::Later { .. })));

    stage.wait_until(20);
    let network = stage.network.clone();
    let [(end, rounds)] = &stage.ledger(a).ends[..] else { panic!("one link has ended") };
    let decisions = [(retried, Decision::Committed), (plain, Decision::Committed), (vetoed, Decision::Void)];
    assert_eq!((&end.parts[..], end.link.number), (&decisions[..], 1));
    assert!(end.verify(&network).is_some());
    // The ledger's last vote said that it had settled the earlier rounds.
    let [last] = &rounds[..] else { panic!("it may lack only the last decision") };
    assert!(
        last.parts == [(plain, Decision::Committed)]
            && last.has_vote(b, 0)
            && last.verify(&network).is_some()
    );
    assert!(stage.has_commit_proof(retried) && !stage.has_commit_proof(vetoed));
}

#[test]
fn a_ledger_that_freezes_holds_up_the_others_for_one_round() {
    for freezes_before_vote in [false, true] {
        let ([a, b, c], mut stage) = (LEDGERS, Stage::start_with_rounds());
        longest_wait_ms(&mut stage, [b, c], 200);
        stage.ledger(a).commit_ms = 10_000;
        let stranded = stage.save([a, b]).unwrap();
        stage.wait_ms(if freezes_before_vote { 50 } else { 0 });
        stage.ledger(a).is_up = false;
        assert!(longest_wait_ms(&mut stage, [b, c], 200) <= 170);
        assert!(longest_wait_ms(&mut stage, [b, c], 3000) <= 40);
        stage.ledger(a).commit_ms = 0;
        stage.ledger(a).elect();
        assert!(stage.waits_ms(stranded) < 150);
    }
}

#[test]
fn a_down_ledgers_backlog_is_not_read_again_on_its_other_ledgers() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start_with_rounds());
    stage.ledger(a).is_up = false;
    stage.wait_ms(500);
    let backlog: Vec<BundleId> = stage.save_many([a, b], 500).into_iter().flatten().collect();
    stage.wait_ms(3000);
    assert!(stage.ledger(b).asked.is_empty());
    assert!(longest_wait_ms(&mut stage, [b, c], 200) <= 40);
    stage.ledger(a).elect();
    assert!(stage.waits_ms(backlog[499]) < 150);
    assert_eq!(stage.pending(), 0);
}

#[test]
fn slow_commits_on_all_ledgers_make_rounds_longer_and_lose_none() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start_with_rounds());
    LEDGERS.into_iter().for_each(|it| stage.ledger(it).commit_ms = 400);
    let mut ids = Vec::new();
    for ledgers in [[a, b], [b, c], [a, c]].repeat(20) {
        ids.push(stage.save(ledgers).unwrap());
        stage.wait_ms(50);
    }
    assert!(stage.waits_ms(ids[59]) < 900);
    let mut decisions = LEDGERS.into_iter().flat_map(|it| stage.ledger(it).certificates.clone());
    assert!(decisions.all(|it| it.ids(Decision::Void).next().is_none()));
}

#[test]
fn a_round_may_read_twice_while_a_second_group_is_announced() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_an_announcement());
    let mut ids = Vec::new();
    // Slow commits and reads make a second read worth while. Once the money is held, its bundles depend.
    for is_held in [false, true, false] {
        stage.ledger(a).is_held = is_held;
        for _ in 0..20 {
            let pay = |payer, number: u64| {
                [a, b].map(|ledger| Step::transfer(ledger, payer, Address([number as u8 | 1; 20]), 1))
            };
            let bundles = stage.sign(&Wallet::derive(0, "user", 0), 1, pay);
            ids.push(stage.send(&bundles[0]));
            stage.wait_busily_ms(70, 70);
        }
    }
    stage.wait_ms(3000);
    assert!(ids.into_iter().all(|id| !stage.is_pending(id) && stage.has_commit_proof(id)));
}

#[test]
fn a_round_that_has_outlasted_its_beat_is_settled_after_the_next_is_offered() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_rounds());
    stage.ledger(b).commit_ms = 60;
    stage.wait_until(400);
    stage.save([a, b]).unwrap();
    stage.wait_ms(20);
    let next = stage.save([a, b]).unwrap();
    stage.waits_ms(next);
    // It lists them as it answers them.
    stage.ledger(b).asked.sort_by_key(|&(came_ms, _)| came_ms);
    let kinds = stage.ledger(b).asked.iter().map(|(_, request)| match request {
        Request::Read { .. } => "read",
        Request::Round { .. } => "offer",
        _ => "decision",
    });
    assert_eq!(Vec::from_iter(kinds), ["read", "offer", "read", "offer", "decision"]);
}

#[test]
fn a_ledger_that_is_always_slower_than_the_others_gets_one_round_in_a_slot() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start_with_rounds());
    stage.ledger(a).commit_ms = 250;
    let mut waits_ms = Vec::new();
    let mut own = Vec::new();
    while stage.uptime_ms() < 9000 {
        own.push(stage.save([a, b]).unwrap());
        let id = stage.save([b, c]).unwrap();
        waits_ms.push(stage.waits_ms(id));
    }
    assert!(stage.waits_ms(*own.last().unwrap()) < 1300 && stage.pending() == 0);
    let held_up = waits_ms.iter().filter(|&&it| it > 45).count();
    assert!(held_up <= 8 && waits_ms.iter().all(|&it| it < 300), "{waits_ms:?}");
}

#[test]
fn a_ledger_whose_cut_is_late_holds_up_the_others_only_briefly() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start_with_rounds());
    stage.ledger(a).cut_ms = 300;
    let mut own = Vec::new();
    while stage.uptime_ms() < 7500 {
        own.push(stage.save([a, b]).unwrap());
        let id = stage.save([b, c]).unwrap();
        assert!(stage.waits_ms(id) <= 80);
    }
    assert!(stage.waits_ms(*own.last().unwrap()) <= 40 && stage.pending() == 0);
}

#[test]
fn a_new_leader_offers_the_open_round_again_and_goes_on_with_its_link() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_rounds());
    stage.wait_until(100);
    let first = stage.save([a, b]).unwrap();
    stage.waits_ms(first);
    stage.ledger(b).commit_ms = 100;
    let open = stage.save([a, b]).unwrap();
    stage.wait_ms(60);
    stage.ledger(b).commit_ms = 0;
    stage.ledger(b).elect();
    stage.replace_builder();
    assert!(stage.is_pending(open) && stage.waits_ms(open) < 100);
    let later = stage.save([a, b]).unwrap();
    assert!(stage.waits_ms(later) <= 40);
    stage.wait_until(20);
    let [(end, _)] = &stage.ledger(b).ends[..] else { panic!("one link has ended") };
    assert_eq!(end.parts, [first, open, later].map(|id| (id, Decision::Committed)));
}

#[test]
fn a_new_leader_ends_a_link_whose_slot_is_over() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_rounds());
    let id = stage.save([a, b]).unwrap();
    stage.waits_ms(id);
    stage.freeze_ms(1500);
    stage.replace_builder();
    stage.wait_ms(150);
    assert!(stage.ledger(a).ends.len() == 1 && stage.has_commit_proof(id));
}

#[test]
fn a_loser_hears_at_once_unless_a_saved_single_may_help_it_and_then_after_one_cut() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_rounds());
    empty_all_wallets(&mut stage, a);
    for (has_top_up, wait_ms) in [(false, 0..=15), (true, 690..=715)] {
        stage.ledger(a).has_top_up = has_top_up;
        stage.wait_until(300);
        let id = stage.save([a, b]).unwrap();
        let waited_ms = stage.waits_ms(id);
        assert!(wait_ms.contains(&waited_ms), "it waited {waited_ms} ms");
    }
    assert!(rounds_of(&mut stage, b).is_empty());
}

#[test]
fn a_bundle_that_is_put_off_is_offered_only_a_few_times_in_a_slot() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_rounds());
    stage.wait_until(0);
    let id = stage.save([a, b]).unwrap();
    stage.ledger(b).puts_off = true;
    stage.wait_ms(1950);
    assert!(stage.is_pending(id));
    assert_eq!(rounds_of(&mut stage, a).len(), 6);
}

#[test]
fn a_vote_with_another_oldest_round_than_its_ledger_signed_is_a_miss() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start_with_rounds());
    stage.ledger(a).lie = Box::new(|_, response| {
        if let Response::RoundVote(vote) = response {
            vote.oldest_open -= 1;
        }
    });
    stage.wait_until(0);
    let id = stage.save([a, b]).unwrap();
    assert!(longest_wait_ms(&mut stage, [b, c], 900) <= 40 && stage.is_pending(id));
    assert_eq!(rounds_of(&mut stage, a).len(), 2, "it is left out for the rest of the slot");
}

#[test]
fn bundles_that_one_ledger_keeps_waiting_close_only_that_ledger() {
    let stages_nothing = |_: &Request, response: &mut Response| {
        if let Response::Staged(kept) = response {
            kept.fill(false);
        }
    };
    let fails_all_and_will_not_show_it = |_: &Request, response: &mut Response| match response {
        Response::Base { views, .. } => views.fill(View::Counter(Range { low: 0, high: 0 })),
        Response::Seen { .. } => *response = Response::Trouble(Trouble::Unavailable),
        _ => {}
    };
    let lies: [fn(&Request, &mut Response); 2] = [stages_nothing, fails_all_and_will_not_show_it];
    for lie in lies {
        let ([a, b, c], mut stage) = (LEDGERS, Stage::start_with_rounds());
        stage.ledger(a).lie = Box::new(lie);
        stage.save_many([a, b], 5000);
        assert!(longest_wait_ms(&mut stage, [b, c], 5000) <= 40);
        assert!(stage.save([a, b]).is_err());
        assert!(stage.ledger(a).checked <= 7 * 5000, "a bundle is sent again once in a slot");
    }
}

#[test]
fn a_bundle_waits_for_the_funds_that_one_for_a_down_ledger_brings_for_as_long_as_that_is_pending() {
    let ([down, hub, other], mut stage) = (LEDGERS, Stage::start_with_rounds());
    empty_all_wallets(&mut stage, hub);
    stage.ledger(down).is_up = false;
    stage.wait_ms(1000);
    let borrower = Wallet::derive(0, "borrower", 0);
    let pay = |ledgers: [Name; 2], to| move |payer, _| ledgers.map(|it| Step::transfer(it, payer, to, 1));
    let lender = stage.save_steps(1, pay([hub, down], borrower.address())).remove(0).unwrap();
    let spend = stage.sign(&borrower, 1, pay([hub, other], Address([7; 20])));
    let id = stage.save_signed(&spend).remove(0).unwrap();
    stage.wait_ms(8000);
    assert!(stage.is_pending(id));
    // A later lender does not prolong the wait, and this ledger shows no money whatever lands.
    stage.ledger(down).elect();
    stage.waits_ms(lender);
    stage.ledger(down).is_up = false;
    stage.save_steps(1, pay([hub, down], borrower.address()));
    assert!(stage.waits_ms(id) <= 1100);
}

#[test]
fn a_lender_that_came_during_the_wait_does_not_take_over_from_one_that_has_ended() {
    let ([down, hub, other], mut stage) = (LEDGERS, Stage::start_with_rounds());
    empty_all_wallets(&mut stage, hub);
    stage.ledger(down).is_up = false;
    stage.wait_ms(1000);
    let borrower = Wallet::derive(0, "borrower", 0);
    let pay = |ledgers: [Name; 2], to| move |payer, _| ledgers.map(|it| Step::transfer(it, payer, to, 1));
    let payer = Wallet::derive(0, "lender", 0);
    let mut lender = stage.sign(&payer, 1, pay([hub, down], borrower.address())).remove(0).bundle;
    lender.expires_at -= 480;
    let lender = stage.save_signed(&[payer.sign(lender)]).remove(0).unwrap();
    let spend = stage.sign(&borrower, 1, pay([hub, other], Address([7; 20])));
    let id = stage.save_signed(&spend).remove(0).unwrap();
    stage.wait_ms(8000);
    let later = stage.save_steps(1, pay([hub, down], borrower.address())).remove(0).unwrap();
    assert!(stage.is_pending(lender) && stage.is_pending(id));
    stage.wait_ms(30_000);
    assert!(!stage.is_pending(lender) && stage.is_pending(later) && !stage.is_pending(id));
}
