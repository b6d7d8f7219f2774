//! `superbuilder owner`

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use sb_backup::OwnersShare;
use sb_node::NetworkFile;
use sb_node::deploy::{Host, LaterBundles, LedgerDescription, Override, Ownership, Role};
use sb_protocol::{Name, NodeId};

use crate::admin::{self, Replicas, Upkeep};
use crate::output::say;
use crate::overriding::Risks;
use crate::{init, restore, status};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The owner's folder.
    #[arg(long, global = true, env = "SUPERBUILDER_OWNER", default_value = "owner", value_name = "FOLDER")]
    owner: PathBuf,
    /// The `network.toml` that the operator has sent. It is needed only while no replica runs, and is read again as the command waits.
    #[arg(long, global = true, value_name = "FILE")]
    network: Option<PathBuf>,
    /// How long to wait for any one step, such as the operator accepting a charter.
    #[arg(long, global = true, default_value_t = 600, value_name = "SECONDS")]
    patience_s: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a ledger's keys and its first charter, for the network of --network.
    Init {
        /// The ledger and its hosts. See deploy/owner.toml.
        description: PathBuf,
        /// Where to write `owner/`, and later `hosts/`.
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
    },
    /// Show the ledger's leader, and what is amiss with any replica.
    Status,
    /// Make a machine known, for later changes to put replicas on.
    AddHost {
        /// Names its folder.
        host: Name,
        /// Where the others reach it.
        address: String,
    },
    /// Put a new replica in place of one.
    ReplaceReplica {
        /// The replica, such as parking-0/2.
        node: NodeId,
        /// The host of the new one. The default is that of the old one.
        #[arg(long, value_name = "HOST")]
        on: Option<Name>,
    },
    /// Give the ledger more replicas. The number that it has takes back a change that is unfinished.
    Grow(Replicas),
    /// Give the ledger a new key. Old receipts still verify.
    ChangeKey,
    /// Have one replica recover the ledger from the operator's archives and become the whole group. The others are revoked.
    Override {
        /// Its host, which is given a new replica if it has none.
        #[arg(long, value_name = "HOST")]
        on: Name,
        #[command(flatten)]
        risks: Risks,
    },
    /// Take the ledger back to the cut of a restore that the operator has made.
    Restore {
        /// The folder that the operator has sent. Or its `network.toml`, if the restore is to before the ledger joined.
        share: PathBuf,
        /// Give a host a new address.
        #[arg(long, value_name = "NAME=ADDRESS", value_parser = restore::name_and_address)]
        host: Vec<(Name, String)>,
        // Gain: none; it is the owner's consent. Off because a restore gives up all that came after its cut. Turn it on once
        // you have read what that is. Journal: journal/ledgers-of-other-parties.md.
        /// Go on, and give up what came after the cut. Without this, the cut is only shown.
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Take the ledger out of the network for good.
    Leave {
        /// Stop once it takes no new transaction, so that receipts and blocks can still be fetched.
        #[arg(long)]
        only_close: bool,
    },
    /// Carry on with the newest charter, and bring the hosts' folders and the replicas up to date.
    Finish,
    #[command(flatten)]
    Upkeep(Upkeep),
}

pub(crate) async fn run(Arguments { owner, network, patience_s, command }: Arguments) -> Result<ExitCode> {
    if let Command::Init { description, out } = &command {
        return join(description, out, &network.context("give the operator's `network.toml` as --network")?);
    }
    let (mut owner, patience) =
        (Ownership::open(&owner, network.as_deref()).await?, Duration::from_secs(patience_s));
    match command {
        Command::Init { .. } => unreachable!("it has no folder to open"),
        Command::Status => return status::of_owner(&owner),
        Command::AddHost { host: name, address } => {
            owner.add_host(Host {
                name,
                address,
                listen: None,
                site: Name::default(),
                runs: [Role::Ledger].into(),
            })?;
            return done();
        }
        Command::Upkeep(Upkeep::SpreadLeaders | Upkeep::Archive(_)) => {
            bail!("only the network's operator can do that")
        }
        Command::Upkeep(upkeep) => {
            let folder = owner.folder().clone();
            drop(owner);
            return if admin::keep_up(upkeep, &folder, patience).await? {
                done()
            } else {
                Ok(ExitCode::FAILURE)
            };
        }
        Command::Restore { share, .. } if share.is_file() => {
            let restored = NetworkFile::load(&share)?;
            owner.check_left_out(&restored)?;
            say!(
                "The network has gone back to before {} joined, so each of its bundles is split.",
                owner.ledger()
            )?;
            show(&owner.later_bundles(&restored, 0).await?.context("this is the owner's own network file")?)?;
            say!("To take part again, begin a new ledger with `superbuilder owner init`.")?;
            return Ok(ExitCode::SUCCESS);
        }
        Command::Restore { share, host, accept_data_loss } => {
            let share = OwnersShare::read(&share, &owner)?;
            say!("{}\n\n{}\n", share.summary(), restore::WARNING)?;
            say!(
                "If you consent, {0} goes back with the other ledgers. If not, it keeps its parts of the bundles after \
                 the cut, and they lose theirs.",
                owner.ledger()
            )?;
            match owner.later_bundles(share.file(), share.summary().time_ms).await {
                Ok(later) => later.as_ref().map_or(Ok(()), show)?,
                Err(error) => say!("Those bundles cannot be listed now: {error:#}.")?,
            }
            ensure!(accept_data_loss, "nothing has been written. To go on, give --accept-data-loss");
            sb_node::raise_open_files_limit()?;
            share.consent(&mut owner, &BTreeMap::from_iter(host))?;
            say!("Stop every old replica for good, and keep its disk.")?;
            return advise(&owner);
        }
        Command::ReplaceReplica { node, on } => owner.replace_replica(node, on)?,
        Command::Grow(replicas) => owner.add_replicas(replicas.count, &replicas.on)?,
        Command::ChangeKey => owner.change_key()?,
        Command::Override { on, risks } => {
            let chosen = owner.choose_for_override(on)?;
            let request = Override { chosen, grows_back: false, forged: &risks.forged, patience };
            owner.override_ledger(request, |lost| risks.consent(chosen.group, lost)).await?;
            say!("{} serves. If it lacks replicas, run `superbuilder owner grow`.", chosen.group)?;
        }
        Command::Leave { only_close } => owner.leave(only_close)?,
        Command::Finish => {}
    }
    owner.finish(patience).await?;
    done()
}

fn show(LaterBundles { ids, file, is_complete }: &LaterBundles) -> Result<()> {
    say!("Bundles that it has applied since the cut, or in a link that was open then: {}", ids.len())?;
    ids.iter().try_for_each(|id| say!("  {id}"))?;
    if !is_complete {
        say!("The list may be INCOMPLETE, since the ledger no longer has its oldest blocks.")?;
    }
    file.iter().try_for_each(|it| {
        say!("They are kept in {}, as they were signed. Send that to the operator.", it.display())
    })
}

fn done() -> Result<ExitCode> {
    say!("Done.").context("the command was carried out").map(|()| ExitCode::SUCCESS)
}

fn join(description: &Path, out: &Path, network: &Path) -> Result<ExitCode> {
    let description = LedgerDescription::load(description)?;
    init::check_issuer(description.issuer())?;
    let owner = Ownership::create(out, description, NetworkFile::load(network)?)?;
    let founding = &owner.charter().founding;
    say!("root key: {}\nfirst key of {}: {}\n", founding.root, founding.ledger, founding.key)?;
    say!(
        "{} holds every secret of the ledger: keep it safe, and off the hosts.",
        owner.folder().path().display()
    )?;
    advise(&owner)
}

fn advise(owner: &Ownership) -> Result<ExitCode> {
    say!(
        "Send {} to the operator, who accepts it and sends back `network.toml`.",
        owner.charter_file().display()
    )?;
    say!("Then run `superbuilder owner finish --network FILE`, which writes the hosts' folders.")?;
    Ok(ExitCode::SUCCESS)
}
