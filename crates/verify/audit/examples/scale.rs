//! Times the check on a made-up history: `scale DIRECTORY TRANSACTIONS`.
//!
//! Twelve ledgers, three million users, 250,000 transactions a slot, a fifth of them bundles, and 30%
//! of the payments on one ledger. Nothing is signed: the check trusts a block's copy of what was sent.

#![allow(clippy::print_stdout, reason = "a benchmark may panic")]

use std::{collections::BTreeMap, env, io, path::Path, sync::Arc, time::Instant};

use sb_audit::{Allowances, Answer, Call, Options, Record, SavedChains, Seen, Sent, Setting, check};
use sb_protocol::{
    Address, Block, BuilderInfo, Bundle, CheckedBundle, Genesis, GroupKey, Hash, Hasher, Header, LedgerInfo,
    LinkedSection, Name, Network, Salt, SealedLink, Signature, SignedHeader, Status, Step, action::kind,
    root,
};

const PER_SLOT: u64 = 250_000;
const USERS: u64 = 3_000_000;
const MERCHANTS: u64 = 10_000;
const BUILDER: Name = Name::new("builder-0");

fn main() -> io::Result<()> {
    let arguments: Vec<_> = env::args().collect();
    let [_, directory, count] = &arguments[..] else { panic!("usage: scale DIRECTORY TRANSACTIONS") };
    let (directory, count) = (Path::new(directory), count.parse().expect("a number of transactions"));
    if !directory.exists() {
        make_up(directory, count)?;
    }
    let start = Instant::now();
    let chains = SavedChains::in_directory(directory);
    let verdict = check(&Setting::load(directory)?, &Record::load(directory)?, &chains, &Options::default())?;
    println!("{verdict}, in {:.1?}", start.elapsed());
    Ok(())
}

fn make_up(directory: &Path, count: u64) -> io::Result<()> {
    let (setting, mut record) = (setting(), Record::default());
    let mut chains = BTreeMap::<Name, Vec<Block>>::new();
    for slot in 1..=count / PER_SLOT {
        let parts: Vec<_> = (0..PER_SLOT).map(|number| transaction(&setting, slot, number)).collect();
        for part in &parts {
            let (id, sent_ms) = (part.id, slot * 1000 - 500);
            record.sent(&Sent { id, sent_ms, flaw: None, signed: part.to_signed() });
            for seen in
                [Seen::Attempt(id, Answer::Acknowledged), Seen::Status(id, Status::Applied { at: slot })]
            {
                record.call(&Call { gateway: 0, asked_ms: sent_ms, answered_ms: sent_ms + 600, seen });
            }
        }
        record.save(directory)?;
        for ledger in &setting.network.ledgers {
            extend(chains.entry(ledger.name).or_default(), setting.network.name, ledger.name, &parts);
        }
    }
    for (ledger, blocks) in chains {
        SavedChains::in_directory(directory).save(ledger, blocks.into_iter().map(Ok))?;
    }
    setting.save(directory)
}

fn key() -> GroupKey {
    GroupKey::from_secret([1; 32])
}

fn setting() -> Setting {
    let ledger = |number: u64| {
        let kind = if number < 8 { kind::PAYMENTS } else { kind::TICKETING };
        LedgerInfo {
            name: Name::new(&format!("{kind}-{number}")),
            kind,
            key: key().public(),
            members: vec![],
        }
    };
    let network = Network {
        name: Name::new("scale"),
        revision: 1,
        slot_ms: 1000,
        delay_ms: 0,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: (0..12).map(ledger).collect(),
        builders: vec![BuilderInfo { name: BUILDER, key: key().public(), members: vec![], from_expiry_s: 0 }],
        gateways: vec![],
        key_changes: Default::default(),
        departures: Default::default(),
    };
    let address = |number| Address(*Hasher::new("scale").number(number).finish().0.first_chunk().unwrap());
    let genesis = Genesis {
        users: (0..USERS).map(address).collect(),
        merchants: (USERS..USERS + MERCHANTS).map(address).collect(),
        balance: 1_000_000,
        ..Genesis::default()
    };
    Setting { network: network.into(), genesis: genesis.into(), allowances: Allowances::default() }
}

fn transaction(Setting { network, genesis, .. }: &Setting, slot: u64, number: u64) -> Arc<CheckedBundle> {
    let salt = Salt((slot * PER_SLOT + number).to_be_bytes());
    let draw = |bound: u64| {
        let hash = Hasher::new("draw").bytes(&salt.0).number(bound).finish();
        (u64::from_be_bytes(*hash.0.first_chunk().unwrap()) % bound) as usize
    };
    let (user, merchant) = (genesis.users[draw(USERS)], draw(MERCHANTS));
    let payments = network.ledgers[draw(10).saturating_sub(2)].name;
    let mut steps =
        vec![Step::transfer(payments, user, genesis.merchants[merchant], Genesis::MERCHANT_PRICE)];
    if draw(5) == 0 {
        let ticketing = network.ledgers[8 + draw(4)].name;
        steps.push(Step::buy_ticket(ticketing, user, Genesis::merchant_asset(merchant), 1, 1));
    }
    let bundle = Bundle { network: network.name, steps, expires_at: slot as u32 + 60, salt };
    let signatures = [Signature::default()].into();
    Arc::new(CheckedBundle::new(Sent::id_of(&bundle, network), bundle, signatures))
}

fn extend(chain: &mut Vec<Block>, network: Name, ledger: Name, parts: &[Arc<CheckedBundle>]) {
    let here = parts.iter().filter(|part| part.bundle.part(ledger).next().is_some()).cloned();
    let (own, committed): (Vec<_>, _) = here.partition(|part| part.id.single_on().is_some());
    let height = chain.len() as u64 + 1;
    let section = LinkedSection { group: BUILDER, committed, void: vec![], settled_at_ms: height * 1000 };
    let header = Header {
        network,
        ledger,
        height,
        slot: height,
        sealed_at_ms: height * 1000,
        parent: chain.last().map(|parent| parent.seal.hash).unwrap_or_default(),
        own: root(own.iter().map(|single| single.id)),
        links: vec![SealedLink { group: BUILDER, number: height, accepted: root(section.accepted()) }],
        settled: Hash::default(),
        effects: Hash::default(),
    };
    let seal = SignedHeader { hash: header.hash(), signature: key().sign(&header.hash()), header };
    chain.push(Block { seal, own, linked: vec![section] });
}
