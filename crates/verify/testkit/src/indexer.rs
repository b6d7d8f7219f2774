//! `superbuilder indexer`, beside a fleet.

use std::process::Stdio;

use sb_indexer::api::{Answer, GetHoldings, Holdings, ask};
use sb_node::NetworkFile;
use sb_protocol::Address;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::fleet::Fleet;

pub struct Indexer {
    process: Child,
    url: String,
}

impl Indexer {
    /// Starts one on the network's files in `folder`. All those of a fleet have the same database.
    pub async fn start(fleet: &Fleet, folder: &str) -> Self {
        let gateways = NetworkFile::load(&fleet.path(folder).join("network.toml")).unwrap().gateway_urls();
        let mut command = Command::new(&fleet.binary);
        command.args(["indexer", folder, "--listen", "127.0.0.1:0", "--gateway", &gateways.join(",")]);
        let mut process =
            command.current_dir(fleet.path("")).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let line = BufReader::new(process.stdout.as_mut().unwrap()).lines().next_line().await;
        Self { url: line.unwrap().unwrap().rsplit(' ').next().unwrap().into(), process }
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub async fn holdings(&self, account: Address) -> Answer<Holdings> {
        ask(&self.url, GetHoldings { account }).await.unwrap()
    }

    pub async fn kill(mut self) {
        self.process.kill().await.unwrap();
    }
}
