//! Which host each node runs on, and on which ports.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use sb_protocol::{Name, NodeId};

use super::shape::FULL_SET;
use super::{Deployment, Host, Role};
use crate::Endpoint;

/// The hosts on which an archive may be placed. A description of format 8 gives no host that role by name,
/// so where too few have it, those that may run replicas count too, and failing that all.
fn archive_hosts(hosts: &[Host]) -> Vec<&Host> {
    let tests: [fn(&Role) -> bool; 2] = [|&role| role == Role::Archive, |&role| role != Role::Gateway];
    let mut choices =
        tests.iter().map(|test| hosts.iter().filter(|it| it.runs.iter().any(test)).collect::<Vec<_>>());
    choices.find(|choice| choice.len() >= FULL_SET.into()).unwrap_or(hosts.iter().collect())
}

pub(super) fn usual_set_size(hosts: &[Host]) -> u16 {
    if hosts.len() >= FULL_SET.into() { FULL_SET } else { 1 }
}

impl Deployment {
    /// Places a new network's nodes, those of `pinned` first so that the rest make room for them.
    /// Archives come last, so that the other nodes get the same hosts and ports with them as without.
    pub(super) fn place_all(&mut self, pinned: &BTreeMap<Name, Vec<Name>>) -> Result<()> {
        for &group in pinned.keys() {
            self.role(group).context("`placement`")?;
        }
        let mut groups: Vec<Name> = self.file.groups().collect();
        groups.sort_by_key(|group| (self.file.archives.named(*group).is_some(), !pinned.contains_key(group)));
        for group in groups {
            self.place(group, pinned.get(&group).map_or(&[], Vec::as_slice))?;
        }
        Ok(())
    }

    /// Places the members that a new group or set has been given.
    pub(super) fn place(&mut self, group: Name, hosts: &[Name]) -> Result<()> {
        let count = std::mem::take(self.members_mut(group)).len();
        self.grow(group, count, hosts).map(drop)
    }

    /// Gives every group but the `pinned` ones to a set of archives, once all nodes are placed.
    pub(super) fn deal_groups(&mut self, pinned: &BTreeSet<Name>) {
        self.file.archives.0.iter_mut().for_each(|set| set.groups.retain(|group| pinned.contains(group)));
        let groups: Vec<Name> = self.file.network.groups().filter(|group| !pinned.contains(group)).collect();
        groups.into_iter().for_each(|group| self.give_to_archives(group));
    }

    /// Gives `group` to the set with most archives in the sites of its replicas, and of those to the least busy.
    pub(super) fn give_to_archives(&mut self, group: Name) {
        let sites_of =
            |group| self.file.group(group).into_iter().filter_map(|id| Some(self.host_of(id)?.site));
        let own: BTreeSet<Name> = sites_of(group).collect();
        let sets = self.file.archives.0.iter().enumerate();
        let nearest = sets.min_by_key(|(_, set)| {
            (Reverse(sites_of(set.name).filter(|site| own.contains(site)).count()), set.groups.len())
        });
        if let Some((place, _)) = nearest {
            self.file.archives.0[place].groups.push(group);
        }
    }

    /// Gives `group` `count` more nodes: on `hosts`, or if there are none, wherever there is most room.
    /// Returns them.
    pub(super) fn grow(&mut self, group: Name, count: usize, hosts: &[Name]) -> Result<Vec<NodeId>> {
        ensure!(hosts.is_empty() || hosts.len() == count, "{group} needs {count} hosts, not {}", hosts.len());
        ensure!(!self.file.founding.contains(&group), "{group} is still being founded: finish that first");
        let role = self.role(group)?;
        let mut added = Vec::new();
        for place in 0..count {
            let host = match hosts.get(place) {
                Some(&name) => self.host(name)?,
                None => self.roomiest(group, role, |_| true)?,
            };
            ensure!(
                self.has_place(host, group),
                "two replicas of {group} cannot share the host {}",
                host.name
            );
            added.push(self.add_node(group, host.name)?);
        }
        Ok(added)
    }

    /// Gives `group` one more node on `host`, whatever else is there.
    pub(super) fn add_node(&mut self, group: Name, host: Name) -> Result<NodeId> {
        let endpoint = self.next_endpoint(self.host(host)?, self.role(group)?)?;
        self.estate.lost.remove(&host);
        let next_number = self.estate.numbers.entry(group).or_default();
        let id = NodeId { group, number: std::mem::replace(next_number, *next_number + 1) };
        self.members_mut(group).push(id.number);
        self.file.nodes.insert(id, endpoint);
        Ok(id)
    }

    /// Takes a node out of the file, which revokes its certificate.
    pub(super) fn retire(&mut self, id: NodeId) {
        self.members_mut(id.group).retain(|&number| number != id.number);
        self.file.nodes.remove(&id);
        self.file.starting.remove(&id);
        self.estate.postponed.remove(&id);
    }

    /// The `preferred` host, unless another archive of `set` has come to it. Nobody has chosen the next, so that
    /// must be one that is known to run.
    pub(super) fn host_for_archive(&self, set: Name, preferred: Name) -> Result<Name> {
        if self.has_place(self.host(preferred)?, set) {
            return Ok(preferred);
        }
        let answers = |host: &Host| self.nodes_on(host).iter().any(|id| !self.silent.contains(id));
        Ok(self.roomiest(set, Role::Archive, answers)?.name)
    }

    /// Losing a site should cost a group as few replicas as can be. A group's first leader is its
    /// replica 0, so those are spread too.
    fn roomiest(&self, group: Name, role: Role, will_do: impl Fn(&Host) -> bool) -> Result<&Host> {
        let is_first = !self.estate.numbers.contains_key(&group) && role.is_replica();
        let colleagues: Vec<&Host> = self
            .file
            .nodes
            .keys()
            .filter(|id| id.group == group)
            .filter_map(|&id| self.host_of(id))
            .collect();
        let crowding = |host: &&Host| {
            let nodes = self.nodes_on(host);
            let in_site = colleagues.iter().filter(|colleague| colleague.site == host.site).count();
            let on_host = colleagues.iter().filter(|colleague| colleague.name == host.name).count();
            let leaders = nodes.iter().filter(|id| id.number == 0 && self.file.is_replica(**id)).count();
            // The other replicas leave the hosts that lead least with room for a later group's first.
            let (first_by, then_by) = if is_first { (leaders, 0) } else { (0, usize::MAX - leaders) };
            // An archive is safest on a machine that runs nothing else.
            let unfit = (role == Role::Archive).then(|| (!host.runs.contains(&role), host.runs.len() > 1));
            (in_site, on_host, unfit, first_by, nodes.len(), then_by)
        };
        let willing = match role {
            Role::Archive => archive_hosts(self.hosts()),
            _ => self.hosts().iter().filter(|host| host.runs.contains(&role)).collect(),
        };
        let eligible = willing.into_iter().filter(|host| self.has_place(host, group) && will_do(host));
        let (down, up): (Vec<&Host>, _) = eligible.partition(|host| self.may_be_down(host));
        up.into_iter().min_by_key(crowding).with_context(|| {
            let hint =
                |host: &&Host| format!("; {} may be down, and is used only if `--on` names it", host.name);
            let hints: String = down.iter().map(hint).collect();
            format!("`host`: too few for each replica of {group} to have its own{hints}")
        })
    }

    /// Whether none of its nodes answers. Of a host with no nodes, nothing is known unless it was lost.
    pub(super) fn may_be_down(&self, host: &Host) -> bool {
        match &self.nodes_on(host)[..] {
            [] => self.estate.lost.contains(&host.name),
            nodes => nodes.iter().all(|id| self.silent.contains(id)),
        }
    }

    fn has_place(&self, host: &Host, group: Name) -> bool {
        group == NodeId::GATEWAYS || self.nodes_on(host).iter().all(|id| id.group != group)
    }

    fn next_endpoint(&self, host: &Host, role: Role) -> Result<Endpoint> {
        // A replica that is leaving keeps its ports, unless its machine goes with it: its group may yet need it to restart.
        let is_there = |id: NodeId| !self.is_leaving(id) || self.new_machine != Some(host.name);
        let nodes = self.file.nodes.iter().filter(|&(&id, _)| is_there(id));
        self.estate.hosts.next_endpoint(host, role, nodes.map(|(_, endpoint)| endpoint))
    }

    fn members_mut(&mut self, group: Name) -> &mut Vec<u16> {
        self.file.members_mut(group).expect("the group exists")
    }
}
