//! `superbuilder up`

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use sb_indexer::Indexer;
use sb_lab::local::{LocalNetwork, Shape, Site};
use sb_node::{EvmOpening, NetworkFile, deploy::EvmLedger};
use sb_protocol::{Name, ScarceEvent};

use crate::controls::Controls;
use crate::indexer;
use crate::output::{note, say};
use crate::showcase::{BALANCE, EVM_TICKETS, cup_final, genesis, issuer, premiere, user, usual_shape};
use crate::stop::until_stopped;

/// Where a local network is kept unless told otherwise.
pub(crate) const DEFAULT_DIRECTORY: &str = ".superbuilder";
pub(crate) const READY_PATIENCE: Duration = Duration::from_secs(120);

const KEYS_SHOWN: u64 = 5;
const CRASH_POLL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Where its keys, logs and data are kept. Remove it to start afresh.
    #[arg(long, default_value = DEFAULT_DIRECTORY)]
    directory: PathBuf,
    /// The first gateway's port, if that is free. 0 draws one.
    #[arg(long, default_value_t = 8545)]
    port: u16,
    // Gain: the indexer's CPU and disk writes. Off because `holdings`, `history`, `sales` and the live page's accounts need
    // the indexer. Turn it on to measure the network alone. Journal: journal/the-indexer.md.
    /// Start no indexer.
    #[arg(long)]
    no_indexer: bool,
    #[command(flatten)]
    shaping: Shaping,
    // Gain: about a quarter of the CPU for each signature (9.7 µs against 37.7). Off because that code is
    // unaudited, and its yes moves money. Turn it on if signatures limit the nodes and you accept that risk.
    // Journal: journal/vector-code-opt-in.md, journal/cpu.md.
    /// Does nothing, since the vector code is now on by default. Older scripts pass it.
    #[arg(long, hide = true)]
    vector_signatures: bool,
}

/// What a new network is made of. With an existing one, whatever is given must agree with it.
#[derive(clap::Args)]
struct Shaping {
    /// How many ledgers of each kind a new network has [default: payments=4,marketplace=3,ticketing=3,loyalty=2]
    #[arg(long, value_name = "KIND=COUNT,...", value_delimiter = ',', value_parser = kind_and_count)]
    ledgers: Option<Vec<(Name, u16)>>,
    /// Its EVM ledgers, each with the example contracts or from a genesis in geth's format [default, without --ledgers: payments-evm,ticketing-evm]
    #[arg(long, value_name = "NAME[=FILE],...", value_delimiter = ',', value_parser = evm_ledger)]
    evm: Option<Vec<EvmLedger>>,
    /// The opening balances of a payments or loyalty ledger: CSV with rows of `account,balance`. May be repeated
    #[arg(long, value_name = "LEDGER=FILE", value_parser = ledger_and_file)]
    balances: Vec<(Name, PathBuf)>,
    /// The replicas of each of its groups [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=9))]
    replicas: Option<u16>,
    /// Its builder groups [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    builder_groups: Option<u16>,
    /// Its gateways [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    gateways: Option<u16>,
    /// Its time between blocks [default: 1000]
    #[arg(long, value_parser = clap::value_parser!(u64).range(10..))]
    slot_ms: Option<u64>,
    /// Its time between rounds, each of which decides bundles. With 0 they are decided once in a slot
    #[arg(long)]
    round_ms: Option<u64>,
}

impl Shaping {
    fn shape(self) -> Result<Shape> {
        let (usual, mut balances) = (usual_shape(), BTreeMap::new());
        for (ledger, path) in self.balances {
            ensure!(
                balances.insert(ledger, path).is_none(),
                "--balances names {ledger} twice: join the files"
            );
        }
        Ok(Shape {
            balances,
            evm: self.evm.unwrap_or(if self.ledgers.is_none() { usual.evm } else { Vec::new() }),
            ledgers: self.ledgers.unwrap_or(usual.ledgers),
            replicas: self.replicas.unwrap_or(usual.replicas),
            builder_groups: self.builder_groups.unwrap_or(usual.builder_groups),
            gateways: self.gateways.unwrap_or(usual.gateways),
            slot_ms: self.slot_ms.unwrap_or(usual.slot_ms),
            round_ms: self.round_ms,
            ..usual
        })
    }

    /// An option that was given, and that the network of `file` does not agree with.
    fn contradicted_by(&self, file: &NetworkFile) -> Option<&'static str> {
        let network = &file.network;
        let has_ledgers = |wanted: &Vec<(Name, u16)>| {
            let evm = file.evm.keys().copied().map(EvmLedger::shop).collect();
            let wanted = Shape { ledgers: wanted.clone(), evm, ..Shape::default() }.ledger_kinds();
            let present = BTreeSet::from_iter(network.ledgers.iter().map(|it| (it.name, it.kind)));
            wanted.is_ok_and(|wanted| BTreeSet::from_iter(wanted) == present)
        };
        let has_evm =
            |wanted: &EvmLedger| file.evm.get(&wanted.name).is_some_and(|it| it.comes_from(&wanted.opening));
        let has_balances =
            |(ledger, path): &(Name, PathBuf)| file.balances.get(ledger).is_some_and(|it| it.come_from(path));
        let is = |wanted: Option<u16>, count: usize| wanted.is_none_or(|wanted| usize::from(wanted) == count);
        let options = [
            ("--ledgers", self.ledgers.as_ref().is_none_or(has_ledgers)),
            ("--evm", self.evm.iter().flatten().all(has_evm)),
            ("--balances", self.balances.iter().all(has_balances)),
            ("--replicas", is(self.replicas, network.builders[0].members.len())),
            ("--builder-groups", is(self.builder_groups, network.builders.len())),
            ("--gateways", is(self.gateways, network.gateways.len())),
            ("--slot-ms", self.slot_ms.is_none_or(|wanted| wanted == network.slot_ms)),
            ("--round-ms", self.round_ms.is_none_or(|wanted| wanted == file.round_ms)),
        ];
        options.into_iter().find(|(_, agrees)| !agrees).map(|(option, _)| option)
    }
}

fn evm_ledger(text: &str) -> Result<EvmLedger> {
    Ok(match text.split_once('=') {
        Some((name, path)) => EvmLedger { name: name.parse()?, opening: EvmOpening::File(path.into()) },
        None => EvmLedger::shop(text.parse()?),
    })
}

fn ledger_and_file(text: &str) -> Result<(Name, PathBuf)> {
    let (ledger, path) = text.split_once('=').context("expected LEDGER=FILE")?;
    Ok((ledger.parse()?, path.into()))
}

fn kind_and_count(text: &str) -> Result<(Name, u16)> {
    let (kind, count) = text.split_once('=').context("expected KIND=COUNT")?;
    Ok((kind.parse()?, count.parse()?))
}

pub(crate) async fn run(arguments: Arguments) -> Result<ExitCode> {
    until_stopped(async {
        let Arguments { directory, port, no_indexer, shaping, vector_signatures: _ } = arguments;
        let controls = Controls::bind().await?;
        let site = Site {
            rpc_port: (port != 0).then_some(port),
            controls_port: Some(controls.port()?),
            ..Site::new(&directory, std::env::current_exe()?)
        };
        let network = if site.holds_network() {
            let file = site.file()?;
            if let Some(option) = shaping.contradicted_by(&file) {
                bail!(
                    "{option} is not that of the network in {}: remove that to start afresh",
                    directory.display()
                );
            }
            say!("Carrying on with the network in {} ...", directory.display())?;
            if site.is_incomplete()? {
                // Its file changes only once its data has opened, since the previous release cannot read the new file.
                reopen(site.clone()).await?.ready(READY_PATIENCE).await?;
                site.complete()?;
            }
            reopen(site).await?
        } else {
            say!("Founding a network in {} ...", directory.display())?;
            let shape = shaping.shape()?;
            LocalNetwork::create(site, &shape, &genesis(5000))?
        };
        network.ready(READY_PATIENCE).await?;
        network.protected(READY_PATIENCE).await?;
        // The network is of use without it.
        let indexer = (!no_indexer).then(|| start_indexer(&network, &directory, port != 0));
        let indexer =
            indexer.and_then(|it| it.inspect_err(|error| note!("warning: no indexer: {error:#}")).ok());
        let indexer_url = indexer.as_ref().map(Indexer::url);
        describe(&network, indexer_url.as_deref())?;
        let network = Arc::new(network);
        match tokio::try_join!(controls.serve(network.clone(), indexer_url), keep_running(&network))? {}
    })
    .await
}

fn start_indexer(network: &LocalNetwork, directory: &Path, tries_usual_port: bool) -> Result<Indexer> {
    let usual = tries_usual_port.then(|| TcpListener::bind(indexer::DEFAULT_ADDRESS).ok()).flatten();
    let listener = usual.map_or_else(|| TcpListener::bind((indexer::DEFAULT_ADDRESS.ip(), 0)), Ok)?;
    let config = indexer::config(&directory.join("host"), directory.join("index"), network.gateway_urls())?;
    Indexer::start(config, listener)
}

async fn reopen(site: Site) -> Result<LocalNetwork> {
    let network = LocalNetwork::reopen(site)?;
    // One folder goes back as a whole or not at all. If this takes too long, `ready` says why.
    let _ = tokio::time::timeout(READY_PATIENCE, network.vouch_for_lone_replicas()).await;
    Ok(network)
}

async fn keep_running(network: &LocalNetwork) -> Result<Infallible> {
    loop {
        tokio::time::sleep(CRASH_POLL).await;
        for (id, how) in network.crashed() {
            note!("{id} has stopped, and is started again: {how}");
            network.restart(id)?;
        }
    }
}

fn describe(local: &LocalNetwork, indexer_url: Option<&str>) -> Result<()> {
    let network = local.network();
    let ledgers: Vec<&str> = network.ledgers.iter().map(|ledger| ledger.name.as_str()).collect();
    say!("\nThe network `{}` is ready, as {} processes.\n", network.name, local.nodes().count())?;
    say!("  live page {}/", local.gateway_urls()[0])?;
    say!("  gateways  {}", local.gateway_urls().join(" "))?;
    indexer_url.map_or(Ok(()), |url| say!("  indexer   {url}"))?;
    say!("  ledgers   {}", ledgers.join(" "))?;
    let ScarceEvent { name, ledger, organizer, price, .. } = cup_final(0);
    if network.ledger(ledger).is_some() {
        say!("  on sale   {name} on {ledger}, at {price} a seat, paid to {organizer}")?;
    }
    for (ledger, balances) in &local.file().balances {
        say!("  imported  on {ledger}, {balances}")?;
    }
    describe_evm(local)?;
    say!(
        "\nThese keys began with {BALANCE} on each payments and loyalty ledger. They are public: test with them only.\n"
    )?;
    for wallet in (0..KEYS_SHOWN).map(user) {
        say!("  address {}  key {}", wallet.address(), const_hex::encode_prefixed(wallet.secret()))?;
    }
    let issuer_key = const_hex::encode_prefixed(issuer().secret());
    say!("\nAnyone may create events, items and contracts here. The issuer signs with {issuer_key}")?;
    say!("\nCtrl-C stops it.")
}

fn describe_evm(local: &LocalNetwork) -> Result<()> {
    for (&ledger, genesis) in &local.file().evm {
        let chain_id = sb_eth::chain_id(local.network().name, ledger);
        say!("  eth_ API  {}/eth/{ledger} (chain id {chain_id})", local.gateway_urls()[0])?;
        if genesis.shop_base_fee.is_none() {
            say!("            only the accounts of its own genesis have funds or may deploy")?;
        } else if sb_contracts::has_money(ledger) {
            say!("            its money is the ERC-20 at {}", sb_contracts::MONEY)?;
        } else if ledger == EVM_TICKETS {
            let ScarceEvent { name, price, .. } = premiere(0);
            let (tickets, box_office) =
                (sb_contracts::tickets_address(name), sb_contracts::box_office_address(name));
            say!("            {name} is the ERC-721 at {tickets}, sold at {price} by {box_office}")?;
        }
    }
    Ok(())
}
