//! From format 10, an archive stands in for a builder group that is silent, as the witness of the ledgers.
//!
//! A ledger that has settled a bundle holds a mark of the builder group which covers that decision, and such a mark is
//! only ever made of what is archived. So archives that lack it have been put back, and they warn every ledger.
//!
//! An archive that waits for a silent peer serves nobody, but is a witness all the same: it shows what its disk holds, and
//! it warns. Any two intact archives include one that has all that was archived.

use std::{
    collections::{BTreeMap, BTreeSet},
    task::Poll,
};

use sb_group::{Message, Oversight, SignedMark, WitnessMessage};
use sb_host::Host;
use sb_protocol::{Name, Network, NodeId, format::since};
use sb_replica::Heard;

use crate::{
    context::Shared,
    group::{Comparison, Group},
};

/// An archive that has started gives its peers this long to be heard, besides the way. With them it serves, and its
/// reports then say more than its disk alone can.
const PEERS_PATIENCE_MS: u64 = 500;

#[derive(Default)]
pub(crate) struct Witnessing {
    /// By builder group and witness.
    reminders: BTreeMap<(Name, NodeId), Reminder>,
    /// That of the network file which it follows.
    revision: Option<u64>,
    /// The builder groups of which it has warned, and not yet taken that back.
    warned_of: BTreeSet<Name>,
    /// The uptime at which this incarnation began.
    pub(crate) began_ms: u64,
    /// The uptime at which it last compared the marks with the logs.
    ticked_ms: u64,
}

/// The last mark that a witness has shown.
struct Reminder {
    heard: Heard,
    comparison: Comparison,
    finding: Finding,
    /// Set if the archives lack this mark, and their network file has lacked its witness meanwhile: the last revision
    /// that did. The builder group may then have ended the ledgers' doubt without asking that witness, and no later file
    /// or mark undoes that.
    overlooked_in: Option<u64>,
}

/// What the log here shows of a mark.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    /// It has yet to be compared.
    Open,
    /// It is not compared again until it is shown again.
    BorneOut,
    /// No archive's log has come that far.
    Short,
    /// The log has another entry in its place.
    Contradicted,
}

impl Witnessing {
    /// A witness that was not overlooked may take its mark back, as it does once an override has given up the history that
    /// it had.
    pub(crate) fn remind(&mut self, network: &Network, witness: NodeId, group: Name, signed: SignedMark) {
        let heard = signed.heard_of(group).filter(|_| network.builder(group).is_some());
        match self.reminders.get_mut(&(group, witness)) {
            Some(known) if Some(known.heard) == heard && known.finding == Finding::BorneOut => {
                known.finding = Finding::Open;
            }
            Some(known) if Some(known.heard) == heard || known.overlooked_in.is_some() => {}
            _ => {
                self.reminders.remove(&(group, witness));
                if let Some(heard) = heard.filter(|_| signed.is_signed_by(network, group)) {
                    let comparison = Comparison::default();
                    let reminder =
                        Reminder { heard, comparison, finding: Finding::Open, overlooked_in: None };
                    self.reminders.insert((group, witness), reminder);
                }
            }
        }
    }

    /// Forgets the word of the nodes that a new network file lacks, since they may be revoked. But one that has shown a
    /// loss, and that the last file lacked too, is newer than both.
    pub(crate) fn follow(&mut self, network: &Network) {
        let last_revision = self.revision.replace(network.revision);
        self.reminders.retain(|&(_, witness), it| {
            network.has_node(witness) || it.overlooked_in.is_some() && it.overlooked_in == last_revision
        });
    }

    /// Whether this incarnation has waited in vain for a peer, and so speaks for its own disk.
    fn misses_a_peer(&self, host: &dyn Host, shared: &Shared) -> bool {
        let now_ms = self.ticked_ms;
        host.format() >= since::STARTING_REPORTS
            && now_ms >= self.began_ms + PEERS_PATIENCE_MS + 4 * shared.file.network.delay_ms
            && shared.peers.numbers().any(|number| !shared.peers.is_heard(now_ms, number))
    }

    /// Whether it may show its disk to a group that it does not serve yet. A disk that lacks a mark is no ground for a start.
    pub(crate) fn may_show_disk(&self, host: &dyn Host, shared: &Shared) -> bool {
        let is_lacking = |it: &Reminder| matches!(it.finding, Finding::Short | Finding::Contradicted);
        self.misses_a_peer(host, shared) && !self.reminders.values().any(is_lacking)
    }

    /// The furthest mark of `group` that shows a loss, though the group may have made later marks since.
    pub(crate) fn lost(&self, group: Name) -> Option<Heard> {
        self.furthest(group, |it| it.finding == Finding::Contradicted || it.overlooked_in.is_some())
    }

    /// The furthest mark of `group` that the log here has not borne out.
    pub(crate) fn unconfirmed(&self, group: Name) -> Option<Heard> {
        self.furthest(group, |it| it.finding != Finding::BorneOut)
    }

    fn furthest(&self, group: Name, counts: impl Fn(&Reminder) -> bool) -> Option<Heard> {
        let reminders = self.reminders.values().filter(|it| it.heard.group == group && counts(it));
        reminders.map(|it| it.heard).max_by_key(|it| it.mark.progress)
    }

    /// Compares the marks with the logs, and warns the ledgers if the archives lack one.
    pub(crate) fn tick(&mut self, host: &mut dyn Host, shared: &Shared, groups: &mut BTreeMap<Name, Group>) {
        let (now_ms, network) = (host.uptime_ms(), &shared.file.network);
        let (mut has_lost, mut is_clear) = (false, !self.warned_of.is_empty());
        self.ticked_ms = now_ms;
        let misses_a_peer = self.misses_a_peer(host, shared);
        self.reminders.retain(|&(name, witness), reminder| {
            let Reminder { heard: Heard { mark, .. }, comparison, finding, overlooked_in } = reminder;
            let Some(group) = groups.get_mut(&name).filter(|it| !it.kept.disowns(mark)) else { return false };
            if *finding == Finding::BorneOut {
                return true;
            }
            let own = group.kept.holding().end().map(|end| end.index());
            let others = shared.peers.holdings(now_ms, name).map(|(_, it)| it.end().map(|end| end.index()));
            // Archives that were emptied vouch for nobody, and so have misled nobody.
            let is_short = others.fold(own, Option::max).is_some_and(|it| it < mark.progress.position.index);
            *finding = match group.contradicts(shared.id.number, mark, comparison) {
                Poll::Ready(true) => Finding::Contradicted,
                Poll::Ready(false) => Finding::BorneOut,
                Poll::Pending if is_short => Finding::Short,
                Poll::Pending => Finding::Open,
            };
            let is_lacking = matches!(finding, Finding::Short | Finding::Contradicted);
            if *finding == Finding::BorneOut {
                *overlooked_in = None;
            } else if (is_lacking || overlooked_in.is_some()) && !network.has_node(witness) {
                *overlooked_in = Some(network.revision);
            }
            // A mark that has yet to be compared is no ground for a warning, and so keeps none up but its own group's.
            is_clear &= *finding == Finding::BorneOut || !is_lacking && !self.warned_of.contains(&name);
            // An emptied archive is short of every mark until the group has sent it the rest of its log.
            let is_early =
                *finding == Finding::Short && overlooked_in.is_none() && group.is_being_refilled(now_ms);
            let speaks_for_disk = misses_a_peer && own.is_some() && !group.kept.grant.is_unsure;
            if is_lacking && (group.has_caught_up() || speaks_for_disk) && !is_early {
                let (index, is_short) = (mark.progress.position.index, *finding == Finding::Short);
                tracing::debug!(group = %name, %witness, index, ?own, is_short, "the log lacks a mark");
                has_lost = true;
                self.warned_of.insert(name);
            }
            true
        });
        // A doubt ends wrongly only if a witness was not asked. Otherwise a lying builder group could stop every ledger.
        let lacking = self.reminders.values().filter(|it| it.finding != Finding::Open);
        let oversight = (lacking.filter_map(|it| it.overlooked_in).max())
            .map(|revision| Oversight { revision, age_ms: now_ms - self.began_ms });
        if is_clear {
            self.warned_of.clear();
        }
        let news = Message::WitnessMessage(if is_clear {
            WitnessMessage::AllClear
        } else {
            WitnessMessage::Warn(oversight)
        });
        for ledger in network.ledgers.iter().filter(|_| has_lost || is_clear) {
            ledger.members.iter().for_each(|&number| news.send(host, NodeId { group: ledger.name, number }));
        }
    }
}
