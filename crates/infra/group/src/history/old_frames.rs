//! Gives hashes to the frames from before a group had archives, while several copies of them remain. Without one, an
//! archive that has the last copy of a frame can give any bytes for it.
//!
//! The leader hashes one range at a time, and logs the hashes once a majority has the same. So no one replica's faulty
//! disk or memory can make true frames look false.

use sb_host::{Host, Lane};
use sb_protocol::{Hash, Hasher, wire};
use sb_replica::Replica;
use sb_store::{FrameRange, OldHashes, Store, StoreError};

use super::{HistoryMessage, mover::tell_leader, offer::Offer};
use crate::{Command, GroupMachine, RoleState};

/// A range is 1 MiB, so a group reads 40 MiB a second at most.
const STEP_MS: u64 = 25;
/// How often a leader asks its followers again, and looks whether there is anything to do.
const LOOK_MS: u64 = 250;
/// A range that no majority has confirmed after this long is left for the next round.
const PATIENCE_MS: u64 = 2_000;
/// The pause between two rounds.
const ROUND_REST_MS: u64 = 10_000;

/// The result of a job.
pub(crate) struct OldFramesHashed {
    /// What the leader has asked this follower to confirm.
    claimed: Option<Hash>,
    result: Result<OldHashes, StoreError>,
}

/// One replica's part in it.
#[derive(Default)]
pub(crate) struct OldFrames {
    has_job: bool,
    look_at_ms: u64,
    /// The last range that this round has tried.
    tried: Option<FrameRange>,
    offer: Option<Offer<OldHashes>>,
}

impl OldFrames {
    /// Returns when to be called again.
    pub(crate) fn advance<C: RoleState>(
        &mut self,
        host: &mut dyn Host,
        replica: &mut Replica<GroupMachine<C>>,
    ) -> u64 {
        let now_ms = replica.turn_at_ms();
        self.offer.take_if(|it| it.has_lost_its_leader(replica));
        if self.has_job || !replica.is_leading() {
            return u64::MAX;
        } else if now_ms < self.look_at_ms {
            // With nothing under way, the leader's next turn is soon enough.
            return self.tried.map_or(u64::MAX, |_| self.look_at_ms);
        }
        self.look_at_ms = now_ms + LOOK_MS;
        let Some((store, members)) = view(replica) else { return u64::MAX };
        self.offer.take_if(|it| now_ms >= it.since_ms + PATIENCE_MS || !store.lacks_hashes(it.subject.range));
        if let Some(offer) = &mut self.offer {
            let request = HistoryMessage::ConfirmHashes(offer.subject.range, digest(&offer.subject));
            if offer.pursue(host, replica.id(), members, request) {
                replica
                    .propose(wire::encode(&(0u64, Command::<C::Command>::OldHashes(offer.subject.clone()))));
                // Until it is applied, its frames still lack hashes. The round goes on after them.
                (self.offer, self.look_at_ms) = (None, now_ms + STEP_MS);
                return now_ms;
            }
        } else if let Some(range) = store.next_unhashed(self.tried) {
            self.tried = Some(range);
            self.spawn(host, store, range, None);
        } else if self.tried.take().is_some() {
            self.look_at_ms = now_ms + ROUND_REST_MS;
        }
        self.tried.map_or(u64::MAX, |_| self.look_at_ms)
    }

    /// Takes the leader's request to confirm the hashes of `range`.
    pub(crate) fn confirm(
        &mut self,
        host: &mut dyn Host,
        replica: &Replica<GroupMachine<impl RoleState>>,
        range: FrameRange,
        claimed: Hash,
    ) {
        if let Some((store, _)) =
            view(replica).filter(|(store, _)| !self.has_job && store.lacks_hashes(range))
        {
            self.spawn(host, store, range, Some(claimed));
        }
    }

    /// Takes the word of the replica `number` that it has the same hashes.
    pub(crate) fn hear_confirmed(&mut self, number: u16, confirmed: Hash) {
        if let Some(offer) = self.offer.as_mut().filter(|it| digest(&it.subject) == confirmed) {
            offer.hear_verified(number);
            self.look_at_ms = 0;
        }
    }

    pub(crate) fn complete(
        &mut self,
        host: &mut dyn Host,
        replica: &mut Replica<GroupMachine<impl RoleState>>,
        OldFramesHashed { claimed, result }: OldFramesHashed,
    ) {
        self.has_job = false;
        match (result, claimed) {
            (Ok(hashes), None) => {
                (self.tried, self.look_at_ms) = (Some(hashes.range), 0);
                self.offer = Some(Offer::new(hashes, replica, host.uptime_ms()));
            }
            (Ok(hashes), Some(claimed)) if digest(&hashes) == claimed => {
                tell_leader(host, replica, HistoryMessage::HashesConfirmed(claimed));
            }
            // The scrub finds damage, and a later round comes back to it.
            (Err(StoreError::Damaged { range }), None) => self.tried = Some(range),
            (Ok(_) | Err(StoreError::Damaged { .. }), Some(_)) => {}
            (Err(error), _) => replica.report(error),
        }
    }

    fn spawn(&mut self, host: &mut dyn Host, store: &Store, range: FrameRange, claimed: Option<Hash>) {
        self.has_job = true;
        let hash = store.old_hasher(range);
        host.spawn(Lane::Read, Box::new(move || Box::new(OldFramesHashed { claimed, result: hash() })));
    }
}

/// A replica's store and its group's members.
fn view(replica: &Replica<GroupMachine<impl RoleState>>) -> Option<(&Store, &[u16])> {
    let (machine, store) = replica.machine()?;
    Some((store, machine.configuration.as_ref()?.network.members(replica.id().group)?))
}

fn digest(hashes: &OldHashes) -> Hash {
    Hasher::new("old hashes").bytes(&wire::encode(hashes)).finish()
}
