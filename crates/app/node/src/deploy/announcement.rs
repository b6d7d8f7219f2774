//! Adding a builder group, so that no bundle ever has two homes, wherever the operator is interrupted.
//!
//! The group is first only announced, with the expiry from which it is to take its share. The old
//! groups then save nothing of that share, and nobody else acts on it. It is confirmed once they are all
//! seen to have committed that before they could save a bundle that expires so late. Until then
//! the expiry is put off as often as it takes. Afterwards a node that is behind can only refuse.

use std::time::SystemTime;

use anyhow::{Result, bail, ensure};
use sb_group::LATEST_EXPIRY_GAUGE;
use sb_protocol::{BuilderInfo, Name, NodeId, format::Format};

use super::standing::GroupStanding;
use super::{Deployment, changes::NO_KEY_YET};
use crate::admin::{Admin, NodeStatus};
use crate::{Announcement, OperatorFolder};

/// The share of a group that nobody is waiting for any more.
const NEVER_S: u32 = u32::MAX;
/// The share begins after the latest of all clocks, and once it is confirmed it can never be brought forward.
const MAX_CLOCK_ERROR_MS: u64 = 60_000;
/// Nor may what was saved under wrong clocks put it off by more than this.
const MAX_DELAY_S: u64 = 86_400;

impl Deployment {
    /// Announces a builder group, whose share begins with the bundles that can be sent `notice_s`
    /// from now, or later. Returns its replicas, for [`Deployment::finish`].
    pub fn add_builder_group(
        &mut self,
        name: Name,
        replicas: u16,
        hosts: &[Name],
        notice_s: u32,
    ) -> Result<Vec<NodeId>> {
        self.check_name_is_free(name)?;
        ensure!(self.file.announcement.is_none(), "another builder group is being added: finish that first");
        // An absent owner's ledger takes no bundle anyway, and fetches the revision from its archives once it is back.
        // The last release does not, and it may still run that.
        let may_be_away = |group| {
            self.standing(group) == GroupStanding::Absent && self.file.format_number() > Format::OLDEST_RUN
        };
        let is_needed = |group| Some(group) != self.file.new_ledger() && !may_be_away(group);
        if let Some(id) = self.missed().find(|id| is_needed(id.group)) {
            bail!("every node must be up to learn of a new builder group, and {id} does not answer");
        }
        let from_expiry_s = self.latest_expiry_s()?.saturating_add(notice_s);
        self.file.network.builders.push(BuilderInfo {
            name,
            key: NO_KEY_YET,
            members: Vec::new(),
            from_expiry_s,
        });
        let added = self.grow(name, replicas.into(), hosts)?;
        self.begin_founding(name)?;
        self.file.announcement = Some(Announcement { notice_s });
        let key = self.draw_key(name)?;
        self.file.network.builders.last_mut().expect("it has just been added").key = key;
        self.save_revision().map(|()| added)
    }

    /// For a command that gives up. Once the notice ran out, the old groups would refuse the announced
    /// share with nobody to take it. So it is put off until [`Deployment::finish`] is called again.
    pub async fn suspend_announcement(operator: OperatorFolder) -> Result<()> {
        let mut turn = Self::take_turn(operator)?;
        let announced = turn.file.announcement.and(turn.file.network.builders.last_mut());
        if let Some(announced) = announced {
            announced.from_expiry_s = NEVER_S;
            turn.save_revision()?;
            turn.publish(&turn.admin()?, turn.file.members()).await;
        }
        Ok(())
    }

    /// Puts the announced share off if half its notice is gone, or else confirms it if the new group is
    /// founded and every builder group has committed and archived it.
    pub(super) async fn advance_announcement(&mut self, admin: &Admin) -> Result<()> {
        let Some(Announcement { notice_s }) = self.file.announcement else { return Ok(()) };
        let mut may_confirm = self.announcement_awaits().is_none();
        for group in &self.file.network.builders {
            may_confirm = may_confirm && self.has_archived(admin, group.name).await;
        }
        let latest_expiry_s = self.latest_expiry_s()?;
        let announced = self.file.network.builders.last_mut().expect("the file has been checked");
        let is_too_near = announced.from_expiry_s <= latest_expiry_s.saturating_add(notice_s / 2);
        if is_too_near || announced.from_expiry_s == NEVER_S {
            announced.from_expiry_s = latest_expiry_s.saturating_add(notice_s.max(1));
        } else if may_confirm {
            tracing::info!(
                "{} takes its share of the bundles that expire from {} s since 1970 on, which is in {} s",
                announced.name,
                announced.from_expiry_s,
                u64::from(announced.from_expiry_s)
                    .saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?.as_secs())
            );
            (self.file.announcement, self.estate.is_held_back) = (None, true);
        } else {
            return Ok(());
        }
        self.save_revision()
    }

    /// What keeps the announced group from being confirmed, if anything.
    pub(super) fn announcement_awaits(&self) -> Option<String> {
        let new = self.file.new_builder()?;
        if self.file.founding.contains(&new) {
            return Some(format!("every replica of {new} to be ready"));
        }
        // With a second builder group, there are no more rounds.
        let ends_rounds = self.file.round_ms > 0 && self.file.network.builders.len() == 2;
        if let Some(frail) = self.first_frail(self.file.network.groups()).filter(|_| ends_rounds) {
            return Some(format!("{frail} to be able to learn that rounds end: {}", self.way_on(frail)));
        }
        let unaware = self.file.network.builders.iter().find(|group| !self.has_committed(group.name))?;
        Some(format!("{} to commit the share of {new}", unaware.name))
    }

    /// No bundle that the nodes have saved so far expires later.
    fn latest_expiry_s(&self) -> Result<u32> {
        let own_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        for NodeStatus { id, time_ms, .. } in &self.answers {
            let off_ms = time_ms.abs_diff(own_ms);
            ensure!(
                off_ms <= MAX_CLOCK_ERROR_MS,
                "the time of {id} is {} s from this machine's: mend the wrong clock first",
                off_ms / 1000
            );
        }
        let now_ms = self.answers.iter().map(|status| status.time_ms).fold(own_ms, u64::max);
        let by_clock_s = now_ms.div_ceil(1000) + u64::from(self.file.network.max_lifetime_s);
        // A group's clocks may have been ahead, or the lifetime longer. A replica that is behind tells too little,
        // but the share is confirmed only by a survey in which each group's leader has committed the announcement.
        let builders = self.answers.iter().filter(|it| self.file.network.builder(it.id.group).is_some());
        let gauges = builders.filter_map(|it| it.role.gauges.get(LATEST_EXPIRY_GAUGE));
        let saved_s = gauges.map(|&second| second as u64).fold(by_clock_s, u64::max);
        ensure!(
            saved_s <= by_clock_s + MAX_DELAY_S,
            "a bundle that was saved under wrong clocks expires only in {} hours, and a new builder group could take \
             no bundle before that: add it within a day of then",
            (saved_s - now_ms / 1000) / 3600
        );
        Ok(saved_s.try_into()?)
    }
}
