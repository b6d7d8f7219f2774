//! What a gateway keeps for one ledger or builder group.

use std::{collections::BTreeMap, net::IpAddr, ops::Range};

use sb_group::Space;
use sb_protocol::Network;

use crate::{
    CallId, Seed,
    outcomes::HeightWait,
    overload::intake::Intake,
    polls::Polls,
    reach::Reach,
    reads::{Lane, Reads},
    sends::Batch,
    watches::{RESERVED_WAITS, Watches},
};

/// For how long a client's call waits for a leader's answer. It outlasts an election.
const PATIENCE_MS: u64 = 2_000;
/// The same once the group has had no leader for longer than that. An array is answered only when all
/// its items are, so such a group must not hold it up for long.
const PATIENCE_WHILE_DOWN_MS: u64 = 250;
/// A leader that has answered no ping for this long, plus the round trip, is not being heard.
const UNHEARD_MS: u64 = 350;
/// About the longest that a cut takes over a single which runs a contract, and over a whole block of them.
const CUT_US_PER_SINGLE: u64 = 40;
const MAX_CUT_MS: u64 = 1_000;
/// The calls that wait for one ledger's next block, which clients share.
const MAX_HEIGHT_WAITS: usize = 65_536;

/// All that waits on one group. Each part has its own bound.
pub(crate) struct Group {
    /// When a leader that hears its majority last answered a ping.
    pub(crate) heard_ms: u64,
    /// Its last silence that has ended.
    silence_ms: Range<u64>,
    /// For how much longer it may be silent, since all its replicas run its next cut at once.
    cut_ms: u64,
    pub(crate) reach: Reach,
    /// The bundles not yet handed to the caller.
    pub(crate) batch: Batch,
    /// The bundles that queue, are in the batch, or were handed on and are not yet answered.
    pub(crate) intake: Intake,
    /// How many [resends](crate::sends::Resends) it is looking up.
    pub(crate) resends: usize,
    /// By their [`Lane`].
    pub(crate) reads: [Reads; Lane::COUNT],
    pub(crate) watches: Watches,
    pub(crate) polls: Polls,
    pub(crate) height_waits: BTreeMap<CallId, HeightWait>,
    pub(crate) height_shares: Space<IpAddr>,
}

impl Group {
    pub(crate) fn new(seed: &Seed, intake: Intake, now_ms: u64) -> Self {
        Self {
            heard_ms: now_ms,
            silence_ms: 0..0,
            cut_ms: 0,
            reach: Reach::default(),
            batch: Batch::default(),
            intake,
            resends: 0,
            reads: Default::default(),
            watches: Watches::new(seed),
            polls: Polls::default(),
            height_waits: BTreeMap::new(),
            height_shares: Space::new(MAX_HEIGHT_WAITS, RESERVED_WAITS),
        }
    }

    /// Notes that a ledger which runs contracts has so many `singles` waiting. If it were given up during their cut,
    /// all those would be sent again, and their copies would fill the next block.
    ///
    /// A leader may end its cut before its followers do, so only one that hears its majority shows that the cut is over.
    pub(crate) fn expect_cut(&mut self, singles: u64, now_ms: u64) {
        let under_way_ms = if self.heard_ms < now_ms { self.cut_ms } else { 0 };
        self.cut_ms = (singles.saturating_mul(CUT_US_PER_SINGLE) / 1000).clamp(under_way_ms, MAX_CUT_MS);
    }

    /// Notes that a leader which hears its majority answered a ping at `reached_ms`.
    pub(crate) fn hear(&mut self, reached_ms: u64, network: &Network) {
        if self.has_missed_pings(reached_ms, network) {
            self.silence_ms = self.heard_ms..reached_ms;
        }
        self.heard_ms = self.heard_ms.max(reached_ms);
    }

    /// For how long it has been silent since `from_ms`, by its last silence and the present one.
    pub(crate) fn silence_since_ms(&self, from_ms: u64, now_ms: u64, network: &Network) -> u64 {
        let present_ms = self.has_missed_pings(now_ms, network).then_some(self.heard_ms..now_ms);
        let silences = present_ms.iter().chain([&self.silence_ms]);
        silences.map(|it| it.end.saturating_sub(it.start.max(from_ms))).sum()
    }

    fn has_missed_pings(&self, now_ms: u64, network: &Network) -> bool {
        now_ms > self.silent_from_ms() + UNHEARD_MS + 2 * network.delay_ms
    }

    /// From when on its silence counts.
    pub(crate) fn silent_from_ms(&self) -> u64 {
        self.heard_ms + self.cut_ms
    }

    /// When to give up on something that begins now.
    pub(crate) fn deadline_ms(&self, now_ms: u64, network: &Network) -> u64 {
        if self.reach.is_lost() {
            return now_ms;
        }
        let round_trips_ms = 4 * network.delay_ms;
        now_ms
            + round_trips_ms
            + if self.is_down(now_ms, network) { PATIENCE_WHILE_DOWN_MS } else { PATIENCE_MS }
    }

    /// Whether it is lost, or its leader has missed several pings. Its replicas may answer all the same.
    pub(crate) fn is_unheard(&self, now_ms: u64, network: &Network) -> bool {
        self.reach.is_lost() || self.has_missed_pings(now_ms, network)
    }

    /// Whether no leader has been heard for longer than an election takes, though the replicas may answer.
    pub(crate) fn is_down(&self, now_ms: u64, network: &Network) -> bool {
        now_ms > self.heard_ms + PATIENCE_MS + 4 * network.delay_ms
    }
}
