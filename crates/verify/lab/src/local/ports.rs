//! Ports that stay ours while a node is down, however many networks start at once.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result};

const USUAL_PORTS: Range<u16> = 10_240..32_768;
const BLOCK_PORTS: u16 = 32;

/// Ports are claimed in blocks. Listening on a block's first port is the claim on the rest: it is
/// atomic, and ends with the process.
#[derive(Debug, Default)]
pub(super) struct Ports {
    claims: Vec<TcpListener>,
    spare: Range<u16>,
}

impl Ports {
    pub(super) fn take(&mut self) -> Result<u16> {
        loop {
            if let Some(port) = self.spare.find(|&port| listen(port).is_some()) {
                return Ok(port);
            }
            self.claim_block()?;
        }
    }

    /// Starts at random, so as to keep clear of a network that has only just been stopped.
    fn claim_block(&mut self) -> Result<()> {
        let blocks = usable_ports().step_by(BLOCK_PORTS.into());
        let count = blocks.len();
        let mut firsts = blocks.cycle().skip(rand::random_range(0..count)).take(count);
        let (first, claim) =
            firsts.find_map(|first| Some((first, listen(first)?))).context("no loopback ports are free")?;
        self.claims.push(claim);
        self.spare = first + 1..first + BLOCK_PORTS;
        Ok(())
    }
}

/// Below the range from which the kernel gives ports to outgoing connections, if that leaves any.
fn usable_ports() -> Range<u16> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let first_outgoing = range.split_whitespace().next().and_then(|first| first.parse::<u16>().ok());
    let end = first_outgoing.map(|first| first - first % BLOCK_PORTS).filter(|&end| end > USUAL_PORTS.start);
    USUAL_PORTS.start..end.unwrap_or(USUAL_PORTS.end).min(USUAL_PORTS.end)
}

pub(super) fn listen(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}
