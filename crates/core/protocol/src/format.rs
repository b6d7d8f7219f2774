//! The numbered formats of what nodes send and store.
//!
//! A network uses one format at a time, and a program has a range of them. It reads all of its range, but sends and
//! stores only what the network's format allows. So two releases work side by side, and either can take the other's
//! place, until the operator switches the network to a format that only the newer has.
//!
//! The range has two lower bounds. Data from [`Format::OLDEST_READ`] on opens, and its log replays by the rules that it
//! ran by. But a node runs only in a network from [`Format::OLDEST_RUN`] on, so an older one is switched while stopped.

/// Those that a logged network file may name, oldest first. None is ever taken out, since old logs replay by it.
const BUILT_IN: &[Format] =
    &[Format { number: Format::FIRST }, Format { number: 10 }, Format { number: 11 }, Format { number: 12 }];

/// The first format that has each rule or form. Code compares the format in force with one of these, never with a number.
///
/// Those up to [`Format::OLDEST_RUN`] matter only for old logs and files. What a running node sends or logs needs none of them.
pub mod since {
    /// A block lists its singles in the order in which they ran. Before, it was that of their arrival.
    pub const SINGLES_AS_THEY_RAN: u16 = 10;
    /// A single with too many fates to try lands if it has room at worst.
    pub const ROOM_AT_WORST: u16 = 10;
    /// A step forward of the time does not shorten a bundle's life, and witnesses can deny a step.
    pub const DOUBTS_MORE: u16 = 10;
    /// The time that contracts see does not follow a step of the clocks at once.
    pub const LEAPS_BOUNDED: u16 = 10;
    /// A builder group tells its links apart while history moves, and so can set some aside. Before, a ledger that was
    /// late kept all later links on the disks.
    pub const SETS_ASIDE_FOR_MOVES: u16 = 10;
    /// On an EVM ledger a gap in nonces has its own reason, access lists cost fuel, and failures cannot take all shared fuel.
    pub const SECOND_EVM_RULES: u16 = 10;
    /// Only the present issuer mints an EVM ledger's money. That of a new ledger asks who the issuer is, and keeps no copy.
    pub const MINT_FOLLOWS_ISSUER: u16 = 10;
    /// As a transaction, a step has 1 as the `s` of its signature. Before, it had 0.
    pub const STEP_SIGNATURE_ONE: u16 = 10;
    /// A bucket's prefix is written as it is given. Before, some of its letters were escaped.
    pub const PLAIN_PREFIXES: u16 = 10;
    /// A network file can name a mirror of the history store.
    pub const HISTORY_MIRROR: u16 = 10;

    /// The nonce of a step, as a transaction, fits in 31 bits.
    pub const LOW_STEP_NONCES: u16 = 11;
    /// A raw transaction that has reverted is refused until its sender's nonce moves.
    pub const REVERTS_ARE_FINAL: u16 = 11;
    /// A checkpoint's head begins with the number of its format. See [`wire::versioned`](crate::wire::versioned).
    pub const VERSIONED_HEADS: u16 = 11;
    /// What an EVM ledger refuses to run fails as `rule_broken`, and a simulation gives the cause of a failure.
    pub const EVM_CAUSES: u16 = 11;
    /// A `call` with data fails if it finds neither code nor a precompile.
    pub const CALLS_NEED_CODE: u16 = 11;
    /// A bundle may have `expect-log` steps.
    pub const EXPECTED_LOGS: u16 = 11;
    /// A saved single never runs once a cut has heard from outside that it has expired.
    pub const TOO_LATE_SINGLES: u16 = 11;
    /// Keys can change.
    pub const KEY_CHANGES: u16 = 11;
    /// A ledger can leave.
    pub const DEPARTURES: u16 = 11;
    /// A ledger can belong to another party.
    pub const OWNERS: u16 = 11;
    /// A network file can set `round_ms`, which splits each slot's link into rounds.
    pub const ROUNDS: u16 = 11;
    /// Blocks are shelved in the [`packed`](crate::packed) form, and statuses without what their neighbours share.
    /// A table copies nothing forward while its journal is short.
    pub const SHORT_RECORDS: u16 = 11;
    /// A ticketing ledger reserves seats, records their prices, and lets holders return and redeem tickets.
    pub const CARTS_AND_DOORS: u16 = 11;

    /// A ledger logs its engine's notes, by which an EVM ledger keeps the cursors of installed filters.
    pub const LOGGED_CURSORS: u16 = 12;
    /// A ledger keeps the ceilings that early singles have relied on, and a single that went on after a halt is not early.
    pub const EARLY_CEILINGS: u16 = 12;
    /// A ledger keeps a part's status until its block is finalized, and compares reads by the places that it has voted on.
    /// A block that is dated back runs no single early that expires before the next cut.
    pub const ONE_FRONTIER: u16 = 12;
    /// A follower tells its leader which callers are looking for it.
    pub const SEARCHES_REPORTED: u16 = 12;
    /// A replica that has missed a change of its group's key asks its peers for the secret.
    pub const SECRETS_FROM_PEERS: u16 = 12;
    /// A cart that an open part writes lapses as a settled one does, and a lapsed cart shows when it ended.
    pub const OPEN_CARTS_LAPSE: u16 = 12;
    /// An archive that waits for a silent peer shows starting replicas what its disk holds.
    pub const STARTING_REPORTS: u16 = 12;
    /// A group that saves nothing for want of its archives or witnesses says that, and not that it is overloaded.
    pub const WAITING_SAID: u16 = 12;
    /// A raw transaction that has surely failed is refused until its sender's nonce moves. A plain payment's estimate varies.
    pub const RAW_FAILURES_ARE_FINAL: u16 = 12;
    /// A ledger's leader watches keys for a simulation.
    pub const WATCHED_KEYS: u16 = 12;
    /// No single takes a lapsed cart early.
    pub const NO_EARLY_LAPSES: u16 = 12;
    /// Several rounds of a builder group may be open, and a link of rounds may open before the last has ended.
    pub const OVERLAPPING_ROUNDS: u16 = 12;
    /// A ledger can ask a builder group what it has committed, and so answer a read of a key that has open parts.
    pub const TALLIES: u16 = 12;
    /// A builder group keeps what receipts need of a link that one ledger settles long after the others.
    pub const LATE_RECEIPTS: u16 = 12;
}

/// One format. What it adds to the types is decided where they are used, by its number.
#[derive(Debug, Clone, Copy)]
pub struct Format {
    /// One more than that of the format before it.
    pub number: u16,
}

/// This program does not have the network's format.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum MissingFormat {
    /// The program is too old.
    #[error(
        "the network has been switched to format {0}, and this program's newest is {newest}. There is no way back \
         after a switch: install a release that has format {0}, and it carries on with the data as it is",
        newest = Format::newest().number
    )]
    Later(u16),
    /// The program is too new.
    #[error(
        "the network file names format {0}, and the oldest that a file can name is {oldest}",
        oldest = Format::FIRST
    )]
    Earlier(u16),
    /// The program reads the format, but does not run in it.
    #[error(
        "the network file is from before format {oldest}, the oldest in which this program runs. Stop every host, run \
         `superbuilder admin switch-format`, and give each host its new network file. All data is kept",
        oldest = Format::OLDEST_RUN
    )]
    OnlyRead,
}

impl Format {
    /// The oldest whose data and backups open.
    pub const OLDEST_READ: u16 = 8;
    /// That of a network whose file names none.
    pub const FIRST: u16 = 9;
    /// The oldest in which a node runs. It is the newest of the last release, so that both can work side by side.
    pub const OLDEST_RUN: u16 = 11;

    /// Those in which a node of this program runs.
    pub fn runnable() -> std::ops::RangeInclusive<u16> {
        Self::OLDEST_RUN..=Self::newest().number
    }

    /// This program's, oldest first.
    pub fn all() -> &'static [Self] {
        BUILT_IN
    }

    /// The last of those.
    pub fn newest() -> Self {
        *Self::all().last().expect("some are built in")
    }

    /// One of those.
    pub fn numbered(number: u16) -> Result<Self, MissingFormat> {
        match Self::all().iter().find(|format| format.number == number) {
            Some(&format) => Ok(format),
            None if number > Self::newest().number => Err(MissingFormat::Later(number)),
            None => Err(MissingFormat::Earlier(number)),
        }
    }
}
