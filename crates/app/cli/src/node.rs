//! `superbuilder node`

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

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
    let (report, contained) = (std::panic::take_hook(), AtomicU64::new(1));
    std::panic::set_hook(Box::new(move |panic| {
        if !sb_execution::is_panic_contained() {
            report(panic);
            std::process::abort();
        }
        // Anyone can send the step that causes it, so it is logged less and less often.
        let count = contained.fetch_add(1, Ordering::Relaxed);
        if count.is_power_of_two() {
            tracing::error!(%panic, count, "the EVM or an added kind's rules panicked, which fails the step");
        }
    }));
}
