//! The numbered formats of what nodes send and store.
//!
//! A network uses one format at a time, and a program has a range of them. It reads all of its range, but sends and
//! stores only what the network's format allows. So two releases work side by side, and either can take the other's
//! place, until the operator switches the network to a format that only the newer has.

use std::{borrow::Cow, sync::OnceLock};

use crate::wire::NO_NUMBER;

/// Oldest first. A release keeps the newest format of the release before it.
const BUILT_IN: &[Format] = &[Format::plain(Format::FIRST), Format::plain(10), Format::plain(11)];

static OF_THIS_PROGRAM: OnceLock<Vec<Format>> = OnceLock::new();

/// The first format that has each rule or form. Code compares the format in force with one of these, never with a number.
pub mod since {
    /// A checkpoint's head begins with the number of its format. See [`wire::versioned`](crate::wire::versioned).
    pub const VERSIONED_HEADS: u16 = 11;
    /// A group logs the marks that it has witnessed with all their fields.
    pub const WHOLE_MARKS: u16 = 11;
    /// A home refuses a new bundle with an empty name in `accepts`.
    pub const NO_EMPTY_ACCEPTS: u16 = 11;
    /// Gateways keep the cursors of Ethereum's installed filters at the ledger's leader too.
    pub const SHARED_CURSORS: u16 = 11;
}

/// One format. What it adds to the types is decided where they are used, by its number.
#[derive(Debug, Clone, Copy)]
pub struct Format {
    /// One more than that of the format before it.
    pub number: u16,
    /// For messages between nodes.
    pub sent: Option<Packing>,
    /// For the commands in a group's log, and the heads of its checkpoints.
    pub stored: Option<Packing>,
}

/// What a format does to the [wire](crate::wire)'s encoding as a whole, such as compressing it.
#[derive(Debug, Clone, Copy)]
pub struct Packing {
    /// Must give the same bytes on every node.
    pub pack: fn(&[u8]) -> Vec<u8>,
    /// Undoes that. `None` for bytes that it cannot have given.
    pub unpack: fn(&[u8]) -> Option<Vec<u8>>,
}

/// Which of a format's packings applies.
#[derive(Debug, Clone, Copy)]
pub enum Medium {
    /// [`Format::sent`].
    Sent,
    /// [`Format::stored`].
    Stored,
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

    /// One with no packing.
    pub const fn plain(number: u16) -> Self {
        Self { number, sent: None, stored: None }
    }

    /// This program's, oldest first.
    pub fn all() -> &'static [Self] {
        OF_THIS_PROGRAM.get_or_init(|| BUILT_IN.to_vec())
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

    /// Makes it this program's newest, after the built-in ones. Only `main` may, before it does anything else.
    pub fn add_to_program(self) {
        assert_eq!(BUILT_IN.last().map(|last| last.number + 1), Some(self.number));
        OF_THIS_PROGRAM.set([BUILT_IN, &[self]].concat()).expect("no format has been used yet");
    }

    /// Packed bytes begin with the format's number, after a lead that no `plain` ones have.
    pub fn pack<B: AsRef<[u8]> + From<Vec<u8>>>(&self, medium: Medium, plain: B) -> B {
        let Some(packing) = self.packing(medium) else { return plain };
        [&NO_NUMBER[..], &self.number.to_le_bytes(), &(packing.pack)(plain.as_ref())].concat().into()
    }

    /// What [`Self::pack`] was given, in any of this program's formats.
    pub fn unpack(medium: Medium, bytes: &[u8]) -> Option<Cow<'_, [u8]>> {
        let Some(tagged) = bytes.strip_prefix(&NO_NUMBER) else { return Some(bytes.into()) };
        let (&number, packed) = tagged.split_first_chunk()?;
        let packing = Self::numbered(u16::from_le_bytes(number)).ok()?.packing(medium)?;
        (packing.unpack)(packed).map(Cow::Owned)
    }

    fn packing(&self, medium: Medium) -> Option<Packing> {
        match medium {
            Medium::Sent => self.sent,
            Medium::Stored => self.stored,
        }
    }
}
