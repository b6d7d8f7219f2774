//! The check of rounds can fail: each deliberate bug in their design breaks a promise.

#![allow(clippy::print_stdout, reason = "a test may panic")]

use sb_model::{
    Promise,
    rounds::{Flaw, Story, check},
};

fn breaks(flaw: Flaw, story: Story, promise: Promise) {
    let violation = check(&story.with(flaw)).expect_err("the bug goes unnoticed");
    println!("{violation}");
    assert_eq!(violation.promise, promise);
}

#[test]
fn singles_join_after_vote() {
    breaks(Flaw::SinglesJoinAfterVote, Story::refund_between_buyers(), Promise::NeverHalf);
}

#[test]
fn finalize_without_end() {
    breaks(Flaw::FinalizeWithoutEnd, Story::three_ledgers().within(1, 2), Promise::NeverHalf);
}

#[test]
fn round_after_end() {
    breaks(Flaw::RoundAfterEnd, Story::three_ledgers().within(1, 2), Promise::LiesAreProvable);
}

#[test]
fn end_with_round_open() {
    breaks(Flaw::EndWithRoundOpen, Story::vetoes(), Promise::NeverHalf);
}

#[test]
fn round_in_later_block() {
    breaks(Flaw::RoundInLaterBlock, Story::vetoes(), Promise::OneBlock);
}

#[test]
fn round_taken_twice() {
    breaks(Flaw::RoundTakenTwice, Story::vetoes(), Promise::Once);
}

#[test]
fn seal_drops_holds() {
    breaks(Flaw::SealDropsHolds, Story::vetoes(), Promise::NeverHalf);
}

#[test]
fn commit_on_one_vote() {
    breaks(Flaw::CommitOnOneVote, Story::vetoes(), Promise::NeverHalf);
}

#[test]
fn link_undecided() {
    breaks(Flaw::LinkUndecided, Story::vetoes(), Promise::ForwardOnly);
}

#[test]
fn single_ignores_holds() {
    breaks(Flaw::SingleIgnoresHolds, Story::one_wallet(), Promise::NoReverts);
}

#[test]
fn single_spends_open_credit() {
    breaks(Flaw::SingleSpendsOpenCredit, Story::refund_by_single(), Promise::NoReverts);
}

#[test]
fn read_ignores_holds() {
    breaks(Flaw::ReadIgnoresHolds, Story::vetoes(), Promise::NoReaderSeesHalf);
}

#[test]
fn read_ignores_unsealed_holds() {
    breaks(Flaw::ReadIgnoresUnsealedHolds, Story::vetoes(), Promise::NoReaderSeesHalf);
}

#[test]
fn wait_for_peers_seals() {
    breaks(Flaw::WaitForPeersSeals, Story::vetoes(), Promise::Isolation);
}

#[test]
fn close_link_once_settled() {
    breaks(Flaw::CloseLinkOnceSettled, Story::vetoes(), Promise::Isolation);
}

#[test]
fn forget_link_before_seals() {
    breaks(Flaw::ForgetLinkBeforeSeals, Story::vetoes(), Promise::Isolation);
}

#[test]
fn new_leader_forgets_end() {
    breaks(Flaw::NewLeaderForgetsEnd, Story::vetoes(), Promise::Settles);
}

#[test]
fn end_before_logged() {
    breaks(Flaw::EndBeforeLogged, Story::three_ledgers().within(1, 2), Promise::NeverHalf);
}

#[test]
fn new_leader_forgets_vote() {
    breaks(Flaw::NewLeaderForgetsVote, Story::vetoes(), Promise::Once);
}

#[test]
fn cut_waits_for_round() {
    breaks(Flaw::CutWaitsForRound, Story::vetoes(), Promise::Isolation);
}

#[test]
fn held_at_the_cut() {
    breaks(Flaw::HeldAtTheCut, Story::one_wallet(), Promise::Prompt);
}

#[test]
fn fail_before_top_up() {
    breaks(Flaw::FailBeforeTopUp, Story::top_up(), Promise::HonestFailure);
}

#[test]
fn every_loser_waits() {
    breaks(Flaw::EveryLoserWaits, Story::top_up(), Promise::Prompt);
}

#[test]
fn fail_what_depends() {
    breaks(Flaw::FailWhatDepends, Story::one_seat(), Promise::HonestFailure);
}

#[test]
fn fail_linked_bundle() {
    breaks(Flaw::FailLinkedBundle, Story::top_up(), Promise::ForwardOnly);
}

#[test]
fn end_omits_earlier_voids() {
    breaks(Flaw::EndOmitsEarlierVoids, Story::one_seat(), Promise::LiesAreProvable);
}

#[test]
fn end_lists_retried_as_void() {
    breaks(Flaw::EndListsRetriedAsVoid, Story::vetoes(), Promise::LiesAreProvable);
}

#[test]
fn open_block_called_sealed() {
    breaks(Flaw::OpenBlockCalledSealed, Story::three_ledgers().within(1, 2), Promise::ForwardOnly);
}

#[test]
fn open_time_stops_at_settling() {
    breaks(Flaw::OpenTimeStopsAtSettling, Story::three_ledgers().within(1, 2), Promise::NeverHalf);
}

#[test]
fn decision_without_round() {
    breaks(Flaw::DecisionWithoutRound, Story::vetoes(), Promise::NeverHalf);
}

#[test]
fn hold_open_id_again() {
    breaks(Flaw::HoldOpenIdAgain, Story::vetoes(), Promise::StatusAgrees);
}

#[test]
fn link_follows_the_slot() {
    breaks(Flaw::LinkFollowsTheSlot, Story::vetoes().as_time_goes_back(), Promise::OneBlock);
}

#[test]
fn second_link_in_block() {
    breaks(Flaw::SecondLinkInBlock, Story::vetoes().as_time_goes_back(), Promise::OneBlock);
}
