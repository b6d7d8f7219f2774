//! The small files that a node keeps in its data directory, beside its role's.

use std::io;

use sb_host::Disk;
use serde::{Serialize, de::DeserializeOwned};

use crate::record;

const COPIES: usize = 2;

/// `None` if the note is missing, or every copy in it is damaged.
pub fn read<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<Option<T>> {
    let Some((_, length)) = disk.list()?.into_iter().find(|(file, _)| file == name) else {
        return Ok(None);
    };
    let mut bytes = vec![0; length as usize];
    disk.salvage(name, 0, &mut bytes)?;
    Ok(record::scan(&bytes, 0).flatten().next())
}

/// Durably, and in one step.
pub fn write(disk: &dyn Disk, name: &str, value: &impl Serialize) -> io::Result<()> {
    let (mut bytes, draft) = (Vec::new(), format!("{name}.draft"));
    (0..COPIES).for_each(|_| record::append(&mut bytes, 0, value));
    disk.remove(&draft)?;
    disk.write(&draft, 0, &bytes)?;
    disk.sync(&draft)?;
    disk.rename(&draft, name)?;
    disk.sync_directory()
}
