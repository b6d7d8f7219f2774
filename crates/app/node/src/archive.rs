//! Runs an archive as a node.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use sb_archive::export::ExportRequest;
use sb_archive::{Archive, ArchiveConfig};
use sb_group::Configuration;
use sb_host::Host;
use sb_protocol::Name;

use crate::admin::{ArchiveStatus, ExportJob, Health, Operation, RoleStatus};
use crate::{Hosted, Node, Stop};

impl Node {
    pub(crate) fn run_archive(&self) -> Result<Infallible, Stop> {
        let id = self.config.id;
        let seal_check = self.file.seal_check_for(id.group);
        let config = ArchiveConfig {
            seal_check,
            name_object: Some(sb_history::name),
            ..ArchiveConfig::new(id, self.configuration())
        };
        self.run(|host, _| Ok(Archive::new(config, self.disk(), host)?))
    }
}

impl Hosted for Archive {
    fn status(&self, _: &dyn Host) -> RoleStatus {
        let status = self.status();
        let is_cut_off = status.is_cut_off();
        let health = match (status.is_serving, status.troubles.join("; ")) {
            (false, troubles) => Health::Down(troubles),
            _ if is_cut_off => Health::Down("it hears no other archive of its set".into()),
            (true, troubles) if troubles.is_empty() => Health::Good,
            (true, troubles) => Health::Degraded(troubles),
        };
        RoleStatus {
            health,
            ready: status.is_serving && !is_cut_off,
            leading: false,
            term: 0,
            gauges: gauges(&status),
            replica: None,
            recovery: None,
            archive: Some(status),
            committed: None,
            keys: None,
        }
    }

    fn configure(&mut self, file: Configuration) {
        self.configure(file);
    }

    fn newest(&self) -> Option<&Arc<Configuration>> {
        Some(self.newest())
    }

    fn export(&mut self, request: ExportRequest) -> ExportJob {
        self.export(request)
    }

    fn welcome(&mut self, host: &mut dyn Host, group: Name) -> Result<(), String> {
        self.operate(host, sb_archive::Operation::Welcome(group));
        Ok(())
    }

    fn operate(&mut self, host: &mut dyn Host, operation: Operation) -> Result<(), String> {
        let Operation::Vouch = operation else { return Err("this node is not a replica".into()) };
        self.operate(host, sb_archive::Operation::Vouch);
        Ok(())
    }
}

fn gauges(status: &ArchiveStatus) -> BTreeMap<String, f64> {
    let own = [
        ("archive_serving", status.is_serving.into()),
        ("archive_silent_peers", status.silent_peers.len() as u64),
        ("archive_bytes", status.kept_bytes),
    ];
    let ends = status
        .groups
        .iter()
        .map(|(group, kept)| (format!("archive_index{{of=\"{group}\"}}"), kept.end.unwrap_or(0)));
    own.map(|(name, value)| (name.to_owned(), value))
        .into_iter()
        .chain(ends)
        .map(|(name, value)| (name, value as f64))
        .collect()
}
