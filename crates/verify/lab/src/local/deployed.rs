//! A local network that is laid out as `superbuilder init` does it, so that the operator's commands can change it.
//!
//! Each host is a loopback address of its own. The lab stands in for `superbuilder host` on all of them.

use std::{convert::Infallible, process::Stdio};

use anyhow::{Result, ensure};
use sb_node::{
    NetworkFile, OperatorFolder,
    deploy::{Deployment, Description},
};
use sb_protocol::Genesis;
use tokio::process::Command;

use super::{LocalNetwork, Node, Ports, READY_POLL, Shape, Site};

impl LocalNetwork {
    /// Like [`Self::create`], with a host for each replica of a group. It cannot be reopened.
    pub fn deploy(site: Site, shape: &Shape, genesis: &Genesis) -> Result<Self> {
        let lock = site.lock()?;
        let deployment = Deployment::create(&site.directory, describe(shape)?, genesis, None)?;
        let hosts = Vec::from_iter(deployment.hosts().iter().map(|host| deployment.folder(host.name)));
        let file = deployment.file().clone();
        for host in &hosts {
            for id in host.nodes()?.into_iter().filter(|id| file.network.members(id.group).is_some()) {
                sb_node::Node::open(&host.config_file(id))?.found()?;
            }
        }
        Self::start(hosts, site, file, Ports::default(), lock)
    }

    /// Runs `superbuilder admin` on a [deployed](Self::deploy) network, and starts and stops the nodes that it adds and revokes.
    pub async fn run_admin(&self, arguments: &[&str]) -> Result<()> {
        let mut command = Command::new(&self.site.binary);
        command.arg("admin").arg("--operator").arg(self.site.operator()).args(arguments);
        let output = tokio::select! {
            output = command.stdin(Stdio::null()).kill_on_drop(true).output() => output?,
            Err(error) = self.keep_following() => return Err(error),
        };
        self.follow_operator().await?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`admin {}` failed: {}", arguments.join(" "), said.trim());
        Ok(())
    }

    async fn keep_following(&self) -> Result<Infallible> {
        loop {
            tokio::time::sleep(READY_POLL).await;
            self.follow_operator().await?;
        }
    }

    async fn follow_operator(&self) -> Result<()> {
        let operator = OperatorFolder::open(&self.site.operator())?;
        let file = NetworkFile::load(&operator.network_file())?;
        *self.admin.lock() = operator.admin()?;
        for id in self.nodes().filter(|id| !file.nodes.contains_key(id)) {
            self.node(id).is_revoked = true;
            self.kill(id).await;
        }
        for &id in file.nodes.keys() {
            if !self.nodes.lock().contains_key(&id) && self.host_of(id).config_file(id).exists() {
                self.nodes.lock().insert(id, Node::default());
                self.launch(id)?;
            }
        }
        Ok(())
    }
}

fn describe(shape: &Shape) -> Result<Description> {
    // Drawn, so that networks do not meet although they use the same ports.
    let subnet = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
    let host = |number| format!("[[host]]\nname = 'h{number}'\naddress = '{subnet}.{number}'\n");
    let hosts: String = (1..=shape.replicas.max(3)).map(host).collect();
    let text = format!("hosts = {{ lab = true, expose = ['rpc', 'monitor'] }}\n{hosts}");
    Ok(Description { network: shape.clone(), ..toml::from_str(&text)? })
}
