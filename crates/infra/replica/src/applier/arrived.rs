//! Writing the frames that have arrived. A replica's are believed, and an archive's must first be borne out.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use sb_host::Disk;
use sb_protocol::NodeId;
use sb_store::{FrameRange, Manifest, Verdict, fetch};

use super::request::Request;

#[derive(Debug)]
pub(super) struct Answer {
    pub(super) from: NodeId,
    pub(super) frames: Bytes,
    pub(super) is_believed: bool,
    /// To go on with, if the answer turns out to be of no use.
    pub(super) request: Request,
}

/// The answers that one job is to write.
#[derive(Debug)]
pub struct Arrived(pub(super) BTreeMap<FrameRange, Answer>);

/// What has come of them, for [`Download::written`](super::Download::written).
#[derive(Debug, Default)]
pub struct Accepted {
    /// Whether any frame was written.
    pub has_progressed: bool,
    /// What the answers left out, and the frames of hashes that the disk lacks.
    pub(super) wanted: Vec<FrameRange>,
    /// Those that another source must be asked for.
    pub(super) doubted: Vec<(FrameRange, Request)>,
    /// Those that cannot be judged yet.
    pub(super) early: Vec<FrameRange>,
}

impl Arrived {
    /// Believes the answers for these ranges, which will be checked in another way.
    #[must_use]
    pub fn believing(mut self, is_checked_later: impl Fn(FrameRange) -> bool) -> Self {
        self.0.iter_mut().for_each(|(&range, answer)| answer.is_believed |= is_checked_later(range));
        self
    }

    /// Makes durable what is believed, or is genuine by one of `manifests`. Blocks.
    pub fn write(self, disk: &dyn Disk, manifests: &[Manifest]) -> io::Result<Accepted> {
        let (mut accepted, mut taken) = (Accepted::default(), Vec::new());
        for (range, Answer { from, frames, is_believed, mut request }) in self.0 {
            let mut verdict = if is_believed { Verdict::Genuine(range) } else { Verdict::Unknown };
            for manifest in manifests {
                if verdict == Verdict::Unknown {
                    verdict = manifest.judge(disk, range, &frames)?;
                }
            }
            match verdict {
                Verdict::Genuine(part) => {
                    taken.push((range, frames.slice(..part.bytes().min(frames.len()))));
                    continue;
                }
                Verdict::Needs(hashes) => {
                    accepted.wanted.push(hashes);
                    accepted.early.push(range);
                    continue;
                }
                Verdict::Unknown => {
                    accepted.early.push(range);
                    continue;
                }
                Verdict::False => tracing::warn!(%from, %range, "an archive has given false frames"),
                Verdict::Unhashed(part) => _ = request.claims.insert(from, frames.slice(..part.bytes())),
            }
            request.pass_over(from);
            accepted.doubted.push((range, request));
        }
        let asked_bytes: usize = taken.iter().map(|(range, _)| range.bytes()).sum();
        let unserved = fetch::accept(disk, taken)?;
        accepted.has_progressed = unserved.iter().map(|range| range.bytes()).sum::<usize>() < asked_bytes;
        accepted.wanted.extend(unserved);
        Ok(accepted)
    }
}
