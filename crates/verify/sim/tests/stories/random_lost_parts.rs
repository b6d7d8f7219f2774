//! A ledger is overridden on any replica at any moment, under load. `STORY_SEEDS=0..500` tells more of these stories.

use std::collections::BTreeMap;

use sb_client::api::GetReceipt;
use sb_protocol::{SignedBundle, Status, Step};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, THREE_LEDGERS, TICKETS, buy_seats,
    chance::Dice,
    genesis, is_certificate,
    machines::{follower, kill_peers},
    sale::{landed, two_builders},
    tell_all,
};

/// Money goes round among users who have little, so the order matters, and some bundles are chained.
fn send_for(story: &mut Story, dice: &mut Dice, duration_ms: u64, sent: &mut Vec<SignedBundle>) {
    let end_ms = story.now_ms() + duration_ms;
    while story.now_ms() < end_ms {
        let (payer, payee) = (dice.below(8), 1 + dice.below(7));
        let (wallet, to) = (Story::user(payer), Story::user((payer + payee) % 8).address());
        let (from, seat) = (wallet.address(), 1 + dice.below(40) as u32);
        let gifts = [CASH, FEES].map(|ledger| Step::transfer(ledger, from, to, 1 + dice.below(9)));
        let steps = match dice.below(8) {
            0 => buy_seats(from, CASH, seat, 1),
            1 => [buy_seats(from, CASH, seat, 1), gifts[1..].to_vec()].concat(),
            _ => gifts.into(),
        };
        let bundle = story.sign(&wallet, 3 + dice.below(40) as u32, steps);
        story.begin(0, sb_client::api::SendBundle { bundle: bundle.clone().into() });
        sent.push(bundle);
        story.wait_ms(dice.below(100));
    }
}

/// Under load, with lost certificates before the override, and lost messages, crashes and resends after it. Sometimes
/// a builder group is overridden too, on a follower that fell behind at a moment of its own.
fn tell(seed: u64) {
    let (dice, mut sent) = (&mut Dice(seed), Vec::new());
    let mut network = if dice.below(2) == 0 { two_builders() } else { Story::network(&THREE_LEDGERS) };
    network.delay_ms = dice.pick(&[1, 1, 10, 30]);
    let mut story = Story::start(seed, network.clone(), genesis(8, 15));
    let ledger = dice.pick(&[CASH, FEES, TICKETS]);
    let survivor = dice.pick(&story.members(ledger));
    let cut_ms = story.now_ms() + 3000 + dice.below(2) * dice.below(1000) + dice.below(40);
    let mut cuts = vec![(survivor, cut_ms)];
    if dice.below(2) == 0 {
        let follower = follower(&mut story, BUILDER);
        cuts.push((follower, cut_ms - 1500 + dice.below(4000)));
    }
    let survivors: Vec<_> = cuts.iter().map(|&(id, _)| id).collect();
    let deaf = dice.pick(&[CASH, FEES, TICKETS]);
    let deaf_ms = cut_ms - dice.below(2500)..cut_ms + dice.below(4000);
    story.lose(move |now_ms, from, to, message| {
        cuts.iter().any(|(id, cut_ms)| now_ms >= *cut_ms && [from, to].contains(id))
            || deaf_ms.contains(&now_ms) && to.group == deaf && is_certificate(message)
    });
    let duration_ms = 3000 + dice.below(7000);
    send_for(&mut story, dice, duration_ms, &mut sent);
    for &survivor in &survivors {
        kill_peers(&mut story, survivor);
    }
    let (loss_percent, mut losses) = (dice.below(3) * 15, dice.clone());
    story.lose(move |_, from, to, _| {
        from.group != to.group && !from.is_gateway() && !to.is_gateway() && losses.below(100) < loss_percent
    });
    story.wait_ms(dice.pick(&[3000, 3000, 60_000]));
    for &survivor in &survivors {
        story.begin_recovery(survivor);
        story.wait_ms(1 + dice.below(2) * dice.below(2000));
        story.revise(|network| *network.members_mut(survivor.group).unwrap() = vec![survivor.number]);
    }
    let mut disk = None;
    for _ in 0..4 {
        let duration_ms = dice.below(1500);
        send_for(&mut story, dice, duration_ms, &mut sent);
        let victim = story.leader(dice.pick(&[ledger, ledger, BUILDER, CASH]));
        story.kill(victim);
        let old = disk.take_if(|_| victim == survivor);
        if victim == survivor && old.is_none() && dice.below(2) == 0 {
            disk = Some(story.back_up(victim));
        }
        old.iter().for_each(|disk| drop(story.swap_disk(victim, disk)));
        story.wait_ms(1 + dice.below(500));
        story.boot(victim);
        if old.is_some() {
            story.wait_ms(3000);
            story.try_begin_recovery(survivor);
        }
    }
    story.send_all(&sent);
    story.heal();
    story.wait_ms(60_000);
    let chains = BTreeMap::from([CASH, FEES, TICKETS].map(|it| (it, landed(&mut story, it))));
    for SignedBundle { bundle, .. } in sent {
        let id = bundle.id(&network).unwrap();
        let is_applied = matches!(story.status(id), Status::Applied { .. });
        let counts = Vec::from_iter(bundle.ledgers().iter().map(|it| chains[it].get(&id).copied()));
        assert!(counts.iter().all(|&it| it == is_applied.then_some(1)), "{id}: {is_applied}, {counts:?}");
        if is_applied {
            assert_eq!(story.ask(0, GetReceipt { id }).unwrap().verify(&network), Ok(id));
        }
    }
}

#[test]
fn after_random_overrides_of_a_ledger_each_bundle_is_whole_and_has_its_receipt() {
    tell_all(0..8, tell);
}
