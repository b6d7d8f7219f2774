//! A link that a ledger still has open although it is in the history store. Only release 0.2.0 moved such links.

use std::sync::{Arc, OnceLock};

use sb_store::Found;

use super::Context;
use crate::Link;

/// The last read that was begun for one ledger. Its pulses keep asking, so a later one finds the result.
#[derive(Default)]
pub(super) struct OldLink(Option<Arc<OnceLock<Option<Arc<Link>>>>>);

impl OldLink {
    /// The link with this `number` if it has been read. Otherwise it begins to read it, unless a read is under way.
    pub(super) fn take(&mut self, cx: &mut Context, number: u64) -> Option<Arc<Link>> {
        if let Some(read) = &self.0 {
            let link = read.get()?.clone().filter(|link| link.number == number);
            self.0 = None;
            return link;
        }
        let (links, read) = (cx.core().link_history(cx.store()), Arc::new(OnceLock::new()));
        let result = read.clone();
        let has_begun = cx.read_ahead(move || {
            result.get_or_init(|| {
                if let Ok(Found::Present(link)) = links.get(number) { Some(link) } else { None }
            });
        });
        self.0 = has_begun.then_some(read);
        None
    }
}
