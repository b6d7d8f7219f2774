//! Searches of blocks that have moved to a history store.

use std::{
    cell::Cell,
    io,
    ops::Range,
    sync::{Arc, Mutex},
    thread,
};

use sb_eth::{Answer, At, LogFilter, Query, Unanswerable};
use sb_host::{HistoryObject, HistoryStore};
use sb_protocol::{Hasher, wire};
use sb_store::{Moved, Needed, reaching};

use crate::{ledger::*, shop::*};

const BLOCKS: u64 = 250;

thread_local! {
    static TRIPS: Cell<u64> = const { Cell::new(0) };
}

/// A store that gives each of a job's threads the time for so many round trips.
#[derive(Clone, Default)]
struct FarStore {
    objects: Arc<Mutex<Vec<Stored>>>,
    most_trips: u64,
}

type Stored = (HistoryObject, Vec<u8>);

impl HistoryStore for FarStore {
    fn put(&self, contents: &[u8]) -> io::Result<HistoryObject> {
        let object = HistoryObject {
            hash: Hasher::new("history").bytes(contents).finish(),
            bytes: contents.len() as u64,
        };
        self.objects.lock().unwrap().push((object, contents.into()));
        Ok(object)
    }

    fn read(&self, object: HistoryObject, offsets: Range<u64>) -> io::Result<Vec<u8>> {
        if TRIPS.replace(TRIPS.get() + 1) >= self.most_trips {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        thread::sleep(std::time::Duration::from_millis(5));
        let objects = self.objects.lock().unwrap();
        Ok(objects.iter().find(|it| it.0 == object).unwrap().1[offsets.start as usize..offsets.end as usize]
            .into())
    }

    fn together(&self, threads: usize, worker: &(dyn Fn() + Sync)) {
        thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(worker)));
    }
}

/// The answers to a search of logs and to one of heads, each before and after the blocks have moved.
fn searches(most_trips: u64) -> Vec<[Result<Answer, No>; 2]> {
    let (mut ledger, history) = (Ledger::found(), FarStore { most_trips, ..FarStore::default() });
    (0..BLOCKS).for_each(|_| ledger.cut(&[&pay(0, 1, 1)]));
    let queries = [
        Query::Logs(LogFilter { from: At::Number(0), ..LogFilter::default() }),
        Query::BlockHeads { newest: At::Latest, count: BLOCKS },
    ];
    let before = queries.clone().map(|query| ledger.ask(query));
    assert!(matches!(&before[0], Ok(Answer::Logs(logs)) if logs.len() as u64 == BLOCKS));
    let store = &mut ledger.restarted.store;
    while let Some(span) = store.next_to_move(0, &Needed::default()) {
        let object = history.put(&store.span_reader(span)(0..u64::MAX).unwrap()).unwrap();
        store.note_moved(Moved { span, hash: object.hash }, 0);
    }
    let ask =
        |query| reaching(Arc::new(history.clone()), || ledger.restarted.ask_bytes(&wire::encode(&query)));
    before.into_iter().zip(queries).map(|(before, query)| [before, ask(query)]).collect()
}

#[test]
fn a_search_takes_fewer_round_trips_in_a_row_than_it_has_blocks() {
    assert!(searches(BLOCKS).iter().all(|[before, after]| before == after));
}

#[test]
fn a_search_that_the_store_is_too_slow_for_is_told_to_ask_for_less() {
    assert!(searches(1).iter().all(|[_, after]| *after == Err(No::Because(Unanswerable::TooLarge))));
}

#[test]
#[should_panic(expected = "it was answered before the move")]
fn a_search_gets_the_same_answer_however_slow_the_store_is() {
    assert!(searches(1).iter().all(|[before, after]| before == after), "it was answered before the move");
}
