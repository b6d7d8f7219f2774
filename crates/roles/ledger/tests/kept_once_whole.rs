//! A block can be read only once it is whole, so its retention must not have run out by then.
#![allow(dead_code, reason = "it uses only some of the other tests' modules")]

#[path = "ledger/cast.rs"]
mod cast;
#[path = "ledger/link.rs"]
mod link;
#[path = "ledger/net.rs"]
mod net;
#[path = "ledger/node.rs"]
mod node;

use sb_group::{Request, Response, Trouble};
use sb_protocol::Decision::Committed;

use crate::{cast::*, net::Net};

/// The builder group is down for longer than the retention, and the ledger goes on. Whoever follows the
/// blocks in order has waited at this one all that time.
#[test]
fn a_block_that_was_in_doubt_for_the_whole_retention_is_kept_for_a_while_once_it_is_settled() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let link = net.link(&[&sale]);
    let height = link.at(CASH).height;
    net.wait_ms((u64::from(RETENTION_S) + 5) * 1000);
    assert_eq!(net.block(CASH, height).err(), Some(Trouble::InDoubt));

    net.decide(&link, &[Committed]);
    net.wait_ms(2000);
    assert_eq!(net.block(CASH, height).err(), None, "two seconds after it could first be read");
    let certificate = Request::SettledCertificate { height, group: BUILDER.group, disowned: false };
    assert!(matches!(net.ask(gateway(), CASH, certificate), Response::Certificate(_)));

    net.wait_ms(u64::from(RETENTION_S) * 1000);
    assert_eq!(net.block(CASH, height).err(), Some(Trouble::Pruned));
}
