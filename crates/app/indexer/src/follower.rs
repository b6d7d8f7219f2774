//! Reads one ledger's settled blocks in order, and checks that they form its chain.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc::Sender};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use sb_client::{ApiError, api};
use sb_protocol::{Block, Departure, Name};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::api::{Alarm, Tip};
use crate::event::Event;
use crate::inquiry;
use crate::shared::{AT_ONCE, Shared, patience_after};
use crate::source::{Fetched, RETRY_AFTER, Source};
use crate::standards::Transfer;
use crate::unpinned::{self, Unpinned};

/// A follower that has had no room for so long begins to fill the reserve.
const HELD_UP_AFTER: Duration = Duration::from_secs(2);
/// A power cut may lose the index's last cuts, so this many stored blocks stay in the reserve.
const STILL_RESERVED: u64 = 128;
pub(crate) const NETWORK_FILE: Name = Name::new("network.toml");
const NETWORK_POLL: Duration = Duration::from_secs(2);

/// The writer has room for so many `blocks`, `after` the height of its last cut.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub(crate) after: u64,
    pub(crate) blocks: u64,
}

/// Blocks that follow the tip, and have been checked against each other and those before them.
#[derive(Default)]
struct Checked {
    blocks: VecDeque<Box<Block>>,
    /// Those of the first, if it is from the reserve.
    transfers: Option<Vec<Transfer>>,
    /// How many blocks their ledger had sealed.
    sealed: u64,
}

pub(crate) struct Follower {
    pub(crate) source: Source,
    pub(crate) tip: Tip,
    pub(crate) unpinned: Vec<Unpinned>,
    pub(crate) room: watch::Receiver<Room>,
    pub(crate) events: Sender<Event>,
}

impl Follower {
    pub(crate) async fn run(mut self) {
        let (ledger, shared) = (self.tip.ledger, self.source.shared.clone());
        let (mut failures, mut checked) = (0, Checked::default());
        let (mut filler, mut inquirer) = (JoinSet::new(), JoinSet::new());
        loop {
            let room = self.room.wait_for(|room| room.after + room.blocks > self.tip.height);
            let event = match timeout(HELD_UP_AFTER, room).await.map(|room| room.is_ok()) {
                Ok(true) => self.next_event(&mut checked, &mut filler, patience_after(failures)).await,
                Ok(false) => return,
                Err(_) => {
                    self.fill_reserve(&mut filler);
                    continue;
                }
            };
            match event {
                Ok(Event::Block { block, transfers, has_more }) => {
                    (failures, inquirer) = (0, JoinSet::new());
                    shared.troubles().remove(&ledger);
                    self.tip = Tip { ledger, height: block.seal.header.height, hash: block.seal.hash };
                    unpinned::advance(&mut self.unpinned, &block);
                    let _ = self.events.send(Event::Block { block, transfers, has_more });
                }
                Ok(alarm) => return drop(self.events.send(alarm)),
                Err(error) => {
                    (failures, checked) = (failures + 1, Checked::default());
                    if matches!(error.downcast_ref(), Some(ApiError::InDoubt)) {
                        self.inquire(&mut inquirer);
                    }
                    shared.complain(ledger, &error.context(format!("block {}", self.tip.height + 1)));
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    /// With a retention, the `filler` runs until this follower has caught up.
    fn fill_reserve(&self, filler: &mut JoinSet<()>) {
        if filler.is_empty() && self.source.shared.retention_s().is_some() {
            filler.spawn(self.source.fill_reserve(self.room.borrow().after));
        }
    }

    /// Has the `inquirer` find out whether the next block, which is not finalized, never will be.
    fn inquire(&self, inquirer: &mut JoinSet<()>) {
        inquirer.try_join_next();
        if inquirer.is_empty() {
            let (client, network) = (self.source.shared.client.clone(), self.source.network.clone());
            let (Tip { ledger, height, .. }, events) = (self.tip, self.events.clone());
            inquirer.spawn(async move {
                if let Ok(Some(split)) =
                    inquiry::find_split_round(&client, &network, ledger, height + 1).await
                {
                    let _ = events.send(Event::Stalled { ledger, height: height + 1, split: split.into() });
                }
            });
        }
    }

    /// The next block with its transfers, or the alarm that one before it has been replaced.
    async fn next_event(
        &mut self,
        checked: &mut Checked,
        filler: &mut JoinSet<()>,
        patience: Duration,
    ) -> Result<Event> {
        let Shared { reserve, .. } = &*self.source.shared.clone();
        let (ledger, height) = (self.tip.ledger, self.tip.height + 1);
        if checked.blocks.is_empty() {
            *checked = match self.read_on(filler, patience).await? {
                Ok(checked) => checked,
                Err(tip) => {
                    return reserve
                        .forget_from(ledger, tip.height)
                        .map(|()| Event::Alarm(Alarm::Replaced(tip)));
                }
            };
        }
        let (block, has_more) =
            (checked.blocks.pop_front().expect("one has been read"), checked.sealed > height);
        let transfers = match checked.transfers.take() {
            Some(transfers) => transfers,
            None => self.source.transfers(&block, checked.sealed, patience).await?,
        };
        if !has_more {
            *filler = JoinSet::new();
            let Room { after, .. } = *self.room.borrow();
            reserve.forget_below(ledger, after.saturating_sub(STILL_RESERVED))?;
            reserve.forget_from(ledger, height + 1)?;
        }
        Ok(Event::Block { block, transfers, has_more })
    }

    /// The next block, with those after it that have arrived too. Or else a block before them that has been replaced.
    async fn read_on(
        &mut self,
        filler: &mut JoinSet<()>,
        patience: Duration,
    ) -> Result<Result<Checked, Tip>> {
        let Shared { client, reserve, .. } = &*self.source.shared.clone();
        let (ledger, height) = (self.tip.ledger, self.tip.height + 1);
        let (first, transfers, sealed) = loop {
            let sealed = self.source.sealed_by(height).await?;
            match self.source.next_block(height, sealed, patience).await? {
                Fetched::Block(block) => break (block, None, sealed),
                Fetched::Pruned => {
                    let (block, transfers) = reserve.get(ledger, height)?.ok_or(ApiError::Pruned)?;
                    self.source.check(&block, height)?;
                    self.fill_reserve(filler);
                    break (block.into(), Some(transfers), sealed);
                }
                // A gateway may be behind, so only the leader's word shows that the chain has become shorter.
                Fetched::NotFound if client.call(api::GetHead { ledger }).await?.height < self.tip.height => {
                    return Ok(Err(self.tip));
                }
                Fetched::NotFound => sleep(RETRY_AFTER).await,
            }
        };
        if first.seal.header.parent != self.tip.hash {
            return Ok(Err(self.tip));
        }
        let mut blocks = VecDeque::from([first]);
        while let Some(next) = blocks.back().and_then(|last| self.source.take_child_of(last)) {
            blocks.push_back(next);
        }
        self.source.fetch_ahead(height + blocks.len() as u64..=sealed, patience);

        // While it catches up, a block is read again only for the last time, as a later one pins it.
        let (mut unpinned, mut due) = (self.unpinned.clone(), Vec::new());
        for block in &blocks {
            let is_last = block.seal.header.height >= sealed;
            due.extend(unpinned.iter().filter(|it| is_last || it.is_pinned_by(block)).cloned());
            unpinned::advance(&mut unpinned, block);
        }
        due.sort_by_key(|it| it.height);
        let Some(changed) = self.find_changed(&due, patience).await? else {
            return Ok(Ok(Checked { blocks, transfers, sealed }));
        };
        ensure!(changed.height < height, "block {} has changed while it was read", changed.height);
        Ok(Err(changed))
    }

    /// Reads these `unpinned` blocks again, several in one round trip, and returns the first that is no longer as it was.
    async fn find_changed(&self, unpinned: &[Unpinned], patience: Duration) -> Result<Option<Tip>> {
        for some in unpinned.chunks(AT_ONCE as usize) {
            let reads =
                futures_util::future::join_all(some.iter().map(|it| self.source.block(it.height, patience)));
            for (known @ &Unpinned { height, hash, .. }, fetched) in some.iter().zip(reads.await) {
                match fetched? {
                    Fetched::Block(block)
                        if !known.matches(&block)
                            || self.source.is_evm() && known.has_landed_anew(&block) =>
                    {
                        return Ok(Some(Tip { height, hash, ..self.tip }));
                    }
                    Fetched::Block(_) | Fetched::Pruned => {}
                    Fetched::NotFound => return Err(ApiError::NotFound.into()),
                }
            }
        }
        Ok(None)
    }
}

/// Tells the writer of new ledgers. One that only the gateways know of is a trouble, since its opening state is unknown.
pub(crate) async fn follow_network(shared: Arc<Shared>, events: Sender<Event>) {
    let look = async || {
        let served = shared.client.call(api::GetNetwork {}).await.map(|info| info.network);
        let network = shared.files.network()?;
        served.iter().chain([&network]).for_each(|it| shared.note_retention(it));
        let lacks_keys = served.as_ref().is_ok_and(|it| !network.key_changes.extends(&it.key_changes));
        let departed = served.iter().flat_map(|it| &it.departures.0);
        let left = departed
            .filter(|&(&ledger, &step)| step == Departure::Left && !network.departures.has_left(ledger));
        let left = left.map(|(&ledger, _)| ledger).next();
        let unknown =
            served.into_iter().flat_map(|it| it.ledgers).find(|ledger| network.ledger(ledger.name).is_none());
        let _ = events.send(Event::Network(network));
        anyhow::ensure!(
            !lacks_keys,
            "it lacks a change of keys that the gateways have: copy the operator's again"
        );
        if let Some(ledger) = left {
            anyhow::bail!("it does not say that {ledger} has left: copy the operator's again");
        }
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
