//! Which runs are spared. `sb-evm-fuzz` shows on random contracts that a replay changes no answer.

use alloy_consensus::TxEip1559;
use alloy_primitives::{U256, hex};
use alloy_sol_types::SolCall;
use sb_contracts::{MONEY, Money};
use sb_eth::to_eth;
use sb_evm::Verdict::{self, *};
use sb_protocol::CheckedBundle;

use crate::ledger::{CONTRACT, Ledger, OPENING_MONEY, SELLER};

fn pay(nonce: u64, amount: u64) -> TxEip1559 {
    let input = Money::transferCall { to: to_eth(SELLER), value: U256::from(amount) }.abi_encode().into();
    TxEip1559 { nonce, to: MONEY.into(), input, max_priority_fee_per_gas: 1, ..Default::default() }
}

fn rehearse(ledger: &Ledger, bundles: &[CheckedBundle]) {
    assert_eq!(ledger.evm.rehearse(&ledger.world, ledger.block, bundles.iter()), bundles.len());
}

/// The verdicts of a cut, which must be that of a replica without rehearsals, and how many singles it has replayed.
fn cut(ledger: &mut Ledger, singles: &[CheckedBundle]) -> (Vec<Verdict>, u64) {
    let (due, before) = (Vec::from_iter(singles), ledger.evm.replays());
    let plain = ledger.evm.clone().land(&ledger.world, ledger.block, &due);
    assert_eq!(ledger.evm.land(&ledger.world, ledger.block, &due), plain);
    ledger.world.apply(&plain.changes);
    (plain.verdicts, ledger.evm.replays() - before)
}

#[test]
fn transfers_to_one_seller_are_replayed_though_parts_have_paid_it_since_and_still_hold_it() {
    let mut ledger = Ledger::small();
    assert_eq!(ledger.land(&[ledger.raw(3, pay(0, 1))]), [Yes]);
    let singles = [(0, 0), (1, 0), (1, 1), (2, 0)].map(|(user, nonce)| ledger.raw(user, pay(nonce, 5)));
    rehearse(&ledger, &singles);
    let settled = ledger.open(ledger.pay(1, 7));
    ledger.settle(&settled, true);
    ledger.open(ledger.pay(2, 7));
    assert_eq!(cut(&mut ledger, &singles), (vec![Yes; 4], 4));
}

#[test]
fn a_transfer_is_run_again_if_it_now_fails_or_empties_its_slot_for_less_gas() {
    let mut ledger = Ledger::small();
    assert_eq!(ledger.land(&[ledger.raw(3, pay(0, 1))]), [Yes]);
    let singles = [0, 1, 2].map(|user| ledger.raw(user, pay(0, 5)));
    rehearse(&ledger, &singles);
    for (user, left) in [(0, 4), (1, 5), (2, 6)] {
        let part = ledger.open(ledger.pay(user, OPENING_MONEY - left));
        ledger.settle(&part, true);
    }
    let (verdicts, replays) = cut(&mut ledger, &singles);
    assert!(matches!(verdicts[..], [No(_), Yes, Yes]));
    assert_eq!(replays, 1);
}

#[test]
fn a_single_is_run_again_in_another_block_and_under_other_rules() {
    let changes: [fn(&mut Ledger); 2] = [|it| it.block.timestamp += 1, |it| it.evm.set_time_stale(true)];
    for change in changes {
        let mut ledger = Ledger::small();
        // It stores the time.
        ledger.world.set_code(CONTRACT, hex!("425f55").into());
        let singles = [ledger.single([ledger.poke(0, &[])])];
        rehearse(&ledger, &singles);
        change(&mut ledger);
        assert_eq!(cut(&mut ledger, &singles).1, 0);
    }
}

#[test]
fn a_mint_is_run_ahead_of_its_check_and_again_only_if_another_has_taken_its_number() {
    let mut ledger = Ledger::small();
    let parts = [0, 1].map(|user| ledger.part([ledger.buy(user)]));
    rehearse(&ledger, &parts);
    assert_eq!([ledger.check(&parts), ledger.hold(&parts)], [[Yes, Yes], [Yes, Yes]]);
    assert_eq!(ledger.evm.replays(), 4);
    ledger.settle(&parts, true);
    assert_eq!(ledger.evm.replays(), 5);
}
