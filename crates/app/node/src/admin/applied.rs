//! Both ends of [`Request::AppliedSince`]. The bundles follow the answer, one to a line.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use sb_ledger::AppliedParts;
use sb_protocol::{CheckedBundle, Name, NodeId};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWrite;
use tokio::sync::mpsc;

use super::{Admin, AdminError, Request, read_line, write_line};
use crate::listener::within;

/// A ledger that has been idle has many blocks to read before it comes to the next bundle.
const LINE_PATIENCE: Duration = Duration::from_secs(600);
const QUEUED_LINES: usize = 256;

#[derive(Serialize, Deserialize)]
enum Line {
    Bundle(Arc<CheckedBundle>),
    End { is_complete: bool },
}

pub(super) async fn serve(
    mut stream: impl AsyncWrite + Unpin,
    parts: Option<AppliedParts>,
    time_ms: u64,
    builders: Vec<Name>,
) -> io::Result<()> {
    write_line(&mut stream, &parts.as_ref().map(drop).ok_or("it cannot tell now")).await?;
    let Some(parts) = parts else { return Ok(()) };
    let (sender, mut lines) = mpsc::channel(QUEUED_LINES);
    tokio::task::spawn_blocking(move || {
        let end = parts.since(time_ms, &builders, |it| sender.blocking_send(Ok(Line::Bundle(it))).is_ok());
        let end = end.map(|is_complete| Line::End { is_complete }).map_err(|error| error.to_string());
        let _caller_has_hung_up = sender.blocking_send(end);
    });
    while let Some(line) = lines.recv().await {
        write_line(&mut stream, &line).await?;
    }
    Ok(())
}

impl Admin {
    /// The bundles that a ledger's replica has applied since `time_ms`, oldest first, and whether it still had them all.
    pub(crate) async fn applied_since(
        &self,
        node: NodeId,
        time_ms: u64,
        builders: Vec<Name>,
    ) -> Result<(Vec<Arc<CheckedBundle>>, bool), AdminError> {
        let (mut stream, ()) = self.open(node, &Request::AppliedSince { time_ms, builders }).await?;
        let mut bundles = Vec::new();
        loop {
            let line = within(LINE_PATIENCE, read_line(&mut stream)).await;
            let line: Result<_, String> = line.map_err(|error| AdminError::Unreachable(node, error))?;
            match line.map_err(|why| AdminError::Refused(node, why))? {
                Line::Bundle(bundle) => bundles.push(bundle),
                Line::End { is_complete } => return Ok((bundles.into_iter().rev().collect(), is_complete)),
            }
        }
    }
}
