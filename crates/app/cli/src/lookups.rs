//! `superbuilder holdings`, `history`, `order`, `sales`, `seats`, `holders`, `feed` and `alarms`, which ask an indexer.

use std::process::ExitCode;

use anyhow::{Context, Result};
use chrono::{DateTime, SecondsFormat};
use sb_indexer::api::{
    self, Answer, Change, Cursor, Entry, Feed, FeedEntry, Holder, Holders, Holding, Holdings, Page, Question,
    Sales, SeatMap, Takings, Tokens,
};
use sb_protocol::{Address, Name, Reference, Step};

use crate::feed_csv;
use crate::gateways::Format;
use crate::indexer::DEFAULT_ADDRESS;
use crate::output::note;

/// The commands warn once the indexer's disk has less room than this.
const FEW_DAYS: u64 = 7;
const SEATS_PER_LINE: usize = 100;

#[derive(clap::Subcommand)]
pub(crate) enum Arguments {
    /// List an account's money, points, tickets and items, from an indexer.
    Holdings {
        /// The account's address.
        account: Address,
        #[command(flatten)]
        asking: Asking,
    },
    /// List an account's applied bundles, newest first, from an indexer.
    History {
        /// The account's address.
        account: Address,
        #[command(flatten)]
        paging: Paging,
        #[command(flatten)]
        asking: Asking,
    },
    /// Show the applied bundles with an order's reference, from an indexer. The exit status is 1 if it has none.
    Order {
        /// The reference.
        reference: Reference,
        /// Whose reference it is. Anyone can use the same text, so without this theirs count too.
        #[arg(long, value_name = "ADDRESS")]
        account: Option<Address>,
        #[command(flatten)]
        paging: Paging,
        #[command(flatten)]
        asking: Asking,
    },
    /// Show an event's takings, purchases and refunds, from an indexer.
    Sales {
        /// A ticketing ledger.
        ledger: Name,
        /// The event.
        event: Name,
        #[command(flatten)]
        paging: Paging,
        #[command(flatten)]
        asking: Asking,
    },
    /// Show which of an event's numbered seats are free (.), in a cart (c), sold (s) or redeemed (r), from an indexer.
    Seats {
        /// A ticketing ledger.
        ledger: Name,
        /// The event.
        event: Name,
        /// Begin at this seat [default: 1]
        #[arg(long)]
        first_seat: Option<u64>,
        /// The most seats [default: 200000]
        #[arg(long)]
        count: Option<u64>,
        #[command(flatten)]
        asking: Asking,
    },
    /// List the accounts that have an event's tickets, from an indexer.
    Holders {
        /// A ticketing ledger.
        ledger: Name,
        /// The event.
        event: Name,
        /// Go on from an earlier page, which printed this address.
        #[arg(long, value_name = "ADDRESS")]
        after: Option<Address>,
        /// The most entries [default: 50]
        #[arg(long)]
        limit: Option<u64>,
        #[command(flatten)]
        asking: Asking,
    },
    /// List applied bundles, oldest first, with each change of a balance, from an indexer.
    Feed {
        /// Only this account's bundles, and its own changes.
        #[arg(long, value_name = "ADDRESS", conflicts_with = "event")]
        account: Option<Address>,
        /// The ticketing ledger of the event.
        #[arg(long, requires = "event")]
        ledger: Option<Name>,
        /// Only this event's bundles.
        #[arg(long, requires = "ledger")]
        event: Option<Name>,
        /// Go on after the entry that has this cursor.
        #[arg(long, value_name = "CURSOR")]
        after: Option<Cursor>,
        /// The most entries [default: 50]
        #[arg(long)]
        limit: Option<u64>,
        /// Print all the entries so far as CSV, with a row for each change.
        #[arg(long, conflicts_with_all = ["json", "limit"])]
        csv: bool,
        #[command(flatten)]
        asking: Asking,
    },
    /// List the split bundles and replaced chains that an indexer has found. The exit status is 1 if there are any.
    Alarms {
        #[command(flatten)]
        paging: Paging,
        #[command(flatten)]
        asking: Asking,
    },
}

#[derive(clap::Args)]
pub(crate) struct Asking {
    /// The indexer.
    #[arg(long, env = "SUPERBUILDER_INDEXER", value_name = "URL")]
    #[arg(default_value_t = format!("http://{DEFAULT_ADDRESS}"))]
    indexer: String,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub(crate) struct Paging {
    /// Go on from an earlier page, which printed this number.
    #[arg(long)]
    before: Option<u64>,
    /// The most entries [default: 50]
    #[arg(long)]
    limit: Option<u64>,
}

pub(crate) async fn run(arguments: Arguments) -> Result<ExitCode> {
    match arguments {
        Arguments::Holdings { account, asking } => {
            asking.show(api::GetHoldings { account }, holdings).await?;
        }
        Arguments::History { account, paging: Paging { before, limit }, asking } => {
            asking.show(api::GetHistory { account, before, limit }, |it| page(it, entry)).await?;
        }
        Arguments::Order { reference, account, paging: Paging { before, limit }, asking } => {
            let answer =
                asking.show(api::GetOrders { reference, account, before, limit }, |it| page(it, entry));
            if answer.await?.value.entries.is_empty() {
                return Ok(ExitCode::FAILURE);
            }
        }
        Arguments::Sales { ledger, event, paging: Paging { before, limit }, asking } => {
            let answer = asking.show(api::GetSales { ledger, event, before, limit }, sales);
            answer.await.with_context(|| format!("the event {event} on {ledger}"))?;
        }
        Arguments::Seats { ledger, event, first_seat, count, asking } => {
            let answer = asking.show(api::GetSeatMap { ledger, event, first_seat, count }, seat_map);
            answer.await.with_context(|| format!("the event {event} on {ledger}"))?;
        }
        Arguments::Holders { ledger, event, after, limit, asking } => {
            let answer = asking.show(api::GetHolders { ledger, event, after, limit }, holders);
            answer.await.with_context(|| format!("the event {event} on {ledger}"))?;
        }
        Arguments::Feed { account, ledger, event, after, limit, csv, asking } => {
            let question = api::GetFeed { account, ledger, event, after, limit };
            match csv {
                true => warn(&feed_csv::print(&asking.indexer, question).await?),
                false => drop(asking.show(question, feed).await?),
            }
        }
        Arguments::Alarms { paging: Paging { before, limit }, asking } => {
            let answer = asking.show(api::GetAlarms { before, limit }, |it| page(it, ToString::to_string));
            if answer.await?.alarms > 0 {
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

impl Asking {
    async fn show<Q: Question>(
        &self,
        question: Q,
        lines: fn(&Q::Value) -> Vec<String>,
    ) -> Result<Answer<Q::Value>> {
        let answer = api::ask(&self.indexer, question).await?;
        let as_of = match answer.as_of.time_ms {
            0 => "as of the genesis, on some ledgers".into(),
            time_ms => format!("as of {}", time(time_ms)),
        };
        self.format.print(&answer, [lines(&answer.value), vec![as_of]].concat().join("\n"))?;
        warn(&answer);
        Ok(answer)
    }
}

fn warn<T>(answer: &Answer<T>) {
    for (subject, trouble) in &answer.troubles {
        note!("warning: the index waits for {subject}: {trouble}");
    }
    if let Some(days) = answer.disk.days_left.filter(|&days| days < FEW_DAYS) {
        note!("warning: at this pace, the indexer's disk is full in under {} days", days + 1);
    }
    if answer.alarms > 0 {
        note!("warning: the indexer has raised an alarm: `superbuilder alarms --json` has the evidence");
    }
}

fn holdings(Holdings { holdings, tokens, not_covered }: &Holdings) -> Vec<String> {
    let line = |Holding { ledger, kind, asset, amount, seats }: &Holding| {
        let seats = if seats.is_empty() { String::new() } else { format!("seats {seats:?}") };
        format!("{ledger:<16} {amount:>16} {kind} {asset} {seats}").trim_end().to_owned()
    };
    let of_contract = |Tokens { ledger, contract, event, amount, ids, amounts }: &Tokens| {
        let name = event.map_or(contract.to_string(), |event| event.to_string());
        let ids = if ids.is_empty() { String::new() } else { format!(" ids [{}]", ids.join(", ")) };
        let amounts =
            if amounts.is_empty() { String::new() } else { format!(" amounts [{}]", amounts.join(", ")) };
        format!("{ledger:<16} {amount:>16} tokens {name}{ids}{amounts}")
    };
    holdings
        .iter()
        .map(line)
        .chain(tokens.iter().map(of_contract))
        .chain((holdings.is_empty() && tokens.is_empty()).then(|| "none".to_owned()))
        .chain(not_covered.iter().map(|ledger| format!("{ledger:<16} is not covered")))
        .collect()
}

fn sales(Sales { seats_left, takings, free, bundles }: &Sales) -> Vec<String> {
    let line = |Takings { money, sold, paid, refunded, paid_back }: &Takings| {
        format!("on {money}: {sold} sold for {paid}, and {refunded} refunded for {paid_back}")
    };
    let free = (!free.is_empty())
        .then(|| format!("for nothing: {} sold, and {} returned", free.sold, free.returned));
    [
        vec![format!("{seats_left} seats left")],
        takings.iter().map(line).chain(free).collect(),
        page(bundles, entry),
    ]
    .concat()
}

fn seat_map(SeatMap { seats, first_seat, map }: &SeatMap) -> Vec<String> {
    let rows = (*first_seat..).step_by(SEATS_PER_LINE).zip(map.as_bytes().chunks(SEATS_PER_LINE));
    let next = Some(first_seat + map.len() as u64).filter(|next| next <= seats);
    rows.map(|(seat, row)| format!("{seat:>7} {}", String::from_utf8_lossy(row)))
        .chain(next.map(|next| format!("for the others: --first-seat {next}")))
        .collect()
}

fn holders(Holders { entries, next }: &Holders) -> Vec<String> {
    let list = |seats: &[u64]| if seats.is_empty() { String::new() } else { format!(" {seats:?}") };
    let line = |Holder { account, tickets, redeemed, seats, redeemed_seats }: &Holder| {
        format!("{account} {tickets} unused{}, {redeemed} redeemed{}", list(seats), list(redeemed_seats))
    };
    entries
        .iter()
        .map(line)
        .chain(entries.is_empty().then(|| "none".to_owned()))
        .chain(next.map(|next| format!("for the others: --after {next}")))
        .collect()
}

fn feed(Feed { entries, next, .. }: &Feed) -> Vec<String> {
    let change = |Change { ledger, account, kind, asset, change }: &Change| {
        format!("  = {ledger} {account} {change:+} {kind} {asset}").trim_end().to_owned()
    };
    let mut lines = Vec::from_iter(entries.is_empty().then(|| "none".to_owned()));
    for FeedEntry { bundle, changes, not_covered, .. } in entries {
        lines.push(entry(bundle));
        lines.extend(changes.iter().map(change));
        lines.extend(not_covered.iter().map(|ledger| format!("  = {ledger} is not covered")));
    }
    lines.extend(next.map(|next| format!("for later ones: --after {next}")));
    lines
}

fn page<T>(Page { entries, next }: &Page<T>, line: fn(&T) -> String) -> Vec<String> {
    let none = entries.is_empty().then(|| "none".to_owned());
    entries
        .iter()
        .map(line)
        .chain(none)
        .chain(next.map(|next| format!("for older ones: --before {next}")))
        .collect()
}

fn entry(Entry { id, time_ms, steps, .. }: &Entry) -> String {
    steps.iter().fold(format!("{} {id}", time(*time_ms)), |text, it| format!("{text}\n  {}", step(it)))
}

/// Much as `superbuilder send` takes it.
fn step(step: &Step) -> String {
    let Step { ledger, action, from, to, asset, amount, price, seat, .. } = step;
    let fields = [
        Some(format!("{ledger} {action} from={from}")),
        (*to != Address::default()).then(|| format!(" to={to}")),
        (!asset.is_empty()).then(|| format!(" asset={asset}")),
        (*amount > 0).then(|| format!(" amount={amount}")),
        (*price > 0).then(|| format!(" price={price}")),
        (*seat > 0).then(|| format!(" seat={seat}")),
        step.is_reference().then(|| format!(" {}", String::from_utf8_lossy(&step.data))),
    ];
    fields.into_iter().flatten().collect()
}

pub(crate) fn time(time_ms: u64) -> String {
    let time = i64::try_from(time_ms).ok().and_then(DateTime::from_timestamp_millis);
    time.map_or_else(|| format!("{time_ms} ms"), |time| time.to_rfc3339_opts(SecondsFormat::Secs, true))
}
