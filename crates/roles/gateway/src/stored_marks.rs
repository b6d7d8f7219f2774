//! Keeps a gateway's marks on its disk, so that after a restart it can still stop a group that has gone back.
//!
//! They are no ground for vouching, since this disk may be an old copy too. No answer waits for them.

use std::{io, sync::Arc};

use sb_group::{SignedMark, Witness};
use sb_host::{Disk, Host, Lane};
use sb_protocol::{Name, Network};
use sb_replica::record;

use crate::{
    gateway::Finished,
    notes::{read_file, replace_file},
};

/// The file with a gateway's marks of all groups, in one checksummed record.
pub const MARKS_FILE: &str = "marks";
const WRITE_EVERY_MS: u64 = 1000;

type Marks = Vec<(Name, SignedMark)>;

pub(crate) struct StoredMarks {
    disk: Arc<dyn Disk>,
    /// Those of the last write that was begun.
    marks: Marks,
    /// `None` while a write is under way.
    write_at_ms: Option<u64>,
}

impl StoredMarks {
    /// Gives `witness` the marks on the disk, unless they are damaged. Blocks.
    pub(crate) fn open(disk: Arc<dyn Disk>, network: &Network, witness: &mut Witness) -> io::Result<Self> {
        let bytes = read_file(&*disk, MARKS_FILE)?;
        let marks: Marks = record::scan(&bytes, 0).flatten().next().unwrap_or_default();
        // A rehearsal may have had the same names, but not the same keys.
        for &(group, mark) in marks.iter().filter(|(group, mark)| mark.may_be_signed_by(network, *group)) {
            witness.note(network, group, Some(mark), false);
        }
        Ok(Self { disk, marks, write_at_ms: Some(0) })
    }

    /// Begins a write, if one is due.
    pub(crate) fn advance(&mut self, host: &mut dyn Host, network: &Network, witness: &Witness) {
        if self.write_at_ms.is_none_or(|it| host.uptime_ms() < it) {
            return;
        }
        let marks = Marks::from_iter(
            network.groups().flat_map(|group| witness.all(group).map(move |it| (group, it))),
        );
        if marks == self.marks {
            return self.written(host, Ok(()));
        }
        let (disk, mut bytes) = (self.disk.clone(), Vec::new());
        record::append(&mut bytes, 0, &marks);
        (self.marks, self.write_at_ms) = (marks, None);
        host.spawn(
            Lane::Store,
            Box::new(move || Box::new(Finished::MarksWritten(replace_file(&*disk, MARKS_FILE, &bytes)))),
        );
    }

    /// A full disk must not stop a gateway that has nothing else to write, so a failed write is only repeated.
    pub(crate) fn written(&mut self, host: &dyn Host, result: io::Result<()>) {
        self.write_at_ms = Some(host.uptime_ms() + WRITE_EVERY_MS);
        if let Err(error) = result {
            tracing::warn!(%error, "the gateway cannot write its marks");
            self.marks.clear();
        }
    }
}
