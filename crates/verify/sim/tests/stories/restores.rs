//! The whole network is restored from copies of archives' disks, however old, uneven or damaged those are.

use std::{cell::Cell, rc::Rc};

use sb_archive::restore::Unrestorable;
use sb_client::{ApiError, api};
use sb_group::{Message, Request};
use sb_host::{Disk, MemoryDisk};
use sb_protocol::{ArchiveSet, BundleId, Name, NodeId, Status, Step};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, CASH_AND_TICKETS, GIG, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    chance::{Dice, tell_all},
    genesis,
    machines::{has_stopped, override_on},
};

const USERS: u64 = 20;
/// Healthy clocks differ by less.
const CLOCK_ERROR_MS: u64 = 10;
const LIFETIME_S: u32 = 8;
const TILL: u64 = 99;

/// A story whose clients buy tickets and pay tips, and remember what they were told, and when.
struct Shop {
    story: Story,
    sent: Vec<Sent>,
}

struct Sent {
    id: BundleId,
    saved_ms: u64,
    applied: Option<(u64, Status)>,
}

impl Shop {
    /// Each of `apart` has a set of archives of its own.
    fn open(seed: u64, apart: &[Name]) -> Self {
        let mut story =
            Story::found_with_tiny_files(seed, Story::network(&CASH_AND_TICKETS), genesis(USERS, 100_000));
        story.revise_archives(|sets| {
            sets.0[0].groups.retain(|group| !apart.contains(group));
            sets.0.extend(apart.iter().map(|&group| ArchiveSet {
                name: set_of(group),
                members: vec![0, 1, 2],
                groups: vec![group],
            }));
        });
        story.wait_ms(3000);
        Self { story, sent: Vec::new() }
    }

    fn trade(&mut self, duration_ms: u64) {
        let (end_ms, story) = (self.story.now_ms() + duration_ms, &mut self.story);
        while story.now_ms() < end_ms {
            let (buyer, seat) = (Story::user(self.sent.len() as u64 / 2 % USERS), story.now_ms() as u32);
            let tip = vec![Step::transfer(CASH, buyer.address(), Story::user(TILL).address(), 1)];
            let bundles =
                [buy_seats(buyer.address(), CASH, seat, 1), tip].map(|it| story.sign(&buyer, LIFETIME_S, it));
            let ids = story.send_all(&bundles);
            self.sent.extend(ids.into_iter().map(|id| Sent { id, saved_ms: story.now_ms(), applied: None }));
            let open =
                Vec::from_iter(self.sent.iter_mut().filter(|it| it.applied.is_none()).take(api::MAX_ITEMS));
            let reports =
                story.ask(0, api::GetStatuses { ids: open.iter().map(|it| it.id).collect() }).unwrap();
            for (sent, report) in open.into_iter().zip(reports) {
                let status =
                    report.0.ok().map(|it| it.status).filter(|it| matches!(it, Status::Applied { .. }));
                sent.applied = status.map(|status| (story.now_ms(), status));
            }
            story.wait_ms(end_ms.saturating_sub(story.now_ms()).min(100));
        }
    }

    fn copy(&self, set: Name, place: usize) -> MemoryDisk {
        self.story.back_up(self.story.members(set)[place])
    }

    /// Restores, and checks every promise. Returns the time of the cut, and how many ids are in doubt.
    fn restore(&mut self, copies: &[MemoryDisk]) -> Result<(u64, usize), Unrestorable> {
        let story = &mut self.story;
        let cut_ms = story.restore(copies)?;
        story.heal();
        story.wait_ms(u64::from(LIFETIME_S) * 1000 + 4000);
        let (mut purchases, mut tips, sent) = (0, 0, self.sent.len());
        self.sent.retain_mut(|Sent { id, saved_ms, applied }| {
            let status = story.ask(0, api::GetStatus { id: *id }).map(|report| report.status);
            if let Some((_, told)) = applied.filter(|(told_ms, _)| told_ms + CLOCK_ERROR_MS < cut_ms) {
                assert_eq!(status, Ok(told), "{id} was told before the cut");
            }
            match status {
                Ok(Status::Applied { .. }) if id.single_on().is_some() => tips += 1,
                Ok(Status::Applied { .. }) => purchases += 1,
                Ok(Status::Failed(_)) => {}
                Err(ApiError::InDoubt) => {
                    assert!(*saved_ms + CLOCK_ERROR_MS >= cut_ms, "{id} was saved before the cut")
                }
                ref other => panic!("{id} was acknowledged, and reads as {other:?}"),
            }
            *applied = status.clone().ok().map(|status| (story.now_ms(), status));
            status.is_ok()
        });
        let event = story.ask(0, api::GetEvent { ledger: TICKETS, event: GIG }).unwrap().value.unwrap();
        assert_eq!((story.balance(CASH, SHOP), event.seats - event.seats_left), (Ok(purchases), purchases));
        assert_eq!(story.balance(CASH, Story::user(TILL).address()), Ok(tips));

        let (in_doubt, before) = (sent - self.sent.len(), self.sent.len());
        self.trade(3000);
        assert!(self.sent[before..][..2].iter().all(|it| it.applied.is_some()), "the network does not serve");
        Ok((cut_ms, in_doubt))
    }

    /// From now on, `archive` hears from no other archive, and nothing of `group`.
    fn starve(&mut self, archive: NodeId, group: Name) {
        self.story.lose(move |_, from, to, _| to == archive && [group, archive.group].contains(&from.group));
    }
}

fn set_of(group: Name) -> Name {
    Name::new(&format!("of-{group}"))
}

#[test]
fn a_copy_from_any_moment_of_a_slot_loses_only_what_came_after_it() {
    for age_ms in (0..1000).step_by(125) {
        let mut shop = Shop::open(age_ms, &[]);
        shop.trade(4000 + age_ms);
        let (copy, copied_ms) = (shop.copy(Story::ARCHIVES, 0), shop.story.now_ms());
        shop.trade(2500);

        let (cut_ms, in_doubt) = shop.restore(&[copy]).unwrap();

        assert!(
            (copied_ms - 1100..=copied_ms + CLOCK_ERROR_MS).contains(&cut_ms),
            "{cut_ms} for {copied_ms}"
        );
        assert!(in_doubt > 0);
    }
}

#[test]
fn a_copy_with_only_a_ledgers_first_checkpoint_claims_no_later_cut() {
    let mut story = Story::found(0, Story::network(&CASH_AND_TICKETS), genesis(USERS, 100_000));
    let archive = story.archives()[0];
    story.lose(|_, from, to, _| from.group == CASH && to.group == Story::ARCHIVES);
    story.wait_ms(3_000);
    crate::witnesses::pay(&mut story);
    let paid_ms = story.now_ms();
    story.wait_ms(3_000);
    story.heal();
    story.wait_for("the seed", |story| story.archive(archive).unwrap().groups[&CASH].end.is_some());

    let cut_ms = story.restore(&[story.back_up(archive)]).unwrap();
    story.wait_ms(3_000);
    assert_eq!(
        story.balance(CASH, Story::user(1).address()),
        Ok(100_000),
        "the copy was to lack the payment"
    );
    assert!(cut_ms < paid_ms, "it claims to keep all up to {cut_ms} ms");
}

#[test]
fn an_archive_that_lags_for_one_group_takes_the_others_back_too() {
    for group in [BUILDER, CASH, TICKETS] {
        let mut shop = Shop::open(1, &[]);
        shop.trade(4000);
        let starved_ms = shop.story.now_ms();
        shop.starve(shop.story.archives()[2], group);
        // Long enough for several checkpoints of the others, which must not push out those before the cut.
        shop.trade(15_000);

        let (cut_ms, _) = shop.restore(&[shop.copy(Story::ARCHIVES, 2)]).unwrap();

        assert!(cut_ms.abs_diff(starved_ms) < 1100, "{cut_ms} for {starved_ms}");
    }
}

#[test]
fn copies_of_three_sets_that_are_made_one_after_another_split_nothing_in_any_order() {
    let sets = [Story::ARCHIVES, set_of(CASH), set_of(TICKETS)];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut shop = Shop::open(2, &[CASH, TICKETS]);
        shop.trade(4000);
        let copies = order.map(|place| {
            shop.trade(1200);
            shop.copy(sets[place], place)
        });

        assert!(shop.restore(&copies).unwrap().1 > 0);
    }
}

#[test]
fn copies_that_are_too_far_apart_are_refused_and_so_is_a_missing_set() {
    let mut shop = Shop::open(3, &[CASH]);
    shop.trade(2000);
    let early = shop.copy(set_of(CASH), 0);
    shop.trade(30_000);
    let late = shop.copy(Story::ARCHIVES, 0);

    assert_eq!(shop.restore(&[late.copy()]), Err(Unrestorable::NoLog(CASH)));
    assert!(matches!(shop.restore(&[early, late]), Err(Unrestorable::NoCut { .. })));
}

#[test]
fn an_archive_that_was_down_while_a_ledger_was_added_restores_the_others() {
    for is_added in [false, true] {
        let mut network = Story::network(&THREE_LEDGERS);
        let new = network.ledgers.pop().unwrap();
        let mut story = Story::start(0, network, genesis(2, 100));
        story.wait_ms(3000);
        let survivor = story.archives()[0];
        story.kill(survivor);
        story.revise(|network| network.ledgers.extend(is_added.then_some(new)));
        story.wait_ms(3000);

        let restored = story.restore(&[story.back_up(survivor)]);

        assert!(restored.is_ok(), "with a ledger added: {is_added}, the restore gives {restored:?}");
        story.wait_ms(5000);
        assert_eq!(story.balance(CASH, Story::user(1).address()), Ok(100));
    }
}

/// By indexes alone, the ledger's log would seem to reach all that the builder group has heard of it.
#[test]
fn a_long_branch_that_a_recovery_has_given_up_does_not_pass_for_the_one_that_was_heard() {
    let mut shop = Shop::open(4, &[CASH]);
    shop.trade(3000);
    let (lone, survivor) =
        (NodeId { group: set_of(CASH), number: 0 }, crate::machines::follower(&mut shop.story, CASH));
    shop.story.lose(move |_, from, to, _| {
        [from, to].contains(&survivor)
            || to.group == lone.group && to != lone && (from.group == CASH || from == lone)
    });
    let forked_ms = shop.story.now_ms();
    for _ in 0..300 {
        let step = Step::transfer(CASH, Story::user(1).address(), Story::user(2).address(), 1);
        let single = shop.story.sign(&Story::user(1), LIFETIME_S, vec![step]);
        shop.story.send(&single).unwrap();
    }
    let branch = shop.story.back_up(lone);
    shop.story.kill(lone);
    crate::machines::kill_all_but(&mut shop.story, survivor);
    shop.story.begin_recovery(survivor);
    assert!(shop.story.operate(survivor, sb_replica::Operation::AcceptLoss));
    // The other set's archive keeps its old checkpoints, since it hears nothing of this one's progress.
    let witness = NodeId { group: Story::ARCHIVES, number: 0 };
    shop.story.lose(move |_, from, to, _| to == witness && [lone.group, witness.group].contains(&from.group));
    shop.story.finish_recovery(survivor);
    shop.trade(3000);
    assert!(
        shop.sent
            .iter()
            .any(|it| it.saved_ms > forked_ms && it.id.single_on().is_none() && it.applied.is_some())
    );

    let (cut_ms, in_doubt) = shop.restore(&[branch, shop.story.back_up(witness)]).unwrap();

    assert!(cut_ms + 1100 > forked_ms && in_doubt > 0);
}

#[test]
fn a_restored_network_can_be_recovered_and_restored_again() {
    let mut shop = Shop::open(5, &[]);
    for group in [CASH, BUILDER] {
        shop.trade(2000);
        shop.restore(&[shop.copy(Story::ARCHIVES, 1)]).unwrap();
        let survivor = shop.story.members(group)[0];
        shop.story.kill(survivor);
        shop.story.wipe(survivor);
        crate::machines::kill_peers(&mut shop.story, survivor);
        shop.story.boot(survivor);
        override_on(&mut shop.story, survivor);
    }
    shop.trade(2000);
    shop.restore(&[shop.copy(Story::ARCHIVES, 1)]).unwrap();
}

/// One copy of each set, of a network whose cash ledger has a set of its own.
fn copy_both(shop: &Shop) -> [MemoryDisk; 2] {
    [Story::ARCHIVES, set_of(CASH)].map(|set| shop.copy(set, 0))
}

/// Restores from `copies`, whatever was told before, and says whether that has left a bundle half applied.
fn splits(shop: &mut Shop, copies: &[MemoryDisk]) -> Result<bool, Unrestorable> {
    let story = &mut shop.story;
    story.restore(copies)?;
    shop.sent.clear();
    story.wait_ms(u64::from(LIFETIME_S) * 1000 + 4000);
    let event = story.ask(0, api::GetEvent { ledger: TICKETS, event: GIG }).unwrap().value.unwrap();
    Ok(story.balance(CASH, SHOP).unwrap() != event.seats - event.seats_left)
}

#[test]
fn sets_from_either_side_of_a_restore_or_from_two_restores_split_nothing() {
    for (is_other_restored, is_cash_earlier) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut shop = Shop::open(8, &[CASH]);
        shop.trade(3000);
        let early = copy_both(&shop);
        shop.trade(3000);
        let mut other = copy_both(&shop);
        if is_other_restored {
            shop.story.restore(&other).unwrap();
            other = copy_both(&shop);
        }
        shop.story.restore(&early).unwrap();
        let ([rest, cash], [other_rest, other_cash]) = (copy_both(&shop), other);

        let mixed = if is_cash_earlier { [other_rest, cash] } else { [rest, other_cash] };

        assert_ne!(splits(&mut shop, &mixed), Ok(true), "{is_other_restored}, {is_cash_earlier}");
    }
}

#[test]
fn archives_of_one_set_from_either_side_of_a_restore_are_refused() {
    let mut shop = Shop::open(9, &[]);
    shop.trade(3000);
    let before = shop.copy(Story::ARCHIVES, 0);
    shop.restore(&[before.copy()]).unwrap();
    let after = [0, 1].map(|place| shop.copy(Story::ARCHIVES, place));

    let refusal = shop.story.restore(&[before, after[0].copy()]).unwrap_err().to_string();

    assert!(refusal.contains("did not run together"), "{refusal}");
    shop.restore(&after).unwrap();
}

/// Its logs then end with the restore's own entries, which no leader has written.
#[test]
fn an_archive_that_is_first_reached_long_after_a_restore_stops_no_group() {
    let mut shop = Shop::open(7, &[]);
    shop.trade(2000);
    shop.story.restore(&[shop.copy(Story::ARCHIVES, 0)]).unwrap();
    let late = shop.story.archives()[0];
    shop.story.slow_disk(late, 60_000);
    shop.story.lose(move |_, from, to, _| to == late && from.group != late.group);
    shop.sent.clear();
    shop.trade(20_000);

    shop.story.heal();
    shop.story.wait_ms(3000);

    assert!([BUILDER, CASH, TICKETS].iter().all(|&group| !has_stopped(&shop.story, group)));
}

/// Groups keep their keys, so whoever has kept a message of the time that was given up has a true signature.
#[test]
fn marks_from_the_time_that_was_given_up_stop_no_restored_group() {
    for is_recovered_meanwhile in [false, true] {
        let mut shop = Shop::open(6, &[]);
        shop.trade(2000);
        let copy = shop.copy(Story::ARCHIVES, 0);
        if is_recovered_meanwhile {
            override_on(&mut shop.story, NodeId { group: BUILDER, number: 0 });
        }
        let overheard = Rc::new(Cell::new(None));
        let last_mark = overheard.clone();
        shop.story.lose(move |_, from, _, message| {
            let mark = message.and_then(Message::mark).filter(|_| from.group == BUILDER);
            last_mark.set(mark.or(last_mark.get()));
            false
        });
        shop.trade(3000);
        let shown = vec![overheard.get().unwrap()];
        shop.restore(&[copy]).unwrap();

        let (story, request) = (&mut shop.story, Request::Status { ids: Vec::new(), watch: false }.into());
        let leader = story.leader(BUILDER);
        story.forge(
            NodeId::gateway(1),
            leader,
            &Message::Call { serial: u64::MAX, request, mark: None, shown },
        );
        story.wait_ms(1000);

        assert!(!has_stopped(story, BUILDER));
    }
}

/// Each file is copied at another moment, as `cp` would on a slow disk, and one may be damaged or missing too.
fn uneven_copy(shop: &mut Shop, dice: &mut Dice, set: Name, is_damaged: bool) -> MemoryDisk {
    let (copy, place) = (MemoryDisk::new(), dice.below(3) as usize);
    let mut names = shop.copy(set, place).list().unwrap();
    let victim = names[dice.below(names.len() as u64) as usize].0.clone();
    let (mut disk, count) = (shop.copy(set, place), names.len() as u64);
    while !names.is_empty() {
        let (name, _) = names.swap_remove(dice.below(names.len() as u64) as usize);
        if dice.below(count) < 4 {
            shop.trade(dice.below(200));
            disk = shop.copy(set, place);
        }
        let Some((_, length)) = disk.list().unwrap().into_iter().find(|it| it.0 == name) else { continue };
        let mut bytes = vec![0; length as usize];
        disk.read(&name, 0, &mut bytes).unwrap();
        if is_damaged && length > 0 && name == victim {
            bytes[dice.below(length) as usize] ^= 0x10;
        }
        copy.write(&name, 0, &bytes).unwrap();
    }
    copy
}

#[test]
fn uneven_copies_of_running_archives_are_restored_whole_and_damaged_ones_whole_or_not_at_all() {
    tell_all(0..12, |seed| {
        let mut dice = Dice(seed);
        let apart = &[CASH, BUILDER][..dice.below(3) as usize];
        let mut shop = Shop::open(seed, apart);
        shop.trade(1000 + dice.below(12_000));
        if dice.below(2) == 0 {
            let leader = shop.story.leader(dice.pick(&[BUILDER, CASH, TICKETS]));
            shop.story.kill(leader);
            shop.trade(dice.below(1500));
        }
        let is_damaged = seed % 2 == 1;
        let sets = apart.iter().map(|&group| set_of(group)).chain([Story::ARCHIVES]);
        let copies = Vec::from_iter(sets.map(|set| uneven_copy(&mut shop, &mut dice, set, is_damaged)));
        shop.trade(dice.below(2000));

        let restored = shop.restore(&copies);

        assert!(is_damaged || restored.is_ok(), "{restored:?}");
    });
}
