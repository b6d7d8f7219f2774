//! How a group notices a *rollback*: that it has started from old disks, or gone on from a snapshot of its memory.
//!
//! Groups are each other's witnesses, and gateways are everyone's, so that none goes back in silence.
//!
//! A leader signs a [`Mark`](sb_replica::Mark) of how far its group has come, and its witnesses keep it. A replica that
//! starts asks for the marks, and its group stops if it has lost what one of them marks. Only the
//! group's own signature counts, so no witness can stop it.
//!
//! Every answer and notice, and every call of a builder group, carries a mark too. So whoever has been told
//! something holds a mark that covers it.
//!
//! The server has one [`Rollback`]. It lets that [hear](Rollback::hear) the witnesses and [advance](Rollback::advance), and
//! asks it what the group [may tell](Rollback::may_tell).
//!
//! | as the group that may be rolled back | as a witness of others |
//! | --- | --- |
//! | [`marking`]: sends and checks its own marks | [`witness`]: keeps their marks |
//! | [`start_check`]: waits for a witness after a start | [`witnessing`]: takes their marks, and answers their checks |
//! | [`continuity`]: asks all witnesses if its archives restart | [`reminders`]: shows marks to a silent group |
//! | [`warnings`]: heeds archives that have lost entries | [`silences`]: keeps the mark from before a silence |
//! | [`unheard`]: goes on without the ledgers that are down | |

mod continuity;
mod marking;
pub(crate) mod message;
pub(crate) mod reminders;
pub(crate) mod signed_mark;
mod silences;
mod start_check;
pub(crate) mod unheard;
mod warnings;
pub(crate) mod witness;
mod witnessing;

use std::{collections::BTreeMap, sync::Arc};

use sb_host::Host;
use sb_protocol::{ArchiveSets, GroupKey, Name, Network, NodeId};
use sb_replica::Replica;

use self::{
    continuity::Doubt,
    marking::Marking,
    signed_mark::CheckedMarks,
    silences::Silences,
    start_check::{Answer, StartCheck},
    unheard::Unheard,
    warnings::Warnings,
};
use crate::{
    Command, GroupMachine, LatestMarks, MeasuredNetwork, Message, Reminders, RoleState, Route, SignedMark,
    Witness, WitnessMessage, time::leader::LeaderClock,
};

/// What a leader may tell its gateways.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum MayTell {
    All,
    /// It may have been rolled back with its archives, so it must not say that it has never had a transaction or a part.
    NoDenials,
    /// Archives [warn](warnings) that it may have been.
    Nothing,
}

/// The rest of the node, as [`Rollback`] sees it.
pub(crate) struct Scope<'a, C: RoleState> {
    pub(crate) host: &'a mut dyn Host,
    pub(crate) group: Name,
    pub(crate) key: &'a GroupKey,
    /// The newest that the node knows, and its archives.
    pub(crate) network: &'a Arc<Network>,
    pub(crate) archives: &'a ArchiveSets,
    pub(crate) measured: &'a MeasuredNetwork,
    pub(crate) replica: &'a mut Replica<GroupMachine<C>>,
    /// Present while it leads.
    pub(crate) clock: Option<&'a LeaderClock>,
}

impl<C: RoleState> Scope<'_, C> {
    fn is_builder(&self) -> bool {
        self.network.builder(self.group).is_some()
    }

    /// Its leader, if that is another replica.
    fn followed(&self) -> Option<NodeId> {
        let me = self.replica.id();
        self.replica.leader().map(|number| NodeId { number, ..me }).filter(|&it| it != me)
    }

    /// Writes `command` to the log, if it leads.
    fn propose(&mut self, command: &Command<C::Command>) {
        if let Some(clock) = self.clock.filter(|_| self.replica.machine().is_some()) {
            let entry = command.entry(clock.time_at(self.replica, self.host.uptime_ms()));
            self.replica.propose(entry);
        }
    }
}

/// All that a replica does to notice a rollback of its own group, and to show other groups theirs.
#[derive(Default)]
pub(crate) struct Rollback {
    marking: Marking,
    start_check: StartCheck,
    doubt: Doubt,
    warnings: Warnings,
    /// The last witness to remind it of a mark that it had not applied, and that mark.
    reminded: Option<(NodeId, SignedMark)>,
    reminders: Reminders,
    /// The uptime at which it last had a leader.
    followed_ms: Option<u64>,
    checked_marks: CheckedMarks,
    /// The marks of other groups that it held at the end of its last lead. The log may lack the latest.
    witnessed: Witness,
    /// The furthest unprotected mark of each ledger that this process has heard. It can show a start or a recovery that the ledger has had another history.
    unprotected: BTreeMap<Name, SignedMark>,
    lead: Option<Lead>,
}

/// What it keeps only while it leads.
#[derive(Default)]
struct Lead {
    witness: Witness,
    latest_marks: LatestMarks,
    silences: Silences,
    /// Whether the group may have been rolled back with its archives.
    is_in_doubt: bool,
    /// Present from when it goes on in that doubt, until the doubt is over.
    unheard: Option<Unheard>,
}

impl Rollback {
    pub(crate) fn new(started_ms: u64) -> Self {
        Self { doubt: Doubt::new(started_ms), ..Self::default() }
    }

    /// Begins a lead that decides by `network`.
    pub(crate) fn begin_lead<C: RoleState>(&mut self, network: &Network, replica: &Replica<GroupMachine<C>>) {
        self.lead =
            Some(Lead { witness: Witness::logged(network, replica, network.groups()), ..Lead::default() });
    }

    pub(crate) fn end_lead(&mut self) {
        if let Some(lead) = self.lead.take() {
            self.witnessed = lead.witness;
        }
    }

    /// Takes the operator's word that no disk is old.
    pub(crate) fn vouch(&mut self) {
        (self.doubt.is_vouched, self.warnings.is_vouched) = (true, true);
    }

    /// What it may tell at the uptime `now_ms`, by the newest `file` that it knows.
    pub(crate) fn may_tell(&self, file: (&Network, &ArchiveSets), now_ms: u64) -> MayTell {
        if self.warnings.warned_by(file, now_ms).is_some() {
            MayTell::Nothing
        } else if self.lead.as_ref().is_some_and(|lead| lead.is_in_doubt) {
            MayTell::NoDenials
        } else {
            MayTell::All
        }
    }

    /// The ledgers without which it goes on, if it leads a builder group that does so.
    pub(crate) fn unheard(&self) -> Option<&Unheard> {
        self.lead.as_ref()?.unheard.as_ref()
    }

    /// The witnesses that have shown a mark under a key which `network` lacks.
    pub(crate) fn witnesses_with_later_keys(&self, network: &Network) -> impl Iterator<Item = NodeId> {
        self.marking.awaited_keys(network).map(|(witness, _)| witness)
    }

    /// What to tell the operator if a replica that waits for a witness cannot judge its mark.
    pub(crate) fn key_trouble<C: RoleState>(
        &self,
        network: &Network,
        replica: &Replica<GroupMachine<C>>,
    ) -> Option<String> {
        let (witness, revision) =
            self.marking.awaited_keys(network).next().filter(|_| replica.awaits_witness())?;
        Some(format!(
            "{witness} has shown it a mark under a key from revision {revision} of the network file, which it lacks"
        ))
    }

    /// The last witness to remind it of a mark that it had not applied, and that mark.
    pub(crate) fn reminded(&self) -> Option<(NodeId, SignedMark)> {
        self.reminded
    }

    /// Whether it leads, and is in touch with the leader of `group` directly.
    pub(crate) fn reaches_leader_of(&self, group: Name, now_ms: u64) -> bool {
        self.marking.contacts.reaches_leader_of(group, now_ms)
    }

    /// Sends the questions, marks and reminders that are due. Call it at the end of each turn.
    pub(crate) fn advance<C: RoleState>(&mut self, scope: &mut Scope<C>) {
        let logged = scope.replica.machine().map(|(it, _)| &it.witness.marks);
        let now_ms = scope.host.uptime_ms();
        self.start_check.ask(scope.host, (scope.network, scope.archives), scope.replica, logged, now_ms);
        self.marking.advance(scope.host, scope.network, scope.replica, scope.key, now_ms);
        self.remind_silent_groups(scope);
    }

    /// Takes a message from a witness, or from a group whose witness it is.
    pub(crate) fn hear<C: RoleState>(
        &mut self,
        scope: &mut Scope<C>,
        route: &Route,
        message: &WitnessMessage,
    ) {
        let from = route.peer;
        if let (WitnessMessage::Keep { .. } | WitnessMessage::PassOn { .. }, Some(leader)) =
            (message, scope.followed())
        {
            return marking::relay(scope.host, scope.network, leader, route, message);
        }
        match *message {
            WitnessMessage::Keep { signed, replaces } => self.keep(scope, route, signed, replaces),
            WitnessMessage::PassOn { .. } => {}
            WitnessMessage::Unprotected(signed) => self.keep_unprotected(scope, from.group, signed),
            WitnessMessage::Ask { nonce, acquaintance, heard_index } => {
                self.answer(scope, from, (nonce, acquaintance, heard_index))
            }
            WitnessMessage::Show(shown) => self.hear_shown(scope, route, shown),
            WitnessMessage::Remind { group, signed } => {
                let is_known =
                    signed.is_in_the_past_of(scope.replica) && !signed.is_unjudged_by(scope.replica);
                if group == scope.group && !is_known {
                    self.reminded = Some((from, signed));
                    self.hear_shown(scope, route, signed);
                }
            }
            WitnessMessage::Answer { nonce, held, has_been_led } => {
                self.hear_answer(scope, route, (nonce, held, has_been_led))
            }
            WitnessMessage::Second { nonce } | WitnessMessage::Object { nonce } => {
                let objects = matches!(message, WitnessMessage::Object { .. });
                self.start_check.hear_opinion(scope.host, scope.network, scope.group, (from, nonce, objects))
            }
            WitnessMessage::Warn(oversight) => self.warnings.hear(scope, from, oversight),
            WitnessMessage::AllClear => self.warnings.take_back(from),
        }
    }

    /// Takes the marks that come with any other `message` to a leader, and says whether that may be acted on.
    pub(crate) fn admits<C: RoleState>(
        &mut self,
        scope: &mut Scope<C>,
        route: &Route,
        message: &Message,
    ) -> bool {
        self.marking.contacts.hear(route, message, scope.host.uptime_ms());
        // If the group has lost what one of those marks covers, it stops before it has confirmed this call.
        if let Message::Call { shown, .. } = message {
            for &mark in shown.iter().take(1 + witness::MAX_SHOWN_LEADS) {
                // The gateway drops this lead's notices until it hears that earlier leads' marks have been checked.
                let is_awaited = shown.len() > 1 || mark.position().term < scope.replica.term();
                if is_awaited || !mark.is_in_the_past_of(scope.replica) {
                    let is_judged =
                        self.marking.check(scope.host, scope.network, scope.replica, (route, mark)).is_some();
                    // Only a later key could tell, so this caller may know more than the group does.
                    if !is_judged && mark.key_revision > scope.network.revision {
                        return false;
                    }
                }
            }
        }
        self.overhear(scope, route, message)
            && self.unheard().is_none_or(|it| !it.ledgers.contains(&route.peer.group))
    }

    fn hear_shown<C: RoleState>(&mut self, scope: &mut Scope<C>, route: &Route, shown: SignedMark) {
        let followed = scope.followed();
        let is_true = self.marking.check(scope.host, scope.network, scope.replica, (route, shown));
        let Some(leader) = followed.filter(|_| is_true == Some(true)) else { return };
        let show = Message::WitnessMessage(WitnessMessage::Show(shown));
        let committed = scope.replica.machine().and_then(|(machine, _)| machine.configuration.as_ref());
        let is_new = committed.is_some_and(|it| !route.lies_in(&it.network));
        if is_new && route.peer.group != scope.group && !shown.is_in_the_past_of(scope.replica) {
            // A leader with an older network file would drop this route, and with it the proof of a loss.
            show.send(scope.host, leader);
        } else {
            // The leader answers by the same route, so that only this witness is sent a new mark.
            route.refer(scope.host, leader, &show);
        }
    }

    fn hear_answer<C: RoleState>(
        &mut self,
        scope: &mut Scope<C>,
        route: &Route,
        (nonce, held, has_been_led): (u64, Option<SignedMark>, bool),
    ) {
        if self.doubt.nonce() == Some(nonce) {
            return self.hear_inquired(scope, route, held);
        }
        if self.may_tell((scope.network, scope.archives), scope.replica.turn_at_ms()) == MayTell::Nothing {
            return held.into_iter().for_each(|held| self.hear_shown(scope, route, held));
        }
        let (witness, network) = (route.peer, scope.measured.applied_to(scope.network));
        // A witness keeps whatever the group sends it, so a forgery is as good as no mark.
        let check =
            |held| self.marking.check(scope.host, &network, scope.replica, (&Route::direct(witness), held));
        if let Some(has_mark) = held.map_or(Some(false), check) {
            let answer = Answer { witness, nonce, has_mark, has_been_led };
            self.start_check.hear_answer(scope.host, &network, scope.replica, answer);
        }
    }
}
