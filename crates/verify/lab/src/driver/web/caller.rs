//! How one client's calls reach a gateway: on a connection of its own, or on those that a proxy keeps.

use std::{
    net::Ipv4Addr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Context;
use bytes::Bytes;
use hyper::StatusCode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sb_client::{ApiError, CallError};
use sb_protocol::BundleId;
use serde::de::DeserializeOwned;
use tokio::{sync::Semaphore, time::timeout};
use tokio_rustls::TlsConnector;

use super::{
    https::{Channel, HTTP_1, HTTP_2, Server},
    pool::Pool,
};
use crate::{
    Entrances,
    driver::{CALL_PATIENCE_US, CONNECT_PATIENCE, Effort, Shared, json_rpc::Message},
    scenario::Via,
};

const PROXIES: [Ipv4Addr; 4] = [
    Ipv4Addr::new(127, 8, 0, 1),
    Ipv4Addr::new(127, 8, 0, 2),
    Ipv4Addr::new(127, 8, 0, 3),
    Ipv4Addr::new(127, 8, 0, 4),
];
/// Open files that are left for the rest of the run.
const SPARE_FILES: u64 = 512;
/// How often a call that has no answer yet looks whether its gateway has failed.
const LOOK_EVERY_US: u64 = 1_000_000;

/// What all phones and proxies share.
pub(in crate::driver) struct Web {
    servers: Vec<Server>,
    phone_tls: TlsConnector,
    proxy_tls: TlsConnector,
    /// One permit for each socket that this process may still open.
    files: Arc<Semaphore>,
    /// Deals clients round the gateways.
    turn: AtomicUsize,
    connections: AtomicU64,
    turned_away: AtomicU64,
    short_of_files: AtomicU64,
}

/// How one lane's clients connect.
#[derive(Clone)]
pub(super) enum Way {
    Phone,
    /// With a pool for each gateway. As in a proxy's worker, no other thread uses those.
    Proxy(Arc<[Pool]>),
}

impl Way {
    pub(super) fn new(shared: &Shared, via: Via) -> Self {
        let pool = |_| Pool::new();
        if via == Via::Phone {
            Self::Phone
        } else {
            Self::Proxy((0..shared.gateways.count()).map(pool).collect())
        }
    }
}

/// Why a call has no result.
#[derive(Debug)]
pub(super) enum Miss {
    Api(ApiError),
    /// The gateway took the connection, and closed it or said that it had no room.
    TurnedAway,
    /// There was no connection to make it on.
    Unsent,
    /// It may have taken effect.
    NoAnswer,
}

impl Web {
    /// There is one only if the driver has been given the gateways' certificate.
    pub(in crate::driver) fn new(entrances: &Entrances) -> anyhow::Result<Option<Self>> {
        let Some(tls) = entrances.tls.as_deref() else { return Ok(None) };
        let speaking = |protocols: &[&[u8]]| {
            let mut tls = tls.clone();
            tls.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
            TlsConnector::from(Arc::new(tls))
        };
        let server = |url: &String| Server::at(url).with_context(|| format!("cannot find {url}"));
        Ok(Some(Self {
            servers: entrances.urls.iter().map(server).collect::<Result<_, _>>()?,
            phone_tls: speaking(&[HTTP_1]),
            proxy_tls: speaking(&[HTTP_2, HTTP_1]),
            files: Arc::new(Semaphore::new(open_files_allowed().saturating_sub(SPARE_FILES) as usize)),
            turn: 0.into(),
            connections: 0.into(),
            turned_away: 0.into(),
            short_of_files: 0.into(),
        }))
    }

    pub(in crate::driver) fn effort(&self) -> Effort {
        Effort {
            connections: self.connections.load(Relaxed),
            turned_away: self.turned_away.load(Relaxed),
            short_of_files: self.short_of_files.load(Relaxed),
            ..Effort::default()
        }
    }

    async fn open(&self, from: Ipv4Addr, to: &Server, tls: &TlsConnector) -> Result<Channel, Miss> {
        let Ok(file) = self.files.clone().try_acquire_owned() else {
            self.short_of_files.fetch_add(1, Relaxed);
            return Err(Miss::Unsent);
        };
        self.connections.fetch_add(1, Relaxed);
        let opening = async {
            let stream = to.connect(from).await.ok_or(Miss::Unsent)?;
            Channel::over(stream, to, tls, file).await.ok_or_else(|| self.turn_away())
        };
        // Boxed, so that a client which only waits does not keep the room that a handshake needs.
        Box::pin(timeout(CONNECT_PATIENCE, opening)).await.unwrap_or(Err(Miss::Unsent))
    }

    /// A channel of a proxy's, which opens another connection if all are in use.
    async fn borrow(&self, pool: &Pool, to: &Server) -> Result<Channel, Miss> {
        let open = async {
            let from = PROXIES[self.connections.load(Relaxed) as usize % PROXIES.len()];
            // A load balancer does not pass a failed connection on to its client. It tries another gateway.
            self.open(from, to, &self.proxy_tls).await.map_err(|_| Miss::Unsent)
        };
        pool.take(open).await
    }

    fn turn_away(&self) -> Miss {
        self.turned_away.fetch_add(1, Relaxed);
        Miss::TurnedAway
    }
}

/// Raises this process's soft limit to its hard one, as a node does.
fn open_files_allowed() -> u64 {
    let limit = getrlimit(Resource::Nofile);
    let raised = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    if raised.is_ok() { limit.maximum } else { limit.current }.unwrap_or(u32::MAX.into())
}

/// One user's device.
pub(super) struct Caller<'a> {
    shared: &'a Shared,
    web: &'a Web,
    way: &'a Way,
    address: Ipv4Addr,
    /// The gateway that it calls.
    pub(super) gateway: usize,
    /// A phone's connection to that.
    own: Option<Channel>,
}

impl<'a> Caller<'a> {
    /// That of the user who sends `id`, at the next gateway that is fit.
    pub(super) fn new(shared: &'a Shared, way: &'a Way, id: &BundleId) -> Self {
        let web = shared.web.as_ref().expect("a scenario with phones, proxies or reads runs with TLS");
        let [.., high, low] = id.0;
        let gateway = shared.gateways.fit_from(web.turn.fetch_add(1, Relaxed));
        Self { shared, web, way, address: Ipv4Addr::new(127, 9, high, low), gateway, own: None }
    }

    /// Turns to the first gateway after `gateway` that is fit.
    pub(super) fn move_past(&mut self, gateway: usize) {
        (self.gateway, self.own) = (self.shared.gateways.fit_from(gateway + 1), None);
    }

    /// Makes one call. It is given up once its gateway has failed and another has not.
    pub(super) async fn call<T: DeserializeOwned>(&mut self, request: String) -> Result<T, Miss> {
        let (shared, gateway) = (self.shared, self.gateway);
        let mut exchange = pin!(self.exchange(request.into()));
        for _ in 0..CALL_PATIENCE_US / LOOK_EVERY_US {
            if let Ok(answer) = timeout(Duration::from_micros(LOOK_EVERY_US), &mut exchange).await {
                return answer;
            }
            if shared.give_up.load(Relaxed) || shared.gateways.fit_from(gateway) != gateway {
                break;
            }
        }
        Err(Miss::NoAnswer)
    }

    async fn exchange<T: DeserializeOwned>(&mut self, request: Bytes) -> Result<T, Miss> {
        let (web, to) = (self.web, &self.web.servers[self.gateway]);
        let pool = if let Way::Proxy(pools) = self.way { Some(&pools[self.gateway]) } else { None };
        let mut channel = match (self.own.take().filter(|channel| !channel.is_closed()), pool) {
            (Some(channel), _) => channel,
            (None, None) => web.open(self.address, to, &web.phone_tls).await?,
            (None, Some(pool)) => web.borrow(pool, to).await?,
        };
        let (forwarded_for, loan) = pool.map(|pool| (self.address, pool.lend(&channel))).unzip();
        let response = channel.post(to, forwarded_for, request).await.map_err(|_| Miss::NoAnswer)?;
        match loan {
            Some(loan) => loan.end(channel),
            None => self.own = Some(channel),
        }
        match serde_json::from_slice(response.body()).map(Message::<T>::answer) {
            Ok(Ok(result)) => Ok(result),
            Ok(Err(CallError::Api(error))) => Err(Miss::Api(error)),
            _ => match response.status() {
                StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => Err(web.turn_away()),
                _ => Err(Miss::NoAnswer),
            },
        }
    }
}
