//! What a replica that recovers its group asks of the gateways and the other groups, and what they answer.

use bytes::Bytes;
use sb_host::Host;
use sb_protocol::{GroupSignature, Hash, Hasher, Name, Network, NodeId, SignedAt};
use serde::{Deserialize, Serialize};

use crate::{Message, NotedSingle, SignedMark, Signer};

/// One message of that. An answer has the `nonce` of its question, which is new for each recovery.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum RecoveryMessage {
    /// To a replica of another group: which marks of this group has it heard?
    AskMarks { nonce: u64 },
    /// These `marks`. A replica that `is_leading` answers for its whole group.
    Marks { nonce: u64, marks: Vec<SignedMark>, is_leading: bool },
    /// To a gateway: keep to this `fence` from now on, and then show the notes from this `page` on.
    AskNotes { nonce: u64, fence: Fence, page: u64 },
    /// The gateway's answer, once the fence is on its disk.
    Notes { nonce: u64, page: Box<NotesPage> },
    /// To a gateway: keep to this `fence`, and then show the tail from this `page` on.
    AskTail { nonce: u64, fence: Fence, page: u64 },
    /// The gateway's answer, once the fence is on its disk.
    Tail { nonce: u64, page: TailPage },
}

impl RecoveryMessage {
    /// Sends it.
    pub fn send(self, host: &mut dyn Host, to: NodeId) {
        Message::Recovery(self).send(host, to);
    }
}

/// A group's signed word that its earlier generations are over.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// The first generation that is not.
    pub generation: u64,
    signature: GroupSignature,
}

impl Fence {
    /// Signs one.
    pub fn new(Signer { key, network, group }: Signer, generation: u64) -> Self {
        Self { generation, signature: key.sign(&Self::digest(network, group, generation)) }
    }

    /// Whether `group` has signed it.
    pub fn is_signed_by(&self, network: &Network, group: Name) -> bool {
        let digest = Self::digest(network, group, self.generation);
        network.has_signed(group, SignedAt::fence(self.generation), &digest, &self.signature)
    }

    fn digest(network: &Network, group: Name, generation: u64) -> Hash {
        Hasher::new("gateway fence").name(network.name).name(group).number(generation).finish()
    }
}

/// What a gateway keeps of one unprotected answer or notice.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Its mark.
    pub mark: SignedMark,
    /// What it tells of singles. A read that names none, such as that of a block, may still show their effects.
    pub singles: Vec<NotedSingle>,
}

/// Some of a gateway's notes of one group, and all else that it knows of that group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NotesPage {
    /// The page that was asked for.
    pub number: u64,
    /// The page to ask for next, unless this is the last.
    pub next: Option<u64>,
    /// An encoded list of [`Note`]s. It may have more pieces than a gateway's message is allowed.
    pub notes: Bytes,
    /// The notes have all that the gateway has passed on unprotected beyond this mark. `None` if it cannot say.
    pub complete_after: Option<SignedMark>,
    /// The gateway has not restarted since the ledger made this mark, so its disk is no older than that.
    pub running_since: Option<SignedMark>,
    /// The marks that it holds.
    pub marks: Vec<SignedMark>,
    /// The fence that it keeps to, which may be higher than the one that it was asked to.
    pub fence: Fence,
    /// The revision of its network file.
    pub revision: u64,
    /// The gateways by that file.
    pub gateways: Vec<u16>,
}

/// Some of the entries that a gateway keeps of one ledger.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TailPage {
    /// The page that was asked for.
    pub number: u64,
    /// The page to ask for next, unless this is the last.
    pub next: Option<u64>,
    /// An encoded list of [`Stretch`](sb_replica::Stretch)es.
    pub stretches: Bytes,
}
