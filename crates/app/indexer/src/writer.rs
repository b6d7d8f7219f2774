//! The one thread that writes: it gathers blocks, and stores each cut.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use rusqlite::{Connection, Row};
use sb_protocol::{Block, Name, Network};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};

use crate::api::{Alarm, Split, Tip};
use crate::coverage::{self, Replayer};
use crate::cut::{Cut, Missing, Waiting, parts};
use crate::event::Event;
use crate::follower::{Follower, NETWORK_FILE, Room, follow_network};
use crate::pace::Pace;
use crate::shared::{Shared, patience_after};
use crate::source::Source;
use crate::standards::Transfer;
use crate::{database, history, inquiry, leavers, log, rewind, sales, schema, tokens};

/// The subject of the troubles that are no ledger's.
pub(crate) const ITSELF: Name = Name::new("indexer");
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// How many blocks of a ledger are read ahead of the last cut.
const WINDOW: u64 = 8;
const MAX_WINDOW: u64 = 1024;
/// Blocks are gathered until none has come for so long, since each cut writes every page that it touches.
const QUIET: Duration = Duration::from_millis(20);
const MAX_GATHERING: Duration = Duration::from_millis(250);
/// Nearly every missing part is only late, so a ledger is asked about them this seldom.
const INQUIRY_GAP: Duration = Duration::from_secs(1);

/// Writes until the indexer stops. After any error or panic it starts again from what the database holds.
pub(crate) fn run(mut connection: Connection, shared: &Arc<Shared>) {
    while !shared.is_stopping.load(Relaxed) {
        let (sender, events) = mpsc::channel();
        let writer = shared.files.network().map(|network| Writer {
            connection: &mut connection,
            shared,
            network: Arc::new(network),
            waiting: Waiting::default(),
            pace: Pace::default(),
            chains: BTreeMap::new(),
            replayer: Replayer::default(),
            newly_stalled: BTreeMap::new(),
            window: WINDOW,
            sender,
            tasks: JoinSet::new(),
        });
        let followed = catch_unwind(AssertUnwindSafe(|| writer?.follow(&events)));
        if let Err(error) = followed.unwrap_or_else(|_| Err(anyhow!("its writer has panicked: see its log")))
        {
            shared.complain(ITSELF, &error);
            std::thread::park_timeout(RETRY_AFTER);
        }
    }
}

struct Writer<'a> {
    connection: &'a mut Connection,
    shared: &'a Arc<Shared>,
    network: Arc<Network>,
    waiting: Waiting,
    pace: Pace,
    chains: BTreeMap<Name, Chain>,
    replayer: Replayer,
    /// The ledgers that have stalled since the last cut, each with the height that it cannot finalize.
    newly_stalled: BTreeMap<Name, u64>,
    window: u64,
    /// The window bounds what is in this channel.
    sender: mpsc::Sender<Event>,
    tasks: JoinSet<()>,
}

struct Chain {
    /// That of the last cut.
    height: u64,
    /// Those of the waiting blocks, by height.
    transfers: BTreeMap<u64, Vec<Transfer>>,
    room: watch::Sender<Room>,
    follower: AbortHandle,
    inquiry: Option<AbortHandle>,
}

impl Writer<'_> {
    /// Returns when the indexer stops, or a chain, a ledger or a key has been replaced.
    fn follow(mut self, events: &mpsc::Receiver<Event>) -> Result<()> {
        if let Some(replaced) = self.adopt_network()? {
            return self.go_back(replaced);
        }
        self.waiting.split = database::split_bundles(self.connection)?;
        self.waiting.stalled = coverage::stalled(self.connection)?;
        self.follow_new_ledgers()?;
        self.tasks.spawn(follow_network(self.shared.clone(), self.sender.clone()));
        while !self.shared.is_stopping.load(Relaxed) {
            for event in gather(events) {
                match event {
                    Event::Block { block, .. }
                        if self.waiting.stalled.contains(&block.seal.header.ledger) => {}
                    Event::Block { block, transfers, has_more } => {
                        let header = &block.seal.header;
                        self.pace.note(header.ledger, header.slot, has_more);
                        self.chain(header.ledger).transfers.insert(header.height, transfers);
                        self.waiting.push(*block);
                    }
                    Event::Outdated => bail!("a block has changed since it was read, so it is read again"),
                    Event::Network(network) if !self.is_kept_in(&network) => return Ok(()),
                    // The followers hold the keys that they began with, and that of a ledger which has left must end.
                    Event::Network(network)
                        if network.key_changes != self.network.key_changes
                            || network.departures != self.network.departures =>
                    {
                        return Ok(());
                    }
                    Event::Network(network) => {
                        self.network = Arc::new(network);
                        self.follow_new_ledgers()?;
                    }
                    Event::Alarm(Alarm::Replaced(tip)) => return self.go_back(tip),
                    Event::Alarm(Alarm::Split(split)) => self.note_split(split)?,
                    // Its follower has read the block after all.
                    Event::Stalled { ledger, height, .. }
                        if self.chain(ledger).transfers.contains_key(&height)
                            || self.chain(ledger).height >= height => {}
                    Event::Stalled { ledger, height, split } => {
                        self.note_split(split)?;
                        self.chain(ledger).follower.abort();
                        self.shared.troubles().remove(&ledger);
                        self.waiting.stalled.insert(ledger);
                        self.newly_stalled.insert(ledger, height);
                    }
                }
            }
            let cut = self.waiting.cut(|ready| self.pace.last_slot(ready, self.window, Instant::now()));
            self.read_ahead(&cut);
            cut.missing.into_iter().for_each(|(ledger, missing)| self.inquire(ledger, missing));
            if !cut.blocks.is_empty() {
                self.store(&cut.blocks)?;
            } else {
                let database = self.connection.transaction()?;
                sales::review(&database, &self.shared.opening, 0)?;
                database.commit()?;
            }
            if log::bytes(&self.shared.database) > log::MAX_BYTES {
                self.shared.gate.fold(self.connection)?;
            }
            while let Some(ended) = self.tasks.try_join_next() {
                ended.or_else(|error| if error.is_panic() { Err(error) } else { Ok(()) })?;
            }
        }
        Ok(())
    }

    /// Raises the alarm, unless it has for all these bundles. Their missing parts are no longer waited for.
    fn note_split(&mut self, split: Box<Split>) -> Result<()> {
        if !split.ids.iter().all(|id| self.waiting.split.contains(id)) {
            database::raise(self.connection, &Alarm::Split(split.clone()))?;
        }
        let inquiry = self.chains.get_mut(&split.missing_from).and_then(|chain| chain.inquiry.take());
        inquiry.inspect(|inquiry| inquiry.abort());
        self.waiting.split.extend(split.ids);
        Ok(())
    }

    /// Stores the alarm that a chain was `replaced`, and takes the index back. While it could not be built again from there,
    /// it is kept as it is, with a trouble. Returns once it has gone back, or the indexer stops.
    fn go_back(&mut self, replaced: Tip) -> Result<()> {
        self.tasks = JoinSet::new();
        self.shared.is_outdated.store(true, Relaxed);
        let mut stored_alarm = None;
        while !self.shared.is_stopping.load(Relaxed) {
            let Err(error) = self.try_to_go_back(replaced, stored_alarm) else {
                self.shared.is_outdated.store(false, Relaxed);
                self.shared.troubles().remove(&ITSELF);
                break;
            };
            let kept = "it has stopped, and its answers are of chains that have been replaced";
            self.shared.complain(ITSELF, &error.context(kept));
            stored_alarm =
                stored_alarm.or_else(|| database::raise(self.connection, &Alarm::Replaced(replaced)).ok());
            std::thread::park_timeout(RETRY_AFTER);
        }
        Ok(())
    }

    /// Unless the alarm is stored already, readers see it together with the index that has gone back.
    fn try_to_go_back(&mut self, replaced: Tip, stored_alarm: Option<i64>) -> Result<()> {
        let network = self.shared.files.network()?;
        let mark =
            Handle::current().block_on(rewind::way_back(self.connection, self.shared, &network, replaced))?;
        let database = self.connection.transaction()?;
        let alarm =
            stored_alarm.map_or_else(|| database::raise(&database, &Alarm::Replaced(replaced)), Ok)?;
        schema::go_back(&database, &network, alarm, mark)?;
        Ok(database.commit()?)
    }

    fn chain(&mut self, ledger: Name) -> &mut Chain {
        self.chains.get_mut(&ledger).expect("only followed ledgers are read")
    }

    /// Whether `network` has every ledger that is followed. After a restore it may not.
    fn is_kept_in(&self, network: &Network) -> bool {
        let mut followed = self.network.ledgers.iter();
        followed.all(|old| {
            network.ledger(old.name).is_some_and(|new| (new.id(), new.kind) == (old.id(), old.kind))
        })
    }

    /// Drops what was taken from an earlier description: a restore can lose a ledger, and another can get its name.
    /// Returns the tip of a ledger whose kind has changed.
    fn adopt_network(&mut self) -> Result<Option<Tip>> {
        let network = &*self.network.clone();
        self.shared.opening.adopt(network);
        self.waiting.departures.clone_from(&network.departures);
        self.shared.troubles().retain(|&it, _| {
            [ITSELF, NETWORK_FILE].contains(&it) || network.serving_ledgers().any(|ledger| ledger.name == it)
        });
        let database = self.connection.transaction()?;
        database::list_ledgers(&database, network)?;
        database.commit()?;

        let read = |row: &Row| Ok((database::name(row, "ledger")?, database::name(row, "kind")?));
        for (name, kind) in database::rows(self.connection, "SELECT * FROM ledgers", [], read)? {
            match network.ledger(name) {
                Some(ledger) if ledger.kind == kind => {}
                Some(ledger) => return database::tip(self.connection, ledger).map(Some),
                // The file may only be old. After a restore, the other chains raise the alarm.
                None => self
                    .shared
                    .complain(name, &anyhow!("the index has its blocks, but network.toml lacks it")),
            }
        }
        Ok(None)
    }

    fn follow_new_ledgers(&mut self) -> Result<()> {
        for ledger in self.network.serving_ledgers() {
            if self.chains.contains_key(&ledger.name) || self.waiting.stalled.contains(&ledger.name) {
                continue;
            }
            let tip = database::tip(self.connection, ledger)?;
            self.pace.note(ledger.name, 0, false);
            let (sender, room) = watch::channel(Room { after: tip.height, blocks: self.window });
            let (shared, network, events) = (self.shared.clone(), self.network.clone(), self.sender.clone());
            let unpinned = database::unpinned(self.connection, ledger.name)?;
            let source = Source::new(shared, network, ledger.name);
            let follower = self.tasks.spawn(Follower { source, tip, unpinned, room, events }.run());
            let chain = Chain {
                height: tip.height,
                transfers: BTreeMap::new(),
                room: sender,
                follower,
                inquiry: None,
            };
            self.chains.insert(ledger.name, chain);
        }
        Ok(())
    }

    /// Lets the followers read on while `blocks` are stored. The parts of a bundle are nearly always of one slot. If
    /// they are so far apart that each ledger which is waited for has a full window, the windows grow.
    fn read_ahead(&mut self, Cut { blocks, missing, stuck }: &Cut) {
        if stuck.values().all(|&count| count < WINDOW) {
            self.window = WINDOW;
        } else if !missing.is_empty() && missing.keys().all(|ledger| stuck.get(ledger) >= Some(&self.window))
        {
            self.window = MAX_WINDOW.min(2 * self.window);
        }
        for header in blocks.iter().map(|block| &block.seal.header) {
            self.chain(header.ledger).height = header.height;
        }
        for chain in self.chains.values() {
            chain.room.send_replace(Room { after: chain.height, blocks: self.window });
        }
    }

    fn inquire(&mut self, ledger: Name, missing: Missing) {
        let is_idle = |chain: &&mut Chain| chain.inquiry.as_ref().is_none_or(AbortHandle::is_finished);
        let Some(chain) = self.chains.get_mut(&ledger).filter(is_idle) else { return };
        let (shared, network, events) = (self.shared.clone(), self.network.clone(), self.sender.clone());
        chain.inquiry = Some(self.tasks.spawn(async move {
            // After an error the parts are still missing, and so are asked about again.
            let client = shared.client.clone().with_patience(patience_after(u32::MAX));
            let Ok(Some(finding)) = inquiry::inquire(&client, &network, ledger, missing).await else {
                return tokio::time::sleep(INQUIRY_GAP).await;
            };
            let _ = events.send(finding);
            // The writer ends this once it has the alarm, so that none is raised twice.
            std::future::pending().await
        }));
    }

    fn store(&mut self, blocks: &[Block]) -> Result<()> {
        Handle::current().block_on(leavers::confirm(&self.shared.client, &self.network, blocks))?;
        let mut transfers = Vec::new();
        for header in blocks.iter().map(|block| &block.seal.header) {
            transfers.extend(self.chain(header.ledger).transfers.remove(&header.height).unwrap_or_default());
        }
        let database = self.connection.transaction()?;
        rewind::record(&database, self.shared.retention_s(), || {
            tokens::store(&database, blocks, &transfers)?;
            for (ledger, height) in std::mem::take(&mut self.newly_stalled) {
                coverage::note_stalled(&database, ledger, height)?;
            }
            let changes = self.replayer.store(&database, &self.shared.opening, &self.network, blocks)?;
            history::store(&database, &self.network, blocks, &transfers, &changes, &self.waiting.split)?;
            blocks.iter().try_for_each(|block| database::advance(&database, block))
        })?;
        leavers::raise_splits(&database, &self.network, blocks)?;
        schema::mark_version(&database)?;
        let added = blocks.iter().flat_map(parts).count() as u64;
        sales::review(&database, &self.shared.opening, added)?;
        database.commit()?;
        self.shared.troubles().remove(&ITSELF);
        Ok(())
    }
}

fn gather(events: &mpsc::Receiver<Event>) -> Vec<Event> {
    let Ok(first) = events.recv_timeout(MAX_GATHERING) else { return Vec::new() };
    let began = Instant::now();
    let next = || (began.elapsed() < MAX_GATHERING).then(|| events.recv_timeout(QUIET).ok()).flatten();
    std::iter::once(first).chain(std::iter::from_fn(next)).collect()
}
