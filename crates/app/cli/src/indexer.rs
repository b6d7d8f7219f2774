//! `superbuilder indexer`

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use sb_execution::Key;
use sb_indexer::{Config, Indexer, NetworkFiles};
use sb_node::{HostFolder, NetworkFile};
use sb_protocol::{Genesis, Name, Network};

use crate::gateways::Gateways;
use crate::output::say;
use crate::stop::until_stopped;

/// Where an indexer answers unless told otherwise.
pub(crate) const DEFAULT_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 8645);
const CHECK_DATABASE_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A folder with the network's `network.toml`, `genesis.bin` and any `balances`, as a host has them.
    network: PathBuf,
    /// Where its database is kept.
    #[arg(long, default_value = "index")]
    directory: PathBuf,
    /// Where it answers.
    #[arg(long, default_value_t = DEFAULT_ADDRESS)]
    listen: SocketAddr,
    #[command(flatten)]
    gateways: Gateways,
}

pub(crate) async fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { network, directory, listen, gateways } = arguments;
    until_stopped(async {
        let listener = TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
        let indexer = Indexer::start(config(&network, directory, gateways.urls)?, listener)?;
        say!("The indexer answers at {}", indexer.url())?;
        loop {
            tokio::time::sleep(CHECK_DATABASE_EVERY).await;
            indexer.check_database()?;
        }
    })
    .await
}

/// The config for the network whose files are in `folder`.
pub(crate) fn config(folder: &Path, directory: PathBuf, gateways: Vec<String>) -> Result<Config> {
    let files = Arc::new(Folder(folder.into()));
    let genesis = files.file()?.read_genesis(&HostFolder::at(folder).genesis_file())?;
    Ok(Config { directory, files, genesis, gateways })
}

struct Folder(PathBuf);

impl Folder {
    fn file(&self) -> Result<NetworkFile> {
        Ok(NetworkFile::load(&HostFolder::at(&self.0).network_file())?)
    }
}

impl NetworkFiles for Folder {
    fn network(&self) -> Result<Network> {
        let NetworkFile { mut network, founding, .. } = self.file()?;
        network.ledgers.retain(|ledger| !founding.contains(&ledger.name));
        Ok(network)
    }

    fn genesis_of(&self, ledger: Name, genesis: Genesis) -> Result<Genesis> {
        let file = self.file()?;
        file.network.ledger(ledger).with_context(|| format!("network.toml lacks {ledger}"))?;
        Ok(file.genesis_of(ledger, genesis))
    }

    fn has_shop(&self, ledger: Name) -> Result<bool> {
        let genesis =
            self.file()?.evm.remove(&ledger).with_context(|| format!("network.toml lacks {ledger}"))?;
        Ok(genesis.shop_base_fee.is_some())
    }

    fn imported(&self, ledger: Name) -> Result<BTreeMap<Key, u64>> {
        let file = self.file()?;
        file.network.ledger(ledger).with_context(|| format!("network.toml lacks {ledger}"))?;
        Ok(file.balances.get(&ledger).map(|it| it.counters(ledger, &self.0)).transpose()?.unwrap_or_default())
    }
}
