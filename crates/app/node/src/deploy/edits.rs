//! Replacing the operator's network file without losing an edit by hand.
//!
//! An editor takes no lock. It may save between a command's last look at the file and the command's own save,
//! or write to the old file afterwards, through a handle that it had opened before. So the old file is never
//! written over. It is moved to `replaced/`, and each turn looks there for edits.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use sb_protocol::Hash;

use crate::files::{self, InFile};
use crate::operator::SAVED_NETWORK;
use crate::{NetworkFile, OperatorFolder};

/// Each file in it is named by the time of its replacement, in nanoseconds since 1970.
const REPLACED: &str = "replaced";
/// Far longer than an editor takes between opening a file and writing it.
const KEEP_REPLACED: Duration = Duration::from_secs(600);

/// Makes `file` the operator's network file, and keeps the one that was there.
pub(super) fn replace(operator: &OperatorFolder, file: &NetworkFile) -> Result<()> {
    let path = operator.network_file();
    if NetworkFile::load(&path).is_ok_and(|present| present == *file) {
        return Ok(());
    }
    let folder = operator.path().join(REPLACED);
    let aside = new_name(&folder)?;
    file.save(&aside)?;
    match renameat_with(CWD, &aside, CWD, &path, RenameFlags::EXCHANGE) {
        // There is no old file, or the file system has no exchange, as NFS has not.
        Err(Errno::NOENT | Errno::INVAL | Errno::NOSYS) => exchange_in_steps(&aside, &path, &folder)?,
        exchanged => exchanged.in_file(&path)?,
    }
    for folder in [&folder, operator.path()] {
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}

fn new_name(folder: &Path) -> Result<PathBuf> {
    Ok(folder.join(format!("{}.toml", SystemTime::UNIX_EPOCH.elapsed()?.as_nanos())))
}

/// Moves whatever is at `path` to `folder`, until `new` finds the place free. For a moment there is no file.
fn exchange_in_steps(new: &Path, path: &Path, folder: &Path) -> Result<()> {
    // A file system that cannot do this must fail before the old file has been moved.
    let ready = new_name(folder)?;
    move_if_free(new, &ready).in_file(new).context("use a file system that has hard links")?;
    loop {
        match move_if_free(&ready, path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            moved => return Ok(moved.in_file(path)?),
        }
        match fs::rename(path, new_name(folder)?) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            moved => moved.in_file(path)?,
        }
    }
}

/// Renames a file, but never over another.
fn move_if_free(from: &Path, to: &Path) -> io::Result<()> {
    match renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
        Err(Errno::INVAL | Errno::NOSYS) => fs::hard_link(from, to).and_then(|()| fs::remove_file(from)),
        moved => Ok(moved?),
    }
}

/// Carries an edit that went to a replaced file into the next revision. A file holds one if it is not `issued`.
pub(super) fn recover(operator: &OperatorFolder, issued: &BTreeSet<Hash>) -> Result<()> {
    let (folder, path) = (operator.path().join(REPLACED), operator.network_file());
    if !folder.exists() {
        return Ok(());
    }
    // A command was killed between the steps of an exchange. Any edit is among the replaced files.
    if !path.exists() {
        replace(operator, &NetworkFile::load(&operator.path().join(SAVED_NETWORK))?)?;
    }
    for entry in fs::read_dir(&folder).in_file(&folder)?.collect::<Vec<_>>() {
        let aside = entry?.path();
        let nanoseconds =
            aside.file_name().and_then(|name| name.to_str()?.strip_suffix(".toml")?.parse().ok());
        let Some(replaced_at) = nanoseconds.map(Duration::from_nanos) else { continue };
        let advice = || {
            let (aside, path) = (aside.display(), path.display());
            format!(
                "an edit went to {aside} as a command replaced it: see that {path} is as you want it, and delete the former"
            )
        };
        let old = NetworkFile::load(&aside).with_context(advice)?;
        if !issued.contains(&old.revision().digest) {
            let present = NetworkFile::load(&path)?;
            let edited = present.with_edit_of(&old);
            // Of two edits, only the operator knows which is to count.
            let is_only_edit = present == NetworkFile::load(&operator.path().join(SAVED_NETWORK))?;
            ensure!(is_only_edit || edited == present, advice());
            replace(operator, &edited)?;
        } else if SystemTime::UNIX_EPOCH.elapsed()? < replaced_at + KEEP_REPLACED {
            continue;
        }
        files::remove(&aside)?;
        File::open(&folder)?.sync_all()?;
    }
    Ok(())
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::mem::offset_of;

    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, seccomp_data, sock_filter, sock_fprog};
    use sb_protocol::Genesis;

    use super::*;
    use crate::Endpoint;
    use crate::deploy::Shape;

    /// Has the kernel refuse this thread's `renameat2`, as NFS refuses an exchange.
    #[allow(unsafe_code, reason = "the kernel only reads the filter, which outlives the call")]
    fn refuse_exchanges() {
        let step = |code: u32, k: u32, jf: u8| sock_filter { code: code as u16, jt: 0, jf, k };
        let mut steps = [
            step(BPF_LD | BPF_W | BPF_ABS, offset_of!(seccomp_data, nr) as u32, 0),
            step(BPF_JMP | BPF_JEQ, libc::SYS_renameat2 as u32, 1),
            step(BPF_RET, libc::SECCOMP_RET_ERRNO | libc::EINVAL as u32, 0),
            step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
        ];
        let filter = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        rustix::thread::set_no_new_privs(true).unwrap();
        let mode = libc::c_ulong::from(libc::SECCOMP_MODE_FILTER);
        let result = unsafe { libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const filter) };
        assert_eq!(result, 0, "the test needs seccomp: {}", std::io::Error::last_os_error());
    }

    /// When an editor saves a retention of a day.
    #[derive(Debug, Clone, Copy)]
    enum Edit {
        /// After the command's last look at the file, by putting another file in its place.
        Before,
        /// After the command's save, through a handle that it had opened before.
        After,
        /// The same, and the next command is killed when it has moved the file away to put the edit in.
        AfterAndKilled,
    }

    fn edit_around_a_save(edit: Edit, can_exchange: bool) {
        let directory = tempfile::tempdir().unwrap();
        let operator = OperatorFolder::create(directory.path(), Shape::default().name).unwrap();
        let mut old = NetworkFile::new(Shape::default().describe(&operator).unwrap(), &Genesis::default());
        for (place, id) in old.members().into_iter().enumerate() {
            let (address, rpc_port) = (format!("10.0.0.{place}"), id.is_gateway().then_some(4));
            old.nodes
                .insert(id, Endpoint { address, peer_port: 1, admin_port: 2, monitor_port: 3, rpc_port });
        }
        operator.seal(&mut old).unwrap();
        let (mut new, mut edited) = (old.clone(), old.clone());
        new.network.revision += 1;
        (edited.network.revision, edited.network.retention_s) = (new.network.revision, Some(86_400));
        operator.seal(&mut new).unwrap();
        let (path, draft) = (operator.network_file(), operator.path().join("draft.toml"));
        old.save(&path).unwrap();
        new.save(&operator.path().join(SAVED_NETWORK)).unwrap();
        edited.save(&draft).unwrap();
        let mut editor = File::options().write(true).truncate(true).open(&path).unwrap();
        let issued = [&old, &new].map(|file| file.revision().digest).into();

        std::thread::scope(|scope| {
            scope.spawn(|| {
                if !can_exchange {
                    refuse_exchanges();
                }
                if let Edit::Before = edit {
                    edited.save(&path).unwrap();
                }
                replace(&operator, &new).unwrap();
                io::copy(&mut File::open(draft).unwrap(), &mut editor).unwrap();
                if let Edit::AfterAndKilled = edit {
                    let folder = operator.path().join(REPLACED);
                    new.with_edit_of(&edited).save(&new_name(&folder).unwrap()).unwrap();
                    fs::rename(&path, new_name(&folder).unwrap()).unwrap();
                }
                recover(&operator, &issued).unwrap();
            });
        });

        assert_eq!(NetworkFile::load(&path).unwrap().network.retention_s, Some(86_400), "{edit:?} is lost");
    }

    #[test]
    fn an_edit_that_meets_a_save_is_kept() {
        edit_around_a_save(Edit::Before, true);
        edit_around_a_save(Edit::After, true);
    }

    #[test]
    fn an_edit_that_meets_a_save_is_kept_where_files_cannot_be_exchanged() {
        edit_around_a_save(Edit::Before, false);
        edit_around_a_save(Edit::After, false);
    }

    #[test]
    fn an_edit_is_kept_though_a_command_is_killed_between_the_steps_of_an_exchange() {
        edit_around_a_save(Edit::AfterAndKilled, false);
    }
}
