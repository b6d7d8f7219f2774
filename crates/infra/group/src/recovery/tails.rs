//! A recovery fences the gateways, and extends the archives' log by the tails that they keep.
//!
//! All tails are committed entries of one log, so the longest holds whatever any of those gateways has told. The replica
//! takes only what leads from its own hash to one that the group has signed, so a gateway can add nothing of its own.

use std::collections::{BTreeMap, BTreeSet};

use sb_host::Host;
use sb_protocol::{Network, NodeId, wire};
use sb_replica::{Machine, RecoveryStep, Replica, Stretch};

use super::{
    pager::{MAX_PAGE_PIECES, Pager},
    patience::Patience,
};
use crate::{
    Fence, RecoveryMessage, Signer, TailPage, rollback::witness::MAX_UNCHECKED_LEADS, state::command::time_of,
};

/// How far a gateway's tail has been read.
#[derive(Default)]
struct Reading {
    pager: Pager,
    /// The entries that no signed end has borne out yet.
    unproven: Stretch,
    /// Where the log ended when it first could not take a stretch. Another gateway may fill that gap.
    stuck_at: Option<u64>,
    /// Some of the leads that wrote it, and the time of its earliest command.
    leads: BTreeSet<u64>,
    since_ms: Option<u64>,
}

impl Reading {
    fn date(&mut self, stretch: &Stretch) {
        let times_ms =
            stretch.entries.iter().flat_map(|it| it.payload.commands()).filter_map(|it| time_of(it));
        self.since_ms = times_ms.chain(self.since_ms).min();
        if self.leads.len() < MAX_UNCHECKED_LEADS {
            self.leads.extend(stretch.end.map(|it| it.end.lead));
        }
    }
}

pub(crate) struct Tails {
    pub(crate) fence: Fence,
    nonce: u64,
    patience: Patience,
    readings: BTreeMap<NodeId, Reading>,
}

impl Tails {
    pub(crate) fn begin(host: &mut dyn Host, signer: Signer, generation: u64) -> Self {
        let (fence, patience) = (Fence::new(signer, generation), Patience::new(host.uptime_ms()));
        Self { fence, nonce: host.random(), patience, readings: BTreeMap::new() }
    }

    /// Whether `gateway` has given all that it has.
    pub(crate) fn has_read(&self, gateway: NodeId) -> bool {
        self.readings.get(&gateway).is_some_and(|it| it.pager.is_over())
    }

    /// Whether a gateway that is running has more to give.
    pub(crate) fn awaits_more(&self) -> bool {
        self.readings.values().any(|it| it.pager.is_awaited())
    }

    /// A time before which all that `lead` has written was archived, if the tail of `gateway` shows one.
    pub(crate) fn archived_before_ms(&self, gateway: NodeId, lead: u64) -> Option<u64> {
        self.readings.get(&gateway).filter(|it| it.pager.is_over() && it.leads.contains(&lead))?.since_ms
    }

    /// Asks those that have more to give, and lets the replica go on once all have given it or are down.
    pub(crate) fn advance<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        replica: &mut Replica<M>,
    ) {
        let now_ms = host.uptime_ms();
        let Some(after) = replica.wanted_tail() else { return self.patience.renew(now_ms) };
        self.readings.retain(|gateway, _| network.gateways.contains(&gateway.number));
        for gateway in network.gateways.iter().copied().map(NodeId::gateway) {
            let reading = self.readings.entry(gateway).or_default();
            if reading.pager.is_over() && reading.stuck_at.is_some_and(|index| index != after) {
                *reading = Reading { pager: Pager::of_running(), ..Reading::default() };
            }
            if let Some(page) = reading.pager.due(network, gateway, now_ms) {
                RecoveryMessage::AskTail { nonce: self.nonce, fence: self.fence, page }.send(host, gateway);
            }
        }
        self.patience.tick(network, now_ms);
        let has_all = self.readings.values().all(|it| it.pager.is_over());
        let is_collecting = replica.recovery().is_some_and(|it| it.step == RecoveryStep::Collecting);
        if is_collecting && (has_all || !self.awaits_more() && self.patience.is_spent(network, now_ms)) {
            replica.end_collecting();
        }
    }

    /// Takes a `page`, if it is the next one of `gateway`.
    pub(crate) fn hear<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        replica: &mut Replica<M>,
        gateway: NodeId,
        (nonce, page): (u64, &TailPage),
    ) {
        let Some(before) = replica.wanted_tail().filter(|_| nonce == self.nonce) else { return };
        let Some(reading) = self.readings.get_mut(&gateway) else { return };
        if !reading.pager.hear(gateway, (page.number, page.next), page.stretches.len(), host.uptime_ms()) {
            return;
        }
        for stretch in
            wire::decode_within::<Vec<Stretch>>(&page.stretches, MAX_PAGE_PIECES).unwrap_or_default()
        {
            reading.date(&stretch);
            reading.unproven.extend(stretch);
            if !replica.take_tail(&mut reading.unproven) {
                reading.stuck_at.get_or_insert(replica.wanted_tail().unwrap_or(before));
            }
        }
        self.patience.renew(host.uptime_ms());
    }
}
