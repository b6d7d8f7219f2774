//! Lies about orders' references.

use sb_audit::Promise;
use sb_protocol::{Failure, Reason, Step};

use crate::{
    honest::assert_clean,
    story::{Who::*, *},
};

fn order(payer: Who, reference: &str) -> Vec<Step> {
    let payment = pay(payer, Shop, 1);
    vec![Step::reference(payment.ledger, payer.address(), &reference.parse().unwrap()), payment]
}

fn fails(story: &mut Story, steps: Vec<Step>, reason: Reason) {
    let failure = Failure::at(1, steps[0].ledger, reason);
    story.fails(2, steps, failure);
}

fn after_anns_order() -> Story {
    let mut story = Story::new();
    story.applies(1, order(Ann, "17"));
    story
}

#[test]
fn a_reference_is_used_up_for_its_signer_alone() {
    let mut story = after_anns_order();
    fails(&mut story, order(Ann, "17"), Reason::ReferenceUsed);
    story.applies(3, order(Bob, "17"));
    assert_clean(&story);
}

#[test]
fn each_lie_breaks_its_promise() {
    let elsewhere = || vec![Step { ledger: POINTS, ..order(Ann, "17").remove(0) }, pay(Ann, Shop, 1)];
    let check = |promise, lie: &dyn Fn(&mut Story)| {
        let mut story = after_anns_order();
        lie(&mut story);
        let violations = story.verdict().violations;
        assert!(violations.iter().any(|it| it.promise == promise), "{promise}: {violations:?}");
    };
    check(Promise::Once, &|story| _ = story.applies(2, order(Ann, "17")));
    check(Promise::Once, &|story| _ = story.applies(2, elsewhere()));
    check(Promise::HonestFailure, &|story| fails(story, order(Ann, "18"), Reason::ReferenceUsed));
    check(Promise::HonestFailure, &|story| fails(story, order(Bob, "17"), Reason::ReferenceUsed));
    check(Promise::HonestFailure, &|story| fails(story, order(Ann, "18"), Reason::TooManyReferences));
}
