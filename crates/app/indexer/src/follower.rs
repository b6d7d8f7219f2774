//! Reads one ledger's settled blocks in order, and checks that they form its chain.

use std::sync::{Arc, mpsc::Sender};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use sb_client::{ApiError, Client, api};
use sb_protocol::{Block, Name, Network, SignedHeader, action::kind, root};
use tokio::{sync::watch, time::sleep};

use crate::Shared;
use crate::api::{Alarm, Tip};
use crate::cut::parts;
use crate::transfers::{Transfer, TransferReader};
use crate::unpinned::{self, Unpinned};

const RETRY_AFTER: Duration = Duration::from_secs(1);
pub(crate) const NETWORK_FILE: Name = Name::new("network.toml");
const NETWORK_POLL: Duration = Duration::from_secs(2);

/// What the writer is told.
pub(crate) enum Event {
    /// With `has_more`, its ledger has sealed a later one.
    Block {
        block: Box<Block>,
        transfers: Vec<Transfer>,
        has_more: bool,
    },
    /// A block that has been read, and is not stored so far, is no longer as it was.
    Outdated,
    Network(Network),
    Alarm(Alarm),
}

pub(crate) struct Follower {
    pub(crate) shared: Arc<Shared>,
    pub(crate) network: Arc<Network>,
    pub(crate) tip: Tip,
    pub(crate) unpinned: Vec<Unpinned>,
    /// The highest block that the writer has room for.
    pub(crate) limit: watch::Receiver<u64>,
    pub(crate) events: Sender<Event>,
}

impl Follower {
    pub(crate) async fn run(mut self) {
        let ledger = self.tip.ledger;
        let mut logs = TransferReader::new(self.shared.clone(), ledger);
        let mut failures = 0;
        while self.limit.wait_for(|&limit| limit > self.tip.height).await.is_ok() {
            match self.next_event(&mut logs, crate::patience_after(failures)).await {
                Ok(Event::Block { block, transfers, has_more }) => {
                    failures = 0;
                    self.shared.troubles().remove(&ledger);
                    self.tip = Tip { ledger, height: block.seal.header.height, hash: block.seal.hash };
                    unpinned::advance(&mut self.unpinned, &block);
                    let _ = self.events.send(Event::Block { block, transfers, has_more });
                }
                Ok(alarm) => return drop(self.events.send(alarm)),
                Err(error) => {
                    failures += 1;
                    self.shared.complain(ledger, &error.context(format!("block {}", self.tip.height + 1)));
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    /// The next block with its transfers, or the alarm that one before it has been replaced.
    async fn next_event(&self, logs: &mut TransferReader, patience: Duration) -> Result<Event> {
        let reader = &self.shared.client.clone().with_patience(patience);
        let Some((block, has_more)) = self.next(reader).await? else {
            return Ok(Event::Alarm(Alarm::Replaced(self.tip)));
        };
        if let Some(changed) = self.find_changed(reader).await? {
            return Ok(Event::Alarm(Alarm::Replaced(changed)));
        }
        let ledger = self.tip.ledger;
        let is_evm = self.network.ledger(ledger).is_some_and(|it| it.kind == kind::EVM);
        let transfers = if is_evm && self.shared.files.has_shop(ledger)? {
            logs.read(&block, patience).await?
        } else {
            Vec::new()
        };
        Ok(Event::Block { block: block.into(), transfers, has_more })
    }

    /// Reads the unpinned blocks again, and returns the first that is no longer as it was.
    async fn find_changed(&self, reader: &Client) -> Result<Option<Tip>> {
        let ledger = self.tip.ledger;
        for known @ &Unpinned { height, hash, .. } in &self.unpinned {
            let block = match reader.call(api::GetEncodedBlock { ledger, height }).await {
                Err(ApiError::Pruned) => continue,
                encoded => encoded?.decode()?,
            };
            if !known.matches(&block) {
                self.check(&block, height)?;
                return Ok(Some(Tip { ledger, height, hash }));
            }
        }
        Ok(None)
    }

    /// The block after the tip and whether a later one is sealed, or `None` if the tip is no longer in the chain.
    async fn next(&self, reader: &Client) -> Result<Option<(Block, bool)>> {
        let (client, ledger, height) = (&self.shared.client, self.tip.ledger, self.tip.height + 1);
        loop {
            let sealed = client.call(api::WaitForHeight { ledger, height }).await?;
            match reader.call(api::GetEncodedBlock { ledger, height }).await {
                Err(ApiError::NotFound) => {
                    // A gateway may be behind, so only the leader's word shows that the chain has become shorter.
                    if client.call(api::GetHead { ledger }).await?.height < self.tip.height {
                        return Ok(None);
                    }
                    sleep(RETRY_AFTER).await;
                }
                encoded => {
                    let block = encoded?.decode()?;
                    self.check(&block, height)?;
                    return Ok(
                        (block.seal.header.parent == self.tip.hash).then_some((block, sealed > height))
                    );
                }
            }
        }
    }

    fn check(&self, block: &Block, height: u64) -> Result<()> {
        let (SignedHeader { header, hash, signature }, network) = (&block.seal, &*self.network);
        let key = network.key(self.tip.ledger).context("its ledger is unknown")?;
        let wanted = (network.name, self.tip.ledger, height);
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

/// Tells the writer of new ledgers. One that only the gateways know of is a trouble, since its opening state is unknown.
pub(crate) async fn follow_network(shared: Arc<Shared>, events: Sender<Event>) {
    let look = async || {
        let served = shared.client.call(api::GetNetwork {}).await.map(|info| info.network.ledgers);
        let network = shared.files.network()?;
        let unknown = served.into_iter().flatten().find(|ledger| network.ledger(ledger.name).is_none());
        let _ = events.send(Event::Network(network));
        unknown.map_or(Ok(()), |ledger| {
            Err(anyhow!("it lacks {}, which the index leaves out so far", ledger.name))
        })
    };
    loop {
        match look().await {
            Ok(()) => drop(shared.troubles().remove(&NETWORK_FILE)),
            Err(error) => shared.complain(NETWORK_FILE, &error),
        }
        sleep(NETWORK_POLL).await;
    }
}
