//! The objects of old history that restores have given up, and that no later backup or restore demands
//! until they are seen again.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use sb_protocol::Hash;
use serde::{Deserialize, Serialize};

use super::{OPERATOR, Setup};
use crate::files;

const FILE: &str = "lost-history.toml";

#[derive(Serialize, Deserialize)]
struct LostHistory {
    objects: BTreeSet<Hash>,
}

impl Setup {
    /// Their hashes.
    pub fn lost_history(&self) -> Result<BTreeSet<Hash>> {
        let noted = self.parse_if_there::<LostHistory>(&Path::new(OPERATOR).join(FILE))?;
        Ok(noted.map(|it| it.objects).unwrap_or_default())
    }

    /// The same set-up, with just these `objects` lost.
    pub fn with_lost_history(mut self, objects: BTreeSet<Hash>) -> Result<Self> {
        let path = Path::new(OPERATOR).join(FILE);
        match objects.is_empty() {
            true => self.files.remove(&path),
            false => self.files.insert(path, toml::to_string(&LostHistory { objects })?.into()),
        };
        Ok(self)
    }

    /// Notes in the `operator`'s folder that its network has lost just these `objects`.
    pub fn note_lost_history(operator: &Path, objects: BTreeSet<Hash>) -> Result<()> {
        let path = operator.join(FILE);
        if objects.is_empty() {
            return Ok(files::remove(&path)?);
        }
        Ok(files::write_toml(&path, &LostHistory { objects })?)
    }
}
