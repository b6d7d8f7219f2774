//! Writing an object into a folder that may be moved away or unmounted at any moment.
//!
//! The store's library makes every folder that a path lacks. It would so put a new, nearly empty store in the place of
//! one that has just gone, and later writes would succeed there unnoticed.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use bytes::Bytes;

/// Writes these `parts` to `file` in one step, and durably. Of the folders above it, it makes only the last.
pub(crate) fn write(file: &Path, parts: &[Bytes]) -> io::Result<()> {
    let folder = file.parent().ok_or(ErrorKind::InvalidInput)?;
    match fs::create_dir(folder) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => made?,
    }
    // The library leaves files with such names out of its listings.
    let draft = file.with_file_name(format!(
        "{}#{}",
        file.file_name().unwrap_or_default().display(),
        rand::random::<u64>()
    ));
    let written = File::create_new(&draft).and_then(|mut new| {
        parts.iter().try_for_each(|part| new.write_all(part))?;
        new.sync_all()?;
        fs::rename(&draft, file)
    });
    written.inspect_err(|_| _ = fs::remove_file(&draft))?;
    // Whoever has made the last folder may not have made it durable yet.
    folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
}
