//! A builder group has lost every disk, and is overridden on an empty one.

use sb_client::{ApiError, api::GetPart};
use sb_protocol::{BundleId, Network, NodeId, PartStatus, Refusal, SignedBundle, Status};
use sb_replica::Operation;
use sb_sim::Story;

use crate::{
    BUILDER, CASH, CASH_AND_TICKETS, FEES, GATEWAYS, THREE_LEDGERS, TICKETS, buy_seats, genesis,
    is_certificate,
    machines::{boot, kill},
    messages::is_witness_message,
    purchases::assert_only_told,
};

const SURVIVOR: NodeId = NodeId { group: BUILDER, number: 0 };

fn buy(story: &mut Story, seat: u32) -> BundleId {
    let buyer = Story::user(1);
    let purchase = story.sign(&buyer, 120, buy_seats(buyer.address(), CASH, seat, 1));
    let id = story.send(&purchase).unwrap();
    story.wait_ms(3000);
    id
}

fn lose_every_disk(story: &mut Story) {
    kill(story, &[BUILDER]);
    story.wait_ms(100);
    story.wipe(SURVIVOR);
}

fn override_on_nothing(story: &mut Story) {
    story.boot(SURVIVOR);
    story.wait_ms(3000);
    story.revise(|network| network.builders[0].members = vec![SURVIVOR.number]);
    story.wait_ms(100);
    story.begin_recovery(SURVIVOR);
}

/// The group has been overridden before. No witness tells it so before its next override.
fn override_twice(silence: impl Fn(&mut Story), end_silence: impl Fn(&mut Story)) {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(2, 100));
    lose_every_disk(&mut story);
    override_on_nothing(&mut story);
    story.wait_ms(5000);
    let id = buy(&mut story, 1);
    let told = story.status(id);
    assert!(matches!(told, Status::Applied { .. }));
    lose_every_disk(&mut story);
    silence(&mut story);
    override_on_nothing(&mut story);
    story.leader(BUILDER);
    end_silence(&mut story);
    assert_only_told(&mut story, id, told);
    let next = buy(&mut story, 2);
    assert!(matches!(story.status(next), at @ Status::Applied { .. } if at != told));
}

#[test]
fn a_second_override_on_nothing_loses_nothing_though_no_witness_is_heard() {
    override_twice(
        |story| {
            let until_ms = story.now_ms() + 6000;
            story.lose(move |now_ms, _, _, message| now_ms < until_ms && is_witness_message(message))
        },
        |_| {},
    );
}

/// Every node but the archives is down at the override. The ledgers come back at any moment between two of the group's marks.
#[test]
fn a_second_override_on_nothing_loses_nothing_though_the_ledgers_come_back_later() {
    let gateways: Vec<_> = Story::network(&THREE_LEDGERS).gateways.into_iter().map(NodeId::gateway).collect();
    let replicas = |story: &Story| [CASH, FEES, TICKETS].map(|it| story.members(it)).concat();
    for after_ms in (0..500).step_by(50) {
        let stop = |story: &mut Story| {
            [replicas(story), gateways.clone()].concat().into_iter().for_each(|id| story.kill(id));
        };
        override_twice(stop, |story| {
            [replicas(story), gateways.clone()].concat().into_iter().for_each(|id| story.boot(id));
            story.wait_ms(3000 + after_ms);
            replicas(story).into_iter().for_each(|id| assert!(story.operate(id, Operation::Vouch)));
        });
    }
}

/// The operator's command is killed before the override itself.
#[test]
fn an_empty_replica_founds_no_group_without_an_override() {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(2, 100));
    lose_every_disk(&mut story);
    story.lose(|_, _, _, message| is_witness_message(message));
    story.boot(SURVIVOR);
    story.revise(|network| network.builders[0].members = vec![SURVIVOR.number]);
    story.wait_ms(3000);
    for _ in 0..2 {
        story.wait_ms(1000);
        assert!(story.operate(SURVIVOR, Operation::Vouch));
        story.wait_ms(10_000);
        assert_eq!(story.replica(SURVIVOR).unwrap().leader, None);
        story.kill(SURVIVOR);
        story.wait_ms(100);
        story.boot(SURVIVOR);
    }
}

/// `TICKETS` is down with its part open for longer than the retention, before the override and after it.
#[test]
fn a_group_that_has_begun_on_nothing_finishes_an_old_link_and_can_restart_and_grow() {
    let network = Network { retention_s: Some(1), ..Story::network(&THREE_LEDGERS) };
    let mut story = Story::start(0, network, genesis(2, 100));
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    let id = buy(&mut story, 1);
    kill(&mut story, &[TICKETS]);
    story.heal();
    story.wait_ms(150_000);
    lose_every_disk(&mut story);
    override_on_nothing(&mut story);
    story.wait_ms(30_000);
    story.kill(SURVIVOR);
    story.wait_ms(100);
    story.boot(SURVIVOR);
    let second = NodeId { number: 3, ..SURVIVOR };
    story.revise(|network| network.builders[0].members.push(second.number));
    story.wait_ms(3000);
    assert!(story.operate(SURVIVOR, Operation::AddMember(second.number)));
    story.wait_ms(5000);
    story.make_leader(second);
    boot(&mut story, &[TICKETS]);
    story.wait_ms(100);
    story.members(TICKETS).into_iter().for_each(|id| story.publish(id));
    story.wait_ms(5000);
    let part = story.ask(0, GetPart { ledger: TICKETS, id });
    assert!(matches!(part, Ok(PartStatus::Included { .. } | PartStatus::Pruned)), "{part:?}");
    for (seat, outcome) in [(1, "seat_taken"), (2, "applied")] {
        let id = buy(&mut story, seat);
        assert_eq!(story.tally(&[id]), [(outcome, 1)].into());
    }
}

/// One purchase is applied, and one fails as expired while `TICKETS` is down. Then everything stops for `down_ms`. The builder
/// group is overridden on nothing, and `CASH` on a replica that may be behind, `gap_ms` later. Both are returned, in that order,
/// and `look` is shown the first as often as it takes from the builder's override on.
fn override_both_after_two_purchases(
    (seed, down_ms, gap_ms): (u64, u64, u64),
    look: impl Fn(&mut Story, &SignedBundle),
) -> (Story, [SignedBundle; 2]) {
    let (mut story, buyer) =
        (Story::start(seed, Story::network(&CASH_AND_TICKETS), genesis(2, 100)), Story::user(1));
    let (cash, tickets) = (story.members(CASH), story.members(TICKETS));
    tickets.iter().for_each(|&id| story.kill(id));
    let expired = story.sign(&buyer, 3, buy_seats(buyer.address(), CASH, 1, 1));
    let id = story.send(&expired).unwrap();
    story.wait_ms(6000);
    tickets.iter().for_each(|&id| story.boot(id));
    story.wait_ms(3000);
    assert_eq!(story.tally(&[id]), [("expired", 1)].into());
    if seed % 2 == 1 {
        story.kill(cash[2]);
    }
    let applied = story.sign(&buyer, 10, buy_seats(buyer.address(), CASH, 2, 1));
    let id = story.send(&applied).unwrap();
    story.wait_ms(3000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());

    let gateways = story.members(GATEWAYS);
    [&cash[..], &tickets, &gateways].concat().into_iter().for_each(|id| story.kill(id));
    lose_every_disk(&mut story);
    story.wait_ms(down_ms);
    [&cash[2..], &tickets, &gateways].concat().into_iter().for_each(|id| story.boot(id));
    override_on_nothing(&mut story);
    let pass = |story: &mut Story, duration_ms: u64| {
        let end_ms = story.now_ms() + duration_ms;
        while story.now_ms() < end_ms {
            look(story, &applied);
            story.wait_ms(5);
        }
    };
    pass(&mut story, gap_ms);
    story.begin_recovery(cash[2]);
    pass(&mut story, gap_ms);
    tickets.into_iter().for_each(|id| _ = story.operate(id, Operation::Vouch));
    pass(&mut story, 5000);
    (story, [applied, expired])
}

#[test]
fn an_applied_bundle_is_never_refused_as_expired_after_its_builder_group_and_a_ledger_are_overridden() {
    for (seed, down_ms) in (0..2).flat_map(|seed| [0, 3000, 20_000, 150_000].map(|it| (seed, it))) {
        for gap_ms in [0, 300, 4000] {
            let (mut story, [applied, _]) =
                override_both_after_two_purchases((seed, down_ms, gap_ms), |story, it| {
                    assert_ne!(
                        story.send(it),
                        Err(ApiError::Refused(Refusal::Expired)),
                        "{seed} {down_ms} {gap_ms}"
                    );
                });
            let id = story.send(&applied).unwrap();
            assert_eq!(story.tally(&[id]), [("applied", 1)].into());
        }
    }
}

#[test]
fn a_bundle_that_had_failed_as_expired_is_still_known_when_it_is_sent_again_after_an_override() {
    let (mut story, [_, expired]) = override_both_after_two_purchases((0, 0, 300), |_, _| {});
    story.send(&expired).unwrap();
}
