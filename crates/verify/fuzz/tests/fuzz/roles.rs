//! A small real network, and clients who use all of its API.

use std::{collections::BTreeMap, net::Ipv4Addr, sync::Arc};

use sb_archive::{Archive, ArchiveConfig};
use sb_builder::{Builder, BuilderConfig};
use sb_client::api::{self, Method, MethodVisitor, Reply, Request};
use sb_execution::Rulebook;
use sb_gateway::{CallId, Gateway, GatewayConfig, Origin, Output};
use sb_group::{Configuration, SealCheck};
use sb_host::MemoryDisk;
use sb_ledger::{Ledger, LedgerConfig, StandardPolicy};
use sb_protocol::{
    ArchiveSet, ArchiveSets, BuilderInfo, Bundle, Genesis, GroupKey, LedgerInfo, Name, Network, NodeId, Salt,
    ScarceEvent, Step, Wallet,
    action::{self, kind},
    format::Format,
};
use sb_replica::{Operation, ReplicaConfig};
use serde_json::{Value, json};

use crate::world::{Letter, START_S, World};

const NAME: Name = Name::new("fuzz");
pub(crate) const PAYMENTS: Name = Name::new("payments-0");
const TICKETING: Name = Name::new("ticketing-0");
const MARKETPLACE: Name = Name::new("marketplace-0");
pub(crate) const BUILDER: Name = Name::new("builder-0");
const GIG: Name = Name::new("gig");
pub(crate) const GATEWAY: NodeId = NodeId::gateway(0);
pub(crate) const ARCHIVE: NodeId = NodeId { group: Name::new("archive-0"), number: 0 };

/// The one user, who is also the issuer and the merchant.
pub(crate) fn wallet() -> Wallet {
    Wallet::derive(0, "fuzz", 0)
}

pub(crate) fn key(group: Name) -> GroupKey {
    GroupKey::from_secret([group.as_bytes()[0]; 32])
}

pub(crate) fn network(replicas: u16) -> Network {
    let members = || (0..replicas).collect();
    let ledger = |(name, kind)| LedgerInfo { name, kind, key: key(name).public(), members: members() };
    let kinds = [(PAYMENTS, kind::PAYMENTS), (TICKETING, kind::TICKETING), (MARKETPLACE, kind::MARKETPLACE)];
    Network {
        name: NAME,
        revision: 1,
        slot_ms: 1000,
        delay_ms: 0,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: kinds.map(ledger).into(),
        builders: vec![BuilderInfo {
            name: BUILDER,
            key: key(BUILDER).public(),
            members: members(),
            from_expiry_s: 0,
        }],
        gateways: vec![0],
        key_changes: Default::default(),
        departures: Default::default(),
    }
}

pub(crate) fn genesis() -> Genesis {
    let (user, seller) = (wallet().address(), Wallet::derive(0, "fuzz", 1).address());
    let gig =
        ScarceEvent { name: GIG, ledger: TICKETING, organizer: seller, seats: 4, numbered: true, price: 20 };
    Genesis {
        issuer: user,
        users: vec![user],
        merchants: vec![seller],
        balance: 1000,
        accounts_per_ledger: 4,
        least_balance: 1,
        events: vec![gig],
        ..Genesis::default()
    }
}

/// Between them they use every action.
pub(crate) fn bundles(round: u8) -> Vec<Bundle> {
    let Genesis { issuer: user, merchants, .. } = genesis();
    let (seller, own, stock) = (merchants[0], Name::new("own"), Genesis::merchant_asset(0));
    let step = |ledger, action, asset| Step { asset, amount: 1, ..Step::new(ledger, action, user) };
    let sell = |step| Step { price: 5, accepts: vec![kind::PAYMENTS], ..step };
    let pay = |to| Step::transfer(PAYMENTS, user, to, 20);
    let seat = Step { seat: u32::from(round % 3) + 1, ..Step::buy_ticket(TICKETING, user, GIG, 1, 1) };
    let earn = Step { payment: 1, ..Step::new(PAYMENTS, action::EARN, user) };
    let steps = [
        vec![pay(seller)],
        vec![pay(seller), seat.clone(), Step { action: action::GIVE_TICKET, to: seller, payment: 0, ..seat }],
        vec![pay(seller), Step { to: seller, payment: 1, ..step(MARKETPLACE, action::BUY_ITEM, stock) }],
        vec![pay(user), sell(step(PAYMENTS, action::RUN_PROGRAMME, Name::default())), earn],
        vec![Step { action: action::ISSUE, ..pay(user) }, sell(step(TICKETING, action::CREATE_EVENT, own))],
        vec![
            step(MARKETPLACE, action::CREATE_ITEM, own),
            sell(step(MARKETPLACE, action::LIST, own)),
            step(MARKETPLACE, action::DELIST, own),
            Step { to: seller, ..Step::new(MARKETPLACE, action::REVOKE, user) },
            Step { to: seller, ..Step::new(MARKETPLACE, action::GRANT, user) },
            Step { amount: 1 << 20, ..Step::new(MARKETPLACE, action::SET_CAP, user) },
        ],
    ];
    steps
        .map(|steps| Bundle { network: NAME, steps, expires_at: START_S + 30, salt: Salt([round; 8]) })
        .into()
}

/// The calls of one round: new bundles, and questions about those of an earlier round.
pub(crate) fn calls(round: u8) -> Vec<(&'static str, Value)> {
    let (network, account) = (network(1), wallet().address());
    let mut signed: Vec<_> = bundles(round).into_iter().map(|bundle| wallet().sign(bundle)).collect();
    let ids: Vec<_> = bundles(round.saturating_sub(2)).iter().map(|bundle| bundle.id(&network)).collect();
    let (id, last) = (ids[2], signed.remove(4));
    let cancellation = wallet().cancel(NAME, last.bundle.id(&network).unwrap());
    let item = Genesis::merchant_asset(0);
    vec![
        ("sb_simulate", json!({ "bundle": signed[1].bundle })),
        ("sb_sendBundle", json!({ "bundle": last })),
        ("sb_sendAndWait", json!({ "bundle": last, "timeoutMs": 1500 })),
        ("sb_sendBundles", json!({ "bundles": signed })),
        ("sb_cancel", json!({ "cancellation": cancellation })),
        ("sb_getStatus", json!({ "id": id })),
        ("sb_getStatuses", json!({ "ids": ids })),
        ("sb_waitForOutcome", json!({ "id": last.bundle.id(&network), "timeoutMs": 1500 })),
        ("sb_watchOutcomes", json!({ "subscription": 1, "ids": ids })),
        ("sb_getBalance", json!({ "ledger": PAYMENTS, "account": account })),
        ("sb_getTickets", json!({ "ledger": TICKETING, "event": GIG, "account": account })),
        ("sb_getSeatOwner", json!({ "ledger": TICKETING, "event": GIG, "seat": 1 })),
        ("sb_getEvent", json!({ "ledger": TICKETING, "event": GIG })),
        ("sb_getItems", json!({ "ledger": MARKETPLACE, "item": item, "account": account })),
        ("sb_getSeat", json!({ "ledger": TICKETING, "event": item, "seat": 1 })),
        ("sb_getListing", json!({ "ledger": MARKETPLACE, "item": item, "seller": genesis().merchants[0] })),
        ("sb_getReference", json!({ "account": account, "reference": "@ticketing-0/17" })),
        ("sb_mayCreate", json!({ "ledger": TICKETING, "account": account })),
        ("sb_getValues", json!({ "ledger": PAYMENTS, "keys": [format!("0x{}", "01".repeat(24))] })),
        ("sb_getPart", json!({ "ledger": PAYMENTS, "id": id })),
        ("sb_getHead", json!({ "ledger": PAYMENTS })),
        ("sb_getHeader", json!({ "ledger": PAYMENTS, "height": 2 })),
        ("sb_waitForHeight", json!({ "ledger": PAYMENTS, "height": 2 })),
        ("sb_getSummaries", json!({ "ledger": PAYMENTS, "fromHeight": 1 })),
        ("sb_getTraffic", json!({})),
        ("sb_getBlock", json!({ "ledger": PAYMENTS, "height": 2 })),
        ("sb_getEncodedBlock", json!({ "ledger": PAYMENTS, "height": 2 })),
        (
            "sb_getCertificate",
            json!({ "group": BUILDER, "link": round.saturating_sub(1), "ledger": PAYMENTS }),
        ),
        ("sb_getSettledCertificate", json!({ "group": BUILDER, "height": round, "ledger": PAYMENTS })),
        ("sb_getReceipt", json!({ "id": id })),
        ("sb_getSettledRounds", json!({ "group": BUILDER, "height": round, "ledger": PAYMENTS })),
        ("sb_getPlaceProof", json!({ "id": id })),
        ("sb_getNetwork", json!({})),
        ("sb_getHealth", json!({})),
        ("sb_ping", json!({})),
    ]
}

/// One method's decoders, as the server and the client use them.
#[derive(Clone, Copy)]
pub(crate) struct Codec {
    pub(crate) parse_call: fn(&[u8]) -> Option<Request>,
    pub(crate) write_reply: fn(Reply) -> Value,
    pub(crate) parse_reply: fn(&[u8]) -> bool,
}

#[derive(Default)]
pub(crate) struct Codecs(pub(crate) BTreeMap<&'static str, Codec>);

impl Codecs {
    pub(crate) fn all() -> Self {
        let mut codecs = Self::default();
        api::each_method(&mut codecs);
        codecs
    }
}

impl MethodVisitor for Codecs {
    fn visit<M: Method>(&mut self) {
        let codec = Codec {
            parse_call: |json| serde_json::from_slice::<M>(json).ok().map(Into::into),
            write_reply: |reply| json!(M::output(reply)),
            parse_reply: |json| serde_json::from_slice::<M::Output>(json).is_ok(),
        };
        self.0.insert(M::NAME, codec);
    }
}

pub(crate) struct Deployment {
    pub(crate) world: World,
    pub(crate) disks: BTreeMap<NodeId, Arc<MemoryDisk>>,
    codecs: Codecs,
    /// The method of each call so far.
    methods: Vec<&'static str>,
}

pub(crate) fn replica_config(network: &Network, id: NodeId) -> ReplicaConfig {
    ReplicaConfig::tiny(id, network.members(id.group).unwrap().into(), NAME)
}

/// The file of `network` with so many archives.
pub(crate) fn file(network: Network, archives: u16) -> Configuration {
    let set = ArchiveSet {
        name: ARCHIVE.group,
        members: (0..archives).collect(),
        groups: network.groups().collect(),
    };
    Configuration::with_archives(network.into(), ArchiveSets(Vec::from_iter((archives > 0).then_some(set))))
}

/// Starts a replica or an archive, with a replica's config changed by `adjust`.
pub(crate) fn start(
    world: &mut World,
    file: &Configuration,
    id: NodeId,
    disk: Arc<MemoryDisk>,
    adjust: fn(ReplicaConfig) -> ReplicaConfig,
) {
    if id.group == ARCHIVE.group {
        world.start(id, |host| Archive::new(ArchiveConfig::tiny(id, file.clone()), disk, host).ok());
    } else {
        start_replica(world, file.clone(), adjust(replica_config(&file.network, id)), disk);
    }
}

/// Starts a replica of a ledger or of the builder group.
fn start_replica(world: &mut World, file: Configuration, replica: ReplicaConfig, disk: Arc<MemoryDisk>) {
    let id = replica.id;
    let (key, rulebook) = (key(id.group), Rulebook::standard());
    if id.group == BUILDER {
        world.start(id, |host| {
            sb_builder::start(
                BuilderConfig { replica, file, seal_check: SealCheck::accept_all(), key, rulebook },
                disk,
                host,
            )
            .ok()
        });
    } else {
        let (policy, genesis) = (Box::<StandardPolicy>::default(), Box::new(|| Ok(genesis())));
        let config = LedgerConfig {
            replica,
            file,
            seal_check: SealCheck::accept_all(),
            key,
            rulebook,
            engine: None,
            policy,
            genesis,
        };
        world.start(id, |host| sb_ledger::start(config, disk, host).ok());
    }
    // Groups of one replica cannot vouch for each other.
    if let Some((builder, host)) = world.node::<Builder>(id) {
        builder.operate(host, Operation::Vouch).unwrap();
    } else if let Some((ledger, host)) = world.node::<Ledger>(id) {
        ledger.operate(host, Operation::Vouch).unwrap();
    }
    world.advance(id);
}

impl Deployment {
    /// One that has had a second to elect its leaders.
    pub(crate) fn new(seed: u64, replicas: u16) -> Self {
        Self::in_format(Format::newest().number, seed, replicas)
    }

    /// The same, founded in `format`.
    pub(crate) fn in_format(format: u16, seed: u64, replicas: u16) -> Self {
        let mut world = World::new(seed);
        world.stage.format = format;
        let network = network(replicas);
        let ids =
            network.groups().flat_map(|group| (0..replicas).map(move |number| NodeId { group, number }));
        let mut disks: BTreeMap<_, Arc<MemoryDisk>> = ids.map(|id| (id, Arc::default())).collect();
        for (&id, disk) in &disks {
            sb_replica::found(&**disk, &replica_config(&network, id)).unwrap();
        }
        disks.insert(ARCHIVE, Arc::default());
        Self::on(disks, world, network, |config| config)
    }

    /// The same on `disks` as they are, in the `world`'s format, with each replica's config changed by `adjust`.
    pub(crate) fn on(
        disks: BTreeMap<NodeId, Arc<MemoryDisk>>,
        mut world: World,
        network: Network,
        adjust: fn(ReplicaConfig) -> ReplicaConfig,
    ) -> Self {
        let file = file(network, disks.contains_key(&ARCHIVE).into()).with_format(world.stage.format);
        for (&id, disk) in &disks {
            start(&mut world, &file, id, disk.clone(), adjust);
        }
        let config = GatewayConfig {
            number: 0,
            network: file.network,
            rulebook: Rulebook::standard(),
            fixed_places: None,
        };
        world
            .start(GATEWAY, |host| Gateway::new(config, Arc::new(sb_host::MemoryDisk::default()), host).ok());
        world.run(1500, |_, _| {});
        Self { world, disks, codecs: Codecs::all(), methods: Vec::new() }
    }

    /// That on which the next call will come.
    pub(crate) fn next_connection(&self) -> u64 {
        self.methods.len() as u64
    }

    /// Makes a call, if its parameters can be parsed. Each comes from a client of its own.
    pub(crate) fn call(&mut self, method: &'static str, parameters: &[u8]) -> bool {
        let Some(request) = (self.codecs.0[method].parse_call)(parameters) else { return false };
        let number = self.next_connection();
        self.methods.push(method);
        let (gateway, host) = self.world.node::<Gateway>(GATEWAY).unwrap();
        gateway.call(
            host,
            CallId(number),
            Origin::new(number, Ipv4Addr::from_bits(number as u32).into()),
            request,
        );
        true
    }

    /// Makes valid calls and lets a slot pass. Returns the results that came, by method.
    pub(crate) fn round(
        &mut self,
        calls: &[(&'static str, Value)],
        meddle: impl FnMut(&mut World, &Letter),
    ) -> Vec<(&'static str, Value)> {
        for (method, parameters) in calls {
            assert!(self.call(method, parameters.to_string().as_bytes()), "{method} takes {parameters}");
        }
        self.world.run(1000, meddle);
        let outputs = self.world.node::<Gateway>(GATEWAY).unwrap().0.take_outputs();
        let result = |output| {
            let Output::Answer(CallId(number), Ok(reply)) = output else { return None };
            let method = self.methods[number as usize];
            Some((method, (self.codecs.0[method].write_reply)(reply)))
        };
        outputs.into_iter().filter_map(result).collect()
    }
}
