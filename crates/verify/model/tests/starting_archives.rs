//! What is given up when a ledger starts on the word of archives that do not serve yet.
//!
//! It goes through every way in which a ledger, its three archives and a witness can come back after an entry was
//! archived. It runs a model of the rule, and not the nodes' code.

#![allow(clippy::print_stdout, reason = "a test may panic")]

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Archive {
    HasIt,
    /// Its disk is intact, and the other two had the entry before it.
    Behind,
    Old,
    Empty,
}

#[derive(Debug, Clone, Copy)]
struct Return {
    is_ledger_old: bool,
    /// Each with whether it runs.
    archives: [(Archive, bool); 3],
    /// Whether a gateway or a builder's replica runs that holds the entry's mark.
    has_witness: bool,
}

/// How many archives must run, and whether an empty one counts.
#[derive(Clone, Copy)]
struct Rule(usize, bool);

const ALL_THREE: Rule = Rule(3, false);
const ANY_TWO: Rule = Rule(2, false);

fn returns() -> impl Iterator<Item = Return> {
    let kinds = [Archive::HasIt, Archive::Behind, Archive::Old, Archive::Empty];
    let all = (0..8 * 8 * 8 * 4).map(move |code: usize| Return {
        is_ledger_old: code & 1 == 1,
        has_witness: code & 2 == 2,
        archives: [2, 5, 8].map(|shift| (kinds[(code >> shift) & 3], (code >> shift) & 4 == 4)),
    });
    all.filter(|it| it.archives.iter().filter(|it| it.0 == Archive::Behind).count() <= 1)
}

impl Return {
    fn running(self) -> impl Iterator<Item = Archive> + Clone {
        self.archives.into_iter().filter(|it| it.1).map(|it| it.0)
    }

    fn starts(self, Rule(needed, do_empty_ones_count): Rule) -> bool {
        let with_logs = self.running().filter(|&it| it != Archive::Empty || do_empty_ones_count).count();
        let is_stopped =
            self.is_ledger_old && (self.has_witness || self.running().any(|it| it == Archive::HasIt));
        // Three that run fill each other.
        (with_logs >= needed || self.running().count() == 3 && with_logs > 0) && !is_stopped
    }

    fn loses_it(self, rule: Rule) -> bool {
        self.is_ledger_old && self.starts(rule)
    }
}

/// The losses that `rule` lets through, and that waiting for all three archives does not.
fn given_up(rule: Rule) -> Vec<Return> {
    returns().filter(|it| it.loses_it(rule) && !it.loses_it(ALL_THREE)).collect()
}

fn takes_an_old_archive(it: &Return) -> bool {
    it.running().any(|it| it == Archive::Old)
}

#[test]
fn a_loss_takes_the_ledger_and_a_running_archive_on_old_disks_with_all_that_knows_better_down() {
    let given_up = given_up(ANY_TWO);
    println!("{} of {} returns are given up", given_up.len(), returns().count());
    assert!(!given_up.is_empty() && given_up.iter().all(takes_an_old_archive), "{given_up:#?}");
}

#[test]
fn intact_disks_start_while_any_one_archive_is_down() {
    let is_intact =
        |it: &Return| it.archives.iter().all(|it| matches!(it.0, Archive::HasIt | Archive::Behind));
    let mut intact = returns().filter(|it| !it.is_ledger_old && is_intact(it) && it.running().count() == 2);
    assert!(intact.all(|it| it.starts(ANY_TWO) && !it.starts(ALL_THREE)));
}

#[test]
fn one_archive_is_not_enough_and_an_empty_one_must_not_count() {
    for weaker in [Rule(1, false), Rule(2, true)] {
        assert!(!given_up(weaker).iter().all(takes_an_old_archive));
    }
}
