//! What a ledger that is slower than the others costs their bundles, and its own.

use sb_group::Request;
use sb_protocol::{Address, BundleId, Name, Step, Wallet};

use crate::stage::{LEDGERS, Stage};

/// Saves so many bundles on each pair of ledgers at one moment, and returns the last of each.
fn save_together<const N: usize>(stage: &mut Stage, loads: [([Name; 2], usize); N]) -> [BundleId; N] {
    let bundles = loads.map(|(ledgers, count)| {
        let steps = |payer, _| ledgers.map(|it| Step::transfer(it, payer, Address([7; 20]), 1));
        stage.sign(&Wallet::derive(0, "user", 0), count, steps)
    });
    stage.save_signed(&bundles.concat());
    bundles.map(|it| it.last().unwrap().bundle.id(&stage.network).unwrap())
}

fn count(stage: &mut Stage, ledger: Name, is_counted: fn(&Request) -> bool) -> usize {
    stage.ledger(ledger).asked.iter().filter(|(_, request)| is_counted(request)).count()
}

#[test]
fn a_late_read_holds_up_only_its_own_bundles_which_get_a_round_of_their_own() {
    for on_slow in [1, 20] {
        let ([slow, b, c], mut stage) = (LEDGERS, Stage::start_with_rounds());
        stage.ledger(slow).read_ms = 25;
        // This takes the present beat, so that the rest are all staged before their round begins.
        stage.wait_until(400);
        stage.save([b, c]).unwrap();
        stage.wait_until(420);
        let [own, other] = save_together(&mut stage, [([slow, b], on_slow), ([b, c], 20)]);
        stage.wait_until(440);
        let waited_ms = stage.waits_ms(other);
        assert!(waited_ms <= 20, "the others waited {waited_ms} ms for {on_slow}");
        assert!(stage.waits_ms(own) <= 40);
        assert_eq!(count(&mut stage, b, |it| matches!(it, Request::Round { .. })), 3);
    }
}

#[test]
fn all_that_has_waited_for_a_slow_cut_goes_on_as_one_round() {
    let ([slow, b, _], mut stage) = (LEDGERS, Stage::start_with_rounds());
    stage.ledger(slow).cut_ms = 400;
    stage.wait_until(0);
    let ids = [(); 6].map(|()| {
        stage.wait_ms(50);
        stage.save([slow, b]).unwrap()
    });
    stage.wait_until(390);
    stage.wait_busily_ms(20, 5);
    stage.wait_until(450);
    assert!(!ids.iter().any(|&id| stage.is_pending(id)));
    assert_eq!(count(&mut stage, slow, |it| matches!(it, Request::Read { .. })), 6);
    assert_eq!(count(&mut stage, slow, |it| matches!(it, Request::Round { .. })), 1);
}

#[test]
fn about_two_rounds_begin_in_the_time_that_all_ledgers_take_to_vote() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_rounds());
    LEDGERS.into_iter().for_each(|it| stage.ledger(it).commit_ms = 200);
    let mut offers_after = |duration_ms: u64| {
        for _ in 0..duration_ms / 20 {
            save_together(&mut stage, [([a, b], 1)]);
            stage.wait_ms(20);
        }
        count(&mut stage, a, |it| matches!(it, Request::Round { .. }))
    };
    let (before, after) = (offers_after(1000), offers_after(2000));
    assert!((16..=25).contains(&(after - before)), "it had {} in 50 beats", after - before);
}

#[test]
fn a_rare_bundle_of_a_ledger_that_always_reads_slowly_lands_beside_a_steady_load() {
    for (read_ms, most_ms) in [(25, 160), (100, 520), (250, 1400)] {
        let ([slow, b, c], mut stage) = (LEDGERS, Stage::start_with_rounds());
        stage.ledger(slow).read_ms = read_ms;
        for _ in 0..8 {
            let (from_ms, own) = (stage.uptime_ms(), stage.save([slow, b]).unwrap());
            while stage.is_pending(own) {
                stage.save_many([b, c], 10);
                assert!(stage.uptime_ms() <= from_ms + most_ms, "its reads take {read_ms} ms");
            }
        }
    }
}

#[test]
fn bundles_are_staged_in_time_for_the_end_of_a_quick_round_that_follows_slow_ones() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_rounds());
    stage.wait_until(280);
    stage.ledger(b).commit_ms = 140;
    for _ in 0..2 {
        let id = stage.save([a, b]).unwrap();
        stage.waits_ms(id);
    }
    stage.ledger(b).commit_ms = 40;
    let quick = stage.save([a, b]).unwrap();
    stage.wait_ms(20);
    let next = stage.save([a, b]).unwrap();
    stage.waits_ms(quick);
    assert!(stage.ledger(a).staged.contains_key(&next));
}

/// Sends a bundle on the first ledger and ten on the others, again and again for this long. Returns the share of those
/// tens, in percent, that have waited for over two beats, and the longest wait of the first ledger's.
fn beside_a_slow_ledger(stage: &mut Stage, duration_ms: u64) -> (usize, u64) {
    let ([slow, b, c], until_ms) = (LEDGERS, stage.uptime_ms() + duration_ms);
    let (mut open, mut waits_ms) = (Vec::new(), [Vec::new(), Vec::new()]);
    while stage.uptime_ms() < until_ms || !open.is_empty() {
        assert!(stage.uptime_ms() < until_ms + 5000, "some never land");
        if stage.uptime_ms() < until_ms {
            let ids = save_together(stage, [([slow, b], 1), ([b, c], 10)]);
            open.extend([0, 1].map(|kind| (kind, ids[kind], stage.uptime_ms())));
        }
        stage.wait_ms(20);
        for (kind, _, saved_ms) in open.extract_if(.., |it| !stage.is_pending(it.1)) {
            waits_ms[kind].push(stage.uptime_ms() - saved_ms);
        }
    }
    let [own, others] = waits_ms;
    (100 * others.iter().filter(|&&it| it > 80).count() / others.len(), own.into_iter().max().unwrap())
}

#[test]
fn a_ledger_with_slow_reads_or_votes_holds_up_no_other_bundle_and_lands_its_own() {
    for (read_ms, commit_ms, most_at_first_ms, most_ms) in
        [(0, 140, 400, 300), (350, 400, 1700, 1300), (0, 900, 2500, 1600)]
    {
        let mut stage = Stage::start_with_rounds();
        (stage.ledger(LEDGERS[0]).read_ms, stage.ledger(LEDGERS[0]).commit_ms) = (read_ms, commit_ms);
        // The builder gives up on the first votes that are very late, and learns from them.
        let (held_up_percent, own_ms) = beside_a_slow_ledger(&mut stage, 4000);
        assert!(
            held_up_percent <= 2 && own_ms <= most_at_first_ms,
            "at first: {held_up_percent}%, {own_ms} ms"
        );
        let (held_up_percent, own_ms) = beside_a_slow_ledger(&mut stage, 4000);
        assert!(
            held_up_percent == 0 && own_ms <= most_ms,
            "beside {read_ms} and {commit_ms} ms, {held_up_percent}% were held up, and its own waited {own_ms} ms"
        );
    }
}

#[test]
fn a_ledger_with_few_parts_of_a_large_round_gets_no_more_time_for_its_vote() {
    let ([silent, b, c], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(silent).commit_ms = 10_000;
    save_together(&mut stage, [([silent, b], 1), ([b, c], 10_000)]);
    stage.wait_until(20);
    let next = stage.save([b, c]).unwrap();
    assert!(stage.waits_ms(next) <= 160);
}
