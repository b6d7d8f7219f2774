//! Builder groups are overridden on any replica at any moment, while certificates and votes are lost.
//!
//! `STORY_SEEDS=0..500` tells more of these stories.

use sb_client::api::{GetPart, GetReceipt, GetStatuses, SendBundle};
use sb_protocol::{
    BundleId, Name, Network, NodeId, PartStatus, SignedBundle, Status, Step,
    action::kind::{PAYMENTS, TICKETING},
};
use sb_replica::Operation;
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, SHOP, TICKETS, buy_seats, chance::Dice, genesis, is_certificate,
    machines::kill_peers, messages::is_vote, tell_all,
};

const TIPS: Name = Name::new("payments-2");
const LEDGERS: [Name; 4] = [CASH, FEES, TIPS, TICKETS];

/// A third of the users have nothing, so that some bundles are chained and some fail.
fn random_bundle(story: &mut Story, dice: &mut Dice) -> SignedBundle {
    let (payer, payee) = (Story::user(1 + dice.below(16)), Story::user(1 + dice.below(16)).address());
    let (from, seat) = (payer.address(), 1 + dice.below(60) as u32);
    let to = if payee == from { SHOP } else { payee };
    let steps = match dice.below(5) {
        0 | 1 => buy_seats(from, TIPS, seat, 1),
        2 if dice.below(8) == 0 => {
            [buy_seats(from, CASH, seat, 1), vec![Step::transfer(FEES, from, to, 1)]].concat()
        }
        _ => [CASH, FEES].map(|ledger| Step::transfer(ledger, from, to, 1 + dice.below(6))).into(),
    };
    story.sign(&payer, 3 + dice.below(25) as u32, steps)
}

/// Sends bundles until some time after the `survivor` is cut off, and returns those that were acknowledged.
fn send_until_the_end(story: &mut Story, dice: &mut Dice, survivor: NodeId) -> Vec<(BundleId, SignedBundle)> {
    let cut_ms = story.now_ms() + 2000 + dice.below(2) * dice.below(1000) + dice.below(40);
    let longest_ms = dice.pick(&[800, 2000, 6000]);
    let end_ms = cut_ms + dice.below(longest_ms);
    let mut outage = |_| {
        let from_ms = cut_ms - 1500 + dice.below(end_ms - cut_ms + 1500);
        (dice.pick(&LEDGERS), dice.below(3) == 0, from_ms..from_ms + dice.below(4000))
    };
    let outages: Vec<_> = (0..7).map(&mut outage).collect();
    story.lose(move |now_ms, from, to, message| {
        let mut present = outages.iter().filter(|(.., span)| span.contains(&now_ms));
        now_ms >= cut_ms && [from, to].contains(&survivor)
            || present.any(|(ledger, of_votes, span)| match of_votes {
                true => is_vote(message) && from.group == *ledger && now_ms < span.start + 900,
                false => is_certificate(message) && to.group == *ledger,
            })
    });
    let mut sent = Vec::new();
    while story.now_ms() < end_ms {
        let bundle = random_bundle(story, dice);
        sent.push((story.begin(0, SendBundle { bundle: bundle.clone().into() }), bundle));
        story.wait_ms(dice.below(60).min(end_ms - story.now_ms()));
    }
    let acknowledged = |(call, bundle)| Some((story.answer_so_far::<SendBundle>(call)?.ok()?, bundle));
    sent.into_iter().filter_map(acknowledged).collect()
}

/// The group gets a second replica, and loses one of the two.
fn override_again(story: &mut Story, dice: &mut Dice, first: NodeId) {
    let second = NodeId { number: 3, ..first };
    story.await_recovery(first);
    story.revise(|network| network.builders[0].members = vec![first.number, second.number]);
    story.wait_ms(1000);
    assert!(story.operate(first, Operation::AddMember(second.number)));
    story.wait_for("the second voter", |story| {
        story.replica(first).unwrap().members.iter().filter(|member| member.voter).count() == 2
    });
    story.wait_ms(dice.below(2000));
    let (survivor, lost) = dice.pick(&[(first, second), (second, first)]);
    story.kill(lost);
    story.wait_ms(3000);
    story.begin_recovery(survivor);
}

fn tell(seed: u64) {
    let dice = &mut Dice(seed);
    let mut network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1), (PAYMENTS, 2), (TICKETING, 0)]);
    network.delay_ms = dice.pick(&[1, 1, 10, 30]);
    network.builders.extend((dice.below(3) == 0).then(|| Story::builder(1, 0)));
    let mut story = Story::start(seed, network.clone(), genesis(12, 6));
    let survivor =
        if dice.below(2) == 0 { story.leader(BUILDER) } else { dice.pick(&story.members(BUILDER)) };
    let (ids, bundles): (Vec<_>, Vec<_>) = send_until_the_end(&mut story, dice, survivor).into_iter().unzip();
    let told = story.ask(0, GetStatuses { ids: ids.clone() }).unwrap();
    kill_peers(&mut story, survivor);
    story.heal();
    story.wait_ms(dice.pick(&[3000, 3000, 40_000]));

    let apart = LEDGERS.map(|ledger| (ledger, story.now_ms() + dice.below(2) * dice.below(12_000)));
    let (loss_percent, mut losses) = (dice.below(3) * 10, dice.clone());
    story.lose(move |now_ms, from, to, _| {
        let is_lost = |&(ledger, until_ms): &(Name, u64)| {
            to.group == ledger && (now_ms < until_ms || losses.below(100) < loss_percent)
        };
        from.group == BUILDER && apart.iter().any(is_lost)
    });
    story.begin_recovery(survivor);
    story.wait_ms(dice.below(3000));
    let early = story.ask(0, GetStatuses { ids: ids.clone() }).unwrap();
    match dice.below(4) {
        0 => drop(story.send_all(&bundles)),
        1 => override_again(&mut story, dice, survivor),
        _ => {}
    }
    if dice.below(2) == 0 {
        let leader = story.leader(dice.pick(&LEDGERS));
        story.kill(leader);
        story.wait_ms(1000);
        story.boot(leader);
    }
    story.wait_ms(13_000);
    story.heal();
    story.wait_ms(30_000);
    for (&id, told) in ids.iter().zip(told) {
        let status = story.status(id);
        assert!(
            told.0.iter().all(|told| !told.status.is_final() || told.status == status),
            "{told:?}, then {status:?}"
        );
    }
    for ((id, bundle), early) in ids.into_iter().zip(bundles).zip(early) {
        check(&mut story, &network, (id, &bundle), early.0.ok().map(|report| report.status));
    }
}

fn check(
    story: &mut Story,
    network: &Network,
    (id, bundle): (BundleId, &SignedBundle),
    early: Option<Status>,
) {
    let ledgers = bundle.bundle.ledgers().into_iter();
    let parts: Vec<_> =
        ledgers.map(|ledger| story.ask(0, GetPart { ledger, id }).expect("no hold stays")).collect();
    let status = story.status(id);
    let is_applied = matches!(status, Status::Applied { .. });
    assert!(
        parts.iter().all(|part| matches!(part, PartStatus::Included { .. }) == is_applied),
        "{status:?}: {parts:?}"
    );
    assert!(is_applied || matches!(status, Status::Failed(_)), "it was acknowledged, and is {status:?}");
    assert!(early.is_none_or(|early| !early.is_final() || early == status), "{early:?}, then {status:?}");
    if is_applied {
        assert_eq!(story.ask(0, GetReceipt { id }).unwrap().verify(network), Ok(id));
    }
}

#[test]
fn after_random_overrides_each_bundle_is_whole_and_has_its_true_status_and_receipt() {
    tell_all(0..8, tell);
}
