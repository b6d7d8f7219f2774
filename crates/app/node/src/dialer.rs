//! Opening a connection to a host that may have a name, and several addresses.
//!
//! A name server can take seconds, or be gone, just when every connection must be made again. So only the first look-up
//! of a name is waited for. After that the last good answer is used, and is renewed in the background.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::{BoxFuture, select_ok};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::listener::within;

/// A name that is being dialed is looked up again this long after its last answer.
const RENEW_AFTER: Duration = Duration::from_secs(1);
/// Each of a name's addresses gets this start on the next.
const HEAD_START: Duration = Duration::from_millis(50);

type LookUp = dyn Fn(String) -> BoxFuture<'static, io::Result<Vec<IpAddr>>> + Send + Sync;

/// What is known of one name.
#[derive(Default)]
struct Known {
    /// The last good answer, with the address to try first at its front.
    addresses: Vec<IpAddr>,
    /// Why the last look-up has failed, if it has.
    failure: Option<String>,
    answered_at: Option<Instant>,
    is_asking: bool,
}

/// Clones share what they know.
#[derive(Clone)]
pub(crate) struct Dialer {
    names: Arc<Mutex<BTreeMap<String, watch::Sender<Known>>>>,
    look_up: Arc<LookUp>,
}

impl Default for Dialer {
    fn default() -> Self {
        Self::asking(Arc::new(|name| {
            Box::pin(async move { Ok(tokio::net::lookup_host((name, 0)).await?.map(|it| it.ip()).collect()) })
        }))
    }
}

impl Dialer {
    fn asking(look_up: Arc<LookUp>) -> Self {
        Self { names: Arc::default(), look_up }
    }

    fn known(&self, name: &str) -> watch::Sender<Known> {
        self.names.lock().expect("a panic stops the process").entry(name.into()).or_default().clone()
    }

    /// The addresses of `host`, of which there is at least one.
    pub(crate) async fn addresses(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        if let Ok(address) = host.parse() {
            return Ok(vec![address]);
        }
        let known = self.known(host);
        let is_due =
            |it: &Known| !it.is_asking && it.answered_at.is_none_or(|at| at.elapsed() >= RENEW_AFTER);
        if known.send_if_modified(|it| is_due(it) && !std::mem::replace(&mut it.is_asking, true)) {
            let (known, answer) = (known.clone(), (self.look_up)(host.into()));
            tokio::spawn(async move {
                let answer = answer.await;
                known.send_modify(|it| it.take(answer));
            });
        }
        let mut changes = known.subscribe();
        let known =
            changes.wait_for(|it| !it.addresses.is_empty() || !it.is_asking).await.expect("it has a sender");
        match &known.failure {
            Some(why) if known.addresses.is_empty() => {
                Err(io::Error::other(format!("cannot look up {host}: {why}")))
            }
            _ => Ok(known.addresses.clone()),
        }
    }

    /// Has `address` tried last, since what answers there is not `host`.
    pub(crate) fn pass_over(&self, host: &str, address: IpAddr) {
        self.known(host).send_modify(|it| it.addresses.sort_by_key(|&other| other == address));
    }
}

impl Known {
    fn take(&mut self, answer: io::Result<Vec<IpAddr>>) {
        (self.is_asking, self.answered_at) = (false, Some(Instant::now()));
        self.failure = match answer {
            Ok(mut addresses) if !addresses.is_empty() => {
                // New ones come first, and the rest keep their order.
                addresses.sort_by_key(|address| self.addresses.iter().position(|known| known == address));
                self.addresses = addresses;
                None
            }
            Ok(_) => Some("it has no address".into()),
            Err(error) => Some(error.to_string()),
        };
    }
}

/// Connects to whichever of `addresses` answers first. Each has the whole of `patience`.
pub(crate) async fn connect(addresses: &[IpAddr], port: u16, patience: Duration) -> io::Result<TcpStream> {
    let attempts = (0..).zip(addresses).map(|(place, &address)| {
        Box::pin(async move {
            if place > 0 {
                sleep(HEAD_START * place).await;
            }
            let address = SocketAddr::new(address, port);
            let connected = within(patience, TcpStream::connect(address)).await;
            connected.map_err(|error| io::Error::new(error.kind(), format!("{address}: {error}")))
        })
    });
    Ok(select_ok(attempts).await?.0)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio::sync::mpsc;

    use super::*;

    const HOST: &str = "h0.example.test";

    fn loopback(last: u8) -> IpAddr {
        Ipv4Addr::new(127, 0, 0, last).into()
    }

    /// A dialer whose name server answers only when the test does.
    fn dialer() -> (Dialer, mpsc::UnboundedSender<io::Result<Vec<IpAddr>>>) {
        let (answers, queue) = mpsc::unbounded_channel();
        let queue = Arc::new(tokio::sync::Mutex::new(queue));
        let look_up = move |_| {
            let queue = queue.clone();
            Box::pin(async move { queue.lock().await.recv().await.unwrap_or(Ok(Vec::new())) }) as BoxFuture<_>
        };
        (Dialer::asking(Arc::new(look_up)), answers)
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_good_answer_outlasts_a_silent_or_failing_name_server_and_gives_way_to_a_new_one() {
        let (dialer, answers) = dialer();
        answers.send(Ok(vec![loopback(1)])).unwrap();
        for next in [None, None, Some(Err(io::Error::other("no such name"))), Some(Ok(vec![loopback(2)]))] {
            assert_eq!(dialer.addresses(HOST).await.unwrap(), [loopback(1)]);
            next.into_iter().for_each(|answer| answers.send(answer).unwrap());
            sleep(2 * RENEW_AFTER).await;
        }
        assert_eq!(dialer.addresses(HOST).await.unwrap(), [loopback(2)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_first_look_up_is_waited_for_however_slow_and_its_failure_names_the_host() {
        let (dialer, answers) = dialer();
        let slowly = async |answer| {
            sleep(Duration::from_secs(20)).await;
            answers.send(answer).unwrap();
        };
        let (failed, ()) =
            tokio::join!(dialer.addresses(HOST), slowly(Err(io::Error::other("no such name"))));
        assert_eq!(failed.unwrap_err().to_string(), "cannot look up h0.example.test: no such name");
        sleep(RENEW_AFTER).await;
        let (found, ()) = tokio::join!(dialer.addresses(HOST), slowly(Ok(vec![loopback(1)])));
        assert_eq!(found.unwrap(), [loopback(1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_at_which_another_machine_answers_stays_last() {
        let (dialer, answers) = dialer();
        (0..2).for_each(|_| answers.send(Ok(vec![loopback(1), loopback(2)])).unwrap());
        dialer.addresses(HOST).await.unwrap();
        dialer.pass_over(HOST, loopback(1));
        for _ in 0..3 {
            assert_eq!(dialer.addresses(HOST).await.unwrap(), [loopback(2), loopback(1)]);
            sleep(RENEW_AFTER).await;
        }
    }

    #[tokio::test]
    async fn every_address_is_tried() {
        let listener = crate::listener::bind(loopback(3), 0).unwrap();
        let (port, addresses) = (listener.local_addr().unwrap().port(), [201, 202, 3].map(loopback));
        let socket = connect(&addresses, port, Duration::from_secs(30)).await.unwrap();
        assert_eq!(socket.peer_addr().unwrap().ip(), loopback(3));
    }
}
