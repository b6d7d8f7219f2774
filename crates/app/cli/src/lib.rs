//! The `superbuilder` command: one file for each subcommand, with its `Arguments` and its `run`.

mod admin;
mod advice;
mod backup;
mod balance;
mod block;
mod capacity;
mod check;
mod controls;
mod demo;
mod drive;
mod evicting;
mod feed_csv;
mod gateways;
mod host;
mod indexer;
mod init;
mod key;
mod logging;
mod lookups;
mod node;
mod output;
mod overriding;
mod owner;
mod receipt;
mod report;
mod restore;
mod room;
mod run;
mod send;
mod showcase;
mod sim;
mod status;
mod stop;
mod up;
mod verify;

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
pub use sb_node::Extensions;

use crate::output::note;

/// The command could not be carried out. Status 1 is for one that was, and whose answer is no.
const COULD_NOT_RUN: u8 = 2;

/// A shared block builder for many replicated ledgers.
#[derive(Parser)]
#[command(name = "superbuilder", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// End with the process that has this id, and that has started this one.
    #[arg(long, global = true, hide = true)]
    parent: Option<u32>,
    #[command(flatten)]
    logging: logging::Arguments,
}

#[derive(Subcommand)]
enum Command {
    /// Start a local network, buy a ticket across two ledgers, and then fail to buy another at no cost. Then the same on EVM ledgers.
    Demo,
    /// Start a local network, or carry on with the last one, until Ctrl-C.
    Up(up::Arguments),
    /// Show a bundle's status or, with no id, every group's leader and what is amiss with any node.
    Status(status::Arguments),
    /// Run a scenario on a network of real processes, check the promises, and report.
    Run(run::Arguments),
    /// Search for the highest rate at which a scenario's traffic passes, and draw wait against load.
    Capacity(capacity::Arguments),
    /// Send a scenario's traffic, or one share of it, to a network that is already running.
    Drive(drive::Arguments),
    /// Check the records of all of a run's drivers against the chains, and make one report.
    Report(report::Arguments),
    /// Check a saved record of what clients sent and got back, and the chains, against the promises.
    Check(check::Arguments),
    /// Make a wallet's key.
    #[command(subcommand)]
    Key(key::Arguments),
    /// Sign a bundle, send it, and wait for its outcome.
    Send(send::Arguments),
    /// Show an account's money, points, tickets or items.
    Balance(balance::Arguments),
    #[command(flatten)]
    Lookup(lookups::Arguments),
    /// Show a ledger's block.
    Block(block::Arguments),
    /// Fetch the proof that a bundle is in a block of each of its ledgers.
    Receipt(receipt::Arguments),
    /// Check a receipt offline, from the network's public keys alone.
    Verify(verify::Arguments),
    /// Run whole networks under faults in simulated time, one for each seed, and check the promises.
    Sim(sim::Arguments),
    /// Run one node from its config file.
    Node(node::Arguments),
    /// Turn a description of hosts and groups into each host's configs, keys and certificates.
    Init(init::Arguments),
    /// Run all the nodes of one host, and start again any that stops.
    Host(host::Arguments),
    /// Follow a network's blocks into a database, and answer what accounts own and what happened.
    Indexer(indexer::Arguments),
    /// Change a network while it runs.
    Admin(admin::Arguments),
    /// Run a ledger of your own in another party's network.
    Owner(owner::Arguments),
    /// Copy what is new in a running network's archives, and the operator's folder, to a folder or an S3 store.
    Backup(backup::Arguments),
    /// Lay a whole network out again, from a backup or from surviving archives, with all groups at one moment.
    Restore(restore::Arguments),
}

/// Runs the command line of this process. Every node that it starts is this same program, with `extensions`.
pub fn main(extensions: Extensions) -> ExitCode {
    let outcome = match Cli::try_parse() {
        Ok(cli) => run(cli, extensions),
        Err(mistake) if mistake.use_stderr() => mistake.exit(),
        Err(help) => help.print().map(|()| ExitCode::SUCCESS).context(output::CANNOT_PRINT),
    };
    outcome.unwrap_or_else(|error| {
        note!("error: {error:#}");
        ExitCode::from(COULD_NOT_RUN)
    })
}

fn run(Cli { command, parent, logging }: Cli, extensions: Extensions) -> Result<ExitCode> {
    // Every replica of a builder group runs those, so a change to them could stop that group for all ledgers.
    if let Some(kind) = extensions.rulebook.replaced() {
        anyhow::bail!(
            "this program replaces the rules of the built-in kind `{kind}`: give them a kind of their own"
        );
    }
    parent.map(sb_node::die_with).transpose()?;
    logging.start();
    match command {
        Command::Demo => block_on(demo::run()),
        Command::Up(arguments) => block_on(up::run(arguments)),
        Command::Status(arguments) => block_on(status::run(arguments)),
        Command::Run(arguments) => run::run(arguments),
        Command::Capacity(arguments) => capacity::run(arguments),
        Command::Drive(arguments) => drive::run(arguments),
        Command::Report(arguments) => report::run(arguments),
        Command::Check(arguments) => check::run(arguments),
        Command::Key(arguments) => key::run(arguments),
        Command::Send(arguments) => block_on(send::run(arguments)),
        Command::Balance(arguments) => block_on(balance::run(arguments)),
        Command::Lookup(arguments) => block_on(lookups::run(arguments)),
        Command::Block(arguments) => block_on(block::run(arguments)),
        Command::Receipt(arguments) => block_on(receipt::run(arguments)),
        Command::Verify(arguments) => verify::run(arguments),
        Command::Sim(arguments) => sim::run(arguments),
        Command::Node(arguments) => node::run(arguments, extensions),
        Command::Init(arguments) => init::run(arguments),
        Command::Host(arguments) => block_on(host::run(arguments)),
        Command::Indexer(arguments) => block_on(indexer::run(arguments)),
        Command::Admin(arguments) => block_on(admin::run(arguments)),
        Command::Owner(arguments) => block_on(owner::run(arguments)),
        Command::Backup(arguments) => backup::run(arguments),
        Command::Restore(arguments) => restore::run(arguments),
    }
}

fn block_on(command: impl Future<Output = Result<ExitCode>>) -> Result<ExitCode> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
