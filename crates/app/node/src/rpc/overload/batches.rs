//! Bounds what JSON-RPC batches hold.
//!
//! A batch keeps its answers until it has them all. Nothing is written meanwhile, so a full socket
//! cannot slow it down, as it does single calls.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use jsonrpsee::{
    BatchResponseBuilder, MethodResponse,
    core::middleware::{Batch, BatchEntry, Notification, Request, RpcServiceT},
    types::Id,
};
use sb_client::{ApiError, api::MAX_REQUEST_BYTES};

use crate::rpc::session::Session;

/// Runs a few of one connection's batches at a time, and ends one whose answer grows longer than a request may be.
#[derive(Clone)]
pub(crate) struct BoundedBatches<S> {
    pub(crate) service: S,
    pub(crate) session: Arc<Session>,
    /// For how long a batch goes on starting its calls. A client of plain HTTP says nothing while it waits,
    /// and would be cut off as silent before it had any answer.
    pub(crate) start_within: Duration,
}

impl<S> RpcServiceT for BoundedBatches<S>
where
    S: RpcServiceT<MethodResponse = MethodResponse> + Clone + Send + Sync + 'static,
{
    type BatchResponse = MethodResponse;
    type MethodResponse = MethodResponse;
    type NotificationResponse = S::NotificationResponse;

    fn call<'a>(&self, request: Request<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let (answering, session) = (self.service.call(request), self.session.clone());
        async move { count_as_unread(&session, answering.await) }
    }

    fn batch<'a>(&self, batch: Batch<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let (Self { service, session, start_within }, came_at) = (self.clone(), Instant::now());
        async move {
            let _charge = match session.admit() {
                Ok(charge) => charge,
                Err(error) => return MethodResponse::error(Id::Null, error),
            };
            let _turn = session.line.wait(session.batches.acquire()).await.expect("it is never closed");
            let mut answers = BatchResponseBuilder::new_with_limit(MAX_REQUEST_BYTES as usize);
            let mut has_notification = false;
            for entry in batch {
                let answer = match entry {
                    // It would send its answer itself, before the batch did so again.
                    Ok(BatchEntry::Call(request)) if request.method_name().starts_with("sb_subscribe") => {
                        let error = ApiError::InvalidRequest("a batch cannot open a subscription".into());
                        MethodResponse::error(request.id, error)
                    }
                    Ok(BatchEntry::Call(request)) if came_at.elapsed() > start_within => {
                        let error =
                            ApiError::OverLimit("the batch has run for too long to start this call".into());
                        MethodResponse::error(request.id, error)
                    }
                    Ok(BatchEntry::Call(request)) => service.call(request).await,
                    // No method takes notifications.
                    Ok(BatchEntry::Notification(_)) => {
                        has_notification = true;
                        continue;
                    }
                    Err(invalid) => {
                        let (error, id) = invalid.into_parts();
                        MethodResponse::error(id, error)
                    }
                };
                if let Err(too_long) = answers.append(answer) {
                    return too_long;
                }
            }
            if answers.is_empty() && has_notification {
                return MethodResponse::notification();
            }
            count_as_unread(&session, MethodResponse::from_batch(answers.finish()))
        }
    }

    fn notification<'a>(
        &self,
        it: Notification<'a>,
    ) -> impl Future<Output = S::NotificationResponse> + Send + 'a {
        self.service.notification(it)
    }
}

fn count_as_unread(session: &Session, answer: MethodResponse) -> MethodResponse {
    // A subscription has sent its own.
    if !answer.is_subscription() {
        session.unread.change(|bytes| bytes + answer.as_json().get().len());
    }
    answer
}
