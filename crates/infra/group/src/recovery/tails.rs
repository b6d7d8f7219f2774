//! A recovery fences the gateways, and extends the archives' log by the tails that they keep.
//!
//! All tails are committed entries of one log, so the longest holds whatever any of those gateways has told. The replica
//! takes only what leads from its own hash to one that the group has signed, so a gateway can add nothing of its own.

use std::collections::{BTreeMap, BTreeSet};

use sb_host::Host;
use sb_protocol::{Network, NodeId, wire};
use sb_replica::{Machine, RecoveryStep, Replica, Stretch};

use super::patience::{MAX_PAGE_PIECES, MAX_PAGES, Patience};
use crate::{Fence, RecoveryMessage, Signer, TailPage, machine::time_of, witness::MAX_UNCHECKED_LEADS};

/// How far a gateway's tail has been read.
#[derive(Default)]
struct Reading {
    next_page: u64,
    pages: usize,
    is_over: bool,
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
        self.readings.get(&gateway).is_some_and(|it| it.is_over)
    }

    /// A time before which all that `lead` has written was archived, if the tail of `gateway` shows one.
    pub(crate) fn archived_before_ms(&self, gateway: NodeId, lead: u64) -> Option<u64> {
        self.readings.get(&gateway).filter(|it| it.is_over && it.leads.contains(&lead))?.since_ms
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
        self.readings.retain(|_, it| !it.is_over || it.stuck_at.is_none_or(|index| index == after));
        let gateways = network.gateways.iter().copied().map(NodeId::gateway);
        let unread = Vec::from_iter(gateways.filter(|&it| !self.has_read(it)));
        if self.patience.is_time_to_ask(network, now_ms) {
            unread.iter().for_each(|&gateway| self.ask(host, gateway));
        }
        let is_collecting = replica.recovery().is_some_and(|it| it.step == RecoveryStep::Collecting);
        if is_collecting && (unread.is_empty() || self.patience.is_spent(network, now_ms)) {
            replica.end_collecting();
        }
    }

    fn ask(&self, host: &mut dyn Host, gateway: NodeId) {
        let (Self { nonce, fence, .. }, reading) = (self, self.readings.get(&gateway));
        let page = reading.map_or(0, |it| it.next_page);
        RecoveryMessage::AskTail { nonce: *nonce, fence: *fence, page }.send(host, gateway);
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
        let reading = self.readings.entry(gateway).or_default();
        if reading.is_over || page.number != reading.next_page {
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
        reading.pages += 1;
        let next = page.next.filter(|_| reading.pages < MAX_PAGES);
        (reading.next_page, reading.is_over) = (next.unwrap_or(0), next.is_none());
        self.patience.renew(host.uptime_ms());
        if next.is_some() && replica.wanted_tail().is_some() {
            self.ask(host, gateway);
        }
    }
}
