//! What a gateway tells its operator of slow and failed transactions.

use sb_protocol::{Failure, Name, Reason, SignedBundle, Status};

use crate::stage::*;

/// Sends `signed`, which its `home` saves after `saving_ms`.
fn save(stage: &mut Stage, signed: SignedBundle, home: Name, saving_ms: u64) {
    stage.send([signed], None);
    stage.pass_batch_gap();
    let asked = stage.asked(home);
    stage.pass(saving_ms);
    stage.judge(&asked, &Ok(PENDING));
}

fn slow(stage: &Stage) -> Vec<(String, u64)> {
    stage.status().slow.into_iter().filter(|&(_, count)| count > 0).collect()
}

#[test]
fn a_slow_transaction_is_put_down_to_a_silent_ledger_only_if_it_touches_that() {
    let mut stage = Stage::new();
    save(&mut stage, purchase(1), BUILDER, 0);
    save(&mut stage, payment(1), MONEY, 0);
    assert_eq!(stage.status().slow.get("ticketing-0"), Some(&0), "its first rise must show");
    stage.kill_leader(TICKETS);
    stage.pass(2_000);
    stage.elect(TICKETS);
    stage.pass(200);
    stage.notify(BUILDER, vec![(id_of(&purchase(1)), APPLIED)]);
    stage.notify(MONEY, vec![(id_of(&payment(1)), APPLIED)]);
    assert_eq!(slow(&stage), [("ticketing-0".into(), 1), ("turn".into(), 1)]);

    // That silence was over before this one came.
    save(&mut stage, purchase(2), BUILDER, 1_600);
    stage.notify(BUILDER, vec![(id_of(&purchase(2)), APPLIED)]);
    assert_eq!(slow(&stage), [("saving".into(), 1), ("ticketing-0".into(), 1), ("turn".into(), 1)]);
}

#[test]
fn a_prompt_failure_is_counted_by_its_reason_and_is_not_slow() {
    let mut stage = Stage::new();
    save(&mut stage, purchase(1), BUILDER, 0);
    stage.pass(1_100);
    stage.notify(BUILDER, vec![(id_of(&purchase(1)), Status::Failed(Failure::whole(Reason::SeatTaken)))]);
    let counts = Reason::ALL.iter().zip(stage.status().counts.failed_by);
    assert_eq!(Vec::from_iter(counts.filter(|&(_, count)| count > 0)), [(&Reason::SeatTaken, 1)]);
    assert_eq!(slow(&stage), []);
}

#[test]
fn a_wait_counts_from_the_first_send_that_found_its_home_silent() {
    for is_final_by_then in [false, true] {
        let mut stage = Stage::new();
        stage.kill_leader(BUILDER);
        for _ in 0..2 {
            let call = stage.send([purchase(1)], None);
            stage.pass(6_000);
            assert!(stage.answer(&call).is_some(), "the send has failed");
        }
        stage.elect(BUILDER);
        stage.pass(200);
        stage.all_asked(BUILDER);
        stage.send([purchase(1)], None);
        stage.pass_batch_gap();
        let asked = stage.asked(BUILDER);
        stage.judge(&asked, &Ok(if is_final_by_then { APPLIED } else { PENDING }));
        stage.notify(BUILDER, vec![(id_of(&purchase(1)), APPLIED)]);
        assert_eq!(slow(&stage), [(BUILDER.to_string(), 1)]);
    }
}
