//! `superbuilder restore`

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use sb_backup::{Choice, Location, OutFolder, OwnersShare, Restorable, Splits};
use sb_node::{NetworkFile, OperatorFolder};
use sb_protocol::Name;

use crate::backup::Store;
use crate::output::say;
use crate::status::Operator;

pub(crate) const WARNING: &str = "\
Whatever the network did after the cut is lost, also what it acknowledged or called final.
An id that was alive after the cut, and has left no trace, will read as in_doubt.";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A backup's folder or s3://BUCKET/PREFIX. Or the data directory of one archive of each set, with --operator.
    #[arg(required = true, value_name = "SOURCE")]
    sources: Vec<Location>,
    /// Where to write `operator/` and `hosts/`. It must be new or empty.
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// Give a host a new address.
    #[arg(long, value_name = "NAME=ADDRESS", value_parser = name_and_address)]
    host: Vec<(Name, String)>,
    /// Restore the backup with this number, and not the newest. It is needed if the backups there have diverged.
    #[arg(long)]
    number: Option<u64>,
    /// If two networks have a backup with that number, the name of the one to restore. The refusal lists them.
    #[arg(long, requires = "number", value_name = "NAME")]
    manifest: Option<String>,
    // Gain: none; it is the operator's consent. Off because a restore gives up all that came after its cut. Turn it on
    // once you have read what that is. Journal: journal/backups.md.
    /// Go on, and give up what came after the cut. Without this, the source is only checked.
    #[arg(long)]
    accept_data_loss: bool,
    // Gain: none; it is the operator's consent. Off because another backup may have what this one lacks. Turn it on
    // if none has. Journal: journal/bugs/103-incomplete-backup-called-intact.md.
    /// Go on even if some old blocks, statuses and receipts are neither in the source nor in the history store.
    #[arg(long, requires = "accept_data_loss")]
    accept_lost_history: bool,
    // Gain: none; it is the operator's consent. Off because a later source may have the ledger that this one lacks. Turn
    // it on if none has. Journal: journal/bugs/805-a-restore-split-bundles.md.
    /// Go on even if a ledger cannot go back with the others, and so keeps its parts of bundles that they lose.
    #[arg(long, requires = "accept_data_loss")]
    accept_split_bundles: bool,
    #[command(flatten)]
    store: Store,
    #[command(flatten)]
    operator: Operator,
}

pub(crate) fn name_and_address(text: &str) -> Result<(Name, String)> {
    let (name, address) = text.split_once('=').context("expected NAME=ADDRESS")?;
    Ok((name.parse()?, address.into()))
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let (out, addresses) = (OutFolder::at(&arguments.out)?, BTreeMap::from_iter(arguments.host.clone()));
    ensure!(addresses.len() == arguments.host.len(), "--host: a host is given two addresses");
    sb_node::raise_open_files_limit()?;
    let network = read(&arguments)?;
    if let Some(number) = network.number() {
        say!("Backup {number}.")?;
    }
    let newest = arguments.operator.open().ok().and_then(|it| NetworkFile::load(&it.network_file()).ok());
    let splits = network.splits(newest)?;
    say!("{}", network.summary())?;
    for ledger in network.returning() {
        say!(
            "{ledger} has left since the cut. It goes back with the others, and stays closed until it leaves again."
        )?;
    }
    say!("\n{WARNING}\n{splits}\n")?;
    if !arguments.accept_data_loss {
        network.check(&out, &addresses)?;
        bail!("the source is intact, and nothing has been written. To go on, give --accept-data-loss");
    }
    ensure!(
        arguments.accept_split_bundles || !splits.needs_consent(),
        "this would split bundles, and nothing has been written. Use a later backup or archives if you have any. \
         Otherwise add --accept-split-bundles"
    );
    if !network.lay_out(&out, &addresses, arguments.accept_lost_history)? {
        say!("This restore had been done already.")?;
    }
    advise(&arguments.out, &splits).map(|()| ExitCode::SUCCESS)
}

fn read(Arguments { sources, number, manifest, store, operator, .. }: &Arguments) -> Result<Restorable> {
    let folders = Vec::from_iter(sources.iter().filter_map(sb_backup::other_folder));
    match &sources[..] {
        [backup] if folders.is_empty() => Restorable::from_backup(
            backup,
            &Choice {
                number: *number,
                manifest: manifest.clone(),
                operator: operator.open().ok().map(|it| it.path().into()),
            },
            store.credentials(),
        ),
        _ if folders.len() < sources.len() => bail!("give either one backup, or archives' data directories"),
        _ if number.is_some() => bail!("--number is for a backup, and {} is none", sources[0]),
        _ => Restorable::from_archives(&folders, store.credentials(), || {
            operator.open().context("a restore from archives needs the operator's folder: give --operator")
        }),
    }
}

fn advise(out: &Path, splits: &Splits) -> Result<()> {
    let (operator, hosts) = (out.join("operator"), out.join("hosts"));
    if !hosts.exists() {
        return say!("The network is laid out. Run `superbuilder up --directory {}`.", out.display());
    }
    let file = NetworkFile::load(&OperatorFolder::open(&operator)?.network_file())?;
    say!("network: {}\ngateways: {}\n", file.network.name, file.gateway_urls().join(" "))?;
    say!(
        "1. Stop every node of the old network for good. None can join this one, but clients could still reach it."
    )?;
    say!("2. Copy each folder in {} to its host, with its permissions. The data is in it.", hosts.display())?;
    say!("3. There, run `superbuilder host FOLDER`, without --found.")?;
    say!(
        "4. From now on use {} as the operator's folder. Run `superbuilder status`, and take a backup.",
        operator.display()
    )?;
    if !file.founding.is_empty() || file.announcement.is_some() {
        say!("5. A group was being added: run `superbuilder admin finish`.")?;
    }
    for &ledger in file.owners.keys().filter(|&&it| file.awaits_consent(it)) {
        say!(
            "{ledger} belongs to another party, and bundles wait for it. Send its owner {}, and run `superbuilder admin accept` \
             on the charter that comes back.",
            OwnersShare::path_in(out, ledger).display()
        )?;
    }
    for ledger in &splits.joined_later {
        say!(
            "Send the owner of {ledger} {}. With that, `superbuilder owner restore` lists the bundles that are split.",
            operator.join("network.toml").display()
        )?;
    }
    Ok(())
}
