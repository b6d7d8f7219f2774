//! How a group learns a revision that it has missed. Its archives get each network file first, so its leader asks them.
//!
//! A builder group that has missed the addition of another takes that one's bundles for its own, and could fail one that
//! has landed. So it takes such a revision at once. Any other goes to the node, which checks it as it would the operator's.

use std::sync::Arc;

use sb_host::Host;
use sb_protocol::sabotage::Bug;
use sb_protocol::wire;

use super::Server;
use crate::{Configuration, Leader};

/// A leader asks for a newer file this often...
const ASK_EVERY_MS: u64 = 1000;
/// ...but a new one about this often, while it holds back its answers.
const ASK_FIRST_EVERY_MS: u64 = 25;
/// It stops holding them back after so many questions, since an archive's claim may be false.
const MAX_FIRST_QUESTIONS: u32 = 20;
/// The operator has this long to bring a revision itself. Its copy has the addresses by which this host reaches new nodes.
const OPERATORS_TURN_MS: u64 = 1000;

/// How far one lead has come with comparing its revision to the archives'.
#[derive(Default)]
pub(super) struct RevisionCheck {
    /// The newest revision that it has fetched, and need not take at once.
    harmless: u64,
    /// The uptime from which it may ask again.
    ask_at_ms: u64,
    questions: u32,
    has_passed: bool,
    /// That revision, and the uptime from which it counts as missed.
    fetched: Option<(Configuration, u64)>,
}

impl<L: Leader> Server<L> {
    /// Asks the archives for a newer file, if they claim one. Says whether this lead may answer yet.
    pub(super) fn check_revision(&mut self, host: &mut dyn Host) -> bool {
        let (network, check) = (&self.newest.network, &mut self.revision_check);
        // A ledger's answers are right by an old revision too.
        check.has_passed |= network.builder(self.group).is_none();
        // Until its archives have answered, nothing is confirmed that it could tell.
        let Some(claimed) = self.lead.is_some().then(|| self.replica.archives_revision()).flatten() else {
            return true;
        };
        if claimed <= network.revision.max(check.harmless) {
            check.has_passed = true;
        } else if check.ask_at_ms <= host.uptime_ms() {
            check.has_passed |= check.questions == MAX_FIRST_QUESTIONS;
            check.questions += u32::from(!check.has_passed);
            let first_ms = ASK_FIRST_EVERY_MS + network.delay_ms / 4;
            check.ask_at_ms = host.uptime_ms() + if check.has_passed { ASK_EVERY_MS } else { first_ms };
            self.replica.ask_for_configuration(host);
        }
        check.has_passed
    }

    /// Takes the file that an archive has just sent, if any.
    pub(super) fn hear_archives_file(&mut self, host: &dyn Host) {
        let Some(bytes) = self.replica.take_configuration() else { return };
        let Ok(told) = wire::decode::<Configuration>(&bytes) else { return };
        self.learn_later_key(&told);
        let is_genuine = told.network.revision > self.newest.network.revision
            && self.replica.machine().is_some_and(|(machine, _)| (machine.seal_check.0)(&told))
            && told.may_follow(&self.newest);
        let adds_builder = told.network.builders.len() > self.newest.network.builders.len();
        if is_genuine && adds_builder && self.newest.network.builder(self.group).is_some() {
            // What it has yet to tell rests on the old homes. It leads again once the new file is committed.
            self.drop_lead();
            self.adopt(Arc::new(told));
        } else if is_genuine && told.network.revision > self.revision_check.harmless {
            self.revision_check.harmless = told.network.revision;
            self.revision_check.fetched = Some((told, host.uptime_ms() + OPERATORS_TURN_MS));
        }
    }

    /// A sealed revision that its archives have and that the operator has not brought, for [`Self::configure`].
    pub fn take_missed_revision(&mut self, host: &dyn Host) -> Option<Configuration> {
        let (file, _) = self.revision_check.fetched.take_if(|(_, from_ms)| *from_ms <= host.uptime_ms())?;
        (file.network.revision > self.newest.network.revision && !Bug::ReleaseByOwnFile.is_planted())
            .then_some(file)
    }
}
