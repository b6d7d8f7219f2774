//! What a backup holds, and what a restore would give up, in words.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use chrono::{DateTime, SecondsFormat};
use sb_archive::restore::{Cut, Kept};
use sb_protocol::Name;

/// A [`Cut`] without its logs.
#[derive(Debug, Clone, PartialEq, Eq, Default)]
pub struct Summary {
    /// Every group keeps all that it had logged before this time.
    pub time_ms: u64,
    groups: BTreeMap<Name, Row>,
    lost_groups: BTreeSet<Name>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct Row {
    index: u64,
    time_ms: u64,
    entries_beyond: u64,
    beyond_ms: u64,
    is_dormant: bool,
}

impl Summary {
    /// How far the longest log goes beyond the cut, or the time at which the backup was begun, if that is further.
    pub fn lag_ms(&self, begun_ms: u64) -> u64 {
        // A group that has just been founded has logged no time yet.
        let ages_ms = self
            .groups
            .values()
            .filter(|row| row.time_ms > 0 && !row.is_dormant)
            .map(|row| begun_ms.saturating_sub(row.time_ms));
        self.groups
            .values()
            .filter(|row| !row.is_dormant)
            .map(|row| row.beyond_ms)
            .chain(ages_ms)
            .max()
            .unwrap_or(0)
    }

    pub(crate) fn of(cut: &Cut) -> Self {
        let row = |&Kept { ref log, index, time_ms, end_time_ms }| Row {
            index,
            time_ms,
            entries_beyond: log.end().index() - index,
            beyond_ms: end_time_ms.saturating_sub(time_ms),
            is_dormant: log.is_dormant,
        };
        Self {
            time_ms: cut.time_ms(),
            lost_groups: cut.lost_groups.clone(),
            groups: cut.groups.iter().map(|(&group, kept)| (group, row(kept))).collect(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.groups.iter().find(|(_, row)| self.time_ms == 0 && row.time_ms == 0) {
            Some((group, _)) => writeln!(
                formatter,
                "cut: the founding of {group}, which keeps nothing. The others keep this:"
            )?,
            None => writeln!(formatter, "cut: {}", time(self.time_ms))?,
        }
        write!(formatter, "{:<24} {:>12}  {:<24}  gives up", "group", "last entry", "its time")?;
        for (group, Row { index, time_ms, entries_beyond, beyond_ms, is_dormant }) in &self.groups {
            write!(formatter, "\n{:<24} {index:>12}  {:<24}  ", group.as_str(), time(*time_ms))?;
            match entries_beyond {
                _ if *is_dormant => {
                    write!(formatter, "nothing more: it has not served since an earlier restore")?
                }
                0 => write!(formatter, "all that came later")?,
                _ => write!(
                    formatter,
                    "{entries_beyond} known entries ({beyond_ms} ms), and all that came later"
                )?,
            }
        }
        self.lost_groups.iter().try_for_each(|group| {
            write!(formatter, "\n{group} was added after the cut, and is given up whole.")
        })
    }
}

fn time(since_1970_ms: u64) -> String {
    if since_1970_ms == 0 {
        return "its founding".into();
    }
    let time = since_1970_ms.try_into().ok().and_then(DateTime::from_timestamp_millis);
    time.map_or(since_1970_ms.to_string(), |time| time.to_rfc3339_opts(SecondsFormat::Millis, true))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_before_the_first_time_was_logged_is_not_in_1970() {
        assert!(Summary::default().to_string().starts_with("cut: its founding"));
    }

    #[test]
    fn a_cut_lags_even_if_the_archived_logs_stand_still_with_it() {
        let row = Row { index: 7, time_ms: 1_000, entries_beyond: 0, beyond_ms: 0, is_dormant: false };
        let summary = Summary {
            time_ms: 1_000,
            groups: [("payments-0".parse().unwrap(), row)].into(),
            ..Summary::default()
        };
        assert_eq!([500, 71_000].map(|begun_ms| summary.lag_ms(begun_ms)), [0, 70_000]);
    }
}
