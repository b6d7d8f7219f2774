//! Many small reads cost a leader few, and each is still answered from a state that is no older than its call.

use sb_client::{
    ApiError, Report,
    api::{GetBalance, GetStatus},
};
use sb_execution::{Key, Range, View, kinds::Money};
use sb_group::{Request, Response, Trouble};
use sb_protocol::{Address, AsOf};

use crate::stage::*;

const GATHER_MS: u64 = 4;

fn balance(stage: &mut Stage, number: u8) -> Ticket<GetBalance> {
    stage.call(GetBalance { ledger: MONEY, account: Address([number; 20]) })
}

fn value(stage: &mut Stage, call: &Ticket<GetBalance>) -> Option<Result<u64, ApiError>> {
    stage.answer(call).map(|answer| answer.map(|reading| reading.value))
}

/// The keys of the one look that the leader has been asked, and whether it is patient.
fn look(stage: &mut Stage) -> (Asked, Vec<Key>, bool) {
    let asked = stage.asked(MONEY);
    let Request::Look { keys, patient } = asked.request.clone() else { panic!("not a look") };
    (asked, keys, patient)
}

fn show(stage: &mut Stage, asked: &Asked, ranges: &[[u64; 2]]) {
    let views = ranges.iter().map(|&[low, high]| View::Counter(Range { low, high })).collect();
    let as_of = AsOf::new(4, true);
    stage.respond(asked, Response::Seen { as_of, views, checksums: Default::default() });
}

#[test]
fn a_crowd_reads_a_hot_key_once_and_nobody_joins_a_read_that_has_left() {
    let mut stage = Stage::new();
    let first = balance(&mut stage, 1);
    let (early, ..) = look(&mut stage);
    let crowd: Vec<_> = (0..20_000).map(|_| balance(&mut stage, 1)).collect();
    show(&mut stage, &early, &[[50, 50]]);
    assert_eq!((value(&mut stage, &first), value(&mut stage, &crowd[0])), (Some(Ok(50)), None));

    stage.pass(GATHER_MS);
    let (asked, keys, _) = look(&mut stage);
    assert_eq!(keys.len(), 1);
    show(&mut stage, &asked, &[[60, 60]]);
    assert!(crowd.iter().all(|call| value(&mut stage, call) == Some(Ok(60))));
}

#[test]
fn a_client_that_reads_one_thing_after_another_is_never_held() {
    let mut stage = Stage::new();
    for number in 0..10 {
        let call = balance(&mut stage, number);
        let (asked, ..) = look(&mut stage);
        show(&mut stage, &asked, &[[7, 7]]);
        assert_eq!(value(&mut stage, &call), Some(Ok(7)));
    }
}

#[test]
fn different_keys_share_a_message_and_only_the_one_in_doubt_waits() {
    let mut stage = Stage::new();
    balance(&mut stage, 0);
    look(&mut stage);
    let calls = [1, 2, 3].map(|number| balance(&mut stage, number));
    stage.pass(GATHER_MS);
    let (asked, keys, is_patient) = look(&mut stage);
    assert_eq!((&keys[..], is_patient), (&[1, 2, 3].map(|it| Money::balance(Address([it; 20])))[..], false));
    show(&mut stage, &asked, &[[10, 10], [20, 25], [30, 30]]);
    assert_eq!(calls.each_ref().map(|call| value(&mut stage, call)), [Some(Ok(10)), None, Some(Ok(30))]);

    let (asked, again, is_patient) = look(&mut stage);
    assert_eq!((&again[..], is_patient), (&keys[1..2], true));
    show(&mut stage, &asked, &[[25, 25]]);
    assert_eq!(value(&mut stage, &calls[1]), Some(Ok(25)));
}

#[test]
fn statuses_share_a_message_and_are_asked_alone_if_that_fails_or_does_not_fit() {
    let mut stage = Stage::new();
    balance(&mut stage, 0);
    look(&mut stage);
    let (ids, statuses) = ([1, 2].map(|salt| id_of(&payment(salt))), [PENDING, APPLIED]);
    let whole = Response::Statuses(statuses.map(Ok).into());
    for response in [whole, Response::Trouble(Trouble::Unavailable), Response::Statuses(vec![Ok(APPLIED)])] {
        let calls = ids.map(|id| stage.call(GetStatus { id }));
        stage.pass(GATHER_MS);
        let asked = stage.asked(MONEY);
        assert!(matches!(&asked.request, Request::Status { ids: all, watch: false } if *all == ids));
        stage.respond(&asked, response);
        for (asked, status) in stage.all_asked(MONEY).iter().zip(statuses) {
            stage.respond(asked, Response::Statuses(vec![Ok(status)]));
        }
        for place in 0..2 {
            assert_eq!(
                stage.answer(&calls[place]),
                Some(Ok(Report { id: ids[place], status: statuses[place] }))
            );
        }
    }
}

#[test]
fn a_leader_whose_answers_take_long_gets_fewer_messages_until_it_is_quick_again() {
    let mut stage = Stage::new();
    balance(&mut stage, 0);
    look(&mut stage);
    // How many messages two reads in each millisecond make in 64 ms, once answers have taken `answer_ms` for a while.
    let mut messages_after = |answer_ms| {
        let mut open = std::collections::VecDeque::new();
        let mut count = 0;
        for now_ms in 0..320 + answer_ms {
            (1..=2).filter(|_| now_ms < 320).for_each(|number| _ = balance(&mut stage, number));
            stage.pass(1);
            for asked in stage.all_asked(MONEY) {
                count += usize::from((256..320).contains(&now_ms));
                open.push_back((now_ms + answer_ms, asked));
            }
            while let Some((_, asked)) = open.pop_front_if(|(due_ms, _)| *due_ms <= now_ms) {
                show(&mut stage, &asked, &[[1, 1], [2, 2]]);
            }
        }
        count
    };
    assert_eq!([2, 18, 40, 2].map(&mut messages_after), [16, 8, 4, 16]);
}
