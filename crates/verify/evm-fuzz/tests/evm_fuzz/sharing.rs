//! Which real contracts sell many in one slot. `docs/guides/evm.md` has this table.

use alloy_primitives::keccak256;
use sb_eth::{BlockTime, Settings};
use sb_evm::{Config, Decided, Evm, Verdict};
use sb_evm_fuzz::{
    samples::{self, STOCK, Sample, mint_data},
    steps::{CHAIN_ID, LEDGER, call, part, stranger},
};

/// How many of a crowd of buyers are held together once `sold` are sold. All but a tenth then land, in another order.
fn held_together(sample: &Sample, sold: u64) -> u64 {
    let (mut world, block) = (sample.opening(sold).to_world(), BlockTime { number: 1, timestamp: 1 });
    let buy = |number| {
        let buyer = stranger(STOCK + number);
        world.set_balance(buyer, u64::MAX.try_into().unwrap());
        part(number, [call(buyer, Sample::address(), mint_data(buyer))])
    };
    let parts: Vec<_> = (0..STOCK + 20).map(buy).collect();
    let mut evm = Evm::new(Config {
        ledger: LEDGER,
        chain_id: CHAIN_ID,
        settings: Settings::default(),
        format: sb_protocol::format::Format::FIRST,
        new_signatures_from: None,
        low_nonces_from: None,
        is_time_stale: false,
    });
    let verdicts = evm.hold(&world, block, &Vec::from_iter(&parts));

    let mut held: Vec<_> =
        parts.iter().zip(verdicts).filter(|(_, verdict)| *verdict == Verdict::Yes).collect();
    held.sort_by_key(|(bundle, _)| keccak256(bundle.id.0));
    let decided: Vec<_> = (1..)
        .zip(held)
        .map(|(count, (bundle, _))| Decided { bundle, is_committed: count % 10 != 0 })
        .collect();
    let settled = evm.settle(&world, &decided);
    assert_eq!(settled.landed.len(), decided.len() - decided.len() / 10);
    decided.len() as u64
}

/// Under each setting of the compiler, and from an empty counter as from one that has begun.
fn assert_held_together(name: &str, expected: impl Fn(u64) -> u64) {
    let builds: Vec<_> = samples::ALL.iter().filter(|sample| sample.name == name).collect();
    assert_eq!(builds.len(), 3);
    for sample in builds {
        for sold in [0, 4] {
            assert_eq!(held_together(sample, sold), expected(sold), "{name}, {}, after {sold}", sample.build);
        }
    }
}

#[test]
fn most_tokens_sell_their_whole_stock_in_one_slot() {
    let open_zeppelin_721 =
        ["Plain721", "Enumerable721", "Uri721", "Pausable721", "Transient721", "Proxied721"];
    for name in open_zeppelin_721.into_iter().chain(["Batch721A", "Supply1155", "Capped20"]) {
        assert_held_together(name, |sold| STOCK - sold);
    }
}

#[test]
fn some_sell_only_one_a_slot() {
    for name in ["Votes721", "NamedById721", "Packed721", "Solady721"] {
        assert_held_together(name, |_| 1);
    }
}
