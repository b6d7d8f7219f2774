//! The head of a group's checkpoints, in each format.

use std::sync::Arc;

use bytes::Bytes;
use sb_protocol::{Name, format::since, wire};
use sb_replica::archive::Incarnations;
use serde::{Deserialize, Serialize};

use crate::{
    Configuration, Witness, recovery::given_up::GivenUp, state::statuses::Late, time::running::RunningTime,
};

/// All of a group's replicated state that is not in the store, in the shape of the newest format.
/// [`Reached`](crate::Reached) reads the first three fields, in every format.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Head {
    pub(crate) time_ms: u64,
    pub(crate) running: RunningTime,
    pub(crate) configuration: Option<Arc<Configuration>>,
    pub(crate) witness: Witness,
    pub(crate) latest_saved_s: u32,
    pub(crate) digest: u32,
    pub(crate) ledgers: Vec<Name>,
    pub(crate) late: Late,
    /// The role's own head.
    pub(crate) core: Option<Bytes>,
    pub(crate) given_up: GivenUp,
    pub(crate) trusted_archives: Incarnations,
}

impl Head {
    pub(crate) fn encode(self, format: u16) -> Vec<u8> {
        if format >= since::VERSIONED_HEADS {
            return wire::encode(&wire::versioned(format, self));
        }
        let mut bytes = wire::encode(&(
            self.time_ms,
            self.running,
            self.configuration,
            old_witness::Stored::from(self.witness),
            self.latest_saved_s,
            self.digest,
            self.ledgers,
            self.late,
            self.core,
            self.given_up,
        ));
        if !self.trusted_archives.0.is_empty() {
            wire::encode_onto(&mut bytes, &self.trusted_archives);
        }
        bytes
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, wire::Undecodable> {
        let (format, bytes) = wire::split_version(bytes)?;
        if format.is_some() { wire::decode(bytes) } else { Self::decode_unversioned(bytes) }
    }

    /// Formats 9 and 10 each added a field at the end.
    fn decode_unversioned(mut bytes: &[u8]) -> Result<Self, wire::Undecodable> {
        Ok(Self {
            time_ms: wire::take(&mut bytes)?,
            running: wire::take(&mut bytes)?,
            configuration: wire::take(&mut bytes)?,
            witness: wire::take::<old_witness::Stored>(&mut bytes)?.into(),
            latest_saved_s: wire::take(&mut bytes)?,
            digest: wire::take(&mut bytes)?,
            ledgers: wire::take(&mut bytes)?,
            late: wire::take(&mut bytes)?,
            core: wire::take(&mut bytes)?,
            given_up: wire::take_or_default(&mut bytes)?,
            trusted_archives: wire::decode_or_default(bytes)?,
        })
    }
}

/// How formats 8 to 10 store the marks that a group keeps. They have no unprotected ones.
pub(crate) mod old_witness {
    use std::collections::{BTreeMap, BTreeSet};

    use sb_protocol::{GroupSignature, Keyring, Name};
    use sb_replica::Mark;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::{SignedMark, Witness};

    pub(crate) fn serialize<S: Serializer>(witness: &Witness, serializer: S) -> Result<S::Ok, S::Error> {
        Stored::from(witness.clone()).serialize(serializer)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Witness, D::Error> {
        Stored::deserialize(deserializer).map(Witness::from)
    }

    type StoredMark = (Mark, GroupSignature);

    #[derive(Default, Serialize, Deserialize)]
    pub(super) struct Stored {
        marks: BTreeMap<Name, StoredMark>,
        /// No two of a group are of one lead, so the mark that is set aside can follow them, twice.
        told: BTreeMap<Name, Vec<StoredMark>>,
        /// This and the next are no longer used.
        askers: BTreeMap<Name, BTreeSet<u64>>,
        last_loss: (u64, BTreeSet<Name>),
    }

    impl From<Witness> for Stored {
        fn from(Witness { marks, mut told, aside, .. }: Witness) -> Self {
            aside.into_iter().for_each(|(group, mark)| told.entry(group).or_default().extend([mark; 2]));
            let store = |it: SignedMark| (it.mark, it.signature);
            let told = convert(told, |marks| marks.into_iter().map(store).collect());
            Self { marks: convert(marks, store), told, ..Self::default() }
        }
    }

    impl From<Stored> for Witness {
        fn from(Stored { marks, told, .. }: Stored) -> Self {
            let load = |(mark, signature)| SignedMark {
                mark,
                signature,
                unprotected_in: None,
                key_revision: Keyring::FIRST_KEY,
            };
            let mut told = convert(told, |marks| Vec::from_iter(marks.into_iter().map(load)));
            let mut aside = BTreeMap::new();
            for (&group, marks) in &mut told {
                if let [.., first, second] = marks[..]
                    && first == second
                {
                    marks.truncate(marks.len() - 2);
                    aside.insert(group, first);
                }
            }
            Self { marks: convert(marks, load), told, aside, ..Self::default() }
        }
    }

    fn convert<A, B>(map: BTreeMap<Name, A>, each: impl Fn(A) -> B) -> BTreeMap<Name, B> {
        map.into_iter().map(|(group, value)| (group, each(value))).collect()
    }
}
