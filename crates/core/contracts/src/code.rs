//! The bytecode that `contracts/compile.mjs` made.

use alloy_primitives::Bytes;

/// One compiled contract.
#[derive(Debug, Clone, Copy)]
pub struct Compiled {
    creation_hex: &'static str,
    runtime_hex: &'static str,
}

macro_rules! compiled {
    ($name:literal) => {
        Compiled {
            creation_hex: include_str!(concat!("../out/", $name, ".bin")),
            runtime_hex: include_str!(concat!("../out/", $name, ".bin-runtime")),
        }
    };
}

/// That of [`Money`](crate::Money). It must not change: ledgers of format 9 have it, and their rules know it by its hash.
pub const MONEY: Compiled = compiled!("Money");
/// The same, but its owner is always the ledger's issuer.
pub const ISSUERS_MONEY: Compiled = compiled!("IssuersMoney");
/// That of [`Tickets`](crate::Tickets).
pub const TICKETS: Compiled = compiled!("Tickets");
/// That of [`BoxOffice`](crate::BoxOffice).
pub const BOX_OFFICE: Compiled = compiled!("BoxOffice");

impl Compiled {
    /// The code that deploys it. The constructor's arguments go after it.
    pub fn creation(self) -> Bytes {
        self.creation_hex.parse().expect("the compiler writes hexadecimal")
    }

    /// The code that it has once deployed.
    pub fn runtime(self) -> Bytes {
        self.runtime_hex.parse().expect("the compiler writes hexadecimal")
    }
}
