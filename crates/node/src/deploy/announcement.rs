//! Adding a builder group, so that no bundle ever has two homes, wherever the operator is interrupted.
//!
//! The group is first only announced, with the expiry from which it is to take its share. The old
//! groups then save nothing of that share, and nobody else acts on it. It is confirmed once all their
//! replicas are seen to have heard before they could save a bundle that expires so late. Until then
//! the expiry is put off as often as it takes. Afterwards a node that is behind can only refuse.

use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use sb_protocol::{BuilderInfo, Name, NodeId};

use super::Deployment;
use crate::admin::NodeStatus;
use crate::{Announcement, OperatorFolder};

/// The share of a group that nobody is waiting for any more.
const NEVER_S: u32 = u32::MAX;
/// The share begins after the latest of all clocks, and once it is confirmed it can never be brought forward.
const MAX_CLOCK_ERROR_MS: u64 = 60_000;

impl Deployment {
    /// Announces a builder group, whose share begins with the bundles that can be sent `notice_s`
    /// from now, or later. Returns its replicas, for [`Deployment::finish`].
    pub async fn add_builder_group(
        &mut self,
        name: Name,
        replicas: u16,
        hosts: &[Name],
        notice_s: u32,
    ) -> Result<Vec<NodeId>> {
        ensure!(self.role(name).is_err(), "there is a group {name} already");
        ensure!(self.file.announcement.is_none(), "another builder group is being added: finish that first");
        let serving = self.file.members().into_iter().filter(|id| Some(id.group) != self.file.new_ledger());
        let statuses = self.operator.admin()?.statuses(serving).await;
        let answers: Result<Vec<_>, _> = statuses.into_values().collect();
        let answers = answers.context("every node must be up to learn of a new builder group")?;
        let from_expiry_s = self.latest_expiry_s(&answers)?.saturating_add(notice_s);
        let key = self.operator.group_key(name)?;
        self.file.network.builders.push(BuilderInfo { name, key, members: Vec::new(), from_expiry_s });
        let added = self.grow(name, replicas.into(), hosts)?;
        self.file.founding.insert(name);
        self.file.announcement = Some(Announcement { notice_s });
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

    /// Puts the announced share off if half its notice is gone, or else confirms it if every builder
    /// replica has heard. The new group's must have too, so that its share does not wait for them.
    pub(super) fn advance_announcement(&mut self, answers: &[NodeStatus]) -> Result<()> {
        let Some(Announcement { notice_s }) = self.file.announcement else { return Ok(()) };
        let (latest_expiry_s, all_have_heard) =
            (self.latest_expiry_s(answers)?, self.unaware(answers).is_none());
        let announced = self.file.network.builders.last_mut().expect("the file has been checked");
        let is_too_near = announced.from_expiry_s <= latest_expiry_s.saturating_add(notice_s / 2);
        if is_too_near || announced.from_expiry_s == NEVER_S {
            announced.from_expiry_s = latest_expiry_s.saturating_add(notice_s.max(1));
        } else if all_have_heard {
            tracing::info!(
                "{} takes its share of the bundles that expire from {} s since 1970 on",
                announced.name,
                announced.from_expiry_s
            );
            self.file.announcement = None;
        } else {
            return Ok(());
        }
        self.save_revision()
    }

    /// A builder replica that the announcement waits for, if `group` is the one announced.
    pub(super) fn awaited_by(&self, group: Name, answers: &[NodeStatus]) -> Option<String> {
        self.file.announcement.and(self.file.network.builders.last()).filter(|last| last.name == group)?;
        self.unaware(answers).map(|id| format!("{id} to hear of {group}"))
    }

    fn unaware(&self, answers: &[NodeStatus]) -> Option<NodeId> {
        let network = &self.file.network;
        let has_heard =
            |id| answers.iter().any(|status| (status.id, status.revision) == (id, network.revision));
        self.file.members().into_iter().find(|&id| network.builder(id.group).is_some() && !has_heard(id))
    }

    /// No bundle that these nodes have saved so far expires later.
    fn latest_expiry_s(&self, answers: &[NodeStatus]) -> Result<u32> {
        let own_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        for NodeStatus { id, time_ms, .. } in answers {
            let off_ms = time_ms.abs_diff(own_ms);
            ensure!(
                off_ms <= MAX_CLOCK_ERROR_MS,
                "the time of {id} is {} s from this machine's: mend the wrong clock first",
                off_ms / 1000
            );
        }
        let now_ms = answers.iter().map(|status| status.time_ms).fold(own_ms, u64::max);
        Ok((now_ms.div_ceil(1000) + u64::from(self.file.network.max_lifetime_s)).try_into()?)
    }
}
