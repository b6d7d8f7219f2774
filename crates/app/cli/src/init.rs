//! `superbuilder init`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use sb_lab::scenario::{Overrides, Scenario};
use sb_node::deploy::{Deployment, Description, Shape};
use sb_protocol::{Address, Genesis, Name};
use serde::{Deserialize, Serialize};

use crate::output::{note, say};

/// The `issuer` of deploy/example.toml.
const PLACEHOLDER: Address = Address([0x11; 20]);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The hosts and groups. See deploy/example.toml.
    description: PathBuf,
    /// Where to write `operator/` and `hosts/`.
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// Make a test network: take the groups, timing and opening state from this scenario. Its users' keys are public.
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// Override one value of the scenario.
    #[arg(long, value_name = "KEY=VALUE", requires = "scenario")]
    set: Vec<String>,
    // Gain: about a quarter of the CPU for each signature (9.7 µs against 37.7). Off because that code is
    // unaudited, and its yes moves money. Turn it on if signatures limit the nodes and you accept that risk.
    // Journal: journal/vector-code-opt-in.md, journal/cpu.md.
    /// Turns on the vector code, which is now the default. Older scripts pass it.
    #[arg(long, hide = true)]
    vector_signatures: bool,
}

/// All that is needed to make a test network's opening state again.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Recipe {
    set: Vec<String>,
    scenario: String,
}

impl Recipe {
    fn scenario(&self) -> Result<Scenario> {
        Ok(Scenario::parse(&self.scenario, &Overrides { set: self.set.clone(), ..Overrides::default() })?)
    }

    pub(crate) fn genesis(&self) -> Result<Genesis> {
        let scenario = self.scenario()?;
        let seed = scenario
            .seed
            .context("seed: the load must be signed with the same one, so give it: --set seed=1")?;
        Ok(sb_lab::workload::genesis(&scenario, seed))
    }
}

pub(crate) fn check_issuer(issuer: Address) -> Result<()> {
    ensure!(
        issuer != PLACEHOLDER,
        "`issuer` is the example's placeholder, whose key nobody has, so it could never hand over: \
         put the address that `superbuilder key new` prints"
    );
    Ok(())
}

pub(crate) fn run(
    Arguments { description, out, scenario, set, vector_signatures }: Arguments,
) -> Result<ExitCode> {
    let mut description = Description::load(&description)?;
    description.hosts.vector_signatures |= vector_signatures;
    let deployment = match scenario {
        Some(path) => {
            let scenario = sb_node::read_text(&path)?;
            let recipe = Recipe { set, scenario };
            let shape = recipe.scenario()?.network;
            ensure!(
                shape.singles_wait_for_cut.is_empty(),
                "only `run` takes `network.singles_wait_for_cut`: set it in those ledgers' `[policy]` instead"
            );
            description.network = shape.applied_to(description.network);
            description.hosts.vector_signatures &= shape.vector_signatures;
            description.hosts.client_hints |= shape.client_hints;
            Deployment::create(&out, description, &recipe.genesis()?, Some(&toml::to_string(&recipe)?))?
        }
        None => {
            // Bundles sign the name alone, so those of one network could land on any other of that name.
            if description.network.name == Shape::default().name {
                description.network.name = Name::new(&format!("net-{:016x}", rand::random::<u64>()));
            }
            let issuer =
                description.issuer.context("`issuer` is missing: somebody must be able to issue money")?;
            check_issuer(issuer)?;
            let genesis = Genesis {
                issuer,
                creators: description.creators.clone(),
                state_cap_bytes: description.state_cap_bytes.map_or(Genesis::STATE_CAP_BYTES, u64::from),
                ..Genesis::default()
            };
            Deployment::create(&out, description, &genesis, None)?
        }
    };
    for host in deployment.hosts() {
        let nodes: Vec<String> = deployment.nodes_on(host).iter().map(ToString::to_string).collect();
        say!("{} ({}): {}", host.name, host.address, nodes.join(" "))?;
    }
    say!("\nnetwork: {}", deployment.file().network.name)?;
    say!("gateways: {}", deployment.file().gateway_urls().join(" "))?;
    say!("{}", crate::room::forecast(&deployment))?;
    for (ledger, balances) in &deployment.file().balances {
        say!("{ledger} imports {balances}")?;
    }
    for &ledger in deployment.file().evm.keys() {
        say!("chain id at /eth/{ledger}: {}", sb_eth::chain_id(deployment.file().network.name, ledger))?;
    }
    let sites = deployment.sites();
    if sites.risks.is_empty() {
        sites.summary().iter().try_for_each(|line| say!("{line}"))?;
    } else {
        sites.risks.iter().for_each(|risk| note!("warning: {risk}"));
        note!(
            "To outlast any one site, a network needs three sites or more with hosts for every role, three or five \
             replicas, three archives in a set, two gateways, and no `placement` that puts half of a group in one site."
        );
    }
    say!(
        "\nCopy each folder in {} to its host, with its permissions. There, run",
        out.join("hosts").display()
    )?;
    say!("`superbuilder host FOLDER --found` the first time, and without --found ever after.")?;
    say!(
        "{} holds every secret of the network: keep it safe, and off the hosts.",
        out.join("operator").display()
    )?;
    Ok(ExitCode::SUCCESS)
}
