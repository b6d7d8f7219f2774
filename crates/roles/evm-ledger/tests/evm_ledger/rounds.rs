//! What rounds ask of the engine: parts that are settled in an open block, and singles that meet a round at the cut.

use sb_eth::{At, LogFilter, Query};
use sb_ledger::engine::{Ahead, Cut, Landing, Single};
use sb_protocol::{Reason, round_number, wire};

use crate::{
    ledger::{Ledger, No, Replica, committed, void},
    shop::*,
};

#[test]
fn rounds_are_read_at_once_and_come_in_the_next_block_which_is_finalized_with_their_link() {
    let mut ledger = Ledger::found();
    ledger.cut(&[]);
    let rounds = [checkout(0), checkout(1)];
    for part in &rounds {
        let round = ledger.link(&[part]);
        ledger.settle(round, &[committed(0, part)]);
    }
    assert_eq!(ledger.money(SELLER, At::Latest), Ok(OPENING_MONEY + 2 * PRICE));

    ledger.cut(&[]);
    let listed = Vec::from_iter(ledger.block(At::Latest).unwrap().1.into_iter().map(|it| it.hash));
    assert_eq!(listed, rounds.each_ref().map(hashes).concat());
    for (unfinalized, finalized) in [(vec![1], 1), (Vec::new(), 2)] {
        for replica in [&mut ledger.steady, &mut ledger.restarted] {
            replica.engine.set_unfinalized(unfinalized.clone());
        }
        assert_eq!(ledger.heads().finalized, finalized);
    }
}

#[test]
fn a_block_waits_for_a_round_only_if_a_single_depends_on_it() {
    for (amount, is_committed) in [(1, true), (600, false), (600, true)] {
        let (mut ledger, part) = (Ledger::found(), swap(0, 1, 600));
        ledger.cut(&[]);
        let round = ledger.link(&[&part]);
        let singles = [pay(2, 3, 5), pay(0, 3, amount)];
        let singles = singles.each_ref().map(|bundle| Single { bundle, may_wait: false });
        let cut = Cut {
            height: 2,
            start_ms: ledger.start_ms,
            max_leap_ms: u64::MAX,
            max_landed: 9,
            may_defer: true,
            is_of_format_8: false,
        };
        let mut landings = ledger.command(|engine, store| engine.cut(store, &singles, cut));
        assert_eq!(landings == [Landing::Deferred; 2], amount == 600);
        if amount == 600 {
            assert_eq!((ledger.heads().latest, ledger.money(2, At::Latest)), (1, Ok(OPENING_MONEY)));
            ledger.settle(round, &[if is_committed { committed(0, &part) } else { void(0, &part) }]);
            landings = ledger.try_cut(&singles, 9);
        }
        let has_failed = matches!(landings[1], Landing::Failed(it) if it.reason != Reason::Held);
        assert_eq!(landings[0], Landing::Landed { place: 0 });
        assert_eq!(has_failed, amount == 600 && is_committed, "{landings:?}");
        assert_eq!((ledger.heads().latest, ledger.money(2, At::Latest)), (2, Ok(OPENING_MONEY - 5)));
    }
}

#[test]
fn a_part_may_be_helped_only_by_a_single_that_names_its_sender_or_its_contract() {
    let top_up = [&[0xa9, 0x05, 0x9c, 0xbb], &address(0).into_word()[..], &[0; 31], &[9]].concat();
    let singles = [
        (pay(1, 0, 9), true),
        (raw(1, 0, sb_contracts::MONEY.into(), &top_up), true),
        (raw(SELLER, 0, sb_contracts::box_office_address(GIG).into(), &[1]), true),
        (pay(1, SELLER, 9), false),
        (raw(1, 0, sb_contracts::MONEY.into(), &[1]), false),
    ];
    let engine = Ledger::found().steady.engine;
    for (single, may_help) in singles {
        let mut ahead = Ahead::default();
        engine.foresee(&[&single], &mut ahead);
        assert_eq!(engine.may_be_helped(&checkout(0), &ahead), may_help, "{single:?}");
    }
}

#[test]
fn a_pause_frees_only_a_read_of_the_present_state_that_no_slow_round_holds() {
    let (mut ledger, sales) = (Ledger::found(), [0, 1].map(checkout));
    ledger.cut(&[]);
    let [slow, _] = [0, 1].map(|at| ledger.link_numbered(round_number(1, at), &[&sales[at as usize]]));
    let balance = |user| Query::MoneyBalance { account: address(user) };
    let search = Query::Logs(LogFilter { from: At::Number(0), to: At::Latest, ..Default::default() });
    let queries = [balance(0), balance(1), balance(SELLER), search];
    assert!(queries.iter().all(|query| ledger.ask(query.clone()) == Err(No::InDoubt)));

    let (Replica { engine, store, .. }, questions) = (&ledger.steady, queries.each_ref().map(wire::encode));
    let questions = questions.each_ref().map(Vec::as_slice);
    assert_eq!(engine.can_answer_beside(store, &questions, &[]), [true, true, true, false]);
    assert_eq!(engine.can_answer_beside(store, &questions, &[slow]), [false, true, false, false]);
}
