//! A builder group restarts after an instalment, while another ledger of the instalment's bundles is down.

use sb_client::api::{GetPart, GetSettledCertificate};
use sb_host::{MemoryDisk, Point};
use sb_protocol::{BundleId, Decision, PartStatus};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, THREE_LEDGERS, TICKETS, is_certificate, is_offer,
    machines::boot,
    purchases::{buy, ending, pay_twice, start},
};

/// `CASH` settles a purchase by an instalment, which `TICKETS` does not get, while a bundle with `FEES` waits for
/// a vote. `TICKETS` goes down, and the builder group restarts on its own disks. Also returns an earlier backup.
fn restart_after_an_instalment() -> (Story, BundleId, u64, MemoryDisk) {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let builders = story.members(BUILDER);
    let backup = story.back_up(builders[0]);
    let (id, payments) = (buy(&mut story, 1), pay_twice(&mut story, 2));
    story.send(&payments).unwrap();
    story.lose(|_, _, to, message| {
        to.group == FEES && is_offer(message) || to.group == TICKETS && is_certificate(message)
    });
    story.wait_for("an instalment", |story| story.times_reached(Point::Instalment) > 0);
    builders.iter().chain(&story.members(TICKETS)).for_each(|&id| story.kill(id));
    story.heal();
    story.wait_ms(1000);
    let Ok(PartStatus::Included { height }) = story.ask(0, GetPart { ledger: CASH, id }) else {
        panic!("the story needs the payment to have landed");
    };
    builders.iter().for_each(|&id| story.boot(id));
    story.wait_ms(5000);
    (story, id, height, backup)
}

#[test]
fn a_ledger_shows_the_certificate_that_committed_its_part() {
    let (mut story, id, height, _) = restart_after_an_instalment();
    let query = GetSettledCertificate { group: BUILDER, height, ledger: CASH, disowned: false };
    let certificate = story.ask(0, query).unwrap();
    assert!(certificate.parts.contains(&(id, Decision::Committed)), "it shows what has landed as open");
}

#[test]
fn what_an_instalment_committed_before_a_restart_stays_whole_through_an_override() {
    let (mut story, id, _, backup) = restart_after_an_instalment();
    let builders = story.members(BUILDER);
    builders.iter().for_each(|&id| story.kill(id));
    story.wait_ms(100);
    story.swap_disk(builders[0], &backup);
    story.boot(builders[0]);
    boot(&mut story, &[TICKETS]);
    story.wait_ms(3000);
    story.begin_recovery(builders[0]);
    story.wait_ms(10_000);
    assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([true; 2], true), "it is half applied");
}
