//! Switching a network to a later format, which is the one step of an upgrade that cannot be taken back.

use anyhow::{Context, Result, anyhow, bail, ensure};
use sb_protocol::format::Format;
use sb_protocol::{Name, NodeId};

use super::Deployment;
use crate::OperatorFolder;

impl Deployment {
    /// Names this program's newest format in the next revision, for [`Deployment::finish`]. Every node must run a
    /// program that has it, except those on the hosts, or of the other parties' ledgers, `without` that do not answer. The same revision names
    /// any `mirror` of the history store.
    ///
    /// A node may yet be started with an older program before it hears of the switch. It stops when it does.
    pub fn switch_format(&mut self, without: &[Name], mirror: Option<String>) -> Result<()> {
        let number = Format::newest().number;
        self.check_excusable(without)?;
        if self.file.format_number() == number {
            let named = self.file.history.as_ref().and_then(|it| it.mirror.clone());
            ensure!(
                mirror.is_none() || mirror == named,
                "the switch is done: set `history.mirror` in the network file"
            );
            tracing::info!("the network file names format {number} already, which is this program's newest");
            return Ok(());
        }
        ensure!(
            self.first_leaving().is_none() && !self.estate.is_held_back,
            "another change is under way: run `superbuilder admin finish` first"
        );
        let mut old = self.answers.iter().filter(|status| status.newest_format < number);
        if let Some(first) = old.next() {
            bail!(
                "{} of {} nodes, such as {}, run a program that lacks format {number}: upgrade them first",
                1 + old.count(),
                self.file.nodes.len(),
                first.id
            );
        }
        let is_excused = |id| self.whereabouts(id).is_some_and(|it| without.contains(&it));
        if let Some(id) = self.missed().find(|&id| !is_excused(id)) {
            let way_round = self.whereabouts(id).map(|name| format!(", or give `--without {name}`"));
            bail!(
                "{id} does not answer, so its program may lack format {number}: start it{}",
                way_round.unwrap_or_default()
            );
        }
        // Nodes that only the operator cannot reach may be part of a majority, and would stop.
        let is_needed =
            |group| self.standing(group).stays() && !(self.file.is_owned(group) && without.contains(&group));
        let is_frail =
            |&group: &Name| group != NodeId::GATEWAYS && is_needed(group) && !self.has_majority(group, None);
        if let Some(group) = self.file.groups().find(is_frail) {
            bail!("most nodes of {group} must be ready for a switch");
        }
        self.save_switch(mirror)
    }

    /// The same for a network whose format this program only reads, and whose nodes have all been stopped. It writes
    /// the new file to the hosts' folders, and each group commits it once it runs again.
    pub async fn switch_stopped(operator: OperatorFolder, mirror: Option<String>) -> Result<()> {
        let mut deployment = Self::take_turn(operator)?;
        deployment.survey().await?;
        if let Some(running) = deployment.answers.first() {
            bail!(
                "{} still runs in format {}: stop every host first, or switch with the release that they run",
                running.id,
                running.format
            );
        }
        ensure!(
            !deployment.estate.is_held_back,
            "a new group is being added: first run `superbuilder admin finish` with the release that began that"
        );
        deployment.save_switch(mirror)
    }

    fn save_switch(&mut self, mirror: Option<String>) -> Result<()> {
        self.operator.switch_to_newest_format(&mut self.file)?;
        if mirror.is_some() {
            self.file.history.as_mut().context("this network has no history store to mirror")?.mirror =
                mirror;
        }
        self.file.check_new_history().map_err(|why| anyhow!("{why}. Give it as `--history-mirror`"))?;
        self.save_revision()
    }
}
