//! How long to wait for a request whose answer may be lost, on a line that may be slow.

use std::time::Duration;

/// Each is so much longer than the last that a slow line wastes little on the tries that were too short.
const DEADLINES_S: [u64; 3] = [45, 180, 720];

/// Makes a `request` that can be repeated, and begins it again with more time if it is not done by a deadline.
/// Only the client's own timeout ends the last try.
pub async fn patiently<T>(request: impl AsyncFn() -> T) -> T {
    for deadline_s in DEADLINES_S {
        if let Ok(answer) = tokio::time::timeout(Duration::from_secs(deadline_s), request()).await {
            return answer;
        }
    }
    request().await
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lost_answer_costs_under_a_minute_and_a_slow_one_still_comes() {
        for (first_s, later_s, expected_s) in [(2400, 1, 46), (1000, 1000, 1945)] {
            let (began, next_s) = (Instant::now(), Cell::new(first_s));
            patiently(async || sleep(Duration::from_secs(next_s.replace(later_s))).await).await;
            assert_eq!(began.elapsed().as_secs(), expected_s);
        }
    }
}
