//! What many stories do to whole groups of machines.

use sb_group::RecoveryStatus;
use sb_host::MemoryDisk;
use sb_protocol::{Name, NodeId};
use sb_replica::Operation;
use sb_sim::Story;

/// Copies of some machines' disks.
pub(crate) type Backups = Vec<(NodeId, MemoryDisk)>;

/// The members of these `groups`, among which may be the gateways and the archives.
pub(crate) fn nodes(story: &Story, groups: &[Name]) -> Vec<NodeId> {
    groups.iter().flat_map(|&group| story.members(group)).collect()
}

pub(crate) fn follower(story: &mut Story, group: Name) -> NodeId {
    let leader = story.leader(group);
    story.members(group).into_iter().find(|&id| id != leader).unwrap()
}

pub(crate) fn kill(story: &mut Story, groups: &[Name]) {
    nodes(story, groups).into_iter().for_each(|id| story.kill(id));
}

/// The same, and waits until their last messages have arrived.
pub(crate) fn switch_off(story: &mut Story, groups: &[Name]) {
    kill(story, groups);
    story.wait_ms(100);
}

pub(crate) fn boot(story: &mut Story, groups: &[Name]) {
    nodes(story, groups).into_iter().for_each(|id| story.boot(id));
}

pub(crate) fn kill_peers(story: &mut Story, survivor: NodeId) {
    story.members(survivor.group).into_iter().filter(|&id| id != survivor).for_each(|id| story.kill(id));
}

pub(crate) fn back_up(story: &Story, groups: &[Name]) -> Backups {
    nodes(story, groups).into_iter().map(|id| (id, story.back_up(id))).collect()
}

/// Gives machines that are down their `backups`, and returns the disks that they had.
pub(crate) fn put_back(story: &mut Story, backups: &[(NodeId, MemoryDisk)]) -> Backups {
    backups.iter().map(|(id, disk)| (*id, story.swap_disk(*id, disk))).collect()
}

/// The operator says that no disk of `group` is from a backup.
pub(crate) fn vouch_for(story: &mut Story, group: Name) {
    story.members(group).into_iter().for_each(|id| assert!(story.operate(id, Operation::Vouch)));
}

/// Whether a replica of `group` says that it has stopped rather than go back.
pub(crate) fn has_stopped(story: &Story, group: Name) -> bool {
    story.members(group).into_iter().filter_map(|id| story.replica(id)).any(|it| it.stoppage.is_some())
}

/// The other replicas die, and no more messages are lost. The operator takes 3 s to notice.
pub(crate) fn kill_all_but(story: &mut Story, survivor: NodeId) {
    kill_peers(story, survivor);
    story.heal();
    story.wait_ms(3000);
}

/// Lets `duration_ms` pass, within which the group must have been recovered on `survivor`.
#[track_caller]
pub(crate) fn recover_within(story: &mut Story, survivor: NodeId, duration_ms: u64) {
    let end_ms = story.now_ms() + duration_ms;
    story.recover(survivor);
    story.wait_ms(end_ms.checked_sub(story.now_ms()).expect("the recovery is late"));
}

#[track_caller]
pub(crate) fn override_on(story: &mut Story, survivor: NodeId) {
    kill_all_but(story, survivor);
    recover_within(story, survivor, 5000);
}

/// A ledger's recovery lists no single, but cannot answer for a gateway that is down or has restarted. The operator consents.
#[track_caller]
pub(crate) fn accept_doubt(story: &mut Story, survivor: NodeId) {
    assert_eq!(story.await_recovery(survivor), RecoveryStatus::NeedsConsent { lost: 0, is_complete: false });
    assert!(story.operate(survivor, Operation::AcceptLoss));
}

/// [`recover_within`], for a ledger whose gateways have restarted.
#[track_caller]
pub(crate) fn recover_in_doubt_within(story: &mut Story, survivor: NodeId, duration_ms: u64) {
    let end_ms = story.now_ms() + duration_ms;
    story.begin_recovery(survivor);
    if matches!(story.await_recovery(survivor), RecoveryStatus::NeedsConsent { .. }) {
        accept_doubt(story, survivor);
    }
    story.finish_recovery(survivor);
    story.wait_ms(end_ms.checked_sub(story.now_ms()).expect("the recovery is late"));
}

/// Gives a group that has only `survivor` the replicas 3 and 4, and waits until they vote.
pub(crate) fn grow_back(story: &mut Story, survivor: NodeId) {
    story.revise(|network| network.members_mut(survivor.group).unwrap().extend([3, 4]));
    for number in [3, 4] {
        assert!(story.operate(survivor, Operation::AddMember(number)));
        story.wait_for("its vote", |story| {
            story.replica(survivor).unwrap().members.iter().any(|it| it.number == number && it.voter)
        });
    }
}
