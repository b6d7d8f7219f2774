//! A faulty builder gets nothing from offering what should not land.

use sb_group::{Request, Response, Trouble};
use sb_protocol::{
    Base, BuilderInfo, Bundle, BundleId, CheckedBundle, Decision::*, Hash, Name, NodeId, SignedBundle,
    Status, Step, Veto::NotNow,
};

use crate::{cast::*, net::Net};

/// Offers `id` to both ledgers, and claims that it is committed. Both must veto it, and stay as they are.
#[track_caller]
fn gets_nothing(net: &mut Net, id: BundleId) {
    let before = net.picture();
    let link = net.offer_next([(CASH, vec![id]), (TICKETS, vec![id])]);
    for (ledger, candidate) in &link.candidates {
        assert_eq!((link.vetoes(*ledger), &candidate.vote.shares[..]), (&[(0, NotNow)][..], &[][..]));
    }
    net.decide(&link, &[Committed]);
    assert_eq!(net.picture(), before);
}

/// Neither ledger keeps `bundle`, and offering it gets nothing.
#[track_caller]
fn is_not_kept(net: &mut Net, bundle: &SignedBundle) {
    assert!(!net.stage(CASH, bundle.clone()) && !net.stage(TICKETS, bundle.clone()));
    gets_nothing(net, bundle.bundle.id(&net.network).unwrap());
}

fn lands(net: &mut Net, sale: &CheckedBundle) {
    net.land(sale);
    assert_eq!(net.owns(&ALICE), (70, 1));
}

#[test]
fn a_bundle_that_its_owner_did_not_sign() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let dearer = net.sign(&ALICE, checkout(&ALICE, 3));
    is_not_kept(&mut net, &BOB.sign(sale.bundle.clone()));
    is_not_kept(&mut net, &SignedBundle { signatures: [].into_iter().collect(), ..sale.to_signed() });
    is_not_kept(&mut net, &SignedBundle { bundle: dearer.bundle, ..sale.to_signed() });
    lands(&mut net, &sale);
}

#[test]
fn a_forgery_with_its_victims_key_among_many_bundles_with_true_hints() {
    let mut net = Net::start();
    let sales: Vec<_> = (0..40).map(|_| net.sign(&ALICE, checkout(&ALICE, 1))).collect();
    let mut bundles: Vec<_> = sales.iter().map(|sale| sale.to_signed().with_hints()).collect();
    let mut forged = BOB.sign(sales[7].bundle.clone()).with_hints();
    forged.hints[0].0[..64].copy_from_slice(&bundles[7].hints[0].0[..64]);
    bundles[7] = forged;
    bundles[9] = BOB.sign(sales[9].bundle.clone()).with_hints();
    // A wrong hint does not make a true signature false.
    bundles[11].hints[0].0[0] ^= 1;
    for ledger in [CASH, TICKETS] {
        let answer =
            net.ask(BUILDER, ledger, Request::Stage { bundles: bundles.clone().into(), forget: Vec::new() });
        let expected: Vec<_> = (0..sales.len()).map(|at| at != 7 && at != 9).collect();
        assert!(matches!(&answer, Response::Staged(kept) if *kept == expected), "{answer:?}");
    }
    gets_nothing(&mut net, sales[7].id);
    lands(&mut net, &sales[11]);
}

#[test]
fn a_bundle_signed_for_another_network() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let foreign = Bundle { network: Name::new("elsewhere"), ..sale.bundle.clone() };
    let renamed = SignedBundle { bundle: sale.bundle.clone(), ..ALICE.sign(foreign.clone()) };
    is_not_kept(&mut net, &renamed);
    let as_signed = ALICE.sign(net.salt_for(BUILDER.group, foreign));
    is_not_kept(&mut net, &as_signed);
    lands(&mut net, &sale);
}

#[test]
fn a_ticket_with_no_payment_or_two_for_one() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let [payment, purchase] = [0, 1].map(|step| sale.bundle.steps[step].clone());
    let twice = vec![payment.clone(), purchase.clone(), purchase.clone()];
    let twice = net.salt_for(BUILDER.group, Bundle { steps: twice, ..sale.bundle.clone() });
    is_not_kept(&mut net, &ALICE.sign(twice));

    let unpaid = net.sign(&ALICE, vec![payment, Step { payment: 0, ..purchase }]);
    assert!(!net.stage(TICKETS, unpaid.to_signed()));
    gets_nothing(&mut net, unpaid.id);
    lands(&mut net, &sale);
}

#[test]
fn a_part_that_fails() {
    let mut net = Net::start();
    let before = net.picture();
    let unfunded = net.sign(&ALICE, checkout(&ALICE, 4));
    let link = net.link(&[&unfunded]);
    assert_eq!((link.vetoes(CASH), link.vetoes(TICKETS)), (&[(0, NotNow)][..], &[][..]));

    assert_eq!(net.settle(CASH, link.certificate(CASH, &[Committed])), Ok(()), "it has nothing open");
    assert_eq!(net.settle(TICKETS, link.certificate(TICKETS, &[Committed])), Err(Trouble::Rejected));
    net.decide(&link, &[Void]);
    assert_eq!(net.picture(), before);
}

#[test]
fn two_parts_that_spend_the_same_money() {
    let mut net = Net::start();
    let (first, second) = (net.sign(&ALICE, checkout(&ALICE, 2)), net.sign(&ALICE, checkout(&ALICE, 2)));
    let link = net.link(&[&first, &second]);
    assert_eq!(link.vetoes(CASH), [(1, NotNow)]);
    assert_eq!(
        net.settle(TICKETS, link.certificate(TICKETS, &[Committed, Committed])),
        Err(Trouble::Rejected)
    );
    net.decide(&link, &[Committed, Void]);
    assert_eq!(net.owns(&ALICE), (40, 2));
}

#[test]
fn a_bundle_that_has_landed() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    lands(&mut net, &sale);
    net.stage_everywhere(&sale);
    gets_nothing(&mut net, sale.id);

    net.restart(CASH);
    net.stage_everywhere(&sale);
    gets_nothing(&mut net, sale.id);
}

#[test]
fn a_bundle_that_is_open() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let link = net.link(&[&sale]);
    gets_nothing(&mut net, sale.id);
    net.decide(&link, &[Committed]);
    assert_eq!(net.owns(&ALICE), (70, 1));
}

#[test]
fn a_bundle_twice_in_one_candidate() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let link = net.link(&[&sale, &sale]);
    assert_eq!([link.vetoes(CASH), link.vetoes(TICKETS)], [[(1, NotNow)]; 2]);
    net.decide(&link, &[Committed, Committed]);
    assert_eq!(net.owns(&ALICE), (70, 1));
}

#[test]
fn a_bundle_that_has_expired() {
    let mut net = Net::start();
    let [late, just_in_time] =
        [1, 3].map(|life_s| net.sign_for(BUILDER.group, life_s, &ALICE, checkout(&ALICE, 1)));
    net.next_slot();
    // After the housekeeping that would drop it, so that the seal itself must tell.
    net.wait_ms(900);
    net.stage_everywhere(&late);
    gets_nothing(&mut net, late.id);
    lands(&mut net, &just_in_time);
}

#[test]
fn a_bundle_that_lives_too_long() {
    let mut net = Net::start();
    let [too_long, by_a_fast_clock] =
        [1300, 900].map(|life_s| net.sign_for(BUILDER.group, life_s, &ALICE, checkout(&ALICE, 1)));
    is_not_kept(&mut net, &too_long.to_signed());
    lands(&mut net, &by_a_fast_clock);
}

#[test]
fn a_bundle_of_another_group() {
    let mut net = Net::start();
    let theirs = net.sign_for(RIVAL.group, 20, &ALICE, checkout(&ALICE, 1));
    is_not_kept(&mut net, &theirs.to_signed());

    for ledger in [CASH, TICKETS] {
        let stage = Request::Stage { bundles: vec![theirs.to_signed()].into(), forget: Vec::new() };
        assert!(matches!(net.ask(RIVAL, ledger, stage), Response::Staged(kept) if kept == [true]));
    }
    gets_nothing(&mut net, theirs.id);

    // Nor can it make a ledger forget the other group's bundle.
    net.ask(BUILDER, CASH, Request::Stage { bundles: Vec::new().into(), forget: vec![theirs.id] });
    net.next_slot();
    let base = net.base(CASH);
    let response = net.ask(
        RIVAL,
        CASH,
        Request::Offer { number: 1, base, first: 0, parts: vec![theirs.id], chained: 0, last: true },
    );
    assert!(matches!(response, Response::Vote { vote, .. } if vote.vetoes.is_empty()));
}

#[test]
fn a_flood_of_staged_bundles_leaves_room_for_other_groups() {
    let mut net = Net::start();
    // Groups that take no bundles yet, and make each group's share small.
    let mut crowded = network();
    let first = crowded.builders[0].clone();
    let idle = |number| BuilderInfo {
        name: format!("idle-{number}").parse().unwrap(),
        from_expiry_s: u32::MAX,
        ..first.clone()
    };
    crowded.builders.extend((0..2000).map(idle));
    crowded.revision += 1;
    let share = Request::staged_share(&crowded).div_ceil(CHECKOUT_WEIGHT);
    net.node(CASH).ledger.configure(std::sync::Arc::new(crowded).into());

    let mut rival_stages = |count| {
        let bundles = (0..count).map(|_| net.sign_for(RIVAL.group, 20, &BOB, checkout(&BOB, 1)).to_signed());
        let stage = Request::Stage { bundles: bundles.collect(), forget: Vec::new() };
        let Response::Staged(kept) = net.ask(RIVAL, CASH, stage) else { panic!("no answer") };
        kept.into_iter().filter(|&is_kept| is_kept).count()
    };
    assert_eq!([rival_stages(share), rival_stages(1)], [share, 0]);
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    lands(&mut net, &sale);
}

#[test]
fn a_single() {
    let mut net = Net::start();
    let single = net.sign(&ALICE, pay(&ALICE, 10));
    is_not_kept(&mut net, &single.to_signed());
    net.save(&single).unwrap();
    let at = net.next_block();
    assert_eq!((net.status(&single), net.owns(&ALICE)), (Status::Applied { at }, (90, 0)));
}

#[test]
fn a_part_on_a_ledger_that_the_bundle_does_not_touch() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    assert!(!net.stage(POINTS, sale.to_signed()));
    assert_eq!(net.offer_next([(POINTS, vec![sale.id])]).vetoes(POINTS), [(0, NotNow)]);
}

#[test]
fn a_base_that_is_not_the_ledgers_own() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    net.stage_everywhere(&sale);
    let (before, stale) = (net.picture(), net.base(CASH));
    let slot = net.next_slot();
    let (own, another_ledgers) = (net.base(CASH), net.base(TICKETS));

    let forged = Base { digest: Hash([9; 32]), ..own };
    let [redated, foreign] = [stale, another_ledgers].map(|it| Base { digest: it.digest, ..own });
    let (later, higher) = (Base { slot: slot + 1, ..own }, Base { height: own.height + 1, ..own });
    for base in [stale, redated, later, higher, another_ledgers, foreign, forged] {
        assert_eq!(net.offer(CASH, base, &[sale.id]), None, "{base:?}");
    }
    net.next_slot();
    assert_eq!(net.picture(), before);
    lands(&mut net, &sale);
}

#[test]
fn an_offer_replayed_or_changed_after_its_seal() {
    let mut net = Net::start();
    let (sale, other) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 1)));
    net.stage_everywhere(&other);
    let link = net.link(&[&sale]);
    net.decide(&link, &[Void]);
    let (before, sealed) = (net.picture(), &link.candidates[&CASH]);

    assert_eq!(net.offer(CASH, sealed.base, &[other.id]).as_ref(), Some(&sealed.vote));
    net.next_slot();
    assert_eq!(net.offer(CASH, sealed.base, &sealed.parts).as_ref(), Some(&sealed.vote));
    net.next_slot();
    assert_eq!(net.picture(), before);
    lands(&mut net, &sale);
}

#[test]
fn another_link_on_a_base_that_has_one_gets_no_vote() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    net.stage_everywhere(&sale);
    net.next_slot();
    let base = net.base(CASH);
    // The ledger waits for the rival's offer, so the second link comes before the seal and then after it.
    net.ask(
        RIVAL,
        CASH,
        Request::Read { slot: base.slot, keys: Vec::new(), close_ms: 0, unconfirmed: false },
    );
    let offer =
        |number| Request::Offer { number, base, first: 0, parts: vec![sale.id], chained: 0, last: true };
    let [first, second] = [1, 2].map(|number| net.send(BUILDER, CASH, offer(number)));
    assert!(net.answer(first).is_none());
    assert!(matches!(net.await_answer(first), Response::Vote { .. }));
    assert!(matches!(net.await_answer(second), Response::Missed));
    assert!(matches!(net.ask(BUILDER, CASH, offer(2)), Response::Missed));
}

/// The number goes into the header, which is in the receipt of everything in that block.
#[test]
fn a_number_that_a_json_reader_would_round() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    net.stage_everywhere(&sale);
    net.next_slot();
    let base = net.base(CASH);
    let mut offer = |number| {
        net.ask(
            BUILDER,
            CASH,
            Request::Offer { number, base, first: 0, parts: vec![sale.id], chained: 0, last: true },
        )
    };
    assert!(matches!(offer((1 << 53) + 1), Response::Trouble(Trouble::Rejected)));
    assert!(matches!(offer((1 << 53) - 1), Response::Vote { .. }));
}

#[test]
fn a_gateway_or_a_ledger_that_poses_as_a_builder() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    net.stage_everywhere(&sale);
    let (before, slot) = (net.picture(), net.next_slot());
    let requests = [
        Request::Stage { bundles: vec![sale.to_signed()].into(), forget: vec![sale.id] },
        Request::Read { slot, keys: Vec::new(), close_ms: 0, unconfirmed: false },
        Request::Offer {
            number: 1,
            base: net.base(CASH),
            first: 0,
            parts: vec![sale.id],
            chained: 0,
            last: true,
        },
        Request::Pass { slot },
    ];
    for poser in [gateway(), NodeId { group: TICKETS, number: 0 }] {
        for request in requests.clone() {
            assert!(matches!(net.ask(poser, CASH, request), Response::Trouble(Trouble::Rejected)));
        }
    }
    net.next_slot();
    assert_eq!(net.picture(), before);
    lands(&mut net, &sale);
}

#[test]
fn one_groups_failing_parts_do_not_take_all_the_room_from_the_group_after_it() {
    let mut net = Net::start();
    let (sale, unfunded) =
        (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign_for(RIVAL.group, 20, &BOB, checkout(&BOB, 9)));
    net.stage_everywhere(&sale);
    net.ask(RIVAL, CASH, Request::Stage { bundles: vec![unfunded.to_signed()].into(), forget: Vec::new() });
    // The rival comes first in odd slots.
    while net.next_slot().is_multiple_of(2) {}
    let (base, parts) = (net.base(CASH), vec![unfunded.id; Request::MAX_LINK_WEIGHT / CHECKOUT_WEIGHT]);
    net.send(RIVAL, CASH, Request::Offer { number: 1, base, first: 0, parts, chained: 0, last: true });
    assert_eq!(net.offer(CASH, base, &[sale.id]).unwrap().vetoes, []);
}
