//! Which of its group's keys a replica signs with.
//!
//! The replicated state goes by the revision in the log, so every replica and every replay signs the same bytes. All else,
//! such as marks and what the archives are sent, goes by the newest revision that the node knows.
//!
//! A replica that was down during a change lacks the new secret. It must not go on with the old one, so it **stands still**,
//! as if it were paused, until [its peers](super::missed_secrets) or the operator give it the secret.
//!
//! A group whose machines are put back to before a change cannot judge the very signatures that show its loss. So a replica
//! asks whoever shows it such a signature for the network file, and takes one that is sealed and has the key.

use std::{collections::BTreeMap, sync::Arc};

use sb_host::Host;
use sb_protocol::{GroupKey, Name, Network, PublicKey, Reach};
use serde::{Deserialize, Serialize};

use super::Server;
use crate::{Configuration, Leader, Message, RoleState};

/// Between two questions for a file with a later key. Anyone can claim that there is one.
const ASK_EVERY_MS: u64 = 250;

/// What an operator needs to know of a replica, to change its group's key.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyStatus {
    /// The keys whose secrets it has.
    pub held: Vec<PublicKey>,
    /// How far its group has come, as far as this replica knows.
    pub reach: Reach,
}

/// Every secret that a replica has been given. The old ones stay, since a replay of the log signs again.
pub(super) struct Secrets {
    first: PublicKey,
    by_key: BTreeMap<PublicKey, GroupKey>,
    /// The key that it must sign with and lacks, if any.
    lacking: Option<PublicKey>,
    /// The uptime from which it may ask for a later key again.
    ask_at_ms: u64,
}

impl Secrets {
    pub(super) fn of(first: &GroupKey) -> Self {
        Self {
            first: first.public(),
            by_key: [(first.public(), first.clone())].into(),
            lacking: None,
            ask_at_ms: 0,
        }
    }

    pub(super) fn first(&self) -> &GroupKey {
        &self.by_key[&self.first]
    }

    pub(super) fn get(&self, key: PublicKey) -> Option<&GroupKey> {
        self.by_key.get(&key)
    }

    /// The secret of `key`. If it lacks that, it notes so.
    fn need(&mut self, key: PublicKey) -> Option<&GroupKey> {
        let secret = self.by_key.get(&key);
        self.lacking = self.lacking.or(secret.is_none().then_some(key));
        secret
    }
}

/// The key that `group` is to sign with, unless that is its first.
fn later_key(network: &Network, group: Name) -> Option<PublicKey> {
    network.key_changes.of(group).iter().rfind(|it| it.is_used).map(|it| it.key)
}

impl<L: Leader> Server<L> {
    /// Takes the secret of a key that its group has announced, or has had.
    pub fn hold_key(&mut self, key: GroupKey) {
        self.secrets.by_key.insert(key.public(), key);
        if self.secrets.lacking.take().is_some() {
            self.follow_newest_key();
            self.follow_logged_key();
        }
    }

    /// Signs by the newest revision from now on, and gives that to the replica's dealings with its archives.
    pub(super) fn follow_newest_key(&mut self) {
        let network = &self.newest.network;
        if let Some(key) = self.secrets.need(later_key(network, self.group).unwrap_or(self.secrets.first)) {
            self.key = key.clone();
        }
        if let Some((set, keyring)) = self.archive_sets.serving(self.group).zip(network.keyring(self.group)) {
            self.replica.set_archives(set, &self.key, keyring);
        }
    }

    /// Has the state sign by the revision in its log. Call it before each entry is applied.
    pub(super) fn follow_logged_key(&mut self) {
        let Some(machine) = self.replica.machine_mut() else { return };
        let wanted = machine.configuration.as_ref().and_then(|it| later_key(&it.network, self.group));
        if wanted != machine.later_key
            && let Some(key) = wanted.and_then(|key| self.secrets.need(key))
        {
            machine.core.use_key(key.clone());
            machine.later_key = wanted;
        }
    }

    /// Asks for the file of those that have shown it a signature which only a later revision could bear out.
    pub(super) fn ask_for_later_keys(&mut self, host: &mut dyn Host) {
        let (network, now_ms) = (&self.newest.network, host.uptime_ms());
        if now_ms < self.secrets.ask_at_ms || self.replica.machine().is_none() {
            return;
        }
        let witnesses = Vec::from_iter(self.rollback.witnesses_with_later_keys(network));
        if self.replica.take_unjudged_revision() > network.revision || !witnesses.is_empty() {
            self.secrets.ask_at_ms = now_ms + ASK_EVERY_MS;
            self.replica.ask_for_configuration(host);
            for witness in witnesses {
                Message::Knows { revision: network.revision }.send(host, witness);
            }
        }
    }

    /// Takes a revision that anyone has `told`, if it is the operator's, and has this group sign with a key that is news here.
    pub(super) fn learn_later_key(&mut self, told: &Configuration) {
        let known = self.newest.network.key_changes.of(self.group);
        let is_news =
            later_key(&told.network, self.group).is_some_and(|key| known.iter().all(|it| it.key != key));
        if is_news
            && self.replica.machine().is_some_and(|(machine, _)| (machine.seal_check.0)(told))
            && told.may_follow(&self.newest)
        {
            self.drop_lead();
            self.adopt(Arc::new(told.clone()));
        }
    }

    pub(super) fn stands_still(&self) -> bool {
        self.secrets.lacking.is_some()
    }

    pub(super) fn key_status(&self, commit_index: u64) -> KeyStatus {
        let signed =
            self.replica.machine().map(|(it, _)| Reach { expiry_s: it.latest_expiry_s(), ..it.core.reach() });
        KeyStatus {
            held: self.secrets.by_key.keys().copied().collect(),
            reach: Reach {
                generation: self.replica.generation(),
                index: commit_index,
                ..signed.unwrap_or_default()
            },
        }
    }
}
