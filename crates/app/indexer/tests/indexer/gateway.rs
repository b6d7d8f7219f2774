//! A gateway whose chains a test writes by hand, so that it can show what no honest network would.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use jsonrpsee::RpcModule;
use jsonrpsee::server::{Server, ServerHandle};
use jsonrpsee::types::ErrorObjectOwned;
use sb_client::{ApiError, Method, api};
use sb_execution::Key;
use sb_indexer::NetworkFiles;
use sb_protocol::*;

pub(crate) const NETWORK: Name = Name::new("test");
pub(crate) const MONEY: Name = Name::new("payments-0");
pub(crate) const TICKETS: Name = Name::new("ticketing-0");
pub(crate) const BUILDER: Name = Name::new("builder-0");

pub(crate) struct Gateway {
    pub(crate) url: String,
    chains: Arc<Mutex<Chains>>,
    _server: ServerHandle,
}

pub(crate) struct Chains {
    pub(crate) network: Network,
    pub(crate) blocks: BTreeMap<Name, Vec<Block>>,
    /// The bundles whose parts were asked about, and said to be in doubt.
    pub(crate) doubted: Vec<BundleId>,
    /// How many slots had passed when a ledger was added.
    pub(crate) added_after: BTreeMap<Name, u64>,
    /// For how long the answer with a block that has singles is on its way.
    pub(crate) busy_block_takes: Duration,
    pub(crate) pruned_below: BTreeMap<Name, u64>,
    /// The highest block of each ledger that has been waited for.
    pub(crate) awaited: BTreeMap<Name, u64>,
    pub(crate) file_lacks_retention: bool,
    /// The departures that the file has, if it is outdated.
    pub(crate) departures_in_file: Option<Departures>,
    /// How often the network has been asked for.
    pub(crate) described: u64,
    pub(crate) eth: crate::tokens::Eth,
    /// The method of [`NetworkFiles`] that panics when it is next called.
    pub(crate) panics_in: Option<&'static str>,
    /// The ledger whose file of opening balances is missing.
    pub(crate) lacks_balances_of: Option<Name>,
    /// For how long every answer with a block is on its way.
    pub(crate) round_trip: Duration,
    /// How many blocks of [`MONEY`] that had been sent before are on their way again, and the most that were at once.
    pub(crate) second_reads: (usize, usize),
    sent: BTreeSet<(Name, u64)>,
    /// It is added to the time of each new block.
    pub(crate) time_ahead_ms: u64,
}

/// The operator's files are up to date, but may lack the retention.
impl NetworkFiles for Gateway {
    fn network(&self) -> anyhow::Result<Network> {
        let chains = self.chains();
        let retention_s = chains.network.retention_s.filter(|_| !chains.file_lacks_retention);
        let departures = chains.departures_in_file.as_ref().unwrap_or(&chains.network.departures).clone();
        Ok(Network { retention_s, departures, ..chains.network.clone() })
    }

    fn imported(&self, ledger: Name) -> anyhow::Result<BTreeMap<Key, u64>> {
        self.enter("imported");
        anyhow::ensure!(self.chains().lacks_balances_of != Some(ledger), "its balances are missing");
        Ok(BTreeMap::new())
    }

    fn has_shop(&self, _: Name) -> anyhow::Result<bool> {
        self.enter("has_shop");
        Ok(true)
    }
}

fn key(group: Name) -> GroupKey {
    GroupKey::from_secret(Hasher::new("key").name(group).finish().0)
}

impl Gateway {
    pub(crate) async fn start() -> Self {
        let builder =
            BuilderInfo { name: BUILDER, key: key(BUILDER).public(), members: vec![0], from_expiry_s: 0 };
        let network = Network {
            name: NETWORK,
            revision: 0,
            slot_ms: 1000,
            delay_ms: 0,
            max_lifetime_s: 600,
            retention_s: None,
            ledgers: Vec::new(),
            builders: vec![builder],
            gateways: vec![0],
            key_changes: Default::default(),
            departures: Default::default(),
        };
        let mut chains = Chains {
            network,
            blocks: BTreeMap::new(),
            doubted: Vec::new(),
            added_after: BTreeMap::new(),
            busy_block_takes: Duration::ZERO,
            pruned_below: BTreeMap::new(),
            awaited: BTreeMap::new(),
            file_lacks_retention: false,
            departures_in_file: None,
            described: 0,
            eth: Default::default(),
            panics_in: None,
            lacks_balances_of: None,
            round_trip: Duration::from_millis(1),
            second_reads: (0, 0),
            sent: BTreeSet::new(),
            time_ahead_ms: 0,
        };
        chains.add_ledger(MONEY, action::kind::PAYMENTS);
        chains.add_ledger(TICKETS, action::kind::TICKETING);
        let chains = Arc::new(Mutex::new(chains));
        let server = Server::builder().build("127.0.0.1:0").await.unwrap();
        let url = format!("ws://{}", server.local_addr().unwrap());
        Self { url, _server: server.start(methods(chains.clone())), chains }
    }

    fn enter(&self, method: &str) {
        let is_due = self.chains().panics_in.take_if(|it| *it == method).is_some();
        assert!(!is_due, "a panic that the test has asked for");
    }

    pub(crate) fn chains(&self) -> MutexGuard<'_, Chains> {
        self.chains.lock().unwrap()
    }
}

fn methods(chains: Arc<Mutex<Chains>>) -> RpcModule<Mutex<Chains>> {
    let mut module = RpcModule::from_arc(chains);
    serve(&mut module, |chains, api::GetNetwork {}| {
        chains.described += 1;
        Ok(api::NetworkInfo { network: chains.network.clone(), typed_data: ().into(), fixed_places: None })
    });
    serve(&mut module, |chains, api::WaitForHeight { ledger, height }| {
        let awaited = chains.awaited.entry(ledger).or_default();
        *awaited = height.max(*awaited);
        Ok(chains.height(ledger))
    });
    serve(&mut module, |chains, api::GetHead { ledger }| {
        Ok(api::Head { height: chains.height(ledger), slot: 0, open: None })
    });
    serve(&mut module, |chains, api::GetHeader { ledger, height }| {
        Ok(chains.block(ledger, height)?.seal.clone())
    });
    let registered =
        module.register_async_method(api::GetEncodedBlock::NAME, |parameters, chains, _| async move {
            let api::GetEncodedBlock { ledger, height } = parameters.parse()?;
            let block = chains.lock().unwrap().block(ledger, height)?.clone();
            let (delay, again) = {
                let mut chains = chains.lock().unwrap();
                let again = usize::from(!chains.sent.insert((ledger, height)) && ledger == MONEY);
                let (now, most) = chains.second_reads;
                chains.second_reads = (now + again, most.max(now + again));
                (chains.busy_block_takes * u32::from(!block.own.is_empty()) + chains.round_trip, again)
            };
            tokio::time::sleep(delay).await;
            chains.lock().unwrap().second_reads.0 -= again;
            Ok::<_, ErrorObjectOwned>(api::EncodedBlock(wire::encode(&block)))
        });
    registered.unwrap();
    serve(&mut module, |chains, api::GetPart { ledger, id }| chains.part(ledger, id));
    serve(&mut module, |chains, api::GetSettledCertificate { ledger, height, disowned, .. }| {
        if disowned { Err(ApiError::NotFound) } else { Ok(certificate(chains.block(ledger, height)?)) }
    });
    crate::tokens::serve(&mut module);
    module
}

fn serve<M: Method>(
    module: &mut RpcModule<Mutex<Chains>>,
    answer: fn(&mut Chains, M) -> Result<M::Output, ApiError>,
) {
    let registered = module.register_async_method(M::NAME, move |parameters, chains, _| async move {
        // As on a network, answers overtake each other.
        tokio::time::sleep(Duration::from_millis(1)).await;
        answer(&mut chains.lock().unwrap(), parameters.parse()?).map_err(ErrorObjectOwned::from)
    });
    registered.unwrap();
}

fn certificate(block: &Block) -> Certificate {
    let (header, section) = (&block.seal.header, &block.linked[0]);
    let committed = section.committed.iter().map(|part| (part.id, Decision::Committed));
    let parts = committed.chain(section.void.iter().map(|&(_, id)| (id, Decision::Void))).collect();
    let (link, _) = header.link_of(BUILDER).unwrap();
    let unsigned =
        Certificate { link, ledger: header.ledger, parts, votes: Vec::new(), signature: Default::default() };
    Certificate { signature: key(BUILDER).sign(&unsigned.digest(NETWORK)), ..unsigned }
}

impl Chains {
    pub(crate) fn add_ledger(&mut self, name: Name, kind: Name) {
        self.network.ledgers.push(LedgerInfo { name, kind, key: key(name).public(), members: vec![0] });
        self.network.revision += 1;
        self.blocks.insert(name, Vec::new());
    }

    pub(crate) fn height(&self, ledger: Name) -> u64 {
        self.blocks[&ledger].len() as u64
    }

    /// Adds a block to each chain, with its parts of `bundles`.
    pub(crate) fn land(&mut self, bundles: &[&Bundle]) {
        for ledger in Vec::from_iter(self.blocks.keys().copied()) {
            self.seal(ledger, bundles, &[]);
        }
    }

    /// Adds a block to one chain. Its link, and as a rule its slot, have the number of its height.
    pub(crate) fn seal(&mut self, ledger: Name, landed: &[&Bundle], void: &[&Bundle]) {
        let id = |bundle: &Bundle| bundle.id(&self.network).unwrap();
        let parts = landed.iter().filter(|bundle| bundle.ledgers().contains(&ledger));
        let (own, committed): (Vec<_>, Vec<_>) = parts
            .map(|&bundle| Arc::new(CheckedBundle::new(id(bundle), bundle.clone(), Default::default())))
            .partition(|part| part.ledgers().len() == 1);
        let void = (committed.len() as u32..).zip(void.iter().map(|bundle| id(bundle))).collect();
        let section = LinkedSection { group: BUILDER, committed, void, settled_at_ms: 0 };
        let height = self.height(ledger) + 1;
        let header = Header {
            network: NETWORK,
            ledger,
            height,
            slot: height + self.added_after.get(&ledger).unwrap_or(&0),
            sealed_at_ms: height * 1000 + self.time_ahead_ms,
            parent: self.blocks[&ledger].last().map(|block| block.seal.hash).unwrap_or_default(),
            own: root(own.iter().map(|single| single.id)),
            links: vec![SealedLink { group: BUILDER, number: height, accepted: root(section.accepted()) }],
            settled: Hash::default(),
            effects: Hash::default(),
        };
        let seal = SignedHeader { hash: header.hash(), signature: key(ledger).sign(&header.hash()), header };
        self.blocks.get_mut(&ledger).unwrap().push(Block { seal, own, linked: vec![section] });
    }

    fn block(&self, ledger: Name, height: u64) -> Result<&Block, ApiError> {
        if Some(&height) < self.pruned_below.get(&ledger) {
            return Err(ApiError::Pruned);
        }
        self.blocks[&ledger].get(height as usize - 1).ok_or(ApiError::NotFound)
    }

    /// A part that is in no block so far is open.
    fn part(&mut self, ledger: Name, id: BundleId) -> Result<PartStatus, ApiError> {
        for Block { seal, linked, .. } in self.blocks[&ledger].iter().rev() {
            if linked[0].committed.iter().any(|part| part.id == id) {
                return Ok(PartStatus::Included { height: seal.header.height });
            } else if linked[0].accepted().contains(&id) {
                return Ok(PartStatus::Absent);
            }
        }
        self.doubted.push(id);
        Err(ApiError::InDoubt)
    }
}
