use std::collections::VecDeque;

use super::*;
use crate::rpc::json_rpc::{Entry, Parsed, Parser};

const TICK_MS: u64 = 5;
const ANSWER_MS: u64 = 300;

/// In each second a connection sends at the first rate, and the groups can take the second.
/// Returns how many transactions are read in each, and how many of those are taken.
fn play(are_processors_short: bool, seconds: &[(usize, usize)]) -> Vec<(usize, usize)> {
    let (mut door, mut open, mut room) = (Door::default(), VecDeque::new(), 0);
    let mut counts = vec![(0, 0); seconds.len()];
    for now_ms in (0..1000 * seconds.len() as u64).step_by(TICK_MS as usize) {
        let ((sent, capacity), (read, taken)) =
            (seconds[now_ms as usize / 1000], &mut counts[now_ms as usize / 1000]);
        let call = sent * TICK_MS as usize / 1000;
        // The groups' queues even out a tenth of a second.
        room = (room + capacity * TICK_MS as usize / 1000).min(capacity / 10);
        if !door.is_shut(now_ms, || are_processors_short) {
            door.note_read(call);
            let fits = call.min(room);
            (*read, *taken, room) = (*read + call, *taken + fits, room - fits);
            open.push_back((now_ms + ANSWER_MS, call, call - fits));
        }
        while let Some((_, call, refused)) = open.pop_front_if(|it| it.0 <= now_ms) {
            door.note_answer(now_ms, call, refused);
        }
    }
    counts
}

#[test]
fn little_more_of_a_flood_is_read_than_can_be_taken_and_all_is_read_again_once_it_ends() {
    let counts = play(true, &[[(30_000, 5_000); 5].as_slice(), &[(4_000, 5_000); 2]].concat());
    assert!(counts[2..5].iter().all(|&(read, taken)| read < 8_000 && taken >= 4_900), "{counts:?}");
    assert!(counts[5].0 >= 3_900 && counts[6] == (4_000, 4_000), "{counts:?}");
}

#[test]
fn room_that_comes_free_in_a_flood_is_found() {
    let counts = play(true, &[[(20_000, 5_000); 3].as_slice(), &[(20_000, 25_000); 5]].concat());
    assert_eq!(counts[7], (20_000, 20_000), "{counts:?}");
}

#[test]
fn all_is_read_with_processors_to_spare_and_so_is_a_sender_of_whom_few_are_refused() {
    assert!(play(false, &[(30_000, 5_000); 4]).iter().all(|it| it.0 == 30_000));
    assert!(play(true, &[(200, 0); 4]).iter().all(|it| it.0 == 200));
    assert_eq!(play(true, &[(1_000, 50_000), (40_000, 50_000)])[1], (40_000, 40_000));
}

#[test]
fn a_shut_door_refuses_sends_without_reading_them_and_no_other_call() {
    let code_of = |method: &str, params: &str| {
        let text = format!(r#"{{"jsonrpc":"2.0","id":7,"method":"{method}","params":{params}}}"#);
        let parser = Parser { batch_calls: 1, eth_ledger: None, refuses_sends: true };
        let Parsed::One(Entry { id, action }) = parser.parse(text.as_bytes(), None) else {
            panic!("a batch")
        };
        assert_eq!(id.unwrap().get(), "7");
        action.err().map(|it| it.code())
    };
    assert_eq!(code_of("sb_sendBundles", r#"{"bundles":[{"no":"bundle"}]}"#), Some(1013));
    assert_eq!(code_of("sb_ping", "{}"), None);
}
