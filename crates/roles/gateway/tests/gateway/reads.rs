use sb_client::{
    ApiError, Item, Report,
    api::{Cancel, GetBalance, GetBlock, GetHealth, GetStatuses, Reading, Simulate},
};
use sb_execution::{
    CellView, Range, View,
    kinds::{Event, Sale, Terms},
};
use sb_group::{Request, Response, Trouble};
use sb_protocol::{
    Address, AsOf, BundleId, Cancellation, Failure, Name, Network, Reason, Signature, Step,
    action::{REFUND_TICKET, kind},
    wire,
};

use crate::stage::*;

const AS_OF: AsOf = AsOf::new(4, true);

/// Answers a look with this range for every counter, and with every cell empty.
fn show(stage: &mut Stage, ledger: Name, low: u64, high: u64) {
    show_with_cell(stage, ledger, Range { low, high }, &CellView::default());
}

fn show_with_cell(stage: &mut Stage, ledger: Name, range: Range, cell: &CellView) {
    let asked = stage.asked(ledger);
    let Request::Look { keys, .. } = &asked.request else { panic!("not a look") };
    let view = |is_cell| if is_cell { View::Cell(cell.clone().into()) } else { View::Counter(range) };
    let views = keys.iter().map(|key| view(key.is_cell())).collect();
    stage.respond(&asked, Response::Seen { as_of: AS_OF, views, checksums: Default::default() });
}

#[test]
fn a_balance_that_an_open_part_may_change_is_in_doubt() {
    let mut stage = Stage::new();
    for (high, answer) in [(50, Ok(Reading { value: 50, as_of: AS_OF })), (60, Err(ApiError::InDoubt))] {
        let call = stage.call(GetBalance { ledger: MONEY, account: ALICE });
        show(&mut stage, MONEY, 50, high);
        assert_eq!(stage.answer(&call), Some(answer));
    }
}

#[test]
fn a_read_of_the_wrong_group_is_invalid() {
    let mut stage = Stage::new();
    for ledger in [TICKETS, BUILDER, Name::new("nowhere")] {
        let call = stage.call(GetBalance { ledger, account: ALICE });
        assert!(matches!(stage.answer(&call), Some(Err(ApiError::InvalidRequest(_)))));
    }
}

#[test]
fn a_leaders_trouble_or_nonsense_becomes_a_typed_error() {
    let table = [
        (Response::Trouble(Trouble::InDoubt), ApiError::InDoubt),
        (Response::Trouble(Trouble::NotFound), ApiError::NotFound),
        (Response::Trouble(Trouble::Pruned), ApiError::Pruned),
        (Response::Block(vec![0xff; 9].into()), ApiError::Unavailable),
        (Response::Done, ApiError::Unavailable),
    ];
    let mut stage = Stage::new();
    for (response, error) in table {
        let call = stage.call(GetBlock { ledger: MONEY, height: 1 });
        let asked = stage.asked(MONEY);
        stage.respond(&asked, response);
        assert_eq!(stage.answer(&call), Some(Err(error)));
    }
}

#[test]
fn a_down_group_makes_only_its_own_statuses_unavailable() {
    let mut stage = Stage::new();
    stage.kill_leader(BUILDER);
    let ids = vec![id_of(&purchase(1)), id_of(&payment(1)), BundleId([9; 32])];
    let call = stage.call(GetStatuses { ids: ids.clone() });
    let asked = stage.asked(MONEY);
    stage.respond(&asked, Response::Statuses(vec![Ok(APPLIED)]));
    stage.pass(2100);
    let report = |index: usize, status| Item(Ok(Report { id: ids[index], status }));
    let expected =
        vec![Item(Err(ApiError::Unavailable)), report(1, APPLIED), Item(Err(ApiError::UnknownHome))];
    assert_eq!(stage.answer(&call), Some(Ok(expected)));

    let call = stage.call(GetHealth {});
    let groups = stage.answer(&call).unwrap().unwrap().groups;
    assert_eq!(groups.iter().map(|group| group.leader).collect::<Vec<_>>(), [Some(0), Some(0), None]);
}

#[test]
fn a_cancellation_with_no_answer_may_have_taken_effect() {
    let mut stage = Stage::new();
    let cancellation = Cancellation { id: id_of(&payment(1)), signature: Signature::default() };
    let call = stage.call(Cancel { cancellation });
    stage.pass(2100);
    assert_eq!(stage.answer(&call), Some(Err(ApiError::OutcomeUnknown)));
}

#[test]
fn a_simulation_fails_only_if_the_bundle_would_whichever_way_the_open_parts_go() {
    let table = [
        ((120, 120), Ok(None)),
        ((0, 119), Ok(Some(Failure::at(1, MONEY, Reason::InsufficientFunds)))),
        ((0, 120), Err(ApiError::InDoubt)),
    ];
    let mut stage = Stage::new();
    for ((low, high), expected) in table {
        let call = stage.call(Simulate { bundle: payment(1).bundle });
        show(&mut stage, MONEY, low, high);
        assert_eq!(stage.answer(&call).unwrap().map(|simulation| simulation.failure), expected);
    }
    let call = stage.call(Simulate { bundle: purchase(1).bundle });
    show(&mut stage, MONEY, 0, 120);
    show(&mut stage, TICKETS, 0, 0);
    assert_eq!(
        stage.answer(&call).unwrap().unwrap().failure,
        Some(Failure::at(2, TICKETS, Reason::NotFound))
    );
}

#[test]
fn a_simulation_foresees_the_veto_of_a_refund_that_needs_its_holder() {
    let (mut stage, holder) = (Stage::new(), Address([2; 20]));
    let refund = Step::new(TICKETS, REFUND_TICKET, ALICE);
    let refund = Step { to: holder, asset: Name::new("final"), amount: 1, payment: 1, ..refund };
    let bundle = signed(1, vec![Step::transfer(MONEY, ALICE, holder, 10), refund]).bundle;
    let vetoed = Failure::at(2, TICKETS, Reason::Vetoed);
    for (accepts, expected) in
        [(vec![kind::PAYMENTS], None), (vec![kind::PAYMENTS, kind::LOYALTY], Some(vetoed))]
    {
        let terms = Terms { payee: ALICE, price: 10, accepts };
        let event =
            Event { records_prices: false, terms, seats: 100, numbered: false, sale: Sale::default() };
        let cell = CellView { value: wire::encode(&event).into(), ..CellView::default() };
        let call = stage.call(Simulate { bundle: bundle.clone() });
        for _ in 0..if expected.is_none() { 2 } else { 1 } {
            show(&mut stage, MONEY, 10, 10);
            show_with_cell(&mut stage, TICKETS, Range { low: 1, high: 1 }, &cell);
        }
        assert_eq!(stage.answer(&call).unwrap().unwrap().failure, expected);
    }
}

/// Simulates a payment of 10 on each of two ledgers. They show Alice these balances, for as long as they are asked.
fn simulate_two_payments(looks: [[u64; 2]; 2]) -> Option<Failure> {
    let mut ledgers = network(1).ledgers;
    ledgers.iter_mut().for_each(|ledger| ledger.kind = kind::PAYMENTS);
    let mut stage = Stage::of(Network { ledgers, ..network(1) });
    let steps = [MONEY, TICKETS].map(|ledger| Step::transfer(ledger, ALICE, Address([2; 20]), 10));
    let call = stage.call(Simulate { bundle: signed(1, steps.into()).bundle });
    for [first, second] in looks {
        show(&mut stage, MONEY, first, first);
        show(&mut stage, TICKETS, second, second);
        if let Some(answer) = stage.answer(&call) {
            return answer.unwrap().failure;
        }
    }
    panic!("two looks are enough")
}

/// A bundle moves Alice's 10 from the first ledger to the second, between their answers.
#[test]
fn a_simulation_does_not_succeed_on_half_a_bundle() {
    let lacks_funds = Failure::at(1, MONEY, Reason::InsufficientFunds);
    assert_eq!(simulate_two_payments([[10, 10], [0, 10]]), Some(lacks_funds));
    assert_eq!(simulate_two_payments([[10, 10], [10, 10]]), None);
}
