//! A candidate comes in batches. Each is held as it comes, and one vote says how many places it covers.

use sb_execution::{Range, View, kinds::Money};
use sb_group::{Request, Response};
use sb_ledger::{BlockSize, Order, StandardPolicy};
use sb_protocol::{
    Base, BundleId, Certificate, CheckedBundle, Decision::*, LinkAt, NodeId, PartStatus, Share, Step,
    Veto::NotNow, Vote, Wallet, root,
};

use crate::{
    cast::*,
    link::{Candidate, Link, number_on},
    net::{Asked, Net},
};

const CLOSE_MS: u64 = 300;

/// One builder group's side of one slot on the payments ledger.
struct Offering {
    from: NodeId,
    base: Base,
    parts: Vec<BundleId>,
    chained: u32,
}

impl Offering {
    /// Stages a bundle for each of the `payments`, each of which also tips the shop on another ledger.
    fn stage(net: &mut Net, from: NodeId, payments: &[(&Wallet, &Wallet, u64)]) -> Self {
        let sign = |&(payer, payee, amount): &(&Wallet, &Wallet, u64)| {
            let tip = Step::transfer(POINTS, payer.address(), SHOP, 1);
            let steps = vec![Step::transfer(CASH, payer.address(), payee.address(), amount), tip];
            net.sign_for(from.group, 20, payer, steps)
        };
        let bundles: Vec<_> = payments.iter().map(sign).collect();
        for ledger in [CASH, POINTS] {
            let bundles = bundles.iter().map(CheckedBundle::to_signed).collect();
            net.ask(from, ledger, Request::Stage { bundles, forget: Vec::new() });
        }
        Self { from, base: Base::default(), parts: bundles.iter().map(|it| it.id).collect(), chained: 0 }
    }

    /// So many payments of 10 from Alice to Bob, in a slot that has just begun.
    fn begin(net: &mut Net, count: usize) -> Self {
        let mut offering = Self::stage(net, BUILDER, &vec![(&*ALICE, &*BOB, 10); count]);
        net.next_slot();
        offering.read(net);
        offering
    }

    /// What the builder is shown of Alice's money.
    fn read(&mut self, net: &mut Net) -> View {
        let keys = vec![Money::balance(ALICE.address())];
        let read = Request::Read { slot: net.slot(), keys, close_ms: CLOSE_MS, unconfirmed: false };
        let Response::Base { base, mut views, .. } = net.ask(self.from, CASH, read) else {
            panic!("no base")
        };
        self.base = base;
        views.remove(0)
    }

    fn send(&self, net: &mut Net, places: std::ops::Range<usize>, last: bool) -> Asked {
        let (first, parts) = (places.start as u32, self.parts[places].to_vec());
        let (number, base, chained) = (number_on(self.base), self.base, self.chained);
        net.send(self.from, CASH, Request::Offer { number, base, first, parts, chained, last })
    }

    /// Offers a batch that gets no vote, and returns how many places the ledger then has.
    fn offer(&self, net: &mut Net, places: std::ops::Range<usize>, last: bool) -> u32 {
        let asked = self.send(net, places, last);
        let Response::Held { covers } = net.await_answer(asked) else { panic!("it is not held") };
        covers
    }

    fn end(&self, net: &mut Net, places: std::ops::Range<usize>) -> (Vote, u32) {
        let asked = self.send(net, places, true);
        await_vote(net, asked)
    }

    /// The link, once the other ledger has voted on all of it.
    fn link(&self, net: &mut Net, vote: Vote) -> Link {
        let (base, parts) = (net.base(POINTS), self.parts.clone());
        let points = Candidate {
            number: number_on(base),
            base,
            vote: net.offer(POINTS, base, &parts).unwrap(),
            parts: parts.clone(),
        };
        Link {
            candidates: [
                (CASH, Candidate { number: number_on(self.base), base: self.base, parts, vote }),
                (POINTS, points),
            ]
            .into(),
        }
    }

    fn share_of(&self, places: &[usize]) -> [Share; 1] {
        [Share { peer: POINTS, accepted: root(places.iter().map(|&place| self.parts[place])) }]
    }
}

fn await_vote(net: &mut Net, asked: Asked) -> (Vote, u32) {
    match net.await_answer(asked) {
        Response::Vote { vote, covers } => (vote, covers),
        other => panic!("{other:?}"),
    }
}

fn held(net: &Net) -> Vec<usize> {
    net.chain(CASH).held_candidates().map(|candidate| candidate.parts).collect()
}

/// Waits for a slot in which `first` has the first turn, and has both groups read.
fn begin_both(net: &mut Net, first: &mut Offering, second: &mut Offering) {
    while net.next_slot().is_multiple_of(2) != (first.from == BUILDER) {}
    first.read(net);
    second.read(net);
}

#[test]
fn each_batch_is_held_as_it_comes_and_one_vote_covers_them_all() {
    let mut net = Net::start();
    let mut offering = Offering::begin(&mut net, 5);
    assert_eq!((offering.offer(&mut net, 0..2, false), held(&net)), (2, vec![2]));
    assert_eq!(offering.read(&mut net), View::Counter(Range { low: 80, high: 100 }));
    assert_eq!((offering.offer(&mut net, 2..4, false), held(&net)), (4, vec![4]));

    let (vote, covers) = offering.end(&mut net, 4..5);
    assert_eq!(
        (covers, &vote.vetoes[..], &vote.shares[..]),
        (5, &[][..], &offering.share_of(&[0, 1, 2, 3, 4])[..])
    );
    let link = offering.link(&mut net, vote);
    net.decide(&link, &[Committed; 5]);
    assert_eq!((net.owns(&ALICE).0, net.owns(&BOB).0), (50, 150));
    assert_eq!(net.block(CASH, offering.base.height).unwrap().linked[0].accepted(), offering.parts);
}

#[test]
fn repeats_and_overlaps_are_skipped_and_a_gap_is_never_closed_over() {
    let mut net = Net::start();
    let offering = Offering::begin(&mut net, 6);
    let offers = [(1..2, false), (0..2, false), (0..2, false), (0..1, false), (1..3, false), (4..6, true)];
    assert_eq!(offers.map(|(places, last)| offering.offer(&mut net, places, last)), [0, 2, 2, 2, 3, 3]);
    let (vote, covers) = offering.end(&mut net, 0..6);
    assert_eq!(
        (covers, &vote.vetoes[..], &vote.shares[..]),
        (6, &[][..], &offering.share_of(&[0, 1, 2, 3, 4, 5])[..])
    );
}

#[test]
fn at_its_deadline_a_ledger_seals_what_it_holds_and_the_rest_can_be_offered_again() {
    let mut net = Net::start();
    let offering = Offering::begin(&mut net, 3);
    offering.offer(&mut net, 0..2, false);
    net.wait_ms(net.network.timing_with(CLOSE_MS).overtime_ms - 10);
    assert_eq!(net.chain(CASH).base(), Some(offering.base));
    net.wait_ms(20);

    let late = offering.send(&mut net, 2..3, false);
    let (vote, covers) = await_vote(&mut net, late);
    assert_eq!((covers, &vote.shares[..]), (2, &offering.share_of(&[0, 1])[..]));
    let parts = offering.parts.iter().map(|&id| (id, Void)).collect();
    let link = LinkAt::on(&offering.base, BUILDER.group, number_on(offering.base));
    let void = Certificate { link, ledger: CASH, parts, votes: Vec::new(), signature: Default::default() };
    assert_eq!(net.settle(CASH, crate::link::signed(void)), Ok(()));
    assert_eq!(net.offer_next([(CASH, offering.parts)]).vetoes(CASH), []);
}

#[test]
fn a_credit_lasts_from_batch_to_batch_and_is_lent_once_whenever_the_power_is_cut() {
    for is_restarted in [false, true] {
        let mut net = Net::start();
        let payments = [(&*ALICE, &*BOB, 30), (&BOB, &ISSUER, 120), (&BOB, &ISSUER, 11), (&BOB, &ISSUER, 10)];
        let mut offering = Offering { chained: 2, ..Offering::stage(&mut net, BUILDER, &payments) };
        net.next_slot();
        offering.read(&mut net);
        for place in 0..2 {
            offering.offer(&mut net, place..place + 1, false);
            if is_restarted {
                net.restart(CASH);
            }
        }
        let (vote, _) = offering.end(&mut net, 2..4);
        assert_eq!((vote.vetoes, vote.after), (vec![(2, NotNow)], vec![(1, 0), (3, 0)]));
    }
}

#[test]
fn a_new_leader_that_has_heard_no_read_waits_for_the_last_batch_and_seals_before_the_next_cut() {
    let mut net = Net::start();
    let offering = Offering::begin(&mut net, 2);
    offering.offer(&mut net, 0..1, false);
    net.restart(CASH);
    net.wait_ms(net.network.timing_with(CLOSE_MS).grace_ms - net.ms_into_slot());
    assert_eq!(offering.offer(&mut net, 1..2, false), 2);

    net.next_slot();
    assert_eq!(net.last_cut(CASH), offering.base.height + 1);
    assert_eq!(offering.end(&mut net, 2..2).1, 2);
}

#[test]
fn until_the_vote_nothing_waits_for_a_held_part_and_nothing_can_settle_it() {
    let mut net = Net::start();
    let offering = Offering::begin(&mut net, 1);
    offering.offer(&mut net, 0..1, false);
    let look = Request::Look { keys: vec![Money::balance(ALICE.address())], patient: true };
    let [look, part] = [look, Request::Part(offering.parts[0])].map(|it| net.send(gateway(), CASH, it));
    assert!(
        matches!(net.answer(look), Some(Response::Seen { views, .. }) if views == [View::Counter(Range { low: 100, high: 100 })])
    );
    assert!(matches!(net.answer(part), Some(Response::Part(PartStatus::Absent))));

    let link = LinkAt::on(&offering.base, BUILDER.group, number_on(offering.base));
    assert_eq!(
        net.settle(CASH, Certificate::of_lost_link(NETWORK, &key_of(BUILDER.group), link, CASH)),
        Ok(())
    );
    net.ask(BUILDER, CASH, Request::Pass { slot: net.slot() });
    assert_eq!((held(&net), net.chain(CASH).open_links().count()), (vec![1], 0));

    offering.end(&mut net, 1..1);
    assert!(net.chain(CASH).is_open(&offering.parts[0]));
    assert!(!net.chain(CASH).views(&[Money::balance(ALICE.address())])[0].is_certain());
}

#[test]
fn a_batch_of_another_link_is_never_added() {
    let mut net = Net::start();
    let offering = Offering::begin(&mut net, 2);
    offering.offer(&mut net, 0..1, false);
    let (base, parts) = (offering.base, offering.parts[1..].to_vec());
    let other =
        net.send(BUILDER, CASH, Request::Offer { number: 1, base, first: 1, parts, chained: 0, last: true });
    assert_eq!(offering.end(&mut net, 1..1).1, 1);
    assert!(matches!(net.await_answer(other), Response::Missed));
}

#[test]
fn a_policy_orders_each_batch_and_its_size_counts_over_all() {
    let mut net = Net::start();
    let block_size = BlockSize { parts: 4, ..BlockSize::default() };
    net.set_policy(CASH, StandardPolicy { block_size, order: Order::Reversed, ..StandardPolicy::default() });
    let offering = Offering::begin(&mut net, 6);
    offering.offer(&mut net, 0..2, false);
    offering.offer(&mut net, 2..4, false);
    let (vote, _) = offering.end(&mut net, 4..6);
    assert_eq!(
        (&vote.vetoes[..], &vote.shares[..]),
        (&[(4, NotNow), (5, NotNow)][..], &offering.share_of(&[0, 1, 2, 3])[..])
    );
    let accepted = root([1, 0, 3, 2].map(|place| offering.parts[place]));
    assert_eq!(net.chain(CASH).tip().unwrap().header.links[0].accepted, accepted);
}

/// By arrival, two rivals for the same money could each win on one ledger, in every slot.
#[test]
fn the_group_whose_turn_it_is_comes_first_however_late_its_batches_are() {
    for groups in [[BUILDER, RIVAL], [RIVAL, BUILDER]] {
        let mut net = Net::start();
        let [mut first, mut second] =
            groups.map(|from| Offering::stage(&mut net, from, &[(&*ALICE, &*BOB, 40); 2]));
        begin_both(&mut net, &mut first, &mut second);
        assert_eq!((second.offer(&mut net, 0..1, false), held(&net)), (1, vec![]));
        assert_eq!((first.offer(&mut net, 0..1, false), held(&net)), (1, vec![1]));
        let ended = first.send(&mut net, 1..2, true);
        assert_eq!(held(&net), [2, 0], "the second group's turn has come");

        assert_eq!(second.end(&mut net, 1..2).0.vetoes, [(0, NotNow), (1, NotNow)]);
        assert_eq!(await_vote(&mut net, ended).0.vetoes, []);
    }
}

#[test]
fn a_groups_batches_leave_the_group_after_it_its_share() {
    let mut net = Net::start();
    let block_size = BlockSize { parts: 4, ..BlockSize::default() };
    net.set_policy(CASH, StandardPolicy { block_size, ..StandardPolicy::default() });
    let [mut greedy, mut other] =
        [RIVAL, BUILDER].map(|from| Offering::stage(&mut net, from, &[(&*ALICE, &*BOB, 1); 4]));
    begin_both(&mut net, &mut greedy, &mut other);
    (0..4).for_each(|place| _ = greedy.offer(&mut net, place..place + 1, false));
    assert_eq!(held(&net), [2]);
    assert_eq!(other.end(&mut net, 0..4).0.vetoes, [(2, NotNow), (3, NotNow)]);
}

#[test]
fn a_group_that_was_silent_comes_after_the_one_that_has_begun() {
    let mut net = Net::start();
    let mut silent = Offering::stage(&mut net, RIVAL, &[(&*BOB, &*ALICE, 1)]);
    let mut begun = Offering::stage(&mut net, BUILDER, &[(&*ALICE, &*BOB, 1); 2]);
    net.next_slot();
    while net.next_slot().is_multiple_of(2) {}
    begun.read(&mut net);
    begun.offer(&mut net, 0..1, false);
    silent.read(&mut net);
    assert_eq!((silent.offer(&mut net, 0..1, false), held(&net)), (1, vec![1]));

    let ended = silent.send(&mut net, 1..1, true);
    assert_eq!((begun.end(&mut net, 1..2).1, await_vote(&mut net, ended).1), (2, 1));
    let groups = net.chain(CASH).tip().unwrap().header.links.iter().map(|link| link.group);
    assert_eq!(Vec::from_iter(groups), [BUILDER.group, RIVAL.group]);
}

#[test]
fn a_flood_of_tiny_batches_gets_few_entries_of_the_log_and_the_rest_run_as_one() {
    let mut net = Net::start();
    net.set_policy(CASH, StandardPolicy { order: Order::Reversed, ..StandardPolicy::default() });
    let mut offering = Offering::stage(&mut net, BUILDER, &[(&*ALICE, &*BOB, 1); 100]);
    net.next_slot();
    offering.read(&mut net);
    (0..100).for_each(|place| _ = offering.offer(&mut net, place..place + 1, false));
    assert_eq!(held(&net), [16]);
    let (vote, covers) = offering.end(&mut net, 100..100);
    assert_eq!((covers, vote.vetoes), (100, Vec::new()));
    let accepted = root((0..16).chain((16..100).rev()).map(|place| offering.parts[place]));
    assert_eq!(net.chain(CASH).tip().unwrap().header.links[0].accepted, accepted);
}

#[test]
fn a_chained_part_stays_behind_its_lender_when_batches_that_waited_are_joined() {
    let mut net = Net::start();
    net.set_policy(CASH, StandardPolicy { order: Order::Reversed, ..StandardPolicy::default() });
    let payments = [(&*ALICE, &*BOB, 30), (&BOB, &ISSUER, 120), (&ALICE, &ISSUER, 1)];
    let (mut idle, mut waiting) =
        (Offering::stage(&mut net, RIVAL, &[]), Offering::stage(&mut net, BUILDER, &payments));
    begin_both(&mut net, &mut idle, &mut waiting);
    for (place, chained) in [0, 1, 0].into_iter().enumerate() {
        waiting.chained = chained;
        waiting.offer(&mut net, place..place + 1, false);
    }
    assert!(held(&net).is_empty());
    let (vote, _) = waiting.end(&mut net, 3..3);
    assert_eq!((vote.vetoes, vote.after), (Vec::new(), vec![(1, 0)]));
}
