use crate::{Delay, FairQueue, Space, Window, WindowSize, forecast_ms};

fn fill(space: &mut Space<u8>, party: u8, flow: u64) -> usize {
    let before = space.held();
    while space.has_room(party, flow, 1) {
        space.take(party, flow, 1);
    }
    space.held() - before
}

#[test]
fn a_flow_gets_a_third_of_a_space_and_its_party_half() {
    let mut space = Space::new(30_000, 0);
    assert_eq!(fill(&mut space, 1, 0), 10_000);
    (1..50).for_each(|flow| _ = fill(&mut space, 1, flow));
    assert!((14_990..=15_000).contains(&space.held()));
    assert_eq!(fill(&mut space, 2, 50), 5_000);
    space.give_back(50, 5_000);
    assert_eq!(space.holding(2, 50).counted(), 0);
}

#[test]
fn a_newcomer_finds_room_in_a_space_that_many_have_filled() {
    let mut space = Space::new(51_200, 8);
    (0..100).for_each(|party| _ = fill(&mut space, party, party.into()));
    assert_eq!([fill(&mut space, 200, 200), fill(&mut space, 0, 201)], [100, 8]);
}

#[test]
fn a_forecast_counts_once_the_queue_has_stood_and_its_deadline_shrinks_in_an_overload() {
    let mut delay = Delay::default();
    let is_refused = |delay: &Delay, weight| delay.is_too_long(forecast_ms(weight, 1000, 1000), 400);
    delay.advance(0, true);
    assert!(!is_refused(&delay, 9000));
    delay.advance(400, true);
    assert_eq!([400, 401].map(|weight| is_refused(&delay, weight)), [false, true]);

    (0..100).for_each(|number| delay.count(number >= 12));
    delay.advance(401, true);
    assert!(!is_refused(&delay, 400), "a few refusals are no overload");
    delay.count(false);
    delay.advance(402, true);
    assert_eq!([100, 101].map(|weight| is_refused(&delay, weight)), [false, true]);
    [1000, 2000, 4000].into_iter().for_each(|now_ms| delay.advance(now_ms, true));
    assert!(!is_refused(&delay, 400));
}

/// Each call is answered after 500 ms, however much it holds.
#[test]
fn a_window_opens_up_to_a_far_leader() {
    let (mut window, size) = (Window::default(), WindowSize { queue_ms: 100, least: 100 });
    for now_ms in (0..5000).step_by(100) {
        window.advance(now_ms);
        if now_ms % 500 == 0 {
            let weight = window.unanswered();
            window.remove(weight, weight);
            window.time(500, now_ms == 0);
        }
        while window.has_room(size) {
            window.add(100);
        }
    }
    assert!(window.unanswered() > 10_000, "{window:?}");
}

#[test]
fn a_fair_queue_serves_a_light_flow_first_and_drops_the_end_of_the_longest() {
    let mut queue = FairQueue::default();
    (0..5).for_each(|item| _ = queue.push('a', 0, 2, item));
    queue.push('b', 1, 3, 100);
    assert_eq!(queue.cost(), 13);
    assert_eq!(queue.pop_furthest(), Some(4));
    assert!(std::iter::from_fn(|| queue.pop()).eq([0, 100, 1, 2, 3]));
    assert_eq!(queue.cost(), 0);
}
