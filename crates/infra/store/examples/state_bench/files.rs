//! The simplest disk on real files.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use sb_host::Disk;

pub(crate) struct Files(pub(crate) PathBuf);

impl Files {
    fn open_to_write(&self, file: &str) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).open(self.0.join(file))
    }
}

impl Disk for Files {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let describe =
            |entry: fs::DirEntry| Ok((entry.file_name().display().to_string(), entry.metadata()?.len()));
        let mut files =
            fs::read_dir(&self.0)?.map(|entry| describe(entry?)).collect::<io::Result<Vec<_>>>()?;
        files.sort();
        Ok(files)
    }

    fn read(&self, file: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        File::open(self.0.join(file))?.read_exact_at(buffer, offset)
    }

    fn write(&self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.open_to_write(file)?.write_all_at(bytes, offset)
    }

    fn truncate(&self, file: &str, length: u64) -> io::Result<()> {
        self.open_to_write(file)?.set_len(length)
    }

    fn sync(&self, file: &str) -> io::Result<()> {
        File::open(self.0.join(file))?.sync_data()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
    }

    fn remove(&self, file: &str) -> io::Result<()> {
        let path = self.0.join(file);
        if path.exists() { fs::remove_file(path) } else { Ok(()) }
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.0)?.sync_all()
    }
}
