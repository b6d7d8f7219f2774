//! Describes a replica's members, and what it waits for.

use crate::{
    MemberStatus, Standing,
    consensus::{Consensus, Local},
    status::ADVICE,
};

pub(super) fn members(consensus: &Consensus, me: u16, now_ms: u64) -> Vec<MemberStatus> {
    let standing = |number| {
        let heard = || Some(consensus.peers().get(&number)?.recent_report(now_ms)?.standing);
        if number == me { Some(consensus.standing()) } else { heard() }
    };
    let member = |number| MemberStatus {
        number,
        voter: consensus.members().voters.contains(&number),
        standing: standing(number),
        is_disk_hung: consensus.is_disk_hung(number),
        matched_index: consensus.matched(number),
    };
    consensus.members().all().map(member).collect()
}

pub(super) fn waiting_for(consensus: &Consensus, local: Local, bytes_to_fetch: u64) -> Option<String> {
    let (unanswered, disputed_by) = (consensus.unanswered(), consensus.disputed_by());
    Some(match consensus.standing() {
        _ if consensus.is_recovering() => format!("{}, in its recovery", consensus.recovery()?.step),
        Standing::Diverged => "an operator, since its state has diverged from its group's: give it the same \
                               program as its peers, then run `superbuilder admin rebuild` on it"
            .into(),
        _ if !disputed_by.is_empty() => format!(
            "a majority to agree, since its state differs from that of replicas {disputed_by:?}: start any \
             that is down, or correct the wrong ones and run `superbuilder admin rebuild` on them"
        ),
        Standing::Good if consensus.is_own_disk_hung() => "its disk to save its log".into(),
        Standing::Good if consensus.leader().is_some() => format!("{} entries that it lacks", consensus.entries_far_behind()?),
        _ if consensus.stoppage().is_some() => format!("a disk that it has lost, or a recovery: {ADVICE}"),
        _ if consensus.is_left_out() => {
            "its group to add it: run `superbuilder admin finish`, unless a command still runs".into()
        }
        Standing::Good => "a leader, which takes a majority in good standing".into(),
        Standing::Retired => "nothing: it has been removed from its group".into(),
        Standing::Loading => "its state to load".into(),
        Standing::Fetching if bytes_to_fetch > 0 && !consensus.has_leader_committed() => format!(
            "{bytes_to_fetch} bytes of state from its peers. If none has them, start one on a sound disk, or \
             else {ADVICE}"
        ),
        Standing::Fetching if bytes_to_fetch > 0 => format!("{bytes_to_fetch} bytes of state from its peers"),
        Standing::Fetching if !unanswered.is_empty() && consensus.leader().is_none() => format!(
            "a peer's checkpoint, and replicas {unanswered:?} have not answered. If none has one, start one on \
             a sound disk, or else {ADVICE}"
        ),
        Standing::Fetching => "a peer's checkpoint".into(),
        Standing::Probing if unanswered.is_empty() && consensus.awaits_witness() && consensus.is_unused() => {
            "its witnesses to show that its group is new: at a network's first start, start every replica of every \
             group. If some cannot be, and this group has never served, run `superbuilder admin vouch`"
                .into()
        }
        Standing::Probing if consensus.awaits_witness() && consensus.have_archives_gone_back() => {
            "a witness that has not gone back, since its archives have lost part of its log. If other groups are on old \
             disks too, only `superbuilder restore` is safe"
                .into()
        }
        Standing::Probing if unanswered.is_empty() && consensus.awaits_witness() => {
            "a witness to show that its group has not gone back: start two of its archives, a builder group for a \
             ledger, or a ledger for a builder group. If none can be, and no disk is from a backup, run `superbuilder admin vouch`"
                .into()
        }
        Standing::Probing if unanswered.is_empty() => {
            "a peer that still has the committed log, or a recovery".into()
        }
        Standing::Probing => {
            format!(
                "an answer from replicas {unanswered:?}, a leader's admission, or a recovery. If most replicas run, and \
                 no disk is from a copy, `superbuilder admin vouch --no-disk-is-old` ends the wait"
            )
        }
        Standing::CatchingUp => match (consensus.missing_index(), consensus.unreached_floor_index()) {
            (Some(index), _) => format!("a peer that has entry {index}, or a recovery"),
            (None, Some(index)) => format!("its log to reach entry {index}"),
            (None, None) => format!("entries after {} to be applied", local.applied),
        },
    })
}
