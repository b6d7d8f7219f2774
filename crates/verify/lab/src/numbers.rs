//! Figures as people read them.

/// A whole number with commas, or a dash for none.
pub(crate) fn whole(figure: impl Into<Option<f64>>) -> String {
    let Some(figure) = figure.into() else { return "-".into() };
    let digits = format!("{:.0}", figure.abs());
    let groups: Vec<_> = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).collect();
    groups.join(",")
}
