//! The check can fail: each deliberate bug in the state machines breaks a promise.
//!
//! A bug is planted for a whole process, so each test runs itself again in a child.

use std::{env, process::Command, thread};

use sb_model::{Promise, Scenario, check};
use sb_protocol::sabotage::BUG_VARIABLE;

/// The bug is the one that the calling test is named after.
fn breaks(scenario: Scenario, promise: Promise) {
    if env::var_os(BUG_VARIABLE).is_some() {
        let violation = check(scenario).expect_err("the bug goes unnoticed");
        println!("{violation}");
        return assert_eq!(violation.promise, promise);
    }
    let test = thread::current().name().unwrap().to_owned();
    let mut child = Command::new(env::current_exe().unwrap());
    child.args(["--exact", &test, "--nocapture"]).env(BUG_VARIABLE, test.replace('_', "-"));
    let output = child.output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    println!("{said}");
    assert!(output.status.success() && said.contains("1 passed"));
}

#[test]
fn singles_ignore_holds() {
    breaks(Scenario::rivals(), Promise::NoReverts);
}

#[test]
fn spend_open_credit() {
    breaks(Scenario::refund(), Promise::NoReaderSeesHalf);
}

#[test]
fn commit_on_any_vote() {
    breaks(Scenario::instalments(), Promise::NeverHalf);
}

#[test]
fn ledger_times_out_link() {
    breaks(Scenario::instalments(), Promise::NeverHalf);
}

#[test]
fn link_open_bundle() {
    breaks(Scenario::instalments(), Promise::Once);
}

#[test]
fn expire_open_bundle() {
    breaks(Scenario::instalments(), Promise::StatusAgrees);
}

#[test]
fn inclusion_only() {
    breaks(Scenario::rivals(), Promise::NeverHalf);
}

#[test]
fn commit_without_credit() {
    breaks(Scenario::chained_refund(), Promise::NoReverts);
}

#[test]
fn hold_any_batch() {
    breaks(Scenario::instalments().with_batches_in(1), Promise::Settles);
}

#[test]
fn commit_beyond_vote() {
    breaks(Scenario::instalments().with_batches_in(1), Promise::NeverHalf);
}

#[test]
fn grow_after_vote() {
    breaks(Scenario::instalments().with_batches_in(1), Promise::Settles);
}

#[test]
fn lend_twice() {
    breaks(Scenario::two_refunds().with_batches_in(1).in_one_slot(), Promise::NoReverts);
}

#[test]
fn forget_held_batches() {
    breaks(Scenario::instalments().with_batches_in(1), Promise::RestartsAlike);
}

#[test]
fn pending_after_told() {
    breaks(Scenario::instalments().with_batches_in(1), Promise::StatusAgrees);
}

#[test]
fn name_lender_as_offered() {
    breaks(Scenario::chain_after_reordering(), Promise::Settles);
}

#[test]
fn lend_across_groups() {
    breaks(Scenario::chain_beside_a_rivals_sale(), Promise::NoReverts);
}
