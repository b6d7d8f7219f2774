//! Groups are each other's witnesses, and gateways are everyone's, so that none goes back in silence.
//!
//! A leader signs a [`Mark`] of how far its group has come, and its witnesses keep it. A replica that
//! starts asks for the marks, and its group stops if it has lost what one of them marks. Only the
//! group's own signature counts, so no witness can stop it.
//!
//! Every answer and notice, and every call of a builder group, carries a mark too. So whoever has been told
//! something holds a mark that covers it.
//!
//! Unless a leader admits it, that replica waits until one witness *vouches*: a gateway that holds a mark, or
//! a replica that is current in its own group. A gateway vouches only by the marks that it has heard since it started: the
//! backup that takes a group back would take back the disk of a gateway beside it too.
//!
//! Its archives vouch too. If they have restarted, most of a builder group must [second](WitnessMessage::Second) them, or
//! else no builder's replica may [object](WitnessMessage::Object) for a while: singles do not wait for a silent builder group.
//! That group's archives [warn](WitnessMessage::Warn) in its place, if another ledger shows them what they have lost.
//!
//! A group that holds no mark of the asker may be newer than the asker's disk, and have seen nothing. It
//! vouches only if the asker shows that it is not: see [`Acquaintance`].
//!
//! A network that is founded again looks like a new one, but to a group that has kept its disks. So the founders of a
//! network hear every witness group, in two rounds: in the second, each has heard all of its own witnesses.
//!
//! A leader may be cut off from all but its followers, so those pass marks on, in the group and in its witnesses,
//! unless the leader is [in touch](crate::rpc::contacts) with that witness.
//!
//! A witness lets go of a mark only for a later one of the same lead, or when a leader says that it
//! has checked that very mark. So a group that has gone back cannot talk over the evidence.

use std::collections::{BTreeMap, BTreeSet};

use sb_host::Host;
use sb_protocol::{ArchiveSet, ArchiveSets, GroupKey, Name, Network, NodeId};
use sb_replica::{Continuity, Heard, Machine, Mark, Replica};
use serde::{Deserialize, Serialize};

use crate::{
    GroupMachine, Message, RoleState, Route, SignedMark, Stamp,
    rollback::signed_mark::{OwnMarks, Tellable},
    rpc::contacts::{Contacts, witness_of},
};

/// Between the marks that a leader sends to all its witnesses, whether or not it has told them anything.
pub(crate) const MARK_EVERY_MS: u64 = 500;
/// Between the questions of a replica that has started and has had no leader.
pub(crate) const ASK_EVERY_MS: u64 = 100;
/// One witness may have missed what another has seen, so the others get this long after it, besides the way.
/// It ends just after a round of answers, so that all replicas go on with the next round, and elect at the first try.
const HEARING_MS: u64 = 5 * ASK_EVERY_MS + 10;
/// A ledger whose archives have restarted gives the builder groups this long to begin to answer, besides the way.
const BUILDERS_SILENCE_MS: u64 = 1500;
/// A witness that has shown a forgery gets no signature checked for this long.
const IGNORE_FORGER_MS: u64 = 1000;

/// A witness keeps the marks of so many unchecked leads of one group. The group remembers no more of its leads.
pub(crate) const MAX_UNCHECKED_LEADS: usize = 128;
/// So many of those go with each call of a gateway. A group that invents leads must not multiply its calls.
pub(crate) const MAX_SHOWN_LEADS: usize = 3;

/// The newest mark of each group.
pub type Marks = BTreeMap<Name, SignedMark>;

/// What a replica's own state shows of the witness that it asks. By this a witness group that holds no mark
/// of the asker tells "it made none that I could have logged" from "I am too new to have seen any".
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Acquaintance {
    /// Its group is so new that it has logged no mark of any witness.
    Newborn,
    /// It founds the network, has heard every witness group once, and asks whether each has heard all of its own.
    Founder,
    /// It has logged this mark of the witness, so the witness's history began before the asker's disk was written.
    Holds(Mark),
    /// It knows only other witnesses, or has yet to load its state.
    Stranger,
    /// From format 10: it leads, its archives may have been put back with it, and it hears every witness group.
    Doubter,
}

impl Acquaintance {
    fn of(witness: Name, logged: Option<&Marks>) -> Self {
        match logged {
            Some(marks) if marks.is_empty() => Self::Newborn,
            _ => logged.and_then(|it| it.get(&witness)).map_or(Self::Stranger, |it| Self::Holds(it.mark)),
        }
    }

    /// Whether `witness` would have a mark of the asker if it had been sent one.
    pub(crate) fn is_old_enough<M: Machine>(self, witness: &Replica<M>, now_ms: u64) -> bool {
        match self {
            Self::Newborn | Self::Founder | Self::Doubter => true,
            Self::Holds(mark) => witness.has_kept(&mark, now_ms),
            Self::Stranger => false,
        }
    }
}

/// What a group and its witnesses say to each other.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum WitnessMessage {
    /// A leader to a witness.
    Keep {
        /// Its newest mark.
        signed: SignedMark,
        /// An earlier one, which it has checked.
        replaces: Option<Mark>,
    },
    /// A replica to a witness: which mark of this group does it hold?
    Ask {
        /// Present if it needs an oath. It is new at each start, so that no answer from before then counts.
        nonce: Option<u64>,
        /// What it knows of this witness.
        acquaintance: Acquaintance,
        /// How far the asker has heard the witness's own log. A witness that ends before that may have gone back.
        heard_index: u64,
    },
    /// A witness to a replica: this one, though it may know of a later one soon.
    Show(SignedMark),
    /// A gateway, or a replica that is current, to one that asked: this one, or none.
    Swear {
        /// The question's.
        nonce: u64,
        /// The newest that it or its group holds.
        held: Option<SignedMark>,
        /// Whether it is a replica whose log shows that its group has had a leader.
        has_been_led: bool,
    },
    /// A ledger's leader to the replicas of other groups: it tells its gateways this much, which the archives lack.
    /// They keep that in memory, and only show it to that ledger.
    Unprotected(SignedMark),
    /// A leader to its followers, for the witnesses that it may not reach itself, or not even know of.
    PassOn {
        /// Its newest mark.
        signed: SignedMark,
        /// The gateways that need not be told, and the groups, each as its replica 0.
        in_touch: BTreeSet<NodeId>,
    },
    /// From format 10, a builder's replica that cannot swear, to a ledger's that asked: it has shown what mark it has, and
    /// has no sign that archives have been put back.
    Second {
        /// The question's.
        nonce: u64,
    },
    /// From format 10, in place of that: it has such a sign.
    Object {
        /// The question's.
        nonce: u64,
    },
    /// From format 10, a witness to a group that has fallen silent, and to a builder group's archives.
    Remind {
        /// That group.
        group: Name,
        /// The latest mark that it holds of it.
        signed: SignedMark,
    },
    /// From format 10, an archive to every ledger: its set lacks entries that a builder group had archived.
    Warn(Option<Oversight>),
    /// That archive again, once its set has those entries back.
    AllClear,
}

/// The witness that has shown an archive its loss is newer than its network file. So that builder group may not have
/// asked it either, and may have ended the ledgers' doubt wrongly.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Oversight {
    /// That of the archive's file.
    pub revision: u64,
    /// How long ago the archive's incarnation began.
    pub age_ms: u64,
}

impl WitnessMessage {
    pub(crate) fn send(self, host: &mut dyn Host, to: NodeId) {
        Message::WitnessMessage(self).send(host, to);
    }

    fn send_by(self, host: &mut dyn Host, route: &Route) {
        route.send(host, &Message::WitnessMessage(self));
    }
}

/// The marks that a gateway, or a group, keeps for other groups.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub(crate) marks: Marks,
    /// The latest of each lead that has yet to check the one in `marks`, or that came from a follower, which may be
    /// behind. These can stop a group, but are no ground for vouching. The oldest is first.
    pub(crate) told: BTreeMap<Name, Vec<SignedMark>>,
    /// The last before a [silence](crate::rollback::silences), until that very mark has been checked.
    pub(crate) aside: Marks,
}

impl Witness {
    /// What the log of `replica` holds. Its leaders log these marks once a second, and the latest before every command.
    pub(crate) fn logged<C: RoleState>(
        network: &Network,
        replica: &Replica<GroupMachine<C>>,
        groups: impl IntoIterator<Item = Name>,
    ) -> Self {
        let mut witness = replica.machine().map(|(it, _)| it.witness.clone()).unwrap_or_default();
        for heard @ Heard { group, mark, .. } in groups.into_iter().filter_map(|it| replica.heard_of(it)) {
            let heard = SignedMark::from(heard);
            if witness.all(group).all(|it| it.mark.progress < mark.progress)
                && heard.is_signed_by(network, group)
            {
                witness.keep(group, heard, true, None);
            }
        }
        witness
    }

    /// Takes the marks of the groups that `newer` has, in place of its own.
    pub(crate) fn extend(&mut self, newer: Self) {
        self.aside.retain(|group, _| !newer.marks.contains_key(group));
        self.aside.extend(newer.aside);
        self.marks.extend(newer.marks);
        self.told.extend(newer.told);
    }

    /// Keeps the mark that has come with a `message` of `group`, if any. Call it before acting on the message.
    pub fn overhear(&mut self, network: &Network, group: Name, message: &Message) {
        self.note(network, group, message.mark(), !matches!(message, Message::Polled { .. }));
    }

    /// Keeps a mark of `group`. One that is not straight from its leader is no ground for vouching.
    pub fn note(&mut self, network: &Network, group: Name, signed: Option<SignedMark>, is_leaders: bool) {
        let Some(signed) = signed.filter(|_| network.members(group).is_some()) else { return };
        self.keep(group, signed, is_leaders, None);
    }

    /// Keeps `signed`, and lets go of the marks that its lead has checked by the one that it `replaces`.
    fn keep(&mut self, group: Name, signed: SignedMark, is_leaders: bool, replaces: Option<Mark>) {
        let is_checked = |it: &SignedMark| {
            replaces
                .is_some_and(|checked| checked.lead == it.mark.lead && checked.progress >= it.mark.progress)
        };
        let told = self.told.entry(group).or_default();
        let earlier = told.iter().find(|it| it.mark.lead == signed.mark.lead);
        let signed = earlier.map_or(signed, |it| it.later(signed));
        told.retain(|it| it.mark.lead != signed.mark.lead && !is_checked(it));
        match self.marks.get_mut(&group) {
            Some(held) if held.mark.lead == signed.mark.lead => *held = held.later(signed),
            Some(held) if is_checked(held) => *held = signed,
            None if is_leaders => _ = self.marks.insert(group, signed),
            _ => {
                told.push(signed);
                told.sort_by_key(|it| it.mark.progress);
                told.drain(..told.len().saturating_sub(MAX_UNCHECKED_LEADS));
            }
        }
    }

    /// The marks of `group` that no later lead has checked yet: the oldest, and the few that have come furthest.
    pub fn to_show(&self, group: Name) -> impl Iterator<Item = SignedMark> {
        let told = self.told.get(&group).into_iter().flat_map(|it| it.iter().rev().take(MAX_SHOWN_LEADS));
        self.marks.get(&group).into_iter().chain(told).copied()
    }

    /// All the marks that it holds of `group`.
    pub fn all(&self, group: Name) -> impl Iterator<Item = SignedMark> {
        self.marks.get(&group).into_iter().chain(self.told.get(&group).into_iter().flatten()).copied()
    }

    /// Whether it holds a mark that the lead of `signed` has yet to check.
    pub fn has_unchecked(&self, network: &Network, group: Name, signed: Option<SignedMark>) -> bool {
        let Some(signed) = signed else { return false };
        let is_unchecked = |it: &SignedMark| it.epoch() >= signed.epoch() && it.mark.lead != signed.mark.lead;
        self.all(group).any(|it| is_unchecked(&it) && it.is_signed_by(network, group))
    }

    /// Shows the recovered group that has sent `signed` the marks of its earlier generations, and says whether there
    /// were any. Until it has checked them, it may lack what this witness has acted on.
    pub(crate) fn challenge(
        &self,
        host: &mut dyn Host,
        network: &Network,
        route: &Route,
        signed: SignedMark,
    ) -> bool {
        let earlier = self.all(route.peer.group).filter(|it| it.mark.generation() < signed.mark.generation());
        let unchecked = Vec::from_iter(
            earlier.filter(|it| it.is_signed_by(network, route.peer.group)).take(MAX_SHOWN_LEADS),
        );
        unchecked.iter().for_each(|&it| WitnessMessage::Show(it).send_by(host, route));
        !unchecked.is_empty()
    }

    /// The latest mark of `group`, if it holds one that it can vouch by.
    pub fn held(&self, group: Name) -> Option<SignedMark> {
        self.latest(group).filter(|_| self.marks.contains_key(&group))
    }

    /// The latest mark of `group`, if it holds any.
    pub fn latest(&self, group: Name) -> Option<SignedMark> {
        self.all(group).reduce(SignedMark::later)
    }

    /// Keeps or shows a mark of the sender's group. A ledger that is not in `network` yet may still be
    /// withdrawn, and a later one of its name could never replace its mark.
    pub fn receive(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        route: &Route,
        witness_message: &WitnessMessage,
    ) {
        let from = route.peer;
        match *witness_message {
            WitnessMessage::Keep { signed, replaces } if network.members(from.group).is_some() => {
                self.keep(from.group, signed, true, replaces);
                // The leader answers each that is shown, so showing all of them again then would multiply them.
                let shown = if replaces.is_some() { 1 } else { usize::MAX };
                let unchecked =
                    self.all(from.group).take(shown).filter(|it| it.mark.lead != signed.mark.lead);
                unchecked.for_each(|it| WitnessMessage::Show(it).send_by(host, route));
            }
            WitnessMessage::Ask { nonce, .. } => match (self.held(from.group), self.all(from.group).last()) {
                (None, Some(told)) => WitnessMessage::Show(told).send(host, from),
                (held, _) => answer(host, held, from, nonce, false),
            },
            _ => {}
        }
    }
}

/// Each group's latest archived mark, and its latest unprotected one. A lead never goes back by those, but from a snapshot.
#[derive(Default)]
pub struct LatestMarks(BTreeMap<(Name, bool), SignedMark>);

impl LatestMarks {
    /// Shows a lead that has gone back how far it had come. If a message was only late, nothing comes of that.
    pub fn hear(&mut self, host: &mut dyn Host, route: &Route, witness_message: &WitnessMessage) {
        if let WitnessMessage::Keep { signed, replaces: None } = *witness_message {
            self.compare(host, route, signed);
        }
    }

    /// The same for the marks of pongs, which come more often.
    pub fn hear_pong(&mut self, host: &mut dyn Host, route: &Route, message: &Message) {
        if let Message::Pong { stamp: Stamp { mark: Some(signed), .. }, .. } = *message {
            self.compare(host, route, signed);
        }
    }

    fn compare(&mut self, host: &mut dyn Host, route: &Route, signed: SignedMark) {
        let latest = self.0.entry((route.peer.group, signed.unprotected_in.is_some())).or_insert(signed);
        if latest.mark.lead == signed.mark.lead && latest.mark.progress > signed.mark.progress {
            WitnessMessage::Show(*latest).send_by(host, route);
        } else {
            *latest = signed;
        }
    }
}

/// Shows a replica the mark of its group. A witness that can swear to it gives the question's `nonce`.
pub(crate) fn answer(
    host: &mut dyn Host,
    held: Option<SignedMark>,
    to: NodeId,
    nonce: Option<u64>,
    has_been_led: bool,
) {
    let sworn = nonce.map(|nonce| WitnessMessage::Swear { nonce, held, has_been_led });
    sworn.or(held.map(WitnessMessage::Show)).into_iter().for_each(|it| it.send(host, to));
}

/// The answers to a replica's questions.
struct Hearing {
    nonce: u64,
    sworn: BTreeSet<NodeId>,
    /// When the first of them vouched.
    vouched_ms: Option<u64>,
    /// When each replica first seconded, and when last.
    seconded_ms: BTreeMap<NodeId, (u64, u64)>,
    /// The replicas whose last word was an objection.
    objectors: BTreeSet<NodeId>,
    opened_ms: u64,
}

impl Hearing {
    fn open(host: &mut dyn Host) -> Self {
        Self {
            nonce: host.random(),
            sworn: BTreeSet::new(),
            vouched_ms: None,
            seconded_ms: BTreeMap::new(),
            objectors: BTreeSet::new(),
            opened_ms: host.uptime_ms(),
        }
    }
}

/// A replica's dealings with its own group's witnesses.
#[derive(Default)]
pub(crate) struct Marking {
    /// The last marks that it sent as leader.
    sent: OwnMarks,
    pub(crate) contacts: Contacts,
    marked_at_ms: u64,
    ask_at_ms: u64,
    questions: usize,
    hearing: Option<Hearing>,
    /// Whether it founds the network, and has had the first round of oaths.
    is_in_second_round: bool,
    ignored_until_ms: BTreeMap<NodeId, u64>,
    /// The last mark that each gateway showed before this lead had one of its own to replace it with.
    unreplaced: BTreeMap<NodeId, (Route, SignedMark)>,
}

impl Marking {
    /// Sends the marks or questions that are due. The replica's own pings wake it often enough.
    pub(crate) fn advance<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        (network, archives): (&Network, &ArchiveSets),
        replica: &Replica<M>,
        key: &GroupKey,
        logged: Option<&Marks>,
    ) {
        let (me, now_ms) = (replica.id(), host.uptime_ms());
        let gateways = network.gateways.iter().copied().map(NodeId::gateway);
        if replica.wants_marks() && now_ms >= self.ask_at_ms {
            (self.ask_at_ms, self.questions) = (now_ms + ASK_EVERY_MS, self.questions + 1);
            // Any replica of a group can answer, so they are asked in turn. But only its leader has the latest mark.
            let turn = self.questions + usize::from(me.number);
            let replicas = witness_groups(network, me.group).flat_map(|(group, members)| {
                let is_asked = move |place| replica.awaits_witness() || place == turn % members.len();
                let asked = members.iter().enumerate().filter(move |&(place, _)| is_asked(place));
                asked.map(move |(_, &number)| NodeId { group, number })
            });
            let open = || Hearing::open(host);
            let nonce = replica.awaits_witness().then(|| self.hearing.get_or_insert_with(open).nonce);
            let logged = logged.filter(|_| replica.has_applied_its_log());
            // Its own archives show what the logs that they keep have heard, but a silent witness may have other archives.
            let is_asked = |set: &&ArchiveSet| {
                !set.groups.contains(&me.group) && replica.continuity() == Continuity::Broken
            };
            let other_archives = archives.0.iter().filter(is_asked).flat_map(ArchiveSet::nodes);
            for witness in gateways.chain(replicas).chain(other_archives) {
                let acquaintance = match Acquaintance::of(witness.group, logged) {
                    Acquaintance::Newborn if self.is_in_second_round => Acquaintance::Founder,
                    other => other,
                };
                let heard_index =
                    replica.heard_of(witness.group).map_or(0, |it| it.mark.progress.position.index);
                WitnessMessage::Ask { nonce, acquaintance, heard_index }.send(host, witness);
            }
        }
        if !replica.is_leading() {
            return (self.sent, self.contacts, self.unreplaced) = Default::default();
        }
        let lead_of = |mark: Option<Mark>| mark.map(|it| it.lead);
        let is_unprotected = Tellable::of(network, replica).is_unprotected();
        let has_new_lead = self.sent.archived.map(|it| it.lead()) != lead_of(replica.told_mark())
            || is_unprotected
                && self.sent.for_gateways().map(|it| it.lead()) != lead_of(replica.applied_mark());
        if has_new_lead || now_ms >= self.marked_at_ms + MARK_EVERY_MS {
            self.sent.renew(key, network, replica);
            self.marked_at_ms = now_ms;
            if has_new_lead {
                self.contacts = Contacts::default();
            }
            for (route, shown) in std::mem::take(&mut self.unreplaced).into_values() {
                self.replace(host, replica, &route, shown);
            }
            self.send_marks(host, network, replica);
            // Other groups show their marks in answer to a new one, and without the archives it has none for them.
            if is_unprotected {
                let ask =
                    WitnessMessage::Ask { nonce: None, acquaintance: Acquaintance::Stranger, heard_index: 0 };
                for replica in witnesses(network, me.group).filter(|it| !it.is_gateway()) {
                    ask.clone().send(host, replica);
                    self.sent
                        .unprotected
                        .into_iter()
                        .for_each(|it| WitnessMessage::Unprotected(it).send(host, replica));
                }
            }
        }
    }

    /// Sends its newest marks to every witness: straight to those that are in touch, and by all ways to the others.
    fn send_marks<M: Machine>(&self, host: &mut dyn Host, network: &Network, replica: &Replica<M>) {
        let (me, now_ms, mut in_touch) = (replica.id(), host.uptime_ms(), BTreeSet::new());
        for witness in witnesses(network, me.group) {
            match self.contacts.stands_for(witness, now_ms) {
                Some(leader) if leader != witness => continue,
                Some(_) => _ = in_touch.insert(witness_of(witness)),
                None => {}
            }
            if let Some(signed) = self.sent_to(witness, replica) {
                WitnessMessage::Keep { signed, replaces: None }.send(host, witness);
            }
        }
        let both = [self.sent.archived, self.sent.unprotected].map(|it| of_present_lead(it, replica));
        for signed in both.into_iter().flatten() {
            let errand =
                Message::WitnessMessage(WitnessMessage::PassOn { signed, in_touch: in_touch.clone() });
            replica.healthy_peers().into_iter().for_each(|number| errand.send(host, NodeId { number, ..me }));
        }
    }

    fn sent_to<M: Machine>(&self, witness: NodeId, replica: &Replica<M>) -> Option<SignedMark> {
        of_present_lead(
            if witness.is_gateway() { self.sent.for_gateways() } else { self.sent.archived },
            replica,
        )
    }

    /// Takes a witness's sworn answer, and lets the replica go on once it has had enough of them.
    pub(crate) fn hear_oath<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        replica: &mut Replica<M>,
        (witness, nonce, held, has_been_led): (NodeId, u64, Option<SignedMark>, bool),
    ) {
        let group = replica.id().group;
        // A witness keeps whatever the group sends it, so a forgery is as good as no mark.
        let has_mark = held
            .map_or(Some(false), |held| self.check(host, network, replica, (&Route::direct(witness), held)));
        let Some(has_mark) = has_mark else { return };
        let counts = replica.awaits_witness() && witnesses(network, group).any(|it| it == witness);
        let Some(hearing) = self.hearing.as_mut().filter(|it| counts && it.nonce == nonce) else { return };
        hearing.sworn.insert(witness);
        // A group that is added need not wait for a witness that is down, once it has heard the oldest in service.
        // A later one may have come after the group had lost its disks, and so have seen nothing.
        let is_oldest = witness_groups(network, group).next().is_some_and(|(it, _)| it == witness.group);
        let is_enough = replica.is_added() && has_been_led && is_oldest;
        if replica.is_unused() && !is_enough && hearing.vouched_ms.is_none() {
            let has_sworn = |(group, _): (Name, _)| hearing.sworn.iter().any(|it| it.group == group);
            if !witness_groups(network, group).all(has_sworn) {
                return;
            } else if !self.is_in_second_round {
                *hearing = Hearing::open(host);
                (self.is_in_second_round, self.ask_at_ms) = (true, 0);
                return;
            }
        }
        // A gateway that holds no mark has restarted, and knows nothing.
        let (now_ms, vouches) = (host.uptime_ms(), has_mark || !witness.is_gateway());
        hearing.vouched_ms = hearing.vouched_ms.or(vouches.then_some(now_ms));
        let Some(vouched_ms) = hearing.vouched_ms else { return };
        // A witness may learn meanwhile that it was put back with the archives, so one must still vouch at the end.
        let still_holds = vouches || replica.continuity() == Continuity::Unbroken;
        // The archives get that time too. If they answer sooner, they vouch by themselves.
        if still_holds && now_ms >= vouched_ms + HEARING_MS + 2 * network.delay_ms
            || !replica.has_archives()
                && witnesses(network, group).all(|witness| hearing.sworn.contains(&witness))
        {
            replica.vouch(host);
        }
    }

    /// Takes a [`WitnessMessage::Second`] for `group`, or if the witness `objects`, a [`WitnessMessage::Object`].
    pub(crate) fn hear_opinion(
        &mut self,
        host: &dyn Host,
        network: &Network,
        group: Name,
        (witness, nonce, objects): (NodeId, u64, bool),
    ) {
        let (counts, now_ms) = (witnesses(network, group).any(|it| it == witness), host.uptime_ms());
        let Some(hearing) = self.hearing.as_mut().filter(|it| counts && it.nonce == nonce) else { return };
        if objects {
            hearing.objectors.insert(witness);
        } else {
            hearing.objectors.remove(&witness);
            hearing.seconded_ms.entry(witness).or_insert((now_ms, now_ms)).1 = now_ms;
        }
    }

    /// Whether `group` may start on the word of restarted archives. Whoever seconds them first gets the time to hear its
    /// own witnesses.
    pub(crate) fn are_archives_seconded(&self, network: &Network, group: Name, now_ms: u64) -> bool {
        let Some(hearing) = &self.hearing else { return false };
        let has_lasted = |id| {
            let span = hearing.seconded_ms.get(&id);
            span.is_some_and(|(first_ms, last_ms)| last_ms - first_ms >= HEARING_MS + 2 * network.delay_ms)
        };
        let have_most = |(group, members): (Name, &[u16])| {
            2 * members.iter().filter(|&&number| has_lasted(NodeId { group, number })).count() > members.len()
        };
        let heard_ms = hearing.seconded_ms.values().map(|(first_ms, _)| first_ms + HEARING_MS + ASK_EVERY_MS);
        let end_ms = heard_ms.fold(hearing.opened_ms + BUILDERS_SILENCE_MS, u64::max) + 2 * network.delay_ms;
        witness_groups(network, group).any(have_most) || hearing.objectors.is_empty() && now_ms >= end_ms
    }

    /// Whether some witness group may yet show that its group has been founded before. One that came with an
    /// empty disk has no rounds, and leaves the answer to the founders.
    pub(crate) fn is_in_first_round<M: Machine>(&self, replica: &Replica<M>) -> bool {
        !replica.has_been_led() && !self.is_in_second_round
    }

    /// Gives a witness this lead's mark for one that it has `shown`, and that is of this log's past.
    fn replace<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        replica: &Replica<M>,
        route: &Route,
        shown: SignedMark,
    ) {
        if let Some(signed) = self.sent_to(route.peer, replica) {
            WitnessMessage::Keep { signed, replaces: Some(shown.mark) }.send_by(host, route);
        } else if route.peer.is_gateway() && replica.is_leading() {
            self.unreplaced.insert(route.peer, (route.clone(), shown));
        }
    }

    /// Takes a mark that a witness has shown, which may be forged. Says whether it is true, if it was checked.
    pub(crate) fn check<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        replica: &mut Replica<M>,
        (route, shown): (&Route, SignedMark),
    ) -> Option<bool> {
        let (witness, group, now_ms) = (route.peer, replica.id().group, host.uptime_ms());
        // The witness keeps the mark, and shows it again, until a leader has answered it.
        if replica.is_leading() && shown.is_unjudged_by(replica) {
            replica.look_up(host, &shown.mark);
            // A gateway waits for that answer, and singles must not wait for a node that is down.
            let holds_up_singles = witness.is_gateway() && network.ledger(group).is_some();
            if !holds_up_singles || !replica.cannot_look_up(&shown.mark) {
                return Some(true);
            }
        }
        if shown.is_in_the_past_of(replica) {
            self.replace(host, replica, route, shown);
            return Some(true);
        }
        if self.ignored_until_ms.get(&witness).is_some_and(|&until_ms| now_ms < until_ms) {
            return None;
        }
        let is_signed = shown.is_signed_by(network, group);
        if is_signed {
            replica.hear_mark(host, shown.mark);
        } else {
            tracing::warn!(%witness, "a witness has shown a mark that this group never signed");
            self.ignored_until_ms.insert(witness, now_ms + IGNORE_FORGER_MS);
        }
        Some(is_signed)
    }
}

/// Until the archives have an entry of its own lead, a leader has no mark by which witnesses could know that lead.
fn of_present_lead<M: Machine>(signed: Option<SignedMark>, replica: &Replica<M>) -> Option<SignedMark> {
    let lead = replica.applied_mark()?.lead;
    signed.filter(|it| it.lead() == lead && it.position().term == replica.term())
}

/// Passes on a mark that the `leader` of this replica's group has sent it for their witnesses, or that
/// another group has sent it for that leader to keep.
pub(crate) fn relay(
    host: &mut dyn Host,
    network: &Network,
    leader: NodeId,
    route: &Route,
    witness_message: &WitnessMessage,
) {
    match *witness_message {
        WitnessMessage::PassOn { signed, ref in_touch } if route.peer == leader => {
            let is_told = |it: &NodeId| {
                !in_touch.contains(&witness_of(*it)) && (signed.unprotected_in.is_none() || it.is_gateway())
            };
            for witness in witnesses(network, leader.group).filter(is_told) {
                WitnessMessage::Keep { signed, replaces: None }.send(host, witness);
            }
        }
        WitnessMessage::Keep { .. } => {
            route.refer(host, leader, &Message::WitnessMessage(witness_message.clone()))
        }
        _ => {}
    }
}

pub(crate) fn witnesses(network: &Network, group: Name) -> impl Iterator<Item = NodeId> {
    let replicas = witness_groups(network, group)
        .flat_map(|(group, members)| members.iter().map(move |&number| NodeId { group, number }));
    network.gateways.iter().copied().map(NodeId::gateway).chain(replicas)
}

/// The groups that witness `group`, with their members: builder groups for a ledger, and the reverse.
pub(crate) fn witness_groups(network: &Network, group: Name) -> impl Iterator<Item = (Name, &[u16])> {
    let is_ledger = network.ledger(group).is_some();
    let builders = network.builders.iter().filter(move |_| is_ledger).map(|it| (it.name, &*it.members));
    builders.chain(network.ledgers.iter().filter(move |_| !is_ledger).map(|it| (it.name, &*it.members)))
}
