//! The numbered formats of what nodes send and store.
//!
//! A network uses one format at a time, and a program has a range of them. It reads all of its range, but sends and
//! stores only what the network's format allows. So two releases work side by side, and either can take the other's
//! place, until the operator switches the network to a format that only the newer has.

/// Oldest first. A release keeps the newest format of the release before it.
const BUILT_IN: &[Format] = &[Format { number: Format::FIRST }, Format { number: 10 }, Format { number: 11 }];

/// The first format that has each rule or form. Code compares the format in force with one of these, never with a number.
pub mod since {
    /// The nonce of a step, as a transaction, fits in 31 bits.
    pub const LOW_STEP_NONCES: u16 = 11;
    /// A raw transaction that has reverted is refused until its sender's nonce moves.
    pub const REVERTS_ARE_FINAL: u16 = 11;
    /// A checkpoint's head begins with the number of its format. See [`wire::versioned`](crate::wire::versioned).
    pub const VERSIONED_HEADS: u16 = 11;
    /// A group logs the marks that it has witnessed with all their fields.
    pub const WHOLE_MARKS: u16 = 11;
    /// An archive tells its groups which of its incarnations only a pause has ended.
    pub const TOLD_PAUSES: u16 = 11;
    /// A home refuses a new bundle with an empty name in `accepts`.
    pub const NO_EMPTY_ACCEPTS: u16 = 11;
    /// Gateways keep the cursors of Ethereum's installed filters at the ledger's leader too.
    pub const SHARED_CURSORS: u16 = 11;
    /// What an EVM ledger refuses to run fails as `rule_broken`, and a simulation gives the cause of a failure.
    pub const EVM_CAUSES: u16 = 11;
    /// A `call` with data fails if it finds neither code nor a precompile.
    pub const CALLS_NEED_CODE: u16 = 11;
    /// A bundle may have `expect-log` steps.
    pub const EXPECTED_LOGS: u16 = 11;
    /// A builder group logs each ledger's last unprotected mark.
    pub const LOGGED_UNPROTECTED_MARKS: u16 = 11;
    /// A saved single never runs once a cut has heard from outside that it has expired.
    pub const TOO_LATE_SINGLES: u16 = 11;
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
        "the network file is of format {0}, and this program's oldest is {oldest}. First upgrade to a release that \
         has both, and run `superbuilder admin switch-format`",
        oldest = Format::all()[0].number
    )]
    Earlier(u16),
}

impl Format {
    /// That of a network whose file names none.
    pub const FIRST: u16 = 9;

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
