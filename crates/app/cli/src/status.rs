//! `superbuilder status`

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use sb_client::api::GetStatus;
use sb_node::admin::{AdminError, Health, NodeStatus};
use sb_node::deploy::{Deployment, Ownership, Parting, Sites};
use sb_node::{NetworkFile, OperatorFolder};
use sb_protocol::{BundleId, Name, NodeId};

use crate::advice::advice;
use crate::gateways::{Format, Gateways, NOT_KNOWN};
use crate::output::{note, say};
use crate::up::DEFAULT_DIRECTORY;

/// Names a network, and gives the right to administer it.
/// What mends a node whose certificate is from a retired authority.
pub(crate) const RECERTIFY: &str =
    "copy its host's folder from `hosts` to that host again, and restart the host";

#[derive(clap::Args)]
pub(crate) struct Operator {
    /// The operator's folder. The default is that of `superbuilder up`.
    #[arg(long, global = true, env = "SUPERBUILDER_OPERATOR", value_name = "FOLDER")]
    #[arg(default_value_os_t = Path::new(DEFAULT_DIRECTORY).join("operator"))]
    operator: PathBuf,
}

impl Operator {
    pub(crate) fn open(&self) -> Result<OperatorFolder> {
        let folder = OperatorFolder::open(&self.operator)?;
        ensure!(
            folder.owned_ledger().is_none(),
            "{} is an owner's folder: use `superbuilder owner`",
            self.operator.display()
        );
        Ok(folder)
    }
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A bundle, of which a gateway is asked. Without one, each node is asked, as the operator.
    id: Option<BundleId>,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    operator: Operator,
    #[command(flatten)]
    format: Format,
}

const COLUMNS: [&str; 7] = ["group", "ready", "leader", "on", "height", "pending", "state"];

type Statuses = BTreeMap<NodeId, Result<NodeStatus, AdminError>>;

/// The exit status is 1 if anything is amiss.
pub(crate) async fn run(arguments: Arguments) -> Result<ExitCode> {
    if let Some(id) = arguments.id {
        return match arguments.gateways.client().call(GetStatus { id }).await {
            Ok(report) => arguments.format.print_report(&report),
            Err(error) => {
                note!("error: the status of {id} is not known: {error}");
                Ok(NOT_KNOWN.into())
            }
        };
    }
    let operator = arguments.operator.open()?;
    let file = NetworkFile::load(&operator.network_file())?;
    let statuses = operator.admin()?.statuses(file.members()).await;
    // A group has a leader only once all its founders have run, so no host needs `--found` any more.
    let is_led = |group| statuses.values().flatten().any(|it| it.id.group == group && it.role.leading);
    if file.network.revision == 1
        && file.network.groups().all(is_led)
        && let Err(error) = operator.note_founding(&file)
    {
        note!("warning: a copy of a host's folder could found this network again: {error}");
    }
    if let Err(error) = operator.discard_laid_out_data(statuses.values().flatten()) {
        note!("warning: a copy of a host's folder could give a new machine old data: {error}");
    }
    let sites = Sites::of(&operator, &file)?;
    let only_announced = Deployment::only_announced_keys(&operator)?;
    let partings = Deployment::partings(&operator)?;
    let troubles: Vec<String> = statuses
        .iter()
        .filter_map(|(id, status)| Some(format!("{id} {}", trouble(status, &file)?)))
        .chain(broken_links(&statuses))
        .chain(file.network.ledgers.iter().filter_map(|ledger| different_policies(ledger.name, &statuses)))
        .chain(unfinished(&file))
        .chain(file.owners.keys().filter(|&&it| file.awaits_consent(it)).map(|ledger| {
            format!("{ledger} waits for its owner to consent to the restore: run `superbuilder admin accept` on that charter")
        }))
        .chain(file.owners.keys().filter_map(|&ledger| file.shortfall_of(ledger)))
        .chain(unretired_keys(&file, &only_announced))
        .chain(file.network.departures.under_way().filter_map(|ledger| {
            let command = match partings.get(&ledger) {
                Some(Parting::Later) => return None,
                Some(Parting::OnceSettled) => "finish".into(),
                Some(Parting::Unasked) => format!("leave {ledger} --even-if-down"),
                None => format!("leave {ledger}"),
            };
            Some(format!("{ledger} is closed, and has yet to leave: run `superbuilder admin {command}`, unless the command still runs"))
        }))
        .chain(sites.troubles())
        .chain(advice(&operator, &file, &Vec::from_iter(statuses.values().flatten())))
        .collect();
    if arguments.format.json {
        let plain = statuses.iter().map(|(id, status)| (id, status.as_ref().ok()));
        say!("{}", serde_json::to_string_pretty(&plain.collect::<BTreeMap<_, _>>())?)?;
    } else {
        say!("network {}, revision {}", file.network.name, file.network.revision)?;
        sites.summary().iter().try_for_each(|line| say!("{line}"))?;
        for group in only_announced {
            say!(
                "{group} has announced a new key, and uses it once you run `superbuilder admin change-key {group}`"
            )?;
        }
        for (ledger, _) in partings.iter().filter(|(_, it)| **it == Parting::Later) {
            say!("{ledger} is closed, and leaves once you run `superbuilder admin leave {ledger}`")?;
        }
        say!("{}\n{}\n", signatures(&statuses), versions(&statuses, &file))?;
        print_row(COLUMNS.map(String::from))?;
        file.network
            .groups()
            .chain([NodeId::GATEWAYS])
            .chain(file.archives.0.iter().map(|set| set.name))
            .try_for_each(|group| print_group(group, &statuses, &file))?;
        say!("\n{}", crate::room::report(&file, &Vec::from_iter(statuses.values().flatten())).join("\n"))?;
        say!("\n{}", if troubles.is_empty() { "All is well.".into() } else { troubles.join("\n") })?;
    }
    Ok(if troubles.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The same for the ledger of one `owner`.
pub(crate) fn of_owner(owner: &Ownership) -> Result<ExitCode> {
    let (ledger, file, statuses, charter) = (owner.ledger(), owner.file(), owner.answers(), owner.charter());
    say!("network {}, revision {}", file.network.name, file.network.revision)?;
    say!(
        "charter {}, root key {}, first key {}\n",
        charter.number,
        charter.founding.root,
        charter.founding.key
    )?;
    if file.network.departures.is_closed(ledger) {
        say!(
            "{ledger} {}.",
            if file.network.departures.has_left(ledger) { "has left" } else { "is closed" }
        )?;
    }
    print_row(COLUMNS.map(String::from))?;
    print_group(ledger, statuses, file)?;
    let troubles: Vec<String> = statuses
        .iter()
        .filter_map(|(id, status)| Some(format!("{id} {}", for_an_owner(trouble(status, file)?))))
        .chain(broken_links(statuses))
        .chain(different_policies(ledger, statuses))
        .chain(owner.awaited().map(|awaited| format!("It waits for {awaited}")))
        .chain(owner.shortfall())
        .collect();
    say!("\n{}", if troubles.is_empty() { "All is well.".into() } else { troubles.join("\n") })?;
    Ok(if troubles.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Nodes and [`trouble`] name the operator's commands. An owner has its own for most of them.
fn for_an_owner(trouble: String) -> String {
    let theirs = ["finish", "archive", "add-archives"]
        .iter()
        .any(|it| trouble.contains(&format!("superbuilder admin {it}")));
    match theirs {
        true if !trouble.contains("new key") => {
            format!("{trouble}. Only the operator can run that: ask for it")
        }
        _ => trouble.replace("superbuilder admin", "superbuilder owner"),
    }
}

fn versions(statuses: &Statuses, file: &NetworkFile) -> String {
    let mut counts = BTreeMap::<&str, usize>::new();
    statuses.values().flatten().for_each(|status| *counts.entry(&status.version).or_default() += 1);
    let on_nodes: String = counts
        .iter()
        .map(|(version, count)| format!(", {version} on {count} of {} nodes", statuses.len()))
        .collect();
    format!("version {} here{on_nodes}\n{}", env!("CARGO_PKG_VERSION"), formats(statuses, file))
}

/// Where an upgrade stands. One that is half done is no trouble: it may be left so for as long as is wanted.
fn formats(statuses: &Statuses, file: &NetworkFile) -> String {
    let (used, all, answers) = (file.format_number(), statuses.len(), || statuses.values().flatten());
    let newest = answers().map(|status| status.newest_format).fold(used, u16::max);
    let upgraded = answers().filter(|status| status.newest_format == newest).count();
    let switched = answers().filter(|status| status.format >= used).count();
    let next = match answers().find(|status| status.newest_format < newest) {
        _ if newest == used => return format!("format {used} is in use on {switched} of {all} nodes"),
        Some(old) => format!("upgrade {} on {}", old.id, file.nodes[&old.id].address),
        None if upgraded < all => "start the others".into(),
        None => "run `superbuilder admin switch-format`".into(),
    };
    format!("format {used} is in use, and {upgraded} of {all} nodes have format {newest}: {next}, or go back")
}

fn signatures(statuses: &Statuses) -> String {
    let count =
        |has: fn(&NodeStatus) -> bool| statuses.values().flatten().filter(|status| has(status)).count();
    let hinted = count(|status| status.role.gauges.get("client_hints") == Some(&1.0));
    let ways =
        [(count(|status| status.vector_signatures), "with the vector code"), (hinted, "on clients' hints")];
    let tell = |&(count, way)| format!("{count} of {} nodes check signatures {way}", statuses.len());
    match Vec::from_iter(ways.iter().filter(|way| way.0 > 0).map(tell)) {
        told if told.is_empty() => {
            "every node that answers recovers signatures with libsecp256k1 before it saves them".into()
        }
        told => told.join(", and "),
    }
}

/// A node that does not answer the operator either has a line of its own.
fn broken_links(statuses: &Statuses) -> impl Iterator<Item = String> {
    statuses.values().flatten().filter_map(|status| {
        let mut running =
            status.out_of_reach.iter().filter(|(peer, _)| statuses.get(peer).is_some_and(Result::is_ok));
        let ((peer, cause), others) = (running.next()?, running.count());
        let others = if others > 0 { format!(" and {others} more") } else { String::new() };
        Some(format!("{} cannot reach {peer}{others}: {cause}", status.id))
    })
}

fn different_policies(ledger: Name, statuses: &Statuses) -> Option<String> {
    let mut alike = BTreeMap::<u64, Vec<String>>::new();
    for status in statuses.values().flatten().filter(|status| status.id.group == ledger) {
        if let Some(&checksum) = status.role.gauges.get("policy_checksum") {
            alike.entry(checksum as u64).or_default().push(status.id.number.to_string());
        }
    }
    let mut kinds = Vec::from_iter(alike.values().map(|numbers| numbers.join(" and ")));
    kinds.sort();
    (kinds.len() > 1).then(|| {
        format!(
            "the replicas of {ledger} have different policies ({}), so its answers depend on which one leads: give \
             them the same `[policy]`, and run `superbuilder admin reload {ledger}`",
            kinds.join("; ")
        )
    })
}

/// Left so, a replica that lost its disk would found its group again, a builder group's share be refused,
/// or a new replica never vote.
fn unfinished(file: &NetworkFile) -> Option<String> {
    let group = file.new_builder().or(file.founding.first().copied()).map(|group| group.to_string());
    let new = group.or(file.starting.first().map(NodeId::to_string))?;
    Some(format!(
        "{new} is still being added: run `superbuilder admin finish`, unless the command still runs"
    ))
}

fn unretired_keys(file: &NetworkFile, only_announced: &BTreeSet<Name>) -> impl Iterator<Item = String> {
    let groups = file.network.key_changes.under_way().map(|(group, _)| group);
    let groups = groups
        .filter(|&group| !only_announced.contains(&group) && !file.network.departures.has_left(group))
        .map(|group| group.to_string());
    groups.chain(file.charters.under_way().map(|_| "the authority".into())).map(|whose| {
        format!("the old key of {whose} is still good: run `superbuilder admin finish`, unless the command still runs")
    })
}

fn trouble(status: &Result<NodeStatus, AdminError>, file: &NetworkFile) -> Option<String> {
    match status {
        Err(AdminError::Unreachable(_, error))
            if error.kind() == ErrorKind::InvalidData && !file.charters.is_empty() =>
        {
            Some(format!(
                "does not answer: {error}. If it has missed the change of the authority, {RECERTIFY}"
            ))
        }
        Err(AdminError::Unreachable(_, error)) => Some(format!("does not answer: {error}")),
        Err(AdminError::Refused(_, why)) => Some(format!("does not answer: {why}")),
        Ok(NodeStatus { role, revision, .. }) => match &role.health {
            Health::Down(why) => Some(format!("is down: {why}")),
            Health::Degraded(why) => Some(format!("is degraded: {why}")),
            Health::Good if *revision != file.network.revision => {
                Some(format!("runs on revision {revision}: run `superbuilder admin finish`"))
            }
            Health::Good => (role.leading && role.committed != Some(file.revision()))
                .then(|| format!("has not committed revision {revision}")),
        },
    }
}

fn print_group(group: Name, statuses: &Statuses, file: &NetworkFile) -> Result<()> {
    let members: Vec<_> =
        statuses.iter().filter(|(id, _)| id.group == group).map(|(_, status)| status).collect();
    let answers = members.iter().copied().flatten();
    let ready = answers.clone().filter(|status| status.role.ready).count();
    let leader = NodeStatus::leader(answers);
    let of_leader =
        |fact: &dyn Fn(&NodeStatus) -> Option<String>| leader.and_then(fact).unwrap_or("-".into());
    let gauge = |name| of_leader(&|leader| leader.role.gauges.get(name).map(f64::to_string));
    print_row([
        group.to_string(),
        format!("{ready} of {}", members.len()),
        of_leader(&|leader| Some(leader.id.number.to_string())),
        of_leader(&|leader| Some(file.nodes.get(&leader.id)?.address.clone())),
        gauge("height"),
        gauge("pending"),
        of_leader(&|leader| {
            let gauges = &leader.role.gauges;
            Some(format!("{:.1}%", 100.0 * gauges.get("state_bytes")? / gauges.get("state_cap_bytes")?))
        }),
    ])
}

fn print_row([group, ready, leader, address, height, pending, state]: [String; 7]) -> Result<()> {
    say!("{group:<18} {ready:<8} {leader:<7} {address:<16} {height:>9} {pending:>9} {state:>7}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_owner_is_advised_only_what_it_can_run() {
        let advised = |trouble: &str| for_an_owner(trouble.into());
        assert_eq!(advised("run `superbuilder admin rebuild`"), "run `superbuilder owner rebuild`");
        assert!(advised("its group's new key: run `superbuilder admin finish`").ends_with("owner finish`"));
        assert!(advised("runs on revision 3: run `superbuilder admin finish`").contains("Only the operator"));
    }
}
