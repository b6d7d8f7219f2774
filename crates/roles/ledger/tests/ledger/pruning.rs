//! What is older than the retention reads as pruned, never as unknown, and never runs again.

use sb_group::{Request, Response, Trouble};
use sb_protocol::{Decision::*, PartStatus, Refusal, Status, Veto};

use crate::{
    cast::*,
    net::Net,
    rounds::{self, end_of},
};

/// Long enough for a bundle that lives 20 s to be pruned.
const LONG_MS: u64 = (20 + RETENTION_S as u64 + 5) * 1000;

#[test]
fn a_pruned_single() {
    let mut net = Net::start();
    let single = net.sign(&ALICE, pay(&ALICE, 10));
    net.save(&single).unwrap();
    let height = net.next_block();

    // It has expired, and only the disk knows of it.
    net.wait_ms(LONG_MS / 2);
    assert_eq!(net.save(&single), Ok(Status::Applied { at: height }));
    assert_eq!(net.block(CASH, height).unwrap().own[0].id, single.id);

    net.wait_ms(LONG_MS / 2);
    for _ in ["before", "after a restart"] {
        assert_eq!((net.status(&single), net.save(&single)), (Status::Pruned, Err(Refusal::Expired)));
        assert_eq!(net.block(CASH, height), Err(Trouble::Pruned));
        net.next_slot();
        assert_eq!(net.owns(&ALICE), (90, 0));
        net.restart(CASH);
    }
}

#[test]
fn a_pruned_bundle() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    net.land(&sale);
    net.wait_ms(LONG_MS + 900);
    assert_eq!(net.part(CASH, &sale), Ok(PartStatus::Pruned));

    let again = net.link(&[&sale]);
    assert_eq!([again.vetoes(CASH), again.vetoes(TICKETS)], [[(0, Veto::NotNow)]; 2]);
    net.decide(&again, &[Committed]);
    assert_eq!(net.owns(&ALICE), (70, 1));
}

#[test]
fn an_open_part_outlasts_its_expiry_and_the_retention_and_still_lands() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let link = net.link(&[&sale]);
    net.wait_ms(LONG_MS);
    assert_eq!(net.part(CASH, &sale), Err(Trouble::InDoubt));

    net.next_slot();
    net.decide(&link, &[Committed]);
    assert_eq!(net.owns(&ALICE), (70, 1));
    assert_eq!(net.block(CASH, link.at(CASH).height).unwrap().linked[0].accepted(), [sale.id]);
    net.wait_ms(u64::from(RETENTION_S) * 1000 - 2000);
    assert_eq!(net.part(CASH, &sale), Ok(PartStatus::Included { height: link.at(CASH).height }));
    let proof = net.ask(gateway(), CASH, Request::PartProof(sale.id));
    assert!(matches!(proof, Response::PartProof(_)), "{proof:?}");
    net.wait_ms(4000);
    assert_eq!(net.part(CASH, &sale), Ok(PartStatus::Pruned));
}

#[test]
fn the_retention_of_a_part_that_a_round_has_landed_begins_when_its_link_ends() {
    let mut net = rounds::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let round = net.round(0, &[&sale]);
    net.decide(&round, &[Committed]);
    net.wait_ms(LONG_MS);
    assert_eq!(net.part(CASH, &sale), Ok(PartStatus::Included { height: round.at(CASH).height }));

    net.end(end_of(&round, CASH, &[(&sale, Committed)]), Vec::new()).unwrap();
    net.wait_ms(u64::from(RETENTION_S) * 1000 - 2000);
    let proof = net.ask(gateway(), CASH, Request::PartProof(sale.id));
    assert!(matches!(proof, Response::PartProof(_)), "{proof:?}");
    net.wait_ms(4000);
    assert_eq!(net.part(CASH, &sale), Ok(PartStatus::Pruned));
}

#[test]
fn a_part_that_has_landed_is_kept_while_another_of_its_block_is_open() {
    let mut net = Net::start();
    let brief = net.sign_for(BUILDER.group, 3, &ALICE, checkout(&ALICE, 1));
    let lasting = net.sign_for(BUILDER.group, 300, &BOB, checkout(&BOB, 1));
    let link = net.link(&[&brief, &lasting]);
    net.decide(&link, &[Committed, Open]);
    net.wait_ms(LONG_MS);
    net.decide(&link, &[Committed, Committed]);
    let proof = net.ask(gateway(), CASH, Request::PartProof(brief.id));
    assert!(matches!(proof, Response::PartProof(_)), "{proof:?}");
}

#[test]
fn an_answer_that_waited_for_the_disk_shows_that_a_notice_has_overtaken_it() {
    let mut net = Net::start();
    let old = net.sign(&ALICE, pay(&ALICE, 1));
    net.wait_ms(LONG_MS);
    let new = net.sign(&ALICE, pay(&ALICE, 2));

    net.node(CASH).hold_reads();
    let bundles = vec![old.to_signed(), new.to_signed()];
    let asked = net.send(
        gateway(),
        CASH,
        Request::Save { bundles, watch: true, within_ms: Vec::new(), senders: Vec::new() },
    );
    net.wait_ms(2000);
    net.node(CASH).release_reads();
    let Response::Saved(verdicts) = net.await_answer(asked) else { panic!("not an answer to a save") };
    assert!(matches!(verdicts[..], [Err(Refusal::Expired), Ok((_, Status::Pending(_)))]));
    assert_eq!(net.node(CASH).notices_stamped(), 0);

    assert!(net.status(&new).is_final());
    assert_eq!(net.node(CASH).notices_stamped(), 1);
}
