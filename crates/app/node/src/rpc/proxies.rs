//! Knows the clients of a trusted proxy by the header in which it names them.

use std::{
    collections::{HashMap, VecDeque},
    hash::{BuildHasher, RandomState},
    net::{IpAddr, SocketAddr},
};

use hyper::{HeaderMap, header::HeaderName};
use ipnet::IpNet;
use sb_gateway::Origin;
use serde::{Deserialize, Serialize};

use super::faults::{Cause, Fault};

/// Set in the number that stands for the connection of a proxy's client. No real connection's has it.
const FORWARDED: u64 = 1 << 63;
/// A proxy's client that has sent nothing for this long counts as having hung up. No send takes as long.
const FORGET_AFTER_MS: u64 = 40_000;

/// An address, or a range such as `10.0.0.0/8`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct AddressRange(IpNet);

impl TryFrom<String> for AddressRange {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let range = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        range.map(Self).map_err(|_| format!("{text:?} is neither an address nor a range such as 10.0.0.0/8"))
    }
}

impl From<AddressRange> for String {
    fn from(range: AddressRange) -> Self {
        range.0.to_string()
    }
}

/// The name of a header that lists addresses, each proxy adding the one that it was called from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ClientHeader(HeaderName);

impl Default for ClientHeader {
    fn default() -> Self {
        Self(HeaderName::from_static("x-forwarded-for"))
    }
}

impl TryFrom<String> for ClientHeader {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse().map(Self).map_err(|_| format!("{text:?} is not the name of a header"))
    }
}

impl From<ClientHeader> for String {
    fn from(header: ClientHeader) -> Self {
        header.0.to_string()
    }
}

/// The proxies that are believed.
pub(super) struct Proxies {
    trusted: Vec<AddressRange>,
    header: HeaderName,
    numbers: RandomState,
}

impl Proxies {
    pub(super) fn new(trusted: Vec<AddressRange>, ClientHeader(header): ClientHeader) -> Self {
        Self { trusted, header, numbers: RandomState::new() }
    }

    pub(super) fn trusts(&self, address: IpAddr) -> bool {
        self.trusted.iter().any(|range| range.0.contains(&address.to_canonical()))
    }

    /// The client that a trusted proxy's request names, if any. All its requests count as one connection's,
    /// whichever of the proxy's connections they come on.
    ///
    /// A client may write anything into the header before the first proxy adds to it. So it is read from its end,
    /// and only as far as the first address that is not a trusted proxy's.
    pub(super) fn client(&self, headers: &HeaderMap) -> Result<Option<Origin>, Fault> {
        let lines = headers.get_all(&self.header).iter().rev();
        let mut client = None;
        for entry in lines.flat_map(|line| line.as_bytes().rsplit(|&byte| byte == b',')) {
            let entry = String::from_utf8_lossy(entry.trim_ascii());
            let address = entry.parse().or_else(|_| entry.parse().map(|it: SocketAddr| it.ip()));
            let address = address.map_err(|_| Cause::BadProxyHeader.because(&entry))?;
            client = Some(Origin::new(0, address));
            if !self.trusts(address) {
                break;
            }
        }
        Ok(client.map(|it| Origin { connection: self.numbers.hash_one(it.address) | FORWARDED, ..it }))
    }
}

/// Whether it is a proxy's client, whose connection the gateway does not see open or close.
pub(super) fn is_forwarded(origin: Origin) -> bool {
    origin.connection & FORWARDED != 0
}

/// The clients of proxies that have sent something. The gateway keeps a record of each sender until it hangs up,
/// which these never do.
#[derive(Default)]
pub(super) struct Forwarded {
    /// The number that the gateway knows each by, and when it last sent.
    by_address: HashMap<IpAddr, (u64, u64)>,
    greeted: u64,
    /// When to look at each again.
    due: VecDeque<(u64, IpAddr)>,
}

impl Forwarded {
    pub(super) fn greet(&mut self, address: IpAddr, now_ms: u64) -> Origin {
        let (connection, sent_ms) = self.by_address.entry(address).or_insert_with(|| {
            self.due.push_back((now_ms + FORGET_AFTER_MS, address));
            self.greeted += 1;
            (FORWARDED | self.greeted, now_ms)
        });
        *sent_ms = now_ms;
        Origin { connection: *connection, address }
    }

    pub(super) fn take_gone(&mut self, now_ms: u64) -> Option<Origin> {
        while let Some((_, address)) = self.due.pop_front_if(|(due_ms, _)| *due_ms <= now_ms) {
            let (connection, sent_ms) = self.by_address[&address];
            if now_ms >= sent_ms + FORGET_AFTER_MS {
                self.by_address.remove(&address);
                return Some(Origin { connection, address });
            }
            self.due.push_back((now_ms + FORGET_AFTER_MS, address));
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::RpcConfig;

    #[test]
    fn the_client_is_the_last_address_that_is_not_a_trusted_proxys() {
        let config: RpcConfig = toml::from_str(r#"trusted_proxies = ["10.0.0.0/8", "192.0.2.1"]"#).unwrap();
        let table: [(&[&str], _); 9] = [
            (&[], Ok(None)),
            (&["203.0.113.7"], Ok(Some("203.0.113.7"))),
            (&["1.2.3.4, 203.0.113.7"], Ok(Some("203.0.113.7"))),
            (&["forged, 203.0.113.7,192.0.2.1", "10.1.1.1"], Ok(Some("203.0.113.7"))),
            (&["1.2.3.4", "203.0.113.7:4711"], Ok(Some("203.0.113.7"))),
            (&["::ffff:203.0.113.7, ::ffff:10.0.0.1"], Ok(Some("203.0.113.7"))),
            (&["2001:db8:1:2::3"], Ok(Some("2001:db8:1::"))),
            (&["10.0.0.5, 10.0.0.6"], Ok(Some("10.0.0.5"))),
            (&["1.2.3.4, unknown"], Err(Cause::BadProxyHeader)),
        ];
        let proxies = config.proxies();
        for (lines, expected) in table {
            let headers = lines.iter().map(|line| (proxies.header.clone(), line.parse().unwrap())).collect();
            let client = proxies.client(&headers).map(|it| it.map(|origin| origin.address));
            let expected = expected.map(|it| it.map(|text| text.parse::<IpAddr>().unwrap()));
            assert_eq!(client.map_err(|it| it.cause), expected, "{lines:?}");
        }
    }

    #[test]
    fn a_client_keeps_its_number_while_it_sends_and_never_gets_it_back_once_it_is_gone() {
        let (mut forwarded, address) = (Forwarded::default(), [203, 0, 113, 7].into());
        let first = forwarded.greet(address, 0);
        assert_eq!(forwarded.greet(address, 30_000), first);
        assert_eq!([40_000, 80_000, 80_000].map(|it| forwarded.take_gone(it)), [None, Some(first), None]);
        assert_ne!(forwarded.greet(address, 80_000), first);
    }

    #[test]
    fn nobody_is_trusted_by_default() {
        assert!(!RpcConfig::default().proxies().trusts([127, 0, 0, 1].into()));
    }
}
