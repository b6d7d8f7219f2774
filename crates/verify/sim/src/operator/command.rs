//! What `superbuilder admin override` does for as long as it runs, apart from asking for consent.

use sb_group::RecoveryStatus;
use sb_protocol::NodeId;
use sb_replica::Operation;

use crate::world::World;

/// As the real command does.
const RENEW_EVERY_MS: u64 = 500;

/// A command that attends to one replica's recovery.
pub(crate) struct OverrideCommand {
    pub(crate) chosen: NodeId,
    /// The life of that replica in which it was asked.
    life: u64,
    renewed_ms: u64,
}

impl OverrideCommand {
    /// Has `chosen` prepare a recovery, unless it refuses.
    pub(crate) fn begin(world: &mut World, chosen: NodeId) -> Option<Self> {
        let command = Self { chosen, life: world.node(chosen).life, renewed_ms: world.now_ms };
        world.operate(chosen, Operation::PrepareOverride).then_some(command)
    }

    /// Renews the recovery, and confirms it once it is prepared. Says whether it is still under way.
    pub(crate) fn attend(&mut self, world: &mut World) -> bool {
        let (chosen, node) = (self.chosen, world.node(self.chosen));
        let Some(status) = node.role().filter(|_| node.life == self.life).and_then(|it| it.status()) else {
            return false;
        };
        match status.recovery {
            Some(RecoveryStatus::Done { .. } | RecoveryStatus::Refused(_)) | None => return false,
            // The replica may not have heard of every gateway and archive that it must fence.
            Some(RecoveryStatus::Prepared) if node.file.network.revision < world.network.revision => {
                world.publish(chosen);
            }
            Some(RecoveryStatus::Prepared) => _ = world.operate(chosen, Operation::ConfirmOverride),
            Some(RecoveryStatus::Working(_) | RecoveryStatus::NeedsConsent { .. }) => {}
        }
        if world.now_ms >= self.renewed_ms + RENEW_EVERY_MS && world.operate(chosen, Operation::RenewOverride)
        {
            self.renewed_ms = world.now_ms;
        }
        true
    }

    /// Whether the replica still runs, and has dropped the recovery: it has lapsed, or a file has named other gateways or
    /// archives.
    pub(crate) fn is_forgotten(&self, world: &World) -> bool {
        let node = world.node(self.chosen);
        let status = node.role().filter(|_| node.life == self.life).and_then(|it| it.status());
        status.is_some_and(|it| it.recovery.is_none())
    }
}
