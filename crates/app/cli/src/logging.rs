//! Logs, on standard error.

use std::io::{self, IsTerminal};

use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Logging")]
pub(crate) struct Arguments {
    /// What to log, such as `debug` or `info,sb_replica=debug`. Nodes started from here inherit the variable.
    #[arg(long, global = true, env = "SUPERBUILDER_LOG", default_value = "info", value_name = "FILTER")]
    log: String,
    // Gain: programs can parse the log. Not measured. Off because people read plain lines more easily. Turn it on
    // when a collector reads the log. It has no journal entry.
    /// Log one JSON object a line.
    #[arg(long, global = true, env = "SUPERBUILDER_LOG_JSON")]
    log_json: bool,
}

impl Arguments {
    pub(crate) fn start(&self) {
        // These libraries log each bad request of a stranger's, some with all its bytes.
        let filter = EnvFilter::new(format!("h2=off,jsonrpsee=off,soketto=off,rustls=off,{}", self.log));
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
        // A log on a full disk must not take the node down before its own writes have said why.
        let logs = logs.with_ansi(io::stderr().is_terminal()).log_internal_errors(false);
        if self.log_json { logs.json().flatten_event(true).init() } else { logs.init() }
    }
}
