//! Rounds overlap, so a busy ledger always has an open part, and some entry on its way through the log.

use std::cell::Cell;

use sb_execution::{
    Key, Range, References, View,
    kinds::{Marketplace, Money},
};
use sb_group::{Message, Request, Response, Trouble};
use sb_protocol::{
    AsOf, Certificate, CheckedBundle,
    Decision::{Committed, Open, Void},
    Genesis, LinkAt, Step, action,
    format::Format,
    round_number, wire,
};

use crate::{
    cast::*,
    link::{number_on, signed},
    net::{Asked, Net},
    rounds::{end_of, offer_of, start, start_in, start_on},
    trio::{Trio, bundle_of, call},
};

fn exactly(value: u64) -> View {
    View::Counter(Range { low: value, high: value })
}

fn cell(view: &View) -> &[u8] {
    let View::Cell(cell) = view else { panic!("{view:?}") };
    cell.certain().expect("it is not in doubt")
}

impl Net {
    fn look(&mut self, ledger: sb_protocol::Name, keys: &[Key]) -> Asked {
        self.send(gateway(), ledger, Request::Look { keys: keys.to_vec(), patient: true })
    }

    fn seen(&self, asked: Asked) -> Option<(AsOf, Vec<View>)> {
        self.answer(asked).map(|answer| match answer {
            Response::Seen { as_of, views, .. } => (as_of, views),
            other => panic!("{other:?}"),
        })
    }

    fn sale(&mut self, buyer: &sb_protocol::Wallet, seats: u64) -> CheckedBundle {
        self.sign(buyer, checkout(buyer, seats))
    }

    fn shops_balance(&self) -> u64 {
        let View::Counter(range) = self.chain(CASH).views(&[Money::balance(SHOP)])[0] else { panic!() };
        range.low
    }

    /// Whether `asked` is answered within a few writes of the log, though `busy` adds an entry before each.
    fn is_answered_beside(&mut self, asked: Asked, mut busy: impl FnMut(&mut Self, u64)) -> bool {
        for turn in 0..4 {
            busy(self, turn);
            self.node(CASH).finish_write();
        }
        self.answer(asked).is_some()
    }
}

#[test]
fn a_decision_and_an_end_wait_for_no_other_links_rounds() {
    let mut net = start();
    let sale = net.sale(&ALICE, 1);
    let old = net.round(0, &[&sale]);
    net.next_slot();
    let base = net.base(CASH);
    net.node(CASH).hold_writes();
    net.send(BUILDER, CASH, offer_of(base, 0, &[]));

    let decision = net.send(BUILDER, CASH, Request::Settle(old.certificate(CASH, &[Committed])));
    let end =
        Request::End { certificate: end_of(&old, CASH, &[(&sale, Committed)]).into(), rounds: Vec::new() };
    let end = net.send(BUILDER, CASH, end);
    assert!(
        net.is_answered_beside(end, |net, turn| _ = net.send(BUILDER, CASH, offer_of(base, 1 + turn, &[])))
    );
    assert!([decision, end].iter().all(|&it| matches!(net.answer(it), Some(Response::Done))));
}

#[test]
fn a_builders_read_waits_for_no_decision_and_a_check_only_for_those_before_it() {
    for is_check in [false, true] {
        let mut net = start();
        let sales = [&ALICE, &BOB, &ALICE, &BOB, &ALICE].map(|buyer| net.sale(buyer, 1));
        let rounds = Vec::from_iter((0..).zip(&sales).map(|(index, sale)| net.round(index, &[sale])));
        let decide = |net: &mut Net, index: u64| {
            net.send(BUILDER, CASH, Request::Settle(rounds[index as usize].certificate(CASH, &[Void])));
        };
        net.node(CASH).hold_writes();
        decide(&mut net, 0);

        let (slot, close_ms, unconfirmed) = (net.slot(), 0, true);
        let read = match is_check {
            true => Request::Check { slot, ids: Vec::new(), linked: 0, close_ms, unconfirmed },
            false => Request::Read { slot, keys: Vec::new(), close_ms, unconfirmed },
        };
        let read = net.send(BUILDER, CASH, read);
        assert_eq!(net.answer(read).is_none(), is_check);
        assert!(net.is_answered_beside(read, |net, turn| decide(net, 1 + turn)));
    }
}

#[test]
fn the_reads_of_many_beats_wait_for_a_slow_cut() {
    let mut net = start();
    net.wait_ms(990);
    net.node(CASH).hold_writes();
    let slot = net.next_slot();
    let read = || Request::Read { slot, keys: Vec::new(), close_ms: 0, unconfirmed: true };
    let reads = Vec::from_iter((0..20).map(|_| net.send(BUILDER, CASH, read())));
    assert!(reads.iter().all(|&read| net.answer(read).is_none()));
    (0..4).for_each(|_| net.node(CASH).finish_write());
    assert!(reads.iter().all(|&read| matches!(net.answer(read), Some(Response::Base { .. }))));
}

#[test]
fn a_read_shows_its_own_moment_with_those_of_its_open_parts_that_land() {
    for (decision, paid) in [(Committed, 90), (Void, 60)] {
        let mut net = start();
        let before = net.shops_balance();
        let [one, two, later, undecided] =
            [(&ALICE, 1), (&BOB, 2), (&BOB, 1), (&ALICE, 1)].map(|(buyer, seats)| net.sale(buyer, seats));
        let (first, second) = (net.round(0, &[&one]), net.round(1, &[&two]));
        let (asked, as_of) = (net.look(CASH, &[Money::balance(SHOP)]), net.chain(CASH).as_of());

        let third = net.round(2, &[&later]);
        net.round(3, &[&undecided]);
        let tip = Step { to: SHOP, amount: 1, ..Step::new(CASH, action::ISSUE, ISSUER.address()) };
        let tip = net.sign(&ISSUER, vec![tip]);
        assert!(net.save(&tip).unwrap().is_final());
        net.decide(&third, &[Committed]);
        net.decide(&second, &[Committed]);
        assert_eq!(net.seen(asked), None);
        net.decide(&first, &[decision]);
        assert_eq!(net.seen(asked), Some((as_of, vec![exactly(before + paid)])));
    }
}

#[test]
fn a_read_leaves_out_a_part_that_was_void_then_and_lands_in_a_later_round() {
    let mut net = start();
    let (before, alices, bobs) = (net.shops_balance(), net.sale(&ALICE, 1), net.sale(&BOB, 2));
    let first = net.round(0, &[&alices, &bobs]);
    let asked = net.look(CASH, &[Money::balance(SHOP)]);
    net.decide(&first, &[Void, Open]);
    let second = net.round(1, &[&alices]);
    net.decide(&second, &[Committed]);
    assert_eq!(net.seen(asked), None);
    net.decide(&first, &[Void, Committed]);
    assert_eq!(net.seen(asked).unwrap().1, [exactly(before + 60)]);
}

#[test]
fn a_read_outlasts_the_seal_and_learns_from_the_end_that_its_part_is_void() {
    let mut net = start();
    net.wait_ms(900);
    let (before, sale) = (net.shops_balance(), net.sale(&ALICE, 1));
    let round = net.round(0, &[&sale]);
    let (asked, as_of) = (net.look(CASH, &[Money::balance(SHOP)]), net.chain(CASH).as_of());
    net.next_slot();
    let later = net.sale(&BOB, 1);
    net.round(0, &[&later]);
    net.end(end_of(&round, CASH, &[(&sale, Void)]), Vec::new()).unwrap();
    assert_eq!(net.seen(asked), Some((as_of, vec![exactly(before)])));
}

#[test]
fn a_read_whose_part_stays_open_is_in_doubt_and_so_is_a_busy_key_in_format_11() {
    for format in [11, Format::newest().number] {
        let mut net = start_in(format);
        let (alices, bobs) = (net.sale(&ALICE, 1), net.sale(&BOB, 1));
        let first = net.round(0, &[&alices]);
        let early = net.look(CASH, &[Money::balance(SHOP)]);
        net.round(1, &[&bobs]);
        let late = net.look(CASH, &[Money::balance(SHOP)]);
        net.decide(&first, &[Committed]);
        net.wait_ms(800);
        assert_eq!([early, late].map(|it| net.seen(it).unwrap().1[0].is_certain()), [format > 11, false]);
    }
}

#[test]
fn a_read_shows_the_bundle_that_has_used_a_reference() {
    let mut net = start();
    let mut order = |buyer, reference: &str| {
        let plain = net.sale(buyer, 1).bundle.with_reference(&reference.parse().unwrap(), &network());
        net.sign(buyer, plain.unwrap().steps)
    };
    let (alices, bobs) = (order(&ALICE, "17"), order(&BOB, "18"));
    let first = net.round(0, &[&alices]);
    let uses = References::uses(ALICE.address(), b"17");
    let asked = net.look(CASH, &[References::user(&uses), uses, References::count()]);
    net.round(1, &[&bobs]);
    net.decide(&first, &[Committed]);
    let (_, views) = net.seen(asked).unwrap();
    assert_eq!((cell(&views[0]), &views[1..]), (&wire::encode(&alices.id)[..], &[1, 1].map(exactly)[..]));
}

#[test]
fn a_read_of_a_busy_listing_shows_it_gone_only_with_its_last_item() {
    let mut network = network();
    network.ledgers[1].kind = action::kind::MARKETPLACE;
    let mut net = start_on(Format::newest().number, network);
    let (item, seller) = (Genesis::COLLECTIBLE, ALICE.address());
    let step = |action, amount| Step { asset: item, amount, ..Step::new(TICKETS, action, seller) };
    let list = Step { price: 1, accepts: vec![action::kind::PAYMENTS], ..step(action::LIST, 2) };
    let list = net.sign(&ALICE, vec![list]);
    net.save(&list).unwrap();
    net.next_slot();

    let keys = [Marketplace::listing(item, seller), Marketplace::listed(item, seller)];
    let [(first, one_left), (second, none_left)] = [0, 1].map(|index| {
        let delist = net.sign(&ALICE, [pay(&ALICE, 1), vec![step(action::DELIST, 1)]].concat());
        (net.round(index, &[&delist]), net.look(TICKETS, &keys))
    });
    net.decide(&second, &[Committed]);
    net.decide(&first, &[Committed]);
    let [one_left, none_left] = [one_left, none_left].map(|asked| net.seen(asked).unwrap().1);
    assert_eq!((cell(&one_left[0]).is_empty(), &one_left[1]), (false, &exactly(1)));
    assert_eq!((cell(&none_left[0]).is_empty(), &none_left[1]), (true, &exactly(0)));
}

/// What three replicas answer to a read of the shop's balance between two rounds, which are void in the end. Followers hear
/// of its cross-checks only from `heard_from_ms` on.
fn read_between_rounds(heard_from_ms: u64) -> Vec<Response> {
    let (now_ms, sales) = (Cell::new(0), [1, 2].map(|seats| bundle_of(checkout(&ALICE, seats))));
    let speak = |uptime_ms, heard: &[(u16, Message)]| {
        now_ms.set(uptime_ms);
        let base = || {
            let mut bases = heard.iter().filter_map(|(_, message)| match message {
                Message::Answer { response: Response::Base { base, .. }, .. } => Some(*base),
                _ => None,
            });
            bases.next().expect("it was read")
        };
        let void = |index: u64| {
            let link = LinkAt::on(&base(), BUILDER.group, round_number(number_on(base()), index));
            let (parts, (votes, signature)) = (vec![(sales[index as usize].0, Void)], Default::default());
            Request::Settle(signed(Certificate { link, ledger: CASH, parts, votes, signature }))
        };
        let request = match uptime_ms {
            2100 => {
                Request::Stage { bundles: sales.clone().map(|it| it.1).to_vec().into(), forget: Vec::new() }
            }
            2110 => {
                Request::Read { slot: START_MS / 1000 + 2, keys: Vec::new(), close_ms: 0, unconfirmed: true }
            }
            2120 => offer_of(base(), 0, &[sales[0].0]),
            2150 => {
                let look = Request::Look { keys: vec![Money::balance(SHOP)], patient: true };
                return vec![(gateway(), call(0, look))];
            }
            2160 => offer_of(base(), 1, &[sales[1].0]),
            2400 | 2401 => void(uptime_ms - 2400),
            _ => return Vec::new(),
        };
        vec![(BUILDER, call(uptime_ms, request))]
    };
    let pass_on = |it| (!matches!(it, Message::CrossCheck(_)) || now_ms.get() >= heard_from_ms).then_some(it);
    let answer = |(_, message)| match message {
        Message::Answer { serial: 0, response, .. } => Some(response),
        _ => None,
    };
    Trio::start_with_rounds(|_, _| {}).run(speak, pass_on).into_iter().filter_map(answer).collect()
}

#[test]
fn a_waiting_read_needs_a_followers_word_and_begins_again_if_the_followers_are_further_on() {
    for heard_from_ms in [0, 2170] {
        let told = read_between_rounds(heard_from_ms);
        assert!(matches!(&told[..], [Response::Seen { views, .. }] if views[0].is_certain()), "{told:?}");
    }
    let told = read_between_rounds(u64::MAX);
    assert!(matches!(told[..], [Response::Trouble(Trouble::Unavailable)]), "{told:?}");
}
