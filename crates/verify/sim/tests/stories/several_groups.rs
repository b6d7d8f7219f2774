//! Builder groups that share wallets, or lie far apart.

use sb_host::Point;
use sb_protocol::{Name, Network, NodeId, SignedBundle, Step, Wallet, action::kind::PAYMENTS};
use sb_sim::Story;

use crate::{BUILDER, CASH, FEES, SHOP, THREE_LEDGERS, buy_seats, chance::Dice, genesis};

fn with_three_groups(mut network: Network) -> Network {
    network.builders.extend([1, 2].map(|number| Story::builder(number, 0)));
    network
}

/// Traders with little in hand pay each other on two ledgers at once.
#[test]
fn groups_that_share_busy_wallets_do_not_veto_each_other() {
    const TRADERS: u64 = 20;
    let mut story =
        Story::start(0, with_three_groups(Story::network(&THREE_LEDGERS)), genesis(TRADERS + 1, 250));
    let (mut dice, traders) = (Dice(0), Vec::from_iter((1..=TRADERS).map(Story::user)));
    let (mut sent, mut first_vetoes) = (Vec::new(), 0);
    for slot in 0..10 {
        story.wait_until_slot_age(500);
        if slot == 1 {
            first_vetoes = story.times_reached(Point::VetoedPart);
        }
        let trade = |_| {
            let payer = &traders[dice.below(TRADERS) as usize];
            let pay = |ledger| {
                Step::transfer(
                    ledger,
                    payer.address(),
                    traders[dice.below(TRADERS) as usize].address(),
                    1 + dice.below(90),
                )
            };
            story.sign(payer, 60, [CASH, FEES].map(pay).into())
        };
        let trades = Vec::from_iter((0..200).map(trade));
        sent.push(story.send_all(&trades));
    }
    assert!(
        first_vetoes > 0,
        "until the ledgers have seen the rivalry, the groups all count on the same funds"
    );
    assert_eq!(story.times_reached(Point::VetoedPart), first_vetoes);
    let tally = story.tally(&sent[..8].concat());
    assert!(tally["applied"] > 1000 && tally.get("pending").is_none_or(|&it| it < 50), "{tally:?}");
}

/// After the first sale the groups read in turns, so the later ones find the seat held and link nothing.
#[test]
fn the_losers_of_a_seat_hear_in_the_winners_slot_whichever_group_is_their_home() {
    let mut story = Story::start(0, with_three_groups(Story::network(&THREE_LEDGERS)), genesis(25, 100));
    for seat in 1..=5 {
        story.wait_until_slot_age(700);
        let buy = |buyer: Wallet| story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, seat, 1));
        let purchases = Vec::from_iter((1..=24).map(Story::user).map(buy));
        let ids = story.send_all(&purchases);
        story.wait_until_slot_age(600);
        assert_eq!(story.tally(&ids), [("applied", 1), ("seat_taken", 23)].into(), "seat {seat}");
    }
}

/// [`CASH`], [`FEES`], the first builder group and the gateways are 40 ms from the other groups. Archives are near everyone.
#[test]
fn a_bundle_within_a_region_is_told_before_those_across_regions() {
    const FAR: Name = Name::new("payments-2");
    let ledgers = [0, 1, 2].map(|number| (PAYMENTS, number));
    let network = Network { delay_ms: 41, ..with_three_groups(Story::network(&ledgers)) };
    let mut story = Story::start(0, network.clone(), Story::genesis(2, 100));
    let is_here = |node: NodeId| node.is_gateway() || [CASH, FEES, BUILDER].contains(&node.group);
    story.delay_by(move |from, to| {
        if is_here(from) == is_here(to) || [from.group, to.group].contains(&Story::ARCHIVES) { 1 } else { 41 }
    });
    story.wait_ms(3000);
    let alice = Story::user(1);
    let pay = |story: &mut Story, ledgers: [Name; 2], home: Name| -> SignedBundle {
        let steps = ledgers.map(|ledger| Step::transfer(ledger, alice.address(), SHOP, 1));
        let mut bundle = story.sign(&alice, 60, steps.into()).bundle;
        bundle.choose_home(home, &network);
        alice.sign(bundle)
    };
    for _ in 0..3 {
        story.wait_until_slot_age(500);
        let across = Vec::from_iter(network.builders.iter().map(|it| pay(&mut story, [CASH, FAR], it.name)));
        let across = story.send_all(&across);
        let within = pay(&mut story, [CASH, FEES], BUILDER);
        let within = story.send(&within).unwrap();
        story.wait_until_slot_age(180);
        assert_eq!(story.tally(&[within]), [("applied", 1)].into());
        story.wait_until_slot_age(260);
        assert_eq!(story.tally(&across), [("applied", 3)].into());
    }
}
