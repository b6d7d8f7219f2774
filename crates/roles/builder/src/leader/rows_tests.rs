use sb_execution::{
    CellView, Range, Scratch, Verdict, View,
    kinds::{Money, Programme, Terms},
};
use sb_protocol::{Address, Bundle, BundleId, Salt, Step, action, wire};

use super::{
    super::staging::tests::{LEDGERS, network},
    *,
};

const SHOP: Address = Address([7; 20]);

/// Pays the shop on one ledger, and takes this `action` for that on another.
fn purchase(action: Name) -> Arc<CheckedBundle> {
    let pay = Step::transfer(LEDGERS[0], Address([1; 20]), SHOP, 10);
    let steps = vec![pay.clone(), Step { payment: 1, ..Step::new(LEDGERS[1], action, pay.from) }];
    let bundle = Bundle { network: Name::new("test"), steps, expires_at: 1, salt: Salt::default() };
    Arc::new(CheckedBundle::new(BundleId::default(), bundle, Default::default()))
}

fn row_of(bundle: &Arc<CheckedBundle>, cells: &Arc<KnownCells>) -> Option<Row> {
    let sheet = Sheet::of(vec![purchase(action::EARN), bundle.clone()]);
    maker(Rulebook::standard().into(), network().into(), cells.clone())(&sheet);
    Row::of(&sheet, 1)
}

#[test]
fn a_bundle_that_breaks_a_ledgers_rules_has_no_row_to_let_it_in() {
    assert!(row_of(&purchase(action::EARN), &Arc::default()).is_some());
    assert!(row_of(&purchase(action::BUY_TICKET), &Arc::default()).is_none());
}

#[test]
fn a_part_goes_as_planned_once_its_cell_has_been_seen_and_until_that_changes() {
    let (earning, cells) = (purchase(action::EARN), Arc::default());
    let goes_as_planned = |points| {
        let row = row_of(&earning, &cells).unwrap();
        let mut state = Scratch::default();
        let part = state.add_planned(row.plans(), Row::parts(Some(&row), &earning)[1].plan.unwrap());
        let terms = Terms { payee: SHOP, price: 1, accepts: vec![LEDGERS[0]] };
        let value = wire::encode(&Programme { terms, points }).into();
        let balance = View::Counter(Range { low: 100, high: 100 });
        let programme = View::Cell(CellView { value, ..CellView::default() }.into());
        assert!(state.take_in(vec![programme, balance.clone(), balance]));
        let Verdict::Yes(effects) = state.run(&Money::Points, &earning.bundle, LEDGERS[1], part) else {
            panic!("the shop has the points")
        };
        cells.note(LEDGERS[1], state.cells_to_guess(part, &effects).collect());
        state.goes_as_planned(part)
    };
    assert_eq!([1, 1, 2, 2].map(goes_as_planned), [false, true, false, true]);
}
