//! From format 10, an archive stands in for a builder group that is silent, as the witness of the ledgers.
//!
//! A ledger that has settled a bundle holds a mark of the builder group which covers that decision, and such a mark is
//! only ever made of what is archived. So archives that lack it have been put back, and they warn every ledger.

use std::{collections::BTreeMap, task::Poll};

use sb_group::{Message, Oversight, SignedMark, WitnessMessage};
use sb_host::Host;
use sb_protocol::{Name, Network, NodeId};
use sb_replica::Heard;

use crate::{
    context::Shared,
    group::{Comparison, Group},
};

#[derive(Default)]
pub(crate) struct Witnessing {
    /// By builder group and witness, the last mark that was shown, while the log here does not reach it, or the network
    /// file lacks that witness.
    reminded: BTreeMap<(Name, NodeId), (Heard, Comparison)>,
    /// Whether it has warned, and not yet taken that back.
    has_warned: bool,
    /// The uptime at which this incarnation began.
    pub(crate) began_ms: u64,
}

impl Witnessing {
    /// A witness may take its mark back, as it does once an override has given up the history that it had.
    pub(crate) fn remind(
        &mut self,
        network: &Network,
        witness: NodeId,
        (name, group): (Name, &Group),
        signed: SignedMark,
    ) {
        let is_beyond = Some(signed.position().index) > group.kept.holding().end().map(|end| end.index());
        let known = self.reminded.remove(&(name, witness));
        let matters = network.builder(name).is_some() && (is_beyond || !network.has_node(witness));
        let Some(heard) = signed.heard_of(name).filter(|_| matters) else { return };
        let check = || signed.is_signed_by(network, name).then(|| (heard, Comparison::default()));
        self.reminded.extend(known.filter(|it| it.0 == heard).or_else(check).map(|it| ((name, witness), it)));
    }

    /// Forgets the word of the nodes that a new network file lacks. Any that are newer still will repeat it.
    pub(crate) fn follow(&mut self, network: &Network) {
        self.reminded.retain(|&(_, witness), _| network.has_node(witness));
    }

    pub(crate) fn of(&self, group: Name) -> impl Iterator<Item = Heard> {
        self.reminded.values().map(|it| it.0).filter(move |it| it.group == group)
    }

    /// Lets go of the marks that show nothing any more, and warns the ledgers if the archives lack another.
    pub(crate) fn tick(&mut self, host: &mut dyn Host, shared: &Shared, groups: &mut BTreeMap<Name, Group>) {
        let (now_ms, mut has_lost, mut lacks_witness) = (host.uptime_ms(), false, false);
        let mut is_clear = self.has_warned;
        self.reminded.retain(|&(name, witness), (Heard { mark, .. }, comparison)| {
            let Some(group) = groups.get_mut(&name).filter(|it| !it.summary().forged.contains(&mark.lead))
            else {
                return false;
            };
            let own = group.kept.holding().end().map(|end| end.index());
            let others = shared.peers.holdings(now_ms, name).map(|(_, it)| it.end().map(|end| end.index()));
            // Archives that were emptied vouch for nobody, and so have misled nobody.
            let is_short = others.fold(own, Option::max).is_some_and(|it| it < mark.progress.position.index);
            // Known issue 2: the mark of a witness that the file has can be outgrown too, but is not compared.
            let is_newcomer = !shared.file.network.has_node(witness);
            let differs = is_newcomer.then(|| group.contradicts(shared.id.number, mark, comparison));
            let is_lacking = is_short || differs == Some(Poll::Ready(true));
            is_clear &= !is_lacking && differs != Some(Poll::Pending);
            has_lost |= is_lacking && group.has_caught_up();
            lacks_witness |= is_lacking && is_newcomer;
            is_newcomer || own < Some(mark.progress.position.index)
        });
        // A doubt ends wrongly only if a witness was not asked. Otherwise a lying builder group could stop every ledger.
        let oversight = Oversight { revision: shared.file.network.revision, age_ms: now_ms - self.began_ms };
        self.has_warned = (self.has_warned || has_lost) && !is_clear;
        let news = Message::WitnessMessage(if is_clear {
            WitnessMessage::AllClear
        } else {
            WitnessMessage::Warn(lacks_witness.then_some(oversight))
        });
        for ledger in shared.file.network.ledgers.iter().filter(|_| has_lost || is_clear) {
            ledger.members.iter().for_each(|&number| news.send(host, NodeId { group: ledger.name, number }));
        }
    }
}
