//! What stands in for the operator's seal, where a lying node may show a file.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

use sb_group::{Configuration, SealCheck};

/// A file's revision, and its text.
type File = (u64, Vec<u8>);

/// The files that the operator has given out.
#[derive(Default)]
pub(super) struct Seals(Arc<Mutex<BTreeSet<File>>>);

impl Seals {
    pub(super) fn seal(&self, file: Configuration) -> Configuration {
        self.0.lock().expect("one thread runs a world").insert((file.network.revision, file.file.to_vec()));
        file
    }

    pub(super) fn check(&self) -> SealCheck {
        let sealed = self.0.clone();
        SealCheck(Arc::new(move |it| {
            sealed.lock().expect("one thread runs a world").contains(&(it.network.revision, it.file.to_vec()))
        }))
    }
}
