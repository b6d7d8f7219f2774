//! Turns the gateway's answers into JSON.
//!
//! A short call can have a result of megabytes. So the gateway hands a leader's long answer over as it came, and it is
//! decoded and written only for a client that is still there, in its turn, and once it has room for the JSON.
//! Journal: journal/bugs/302-gateway-memory.md.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use sb_client::{
    ApiError,
    api::{Reply, Request},
};
use sb_gateway::Work;
use sb_protocol::Name;
use tokio::time::sleep;

use super::{
    arrival::Arrival,
    errands::Fetched,
    json_rpc::{Json, json},
    overload::{
        memory::Claim,
        turns::{Lane, off_the_workers},
    },
    session::{Client, Patience},
};

/// What a block is taken to weigh before it has been read.
const USUAL_BLOCK_BYTES: usize = 1 << 20;
/// What is claimed for JSON before it is written. From then on it counts by its true length.
const JSON_BYTES_PER_BYTE: usize = 4;
/// Work on no more than this is not worth the move to another thread.
const SHORT_WORK_BYTES: usize = 8 << 10;
/// How often a call for a block looks whether its address has read enough.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);

impl Client {
    /// Makes a call and, if its reply passes `check`, writes that as JSON. A long read `is_doubted` if it was in doubt
    /// or out of reach when last made. The caller must count the result as unread before it waits for anything.
    pub(super) async fn result<E: From<ApiError>>(
        &self,
        request: Box<Request>,
        arrival: Arrival,
        (patience, is_doubted): (Patience, bool),
        check: impl FnOnce(Reply) -> Result<Reply, E>,
    ) -> Result<Json, E> {
        if let Some(group) = request.long_read_of() {
            return Box::pin(self.read_long(group, is_doubted, request, arrival, check)).await;
        }
        let is_write = request.is_write();
        let writing = match self.fetch(request, arrival, patience).await? {
            Fetched::Reply(reply) => return Ok(json(&check(reply)?)),
            Fetched::Work(work, held) => Box::pin(self.write(work, held, Duration::ZERO, check)),
        };
        writing.await?.ok_or_else(|| self.session.port.no_room_for_result(self.origin, is_write).into())
    }

    async fn read_long<E: From<ApiError>>(
        &self,
        group: Name,
        is_doubted: bool,
        request: Box<Request>,
        arrival: Arrival,
        check: impl FnOnce(Reply) -> Result<Reply, E>,
    ) -> Result<Json, E> {
        let (port, lane) = (&self.session.port, Lane { address: self.origin.address, group, is_doubted });
        let turn = loop {
            // A client that does not read must hold no turn meanwhile.
            self.session.until_flowing().await;
            let turn = port.lanes.get(lane).wait(self.origin, 1).await?;
            while self.session.is_flowing() && !port.memory.unread.has_room(self.origin, USUAL_BLOCK_BYTES) {
                sleep(LOOK_AGAIN_AFTER).await;
            }
            if self.session.is_flowing() {
                break Arc::new(turn);
            }
        };
        let patience = Duration::from_millis(port.limits.stall_ms);
        let writing = match self.fetch(request, arrival.holding(turn.clone()), Patience::Own).await? {
            Fetched::Reply(reply) => return Ok(json(&check(reply)?)),
            Fetched::Work(work, held) => self.write(work, held, patience, check),
        };
        writing.await?.ok_or_else(|| self.session.port.no_room_for_result(self.origin, false).into())
    }

    /// Returns `None` if no room for the result is found within `patience`.
    async fn write<E: From<ApiError>>(
        &self,
        work: Work,
        held: Claim,
        patience: Duration,
        check: impl FnOnce(Reply) -> Result<Reply, E>,
    ) -> Result<Option<Json>, E> {
        let (port, bytes, began) = (&self.session.port, work.bytes(), Instant::now());
        let room = loop {
            match port.memory.unread.take_for_answer(self.origin, bytes * JSON_BYTES_PER_BYTE) {
                Some(room) => break room,
                None if began.elapsed() >= patience => return Ok(None),
                None => sleep(LOOK_AGAIN_AFTER).await,
            }
        };
        if bytes <= SHORT_WORK_BYTES {
            return Ok(Some(json(&check(work.run()?)?)));
        }
        let taken = Arc::new((port.writers.wait(self.origin, bytes).await?, held, room));
        let reply = check(off_the_workers(taken.clone(), move || work.run()).await?)?;
        Ok(Some(off_the_workers(taken.clone(), move || json(&reply)).await))
    }
}
