//! Each row breaks the clean history in one way, and names the violation that must be reported.

use sb_audit::{Answer, Fact, Flaw, Promise, Promise::*, Seen, Sighting, Verdict};
use sb_protocol::{AsOf, Block, Failure, Hash, PartStatus, Reason, Refusal, Status, Step, WaitingFor};

use crate::{
    honest::{Cast, balance, held, history},
    story::{Who::*, *},
};

type Row = (Promise, &'static str, fn(&mut Story, Cast));

const PENDING: Status = Status::Pending(WaitingFor::Slot);

fn assert_caught(rows: &[Row]) {
    for (number, (promise, words, mutate)) in rows.iter().enumerate() {
        let (mut story, cast) = history();
        mutate(&mut story, cast);
        let verdict = story.verdict();
        let caught =
            verdict.violations.iter().any(|found| found.promise == *promise && found.detail.contains(words));
        assert!(caught && !verdict.is_ok(), "row {number} should break {promise} with {words:?}:\n{verdict}");
    }
}

fn second_block(chains: &mut ChainsByName) -> &mut Block {
    &mut chains.get_mut(&PAY).unwrap()[1]
}

fn poor() -> Failure {
    Failure::at(1, PAY, Reason::InsufficientFunds)
}

#[test]
#[rustfmt::skip]
fn lost_repeated_and_misreported() {
    assert_caught(&[
        (Saved, "lost", |s, _| { s.send(7000, checkout(Ann, 1), Answer::Acknowledged); }),
        (Saved, "but in no block", |s, c| s.places.retain(|place| place.part.id != c.single)),
        (Saved, "applied in block 1, but in block 2", |s, _| s.places[0].slot = 2),
        (Saved, "applied in link 102, but in link 103", |s, _| s.alter_header = |header| header.links[0].number += 1),
        (Saved, "did not know it", |s, c| s.see(1550, Seen::Status(c.bundle, Status::Unknown))),
        (Saved, "never can be saved", |s, c| s.see(1, Seen::Status(c.bundle, Status::Never))),
        (Saved, "keeps everything", |s, c| s.see(9000, Seen::Status(c.single, Status::Pruned))),
        (Once, "again", |s, c| s.place(c.single, 8, None)),
        (Once, "link 111 of builder-0 again", |s, _| s.alter_header = |header| header.links[0].number = header.links[0].number.min(111)),
        (Once, "acknowledged it as", |s, c| s.see(600, Seen::Attempt(c.single, Answer::Misnamed(c.loser)))),
        (Once, "one payment twice", |s, _| { s.applies(8, [checkout(Ann, 1), checkout(Ann, 2).split_off(1)].concat()); }),
        (ForwardOnly, "said pending", |s, c| s.see(3200, Seen::Status(c.loser, PENDING))),
        (ForwardOnly, "said Applied", |s, c| s.see(3200, Seen::Status(c.loser, applied(c.loser, 3)))),
        (ForwardOnly, "said Applied", |s, c| s.see(3200, Seen::Status(c.bundle, applied(c.bundle, 3)))),
        (ForwardOnly, "as expired", |s, c| s.see(61_000, Seen::Attempt(c.single, Answer::Refused(Refusal::Expired)))),
    ]);
}

#[test]
#[rustfmt::skip]
fn halves_at_the_end_and_on_the_way() {
    assert_caught(&[
        (NeverHalf, "only [\"payments-0\"]", |s, c| s.places.retain(|p| (p.part.id, p.ledger) != (c.bundle, TICKETS))),
        (NeverHalf, "only [\"ticketing-0\"]", |s, _| s.places[1].void_until_ms = Some(2060)),
        (NeverHalf, "only [\"payments-0\"]", |s, _| s.alter_chains = |c| c.get_mut(&TICKETS).unwrap().truncate(5)),
        (NeverHalf, "elsewhere", |s, _| s.places[2].slot = 3),
        (NeverHalf, "elsewhere", |s, _| s.alter_header = |header| header.links[0].number += u64::from(header.ledger == TICKETS)),
        (NeverHalf, "elsewhere", |s, _| s.alter_header = |header| header.slot -= u64::from(header.ledger == TICKETS)),
        (NeverHalf, "at height 3, which is not so", |s, c| s.see(3200, Seen::Part(c.bundle, PAY, PartStatus::Included { height: 3 }))),
        (NeverHalf, "1 of its 2 parts fail", |s, _| { s.applies(8, checkout(Ann, 0)); }),
        (NeverHalf, "which is not so", |s, c| s.see(3200, Seen::Part(c.loser, PAY, PartStatus::Included { height: 3 }))),
        (NeverHalf, "lacks it", |s, c| s.see(2110, Seen::Part(c.bundle, TICKETS, PartStatus::Absent))),
        // Before anyone has the outcome, one reader sees the payment and the next misses the ticket.
        (NeverHalf, "lacks it", |s, c| {
            s.see(2070, Seen::Part(c.bundle, PAY, PartStatus::Included { height: 2 }));
            s.see(2080, Seen::Part(c.bundle, TICKETS, PartStatus::Absent));
        }),
        (Reads, "had been seen before", |s, _| {
            s.see(2070, balance(Ann, 60, 2, true));
            let tickets = Fact::Tickets { event: GIG, owner: Ann.address(), count: 0 };
            s.see(2080, Seen::State(TICKETS, AsOf::new(2, false), tickets));
        }),
        (NeverHalf, "lacks it", |s, c| {
            s.see(2070, Seen::Block(Sighting::of_block(second_block(&mut s.chains()))));
            s.see(2080, Seen::Part(c.bundle, TICKETS, PartStatus::Absent));
        }),
    ]);
}

#[test]
#[rustfmt::skip]
fn reverts_conservation_and_reads() {
    assert_caught(&[
        (NoReverts, "insufficient_funds", |s, _| { s.applies(8, vec![pay(Ann, Bob, 61)]); }),
        (Conservation, "1 more of Balance", |s, _| { s.applies(8, vec![pay(Ann, Bob, 61)]); }),
        (Conservation, "3 are sold", |s, _| { s.applies(8, checkout(Ann, 0)); }),
        (Conservation, "2 are sold and 1 paid", |s, _| drop(s.places.remove(1))),
        (Conservation, "sold or reserved already", |s, _| { s.applies(8, checkout(Ann, 7)); }),
        (Reads, "the replay has Count(60)", |s, _| s.see(2200, balance(Ann, 61, 2, true))),
        (Reads, "the replay has Count(90)", |s, _| s.see(2010, balance(Ann, 60, 2, false))),
        (Reads, "had been seen before", |s, _| s.see(1200, balance(Ann, 100, 0, true))),
        (Reads, "had been seen before", |s, _| { s.see(9100, balance(Ann, 60, 9, true)); s.see(9200, balance(Ann, 60, 8, true)); }),
        (Reads, "sent later", |s, _| s.see(1200, balance(Ann, 60, 2, true))),
    ]);
}

#[test]
#[rustfmt::skip]
fn forks_seals_and_pace() {
    assert_caught(&[
        (Sovereignty, "a fork", |s, _| s.alter_header = |header| header.effects = Hash([1; 32])),
        (Sovereignty, "contents have changed", |s, _| s.places[2].void_until_ms = Some(2060)),
        (Sovereignty, "no longer reaches", |s, _| s.alter_chains = |c| c.get_mut(&TICKETS).unwrap().truncate(1)),
        (Sovereignty, "as its parent", |s, _| s.alter_header = |header| header.parent = Hash::default()),
        (Sovereignty, "another network", |s, _| s.alter_header = |header| header.network = GIG),
        (Sovereignty, "goes back by 1 ms at block 12", |s, _| s.alter_header = |header| header.slot = header.slot.min(START_S + 11)),
        (Sovereignty, "goes back by 1 ms at block 6", |s, _| s.alter_header = |header| header.sealed_at_ms += u64::from(header.height == 5) * 1001),
        (Sovereignty, "goes back by 1001 ms", |s, _| s.alter_header = |header| header.slot -= 2 * header.height),
        (Sovereignty, "two links", |s, _| s.alter_header = |header| header.links.extend_from_within(..)),
        (Sovereignty, "next height", |s, _| s.alter_chains = |c| drop(c.get_mut(&MARKET).unwrap().remove(8))),
        (Sovereignty, "next height", |s, _| s.alter_chains = |c| drop(c.get_mut(&MARKET).unwrap().remove(0))),
        (Sovereignty, "hash of its header", |s, _| s.alter_chains = |c| second_block(c).seal.header.sealed_at_ms += 1),
        (Sovereignty, "not signed", |s, _| s.alter_chains = |c| second_block(c).seal.signature.0[0] ^= 1),
        (Sovereignty, "other linked sections", |s, _| s.alter_chains = |c| second_block(c).linked[0].committed.clear()),
        (Sovereignty, "another own section", |s, _| s.alter_chains = |c| c.get_mut(&PAY).unwrap()[0].own.clear()),
        (Sovereignty, "faster than", |s, _| s.see(4000, Seen::Block(Sighting::of_header(&s.chains()[&PAY][11].seal)))),
    ]);
}

#[test]
#[rustfmt::skip]
fn what_should_not_have_been_taken() {
    assert_caught(&[
        (Validity, "nobody sent it", |s, _| drop(s.sent.remove(0))),
        (Validity, "did not sign", |s, _| s.places[0].part.bundle.steps[0].amount = 11),
        (Validity, "did not sign", |s, _| s.places[0].part.signatures[0].0[5] ^= 1),
        (Validity, "body of another", |s, c| { s.applies(8, vec![pay(Ann, Bob, 1)]); s.places.last_mut().unwrap().part.id = c.single; }),
        (Validity, "does not belong", |s, _| s.places[0].ledger = POINTS),
        (Validity, "before the slot began", |s, _| { s.expiry_s = 8; let id = s.send(7000, checkout(Ann, 1), Answer::Unknown); s.place(id, 9, None); }),
        (Validity, "before it was sent", |s, _| { s.expiry_s = 7; s.fails(8, checkout(Ann, 1), Failure::whole(Reason::Expired)); }),
        (Validity, "was saved, though it is invalid", |s, _| { s.fails(8, vec![pay(Ann, Bob, 99)], poor()); s.flaw(Flaw::BadSignature); }),
        (Validity, "was saved, though it is invalid", |s, _| { s.fails(8, checkout(Ann, 1).split_off(1), poor()); }),
        (Validity, "ledger does not know", |s, _| { s.applies(8, vec![Step { seat: 1, ..pay(Ann, Bob, 1) }]); }),
        (Validity, "underpaid", |s, _| { s.applies(8, vec![pay(Ann, Shop, 1), checkout(Ann, 1).remove(1)]); s.flaw(Flaw::Underpaid); }),
    ]);
}

#[test]
#[rustfmt::skip]
fn dishonest_failures_and_refusals() {
    fn refuse(story: &mut Story, refusal: Refusal) {
        story.send(7000, checkout(Ann, 1), Answer::Refused(refusal));
    }
    fn fail(story: &mut Story, slot: u64, steps: Vec<Step>, failure: Failure) {
        story.fails(slot, steps, failure);
    }
    let never = "never true";
    assert_caught(&[
        (HonestFailure, "but in link 108", |s, c| s.place(c.loser, 8, None)),
        (HonestFailure, "every attempt", |s, _| s.calls[0].seen = Seen::Attempt(s.sent[0].id, Answer::Refused(Refusal::Overloaded { retry_after_ms: 1 }))),
        (HonestFailure, never, |s, _| fail(s, 8, vec![pay(Ann, Bob, 60)], poor())),
        // True only one slot later, and only until one slot earlier.
        (HonestFailure, never, |s, _| fail(s, 2, checkout(Cat, 0), Failure::at(2, TICKETS, Reason::SoldOut))),
        (HonestFailure, never, |s, _| fail(s, 2, vec![pay(Bob, Ann, 105)], poor())),
        // True, but of another step, ledger or kind.
        (HonestFailure, never, |s, _| fail(s, 8, checkout(Cat, 0), Failure::at(1, PAY, Reason::SoldOut))),
        (HonestFailure, never, |s, _| fail(s, 8, checkout(Cat, 0), Failure::at(2, PAY, Reason::SoldOut))),
        (HonestFailure, never, |s, _| fail(s, 8, checkout(Cat, 0), Failure::at(2, TICKETS, Reason::SeatTaken))),
        // True of the second step only where the first would have failed.
        (HonestFailure, never, |s, _| fail(s, 8, vec![pay(Ann, Bob, 61), pay(Ann, Cat, 61)], Failure::at(2, PAY, Reason::InsufficientFunds))),
        // Held: not a single; other keys; before the part was open; after it was settled.
        (HonestFailure, never, |s, _| fail(s, 5, checkout(Cat, 1), held())),
        (HonestFailure, never, |s, _| fail(s, 5, vec![pay(Ann, Issuer, 1)], held())),
        (HonestFailure, never, |s, _| fail(s, 1, vec![pay(Cat, Issuer, 90)], held())),
        (HonestFailure, never, |s, _| { s.see(7100, balance(Ann, 60, 7, true)); fail(s, 8, vec![pay(Cat, Ann, 1)], held()) }),
        (HonestFailure, never, |s, _| fail(s, 8, checkout(Ann, 1), Failure::whole(Reason::Expired))),
        (HonestFailure, never, |s, _| fail(s, 8, checkout(Ann, 1), Failure::at(1, PAY, Reason::Vetoed))),
        (HonestFailure, never, |s, _| fail(s, 8, checkout(Ann, 1), Failure::whole(Reason::Cancelled))),
        (HonestFailure, never, |s, _| { let id = s.fails(8, checkout(Ann, 1), Failure::whole(Reason::Cancelled)); s.see(9000, Seen::Cancellation(id)); }),
        (HonestFailure, "wrongly refused", |s, _| refuse(s, Refusal::BadSignature)),
        (HonestFailure, "wrongly refused", |s, _| refuse(s, Refusal::Expired)),
        (HonestFailure, "wrongly refused", |s, _| refuse(s, Refusal::LivesTooLong)),
        (HonestFailure, "wrongly refused", |s, _| refuse(s, Refusal::Denied)),
        (HonestFailure, "wrongly refused", |s, _| refuse(s, Refusal::NoPayment { step: 2 })),
    ]);
}

#[test]
fn a_plain_sequencer_is_counted_in_full_but_described_in_part() {
    let (mut story, _) = history();
    story.applies(7, vec![Step { action: sb_protocol::action::ISSUE, ..pay(Issuer, Ann, 900) }]);
    for _ in 0..30 {
        story.applies(8, checkout(Ann, 0));
    }
    let verdict = story.verdict();
    let described = verdict.violations.iter().filter(|found| found.promise == NeverHalf).count() as u64;
    assert_eq!((verdict.half_applied, verdict.totals[&NeverHalf], described), (30, 30, Verdict::MAX_SHOWN));
}

#[test]
fn a_liar_excuses_only_what_it_has_the_power_to_break() {
    let passes_with =
        |story: &Story| [BUILDER, TICKETS, PAY, MARKET].map(|it| story.verdict_with_liar(Some(it)).is_ok());

    let (mut story, _) = history();
    let half = story.applies(8, checkout(Ann, 3));
    story.places.retain(|place| (place.part.id, place.ledger) != (half, TICKETS));
    assert_eq!(passes_with(&story), [true, true, false, false]);

    let (mut story, _) = history();
    let id = story.send(7000, checkout(Ann, 3), Answer::Acknowledged);
    story.see(8100, Seen::Status(id, Status::Failed(poor())));
    assert_eq!(passes_with(&story), [false, false, true, false]);

    let (mut story, cast) = history();
    story.place(cast.bundle, 8, None);
    assert_eq!(passes_with(&story), [false; 4], "no liar makes a bundle land twice");
}
