use sb_protocol::{Address, BuilderInfo, Bundle, GroupKey, LedgerInfo, Salt, Step, Wallet, action::kind};

use super::*;

const LEDGERS: [Name; 4] = [Name::new("hub"), Name::new("up"), Name::new("down-0"), Name::new("down-1")];

/// With so many builder groups that each one's share is small.
fn network() -> Network {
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
    let sent_to_hub =
        |staging: &Staging| staging.outboxes[&hub].bundles.len() + staging.outboxes[&hub].to_recall.len();

    // Each bundle weighs 2.
    let share = Request::staged_share(&network) / 2;
    let backlog: Vec<_> =
        (0..share).map(|salt| bundle(&network, [hub, down[salt % 2]], salt as u64)).collect();
    backlog.iter().chain(&backlog).for_each(|bundle| staging.keep(&network, bundle, 0, false));
    assert_eq!(sent_to_hub(&staging), share / STRANDED_PART);

    staging.keep(&network, &bundle(&network, [hub, up], 0), 0, true);
    assert_eq!(sent_to_hub(&staging), share / STRANDED_PART + 1);

    backlog.iter().for_each(|bundle| staging.keep(&network, bundle, 1, true));
    assert_eq!(sent_to_hub(&staging), share + 1, "once their ledgers are back, each is sent once");
}
