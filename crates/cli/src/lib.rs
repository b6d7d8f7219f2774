//! The `superbuilder` command: one file for each subcommand, with its `Arguments` and its `run`.

mod demo;
mod logging;
mod status;
mod stop;
mod up;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

/// The command could not be carried out. Status 1 is for one that was, and whose answer is no.
const COULD_NOT_RUN: u8 = 2;

/// A shared block builder for many replicated ledgers.
#[derive(Parser)]
#[command(name = "superbuilder", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::Arguments,
}

#[derive(Subcommand)]
enum Command {
    /// Start a local network, buy a ticket across two ledgers, and then fail to buy another at no cost.
    Demo,
    /// Start a local network, or carry on with the last one, until Ctrl-C.
    Up(up::Arguments),
    /// Show every group's leader, and what is amiss with any node.
    Status(status::Arguments),
}

/// Runs the command line of this process.
pub fn main() -> ExitCode {
    let Cli { command, logging } = Cli::parse();
    logging.start();
    let outcome = match command {
        Command::Demo => block_on(demo::run()),
        Command::Up(arguments) => block_on(up::run(arguments)),
        Command::Status(arguments) => block_on(status::run(arguments)),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(COULD_NOT_RUN)
    })
}

fn block_on(command: impl Future<Output = Result<ExitCode>>) -> Result<ExitCode> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
