//! Promise 5 while a leader is busy, as when a builder is back from an outage and stages all that has piled up.

use sb_group::{Request, Response};
use sb_protocol::{Refusal, SignedBundle, Status, Wallet};

use crate::{
    cast::*,
    net::{Asked, Net},
};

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

fn save(net: &mut Net, bundles: Vec<SignedBundle>) -> Asked {
    net.send(
        gateway(),
        CASH,
        Request::Save { bundles, watch: false, within_ms: Vec::new(), senders: Vec::new() },
    )
}

/// Whether each was saved.
fn saved(answer: Option<Response>) -> Vec<bool> {
    let Some(Response::Saved(verdicts)) = answer else { panic!("no verdicts: {answer:?}") };
    verdicts.iter().map(Result::is_ok).collect()
}

#[test]
fn a_call_behind_stalled_checks_is_refused_in_time_and_costs_no_check() {
    let mut net = Net::start();
    let [first, second] = [600, 1]
        .map(|count| Vec::from_iter((0..count).map(|_| net.sign(&ALICE, pay(&ALICE, 1)).to_signed())));
    net.node(CASH).check_on_one_core();
    let first = save(&mut net, first);
    net.node(CASH).stall_checks(3000);
    let (jobs, second) = (net.node(CASH).singles_jobs(), save(&mut net, second));
    net.wait_ms(1900);
    assert_eq!(saved(net.answer(second)), [false]);
    net.wait_ms(1500);
    assert_eq!((saved(net.answer(first)), net.node(CASH).singles_jobs()), (vec![true; 600], jobs));
}

#[test]
fn a_copy_of_a_single_whose_check_was_slow_costs_no_check_unless_it_differs() {
    let mut net = Net::start();
    let [single, other] = [(); 2].map(|()| net.sign(&ALICE, pay(&ALICE, 1)).to_signed());
    net.node(CASH).check_on_one_core();
    save(&mut net, vec![single.clone()]);
    net.node(CASH).stall_checks(400);
    net.wait_ms(500);
    let (jobs, copy) = (net.node(CASH).singles_jobs(), save(&mut net, vec![single.clone()]));
    net.wait_ms(100);
    assert_eq!((saved(net.answer(copy)), net.node(CASH).singles_jobs()), (vec![true], jobs));

    let forged = SignedBundle { signatures: other.signatures.clone(), ..single.clone() };
    let mixed = save(&mut net, vec![forged, single, other]);
    net.wait_ms(100);
    assert_eq!(saved(net.answer(mixed)), [false, true, true]);
}
