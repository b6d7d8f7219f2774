//! `superbuilder admin override`

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sb_node::deploy::{Deployment, LostSingles, Override, Singles};
use sb_protocol::{Name, Status};

use crate::output::{note, say};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The replica, such as payments-0/2. Its disk may be old or empty. With --on, the group.
    node: String,
    /// Recover on this host, which is given a new replica if it has none. Use it when all the group's machines are gone.
    #[arg(long, value_name = "HOST")]
    on: Option<Name>,
    // Gain: saves running `admin grow` afterwards. Off because the command then waits until the new replicas' folders
    // have been copied to their hosts. Turn it on when those hosts are up. Journal: journal/archives-as-nodes.md.
    /// Then give the group as many replicas as it had, on its old hosts if those are up.
    #[arg(long)]
    grow: bool,
    #[command(flatten)]
    risks: Risks,
}

/// What whoever overrides a group can take upon itself.
#[derive(clap::Args)]
pub(crate) struct Risks {
    // Gain: a ledger that lost its disks while it was cut off from its archives serves again. Not measured. Off because
    // the singles that it answered meanwhile are then gone. Turn it on when the command has listed them, and no disk
    // that has them can be brought back. Journal: journal/archives-as-nodes.md.
    /// Go on even if singles may be lost, which the command lists first. No bundle is ever lost.
    #[arg(long)]
    pub(crate) accept_data_loss: bool,
    // Gain: a thief of the group's key cannot force a restore by signing a mark of a log that never was. Not measured.
    // Off because a genuine mark that is ignored can leave a bundle half applied. Turn it on only if you know that the
    // key was stolen and the archives are intact. Journal: journal/archives-as-nodes.md.
    /// Declare that a thief made the marks of this lead, which a refusal has named. If not, bundles can be split.
    #[arg(long, value_name = "LEAD")]
    pub(crate) forged: Vec<u64>,
}

impl Risks {
    /// Lists the singles of `group` that may be `lost`, and refuses unless that is accepted.
    pub(crate) fn consent(&self, group: Name, lost: &LostSingles) -> Result<()> {
        print_losses(lost)?;
        ensure!(
            self.accept_data_loss,
            "nothing is given up yet, and {group} stays stopped. Start what is down, and repeat the command on the replica \
             with the newest disk. If nothing more can be started, add --accept-data-loss"
        );
        Ok(())
    }
}

pub(crate) async fn run(arguments: Arguments, mut deployment: Deployment, patience: Duration) -> Result<()> {
    let Arguments { node, on, grow, risks } = arguments;
    let chosen = match on {
        Some(host) => {
            deployment.replica_for_override(node.parse().context("with --on, name a group")?, host)?
        }
        None => {
            node.parse().context("name a replica, such as payments-0/2, or a group and a host with --on")?
        }
    };
    let consent = |lost: &LostSingles| risks.consent(chosen.group, lost);
    let leader = deployment
        .override_group(Override { chosen, grows_back: grow, forged: &risks.forged, patience }, consent)
        .await?;
    let (group, missing) = (leader.group, deployment.missing_replicas(leader.group));
    say!("{group} is recovered, and {leader} leads it.")?;
    for id in deployment.finish(Some(&[leader]), patience).await? {
        note!("{id} does not answer. When it is up, run `superbuilder admin finish`.");
    }
    if missing > 0 {
        let lack = format!("{group} lacks {missing} of its replicas");
        ensure!(
            !grow,
            "{lack}, since too few hosts are up: run `superbuilder admin add-host`, and repeat this command"
        );
        say!("{lack}. Give it new ones with `superbuilder admin override {leader} --grow`.")?;
    }
    Ok(())
}

fn print_singles(Singles { singles, file }: &Singles) -> Result<()> {
    for single in singles {
        let told = match single.told.status {
            Status::Applied { .. } => "applied",
            Status::Failed(_) => "failed",
            _ => "saved",
        };
        let landed = single.landed_at.map(|height| format!(", and is now in block {height}"));
        say!("  {} was told as {told}{}", single.told.id, landed.unwrap_or_default())?;
    }
    file.iter()
        .try_for_each(|file| say!("They are kept in {}, with what their owners had signed.", file.display()))
}

fn print_losses(LostSingles { lost, landed, is_complete }: &LostSingles) -> Result<()> {
    say!(
        "Singles that were answered while the ledger could not reach its archives, and are lost if it goes on: {}",
        lost.singles.len()
    )?;
    print_singles(lost)?;
    if !landed.singles.is_empty() {
        say!(
            "These are not lost, since the ledger ran them again on old disks. They must not be signed again:"
        )?;
        print_singles(landed)?;
    }
    if *is_complete {
        say!("The list is complete.")
    } else {
        say!(
            "The list is INCOMPLETE: a gateway has not answered, or has restarted, so its disk may not show all that it told."
        )
    }
}
