use sb_protocol::{Failure, Reason, Refusal};

use super::*;

const OVERLOADED: Answer = Answer::Refused(Refusal::Overloaded { retry_after_ms: 100 });

fn attempted(times: u32) -> Flight {
    let (fate, ledgers) = (Fate::Lost, [0].into_iter().collect());
    let sample = Sample { due_us: 1_000, ack_us: None, wait_us: 0, stream: 0, fate, ledgers };
    let mut flight = Flight::new(Bytes::new(), false, sample);
    (0..times).for_each(|_| flight.attempted());
    flight
}

#[test]
fn a_wait_runs_from_the_due_time_across_attempts() {
    let mut flight = attempted(1);
    assert_eq!(flight.answered(0, &Answer::Unknown, 2_000), Next::TryAgain);
    flight.attempted();
    assert_eq!(flight.answered(1, &Answer::Acknowledged, 5_000), Next::Wait);
    assert_eq!(flight.fate_so_far(), Fate::Lost);
    let failed = Fate::Failed(Reason::Expired);
    assert_eq!(flight.reported(Status::Failed(Failure::whole(Reason::Expired))), Next::End(failed));
    let sample = flight.end(failed, 9_000);
    assert_eq!((sample.ack_us, sample.wait_us), (Some(4_000), 8_000));
}

#[test]
fn a_refusal_of_the_only_attempt_is_the_end() {
    assert_eq!(attempted(1).answered(0, &OVERLOADED, 2_000), Next::End(Fate::Refused));
}

#[test]
fn a_refusal_counts_only_once_no_other_attempt_can_have_been_saved() {
    let mut flight = attempted(2);
    assert_eq!(flight.answered(1, &OVERLOADED, 2_000), Next::TryAgain);
    assert_eq!(flight.reported(Status::Unknown), Next::TryAgain);
    flight.answered(0, &Answer::Unknown, 3_000);
    assert_eq!(flight.reported(Status::Applied { at: 7 }), Next::End(Fate::Applied));
    assert_eq!(flight.reported(Status::Unknown), Next::TryAgain);
    assert_eq!(flight.reported(Status::Never), Next::End(Fate::Refused));
}

#[test]
fn an_acknowledged_transaction_that_is_later_unknown_stays_lost() {
    let mut flight = attempted(2);
    flight.answered(0, &Answer::Acknowledged, 2_000);
    assert_eq!(flight.answered(1, &OVERLOADED, 3_000), Next::Wait);
    assert_eq!(flight.reported(Status::Unknown), Next::TryAgain);
    assert_eq!(flight.fate_so_far(), Fate::Lost);
}

#[test]
fn an_attempt_that_a_gateway_gave_up_on_may_be_saved_after_its_id_has_read_as_unknown() {
    let mut flight = attempted(1);
    flight.answered(0, &Answer::Unknown, 2_000);
    flight.attempted();
    flight.answered(1, &OVERLOADED, 3_000);
    // The first attempt still waits in the leader's queue of checks, which a read passes.
    assert_ne!(flight.reported(Status::Unknown), Next::End(Fate::Refused));
}

#[test]
fn an_attempt_that_reached_no_leader_leaves_no_doubt() {
    let mut flight = attempted(1);
    assert_eq!(flight.found_unavailable(0, 2_000), Next::TryAgain);
    flight.attempted();
    assert_eq!(flight.answered(1, &OVERLOADED, 3_000), Next::End(Fate::Refused));
}
