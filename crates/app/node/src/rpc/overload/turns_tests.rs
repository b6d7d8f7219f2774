use std::pin::Pin;

use futures_util::FutureExt;

use super::*;

type Waiting<'a> = Pin<Box<dyn Future<Output = Result<Turn, ApiError>> + 'a>>;

fn origin(address: u8, connection: u64) -> Origin {
    Origin::new(connection, [10, 0, 0, address].into())
}

fn queue(turns: &Arc<Turns>, origin: Origin, cost: usize) -> Waiting<'_> {
    let mut waiting = Box::pin(turns.wait(origin, cost));
    assert!(waiting.as_mut().now_or_never().is_none(), "it did not have to wait");
    waiting
}

fn take(turns: &Arc<Turns>) -> Option<Turn> {
    turns.wait(origin(0, 0), 1).now_or_never().map(Result::unwrap)
}

#[test]
fn a_flood_leaves_the_next_turn_to_its_neighbour_and_to_another_address() {
    for other in [origin(1, 2), origin(2, 2)] {
        let turns = Turns::new(1, 1 << 20);
        let turn = take(&turns);
        let _flood: Vec<_> = (0..100).map(|_| queue(&turns, origin(1, 1), 2_000)).collect();
        let small = queue(&turns, other, 10);
        drop(turn);
        assert!(small.now_or_never().unwrap().is_ok());
    }
}

#[test]
fn a_full_queue_turns_away_the_one_who_has_most_in_it() {
    let turns = Turns::new(1, 100);
    let _turn = take(&turns);
    let mut flood: Vec<_> = (0..10).map(|_| queue(&turns, origin(1, 1), 10)).collect();
    let _other = queue(&turns, origin(2, 2), 10);
    assert!(flood.pop().unwrap().now_or_never().unwrap().is_err());
    assert!(flood.pop().unwrap().now_or_never().is_none());
}

#[test]
fn those_who_hang_up_take_no_turn_with_them() {
    let turns = Turns::new(1, 100);
    let turn = take(&turns);
    let [before, after] = [1, 2].map(|connection| queue(&turns, origin(1, connection), 1));
    drop(before);
    drop(turn);
    drop(after);
    let only = take(&turns);
    assert!(only.is_some() && take(&turns).is_none());
}

#[test]
fn blocks_that_are_in_doubt_or_of_a_down_ledger_leave_room_for_those_of_a_healthy_one() {
    let lanes = Lanes::default();
    let healthy = Lane { address: [10, 0, 0, 1].into(), group: Name::new("payments-0"), is_doubted: false };
    for stuck in [Lane { is_doubted: true, ..healthy }, Lane { group: Name::new("payments-1"), ..healthy }] {
        let held: Vec<_> = (0..100).map_while(|_| take(&lanes.get(stuck))).collect();
        assert_eq!(held.len(), READS_OF_LANE);
        assert!(take(&lanes.get(healthy)).is_some());
    }
}
