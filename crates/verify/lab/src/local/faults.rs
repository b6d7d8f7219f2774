//! What can be done to a local network's nodes. Except for a burst, doing any of it twice is the same as doing it once.

use std::time::Duration;

use anyhow::{Context, Result};
use sb_host::Point;
use sb_node::admin::AdminError;
use sb_node::{NodeProcess, Strike, Switches};
use sb_protocol::NodeId;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::{LocalNetwork, Node};

/// Between attempts to reach a node that is still starting.
const RETRY: Duration = Duration::from_millis(20);
const SWITCH_PATIENCE: Duration = Duration::from_secs(10);

impl LocalNetwork {
    /// Sends SIGKILL at once, then waits until the process is gone and its files are still.
    pub async fn kill(&self, id: NodeId) {
        let Some(mut process) = self.node(id).process.take() else { return };
        process.kill();
        while process.exit_status().is_none() {
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// Starts the node on its data directory and its latest switches, unless it is running or revoked.
    pub fn restart(&self, id: NodeId) -> Result<()> {
        let mut node = self.node(id);
        if !node.is_revoked && node.process.as_mut().is_none_or(|process| process.exit_status().is_some()) {
            let process = NodeProcess::start(&self.site.binary, self.host_of(id), id, None)
                .with_context(|| format!("cannot start {id} with {}", self.site.binary.display()))?;
            *node = Node { process: Some(process), ..Node::default() };
        }
        Ok(())
    }

    /// SIGSTOP.
    pub fn pause(&self, id: NodeId) {
        let node = &mut *self.node(id);
        if let Some(process) = &mut node.process {
            process.pause();
            node.paused = true;
        }
    }

    /// SIGCONT, at once. Then passes on any switches that were set during the pause.
    pub async fn resume(&self, id: NodeId) -> Result<()> {
        let unsent = {
            let mut node = self.node(id);
            node.process.iter_mut().for_each(NodeProcess::resume);
            node.paused = false;
            node.unsent.take()
        };
        match unsent {
            Some(switches) => self.send_switches(id, switches).await,
            None => Ok(()),
        }
    }

    /// SIGSTOP, for so short a time that the node still counts as running. Each call needs its [`Self::end_burst`].
    pub fn begin_burst(&self, id: NodeId) {
        let mut node = self.node(id);
        node.bursts += 1;
        node.process.iter_mut().for_each(NodeProcess::pause);
    }

    /// SIGCONT, unless a pause or another burst still stops the node.
    pub fn end_burst(&self, id: NodeId) {
        let mut node = self.node(id);
        // A restart forgets the bursts.
        node.bursts = node.bursts.saturating_sub(1);
        if node.bursts == 0 && !node.paused {
            node.process.iter_mut().for_each(NodeProcess::resume);
        }
    }

    /// Replaces the node's switches, now and after any restart. The site's own delays are added.
    pub async fn set_switches(&self, id: NodeId, switches: Switches) -> Result<()> {
        if self.node(id).is_revoked {
            return Ok(());
        }
        self.save_switches(id, switches.clone())?;
        self.send_switches(id, switches).await
    }

    async fn send_switches(&self, id: NodeId, switches: Switches) -> Result<()> {
        let deadline = Instant::now() + SWITCH_PATIENCE;
        while self.should_run(id) {
            match self.admin().switch(id, self.with_delays(id, switches.clone())).await {
                Err(AdminError::Unreachable(..)) if Instant::now() < deadline => sleep(RETRY).await,
                outcome => return Ok(outcome?),
            }
        }
        self.node(id).unsent = Some(switches);
        Ok(())
    }

    /// Sets a trap at `point` on each of the nodes, again whenever one restarts, and returns the first
    /// to walk into it, already struck: as if [`Self::pause`], [`Self::kill`] or [`Self::set_switches`]
    /// had been called at that very point. The other traps are taken away, as all are if the future is dropped.
    pub async fn trap(
        &self,
        point: Point,
        strikes: impl IntoIterator<Item = (NodeId, Strike)>,
    ) -> Result<NodeId> {
        let mut traps = JoinSet::new();
        for (id, strike) in strikes {
            let admin = self.admin();
            let sent = match strike.clone() {
                Strike::Switch(switches) => Strike::Switch(self.with_delays(id, switches)),
                other => other,
            };
            traps.spawn(async move {
                loop {
                    let reached = async {
                        let mut trap = admin.trap(id, point, sent.clone()).await?;
                        trap.reached().await.map(|()| trap)
                    };
                    match reached.await {
                        Err(AdminError::Unreachable(..)) => sleep(RETRY).await,
                        outcome => return outcome.map(|trap| (id, strike, trap)),
                    }
                }
            });
        }
        let (id, strike, mut trap) = traps.join_next().await.context("a trap needs a node")???;
        drop(traps);
        let _may_have_been_killed_meanwhile = trap.strike().await;
        match strike {
            Strike::Die => self.kill(id).await,
            Strike::Switch(switches) => self.save_switches(id, switches)?,
            Strike::Freeze => self.await_freeze(id).await,
        }
        Ok(id)
    }

    /// A SIGSTOP from here must not overtake the node's own, which would then strike after the SIGCONT.
    async fn await_freeze(&self, id: NodeId) {
        let is_moving = |process: &mut NodeProcess| process.exit_status().is_none() && !process.is_paused();
        while self.node(id).process.as_mut().is_some_and(is_moving) {
            tokio::task::yield_now().await;
        }
        self.pause(id);
    }
}
