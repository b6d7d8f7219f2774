//! Both ends of [`Request::UnsettledLinks`]. The links follow the answer, one to a line, and `null` ends them.

use std::io;
use std::time::Duration;

use sb_builder::{KeptLinks, UnsettledLink};
use sb_protocol::{Name, NodeId};
use tokio::io::AsyncWrite;
use tokio::sync::mpsc;

use super::{Admin, AdminError, Request, read_long_line, write_line};
use crate::listener::within;

/// A link of the greatest weight has room in this, with the certificates of all its ledgers.
const MAX_LINK_BYTES: u64 = 1 << 30;
/// The group may have to read many links to find the next one that names the ledger.
const LINK_PATIENCE: Duration = Duration::from_secs(120);

pub(super) async fn serve(mut stream: impl AsyncWrite + Unpin, kept: Option<KeptLinks>) -> io::Result<()> {
    write_line(&mut stream, &kept.as_ref().map(drop).ok_or("it cannot tell now")).await?;
    let Some(kept) = kept else { return Ok(()) };
    let (sender, mut links) = mpsc::channel(1);
    tokio::task::spawn_blocking(move || {
        let _caller_has_hung_up = kept.unsettled().try_for_each(|link| sender.blocking_send(link).ok());
    });
    loop {
        let next = links.recv().await.transpose().map_err(|error| error.to_string());
        write_line(&mut stream, &next).await?;
        if !matches!(next, Ok(Some(_))) {
            return Ok(());
        }
    }
}

impl Admin {
    /// At `most` so many of the links with bundles that `ledger` may not have finalized, as a builder group's replica has them.
    pub(crate) async fn unsettled_links(
        &self,
        node: NodeId,
        ledger: Name,
        most: usize,
    ) -> Result<Vec<UnsettledLink>, AdminError> {
        let ((mut stream, ()), mut links) =
            (self.open(node, &Request::UnsettledLinks(ledger)).await?, Vec::new());
        while links.len() < most {
            let line = within(LINK_PATIENCE, read_long_line(&mut stream, MAX_LINK_BYTES)).await;
            let next: Result<_, String> = line.map_err(|error| AdminError::Unreachable(node, error))?;
            let Some(link) = next.map_err(|why| AdminError::Refused(node, why))? else { break };
            links.push(link);
        }
        Ok(links)
    }
}
