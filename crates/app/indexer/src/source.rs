//! Gets one ledger's blocks and their transfers, and checks that it has signed them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sb_client::{ApiError, api};
use sb_protocol::{Block, Name, Network, SignedAt, SignedHeader, action::kind, root};
use tokio::{task::JoinSet, time::sleep};

use crate::cut::parts;
use crate::shared::{AT_ONCE, Shared, patience_after};
use crate::standards::Transfer;
use crate::transfers::TransferReader;

pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Source {
    pub(crate) shared: Arc<Shared>,
    pub(crate) network: Arc<Network>,
    ledger: Name,
    logs: TransferReader,
    /// The fetch of each block that is on its way before it is needed.
    ahead: BTreeMap<u64, JoinSet<Result<Fetched>>>,
    /// The ledger's last block, when it was last asked.
    sealed: u64,
}

/// What a ledger has at one height.
pub(crate) enum Fetched {
    Block(Box<Block>),
    Pruned,
    NotFound,
}

impl Source {
    pub(crate) fn new(shared: Arc<Shared>, network: Arc<Network>, ledger: Name) -> Self {
        Self {
            logs: TransferReader::new(shared.clone(), ledger),
            shared,
            network,
            ledger,
            ahead: BTreeMap::new(),
            sealed: 0,
        }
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

    /// Waits a while for the ledger to seal the block at `height`, and returns how many it has sealed at least.
    pub(crate) async fn sealed_by(&mut self, height: u64) -> Result<u64> {
        if self.sealed <= height {
            self.sealed = self.shared.client.call(api::WaitForHeight { ledger: self.ledger, height }).await?;
        }
        Ok(self.sealed)
    }

    /// As [`Self::block`], but it fetches those that follow up to the `sealed` one meanwhile. So the block may be as it was a while ago.
    pub(crate) async fn next_block(
        &mut self,
        height: u64,
        sealed: u64,
        patience: Duration,
    ) -> Result<Fetched> {
        self.ahead = self.ahead.split_off(&height);
        self.fetch_ahead(height + 1..=sealed.min(height + AT_ONCE - 1), patience);
        match self.ahead.remove(&height).unwrap_or_default().join_next().await {
            Some(Ok(Ok(block @ Fetched::Block(_)))) => Ok(block),
            _ => {
                let fetched = self.block(height, patience).await;
                if matches!(fetched, Err(_) | Ok(Fetched::NotFound)) {
                    // The chain may have been replaced by a shorter one.
                    (self.sealed, self.ahead) = Default::default();
                }
                fetched
            }
        }
    }

    /// Begins to fetch the first few of these blocks.
    pub(crate) fn fetch_ahead(&mut self, heights: RangeInclusive<u64>, patience: Duration) {
        for height in heights.take(AT_ONCE as usize) {
            self.ahead.entry(height).or_insert_with(|| {
                let source = Self::new(self.shared.clone(), self.network.clone(), self.ledger);
                JoinSet::from_iter([async move { source.block(height, patience).await }])
            });
        }
    }

    /// The block that follows `parent`, if it was fetched ahead and has arrived.
    pub(crate) fn take_child_of(&mut self, parent: &Block) -> Option<Box<Block>> {
        let height = parent.seal.header.height + 1;
        let fetched = self.ahead.get_mut(&height)?.try_join_next()?;
        self.ahead.remove(&height);
        let Ok(Ok(Fetched::Block(block))) = fetched else { return None };
        (block.seal.header.parent == parent.seal.hash).then_some(block)
    }

    pub(crate) fn is_evm(&self) -> bool {
        self.network.ledger(self.ledger).is_some_and(|it| it.kind == kind::EVM)
    }

    pub(crate) async fn transfers(
        &mut self,
        block: &Block,
        sealed: u64,
        patience: Duration,
    ) -> Result<Vec<Transfer>> {
        if self.is_evm() && self.shared.files.has_shop(self.ledger)? {
            self.logs.read(block, sealed, patience).await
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
                match source.reserve_next(after, patience_after(failures)).await {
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
        let height = after.max(self.shared.reserve.height(self.ledger)?) + 1;
        let sealed = self.sealed_by(height).await?;
        match self.next_block(height, sealed, patience).await? {
            Fetched::Block(block) => {
                let transfers = self.transfers(&block, sealed, patience).await?;
                self.shared.reserve.put(&block, &transfers).map(|()| height)
            }
            Fetched::Pruned => Ok(height),
            Fetched::NotFound => Err(ApiError::NotFound.into()),
        }
    }

    pub(crate) fn check(&self, block: &Block, height: u64) -> Result<()> {
        let (SignedHeader { header, hash, signature }, network) = (&block.seal, &*self.network);
        let keyring = network.keyring(self.ledger).context("its ledger is unknown")?;
        let wanted = (network.name, self.ledger, height);
        ensure!((header.network, header.ledger, header.height) == wanted, "another block came");
        ensure!(
            header.hash() == *hash && keyring.has_signed(SignedAt::Block(height), hash, signature),
            "its ledger has not signed it"
        );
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
