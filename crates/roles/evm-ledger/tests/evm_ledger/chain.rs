//! The engine under a ledger's real chain, which signs the blocks and tells the time.

use std::sync::Arc;

use alloy_primitives::{B256, U256};
use sb_eth::{Answer, At, CursorMove, Query};
use sb_group::{Command, Configuration, GroupMachine, OutsideTime, PartVerdict, SealCheck, Tidy};
use sb_host::MemoryDisk;
use sb_ledger::{
    LedgerCommand, LedgerSetup, LedgerState,
    engine::{Reply, Workers},
};
use sb_protocol::{
    BuilderInfo, Bundle, BundleId, CheckedBundle, Genesis, GroupKey, Header, LedgerInfo, Name, Network, Step,
    action, root,
};
use sb_replica::Machine;
use sb_store::{Store, StoreConfig};

use crate::{
    ledger::{START_MS, kind},
    shop::*,
};

struct Chain {
    network: Arc<Network>,
    setup: (LedgerSetup, SealCheck),
    disk: Arc<MemoryDisk>,
    store: Store,
    machine: GroupMachine<LedgerState>,
    /// By the group's clocks.
    time_ms: u64,
    outside_time: OutsideTime,
}

impl Chain {
    fn found(format: u16) -> Self {
        let key = GroupKey::from_secret([1; 32]);
        let builder = BuilderInfo {
            name: Name::new("builder-0"),
            key: key.public(),
            members: vec![0],
            from_expiry_s: 0,
        };
        let network = Arc::new(Network {
            name: NETWORK,
            revision: 1,
            slot_ms: 1000,
            delay_ms: 0,
            max_lifetime_s: 600,
            retention_s: None,
            ledgers: vec![LedgerInfo {
                name: LEDGER,
                kind: action::kind::EVM,
                key: key.public(),
                members: vec![0],
            }],
            builders: vec![builder],
            gateways: vec![0],
            key_changes: Default::default(),
            departures: Default::default(),
        });
        let (engine, genesis) =
            (kind(genesis_file(), Workers::default()), Box::new(|| Ok(Genesis::default())));
        let setup = LedgerSetup { network: NETWORK, ledger: LEDGER, slot_ms: 1000, key, engine, genesis };
        let disk = Arc::new(MemoryDisk::new());
        let mut store = Store::create(disk.clone(), StoreConfig::TINY).unwrap();
        let setup = (setup, SealCheck::accept_all());
        let machine = GroupMachine::genesis(&setup, &mut store).unwrap();
        let file = serde_json::json!({ "format": { "number": format } }).to_string().into();
        let configuration = Configuration { file, ..network.clone().into() };
        let mut chain = Self {
            network,
            setup,
            disk,
            store,
            machine,
            time_ms: START_MS,
            outside_time: OutsideTime::default(),
        };
        chain.log(Command::Configure(configuration.into()));
        chain
    }

    /// Returns the head of the checkpoint that it has restarted from.
    fn restart(&mut self) -> Vec<u8> {
        let written = self.store.checkpoint("", self.machine.head()()).run().unwrap();
        let manifest = written.manifest().unwrap();
        self.store = Store::open(self.disk.clone(), StoreConfig::TINY, manifest).unwrap();
        self.machine = GroupMachine::restore(&self.setup, &mut self.store, &manifest.head).unwrap();
        manifest.head.to_vec()
    }

    fn log(&mut self, command: Command<LedgerCommand>) {
        self.machine.run(&mut self.store, self.time_ms, command);
    }

    fn save(&mut self, single: &CheckedBundle) -> BundleId {
        let bundle = Bundle { expires_at: (self.time_ms / 1000 + 60) as u32, ..single.bundle.clone() };
        let id = bundle.id(&self.network).unwrap();
        self.log(Command::Save(vec![CheckedBundle::new(id, bundle, Default::default()).into()]));
        id
    }

    /// Makes so many blocks, and says by how many seconds the last one's time is ahead of the group's clocks.
    fn lead_s_after(&mut self, blocks: usize) -> i64 {
        let slot = (0..blocks).fold(0, |_, _| self.slot().slot);
        let question = Query::BlockHeads { newest: At::Latest, count: 1 }.encode();
        let bytes = match self.machine.core.engine().query(&self.store, &question, u64::MAX).reply {
            Reply::Now(bytes) => bytes,
            Reply::FromDisk(read) => read().unwrap(),
            _ => panic!("nothing is open"),
        };
        let Ok(Answer::BlockHeads(heads)) = sb_protocol::wire::decode(&bytes) else {
            panic!("it has a block")
        };
        heads[0].header.timestamp as i64 - slot as i64
    }

    /// Cuts and seals a block, and lets the rest of its slot go by.
    fn slot(&mut self) -> Header {
        let (height, slot, outside_time) =
            (self.machine.core.height() + 1, self.time_ms / 1000, self.outside_time);
        let cut =
            LedgerCommand::Cut { height, slot, max_singles: 9, patient_from_ms: u64::MAX, outside_time };
        self.log(Command::Own(cut));
        self.log(Command::Own(LedgerCommand::Seal { height, batches: Vec::new() }));
        self.log(Command::Tidy(Tidy { ran_ms: 1000, changes: 0, outside_time }));
        self.time_ms += 1000;
        self.machine.core.tip().unwrap().header.clone()
    }
}

#[test]
fn the_signed_block_lists_singles_as_they_ran_but_a_log_of_format_9_replays_as_it_was() {
    for (format, order) in [(9, [0, 1, 2, 3]), (10, [1, 2, 0, 3])] {
        let mut chain = Chain::found(format);
        let ids = [(0, 1), (1, 0), (0, 0), (2, 0)]
            .map(|(user, nonce)| chain.save(&raw(user, nonce, address(5).into(), &[])));
        assert_eq!(chain.slot().own, root(order.map(|place| ids[place])), "format {format}");
    }
}

#[test]
fn a_restored_engine_lets_no_retired_issuer_mint_before_its_first_command() {
    let mut chain = Chain::found(10);
    let [issuer, heir] = [SELLER, 0].map(|user| sb_eth::from_eth(address(user)));
    let selector = &alloy_primitives::keccak256("mint(address,uint256)")[..4];
    let data = [selector, &address(SELLER).into_word()[..], &[0; 31], &[5]].concat();
    let mint = bundle(vec![Step::call(LEDGER, issuer, sb_eth::from_eth(sb_contracts::MONEY), data)]);
    let may_mint = |chain: &Chain| chain.machine.core.engine().judge(&[&mint]) == [PartVerdict::Yes];
    chain.slot();
    assert!(may_mint(&chain));
    chain.save(&bundle(vec![Step { to: heir, ..Step::new(LEDGER, action::NAME_ISSUER, issuer) }]));
    chain.slot();
    chain.save(&bundle(vec![Step::new(LEDGER, action::BECOME_ISSUER, heir)]));
    chain.slot();
    assert!(!may_mint(&chain));

    chain.restart();

    assert!(!may_mint(&chain));
}

#[test]
fn a_head_names_its_format_from_format_11_and_is_read_back_whole_in_each() {
    for (format, version) in [(9, None), (10, None), (11, Some(11))] {
        let mut chain = Chain::found(format);
        chain.save(&pay(0, 1, 5));
        chain.lead_s_after(3);
        // Block time is now stale, which only some heads say.
        chain.time_ms += 3_600_000;
        chain.slot();
        let head = chain.restart();
        assert_eq!(sb_protocol::wire::split_version(&head).unwrap().0, version);
        assert_eq!(sb_group::Reached::by(&head, []).time_ms, chain.machine.time_ms);
        assert!(chain.restart() == head, "format {format}");
    }
}

#[test]
fn a_restore_ends_every_filter_and_an_override_that_lists_its_losses_ends_none() {
    let (filter, wanted) = (B256::ZERO, CursorMove { from: U256::ZERO, to: U256::ONE, token: 1 });
    for (is_complete, expected) in [(true, [wanted.to, U256::ZERO]), (false, [CursorMove::REPLACED; 2])] {
        let mut chain = Chain::found(12);
        let ask = |chain: &Chain, query: Query| {
            chain.machine.core.engine().query(&chain.store, &query.encode(), 0).reply
        };
        let Reply::AfterNote(note) = ask(&chain, Query::MoveCursor { filter, wanted }) else {
            panic!("a move is logged")
        };
        chain.log(Command::Own(LedgerCommand::Note(note)));

        chain.log(Command::Lost { singles: Vec::new(), is_complete, has_forked: false });
        chain.restart();
        // The second may have been installed in what was given up.
        for (filter, expected) in [filter, B256::repeat_byte(1)].into_iter().zip(expected) {
            let Reply::Unchecked(cursor) = ask(&chain, Query::RaiseCursor { filter, at_least: U256::ZERO })
            else {
                panic!("a cursor is read at once")
            };
            assert_eq!(cursor, sb_protocol::wire::encode(&Answer::Word(expected)));
        }
    }
}

#[test]
#[should_panic(expected = "revision 1 of the network file cannot be read")]
fn a_logged_network_file_that_cannot_be_read_stops_the_node() {
    let mut chain = Chain::found(10);
    let unreadable = Configuration { file: "{".into(), ..chain.network.clone().into() };
    chain.log(Command::Configure(unreadable.into()));
}

const YEAR_S: i64 = 365 * 86_400;

#[test]
fn clocks_that_were_a_year_ahead_leave_block_time_right_but_a_log_of_format_9_replays_as_it_was() {
    for (format, leads_s) in [(9, [0, YEAR_S]), (10, [-YEAR_S, 0])] {
        let mut chain = Chain::found(format);
        assert_eq!(chain.lead_s_after(3), 0);
        chain.time_ms += 1000 * YEAR_S as u64;
        let meanwhile = chain.lead_s_after(26);
        chain.time_ms -= 1000 * YEAR_S as u64;
        assert_eq!([meanwhile, chain.lead_s_after(1)], leads_s, "format {format}");
    }
}

#[test]
fn block_time_makes_up_an_hours_outage_at_once_if_it_is_witnessed_and_else_within_a_minute() {
    for is_witnessed in [true, false] {
        let mut chain = Chain::found(10);
        chain.lead_s_after(3);
        chain.time_ms += 3_600_000;
        let told = is_witnessed.then_some(chain.time_ms);
        chain.outside_time =
            OutsideTime { gateways_from_ms: told, groups_from_ms: told, ..OutsideTime::default() };
        assert_eq!(chain.lead_s_after(1), if is_witnessed { 0 } else { -3600 });
        assert_eq!(chain.lead_s_after(61), 0);
    }
}

#[test]
fn block_time_is_soon_right_after_clocks_that_were_a_year_behind() {
    let mut chain = Chain::found(10);
    chain.lead_s_after(3);
    chain.time_ms -= 1000 * YEAR_S as u64;
    chain.lead_s_after(26);
    chain.time_ms += 1000 * YEAR_S as u64;
    assert_eq!(chain.lead_s_after(3), 0);
}

#[test]
fn block_time_that_stands_still_raises_an_alarm_until_the_clocks_catch_up() {
    let mut chain = Chain::found(10);
    chain.lead_s_after(3);
    assert_eq!(chain.machine.core.block_time_trouble(), None);
    chain.time_ms += 120_000;
    chain.lead_s_after(10);
    chain.time_ms -= 120_000;
    chain.lead_s_after(1);
    assert!(chain.machine.core.block_time_trouble().is_some_and(|it| it.contains("stands still")));
    assert_eq!((chain.lead_s_after(120), chain.machine.core.block_time_trouble()), (0, None));
}

/// Known issue 79.
#[test]
#[should_panic(expected = "block time stays ahead of the mended clocks")]
fn clocks_that_were_an_hour_ahead_for_two_minutes_leave_block_time_right() {
    let mut chain = Chain::found(10);
    assert_eq!(chain.lead_s_after(3), 0);
    chain.time_ms += 3_600_000;
    chain.lead_s_after(120);
    chain.time_ms -= 3_600_000;
    assert_eq!(chain.lead_s_after(60), 0, "block time stays ahead of the mended clocks");
}

#[test]
fn block_time_does_not_follow_a_step_for_as_long_as_its_witnesses_deny_it() {
    for is_taken_back in [true, false] {
        let mut chain = Chain::found(10);
        chain.lead_s_after(3);
        chain.time_ms += 3_600_000;
        for _ in 0..120 {
            let told = Some(chain.time_ms - 3_600_000);
            (chain.outside_time.gateways_until_ms, chain.outside_time.groups_until_ms) = (told, told);
            assert_eq!(chain.lead_s_after(1), -3600);
        }
        // As after a restart, before they are heard again.
        chain.outside_time = OutsideTime::default();
        assert_eq!(chain.lead_s_after(5), -3600);
        chain.time_ms -= if is_taken_back { 3_600_000 } else { 0 };
        assert_eq!(chain.lead_s_after(60), 0);
    }
}
