//! Which ledgers a restore does not take back with the others. Only those can be left with half of a bundle.

use std::collections::BTreeSet;
use std::fmt;

use sb_archive::restore::Cut;
use sb_node::NetworkFile;
use sb_protocol::Name;

/// What a restore means for bundles, in words.
#[derive(Debug, Default)]
pub struct Splits {
    /// Those of other parties that go back if their owners consent.
    asked: BTreeSet<Name>,
    /// Those of other parties that joined after the cut, and so have no past to go back to.
    pub joined_later: BTreeSet<Name>,
    /// Those that were closed at the cut and have left since, and cannot come back.
    gone: BTreeSet<Name>,
    /// Whether the operator's newest folder was not at hand, so that an owner may have joined unseen.
    is_blind: bool,
}

impl Splits {
    /// For the `cut` of the network `file`, which has had the `later` files. It `is_blind` unless one is the newest.
    pub(crate) fn of(
        (file, cut): (&NetworkFile, &Cut),
        later: &[NetworkFile],
        gone: BTreeSet<Name>,
        is_blind: bool,
    ) -> Self {
        let serves = |file: &NetworkFile, ledger| file.is_owned(ledger) && !file.founding.contains(&ledger);
        let asked = BTreeSet::from_iter(cut.groups.keys().copied().filter(|&it| serves(file, it)));
        let mut joined_later =
            BTreeSet::from_iter(cut.lost_groups.iter().copied().filter(|&it| serves(file, it)));
        for newer in later {
            let is_known = |it| serves(file, it) && file.network.group_id(it) == newer.network.group_id(it);
            joined_later.extend(newer.owners.keys().filter(|&&it| serves(newer, it) && !is_known(it)));
        }
        Self { asked, joined_later, gone, is_blind }
    }

    /// Whether it splits bundles, or may, whatever any owner decides.
    pub fn needs_consent(&self) -> bool {
        !self.joined_later.is_empty() || !self.gone.is_empty()
    }
}

impl fmt::Display for Splits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.asked.is_empty() && !self.needs_consent() && !self.is_blind {
            return write!(formatter, "No bundle is split.");
        }
        write!(formatter, "A bundle stays whole only if all its ledgers go back to the cut.")?;
        for ledger in &self.asked {
            write!(
                formatter,
                "\n{ledger} goes back only if its owner consents. Otherwise it keeps its parts of the bundles after the \
                 cut, which `superbuilder owner restore` lists for its owner."
            )?;
        }
        for ledger in &self.joined_later {
            write!(
                formatter,
                "\n{ledger} belongs to another party, joined after the cut, and cannot go back. ALL ITS BUNDLES ARE SPLIT: \
                 it keeps its parts, and the other ledgers lose theirs. Only its owner can list them."
            )?;
        }
        for ledger in &self.gone {
            write!(
                formatter,
                "\n{ledger} was closed at the cut, has left since, and cannot go back. Its bundles that were pending at \
                 the cut MAY BE SPLIT."
            )?;
        }
        if self.is_blind {
            write!(
                formatter,
                "\nIf a ledger of another party has joined since this backup, it keeps its parts of its bundles. To have \
                 that checked, give the newest operator's folder as --operator, if you still have it."
            )?;
        }
        Ok(())
    }
}
