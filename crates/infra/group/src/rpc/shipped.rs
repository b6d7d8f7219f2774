//! The bundles of a [`Request::Stage`](crate::Request::Stage).

use std::{
    ops::Deref,
    sync::{Arc, OnceLock},
};

use sb_protocol::{CheckedBundle, SignedBundle};
use serde::{Deserialize, Serialize, Serializer};

/// A list of signed bundles. A builder makes it of those that it has checked, and need not copy each for each of its ledgers.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(from = "Vec<SignedBundle>")]
pub struct Shipped {
    checked: Vec<Arc<CheckedBundle>>,
    /// Made of those, unless it was given.
    signed: OnceLock<Vec<SignedBundle>>,
}

impl Shipped {
    /// These, with their hints.
    pub fn of_checked(checked: Vec<Arc<CheckedBundle>>) -> Self {
        Self { checked, signed: OnceLock::new() }
    }

    /// The list.
    pub fn into_vec(mut self) -> Vec<SignedBundle> {
        self.signed.take().unwrap_or_else(|| self.to_vec())
    }
}

impl From<Vec<SignedBundle>> for Shipped {
    fn from(signed: Vec<SignedBundle>) -> Self {
        Self { checked: Vec::new(), signed: signed.into() }
    }
}

impl FromIterator<SignedBundle> for Shipped {
    fn from_iter<I: IntoIterator<Item = SignedBundle>>(signed: I) -> Self {
        Vec::from_iter(signed).into()
    }
}

impl Deref for Shipped {
    type Target = [SignedBundle];

    fn deref(&self) -> &[SignedBundle] {
        self.signed.get_or_init(|| self.checked.iter().map(|it| it.to_signed()).collect())
    }
}

impl Serialize for Shipped {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.signed.get() {
            Some(signed) => signed.serialize(serializer),
            None => {
                serializer.collect_seq(self.checked.iter().map(|it| (&it.bundle, &it.signatures, it.hints())))
            }
        }
    }
}
