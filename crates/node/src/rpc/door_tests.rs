use super::*;

const SMALL: usize = 500;
const LARGE: usize = 100_000;

/// Whether a small call and a large one are let in.
fn admits(door: &Door, now: Instant) -> [bool; 2] {
    [SMALL, LARGE].map(|bytes| door.admit(bytes, now).is_ok())
}

#[test]
fn a_gateway_that_is_behind_refuses_large_calls_first_and_only_until_it_catches_up() {
    let (door, start) = (Door::default(), Instant::now());
    let at = |time_ms| start + Duration::from_millis(time_ms);
    [0, 200, 400].into_iter().for_each(|time_ms| door.enter(2_000, at(time_ms)));
    assert_eq!(
        [240, 400, 500].map(|ms| admits(&door, at(ms))),
        [[true, true], [true, false], [false, false]]
    );
    door.leave();
    assert_eq!(admits(&door, at(500)), [true, false]);
    door.leave();
    assert_eq!(admits(&door, at(500)), [true, true]);
}

#[test]
fn a_pause_under_a_light_load_refuses_nothing() {
    let (door, start) = (Door::default(), Instant::now());
    (0..100).for_each(|_| door.enter(10, start));
    assert_eq!(admits(&door, start + Duration::from_secs(5)), [true, true]);
}
