//! Whether the network would outlast the loss of any one site or replica.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{Context, Result, bail};
use sb_protocol::{Name, NodeId};

use super::{Deployment, ESTATE, Estate, migrate};
use crate::{NetworkFile, OperatorFolder, files};

/// A message names no more groups than this.
const MAX_NAMED: usize = 5;

/// What the loss of each site would stop.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Sites {
    /// Those of the hosts. There are none if no host names one.
    pub names: BTreeSet<Name>,
    /// What has never been spread well enough.
    pub risks: Vec<SiteRisk>,
    /// What was spread well enough once, and no longer is.
    pub lapses: Vec<SiteRisk>,
    /// The groups that have grown back to only two replicas after an override, and so need both.
    pub half_grown: Vec<Name>,
}

/// A site that some groups cannot do without.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SiteRisk {
    /// The hosts that name no site count as one, with an empty name.
    pub site: Name,
    /// The groups and sets of archives that have no majority elsewhere, and `gateway` if all gateways are there.
    pub groups: Vec<Name>,
}

impl Sites {
    /// Those of the network that has this `file`. A local network has none.
    pub fn of(operator: &OperatorFolder, file: &NetworkFile) -> Result<Self> {
        if !Deployment::exists(operator) {
            return Ok(Self::default());
        }
        let path = operator.path().join(ESTATE);
        Ok(migrate::estate(files::read_toml(&path)?, &path)?.sites(file))
    }

    /// A line for each of the `risks`, or one that says that there is no risk at all.
    pub fn summary(&self) -> Vec<String> {
        if !self.names.is_empty() && self.risks.is_empty() && self.lapses.is_empty() {
            return vec![format!(
                "the nodes are spread so that any one of the {} sites can be lost",
                self.names.len()
            )];
        }
        self.risks.iter().map(SiteRisk::to_string).collect()
    }

    /// A line for each of the `lapses` and the `half_grown`, with what to do.
    pub fn troubles(&self) -> impl Iterator<Item = String> {
        let grow = |group| {
            format!(
                "{group} has two replicas, and needs both: run `superbuilder admin grow {group} --replicas 3`"
            )
        };
        let lapses = self.lapses.iter().map(|lapse| {
            format!(
                "{lapse}, which was not so before: move nodes to another site with `superbuilder admin \
                 replace-replica` or `grow`. If it is meant, take the names out of `spread` in the operator's {ESTATE}"
            )
        });
        lapses.chain(self.half_grown.iter().map(grow))
    }
}

impl fmt::Display for SiteRisk {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.site.as_str() {
            "" => write!(out, "losing the hosts that have no `site`")?,
            site => write!(out, "losing the site {site}")?,
        }
        let named = self.groups.iter().take(MAX_NAMED);
        let named =
            named.map(|group| if *group == NodeId::GATEWAYS { "every gateway" } else { group.as_str() });
        write!(out, " would stop {}", Vec::from_iter(named).join(", "))?;
        match self.groups.len().saturating_sub(MAX_NAMED) {
            0 => Ok(()),
            others => write!(out, " and {others} more"),
        }
    }
}

impl Estate {
    fn site_names(&self) -> BTreeSet<Name> {
        let has_sites = self.host.iter().any(|host| host.site != Name::default());
        self.host.iter().filter(|_| has_sites).map(|host| host.site).collect()
    }

    /// The sites that `group` cannot do without, once the changes that are under way are done.
    fn needed_sites(&self, file: &NetworkFile, group: Name) -> BTreeSet<Name> {
        let staying = file.nodes.iter().filter(|(id, _)| id.group == group && !self.leaving.contains_key(id));
        // A replica that `replace-host` has left behind is on no host, and cannot be counted on.
        let sites: Vec<Option<Name>> = staying
            .map(|(_, node)| self.host.iter().find(|host| host.address == node.address).map(|host| host.site))
            .collect();
        let enough = if group == NodeId::GATEWAYS { sites.len().min(1) } else { sites.len() / 2 + 1 };
        let mut needed = self.site_names();
        needed.retain(|lost| sites.iter().flatten().filter(|&site| site != lost).count() < enough);
        needed
    }

    fn sites(&self, file: &NetworkFile) -> Sites {
        // Another party's ledger runs on none of these hosts.
        let mut needs: Vec<_> = file
            .groups()
            .filter(|&it| !file.is_owned(it))
            .map(|group| (group, self.needed_sites(file, group)))
            .collect();
        // Those that stop most come first, so that they are among the named.
        needs.sort_by_key(|&(group, _)| file.network.ledger(group).is_some());
        let risks = |was_spread: bool| {
            let risk = |site| {
                let stopped =
                    needs.iter().filter(|(_, needed)| needed.contains(&site)).map(|&(group, _)| group);
                SiteRisk {
                    site,
                    groups: stopped.filter(|it| self.spread.contains(it) == was_spread).collect(),
                }
            };
            self.site_names().into_iter().map(risk).filter(|risk| !risk.groups.is_empty()).collect()
        };
        let half_grown = self
            .sizes
            .iter()
            .filter(|&(&group, &size)| size > 2 && !file.is_owned(group) && file.group(group).len() == 2);
        let half_grown = half_grown.map(|(&group, _)| group).collect();
        Sites { names: self.site_names(), risks: risks(false), lapses: risks(true), half_grown }
    }

    /// Remembers the groups that can now lose any site.
    pub(super) fn note_spread(&mut self, file: &NetworkFile) {
        let has_sites = !self.site_names().is_empty();
        let was_spread =
            |&group: &Name| self.spread.contains(&group) || self.needed_sites(file, group).is_empty();
        self.spread = file.groups().filter(|_| has_sites).filter(was_spread).collect();
    }
}

impl Deployment {
    /// What the loss of each site would stop.
    pub fn sites(&self) -> Sites {
        self.estate.sites(&self.file)
    }

    /// Says where a host is. No node moves.
    pub fn set_site(&mut self, name: Name, site: Name) -> Result<()> {
        let host = self.estate.host.iter_mut().find(|host| host.name == name);
        host.with_context(|| format!("there is no host {name}"))?.site = site;
        self.save()
    }

    /// Refuses to let `group` come to depend on one site by a `change`, unless the operator has chosen the `hosts`.
    pub(super) fn keeping_spread<T>(
        &mut self,
        group: Name,
        hosts: &[Name],
        change: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let must_keep = hosts.is_empty() && self.estate.needed_sites(&self.file, group).is_empty();
        let changed = change(self)?;
        if let Some(&site) = self.estate.needed_sites(&self.file, group).first().filter(|_| must_keep) {
            bail!(
                "after that, {}. Add a host in another site, choose an odd number of replicas, or name the hosts with \
                 `--on` to accept it",
                SiteRisk { site, groups: vec![group] }
            );
        }
        Ok(changed)
    }
}
