//! `superbuilder admin`

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use sb_node::admin::{Admin, AdminError, Operation};
use sb_node::deploy::{self, Deployment, EvmLedger, Host, Parting, Role, Sites};
use sb_node::{EvmOpening, NetworkFile, OperatorFolder, OwnerCharter};
use sb_protocol::{Address, Name, NodeId, action::kind};

use crate::evicting::Eviction;
use crate::output::{note, say};
use crate::overriding;
use crate::status::{Operator, RECERTIFY};

/// What `change-key` calls the operator's own keys.
const AUTHORITY: Name = Name::new("authority");

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    operator: Operator,
    /// How long to wait for any one step, such as new nodes being started and catching up.
    #[arg(long, global = true, default_value_t = 600, value_name = "SECONDS")]
    patience_s: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Change(Change),
    #[command(flatten)]
    Upkeep(Upkeep),
}

/// Commands that edit the network file.
#[derive(clap::Subcommand)]
enum Change {
    /// Put new nodes on a new machine in place of all those of a host.
    ReplaceHost {
        /// The host. The new machine takes over its name and its folder.
        host: Name,
        /// The new machine's address, if it has another.
        #[arg(long)]
        address: Option<String>,
    },
    /// Put a new replica or archive in place of one, such as a replica that `replace-host` had to leave on the old machine.
    ReplaceReplica {
        /// The replica or archive, such as payments-0/2.
        node: NodeId,
        /// The host of the new one. The default is wherever there is most room.
        #[arg(long, value_name = "HOST")]
        on: Option<Name>,
    },
    /// Make a machine known, for later changes to put nodes on.
    AddHost {
        /// Names its folder.
        host: Name,
        /// Where the others reach it.
        address: String,
        /// Its data centre or zone.
        #[arg(long)]
        site: Option<Name>,
        /// Keep it for archives: no other node goes there unless `--on` names it.
        #[arg(long)]
        only_archives: bool,
    },
    /// Say which site a host is in. No node moves.
    SetSite {
        /// The host.
        host: Name,
        /// Its data centre or zone.
        site: Name,
    },
    /// Give a group more replicas, or with `gateway` the network more gateways. A lower number takes back replicas that have yet to vote.
    Grow {
        /// The ledger or builder group.
        group: Name,
        #[command(flatten)]
        replicas: Replicas,
    },
    /// Add a ledger.
    AddLedger {
        /// Its name.
        name: Name,
        /// Which rules it runs, such as payments or evm.
        #[arg(long)]
        kind: Name,
        /// For the kind evm, its opening state in geth's format. The default has an ERC-20 that the issuer may mint.
        #[arg(long, value_name = "FILE")]
        genesis: Option<PathBuf>,
        /// For the kind payments or loyalty, its opening balances: CSV with rows of `account,balance`.
        #[arg(long, value_name = "FILE", conflicts_with = "genesis")]
        balances: Option<PathBuf>,
        /// Its issuer. The default is the one that the running ledgers have now, or that `--genesis` names.
        #[arg(long, value_name = "ADDRESS")]
        issuer: Option<Address>,
        #[command(flatten)]
        replicas: Replicas,
    },
    /// Take back a ledger that is still being added.
    WithdrawLedger {
        /// Its name.
        name: Name,
    },
    /// Let the ledger of another party join, or make the change that its owner has signed.
    Accept {
        /// The `charter.toml` that the owner has sent.
        charter: PathBuf,
    },
    /// Take a ledger out of the network for good. No bundle is split without --accept-data-loss. Receipts that have been fetched still verify.
    Leave(Leave),
    /// Add a builder group. It takes its share once every builder group has committed that.
    AddBuilderGroup {
        /// Its name.
        name: Name,
        #[command(flatten)]
        replicas: Replicas,
        /// The group gets no bundle for this long, or for longer if its nodes are slow to be started.
        #[arg(long, default_value_t = 600, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(8..=86_400))]
        notice_s: u32,
    },
    /// Take back a builder group that is still being added.
    WithdrawBuilderGroup {
        /// Its name.
        name: Name,
    },
    /// Give archives to a network that has none, and wait until they have every group's log.
    AddArchives {
        /// How many sets of them. The groups are dealt round the sets [default: 1]
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
        sets: Option<u16>,
        /// The host of each archive, set by set. The default is wherever there is most room.
        #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
        on: Vec<Name>,
    },
    /// Have one replica recover its group from the archives and become the whole group. The others are revoked.
    Override(overriding::Arguments),
    /// Write a node's config and keys into its host's folder again, if every copy is lost. It gets no policy.
    WriteNode {
        /// The node, such as payments-0/2.
        node: NodeId,
    },
    /// End an upgrade: have the network use this program's newest format. Older releases cannot run it afterwards.
    ///
    /// A network from before format 11 is switched while all its hosts are stopped.
    SwitchFormat {
        /// Hosts that are down, or other parties' ledgers with a replica down. Their nodes come back only with a program that has the format.
        #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
        without: Vec<Name>,
        /// A second bucket or folder for old history. A deployment with a history store needs one from format 10.
        #[arg(long, value_name = "PLACE")]
        history_mirror: Option<String>,
    },
    /// Give a ledger, a builder group or the authority a new key. Old receipts and backups still verify.
    ///
    /// A new authority also renews the key that seals the network file, and the certificates of the operator and of every node.
    #[command(name = "change-key")]
    Key(Key),
    /// Carry on with a change that was interrupted, and bring nodes that missed one up to date.
    Finish,
}

#[derive(clap::Args)]
struct Key {
    /// The ledger or builder group, or `authority`.
    whose: Name,
    /// For a group, stop once the new key is announced, so that shops can learn it first. Repeat the command without this to go on.
    #[arg(long)]
    only_announce: bool,
    // Gain: shops need not fetch the description again. Off because a replica is also replaced after a theft, and its thief has
    // that key. Turn it on if the replica only broke. Journal: journal/bugs/820-a-stolen-key-went-into-service.md.
    /// For a group, end on the announced key although a replica has been replaced since, or the authority changed. Nothing may have been stolen.
    #[arg(long, conflicts_with = "only_announce")]
    keep_announced: bool,
    /// For `authority`, hosts that are down, or other parties' ledgers with a replica down. They come back only with a new copy of their folders.
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    without: Vec<Name>,
}

#[derive(clap::Args)]
struct Leave {
    /// The ledger.
    ledger: Name,
    /// Stop once it takes no new transaction, so that receipts and blocks can still be fetched. Repeat the command without this to go on.
    #[arg(long)]
    only_close: bool,
    // Gain: the network stops waiting for a ledger that is gone for good. Off because starting the ledger is cheaper than
    // recovering it. Turn it on if it cannot be started. Journal: journal/bugs/804-leave-split-bundles.md.
    /// Go on though the ledger is down. If it may have bundles to finalize, it is first recovered from its archives. If only its owner could do that, they are listed.
    #[arg(long, conflicts_with = "only_close")]
    even_if_down: bool,
    // Gain: a ledger that cannot be recovered leaves. Off because buyers may then have paid for nothing. Turn it on when
    // the command has listed those bundles, and the ledger will never serve again. Journal: journal/bugs/804-leave-split-bundles.md.
    /// Go on even if bundles may be split, or singles lost. The command lists them first.
    #[arg(long, requires = "even_if_down")]
    accept_data_loss: bool,
}

impl Leave {
    fn parting(&self) -> Parting {
        match self {
            Self { only_close: true, .. } => Parting::Later,
            Self { even_if_down: true, .. } => Parting::Unasked,
            _ => Parting::OnceSettled,
        }
    }
}

#[derive(clap::Args)]
pub(crate) struct Replicas {
    /// How many replicas it is to have in all.
    #[arg(long = "replicas", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    pub(crate) count: u16,
    /// The host of each new one. The default is wherever there is most room.
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    pub(crate) on: Vec<Name>,
}

/// Commands that leave the network file as it is.
#[derive(clap::Subcommand)]
pub(crate) enum Upkeep {
    /// Restart nodes one at a time, handing the lead over first.
    Restart {
        /// Only the nodes of these groups.
        groups: Vec<Name>,
        /// Only the nodes on these hosts.
        #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
        on: Vec<Name>,
    },
    /// Even out how many groups each host leads.
    SpreadLeaders,
    /// Make a replica the leader of its group.
    Lead {
        /// The replica, such as payments-0/2.
        node: NodeId,
    },
    /// Erase the state of a replica that has diverged, and have it fetch its peers'.
    Rebuild {
        /// The replica, such as payments-0/2.
        node: NodeId,
    },
    /// Let what has restarted go on without the replicas, archives and witnesses that are down. It returns once that serves.
    Vouch {
        /// The ledger, builder group or set of archives. The default is all that wait.
        group: Option<Name>,
        // Gain: the group stops waiting for witnesses that are down. Not measured. Off because only a witness can
        // tell an old disk from a current one. Turn it on if no witness can be started and you know that no disk
        // was restored. Journal: journal/bugs/05-old-disks.md.
        /// Declare that none of its disks is from a backup. If one is, acknowledged bundles can be lost.
        #[arg(long, required = true)]
        no_disk_is_old: bool,
    },
    /// Look after the archives.
    #[command(subcommand)]
    Archive(ArchiveUpkeep),
    /// Have nodes read their `[policy]`, their host's network file and any public certificate again.
    Reload {
        /// Only the nodes of these groups.
        groups: Vec<Name>,
    },
}

#[derive(clap::Subcommand)]
pub(crate) enum ArchiveUpkeep {
    /// Give a group's archives its newest checkpoint, if they are too far behind to follow its log.
    Seed {
        /// The ledger or builder group.
        group: Name,
    },
}

pub(crate) async fn run(arguments: Arguments) -> Result<ExitCode> {
    let (operator, patience) = (arguments.operator.open()?, Duration::from_secs(arguments.patience_s));
    let is_done = match arguments.command {
        Command::Change(Change::SwitchFormat { history_mirror, .. }) if is_only_read(&operator) => {
            let hosts = operator.path().with_file_name("hosts");
            Deployment::switch_stopped(operator, history_mirror).await?;
            note!(
                "Copy `network.toml` from each folder in {} to its host, and start the hosts.",
                hosts.display()
            );
            true
        }
        Command::Change(change) => make(change, operator, patience).await.map(|()| true)?,
        Command::Upkeep(upkeep) => keep_up(upkeep, &operator, patience).await?,
    };
    if is_done {
        say!("Done.").context("the command was carried out")?;
    }
    Ok(if is_done { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Whether its network is of a format in which this program does not run.
fn is_only_read(operator: &OperatorFolder) -> bool {
    NetworkFile::load(&operator.network_file()).is_ok_and(|file| file.check_runnable().is_err())
}

async fn make(change: Change, operator: OperatorFolder, patience: Duration) -> Result<()> {
    let mut deployment = Deployment::open(operator.clone()).await?;
    let old = match change {
        Change::ReplaceHost { host: name, .. } => {
            let named = deployment.hosts().iter().filter(|host| host.name == name);
            named.flat_map(|host| deployment.nodes_on(host)).collect()
        }
        _ => Vec::new(),
    };
    let changes_authority = matches!(change, Change::Key(Key { whose, .. }) if whose == AUTHORITY);
    let is_for_all = changes_authority || matches!(change, Change::Finish);
    let cuts_off = changes_authority || is_for_all && deployment.file().charters.under_way().is_some();
    let adds_archives = matches!(change, Change::AddArchives { .. });
    let eviction = match change {
        Change::Leave(Leave { ledger, even_if_down: true, accept_data_loss, .. }) => {
            Some(Eviction { ledger, accept_data_loss })
        }
        _ => None,
    };
    let sites = deployment.sites();
    if let Change::AddLedger { name, kind, issuer, ref genesis, .. } = change {
        ensure!(genesis.is_none() || kind == kind::EVM, "--genesis is only for --kind evm");
        choose_issuer(&mut deployment, name, genesis.as_deref(), issuer).await?;
    }
    let awaited = match change {
        Change::ReplaceHost { host, address } => deployment.replace_host(host, address)?,
        Change::ReplaceReplica { node, on } => deployment.replace_replica(node, on.as_slice())?,
        Change::AddHost { host: name, address, site, only_archives } => {
            let runs = if only_archives { [Role::Archive].into() } else { Role::all() };
            let site = site.unwrap_or_default();
            return deployment.add_host(Host { name, address, listen: None, site, runs });
        }
        Change::SetSite { host, site } => {
            return deployment.set_site(host, site).map(|()| warn_of_sites(&sites, &deployment.sites()));
        }
        Change::Grow { group, replicas } => deployment.add_replicas(group, replicas.count, &replicas.on)?,
        Change::AddLedger { name, genesis: Some(path), replicas, .. } => {
            let ledger = EvmLedger { name, opening: EvmOpening::File(path) };
            deployment.add_evm_ledger(&ledger, replicas.count, &replicas.on)?
        }
        Change::AddLedger { name, kind, balances: Some(path), replicas, .. } => {
            let added = deployment.add_funded_ledger(name, kind, &path, replicas.count, &replicas.on)?;
            say!("{name} imports {}", deployment.file().balances[&name])?;
            added
        }
        Change::AddLedger { name, kind, replicas, .. } => {
            deployment.add_ledger(name, kind, replicas.count, &replicas.on)?
        }
        Change::WithdrawLedger { name } => deployment.withdraw(name, Role::Ledger).map(|()| Vec::new())?,
        Change::Accept { charter } => accept(&mut deployment, OwnerCharter::load(&charter)?)?,
        Change::Leave(leave) => deployment.close_ledger(leave.ledger, leave.parting())?,
        Change::WithdrawBuilderGroup { name } => {
            deployment.withdraw(name, Role::Builder).map(|()| Vec::new())?
        }
        Change::AddBuilderGroup { name, replicas, notice_s } => {
            deployment.add_builder_group(name, replicas.count, &replicas.on, notice_s)?
        }
        Change::AddArchives { sets, on } => deployment.add_archives(sets, &on)?,
        Change::Override(arguments) => return overriding::run(arguments, deployment, patience).await,
        Change::WriteNode { node } => return deployment.write_node(node),
        Change::SwitchFormat { without, history_mirror } => {
            deployment.switch_format(&without, history_mirror).map(|()| Vec::new())?
        }
        Change::Key(key) => change_key(&mut deployment, key)?,
        Change::Finish => Vec::new(),
    };
    warn_of_sites(&sites, &deployment.sites());
    // The command itself sees a postponed archive off.
    let is_seen_off =
        |id: NodeId| deployment.is_leaving(id) || deployment.is_postponed(id) && !id.is_gateway();
    let left = Vec::from_iter(old.into_iter().filter(|&id| !is_seen_off(id)));
    let finishing = async {
        match eviction {
            Some(eviction) => eviction.finish(deployment, &operator, patience).await,
            None => deployment.finish((!is_for_all).then_some(&awaited), patience).await,
        }
    };
    let finished = tokio::select! {
        finished = finishing => finished,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted: `superbuilder admin finish` carries on")),
    };
    if finished.is_err() {
        Deployment::suspend_announcement(operator.clone()).await?;
    }
    for id in finished? {
        let first = if cuts_off { format!(", and is cut off: {RECERTIFY}") } else { String::new() };
        note!("{id} does not answer{first}. When it is up, run `superbuilder admin finish`.");
    }
    let listed = NetworkFile::load(&operator.network_file())?.nodes;
    if let Some(id) = left.into_iter().find(|id| listed.contains_key(id)) {
        bail!("{id} was left behind, and is not revoked");
    }
    if adds_archives {
        // Unlike other changes, it also waits for the groups that have no leader.
        let (admin, file) = (operator.admin()?, NetworkFile::load(&operator.network_file())?);
        for group in file.network.groups() {
            deploy::seed(&admin, &file, group, patience).await?;
        }
    }
    Ok(())
}

/// Settles the rights that the ledger `name` is to open with, and says what they are.
async fn choose_issuer(
    deployment: &mut Deployment,
    name: Name,
    genesis: Option<&Path>,
    chosen: Option<Address>,
) -> Result<()> {
    let issuer = match genesis {
        Some(path) => deployment.check_issuer_in(path, chosen).await?,
        None => Some(deployment.inherit_authority(name, chosen).await?),
    };
    if let Some(issuer) = issuer {
        note!("The issuer of {name} is to be {issuer}.");
    }
    for creator in deployment.file().authorities.get(&name).iter().flat_map(|it| &it.revoked) {
        note!(
            "The creator {creator} gets no grant there: it is retired, it has none on another ledger, or a ledger is down. The issuer can give it one."
        );
    }
    Ok(())
}

/// Returns the nodes to wait for.
fn change_key(
    deployment: &mut Deployment,
    Key { whose, only_announce, keep_announced, without }: Key,
) -> Result<Vec<NodeId>> {
    if whose == AUTHORITY {
        ensure!(!only_announce, "--only-announce is only for a group: no client needs to know the authority");
        ensure!(!keep_announced, "--keep-announced is only for a group");
        return deployment.change_authority(&without).map(|()| Vec::new());
    }
    ensure!(
        without.is_empty(),
        "--without is only for `authority`: a group's key changes even if a minority is down"
    );
    let goal = match (only_announce, keep_announced) {
        (true, _) => deploy::KeyGoal::Announced,
        (_, true) => deploy::KeyGoal::AnnouncedInService,
        _ => deploy::KeyGoal::SecretInService,
    };
    deployment.change_group_key(whose, goal)
}

fn warn_of_sites(before: &Sites, after: &Sites) {
    let risks = after.risks.iter().chain(&after.lapses);
    risks.filter(|risk| !before.risks.contains(risk)).for_each(|risk| note!("warning: {risk}"));
}

/// Returns whether all of it was done. What is amiss with one group does not keep it from the others.
pub(crate) async fn keep_up(upkeep: Upkeep, operator: &OperatorFolder, patience: Duration) -> Result<bool> {
    let (admin, file) = (operator.admin()?, NetworkFile::load(&operator.network_file())?);
    let named = match &upkeep {
        Upkeep::Restart { groups, .. } | Upkeep::Reload { groups } => groups.clone(),
        Upkeep::Lead { node } | Upkeep::Rebuild { node } => vec![node.group],
        Upkeep::Vouch { group, .. } => Vec::from_iter(*group),
        Upkeep::SpreadLeaders | Upkeep::Archive(_) => Vec::new(),
    };
    named.into_iter().try_for_each(|group| operator.check_runs(&file, group)).map_err(anyhow::Error::msg)?;
    // These would pass over the nodes that an old folder lacks.
    if matches!(upkeep, Upkeep::Restart { .. } | Upkeep::Reload { .. }) {
        check_is_newest(&admin, &file).await?;
    }
    match upkeep {
        Upkeep::Restart { groups, on } => {
            let mut nodes =
                Vec::from_iter(chosen(operator, &file, &groups)?.into_iter().flat_map(|it| file.group(it)));
            if !on.is_empty() {
                let there = Deployment::nodes_on_hosts(operator.clone(), &on)?;
                nodes.retain(|id| there.contains(id));
            }
            return restart(operator, &admin, &file, &nodes, patience).await;
        }
        Upkeep::Reload { groups } => return reload(&admin, &file, &chosen(operator, &file, &groups)?).await,
        Upkeep::SpreadLeaders => {
            for id in deploy::spread_leaders(&admin, &file, patience).await? {
                say!("{id} now leads.")?;
            }
        }
        Upkeep::Lead { node } => deploy::make_leader(&admin, &file, node, patience).await?,
        Upkeep::Rebuild { node } => admin.operate(node, Operation::Rebuild).await?,
        Upkeep::Archive(ArchiveUpkeep::Seed { group }) => {
            deploy::seed(&admin, &file, group, patience).await?
        }
        Upkeep::Vouch { group: Some(group), .. } => deploy::vouch(&admin, &file, group, patience).await?,
        Upkeep::Vouch { group: None, .. } => {
            let groups = chosen(operator, &file, &[])?;
            let stuck = deploy::vouch_where_needed(&admin, &file, &groups, patience).await?;
            stuck.iter().for_each(|reason| note!("{reason}"));
            return Ok(stuck.is_empty());
        }
    }
    Ok(true)
}

async fn check_is_newest(admin: &Admin, file: &NetworkFile) -> Result<()> {
    let own = file.revision();
    for status in admin.statuses(file.members()).await.into_values().flatten() {
        let mut known = status.role.committed.into_iter().chain([status.file]);
        if let Some(other) = known.find(|&it| it.number >= own.number && it != own && file.has_sealed(it)) {
            bail!(
                "this operator's folder is out of date: {} has another revision {}",
                status.id,
                other.number
            );
        }
    }
    Ok(())
}

async fn restart(
    operator: &OperatorFolder,
    admin: &Admin,
    file: &NetworkFile,
    nodes: &[NodeId],
    patience: Duration,
) -> Result<bool> {
    let held_up = deploy::restart_in_turn(operator, admin, file, nodes, patience).await?;
    let is_closed = |status: &Result<_, AdminError>| status.as_ref().is_err_and(AdminError::is_closed);
    let mut is_done = true;
    for (group, unready) in held_up {
        note!("{group} was not restarted, since {unready} is not ready.");
        // A group that is being added may never have been started, and then it has no old process.
        is_done &=
            file.founding.contains(&group) && admin.statuses(file.group(group)).await.values().all(is_closed);
    }
    Ok(is_done)
}

async fn reload(admin: &Admin, file: &NetworkFile, groups: &[Name]) -> Result<bool> {
    let mut failures = 0;
    for id in groups.iter().flat_map(|&group| file.group(group)) {
        failures += usize::from(admin.reload(id).await.inspect_err(|error| note!("{error}")).is_err());
    }
    if failures > 0 {
        note!("It has reloaded all but these {failures}.");
    }
    Ok(failures == 0)
}

fn accept(deployment: &mut Deployment, charter: OwnerCharter) -> Result<Vec<NodeId>> {
    let (number, ledger, root) = (charter.number, charter.founding.ledger, charter.founding.root);
    let awaited = deployment.accept(charter)?;
    note!("Charter {number} of {ledger} is accepted. Its owner's root key is {root}.");
    Ok(awaited)
}

/// With no groups named, all that are its own. The archives come first, and the gateways last.
fn chosen(operator: &OperatorFolder, file: &NetworkFile, groups: &[Name]) -> Result<Vec<Name>> {
    let mut all: Vec<Name> = file.groups().filter(|&it| operator.check_runs(file, it).is_ok()).collect();
    for group in groups {
        ensure!(all.contains(group), "there is no group {group}");
    }
    all.retain(|group| groups.is_empty() || groups.contains(group));
    Ok(all)
}
