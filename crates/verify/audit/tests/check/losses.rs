//! What a recovery and a restore may take back, each beside the nearest lie that they do not excuse.

use sb_audit::{Answer, Fact, LedgerRecovery, Promise, Seen, Sighting};
use sb_protocol::{AsOf, BundleId, Failure, Name, PartStatus, Reason, Refusal, Status, Step};

use crate::story::{Who::*, *};

fn lost() -> Status {
    Status::Failed(Failure::whole(Reason::Lost))
}

fn broken(story: &Story) -> Vec<Promise> {
    story.verdict().totals.into_keys().collect()
}

/// It is acknowledged at 2,500 ms and told as applied at 3,100 ms, and no chain has it.
fn told_and_gone(steps: Vec<Step>) -> (Story, BundleId) {
    let mut story = Story::new();
    let id = story.applies(3, steps);
    story.places.clear();
    (story, id)
}

/// The payments ledger is unprotected from 2 s on, and is recovered at 5 s.
fn recovery(listed: &[BundleId]) -> LedgerRecovery {
    let listed = listed.iter().copied().collect();
    LedgerRecovery { ledger: PAY, unprotected_ms: time_ms(2000)..time_ms(5000), listed, is_complete: true }
}

fn read_of_70(ledger: Name) -> Seen {
    Seen::State(ledger, AsOf::new(3, true), Fact::Balance { account: Ann.address(), amount: 70 })
}

#[test]
fn a_single_is_lost_only_if_it_was_told_unprotected_and_the_recovery_of_its_ledger_listed_it() {
    let (mut story, id) = told_and_gone(vec![pay(Ann, Bob, 30)]);
    story.see(6000, Seen::Status(id, lost()));
    let mut broken_with = |recovery: Option<LedgerRecovery>| {
        story.setting.allowances.recoveries = recovery.into_iter().collect();
        broken(&story)
    };
    assert_eq!(broken_with(Some(recovery(&[id]))), []);
    let later = LedgerRecovery { unprotected_ms: time_ms(4000)..time_ms(5000), ..recovery(&[id]) };
    let of_another = LedgerRecovery { ledger: TICKETS, ..recovery(&[id]) };
    for recovery in [None, Some(recovery(&[])), Some(later), Some(of_another)] {
        assert_eq!(broken_with(recovery), [Promise::Saved, Promise::ForwardOnly]);
    }
    let unlisted = LedgerRecovery { is_complete: false, ..recovery(&[]) };
    assert_eq!(broken_with(Some(unlisted)), [Promise::HonestFailure]);
}

#[test]
fn a_listed_single_must_get_an_outcome_and_keep_it() {
    let (mut story, id) = told_and_gone(vec![pay(Ann, Bob, 30)]);
    story.setting.allowances.recoveries = vec![recovery(&[id])];
    assert_eq!(broken(&story), [Promise::Saved]);
    story.see(6000, Seen::Status(id, lost()));
    story.see(7000, Seen::Status(id, applied(id, 3)));
    assert_eq!(broken(&story), [Promise::ForwardOnly]);
}

#[test]
fn a_single_that_an_incomplete_list_lacks_may_vanish_but_is_never_denied() {
    for status in [Status::Unknown, Status::Never] {
        let (mut story, id) = told_and_gone(vec![pay(Ann, Bob, 30)]);
        story.setting.allowances.recoveries = vec![LedgerRecovery { is_complete: false, ..recovery(&[]) }];
        assert_eq!(broken(&story), []);
        story.see(6000, Seen::Status(id, status));
        assert_eq!(broken(&story), [Promise::Saved]);
    }
}

#[test]
fn no_recovery_excuses_the_loss_of_a_bundle_or_of_a_part() {
    let (mut story, id) = told_and_gone(checkout(Ann, 0));
    let of = |ledger| LedgerRecovery { ledger, is_complete: false, ..recovery(&[id]) };
    story.setting.allowances.recoveries = [PAY, TICKETS, BUILDER].map(of).into();
    assert_eq!(broken(&story), [Promise::Saved]);
    story.place(id, 3, None);
    story.places.retain(|place| place.ledger != PAY);
    assert!(broken(&story).contains(&Promise::NeverHalf));

    for reason in [Reason::Lost, Reason::Overridden] {
        let mut story = Story::new();
        assert_eq!(story.fails(3, checkout(Ann, 0), Failure::whole(reason)), id);
        story.setting.allowances.recoveries = [PAY, TICKETS, BUILDER].map(of).into();
        assert_eq!(broken(&story), [Promise::HonestFailure]);
    }
}

#[test]
fn a_lying_ledger_cannot_have_a_bundle_fail_as_lost_or_overridden() {
    for reason in [Reason::Lost, Reason::Overridden] {
        let mut story = Story::new();
        story.fails(3, checkout(Ann, 0), Failure::at(1, PAY, reason));
        assert!(!story.verdict_with_liar(Some(PAY)).is_ok());
    }
}

#[test]
fn no_recovery_excuses_a_part_outside_its_link() {
    let mut story = Story::new();
    story.applies(3, checkout(Ann, 0));
    let part = story.places.iter_mut().find(|place| place.ledger == PAY).unwrap();
    (part.slot, part.is_in_own_section) = (6, true);
    story.setting.allowances.recoveries = vec![LedgerRecovery { is_complete: false, ..recovery(&[]) }];
    assert!(broken(&story).contains(&Promise::NeverHalf) && broken(&story).contains(&Promise::Validity));
}

#[test]
fn a_recovery_excuses_only_the_reads_of_its_ledger_while_that_was_unprotected() {
    for (ledger, at_ms, passes) in [(PAY, 3200, true), (PAY, 5200, false), (POINTS, 3200, false)] {
        let mut story = Story::new();
        story.see(at_ms, read_of_70(ledger));
        story.setting.allowances.recoveries = vec![recovery(&[])];
        assert_eq!(story.verdict().is_ok(), passes, "{ledger} at {at_ms} ms");
    }
}

/// The same checkout, in a network that is restored at 5 s.
fn restored(cut_ms: u64) -> (Story, BundleId) {
    let (mut story, id) = told_and_gone(checkout(Ann, 0));
    story.setting.allowances.restores_ms.push(time_ms(cut_ms)..time_ms(5000));
    (story, id)
}

#[test]
fn a_restore_may_lose_only_what_was_told_after_its_cut() {
    assert_eq!(broken(&restored(2000).0), []);
    assert_eq!(broken(&restored(3000).0), [Promise::Saved], "it was acknowledged before the cut");

    let (mut story, id) = restored(3000);
    story.place(id, 6, None);
    story.see(6100, Seen::Status(id, applied(id, 6)));
    assert_eq!(broken(&story), [], "it was pending at the cut, and lands again");
    story.setting.allowances.restores_ms[0].start = time_ms(4000);
    assert!(broken(&story).contains(&Promise::ForwardOnly));
}

#[test]
fn only_a_restore_from_before_its_loss_lets_a_lost_single_land() {
    let (mut story, id) = told_and_gone(vec![pay(Ann, Bob, 30)]);
    story.see(4900, Seen::Status(id, lost()));
    story.place(id, 8, None);
    story.see(8100, Seen::Status(id, applied(id, 8)));
    story.setting.allowances.recoveries = vec![recovery(&[id])];
    assert!(broken(&story).contains(&Promise::ForwardOnly));
    story.setting.allowances.restores_ms.push(time_ms(3000)..time_ms(7000));
    assert_eq!(broken(&story), []);
}

#[test]
fn a_part_that_was_open_at_the_cut_may_be_absent_only_until_the_restore() {
    for (at_ms, passes) in [(4000, true), (6000, false)] {
        let (mut story, id) = restored(3050);
        story.place(id, 3, None);
        story.see(3040, Seen::Block(Sighting::of_header(&story.chains()[&PAY][2].seal)));
        story.see(at_ms, Seen::Part(id, PAY, PartStatus::Absent));
        story.see(7000, Seen::Status(id, applied(id, 3)));
        assert_eq!(story.verdict().is_ok(), passes, "at {at_ms} ms");
    }
}

#[test]
fn a_restore_excuses_no_denial_of_a_part_that_had_landed_before_its_cut() {
    let (mut story, id) = restored(3500);
    story.place(id, 3, None);
    story.see(3040, Seen::Block(Sighting::of_header(&story.chains()[&PAY][2].seal)));
    assert_eq!(broken(&story), []);
    story.see(4000, Seen::Part(id, PAY, PartStatus::Absent));
    assert_eq!(broken(&story), [Promise::NeverHalf]);
}

#[test]
fn a_restore_excuses_no_half_bundle() {
    let (mut story, id) = restored(2000);
    story.place(id, 3, None);
    story.places.retain(|place| place.ledger == PAY);
    assert!(broken(&story).contains(&Promise::NeverHalf));
}

#[test]
fn an_id_that_a_restore_has_lost_is_never_denied() {
    let id = restored(2000).1;
    let refusal = Seen::Attempt(id, Answer::Refused(Refusal::Expired));
    for denial in [Seen::Status(id, Status::Unknown), Seen::Status(id, Status::Never), refusal] {
        let (mut story, _) = restored(2000);
        story.see(61_000, denial.clone());
        assert!(!story.verdict().is_ok(), "{denial:?}");
    }
}
