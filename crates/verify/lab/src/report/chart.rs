//! Line charts, as SVG and as text.

use std::{
    fmt::{self, Display, Formatter},
    ops::Range,
};

use crate::numbers::whole;

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 300.0;
/// The plot within the picture.
const ACROSS: Range<f64> = 64.0..WIDTH - 24.0;
const DOWN: Range<f64> = 48.0..HEIGHT - 40.0;
const COLOURS: [&str; 5] = ["#0969da", "#bf3989", "#1a7f37", "#9a6700", "#8250df"];
const INK: &str = "#57606a";
const ALARM: &str = "#cf222e";
/// With more bands than this there is no room for their labels, which then show on hovering.
const MAX_LABELLED_BANDS: usize = 16;
/// A line with at most this many points has them marked.
const MAX_DOTS: usize = 24;
const TEXT_COLUMNS: usize = 64;
const TEXT_ROWS: usize = 12;

/// Lines over two axes that start at 0.
#[derive(Default)]
pub(crate) struct Chart {
    pub(crate) title: &'static str,
    pub(crate) x_label: &'static str,
    pub(crate) lines: Vec<Line>,
    pub(crate) bands: Vec<Band>,
    /// A level that the lines should stay below.
    pub(crate) limit: Option<f64>,
}

pub(crate) struct Line {
    pub(crate) name: &'static str,
    /// By rising `x`. A point with no `y` breaks the line.
    pub(crate) points: Vec<(f64, Option<f64>)>,
}

/// A marked stretch of the `x` axis.
pub(crate) struct Band {
    pub(crate) span: Range<f64>,
    pub(crate) label: String,
    pub(crate) detail: String,
}

/// From 0 to a round number.
#[derive(Clone, Copy)]
struct Axis {
    step: f64,
    end: f64,
}

impl Axis {
    fn covering(values: impl Iterator<Item = f64>, most_steps: f64) -> Self {
        let most = values.fold(1.0, f64::max);
        let power = 10f64.powf((most / most_steps).log10().floor()).max(1.0);
        let mut steps = [1.0, 2.0, 5.0].into_iter().map(|digit| digit * power);
        let step = steps.find(|step| most / step <= most_steps).unwrap_or(10.0 * power);
        Self { step, end: (most / step).ceil() * step }
    }

    fn ticks(self) -> impl Iterator<Item = f64> {
        (0..=(self.end / self.step) as u32).map(move |tick| f64::from(tick) * self.step)
    }

    /// Where `value` lies, if 0 lies at `from` and the end at `to`.
    fn place(self, value: f64, from: f64, to: f64) -> f64 {
        (from + (to - from) * (value / self.end).clamp(0.0, 1.0)).round()
    }
}

impl Chart {
    fn axes(&self) -> (Axis, Axis) {
        let points = || self.lines.iter().flat_map(|line| &line.points);
        let heights = points().filter_map(|point| point.1).chain(self.limit);
        (Axis::covering(points().map(|point| point.0), 12.0), Axis::covering(heights, 6.0))
    }

    pub(crate) fn svg(&self) -> impl Display {
        let (across, up) = self.axes();
        Svg { chart: self, across, up }
    }

    /// Each point is the first letter of its line's name, or `*` where lines meet.
    pub(crate) fn text(&self) -> String {
        let (across, up) = self.axes();
        let row_of = |y| up.place(y, TEXT_ROWS as f64, 0.0) as usize;
        let mut rows = vec![vec![' '; TEXT_COLUMNS + 1]; TEXT_ROWS + 1];
        self.limit.into_iter().for_each(|limit| rows[row_of(limit)].fill('·'));
        for line in &self.lines {
            for (x, y) in line.points.iter().filter_map(|&(x, y)| Some((x, y?))) {
                let cell = &mut rows[row_of(y)][across.place(x, 0.0, TEXT_COLUMNS as f64) as usize];
                *cell = line.name.chars().next().filter(|_| matches!(cell, ' ' | '·')).unwrap_or('*');
            }
        }
        let draw = |(row, cells): (usize, &Vec<char>)| {
            let label = up.ticks().find(|&tick| row_of(tick) == row).map(whole).unwrap_or_default();
            format!("{label:>8} │{}\n", String::from_iter(cells).trim_end())
        };
        let names: Vec<_> = self.lines.iter().map(|line| format!("{:.1}: {0}", line.name)).collect();
        let (plot, rule) =
            (rows.iter().enumerate().map(draw).collect::<String>(), "─".repeat(TEXT_COLUMNS + 1));
        let end = format!("{}: {}", self.x_label, whole(across.end));
        format!(
            "{} ({})\n{plot}{:>9}└{rule}\n{:>10}0{end:>TEXT_COLUMNS$}",
            self.title,
            names.join(", "),
            "",
            ""
        )
    }
}

struct Svg<'a> {
    chart: &'a Chart,
    across: Axis,
    up: Axis,
}

impl Svg<'_> {
    fn x(&self, value: f64) -> f64 {
        self.across.place(value, ACROSS.start, ACROSS.end)
    }

    fn y(&self, value: f64) -> f64 {
        self.up.place(value, DOWN.end, DOWN.start)
    }

    fn grid(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (left, right) = (ACROSS.start, ACROSS.end);
        for tick in self.up.ticks() {
            writeln!(f, r##"<path d="M{left} {}H{right}" stroke="#d8dee4"/>"##, self.y(tick))?;
            label(f, (left - 8.0, self.y(tick) + 4.0), "end", INK, whole(tick))?;
        }
        for tick in self.across.ticks() {
            label(f, (self.x(tick), DOWN.end + 16.0), "middle", INK, whole(tick))?;
        }
        if let Some(y) = self.chart.limit.map(|limit| self.y(limit)) {
            writeln!(f, r#"<path d="M{left} {y}H{right}" stroke="{ALARM}" stroke-dasharray="6 4"/>"#)?;
        }
        label(f, ((left + right) / 2.0, HEIGHT - 6.0), "middle", INK, self.chart.x_label)
    }

    fn bands(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (place, band) in self.chart.bands.iter().enumerate() {
            let (x, top, height) = (self.x(band.span.start), DOWN.start, DOWN.end - DOWN.start);
            let width = (self.x(band.span.end) - x).max(2.0);
            write!(
                f,
                r#"<rect x="{x}" y="{top}" width="{width}" height="{height}" fill="{ALARM}" opacity="0.09">"#
            )?;
            writeln!(f, "<title>{}</title></rect>", escape(&band.detail))?;
            if self.chart.bands.len() <= MAX_LABELLED_BANDS {
                label(f, (x + 2.0, top - 4.0 + (place % 3) as f64 * 15.0), "start", ALARM, &band.label)?;
            }
        }
        Ok(())
    }

    fn line(&self, f: &mut Formatter<'_>, line: &Line, colour: &str) -> fmt::Result {
        for stretch in line.points.split(|point| point.1.is_none()) {
            let points = || stretch.iter().filter_map(|&(x, y)| Some((self.x(x), self.y(y?))));
            let path: Vec<String> = points().map(|(x, y)| format!("{x},{y}")).collect();
            writeln!(
                f,
                r#"<polyline points="{}" fill="none" stroke="{colour}" stroke-width="2"/>"#,
                path.join(" ")
            )?;
            if line.points.len() <= MAX_DOTS || stretch.len() == 1 {
                points().try_for_each(|(x, y)| {
                    writeln!(f, r#"<circle cx="{x}" cy="{y}" r="3" fill="{colour}"/>"#)
                })?;
            }
        }
        Ok(())
    }
}

impl Display for Svg<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" role="img" "#)?;
        writeln!(f, r#"font-family="system-ui, sans-serif" font-size="12">"#)?;
        writeln!(f, r#"<rect width="100%" height="100%" fill="white"/>"#)?;
        writeln!(f, r#"<text x="0" y="18" font-size="15" font-weight="600">{}</text>"#, self.chart.title)?;
        self.grid(f)?;
        self.bands(f)?;
        let count = self.chart.lines.len();
        for (place, (line, colour)) in self.chart.lines.iter().zip(COLOURS.iter().cycle()).enumerate() {
            self.line(f, line, colour)?;
            let x = ACROSS.end - (count - 1 - place) as f64 * 110.0;
            label(f, (x, 18.0), "end", colour, format!("● {}", line.name))?;
        }
        writeln!(f, "</svg>")
    }
}

fn label(
    f: &mut Formatter<'_>,
    (x, y): (f64, f64),
    anchor: &str,
    colour: &str,
    text: impl AsRef<str>,
) -> fmt::Result {
    writeln!(
        f,
        r#"<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{}</text>"#,
        escape(text.as_ref())
    )
}

/// Text as it may stand between the tags of HTML or SVG.
pub(super) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
