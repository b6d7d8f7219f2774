//! Dropping old checkpoints, and the log before the oldest that is left.

use sb_host::Lane;

use super::Group;
use crate::{
    context::Context,
    cut::LogSpan,
    disk::Sweep,
    job::{self, Finished},
    message::LogSummary,
};

/// With more than this, one between the oldest and the newest goes. That happens only while the cut stands still.
const MAX_CHECKPOINTS: usize = 8;

impl Group {
    /// What the consistent cut needs to know of its durable log.
    pub(crate) fn summary(&self) -> LogSummary {
        let last = self.kept.log.end.map_or(0, |it| it.end.index());
        let newest = self.kept.newest().and_then(|stored| stored.checkpoint.as_ref());
        let forged = newest.map(|checkpoint| checkpoint.forged().to_vec()).unwrap_or_default();
        LogSummary { span: LogSpan { last, heard: self.kept.heard.steps() }, forged }
    }

    /// `cut` is its index in the greatest consistent cut. A restore needs a checkpoint that is no later.
    pub(crate) fn prune(&mut self, context: &mut Context, cut: u64) {
        let (now_ms, checkpoints) = (context.now_ms, &mut self.kept.checkpoints);
        checkpoints.last_mut().into_iter().for_each(|newest| newest.used_at_ms = now_ms);
        let count = checkpoints.len();
        if count > MAX_CHECKPOINTS {
            let least_used = (1..count - 1).min_by_key(|&place| checkpoints[place].used_at_ms);
            checkpoints.remove(least_used.expect("there are many"));
            self.wants_sweep = true;
        }
        // The journal must outlast the files of the checkpoints that it follows.
        if self.fetcher.is_installing() || self.is_beginning_anew() {
            return;
        }
        let checkpoints = &self.kept.checkpoints;
        let needed = checkpoints.iter().rposition(|it| it.checkpoint.is_some() && it.file.index <= cut);
        self.kept.needed_from = needed.map_or(0, |place| checkpoints[place].file.index);
        let older = checkpoints[..needed.unwrap_or(0)].iter();
        let unused = older.take_while(|it| now_ms >= it.used_at_ms + context.shared.sizes.linger_ms).count();
        self.kept.drop_checkpoints(unused);
        self.kept.heard.merge_up_to(cut);
        if std::mem::take(&mut self.wants_sweep) || unused > 0 {
            self.sweep(context);
        }
    }

    fn sweep(&self, context: &mut Context) {
        let checkpoints = self.kept.checkpoints.iter();
        let kept = checkpoints.clone().filter_map(|it| Some((it.file.store, it.checkpoint.as_ref()?)));
        let target = self.fetcher.target.iter().map(|it| (it.store, &it.checkpoint));
        let manifests =
            kept.chain(target).map(|(store, checkpoint)| (store, checkpoint.manifest.clone())).collect();
        let sweep = Sweep { group: context.group, files: checkpoints.map(|it| it.file).collect(), manifests };
        let disk = context.shared.disk.clone();
        job::spawn(context.host, Lane::Store, move || sweep.run(&*disk).map(|()| Finished::Tidied));
    }
}
