//! Commands that leave the network file as it is, when they meet each other or a silent node.

use crate::backups::copy;
use crate::fleet::Fleet;
use crate::operators::{config_of, found};
use crate::{PAYMENTS, eventually};

#[tokio::test]
async fn restarts_at_once_take_one_replica_at_a_time_even_from_two_copies_of_the_folder() {
    let fleet = found(3, 3, "hosts.lab = true").await;
    copy(&fleet.path("operator"), &fleet.path("laptop"));
    let (admin, replicas) = (fleet.admin(), fleet.file().group(PAYMENTS));
    // A slow disk stands in for a large state, so that a restart lasts long enough to be seen.
    let slow = sb_node::Switches { slow_disk_ms: 30, ..Default::default() };
    for &id in &replicas {
        sb_node::NodeConfig::edit(&config_of(&fleet, id), |config| config.lab = Some(slow.clone())).unwrap();
    }
    let leader = fleet.leader(PAYMENTS).await.id;
    let followers = Vec::from_iter(replicas.iter().copied().filter(|&id| id != leader));

    let commands = [(followers[0], "operator"), (followers[1], "laptop")].map(|(id, folder)| {
        tokio::spawn(
            fleet.run_admin(&format!("restart {PAYMENTS} --on h{} --operator {folder}", fleet.host_of(id))),
        )
    });

    while !commands.iter().all(|it| it.is_finished()) {
        // The first is asked again, since one may come back and the other go between two questions.
        let mut is_any_ready = false;
        for id in [followers[0], followers[1], followers[0]] {
            is_any_ready |= admin.status(id).await.is_ok_and(|it| it.role.ready);
        }
        assert!(is_any_ready, "both followers are down");
    }
    for command in commands {
        command.await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn vouching_reaches_the_replicas_after_a_silent_one() {
    let mut fleet = Fleet::found(3).await;
    fleet.pay(true).await;
    fleet.stop(0).await;
    eventually("the others have a leader", async || {
        (crate::operators::ready(&fleet, PAYMENTS).await == 2).then_some(())
    })
    .await;

    let said = fleet.run_admin("vouch payments-0 --no-disk-is-old").await.unwrap();

    assert!(said.contains(&format!("{} did not answer", fleet.node_on(0, PAYMENTS))), "{said}");
    fleet.stop_all(1..3).await;
    fleet.run_admin("vouch payments-0 --no-disk-is-old").await.unwrap_err();
}
