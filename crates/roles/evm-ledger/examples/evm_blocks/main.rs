//! Measures an EVM ledger's engine: founding it, its blocks of ERC-20 transfers, a checkpoint and a restart.
//!
//! ```sh
//! cargo run --release -p sb-evm-ledger --example evm_blocks -- ACCOUNTS TRANSFERS_PER_BLOCK BLOCKS PERCENT_REHEARSED
//! ```
//!
//! Each account has ether and a balance of the token. It runs only on Linux, since it reads `/proc`.

#![allow(clippy::print_stdout, reason = "it only prints")]

#[path = "../../../../infra/store/examples/state_bench/files.rs"]
mod files;
mod load;

use std::{
    fs::{self, File},
    sync::Arc,
    time::Instant,
};

use sb_eth::{Answer, At, Detail, LogFilter, Query, Transactions};
use sb_evm_ledger::Setup;
use sb_ledger::engine::{Cut, Engine, Landing, Reply, Single, Workers};
use sb_protocol::{Genesis, wire};
use sb_store::{Store, StoreConfig};

use self::load::{LEDGER, Load, NETWORK};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let mut arguments = std::env::args().skip(1).map(|it| it.parse::<usize>().expect("a number"));
    let [accounts, transfers, blocks, percent_rehearsed] =
        [1_000_000, 20_000, 20, 100].map(|usual| arguments.next().unwrap_or(usual));
    let folder = tempfile::tempdir().unwrap();
    let (path, mut load) = (folder.path().join("genesis.json"), Load::new(accounts));
    let file_bytes = load.write_genesis(File::create(&path).unwrap()).metadata().unwrap().len();
    println!(
        "{accounts} accounts in {} MB of JSON; the load takes {} MB",
        file_bytes >> 20,
        memory_mb("VmRSS")
    );

    let genesis = Box::new(move |_: &Genesis| Ok(Box::new(File::open(&path)?) as _));
    let workers = Workers::new(rayon::spawn);
    let kind = sb_evm_ledger::kind(Setup { network: NETWORK, slot_ms: 1000, genesis, workers });
    let disk = Arc::new(files::Files(folder.path().into()));
    let mut store = Store::create(disk.clone(), StoreConfig::STANDARD).unwrap();
    let mut engine = measured("founding", || kind.found(LEDGER, &mut store, &Genesis::default()).unwrap());

    let mut costs = Vec::from_iter((1..=blocks as u64).map(|height| {
        let singles = load.transfers(transfers);
        run_block(
            &mut *engine,
            &mut store,
            height,
            &Vec::from_iter(singles.iter().map(due)),
            transfers * percent_rehearsed / 100,
        )
    }));
    let names = [
        "rehearsing, CPU ms",
        "cut, CPU ms",
        "tidying, CPU ms",
        "hashing, CPU ms",
        "cut to receipts, ms",
        "written, MB",
    ];
    for (place, name) in names.into_iter().enumerate() {
        costs.sort_by(|one, other| one[place].total_cmp(&other[place]));
        println!("{name:>20}: median {:.1}, most {:.1}", costs[blocks / 2][place], costs[blocks - 1][place]);
    }
    read_blocks(&*engine, &store);

    let head = measured("copying the head", || engine.head())();
    println!("the head has {} KB", head.len() >> 10);
    let written = store.checkpoint("", head).run().unwrap();
    let manifest = written.manifest().unwrap();
    drop(engine);
    let mut store = Store::open(disk, StoreConfig::STANDARD, manifest).unwrap();
    measured("restarting", || kind.restore(LEDGER, &mut store, &manifest.head).unwrap());
}

fn due(bundle: &sb_protocol::CheckedBundle) -> Single<'_> {
    Single { bundle, may_wait: false }
}

fn run_block(
    engine: &mut dyn Engine,
    store: &mut Store,
    height: u64,
    singles: &[Single],
    rehearsed: usize,
) -> [f64; 6] {
    let (mut left, began_ms) = (&singles[..rehearsed], thread_cpu_ms());
    while !left.is_empty() {
        left = &left[engine.rehearse(&mut left.iter().map(|single| single.bundle))..];
    }
    let cut = Cut {
        height,
        start_ms: 1000 * height,
        max_leap_ms: u64::MAX,
        max_landed: usize::MAX,
        may_defer: false,
        is_of_format_8: false,
    };
    let (all_before, own_before) = (process_cpu_ms(), thread_cpu_ms());
    assert!(engine.cut(store, singles, cut).iter().all(|it| matches!(it, Landing::Landed { .. })));
    let (cut_at, own_after) = (Instant::now(), thread_cpu_ms());
    ask(engine, store, &Query::BlockHeads { newest: At::Latest, count: 1 });
    let wait_ms = cut_at.elapsed().as_secs_f64() * 1e3;
    let hashing_ms = process_cpu_ms() - all_before - (own_after - own_before);
    let tidying = Instant::now();
    engine.tidy(store, 0);
    let (tidy_ms, written_mb) = (tidying.elapsed().as_secs_f64() * 1e3, store.unwritten_bytes() as f64 / 1e6);
    if let Some(job) = store.take_writes() {
        store.finish(&job.run().unwrap());
    }
    [own_before - began_ms, own_after - own_before, tidy_ms, hashing_ms, wait_ms, written_mb]
}

fn read_blocks(engine: &dyn Engine, store: &Store) {
    let (at, ask) = (At::Number(1), |query| ask(engine, store, &query));
    let Answer::Block(block) = ask(Query::Block { at, detail: Detail::Hashes }) else { panic!("it is kept") };
    let Transactions::Hashes(hashes) = block.transactions else { panic!("hashes were asked for") };
    measured("each receipt of a block", || {
        hashes.iter().for_each(|&hash| _ = ask(Query::Transaction { hash }))
    });
    measured("a whole block", || ask(Query::Block { at, detail: Detail::Full }));
    measured("a block's logs", || ask(Query::Logs(LogFilter { from: at, to: at, ..LogFilter::default() })));
}

fn ask(engine: &dyn Engine, store: &Store, query: &Query) -> Answer {
    let Reply::FromDisk(read) = engine.query(store, &wire::encode(query), u64::MAX).reply else {
        panic!("it reads a block")
    };
    let answer = wire::decode(&read().unwrap()).unwrap();
    assert!(!matches!(answer, Answer::Unanswerable(_)), "{answer:?}");
    answer
}

fn measured<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, cpu_before) = (Instant::now(), process_cpu_ms());
    let result = work();
    let (time, cpu_ms) = (began.elapsed(), process_cpu_ms() - cpu_before);
    println!(
        "{what}: {time:.1?}, {cpu_ms:.0} ms of CPU; {} MB, at most {} MB",
        memory_mb("VmRSS"),
        memory_mb("VmHWM")
    );
    result
}

fn cpu_ms(task: &std::path::Path) -> f64 {
    let text = fs::read_to_string(task.join("schedstat")).unwrap();
    text.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e6
}

fn thread_cpu_ms() -> f64 {
    // The count is brought up to date only when the thread is scheduled.
    std::thread::yield_now();
    cpu_ms("/proc/thread-self".as_ref())
}

fn process_cpu_ms() -> f64 {
    fs::read_dir("/proc/self/task").unwrap().map(|task| cpu_ms(&task.unwrap().path())).sum()
}

fn memory_mb(field: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}
