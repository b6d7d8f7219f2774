//! `superbuilder indexer`

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use sb_indexer::{Config, Indexer};
use sb_node::{HostFolder, NetworkFile};

use crate::gateways::Gateways;
use crate::output::say;
use crate::stop::until_stopped;

/// Where an indexer answers unless told otherwise.
pub(crate) const DEFAULT_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 8645);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A folder with the network's `network.toml` and `genesis.bin`, as each host has them. Neither is secret.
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
        std::future::pending().await
    })
    .await
}

/// The config for the network whose files are in `folder`.
pub(crate) fn config(folder: &Path, directory: PathBuf, gateways: Vec<String>) -> Result<Config> {
    let folder = HostFolder::at(folder);
    let file = NetworkFile::load(&folder.network_file())?;
    let genesis = file.read_genesis(&folder.genesis_file())?;
    // A group that is being founded may yet be withdrawn. The gateways tell of it once it is in service.
    let NetworkFile { mut network, founding, .. } = file;
    network.ledgers.retain(|ledger| !founding.contains(&ledger.name));
    Ok(Config { directory, network, genesis, gateways })
}
