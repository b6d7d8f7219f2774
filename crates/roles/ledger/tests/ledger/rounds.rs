//! Blocks that take rounds. The test plays the builder, one call at a time.

use std::collections::BTreeMap;

use sb_execution::{
    Key, Range, Rulebook, View,
    kinds::{Money, Ticketing},
};
use sb_group::{Message, Request, Response, Trouble};
use sb_ledger::{BlockSize, StandardPolicy};
use sb_protocol::{
    Base, Bundle, BundleId, Certificate, CheckedBundle,
    Decision::{self, Committed, Void},
    LinkAt, Name, Network, PartStatus, Reason, RoundVote, Status, Step, Veto, action,
    format::Format,
    root, round_number,
};

use crate::{
    cast::*,
    link::{Candidate, Link, number_on, signed},
    net::Net,
};

const BOTH: [Name; 2] = [CASH, TICKETS];

/// Ledgers with one builder group and rounds, at the start of a slot.
pub(crate) fn start() -> Net {
    start_in(Format::newest().number)
}

fn start_in(format: u16) -> Net {
    start_on(format, network())
}

pub(crate) fn start_with_slots_of(slot_ms: u64) -> Net {
    start_on(Format::newest().number, Network { slot_ms, ..network() })
}

fn start_on(format: u16, mut network: Network) -> Net {
    network.builders.truncate(1);
    let mut net = Net::start_in(format, network, &Rulebook::standard());
    net.set_round_ms_in(format, 40);
    net
}

/// The same, but all singles on the cash ledger wait for the cut.
fn start_without_early_singles() -> Net {
    let mut net = start();
    net.set_policy(CASH, StandardPolicy { singles_wait_for_cut: true, ..StandardPolicy::default() });
    net.next_slot();
    net
}

pub(crate) fn offer_of(base: Base, index: u64, parts: &[BundleId]) -> Request {
    Request::Round { number: round_number(number_on(base), index), base, parts: parts.to_vec(), chained: 0 }
}

/// The end of the link that `round` is of.
pub(crate) fn end_of(round: &Link, ledger: Name, parts: &[(&CheckedBundle, Decision)]) -> Certificate {
    let parts = parts.iter().map(|(bundle, decision)| (bundle.id, *decision)).collect();
    let (votes, signature) = Default::default();
    signed(Certificate { link: round.at(ledger).whole(), ledger, parts, votes, signature })
}

impl Net {
    /// Restarts the ledgers with this setting, and waits for a slot that has it.
    fn set_round_ms(&mut self, round_ms: u64) {
        self.set_round_ms_in(Format::newest().number, round_ms);
    }

    fn set_round_ms_in(&mut self, format: u16, round_ms: u64) {
        for ledger in LEDGERS {
            self.node(ledger).round_ms = round_ms;
            self.restart_in(ledger, format);
        }
        self.wait_ms(1000);
        self.next_slot();
    }

    fn offer_round(&mut self, ledger: Name, base: Base, index: u64, parts: &[BundleId]) -> Option<RoundVote> {
        match self.ask(BUILDER, ledger, offer_of(base, index, parts)) {
            Response::RoundVote(vote) => Some(*vote),
            Response::Missed => None,
            other => panic!("{other:?}"),
        }
    }

    /// Stages these checkouts, and has both their ledgers vote on them in this slot.
    pub(crate) fn round(&mut self, index: u64, bundles: &[&CheckedBundle]) -> Link {
        bundles.iter().for_each(|bundle| self.stage_everywhere(bundle));
        let parts = Vec::from_iter(bundles.iter().map(|bundle| bundle.id));
        let candidates = BOTH.map(|ledger| {
            let base = self.base(ledger);
            let vote = self.offer_round(ledger, base, index, &parts).expect("a vote").vote;
            let number = round_number(number_on(base), index);
            (ledger, Candidate { number, base, parts: parts.clone(), vote })
        });
        Link { candidates: BTreeMap::from(candidates) }
    }

    pub(crate) fn end(&mut self, certificate: Certificate, rounds: Vec<Certificate>) -> Result<(), Trouble> {
        match self.ask(BUILDER, certificate.ledger, Request::End { certificate: certificate.into(), rounds })
        {
            Response::Done => Ok(()),
            Response::Trouble(trouble) => Err(trouble),
            other => panic!("{other:?}"),
        }
    }

    fn open_links(&self, ledger: Name) -> Vec<LinkAt> {
        self.chain(ledger).open_links().collect()
    }

    fn ahead(&mut self, ledger: Name, keys: &[Key]) -> Vec<(u32, View)> {
        match self.ask(BUILDER, ledger, Request::LookAhead { keys: keys.to_vec() }) {
            Response::SeenAhead { ahead, .. } => ahead,
            other => panic!("{other:?}"),
        }
    }

    pub(crate) fn failure(&mut self, single: &CheckedBundle) -> Option<Reason> {
        if let Status::Failed(failure) = self.status(single) { Some(failure.reason) } else { None }
    }
}

#[test]
fn rounds_land_in_the_open_block_and_make_one_link_of_its_header() {
    let mut net = start();
    let (alices, bobs) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 2)));
    let first = net.round(0, &[&alices, &bobs]);
    let (link, height) = (first.at(CASH).whole(), first.at(CASH).height);
    assert!(net.chain(CASH).is_open(&alices.id), "its outcome may be told from now on");
    assert!(!net.chain(CASH).views(&[Money::balance(ALICE.address())])[0].is_certain());

    net.decide(&first, &[Committed, Void]);
    assert_eq!((net.owns(&ALICE), net.owns(&BOB)), ((70, 1), (100, 0)));
    assert_eq!(net.part(CASH, &alices), Ok(PartStatus::Included { height }));
    assert!(net.chain(CASH).as_of().with_parts);

    let second = net.round(1, &[&bobs]);
    net.decide(&second, &[Committed]);
    net.wait_ms(990 - net.ms_into_slot());
    assert_eq!(net.chain(CASH).height(), height - 1, "the block stays open for its whole slot");
    assert_eq!(net.next_block(), height + 1);
    assert_eq!(net.open_links(CASH), [link]);
    assert!(net.open_links(POINTS).is_empty());

    let end = end_of(&first, CASH, &[(&alices, Committed), (&bobs, Committed)]);
    assert_eq!(net.end(end.clone(), Vec::new()), Ok(()));
    assert!(net.open_links(CASH).is_empty());
    let block = net.block(CASH, height).unwrap();
    let ([section], places) = (&block.linked[..], [alices.id, bobs.id, bobs.id]) else { panic!() };
    assert_eq!((section.accepted(), &section.void[..]), (places.into(), &[(1, bobs.id)][..]));
    assert_eq!(block.seal.header.link_of(BUILDER.group), Some((link, root(places))));
    let kept = Request::SettledCertificate { height, group: BUILDER.group, disowned: false };
    assert!(matches!(net.ask(gateway(), CASH, kept), Response::Certificate(kept) if *kept == end));
}

#[test]
fn a_vote_signs_all_places_so_far_and_names_the_first_round_that_is_open() {
    let mut net = start();
    let (alices, bobs) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 1)));
    let (first, second) = (net.round(0, &[&alices]), net.round(3, &[&bobs]));
    let base = net.base(CASH);
    let vote = net.offer_round(CASH, base, 3, &[bobs.id]).unwrap();
    assert_eq!(vote.so_far, RoundVote::so_far(&base, &root([alices.id, bobs.id])));
    assert_eq!(vote.oldest_open, first.at(CASH).number);
    assert_eq!(vote.peer_shares(CASH).unwrap()[0].accepted, root([bobs.id]));
    assert!(vote.vote.is_signed_by(&net.network, CASH, second.at(CASH)));
    assert!(!vote.vote.is_signed_by(&net.network, CASH, first.at(CASH)));
}

#[test]
fn only_the_last_vote_is_repeated_and_it_outlasts_a_restart_and_the_seal() {
    let mut net = start();
    let alices = net.sign(&ALICE, checkout(&ALICE, 1));
    let round = net.round(5, &[&alices]);
    let Candidate { base, vote, .. } = &round.candidates[&CASH];
    assert_eq!(net.offer_round(CASH, *base, 4, &[alices.id]), None);
    net.restart(CASH);
    assert_eq!(net.offer_round(CASH, *base, 4, &[alices.id]), None);
    let of_next_link = round_number(number_on(*base) + 1, 0);
    let other = Request::Round { number: of_next_link, base: *base, parts: Vec::new(), chained: 0 };
    assert!(matches!(net.ask(BUILDER, CASH, other), Response::Missed), "a block takes one link");

    net.wait_ms(6000);
    net.restart(CASH);
    assert_eq!(net.offer_round(CASH, *base, 5, &[alices.id]).map(|it| it.vote).as_ref(), Some(vote));
    assert_eq!(net.offer_round(CASH, *base, 6, &[alices.id]), None, "its block is sealed");
    net.decide(&round, &[Committed]);
    assert_eq!(net.owns(&ALICE), (70, 1));
}

#[test]
fn an_id_has_one_open_place_and_a_late_decision_touches_only_its_own_round() {
    let mut net = start();
    let alices = net.sign(&ALICE, checkout(&ALICE, 1));
    let first = net.round(0, &[&alices]);
    assert_eq!(net.round(1, &[&alices]).vetoes(CASH), [(0, Veto::NotNow)]);
    net.decide(&first, &[Void]);

    let third = net.round(2, &[&alices]);
    net.decide(&first, &[Void]);
    assert!(net.chain(CASH).is_open(&alices.id));
    let votes = first.certificate(CASH, &[Committed]).votes;
    let on_old_votes = signed(Certificate { votes, ..third.certificate(CASH, &[Committed]) });
    assert_eq!(net.settle(CASH, on_old_votes), Err(Trouble::Rejected));
    net.decide(&third, &[Committed]);
    assert_eq!(net.owns(&ALICE), (70, 1));
    assert_eq!(net.round(3, &[&alices]).vetoes(CASH), [(0, Veto::NotNow)], "it has landed");
}

#[test]
fn a_decision_that_overtakes_its_offer_or_its_vote_leaves_no_hold() {
    let mut net = start();
    let alices = net.sign(&ALICE, checkout(&ALICE, 1));
    net.stage_everywhere(&alices);
    let base = net.base(CASH);
    let void = |index| {
        let link = LinkAt::on(&base, BUILDER.group, round_number(number_on(base), index));
        let (votes, signature) = Default::default();
        signed(Certificate { link, ledger: CASH, parts: vec![(alices.id, Void)], votes, signature })
    };
    assert_eq!(net.settle(CASH, void(0)), Ok(()));
    assert_eq!(net.offer_round(CASH, base, 0, &[alices.id]), None);

    let calls = (1 << 32..).zip([offer_of(base, 1, &[alices.id]), Request::Settle(void(1))]);
    let call = |(serial, request): (u64, Request)| Message::Call {
        serial,
        request: request.into(),
        mark: None,
        shown: Vec::new(),
    };
    net.node(CASH).receive_at_once(BUILDER, calls.map(call));
    net.wait_ms(20);
    assert!(matches!(net.node(CASH).answer(1 << 32), Some(Response::RoundVote(_))));
    assert_eq!(net.chain(CASH).keys_held(), 0);
}

#[test]
fn an_end_commits_exactly_what_has_landed_and_voids_what_is_left() {
    let mut net = start();
    let [landed, lacking, late] = [&ALICE, &BOB, &BOB].map(|buyer| net.sign(buyer, checkout(buyer, 1)));
    let first = net.round(0, &[&landed]);
    net.decide(&first, &[Committed]);
    let (second, third) = (net.round(1, &[&lacking]), net.round(2, &[&late]));
    let end = |[one, two, three]: [Decision; 3]| {
        end_of(&first, CASH, &[(&landed, one), (&lacking, two), (&late, three)])
    };

    let lost = Certificate::of_lost_link(NETWORK, &key_of(BUILDER.group), first.at(CASH).whole(), CASH);
    let lies = [
        ("it takes back what has landed", end([Void, Void, Void])),
        ("it swaps that for another", end([Void, Committed, Void])),
        ("it commits a place without its votes", end([Committed, Committed, Void])),
        ("it leaves a place open", end([Committed, Decision::Open, Void])),
        ("it leaves a place out", end_of(&first, CASH, &[(&landed, Committed), (&lacking, Void)])),
        (
            "it lists an id both ways",
            end_of(&first, CASH, &[(&landed, Void), (&landed, Committed), (&lacking, Void), (&late, Void)]),
        ),
        ("it is not signed", Certificate { signature: Default::default(), ..end([Committed, Void, Void]) }),
        ("it calls the link lost", lost),
    ];
    for (lie, end) in lies {
        assert_eq!(net.end(end, Vec::new()), Err(Trouble::Rejected), "{lie}");
    }

    let decision = second.certificate(CASH, &[Committed]);
    assert_eq!(net.end(end([Committed, Committed, Void]), vec![decision]), Ok(()));
    assert_eq!(net.chain(CASH).keys_held(), 0);
    assert_eq!(
        net.chain(CASH).views(&[Money::balance(BOB.address())]),
        [View::Counter(Range { low: 70, high: 70 })]
    );
    net.restart(CASH);
    assert_eq!(net.offer_round(CASH, third.candidates[&CASH].base, 3, &[late.id]), None);
    assert_eq!(net.open_links(CASH), [first.at(CASH).whole()], "it is open until its seal");

    net.next_slot();
    assert!(net.open_links(CASH).is_empty());
    let block = net.block(CASH, first.at(CASH).height).unwrap();
    assert_eq!(block.linked[0].void, [(2, late.id)]);
    assert!(block.linked[0].settled_at_ms >= block.seal.header.sealed_at_ms);
}

#[test]
fn a_split_round_can_be_proved_though_one_ledger_never_gets_its_end() {
    let mut net = start();
    let [bobs, alices, vetoed] =
        [(&BOB, 1), (&ALICE, 1), (&BOB, 4)].map(|(who, seats)| net.sign(who, checkout(who, seats)));
    let first = net.round(0, &[&bobs]);
    net.decide(&first, &[Committed]);
    let split = net.round(7, &[&vetoed, &alices]);
    assert_eq!(net.settle(CASH, split.certificate(CASH, &[Void, Committed])), Ok(()));
    assert_eq!(net.settle(TICKETS, split.certificate(TICKETS, &[Void, Void])), Ok(()));
    let end = end_of(&split, CASH, &[(&bobs, Committed), (&alices, Committed), (&vetoed, Void)]);
    assert_eq!(net.end(end, Vec::new()), Ok(()));
    net.wait_ms(6000);

    let [finalized, unended] = BOTH.map(|ledger| {
        net.restart(ledger);
        let request = Request::SettledRounds { height: split.at(ledger).height, group: BUILDER.group };
        let Response::Rounds(rounds) = net.ask(gateway(), ledger, request) else { panic!() };
        assert_eq!(Vec::from_iter(rounds.iter().map(|it| it.round)), [0, 7]);
        Vec::from_iter(rounds.into_iter().map(|it| it.into_certificate().unwrap()))
    });
    assert_eq!((net.open_links(CASH).len(), net.open_links(TICKETS).len()), (0, 1));
    let lies = [0, 1].map(|round| finalized[round].contradiction(&unended[round], &net.network));
    assert_eq!(lies, [None, Some(alices.id)]);
}

#[test]
fn a_block_takes_only_its_own_kind_of_offer() {
    let mut net = start();
    let alices = net.sign(&ALICE, checkout(&ALICE, 1));
    net.stage_everywhere(&alices);
    let base = net.base(CASH);
    assert!(net.offer(CASH, base, &[alices.id]).is_none());
    assert_eq!(net.chain(CASH).base(), Some(base), "it says so at once, and not at the seal");

    let round = net.round(0, &[&alices]);
    net.set_round_ms(0);
    let base = net.base(CASH);
    assert_eq!(net.offer_round(CASH, base, 0, &[alices.id]), None);
    net.decide(&round, &[Void]);
    net.land(&alices);
    assert_eq!(net.owns(&ALICE), (70, 1));
    assert_eq!(net.end(end_of(&round, CASH, &[(&alices, Void)]), Vec::new()), Ok(()));
    assert!(net.open_links(CASH).is_empty());
}

#[test]
fn the_cap_on_parts_is_for_all_rounds_together_and_a_void_place_gives_its_room_back() {
    let mut net = start();
    net.set_policy(
        CASH,
        StandardPolicy { block_size: BlockSize { singles: 9, parts: 1 }, ..Default::default() },
    );
    for _ in 0..2 {
        let (alices, bobs) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 1)));
        let rounds = [(&bobs, Void, true), (&alices, Committed, true), (&bobs, Void, false)];
        for (index, (bundle, decision, has_room)) in (0..).zip(rounds) {
            let round = net.round(index, &[bundle]);
            assert_eq!(round.vetoes(CASH).is_empty(), has_room, "round {index}");
            net.decide(&round, &[decision]);
        }
        net.next_slot();
    }
}

#[test]
fn staging_is_answered_before_the_log_has_it_and_is_logged_with_the_round() {
    let mut net = start();
    let (alices, bobs) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 1)));
    let is_logged = |net: &mut Net, bundle: &CheckedBundle| matches!(net.ask(BUILDER, CASH, Request::Recall(vec![bundle.id])), Response::Staged(kept) if kept[0]);
    assert!(net.stage(CASH, alices.to_signed()));
    net.wait_ms(200);
    assert!(!is_logged(&mut net, &alices));
    let base = net.base(CASH);
    assert!(net.offer_round(CASH, base, 0, &[alices.id]).unwrap().vote.vetoes.is_empty());
    assert!(is_logged(&mut net, &alices));

    assert!(net.stage(CASH, bobs.to_signed()));
    net.next_slot();
    assert!(is_logged(&mut net, &bobs), "the seal takes along what no round has");
}

/// At a cut, Alice's checkout for 90 is undecided. Her single for 50 was saved a slot ago, and so was one of Bob's.
pub(crate) fn cut_with_round_open() -> (Net, Link, [CheckedBundle; 2]) {
    let mut net = start_without_early_singles();
    let singles = [net.sign(&ALICE, pay(&ALICE, 50)), net.sign(&BOB, pay(&BOB, 1))];
    singles.iter().for_each(|single| assert!(net.save(single).is_ok()));
    let alices = net.sign(&ALICE, checkout(&ALICE, 3));
    let round = net.round(0, &[&alices]);
    net.next_slot();
    (net, round, singles)
}

#[test]
fn a_single_that_meets_a_round_at_the_cut_runs_when_that_is_settled_and_no_other_waits() {
    for decision in [Void, Committed] {
        let (mut net, round, [alices, bobs]) = cut_with_round_open();
        let height = round.at(CASH).height + 1;
        assert_eq!(net.status(&bobs), Status::Applied { at: height });
        assert!(!net.status(&alices).is_final());
        assert!(net.chain(CASH).awaits_cut(&[Money::balance(ALICE.address())]));
        let later = net.sign(&BOB, pay(&BOB, 2));
        assert!(net.save(&later).is_ok());
        let read = Request::Read { slot: net.slot(), keys: Vec::new(), close_ms: 0, unconfirmed: true };
        let read = net.send(BUILDER, CASH, read);
        net.wait_ms(50);
        assert!(net.answer(read).is_none(), "there is no base until the own section is fixed");

        net.decide(&round, &[decision]);
        assert!(matches!(net.await_answer(read), Response::Base { base, .. } if base.height == height));
        assert_eq!(net.failure(&alices), (decision == Committed).then_some(Reason::InsufficientFunds));
        assert!(!net.status(&later).is_final(), "it was saved after the cut");
        net.next_slot();
        let own = Vec::from_iter(net.block(CASH, height).unwrap().own.iter().map(|single| single.id));
        assert_eq!(own, [bobs.id, alices.id][..if decision == Void { 2 } else { 1 }]);
    }
}

#[test]
fn such_a_single_fails_as_held_in_time_if_no_decision_comes_and_later_cuts_wait_for_nothing() {
    let (mut net, round, [alices, _]) = cut_with_round_open();
    net.wait_ms(290);
    assert_eq!(net.failure(&alices), None);
    net.wait_ms(20);
    assert_eq!(net.failure(&alices), Some(Reason::Held));

    let again = net.sign(&ALICE, pay(&ALICE, 50));
    assert!(net.save(&again).is_ok());
    assert_eq!(net.next_block(), round.at(CASH).height + 2);
    assert_eq!(net.failure(&again), Some(Reason::Held));
}

#[test]
fn a_new_leader_fixes_an_own_section_that_it_finds_open() {
    let (mut net, round, [alices, bobs]) = cut_with_round_open();
    net.restart(CASH);
    net.wait_ms(20);
    assert_eq!(net.failure(&alices), None, "it has time to wait for the round");
    net.wait_ms(290);
    assert_eq!(net.failure(&alices), Some(Reason::Held));
    net.next_slot();
    assert_eq!(net.block(CASH, round.at(CASH).height + 1).unwrap().own[0].id, bobs.id);
}

#[test]
fn a_deferred_single_that_has_expired_by_a_step_of_the_clocks_does_not_land_in_the_old_block() {
    let (mut net, round, [alices, _]) = cut_with_round_open();
    let decision = round.certificate(CASH, &[Void]);
    // A running replica would take the step only 20 s later.
    net.node(CASH).move_clock(25_000);
    net.restart(CASH);
    net.send(BUILDER, CASH, Request::Settle(decision));
    net.wait_ms(2000);
    assert_eq!(net.chain(CASH).keys_held(), 0);
    assert!(!matches!(net.status(&alices), Status::Applied { .. }));
}

#[test]
fn a_deferred_single_that_has_expired_during_an_outage_does_not_land_in_the_old_block() {
    let (mut net, round, [alices, _]) = cut_with_round_open();
    let decision = round.certificate(CASH, &[Void]);
    net.freeze_ms(25_000);
    net.send(BUILDER, CASH, Request::Settle(decision));
    net.wait_ms(2000);
    assert_eq!(net.chain(CASH).keys_held(), 0);
    assert_eq!(net.failure(&alices), Some(Reason::Expired));
}

#[test]
fn where_no_round_may_fit_in_a_slot_a_block_that_was_read_waits_for_its_first() {
    let mut network = sb_protocol::Network { slot_ms: 80, ..network() };
    network.builders.truncate(1);
    let mut net = Net::start_on(network, &Rulebook::standard());
    net.set_round_ms(20);
    let alices = net.sign(&ALICE, checkout(&ALICE, 1));
    net.stage_everywhere(&alices);
    net.next_slot();
    let base = net.base(CASH);
    net.wait_ms(90);
    assert!(net.offer_round(CASH, base, 0, &[alices.id]).is_some());
    net.wait_ms(10);
    assert_eq!(net.chain(CASH).height(), base.height);

    let unread = net.next_block();
    assert_eq!(net.next_block(), unread + 1, "a block that nobody reads is sealed on time");
}

#[test]
fn a_look_ahead_shows_a_top_up_that_is_passed_on_and_no_help_from_rival_buyers() {
    let mut net = start_without_early_singles();
    let (carol, dave) = (sb_protocol::Wallet::derive(0, "user", 2), sb_protocol::Address([9; 20]));
    let keys = [BOB.address(), dave, carol.address()].map(Money::balance);
    assert_eq!(net.ahead(CASH, &keys), []);
    for (payer, payee) in [(&*ALICE, carol.address()), (&carol, dave)] {
        let single = net.sign(payer, vec![Step::transfer(CASH, payer.address(), payee, 40)]);
        assert!(net.save(&single).is_ok());
        net.ahead(CASH, &keys);
    }
    assert_eq!(
        net.ahead(CASH, &keys),
        [(1, View::Counter(Range { low: 0, high: 40 }))],
        "Carol keeps nothing"
    );

    net.next_slot();
    for _ in 0..3 {
        let single = net.sign(&BOB, pay(&BOB, 60));
        assert!(net.save(&single).is_ok());
    }
    assert_eq!(net.ahead(CASH, &keys), [(0, View::Counter(Range { low: 40, high: 100 }))]);
    assert_eq!(net.ahead(TICKETS, &[Ticketing::seats_left(GIG)]), []);
}

#[test]
fn singles_wait_briefly_for_a_decision_and_share_its_write() {
    let mut net = start();
    let (first, second) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 1)));
    let round = net.round(0, &[&first]);
    net.decide(&round, &[Committed]);
    let round = net.round(1, &[&second]);
    // The next decision is due 10 ms after each single comes.
    let send = |net: &mut Net| {
        net.wait_ms(30);
        let bundles = vec![net.sign(&ALICE, pay(&ALICE, 1)).to_signed()];
        let save = Request::Save { bundles, watch: false, within_ms: Vec::new(), senders: Vec::new() };
        let asked = net.send(gateway(), CASH, save);
        net.wait_ms(10);
        assert!(net.answer(asked).is_none());
        asked
    };

    let shared = send(&mut net);
    net.send(BUILDER, CASH, Request::Settle(round.certificate(CASH, &[Committed])));
    assert!(matches!(net.answer(shared), Some(Response::Saved(_))));
    let alone = send(&mut net);
    net.wait_ms(10);
    assert!(matches!(net.answer(alone), Some(Response::Saved(_))), "no decision has come");
}

#[test]
fn the_answer_to_a_save_tells_an_early_single_from_its_repeats() {
    let mut net = start();
    let single = net.sign(&ALICE, pay(&ALICE, 1)).to_signed();
    let unfunded = net.sign(&BOB, pay(&BOB, 1000)).to_signed();
    let bundles = vec![unfunded, single.clone(), single];
    let save = Request::Save { bundles, watch: true, within_ms: Vec::new(), senders: Vec::new() };
    let Response::SavedAndRan { verdicts, ran } = net.ask(gateway(), CASH, save.clone()) else {
        panic!("none has run")
    };
    assert_eq!(ran, [false, true, false]);
    assert!(matches!(verdicts[1], Ok((_, Status::Applied { .. }))) && verdicts[1] == verdicts[2]);
    assert!(matches!(net.ask(gateway(), CASH, save), Response::Saved(again) if again == verdicts));
}

#[test]
fn a_part_and_a_sale_under_a_limit_that_is_put_back_do_not_both_land() {
    for format in [11, Format::newest().number] {
        let (mut net, show) = (start_in(format), Name::new("show"));
        let step =
            |action, amount| Step { asset: show, amount, ..Step::new(TICKETS, action, ISSUER.address()) };
        let create =
            Step { price: 1, accepts: vec![action::kind::PAYMENTS], ..step(action::CREATE_EVENT, 100) };
        let create = net.sign(&ISSUER, vec![create, step(action::SET_LIMIT, 4)]);
        net.save(&create).unwrap();
        (0..3).for_each(|_| _ = net.next_slot());

        let sale = Step { to: ALICE.address(), ..step(action::SELL_TICKET, 2) };
        let sale = net.sign(&ISSUER, vec![step(action::SET_LIMIT, 2), sale, step(action::SET_LIMIT, 4)]);
        let is_early = matches!(net.save(&sale), Ok(Status::Applied { .. }));
        let pay = Step::transfer(CASH, ALICE.address(), ISSUER.address(), 2);
        let purchase = net.sign(&ALICE, vec![pay, Step::buy_ticket(TICKETS, ALICE.address(), show, 2, 1)]);
        let is_held = net.round(0, &[&purchase]).vetoes(TICKETS).is_empty();
        assert_eq!((is_early, is_held), (format > 11, format == 11), "in format {format}");

        (0..3).for_each(|_| _ = net.next_slot());
        let other = Step { asset: Name::new("other"), ..create.bundle.steps[0].clone() };
        let other = net.sign(&ISSUER, vec![other]);
        assert!(matches!(net.save(&other), Ok(Status::Applied { .. })), "singles run early again");
    }
}

#[test]
fn a_leader_looks_ahead_beside_thousands_of_huge_singles_that_depend_on_a_part() {
    let (mut net, most) = (start(), sb_protocol::MAX_AMOUNT);
    let issue =
        Step { to: ALICE.address(), amount: most - 1000, ..Step::new(CASH, action::ISSUE, ISSUER.address()) };
    let issue = net.sign(&ISSUER, vec![issue]);
    net.save(&issue).unwrap();
    net.next_slot();
    let open = net.sign(&ALICE, checkout(&ALICE, 1));
    net.round(0, &[&open]);

    let payee = |number: u16| sb_protocol::Address(number.to_be_bytes().repeat(10).try_into().unwrap());
    for first in [1, 1001, 2001] {
        let spend_all = |number| vec![Step::transfer(CASH, ALICE.address(), payee(number), most - 900)];
        let bundles =
            (first..first + 1000).map(|number| net.sign(&ALICE, spend_all(number)).to_signed()).collect();
        net.ask(
            gateway(),
            CASH,
            Request::Save { bundles, watch: false, within_ms: Vec::new(), senders: Vec::new() },
        );
    }
    assert_eq!(net.chain(CASH).singles_waiting(), 3000);

    let ahead = net.ahead(CASH, &[Money::balance(ALICE.address())]);
    assert_eq!(ahead, [(0, View::Counter(Range { low: 0, high: most - 900 }))]);
}

#[test]
fn a_cell_that_a_saved_single_may_not_put_back_counts_as_changed() {
    let mut net = start_without_early_singles();
    let open = net.sign(&ALICE, checkout(&ALICE, 1));
    net.round(0, &[&open]);
    let govern = |action| Step { to: BOB.address(), ..Step::new(CASH, action, ISSUER.address()) };
    let grant = net.sign(&ISSUER, vec![govern(action::GRANT)]);
    // It succeeds only if the open part is void.
    let spend = Step::transfer(CASH, ALICE.address(), SHOP, 100);
    let revoke = Bundle { steps: vec![govern(action::REVOKE), spend], ..grant.bundle.clone() };
    let revoke = CheckedBundle::new(grant.id, revoke, Default::default());

    let mut ahead = sb_ledger::engine::Ahead::default();
    net.chain(CASH).engine().foresee(&[&grant, &revoke], &mut ahead);
    assert!(ahead.unsure.contains(&sb_execution::Authority::grant(BOB.address())));
}
