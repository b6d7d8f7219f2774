//! Writes down each header as it is sealed, so that the check would see a chain that changed later.

use std::{
    io,
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::future::join_all;
use sb_audit::{Seen, Sighting};
use sb_client::api::SubscribeHeaders;
use sb_protocol::Name;
use tokio::time::{sleep, timeout};

use super::{Observations, Shared, recorder::Recorder};
use crate::clock::now_us;

/// With no header for this long, another gateway is asked.
const PATIENCE: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(100);

pub(super) async fn run(shared: Arc<Shared>) -> io::Result<Observations> {
    let recorder = Mutex::new(shared.recorder());
    let (ledgers, share) = (&shared.assignment.network.ledgers, shared.assignment.share);
    let own = ledgers.iter().skip(share.index as usize).step_by(share.count as usize).enumerate();
    let following = join_all(own.map(|(place, ledger)| follow(&shared, &recorder, ledger.name, place)));
    let ended = async {
        while !shared.give_up.load(Relaxed) {
            sleep(PAUSE).await;
        }
    };
    tokio::select! {
        _ = following => {}
        () = ended => {}
    }
    let record = recorder.into_inner().expect("no holder panics").finish().await?;
    Ok(Observations { record, ..Observations::default() })
}

async fn follow(shared: &Shared, recorder: &Mutex<Recorder>, ledger: Name, first_gateway: usize) {
    let mut from_height = None;
    for gateway in (0..shared.gateways.count()).cycle().skip(first_gateway) {
        sleep(PAUSE).await;
        let Some(connection) = shared.gateways.reader(gateway) else { continue };
        let asked_us = now_us();
        let call = SubscribeHeaders { ledger, from_height };
        let Ok(Ok(mut headers)) = timeout(PATIENCE, connection.subscribe(&call)).await else { continue };
        while let Ok(Some(seal)) = timeout(PATIENCE, headers.next()).await {
            // The last one seen is asked for again, in case whoever answers next remembers another.
            from_height = Some(seal.header.height);
            let seen = Seen::Block(Sighting::of_header(&seal));
            recorder.lock().expect("no holder panics").call(gateway, asked_us..now_us(), seen);
        }
    }
}
