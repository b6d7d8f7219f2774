//! How a `call` or `transfer` step appears as an Ethereum transaction.
//!
//! It is an ordinary EIP-1559 transaction, so that stock tools read it, hash it and find the block's roots. Its `r` is
//! the bundle's id, and its nonce is 2^30 plus the step's number. Nobody has the key that its signature
//! recovers, so that account's nonce stays 0, and nobody can land a raw transaction with the same hash. The nonce is high
//! so that no wallet takes a step for the replacement of its own transaction.

use alloy_consensus::{Signed, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Signature, TxKind, U256, hex, keccak256};
use sb_protocol::{BundleId, Step, action, format::since};

use crate::{Settings, authority, to_eth};

/// The gas of each `call` and `transfer`.
pub const STEP_GAS: u64 = 2_000_000;

const WEI_PER_GWEI: u64 = 1_000_000_000;
/// Of `transfer(address,uint256)`.
const TRANSFER_SELECTOR: [u8; 4] = hex!("a9059cbb");

/// The fields of a step's transaction that no signer has chosen. A form is never changed, since blocks have it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum StepForm {
    /// Its `s` is 0. go-ethereum refuses a whole block that has this.
    Format9,
    /// Its `s` is 1. Its nonce is still above 2^48, and indexers that keep nonces in 32 bits stop at it.
    Format10,
    /// Its nonce is above 2^30 instead.
    Format11,
}

impl StepForm {
    /// Every form, oldest first.
    pub const ALL: [Self; 3] = [Self::Format9, Self::Format10, Self::Format11];

    /// That of the steps which a ledger begins in this `format`, after its first cut there.
    pub fn in_format(format: u16) -> Self {
        match format {
            since::LOW_STEP_NONCES.. => Self::Format11,
            since::STEP_SIGNATURE_ONE.. => Self::Format10,
            _ => Self::Format9,
        }
    }

    fn nonce(self, number: u8) -> u64 {
        (if self >= Self::Format11 { 1 << 30 } else { 1 << 48 }) + u64::from(number)
    }
}

/// The message that a `call`, a `transfer` or one of the [issuer's steps](authority) sends.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StepCall {
    /// The step's signer.
    pub from: Address,
    /// What is called.
    pub to: Address,
    /// In wei.
    pub value: U256,
    /// The call's data.
    pub input: Bytes,
}

impl StepCall {
    /// `None` for any other action, and for a `transfer` on a ledger without money.
    pub fn of(step: &Step, settings: &Settings) -> Option<Self> {
        let (from, to, amount) = (to_eth(step.from), to_eth(step.to), U256::from(step.amount));
        if step.action == action::CALL {
            let input = step.data.to_bytes().into();
            return Some(Self { from, to, value: amount * U256::from(WEI_PER_GWEI), input });
        }
        if let Some(input) = authority::input_of(step) {
            return Some(Self { from, to: authority::ADDRESS, value: U256::ZERO, input });
        }
        let money = settings.money.filter(|_| step.action == action::TRANSFER)?;
        let units = B256::from(amount * money.scale);
        let input = [&TRANSFER_SELECTOR, &to.into_word()[..], &units[..]].concat().into();
        Some(Self { from, to: money.token, value: U256::ZERO, input })
    }

    /// Its EIP-2718 encoding, as the step with this `number` of the bundle `id`.
    pub fn transaction(
        &self,
        id: BundleId,
        number: u8,
        chain_id: u64,
        settings: &Settings,
        form: StepForm,
    ) -> Bytes {
        let fields = TxEip1559 {
            chain_id,
            nonce: form.nonce(number),
            gas_limit: STEP_GAS,
            max_fee_per_gas: settings.base_fee.into(),
            max_priority_fee_per_gas: 0,
            to: TxKind::Call(self.to),
            value: self.value,
            access_list: Default::default(),
            input: self.input.clone(),
        };
        let signature =
            Signature::new(U256::from_be_bytes(id.0), U256::from(form >= StepForm::Format10), false);
        TxEnvelope::Eip1559(Signed::new_unhashed(fields, signature)).encoded_2718().into()
    }
}

/// The hash under which `eth_` calls find `step`, which has this `number` in the bundle `id`.
pub fn step_hash(
    step: &Step,
    id: BundleId,
    number: u8,
    chain_id: u64,
    settings: &Settings,
    form: StepForm,
) -> Option<B256> {
    if step.action == action::RAW {
        return Some(keccak256(&step.data[..]));
    }
    Some(keccak256(StepCall::of(step, settings)?.transaction(id, number, chain_id, settings, form)))
}
