use sb_client::ApiError;
use sb_gateway::Origin;
use sb_group::{Response, Trouble};
use sb_protocol::{Address, BundleId, Failure, Reason, Refusal, SignedBundle, Status, Step, action::kind};

use crate::stage::*;

const TICKS_PER_S: u64 = 10;

/// What the leader will make of a bundle. It is written in the first byte of the salt.
#[derive(Clone, Copy)]
enum Fate {
    Lands,
    WronglySigned,
    Unfunded,
    SoldOut,
    Held,
    Expired,
    LandedBefore,
    LandsAtOnce,
}

/// Who sends, how many a second, and the fate of its bundle with each number.
type Sender = (Origin, u64, fn(u64) -> Fate);

/// Plays six seconds of traffic. Returns how many of each sender's bundles were admitted in each.
fn play(senders: &[Sender]) -> Vec<Vec<u64>> {
    let (mut stage, mut admitted, mut salt) = (Stage::new(), vec![Vec::new(); senders.len()], 0);
    for _ in 0..6 {
        admitted.iter_mut().for_each(|seconds| seconds.push(0));
        let mut outcomes = Vec::new();
        for _ in 0..TICKS_PER_S {
            for (index, &(origin, rate, fate)) in senders.iter().enumerate() {
                stage.origin = origin;
                let salts = salt..salt + rate / TICKS_PER_S;
                salt = salts.end;
                stage.send(salts.map(|salt| payment(((fate(salt) as u64) << 56) + salt)), None);
                stage.pass(1000 / TICKS_PER_S / senders.len() as u64);
                for asked in stage.all_asked(MONEY) {
                    *admitted[index].last_mut().unwrap() += asked.bundles().len() as u64;
                    let verdicts = asked.bundles().iter().map(|it| judge(it, &mut outcomes)).collect();
                    let at_once = |it: &SignedBundle| it.bundle.salt.0[0] == Fate::LandsAtOnce as u8;
                    let ran = Vec::from_iter(asked.bundles().iter().map(at_once));
                    let response = match ran.contains(&true) {
                        true => Response::SavedAndRan { verdicts, ran },
                        false => Response::Saved(verdicts),
                    };
                    stage.respond(&asked, response);
                }
            }
        }
        stage.notify(MONEY, outcomes);
    }
    admitted
}

fn judge(
    signed: &SignedBundle,
    outcomes: &mut Vec<(BundleId, Status)>,
) -> Result<(BundleId, Status), Refusal> {
    let id = id_of(signed);
    if signed.bundle.salt.0[0] >= Fate::LandedBefore as u8 {
        return Ok((id, APPLIED));
    }
    let failed = |reason| Status::Failed(Failure::at(1, MONEY, reason));
    let fates = [
        Ok(APPLIED),
        Err(Refusal::BadSignature),
        Ok(failed(Reason::InsufficientFunds)),
        Ok(failed(Reason::SoldOut)),
        Ok(failed(Reason::Held)),
        Ok(failed(Reason::Expired)),
    ];
    outcomes.push((id, fates[usize::from(signed.bundle.salt.0[0])].clone()?));
    Ok((id, PENDING))
}

#[test]
fn a_flood_is_cut_to_a_trickle_and_an_honest_client_at_its_address_loses_nothing() {
    let floods: [fn(u64) -> Fate; 4] =
        [|_| Fate::Held, |_| Fate::LandedBefore, |_| Fate::WronglySigned, |_| Fate::Unfunded];
    for fate in floods {
        let admitted = play(&[
            (client(1, 1), 500, |_| Fate::Lands),
            (client(2, 1), 20_000, fate),
            (client(3, 1), 20_000, fate),
        ]);
        assert_eq!(admitted[0][2..], [500; 4]);
        assert!((2..6).all(|second| admitted[1][second] + admitted[2][second] <= 4_100), "{admitted:?}");
    }
}

#[test]
fn singles_that_land_as_they_are_saved_are_no_repeats() {
    let admitted = play(&[
        (client(1, 1), 10_000, |_| Fate::LandsAtOnce),
        (client(2, 1), 40_000, |_| Fate::LandedBefore),
    ]);
    assert_eq!(admitted[0][2..], [10_000; 4]);
    assert!(admitted[1][2..].iter().all(|&count| count <= 4_100), "{admitted:?}");
}

#[test]
fn bundles_that_expire_earn_a_flood_nothing() {
    let fate: fn(u64) -> Fate = |number| if number % 2 == 0 { Fate::Expired } else { Fate::Unfunded };
    let admitted = play(&[(client(1, 1), 20_000, fate), (client(2, 2), 20_000, |_| Fate::Expired)]);
    assert!(admitted[0][2..].iter().all(|&count| count <= 4_100), "{admitted:?}");
    assert_eq!(admitted[1], [20_000; 6], "nor do they count against a client whose ledger is down");
}

#[test]
fn a_flood_costs_other_addresses_nothing() {
    let admitted =
        play(&[(client(1, 1), 20_000, |_| Fate::WronglySigned), (client(2, 2), 10_000, |_| Fate::Lands)]);
    assert_eq!(admitted[1], [10_000; 6]);
}

#[test]
fn a_new_connection_does_not_clear_an_addresss_record() {
    let (mut stage, mut admitted) = (Stage::new(), 0);
    for connection in 0..50 {
        stage.origin = client(connection, 1);
        stage.send((0..1000).map(payment), None);
        stage.pass(2);
        for asked in stage.all_asked(MONEY) {
            admitted += asked.bundles().len();
            stage.judge(&asked, &Err(Refusal::BadSignature));
        }
        stage.gateway.hang_up(stage.origin);
    }
    stage.pass_batch_gap();
    admitted += stage.all_asked(MONEY).iter().flat_map(Asked::bundles).count();
    assert!((1000..6_500).contains(&admitted), "{admitted} of 50,000");
}

#[test]
fn repeats_for_a_group_that_waits_do_not_use_up_the_allowance_of_suspects() {
    let mut stage = Stage::new();
    stage.send((0..200).map(payment), None);
    stage.pass_batch_gap();
    stage.all_asked(MONEY).iter().for_each(|asked| stage.judge(asked, &Err(Refusal::BadSignature)));
    let mut admitted = 0;
    for _ in 0..100 {
        stage.send((200..400).map(payment), None);
        stage.pass_batch_gap();
        for asked in stage.all_asked(MONEY) {
            admitted += asked.bundles().len();
            stage.respond(&asked, Response::Trouble(Trouble::Waiting));
        }
    }
    assert_eq!(admitted, 20_000);
}

#[test]
fn poor_users_and_the_losers_of_an_on_sale_are_never_throttled() {
    let poor: fn(u64) -> Fate = |number| match number % 20 {
        0 => Fate::WronglySigned,
        1..=10 => Fate::Unfunded,
        _ => Fate::Lands,
    };
    let admitted = play(&[(client(1, 1), 20_000, poor), (client(2, 1), 20_000, |_| Fate::SoldOut)]);
    assert_eq!(admitted, [[20_000; 6]; 2]);
}

#[test]
fn a_leader_has_few_bundles_at_a_time_and_a_wallets_go_past_those_that_queue() {
    let mut stage = Stage::new();
    let flood: Vec<_> =
        (0..10).map(|call| stage.send((0..2000).map(|salt| payment(call * 2000 + salt)), None)).collect();
    stage.origin = client(2, 2);
    stage.send([payment(99_999)], None);
    stage.pass(2);
    let first = stage.all_asked(MONEY);
    assert!(first.iter().flat_map(Asked::bundles).count() < 2_100);
    first.iter().for_each(|asked| stage.judge(asked, &Ok(PENDING)));
    stage.pass(2);
    let mut asked = stage.all_asked(MONEY);
    // The last 48 of the first window are still in this batch.
    assert!(asked[0].bundles()[..50].contains(&payment(99_999)));

    while !asked.is_empty() {
        asked.iter().for_each(|asked| stage.judge(asked, &Ok(PENDING)));
        stage.pass(2);
        asked = stage.all_asked(MONEY);
    }
    assert!(flood.iter().all(|call| stage.items(call).iter().all(Result::is_ok)), "waiting is not refusing");
}

#[test]
fn a_bundle_for_which_a_live_leader_has_no_time_is_refused_for_overload() {
    let mut stage = Stage::new();
    let calls: Vec<_> = (0..3).map(|_| stage.send((0..2000).map(payment), None)).collect();
    stage.pass(2100);
    assert!(matches!(stage.items(&calls[2])[0], Err(ApiError::Refused(Refusal::Overloaded { .. }))));
}

#[test]
fn a_revert_is_waste_unless_it_turns_down_a_purchase_from_a_contract_that_has_been_selling() {
    let mut network = network(1);
    network.ledgers[1].kind = kind::EVM;
    let (builder, [box_office, other]) = (network.builders[0].name, [7, 8].map(|byte| Address([byte; 20])));
    for (contract, step, is_waste) in [(box_office, 2, false), (box_office, 1, true), (other, 2, true)] {
        let (mut stage, mut salts) = (Stage::of(network.clone()), 0..);
        let mut buy = |count, contract, status| {
            let call = Step { payment: 1, ..Step::call(TICKETS, ALICE, contract, vec![1; 4]) };
            let steps = vec![Step::transfer(MONEY, ALICE, contract, 1), call];
            stage.send(salts.by_ref().take(count).map(|salt| signed(salt, steps.clone())), None);
            stage.pass(100);
            let mut outcomes = Vec::new();
            for asked in stage.all_asked(builder) {
                let ids = Vec::from_iter(asked.bundles().iter().map(|it| it.bundle.id(&network).unwrap()));
                stage.respond(&asked, Response::Saved(ids.iter().map(|&id| Ok((id, PENDING))).collect()));
                outcomes.extend(ids.into_iter().map(|id| (id, status)));
            }
            let admitted = outcomes.len();
            stage.notify(builder, outcomes);
            admitted
        };
        assert_eq!(buy(1, box_office, APPLIED), 1);
        let reverted = Status::Failed(Failure::at(step, TICKETS, Reason::Reverted));
        let admitted: usize = (0..10).map(|_| buy(500, contract, reverted)).sum();
        assert_eq!(admitted < 5000, is_waste, "{admitted} were admitted");
    }
}
