//! Under the overlapping rounds of format 12, every promise holds in every state, and each deliberate bug breaks one.

#![allow(clippy::print_stdout, reason = "a test may panic")]

use sb_model::{
    Promise,
    rounds::{Flaw, Mode, Story, check},
};

/// An ending has a letter for each transaction, as `Explored::endings` says.
fn holds(story: Story, endings: &[&str]) {
    let explored = check(&story.overlapping()).unwrap_or_else(|violation| panic!("{violation}"));
    println!("{} states, {} steps", explored.states, explored.steps);
    assert_eq!(explored.endings, endings.iter().map(|&ending| ending.to_owned()).collect());
}

fn breaks(flaw: Flaw, story: Story, promise: Promise) {
    let violation = check(&story.overlapping().with(flaw)).expect_err("the bug goes unnoticed");
    println!("{violation}");
    assert_eq!(violation.promise, promise);
}

mod design {
    use super::*;

    #[test]
    fn a_seat_goes_to_one_buyer_though_both_their_rounds_are_open() {
        holds(Story::one_seat(), &["+x", "x+"]);
    }

    #[test]
    fn no_bundle_waits_for_a_frozen_ledger_that_it_does_not_touch() {
        holds(Story::three_ledgers_and_a_veto().within(1, 2).with_laggard(), &["++"]);
    }

    #[test]
    fn a_bundle_that_is_void_and_tried_again_lands_once() {
        holds(Story::vetoes().within(2, 3), &["+", "x"]);
    }

    #[test]
    fn a_bundle_spends_a_credit_of_an_earlier_round_or_link() {
        holds(Story::refund_by_bundle().with_chains(), &["++", "+x"]);
    }

    #[test]
    fn a_chained_bundle_waits_for_its_lenders_slow_ledger() {
        holds(Story::refund_across_ledgers().within(1, 2).with_chains(), &["++", "+x"]);
    }

    #[test]
    fn money_goes_to_an_early_single_or_to_a_bundle() {
        holds(Story::one_wallet().with_early_singles(), &["+.", "+x", "+h", "x+"]);
    }

    #[test]
    fn an_early_single_writes_no_cell_that_an_open_part_has_read() {
        holds(Story::closing_sale().with_early_singles(), &["+.", "++", "x+"]);
    }

    #[test]
    fn an_early_single_takes_nothing_that_any_open_round_holds() {
        let story = Story::one_wallet_and_a_tip().within(1, 2).with_early_singles();
        holds(story, &["++.", "++x", "++h", "x++"]);
    }

    #[test]
    fn rounds_are_switched_off_while_one_is_open() {
        holds(Story::two_tips().changing_mode_from(Mode::Rounds), &["++"]);
    }

    #[test]
    fn rounds_are_switched_on_while_a_whole_link_is_open() {
        holds(Story::two_tips().changing_mode_from(Mode::Whole), &["++"]);
    }

    #[test]
    fn a_link_keeps_to_one_block_though_a_slot_comes_again() {
        holds(Story::vetoes().as_time_goes_back(), &["+", "x"]);
    }
}

mod bugs {
    use super::*;

    #[test]
    fn one_round_at_a_time() {
        breaks(Flaw::OneRoundAtATime, Story::three_ledgers().within(1, 2).with_laggard(), Promise::NoWaiting);
    }

    #[test]
    fn link_waits_for_last_end() {
        breaks(
            Flaw::LinkWaitsForLastEnd,
            Story::three_ledgers().within(1, 2).with_laggard(),
            Promise::NoWaiting,
        );
    }

    #[test]
    fn no_instalments() {
        breaks(Flaw::NoInstalments, Story::three_ledgers().within(1, 2).with_laggard(), Promise::NoWaiting);
    }

    #[test]
    fn link_undecided() {
        breaks(Flaw::LinkUndecided, Story::vetoes(), Promise::ForwardOnly);
    }

    #[test]
    fn overtaken_round_taken() {
        breaks(Flaw::OvertakenRoundTaken, Story::two_tips().within(1, 2), Promise::Settles);
    }

    #[test]
    fn vote_shows_earlier_settled() {
        breaks(Flaw::VoteShowsEarlierSettled, Story::two_tips().within(1, 2), Promise::Settles);
    }

    #[test]
    fn end_goes_by_last_decided() {
        breaks(
            Flaw::EndGoesByLastDecided,
            Story::three_ledgers_and_a_veto().within(1, 2),
            Promise::LiesAreProvable,
        );
    }

    #[test]
    fn round_added_to_newest_link() {
        breaks(Flaw::RoundAddedToNewestLink, Story::two_tips(), Promise::LiesAreProvable);
    }

    #[test]
    fn end_once_newest_is_decided() {
        breaks(Flaw::EndOnceNewestIsDecided, Story::two_tips().within(1, 2), Promise::Settles);
    }

    #[test]
    fn end_out_of_order() {
        breaks(Flaw::EndOutOfOrder, Story::two_tips(), Promise::InOrder);
    }

    #[test]
    fn new_leader_resumes_newest_only() {
        breaks(Flaw::NewLeaderResumesNewestOnly, Story::two_tips().within(1, 2), Promise::Settles);
    }

    #[test]
    fn whole_link_beside_rounds() {
        breaks(
            Flaw::WholeLinkBesideRounds,
            Story::two_tips().changing_mode_from(Mode::Rounds),
            Promise::InOrder,
        );
    }

    #[test]
    fn rounds_beside_whole_link() {
        breaks(
            Flaw::RoundsBesideWholeLink,
            Story::two_tips().changing_mode_from(Mode::Whole),
            Promise::InOrder,
        );
    }

    #[test]
    fn commit_before_lender() {
        breaks(
            Flaw::CommitBeforeLender,
            Story::refund_across_ledgers().within(1, 2).with_chains(),
            Promise::NoReverts,
        );
    }

    #[test]
    fn lend_across_rounds() {
        breaks(Flaw::LendAcrossRounds, Story::refund_by_bundle().with_chains(), Promise::NoReverts);
    }

    #[test]
    fn early_single_sees_newest_round_only() {
        breaks(
            Flaw::EarlySingleSeesNewestRoundOnly,
            Story::one_wallet_and_a_tip().within(1, 2).with_early_singles(),
            Promise::NoReverts,
        );
    }

    #[test]
    fn part_ignores_early_singles() {
        breaks(Flaw::PartIgnoresEarlySingles, Story::one_wallet().with_early_singles(), Promise::NoReverts);
    }

    #[test]
    fn fail_before_open_rounds_credit() {
        breaks(Flaw::FailBeforeOpenRoundsCredit, Story::refund_by_bundle(), Promise::HonestFailure);
    }
}
