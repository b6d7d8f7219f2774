//! Bugs that were found once, each kept as the story that brings it out.

mod after_overrides;
mod archives;
mod batches;
mod carts;
mod chains;
mod chance;
mod changed_keys;
mod clock_steps;
mod clocks;
mod damaged_history;
mod dead_host;
mod disputed_expiry;
mod empty_builder;
mod evm;
mod failover;
mod false_commits;
mod filters;
mod forked_ledger;
mod founding;
mod gathering;
mod held;
mod instalments;
mod late_calls;
mod late_statuses;
mod link_numbers;
mod long_reads;
mod lost_decisions;
mod lost_failures;
mod lost_groups;
mod lost_links;
mod lost_order;
mod lost_parts;
mod lying_ledgers;
mod machines;
mod messages;
mod narrow_links;
mod old_disks;
mod old_frames;
mod old_history;
mod old_machines;
mod open_nonces;
mod other_rules;
mod outages;
mod partitions;
mod passed_over;
mod paused_archives;
mod prepared_overrides;
mod pruned_links;
mod pruned_parts;
mod purchases;
mod random_backups;
mod random_clocks;
mod random_faults;
mod random_lost_parts;
mod random_overrides;
mod random_pruning;
mod random_restarts;
mod references;
mod replacements;
mod restarted_archives;
mod restarted_builder;
mod restores;
mod retries;
mod revisions;
mod rounds;
mod sale;
mod second_decisions;
mod several_groups;
mod several_overrides;
mod silent_ledgers;
mod simulations;
mod sites;
mod size;
mod slow_commits;
mod slow_ledgers;
mod snapshots;
mod stalled_bundles;
mod stalls;
mod struck_archives;
mod tails;
mod thin_lines;
mod two_histories;
mod two_voters;
mod unheard_ledgers;
mod unknown_keys;
mod unprotected;
mod witnesses;
mod wrappers;

use sb_protocol::{
    Address, Genesis, Name, NodeId, ScarceEvent, Step,
    action::kind::{PAYMENTS, TICKETING},
};
use sb_sim::Story;

use crate::{
    chance::tell_all,
    messages::{is_certificate, is_offer},
};

const CASH: Name = Name::new("payments-0");
const FEES: Name = Name::new("payments-1");
const TICKETS: Name = Name::new("ticketing-0");
const BUILDER: Name = Name::new("builder-0");
const ARCHIVES: Name = Story::ARCHIVES;
const GATEWAYS: Name = NodeId::GATEWAYS;
const CASH_AND_TICKETS: [(Name, usize); 2] = [(PAYMENTS, 0), (TICKETING, 0)];
const THREE_LEDGERS: [(Name, usize); 3] = [(PAYMENTS, 0), (PAYMENTS, 1), (TICKETING, 0)];
const SHOP: Address = Story::SHOP;
/// Has a million numbered seats, which the shop sells for 1 each.
const GIG: Name = Name::new("gig");

fn genesis(users: u64, balance: u64) -> Genesis {
    let gig = ScarceEvent {
        name: GIG,
        ledger: TICKETS,
        organizer: SHOP,
        seats: 1_000_000,
        numbered: true,
        price: 1,
    };
    Genesis { events: vec![gig], ..Story::genesis(users, balance) }
}

/// `buyer` pays on the ledger `money` for `count` seats from `first` on.
fn buy_seats(buyer: Address, money: Name, first: u32, count: u64) -> Vec<Step> {
    let seats = Step { seat: first, ..Step::buy_ticket(TICKETS, buyer, GIG, count, 1) };
    vec![Step::transfer(money, buyer, SHOP, count), seats]
}
