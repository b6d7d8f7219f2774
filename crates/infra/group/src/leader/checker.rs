//! Signature checks: once for a group, off its leader's thread, and on its followers when the
//! leader's machine falls behind.

use std::{collections::BTreeMap, sync::Arc};

use sb_host::{Host, Lane};
use sb_protocol::{
    BundleId, CheckedBundle, Checks, Hint, Name, Network, NodeId, Refusal, SignedBundle, Vectors,
};
use serde::{Deserialize, Serialize};

use super::helpers::Helpers;
use crate::{Message, RowMaker, Sheet, Window, WindowSize};

/// Bundles in one job: about 3 ms of work.
const JOB_BUNDLES: usize = 64;
/// The same for bundles whose hints are used. They cost a third, and less the more of them are checked together.
const HINTED_JOB_BUNDLES: usize = 256;
/// The leader shares out jobs once its own have waited for this long.
const SHARE_AFTER_MS: u64 = 15;
/// The most jobs that one follower has at a time.
const MAX_SHARED_JOBS: usize = 32;
/// A job that a follower has not returned in this time is taken back.
const TAKE_BACK_MS: u64 = 400;

/// Up to this many waiting bundles are no backlog to share out...
const FEW_BUNDLES: usize = 4 * JOB_BUNDLES;
/// ...but if they wait for this long, the followers that are quick get a copy, and the first answer counts.
const HEDGE_AFTER_MS: u64 = 60;
/// A backlog's jobs are copied once they have waited for twice as long as the window should take.
const HEDGE_BACKLOG_AFTER_MS: u64 = 2 * WINDOW.queue_ms;

/// Calls to save are let in only while the jobs that have begun take less than this, at the rate that is achieved.
/// The rest wait where they can still be refused for nothing.
const WINDOW: WindowSize = WindowSize { queue_ms: 150, least: 2 * FEW_BUNDLES };

/// A job's number says which queue it is of, so that a follower keeps the two apart as well.
const FIRST_URGENT_JOB: u64 = 1 << 63;

/// What checking came to.
#[derive(Clone, Default)]
pub struct Checked {
    /// For each bundle of a batch in order.
    pub verdicts: Vec<Result<Arc<CheckedBundle>, Refusal>>,
    /// Those that this machine's workers have made of the bundles that passed. See [`Sheet::covering`].
    pub sheets: Vec<Arc<Sheet>>,
}

/// The result of a job on this machine.
pub(crate) struct CheckedHere {
    pub(crate) job: u64,
    pub(crate) checked: Checked,
    /// The leader for whom a follower did it.
    pub(crate) asked_by: Option<NodeId>,
}

/// What a follower tells its leader of a bundle that has passed.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Passed {
    id: BundleId,
    hints: Vec<Hint>,
}

impl Passed {
    pub(crate) fn of(checked: &CheckedBundle) -> Self {
        Self { id: checked.id, hints: checked.hints().to_vec() }
    }
}

/// A job, for whichever replica does it.
pub(crate) struct CheckJob {
    pub(crate) number: u64,
    pub(crate) purpose: Purpose,
    pub(crate) bundles: Arc<[SignedBundle]>,
    /// The leader for whom a follower does it.
    pub(crate) asked_by: Option<NodeId>,
}

/// What a group checks bundles for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A ledger is to save singles.
    Singles,
    /// A builder group is to save bundles, and send them on with hints.
    Bundles,
    /// A ledger checks again what a builder group has checked.
    Parts,
}

impl Purpose {
    pub(crate) fn of(job: u64, group: Name, network: &Network) -> Self {
        match (is_urgent(job), network.ledger(group)) {
            (_, None) => Self::Bundles,
            (true, Some(_)) => Self::Singles,
            (false, Some(_)) => Self::Parts,
        }
    }

    fn reads_hints(self, host: &dyn Host) -> bool {
        self == Self::Parts || host.takes_client_hints()
    }

    /// For one job, since they hold its secret.
    fn checks(self, host: &mut dyn Host) -> Checks {
        let code = host.signature_code();
        let vectors = match self {
            Self::Singles | Self::Bundles => Vectors::twice(code, || host.random()),
            Self::Parts => Vectors::once(code),
        };
        Checks { vectors, reads_hints: self.reads_hints(host), gives_hints: self == Self::Bundles }
    }
}

impl CheckJob {
    /// Starts it on this machine.
    pub(crate) fn start(self, host: &mut dyn Host, network: &Arc<Network>, row_maker: Option<RowMaker>) {
        let Self { number: job, purpose, bundles, asked_by } = self;
        let (network, checks) = (network.clone(), purpose.checks(host));
        let work = move || {
            let verdicts = checks.run(bundles.to_vec(), &network);
            let verdicts = Vec::from_iter(verdicts.into_iter().map(|verdict| verdict.map(Arc::new)));
            let sheet = asked_by.is_none().then(|| Sheet::of(verdicts.iter().flatten().cloned().collect()));
            if let Some(sheet) = &sheet {
                sheet.packed();
                row_maker.inspect(|make| make(sheet));
            }
            let checked = Checked { verdicts, sheets: Vec::from_iter(sheet) };
            Box::new(CheckedHere { job, checked, asked_by }) as _
        };
        host.spawn(if is_urgent(job) { Lane::Singles } else { Lane::Compute }, Box::new(work));
    }
}

struct Batch<T> {
    tag: T,
    weight: usize,
    /// One for each of its jobs, whose numbers run on from the batch's own.
    results: Vec<Option<Checked>>,
}

struct Local {
    since_ms: u64,
    bundles: Arc<[SignedBundle]>,
}

struct Shared {
    follower: NodeId,
    since_ms: u64,
    bundles: Arc<[SignedBundle]>,
}

/// A leader's two queues of checks. One is for what no backlog may delay: a ledger's singles, and the bundles of a
/// builder group's light senders.
pub(crate) struct Checkers<T> {
    urgent: Checker<T>,
    pub(crate) bundles: Checker<T>,
}

impl<T> Checkers<T> {
    pub(crate) fn new(host: &mut dyn Host, group: Name) -> Self {
        // Numbers start at random, so that no job of an earlier lead fits.
        let first_job = host.random() >> 2;
        Self {
            urgent: Checker::new(group, first_job + FIRST_URGENT_JOB),
            bundles: Checker::new(group, first_job),
        }
    }

    pub(crate) fn are_busy(&self) -> bool {
        !(self.urgent.batches.is_empty() && self.bundles.batches.is_empty())
    }

    pub(crate) fn of(&mut self, is_urgent: bool) -> &mut Checker<T> {
        if is_urgent { &mut self.urgent } else { &mut self.bundles }
    }

    pub(crate) fn of_job(&mut self, job: u64) -> &mut Checker<T> {
        self.of(is_urgent(job))
    }
}

fn is_urgent(job: u64) -> bool {
    job >= FIRST_URGENT_JOB
}

/// Checks batches of bundles, each with a tag of type `T`.
pub(crate) struct Checker<T> {
    group: Name,
    next_job: u64,
    batches: BTreeMap<u64, Batch<T>>,
    /// The jobs on this machine.
    local: BTreeMap<u64, Local>,
    /// How many bundles those jobs have.
    local_bundles: usize,
    shared: BTreeMap<u64, Shared>,
    /// Jobs from this one on have not been hedged.
    unhedged: u64,
    helpers: Helpers,
    /// The weight of all batches.
    window: Window,
    /// The role's, as of the last batch.
    pub(crate) row_maker: Option<RowMaker>,
}

impl<T> Checker<T> {
    fn new(group: Name, next_job: u64) -> Self {
        Self {
            group,
            next_job,
            batches: BTreeMap::new(),
            local: BTreeMap::new(),
            local_bundles: 0,
            shared: BTreeMap::new(),
            unhedged: next_job,
            helpers: Helpers::default(),
            window: Window::default(),
            row_maker: None,
        }
    }

    /// Whether a batch that is submitted now will be checked soon.
    pub(crate) fn has_room(&self) -> bool {
        self.window.has_room(WINDOW)
    }

    /// For how long the oldest job on this machine has been waiting.
    pub(crate) fn delay_ms(&self, host: &dyn Host) -> u64 {
        self.local.first_key_value().map_or(0, |(_, job)| host.uptime_ms() - job.since_ms)
    }

    /// The weight that is being checked, of the batches whose tags are `wanted`.
    pub(crate) fn backlog_of(&self, wanted: impl Fn(&T) -> bool) -> usize {
        self.batches.values().filter(|batch| wanted(&batch.tag)).map(|batch| batch.weight).sum()
    }

    pub(crate) fn submit(
        &mut self,
        host: &mut dyn Host,
        network: &Arc<Network>,
        followers: impl FnOnce() -> Vec<NodeId>,
        (tag, bundles): (T, Vec<SignedBundle>),
    ) {
        let has_backlog = self.local_bundles > FEW_BUNDLES && self.delay_ms(host) >= SHARE_AFTER_MS;
        let followers =
            if has_backlog { self.helpers.quick(followers(), host.uptime_ms()) } else { Vec::new() };
        let is_hinted = Purpose::of(self.next_job, self.group, network).reads_hints(host)
            && bundles.iter().filter(|it| it.hints.is_empty()).count() <= JOB_BUNDLES / 2;
        let jobs = bundles.len().div_ceil(if is_hinted { HINTED_JOB_BUNDLES } else { JOB_BUNDLES }).max(1);
        let job_bundles = bundles.len().div_ceil(jobs);
        let weight = bundles.iter().map(|signed| signed.bundle.weight()).sum();
        self.window.add(weight);
        self.batches.insert(self.next_job, Batch { tag, weight, results: vec![None; jobs] });
        let mut bundles = bundles.into_iter();
        for job in self.next_job..self.next_job + jobs as u64 {
            let bundles: Arc<[_]> = bundles.by_ref().take(job_bundles).collect();
            match self.least_busy(&followers) {
                Some(follower) => {
                    Message::Check { job, revision: network.revision, bundles: bundles.clone() }
                        .send(host, follower);
                    self.helpers.give(follower, job, host.uptime_ms() + TAKE_BACK_MS + 2 * network.delay_ms);
                    self.shared.insert(job, Shared { follower, since_ms: host.uptime_ms(), bundles });
                }
                None => self.run_here(host, network, job, bundles),
            }
        }
        self.next_job += jobs as u64;
    }

    /// The follower with the fewest jobs, if it has fewer than this machine.
    fn least_busy(&self, followers: &[NodeId]) -> Option<NodeId> {
        let jobs_of = |follower| self.shared.values().filter(|shared| shared.follower == follower).count();
        let (jobs, follower) = followers.iter().map(|&follower| (jobs_of(follower), follower)).min()?;
        (jobs < MAX_SHARED_JOBS.min(self.local.len())).then_some(follower)
    }

    fn run_here(
        &mut self,
        host: &mut dyn Host,
        network: &Arc<Network>,
        job: u64,
        bundles: Arc<[SignedBundle]>,
    ) {
        self.local.insert(job, Local { since_ms: host.uptime_ms(), bundles: bundles.clone() });
        self.local_bundles += bundles.len();
        let purpose = Purpose::of(job, self.group, network);
        CheckJob { number: job, purpose, bundles, asked_by: None }.start(
            host,
            network,
            self.row_maker.clone(),
        );
    }

    /// Finds other hands for the jobs that are overdue, and says when to look again.
    pub(crate) fn advance(
        &mut self,
        host: &mut dyn Host,
        network: &Arc<Network>,
        followers: impl Fn() -> Vec<NodeId>,
    ) -> u64 {
        self.window.advance(host.uptime_ms());
        self.take_back(host, network).min(self.hedge(host, network, followers))
    }

    fn take_back(&mut self, host: &mut dyn Host, network: &Arc<Network>) -> u64 {
        while let Some(oldest) = self.shared.first_entry() {
            let due_ms = oldest.get().since_ms + TAKE_BACK_MS + 2 * network.delay_ms;
            if host.uptime_ms() < due_ms {
                return due_ms;
            }
            let (job, shared) = oldest.remove_entry();
            self.run_here(host, network, job, shared.bundles);
        }
        u64::MAX
    }

    /// Jobs that wait for long show a machine that something else keeps busy.
    fn hedge(&mut self, host: &mut dyn Host, network: &Network, followers: impl Fn() -> Vec<NodeId>) -> u64 {
        while let Some((&job, Local { since_ms, bundles })) = self.local.range(self.unhedged..).next() {
            let after_ms =
                if self.local_bundles <= FEW_BUNDLES { HEDGE_AFTER_MS } else { HEDGE_BACKLOG_AFTER_MS };
            if host.uptime_ms() < since_ms + after_ms {
                return since_ms + after_ms;
            }
            self.unhedged = job + 1;
            let check = Message::Check { job, revision: network.revision, bundles: bundles.clone() };
            for follower in self.helpers.quick(followers(), host.uptime_ms()) {
                self.helpers.give(follower, job, host.uptime_ms() + HEDGE_AFTER_MS + 2 * network.delay_ms);
                check.send(host, follower);
            }
        }
        u64::MAX
    }

    /// Takes a result from this machine. Returns its batch, if that is now complete.
    pub(crate) fn checked_here(&mut self, job: u64, checked: Checked) -> Option<(T, Checked)> {
        self.local.contains_key(&job).then(|| self.finish(job, checked))?
    }

    /// Takes a follower's result. Returns its batch, if that is now complete.
    pub(crate) fn checked_there(
        &mut self,
        job: u64,
        told: Vec<Result<Passed, Refusal>>,
        follower: NodeId,
        now_ms: u64,
    ) -> Option<(T, Checked)> {
        self.helpers.returned(follower, job, now_ms);
        let bundles =
            self.shared.get(&job).map(|it| &it.bundles).or(self.local.get(&job).map(|it| &it.bundles));
        let bundles = bundles.filter(|bundles| bundles.len() == told.len())?;
        let verdicts = told.into_iter().zip(bundles.iter().cloned()).map(|(passed, signed)| {
            let Passed { id, hints } = passed?;
            Ok(Arc::new(CheckedBundle::new(id, signed.bundle, signed.signatures).with_hints(hints)))
        });
        let verdicts = verdicts.collect();
        self.finish(job, Checked { verdicts, sheets: Vec::new() })
    }

    fn finish(&mut self, job: u64, checked: Checked) -> Option<(T, Checked)> {
        self.shared.remove(&job);
        self.local_bundles -= self.local.remove(&job).map_or(0, |local| local.bundles.len());
        let (&first, batch) = self.batches.range_mut(..=job).next_back().expect("a job has a batch");
        batch.results[(job - first) as usize] = Some(checked);
        if batch.results.iter().any(Option::is_none) {
            return None;
        }
        let Batch { tag, results, weight } = self.batches.remove(&first)?;
        self.window.remove(weight, weight);
        let mut all = Checked::default();
        for Checked { verdicts, sheets } in results.into_iter().flatten() {
            all.verdicts.extend(verdicts);
            all.sheets.extend(sheets);
        }
        Some((tag, all))
    }
}

#[cfg(test)]
mod tests {
    use sb_host::MemoryHost;
    use sb_protocol::SignatureCode;

    use super::*;

    /// Nobody else has checked what is about to be saved.
    #[test]
    fn only_parts_get_by_with_one_yes_and_every_other_job_draws_a_secret() {
        for purpose in [Purpose::Singles, Purpose::Bundles, Purpose::Parts] {
            let mut host = MemoryHost::new(0);
            host.signature_code = SignatureCode::new(true);
            let vectors = purpose.checks(&mut host).vectors;
            let (has_vectors, is_parts) = (host.signature_code.is_vector(), purpose == Purpose::Parts);
            assert_eq!(matches!(vectors, Vectors::Once(_)), has_vectors && is_parts);
            assert_eq!(matches!(vectors, Vectors::Twice(..)), has_vectors && !is_parts);
            assert_eq!(host.random != 0, has_vectors && !is_parts);
        }
    }

    /// How many of 100 jobs in a second are copied to a follower, which takes `follower_ms` for each.
    fn copies_to_a_follower(follower_ms: u64) -> usize {
        let (mut helpers, follower) = (Helpers::default(), NodeId { group: Name::new("cash"), number: 1 });
        let mut given = Vec::new();
        for now_ms in (0..1000).step_by(10) {
            let done = given.iter().filter(|&&job| job + follower_ms == now_ms);
            done.for_each(|&job| helpers.returned(follower, job, now_ms));
            for follower in helpers.quick(vec![follower], now_ms) {
                helpers.give(follower, now_ms, now_ms + HEDGE_AFTER_MS);
                given.push(now_ms);
            }
        }
        given.len()
    }

    #[test]
    fn a_follower_that_is_short_of_processors_too_soon_gets_no_more_copies() {
        assert_eq!([10, 200].map(copies_to_a_follower), [100, 6]);
    }
}
