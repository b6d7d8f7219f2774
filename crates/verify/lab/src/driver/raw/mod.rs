//! Stock wallets: singles on EVM ledgers go as raw transactions, through `eth_sendRawTransaction`.
//!
//! A nonce depends on what became of the last transaction, so these are signed when they are due.

mod nonces;
mod trip;

use std::{
    collections::BTreeMap,
    io, iter,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

pub(super) use nonces::Nonces;
use nonces::Sender;
use tokio::{task::JoinSet, time::sleep};
use trip::{Raw, Trip};

use super::{
    Fate, Observations, Sample, Shared,
    eth_lines::EthLines,
    logbook::Logbook,
    pacing,
    supply::{Ready, Supply},
};
use crate::{
    clock::now_us,
    eth::{self, MAX_BATCH_CALLS},
    workload::raw_transaction,
};

/// After so many users who are all busy, an order is given up.
const MAX_DRAWS: usize = 1_000;

/// Sends the orders of each tick in batches, through the gateway `home` while it is fit.
pub(super) async fn send_all(
    shared: Arc<Shared>,
    home: usize,
    mut supply: Supply,
    mut logbook: Logbook,
) -> io::Result<Observations> {
    let (lines, mut trips) = (Arc::new(EthLines::new(&shared.assignment)), JoinSet::new());
    while !(trips.is_empty() && (supply.has_ended() || shared.give_up.load(Relaxed))) {
        sleep(Duration::from_micros(pacing::until_tick_us(&shared.assignment.network, now_us()))).await;
        let mut due = BTreeMap::<_, Vec<_>>::new();
        supply.take_due(now_us(), |ready, _| {
            let sample = logbook.begin(&ready, now_us());
            match sign(&shared, &ready, &sample) {
                Some(raw) => due.entry(raw.sender.ledger).or_default().push(raw),
                None => {
                    logbook.effort.short_of_users += 1;
                    logbook.conclude(Sample { fate: Fate::Unanswered, ..sample });
                }
            }
        });
        for (ledger, mut all) in due {
            while !all.is_empty() {
                let batch = all.split_off(all.len().saturating_sub(MAX_BATCH_CALLS));
                trips.spawn(Trip::new(shared.clone(), lines.clone(), ledger).run(home, batch));
            }
        }
        while let Some(ended) = trips.try_join_next() {
            ended?.write_in(&mut logbook);
        }
    }
    logbook.finish().await
}

/// The order as a transaction of its signer, or of another user while that one is busy.
fn sign(shared: &Shared, ready: &Ready, sample: &Sample) -> Option<Raw> {
    let (workload, share) = (&shared.assignment.workload, shared.assignment.share);
    let step = ready.decode().bundle.steps.swap_remove(0);
    let others = iter::repeat_with(|| workload.another_signer(ready.stream as usize, &mut rand::rng()));
    // Drivers know nothing of each other's nonces, so each has users of its own.
    let users =
        iter::once(ready.signer).chain(others).take(MAX_DRAWS).filter(|it| it % share.count == share.index);
    let mut senders = users.map(|user| Sender { ledger: step.ledger, user });
    let (sender, nonce) = senders.find_map(|sender| Some((sender, shared.nonces.claim(sender)?)))?;
    let (wallet, from) = workload.signer(sender.user);
    Some(Raw {
        sender,
        from,
        transaction: eth::sign(&wallet, raw_transaction(shared.assignment.network.name, &step, nonce)),
        give_up_us: u64::from(ready.id.expiry_s()) * 1_000_000,
        resend_at_us: ready.resend_after_us.map(|after_us| ready.due_us + after_us),
        is_watched: ready.watched,
        is_unsure: false,
        sample: sample.clone(),
    })
}
