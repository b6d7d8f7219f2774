//! A node's end of the admin port.

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use sb_host::Point;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, oneshot};
use tokio_rustls::server::TlsStream;

use super::reservation::Reservation;
use super::{Request, read_line, rights, write_line};
use crate::files;
use crate::host::Snare;
use crate::listener::{self, within};
use crate::rpc::PublicCertificate;
use crate::tls::{Purpose, has_issued, refusal};
use crate::{
    Credentials, GroupSecrets, Hosted, Identity, NetworkFile, NodeConfig, Remote, SetupError, Strike,
};

const REQUEST_PATIENCE: Duration = Duration::from_secs(5);
/// A page of a list ends once it is this long. The rest of a line has room for the longest item.
const PAGE_BYTES: usize = super::MAX_LINE_BYTES as usize / 8;

type Stream = BufReader<TlsStream<TcpStream>>;

pub(crate) struct AdminServer<P> {
    credentials: Credentials,
    remote: Remote<P>,
    /// Locked for the whole of a reload, so that the file and the process end on the same revision.
    config_file: Mutex<PathBuf>,
    reservation: Mutex<Reservation>,
}

impl<P: Hosted> AdminServer<P> {
    pub(crate) async fn serve(
        listener: TcpListener,
        credentials: Credentials,
        config_file: PathBuf,
        remote: Remote<P>,
    ) {
        let server = Arc::new(Self {
            credentials,
            remote,
            config_file: Mutex::new(config_file),
            reservation: Mutex::default(),
        });
        listener::serve(listener, "admin", |socket| server.clone().serve_one(socket)).await;
    }

    async fn serve_one(self: Arc<Self>, socket: TcpStream) -> io::Result<()> {
        let (mut stream, caller, request) =
            within(REQUEST_PATIENCE, self.credentials.while_trusting(self.hear(socket))).await?;
        if let Err(why) = self.check_right(caller, &request).await {
            return write_line(&mut stream, &Err::<(), _>(why)).await;
        }
        let outcome = match request {
            Request::Status => {
                let status = self.remote.with_core(|core| core.status()).await;
                return write_line(&mut stream, &Ok::<_, String>(status)).await;
            }
            Request::NetworkFile => {
                let file = self.remote.with_core(|core| core.file.clone()).await;
                return write_line(&mut stream, &Ok::<_, String>(&*file)).await;
            }
            Request::LostSingles { skip } => {
                let page = self.remote.call(move |process, _| first_page(process.lost_singles(skip)));
                return write_line(&mut stream, &Ok::<_, String>(page.await)).await;
            }
            Request::UnsettledLinks(ledger) => {
                let kept = self.remote.call(move |process, _| process.kept_links(ledger)).await;
                return super::unsettled::serve(stream, kept).await;
            }
            Request::Authority(creators) => {
                let authority = self.remote.call(move |process, _| process.authority(&creators)).await;
                return write_line(&mut stream, &authority.ok_or("it cannot tell now")).await;
            }
            Request::AppliedSince { time_ms, builders } => {
                let parts = self.remote.call(|process, _| process.applied_parts()).await;
                return super::applied::serve(stream, parts, time_ms, builders).await;
            }
            Request::Trap { point, strike } => return self.watch_trap(stream, &point, strike).await,
            Request::Export => {
                stream.get_ref().get_ref().0.set_nodelay(true)?;
                write_line(&mut stream, &Ok::<_, String>(())).await?;
                return self.credentials.while_trusting(super::export::serve(stream, &self.remote)).await;
            }
            Request::Reload => self.reload(None).await.and(self.renew_certificate().await),
            Request::Publish(file) => self.reload(Some(file)).await,
            Request::Propose(file) => self.remote.with_core(move |core| core.propose(&file)).await,
            Request::HoldKeys(secrets) => self.hold_keys(secrets).await,
            Request::Certify(identity) => self.certify(identity).await,
            Request::Operate(operation) => {
                if operation != super::Operation::RenewOverride {
                    tracing::info!(?operation, "the operator asks");
                }
                self.remote.call(move |process, host| process.operate(host, operation)).await
            }
            Request::Welcome(group) => {
                self.remote.call(move |process, host| process.welcome(host, group)).await
            }
            Request::Reserve(command) => self.reservation.lock().await.take(command),
            Request::Release(command) => {
                self.reservation.lock().await.release(command);
                Ok(())
            }
            Request::Exit => {
                tracing::info!("stopping, as the operator asks");
                write_line(&mut stream, &Ok::<_, String>(())).await?;
                // All that was acknowledged is on disk, so there is nothing to wind down.
                std::process::exit(0)
            }
            Request::Switch(switches) => self.remote.with_core(|core| core.host.switch(switches)).await,
        };
        write_line(&mut stream, &outcome).await
    }

    async fn hear(&self, socket: TcpStream) -> io::Result<(Stream, Identity, Request)> {
        let (stream, caller, purpose) = self.credentials.accept(socket).await?;
        if matches!(caller, Identity::Node(_)) || purpose != Purpose::Admin {
            return Err(refusal(format!("{caller} may not administer this node")));
        }
        let mut stream = BufReader::new(stream);
        let request = read_line(&mut stream).await?;
        Ok((stream, caller, request))
    }

    /// A party may ask anything of its own nodes.
    async fn check_right(&self, caller: Identity, request: &Request) -> Result<(), String> {
        match (caller, self.credentials.identity(), self.credentials.owned_ledger()) {
            (Identity::Operator, _, None) => Ok(()),
            (Identity::Owner(ledger), _, Some(own)) if ledger == own => Ok(()),
            (Identity::Operator, Identity::Node(id), Some(ledger)) => {
                let charter = self.remote.with_core(move |core| core.file.owners.get(&ledger).cloned()).await;
                rights::check_operators_request(
                    request,
                    id,
                    &charter.ok_or(format!("{ledger} has been withdrawn"))?,
                )
            }
            (_, own, _) => Err(format!("{caller} may not administer {own}")),
        }
    }

    /// A published file is saved before it is used, so that a restart never takes the node back.
    async fn reload(&self, published: Option<NetworkFile>) -> Result<(), String> {
        let config_file = self.config_file.lock().await;
        if let Some(file) = &published {
            let own = self.remote.with_core(|core| core.file.clone()).await;
            own.allows(&file.with_endpoints_of(&own))?;
            file.check_seal()?;
        }
        let path = config_file.clone();
        let read = tokio::task::spawn_blocking(move || {
            let config = NodeConfig::load(&path)?;
            if let Some(file) = published {
                file.supersede(&config.network)?;
            }
            let file = NetworkFile::load(&config.network)?;
            let credentials = (!file.charters.is_empty())
                .then(|| Credentials::load_by(&file, &config.authority, &config.identity))
                .transpose()?;
            Ok::<_, SetupError>((file, config.policy, credentials))
        });
        let (file, policy, credentials) =
            read.await.expect("a panic stops the process").map_err(|error| error.to_string())?;
        if let Some(other) =
            credentials.as_ref().map(Credentials::identity).filter(|&it| it != self.credentials.identity())
        {
            return Err(format!("its `identity` has become the certificate of {other}"));
        }
        self.remote
            .with_core(move |core| {
                core.reload(file, policy)?;
                credentials.iter().for_each(|new| core.host.transport.renew_credentials(new));
                Ok(())
            })
            .await
    }

    /// The certificate is saved before it is used, so that a restart never takes the node back.
    async fn certify(&self, identity: String) -> Result<(), String> {
        let config_file = self.config_file.lock().await;
        let (path, file) = (config_file.clone(), self.remote.with_core(|core| core.file.clone()).await);
        let own = self.credentials.identity();
        let save = tokio::task::spawn_blocking(move || {
            let config = NodeConfig::load(&path)?;
            let new = Credentials::parse(
                file.network.name,
                Some(&file),
                &config.authority,
                (&config.identity, &identity),
            )?;
            let issuer = file.charters.in_use().and_then(|it| it.authority.as_deref());
            if new.identity() != own || !issuer.is_some_and(|it| has_issued(it, &identity)) {
                return Err(SetupError::new(
                    &config.identity,
                    format!("the new one is not from a new authority, or not for {own}"),
                ));
            }
            files::write_secret(&config.identity, &identity).map(|()| new)
        });
        let new = save.await.expect("a panic stops the process").map_err(|error| error.to_string())?;
        self.remote.with_core(move |core| core.host.transport.renew_credentials(&new)).await;
        Ok(())
    }

    /// They are saved before they are held, since a replica that has signed with one needs it at every start.
    async fn hold_keys(&self, secrets: GroupSecrets) -> Result<(), String> {
        let config_file = self.config_file.lock().await;
        let (path, added) = (config_file.clone(), secrets.clone());
        let save = tokio::task::spawn_blocking(move || {
            let key_file = NodeConfig::load(&path)?.group_key;
            added.add_to(&key_file.ok_or_else(|| SetupError::new(&path, "this node is not a replica"))?)
        });
        save.await.expect("a panic stops the process").map_err(|error| error.to_string())?;
        self.remote.call(move |process, _| process.hold_keys(&secrets)).await;
        Ok(())
    }

    async fn renew_certificate(&self) -> Result<(), String> {
        let config_file = self.config_file.lock().await;
        let path = config_file.clone();
        let read = tokio::task::spawn_blocking(move || {
            let NodeConfig { id, rpc, .. } = NodeConfig::load(&path)?;
            rpc.tls.as_ref().filter(|_| id.is_gateway()).map(PublicCertificate::load).transpose()
        });
        let renewed = match read.await.expect("a panic stops the process") {
            Ok(new) => self.remote.call(|process, host| process.renew(host, new)).await,
            Err(error) => Err(error.to_string()),
        };
        renewed.map_err(|why| format!("its public certificate was not renewed: {why}"))
    }

    async fn watch_trap(&self, mut stream: Stream, point: &str, strike: Strike) -> io::Result<()> {
        let (watcher, mut sprung) = oneshot::channel();
        let set = match Point::ALL.iter().find(|known| known.name() == point) {
            Some(&point) => {
                self.remote.with_core(move |core| core.host.set_trap(Snare { point, strike, watcher })).await
            }
            None => Err(format!("there is no point named {point}")),
        };
        write_line(&mut stream, &set).await?;
        set.map_err(refusal)?;
        let mut is_wanted = false;
        let waiting_node = loop {
            tokio::select! {
                node = &mut sprung => break node.map_err(io::Error::other)?,
                // Reading fails if the lab has hung up.
                _ = stream.fill_buf() => is_wanted = read_line(&mut stream).await?,
            }
        };
        write_line(&mut stream, &()).await?;
        if is_wanted || read_line(&mut stream).await? {
            waiting_node.send(()).map_err(io::Error::other)?;
        }
        Ok(())
    }
}

fn first_page<T: serde::Serialize>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut bytes = 0;
    Vec::from_iter(items.take_while(|item| {
        let has_room = bytes < PAGE_BYTES;
        bytes += serde_json::to_vec(item).expect("its keys are strings").len();
        has_room
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_page_of_long_items_fits_in_a_line() {
        let (items, mut skip) = (vec!["ab".repeat(45_000); 500], 0);
        while let page @ [_, ..] = &first_page(items.iter().skip(skip))[..] {
            assert!((serde_json::to_vec(page).unwrap().len() as u64) < crate::admin::MAX_LINE_BYTES);
            skip += page.len();
        }
        assert_eq!(skip, items.len());
    }
}
