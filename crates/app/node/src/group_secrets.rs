//! A group's key file: each secret that the group has had, one to a line, oldest first.

use std::path::Path;
use std::sync::Mutex;

use sb_protocol::{GroupKey, Keyring, PublicKey};
use serde::{Deserialize, Serialize};

use crate::files::{self, InFile, SetupError};

/// The secrets of one group. The old ones stay, since a replica that replays its log signs again.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSecrets(Vec<[u8; 32]>);

impl std::fmt::Debug for GroupSecrets {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.keys().map(|key| key.public())).finish()
    }
}

impl GroupSecrets {
    pub(crate) fn read(path: &Path) -> Result<Self, SetupError> {
        Self::parse(&files::read_secret(path)?).in_file(path)
    }

    pub(crate) fn parse(text: &str) -> Result<Self, &'static str> {
        let secrets: Result<Vec<_>, _> = text.split_whitespace().map(const_hex::decode_to_array).collect();
        secrets.ok().filter(|it| !it.is_empty()).map(Self).ok_or("expected 32 bytes in hexadecimal")
    }

    pub(crate) fn write(&self, path: &Path) -> Result<(), SetupError> {
        files::write_secret(path, &Vec::from_iter(self.0.iter().map(const_hex::encode)).join("\n"))
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = GroupKey> {
        self.0.iter().copied().map(GroupKey::from_secret)
    }

    pub(crate) fn first(&self) -> GroupKey {
        self.keys().next().expect("a key file has at least one")
    }

    pub(crate) fn find(&self, public: PublicKey) -> Option<GroupKey> {
        self.keys().find(|key| key.public() == public)
    }

    /// Just those of the keys in `keyring`, unless one is missing. A killed command may have drawn one more.
    pub(crate) fn of(&self, keyring: &Keyring) -> Result<Self, String> {
        let secret = |public| {
            let found =
                self.0.iter().copied().find(|&secret| GroupKey::from_secret(secret).public() == public);
            found.ok_or(format!("it lacks the secret of the key {public}"))
        };
        keyring.keys().map(secret).collect::<Result<_, _>>().map(Self)
    }

    /// Adds a new one, and returns its public half.
    pub(crate) fn draw(&mut self) -> PublicKey {
        let secret = rand::random();
        self.0.push(secret);
        GroupKey::from_secret(secret).public()
    }

    /// Adds to the file at `path` those that it lacks. Nothing is ever taken out.
    pub(crate) fn add_to(&self, path: &Path) -> Result<(), SetupError> {
        if self.0.first() != Self::read(path)?.0.first() {
            return Err(SetupError::new(path, "this is the key of another group"));
        }
        Self::extend_file(path, self.keys()).map(drop)
    }

    /// Adds to the file at `path` those of these `keys` of its group that it lacks, and returns all that it has then.
    pub(crate) fn extend_file(
        path: &Path,
        keys: impl IntoIterator<Item = GroupKey>,
    ) -> Result<Self, SetupError> {
        // The operator and a peer may bring secrets at once.
        static WRITING: Mutex<()> = Mutex::new(());
        let _writing = WRITING.lock().expect("a panic stops the process");
        let mut held = Self::read(path)?;
        let lacking =
            Vec::from_iter(keys.into_iter().map(|key| key.secret()).filter(|it| !held.0.contains(it)));
        held.0.extend(&lacking);
        if lacking.is_empty() { Ok(held) } else { held.write(path).map(|()| held) }
    }
}
