//! Promise 5 while a leader is busy, as when a builder is back from an outage and stages all that has piled up.

use sb_group::{Request, Response};
use sb_protocol::{Refusal, SignedBundle, Status, Wallet};

use crate::{cast::*, net::Net};

/// The builder keeps as much unanswered as it may, while 50 wallets a second each send one single.
fn singles_refused_beside(backlog: usize) -> usize {
    let mut net = Net::start();
    let sales: Vec<SignedBundle> =
        (0..backlog).map(|_| net.sign(&ALICE, checkout(&ALICE, 1)).to_signed()).collect();
    let mut batches = sales.chunks(Request::MAX_BATCH_WEIGHT / CHECKOUT_WEIGHT);
    let (mut staging, mut saving) = (Vec::new(), Vec::new());
    net.node(CASH).check_on_one_core();
    for number in 0..100 {
        staging.retain(|&asked| net.answer(asked).is_none());
        for batch in
            batches.by_ref().take(Request::MAX_STAGING_WEIGHT / Request::MAX_BATCH_WEIGHT - staging.len())
        {
            staging.push(net.send(
                BUILDER,
                CASH,
                Request::Stage { bundles: batch.to_vec().into(), forget: Vec::new() },
            ));
        }
        let wallet = Wallet::derive(0, "crowd", number);
        let bundles = vec![net.sign(&wallet, pay(&wallet, 1)).to_signed()];
        saving.push(net.send(
            gateway(),
            CASH,
            Request::Save { bundles, watch: false, within_ms: Vec::new(), senders: Vec::new() },
        ));
        net.wait_ms(20);
        let mut older = saving.iter().rev().skip(4);
        assert!(
            older.all(|&asked| net.answer(asked).is_some()),
            "a single has waited 100 ms behind the backlog"
        );
    }
    let answers = saving.into_iter().map(|asked| net.await_answer(asked));
    answers.filter(|answer| !matches!(answer, Response::Saved(verdicts) if verdicts[0].is_ok())).count()
}

#[test]
fn singles_are_not_refused_because_a_builder_stages_its_backlog() {
    assert_eq!([0, 16_384].map(singles_refused_beside), [0, 0]);
}

/// The second single is checked too soon after the first for an entry of its own, and the leader's next turn is in the next slot.
#[test]
fn a_single_that_was_taken_just_before_a_cut_is_in_that_cut() {
    let mut net = Net::start();
    let singles = [(); 2].map(|()| net.sign(&ALICE, pay(&ALICE, 1)));
    net.wait_ms(990 - net.ms_into_slot());
    let [_, second] = singles.each_ref().map(|single| {
        let save = Request::Save {
            bundles: vec![single.to_signed()],
            watch: false,
            within_ms: vec![500],
            senders: Vec::new(),
        };
        net.send(gateway(), CASH, save)
    });
    assert!(net.answer(second).is_none(), "the test needs it not to be saved yet");

    let at = net.next_block();
    net.wait_ms(100);
    assert_eq!(singles.map(|single| net.status(&single)), [Status::Applied { at }; 2]);
}

/// What is refused after its check must be in no entry, and a repeat of what is saved must not be refused there.
#[test]
fn a_single_whose_check_outlasts_its_cut_is_refused_unless_it_is_saved_already() {
    let mut net = Net::start();
    let [saved, late] = [(); 2].map(|()| net.sign(&ALICE, pay(&ALICE, 1)));
    net.save(&saved).unwrap();
    net.wait_ms(990 - net.ms_into_slot());
    net.node(CASH).check_on_one_core();
    // Three jobs of checks, which end after the cut.
    let bundles = [vec![saved.to_signed()], vec![late.to_signed(); 150]].concat();
    let save =
        Request::Save { within_ms: vec![500; bundles.len()], bundles, watch: false, senders: Vec::new() };

    let Response::Saved(verdicts) = net.ask(gateway(), CASH, save) else { panic!("no verdicts") };
    assert!(matches!(verdicts[0], Ok((_, Status::Applied { .. }))));
    assert!(verdicts[1..].iter().all(|it| matches!(it, Err(Refusal::Overloaded { .. }))));
    net.wait_ms(2000);
    assert_eq!(net.status(&late), Status::Unknown);
}
