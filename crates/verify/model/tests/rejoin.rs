//! Rule 9 holds in each small scope, and fails without any one of its parts.

#![allow(clippy::print_stdout, reason = "a test may panic")]

use sb_model::rejoin::{Covered, Harm, Rule, Scope, Weakness, check};

const ALL_HARMS: &[Harm] = &[Harm::Empty, Harm::Old, Harm::Damaged];

fn three() -> Scope {
    Scope { founders: 3, writes: 1, elections: 1, restarts: 3, harms: ALL_HARMS, ..Scope::default() }
}

fn growing() -> Scope {
    Scope { joins: 2, writes: 0, elections: 0, restarts: 2, harms: &[Harm::Old], ..three() }
}

/// The replica that is being removed may be elected.
fn shrinking() -> Scope {
    Scope { founders: 4, removals: 1, writes: 0, restarts: 2, harms: &[Harm::Empty], ..three() }
}

fn pinging() -> Scope {
    Scope { writes: 2, elections: 0, pings: 1, ..three() }
}

fn witnessed() -> Scope {
    Scope { has_witness: true, elections: 0, ..three() }
}

fn overridden() -> Scope {
    Scope { overrides: 1, elections: 1, restarts: 1, ..witnessed() }
}

fn holds(scope: Scope) -> Covered {
    let covered = check(scope).unwrap_or_else(|counterexample| panic!("{counterexample:#?}"));
    println!("{covered:?}");
    assert!(covered.stops > 0, "the scope goes beyond the fault model");
    covered
}

#[test]
fn a_group_of_three_never_loses_what_can_be_known() {
    assert!(holds(three()).unknowable_losses > 0, "old disks with no witness cannot be told");
}

#[test]
fn nor_does_it_over_two_elections() {
    holds(Scope { writes: 0, elections: 2, restarts: 2, ..three() });
}

#[test]
fn nor_does_it_when_a_replica_has_seen_more_than_it_holds() {
    holds(pinging());
}

#[test]
fn nor_does_a_group_of_five() {
    holds(Scope { founders: 5, elections: 0, ..three() });
}

#[test]
fn nor_does_a_group_that_grows() {
    holds(Scope { joins: 1, restarts: 3, harms: ALL_HARMS, ..growing() });
    holds(Scope { harms: &[Harm::Empty, Harm::Old], ..growing() });
}

#[test]
fn nor_does_one_that_shrinks() {
    holds(shrinking());
}

#[test]
fn nor_does_one_in_which_a_replica_is_replaced() {
    holds(Scope { joins: 1, removals: 1, harms: ALL_HARMS, ..growing() });
}

#[test]
fn with_a_witness_every_loss_can_be_known() {
    assert_eq!(holds(witnessed()).unknowable_losses, 0);
}

#[test]
fn an_override_begins_afresh() {
    assert_eq!(holds(Scope { joins: 1, elections: 0, restarts: 2, ..overridden() }).unknowable_losses, 0);
    assert_eq!(check(overridden()).unwrap().unknowable_losses, 0);
}

#[test]
fn a_replica_that_knows_its_own_disk_needs_only_a_majority() {
    let replaced = Scope { joins: 1, removals: 1, harms: &[Harm::Old], ..growing() };
    for scope in [three(), Scope { writes: 0, elections: 2, restarts: 2, ..three() }, shrinking(), replaced] {
        let covered = check(Scope { knows_own_disk: true, ..scope }).unwrap_or_else(|it| panic!("{it:#?}"));
        println!("{covered:?}");
        assert!(covered.floors_by_own_disk > 0);
    }
}

#[test]
fn each_part_of_the_rule_is_needed() {
    let only = |harms, scope| Scope { harms, ..scope };
    for (weakness, scope, rule) in [
        (Weakness::EmptyDisksCount, only(&[Harm::Empty], three()), Rule::NoSilentLoss),
        (Weakness::RefilledDisksCount, only(&[Harm::Empty], three()), Rule::NoSilentLoss),
        (Weakness::NetworkFileIgnored, Scope { joins: 1, restarts: 3, ..growing() }, Rule::NoSilentLoss),
        (Weakness::PeersIgnored, only(&[Harm::Old], pinging()), Rule::NoSilentLoss),
        (Weakness::MarksIgnored, witnessed(), Rule::NoSilentLoss),
        (Weakness::DamageUnclaimed, only(&[Harm::Damaged], three()), Rule::NoSilentLoss),
        (Weakness::RetiredLeadersIgnored, shrinking(), Rule::NoSilentLoss),
        (
            Weakness::AnyDiskIsCurrent,
            Scope { knows_own_disk: true, restarts: 1, harms: &[Harm::Old], ..three() },
            Rule::LeadersAreComplete,
        ),
        (Weakness::OverrideKeepsTerms, overridden(), Rule::NoNeedlessStop),
    ] {
        let found = check(Scope { weakness: Some(weakness), ..scope });
        let counterexample = found.expect_err(&format!("{weakness:?} goes unnoticed"));
        println!("{weakness:?}: {counterexample:#?}");
        assert_eq!(counterexample.rule, rule, "{weakness:?}");
    }
}
