//! SPIKE. What archives cost, and what their absence does. Run with `ARCHIVES=3`, and `timings` with 0 too.

use sb_client::api::{GetPart, WaitForOutcome};
use sb_protocol::{Network, NodeId, PartStatus, Status, Step};
use sb_replica::Operation;
use sb_sim::Story;

use crate::{CASH, CASH_AND_TICKETS, SHOP, TICKETS, buy_seats, genesis};

const ARCHIVES: sb_protocol::Name = sb_protocol::Name::new("archive-0");

fn archive(number: u16) -> NodeId {
    NodeId { group: ARCHIVES, number }
}

fn start(seed: u64, delay_ms: u64) -> Story {
    let mut story =
        Story::start(seed, Network { delay_ms, ..Story::network(&CASH_AND_TICKETS) }, genesis(2, 1000));
    story.wait_ms(2000);
    story
}

fn payment() -> Vec<Step> {
    vec![Step::transfer(CASH, Story::user(1).address(), SHOP, 1)]
}

/// How long it takes to be acknowledged, and to be applied.
fn time(story: &mut Story, steps: Vec<Step>, meanwhile: impl FnOnce(&mut Story)) -> [u64; 2] {
    let (signed, sent_ms) = (story.sign(&Story::user(1), 60, steps), story.now_ms());
    let id = story.send(&signed).unwrap();
    let saved_ms = story.now_ms();
    meanwhile(story);
    let status = story.ask(0, WaitForOutcome { id, timeout_ms: None }).unwrap().status;
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
    [saved_ms - sent_ms, story.now_ms() - sent_ms]
}

#[test]
fn timings() {
    for delay_ms in [1, 10, 40] {
        let (mut story, mut sums) = (start(0, delay_ms), [0.0; 4]);
        for seat in 1..=50 {
            for (place, steps) in [(0, payment()), (2, buy_seats(Story::user(1).address(), CASH, seat, 1))] {
                story.wait_until_slot_age(300);
                let [saved_ms, final_ms] = time(&mut story, steps, |_| {});
                sums[place] += saved_ms as f64 / 50.0;
                sums[place + 1] += final_ms as f64 / 50.0;
            }
        }
        println!("RESULT {delay_ms} ms each way: single saved, final; bundle saved, final: {sums:.1?}");
    }
}

#[test]
fn a_single_is_final_within_2_s_whenever_all_archives_fail() {
    let mut worst_ms = [0; 3];
    for (fault, age_ms) in (0..3).flat_map(|fault| (100..1000).step_by(99).map(move |age_ms| (fault, age_ms)))
    {
        let mut story = start(age_ms, 10);
        story.wait_until_slot_age(1);
        let [_, final_ms] = time(&mut story, payment(), |story| {
            story.wait_until_slot_age(age_ms);
            for id in (0..3).map(archive) {
                if fault == 1 { story.slow_disk(id, 3000) } else { story.kill(id) }
            }
            if fault == 2 {
                let leader = story.leader(CASH);
                story.kill(leader);
            }
        });
        worst_ms[fault] = worst_ms[fault].max(final_ms).max(time(&mut story, payment(), |_| {})[1]);
    }
    println!("RESULT longest single with archives dead, slow, and dead with a failover: {worst_ms:?}");
    assert!(worst_ms.iter().all(|&it| it < 2000));
}

#[test]
fn bundles_need_two_archives_and_lost_singles_split_none() {
    let mut story = start(0, 1);
    story.kill(archive(0));
    time(&mut story, buy_seats(Story::user(1).address(), CASH, 1, 1), |_| {});
    let leader = story.leader(CASH);
    let survivor = NodeId { number: (leader.number + 1) % 3, ..leader };
    story.lose(move |_, from, to, _| {
        [from, to].contains(&survivor) || (from.group, to.group) == (CASH, ARCHIVES)
    });
    let buyer = Story::user(9);
    time(&mut story, vec![Step::transfer(CASH, Story::user(1).address(), buyer.address(), 1)], |_| {});
    let purchase = story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 2, 1));
    let id = story.send(&purchase).unwrap();
    story.wait_ms(5000);
    assert!(matches!(story.status(id), Status::Pending(_)));

    story.members(CASH).into_iter().filter(|&id| id != survivor).for_each(|id| story.kill(id));
    story.heal();
    story.wait_ms(3000);
    assert!(story.operate(survivor, Operation::Override));
    story.wait_ms(5000);
    assert_eq!(story.balance(CASH, buyer.address()), Ok(0), "the gift is lost");
    assert_eq!(story.tally(&[id]), [("insufficient_funds", 1)].into());
    for ledger in [CASH, TICKETS] {
        assert_eq!(story.ask(0, GetPart { ledger, id }), Ok(PartStatus::Absent));
    }
    time(&mut story, buy_seats(Story::user(1).address(), CASH, 3, 1), |_| {});
}

#[test]
fn a_bundle_lands_once_the_archives_are_back() {
    let mut story = start(0, 1);
    (0..3).for_each(|it| story.kill(archive(it)));
    story.wait_ms(1000);
    let (purchase, sent_ms) =
        (story.sign(&Story::user(1), 60, buy_seats(Story::user(1).address(), CASH, 1, 1)), story.now_ms());
    let call = story.begin(0, sb_client::api::SendBundle { bundle: purchase.into() });
    story.wait_ms(20_000);
    let answer = story.answer_so_far::<sb_client::api::SendBundle>(call);
    println!("RESULT {} ms into an outage of the archives: {answer:?}", story.now_ms() - sent_ms);
    (0..2).for_each(|it| story.boot(archive(it)));
    let waits_ms = time(&mut story, buy_seats(Story::user(1).address(), CASH, 2, 1), |_| {});
    println!("RESULT a bundle just after it: {waits_ms:?}");
}
