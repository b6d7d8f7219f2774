use super::*;

const SMALL: usize = 500;
const LARGE: usize = 100_000;

/// Whether a small call and a large one are let in.
fn admits(shedder: &Shedder, now: Instant) -> [bool; 2] {
    [SMALL, LARGE].map(|bytes| shedder.admit(bytes, now).is_ok())
}

#[test]
fn a_gateway_that_is_behind_refuses_large_calls_first_and_only_until_it_catches_up() {
    let (shedder, start) = (Shedder::default(), Instant::now());
    let at = |time_ms| start + Duration::from_millis(time_ms);
    [0, 200, 400].into_iter().for_each(|time_ms| shedder.enter(2_000, at(time_ms)));
    assert_eq!(
        [240, 400, 500].map(|ms| admits(&shedder, at(ms))),
        [[true, true], [true, false], [false, false]]
    );
    shedder.leave();
    assert_eq!(admits(&shedder, at(500)), [true, false]);
    shedder.leave();
    assert_eq!(admits(&shedder, at(500)), [true, true]);
}

#[test]
fn a_pause_under_a_light_load_refuses_nothing() {
    let (shedder, start) = (Shedder::default(), Instant::now());
    (0..100).for_each(|_| shedder.enter(10, start));
    assert_eq!(admits(&shedder, start + Duration::from_secs(5)), [true, true]);
}
