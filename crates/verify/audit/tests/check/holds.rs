//! When `held` and `too_busy` are believed, each beside the nearest case in which they are not.

use sb_audit::{Answer, Promise};
use sb_protocol::{Failure, Name, Reason, Step, action};

use crate::{
    excuses::keeps,
    honest::held,
    story::{Who::*, *},
};

/// Seals a bundle with this `step` in slot 4. It is open through the next cut, and void in the end.
fn open(story: &mut Story, step: Step) {
    let other = if step.ledger == POINTS { PAY } else { POINTS };
    let elsewhere = Step::transfer(other, step.from, Shop.address(), 1);
    let bundle = story.send(3500, vec![step, elsewhere], Answer::Unknown);
    story.place(bundle, 4, Some(5500));
}

fn is_believed(story: &Story) -> bool {
    keeps(Promise::HonestFailure, &story.verdict())
}

#[test]
fn a_crowded_builder_may_fail_a_bundle_as_held_only_if_an_open_part_decides_it() {
    // Seven of these weigh enough to leave no room for one more, and six do not. Cat has 100, of which 30 are held.
    let passes = |count, slot, (payer, amount), holder: Name, lands: bool| {
        let mut story = Story::with_a_rival();
        // It shows that a failure in slot 1 came before slot 2.
        story.applies(2, vec![pay(Bob, Bob, 1)]);
        story.home = holder;
        if lands {
            story.applies(
                5,
                vec![pay(Cat, Shop, 30), Step::transfer(POINTS, Cat.address(), Shop.address(), 1)],
            );
        } else {
            open(&mut story, pay(Cat, Shop, 30));
        }
        story.home = BUILDER;
        let gift = Step::new(TICKETS, action::GIVE_TICKET, Who::address(payer));
        let gift = Step { to: Issuer.address(), asset: OPERA, seat: 1, amount: 64, ..gift };
        for _ in 0..count {
            story.fails(slot, [vec![pay(payer, Issuer, amount)], vec![gift.clone(); 3]].concat(), held());
        }
        is_believed(&story)
    };
    assert!(passes(7, 5, (Cat, 71), BUILDER, true));
    assert!(passes(7, 5, (Cat, 71), RIVAL, false));
    assert!(!passes(6, 5, (Cat, 71), RIVAL, false), "there is room for them to wait");
    assert!(!passes(7, 1, (Cat, 71), RIVAL, false), "nothing was open yet");
    assert!(!passes(7, 5, (Ann, 71), RIVAL, false), "they share no key");
    assert!(!passes(7, 5, (Cat, 70), RIVAL, false), "it is covered either way");
    assert!(!passes(7, 5, (Cat, 101), RIVAL, false), "it fails either way");
    assert!(!passes(7, 5, (Cat, 71), BUILDER, false), "their own home's part was void");
}

#[test]
fn a_single_is_held_on_a_cell_only_if_the_open_part_changes_what_it_comes_to() {
    let passes = |part: Step, single: Step| {
        let mut story = Story::new();
        let failure = Failure::at(1, single.ledger, Reason::Held);
        open(&mut story, part);
        story.fails(5, vec![single], failure);
        is_believed(&story)
    };
    let step = |ledger, action, from: Who, to: Who| Step {
        to: to.address(),
        ..Step::new(ledger, action, from.address())
    };
    let (name, take_over) = (
        |to| step(PAY, action::NAME_ISSUER, Issuer, to),
        Step::new(PAY, action::BECOME_ISSUER, Ann.address()),
    );
    assert!(passes(name(Ann), take_over.clone()));
    assert!(!passes(name(Bob), take_over), "Ann is not named either way");
    assert!(!passes(name(Ann), name(Bob)), "a single's write comes after the open part's");
}

/// Whether Bob's single may be `too_busy` beside these open `parts`, and so many `singles` of the same cut.
fn may_be_too_busy(parts: &[(usize, Step)], singles: (usize, Step)) -> bool {
    let mut story = Story::new();
    for (count, step) in parts {
        (0..*count).for_each(|_| open(&mut story, step.clone()));
    }
    (0..singles.0).for_each(|_| _ = story.applies(5, vec![singles.1.clone()]));
    story.fails(5, vec![pay(Bob, Issuer, 100)], Failure::at(1, PAY, Reason::TooBusy));
    is_believed(&story)
}

#[test]
fn a_single_is_too_busy_only_if_over_ten_open_parts_bear_on_it() {
    let passes = |parts: &[_]| may_be_too_busy(parts, (0, pay(Ann, Ann, 1)));
    assert!(passes(&[(11, pay(Bob, Cat, 1))]));
    assert!(
        passes(&[(10, pay(Ann, Cat, 1)), (1, pay(Bob, Ann, 1)), (1, pay(Cat, Bob, 110))]),
        "by its lenders"
    );
    assert!(!passes(&[(3, pay(Bob, Cat, 1))]), "three parts have eight fates");
    assert!(!passes(&[(10, pay(Ann, Shop, 1)), (1, pay(Bob, Cat, 1))]), "ten are on other accounts");
    assert!(!passes(&[(10, pay(Ann, Cat, 1)), (1, pay(Bob, Cat, 1))]), "ten only pay the same account");
}

#[test]
fn a_single_is_too_busy_among_many_singles_only_if_those_need_trials_too() {
    let passes = |parts, singles| may_be_too_busy(&[(parts, pay(Bob, Cat, 1))], singles);
    assert!(passes(3, (100, pay(Bob, Bob, 1))));
    assert!(!passes(3, (20, pay(Bob, Bob, 1))), "there is time to try each single");
    assert!(!passes(3, (100, pay(Ann, Ann, 1))), "no open part bears on the others");
    assert!(!passes(0, (100, pay(Bob, Bob, 1))), "nothing is open");
}
