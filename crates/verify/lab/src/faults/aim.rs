//! From a fault's target to the nodes that it strikes.

use std::time::Duration;

use futures_util::future::join_all;
use rand::{
    SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use sb_host::Point;
use sb_node::{Peers, admin::NodeStatus};
use sb_protocol::{Hasher, Name, NodeId};
use tokio::time::{Instant, sleep};

use super::Injector;
use crate::scenario::{Effect, Fault, Groups, Moment, Scenario, Shape, Target, Who};

/// A fault meant for a leader waits this long for there to be one, then takes any replica.
const LEADER_PATIENCE: Duration = Duration::from_secs(3);
const LEADER_POLL: Duration = Duration::from_millis(20);

/// A target whose groups have been drawn. Its replicas are chosen only when it is struck.
#[derive(Debug, Clone)]
struct Aim {
    groups: Vec<Name>,
    who: Who,
}

/// One occurrence of a fault.
pub(super) struct Blow<'a> {
    pub(super) number: usize,
    pub(super) fault: &'a Fault,
    pub(super) at_s: f64,
    /// Where its one group's leader must first come to.
    pub(super) point: Option<Point>,
    aim: Aim,
    from: Option<Aim>,
    rng: ChaCha8Rng,
}

/// Every occurrence of the scenario's faults. Groups that each have a moment of their own get a blow each.
pub(super) fn plan(scenario: &Scenario, seed: u64) -> Vec<Blow<'_>> {
    let shape = &scenario.network;
    let mut rng = ChaCha8Rng::from_seed(Hasher::new("faults").number(seed).finish().0);
    let mut blows = Vec::new();
    for fault in &scenario.faults {
        for at_s in fault.times_s(scenario.duration_s) {
            let mut aim = Aim::draw(fault.target, shape, &mut rng);
            let from = fault.from.map(|from| Aim::draw(from, shape, &mut rng));
            aim.groups.retain(|&group| match fault.effect {
                Effect::Veto => shape.has_ledger(group),
                Effect::CrashMidSlot => !shape.has_ledger(group),
                _ => true,
            });
            let point_of = |group| point(fault, shape.has_ledger(group));
            let (waiting, at_once) =
                aim.groups.iter().partition::<Vec<Name>, _>(|&&group| point_of(group).is_some());
            let waiting = waiting.into_iter().map(|group| (vec![group], point_of(group)));
            for (groups, point) in waiting.chain((!at_once.is_empty()).then_some((at_once, None))) {
                let (aim, from, rng) = (Aim { groups, ..aim }, from.clone(), ChaCha8Rng::from_rng(&mut rng));
                blows.push(Blow { number: blows.len(), fault, at_s, point, aim, from, rng });
            }
        }
    }
    blows
}

fn point(fault: &Fault, on_a_ledger: bool) -> Option<Point> {
    if fault.effect == Effect::CrashMidSlot {
        return (!on_a_ledger).then_some(Point::MidOffer);
    }
    Some(match fault.when.filter(|moment| moment.is_a_ledgers() == on_a_ledger)? {
        Moment::AfterRead => Point::AfterRead,
        Moment::AfterHold => Point::AfterHold,
        Moment::AfterSeal => Point::AfterSeal,
        Moment::AfterVote => Point::AfterVote,
        Moment::AfterBatch => Point::AfterBatch,
        Moment::AfterDecide => Point::AfterDecide,
    })
}

impl Aim {
    fn draw(target: Target, shape: &Shape, rng: &mut ChaCha8Rng) -> Self {
        let (groups, who) = match target {
            Target::Replicas(groups, who) => (groups, who),
            Target::Gateway(number) => {
                return Self { groups: vec![NodeId::GATEWAYS], who: Who::Replica(number) };
            }
        };
        let ledgers: Vec<Name> = shape.ledgers().into_iter().map(|(name, _)| name).collect();
        let groups = match groups {
            Groups::Named(name) => vec![name],
            Groups::AnyLedger => ledgers.choose_multiple(rng, 1).copied().collect(),
            Groups::Everything => [ledgers, shape.builders()].concat(),
            Groups::EveryNode => {
                [ledgers, shape.builders(), shape.archives(), vec![NodeId::GATEWAYS]].concat()
            }
        };
        Self { groups, who }
    }

    /// Whether it names one replica, and that is another than `node`.
    fn names_another(&self, injector: &Injector, node: NodeId) -> bool {
        let members = injector.network.members(node.group);
        matches!(self.who, Who::Replica(place) if members.get(usize::from(place)) != Some(&node))
    }

    async fn nodes(
        &self,
        injector: &Injector<'_>,
        leader: Option<NodeId>,
        rng: &mut ChaCha8Rng,
    ) -> Vec<NodeId> {
        let leader_of = async |&group| match (leader, self.who) {
            (Some(leader), _) => Some(leader),
            _ if injector.network.network().members(group).is_none() => None,
            (None, Who::Leader | Who::Majority) => injector.await_leader(group).await,
            (None, Who::Follower) => injector.leader_status(group).await.map(|status| status.id),
            (None, Who::Any | Who::Replica(_) | Who::All) => None,
        };
        let leaders = join_all(self.groups.iter().map(leader_of)).await;
        let choose = |(&group, leader)| self.choose(group, leader, injector, rng);
        self.groups.iter().zip(leaders).flat_map(choose).collect()
    }

    fn choose(
        &self,
        group: Name,
        leader: Option<NodeId>,
        injector: &Injector,
        rng: &mut ChaCha8Rng,
    ) -> Vec<NodeId> {
        let mut nodes = injector.network.members(group);
        nodes.shuffle(rng);
        nodes.sort_by_key(|&node| !injector.afflictions().spare(node));
        match self.who {
            Who::Leader | Who::Majority => nodes.sort_by_key(|&node| Some(node) != leader),
            Who::Follower => nodes.retain(|&node| Some(node) != leader),
            Who::Replica(_) => nodes.retain(|&node| !self.names_another(injector, node)),
            Who::Any | Who::All => {}
        }
        nodes.truncate(match self.who {
            Who::All => nodes.len(),
            Who::Majority => nodes.len() / 2 + 1,
            _ => 1,
        });
        nodes.sort();
        nodes
    }
}

impl Blow<'_> {
    /// The nodes that it strikes now. `leader` is given if it is known.
    pub(super) async fn victims(&mut self, injector: &Injector<'_>, leader: Option<NodeId>) -> Vec<NodeId> {
        self.aim.nodes(injector, leader, &mut self.rng).await
    }

    /// Those from whom a `cut` would cut its victims now.
    pub(super) async fn cut_peers(&mut self, injector: &Injector<'_>) -> Peers {
        match &self.from {
            Some(from) => Peers::Only(from.nodes(injector, None, &mut self.rng).await.into_iter().collect()),
            None => Peers::Everybody,
        }
    }

    /// All members of its groups.
    pub(super) fn candidates(&self, injector: &Injector) -> impl Iterator<Item = NodeId> {
        self.aim.groups.iter().flat_map(|&group| injector.network.members(group))
    }

    pub(super) fn possible_victims(&self, injector: &Injector) -> impl Iterator<Item = NodeId> {
        self.candidates(injector).filter(|&node| !self.aim.names_another(injector, node))
    }

    /// Makes *any* replica a certain one, so that [`Self::hits_if_leading`] can tell.
    pub(super) fn settle_on_a_replica(&mut self, injector: &Injector) {
        if self.aim.who == Who::Any {
            let chosen = self.aim.choose(self.aim.groups[0], None, injector, &mut self.rng);
            let place = injector.network.members(self.aim.groups[0]).partition_point(|&it| it < chosen[0]);
            self.aim.who = Who::Replica(place as u16);
        }
    }

    pub(super) fn hits_if_leading(&self, injector: &Injector, node: NodeId) -> bool {
        match self.aim.who {
            Who::Leader | Who::Majority | Who::All => true,
            Who::Replica(_) => !self.aim.names_another(injector, node),
            Who::Follower | Who::Any => false,
        }
    }

    pub(super) fn rng_for(&self, node: NodeId) -> ChaCha8Rng {
        let mut hasher = Hasher::new("victim");
        ChaCha8Rng::from_seed(
            hasher.bytes(&self.rng.get_seed()).name(node.group).number(node.number.into()).finish().0,
        )
    }
}

impl Injector<'_> {
    /// That of the running replica that leads `group`. One that is cut off may not know that it no longer does.
    pub(super) async fn leader_status(&self, group: Name) -> Option<NodeStatus> {
        let members = self.network.members(group).into_iter();
        let running: Vec<NodeId> = members.filter(|&node| !self.afflictions().stops(node)).collect();
        NodeStatus::leader(self.admin().statuses(running).await.values().flatten()).cloned()
    }

    async fn await_leader(&self, group: Name) -> Option<NodeId> {
        let deadline = Instant::now() + LEADER_PATIENCE;
        while Instant::now() < deadline {
            match self.leader_status(group).await {
                Some(status) => return Some(status.id),
                None => sleep(LEADER_POLL).await,
            }
        }
        self.injuries().warnings.push(format!("{group} had no leader, so a fault took another replica"));
        None
    }
}
