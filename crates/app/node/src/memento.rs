//! Where a node [leaves a memento](sb_host::Host::leave_memento) for its next process.
//!
//! It is a file in memory, which `superbuilder host` holds and gives to the node as its standard input. So a release that
//! knows nothing of mementos runs as ever, under either kind of host.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::process::Stdio;
use std::sync::LazyLock;

use rustix::fs::{MemfdFlags, memfd_create};
use sb_protocol::{Hash, Hasher, wire};

/// A file that the host has handed to a process begins with this.
const HANDED: &[u8; 16] = b"memento, handed\n";
/// One that the process has taken over since begins with this. It replaces the memento before it tells of any write.
const WRITTEN: &[u8; 16] = b"memento, written";

/// One node's memento.
#[derive(Debug)]
pub struct Memento(File);

impl Memento {
    /// An empty one, for a host to hold.
    pub fn new() -> io::Result<Self> {
        Ok(Self(memfd_create("memento", MemfdFlags::CLOEXEC)?.into()))
    }

    /// For a process that is about to start. It is empty unless the last process took it over: one of an older release
    /// may have written to its disk, and left the memento as it was.
    pub(crate) fn hand_over(&self) -> io::Result<Stdio> {
        if !self.begins_with(WRITTEN) {
            self.0.set_len(0)?;
        }
        self.0.write_all_at(HANDED, 0)?;
        Ok(self.0.try_clone()?.into())
    }

    /// The one that this process was handed, if any.
    pub(crate) fn handed() -> Option<&'static Self> {
        static OWN: LazyLock<Option<Memento>> = LazyLock::new(|| {
            Some(Memento(io::stdin().as_fd().try_clone_to_owned().ok()?.into())).filter(Memento::take_over)
        });
        OWN.as_ref()
    }

    /// Says whether it has been handed to this process. It then stays in force, even if the process ends at once.
    fn take_over(&self) -> bool {
        self.begins_with(HANDED) && self.0.write_all_at(WRITTEN, 0).is_ok()
    }

    fn begins_with(&self, head: &[u8; 16]) -> bool {
        let mut found = [0; 16];
        self.0.read_exact_at(&mut found, 0).is_ok() && found == *head
    }

    pub(crate) fn write(&self, memento: &[u8]) -> io::Result<()> {
        self.0.write_all_at(&[WRITTEN, &wire::encode(&(checksum(memento), memento))[..]].concat(), 0)
    }

    /// `None` if there is none, or its process was killed in the middle of writing it.
    pub(crate) fn read(&self) -> Option<Vec<u8>> {
        let mut bytes = vec![0; self.0.metadata().ok()?.len().try_into().ok()?];
        self.0.read_exact_at(&mut bytes, 0).ok()?;
        let (sum, memento): (Hash, Vec<u8>) = wire::take(&mut bytes.get(HANDED.len()..)?).ok()?;
        (sum == checksum(&memento)).then_some(memento)
    }
}

fn checksum(memento: &[u8]) -> Hash {
    Hasher::new("memento").bytes(memento).finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_lasts_until_a_process_has_not_taken_it_over() {
        let memento = Memento::new().unwrap();
        let start = || memento.hand_over().map(|_| memento.read()).unwrap();
        assert_eq!(start(), None);
        memento.write(b"the longer of two").unwrap();
        memento.write(b"the last").unwrap();
        assert_eq!(start(), Some(b"the last".to_vec()));
        assert!(memento.take_over());
        assert_eq!(start(), Some(b"the last".to_vec()));
        assert_eq!(start(), None, "a process that knows nothing of mementos may have changed the disk");
    }

    #[test]
    fn a_torn_one_is_none() {
        let memento = Memento::new().unwrap();
        memento.write(&[1; 100]).unwrap();
        memento.0.write_all_at(&[2; 10], 100).unwrap();
        assert_eq!(memento.read(), None);
    }
}
