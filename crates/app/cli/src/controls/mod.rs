//! The live page's buttons. `superbuilder up` serves them itself, on loopback: no node has such a route.
//!
//! A page of any site can make a browser post to loopback, but cannot choose the request's `Origin`.
//! So only posts from the pages of this network's own gateways are carried out.

mod actions;
mod crowd;

use std::{convert::Infallible, net::Ipv4Addr, sync::Arc, time::Duration};

use actions::Actions;
use anyhow::Result;
use hyper::{
    Method, Request, Response, StatusCode, body::Incoming, header, server::conn::http1, service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use sb_lab::local::LocalNetwork;
use serde_json::json;
use tokio::{net::TcpListener, task::JoinSet};

/// Further connections wait to be accepted.
const MAX_CONNECTIONS: usize = 64;
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);

/// A port for the buttons. It is bound first, because the gateways tell their pages of it.
pub(crate) struct Controls(TcpListener);

struct Server {
    origins: Vec<String>,
    actions: Actions,
    /// What the page is told when it posts to `/indexer`.
    indexer_url: Option<String>,
}

impl Controls {
    pub(crate) async fn bind() -> Result<Self> {
        Ok(Self(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?))
    }

    pub(crate) fn port(&self) -> Result<u16> {
        Ok(self.0.local_addr()?.port())
    }

    /// Serves for as long as it is polled.
    pub(crate) async fn serve(
        self,
        local: Arc<LocalNetwork>,
        indexer_url: Option<String>,
    ) -> Result<Infallible> {
        let spellings = |url: String| [url.replace("127.0.0.1", "localhost"), url];
        let origins = local.gateway_urls().into_iter().flat_map(spellings).collect();
        let server = Arc::new(Server { origins, actions: Actions::new(local), indexer_url });
        let mut connections = JoinSet::new();
        loop {
            if connections.len() == MAX_CONNECTIONS {
                connections.join_next().await;
            }
            let (socket, server) = (TokioIo::new(self.0.accept().await?.0), server.clone());
            connections.spawn(async move {
                let mut http = http1::Builder::new();
                http.keep_alive(false).timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
                http.serve_connection(socket, service_fn(|request| server.answer(request))).await
            });
        }
    }
}

impl Server {
    async fn answer(&self, request: Request<Incoming>) -> hyper::http::Result<Response<String>> {
        let origin = request.headers().get(header::ORIGIN);
        let own = self.origins.iter().find(|&own| origin.is_some_and(|origin| origin == own));
        let Some(own) = own.filter(|_| request.method() == Method::POST) else {
            let refusal = "only the live page of this network may post here\n";
            return Response::builder().status(StatusCode::FORBIDDEN).body(refusal.into());
        };
        let answer = match request.uri().path() {
            "/indexer" => Ok(json!({ "url": self.indexer_url })),
            path => self.actions.start(path).await.map(|started| json!(started)),
        };
        let (status, body) = match answer {
            Ok(body) => (StatusCode::OK, body),
            Err(error) => (StatusCode::CONFLICT, json!({ "message": format!("{error:#}") })),
        };
        Response::builder()
            .status(status)
            .header(header::ACCESS_CONTROL_ALLOW_ORIGIN, own)
            .header(header::CONTENT_TYPE, "application/json")
            .body(body.to_string())
    }
}
