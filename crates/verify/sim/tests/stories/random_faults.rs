//! Faults that other stories tell in one pattern each, here at random. `STORY_SEEDS=0..300` tells more of them.

use std::{cell::RefCell, rc::Rc};

use sb_client::api::{GetBlock, GetHead, GetStatuses, SendBundle, WaitForOutcome};
use sb_group::{Message, Request, Response, WitnessMessage};
use sb_protocol::{Address, BundleId, Name, Network, NodeId, SignedBundle, Status, Step};
use sb_replica::Standing;
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, GATEWAYS, PAYMENTS, SHOP,
    chance::{Dice, marker},
    is_certificate, is_offer,
    machines::{boot, kill, kill_peers},
    messages::is_vote,
    tell_all,
};

const TIPS: Name = Name::new("payments-2");

fn start(seed: u64, retention_s: Option<u32>) -> Story {
    let mut network = Story::network(&[0, 1, 2].map(|number| (PAYMENTS, number)));
    network.retention_s = retention_s;
    Story::start(seed, network, Story::genesis(5, 1_000_000))
}

fn pay(story: &mut Story, payer: u64, to: Address, ledgers: &[Name]) -> SignedBundle {
    let payer = Story::user(payer);
    story.sign(&payer, 20, ledgers.iter().map(|&it| Step::transfer(it, payer.address(), to, 1)).collect())
}

/// Sends a payment on `ledgers`, which must be taken, and applied within `bound_ms`.
#[track_caller]
fn lands_within(story: &mut Story, bound_ms: u64, ledgers: &[Name]) {
    let (bundle, sent_ms) = (pay(story, 1, SHOP, ledgers), story.now_ms());
    let id = story.send(&bundle).expect("it is taken");
    let status = story.ask(0, WaitForOutcome { id, timeout_ms: Some(10_000) }).map(|it| it.status);
    assert!(matches!(status, Ok(Status::Applied { .. })), "{status:?}");
    assert!(story.now_ms() - sent_ms <= bound_ms, "it took {} ms", story.now_ms() - sent_ms);
}

/// Every second, the ledger is slow or silent in another way. Its bundles spend from the same account as the others.
#[test]
fn a_ledger_that_is_faulty_in_ever_new_ways_holds_up_no_bundle_of_the_others() {
    tell_all(0..4, |seed| {
        let (dice, mut story) = (&mut Dice(seed), start(seed, Some(3)));
        let mut ids = Vec::new();
        for _ in 0..20 {
            let is_lost: fn(Option<&Message>) -> bool = dice.pick(&[
                |_| false,
                |it| it.is_some(),
                is_offer,
                is_certificate,
                is_vote,
                |it| matches!(it, Some(Message::Answer { response: Response::Seen { .. }, .. })),
                |it| matches!(it, Some(Message::Call { request, .. }) if matches!(**request, Request::Stage { .. })),
            ]);
            story
                .lose(move |_, from, to, message| [from.group, to.group].contains(&TIPS) && is_lost(message));
            let delay_ms = dice.pick(&[1, 1, 40, 120, 250, 600]);
            story.delay_by(
                move |from, to| if from.group == TIPS && to.group == BUILDER { delay_ms } else { 1 },
            );
            for ledger in [CASH, FEES] {
                let bundle = pay(&mut story, 1, Story::user(2).address(), &[ledger, TIPS]);
                ids.extend(story.send(&bundle));
            }
            story.wait_ms(dice.below(1500));
            lands_within(&mut story, 2500, &[CASH, FEES]);
        }
        story.heal();
        story.delay_by(|_, _| 1);
        story.wait_ms(25_000);
        let mut gain =
            |ledger| story.balance(ledger, Story::user(2).address()).expect("no hold stays") - 1_000_000;
        assert_eq!(gain(CASH) + gain(FEES), gain(TIPS), "a bundle is half applied");
        assert!(!story.tally(&ids).contains_key("pending"));
    });
}

/// The link is cut for any share of any period, one way or both, from its peers, the gateways or all.
#[test]
fn a_single_is_in_time_however_the_link_of_its_ledgers_leader_flaps() {
    tell_all(0..6, |seed| {
        let (dice, mut story) = (&mut Dice(seed), start(seed, None));
        for _ in 0..4 {
            let (victim, period_ms) = (story.leader(CASH), 20 + dice.below(1200));
            let (cut_ms, ways, whom) = (dice.below(period_ms), dice.below(3), dice.below(3));
            story.lose(move |now_ms, from, to, _| {
                let is_cut_from =
                    |other: NodeId| [true, other.is_gateway(), other.group == CASH][whom as usize];
                let is_cut = ways != 0 && from == victim && is_cut_from(to)
                    || ways != 1 && to == victim && is_cut_from(from);
                is_cut && now_ms % period_ms < cut_ms
            });
            for _ in 0..4 {
                story.wait_ms(dice.below(1000));
                lands_within(&mut story, 2000, &[CASH]);
            }
            story.heal();
            story.wait_ms(4000);
        }
    });
}

/// Thousands of bundles are sent as the builder group comes back, while an empty key floods a ledger that is down.
#[test]
fn no_single_is_refused_or_late_as_a_builder_group_comes_and_goes_under_a_burst() {
    tell_all(0..1, |seed| {
        let (dice, mut story) = (&mut Dice(seed), start(seed, None));
        kill(&mut story, &[TIPS]);
        for _ in 0..3 {
            kill(&mut story, &[BUILDER]);
            story.wait_ms(dice.pick(&[100, 3000]));
            boot(&mut story, &[BUILDER]);
            story.wait_ms(dice.below(1500));
            for _ in 0..3 {
                let mut burst: Vec<_> = (0..2000).map(|_| pay(&mut story, 2, SHOP, &[CASH, FEES])).collect();
                burst.extend(
                    (0..2000).map(|_| pay(&mut story, 99, SHOP, &[CASH, CASH, CASH, CASH, CASH, TIPS])),
                );
                for bundle in burst {
                    story.begin(1, SendBundle { bundle: bundle.into() });
                }
                story.wait_ms(dice.below(100));
                lands_within(&mut story, 2000, &[CASH]);
            }
            lands_within(&mut story, 2500, &[CASH, FEES]);
        }
    });
}

/// Both lose their last seconds, and are overridden in either order, while a second ledger is down.
#[test]
fn what_has_landed_is_never_denied_after_overrides_of_a_builder_group_and_a_ledger() {
    tell_all(0..6, |seed| {
        let (dice, mut story) = (&mut Dice(seed), start(seed, None));
        let mut survivors = [BUILDER, CASH].map(|group| dice.pick(&story.members(group)));
        let cuts_ms = survivors.map(|_| story.now_ms() + dice.below(3000));
        story.lose(move |now_ms, from, to, _| {
            survivors.iter().zip(cuts_ms).any(|(id, cut_ms)| now_ms >= cut_ms && [from, to].contains(id))
        });
        let mut sent: Vec<(BundleId, [Name; 2], SignedBundle)> = Vec::new();
        while story.now_ms() < 7000 {
            let pair = dice.pick(&[[CASH, FEES], [CASH, TIPS], [FEES, TIPS]]);
            let bundle = pay(&mut story, 1, marker(sent.len()), &pair);
            sent.extend(story.send(&bundle).map(|id| (id, pair, bundle)));
            story.wait_ms(dice.below(300));
        }
        for survivor in survivors {
            kill_peers(&mut story, survivor);
        }
        kill(&mut story, &[FEES]);
        story.heal();
        story.wait_ms(3000);

        let mut denied = vec![false; sent.len()];
        let mut ask_for_a_while = |story: &mut Story, dice: &mut Dice| {
            for _ in 0..dice.below(12) {
                let call = story.begin(0, GetStatuses { ids: sent.iter().map(|it| it.0).collect() });
                story.wait_ms(dice.pick(&[20, 100, 700]));
                let items = story.answer_so_far::<GetStatuses>(call).into_iter().flatten().flatten();
                for (number, item) in items.enumerate() {
                    denied[number] |= match item.0.map(|it| it.status) {
                        Ok(Status::Failed(_) | Status::Never) => true,
                        Ok(Status::Unknown) => panic!("{number} was acknowledged"),
                        _ => false,
                    };
                }
                if dice.below(6) == 0 {
                    story.begin(0, SendBundle { bundle: sent[dice.below(4) as usize].2.clone().into() });
                }
            }
        };
        survivors.rotate_left(dice.below(2) as usize);
        for survivor in survivors {
            story.begin_recovery(survivor);
            ask_for_a_while(&mut story, dice);
        }
        for survivor in survivors.into_iter().filter(|_| seed % 2 == 0) {
            story.wait_ms(2000);
            story.await_recovery(survivor);
            story.kill(survivor);
            story.boot(survivor);
            ask_for_a_while(&mut story, dice);
        }
        boot(&mut story, &[FEES]);
        ask_for_a_while(&mut story, dice);
        story.wait_ms(35_000);
        for (number, (id, pair, _)) in sent.iter().enumerate() {
            let paid = pair.map(|it| story.balance(it, marker(number)).expect("no hold stays"));
            assert_eq!(paid[0], paid[1], "{number} is half applied");
            assert!(paid[0] == 0 || !denied[number], "{number} has landed, and was denied");
            assert_eq!(paid[0] == 1, matches!(story.status(*id), Status::Applied { .. }));
        }
    });
}

/// Whether a single is `too_busy` hangs on a count of steps, which a replica that has fetched its state must come to too.
#[test]
fn replicas_agree_on_which_singles_are_too_busy_wherever_their_state_came_from() {
    tell_all(0..1, |seed| {
        let dice = &mut Dice(seed);
        let network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]);
        let mut story = Story::start(seed, network, Story::genesis(40, 30));
        let gift = |story: &mut Story, dice: &mut Dice, most, ledgers: &[Name]| {
            let (payer, amount) = (dice.below(40), 1 + dice.below(most));
            let (to, payer) = (Story::user((payer + 1 + dice.below(39)) % 40).address(), Story::user(payer));
            story.sign(
                &payer,
                60,
                ledgers.iter().map(|&it| Step::transfer(it, payer.address(), to, amount)).collect(),
            )
        };
        story.wait_until_slot_age(200);
        story.close_slot();
        story.lose(|_, _, to, message| to.group == CASH && is_certificate(message));
        let bundles: Vec<_> = (0..2500).map(|_| gift(&mut story, dice, 20, &[CASH, FEES])).collect();
        story.send_all(&bundles);
        story.wait_ms(2000);
        let opened_at = story.replica(story.members(CASH)[0]).unwrap().applied_index;
        story.wait_for("checkpoints with the open link", |story| {
            story.members(CASH).into_iter().all(|id| story.replica(id).unwrap().checkpoint_index > opened_at)
        });
        let mut ids = Vec::new();
        for round in 0..6 {
            let replica = story.members(CASH)[round % 3];
            story.kill(replica);
            story.wait_ms(100);
            if round % 2 == 0 {
                story.wipe(replica);
            }
            story.boot(replica);
            story.wait_ms(3000);
            let singles: Vec<_> = (0..200).map(|_| gift(&mut story, dice, 3, &[CASH])).collect();
            ids.extend(story.send_all(&singles));
            story.wait_ms(3000);
        }
        let tally = story.tally(&ids);
        assert!(tally.contains_key("too_busy") && !tally.contains_key("pending"), "{tally:?}");
        for id in story.members(CASH) {
            assert_eq!(story.replica(id).unwrap().standing, Standing::Good);
        }
    });
}

/// The overridden builder group swears falsely for a while, as the new replicas restart and messages are lost.
#[test]
fn an_added_ledger_begins_after_any_false_oaths_and_never_begins_again() {
    tell_all(0..4, |seed| {
        let (dice, network) = (&mut Dice(seed), Story::network(&[(PAYMENTS, 0), (PAYMENTS, 2)]));
        let delay_ms = dice.pick(&[1, 30, 120]);
        let mut story = Story::start(seed, Network { delay_ms, ..network }, Story::genesis(5, 100));
        let survivor = story.leader(BUILDER);
        story.members(BUILDER).into_iter().filter(|&id| id != survivor).for_each(|id| story.kill(id));
        story.wait_ms(5000);
        story.begin_recovery(survivor);
        story.wait_ms(3000);
        let lie = |story: &mut Story, dice: &mut Dice, times| {
            for _ in 0..times {
                let oaths = Rc::new(RefCell::new(Vec::new()));
                let kept = oaths.clone();
                story.lose(move |_, from, to, message| match message {
                    Some(&Message::WitnessMessage(WitnessMessage::Answer { nonce, .. }))
                        if from.group == BUILDER =>
                    {
                        kept.borrow_mut().push((from, to, nonce));
                        true
                    }
                    Some(Message::WitnessMessage(_)) => to.group == FEES,
                    _ => false,
                });
                story.wait_ms(dice.below(2000));
                story.heal();
                for (from, to, nonce) in oaths.take() {
                    story.forge(
                        from,
                        to,
                        &Message::WitnessMessage(WitnessMessage::Answer {
                            nonce,
                            held: None,
                            has_been_led: false,
                        }),
                    );
                }
            }
        };
        let added = Story::network(&[(PAYMENTS, 1)]).ledgers.remove(0);
        story.revise(|it| it.ledgers.push(added));
        let disks: Vec<_> = story.members(FEES).into_iter().map(|id| (id, story.back_up(id))).collect();
        lie(&mut story, dice, 1 + seed % 8);
        story.wait_ms(8000);
        lands_within(&mut story, 5000, &[FEES]);

        story.wait_ms(2000);
        kill(&mut story, &[FEES]);
        kill(&mut story, &[GATEWAYS]);
        story.wait_ms(500);
        disks.iter().for_each(|(id, disk)| drop(story.swap_disk(*id, disk)));
        boot(&mut story, &[GATEWAYS]);
        boot(&mut story, &[FEES]);
        // A witness that lied in both rounds would be believed.
        lie(&mut story, dice, 1);
        story.wait_ms(8000);
        assert!(
            story.members(FEES).iter().all(|&id| story.replica(id).unwrap().leader.is_none()),
            "it begins anew"
        );
    });
}

/// No certificate reaches the ledger for many times its retention, while its replicas and the builders' restart.
#[test]
fn links_that_stay_open_cost_no_single_its_time_and_no_reader_a_block() {
    tell_all(0..3, |seed| {
        let (dice, mut story) = (&mut Dice(seed), start(seed, Some(3)));
        let first = story.ask(0, GetHead { ledger: CASH }).unwrap().height + 1;
        story.lose(|_, _, to, message| to.group == CASH && is_certificate(message));
        let payee = Story::user(1000).address();
        for _ in 0..5 + dice.below(15) {
            let bundle = pay(&mut story, 2, payee, &[CASH, FEES]);
            story.send(&bundle).unwrap();
            lands_within(&mut story, 2000, &[CASH]);
            let leader = story.leader(dice.pick(&[CASH, BUILDER]));
            story.kill(leader);
            story.wait_ms(dice.below(1000));
            story.boot(leader);
            story.wait_ms(1500);
        }
        let last = story.ask(0, GetHead { ledger: CASH }).unwrap().height;
        story.heal();
        story.wait_ms(2500);
        for height in first + 1..=last {
            assert_eq!(story.ask(0, GetBlock { ledger: CASH, height }).err(), None, "block {height}");
        }
        story.wait_ms(25_000);
        assert_eq!(story.balance(CASH, payee).expect("no hold stays"), story.balance(FEES, payee).unwrap());
    });
}
