use sb_protocol::{Address, BuilderInfo, Bundle, GroupKey, LedgerInfo, Salt, Step, Wallet, action::kind};

use super::*;

pub(crate) const LEDGERS: [Name; 4] =
    [Name::new("hub"), Name::new("up"), Name::new("down-0"), Name::new("down-1")];

/// With so many builder groups that each one's share is small.
pub(crate) fn network() -> Network {
    let key = GroupKey::from_secret([1; 32]).public();
    let builder = BuilderInfo { name: Name::new("builder-0"), key, members: vec![0], from_expiry_s: 0 };
    Network {
        name: Name::new("test"),
        revision: 1,
        slot_ms: 1000,
        delay_ms: 0,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: LEDGERS.map(|name| LedgerInfo { name, kind: kind::PAYMENTS, key, members: vec![0] }).into(),
        builders: vec![builder; 5000],
        gateways: vec![0],
        key_changes: Default::default(),
        departures: Default::default(),
    }
}

fn bundle(network: &Network, ledgers: [Name; 2], salt: u64) -> Arc<CheckedBundle> {
    let payer = Wallet::derive(0, "user", 0);
    let steps = ledgers.map(|ledger| Step::transfer(ledger, payer.address(), Address([7; 20]), 1)).into();
    let bundle = Bundle { network: network.name, steps, expires_at: 1, salt: Salt(salt.to_be_bytes()) };
    Arc::new(payer.sign(bundle).check(network).unwrap())
}

#[test]
fn the_backlogs_of_down_ledgers_take_only_a_part_of_a_healthy_ledgers_room() {
    let (network, [hub, up, down @ ..]) = (network(), LEDGERS);
    let mut staging = Staging::default();
    for ledger in [hub, up] {
        staging.outboxes.entry(ledger).or_default().up_since_ms = Some(0);
    }
    let sent_to_hub = |staging: &Staging| {
        staging.outboxes[&hub].lanes.load().total() / 2 + staging.outboxes[&hub].to_recall.len()
    };

    // Each bundle weighs 2.
    let share = Request::staged_share(&network) / 2;
    let backlog: Vec<_> =
        (0..share).map(|salt| bundle(&network, [hub, down[salt % 2]], salt as u64)).collect();
    backlog.iter().chain(&backlog).for_each(|bundle| staging.keep(&network, (&bundle.id, bundle), 0, false));
    assert_eq!(sent_to_hub(&staging), share / STRANDED_PART);

    let healthy = bundle(&network, [hub, up], 0);
    staging.keep(&network, (&healthy.id, &healthy), 0, true);
    assert_eq!(sent_to_hub(&staging), share / STRANDED_PART + 1);

    backlog.iter().for_each(|bundle| staging.keep(&network, (&bundle.id, bundle), 1, true));
    assert_eq!(sent_to_hub(&staging), share + 1, "once their ledgers are back, each is sent once");
}

/// One that weighs 16.
fn heavy_bundle(network: &Network, ledgers: [Name; 2], salt: u64) -> Arc<CheckedBundle> {
    let CheckedBundle { id, mut bundle, signatures, .. } =
        CheckedBundle::clone(&bundle(network, ledgers, salt));
    bundle.steps = bundle.steps.iter().cycle().take(16).cloned().collect();
    Arc::new(CheckedBundle::new(id, bundle, signatures))
}

/// Saves copies of `bundle` under new ids for as long as `ledger` has room for them.
fn fill(staging: &mut Staging, network: &Network, ledger: Name, bundle: &CheckedBundle) {
    while staging.has_room(ledger, bundle.bundle.weight(), Holding::default()) {
        let mut copy = bundle.clone();
        copy.id.0[24..].copy_from_slice(&(staging.tracked.len() as u64).to_be_bytes());
        staging.track(network, &Arc::new(copy), 0, Way::Send, None);
    }
}

#[test]
fn heavy_bundles_leave_room_for_ordinary_ones_in_the_backlog_of_a_down_ledger() {
    let (network, [hub, _, down, _], mut staging) = (network(), LEDGERS, Staging::default());
    staging.outboxes.entry(hub).or_default().up_since_ms = Some(0);
    fill(&mut staging, &network, down, &heavy_bundle(&network, [hub, down], 0));
    assert!(staging.has_room(down, 4, Holding::default()));
}

#[test]
fn the_backlogs_of_six_down_ledgers_leave_room_in_the_builder_group() {
    let (network, [hub, ..], mut staging) = (network(), LEDGERS, Staging::default());
    staging.outboxes.entry(hub).or_default().up_since_ms = Some(0);
    let mut ordinary = CheckedBundle::clone(&bundle(&network, [hub, LEDGERS[2]], 0));
    ordinary.bundle.steps.extend(ordinary.bundle.steps.clone());
    for number in 0..6 {
        let down = Name::new(&format!("down-{number}"));
        ordinary
            .bundle
            .steps
            .iter_mut()
            .filter(|step| step.ledger != hub)
            .for_each(|step| step.ledger = down);
        let ordinary = CheckedBundle::new(ordinary.id, ordinary.bundle.clone(), ordinary.signatures.clone());
        fill(&mut staging, &network, down, &ordinary);
    }
    assert!(staging.outboxes[&hub].backlog.total() <= super::super::MAX_PENDING_WEIGHT / 2 + 6 * 4);
}

#[test]
fn a_stranger_who_fills_the_backlog_of_a_down_ledger_leaves_room_for_others() {
    let (network, [hub, _, down, _], mut staging) = (network(), LEDGERS, Staging::default());
    staging.outboxes.entry(hub).or_default().up_since_ms = Some(0);
    let mut copy = CheckedBundle::clone(&bundle(&network, [hub, down], 0));
    // From ever new connections.
    let mut held = 0;
    while staging.has_room(down, 2, Holding { flow: 0, party: held }) {
        copy.id.0[24..28].copy_from_slice(&held.to_be_bytes());
        staging.track(&network, &Arc::new(copy.clone()), 0, Way::Send, None);
        held += 2;
    }
    assert!(held >= 199_000 && staging.has_room(down, 2, Holding { flow: 20_000, party: 40_000 }));
}

fn with_two_ledgers_up() -> Staging {
    let mut staging = Staging::default();
    LEDGERS[..2].iter().for_each(|&ledger| staging.outboxes.entry(ledger).or_default().up_since_ms = Some(0));
    staging
}

#[test]
fn an_ordinary_bundle_does_not_wait_behind_heavy_ones_for_a_ledger_that_is_back() {
    let (network, [hub, up, ..], mut staging) = (network(), LEDGERS, with_two_ledgers_up());
    for salt in 1..1000 {
        staging.track(&network, &heavy_bundle(&network, [hub, up], salt), 0, Way::Send, None);
    }
    let ordinary = bundle(&network, [hub, up], 0);
    staging.track(&network, &ordinary, 2000, Way::Send, None);
    assert!(staging.outboxes.get_mut(&up).unwrap().lanes.take(2000).1.contains(&ordinary));
}

#[test]
fn a_new_bundle_waits_behind_little_of_a_backlog_or_of_a_busy_senders_burst() {
    let (network, [hub, up, ..], mut staging) = (network(), LEDGERS, with_two_ledgers_up());
    for salt in 0..10_000 {
        staging.track(&network, &bundle(&network, [hub, up], salt), salt / 5000 * 3000, Way::Send, None);
    }
    let light = bundle(&network, [hub, up], 10_000);
    staging.track(&network, &light, 3000, Way::Send, Some(Holding::default()));
    assert_eq!([3000, 5000].map(|now_ms| staging.is_prompt(&light.id, now_ms)), [true, false]);

    let lanes = &mut staging.outboxes.get_mut(&up).unwrap().lanes;
    lanes.advance(3000);
    let calls = [(); 4].map(|()| lanes.take(3000).1);
    assert_eq!(calls[0][0], light);
    assert_eq!(calls.concat().len(), 1 + 5000 + 512, "the first 5,000 are a backlog by now");
}
