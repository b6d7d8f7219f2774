//! Two replicas that get the same commands. One has workers. The other is restored from a checkpoint after each
//! command. Their results, stores and heads must always be the same.

use std::{fmt::Debug, io::Cursor, sync::Arc};

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use sb_contracts::{MONEY, Money};
use sb_eth::{
    Answer, At, BlockHead, Call, Detail, Heads, Included, Outcome, Query, Transactions, Unanswerable,
};
use sb_evm_ledger::Setup;
use sb_host::MemoryDisk;
use sb_ledger::engine::{Cut, Engine, EngineKind, Holding, Landing, Reply, Settling, Single, Workers};
use sb_protocol::{CheckedBundle, Genesis, Hash, LinkAt, Name, wire};
use sb_store::{Store, StoreConfig, StoreError};

use crate::shop::{LEDGER, NETWORK, address, genesis_file};

pub(crate) const START_MS: u64 = 1_800_000_000_000;

/// A reply that is no answer.
#[derive(Debug, PartialEq)]
pub(crate) enum No {
    InDoubt,
    NotYet,
    Because(Unanswerable),
}

pub(crate) fn kind(file: Vec<u8>, workers: Workers) -> Box<dyn EngineKind> {
    let genesis = Box::new(move |_: &Genesis| Ok(Box::new(Cursor::new(file.clone())) as _));
    sb_evm_ledger::kind(Setup { network: NETWORK, slot_ms: 1000, genesis, workers })
}

pub(crate) struct Replica {
    kind: Box<dyn EngineKind>,
    disk: Arc<MemoryDisk>,
    config: StoreConfig,
    pub(crate) store: Store,
    pub(crate) engine: Box<dyn Engine>,
    pub(crate) effects: Hash,
}

impl Replica {
    pub(crate) fn found(file: Vec<u8>, workers: Workers) -> Result<Self, StoreError> {
        Self::found_on(StoreConfig::TINY, file, workers)
    }

    pub(crate) fn found_on(config: StoreConfig, file: Vec<u8>, workers: Workers) -> Result<Self, StoreError> {
        let kind = kind(file, workers);
        let disk = Arc::new(MemoryDisk::new());
        let mut store = Store::create(disk.clone(), config)?;
        let engine = kind.found(LEDGER, &mut store, &Genesis::default())?;
        Ok(Self { kind, disk, config, store, engine, effects: Hash::default() })
    }

    pub(crate) fn restart(&mut self) {
        let written = self.store.checkpoint("", self.engine.head()()).run().unwrap();
        let manifest = written.manifest().unwrap();
        self.store = Store::open(self.disk.clone(), self.config, manifest).unwrap();
        self.engine = self.kind.restore(LEDGER, &mut self.store, &manifest.head).unwrap();
    }

    pub(crate) fn ask_bytes(&self, question: &[u8]) -> Result<Answer, No> {
        let bytes = match self.engine.query(&self.store, question, u64::MAX).reply {
            Reply::Now(bytes) | Reply::Unchecked(bytes) => bytes,
            Reply::AfterNote(_) => panic!("only a leader logs"),
            Reply::FromDisk(read) => read().unwrap(),
            Reply::InDoubt => return Err(No::InDoubt),
            Reply::NotYet => return Err(No::NotYet),
            Reply::NeedsLonger => panic!("it had no limit"),
            Reply::BySavedNonces(..) => panic!("only a leader knows those"),
            Reply::Rejected => panic!("it is an EVM ledger"),
        };
        match wire::decode(&bytes).unwrap() {
            Answer::Unanswerable(why) => Err(No::Because(why)),
            answer => Ok(answer),
        }
    }
}

pub(crate) struct Ledger {
    pub(crate) steady: Replica,
    pub(crate) restarted: Replica,
    pub(crate) height: u64,
    /// When the next slot begins.
    pub(crate) start_ms: u64,
    pub(crate) max_leap_ms: u64,
    /// That of every command, as the chain would set it.
    pub(crate) format: Option<u16>,
}

impl Ledger {
    pub(crate) fn found() -> Self {
        Self::found_on(StoreConfig::TINY, &genesis_file())
    }

    pub(crate) fn found_on(config: StoreConfig, file: &[u8]) -> Self {
        let threads = Workers::new(|job| _ = std::thread::spawn(job));
        let [steady, mut restarted] =
            [threads, Workers::default()].map(|it| Replica::found_on(config, file.into(), it).unwrap());
        restarted.restart();
        Self { steady, restarted, height: 0, start_ms: START_MS, max_leap_ms: u64::MAX, format: None }
    }

    pub(crate) fn command<T: PartialEq + Debug>(
        &mut self,
        run: impl Fn(&mut dyn Engine, &mut Store) -> T,
    ) -> T {
        let [one, other] = [&mut self.steady, &mut self.restarted].map(|it| {
            self.format.into_iter().for_each(|format| it.engine.set_format(format));
            let result = run(&mut *it.engine, &mut it.store);
            it.engine.flush(&mut it.store, &mut it.effects);
            (result, it.effects, it.store.digest(), it.engine.usage(), it.engine.trouble())
        });
        assert_eq!(one, other);
        self.restarted.restart();
        self.format.into_iter().for_each(|format| self.restarted.engine.set_format(format));
        assert!(self.steady.engine.head()() == self.restarted.engine.head()());
        one.0
    }

    pub(crate) fn try_cut(&mut self, singles: &[Single], max_landed: usize) -> Vec<Landing> {
        let cut = Cut {
            height: self.height + 1,
            start_ms: self.start_ms,
            max_leap_ms: self.max_leap_ms,
            max_landed,
            may_defer: false,
            is_of_format_8: false,
        };
        (self.height, self.start_ms) = (cut.height, cut.start_ms + 1000);
        self.command(|engine, store| {
            engine.tidy(store, 0);
            engine.cut(store, singles, cut)
        })
    }

    /// A cut at which all of `singles` land.
    pub(crate) fn cut(&mut self, singles: &[&CheckedBundle]) {
        let singles = Vec::from_iter(singles.iter().map(|bundle| Single { bundle, may_wait: false }));
        let in_order = Vec::from_iter((0..singles.len()).map(|place| Landing::Landed { place }));
        assert_eq!(self.try_cut(&singles, usize::MAX), in_order);
    }

    /// Holds each of `parts` in a batch of its own, and seals the block.
    pub(crate) fn link(&mut self, parts: &[&CheckedBundle]) -> LinkAt {
        self.link_numbered(1, parts)
    }

    pub(crate) fn link_numbered(&mut self, number: u64, parts: &[&CheckedBundle]) -> LinkAt {
        let link = LinkAt { height: self.height, slot: self.height, group: Name::new("builder"), number };
        for part in parts {
            let held = self.command(|engine, _| {
                engine.begin_batch(link);
                engine.hold(&[part], None)
            });
            assert_eq!(held, [Holding::Held { lenders: Vec::new() }]);
        }
        self.command(|engine, _| engine.seal());
        link
    }

    pub(crate) fn settle(&mut self, link: LinkAt, parts: &[Settling]) {
        self.command(|engine, store| engine.settle(store, link, parts));
    }

    /// The replica that restarts has no undo. It may refuse what needs that, but never answers differently.
    pub(crate) fn ask(&self, query: Query) -> Result<Answer, No> {
        let [one, other] = [&self.steady, &self.restarted].map(|it| it.ask_bytes(&wire::encode(&query)));
        let needs_undo = match query {
            Query::Balance { at, .. }
            | Query::Nonce { at, .. }
            | Query::Code { at, .. }
            | Query::Storage { at, .. }
            | Query::Call { at, .. } => at != At::Latest,
            _ => false,
        };
        assert!(one == other || needs_undo && other.is_err(), "{query:?}: {one:?} or {other:?}");
        one
    }

    pub(crate) fn word(&self, query: Query) -> Result<U256, No> {
        match self.ask(query)? {
            Answer::Word(word) => Ok(word),
            Answer::Ran(Outcome::Returned { output, .. }) => Ok(U256::from_be_slice(&output)),
            other => panic!("{other:?}"),
        }
    }

    pub(crate) fn money(&self, user: u64, at: At) -> Result<u64, No> {
        let input = Money::balanceOfCall { account: address(user) }.abi_encode().into();
        let call = Box::new(Call { to: Some(MONEY), input, ..Call::default() });
        Ok(self.word(Query::Call { call, at })?.to())
    }

    pub(crate) fn heads(&self) -> Heads {
        let Ok(Answer::Heads(heads)) = self.ask(Query::Heads) else { panic!("heads never wait") };
        heads
    }

    pub(crate) fn block(&self, at: At) -> Result<(BlockHead, Vec<Included>), No> {
        let Answer::Block(block) = self.ask(Query::Block { at, detail: Detail::Full })? else {
            panic!("no block")
        };
        let Transactions::Full(transactions) = block.transactions else { panic!("not in full") };
        Ok((block.head, transactions))
    }
}

pub(crate) fn committed(number: u32, bundle: &CheckedBundle) -> Settling<'_> {
    Settling { number, bundle, is_committed: true }
}

pub(crate) fn void(number: u32, bundle: &CheckedBundle) -> Settling<'_> {
    Settling { number, bundle, is_committed: false }
}
