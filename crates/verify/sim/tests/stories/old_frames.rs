//! Frames from before a group had archives get hashes through its log.

use sb_group::{HistoryMessage, Message};
use sb_protocol::NodeId;
use sb_sim::Story;
use sb_store::{Manifest, Verdict, fetch};

use crate::{CASH, CASH_AND_TICKETS, genesis};

/// How many ranges of a replica's checkpoint no archive's copy could be judged of. All the others must be genuine.
fn unhashed(story: &Story, id: NodeId) -> usize {
    let disk = story.back_up(id);
    let manifest = Manifest::read(&disk).unwrap().unwrap();
    assert!(manifest.is_borne_out_by(&disk).unwrap());
    let judge = |range| manifest.judge(&disk, range, &fetch::serve(&disk, range).unwrap()).unwrap();
    fetch::ranges(&manifest).filter(|&range| matches!(judge(range), Verdict::Unhashed(_))).count()
}

#[test]
fn old_frames_get_hashes_only_on_a_majoritys_word() {
    let network = Story::network(&CASH_AND_TICKETS);
    let mut story = Story::found_with_tiny_files(0, network, genesis(200, 10_000));
    story.lose(|_, _, _, it| matches!(it, Some(Message::History(HistoryMessage::HashesConfirmed(_)))));
    story.wait_ms(20_000);
    let before = unhashed(&story, story.members(CASH)[0]);
    assert!(before > 2, "the genesis is written before the archives are named");
    story.wait_ms(20_000);
    assert_eq!(unhashed(&story, story.members(CASH)[0]), before);

    story.heal();
    let leader = story.leader(CASH);
    story.wait_ms(2100);
    story.kill(leader);
    story.wait_ms(1000);
    story.boot(leader);
    story.wait_ms(40_000);
    story.members(CASH).into_iter().for_each(|id| assert_eq!(unhashed(&story, id), 0, "{id}"));
}
