//! Runs a gateway as a node.

use std::{collections::BTreeMap, convert::Infallible, thread::available_parallelism};

use rustix::process::{Resource, getrlimit};
use sb_execution::Rulebook;
use sb_gateway::{Gateway, GatewayConfig, GatewayStatus};
use sb_group::Configuration;
use sb_host::Host;
use sb_protocol::{Name, Reason};

use super::{
    Limits, Pages, PublicCertificate, RpcConfig,
    bridge::Bridge,
    certificate::CurrentCertificate,
    errands::BridgeHandle,
    overload::places::Places,
    pages::Monitor,
    port::Port,
    server::Server,
    workers::{Workers, start_thread},
};
use crate::{
    Hosted, Node, Remote, Stop,
    admin::{Health, RoleStatus},
    listener::bind,
    monitor,
};

/// The open files that clients must leave to the gateway's peers, its other ports and its disk.
const OWN_FILES: u64 = 1_024;

impl Node {
    /// Runs a gateway on this thread. Its public port also serves the monitor's pages, and `pages`.
    pub fn run_gateway(&self, rulebook: Rulebook, pages: Pages) -> Result<Infallible, Stop> {
        let rpc_port = self.endpoint().rpc_port.expect("the network file gives each gateway a public port");
        let cores = available_parallelism()?;
        let tls = self.config.rpc.tls.as_ref().map(CurrentCertificate::load).transpose()?;
        self.run(|host, remote| {
            let config = GatewayConfig {
                number: self.config.id.number,
                network: self.configuration().network,
                rulebook,
                fixed_places: self.file.fixed_places(),
            };
            let mut gateway = Gateway::new(config, self.disk(), host)?;
            gateway.keep_file(self.configuration());
            gateway.check_seals_by(self.file.known().seal_check);
            // A long tail takes seconds to read. A closed port sends clients to another gateway meanwhile.
            let listener = bind(self.config.listen.rpc, rpc_port)?;
            let rpc =
                RpcConfig { limits: within_open_files(self.config.rpc.limits), ..self.config.rpc.clone() };
            let port = Port::new(&rpc, cores, bridge_of(remote.clone()), (pages, monitor_of(remote.clone())));
            let workers = Workers::start(cores)?.into();
            let server = Server { port: port.into(), places: Places::new(&rpc.limits), tls, workers };
            // No busy connection is to hold up a new one.
            start_thread()?.spawn(server.clone().serve(listener));
            Ok(Bridge::new(gateway, server))
        })
    }
}

/// With no file left to accept a connection on, the port could not choose who makes way, nor the gateway reach a leader.
fn within_open_files(limits: Limits) -> Limits {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let connections = limits.connections.min((files - OWN_FILES.min(files / 2)) as usize);
    if connections < limits.connections {
        tracing::info!(
            files,
            connections,
            "the limit on open files leaves room for fewer `connections` than are set"
        );
    }
    Limits { connections, ..limits }
}

fn bridge_of(remote: Remote<Bridge>) -> BridgeHandle {
    BridgeHandle::new(move |errand| remote.send(|bridge, host| bridge.run(host, errand)))
}

fn monitor_of(remote: Remote<Bridge>) -> Monitor {
    Box::new(move |path| {
        let remote = remote.clone();
        Box::pin(async move { monitor::page(path, &remote).await })
    })
}

impl Hosted for Bridge {
    fn status(&self, host: &dyn Host) -> RoleStatus {
        let status = self.gateway.status(host);
        let names: Vec<_> = status.leaderless.iter().map(Name::as_str).collect();
        let leaderless = (!names.is_empty()).then(|| format!("it hears no leader of {}", names.join(", ")));
        let behind = status.behind.map(|(group, revision)| {
            format!("it has missed revision {revision}, which {group} has committed: run `superbuilder admin finish`")
        });
        let stuck = status
            .is_disk_stuck
            .then(|| "its disk hangs, so it passes on nothing that is not archived".into());
        let unserved = (!status.unserved.is_empty()).then(|| {
            format!(
                "it takes no singles of {}: it lacks the room for the log that the archives lack, or has not caught up with it",
                Vec::from_iter(status.unserved.iter().map(Name::as_str)).join(", ")
            )
        });
        let troubles: Vec<_> = leaderless.into_iter().chain(behind).chain(stuck).chain(unserved).collect();
        let health = match names.len() {
            count if count == status.groups => Health::Down("it hears no leader at all".into()),
            _ if troubles.is_empty() => Health::Good,
            _ => Health::Degraded(troubles.join("; ")),
        };
        let ready = !matches!(health, Health::Down(_)) && status.unserved.is_empty();
        let mut role = RoleStatus {
            health,
            ready,
            leading: false,
            term: 0,
            gauges: gauges(&status),
            replica: None,
            recovery: None,
            archive: None,
            committed: None,
            keys: None,
        };
        let Server { port, places, .. } = &self.server;
        let held = [
            ("connections", places.open()),
            ("connections_limit", port.limits.connections),
            ("open_calls", self.open_calls()),
        ];
        role.gauges.extend(held.map(|(name, count)| (name.to_owned(), count as f64)));
        role.gauges.extend(port.faults.metrics().map(|(name, count)| (name, count as f64)));
        let expiry_s = self.server.tls.as_ref().map_or(0, |it| it.expiry_s());
        role.gauges.insert("public_certificate_expiry_s".into(), expiry_s as f64);
        let health = self.server.tls.as_ref().map_or(Health::Good, |it| it.health(host.wall_ms()));
        role.gauges.insert("public_certificate_needs_renewal".into(), f64::from(health != Health::Good));
        role.worsen(health);
        role
    }

    fn renew(&mut self, host: &dyn Host, new: Option<PublicCertificate>) -> Result<(), String> {
        match (&self.server.tls, new) {
            (Some(current), Some(new)) => current.renew(new, host.wall_ms()),
            (None, None) => Ok(()),
            _ => Err("turning `tls` on or off takes a restart".into()),
        }
    }

    fn configure(&mut self, file: Configuration) {
        self.gateway.set_network(file.network.clone());
        self.gateway.keep_file(file);
    }
}

fn gauges(status: &GatewayStatus) -> BTreeMap<String, f64> {
    let GatewayStatus { counts, .. } = status;
    let gauges = [
        ("leaderless_groups", status.leaderless.len() as u64),
        ("saving", status.saving as u64),
        ("watched", status.watched as u64),
        ("feeds", status.feeds as u64),
        ("suspect_connections", status.suspect_connections as u64),
        ("notes_bytes", status.notes_bytes),
        ("delay_ms", status.delay_ms),
        ("calls_total", counts.calls),
        ("calls_given_up_total", counts.given_up),
        ("bundles_saved_total", counts.saved),
        ("bundles_overloaded_total", counts.overloaded),
        ("bundles_refused_total", counts.refused),
        ("bundles_applied_total", counts.applied),
        ("bundles_failed_total", counts.failed),
    ];
    let plain =
        gauges.into_iter().chain(counts.overloaded_by.metrics()).map(|(name, it)| (name.to_owned(), it));
    let failures = Reason::ALL.iter().map(|it| format!("failures_total{{reason=\"{}\"}}", it.name()));
    let slow = status.slow.iter().map(|(cause, &it)| (format!("slow_total{{waited_for=\"{cause}\"}}"), it));
    plain
        .chain(failures.zip(counts.failed_by))
        .chain(slow)
        .map(|(name, value)| (name, value as f64))
        .collect()
}
