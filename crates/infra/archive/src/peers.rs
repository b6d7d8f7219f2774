//! The other archives of the set: which incarnation of each runs, and what it holds.
//!
//! An archive's reports name its peers' incarnations, and it must never go back to naming an earlier one: a report
//! of that one would then count again. A hello may arrive late, so a new incarnation is named only once it has echoed
//! a hello that was sent after the last change.

use std::collections::BTreeMap;

use sb_protocol::Name;
use sb_replica::archive::{Holding, Incarnations};

use crate::message::{Hello, Stamp};

const HELLO_EVERY_MS: u64 = 200;
/// A peer that has not been heard for this long is silent.
const SILENCE_MS: u64 = 1_500;
/// A peer that shows another past is believed only this often, so that a liar cannot keep an archive starting.
const BELIEVE_EVERY_MS: u64 = 600_000;

pub(crate) struct Peers {
    number: u16,
    /// That of the last hello.
    stamp: Stamp,
    peers: BTreeMap<u16, Peer>,
    believe_at_ms: u64,
}

#[derive(Default)]
struct Peer {
    /// That of the last hello to arrive.
    seen: Option<Stamp>,
    /// That of the newest hello of the incarnation that this archive names.
    named: Option<Stamp>,
    /// The count of this archive's own hellos when it began to name that one.
    named_since: u64,
    /// That count when the newest hello came.
    heard_since: u64,
    /// When it last named this archive's present incarnation.
    heard_at_ms: Option<u64>,
    /// What it held then.
    holdings: BTreeMap<Name, Holding>,
    greet_at_ms: u64,
}

impl Peers {
    pub(crate) fn new(number: u16, incarnation: u64) -> Self {
        Self { number, stamp: Stamp { incarnation, count: 0 }, peers: BTreeMap::new(), believe_at_ms: 0 }
    }

    pub(crate) fn set_members(&mut self, members: &[u16]) {
        self.peers.retain(|number, _| members.contains(number));
        for &number in members.iter().filter(|&&number| number != self.number) {
            self.peers.entry(number).or_default();
        }
    }

    pub(crate) fn incarnation(&self) -> u64 {
        self.stamp.incarnation
    }

    /// Begins a new incarnation, which has heard nobody.
    pub(crate) fn renew(&mut self, incarnation: u64) {
        self.stamp = Stamp { incarnation, count: 0 };
        self.peers.values_mut().for_each(|peer| *peer = Peer::default());
    }

    /// Whether `hello` echoes one that this incarnation has yet to send, as after its machine went back to a snapshot.
    pub(crate) fn shows_another_past(&mut self, now_ms: u64, hello: &Hello) -> bool {
        let is_ahead =
            |echo: Stamp| echo.incarnation == self.stamp.incarnation && echo.count > self.stamp.count;
        let is_shown = now_ms >= self.believe_at_ms && hello.echo.is_some_and(is_ahead);
        if is_shown {
            self.believe_at_ms = now_ms + BELIEVE_EVERY_MS;
        }
        is_shown
    }

    pub(crate) fn hear(&mut self, now_ms: u64, from: u16, hello: Hello) {
        let is_heard = self.is_heard(now_ms, from);
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let (stamp, own) = (hello.stamp, self.stamp);
        if peer.seen.replace(stamp).is_none_or(|seen| seen.incarnation != stamp.incarnation) {
            peer.greet_at_ms = 0;
        }
        let echoes_after =
            |count| hello.echo.is_some_and(|it| it.incarnation == own.incarnation && it.count > count);
        match peer.named.filter(|named| named.incarnation == stamp.incarnation) {
            Some(named) if stamp.count > named.count => {}
            // One false count must not shut a peer out for good.
            Some(_) if !is_heard && echoes_after(peer.heard_since) => {}
            None if echoes_after(peer.named_since) => {
                (peer.named_since, peer.heard_at_ms, peer.greet_at_ms) = (own.count, None, 0);
            }
            _ => return,
        }
        (peer.named, peer.heard_since) = (Some(stamp), own.count);
        if hello.names == Some(own.incarnation) {
            (peer.heard_at_ms, peer.holdings) = (Some(now_ms), hello.holdings);
        }
    }

    pub(crate) fn greet_now(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.greet_at_ms = 0);
    }

    /// The hellos that are due, and for whom.
    pub(crate) fn greet(
        &mut self,
        now_ms: u64,
        revision: u64,
        holdings: impl Fn() -> BTreeMap<Name, Holding>,
    ) -> Vec<(u16, Hello)> {
        let due = self.peers.iter_mut().filter(|(_, peer)| now_ms >= peer.greet_at_ms);
        let greet = |(&number, peer): (&u16, &mut Peer)| {
            self.stamp.count += 1;
            peer.greet_at_ms = now_ms + HELLO_EVERY_MS;
            let names = peer.named.map(|it| it.incarnation);
            (number, Hello { stamp: self.stamp, echo: peer.seen, names, revision, holdings: holdings() })
        };
        due.map(greet).collect()
    }

    pub(crate) fn incarnations(&self) -> Incarnations {
        let named = self.peers.iter().filter_map(|(&number, peer)| Some((number, peer.named?.incarnation)));
        Incarnations(named.chain([(self.number, self.stamp.incarnation)]).collect())
    }

    pub(crate) fn numbers(&self) -> impl Iterator<Item = u16> {
        self.peers.keys().copied()
    }

    pub(crate) fn count(&self) -> usize {
        self.peers.len()
    }

    /// How many of them make a majority with this archive.
    pub(crate) fn needed(&self) -> usize {
        self.count().div_ceil(2)
    }

    pub(crate) fn is_heard(&self, now_ms: u64, number: u16) -> bool {
        self.peers
            .get(&number)
            .and_then(|peer| peer.heard_at_ms)
            .is_some_and(|at_ms| now_ms < at_ms + SILENCE_MS)
    }

    /// What each peer that is not silent says that it has of `group`.
    pub(crate) fn holdings(&self, now_ms: u64, group: Name) -> impl Iterator<Item = (u16, Holding)> {
        let heard = self.peers.iter().filter(move |&(&number, _)| self.is_heard(now_ms, number));
        heard.map(move |(&number, peer)| {
            (number, peer.holdings.get(&group).copied().unwrap_or(Holding::NOTHING))
        })
    }
}
