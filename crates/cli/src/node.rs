//! `superbuilder node`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use sb_node::{Extensions, Node};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The node's config file.
    #[arg(long)]
    config: PathBuf,
}

pub(crate) fn run(arguments: Arguments, extensions: Extensions) -> Result<ExitCode> {
    stop_at_any_panic();
    let Err(stop) = Node::open(&arguments.config)?.run_role(extensions);
    Err(stop.into())
}

/// A panic is a broken invariant. The other threads must not go on acknowledging without the one that found it.
fn stop_at_any_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}
