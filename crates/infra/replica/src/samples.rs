//! The last few measurements of something.

/// The last `N` samples, zero until there are any.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Samples<const N: usize>(Option<[u64; N]>);

impl<const N: usize> Samples<N> {
    pub(crate) fn push(&mut self, sample: u64) {
        let samples = self.0.get_or_insert([sample; N]);
        samples.rotate_right(1);
        samples[0] = sample;
    }

    /// The least of them. A busy moment cannot raise it, and a lasting slowness soon does.
    pub(crate) fn least(&self) -> u64 {
        self.0.into_iter().flatten().min().unwrap_or(0)
    }
}

/// The greatest sample of the last ten to twenty seconds.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Peak {
    period: u64,
    of_period: u64,
    of_period_before: u64,
}

impl Peak {
    const PERIOD_MS: u64 = 10_000;

    pub(crate) fn push(&mut self, sample: u64, now_ms: u64) {
        *self = self.aged(now_ms);
        self.of_period = self.of_period.max(sample);
    }

    pub(crate) fn get(&self, now_ms: u64) -> u64 {
        let Self { of_period, of_period_before, .. } = self.aged(now_ms);
        of_period.max(of_period_before)
    }

    fn aged(self, now_ms: u64) -> Self {
        let period = now_ms / Self::PERIOD_MS;
        match period.saturating_sub(self.period) {
            0 => self,
            1 => Self { period, of_period: 0, of_period_before: self.of_period },
            _ => Self { period, ..Self::default() },
        }
    }
}
