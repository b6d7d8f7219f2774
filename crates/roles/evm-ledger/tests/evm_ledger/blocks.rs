//! Blocks, receipts and logs, against alloy's own encodings and roots.

use alloy_consensus::{Block, BlockBody, proofs};
use alloy_primitives::{B256, Bloom, TxKind, U256, hex, logs_bloom};
use alloy_rlp::Encodable;
use alloy_sol_types::SolEvent;
use alloy_trie::root::state_root_ref_unhashed;
use sb_contracts::{MONEY, Money, tickets_address};
use sb_eth::{Answer, At, Detail, LogFilter, Query, Transactions, Unanswerable};
use sb_ledger::engine::{Holding, Landing, Single, Workers};
use sb_protocol::{BundleId, CheckedBundle, Failure, LinkAt, Name, Reason, Step, wire};
use sb_store::{HashIndex, StoreConfig, StreamId};

use crate::{ledger::*, shop::*};

/// Its block 2 has two checkouts, and then 40 singles of all forms.
fn busy_ledger() -> (Ledger, Vec<B256>) {
    let mut ledger = Ledger::found();
    ledger.cut(&[]);
    let sales = [0, 1, 2].map(checkout);
    let link = ledger.link(&sales.each_ref());
    ledger.settle(link, &[void(1, &sales[1]), committed(2, &sales[2])]);
    ledger.settle(link, &[committed(0, &sales[0])]);
    let singles =
        Vec::from_iter((0..20).flat_map(|it| [pay(3, it % 3, 1), raw(4, it, address(5).into(), &[])]));
    ledger.cut(&Vec::from_iter(&singles));
    (ledger, [&sales[2], &sales[0]].into_iter().chain(&singles).flat_map(hashes).collect())
}

#[test]
fn a_block_lists_parts_as_they_were_settled_and_then_singles_under_stock_roots() {
    let (ledger, expected) = busy_ledger();
    check_block_2(ledger, &expected);
}

#[test]
fn a_block_that_is_hashed_by_several_threads_has_stock_roots() {
    let mut ledger = Ledger::found();
    let singles = Vec::from_iter((0..700).map(|it| pay(it % 7, it % 5, 1)));
    ledger.cut(&[]);
    ledger.cut(&Vec::from_iter(&singles));
    check_block_2(ledger, &Vec::from_iter(singles.iter().flat_map(hashes)));
}

fn check_block_2(mut ledger: Ledger, expected: &[B256]) {
    let from_memory = ledger.block(At::Latest).unwrap();
    ledger.cut(&[]);
    let (head, transactions) = ledger.block(At::Number(2)).unwrap();
    assert_eq!((&head, &transactions), (&from_memory.0, &from_memory.1));

    let envelopes = Vec::from_iter(transactions.iter().map(|it| it.executed.envelope().unwrap()));
    let receipts = Vec::from_iter(transactions.iter().map(|it| it.receipt()));
    let header = &head.header;
    assert_eq!(Vec::from_iter(envelopes.iter().map(|it| *it.tx_hash())), expected);
    assert_eq!(header.transactions_root, proofs::calculate_transaction_root(&envelopes));
    assert_eq!(header.receipts_root, proofs::calculate_receipt_root(&receipts));
    assert!(receipts.iter().zip(&envelopes).all(|(receipt, it)| receipt.tx_type() == it.tx_type()));
    assert_eq!(header.logs_bloom, logs_bloom(transactions.iter().flat_map(|it| &it.executed.logs)));
    assert_ne!(header.logs_bloom, Bloom::ZERO);
    assert_eq!(header.gas_used, transactions.iter().map(|it| it.executed.gas_used).sum::<u64>());
    assert_eq!(header.parent_hash, ledger.block(At::Number(1)).unwrap().0.hash);
    assert_eq!((head.hash, header.timestamp), (header.hash_slow(), START_MS / 1000 + 1));
    let body =
        BlockBody { transactions: envelopes, ommers: Vec::new(), withdrawals: Some(Default::default()) };
    assert_eq!(head.size_bytes, Block::new(header.clone(), body).length() as u64);
}

#[test]
fn each_block_and_transaction_is_found_by_its_hash_before_and_after_it_is_stored() {
    let (mut ledger, expected) = busy_ledger();
    let (head, transactions) = ledger.block(At::Latest).unwrap();
    let not_found = Err(No::Because(Unanswerable::NotFound));
    for _ in 0..2 {
        let at = At::Hash(head.hash);
        let Ok(Answer::Block(block)) = ledger.ask(Query::Block { at, detail: Detail::Hashes }) else {
            panic!()
        };
        assert_eq!(block.transactions, Transactions::Hashes(expected.clone()));
        for transaction in &transactions {
            let found = ledger.ask(Query::Transaction { hash: transaction.hash });
            assert_eq!(found, ledger.ask(Query::TransactionAt { at, index: transaction.index }));
            let Ok(Answer::Transaction(found)) = found else { panic!("{found:?}") };
            assert_eq!(
                (found.block_hash, found.base_fee, &found.included),
                (head.hash, BASE_FEE, transaction)
            );
            assert_eq!(ledger.ask(Query::HasLanded { hash: transaction.hash }), Ok(Answer::Landed(true)));
        }
        let mistyped = |hash: B256| hash ^ B256::with_last_byte(1);
        assert_eq!(ledger.ask(Query::Transaction { hash: mistyped(expected[0]) }), not_found);
        assert_eq!(ledger.ask(Query::HasLanded { hash: mistyped(expected[0]) }), Ok(Answer::Landed(false)));
        assert_eq!(ledger.ask(Query::TransactionAt { at, index: u32::MAX }), not_found);
        for at in [At::Hash(mistyped(head.hash)), At::Number(ledger.height + 1), At::Number(u64::MAX)] {
            assert_eq!(ledger.ask(Query::Block { at, detail: Detail::Full }), not_found);
            assert_eq!(ledger.ask(Query::BlockHeads { newest: at, count: 2 }), not_found);
            assert_eq!(ledger.ask(Query::Balance { account: MONEY, at }), not_found);
        }
        ledger.cut(&[]);
    }
}

#[test]
fn a_transaction_has_landed_however_many_have_come_after_it() {
    let mut ledger = Ledger::found_on(StoreConfig::default(), &genesis_file());
    let payment = raw(0, 0, address(1).into(), &[]);
    ledger.cut(&[&payment]);
    ledger.cut(&[]);
    // To run so many would take minutes, so their hashes go straight into the index.
    let mut replica = ledger.steady;
    let mut index = HashIndex::open(&mut replica.store, StreamId(44)).unwrap();
    for number in 0..7_500_000 {
        index.add(&mut replica.store, &U256::from(number).to_le_bytes(), u64::MAX);
    }
    replica.restart();
    let question = wire::encode(&Query::HasLanded { hash: hashes(&payment)[0] });
    assert_eq!(replica.ask_bytes(&question), Ok(Answer::Landed(true)));
}

#[test]
fn each_state_root_is_what_alloy_makes_of_the_state_as_of_that_block() {
    let mut ledger = Ledger::found();
    ledger.cut(&[&pay(0, 1, OPENING_MONEY), &raw(2, 0, address(3).into(), &[])]);
    let swap = swap(1, 2, 5);
    let link = ledger.link(&[&swap]);
    ledger.cut(&[]);
    ledger.settle(link, &[committed(0, &swap)]);
    ledger.cut(&[&pay(2, 0, 7)]);

    let mut genesis: alloy_genesis::Genesis = serde_json::from_slice(&genesis_file()).unwrap();
    let root = |number| ledger.block(At::Number(number)).unwrap().0.header.state_root;
    assert_eq!(root(0), state_root_ref_unhashed(&genesis.alloc));
    for number in 1..=3 {
        for (&account, it) in &mut genesis.alloc {
            let at = At::Number(number);
            it.balance = ledger.word(Query::Balance { account, at }).unwrap();
            it.nonce = Some(ledger.word(Query::Nonce { account, at }).unwrap().to());
            for (&slot, value) in it.storage.iter_mut().flatten() {
                *value = ledger.word(Query::Storage { account, slot: slot.into(), at }).unwrap().into();
            }
        }
        assert_eq!(root(number), state_root_ref_unhashed(&genesis.alloc));
    }
    assert!(root(0) != root(1) && root(1) == root(2) && root(2) != root(3));
}

#[test]
fn logs_are_found_by_contract_and_topic_with_their_places() {
    let (mut ledger, _) = busy_ledger();
    ledger.cut(&[&pay(6, 0, 1)]);
    let search = |filter| match ledger.ask(Query::Logs(filter))? {
        Answer::Logs(logs) => {
            Ok(Vec::from_iter(logs.iter().map(|it| (it.block.number, it.transaction_index, it.log_index))))
        }
        other => panic!("{other:?}"),
    };
    let all = LogFilter { from: At::Number(0), ..LogFilter::default() };
    assert_eq!(search(all.clone()).unwrap().len(), 4 + 20 + 1);
    assert_eq!(
        search(LogFilter { addresses: vec![tickets_address(GIG)], ..all.clone() }),
        Ok(vec![(2, 1, 1), (2, 3, 3)])
    );
    let from = [3, 6].map(|user| address(user).into_word()).to_vec();
    let topics = [vec![Money::Transfer::SIGNATURE_HASH], from, vec![address(0).into_word()], Vec::new()];
    let expected = (0..20).step_by(3).map(|it| (2, 4 + 2 * it, 4 + it)).chain([(3, 0, 0)]);
    assert_eq!(search(LogFilter { topics, to: At::Number(3), ..all.clone() }), Ok(expected.collect()));
    assert_eq!(
        search(LogFilter { from: At::Latest, to: At::Number(1), ..all }),
        Err(No::Because(Unanswerable::BadRange))
    );
}

#[test]
fn pruning_keeps_the_genesis_and_never_calls_a_pruned_thing_absent() {
    let (mut ledger, expected) = busy_ledger();
    (0..3).for_each(|_| ledger.cut(&[]));
    ledger.command(|engine, store| engine.tidy(store, 4));
    let pruned = Err(No::Because(Unanswerable::Pruned { oldest: 4 }));
    assert_eq!(ledger.heads().oldest, 4);
    assert_eq!(ledger.ask(Query::Block { at: At::Number(3), detail: Detail::Hashes }), pruned);
    assert_eq!(ledger.ask(Query::Transaction { hash: expected[0] }), pruned);
    assert_eq!(ledger.ask(Query::Logs(LogFilter { from: At::Number(0), ..LogFilter::default() })), pruned);
    assert_eq!(ledger.block(At::Number(0)).unwrap().0.header.number, 0);
    let Ok(Answer::BlockHeads(heads)) = ledger.ask(Query::BlockHeads { newest: At::Latest, count: u64::MAX })
    else {
        panic!("some are kept")
    };
    assert_eq!(Vec::from_iter(heads.iter().map(|it| it.header.number)), [4, 5]);
}

#[test]
fn a_deployed_contract_sees_the_hash_of_the_block_before() {
    // Deploys the code `sstore(0, blockhash(number() - 1))`.
    let (creation, code) = (hex!("66 60014303405f55 5f52 6007 6019 f3"), hex!("60014303405f55"));
    let (mut ledger, account) = (Ledger::found(), address(SELLER).create(0));
    ledger.cut(&[&raw(SELLER, 0, TxKind::Create, &creation)]);
    ledger.cut(&[&raw(0, 0, account.into(), &[])]);
    let seen = ledger.word(Query::Storage { account, slot: U256::ZERO, at: At::Latest });
    assert_eq!(seen, Ok(ledger.block(At::Number(1)).unwrap().0.hash.into()));
    assert_eq!(ledger.ask(Query::Code { account, at: At::Latest }), Ok(Answer::Code(code.into())));
    assert_eq!(ledger.ask(Query::Code { account, at: At::Number(0) }), Ok(Answer::Code([].into())));
}

/// A ledger of format 10 with a contract whose code is `sstore(0, OPCODE())`.
fn with_a_reader_of(opcode: u8) -> (Ledger, alloy_primitives::Address) {
    let (mut ledger, creation) =
        (Ledger::found(), [&[0x62, opcode][..], &hex!("5f55 5f52 6003 601d f3")].concat());
    ledger.format = Some(10);
    ledger.cut(&[&raw(SELLER, 0, TxKind::Create, &creation)]);
    (ledger, address(SELLER).create(0))
}

#[test]
fn nothing_that_reads_the_time_lands_while_that_is_behind() {
    let (mut ledger, contract) = with_a_reader_of(0x42);
    let (reading, plain, mut part) =
        (raw(0, 0, contract.into(), &[]), pay(1, 2, 1), swap(3, 2, 1).bundle.clone());
    let from = part.steps[0].from;
    part.steps.push(Step::call(LEDGER, from, sb_eth::from_eth(contract), &[1][..]));
    let part = CheckedBundle::new(BundleId([7; 32]), part, Default::default());
    let singles = [&reading, &plain].map(|bundle| Single { bundle, may_wait: true });
    (ledger.start_ms, ledger.max_leap_ms) = (ledger.start_ms + 125_000, 11_000);

    assert_eq!(ledger.try_cut(&singles, 9), [Landing::Waits, Landing::Landed { place: 0 }]);
    let link = LinkAt { height: 2, slot: ledger.start_ms / 1000 - 1, group: Name::new("builder"), number: 1 };
    let held = ledger.command(|engine, _| {
        engine.begin_batch(link);
        engine.hold(&[&part], None)
    });
    assert_eq!(held, [Holding::NotNow]);
    ledger.link(&[]);

    ledger.max_leap_ms = u64::MAX;
    ledger.cut(&[&reading]);
    let seen = ledger.word(Query::Storage { account: contract, slot: U256::ZERO, at: At::Latest });
    assert_eq!(seen, Ok(U256::from(START_MS / 1000 + 127)));
    ledger.link(&[&part]);
}

#[test]
fn no_read_of_the_present_sees_the_time_while_that_is_behind() {
    let (mut ledger, contract) = with_a_reader_of(0x42);
    let call = || Box::new(sb_eth::Call { to: Some(contract), ..Default::default() });
    let is_refused =
        |ledger: &Ledger, query| format!("{:?}", ledger.ask(query).unwrap()).contains("catching up");
    let mut bundle = swap(3, 2, 1).bundle.clone();
    bundle.steps.push(Step::call(LEDGER, bundle.steps[0].from, sb_eth::from_eth(contract), &[1][..]));
    (ledger.start_ms, ledger.max_leap_ms) = (ledger.start_ms + 125_000, 11_000);
    ledger.cut(&[]);

    assert!(is_refused(&ledger, Query::Call { call: call(), at: At::Latest }));
    assert!(is_refused(&ledger, Query::Call { call: call(), at: At::Finalized }));
    assert!(is_refused(&ledger, Query::Estimate { call: call() }));
    assert!(!is_refused(&ledger, Query::Call { call: call(), at: At::Number(2) }));
    let simulated = ledger.ask(Query::Simulate { bundle }).unwrap().into_simulation().unwrap();
    assert_eq!(simulated.failure, Some(sb_protocol::Failure::at(3, LEDGER, sb_protocol::Reason::TooBusy)));

    ledger.max_leap_ms = u64::MAX;
    ledger.cut(&[]);
    assert!(!is_refused(&ledger, Query::Call { call: call(), at: At::Latest }));
}

#[test]
fn a_call_at_an_earlier_block_has_no_randomness_either() {
    let (mut ledger, contract) = with_a_reader_of(0x44);
    ledger.cut(&[]);
    let call = sb_eth::Call { to: Some(contract), ..Default::default() };
    let answer = ledger.steady.ask_bytes(&Query::Call { call: call.into(), at: At::Number(1) }.encode());
    assert!(format!("{answer:?}").contains("PREVRANDAO"), "{answer:?}");
}

#[test]
fn block_time_stands_still_after_clocks_were_ahead() {
    let mut ledger = Ledger::found();
    let times = [0, 60, 2, 3, 62].map(|start_s| {
        ledger.start_ms = START_MS + 1000 * start_s;
        ledger.cut(&[]);
        ledger.block(At::Latest).unwrap().0.header.timestamp - START_MS / 1000
    });
    // Parts may have been held with the time of the slot after.
    assert_eq!(times, [0, 60, 61, 61, 62]);
}

#[test]
fn the_effects_of_the_next_block_cover_a_blocks_hash() {
    let [one, other] = [1, 2].map(|amount| {
        let mut ledger = Ledger::found();
        ledger.cut(&[&raw(0, 0, address(amount).into(), &[])]);
        ledger.cut(&[]);
        ledger.steady.effects
    });
    assert_ne!(one, other);
}

#[test]
fn singles_wait_for_room_and_for_holds_while_they_may() {
    let mut ledger = Ledger::found();
    ledger.cut(&[]);
    ledger.link(&[&swap(0, 1, OPENING_MONEY)]);
    let [held, also_held, poor, good, extra] =
        [(0, 1), (0, 1), (2, 9_999), (3, 1), (4, 1)].map(|it| pay(it.0, 5, it.1));
    let mut singles =
        [&held, &also_held, &poor, &good, &extra].map(|bundle| Single { bundle, may_wait: false });
    singles[1].may_wait = true;
    let failed = |reason| Landing::Failed(Failure::at(1, LEDGER, reason));
    let expected = [
        failed(Reason::Held),
        Landing::Waits,
        failed(Reason::Reverted),
        Landing::Landed { place: 0 },
        Landing::Waits,
    ];
    assert_eq!(ledger.try_cut(&singles, 4), expected);
}

#[test]
fn a_bad_genesis_or_question_is_refused() {
    let error =
        Replica::found(b"{\"alloc\":\n{\"0x1\": {}}}".into(), Workers::default()).err().unwrap().to_string();
    assert!(error.contains("0x1 is no address") && error.contains("line 2"), "{error}");
    assert_eq!(Ledger::found().steady.ask_bytes(&[0xff; 3]), Err(No::Because(Unanswerable::Malformed)));
}

#[test]
fn logs_are_not_searched_for_in_blocks_that_do_not_exist_yet() {
    let (ledger, _) = busy_ledger();
    let [first, next, later] = [0, ledger.heads().latest + 1, 99].map(At::Number);
    for (from, to) in [(first, next), (next, At::Latest), (next, later), (later, next)] {
        let search = Query::Logs(LogFilter { from, to, ..LogFilter::default() });
        assert_eq!(ledger.ask(search), Err(No::Because(Unanswerable::BadRange)));
    }
}

/// What becomes of `single` at the next cut, in `format`.
fn landing_in(ledger: &mut Ledger, format: u16, single: &sb_protocol::CheckedBundle) -> Landing {
    [&mut ledger.steady, &mut ledger.restarted].into_iter().for_each(|it| it.engine.set_format(format));
    ledger.try_cut(&[Single { bundle: single, may_wait: false }], 1)[0]
}

#[test]
fn a_gap_in_nonces_is_not_told_as_held_but_a_log_of_format_9_replays_as_it_was() {
    for (format, reason) in [(9, Reason::Held), (10, Reason::NotFound)] {
        let landing = landing_in(&mut Ledger::found(), format, &raw(0, 1, address(5).into(), &[]));
        assert_eq!(landing, Landing::Failed(Failure::at(1, LEDGER, reason)));
    }
}
