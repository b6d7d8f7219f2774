//! What clients, faults and the operator can see of the world, and do to it.

use std::{collections::BTreeMap, mem, sync::Arc};

use sb_client::api::Request;
use sb_gateway::{CallId, GatewayStatus, Origin};
use sb_group::Configuration;
use sb_host::{MemoryDisk, Point};
use sb_ledger::{Order, StandardPolicy};
use sb_protocol::{ArchiveSets, HistorySettings, Name, Network, NodeId};
use sb_replica::{Operation, Standing};

use super::{Conditions, Input, News, Node, Role, World, node::Running, role};

/// How far a healthy machine's clock may be from the true time.
const MAX_CLOCK_ERROR_MS: u64 = 4;

impl World {
    /// Every replica and gateway of the newest revision.
    pub(crate) fn ids(&self) -> Vec<NodeId> {
        self.network.groups().chain([NodeId::GATEWAYS]).flat_map(|group| self.members(group)).collect()
    }

    /// The replicas of `group`, the archives of that set, or the gateways, in the newest revision.
    pub(crate) fn members(&self, group: Name) -> Vec<NodeId> {
        let archives = || Some(&self.archives().named(group)?.members[..]);
        let numbers = self.network.members(group).or_else(archives).unwrap_or(&self.network.gateways);
        numbers.iter().map(|&number| NodeId { group, number }).collect()
    }

    pub(crate) fn node(&self, id: NodeId) -> &Node {
        &self.nodes[self.places[&id]]
    }

    /// Of the replicas that think they lead `group`, the one in the latest term.
    pub(crate) fn leader(&self, group: Name) -> Option<NodeId> {
        let replicas = self.members(group).into_iter().filter_map(|id| self.node(id).replica());
        Some(replicas.filter(|replica| replica.leading).max_by_key(|replica| replica.term)?.id)
    }

    pub(crate) fn times_reached(&self, point: Point) -> u64 {
        self.reached.get(&point).copied().unwrap_or(0)
    }

    /// Whether it is a full member and a full copy, so that its group can do without another.
    pub(crate) fn is_in_good_standing(&self, id: NodeId) -> bool {
        self.node(id)
            .replica()
            .is_some_and(|replica| replica.standing == Standing::Good && !replica.lacks_history)
    }

    /// No machine has ever had this number, or a later one.
    pub(crate) fn unused_number(&self) -> u16 {
        self.nodes.iter().map(|node| node.id.number + 1).max().unwrap_or(0)
    }

    /// Starts a new machine, whose disk is empty unless it is one of its group's founders.
    pub(crate) fn add_node(&mut self, id: NodeId, is_founder: bool) {
        let disk = Arc::new(MemoryDisk::new());
        if is_founder && !self.archives().has_node(id) {
            let config = role::replica_config(&self.plan, &self.network, id);
            sb_replica::found(&*disk, &config).expect("the disk is empty");
        }
        self.add_node_on(id, disk);
    }

    /// Starts a new machine on `disk`.
    pub(super) fn add_node_on(&mut self, id: NodeId, disk: Arc<MemoryDisk>) {
        let predecessor =
            self.places.insert(id, self.nodes.len()).map(|place| (place, self.network.revision));
        self.nodes.push(Node {
            id,
            disk,
            conditions: Conditions::default(),
            undisturbed_since_ms: None,
            file: self.file_for(id),
            later_secrets: super::keys::later_secrets(&self.network, id.group),
            certified_revision: self.network.revision,
            is_informed: true,
            predecessor,
            clock_error_ms: self.dice.within(0..=2 * MAX_CLOCK_ERROR_MS) as i64 - MAX_CLOCK_ERROR_MS as i64,
            running: None,
            memento: Vec::new(),
            sent_lately: Default::default(),
            still_booted_ms: None,
            life: 0,
            skew_at_start_ms: 0,
        });
        self.impose(id, Conditions::default());
    }

    /// Puts a node under `conditions`, and so stops, starts or wakes it.
    pub(crate) fn impose(&mut self, id: NodeId, conditions: Conditions) {
        let place = self.places[&id];
        let node = &mut self.nodes[place];
        let before = mem::replace(&mut node.conditions, conditions);
        let Conditions { is_targeted, is_down, is_disk_failing, not_now_percent, .. } = node.conditions;
        if node.conditions.skew_ms != before.skew_ms {
            self.clock_moves
                .entry(id)
                .or_default()
                .push((self.now_ms, node.conditions.skew_ms - before.skew_ms));
        }
        match (before.is_disk_failing, is_disk_failing) {
            (false, true) => node.disk.fail_after(self.dice.mostly_small(40)),
            // The process may have yet to hear of a failure, and must not outlive it.
            (true, false) => self.replace_failed_disk(id),
            _ => {}
        }
        if is_down || self.switched_off.contains(&id) {
            return self.stop(id);
        }
        if self.nodes[place].running.is_none() && !is_disk_failing {
            self.start(place);
        }
        let node = &mut self.nodes[place];
        // The healing cannot cut a stall short.
        let free_ms = node.busy_until_ms().filter(|_| before.stall.is_some()).unwrap_or(self.now_ms);
        let Some(running) = &mut node.running else { return };
        node.undisturbed_since_ms = node.undisturbed_since_ms.or(Some(free_ms)).filter(|_| !is_targeted);
        if let Role::Ledger(ledger) = &mut running.role {
            let mut policy = self.plan.policy(id.group);
            if not_now_percent > 0 {
                (policy.not_now_percent, policy.order) = (not_now_percent, Order::Reversed);
                // So that replicas differ in this too, and a ledger changes it under load.
                policy.singles_wait_for_cut ^= not_now_percent.is_multiple_of(3);
            }
            ledger.settings_mut().policy = Box::new(policy);
        }
        self.release_deferred(place);
    }

    /// It lasts until the node's next start or fault.
    pub(crate) fn set_policy(&mut self, id: NodeId, policy: StandardPolicy) {
        let running = self.nodes.iter_mut().find(|node| node.id == id).and_then(|node| node.running.as_mut());
        let Some(Role::Ledger(ledger)) = running.map(|it| &mut it.role) else {
            panic!("{id} runs no ledger")
        };
        ledger.settings_mut().policy = Box::new(policy);
    }

    fn replace_failed_disk(&mut self, id: NodeId) {
        let node = &mut self.nodes[self.places[&id]];
        node.running.iter_mut().for_each(|running| running.jobs.clear());
        node.disk.stop_failing();
        self.stop(id);
    }

    fn start(&mut self, place: usize) {
        let booted_ms = self.now_ms.wrapping_sub(self.dice.below(5000));
        let node = &mut self.nodes[place];
        if node.still_booted_ms.is_none() {
            node.memento.clear();
        }
        let booted_ms = node.still_booted_ms.take().unwrap_or(booted_ms);
        node.life += 1;
        node.skew_at_start_ms = node.conditions.skew_ms;
        tracing::info!("{} ms: {} starts", self.now_ms, node.id);
        let (plan, identity, disk) = (self.plan.clone(), (node.id, node.file.clone()), node.disk.clone());
        let rulebook = self.other_rules.get(&node.id).unwrap_or(&self.rulebook).clone();
        let started =
            self.host(place, booted_ms).take(|host| Role::start(host, (&plan, rulebook), identity, disk));
        let started = started.map(|mut role| {
            role.hold_keys(&self.nodes[place].later_secrets);
            if let Role::Gateway(gateway) = &mut role {
                gateway.check_seals_by(self.seals.check());
            }
            let (jobs, lanes_free_ms, deferred) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
            self.nodes[place].running = Some(Running {
                role,
                booted_ms,
                wake_ms: u64::MAX,
                jobs,
                lanes_free_ms,
                busy: None,
                deferred,
            });
        });
        self.conclude(place, started);
        self.wake(place, self.now_ms);
    }

    /// Has the machine outlast the present process. Otherwise each start is one after a reboot.
    pub(crate) fn keep_machine_up(&mut self, id: NodeId) {
        let node = &mut self.nodes[self.places[&id]];
        node.still_booted_ms = node.running.as_ref().map(|it| it.booted_ms);
    }

    /// Kills the process, if it runs. The next [`World::impose`] may start it again.
    pub(crate) fn stop(&mut self, id: NodeId) {
        if self.node(id).running.is_some() {
            tracing::info!("{} ms: {id} stops", self.now_ms);
            self.news.extend(id.is_gateway().then_some((id.number, News::HungUp)));
            if self.plan.has_hang_ups {
                self.hang_up(id);
            }
        }
        self.line.hang_up(id);
        self.nodes[self.places[&id]].stop(&mut self.dice);
    }

    /// Word of it may overtake the last messages, and is lost across a cut.
    fn hang_up(&mut self, id: NodeId) {
        for peer in self.members(id.group) {
            if let Some(&place) = self.places.get(&peer)
                && !self.node(id).conditions.cut_from.contains(&peer)
            {
                let at_ms = self.now_ms + self.network.delay_ms + self.dice.mostly_small(20);
                self.schedule(at_ms, place, Input::HangUp(id));
            }
        }
    }

    /// Sets a machine's wall clock forward, or back.
    pub(crate) fn move_clock(&mut self, id: NodeId, by_ms: i64) {
        self.nodes[self.places[&id]].clock_error_ms += by_ms;
        self.clock_moves.entry(id).or_default().push((self.now_ms, by_ms));
    }

    /// Makes the operator's next revision. The archives get it at once, before any new group starts.
    pub(crate) fn revise(&mut self, change: impl FnOnce(&mut Network)) {
        self.draft(|network, _| change(network));
        self.archive_ids().into_iter().for_each(|id| self.publish(id));
    }

    /// Makes the next revision, and gives it to no node. New groups join the first set of archives.
    pub(crate) fn draft(&mut self, change: impl FnOnce(&mut Network, &mut ArchiveSets)) {
        let mut archives = self.archives().clone();
        let network = Arc::make_mut(&mut self.network);
        network.revision += 1;
        change(network, &mut archives);
        let added = Vec::from_iter(network.groups().filter(|&group| archives.serving(group).is_none()));
        archives.0[0].groups.extend(added);
        self.archives.insert(network.revision, archives);
        self.has_had_rounds |= self.has_rounds();
    }

    /// Whether bundles are decided in rounds, by the newest revision.
    pub(crate) fn has_rounds(&self) -> bool {
        self.round_ms > 0 && self.network.builders.len() == 1
    }

    /// The newest revision, in which only builders see a builder group that is announced.
    fn file_for(&self, id: NodeId) -> Configuration {
        let mut file = Configuration::with_archives(self.network.clone(), self.archives().clone());
        if let Some(announced) = self.announced.clone().filter(|_| self.network.builder(id.group).is_some()) {
            Arc::make_mut(&mut file.network).builders.push(announced);
            file.has_announcement = true;
        }
        if let Some(keep_bytes) = self.keep_bytes {
            file = file.with_history(HistorySettings { keep_bytes, ..HistorySettings::at("in memory") });
        }
        self.seals.seal(file.with_format(self.format).with_round_ms(self.round_ms))
    }

    /// Gives a node the newest revision.
    pub(crate) fn publish(&mut self, id: NodeId) {
        let (file, place) = (self.file_for(id), self.places[&id]);
        let node = &mut self.nodes[place];
        node.running.iter_mut().for_each(|running| running.role.configure(file.clone()));
        node.is_informed = true;
        node.file = file;
        self.wake(place, self.now_ms);
    }

    /// Notes that a node is to miss the revisions from now on, until it is given one.
    pub(crate) fn leave_uninformed(&mut self, id: NodeId) {
        self.nodes[self.places[&id]].is_informed = false;
    }

    /// Whether the leader of `group` decides by the newest revision.
    pub(crate) fn has_committed(&self, group: Name) -> bool {
        let status = self.leader(group).and_then(|leader| self.node(leader).role()?.status());
        status.is_some_and(|status| status.pulse.revision == self.network.revision)
    }

    /// Keeps a machine down, whatever the faults do.
    pub(crate) fn switch_off(&mut self, id: NodeId) {
        self.switched_off.insert(id);
        self.stop(id);
    }

    /// Lets a machine that was switched off, or taken for dead, run again on the disk and the file that it has.
    pub(crate) fn bring_back(&mut self, id: NodeId) {
        self.switched_off.remove(&id);
        match self.node(id).predecessor {
            Some((place, _)) => self.start(place),
            None if self.network.has_node(id) || self.archives().has_node(id) => {
                self.impose(id, self.node(id).conditions.clone())
            }
            None => self.impose(id, Conditions::default()),
        }
    }

    /// Gives a replica an operator's command, and says whether it took it.
    pub(crate) fn operate(&mut self, id: NodeId, operation: Operation) -> bool {
        let place = self.places[&id];
        if self.nodes[place].conditions.is_paused || self.nodes[place].busy_until_ms().is_some() {
            return false;
        }
        let answer = self.turn(place, |role, host| Ok(role.operate(host, operation)));
        tracing::info!("{} ms: {id} answers {operation:?} with {answer:?}", self.now_ms);
        self.wake(place, self.now_ms);
        answer == Some(Ok(()))
    }

    /// The same for a command that is repeated until it shows. It waits behind short stalls, as any other input does,
    /// since a process that has many may never be idle.
    pub(crate) fn urge(&mut self, id: NodeId, operation: Operation) {
        let node = self.node(id);
        if node.busy_until_ms().is_some() && node.conditions.stall.is_none() && !node.conditions.is_paused {
            self.schedule(self.now_ms, self.places[&id], Input::Operation(operation));
        } else {
            self.operate(id, operation);
        }
    }

    /// What a gateway says of itself, if it runs.
    pub(crate) fn gateway_status(&mut self, gateway: u16) -> Option<GatewayStatus> {
        self.turn(self.places[&NodeId::gateway(gateway)], |role, host| {
            let Role::Gateway(gateway) = role else { unreachable!("it has a gateway's id") };
            Ok(gateway.status(host))
        })
    }

    /// Passes a client's call to a gateway that runs.
    pub(crate) fn call(&mut self, gateway: u16, call: CallId, origin: Origin, request: Request) {
        self.schedule(
            self.now_ms,
            self.places[&NodeId::gateway(gateway)],
            Input::Call(call, origin, request.into()),
        );
    }
}
