//! Faults and changes come in any order, and no answer may turn out wrong.
//!
//! Beyond what seeds draw, these stories revise the delay and the lifetime, have replicas ignore each other, and send
//! what was called unsaved long before. Each transaction pays an account of its own on each of its ledgers, so the
//! balances say what has landed however much is pruned. `MEDLEY_SEEDS=0..500` tells more of them.

#![allow(clippy::print_stdout, reason = "a test may panic")]

use std::{cell::RefCell, rc::Rc};

use sb_client::{
    ApiError,
    api::{Cancel, GetPart, GetReceipt, GetStatuses, SendBundle, WaitForOutcome},
};
use sb_gateway::CallId;
use sb_group::{Message, RecoveryStatus, Request, Response};
use sb_protocol::{
    Address, BundleId, Name, Network, NodeId, PartStatus, SignedBundle, Status, Step, action::kind::PAYMENTS,
};
use sb_replica::{Operation, Standing};
use sb_sim::Story;

use self::Episode::*;

const LEDGERS: [Name; 3] = [Name::new("payments-0"), Name::new("payments-1"), Name::new("payments-2")];

#[derive(Clone)]
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ mixed >> 31) % bound
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }
}

struct Transaction {
    signed: SignedBundle,
    id: BundleId,
    payer: u64,
    /// The sends that were not turned down.
    unrefused: u32,
    is_acknowledged: bool,
    /// The first lasting status, and when it was heard.
    told: Option<(Status, u64)>,
}

enum Asked {
    Send(usize),
    Cancel(usize),
    /// With whether each was acknowledged by then.
    Statuses(Vec<(usize, bool)>),
    Part(usize),
    /// With whether it was acknowledged by then.
    Wait(usize, bool),
}

#[derive(Debug, Clone, Copy)]
enum Episode {
    Delay,
    Retention,
    PowerCut,
    BadDisk,
    Replacement,
    Override,
    OverrideBehind,
    AllClocks,
    GroupsClocks,
    RightClocks,
    NewBuilder,
}

#[derive(Clone, Copy)]
enum Cut {
    Node(NodeId),
    Groups(Name, Name),
    Certificates(Name),
    Votes(Name),
    Pongs(Name),
    WitnessMessage(Name),
    Lossy(Name, u64),
}

struct Medley {
    story: Story,
    dice: Dice,
    network: Network,
    transactions: Vec<Transaction>,
    asked: Vec<(CallId, u64, Asked)>,
    cuts: Rc<RefCell<Vec<(u64, Cut)>>>,
    boots: Vec<(u64, NodeId)>,
    skews: Vec<(NodeId, i64)>,
    common_skew_s: i64,
    next_number: u16,
    has_traffic: bool,
    has_faults: bool,
    episodes: Vec<String>,
}

fn account(number: usize) -> Address {
    let mut address = [9; 20];
    address[..8].copy_from_slice(&number.to_be_bytes());
    Address(address)
}

impl Medley {
    fn start(seed: u64) -> Self {
        let mut dice = Dice(seed);
        let mut network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1), (PAYMENTS, 2)]);
        network.delay_ms = dice.pick(&[1, 1, 10, 25, 26]);
        network.retention_s = dice.pick(&[None, Some(1), Some(10)]);
        let mut story = Story::start(seed, network.clone(), Story::genesis(4, 100_000));
        let cuts = Rc::new(RefCell::new(Vec::new()));
        let (present, mut losses) = (cuts.clone(), dice.clone());
        story.lose(move |now_ms, from, to, message| {
            let is_lost = |&(until_ms, cut): &(u64, Cut)| {
                now_ms < until_ms
                    && match (cut, message) {
                        (Cut::Node(id), _) => [from, to].contains(&id),
                        (Cut::Groups(one, other), _) => (from.group, to.group) == (one, other),
                        (Cut::Certificates(group), Some(Message::Call { request, .. })) => {
                            to.group == group && matches!(**request, Request::Settle(_) | Request::End { .. })
                        }
                        (
                            Cut::Votes(group),
                            Some(Message::Answer {
                                response: Response::Vote { .. } | Response::RoundVote(_),
                                ..
                            }),
                        )
                        | (Cut::Pongs(group), Some(Message::Pong { .. }))
                        | (Cut::WitnessMessage(group), Some(Message::WitnessMessage(_))) => {
                            from.group == group
                        }
                        (Cut::Lossy(group, percent), _) => from.group == group && losses.below(100) < percent,
                        _ => false,
                    }
            };
            present.borrow().iter().any(is_lost)
        });
        Self {
            story,
            dice,
            network,
            transactions: Vec::new(),
            asked: Vec::new(),
            cuts,
            boots: Vec::new(),
            skews: Vec::new(),
            common_skew_s: 0,
            next_number: 3,
            has_traffic: true,
            has_faults: true,
            episodes: Vec::new(),
        }
    }

    fn groups(&self) -> Vec<Name> {
        self.network.groups().collect()
    }

    fn any_group(&mut self) -> Name {
        let groups = self.groups();
        self.dice.pick(&groups)
    }

    fn leader(&self, group: Name) -> Option<NodeId> {
        let replicas = self.story.members(group).into_iter().filter_map(|id| self.story.replica(id));
        Some(replicas.filter(|it| it.leading).max_by_key(|it| it.term)?.id)
    }

    fn revise(&mut self, change: impl Fn(&mut Network)) {
        change(&mut self.network);
        self.story.revise(&change);
        self.story.nodes().into_iter().for_each(|id| self.story.publish(id));
    }

    fn sign(&mut self) -> usize {
        // The users from 4 on have only what others send them.
        let (number, payer) = (self.transactions.len(), self.dice.below(7));
        let (wallet, payee) = (Story::user(payer), Story::user(4 + self.dice.below(3)).address());
        let mask = 1 + self.dice.below(7);
        let mut steps = Vec::new();
        for (_, &ledger) in LEDGERS.iter().enumerate().filter(|(place, _)| mask >> place & 1 == 1) {
            steps.push(Step::transfer(ledger, wallet.address(), account(number), 1));
            steps.extend((payer < 2).then(|| Step::transfer(ledger, wallet.address(), payee, 1)));
        }
        let lifetime_s = 1 + self.dice.below(20) as u32;
        let mut bundle = self.story.sign(&wallet, lifetime_s, steps).bundle;
        let skew_s = self.dice.pick(&[0, self.common_skew_s, self.common_skew_s]);
        bundle.expires_at = bundle.expires_at.saturating_add_signed(skew_s as i32);
        let (id, signed) = (bundle.id(&self.network).unwrap(), wallet.sign(bundle));
        self.transactions.push(Transaction {
            signed,
            id,
            payer,
            unrefused: 0,
            is_acknowledged: false,
            told: None,
        });
        number
    }

    fn any_transaction(&mut self) -> usize {
        let count = self.transactions.len() as u64;
        let span = self.dice.pick(&[10, 100, count]).min(count);
        (count - 1 - self.dice.below(span)) as usize
    }

    fn send(&mut self, number: usize) {
        let (gateway, transaction) = (self.dice.below(2) as u16, &mut self.transactions[number]);
        transaction.unrefused += 1;
        let call = self.story.begin(gateway, SendBundle { bundle: transaction.signed.clone().into() });
        self.asked.push((call, self.story.now_ms(), Asked::Send(number)));
    }

    fn make_calls(&mut self) {
        let new = self.sign();
        if self.dice.below(4) > 0 {
            self.send(new);
        }
        let (number, gateway) = (self.any_transaction(), self.dice.below(2) as u16);
        let Transaction { id, payer, .. } = self.transactions[number];
        let (call, asked) = match self.dice.below(7) {
            0 | 1 => return self.send(number),
            6 => {
                let asked = Asked::Wait(number, self.transactions[number].is_acknowledged);
                (self.story.begin(gateway, WaitForOutcome { id, timeout_ms: Some(5_000) }), asked)
            }
            2 => {
                let cancellation = Story::user(payer).cancel(self.network.name, id);
                (self.story.begin(gateway, Cancel { cancellation }), Asked::Cancel(number))
            }
            3 if matches!(self.transactions[number].told, Some((Status::Applied { .. }, _))) => {
                let ledger = self.dice.pick(&self.transactions[number].signed.bundle.ledgers());
                (self.story.begin(gateway, GetPart { ledger, id }), Asked::Part(number))
            }
            _ => {
                let numbers: Vec<_> = (0..20).map(|_| self.any_transaction()).collect();
                let ids = numbers.iter().map(|&it| self.transactions[it].id).collect();
                let known = numbers.into_iter().map(|it| (it, self.transactions[it].is_acknowledged));
                let asked = Asked::Statuses(known.collect());
                (self.story.begin(gateway, GetStatuses { ids }), asked)
            }
        };
        self.asked.push((call, self.story.now_ms(), asked));
    }

    fn hear(&mut self, number: usize, status: Status, asked_ms: u64) {
        let (now_ms, transaction) = (self.story.now_ms(), &mut self.transactions[number]);
        let is_lasting = status.is_final() || status == Status::Never;
        let Some((told, told_ms)) = transaction.told else {
            return transaction.told = is_lasting.then_some((status, now_ms));
        };
        let holds = match (told, status) {
            (_, Status::Pruned) => true,
            _ => told == status || !is_lasting && asked_ms <= told_ms,
        };
        let ledgers = transaction.signed.bundle.ledgers();
        assert!(holds, "{number} on {ledgers:?} was {told:?} at {told_ms} ms, and {status:?} at {now_ms} ms");
    }

    fn take_answers(&mut self) {
        for (call, asked_ms, asked) in std::mem::take(&mut self.asked) {
            let is_answered = match asked {
                Asked::Send(number) => {
                    self.story.answer_so_far::<SendBundle>(call).map(|answer| match answer {
                        Ok(_) => self.transactions[number].is_acknowledged = true,
                        Err(ApiError::OutcomeUnknown) => {}
                        Err(_) => self.transactions[number].unrefused -= 1,
                    })
                }
                Asked::Cancel(number) => self.story.answer_so_far::<Cancel>(call).map(|answer| {
                    answer.into_iter().for_each(|report| self.hear(number, report.status, asked_ms))
                }),
                Asked::Statuses(ref numbers) => self.story.answer_so_far::<GetStatuses>(call).map(|items| {
                    for (&(number, was_saved), item) in numbers.iter().zip(items.into_iter().flatten()) {
                        let Ok(report) = item.0 else { continue };
                        assert!(
                            !was_saved || report.status != Status::Unknown,
                            "{number} is lost at {asked_ms} ms"
                        );
                        self.hear(number, report.status, asked_ms);
                    }
                }),
                Asked::Wait(number, was_saved) => {
                    self.story.answer_so_far::<WaitForOutcome>(call).map(|answer| {
                        let Ok(report) = answer else { return };
                        assert!(
                            !was_saved || report.status != Status::Unknown,
                            "{number} is lost at {asked_ms} ms"
                        );
                        self.hear(number, report.status, asked_ms)
                    })
                }
                Asked::Part(number) => self.story.answer_so_far::<GetPart>(call).map(|part| {
                    assert_ne!(part, Ok(PartStatus::Absent), "{number} is applied at {asked_ms} ms");
                }),
            };
            if is_answered.is_none() && self.story.now_ms() < asked_ms + 40_000 {
                self.asked.push((call, asked_ms, asked));
            }
        }
    }

    fn strike(&mut self) {
        let (group, other, ledger) = (self.any_group(), self.any_group(), self.dice.pick(&LEDGERS));
        let node = self.leader(group).filter(|_| self.dice.below(2) == 0);
        let node = node.unwrap_or_else(|| self.dice.pick(&self.story.members(group)));
        let longest_ms = self.dice.pick(&[300, 2_000, 2_000, 15_000]);
        let until_ms = self.story.now_ms() + self.dice.below(longest_ms);
        let cut = match self.dice.below(14) {
            0 => Cut::Node(node),
            1 => Cut::Groups(group, other),
            2 => Cut::Groups(group, NodeId::GATEWAYS),
            3 | 4 => Cut::Certificates(ledger),
            5 => Cut::Votes(ledger),
            6 => Cut::Pongs(group),
            7 => Cut::WitnessMessage(group),
            8 => Cut::Lossy(group, 30),
            9 => {
                for peer in self.story.members(group) {
                    if self.dice.below(4) > 0 && self.story.replica(peer).is_some() {
                        self.story.operate(peer, Operation::Ignore(node.number));
                    }
                }
                return;
            }
            10 if self.story.replica(node).is_some() => {
                self.story.operate(node, Operation::HandOver(None));
                return;
            }
            11 => return self.kill_until(NodeId::gateway(self.dice.clone().below(2) as u16), until_ms),
            _ => return self.kill_until(node, until_ms),
        };
        self.cuts.borrow_mut().push((until_ms, cut));
    }

    fn kill_until(&mut self, id: NodeId, until_ms: u64) {
        self.story.kill(id);
        self.boots.push((until_ms, id));
    }

    fn run_for(&mut self, duration_ms: u64) {
        let end_ms = self.story.now_ms() + duration_ms;
        while self.story.now_ms() < end_ms {
            self.story.wait_ms((1 + self.dice.below(200)).min(end_ms - self.story.now_ms()));
            self.take_answers();
            let now_ms = self.story.now_ms();
            self.cuts.borrow_mut().retain(|it| it.0 > now_ms);
            self.boots.extract_if(.., |it| it.0 <= now_ms).for_each(|(_, id)| self.story.boot(id));
            if self.has_traffic {
                self.make_calls();
            }
            if self.has_faults && self.dice.below(20) == 0 {
                self.strike();
            }
        }
    }

    /// The faults end if it takes long.
    fn run_until(&mut self, what: &str, mut is_done: impl FnMut(&mut Self) -> bool) {
        let (began_ms, had_faults) = (self.story.now_ms(), self.has_faults);
        while !is_done(self) {
            self.has_faults &= self.story.now_ms() < began_ms + 10_000;
            if self.story.now_ms() > began_ms + 90_000 {
                let replicas = self.story.nodes().into_iter().filter_map(|id| self.story.replica(id));
                panic!(
                    "still waiting for {what}: {:?}",
                    Vec::from_iter(replicas.filter_map(|it| Some((it.id, it.waiting_for?))))
                );
            }
            self.run_for(100);
        }
        self.has_faults = had_faults;
    }

    fn is_whole(&self, group: Name) -> bool {
        let members = self.story.members(group);
        members.iter().all(|&id| {
            self.story.replica(id).is_some_and(|it| {
                let voters = it.members.iter().filter(|member| member.voter).count();
                it.standing == Standing::Good
                    && !it.lacks_history
                    && it.leader.is_some()
                    && voters == members.len()
            })
        })
    }

    fn add_replica(&mut self, group: Name) {
        let number = self.next_number;
        self.next_number += 1;
        self.revise(|network| network.members_mut(group).unwrap().push(number));
        let (id, skew_ms) = (NodeId { group, number }, self.common_skew_s * 1000);
        self.story.move_clock(id, skew_ms);
        self.skews.push((id, skew_ms));
        self.run_until("a new voter", |it| {
            it.leader(group).map(|leader| it.story.operate(leader, Operation::AddMember(number)));
            it.is_whole(group)
        });
    }

    fn replace_replica(&mut self, group: Name) {
        self.add_replica(group);
        let old = self.dice.pick(&self.story.members(group));
        self.run_until("a removal", |it| {
            let mut peers = it.story.members(group);
            peers.retain(|&id| id != old && it.story.replica(id).is_some());
            match it.leader(group).filter(|&leader| leader != old) {
                Some(leader) => _ = it.story.operate(leader, Operation::RemoveMember(old.number)),
                // As `admin finish` does, and only while they could elect alone.
                None if peers
                    .iter()
                    .filter(|&&id| it.story.replica(id).unwrap().standing == Standing::Good)
                    .count()
                    == 3 =>
                {
                    peers.iter().for_each(|&id| _ = it.story.operate(id, Operation::Ignore(old.number)))
                }
                None => {}
            }
            let lacks_it = |id: &&NodeId| {
                it.story.replica(**id).unwrap().members.iter().all(|it| it.number != old.number)
            };
            peers.iter().filter(lacks_it).count() == 3
        });
        self.boots.retain(|it| it.1 != old);
        self.story.kill(old);
        self.revise(|network| network.members_mut(group).unwrap().retain(|&it| it != old.number));
    }

    /// The survivor has the newest log, so not even a single that was told unprotected is lost.
    fn override_on_the_newest_log(&mut self, group: Name) {
        self.story.wait_until_slot_age(self.dice.pick(&[5, 10, 20, 60, 150, 400, 700]) + self.dice.below(10));
        let members = self.story.members(group).into_iter();
        self.override_on(members.max_by_key(|&id| self.story.replica(id).map(|it| it.sound_end)).unwrap());
    }

    fn override_on(&mut self, survivor: NodeId) {
        let (group, had_faults) = (survivor.group, std::mem::take(&mut self.has_faults));
        self.boots.retain(|it| it.1.group != group);
        self.story.members(group).into_iter().filter(|&id| id != survivor).for_each(|id| self.story.kill(id));
        self.story.boot(survivor);
        let down_ms = self.dice.pick(&[2_000, 2_000, 25_000]);
        self.run_for(down_ms);
        self.revise(|network| *network.members_mut(group).unwrap() = vec![survivor.number]);
        self.run_until("the override", |it| it.story.try_begin_recovery(survivor));
        self.run_until("the recovery", |it| {
            matches!(it.story.recovery(survivor), Some(RecoveryStatus::Done { .. }))
        });
        self.run_for(200);
        self.has_faults = had_faults;
        let alone_ms = self.dice.below(8_000);
        self.run_for(alone_ms);
        (0..2).for_each(|_| self.add_replica(group));
    }

    /// As `add-builder-group` does. One gateway hears of it late.
    fn add_builder_group(&mut self) {
        let (number, mut share_s) = (self.network.builders.len(), 0);
        let builders: Vec<_> = self.network.builders.iter().map(|it| it.name).collect();
        let had_faults = std::mem::take(&mut self.has_faults);
        self.run_until("quiet", |it| {
            it.boots.is_empty()
                && it.cuts.borrow().is_empty()
                && builders.iter().all(|&group| it.is_whole(group))
        });
        // A story confirms the group by withdrawing it first, so no bundle may be on its way meanwhile.
        self.story.wait_ms(3_000);
        while share_s <= self.story.latest_expiry_s() {
            share_s = self.story.latest_expiry_s() + 2;
            self.story.announce(Some(Story::builder(number, share_s)));
        }
        self.story.announce(None);
        let (added, late) = (Story::builder(number, share_s), NodeId::gateway(1));
        self.network.builders.push(added.clone());
        self.story.revise_without(&[late], |network| network.builders.push(added.clone()));
        self.move_clocks(self.story.members(added.name), self.common_skew_s);
        self.story.wait_for("the commits", |story| builders.iter().all(|&group| story.has_committed(group)));
        self.run_until("its founding", |it| it.is_whole(added.name));
        self.has_faults = had_faults;
        self.run_for(35_000);
        self.story.publish(late);
    }

    fn override_on_an_older_log(&mut self) {
        let group = self.dice.pick(&Vec::from_iter(self.network.builders.iter().map(|it| it.name)));
        self.run_until("a whole group", |it| it.is_whole(group));
        let members = self.story.members(group);
        let survivor = self.dice.pick(&members);
        let longest_ms = self.dice.pick(&[500, 3_000, 20_000]);
        let apart_ms = self.dice.below(longest_ms);
        self.cuts.borrow_mut().push((self.story.now_ms() + apart_ms, Cut::Node(survivor)));
        self.run_for(apart_ms);
        self.story.members(group).into_iter().filter(|&id| id != survivor).for_each(|id| self.story.kill(id));
        self.boots.retain(|it| it.1.group != group);
        self.story.wait_ms(400);
        self.override_on(survivor);
    }

    fn move_clocks(&mut self, ids: Vec<NodeId>, by_s: i64) {
        for id in ids {
            self.story.move_clock(id, by_s * 1000);
            self.skews.push((id, by_s * 1000));
        }
    }

    fn correct_clocks(&mut self) {
        self.common_skew_s = 0;
        std::mem::take(&mut self.skews).into_iter().for_each(|(id, by_ms)| self.story.move_clock(id, -by_ms));
    }

    fn episode(&mut self, kinds: &[Episode]) {
        let (group, kind, by_s) =
            (self.any_group(), self.dice.pick(kinds), self.dice.pick(&[-60, -12, 12, 60]));
        if matches!(kind, BadDisk | Replacement | Override) {
            self.run_until("a whole group", |it| it.is_whole(group));
        }
        self.episodes.push(format!("{} ms: {kind:?}, {group}, {by_s} s", self.story.now_ms()));
        match kind {
            Delay => {
                let delay_ms = self.dice.pick(&[1, 10, 25, 26, 50]);
                self.revise(|network| network.delay_ms = delay_ms);
            }
            Retention => {
                let retention_s = self.dice.pick(&[None, Some(1), Some(10)]);
                let max_lifetime_s = self.dice.pick(&[10, 30]);
                self.revise(|it| (it.retention_s, it.max_lifetime_s) = (retention_s, max_lifetime_s));
            }
            PowerCut => {
                let all =
                    if self.dice.below(2) == 0 { self.story.nodes() } else { self.story.members(group) };
                let back_ms = self.story.now_ms() + self.dice.pick(&[0, 3_000, 25_000]);
                all.into_iter().for_each(|id| {
                    let until_ms = back_ms + self.dice.below(1_000);
                    self.kill_until(id, until_ms)
                });
                self.run_for(back_ms - self.story.now_ms());
            }
            BadDisk => {
                let id = self.dice.pick(&self.story.members(group));
                let backup = self.story.back_up(id);
                self.run_for(3_000);
                self.story.kill(id);
                if by_s > 0 {
                    self.story.wipe(id)
                } else {
                    drop(self.story.swap_disk(id, &backup))
                }
                self.story.boot(id);
                self.run_until("a whole group", |it| it.is_whole(group));
            }
            Replacement => self.replace_replica(group),
            Override => self.override_on_the_newest_log(group),
            AllClocks => {
                self.common_skew_s += by_s;
                self.move_clocks(self.story.nodes(), by_s);
                self.run_for(25_000);
            }
            GroupsClocks => {
                self.move_clocks(self.story.members(group), by_s);
                self.run_for(25_000);
            }
            RightClocks => self.correct_clocks(),
            NewBuilder => self.add_builder_group(),
            OverrideBehind => self.override_on_an_older_log(),
        }
        let pause_ms = self.dice.below(6_000);
        self.run_for(pause_ms);
    }

    fn judge(&mut self) {
        self.correct_clocks();
        self.has_faults = false;
        self.run_for(30_000);
        self.has_traffic = false;
        self.run_for(5_000);
        for number in 0..self.transactions.len() {
            let (id, began_ms) = (self.transactions[number].id, self.story.now_ms());
            let mut status = self.story.status(id);
            while matches!(status, Status::Pending(_)) {
                assert!(self.story.now_ms() < began_ms + 200_000, "{number} stays {status:?}");
                self.story.wait_ms(1_000);
                status = self.story.status(id);
            }
            self.hear(number, status, u64::MAX);
            let Transaction { ref signed, told, unrefused, is_acknowledged, .. } = self.transactions[number];
            let ledgers = signed.bundle.ledgers();
            let paid: Vec<_> = ledgers.iter().map(|&it| self.story.balance(it, account(number))).collect();
            let has_landed = paid[0] == Ok(1);
            let story = format!("{number} on {ledgers:?} was {told:?}, is {status:?}, and has paid {paid:?}");
            assert!(paid.iter().all(|it| *it == Ok(has_landed.into())), "{story}");
            assert!(!has_landed || unrefused > 0, "it was refused: {story}");
            assert!(
                !is_acknowledged || !matches!(status, Status::Unknown | Status::Never),
                "it was saved: {story}"
            );
            let is_told_as_applied = told.map(|it| matches!(it.0, Status::Applied { .. }));
            assert!(
                is_told_as_applied.map_or(!has_landed || status == Status::Pruned, |it| it == has_landed),
                "{story}"
            );
            if has_landed && self.dice.below(8) == 0 {
                let receipt = self.story.ask(0, GetReceipt { id }).map(|it| it.verify(&self.network));
                assert!(receipt == Ok(Ok(id)) || receipt == Err(ApiError::Pruned), "{receipt:?}: {story}");
            }
        }
    }
}

fn tell(seed: u64) -> bool {
    let mut medley = Medley::start(seed);
    let kinds: &[Episode] = match seed % 4 {
        0 => &[Delay, Retention, PowerCut, BadDisk, Replacement, OverrideBehind, OverrideBehind],
        1 => &[
            Retention,
            PowerCut,
            Override,
            AllClocks,
            GroupsClocks,
            RightClocks,
            OverrideBehind,
            OverrideBehind,
        ],
        2 => &[Retention, PowerCut, Replacement, AllClocks, AllClocks, GroupsClocks, RightClocks, NewBuilder],
        _ => &[
            Delay,
            Retention,
            PowerCut,
            BadDisk,
            Replacement,
            Override,
            Override,
            AllClocks,
            GroupsClocks,
            RightClocks,
            NewBuilder,
        ],
    };
    let told = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        medley.revise(|network| network.max_lifetime_s = 30);
        (0..7).for_each(|_| medley.episode(kinds));
        medley.judge();
    }));
    match told {
        Ok(()) => println!("seed {seed}: ok"),
        Err(_) => println!("seed {seed} has failed after {:?}", medley.episodes),
    }
    told.is_ok()
}

#[test]
fn no_answer_turns_out_wrong_in_a_medley_of_faults_and_changes() {
    let seeds = std::env::var("MEDLEY_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    assert_eq!(seeds.filter(|&seed| !tell(seed)).collect::<Vec<_>>(), [0; 0], "these seeds have failed");
}
