//! Gets one ledger's blocks and their transfers, and checks that it has signed them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sb_client::{ApiError, api};
use sb_protocol::{Block, Name, Network, SignedHeader, action::kind, root};
use tokio::time::sleep;

use crate::Shared;
use crate::cut::parts;
use crate::transfers::{Transfer, TransferReader};

pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Source {
    pub(crate) shared: Arc<Shared>,
    network: Arc<Network>,
    ledger: Name,
    logs: TransferReader,
}

/// What a ledger has at one height.
pub(crate) enum Fetched {
    Block(Box<Block>),
    Pruned,
    NotFound,
}

impl Source {
    pub(crate) fn new(shared: Arc<Shared>, network: Arc<Network>, ledger: Name) -> Self {
        Self { logs: TransferReader::new(shared.clone(), ledger), shared, network, ledger }
    }

    pub(crate) async fn block(&self, height: u64, patience: Duration) -> Result<Fetched> {
        let reader = self.shared.client.clone().with_patience(patience);
        let block = match reader.call(api::GetEncodedBlock { ledger: self.ledger, height }).await {
            Err(ApiError::Pruned) => return Ok(Fetched::Pruned),
            Err(ApiError::NotFound) => return Ok(Fetched::NotFound),
            encoded => encoded?.decode()?,
        };
        self.check(&block, height).map(|()| Fetched::Block(block.into()))
    }

    pub(crate) async fn transfers(&mut self, block: &Block, patience: Duration) -> Result<Vec<Transfer>> {
        let is_evm = self.network.ledger(self.ledger).is_some_and(|it| it.kind == kind::EVM);
        if is_evm && self.shared.files.has_shop(self.ledger)? {
            self.logs.read(block, patience).await
        } else {
            Ok(Vec::new())
        }
    }

    /// A task that puts every block `after` that height into the reserve, as it comes.
    pub(crate) fn fill_reserve(&self, mut after: u64) -> impl Future<Output = ()> + use<> {
        let mut source = Self::new(self.shared.clone(), self.network.clone(), self.ledger);
        async move {
            let mut failures = 0;
            loop {
                match source.reserve_next(after, crate::patience_after(failures)).await {
                    Ok(height) => (after, failures) = (height, 0),
                    Err(error) => {
                        tracing::debug!("the reserve waits for {}: {error:#}", source.ledger);
                        failures += 1;
                        sleep(RETRY_AFTER).await;
                    }
                }
            }
        }
    }

    /// Returns the height that it has dealt with.
    async fn reserve_next(&mut self, after: u64, patience: Duration) -> Result<u64> {
        let (ledger, height) = (self.ledger, after.max(self.shared.reserve.height(self.ledger)?) + 1);
        self.shared.client.call(api::WaitForHeight { ledger, height }).await?;
        match self.block(height, patience).await? {
            Fetched::Block(block) => {
                let transfers = self.transfers(&block, patience).await?;
                self.shared.reserve.put(&block, &transfers).map(|()| height)
            }
            Fetched::Pruned => Ok(height),
            Fetched::NotFound => Err(ApiError::NotFound.into()),
        }
    }

    pub(crate) fn check(&self, block: &Block, height: u64) -> Result<()> {
        let (SignedHeader { header, hash, signature }, network) = (&block.seal, &*self.network);
        let key = network.key(self.ledger).context("its ledger is unknown")?;
        let wanted = (network.name, self.ledger, height);
        ensure!((header.network, header.ledger, header.height) == wanted, "another block came");
        ensure!(header.hash() == *hash && key.signed(hash, signature), "its ledger has not signed it");
        let sections = block.linked.iter().map(|section| (section.group, root(section.accepted())));
        ensure!(
            root(block.own.iter().map(|single| single.id)) == header.own
                && sections.eq(header.links.iter().map(|link| (link.group, link.accepted)))
                && parts(block).all(|part| part.bundle.id(network) == Some(part.id)),
            "it does not hold what its header says"
        );
        Ok(())
    }
}
