//! What a role learns of the archives from its replica, and its part in a recovery.

use sb_host::{Bytes, Channel, Host};
use sb_protocol::{ArchiveSet, GroupKey, Keyring, Name, NodeId, wire};

use super::{MAX_COMMAND_BYTES, Replica};
use crate::{
    Barrier, Heard, Machine, Recovery, Stretch,
    archive::{FromArchive, ToArchive},
};

impl<M: Machine> Replica<M> {
    /// Takes the archives that the newest network file gives its group, the key to sign for them with, and all its keys.
    pub fn set_archives(&mut self, set: &ArchiveSet, key: &GroupKey, keyring: Keyring) {
        self.is_stirred = true;
        self.consensus.set_archives(set, key, keyring);
    }

    /// Whether it has been given any.
    pub fn has_archives(&self) -> bool {
        self.consensus.archives().is_some()
    }

    /// Those that it has been given.
    pub fn archive_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.consensus.archives().into_iter().flat_map(|archives| archives.nodes())
    }

    pub(super) fn receive_from_archive(&mut self, host: &mut dyn Host, from: NodeId, message: &[u8]) {
        if !self.archive_nodes().any(|id| id == from) {
            return;
        }
        self.is_stirred = true;
        match wire::decode(message) {
            Ok(FromArchive::Transfer(message)) => self.applier.receive(host, &self.consensus, from, message),
            Ok(message) => {
                let longer = self.consensus.hear_archive(host, from, message);
                longer.into_iter().for_each(|mark| self.hear_mark(host, mark));
            }
            Err(error) => {
                tracing::warn!(node = %self.config.id, %from, %error, "an archive's message is unusable")
            }
        }
    }

    /// The index up to which its state may be told to anyone: a majority has had the same, and the archives have the log.
    pub fn confirmed_index(&self) -> u64 {
        self.consensus.confirmed_index().min(self.consensus.tellable_index())
    }

    /// Says that all that has been proposed so far is to go to the archives as soon as it is committed.
    pub fn hurry_archives(&mut self) {
        self.is_stirred |= self.consensus.hurry();
    }

    /// The same as [`confirmed_index`](Self::confirmed_index) for a ledger's answers to gateways, which wait only briefly for the archives.
    /// What lies beyond that must be told as unprotected.
    pub fn confirmed_for_singles(&self) -> u64 {
        if self.is_out_of_patience() { self.consensus.confirmed_index() } else { self.confirmed_index() }
    }

    /// Says whether to wait for the archives however long they take, though it [may](crate::ReplicaConfig::serves_unprotected)
    /// serve unprotected. Its log still says where its tail begins, so this can change at any time.
    pub fn wait_for_archives(&mut self, waits: bool) {
        self.is_stirred |=
            std::mem::replace(&mut self.waits_for_archives, waits) != waits && self.has_started;
    }

    pub(super) fn is_out_of_patience(&self) -> bool {
        self.config.serves_unprotected && !self.waits_for_archives && self.consensus.is_unprotected()
    }

    /// Whether it writes its log faster than its link can take that to the archives.
    pub fn is_link_to_archives_full(&self) -> bool {
        self.consensus.is_link_to_archives_full()
    }

    /// Whether the archives have borne out `barrier`. Only a replica that serves unprotected confirms one before that.
    pub fn is_protected(&self, barrier: Barrier) -> bool {
        Some(barrier) <= self.consensus.protected_barrier()
    }

    /// Notes a mark that came with a message from another group. It is logged before this lead's next command.
    pub fn note_heard(&mut self, heard: Heard) {
        let Some(tenure) = &mut self.tenure else { return };
        let index = |it: &Heard| it.mark.progress.position.index;
        let is_same_lead = |it: &Heard| (it.group, it.mark.lead) == (heard.group, heard.mark.lead);
        // One of another lead is logged though it is lower, or a forged mark would hide all later ones.
        if tenure
            .heard
            .get(&heard.group)
            .is_none_or(|last| !is_same_lead(last) || index(last) < index(&heard))
        {
            tenure.heard.insert(heard.group, heard);
            match tenure.unlogged.iter_mut().find(|it| is_same_lead(it)) {
                Some(earlier) => *earlier = std::cmp::max_by_key(*earlier, heard, index),
                None => tenure.unlogged.push(heard),
            }
        }
    }

    /// The furthest mark of `group` in its log, applied or not.
    pub fn heard_of(&self, group: Name) -> Option<Heard> {
        self.consensus.heard_of(group)
    }

    /// The time that the wall clocks of most archives have reached at this uptime, if most answer.
    pub fn archives_time_ms(&self, now_ms: u64) -> Option<u64> {
        self.consensus.archives()?.time_ms(now_ms)
    }

    /// The newest revision of the network file that any archive claims to have, once most have answered.
    pub fn archives_revision(&self) -> Option<u64> {
        self.consensus.archives()?.revision()
    }

    /// The revision that an archive has claimed since the last call, if it has shown a signature by no known key. Otherwise 0.
    pub fn take_unjudged_revision(&mut self) -> u64 {
        self.consensus.take_unjudged_revision()
    }

    /// Asks the archives for their network files.
    pub fn ask_for_configuration(&self, host: &mut dyn Host) {
        self.ask_every_archive(host, &ToArchive::WantConfiguration);
    }

    /// Asks the archives whose logs they began with, which may add to the [rejoined](Self::rejoined_archives) ones.
    pub fn ask_for_sources(&self, host: &mut dyn Host) {
        self.ask_every_archive(host, &ToArchive::WantSources);
    }

    fn ask_every_archive(&self, host: &mut dyn Host, question: &ToArchive) {
        for id in self.consensus.archives().into_iter().flat_map(|archives| archives.nodes()) {
            host.send(id, Channel::Replication, wire::encode(question).into());
        }
    }

    /// The file that an archive has just sent, if any. Call it after [`receive`](Self::receive).
    pub fn take_configuration(&mut self) -> Option<Bytes> {
        self.consensus.take_configuration()
    }

    /// Rises with each recovery and each restore.
    pub fn generation(&self) -> u64 {
        self.consensus.generation()
    }

    /// The last recovery that it has begun since it started.
    pub fn recovery(&self) -> Option<&Recovery> {
        self.consensus.recovery()
    }

    /// Whether no operator has asked for the recovery that is under way. It keeps all members, and must lose nothing.
    pub fn is_resuming(&self) -> bool {
        self.consensus.is_resuming()
    }

    /// The next entries that the archives lack, for a gateway that has them up to the index `kept`, and needs them
    /// `up_to` that one. `None` if it is to ask again, or ask another replica.
    pub fn stretch(&self, kept: u64, up_to: u64, now_ms: u64) -> Option<Stretch> {
        self.consensus.stretch(kept, up_to, now_ms)
    }

    /// The index after which its recovery can take more of a gateway's tail now.
    pub fn wanted_tail(&self) -> Option<u64> {
        self.consensus.wanted_tail()
    }

    /// Commits what `stretch` adds to the recovered log, and leaves in it what has yet to be borne out.
    /// Returns `false` if it had entries that this log cannot take.
    pub fn take_tail(&mut self, stretch: &mut Stretch) -> bool {
        self.is_stirred = true;
        self.consensus.take_tail(stretch)
    }

    /// Has a recovery that is [collecting](crate::RecoveryStep::Collecting) wait no longer.
    pub fn end_collecting(&mut self) {
        self.is_stirred = true;
        self.consensus.end_collecting();
    }

    /// Ends a recovery that is [ready](crate::RecoveryStep::Ready). The `commands` are logged in one entry with the new
    /// generation, and applied with no [`Event`](crate::Event).
    pub fn finish_recovery(&mut self, commands: Vec<Vec<u8>>) {
        assert!(commands.iter().map(Vec::len).sum::<usize>() <= MAX_COMMAND_BYTES, "they fit in a message");
        self.is_stirred = true;
        self.consensus.finish_recovery(commands.into_iter().map(Bytes::from).collect());
    }

    /// Ends the recovery with no new generation. The archives stay fenced, so the group can go on only by another.
    pub fn refuse_recovery(&mut self, reason: String) {
        self.is_stirred = true;
        self.consensus.refuse_recovery(reason);
    }

    /// Ends a recovery that has been [prepared](crate::Operation::PrepareOverride) with other gateways or archives.
    pub fn forget_prepared_recovery(&mut self) {
        self.is_stirred = true;
        self.consensus.forget_prepared_recovery("the gateways or the archives have changed");
    }

    pub(super) fn advance_recovery(&mut self, host: &mut dyn Host) {
        let bytes_to_fetch = || (!self.applier.is_changing()).then(|| self.applier.bytes_to_fetch());
        if self.consensus.advance_recovery(host, self.applier.local(), bytes_to_fetch) {
            self.applier.rebuild(host);
        }
    }
}
