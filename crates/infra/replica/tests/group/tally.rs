//! A small machine whose state depends on every command and on their order.

use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use sb_replica::{EncodeHead, Machine};
use sb_store::{Found, Key, RecordLog, Store, StoreError, StreamId, Table};

const KEYS: u64 = 40;

/// The one command on which builds may differ.
pub(crate) const RARE_COMMAND: &[u8] = b"rare";

/// From this command on, the head is some hundred times as long as a message should be.
pub(crate) const BALLAST_COMMAND: &[u8] = b"ballast";
const BALLAST_BYTES: u64 = 200_000;

/// The program that a replica runs. The right one is 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Build(pub(crate) u64);

pub(crate) struct Tally {
    /// How many commands have been applied.
    pub(crate) count: u64,
    /// A digest of them all, which passes through the table.
    pub(crate) digest: u64,
    /// Whether a wrong build has applied the rare command, also one that ran before the last checkpoint.
    pub(crate) is_wrong: bool,
    build: Build,
    has_ballast: bool,
    table: Table<u64>,
    commands: RecordLog,
}

fn key(number: u64) -> Key {
    [(number % KEYS) as u8; 24]
}

/// Differs from piece to piece, and from checkpoint to checkpoint.
fn ballast(count: u64) -> Vec<u8> {
    (count..count + BALLAST_BYTES).map(|number| (number % 251) as u8).collect()
}

impl Tally {
    fn open(build: Build, store: &mut Store, count: u64, digest: u64) -> Result<Self, StoreError> {
        let (table, commands) = (Table::open(store, StreamId(0))?, RecordLog::open(store, StreamId(4))?);
        Ok(Self { count, digest, is_wrong: false, build, has_ballast: false, table, commands })
    }

    /// Reads a command back from the history.
    pub(crate) fn command(&self, store: &Store, sequence: u64) -> Result<Bytes, StoreError> {
        match self.commands.reader(store).get(sequence)? {
            Found::Present(command) => Ok(command),
            Found::Absent | Found::Pruned => panic!("command {sequence} has left the history"),
        }
    }
}

impl Machine for Tally {
    type Setup = Build;
    /// The command's place in the order, the command, and the digest after it.
    type Applied = (u64, Vec<u8>, u64);

    fn genesis(build: &Build, store: &mut Store) -> Result<Self, StoreError> {
        let mut tally = Self::open(*build, store, 0, 0)?;
        tally.table.load(store, (0..KEYS).map(|number| (key(number), number)));
        Ok(tally)
    }

    fn restore(build: &Build, store: &mut Store, head: &[u8]) -> Result<Self, StoreError> {
        let (count, digest, found, is_wrong): (_, _, Vec<u8>, _) = sb_protocol::wire::decode(head).unwrap();
        assert!(found.is_empty() || found == ballast(count));
        Ok(Self { is_wrong, has_ballast: !found.is_empty(), ..Self::open(*build, store, count, digest)? })
    }

    fn apply(&mut self, store: &mut Store, command: &[u8]) -> Self::Applied {
        let mut hasher = DefaultHasher::new();
        (self.digest, command, self.table.get(&key(self.digest))).hash(&mut hasher);
        self.digest = hasher.finish() ^ if command == RARE_COMMAND { self.build.0 } else { 0 };
        self.table.set(store, key(self.count), self.digest);
        self.table.tidy(store);
        self.commands.put(store, self.count, Bytes::copy_from_slice(command));
        self.is_wrong |= command == RARE_COMMAND && self.build != Build::default();
        self.has_ballast |= command == BALLAST_COMMAND;
        self.count += 1;
        (self.count - 1, command.to_vec(), self.digest)
    }

    fn head(&self) -> EncodeHead {
        let ballast = if self.has_ballast { ballast(self.count) } else { Vec::new() };
        let head = (self.count, self.digest, ballast, self.is_wrong);
        Box::new(move || sb_protocol::wire::encode(&head))
    }
}
