//! The stored form of the marks that a group keeps. It is never told an unprotected one, so none has that field.

use std::collections::{BTreeMap, BTreeSet};

use sb_protocol::{GroupSignature, Name};
use sb_replica::Mark;
use serde::{Deserialize, Serialize};

use crate::{SignedMark, Witness};

type StoredMark = (Mark, GroupSignature);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredWitness {
    marks: BTreeMap<Name, StoredMark>,
    /// No two of a group are of one lead, so the mark that is set aside can follow them, twice.
    told: BTreeMap<Name, Vec<StoredMark>>,
    /// This and the next are no longer used.
    askers: BTreeMap<Name, BTreeSet<u64>>,
    last_loss: (u64, BTreeSet<Name>),
}

impl From<Witness> for StoredWitness {
    fn from(Witness { marks, mut told, aside }: Witness) -> Self {
        aside.into_iter().for_each(|(group, mark)| told.entry(group).or_default().extend([mark; 2]));
        let store = |it: SignedMark| (it.mark, it.signature);
        let told = convert(told, |marks| marks.into_iter().map(store).collect());
        Self { marks: convert(marks, store), told, ..Self::default() }
    }
}

impl From<StoredWitness> for Witness {
    fn from(StoredWitness { marks, told, .. }: StoredWitness) -> Self {
        let load = |(mark, signature)| SignedMark { mark, signature, unprotected_in: None };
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
        Self { marks: convert(marks, load), told, aside }
    }
}

fn convert<A, B>(map: BTreeMap<Name, A>, each: impl Fn(A) -> B) -> BTreeMap<Name, B> {
    map.into_iter().map(|(group, value)| (group, each(value))).collect()
}
