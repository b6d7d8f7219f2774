//! `superbuilder feed --csv`

use std::collections::BTreeSet;
use std::io::{self, Write};

use anyhow::{Context, Result};
use sb_indexer::api::{self, Answer, Change, Feed, FeedEntry, GetFeed, MAX_LIMIT};

use crate::lookups::time;
use crate::output::{CANNOT_PRINT, note};

const COLUMNS: [&str; 10] =
    ["cursor", "time", "id", "reference", "actions", "ledger", "account", "kind", "asset", "change"];

/// Prints the feed as far as it goes, and returns the last answer.
pub(crate) async fn print(indexer: &str, mut question: GetFeed) -> Result<Answer<Feed>> {
    let (mut output, mut not_covered) = (csv::Writer::from_writer(io::stdout()), BTreeSet::new());
    let mut columns = Some(COLUMNS);
    question.limit = Some(MAX_LIMIT);
    loop {
        let answer = api::ask(indexer, question.clone()).await?;
        let Feed { entries, next, has_more } = &answer.value;
        columns.take().map(|it| output.write_record(it)).transpose().context(CANNOT_PRINT)?;
        entries.iter().try_for_each(|entry| write(&mut output, entry)).context(CANNOT_PRINT)?;
        // If the next call fails, what is printed ends with a whole bundle.
        output.flush().context(CANNOT_PRINT)?;
        not_covered.extend(entries.iter().flat_map(|entry| &entry.not_covered).copied());
        question.after = *next;
        if !has_more {
            not_covered.iter().for_each(|ledger| note!("warning: the changes on {ledger} are not listed"));
            next.inspect(|next| note!("for later ones: --after {next}"));
            return Ok(answer);
        }
    }
}

fn write(
    output: &mut csv::Writer<impl Write>,
    FeedEntry { cursor, bundle, changes, .. }: &FeedEntry,
) -> csv::Result<()> {
    let reference = bundle.steps.first().filter(|step| step.is_reference());
    let reference = reference.map(|step| String::from_utf8_lossy(&step.data)).unwrap_or_default();
    let actions =
        Vec::from_iter(bundle.steps.iter().filter(|it| !it.is_reference()).map(|it| it.action.as_str()));
    let entry = [
        cursor.to_string(),
        time(bundle.time_ms),
        bundle.id.to_string(),
        as_text(&reference),
        as_word(&actions.join(" ")),
    ];
    let mut write_row = |change: [String; 5]| output.write_record(entry.iter().chain(&change));
    if changes.is_empty() {
        return write_row(Default::default());
    }
    changes.iter().try_for_each(|Change { ledger, account, kind, asset, change }| {
        write_row([
            as_word(ledger.as_str()),
            account.to_string(),
            kind.to_string(),
            as_text(asset.as_str()),
            change.to_string(),
        ])
    })
}

/// Quotes do not keep a spreadsheet from reading `=1+1` as a formula, `007` as a number or `mar-1` as a date. An apostrophe does.
/// A spreadsheet that splits lines at semicolons would begin a new cell within the text, so one follows each of those too.
fn as_text(text: &str) -> String {
    if text.is_empty() { String::new() } else { format!("'{}", text.replace(';', ";'")) }
}

/// For the names that an operator chooses, which are nearly always plain words.
fn as_word(name: &str) -> String {
    if name.starts_with(|first: char| first.is_ascii_lowercase()) { name.to_owned() } else { as_text(name) }
}
