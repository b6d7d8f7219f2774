//! Who acts in a history, and the steps that they take.

use std::sync::LazyLock;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope, TypedTransaction};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Address, Signature, U256, keccak256};
use sb_eth::{from_eth, to_eth};
use sb_protocol::{Bundle, BundleId, CheckedBundle, Hash, Name, Salt, Step, Wallet};

/// The EVM ledger.
pub const LEDGER: Name = Name::new("payments-1");
/// Where each bundle has its other part.
pub const OTHER_LEDGER: Name = Name::new("payments-0");
/// The EVM ledger's chain id.
pub const CHAIN_ID: u64 = 77;
/// The wei in one of a call's `amount`.
pub const GWEI: u64 = 1_000_000_000;
/// How many have keys.
pub const SIGNERS: usize = 3;

static WALLETS: LazyLock<[Wallet; SIGNERS]> =
    LazyLock::new(|| std::array::from_fn(|number| Wallet::derive(0, "evm-fuzz", number as u64)));

/// One of the [`SIGNERS`].
pub fn signer(number: usize) -> Address {
    to_eth(WALLETS[number].address())
}

/// An account without a key. It can take any step but a raw one, since `sb-evm` does not check signatures.
pub fn stranger(number: u64) -> Address {
    Address::from_word(keccak256(number.to_be_bytes()))
}

/// A `call` with no value.
pub fn call(from: Address, to: Address, data: Vec<u8>) -> Step {
    Step::call(LEDGER, from_eth(from), from_eth(to), data)
}

/// A `transfer` of the money of `ledger`.
pub fn transfer(ledger: Name, from: Address, to: Address, amount: u64) -> Step {
    Step::transfer(ledger, from_eth(from), from_eth(to), amount)
}

/// A `raw` step, signed by one of the [`SIGNERS`].
pub fn raw(from: Address, fields: TxEip1559) -> Step {
    raw_of_any_type(from, TxEip1559 { chain_id: CHAIN_ID, ..fields }.into())
}

/// The same for a transaction that names its chain itself.
pub fn raw_of_any_type(from: Address, fields: TypedTransaction) -> Step {
    let wallet = WALLETS.iter().find(|wallet| wallet.address() == from_eth(from)).expect("it has a key");
    let signature = wallet.sign_digest(&Hash(fields.signature_hash().0));
    let signed = fields.into_signed(Signature::from_raw_array(&signature.0).expect("it was just made"));
    Step::raw(LEDGER, wallet.address(), TxEnvelope::from(signed).encoded_2718())
}

/// A bundle with these steps, and one more on another ledger. Its id comes from `number`.
pub fn part(number: u64, steps: impl IntoIterator<Item = Step>) -> CheckedBundle {
    bundle(number, steps.into_iter().chain([transfer(OTHER_LEDGER, signer(0), signer(1), 1)]).collect())
}

/// A single with these steps, all moved to the EVM ledger. Its id comes from `number`.
pub fn single(number: u64, steps: impl IntoIterator<Item = Step>) -> CheckedBundle {
    bundle(number, steps.into_iter().map(|step| Step { ledger: LEDGER, ..step }).collect())
}

fn bundle(number: u64, steps: Vec<Step>) -> CheckedBundle {
    let salt = Salt(number.to_be_bytes());
    let bundle = Bundle { network: Name::new("fuzz"), steps, expires_at: u32::MAX, salt };
    CheckedBundle::new(BundleId(keccak256(salt.0).0), bundle, Default::default())
}

/// The data that calls a Solidity function whose arguments are all words.
pub fn solidity_data(signature: &str, arguments: &[U256]) -> Vec<u8> {
    let selector = keccak256(signature).into_iter().take(4);
    selector.chain(arguments.iter().flat_map(U256::to_be_bytes::<32>)).collect()
}

/// An address as an argument.
pub fn word(address: Address) -> U256 {
    address.into_word().into()
}
