//! Everything that is sent on [`Channel::Service`].

use std::sync::Arc;

use bytes::Bytes;
use sb_execution::{Key, Reading, View};
use sb_host::{Channel, Host};
use sb_protocol::{
    AsOf, Base, BlockSummary, Bundle, BundleId, Cancellation, Certificate, CommitProof, Failure, Hash,
    Hasher, LinkAt, Name, NodeId, PartProof, PartStatus, PlaceProof, Places, Pulse, Reason, Refusal,
    RoundDecision, RoundVote, SignedBundle, SignedHeader, Status, Vote, wire,
};
use serde::{Deserialize, Serialize};

use crate::{Configuration, Holding, Passed, RecoveryMessage, SignedMark, TimeReading, WitnessMessage};

/// A message between roles.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum Message {
    /// One attempt at a request. Each attempt has a `serial` of its own. Only a leader answers.
    /// A builder group's has a `mark` that covers the request, as a [`Stamp`]'s does.
    /// A gateway has the marks that it holds of the group `shown` to it, so that no answer comes from an earlier state.
    Call { serial: u64, request: Arc<Request>, mark: Option<SignedMark>, shown: Vec<SignedMark> },
    /// The answer to that attempt.
    Answer { serial: u64, stamp: Stamp, response: Response },
    /// Looks for the leader, and asks after the attempts that are still `awaited`.
    /// The caller's deadlines leave room for `delay_ms`.
    /// It `is_served` if the receiver has been answering it promptly, and by the direct way.
    Ping { awaited: Vec<u64>, delay_ms: u64, is_served: bool },
    /// A leader's answer to a ping, or its announcement. It is not working on the attempts `forgotten`.
    /// It `can_serve` the caller if this answers a ping, and it still hears a majority of its group.
    /// That majority, or that of its archives, is `span_ms` away.
    Pong { term: u64, stamp: Stamp, forgotten: Vec<u64>, can_serve: bool, pulse: Pulse, span_ms: u64 },
    /// The final statuses of watched bundles.
    Notice { stamp: Stamp, outcomes: Vec<(BundleId, Status)> },
    /// A gateway whose leader is slow to answer asks every replica which of these bundles are final.
    /// It shows the same `marks` as with a call. A replica that does not account for them all stays silent.
    Poll { ids: Vec<BundleId>, marks: Vec<SignedMark> },
    /// Those that a replica knows to be. An outcome never changes, so it need not lead to tell one.
    /// The `mark` covers them, as a [`Stamp`]'s does.
    Polled { outcomes: Vec<(BundleId, Status)>, mark: Option<SignedMark> },
    /// A leader asks one of its followers to check signatures for it, by this `revision` of the network.
    Check { job: u64, revision: u64, bundles: Arc<[SignedBundle]> },
    /// The follower's verdicts.
    Checked { job: u64, verdicts: Vec<Result<Passed, Refusal>> },
    /// An encoded `message` on its [`Route`](crate::Route). It was at the nodes `behind`, its origin
    /// first, before it was at the sender, and has those `ahead` to go to after the receiver.
    Relayed { behind: Vec<NodeId>, ahead: Vec<NodeId>, message: Bytes },
    /// Any other replica's answer to a gateway's ping. By these a gateway tells an election from being cut off.
    NotLeading,
    /// Between a group and the witnesses of how far it has come.
    WitnessMessage(WitnessMessage),
    /// A replica with no leader tells its peers which `revision` it knows. Its leader may be one that it has not heard of.
    /// A gateway tells a ledger whose pulse shows a later one, and a replica tells a witness whose mark it cannot judge.
    Knows { revision: u64 },
    /// The answer of a peer whose log has a newer one.
    Newer(Arc<Configuration>),
    /// A witness tells a replica its time. A follower is to `pass_on` the `reading` if the witness may not reach its leader.
    Time { reading: TimeReading, pass_on: bool },
    /// Between a replica that recovers its group and the witnesses.
    Recovery(RecoveryMessage),
    /// A caller tells the leader of this `session` that it is not served well.
    Complaint { session: u64, complaint: crate::Complaint },
    /// Between a leader and its followers, about old history and the room on their disks.
    History(crate::HistoryMessage),
    /// A part of a long answer to a gateway's read.
    Piece(crate::Piece),
    /// The gateway has had that `piece`, and says whether the rest of its answer `is_wanted`.
    Received { piece: crate::PieceId, is_wanted: bool },
    /// A gateway asks any replica of a ledger for entries that the archives lack.
    WantTail(Box<crate::TailQuestion>),
    /// Some of those.
    Tail(Box<crate::TailAnswer>),
    /// Between two gateways, if no replica gives one of them a tail.
    Copy(Box<crate::CopyMessage>),
    /// From format 10: a leader asks a follower to repeat a read.
    CrossCheck(Arc<crate::CrossCheck>),
    /// The follower's answer.
    Found(crate::Finding),
    /// From format 12: a ledger's leader asks a builder group's, which answers with a [`Request::Tally`].
    WantTally(crate::TallyQuestion),
    /// From format 12: between a replica that lacks its group's new secret and its peers.
    Secrets(crate::SecretsMessage),
}

impl Message {
    /// The most ids in one [`Message::Poll`].
    pub const MAX_POLLED_IDS: usize = 4096;

    /// The stamp of a leader's message to a caller.
    pub fn stamp(&self) -> Option<&Stamp> {
        match self {
            Self::Answer { stamp, .. } | Self::Notice { stamp, .. } | Self::Pong { stamp, .. } => Some(stamp),
            _ => None,
        }
    }

    /// The mark that covers it, if a group has sent it.
    pub fn mark(&self) -> Option<SignedMark> {
        match self {
            Self::Call { mark, .. } | Self::Polled { mark, .. } => *mark,
            Self::Tail(answer) => Some(answer.mark),
            _ => self.stamp()?.mark,
        }
    }

    /// Sends it.
    pub fn send(&self, host: &mut dyn Host, to: NodeId) {
        host.send(to, Channel::Service, wire::encode(self).into());
    }
}

/// Lets a caller see that a notice was lost, or that its watches went with an old leader.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// That of the leader's group. Replicas that a recovery has left behind may go on, and in any term.
    pub generation: u64,
    /// Drawn afresh for each spell as leader.
    pub session: u64,
    /// How many notices this caller has been sent in the session.
    pub notices: u64,
    /// Covers all that the message tells, so that its receiver would notice if the group lost that.
    /// If it is [unprotected](SignedMark::unprotected_in), a gateway has the log on its disk before it passes the message on.
    pub mark: Option<SignedMark>,
}

/// What can be asked of a group's leader. Every read is linearizable. Any request may be answered
/// with [`Response::Trouble`].
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum Request {
    /// Gateway to the bundles' home: save these; with `watch`, send a notice as each becomes final.
    /// For singles, `within_ms` says of each how soon after this call's arrival its cut must come.
    /// For other bundles, `senders` says of each how much weight its connection and its address have pending.
    Save { bundles: Vec<SignedBundle>, watch: bool, within_ms: Vec<u32>, senders: Vec<Holding> },
    /// Gateway to the bundles' home: their statuses; with `watch`, send a notice for each pending one.
    Status { ids: Vec<BundleId>, watch: bool },
    /// Gateway to the bundle's home.
    Cancel(Cancellation),

    /// Anyone to a ledger: these keys, now. If `patient`, first wait briefly for every one of them to
    /// be certain; the answer may still hold some that are not.
    Look { keys: Vec<Key>, patient: bool },
    /// Gateway to a ledger: whether its chain holds this bundle's part.
    Part(BundleId),
    /// Gateway to a ledger: the header of the block at this height, or of the last one sealed.
    Header(Option<u64>),
    /// Gateway to a ledger: the whole block at this height. Waits briefly for one that is cut but not sealed or settled,
    /// or says [`Response::Later`].
    Block(u64),
    /// Gateway to a ledger: the summaries that it has of its last blocks, from this height on.
    Summaries { from_height: u64 },
    /// Gateway to a ledger: its share of a receipt.
    PartProof(BundleId),
    /// Gateway to a ledger: the last certificate that it settled on the link of `group` in the block at
    /// `height`, or the one that the last has `disowned`, without the votes.
    SettledCertificate { height: u64, group: Name, disowned: bool },

    /// Gateway to a builder group: its certificate for `ledger` on the link with this `number`.
    Certificate { number: u64, ledger: Name },
    /// Gateway to a builder group: its share of a receipt.
    CommitProof(BundleId),

    /// Builder to a ledger: check and keep these `bundles`, which will be offered by id, and `forget`
    /// those that have failed.
    Stage { bundles: crate::Shipped, forget: Vec<BundleId> },
    /// Builder to a ledger, once for each batch: these `keys` at the base of `slot`, under the holds made since.
    /// The group's last batch will begin `close_ms` into the slot. The ledger waits for it, within its own bound.
    /// No bundle fails on the answer alone, so a group may ask for it `unconfirmed`, which saves a round trip.
    Read { slot: u64, keys: Vec<Key>, close_ms: u64, unconfirmed: bool },
    /// Builder to a ledger: one batch of its candidate in the link with this `number`, which was simulated on `base`.
    /// The `parts` are those from place `first` on. The last so many of them are `chained`: they may spend what any
    /// part before them credits. The `last` batch, which may be empty, asks for the vote.
    ///
    /// It is safe to repeat, also with other bounds: the ledger skips the places that it already covers.
    Offer { number: u64, base: Base, first: u32, parts: Vec<BundleId>, chained: u32, last: bool },
    /// Builder to a ledger: it has no parts in this `slot`.
    Pass { slot: u64 },
    /// Builder to a ledger. [`Response::Done`] says that nothing which it decides is open there any more, if it ever was.
    Settle(Certificate),
    /// Builder to a ledger: which of these bundles it has staged lately, and need not be sent again.
    Recall(Vec<BundleId>),
    /// Gateway to a ledger: the certificate by which an override of format 8 restored its part of this bundle.
    RestoredBy(BundleId),
    /// Builder to a ledger of a team's own kind: how its part of each bundle fails on that reading of the part's keys.
    Rerun(Vec<(Bundle, Reading)>),
    /// Builder to a ledger: the links that it has open. The builder may prune the others.
    OpenLinks,

    /// Builder to a ledger that gives verdicts, in place of a `Read`: how its parts of the staged bundles `ids` would fare
    /// in the block of `slot`, one after the other. They are to follow the first `linked` places of the group's candidate,
    /// so the ledger holds those first.
    Check { slot: u64, ids: Vec<BundleId>, linked: u32, close_ms: u64, unconfirmed: bool },
    /// Builder to such a ledger, in place of a `Look`: how each of those parts would fare alone, now. If `patient`, first
    /// wait briefly for the group's open links to be settled.
    Judge { ids: Vec<BundleId>, patient: bool },
    /// Gateway to such a ledger: a `question` for its engine, which may `cost` so much by [`Request::read_cost`]. One that
    /// hangs on an open part waits briefly, and then gets [`Trouble::InDoubt`]. One about a block that is yet to come waits
    /// likewise, and then gets [`Trouble::NotFound`].
    Query { question: Bytes, cost: u16 },

    /// From format 11, builder to a ledger: the round with this [`number`](sb_protocol::round_number), which was simulated
    /// on `base`. The last so many of its `parts` are `chained`: they may spend what earlier parts of the round credit.
    ///
    /// It is safe to repeat until a later round is offered. The round's decision is a `Settle`, and its keys are asked for
    /// by `Read` or `Check`. A ledger answers those under all holds. It first applies the decisions that came before, though
    /// from format 12 only for a `Check`.
    Round { number: u64, base: Base, parts: Vec<BundleId>, chained: u32 },
    /// From format 11, builder to a ledger: the `certificate` that ends a link of rounds. Before it, the ledger settles
    /// the decisions on those `rounds`, which it may lack. An open place that is void needs none.
    End { certificate: Box<Certificate>, rounds: Vec<Certificate> },
    /// From format 11, builder to a ledger: as a `Look` that is not patient, and what the saved singles may change.
    LookAhead { keys: Vec<Key> },
    /// The same for a `Judge`.
    JudgeAhead { ids: Vec<BundleId> },
    /// Gateway to a ledger, from format 11: the proof of this single's place.
    Place(BundleId),
    /// Gateway to a ledger, from format 11: the decisions that it has settled on the rounds of `group` in the block at `height`.
    SettledRounds { height: u64, group: Name },
    /// From format 12, gateway to a ledger: note every value that these `keys` have from now on, for a short while.
    /// A leader that watches too much already says [`Trouble::Unavailable`].
    Watch { token: u64, keys: Vec<Key> },
    /// Ends the `Watch` with this token. It is answered as a `Look` whose views allow for all those values, or with
    /// [`Trouble::InDoubt`] if the leader has not watched throughout.
    Watched(u64),
    /// From format 12, builder to a ledger that has asked.
    Tally(crate::Tally),
    /// From format 12, only in the cross-check of a `Look`: these keys without their holds.
    LookSettled(Vec<Key>),
    /// From format 12, only in that of a `Query`: no round after the one numbered `last_round` puts that `question` in doubt.
    QueryAwaiting { question: Bytes, last_round: u64 },
    /// From format 12: as a `Watch`, for the answer to a `Query`. Its `Watched` gives that answer if it never changed, and was
    /// never in doubt.
    WatchQuery { token: u64, question: Bytes },
    /// From format 12, builder to a ledger: the places of the group's link in the finalized block at `height`.
    Places { height: u64 },
}

impl Request {
    /// Whether it is answered from the leader's state alone. The true leader refuses an offer on a false base.
    pub(crate) fn is_unconfirmed(&self) -> bool {
        matches!(self, Self::Read { unconfirmed: true, .. } | Self::Check { unconfirmed: true, .. })
    }

    /// Whether its answer is about the present, so that the leader must first make sure that it
    /// still leads. The other answers are about what the log has committed, which stays true.
    pub(crate) fn reads(&self) -> bool {
        if self.is_unconfirmed() {
            return false;
        }
        !matches!(
            self,
            Self::Save { .. }
                | Self::Stage { .. }
                | Self::Recall(_)
                | Self::Offer { .. }
                | Self::Round { .. }
                | Self::End { .. }
                | Self::Pass { .. }
                | Self::Settle(_)
                | Self::OpenLinks
                | Self::Tally(_)
                | Self::Rerun(_)
        )
    }
}

/// A leader's answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum Response {
    /// To `Save`, one for each bundle. The status is pending, or final for one saved before. It is unknown for one that
    /// has expired, and is [in doubt](NoStatus::InDoubt). It is pruned if only the history store can tell: ask by `Status`.
    Saved(Vec<Result<(BundleId, Status), Refusal>>),
    /// To `Status`, one for each id.
    Statuses(Vec<Result<Status, NoStatus>>),
    /// To `Cancel`.
    Cancelled(CancelOutcome),
    /// To `Look`. Only a builder gets the `checksums` of a [`Reading`].
    Seen { as_of: AsOf, views: Vec<View>, checksums: Bytes },
    /// To `Part`.
    Part(PartStatus),
    /// To `Header`.
    Header(Box<SignedHeader>),
    /// To `Block`: the [`wire`] encoding of a [`sb_protocol::Block`], straight from the disk.
    Block(Bytes),
    /// To `Summaries`.
    Summaries(Vec<BlockSummary>),
    /// To `PartProof`, with the bundle's body.
    PartProof(Box<(Bundle, PartProof)>),
    /// To `Certificate`, `SettledCertificate` or `RestoredBy`.
    Certificate(Box<Certificate>),
    /// To `CommitProof`, with the bundle's ledgers in order.
    CommitProof(Box<(Vec<Name>, CommitProof)>),
    /// To `Stage` or `Recall`: whether each bundle is now kept.
    Staged(Vec<bool>),
    /// To `Read`, with the `checksums` of a [`Reading`].
    Base { base: Base, views: Vec<View>, checksums: Bytes },
    /// To `Offer`, once the block is sealed. The `vote` `covers` so many places of the candidate, and the rest are void.
    /// Every part has a peer, so the signed shares fit no other number.
    Vote { vote: Vote, covers: u32 },
    /// To an `Offer` that is not the last, or that leaves a gap: the ledger has so many places of the candidate. This is
    /// only a hint of where to go on, since a new leader may have fewer.
    Held { covers: u32 },
    /// To `Read`, `Check` or `Offer`: the ledger is not at that base, and has not sealed that candidate. To `Round`: its
    /// last vote is not on that round, and it can never take it. A block takes only rounds, or only batches.
    Missed,
    /// To `Pass`, `Settle`, `End`, `Watch`, `WatchQuery` or `Tally`.
    Done,
    /// There is no answer.
    Trouble(Trouble),
    /// To `CommitProof`: it was committed in a link that an override of format 8 has lost. Its ledgers have the certificates.
    CommittedInLostLink,
    /// To `Certificate`: an override of format 8 has left that link unconfirmed. If the ledger sealed it, it did so at this height.
    AskLedgerAt(u64),
    /// To `OpenLinks`.
    OpenLinks(OpenLinks),
    /// To `Rerun`, one for each bundle.
    Reran(Vec<Option<Failure>>),
    /// To `Check`, with one verdict for each id.
    Checked { base: Base, verdicts: Vec<PartVerdict> },
    /// To `Judge`, one for each id.
    Judged(Vec<PartVerdict>),
    /// To `Query`: the engine's answer, and when it was asked.
    Queried { as_of: AsOf, answer: Bytes },
    /// To `Round`.
    RoundVote(Box<RoundVote>),
    /// To `LookAhead`: as `Seen`. `ahead` has those views that differ if the saved singles count as holds too, each with
    /// its key's place. A bundle that fails on those as well needs no cut.
    SeenAhead { as_of: AsOf, views: Vec<View>, checksums: Bytes, ahead: Vec<(u32, View)> },
    /// To `JudgeAhead`: as `Judged`, and for each id whether it `may_be_helped` by a saved single.
    JudgedAhead { as_of: AsOf, verdicts: Vec<PartVerdict>, may_be_helped: Vec<bool> },
    /// To `Place`.
    Place(Box<PlaceProof>),
    /// To a gateway's question about a block or a link of rounds: the answer cannot exist until the slot ends, in `after_ms`.
    /// The gateway asks again then, so that the wait takes no room from other reads.
    Later { after_ms: u64 },
    /// To `Header(None)`, while a block that is not sealed holds an outcome: the last such block's `height`, and the `tip` before it.
    OpenBlock { height: u64, tip: Option<Box<SignedHeader>> },
    /// To `SettledRounds`.
    Rounds(Vec<RoundDecision>),
    /// From format 11, to a `Save` that watches: as `Saved`, where some singles `ran` as this call saved them. Those are
    /// final without being repeats, and get no notice.
    SavedAndRan { verdicts: Vec<Result<(BundleId, Status), Refusal>>, ran: Vec<bool> },
    /// To `Places`.
    Places(Box<Places>),
    /// From format 12, to `CommitProof`, if some ledger has settled that link late. It adds the proof of each ledger's part
    /// that the group has kept.
    LateProof(Box<(Vec<Name>, CommitProof, Vec<Option<PartProof>>)>),
}

/// A ledger's word on its part of a bundle. Steps are numbered within the bundle, from 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum PartVerdict {
    /// It succeeds whichever way the other parts go.
    Yes,
    /// That `step` fails for that `reason` whichever way they go, and so also on the settled state.
    No { step: u8, reason: Reason },
    /// That `step` touches what another part holds.
    Depends { step: u8 },
    /// It needs more time than the ledger had left for it.
    Busy,
    /// It was not run: it is not staged, it is held or has landed already, or too many were asked about.
    Untried,
}

impl Response {
    /// The verdicts of either answer to a [`Request::Save`].
    pub fn saved(&self) -> Option<&[Result<(BundleId, Status), Refusal>]> {
        if let Self::Saved(verdicts) | Self::SavedAndRan { verdicts, .. } = self {
            Some(verdicts)
        } else {
            None
        }
    }

    /// Takes out whatever says that the group has never had a transaction or a part. It names every response, so that a
    /// new one must say whether it does.
    pub(crate) fn withhold_denials(&mut self) {
        match self {
            Self::Statuses(statuses) => statuses
                .iter_mut()
                .filter(|it| matches!(it, Ok(Status::Unknown | Status::Never)))
                .for_each(|it| *it = Err(NoStatus::Unavailable)),
            Self::Part(PartStatus::Absent)
            | Self::Cancelled(CancelOutcome::Status(Status::Unknown | Status::Never)) => {
                *self = Self::Trouble(Trouble::Unavailable);
            }
            // Whether one of these denies something depends on the question, so the ledger withholds that itself: an
            // unused reference, a receipt that is not found, and its engine's denials.
            Self::Seen { .. } | Self::Trouble(_) | Self::Queried { .. } => {}
            // Nor is a single refused as expired meanwhile: see `Leadership::acknowledge`.
            Self::Saved(_) | Self::SavedAndRan { .. } => {}
            // These tell of what the group has.
            Self::Cancelled(CancelOutcome::Status(_) | CancelOutcome::NotSigner)
            | Self::Part(_)
            | Self::Header(_)
            | Self::Block(_)
            | Self::Summaries(_)
            | Self::PartProof(_)
            | Self::Place(_)
            | Self::Rounds(_)
            | Self::Later { .. }
            | Self::OpenBlock { .. }
            | Self::Certificate(_)
            | Self::CommitProof(_)
            | Self::CommittedInLostLink
            | Self::Places(_)
            | Self::LateProof(_)
            | Self::AskLedgerAt(_) => {}
            // Only a builder group hears these, for its links.
            Self::Staged(_)
            | Self::Base { .. }
            | Self::Vote { .. }
            | Self::Held { .. }
            | Self::Missed
            | Self::Done
            | Self::OpenLinks(_)
            | Self::Reran(_)
            | Self::Checked { .. }
            | Self::RoundVote(_)
            | Self::SeenAhead { .. }
            | Self::JudgedAhead { .. }
            | Self::Judged(_) => {}
        }
    }

    /// Whether it must wait until a majority has had the state that it was made from.
    pub(crate) fn awaits_confirmation(&self) -> bool {
        match self {
            // If one of these is wrong, a bundle waits a slot or a call is repeated.
            Self::Staged(_) | Self::Held { .. } | Self::Missed | Self::Trouble(Trouble::Unavailable) => false,
            Self::Later { .. } => false,
            // No state went into it.
            Self::Reran(_) => false,
            _ => true,
        }
    }
}

/// The links that a ledger has open, as all its replicas work them out. A builder group prunes by this alone.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OpenLinks {
    /// The height of its last sealed block.
    pub height: u64,
    /// Those with open parts, of all builder groups. One of rounds is listed until it is sealed, settled and ended.
    pub links: Vec<LinkAt>,
    /// Of those and the ledger's name, so that a builder's replicas notice if either group's leader has garbled them.
    checksum: Hash,
}

impl OpenLinks {
    /// Those of `ledger`.
    pub fn new(ledger: Name, height: u64, links: Vec<LinkAt>) -> Self {
        Self { checksum: Self::checksum(ledger, height, &links), height, links }
    }

    /// Whether they are as `ledger` made them.
    pub fn is_of(&self, ledger: Name) -> bool {
        self.checksum == Self::checksum(ledger, self.height, &self.links)
    }

    fn checksum(ledger: Name, height: u64, links: &[LinkAt]) -> Hash {
        Hasher::new("open links").name(ledger).number(height).bytes(&wire::encode(&links)).finish()
    }
}

/// Why a leader cannot tell an id's status.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoStatus {
    /// Another group is its home, which the gateway has yet to hear.
    NotItsHome,
    /// The group has no trace of it, and may have lost the log of a time in which it was alive.
    InDoubt,
    /// Its status has moved to the history store, which does not answer. Or the group has no trace of it, and has yet to
    /// hear that it was not put back with its archives.
    Unavailable,
}

/// Why a request has no answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trouble {
    /// It hangs on a part that is still open, or on a block that is not yet sealed.
    InDoubt,
    /// There is no such thing, or not yet.
    NotFound,
    /// It is older than the history that is kept.
    Pruned,
    /// The leader is too busy, or is mending its files. Ask again.
    Unavailable,
    /// This caller may not ask that of this group, or the request is forged or too large.
    Rejected,
    /// The answer to a query is [longer](Request::answer_bytes_for) than its cost allows.
    TooLong,
    /// From format 12: the group has saved nothing of the call, since it waits for archives or witnesses that are down.
    Waiting,
}

/// What a cancellation came to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CancelOutcome {
    /// The bundle's status afterwards: failed as `cancelled`; or final in another way, if it came too
    /// late; or pending on votes, if its link is open, and then it can be tried again; or unknown.
    Status(Status),
    /// The signature is not that of one of the bundle's signers.
    NotSigner,
}
