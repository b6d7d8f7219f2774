//! `superbuilder backup`

use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use rustix::fs::Mode;
use sb_backup::{BackupOptions, Credentials, Location, Taken};

use crate::output::{note, say};
use crate::status::Operator;

/// The cut normally trails the logs by as long as it takes to read them.
const MAX_LAG_MS: u64 = 60_000;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A folder, or s3://BUCKET/PREFIX. It will hold every secret key of the network, unencrypted.
    destination: Location,
    /// How many of the newest backups to keep there.
    #[arg(long, default_value_t = 3, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(2..))]
    keep: u64,
    // Gain: an object of old history that has rotted is found and written again. Off because it reads all old history,
    // which has no bound. Turn it on once a day. Journal: journal/bugs/issue-83-backups-built-on-rot.md.
    /// Also read all old history back, and write again whatever is damaged.
    #[arg(long)]
    verify: bool,
    #[command(flatten)]
    store: Store,
    #[command(flatten)]
    operator: Operator,
}

/// How to get into an S3-compatible store.
#[derive(clap::Args)]
pub(crate) struct Store {
    // Gain: no keys need be kept on a machine in a cloud. Off because elsewhere the command would wait for a metadata
    // service that is not there. Turn it on where the machine has a role. Journal: journal/backups.md.
    /// Without AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, use the role of this machine or container.
    #[arg(long)]
    instance_credentials: bool,
}

impl Store {
    pub(crate) fn credentials(&self) -> Credentials {
        if self.instance_credentials { Credentials::Instance } else { Credentials::Environment }
    }
}

/// The exit status is 1 if the backup is complete, but its cut has stood still.
pub(crate) fn run(Arguments { destination, keep, verify, store, operator }: Arguments) -> Result<ExitCode> {
    // The store's library has no way to set a file's mode.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let options = BackupOptions { keep, verify, credentials: store.credentials() };
    let begun_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let (operator, place) = (operator.open()?, destination.clone());
    let Taken { number, summary, bytes, written_bytes, old_objects, lost_objects, spared, other_series } =
        destination.while_it_answers(move || sb_backup::take(&operator, &place, options))?;
    let [all_mb, written_mb] = [bytes, written_bytes].map(|bytes| bytes as f64 / 1e6);
    say!(
        "Backup {number} is complete in {destination}: {all_mb:.1} MB, with {written_mb:.1} MB newly written."
    )?;
    say!("{summary}")?;
    if old_objects > 0 {
        say!("It needs {old_objects} objects of old history.")?;
    }
    if lost_objects > 0 {
        say!("It does without {lost_objects} of them, which a restore has given up.")?;
    }
    for number in spared {
        say!("Older backup {number} stays, since it may have the last copy of that history.")?;
    }
    if !other_series.is_empty() {
        let numbers = Vec::from_iter(other_series.iter().map(u64::to_string)).join(", ");
        say!("Backups of other series stay until you remove them from `manifests/`: {numbers}.")?;
    }
    if number == 1 {
        note!(
            "{destination} holds every secret key of the network, unencrypted: keep it as safe as the operator's folder."
        );
    }
    let lag_ms = summary.lag_ms(begun_ms);
    if lag_ms > MAX_LAG_MS {
        note!(
            "The cut is {} s behind: the archives that answered lack the newest entries of some group, or this machine's clock is ahead. See `superbuilder status`.",
            lag_ms / 1000
        );
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}
