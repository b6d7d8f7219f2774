//! Reading rows of `account,balance`, as programs and spreadsheets save them.
//!
//! How a file is saved makes no difference. A number that a spreadsheet may have rounded, or that reads differently from
//! one country to the next, is refused.

use sb_protocol::{Address, MAX_AMOUNT, text};

/// How the two formats of Excel's workbooks begin.
const WORKBOOKS: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];
/// A quote that is never closed makes one field of the rest of the file.
const MAX_QUOTED_CHARS: usize = 50;

#[derive(Debug)]
pub(super) struct Row {
    pub(super) account: Address,
    pub(super) balance: u64,
    /// Where in the text the row before it ends.
    offset: usize,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum BadFile {
    #[error("this is a workbook or a zip file: save the sheet as CSV")]
    Workbook,
    #[error("this is not text: save it as CSV in UTF-8")]
    NotText,
    #[error("there is no row of `account,balance` in it")]
    Empty,
    #[error("line {line}: {cause}")]
    Row { line: usize, cause: String },
}

/// Whether a file can still be refused.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Age {
    New,
    /// A ledger has opened with it, perhaps under an earlier release, so it must read as it did then.
    Imported,
}

/// The rows of `file`, in the order of their accounts.
pub(super) fn parse(file: &[u8], age: Age) -> Result<Vec<Row>, BadFile> {
    if WORKBOOKS.iter().any(|start| file.starts_with(start)) {
        return Err(BadFile::Workbook);
    }
    // A byte of some other encoding spoils its own row, whose line can then be named.
    let text = text::decode(file).unwrap_or_else(|_| String::from_utf8_lossy(file));
    if text.contains('\0') {
        return Err(BadFile::NotText);
    }
    let refuse = |offset, cause| BadFile::Row { line: line_at(&text, offset), cause };
    let delimiter = text.bytes().find(|byte| b",;\t".contains(byte)).unwrap_or(b',');
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes());
    let (mut rows, mut total, mut record) = (Vec::new(), 0, csv::StringRecord::new());
    while reader.read_record(&mut record).expect("any text in memory is some CSV") {
        let offset = record.position().expect("it has been read").byte() as usize;
        // A spreadsheet also saves the empty rows and columns that were once in use.
        let mut fields = Vec::from_iter(record.iter().map(str::trim));
        while fields.pop_if(|field| field.is_empty()).is_some() {}
        if fields.is_empty() || (rows.is_empty() && is_heading(&fields)) {
            continue;
        }
        let row = parse_row(&fields, offset).map_err(|cause| refuse(offset, cause))?;
        total += row.balance;
        if total > MAX_AMOUNT {
            return Err(refuse(offset, format!("the balances so far add up to more than {MAX_AMOUNT}")));
        }
        rows.push(row);
    }
    // The reader lets the end of the file close a quote. No field of a good row has a quote inside it.
    if let Some(offset) = text.rfind('"').filter(|_| age == Age::New && text.matches('"').count() % 2 == 1) {
        return Err(refuse(offset, "a quote is never closed: the file has been cut short".into()));
    }
    rows.sort_unstable_by_key(|row| (row.account, row.offset));
    let repeats = rows.windows(2).filter(|pair| pair[0].account == pair[1].account);
    if let Some([first, again]) = repeats.min_by_key(|pair| pair[1].offset) {
        let cause =
            format!("{} has a balance on line {} already", first.account, line_at(&text, first.offset));
        return Err(refuse(again.offset, cause));
    }
    if rows.is_empty() { Err(BadFile::Empty) } else { Ok(rows) }
}

/// Only known words count, so that a mistyped first row is never skipped. `sep=;` tells Excel the delimiter.
fn is_heading(fields: &[&str]) -> bool {
    let is_among = |field: &str, words: [&str; 2]| words.iter().any(|word| field.eq_ignore_ascii_case(word));
    match *fields {
        [account, balance] => {
            is_among(account, ["account", "address"]) && is_among(balance, ["balance", "amount"])
        }
        _ => fields == ["sep="],
    }
}

fn parse_row(fields: &[&str], offset: usize) -> Result<Row, String> {
    let quoted = |field: &str| format!("{:?}", String::from_iter(field.chars().take(MAX_QUOTED_CHARS)));
    let &[account, balance] = fields else {
        let advice =
            if fields.len() > 2 { ": remove other columns, and any separators in numbers" } else { "" };
        return Err(format!("expected 2 columns, account and balance, but found {}{advice}", fields.len()));
    };
    if !fields.iter().any(|field| field.contains(|it: char| it.is_ascii_digit())) {
        return Err("a heading must come first, and be `account,balance`".into());
    }
    let account: Address =
        account.parse().map_err(|why| format!("the account {}: {why}", quoted(account)))?;
    if account == Address::default() {
        return Err("the account is all zeros, and nobody could spend its balance".into());
    }
    let balance = parse_balance(balance).map_err(|why| format!("the balance {} {why}", quoted(balance)))?;
    Ok(Row { account, balance, offset })
}

fn parse_balance(field: &str) -> Result<u64, &'static str> {
    if field.bytes().all(|byte| byte.is_ascii_digit()) {
        field.parse().ok().filter(|&balance| balance <= MAX_AMOUNT).ok_or("is above 2^53 - 1")
    } else if field.starts_with(['-', '(']) {
        Err("is negative")
    } else if field.contains(['E', 'e']) && field.replace(',', ".").parse::<f64>().is_ok() {
        Err(
            "is in scientific notation, and may have lost digits: format the column as Number, with no decimals",
        )
    } else {
        Err("must be digits only, in the ledger's smallest unit: no decimals, separators or currency signs")
    }
}

/// The line of the first row after `offset`. The reader's own count is short after a CR or an empty line.
fn line_at(text: &str, offset: usize) -> usize {
    let before = &text[..text.len() - text[offset..].trim_start_matches(['\r', '\n']).len()];
    1 + before.matches('\n').count() + before.matches('\r').count() - before.matches("\r\n").count()
}
