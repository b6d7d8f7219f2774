//! Histories in which every promise is kept, some of them only just.

use std::sync::Arc;

use sb_audit::{Answer, EventFigures, Fact, Flaw, LedgerFigures, Options, Seen, Sighting, WrongTime, check};
use sb_protocol::{AsOf, BundleId, Failure, PartStatus, Reason, Refusal, Status, WaitingFor};

use crate::story::{Who::*, *};

/// The transactions of [`history`] that mutations refer to.
#[derive(Clone, Copy)]
pub(crate) struct Cast {
    /// Ann pays Bob 10 in slot 1.
    pub(crate) single: BundleId,
    /// Ann buys a seat of the gig in slot 2. Bob buys the other in slot 3.
    pub(crate) bundle: BundleId,
    /// Cat finds it sold out in slot 3.
    pub(crate) loser: BundleId,
}

pub(crate) fn balance(who: Who, amount: u64, height: u64, sealed: bool) -> Seen {
    Seen::State(PAY, AsOf::new(height, sealed), Fact::Balance { account: who.address(), amount })
}

pub(crate) fn held() -> Failure {
    Failure::at(1, PAY, Reason::Held)
}

/// Six slots with something of everything. Later slots are empty.
pub(crate) fn history() -> (Story, Cast) {
    let mut story = Story::new();
    let single = story.applies(1, vec![pay(Ann, Bob, 10)]);
    let bundle = story.applies(2, checkout(Ann, 0));
    story.see(1400, Seen::Status(bundle, Status::Unknown));
    story.see(1600, Seen::Status(bundle, Status::Pending(WaitingFor::Slot)));
    story.see(1700, Seen::Part(bundle, TICKETS, PartStatus::Absent));
    story.see(2010, balance(Ann, 90, 2, false));
    story.see(2200, balance(Ann, 60, 2, true));
    story.see(2200, Seen::Part(bundle, PAY, PartStatus::Included { height: 2 }));
    story.see(2300, Seen::Attempt(bundle, Answer::Acknowledged));
    story.applies(3, checkout(Bob, 0));
    let loser = story.fails(3, checkout(Cat, 0), Failure::at(2, TICKETS, Reason::SoldOut));

    // Cat's seat is open for a slot and a half, and holds the money that her single needs.
    let seat = story.send(3500, checkout(Cat, 7), Answer::Acknowledged);
    story.place(seat, 4, Some(5500));
    story.fails(5, vec![pay(Cat, Ann, 90)], held());
    story.place(seat, 6, None);
    story.see(6100, Seen::Status(seat, applied(seat, 6)));
    let owner = Fact::SeatOwner { event: OPERA, seat: 7, owner: Some(Cat.address()) };
    story.see(6200, Seen::State(TICKETS, AsOf::new(6, true), owner));

    story.send(100, vec![pay(Ann, Bob, 1)], Answer::Refused(Refusal::Overloaded { retry_after_ms: 1 }));
    story.send(100, vec![pay(Ann, Bob, 1)], Answer::Unknown);
    story.send(100, vec![pay(Ann, Bob, 1)], Answer::Refused(Refusal::BadSignature));
    story.flaw(Flaw::BadSignature);
    let block = Sighting::of_block(&story.chains()[&TICKETS][1]);
    story.see(2400, Seen::Block(block));
    (story, Cast { single, bundle, loser })
}

#[track_caller]
pub(crate) fn assert_clean(story: &Story) {
    let verdict = story.verdict();
    assert!(verdict.is_ok() && verdict.pruned.is_empty(), "{verdict}");
}

#[test]
fn a_clean_history_passes_and_gives_the_figures() {
    let (story, _) = history();
    assert_clean(&story);
    let verdict = story.verdict();
    assert_eq!((verdict.transactions, verdict.half_applied), (9, 0));
    assert_eq!(verdict.events[&GIG], EventFigures { seats: 2, sold: 2, paid: 2 });
    assert_eq!(verdict.events[&OPERA], EventFigures { seats: 10, sold: 1, paid: 1 });
    assert_eq!(
        verdict.ledgers[&PAY],
        LedgerFigures { blocks: 12, longest_gap_ms: 1000, longest_open_ms: 1460 }
    );

    let options = Options { threads: 4, window_ms: Some(time_ms(5000)..time_ms(8000)), ..Options::default() };
    let late = check(&story.setting, &story.record(), &story.chains(), &options).unwrap();
    assert_eq!(late.ledgers[&PAY], LedgerFigures { blocks: 3, longest_gap_ms: 1000, longest_open_ms: 20 });
    assert_eq!((late.is_ok(), late.events), (true, verdict.events));
}

#[test]
fn a_reason_need_only_be_true_for_a_moment_inside_a_block() {
    let mut story = Story::new();
    story.applies(1, vec![pay(Ann, Bob, 100)]);
    story.applies(1, vec![pay(Bob, Ann, 100)]);
    story.fails(1, vec![pay(Ann, Cat, 1)], Failure::at(1, PAY, Reason::InsufficientFunds));
    assert_clean(&story);
}

#[test]
fn a_later_step_may_fail_for_what_an_earlier_one_spent() {
    let mut story = Story::new();
    story.fails(
        1,
        vec![pay(Ann, Bob, 60), pay(Ann, Cat, 60)],
        Failure::at(2, PAY, Reason::InsufficientFunds),
    );
    assert_clean(&story);
}

#[test]
fn expiry_cancellation_and_veto_pass_when_there_was_cause() {
    let mut story = Story::new();
    story.setting.allowances.never_policy = true;
    story.setting.allowances.group_clocks_ms = 2000;
    story.fails(1, checkout(Ann, 0), Failure::at(1, PAY, Reason::Vetoed));
    let cancelled = story.fails(1, checkout(Ann, 0), Failure::whole(Reason::Cancelled));
    story.see(700, Seen::Cancellation(cancelled));
    story.expiry_s = 3;
    story.fails(1, checkout(Ann, 0), Failure::whole(Reason::Expired));
    assert_clean(&story);
}

#[test]
fn a_wrong_time_excuses_an_early_expiry_only_of_what_that_group_saved_while_it_was_ahead() {
    let passes = |group, from_ms, until_ms, ahead_ms| {
        let (mut story, during_ms) = (Story::new(), time_ms(from_ms)..time_ms(until_ms));
        story.setting.allowances.wrong_times = vec![WrongTime { group, during_ms, ahead_ms }];
        story.expiry_s = 60;
        let id = story.send(2000, checkout(Ann, 0), Answer::Acknowledged);
        story.see(5000, Seen::Status(id, Status::Failed(Failure::whole(Reason::Expired))));
        story.verdict().is_ok()
    };
    assert!(passes(BUILDER, 1000, 3000, 60_000));
    assert!(!passes(PAY, 1000, 3000, 60_000), "another group");
    assert!(!passes(BUILDER, 1000, 3000, -60_000), "behind");
    assert!(!passes(BUILDER, 0, 1000, 60_000), "over before it was sent");
    assert!(!passes(BUILDER, 3000, 9000, 60_000), "while it was pending");
}

#[test]
fn a_hold_that_was_settled_after_its_ledgers_time_went_back_was_still_a_hold() {
    let (mut story, _) = history();
    // This shows that the `held` came before the sixth block.
    story.applies(6, vec![pay(Ann, Bob, 1)]);
    story.setting.allowances.unrecorded_clocks = true;
    story.alter_header = |header| header.slot -= if header.height < 9 { 0 } else { 45 };
    story.alter_chains = |chains| chains.get_mut(&PAY).unwrap()[3].linked[0].settled_at_ms -= 45_000;
    assert!(!story.verdict().is_ok(), "the slots go back, but the time of the seals does not");
    story.alter_header = |header| {
        if header.height >= 9 {
            (header.slot, header.sealed_at_ms) = (header.slot - 45, header.sealed_at_ms - 45_000);
        }
    };
    assert_clean(&story);
}

#[test]
fn clients_clocks_may_differ_by_the_allowance_and_no_more() {
    let (mut story, cast) = history();
    story.see(1125, Seen::Status(cast.single, Status::Pending(WaitingFor::Slot)));
    story.setting.allowances.client_clocks_ms = 20;
    assert_clean(&story);
    story.setting.allowances.client_clocks_ms = 19;
    assert!(!story.verdict().is_ok());
}

#[test]
fn a_forgery_may_be_refused_while_the_real_thing_lands() {
    let (mut story, cast) = history();
    let mut forgery = story.sent[0].clone();
    forgery.signed.signatures[0].0[3] ^= 1;
    forgery.flaw = Some(Flaw::BadSignature);
    story.sent.insert(0, forgery);
    story.see(400, Seen::Attempt(cast.single, Answer::Refused(Refusal::BadSignature)));
    assert_clean(&story);
}

#[test]
fn other_clients_transactions_pass_if_they_are_allowed_for() {
    let (mut story, cast) = history();
    story.sent.retain(|sent| sent.id != cast.bundle);
    story.setting.allowances.other_clients = true;
    assert_clean(&story);
}

#[test]
fn pruned_history_is_reported_as_not_checked() {
    let (mut story, _) = history();
    Arc::make_mut(&mut story.setting.network).retention_s = Some(9);
    story.alter_chains = |chains| drop(chains.get_mut(&PAY).unwrap().drain(..2));
    let verdict = story.verdict();
    assert!(verdict.is_ok(), "{verdict}");
    for what in
        ["the replay of payments-0", "applied in blocks that are missing", "bundles with a part", "reads of"]
    {
        assert!(
            verdict
                .to_string()
                .lines()
                .any(|line| line.starts_with("PRUNED, SO NOT CHECKED") && line.contains(what))
        );
    }
}

#[test]
fn what_cannot_be_checked_for_any_other_reason_is_no_pass() {
    let (mut story, cast) = history();
    Arc::make_mut(&mut story.setting.network).retention_s = Some(9);
    story.sent.retain(|sent| sent.id != cast.loser);
    story.setting.allowances.other_clients = true;
    let verdict = story.verdict();
    assert!(verdict.totals.is_empty() && verdict.pruned.is_empty(), "{verdict}");
    assert!(verdict.unchecked.len() == 1 && !verdict.is_ok(), "{verdict}");
}
