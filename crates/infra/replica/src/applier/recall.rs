//! Reading the log's old fingerprints back from the store, to judge the marks that memory no longer can.

use std::collections::{BTreeMap, BTreeSet};

use sb_host::{Host, Lane};
use sb_store::{FrameRange, StoreError};

use super::{Applier, State, StoreNews, fatal, spawn};
use crate::{Fingerprint, Machine, consensus::Consensus, fingerprint::FINGERPRINTS};

/// Far more than honest witnesses hold marks. Beyond it they are read again.
const MAX_RECALLED: usize = 4096;
/// The most reads that are under way.
const MAX_READING: usize = 16;

#[derive(Default)]
pub(super) struct Recalled {
    /// By index. It is the default if the store has none.
    fingerprints: BTreeMap<u64, Fingerprint>,
    reading: Vec<u64>,
    /// Those whose last read met damage that no node within reach could mend.
    out_of_reach: BTreeSet<u64>,
}

impl<M: Machine> Applier<M> {
    /// The log's fingerprint at `index`, if it has been looked up.
    pub(crate) fn recalled(&self, index: u64) -> Option<Fingerprint> {
        let State::Running(running) = &self.state else { return None };
        running.recalled.fingerprints.get(&index).copied()
    }

    /// Whether looking it up has failed, and will until some other node is back.
    pub(crate) fn cannot_recall(&self, index: u64) -> bool {
        matches!(&self.state, State::Running(running) if running.recalled.out_of_reach.contains(&index))
    }

    /// Begins to look it up. The store's lane gives the answer before any other machine can be loaded.
    pub(crate) fn recall(&mut self, host: &mut dyn Host, index: u64) {
        let State::Running(running) = &mut self.state else { return };
        let reading = &mut running.recalled.reading;
        if reading.len() < MAX_READING && !reading.contains(&index) {
            reading.push(index);
            let read = FINGERPRINTS.reader(&running.store, index);
            spawn(host, Lane::Store, move || match read() {
                Ok(value) => Ok(StoreNews::Recalled(index, Ok(Fingerprint::stored(value)))),
                Err(StoreError::Damaged { range }) => Ok(StoreNews::Recalled(index, Err(range))),
                Err(error) => Err(fatal(error)),
            });
        }
    }

    /// Takes the job's result, or the range that it could not read.
    pub(super) fn hear_recalled(
        &mut self,
        host: &mut dyn Host,
        consensus: &Consensus,
        index: u64,
        result: Result<Fingerprint, FrameRange>,
    ) {
        let State::Running(running) = &mut self.state else { return };
        let Recalled { fingerprints, reading, out_of_reach } = &mut running.recalled;
        reading.retain(|&it| it != index);
        if fingerprints.len() + out_of_reach.len() >= MAX_RECALLED {
            fingerprints.clear();
            out_of_reach.clear();
        }
        match result {
            Ok(fingerprint) => {
                out_of_reach.remove(&index);
                fingerprints.insert(index, fingerprint);
            }
            Err(range) => {
                let sources = consensus.sources(host.uptime_ms());
                if self.download.is_lacked_by(range, sources.into_iter()) && out_of_reach.insert(index) {
                    tracing::error!(node = %self.config.id, index, "a witness's mark cannot be judged, since history is lost");
                }
                self.repair(host, range);
            }
        }
    }
}
