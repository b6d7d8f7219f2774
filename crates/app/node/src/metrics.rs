//! What a node counts, and its Prometheus form.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};

use sb_host::Point;
use serde::{Deserialize, Serialize};

use crate::admin::{Health, NodeStatus};
use crate::transport::Traffic;

const BUCKET_BOUNDS: [u64; 19] = [
    1, 2, 5, 10, 20, 50, 100, 200, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 100_000, 200_000,
    500_000, 1_000_000,
];

#[derive(Debug, Clone)]
pub(crate) struct Metrics {
    /// By the point's discriminant.
    points: Vec<u64>,
    measures: BTreeMap<&'static str, Histogram>,
}

/// The samples of one measure, such as `seal_ms`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// The last is for all beyond the bounds.
    buckets: [u64; BUCKET_BOUNDS.len() + 1],
    sum: u64,
}

impl Histogram {
    /// Takes in another's samples.
    pub fn merge(&mut self, other: &Self) {
        self.buckets.iter_mut().zip(other.buckets).for_each(|(own, more)| *own += more);
        self.sum = self.sum.saturating_add(other.sum);
    }

    /// The samples that were added after it was as `earlier`.
    pub fn since(&self, earlier: &Self) -> Self {
        Self {
            buckets: std::array::from_fn(|place| self.buckets[place].saturating_sub(earlier.buckets[place])),
            sum: self.sum.saturating_sub(earlier.sum),
        }
    }

    /// How many samples there are.
    pub fn count(&self) -> u64 {
        self.buckets.iter().sum()
    }

    /// Their mean.
    pub fn mean(&self) -> f64 {
        self.sum as f64 / self.count().max(1) as f64
    }

    /// The least bound of a bucket that `percent` of the samples do not exceed, if there is one.
    pub fn bound_of(&self, percent: u64) -> Option<u64> {
        let within =
            |place: usize| self.buckets[..=place].iter().sum::<u64>() * 100 >= self.count() * percent;
        (0..BUCKET_BOUNDS.len()).find(|&place| within(place)).map(|place| BUCKET_BOUNDS[place])
    }
}

impl Metrics {
    pub(crate) fn new() -> Self {
        Self { points: vec![0; Point::ALL.len()], measures: BTreeMap::new() }
    }

    pub(crate) fn count(&mut self, point: Point) {
        self.points[point as usize] += 1;
    }

    pub(crate) fn observe(&mut self, measure: &'static str, value: u64) {
        let histogram = self.measures.entry(measure).or_default();
        histogram.buckets[BUCKET_BOUNDS.partition_point(|&bound| bound < value)] += 1;
        histogram.sum = histogram.sum.saturating_add(value);
    }

    pub(crate) fn points(&self) -> BTreeMap<String, u64> {
        Point::ALL.iter().map(|point| point.name().to_owned()).zip(self.points.iter().copied()).collect()
    }

    pub(crate) fn measures(&self) -> BTreeMap<String, Histogram> {
        self.measures.iter().map(|(&name, histogram)| (name.to_owned(), histogram.clone())).collect()
    }

    /// The text of `/metrics`.
    pub(crate) fn expose(&self, status: &NodeStatus, traffic: Traffic) -> String {
        let labels = format!("group=\"{}\",node=\"{}\"", status.id.group, status.id);
        let mut page = Page { text: String::new(), labels, family: String::new() };
        let health = match status.role.health {
            Health::Good => 2,
            Health::Degraded(_) => 1,
            Health::Down(_) => 0,
        };
        page.add("gauge", &format!("build_info{{version=\"{}\"}}", status.version), 1);
        page.add("gauge", "health", health);
        page.add("gauge", "ready", u8::from(status.role.ready));
        page.add("gauge", "leading", u8::from(status.role.leading));
        page.add("gauge", "term", status.role.term);
        page.add("gauge", "network_revision", status.revision);
        page.add("gauge", "vector_signatures", u8::from(status.vector_signatures));
        for (name, value) in &status.role.gauges {
            page.add(
                if name.split('{').next().is_some_and(|it| it.ends_with("_total")) {
                    "counter"
                } else {
                    "gauge"
                },
                name,
                value,
            );
        }
        page.add("counter", "sent_messages_total", traffic.sent_messages);
        page.add("counter", "sent_bytes_total", traffic.sent_bytes);
        page.add("counter", "dropped_messages_total", traffic.dropped_messages);
        page.add("counter", "refused_connections_total", traffic.refusals);
        for (point, count) in &status.points {
            page.add("counter", &format!("points_total{{point=\"{point}\"}}"), count);
        }
        self.measures.iter().for_each(|(name, histogram)| page.add_histogram(name, histogram));
        if !self.measures.contains_key("long_turn_ms") {
            page.add_histogram("long_turn_ms", &Histogram::default());
        }
        page.text
    }
}

struct Page {
    text: String,
    /// Those that every series has.
    labels: String,
    /// The last one declared.
    family: String,
}

impl Page {
    /// `series` is a name, and perhaps labels in braces.
    fn add(&mut self, kind: &str, series: &str, value: impl Display) {
        let (name, labels) = series.trim_end_matches('}').split_once('{').unwrap_or((series, ""));
        self.declare(kind, name);
        self.sample(name, labels, value);
    }

    fn add_histogram(&mut self, name: &str, histogram: &Histogram) {
        self.declare("histogram", name);
        let bounds = BUCKET_BOUNDS.iter().map(u64::to_string).chain(["+Inf".into()]);
        let mut count = 0;
        for (bound, samples) in bounds.zip(histogram.buckets) {
            count += samples;
            self.sample(&format!("{name}_bucket"), &format!("le=\"{bound}\""), count);
        }
        self.sample(&format!("{name}_sum"), "", histogram.sum);
        self.sample(&format!("{name}_count"), "", count);
    }

    fn declare(&mut self, kind: &str, family: &str) {
        if self.family != family {
            family.clone_into(&mut self.family);
            writeln!(self.text, "# TYPE superbuilder_{family} {kind}").expect("a string takes all");
        }
    }

    fn sample(&mut self, name: &str, labels: &str, value: impl Display) {
        let comma = if labels.is_empty() { "" } else { "," };
        writeln!(self.text, "superbuilder_{name}{{{}{comma}{labels}}} {value}", self.labels)
            .expect("a string takes all");
    }
}
