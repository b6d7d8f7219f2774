//! What a node counts, and its Prometheus form.

use std::collections::BTreeMap;

use prometheus::TextEncoder;
use prometheus::proto::{self, LabelPair, Metric, MetricFamily, MetricType};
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
        let labels = vec![label("group", status.id.group), label("node", status.id)];
        let mut page = Page { labels, families: BTreeMap::new() };
        let health = match status.role.health {
            Health::Good => 2,
            Health::Degraded(_) => 1,
            Health::Down(_) => 0,
        };
        page.add(&format!("build_info{{version=\"{}\"}}", status.version), 1.0);
        for (name, value) in [
            ("health", health),
            ("ready", status.role.ready.into()),
            ("leading", status.role.leading.into()),
            ("term", status.role.term),
            ("network_revision", status.revision),
            ("vector_signatures", status.vector_signatures.into()),
            ("sent_messages_total", traffic.sent_messages),
            ("sent_bytes_total", traffic.sent_bytes),
            ("dropped_messages_total", traffic.dropped_messages),
            ("refused_connections_total", traffic.refusals),
        ] {
            page.add(name, value as f64);
        }
        status.role.gauges.iter().for_each(|(series, &value)| page.add(series, value));
        for (point, &count) in &status.points {
            page.add(&format!("points_total{{point=\"{point}\"}}"), count as f64);
        }
        self.measures.iter().for_each(|(name, histogram)| page.add_histogram(name, histogram));
        if !self.measures.contains_key("long_turn_ms") {
            page.add_histogram("long_turn_ms", &Histogram::default());
        }
        let families: Vec<_> = page.families.into_values().collect();
        TextEncoder::new().encode_to_string(&families).expect("each family has a name and a series")
    }
}

struct Page {
    /// Those that every series has.
    labels: Vec<LabelPair>,
    families: BTreeMap<String, MetricFamily>,
}

impl Page {
    /// `series` is `name` or `name{label="value"}`. A counter's name ends in `_total`.
    fn add(&mut self, series: &str, value: f64) {
        let (name, own) = series.trim_end_matches("\"}").split_once('{').unwrap_or((series, ""));
        let own = own.split_once("=\"").map(|(name, value)| label(name, value));
        if name.ends_with("_total") {
            let mut counter = proto::Counter::default();
            counter.set_value(value);
            self.new_series(name, MetricType::COUNTER, own).set_counter(counter);
        } else {
            let mut gauge = proto::Gauge::default();
            gauge.set_value(value);
            self.new_series(name, MetricType::GAUGE, own).set_gauge(gauge);
        }
    }

    fn add_histogram(&mut self, name: &str, samples: &Histogram) {
        let buckets = BUCKET_BOUNDS.iter().enumerate().map(|(place, &bound)| {
            let mut bucket = proto::Bucket::default();
            bucket.set_upper_bound(bound as f64);
            bucket.set_cumulative_count(samples.buckets[..=place].iter().sum());
            bucket
        });
        let mut histogram = proto::Histogram::default();
        histogram.set_bucket(buckets.collect());
        histogram.set_sample_sum(samples.sum as f64);
        histogram.set_sample_count(samples.count());
        self.new_series(name, MetricType::HISTOGRAM, None).set_histogram(histogram);
    }

    fn new_series(&mut self, name: &str, kind: MetricType, own: Option<LabelPair>) -> &mut Metric {
        let family = self.families.entry(name.to_owned()).or_default();
        family.set_name(format!("superbuilder_{name}"));
        family.set_field_type(kind);
        family.mut_metric().push_mut(Metric::from_label(self.labels.iter().cloned().chain(own).collect()))
    }
}

fn label(name: &str, value: impl ToString) -> LabelPair {
    let mut pair = LabelPair::default();
    pair.set_name(name.into());
    pair.set_value(value.to_string());
    pair
}
