//! How a replica that was down during a change of its group's key gets the new secret from its peers.
//!
//! A peer answers only a voter that is in the very revision that has brought the key, so never a replica that was revoked
//! before the change. The question is signed with the group's first key, so a forged certificate is not enough either.

use sb_host::Host;
use sb_protocol::format::since;
use sb_protocol::{GroupKey, GroupSignature, Hash, Hasher, NodeId, wire};
use serde::{Deserialize, Serialize};

use super::Server;
use crate::{Leader, Message};

/// Between two questions.
const ASK_EVERY_MS: u64 = 500;

/// Between the replicas of one group.
#[derive(Clone, Serialize, Deserialize)]
pub enum SecretsMessage {
    /// The sender lacks a secret. It has signed its own id with the group's first key.
    Wanted(GroupSignature),
    /// Those of the later keys with which the group has signed.
    Given(Vec<[u8; 32]>),
}

impl std::fmt::Debug for SecretsMessage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Wanted(_) => "Wanted",
            Self::Given(_) => "Given",
        })
    }
}

#[derive(Default)]
pub(super) struct MissedSecrets {
    /// The uptime from which it may ask again.
    ask_at_ms: u64,
    fetched: Vec<GroupKey>,
}

fn digest_of_question(asker: NodeId) -> Hash {
    Hasher::new("secrets wanted").bytes(&wire::encode(&asker)).finish()
}

impl<L: Leader> Server<L> {
    /// The secrets that its peers have sent. The node saves them, and then gives them to [`Self::hold_key`].
    pub fn take_missed_secrets(&mut self) -> Vec<GroupKey> {
        let mut fetched = std::mem::take(&mut self.missed_secrets.fetched);
        fetched.retain(|key| self.secrets.get(key.public()).is_none());
        fetched
    }

    pub(super) fn ask_for_secrets(&mut self, host: &mut dyn Host) {
        if host.format() < since::SECRETS_FROM_PEERS || host.uptime_ms() < self.missed_secrets.ask_at_ms {
            return;
        }
        self.missed_secrets.ask_at_ms = host.uptime_ms() + ASK_EVERY_MS;
        let me = self.replica.id();
        let proof = self.secrets.first().sign(&digest_of_question(me));
        let members = self.newest.network.members(self.group).unwrap_or_default();
        for &number in members.iter().filter(|&&number| number != me.number) {
            Message::Secrets(SecretsMessage::Wanted(proof)).send(host, NodeId { number, ..me });
        }
    }

    /// `from` must be the node at the other end of the connection.
    pub(super) fn hear_of_secrets(&mut self, host: &mut dyn Host, from: NodeId, message: SecretsMessage) {
        let network = &self.newest.network;
        let is_member = network.members(self.group).is_some_and(|it| it.contains(&from.number));
        if from.group != self.group || !is_member {
            return;
        }
        let changes = network.key_changes.of(self.group);
        match message {
            SecretsMessage::Wanted(proof) => {
                if self.replica.other_voters().contains(&from)
                    && self.secrets.first().public().signed(&digest_of_question(from), &proof)
                {
                    let used = changes.iter().filter(|it| it.is_used);
                    let held = used.filter_map(|it| self.secrets.get(it.key)).map(GroupKey::secret);
                    Message::Secrets(SecretsMessage::Given(held.collect())).send(host, from);
                }
            }
            SecretsMessage::Given(secrets) => {
                let keys = secrets.into_iter().take(changes.len()).map(GroupKey::from_secret);
                let keys = Vec::from_iter(keys);
                let is_given = |public| keys.iter().find(|key| key.public() == public).cloned();
                let given = Vec::from_iter(changes.iter().filter_map(|it| is_given(it.key)));
                if given.len() > self.missed_secrets.fetched.len() {
                    self.missed_secrets.fetched = given;
                }
            }
        }
    }
}
