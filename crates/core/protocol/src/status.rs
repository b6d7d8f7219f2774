//! What became of a bundle.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Name;

macro_rules! reasons {
    ($($(#[$doc:meta])* $variant:ident = $name:literal,)*) => {
        /// Why a bundle failed. Disks hold these by their order, so add new ones at the end.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
        pub enum Reason {
            $($(#[$doc])* #[serde(rename = $name)] $variant,)*
            /// What a client makes of a reason of a later release. No node gives it, stores it or takes it.
            #[serde(rename = "unrecognized", skip_deserializing)]
            #[schemars(skip)]
            Unrecognized,
        }

        impl Reason {
            /// Every reason that a node gives, in order.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Its name in the public API.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                    Self::Unrecognized => "unrecognized",
                }
            }
        }
    };
}

reasons! {
    /// It did not land within the time that it had left when it was saved.
    Expired = "expired",
    /// It needed what an undecided bundle held, and could wait no longer: a single for its 2 s, a bundle
    /// because too many were waiting.
    Held = "held",
    /// A ledger's policy said *never*, or a refund needs the holder's signature: a seat was free, or its event accepts several kinds of money.
    Vetoed = "vetoed",
    /// One of its signers cancelled it.
    Cancelled = "cancelled",
    /// The payer, or for `earn` the merchant, has too little money or too few points. Or the signer has too little ether for gas.
    InsufficientFunds = "insufficient_funds",
    /// The event has too few seats left, or the seller has too few items listed.
    SoldOut = "sold_out",
    /// A numbered seat has an owner already, or is reserved for someone else.
    SeatTaken = "seat_taken",
    /// The event has no such seat, or the step and the event disagree on whether seats are numbered.
    NoSuchSeat = "no_such_seat",
    /// There is no such event, programme or contract, or an earlier nonce of an Ethereum transaction's sender has not landed.
    NotFound = "not_found",
    /// An event or item of that name exists already, or an Ethereum transaction's nonce has been used.
    AlreadyExists = "already_exists",
    /// The signer, or the holder who is to be refunded, does not own the tickets or items that it would give up. Or the
    /// seats that are to be released are not reserved for that account.
    NotOwned = "not_owned",
    /// Only the ledger's issuer may issue, grant, revoke, set the cap or name the next issuer, and only the one
    /// who is named may become it.
    NotIssuer = "not_issuer",
    /// The payment goes to someone other than the seller, or a refund to someone other than the holder.
    WrongPayee = "wrong_payee",
    /// The payment is not exactly the price.
    WrongAmount = "wrong_amount",
    /// The seller does not accept that ledger's money.
    MoneyNotAccepted = "money_not_accepted",
    /// A balance would pass 2^53 - 1.
    Overflow = "overflow",
    /// A rule of a ledger's own kind said no, or an EVM ledger cannot run such a transaction or part. `sb_simulate` then gives the cause.
    RuleBroken = "rule_broken",
    /// The ledger's issuer has not granted the signer the right to create events, items, programmes and contracts.
    NotAuthorised = "not_authorised",
    /// The part would grow the ledger's state beyond its cap. The step named is the part's first.
    StateFull = "state_full",
    /// It was sent before its builder group was overridden, and may have been reported as failed by a replica that
    /// is lost. Only bundles from before the network had archives have this reason.
    Overridden = "overridden",
    /// A single might have needed what undecided bundles held, and its ledger had no time to find out within its 2 s.
    /// Or an EVM ledger had no time to run its part, or was unsure of the block time that it reads. Sign a new one.
    TooBusy = "too_busy",
    /// A single was answered before its ledger's archives had it, and the ledger then lost its disks. It has
    /// no effect, whatever was said of it before. Sign a new one.
    Lost = "lost",
    /// Only an event's organizer may change its sale, reserve its seats, or refund its tickets.
    NotOrganizer = "not_organizer",
    /// The organizer has closed the sale.
    SaleClosed = "sale_closed",
    /// The account would hold more of the event's tickets than its organizer allows.
    OverLimit = "over_limit",
    /// A contract reverted, ran out of gas, or did not emit an expected log. `sb_simulate` gives the revert data.
    Reverted = "reverted",
    /// Another bundle of this signer has landed with the same reference. `sb_getReference` gives its id.
    ReferenceUsed = "reference_used",
    /// The ledger remembers as many references as its cap allows.
    TooManyReferences = "too_many_references",
    /// The ticket for a numbered seat has been used.
    Redeemed = "redeemed",
}

impl Reason {
    /// The one with this name in the public API, or else [`Reason::Unrecognized`].
    pub fn named(name: &str) -> Self {
        Self::ALL.iter().copied().find(|reason| reason.name() == name).unwrap_or(Self::Unrecognized)
    }

    /// JSON may come from a later release. The nodes' own encoding has formats for that, and stays strict.
    fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer).map(|name| Self::named(&name))
        } else {
            Self::deserialize(deserializer)
        }
    }

    /// Whether running a step can come to it. The others say what became of a transaction while it waited.
    pub fn is_of_a_step(self) -> bool {
        !matches!(
            self,
            Self::Expired
                | Self::Held
                | Self::Vetoed
                | Self::Cancelled
                | Self::Overridden
                | Self::TooBusy
                | Self::Lost
        )
    }
}

/// A final failure. Nothing of the bundle took effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
pub struct Failure {
    /// Why.
    #[serde(deserialize_with = "Reason::read")]
    pub reason: Reason,
    /// The step that could not run, counting from 1. `None` if it expired, or was cancelled, overridden or lost.
    pub step: Option<u8>,
    /// That step's ledger.
    pub ledger: Option<Name>,
}

impl Failure {
    /// A failure of one step.
    pub fn at(step: u8, ledger: Name, reason: Reason) -> Self {
        Self { reason, step: Some(step), ledger: Some(ledger) }
    }

    /// A failure of no step in particular.
    pub fn whole(reason: Reason) -> Self {
        Self { reason, step: None, ledger: None }
    }
}

/// What a pending bundle waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitingFor {
    /// The next round or, for a single and on a network without rounds, the next slot.
    Slot,
    /// This ledger, which does not answer.
    Ledger(Name),
    /// The ledgers' votes on the round or link that it is in.
    Votes,
    /// The outcome of another bundle, which holds something that it needs.
    Hold,
}

/// A bundle's status, as the group that saves it knows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Status {
    /// It has not been saved so far. A send that is still on its way may yet save it.
    Unknown,
    /// It is older than the history that is kept, and can never run again.
    Pruned,
    /// It is saved, and will end as one of the two below.
    Pending(WaitingFor),
    /// It is in a block of each of its ledgers.
    Applied {
        /// For a single, the height of that block. For any other, the number of its home's link.
        at: u64,
    },
    /// It is in no block, and never will be.
    Failed(Failure),
    /// It has not been saved, and never can be, whatever any clock says later.
    Never,
}

impl Status {
    /// Whether it is success or failure.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Applied { .. } | Self::Failed(_))
    }

    /// Whether a saved bundle can end so. After an override of format 8, one can end as pruned.
    pub fn is_ending(&self) -> bool {
        self.is_final() || *self == Self::Pruned
    }
}

/// Whether one ledger's chain holds a bundle's part. While the part is open there is no answer
/// but *in doubt*.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PartStatus {
    /// It is not in the chain now.
    Absent,
    /// It is in the chain.
    Included {
        /// The height of its block.
        height: u64,
    },
    /// It is older than the history that is kept.
    Pruned,
}
