//! The contracts of `contracts/samples`, each under three settings of the compiler.

use std::{
    collections::BTreeMap,
    sync::{LazyLock, OnceLock},
};

use alloy_primitives::{Address, Bytes, U256};
use sb_eth::{BlockTime, Call, Money, Settings};

use crate::{
    Stock,
    steps::{SIGNERS, signer, solidity_data, stranger, word},
};

/// How many times each sample's `mint(address)` succeeds.
pub const STOCK: u64 = 300;
/// How many have been sold in each opening state of a sample.
pub const SOLD_AT_OPENING: [u64; 3] = [0, 4, STOCK - 4];

const BUILDS: [(&str, &str); 3] = [
    ("plain", include_str!("../out/samples-plain.json")),
    ("optimized", include_str!("../out/samples-optimized.json")),
    ("via-ir", include_str!("../out/samples-via-ir.json")),
];

/// Every contract under every setting.
pub static ALL: LazyLock<Vec<Sample>> = LazyLock::new(|| {
    let of_build = |(build, json)| {
        let codes: BTreeMap<String, Bytes> = serde_json::from_str(json).expect("the compile script wrote it");
        codes.into_iter().map(move |(name, code)| Sample { name, build, code, openings: Default::default() })
    };
    BUILDS.into_iter().flat_map(of_build).collect()
});

/// One contract under one setting.
#[derive(Debug)]
pub struct Sample {
    /// The contract's name.
    pub name: String,
    /// The setting's name.
    pub build: &'static str,
    code: Bytes,
    openings: [OnceLock<Stock>; SOLD_AT_OPENING.len()],
}

impl Sample {
    /// Where each sample is deployed. It is also the ledger's money.
    pub fn address() -> Address {
        Address::ZERO.create(0)
    }

    /// A ledger with no fee on which `sold` are sold, the last four to signers. That is one of [`SOLD_AT_OPENING`].
    pub fn opening(&self, sold: u64) -> Stock {
        let place = SOLD_AT_OPENING.iter().position(|it| *it == sold).expect("it is one of the openings");
        self.openings[place].get_or_init(|| self.sell(sold)).clone()
    }

    fn sell(&self, count: u64) -> Stock {
        let money = Some(Money { token: Self::address(), scale: U256::from(5) });
        let mut stock = Stock::new(&Settings { base_fee: 0, money, ..Settings::default() });
        assert_eq!(stock.deploy(self.code.clone()), Self::address());
        for left in (0..count).rev() {
            let from = if left < 4 { signer(left as usize % SIGNERS) } else { stranger(left) };
            let call =
                Call { from, to: Some(Self::address()), input: mint_data(from).into(), ..Call::default() };
            assert!(stock.call(&call, BlockTime::default()).is_some_and(|result| result.is_success()));
        }
        stock
    }
}

/// The data of the call that mints for `buyer`.
pub fn mint_data(buyer: Address) -> Vec<u8> {
    solidity_data("mint(address)", &[word(buyer)])
}
