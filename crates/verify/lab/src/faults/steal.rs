//! Takes a share of nodes' processor time in bursts, as a busy neighbour on their host does.

use std::time::Duration;

use rand::Rng;
use rand_distr::Exp1;
use sb_protocol::NodeId;
use tokio::time::sleep;

use super::{Injector, aim::Blow};
use crate::clock::{now_us, sleep_until};

impl Injector<'_> {
    /// Freezes the `nodes` together, again and again, and leaves them running at `until_us`.
    pub(super) async fn steal(&self, nodes: &[NodeId], blow: &Blow<'_>, until_us: u64) {
        let Some(&first) = nodes.first() else { return };
        let burst = Duration::from_millis(blow.fault.ms.expect("it was checked").unsigned_abs());
        let (percent, mut rng) = (blow.fault.percent.expect("it was checked"), blow.rng_for(first));
        while now_us() < until_us {
            let began_us = now_us();
            nodes.iter().for_each(|&node| self.network.begin_burst(node));
            sleep(burst).await;
            nodes.iter().for_each(|&node| self.network.end_burst(node));
            // On a busy machine a burst ends late, and the share must hold all the same.
            let gap_us = gap_us(now_us() - began_us, percent, &mut rng);
            sleep_until(now_us().saturating_add(gap_us).min(until_us)).await;
        }
    }
}

/// The time to leave after a burst. It is drawn, so that bursts do not keep striking the same step of a slot.
fn gap_us(burst_us: u64, percent: f64, rng: &mut impl Rng) -> u64 {
    (burst_us as f64 * (100.0 - percent) / percent * rng.sample::<f64, _>(Exp1)) as u64
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn bursts_take_the_share_that_was_asked_for() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for percent in [5.0, 33.0, 90.0] {
            let free_us: u64 = (0..10_000).map(|_| gap_us(50_000, percent, &mut rng)).sum();
            let taken = 100.0 * 5e8 / (5e8 + free_us as f64);
            assert!((taken - percent).abs() < 1.0, "{taken} in place of {percent}");
        }
    }
}
