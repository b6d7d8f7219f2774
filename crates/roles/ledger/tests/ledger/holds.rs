//! What an open part means for singles (rule 3) and for readers (rule 6).

use sb_execution::{Range, View, kinds::Money};
use sb_group::{Request, Response, Trouble};
use sb_protocol::{CheckedBundle, Decision::*, Failure, PartStatus, Reason, Status, Wallet};

use crate::{cast::*, link::Link, net::Net};

/// A network in which an open part holds 60 of Alice's 100.
fn with_open_part() -> (Net, CheckedBundle, Link) {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 2));
    let link = net.link(&[&sale]);
    (net, sale, link)
}

fn alice_pays(net: &mut Net, amount: u64) -> CheckedBundle {
    let single = net.sign(&ALICE, pay(&ALICE, amount));
    net.save(&single).unwrap();
    single
}

fn failed(reason: Reason) -> Status {
    Status::Failed(Failure::at(1, CASH, reason))
}

fn balance(owner: &Wallet) -> Request {
    Request::Look { keys: vec![Money::balance(owner.address())], patient: true }
}

fn range_in(response: Option<Response>) -> Option<(u64, u64)> {
    let Response::Seen { views, .. } = response? else { panic!("not an answer to a look") };
    let View::Counter(Range { low, high }) = views[0] else { panic!("not a counter") };
    Some((low, high))
}

#[test]
fn a_single_fails_as_held_only_if_the_open_part_decides_it() {
    let (mut net, _, link) = with_open_part();
    let singles = [101, 41, 40].map(|amount| alice_pays(&mut net, amount));
    let at = net.next_block();
    let statuses = singles.map(|single| net.status(&single));
    assert_eq!(statuses, [failed(Reason::InsufficientFunds), failed(Reason::Held), Status::Applied { at }]);
    net.decide(&link, &[Committed]);
    assert_eq!(net.owns(&ALICE), (0, 2));
}

#[test]
fn a_single_that_has_time_waits_one_slot_for_the_certificate() {
    for decision in [Void, Committed, Open] {
        let (mut net, _, link) = with_open_part();
        net.wait_ms(900);
        let single = alice_pays(&mut net, 41);
        net.next_slot();
        assert!(matches!(net.status(&single), Status::Pending(_)));

        net.decide(&link, &[decision]);
        let at = net.next_block();
        let expected = match decision {
            Void => Status::Applied { at },
            Committed => failed(Reason::InsufficientFunds),
            Open => failed(Reason::Held),
        };
        assert_eq!(net.status(&single), expected);
    }
}

#[test]
fn what_an_open_part_touches_is_in_doubt_and_nothing_else_is() {
    let (mut net, sale, link) = with_open_part();
    assert_eq!(net.part(CASH, &sale), Err(Trouble::InDoubt));
    assert_eq!(net.block(CASH, link.at(CASH).height), Err(Trouble::InDoubt));
    let proof = net.ask(gateway(), CASH, Request::PartProof(sale.id));
    assert!(matches!(proof, Response::Trouble(Trouble::InDoubt)));
    assert_eq!(range_in(Some(net.ask(gateway(), CASH, balance(&ALICE)))), Some((40, 100)));

    let asked = net.send(gateway(), CASH, balance(&BOB));
    assert_eq!(range_in(net.answer(asked)), Some((100, 100)), "at once");
    assert!(net.block(CASH, link.at(CASH).height + 1).is_ok());
}

#[test]
fn a_reader_who_saw_one_half_never_sees_the_other_absent() {
    let (mut net, sale, link) = with_open_part();
    net.settle(TICKETS, link.certificate(TICKETS, &[Committed])).unwrap();
    assert_eq!(net.part(TICKETS, &sale), Ok(PartStatus::Included { height: link.at(TICKETS).height }));
    assert_eq!(net.part(CASH, &sale), Err(Trouble::InDoubt));
}

#[test]
fn a_reader_waits_briefly_and_is_answered_as_the_certificate_comes() {
    for (decision, money, is_in_chain) in [(Committed, 40, true), (Void, 100, false)] {
        let (mut net, sale, link) = with_open_part();
        let [look, part] = [balance(&ALICE), Request::Part(sale.id)].map(|it| net.send(gateway(), CASH, it));
        net.wait_ms(300);
        assert!(net.answer(look).is_none() && net.answer(part).is_none());

        net.decide(&link, &[decision]);
        assert_eq!(range_in(net.answer(look)), Some((money, money)));
        let Some(Response::Part(status)) = net.answer(part) else { panic!("no word on the part") };
        assert_eq!(status != PartStatus::Absent, is_in_chain);
    }
}

#[test]
fn an_instalment_frees_its_own_parts_and_the_block_waits_for_the_last() {
    let mut net = Net::start();
    let (first, second) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 1)));
    let link = net.link(&[&first, &second]);
    let at = link.at(CASH).height;

    net.decide(&link, &[Open, Committed]);
    assert_eq!(net.owns(&BOB), (70, 1));
    assert_eq!((net.part(CASH, &first), net.block(CASH, at)), (Err(Trouble::InDoubt), Err(Trouble::InDoubt)));

    net.decide(&link, &[Void, Committed]);
    let section = net.block(CASH, at).unwrap().linked.remove(0);
    assert_eq!((section.void, section.committed), (vec![(0, first.id)], vec![second.into()]));
    assert_eq!(net.chain(CASH).keys_held(), 0);
}
