//! No request makes a ledger do more than a bounded amount of work.

use sb_execution::kinds::{Money, Ticketing};
use sb_group::{Request, Response, Trouble};
use sb_protocol::{Address, BundleId, NodeId, Refusal, Step, action};

use crate::{cast::*, net::Net};

fn is_turned_down(net: &mut Net, from: NodeId, request: Request) -> bool {
    let asked = net.send(from, TICKETS, request);
    net.wait_ms(1500);
    matches!(net.answer(asked), None | Some(Response::Trouble(Trouble::Rejected)))
}

#[test]
fn a_request_that_repeats_a_key_or_an_id_a_million_times_is_turned_down() {
    let mut net = Net::start();
    let keys = |count| vec![Ticketing::event(GIG); count];
    let requests = [
        (gateway(), Request::Look { keys: keys(1_000_000), patient: false }),
        (gateway(), Request::Look { keys: keys(5_000), patient: true }),
        (BUILDER, Request::Look { keys: keys(1_000_000), patient: false }),
        (
            BUILDER,
            Request::Read { slot: net.slot() + 1, keys: keys(1_000_000), close_ms: 0, unconfirmed: false },
        ),
        (
            BUILDER,
            Request::Stage { bundles: Vec::new().into(), forget: vec![BundleId::default(); 1_000_000] },
        ),
    ];
    for (number, (from, request)) in requests.into_iter().enumerate() {
        assert!(is_turned_down(&mut net, from, request), "request {number}");
    }
    let largest = Request::Look { keys: vec![Money::balance(SHOP); 2000], patient: false };
    assert!(!is_turned_down(&mut net, gateway(), largest));
}

#[test]
fn a_batch_of_few_but_heavy_bundles_is_turned_down() {
    let mut net = Net::start();
    let bundles = vec![net.sign(&ALICE, gifts_of_seats()).to_signed(); 100];
    assert!(is_turned_down(
        &mut net,
        gateway(),
        Request::Save { bundles: bundles.clone(), watch: false, within_ms: Vec::new(), senders: Vec::new() }
    ));
    assert!(is_turned_down(
        &mut net,
        BUILDER,
        Request::Stage { bundles: bundles.into(), forget: Vec::new() }
    ));
}

fn gifts_of_seats() -> Vec<Step> {
    let gift = Step::new(TICKETS, action::GIVE_TICKET, ALICE.address());
    vec![Step { to: Address([9; 20]), asset: GIG, seat: 1, amount: 64, ..gift }; 3]
}

#[test]
fn heavy_singles_get_a_small_share_of_a_block_and_leave_the_rest_to_ordinary_ones() {
    let mut net = Net::start();
    net.next_slot();
    let heavy: Vec<_> = (0..60).map(|_| net.sign(&ALICE, gifts_of_seats()).to_signed()).collect();
    let asked: Vec<_> = heavy
        .chunks(20)
        .map(|batch| {
            net.send(
                gateway(),
                TICKETS,
                Request::Save {
                    bundles: batch.to_vec(),
                    watch: false,
                    within_ms: Vec::new(),
                    senders: Vec::new(),
                },
            )
        })
        .collect();
    let verdicts = asked.into_iter().flat_map(|asked| match net.await_answer(asked) {
        Response::Saved(verdicts) => verdicts,
        other => panic!("{other:?}"),
    });
    let refused = verdicts.filter(|verdict| matches!(verdict, Err(Refusal::Overloaded { .. }))).count();
    assert!((50..55).contains(&refused), "{refused} of 60 were refused");

    let gift = Step { from: BOB.address(), seat: 0, amount: 1, ..gifts_of_seats().remove(0) };
    let bundles = vec![net.sign(&BOB, vec![gift]).to_signed()];
    let response = net.ask(
        gateway(),
        TICKETS,
        Request::Save { bundles, watch: false, within_ms: Vec::new(), senders: Vec::new() },
    );
    assert!(matches!(response, Response::Saved(verdicts) if verdicts[0].is_ok()));
}
