//! What a scenario's steps are on an EVM ledger.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Bytes, TxKind, U256, hex};
use anyhow::{Context, Result, ensure};
use sb_audit::{Call, EthSeen, RawAnswer, Record, Seen};
use sb_contracts::{MONEY, box_office_address, buy_data};
use sb_eth::{Money, STEP_GAS, Settings, StepCall, chain_id, from_eth, to_eth};
use sb_protocol::{Address, Genesis, Name, Step};

use crate::{
    Entrances,
    clock::now_us,
    eth::{self, Sending},
    scenario::{Scenario, StepKind},
};

/// Deploys `JUMPDEST PUSH0 JUMP`.
const LOOP_CREATION: &[u8] = &hex!("62 5b5f56 5f 52 6003 601d f3");

/// As much of a shop's settings as decides what transaction a step is.
pub(crate) fn shop_settings() -> Settings {
    Settings { money: Some(Money { token: MONEY, scale: U256::ONE }), ..Settings::default() }
}

/// The call to a box office that stands for a `buy-ticket` step.
pub(super) fn purchase(step: &Step) -> Step {
    let (box_office, data) = (from_eth(box_office_address(step.asset)), buy_data(step.seat, step.amount));
    Step { payment: step.payment, ..Step::call(step.ledger, step.from, box_office, data) }
}

/// The unsigned transaction that does what a `call` or `transfer` step does.
pub fn raw_transaction(network: Name, step: &Step, nonce: u64) -> TxEip1559 {
    let StepCall { to, input, .. } = StepCall::of(step, &shop_settings()).expect("it is a call");
    let chain_id = chain_id(network, step.ledger);
    TxEip1559 { chain_id, nonce, gas_limit: STEP_GAS, to: to.into(), input, ..TxEip1559::default() }
}

/// Where [`deploy_loops`] puts the endless loop.
pub(super) fn loop_address(genesis: &Genesis) -> Address {
    from_eth(to_eth(genesis.issuer).create(0))
}

/// Puts an endless loop on each EVM ledger, if the scenario calls one. Doing so again changes nothing.
pub(crate) async fn deploy_loops(
    scenario: &Scenario,
    seed: u64,
    network: Name,
    entrances: &Entrances,
) -> Result<Record> {
    let mut record = Record::default();
    let is_called = scenario.traffic.iter().any(|stream| stream.steps.contains(&StepKind::Loop));
    for &ledger in scenario.network.evm.iter().filter(|_| is_called) {
        let creation = TxEip1559 {
            chain_id: chain_id(network, ledger),
            gas_limit: STEP_GAS,
            to: TxKind::Create,
            input: Bytes::from_static(LOOP_CREATION),
            ..TxEip1559::default()
        };
        let socket = entrances.connect_eth(0, ledger).await.context("cannot reach a gateway")?;
        let (issuer, asked_ms) = (super::issuer(seed), now_us() / 1000);
        let transaction = eth::sign(&issuer, creation);
        let answers = socket.send(std::slice::from_ref(&transaction)).await;
        let has_landed = answers == Some(vec![Sending::Answered(RawAnswer::Landed)]);
        ensure!(has_landed, "cannot deploy the loop on {ledger}: {answers:?}");
        let seen = Seen::Eth(
            ledger,
            EthSeen::Send { from: issuer.address(), transaction, answer: RawAnswer::Landed },
        );
        record.call(&Call { gateway: 0, asked_ms, answered_ms: now_us().div_ceil(1000), seen });
    }
    Ok(record)
}
