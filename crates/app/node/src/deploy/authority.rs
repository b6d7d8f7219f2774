//! The rights that an added ledger opens with. They come from the running ledgers, since the genesis's may have been retired.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use sb_ledger::engine::Authority;
use sb_protocol::{Address, Genesis, Name};
use serde::{Deserialize, Serialize};

use super::{Deployment, ELECTION_PATIENCE, POLL};
use crate::admin::Admin;
use crate::files::InFile;

/// What the ledgers that answer say.
#[derive(Default)]
struct Rights {
    issuers: BTreeSet<Address>,
    /// The genesis's creators that any of them has revoked.
    revoked: BTreeSet<Address>,
    /// The ledgers that have not answered.
    unheard: BTreeSet<Name>,
}

/// An issuer that the ledger which is being added has taken from a running ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Inheritance {
    issuer: Address,
    /// Those of all the running ledgers at that time. Any other shows that a handover has begun since.
    issuers: BTreeSet<Address>,
    /// The ledgers that were down then. All others must answer again.
    unheard: BTreeSet<Name>,
}

impl Inheritance {
    fn of(issuer: Address, issuers: BTreeSet<Address>, unheard: BTreeSet<Name>) -> Option<Self> {
        issuers.contains(&issuer).then_some(Self { issuer, issuers, unheard })
    }

    fn is_outdated_by(&self, present: &BTreeSet<Address>) -> bool {
        !present.is_subset(&self.issuers) || !present.is_empty() && !present.contains(&self.issuer)
    }
}

impl Deployment {
    /// Gives the ledger `name`, which is about to be added, the issuer that the running ledgers have now, or the `chosen`
    /// one, and returns it. A creator gets no grant if any of them has revoked it, or is down and so may have.
    pub async fn inherit_authority(&mut self, name: Name, chosen: Option<Address>) -> Result<Address> {
        self.check_name_is_free(name)?;
        let genesis = self.genesis_at_hand()?;
        let Rights { issuers, mut revoked, unheard } = self.present_rights(&genesis).await?;
        let is_partial = !unheard.is_empty();
        if chosen.is_none() {
            ensure!(
                !issuers.is_empty() || !is_partial,
                "no ledger says who its issuer is: start or upgrade their replicas, or give `--issuer`"
            );
            ensure!(
                issuers.len() <= 1,
                "the ledgers have different issuers: finish the handover, or give `--issuer`"
            );
        }
        let issuer = chosen.or(issuers.first().copied()).unwrap_or(genesis.issuer);
        revoked.extend(
            Some(genesis.issuer).filter(|first| *first != issuer && genesis.creators.contains(first)),
        );
        if is_partial {
            revoked.extend(&genesis.creators);
        }
        self.file.authorities.insert(name, Authority { issuer, revoked: Vec::from_iter(revoked) });
        self.estate.inheritance = Inheritance::of(issuer, issuers, unheard);
        Ok(issuer)
    }

    /// The issuer that the EVM genesis at `path` names. One that may have handed over is refused, unless it is the `chosen` one.
    /// Ledgers keep no list of past issuers, so after any handover that is every key but a present issuer.
    pub async fn check_issuer_in(&mut self, path: &Path, chosen: Option<Address>) -> Result<Option<Address>> {
        let named = issuer_in(path)?;
        ensure!(chosen.is_none() || chosen == named, "{} does not name that issuer", path.display());
        self.estate.inheritance = None;
        let Some(issuer) = named.filter(|_| chosen.is_none()) else { return Ok(named) };
        let genesis = self.genesis_at_hand()?;
        let Rights { issuers, unheard, .. } = self.present_rights(&genesis).await?;
        let is_partial = !unheard.is_empty();
        let may_have_changed = !self.is_test_network()
            && (issuers.is_empty() && is_partial || issuers.iter().any(|&it| it != genesis.issuer));
        let has_been =
            issuer == genesis.issuer || self.file.authorities.values().any(|it| it.issuer == issuer);
        ensure!(
            !(has_been || may_have_changed) || issuers.contains(&issuer),
            "{} names the issuer {issuer}, and no ledger says that it still has that one: name the present issuer \
             there, or confirm this one with `--issuer`",
            path.display()
        );
        self.estate.inheritance = Inheritance::of(issuer, issuers, unheard);
        Ok(named)
    }

    /// Keeps the new ledger `name` out of service if rights that it has inherited have been retired since.
    /// Returns what there is to wait for, if that cannot be told now.
    pub(super) async fn check_inheritance(&self, name: Name) -> Result<Option<String>> {
        let mut genesis = self.file.genesis_of(name, self.genesis_at_hand()?);
        genesis.creators.retain(|_| !self.file.has_own_genesis(name));
        // Release 0.2.0 gave every ledger the first issuer, and kept no record of that.
        let has_first_issuer = !(self.file.has_own_genesis(name)
            || self.file.authorities.contains_key(&name)
            || self.is_test_network());
        let unrecorded = Inheritance::of(genesis.issuer, [genesis.issuer].into(), BTreeSet::new())
            .filter(|_| has_first_issuer);
        let inheritance = self.estate.inheritance.clone().or(unrecorded);
        if inheritance.is_none() && genesis.creators.is_empty() {
            return Ok(None);
        }
        let Rights { issuers, revoked, unheard } = self.present_rights(&genesis).await?;
        let is_partial = !unheard.is_empty();
        ensure!(
            !inheritance.as_ref().is_some_and(|it| it.is_outdated_by(&issuers)) && revoked.is_empty(),
            "the issuer has handed over, or revoked a creator, since {name} was added: run `superbuilder admin \
             withdraw-ledger {name}`, and add it again"
        );
        let awaited = if issuers.is_empty() || inheritance.is_some_and(|it| !unheard.is_subset(&it.unheard)) {
            Some("the other ledgers to say who the issuer is")
        } else {
            (!genesis.creators.is_empty()).then_some("every ledger to say which creators it has revoked")
        };
        Ok(awaited
            .filter(|_| is_partial)
            .map(|it| format!("{it}, or for {name} to be withdrawn and added again")))
    }

    /// Only the hosts of such a network have its genesis, and its keys are no secret.
    fn is_test_network(&self) -> bool {
        self.template().recipe_file().exists()
    }

    fn genesis_at_hand(&self) -> Result<Genesis> {
        if self.is_test_network() {
            return Ok(Genesis::default());
        }
        Ok(self.file.read_genesis(&self.template().genesis_file())?)
    }

    /// A ledger with a genesis of its own may be another party's, so those are asked only if there is no other.
    /// For the issuer, one that is down is passed over: a key that is still the issuer of all the others has not been retired.
    async fn present_rights(&self, genesis: &Genesis) -> Result<Rights> {
        let (admin, mut rights) = (self.admin()?, Rights::default());
        let ledgers = self
            .file
            .network
            .serving_ledgers()
            .map(|ledger| ledger.name)
            .filter(|&it| !self.file.is_owned(it));
        let (own, stock): (Vec<_>, Vec<_>) = ledgers
            .filter(|it| !self.file.founding.contains(it))
            .partition(|&it| self.file.has_own_genesis(it));
        let asked = if stock.is_empty() { own } else { stock };
        let answers =
            join_all(asked.iter().map(|&it| self.authority_of(&admin, it, &genesis.creators))).await;
        for (ledger, answer) in asked.into_iter().zip(answers) {
            rights.unheard.extend(answer.is_none().then_some(ledger));
            if let Some(Authority { issuer, revoked }) = answer {
                rights.issuers.extend(Some(issuer).filter(|&it| it != Address::default()));
                rights.revoked.extend(revoked);
            }
        }
        Ok(rights)
    }

    /// What most replicas of `ledger` say, its leader among them. One alone may lag, or lie.
    async fn authority_of(&self, admin: &Admin, ledger: Name, creators: &[Address]) -> Option<Authority> {
        let (leader, asked, mut members) = (self.leader(ledger)?.id, Instant::now(), self.staying(ledger));
        members.retain(|id| !self.file.starting.contains(id));
        while asked.elapsed() < ELECTION_PATIENCE {
            if let Ok(said) = admin.authority(leader, creators).await {
                let answering = members.iter().filter(|id| !self.silent.contains(id));
                let answers = join_all(answering.map(|&id| admin.authority(id, creators))).await;
                if 2 * answers.iter().flatten().filter(|&it| *it == said).count() > members.len() {
                    return Some(said);
                }
            }
            tokio::time::sleep(POLL).await;
        }
        None
    }
}

fn issuer_in(path: &Path) -> Result<Option<Address>> {
    let settings = sb_eth::genesis::read(File::open(path).in_file(path)?, drop).in_file(path)?;
    Ok(settings.issuer.map(sb_eth::from_eth))
}
