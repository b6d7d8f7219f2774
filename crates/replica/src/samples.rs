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
