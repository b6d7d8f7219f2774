//! The parts that are held, by link, and the committed ones that have not landed.

use alloy_primitives::{B256, map::B256Set};
use sb_eth::{BlockTime, step_hash};
use sb_evm::{Config, Owed};
use sb_protocol::{BundleId, CheckedBundle, LinkAt};

use crate::format::{OpenLink, OpenPart};

/// An alarm names so many bundles at most.
const MAX_NAMED: usize = 5;

#[derive(Default)]
pub(crate) struct Links {
    /// Oldest first.
    open: Vec<OpenLink>,
    /// The hashes of their parts' steps.
    open_hashes: B256Set,
    owed: Vec<Owed>,
    owed_hashes: B256Set,
    /// The heights of the blocks with rounds that the chain has not finalized.
    pub(crate) unfinalized: Vec<u64>,
}

impl Links {
    pub(crate) fn restore(open: Vec<OpenLink>, owed: Vec<Owed>, config: &Config) -> Self {
        let parts = open.iter().flat_map(|link| &link.parts).flatten();
        let open_hashes = parts.flat_map(|part| &part.hashes).copied().collect();
        let mut links = Self { open, open_hashes, ..Self::default() };
        links.owe(owed, config);
        links
    }

    pub(crate) fn open(&self) -> &[OpenLink] {
        &self.open
    }

    pub(crate) fn owed(&self) -> &[Owed] {
        &self.owed
    }

    pub(crate) fn begin_batch(&mut self, link: LinkAt) {
        if self.open.last().is_none_or(|last| last.link != link) {
            self.open.push(OpenLink { link, parts: Vec::new() });
        }
    }

    /// Adds a part to the link of the present batch.
    pub(crate) fn hold(&mut self, part: &CheckedBundle, block: BlockTime, config: &Config) {
        let hashes = Vec::from_iter(hashes_of(part, block, config));
        self.open_hashes.extend(&hashes);
        self.open.last_mut().expect("a batch has begun").parts.push(Some(OpenPart { id: part.id, hashes }));
    }

    /// The open parts of `link`, from this number on.
    pub(crate) fn parts(&self, link: LinkAt, first: usize) -> impl Iterator<Item = BundleId> {
        let parts = self.open.iter().filter(move |it| it.link == link).flat_map(move |it| &it.parts[first..]);
        parts.flatten().map(|part| part.id)
    }

    /// Takes a part out of `link`, and returns the hashes of its steps.
    pub(crate) fn release(&mut self, link: LinkAt, number: u32) -> Vec<B256> {
        let link = self.open.iter_mut().rfind(|it| it.link == link);
        let part =
            link.and_then(|it| it.parts[number as usize].take()).expect("a part that is settled is open");
        part.hashes.iter().for_each(|hash| _ = self.open_hashes.remove(hash));
        part.hashes
    }

    /// Forgets the links that have no open part.
    pub(crate) fn drop_empty(&mut self) {
        self.open.retain(|link| link.parts.iter().any(Option::is_some));
    }

    pub(crate) fn owe(&mut self, parts: Vec<Owed>, config: &Config) {
        self.owed_hashes.extend(parts.iter().flat_map(|part| hashes_of(&part.bundle, part.block, config)));
        self.owed.extend(parts);
    }

    /// Forgets all that is owed, and returns the hashes of its steps.
    pub(crate) fn release_owed(&mut self) -> Vec<B256> {
        self.owed.clear();
        self.owed_hashes.drain().collect()
    }

    /// Whether `hash` is that of a step of a part that is open or owed.
    pub(crate) fn is_in_doubt(&self, hash: &B256) -> bool {
        self.open_hashes.contains(hash) || self.owed_hashes.contains(hash)
    }

    /// The lowest height at which a part is open or owed, or a link of rounds is not finalized.
    pub(crate) fn oldest_height(&self) -> Option<u64> {
        self.heights().min()
    }

    /// Every such height.
    pub(crate) fn heights(&self) -> impl Iterator<Item = u64> {
        let owed = self.owed.iter().map(|part| part.block.number - 1);
        self.open.iter().map(|it| it.link.height).chain(owed).chain(self.unfinalized.iter().copied())
    }

    /// The alarm about the parts that are owed, if any is.
    pub(crate) fn alarm(&self) -> Option<String> {
        let named =
            self.owed.iter().take(MAX_NAMED).map(|part| format!("{} ({})", part.bundle.id, part.trouble));
        (!self.owed.is_empty()).then(|| {
            format!(
                "committed bundles are half applied, because their parts failed here. This is a bug in superbuilder. \
                 Each is tried again in every slot. There are {}: {}",
                self.owed.len(),
                Vec::from_iter(named).join(", ")
            )
        })
    }
}

fn hashes_of(part: &CheckedBundle, block: BlockTime, config: &Config) -> impl Iterator<Item = B256> {
    let (steps, form) = (part.bundle.part(config.ledger), config.step_form(block.number));
    steps.filter_map(move |(number, step)| {
        step_hash(step, part.id, number, config.chain_id, &config.settings, form)
    })
}
