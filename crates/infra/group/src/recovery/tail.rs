//! How a gateway gets a ledger's tail: the committed entries that the archives lack.
//!
//! The gateway asks, and says how far it has come. So any replica can answer, and none remembers anything.

use sb_host::{Bytes, Channel, Host};
use sb_protocol::{Name, NodeId};
use sb_replica::{Answers, Machine, Replica, Standing, Stretch};
use serde::{Deserialize, Serialize};

use crate::{Message, Route, SignedMark, Signer};

/// How far a gateway has a tail.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptTail {
    /// A mark of the log that the tail is of, at `index` or beyond.
    pub mark: SignedMark,
    /// Each entry up to here is with the gateway, or is archived.
    pub index: u64,
}

impl KeptTail {
    /// Whether a `stretch` on the way to `mark` makes it longer and leaves no gap, whatever came between them.
    pub fn is_joined_by(&self, mark: &SignedMark, stretch: &Stretch) -> bool {
        mark.unprotected_in() == self.mark.unprotected_in()
            && stretch.entries.iter().any(|it| it.position.index == self.index + 1)
    }

    /// With one more `stretch` on the way to `mark`.
    pub fn after(mark: SignedMark, stretch: &Stretch) -> Self {
        Self { mark, index: stretch.entries.last().map_or(mark.position(), |it| it.position).index }
    }
}

/// A gateway's request for the next stretch of a tail.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailQuestion {
    /// An unprotected mark that the tail must come to cover.
    pub wanted: SignedMark,
    /// What it has of that generation.
    pub kept: Option<KeptTail>,
}

/// The answer of a replica whose log has both marks of the question.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TailAnswer {
    /// What was asked.
    pub question: TailQuestion,
    /// How far the replica has come.
    pub mark: SignedMark,
    /// It follows what is kept or archived, and stops short of `mark` only if it would be too long.
    pub stretch: Stretch,
}

/// How one gateway copies a tail from another.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum CopyMessage {
    /// Asks for one page.
    Ask(CopyQuestion),
    /// The answer to `question`: an encoded list of `stretches`, each after its mark or `None` if damaged, and the `next` page if there is one.
    Page { question: CopyQuestion, stretches: Bytes, next: Option<CopyPlace> },
}

/// A gateway's request for a page of another's tail.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyQuestion {
    /// Whose tail.
    pub ledger: Name,
    /// What it was asking the replicas when it began to copy.
    pub unanswered: TailQuestion,
    /// `None` for the first page that it needs.
    pub place: Option<CopyPlace>,
}

/// A page of a gateway's tail.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyPlace {
    /// New at each start of that gateway, since another disk uses the same numbers for other pages.
    pub run: u64,
    /// The page's number.
    pub page: u64,
}

/// By the gateway that has asked, and what it had.
pub(crate) type TailAnswers = Answers<(NodeId, Option<KeptTail>)>;

impl TailQuestion {
    pub(crate) fn answer<M: Machine>(
        self,
        host: &mut dyn Host,
        route: &Route,
        signer: Signer,
        replica: &Replica<M>,
        answers: &mut TailAnswers,
    ) {
        let (Self { wanted, kept }, generation) = (self, Some(replica.generation()));
        let has = |it: &SignedMark| it.unprotected_in() == generation && replica.accounts_for(&it.mark());
        if replica.standing() == Standing::Good
            && !answers.is_under_way(host, &(route.peer, kept))
            && has(&wanted)
            && kept.is_none_or(|it| has(&it.mark))
            && let Some(mark) = replica.applied_mark()
            && wanted.is_signed_by(signer.network, signer.group)
            && let Some(stretch) =
                replica.stretch(kept.map_or(0, |it| it.index), mark.progress.position.index, host.uptime_ms())
        {
            let relayed = stretch.entries.iter().filter(|_| route.relays() > 0).map(|it| it.bytes());
            answers.add(host, (route.first_hop(), Channel::Service), (route.peer, kept), relayed.sum());
            let answer = TailAnswer { question: self, mark: signer.sign(mark, generation), stretch };
            route.hand_over(host, Message::Tail(Box::new(answer)));
        }
    }
}
