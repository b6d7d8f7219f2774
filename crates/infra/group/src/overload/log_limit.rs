//! Bounds the lines that another group's messages make a node write to its log, which shares a disk with its data.

const LINE_EVERY_MS: u64 = 1000;

/// Lets one line a second through.
#[derive(Default)]
pub struct LogLimit {
    next_ms: u64,
}

impl LogLimit {
    /// Whether to write a line at the uptime `now_ms`.
    pub fn allows(&mut self, now_ms: u64) -> bool {
        let is_due = now_ms >= self.next_ms;
        if is_due {
            self.next_ms = now_ms + LINE_EVERY_MS;
        }
        is_due
    }
}
