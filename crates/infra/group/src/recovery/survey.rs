//! Before a recovered log is used, its replica asks the witnesses what they have heard of the group.
//!
//! An archived mark that the log lacks shows that the archives have gone back too, so the recovery is refused. A
//! witness that is down shows its marks when it returns, and that stops the group as it would after any other loss.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use sb_host::Host;
use sb_protocol::{Network, NodeId, wire};
use sb_replica::{Position, Replica};
use sb_store::StoreError;

use super::{
    given_up::{forked_command, unfenced_command},
    losses::{Losses, StatusesRead},
    pager::{MAX_PAGE_PIECES, Pager},
    patience::Patience,
    tails::Tails,
};
use crate::{
    Fence, GroupMachine, Note, NotesPage, RecoveryMessage, RoleState, SignedMark, Signer,
    rollback::witness::{MAX_UNCHECKED_LEADS, witnesses},
};

/// How far a gateway's notes have been read.
#[derive(Default)]
struct Reading {
    pager: Pager,
    has_gap: bool,
    /// Whether it has started since the log's end, and so may be on an old disk.
    has_restarted: bool,
    /// Where the ledger was when it started, if it has heard something that the log lacks.
    witness_since: Option<Position>,
}

pub(crate) struct Survey {
    pub(crate) fence: Fence,
    nonce: u64,
    patience: Patience,
    /// The witnesses that have said all that they know.
    heard: BTreeSet<NodeId>,
    readings: BTreeMap<NodeId, Reading>,
    /// By witness, the marks that are still being looked up.
    unjudged: BTreeMap<NodeId, Vec<SignedMark>>,
    /// The earliest place at which the ledger told something else than the log went on to hold.
    forked_by: Option<Position>,
    /// The leads that told it.
    forked_leads: BTreeSet<u64>,
    /// Whether a witness has heard anything that the log lacks.
    lacks_a_mark: bool,
    pub(crate) losses: Losses,
    /// Whether it waits no longer. Those that are silent are still asked.
    pub(crate) is_over: bool,
}

impl Survey {
    pub(crate) fn begin(host: &mut dyn Host, signer: Signer, generation: u64) -> Self {
        Self {
            fence: Fence::new(signer, generation),
            nonce: host.random(),
            patience: Patience::new(host.uptime_ms()),
            heard: BTreeSet::new(),
            readings: BTreeMap::new(),
            unjudged: BTreeMap::new(),
            forked_by: None,
            forked_leads: BTreeSet::new(),
            lacks_a_mark: false,
            losses: Losses::default(),
            is_over: false,
        }
    }

    /// Asks those that have yet to answer, and draws the conclusions so far. The replica's pings wake it often enough.
    /// The error is the reason to refuse the recovery.
    pub(crate) fn advance<C: RoleState>(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        replica: &mut Replica<GroupMachine<C>>,
        pending: u64,
        tails: Option<&Tails>,
    ) -> Result<(), String> {
        for (witness, marks) in mem::take(&mut self.unjudged) {
            self.judge(network, replica, witness, marks)?;
        }
        let (group, now_ms) = (replica.id().group, host.uptime_ms());
        let silent = Vec::from_iter(witnesses(network, group).filter(|it| !self.heard.contains(it)));
        let mut awaits_pages = tails.is_some_and(Tails::awaits_more);
        for &gateway in silent.iter().filter(|it| it.is_gateway()) {
            awaits_pages |= self.ask_for_notes(host, network, gateway, tails);
        }
        if self.patience.tick(network, now_ms) {
            for &witness in silent.iter().filter(|it| !it.is_gateway()) {
                RecoveryMessage::AskMarks { nonce: self.nonce }.send(host, witness);
            }
            self.unjudged.values().flatten().for_each(|it| replica.look_up(host, &it.mark()));
            self.losses.read(host, replica, self.nonce);
        }
        let is_out_of_patience = self.patience.is_spent(network, now_ms);
        let is_reading = awaits_pages || self.losses.is_reading || !self.unjudged.is_empty();
        self.is_over = !is_reading && (silent.is_empty() && self.losses.unread == 0 || is_out_of_patience);
        // A gateway that has been removed since the log's end has taken its notes with it.
        let logged = replica.machine().and_then(|(machine, _)| machine.configuration.as_ref());
        let gateways = logged.into_iter().flat_map(|it| &it.network.gateways).chain(&network.gateways);
        // One that has started since a fork holds marks of this log, whatever it has forgotten of the other.
        let has_missed_fork =
            |it: &Reading| self.forked_by.is_some_and(|by| it.witness_since.is_none_or(|since| since >= by));
        let is_doubted = |it: &Reading| it.has_gap || it.has_restarted || has_missed_fork(it);
        let is_whole = |it| self.heard.contains(&it) && !is_doubted(&self.readings[&it]);
        self.losses.is_complete = network.ledger(group).is_none()
            || gateways.copied().map(NodeId::gateway).all(is_whole) && self.losses.covers_all(pending);
        Ok(())
    }

    /// Whether an override would need no consent, and nobody knows more than the log.
    pub(crate) fn shows_no_loss(&self) -> bool {
        self.is_over && !self.lacks_a_mark && !self.losses.needs_consent()
    }

    /// Those that have started since the log's end.
    pub(crate) fn restarted_gateways(&self) -> impl Iterator<Item = u16> {
        self.readings
            .iter()
            .filter(|(_, it)| it.has_restarted && !it.has_gap)
            .map(|(gateway, _)| gateway.number)
    }

    /// Returns why some could not be read.
    pub(crate) fn hear_statuses(&mut self, now_ms: u64, read: StatusesRead) -> Vec<StoreError> {
        if read.nonce != self.nonce {
            return Vec::new();
        }
        let (unread, errors) = (self.losses.unread, self.losses.hear_statuses(read));
        if self.losses.unread < unread {
            self.patience.renew(now_ms);
        }
        errors
    }

    /// What the recovery is to log.
    pub(crate) fn commands(&self, network: &Network, tails: Option<&Tails>) -> Vec<Vec<u8>> {
        let silent =
            network.gateways.iter().copied().filter(|&it| !self.heard.contains(&NodeId::gateway(it)));
        let unfenced = (!self.losses.is_complete).then(|| unfenced_command(silent.collect()));
        let forked_ms = tails.and_then(|it| self.forked_ms(it));
        let forked = forked_ms.filter(|_| !self.losses.is_complete).map(forked_command);
        let lost = self.losses.commands(self.forked_by.is_some() && forked_ms.is_none());
        lost.into_iter().chain(forked).chain(unfenced).collect()
    }

    /// A time before which none of the other histories had left this one, if there are any and the `tails` show it of each.
    fn forked_ms(&self, tails: &Tails) -> Option<u64> {
        let whole = self.readings.iter().filter(|(gateway, it)| self.heard.contains(gateway) && !it.has_gap);
        let of =
            |&lead| whole.clone().filter_map(|(&gateway, _)| tails.archived_before_ms(gateway, lead)).min();
        self.forked_leads.iter().map(of).min()?
    }

    /// Asks `gateway` if that is due, which it is only after its tail. Says whether a page of its notes is awaited.
    fn ask_for_notes(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        gateway: NodeId,
        tails: Option<&Tails>,
    ) -> bool {
        if tails.is_some_and(|it| !it.has_read(gateway)) {
            return false;
        }
        let pager = if tails.is_some() { Pager::of_running() } else { Pager::default() };
        let Reading { pager, .. } =
            self.readings.entry(gateway).or_insert(Reading { pager, ..Reading::default() });
        if let Some(page) = pager.due(network, gateway, host.uptime_ms()) {
            RecoveryMessage::AskNotes { nonce: self.nonce, fence: self.fence, page }.send(host, gateway);
        }
        pager.is_awaited()
    }

    /// Takes an answer. The error is the reason to refuse the recovery.
    pub(crate) fn hear<C: RoleState>(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        replica: &Replica<GroupMachine<C>>,
        from: NodeId,
        message: RecoveryMessage,
    ) -> Result<(), String> {
        let group = replica.id().group;
        // Such an answer may show a loss or not, so its witness stays unheard.
        let has_unknown_key =
            |marks: &[SignedMark]| marks.iter().any(|it| it.key_revision > network.revision);
        let marks = match message {
            RecoveryMessage::Marks { marks, .. } if has_unknown_key(&marks) => return Ok(()),
            RecoveryMessage::Notes { page, .. } if has_unknown_key(&page.marks) => return Ok(()),
            RecoveryMessage::Marks { nonce, marks, is_leading }
                if nonce == self.nonce && !from.is_gateway() =>
            {
                self.heard.extend(
                    witnesses(network, group)
                        .filter(|&it| it == from || is_leading && it.group == from.group),
                );
                marks
            }
            RecoveryMessage::Notes { nonce, page } if nonce == self.nonce && from.is_gateway() => {
                if page.fence.generation > self.fence.generation && page.fence.is_signed_by(network, group) {
                    return Err(format!(
                        "{from} has heard of generation {} of {group}, which is later than this one. Unless another \
                         override is running, the archives have gone back too, and only `superbuilder restore` is safe. \
                         If a thief has signed that generation, empty the data directory of {from}",
                        page.fence.generation
                    ));
                }
                self.read_page(network, replica, from, &page, host.uptime_ms());
                page.marks
            }
            _ => return Ok(()),
        };
        self.judge(network, replica, from, marks)
    }

    /// Draws the conclusions from the `marks` that `witness` holds, or keeps them until they have been looked up.
    fn judge<C: RoleState>(
        &mut self,
        network: &Network,
        replica: &Replica<GroupMachine<C>>,
        witness: NodeId,
        marks: Vec<SignedMark>,
    ) -> Result<(), String> {
        let (group, end) = (replica.id().group, replica.applied_mark());
        let doubted =
            marks.into_iter().filter(|it| !it.is_in_the_past_of(replica) || it.is_unjudged_by(replica));
        for mark in doubted.take(2 * MAX_UNCHECKED_LEADS).filter(|it| it.is_signed_by(network, group)) {
            if mark.is_unjudged_by(replica) && replica.cannot_look_up(&mark.mark()) {
                return Err(format!(
                    "{witness} has heard of entry {} of {group}, and every copy within reach of what would bear that out is \
                     damaged. Start the archives that are down, and repeat this. If none is, only `superbuilder restore` is safe",
                    mark.position().index
                ));
            } else if mark.is_unjudged_by(replica) {
                let unjudged = self.unjudged.entry(witness).or_default();
                unjudged.extend((unjudged.len() < MAX_UNCHECKED_LEADS).then_some(mark));
            } else if mark.unprotected_in().is_some_and(|it| it < self.fence.generation) {
                self.lacks_a_mark = true;
                let has_forked = end.is_some_and(|end| {
                    let position = end.progress.position;
                    mark.position() <= position
                        || mark.position().term == position.term && mark.lead() != end.lead
                });
                self.forked_leads.extend(has_forked.then_some(mark.lead()));
                self.forked_by =
                    self.forked_by.into_iter().chain(has_forked.then_some(mark.position())).min();
            } else {
                return Err(format!(
                    "{witness} has heard of entry {} of {group} (lead {}), which the archives lack. They have gone back \
                     too, so only `superbuilder restore` is safe",
                    mark.position().index,
                    mark.lead()
                ));
            }
        }
        Ok(())
    }

    /// Takes a `page`, if it is the next one of `gateway`.
    fn read_page<C: RoleState>(
        &mut self,
        network: &Network,
        replica: &Replica<GroupMachine<C>>,
        gateway: NodeId,
        page: &NotesPage,
        now_ms: u64,
    ) {
        let Some(reading) = self.readings.get_mut(&gateway) else { return };
        if !reading.pager.hear(gateway, (page.number, page.next), page.notes.len(), now_ms) {
            return;
        }
        let notes = wire::decode_within::<Vec<Note>>(&page.notes, MAX_PAGE_PIECES);
        let is_listed = notes.is_ok_and(|notes| self.losses.add(network, replica, notes));
        let knows_others =
            page.revision > network.revision && page.gateways.iter().any(|it| !network.gateways.contains(it));
        reading.has_gap |= !is_listed
            || knows_others
            || reading.pager.is_over() && page.next.is_some()
            || !page.complete_after.is_some_and(|it| it.is_in_the_past_of(replica));
        reading.has_restarted |= !page.running_since.is_some_and(|it| it.is_in_the_past_of(replica));
        let has_heard_more = page.marks.iter().any(|it| !it.is_in_the_past_of(replica));
        reading.witness_since = page.running_since.filter(|_| has_heard_more).map(|it| it.position());
        if reading.pager.is_over() {
            self.heard.insert(gateway);
        }
        self.patience.renew(now_ms);
    }
}
