//! Whether a [`Setup`] is enough to restore its network. This goes by the network file, and not by what a folder lists.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use rcgen::KeyPair;
use sb_protocol::{Genesis, GroupKey, wire};

use super::{ESTATE, Estate, LOCAL_HOST, OPERATOR, Setup};
use crate::files::InFile;
use crate::opening_file::Hashing;
use crate::operator::{
    AUTHORITY_KEY, GENESIS, NETWORK, SAVED_NETWORK, SEALER_KEY, charter_key_in, group_key_in, sealer_of,
};
use crate::{GroupSecrets, HostFolder, NetworkFile, NodeConfig};

impl Setup {
    /// Refuses it if a restore could not read one of its files, or would lack a key.
    pub fn check(&self) -> Result<()> {
        let (file, operator) = (self.file()?, Path::new(OPERATOR));
        for (path, bytes) in &self.files {
            if path.ends_with(GENESIS) {
                let hash = wire::decode(bytes)
                    .map(|it: Genesis| NetworkFile::new(file.network.clone(), &it).genesis);
                ensure!(hash.ok() == Some(file.genesis), "{}", is_another(path));
            } else if *path == operator.join(ESTATE) {
                self.parse::<Estate>(path)?;
            } else if path.starts_with(OPERATOR) {
            } else if path.ends_with(NETWORK) {
                self.parse::<NetworkFile>(path)?;
            } else if path.extension().is_some_and(|it| it == "toml") {
                self.parse::<NodeConfig>(path)?;
            }
        }
        if !self.files.contains_key(&Path::new(LOCAL_HOST).join(GENESIS)) {
            [ESTATE, SAVED_NETWORK].iter().try_for_each(|name| self.bytes(&operator.join(name)).map(drop))?;
        }
        let recipe = HostFolder::at(operator).recipe_file();
        ensure!(
            self.files.keys().any(|path| path.ends_with(GENESIS) || *path == recipe),
            "{GENESIS} is missing"
        );
        let text = |path: &Path| anyhow::Ok(sb_protocol::text::decode(self.bytes(path)?).in_file(path)?);
        for group in file.network.groups().filter(|&it| !file.is_owned(it)) {
            let path = group_key_in(operator, group);
            let secrets = GroupSecrets::parse(&text(&path)?).in_file(&path)?;
            ensure!(
                file.network.keyring(group).is_some_and(|it| secrets.of(&it).is_ok()),
                "{}",
                is_another(&path)
            );
        }
        let [kept, authority] = [SEALER_KEY, AUTHORITY_KEY].map(|name| operator.join(name));
        let (sealer, path) = match self.files.contains_key(&kept) {
            true => (GroupSecrets::parse(&text(&kept)?).in_file(&kept)?.first(), kept),
            false => {
                let key = KeyPair::from_pem(&text(&authority)?).in_file(&authority)?;
                (GroupKey::from_secret(sealer_of(&key)), authority)
            }
        };
        ensure!(file.first_sealer().is_none_or(|key| key == sealer.public()), "{}", is_another(&path));
        for charter in &file.charters.0 {
            let path = charter_key_in(operator, charter.revision);
            let key = KeyPair::from_pem(&text(&path)?).in_file(&path)?;
            ensure!(
                GroupKey::from_secret(sealer_of(&key)).public() == charter.sealer,
                "{}",
                is_another(&path)
            );
        }
        Ok(())
    }

    /// Refuses it if an opening file is altered, or is missing though the `earlier` backup has it. A network that was
    /// restored from a backup of 0.2.0 has none, and must still be backed up.
    pub fn check_opening_files(&self, earlier: impl FnOnce() -> Result<Option<Self>>) -> Result<()> {
        if let Some(path) = self.altered_opening_files()?.first() {
            bail!("{}", is_another(path));
        }
        let missing = self.opening_files(|is_intact| is_intact.is_none())?;
        if let Some(earlier) = if missing.is_empty() { None } else { earlier()? } {
            let had = earlier.opening_files(|is_intact| is_intact == Some(true))?;
            if let Some(path) = missing.iter().find(|path| had.contains(path)) {
                bail!(
                    "{} is missing, and the last backup has it: put it back from a host's folder",
                    path.display()
                );
            }
        }
        Ok(())
    }

    /// A restore leaves these out, since only indexers need them.
    pub(super) fn altered_opening_files(&self) -> Result<Vec<PathBuf>> {
        self.opening_files(|is_intact| is_intact == Some(false))
    }

    /// Those that the network file names and that are `chosen`, by whether they are there and have their hashes.
    fn opening_files(&self, chosen: fn(Option<bool>) -> bool) -> Result<Vec<PathBuf>> {
        let file = self.file()?;
        let named = file.network.groups().filter_map(|group| file.opening_file(group));
        let judged = named.filter_map(|opening| {
            let path = opening.path(Path::new(OPERATOR));
            chosen(self.files.get(&path).map(|bytes| Hashing::of(bytes) == opening.hash)).then_some(path)
        });
        Ok(judged.collect())
    }
}

fn is_another(path: &Path) -> String {
    format!("{} does not match the network file", path.display())
}
