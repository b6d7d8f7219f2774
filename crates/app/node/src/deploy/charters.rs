//! Changing the authority, and with it the sealing key and every certificate, by the three steps of a
//! [`Charter`](sb_protocol::Charter). No node restarts, so a group need not be able to spare one.
//!
//! A node that misses the change is cut off, and gets no second chance over the network: whoever has the old authority's key
//! could pose as it. Journal: journal/keys-that-change.md.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use sb_protocol::{CharterStep, Name, NodeId};

use super::{Deployment, Host};
use crate::admin::Admin;
use crate::files;
use crate::operator::IDENTITY;
use crate::tls::{digest_of_authority, has_issued};

impl Deployment {
    /// Announces a new charter for [`Deployment::finish`], unless one is under way. Every node must answer, except those on
    /// the hosts, or of the other parties' ledgers, `without`.
    pub fn change_authority(&mut self, without: &[Name]) -> Result<()> {
        self.check_excusable(without)?;
        if self.file.charters.under_way().is_some() {
            tracing::info!("a change of the authority is under way, and this command finishes that");
            self.estate.excused.extend(without);
            return self.save_estate();
        }
        self.check_keys_can_change()?;
        self.check_all_have_hosts(&self.file.members())?;
        let is_awaited = |id: &NodeId| {
            self.standing(id.group).stays() && !(self.file.is_owned(id.group) && without.contains(&id.group))
        };
        ensure!(
            self.file.founding.is_empty() && !self.file.starting.iter().any(is_awaited),
            "another change is under way: run `superbuilder admin finish` first"
        );
        self.estate.excused = without.iter().copied().collect();
        if let Some(id) = self.first_unexcused() {
            bail!("{id} does not answer, and would be cut off: {}", self.way_round(id));
        }
        self.operator.announce_charter(&mut self.file)?;
        self.save_revision()
    }

    /// The owners' ledgers that the change which is under way goes on without.
    pub(super) fn excused_ledgers(&self) -> BTreeSet<Name> {
        let excused = self.estate.excused.iter().copied().filter(|&it| self.file.is_owned(it));
        excused.filter(|_| self.file.charters.under_way().is_some()).collect()
    }

    fn first_unexcused(&self) -> Option<NodeId> {
        let is_excused = |id| self.whereabouts(id).is_some_and(|it| self.estate.excused.contains(&it));
        self.missed().find(|&id| !is_excused(id))
    }

    fn way_round(&self, id: NodeId) -> String {
        let without = self
            .whereabouts(id)
            .map(|name| format!(", or run `superbuilder admin change-key authority --without {name}`"));
        format!("start it{}", without.unwrap_or_default())
    }

    /// Takes the next step of the charter that is under way, if it is due. Otherwise returns what there is to wait for.
    /// Every node that answers must have the present revision.
    pub(super) async fn advance_charter(&mut self, admin: &Admin) -> Result<Option<String>> {
        let Some(step) = self.file.charters.under_way().map(|it| it.step) else { return Ok(None) };
        let uncertified =
            if step == CharterStep::Used { self.hand_out_certificates(admin).await? } else { None };
        let silent = self.first_unexcused().map(|id| format!("{id} to answer: {}", self.way_round(id)));
        let frail =
            self.first_frail(self.file.groups()).map(|group| format!("{group} to have a ready majority"));
        // Its group may need it until it has been removed, and it gets no new certificate.
        let leaving = self.first_leaving().map(|id| format!("{id} to be removed"));
        if let Some(awaited) = uncertified.or(silent).or(frail).or(leaving) {
            return Ok(Some(awaited));
        }
        let (next, news) = match step {
            CharterStep::Announced => {
                (CharterStep::Used, "the nodes are to get certificates from the new authority")
            }
            _ => (CharterStep::Done, "the old authority is retired"),
        };
        tracing::info!("{news}");
        self.file.charters.0.last_mut().expect("it is under way").step = next;
        self.save_revision().map(|()| None)
    }

    /// The certificate of the authority in use, unless that is the first.
    fn later_issuer(&self) -> Option<&str> {
        self.file.charters.in_use()?.authority.as_deref()
    }

    /// Gives one to each node that answers with an old one. Returns what to wait for, if there was any such node.
    async fn hand_out_certificates(&self, admin: &Admin) -> Result<Option<String>> {
        let (issuer, mut awaited) = (self.later_issuer().map(digest_of_authority).transpose()?, None);
        for id in self
            .answers
            .iter()
            .filter(|it| it.issuer != issuer && !self.file.is_owned(it.id.group))
            .map(|it| it.id)
        {
            let but = match self.host_of(id) {
                Some(_) => admin
                    .certify(id, self.operator.certify(&self.file, id)?)
                    .await
                    .err()
                    .map(|it| it.to_string()),
                None => Some("it is on a machine that was replaced: revoke it".into()),
            };
            let unhindered = awaited.unwrap_or("the nodes to use their new certificates".into());
            awaited =
                Some(but.map_or(unhindered, |but| format!("{id} to take a new certificate, but {but}")));
        }
        Ok(awaited)
    }

    /// Replaces the old certificates in the folder of `host`, so that a copy of it can still be used.
    pub(super) fn renew_certificates_in_folder(&self, host: &Host) -> Result<()> {
        let Some(issuer) = self.later_issuer() else { return Ok(()) };
        for id in self.nodes_on(host) {
            let path = self.folder(host.name).node_folder(id).join(IDENTITY);
            if path.exists() && !has_issued(issuer, &files::read_text(&path)?) {
                files::write_secret(&path, &self.operator.certify(&self.file, id)?)?;
            }
        }
        Ok(())
    }
}
