//! Which process a node runs, and how ledgers and builder groups answer their operator.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;

use sb_builder::{BuilderConfig, BuilderLeader, BuilderState, KeptLinks};
use sb_execution::Rulebook;
use sb_group::{AWAITED_GAUGE, Configuration, Gauge, GroupMachine, Leader, MemberHint, Server, ServerStatus};
use sb_host::Host;
use sb_ledger::engine::{Authority, EngineKind};
use sb_ledger::{AppliedParts, BuiltIn, LedgerConfig, LedgerLeader, LedgerSettings, LedgerState, Policy};
use sb_protocol::{Address, GroupKey, Name, PublicKey};
use sb_replica::unfinished_work;

use crate::admin::{
    Health, ListedSingle, MemberStatus, Operation, Protection, ReplicaStatus, RoleStatus, Standing,
};
use crate::host::engine_workers;
use crate::rpc::live_page;
use crate::{GroupSecrets, Hosted, NetworkFile, Node, PolicyMaker, SetupError, Stop, standard_policy};

/// A clock that is further than this from its group's time needs looking at.
const MAX_CLOCK_ERROR_MS: u64 = 500;

/// What a ledger's team may bring of its own.
#[derive(Clone)]
pub struct Extensions {
    /// The rules of each kind of ledger. Every node of a network needs the same ones.
    pub rulebook: Rulebook,
    /// The policy of each ledger.
    pub policy: PolicyMaker,
}

impl Default for Extensions {
    /// The built-in kinds, and [`standard_policy`].
    fn default() -> Self {
        Self { rulebook: Rulebook::standard(), policy: standard_policy }
    }
}

impl Node {
    /// Runs the role that the network file gives it, on this thread, for as long as it can go on.
    pub fn run_role(mut self, Extensions { rulebook, policy }: Extensions) -> Result<Infallible, Stop> {
        (self.policy.maker, self.kinds) = (policy, rulebook.kinds().collect());
        let (group, network) = (self.config.id.group, &self.file.network);
        match (network.ledger(group), network.builder(group)) {
            (Some(ledger), _) => self.run_ledger(ledger.key, rulebook),
            (_, Some(builder)) => self.run_builder(builder.key, rulebook),
            _ if self.file.archives.has_node(self.config.id) => self.run_archive(),
            _ => self.run_gateway(rulebook, live_page(&self.config)),
        }
    }

    /// Fails if the replica of `config_file` has work that only the previous release can finish. That takes the other
    /// groups too, whose data it cannot read once they have started. So ask this before starting any node.
    /// It also fails if the node's data needs a later release.
    pub fn check_upgrade(config_file: &Path) -> Result<(), SetupError> {
        let Ok(node) = Self::open(config_file) else { return Ok(()) };
        // A disk that fails is its own node's trouble.
        if node.is_blank().is_ok() {
            node.noted_switch()?;
        }
        let unfinished = node.replica_config().ok().and_then(|config| {
            let disk = node.disk();
            match node.file.network.ledger(config.id.group) {
                Some(_) => unfinished_work::<GroupMachine<LedgerState>>(&*disk, &config),
                None => unfinished_work::<GroupMachine<BuilderState>>(&*disk, &config),
            }
        });
        unfinished.map_or(Ok(()), |problem| Err(SetupError::new(config_file, problem.to_string())))
    }

    fn run_ledger(&self, key: PublicKey, rulebook: Rulebook) -> Result<Infallible, Stop> {
        let (file, genesis) =
            (self.file.clone(), self.config.genesis.clone().ok_or_else(|| self.missing("genesis"))?);
        let (ledger, secrets) = (self.config.id.group, self.group_secrets(key)?);
        let config = LedgerConfig {
            replica: self.replica_config()?,
            file: self.configuration(),
            seal_check: self.file.seal_check_for(self.config.id.group),
            key: secrets.first(),
            engine: self.evm_engine(&genesis).or_else(|| self.funded_engine(&genesis, &rulebook)),
            rulebook,
            policy: self
                .policy
                .make(&self.file.network)
                .map_err(|problem| SetupError::new(&self.config_file, problem))?,
            genesis: Box::new(move || match file.owners.get(&ledger) {
                Some(charter) => Ok(charter.founding.genesis()),
                None => Ok(file.genesis_of(ledger, file.read_genesis(&genesis).map_err(io::Error::other)?)),
            }),
        };
        self.run(|host, _| Ok(holding(sb_ledger::start(config, self.disk(), host)?, &secrets)))
    }

    /// The engine of an EVM ledger, whose genesis is found beside the network's.
    fn evm_engine(&self, network_genesis: &Path) -> Option<Box<dyn EngineKind>> {
        let (ledger, folder) = (self.config.id.group, network_genesis.with_file_name(""));
        let own = *self.file.evm.get(&ledger)?;
        Some(sb_evm_ledger::kind(sb_evm_ledger::Setup {
            network: self.file.network.name,
            slot_ms: self.file.network.slot_ms,
            genesis: Box::new(move |genesis| own.open(genesis, ledger, &folder)),
            workers: engine_workers(),
        }))
    }

    /// The engine of a ledger that has imported balances, which are found there too.
    fn funded_engine(&self, network_genesis: &Path, rulebook: &Rulebook) -> Option<Box<dyn EngineKind>> {
        let (ledger, folder) = (self.config.id.group, network_genesis.with_file_name(""));
        let balances = *self.file.balances.get(&ledger)?;
        let counters = move || balances.counters(ledger, &folder).map_err(io::Error::other);
        Some(BuiltIn::importing(rulebook.of(&self.file.network, ledger)?.clone(), Box::new(counters)))
    }

    fn run_builder(&self, key: PublicKey, rulebook: Rulebook) -> Result<Infallible, Stop> {
        let (replica, secrets) = (self.replica_config()?, self.group_secrets(key)?);
        let seal_check = self.file.seal_check_for(self.config.id.group);
        let file = self.configuration();
        let config = BuilderConfig { replica, file, seal_check, key: secrets.first(), rulebook };
        self.run(|host, _| Ok(holding(sb_builder::start(config, self.disk(), host)?, &secrets)))
    }

    fn group_secrets(&self, first: PublicKey) -> Result<GroupSecrets, SetupError> {
        let path = self.config.group_key.as_ref().ok_or_else(|| self.missing("group_key"))?;
        let secrets = GroupSecrets::read(path)?;
        if secrets.first().public() != first {
            return Err(SetupError::new(path, format!("this is not the key of {}", self.config.id.group)));
        }
        Ok(secrets)
    }
}

fn holding<P: Hosted>(mut process: P, secrets: &GroupSecrets) -> P {
    process.hold_keys(secrets);
    process
}

/// The leader of a ledger or of a builder group.
trait Governed: Leader + Sized + 'static {
    fn set_policy(_: &mut Self::Settings, _: Box<dyn Policy>) {}

    fn applied_parts(_: &Server<Self>) -> Option<AppliedParts> {
        None
    }

    fn authority(_: &Self::RoleState, _: &[Address]) -> Option<Authority> {
        None
    }

    fn kept_links(_: &Server<Self>, _: Name) -> Option<KeptLinks> {
        None
    }
}

impl Governed for BuilderLeader {
    fn kept_links(server: &Server<Self>, ledger: Name) -> Option<KeptLinks> {
        Some(server.core()?.kept_links(server.store()?, ledger))
    }
}

impl Governed for LedgerLeader {
    fn authority(state: &LedgerState, creators: &[Address]) -> Option<Authority> {
        state.engine().authority(creators)
    }

    fn applied_parts(server: &Server<Self>) -> Option<AppliedParts> {
        Some(server.core()?.applied_parts(server.store()?))
    }

    fn set_policy(settings: &mut LedgerSettings, policy: Box<dyn Policy>) {
        settings.policy = policy;
    }
}

impl<L: Governed> Hosted for Server<L> {
    fn status(&self, _: &dyn Host) -> RoleStatus {
        let committed = self.committed().map(|it| NetworkFile::of(it).revision());
        RoleStatus { committed, ..self.status().into() }
    }

    fn configure(&mut self, file: Configuration) {
        self.configure(file);
    }

    fn newest(&self) -> Option<&Arc<Configuration>> {
        Some(self.newest())
    }

    fn take_missed_revision(&mut self, host: &dyn Host) -> Option<Configuration> {
        self.take_missed_revision(host)
    }

    fn committed(&self) -> Option<&Arc<Configuration>> {
        self.committed()
    }

    fn is_loading(&self) -> bool {
        self.committed().is_none()
    }

    fn member_hint(&self) -> Option<&Arc<MemberHint>> {
        self.member_hint()
    }

    fn hold_keys(&mut self, secrets: &GroupSecrets) {
        secrets.keys().for_each(|key| self.hold_key(key));
    }

    fn take_missed_secrets(&mut self) -> Vec<GroupKey> {
        self.take_missed_secrets()
    }

    fn operate(&mut self, host: &mut dyn Host, operation: Operation) -> Result<(), String> {
        self.operate(host, operation).map_err(|error| error.to_string())
    }

    fn authority(&self, creators: &[Address]) -> Option<Authority> {
        L::authority(self.core()?, creators)
    }

    fn kept_links(&self, ledger: Name) -> Option<KeptLinks> {
        L::kept_links(self, ledger)
    }

    fn lost_singles(&self, skip: usize) -> impl Iterator<Item = ListedSingle> {
        self.lost_singles(skip)
    }

    fn applied_parts(&self) -> Option<AppliedParts> {
        L::applied_parts(self)
    }

    fn set_policy(&mut self, policy: Box<dyn Policy>) {
        L::set_policy(self.settings_mut(), policy);
    }
}

impl From<ServerStatus> for RoleStatus {
    fn from(ServerStatus { replica, keys, gauges, mut troubles, recovery, .. }: ServerStatus) -> Self {
        troubles
            .extend(troubles_of(&replica, gauges.iter().any(|it| it.name == AWAITED_GAUGE && it.value > 0)));
        let health = match (&replica.stoppage, &replica.waiting_for) {
            (Some(stoppage), _) => Health::Down(stoppage.to_string()),
            (None, Some(awaited)) => Health::Down(format!("it waits for {awaited}")),
            (None, None) if troubles.is_empty() => Health::Good,
            (None, None) => Health::Degraded(troubles.join("; ")),
        };
        let series = |Gauge { name, ledger, value }| match ledger {
            Some(ledger) => (format!("{name}{{ledger=\"{ledger}\"}}"), value as f64),
            None => (name, value as f64),
        };
        Self {
            health,
            ready: replica.waiting_for.is_none() && !replica.lacks_history,
            leading: replica.leading,
            term: replica.term,
            gauges: gauges.into_iter().map(series).chain(gauges_of(&replica)).collect(),
            replica: Some(replica),
            recovery,
            archive: None,
            committed: None,
            keys: Some(keys),
        }
    }
}

fn is_sound(member: &MemberStatus) -> bool {
    member.standing == Some(Standing::Good) && !member.is_disk_hung
}

/// While a builder group `awaits_ledger`, it counts nothing as archived, and its archives are not to blame.
fn troubles_of(replica: &ReplicaStatus, awaits_ledger: bool) -> Vec<String> {
    // Followers need not hear from each other, so only the leader speaks for the group.
    let unwell = replica.members.iter().filter(|member| replica.leading && !is_sound(member));
    let mut troubles: Vec<String> = unwell
        .map(|member| match member.standing {
            Some(Standing::Diverged) => format!("the state of replica {} has diverged", member.number),
            Some(_) if member.is_disk_hung => format!("the disk of replica {} hangs", member.number),
            Some(_) => format!("replica {} is not in good standing", member.number),
            None => format!("replica {} does not answer", member.number),
        })
        .collect();
    troubles.extend(lack_of_protection(replica).filter(|_| replica.leading && !awaits_ledger));
    if replica.lacks_history {
        troubles.push("it is still fetching history, so it is not yet a full copy".into());
    } else if replica.bytes_to_fetch > 0 {
        troubles.push(format!(
            "it waits for peers to mend {} bytes of its store. If none has them, they are lost but for backups",
            replica.bytes_to_fetch
        ));
    }
    if replica.group_ahead_of_wall_ms.unsigned_abs() > MAX_CLOCK_ERROR_MS {
        troubles
            .push(format!("its group's time is {} ms ahead of its clock", replica.group_ahead_of_wall_ms));
    }
    troubles
}

fn lack_of_protection(replica: &ReplicaStatus) -> Option<String> {
    Some(match replica.protection {
        Protection::Protected => return None,
        Protection::NoArchives => "its group has no archives: run `superbuilder admin add-archives`".into(),
        Protection::NeedsSeeding => format!(
            "its group is unprotected, and needs seeding: `superbuilder admin archive seed {}`",
            replica.id.group
        ),
        Protection::Unprotected => {
            "its group is unprotected, and bundles wait, since most archives do not keep up".into()
        }
    })
}

fn gauges_of(replica: &ReplicaStatus) -> BTreeMap<String, f64> {
    let voters = replica.members.iter().filter(|member| member.voter);
    let good_voters = voters.clone().filter(|member| is_sound(member));
    let gauges = [
        ("voters", voters.count() as f64),
        ("good_voters", good_voters.count() as f64),
        ("diverged", u8::from(replica.standing == Standing::Diverged).into()),
        ("disputed_by", replica.disputed_by.len() as f64),
        ("stopped_for_loss", f64::from(replica.stoppage.is_some())),
        ("lacks_history", u8::from(replica.lacks_history).into()),
        ("commit_index", replica.commit_index as f64),
        ("archived_index", replica.archived_index as f64),
        ("generation", replica.generation as f64),
        ("protected", f64::from(replica.protection == Protection::Protected)),
        ("applied_index", replica.applied_index as f64),
        ("checkpoint_index", replica.checkpoint_index as f64),
        ("log_bytes", replica.log_bytes as f64),
        ("lag_ms", replica.lag_ms as f64),
        ("group_ahead_of_wall_ms", replica.group_ahead_of_wall_ms as f64),
    ];
    gauges.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}
