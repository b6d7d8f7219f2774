use super::*;

#[test]
fn the_quota_settles_where_links_are_in_time_and_is_gone_soon_after_the_overload() {
    // A fifth of a slot whatever the link, and a hundredth more for each 1,000 of weight.
    let percent_for = |weight: usize| 20 + weight as u64 / 1000;
    let (mut admission, mut percents) = (Admission::new(), Vec::new());
    for _ in 0..10 {
        let taken = admission.quota.min(120_000);
        percents.push(percent_for(taken));
        admission.decided(taken, percent_for(taken), taken);
    }
    assert!(percents[3..].iter().all(|percent| (70..=90).contains(percent)), "{percents:?}");
    (0..5).for_each(|_| admission.decided(2_000, percent_for(2_000), 400));
    assert_eq!(admission.quota, MAX_QUOTA);
}

#[test]
fn one_late_link_leaves_room_for_the_same_load() {
    let mut admission = Admission::new();
    admission.decided(80_000, 110, 88_000);
    assert!(admission.fullness_percent(80_000, 130_000) < 85);
}

#[test]
fn in_an_overload_no_more_is_taken_than_the_next_link_may_hold() {
    let mut admission = Admission::new();
    assert!(admission.fullness_percent(20_000, 20_000) < 85);
    admission.decided(40_000, 90, 40_000);
    assert_eq!(admission.fullness_percent(20_000, 20_000), 100);
}

#[test]
fn a_ledger_that_keeps_bundles_waiting_slot_after_slot_gets_no_more_until_it_stops() {
    let ([behind, other], mut admission) = (["behind", "other"].map(Name::new), Admission::new());
    let rooms = [10_000, 10_000, 10_000, 100].map(|left_over| {
        admission.begin_slot();
        admission.left_over(behind, Load::ordinary(left_over));
        assert!(admission.has_room(other, 2));
        admission.has_room(behind, 2)
    });
    assert_eq!(rooms, [true, true, false, true]);
}
