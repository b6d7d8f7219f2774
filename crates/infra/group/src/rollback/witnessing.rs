//! A replica as the witness of other groups: it takes their marks, and answers their questions.

use sb_protocol::{Name, Network, NodeId};
use sb_replica::{Mark, Replica, Standing};

use super::{Rollback, Scope, witness};
use crate::{
    Acquaintance, Command, GroupMachine, Message, RoleState, Route, SignedMark, TimeReading, Witness,
    WitnessMessage,
};

/// A replica that has had no leader for this long speaks for its group as a witness.
const ALONE_MS: u64 = 600;

impl Rollback {
    /// The marks of other groups that it holds as leader.
    pub(crate) fn witness(&self) -> Option<&Witness> {
        Some(&self.lead.as_ref()?.witness)
    }

    /// Every mark of `group` that it has, in its log or in memory.
    pub(crate) fn all_marks<C: RoleState>(
        &self,
        network: &Network,
        replica: &Replica<GroupMachine<C>>,
        group: Name,
    ) -> Vec<SignedMark> {
        let logged = Witness::logged(network, replica, [group]);
        let in_memory = self.witness().unwrap_or(&self.witnessed);
        let others = [&logged.aside, &in_memory.aside, &logged.unprotected, &self.unprotected];
        let others = others.into_iter().filter_map(|it| it.get(&group).copied());
        logged.all(group).chain(in_memory.all(group)).chain(others).collect()
    }

    /// Takes a [`WitnessMessage::Keep`].
    pub(super) fn keep<C: RoleState>(
        &mut self,
        scope: &mut Scope<C>,
        route: &Route,
        signed: SignedMark,
        replaces: Option<Mark>,
    ) {
        let (group, message) = (route.peer.group, WitnessMessage::Keep { signed, replaces });
        if group == scope.group || !self.checked_marks.admit(scope.network, group, signed) {
            return;
        }
        let Some(lead) = &mut self.lead else { return };
        lead.end_silence(scope, group);
        lead.witness.show_aside(scope.host, route, replaces);
        lead.latest_marks.hear(scope.host, route, &message);
        lead.witness.receive(scope.host, scope.network, route, &message);
        // It will log that mark, and a restore must keep no mark of an entry that it gives up.
        note_heard(scope, group, signed);
    }

    /// Takes a [`WitnessMessage::Unprotected`]. A leader logs it with the next housekeeping.
    pub(super) fn keep_unprotected<C: RoleState>(
        &mut self,
        scope: &Scope<C>,
        ledger: Name,
        signed: SignedMark,
    ) {
        if signed.unprotected_in().is_none() {
            return;
        }
        let furthest =
            *self.unprotected.entry(ledger).and_modify(|it| *it = it.later(signed)).or_insert(signed);
        if let Some(lead) = &mut self.lead
            && scope.is_builder()
            && scope.network.ledger(ledger).is_some()
        {
            lead.witness.unprotected.insert(ledger, furthest);
        }
    }

    /// Keeps the mark that covers `message`, if it leads. Says whether the message may be acted on.
    pub(super) fn overhear<C: RoleState>(
        &mut self,
        scope: &mut Scope<C>,
        route: &Route,
        message: &Message,
    ) -> bool {
        let (Some(mark), Some(lead)) = (message.mark(), &mut self.lead) else { return true };
        let group = route.peer.group;
        if !self.checked_marks.admit(scope.network, group, mark)
            || lead.witness.challenge(scope.host, scope.network, route, mark)
        {
            return false;
        }
        lead.end_silence(scope, group);
        lead.latest_marks.hear_pong(scope.host, route, message);
        lead.witness.overhear(scope.network, group, message);
        note_heard(scope, group, mark);
        true
    }

    /// Takes a [`WitnessMessage::Ask`].
    pub(super) fn answer<C: RoleState>(
        &self,
        scope: &mut Scope<C>,
        asker: NodeId,
        (nonce, acquaintance, heard_index): (Option<u64>, Acquaintance, u64),
    ) {
        if scope.replica.machine().is_none() {
            return second(scope, asker, nonce, acquaintance);
        }
        let (replica, now_ms) = (&*scope.replica, scope.host.uptime_ms());
        let logged = || Witness::logged(scope.network, replica, [asker.group]).held(asker.group);
        let held = self.witness().map_or_else(logged, |it| it.held(asker.group));
        let would_know =
            replica.reaches(heard_index) && (held.is_some() || acquaintance.is_old_enough(replica, now_ms));
        let is_early = match acquaintance {
            Acquaintance::Founder => self.start_check.is_in_first_round(replica),
            // Ledgers hear of each other only through a builder group, so that must have heard them all.
            Acquaintance::Doubter => scope.is_builder() && !replica.is_surely_unbroken(),
            _ => false,
        };
        let answered = nonce.filter(|_| would_know && !is_early && replica.is_current(now_ms));
        if let Some(reading) = answered.and_then(|_| TimeReading::of(scope.host, replica)) {
            Message::Time { reading, pass_on: true }.send(scope.host, asker);
        }
        if let Some(held) = held.filter(|_| nonce.is_some()) {
            self.show_unprotected(scope, asker, held);
        }
        witness::answer(scope.host, held, asker, answered, scope.replica.has_been_led());
        if answered.is_none() && scope.replica.has_applied_its_log() {
            second(scope, asker, nonce, acquaintance);
        }
    }

    /// Shows a ledger's replica how far its group had come beyond the archived mark that is `held`. The gateways know that
    /// too, but may be down, or may have been rolled back with it.
    fn show_unprotected<C: RoleState>(&self, scope: &mut Scope<C>, asker: NodeId, held: SignedMark) {
        let logged = scope.replica.machine().and_then(|(it, _)| it.witness.unprotected.get(&asker.group));
        let counts = |it: &SignedMark| {
            it.unprotected_in() == Some(held.mark.generation())
                && it.mark.progress > held.mark.progress
                && it.may_be_signed_by(scope.network, asker.group)
        };
        let marks = self.unprotected.get(&asker.group).into_iter().chain(logged).copied();
        if let Some(signed) = marks.filter(counts).reduce(SignedMark::later) {
            WitnessMessage::Show(signed).send(scope.host, asker);
        }
    }

    /// Its leader does that, or else every replica, unless an election is all that they wait for.
    pub(super) fn remind_silent_groups<C: RoleState>(&mut self, scope: &mut Scope<C>) {
        let (network, replica) = (&**scope.network, &*scope.replica);
        self.followed_ms = replica.leader().map(|_| replica.turn_at_ms()).or(self.followed_ms);
        let is_alone = self.followed_ms.is_none_or(|it| replica.turn_at_ms() >= it + ALONE_MS);
        let latest = |group| match &self.lead {
            Some(lead) if self.marking.contacts.is_silent(group, replica.turn_at_ms()) => {
                lead.witness.latest(group)
            }
            None if is_alone => Witness::logged(network, replica, [group]).latest(group),
            _ => None,
        };
        let marks =
            witness::witness_groups(network, scope.group).filter_map(|(it, _)| Some((it, latest(it)?)));
        self.reminders.advance(scope.host, (network, scope.archives), marks);
    }
}

impl super::Lead {
    /// Call it before a mark of `group` is kept. One from before a silence is logged first, or a failover would lose it.
    fn end_silence<C: RoleState>(&mut self, scope: &mut Scope<C>, group: Name) {
        if self.silences.is_ended_by(scope.host.uptime_ms(), group)
            && self.witness.set_aside(scope.network, group)
            && scope.replica.machine().is_some()
        {
            scope.propose(&Command::Witness(self.witness.clone()));
        }
    }
}

/// Has the log show, before its next command, that this group may act on what `signed` covers.
fn note_heard<C: RoleState>(scope: &mut Scope<C>, group: Name, signed: SignedMark) {
    if group != scope.group && scope.network.members(group).is_some() {
        signed.heard_of(group).into_iter().for_each(|heard| scope.replica.note_heard(heard));
    }
}

/// Gives its opinion to a ledger's replica that has started, and for which it cannot vouch.
fn second<C: RoleState>(scope: &mut Scope<C>, asker: NodeId, nonce: Option<u64>, acquaintance: Acquaintance) {
    if let Some(nonce) = nonce.filter(|_| acquaintance != Acquaintance::Doubter)
        && scope.is_builder()
        && scope.replica.standing() != Standing::Loading
    {
        match scope.replica.may_have_gone_back_with_archives() {
            true => WitnessMessage::Object { nonce }.send(scope.host, asker),
            false => WitnessMessage::Second { nonce }.send(scope.host, asker),
        }
    }
}
