//! What a seed draws before its run begins: the network, its policies, the traffic and the faults.

use std::{collections::BTreeMap, fmt, num::NonZero, ops::Range, sync::Arc};

use clap::ValueEnum;
use sb_eth::Settings;
use sb_execution::size::{COUNTER_BYTES, cell_bytes};
use sb_ledger::{BlockSize, Order, StandardPolicy};
use sb_protocol::{
    Address, ArchiveSet, ArchiveSets, BuilderInfo, Genesis, GroupKey, Hasher, LedgerInfo, Name, Network,
    NodeId, ScarceEvent, Wallet,
    action::{
        ANYONE,
        kind::{EVM, LOYALTY, MARKETPLACE, PAYMENTS, TICKETING},
    },
    format::Format,
    wire,
};

use crate::{
    dice::Dice,
    // Gain: every seed tests the loss of most disks, and not one in five. The gain in bugs found was not measured.
    // Off because ordinary seeds should mostly test ordinary faults. Turn it on after a change to witnesses or
    // overrides. Journal: journal/going-back.md.
    disaster::Disaster,
    faults::FaultKind,
    liar::{LiarPlan, LiarRole, Lie},
    operator::Change,
    slow_ledger::{self, SlowLedger},
    world::history::StoreFault,
    // Gain: every seed tests wrong clocks, and not one in twenty. The gain in bugs found was not measured. Off
    // because ordinary seeds should mostly test ordinary faults. Turn it on after a change to time or expiry.
    // Journal: journal/bugs/21-wrong-clocks-and-expiry.md, journal/bugs/46-the-simulator-was-kind.md.
    wrong_clocks::Episode,
};

/// Under a small cap, timed bundles take turns to move so many grants to and fro. That is more than are sent
/// in the longest lifetime, so that none waits for another.
pub(crate) const SPARE_GRANTS: u64 = 200;

/// Time enough for the links of a ledger that is down to be set aside, and for later ones to move.
const LONG_OUTAGE_MS: u64 = 25_000;

/// A rush lies between a close and the next cut.
const RUSH_MS: u64 = 250;

/// 20 and 100 Mbit/s.
const LINE_BYTES_PER_MS: [u64; 2] = [2500, 12_500];

/// Narrows what seeds draw, to hunt in one place. The default narrows nothing.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct Focus {
    /// Give every seed these faults, or none, instead of those that it draws.
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    pub faults: Option<Vec<FaultKind>>,
    /// Have the operator make these changes in every seed, instead of those that it draws.
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    pub changes: Option<Vec<Change>>,
    /// Have so many faults in a hundred come with another on archives, instead of as many as a seed draws.
    #[arg(long, value_parser = clap::value_parser!(u64).range(..=100))]
    pub archive_faults_percent: Option<u64>,
    /// Give every seed slots of one second and this delay each way, instead of the timings that it draws.
    #[arg(long)]
    pub delay_ms: Option<u64>,
    /// Give every seed slots of this length, instead of those that it draws.
    #[arg(long, conflicts_with_all = ["delay_ms", "rush"], value_parser = clap::value_parser!(u64).range(1000..=5000))]
    pub slot_ms: Option<u64>,
    /// Have every offer of a link without rounds come in two batches, as from a builder of release 0.3.0.
    #[arg(long)]
    pub batches: bool,
    /// Give every seed one builder group and rounds of this length, or with 0 no rounds, instead of what it draws.
    #[arg(long)]
    pub round_ms: Option<u64>,
    /// Give every seed this retention, instead of the one that it draws.
    #[arg(long)]
    pub retention_s: Option<u32>,
    /// Have every group move all history but so many bytes to a history store.
    #[arg(long)]
    pub keep_bytes: Option<u64>,
    /// Have that store fail from the middle of the faults until the groups have come to rest without it.
    #[arg(long, requires = "keep_bytes", num_args = 0..=1, default_missing_value = "down")]
    pub failing_store: Option<StoreFault>,
    /// Have the faults last longer, and the first ledger that has a link open stay down until they end.
    #[arg(long)]
    pub long_outage: bool,
    /// Run networks of this format, instead of the newest.
    #[arg(long, value_parser = clap::value_parser!(u16).range(i64::from(Format::OLDEST_RUN)..=Format::newest().number.into()))]
    pub format: Option<u16>,
    /// Damage every tail that a gateway gives back, so that an override can only list the singles in it.
    #[arg(long)]
    pub damaged_tails: bool,
    /// Draw from only the first so many kinds of fault. A seed then has the plan that it had before
    /// the others were added.
    #[arg(long)]
    pub fault_kinds: Option<usize>,
    // Gain: covers the quicker election that a closed connection starts. No gain was measured with this switch.
    // Off because a silent death is the harder case. Turn it on after a change to elections or to failure
    // detection. Journal: journal/failover.md.
    /// Have the peers of a process that ends see its connections close, as they do unless its machine
    /// fails too. Without this every death is silent, which costs more time.
    #[arg(long)]
    pub hang_ups: bool,
    /// Have every process stall for a few milliseconds before one call on its host in so many, instead of
    /// as often as a seed draws.
    #[arg(long)]
    pub stall_one_in: Option<NonZero<u64>>,
    /// Put one site of every seed behind a line that carries so much each way, or with 0 none, instead of what it draws.
    #[arg(long)]
    pub line_bytes_per_ms: Option<u64>,
    /// Give every seed clocks that are far off, or a week with every machine off, as one in twenty has anyway.
    #[arg(long)]
    pub wrong_clocks: bool,
    /// Keep those clocks wrong for so many seconds, instead of the time that a seed draws.
    #[arg(long, requires = "wrong_clocks")]
    pub wrong_for_s: Option<u64>,
    // Gain: every such seed has a staircase, and not one in ten. The gain in bugs found was not measured. Off
    // because it leaves out the other ways in which clocks go wrong. Turn it on after a change to how a group
    // doubts its clocks' steps. Journal: journal/small-steps.md.
    /// Have those clocks go wrong by a staircase of small steps, as one episode in ten does anyway.
    #[arg(long, requires = "wrong_clocks", conflicts_with = "wrong_for_s")]
    pub staircase: bool,
    /// Have one such group lie in every seed. The default is drawn, or nobody if the faults are narrowed.
    #[arg(long)]
    pub liar: Option<LiarRole>,
    /// Have a liar tell these kinds of lie, instead of those that it draws.
    #[arg(long, value_delimiter = ',')]
    pub lies: Option<Vec<Lie>>,
    /// End every seed with a disaster, in which most of a group's disks are lost. Otherwise one seed in five
    /// does, unless its faults are chosen. No seed with a liar does.
    #[arg(long)]
    pub disaster: bool,
    /// Give every seed EVM ledgers, or none. Otherwise one seed in four has some, unless its faults or changes are chosen.
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    pub evm: Option<bool>,
    // Gain: only such a seed has a link of thousands of bundles. Off because it takes many times as long. CI runs
    // a few. Turn it on after a change to how a builder drafts or simulates. Journal: journal/stricter-checks.md.
    /// Have every seed's clients send 13,000 bundles within one slot, and aim a fault at the link that takes them.
    #[arg(long, conflicts_with_all = ["evm", "liar", "retention_s", "wrong_clocks"])]
    pub rush: bool,
    // Gain: every seed has rounds and links that overlap for long, and not one in ten of those with rounds. Off because
    // the other faults then begin late. Turn it on after a change to rounds. Journal: journal/rounds-that-do-not-wait.md.
    /// Have one ledger of every seed be slow or far away for a while, at first with no other fault.
    #[arg(long, conflicts_with_all = ["rush", "wrong_clocks"])]
    pub slow_ledger: bool,
}

impl Focus {
    /// Whether a seed draws its own faults, changes and timings.
    fn is_free(&self) -> bool {
        let is_narrowed = self.faults.is_some() || self.fault_kinds.is_some() || self.changes.is_some();
        !(is_narrowed || self.delay_ms.is_some() || self.rush)
    }
}

/// One seed's run, in outline.
pub(crate) struct Plan {
    pub(crate) seed: u64,
    /// As it is founded.
    pub(crate) network: Arc<Network>,
    pub(crate) archives: ArchiveSets,
    pub(crate) genesis: Arc<Genesis>,
    /// Of its EVM ledgers.
    pub(crate) base_fee: u64,
    /// The keys of the issuer, the users and the merchants, in that order.
    pub(crate) wallets: Vec<Wallet>,
    /// Of the ledgers that do not take everything as it comes.
    pub(crate) policies: BTreeMap<Name, StandardPolicy>,
    /// Whether logs, checkpoints and stores are so small that a little traffic reaches all their paths.
    pub(crate) has_tiny_files: bool,
    /// How much history stays on each disk, if there is a history store.
    pub(crate) keep_bytes: Option<u64>,
    pub(crate) failing_store: Option<StoreFault>,
    pub(crate) has_long_outage: bool,
    /// The number of the network's format.
    pub(crate) format: u16,
    pub(crate) has_damaged_tails: bool,
    /// As the network is founded. It has no effect with several builder groups.
    pub(crate) round_ms: u64,
    /// If set, each offer of a whole link comes in two batches, and the last not before this far into the slot.
    pub(crate) batches_until_ms: Option<u64>,
    /// The longest that a healthy disk takes over a job.
    pub(crate) disk_ms: u64,
    /// Every process stalls briefly before one call on its host in so many.
    pub(crate) short_stalls_one_in: Option<u64>,
    /// The number of the nodes that share one line to all others, as a site does, and its bytes in a millisecond.
    pub(crate) line: Option<(u16, u64)>,
    /// For how long there are traffic and faults.
    pub(crate) storm_ms: u64,
    pub(crate) transactions_per_s: u64,
    pub(crate) singles_percent: u64,
    /// How many of the other transactions are among three traders, who spend what they have just received.
    pub(crate) traders_percent: u64,
    /// When clients send a rush of bundles.
    pub(crate) rush_ms: Option<Range<u64>>,
    pub(crate) slow_ledger: Option<SlowLedger>,
    pub(crate) faults: Vec<FaultKind>,
    /// The mean time between two faults.
    pub(crate) fault_gap_ms: u64,
    /// How many of those come with another on archives.
    pub(crate) archive_faults_percent: u64,
    pub(crate) changes: Vec<Change>,
    pub(crate) has_hang_ups: bool,
    pub(crate) episode: Option<Episode>,
    pub(crate) liar: Option<LiarPlan>,
    pub(crate) has_disaster: bool,
}

impl Plan {
    pub(crate) fn draw(seed: u64, focus: &Focus) -> Self {
        let kinds = FaultKind::value_variants().iter().take(focus.fault_kinds.unwrap_or(usize::MAX));
        let dice = &mut Dice::new(seed, "plan");
        let mut network = draw_network(dice);
        if focus.round_ms > Some(0) {
            network.builders.truncate(1);
        }
        let liar = if focus.rush { None } else { LiarPlan::draw(seed, focus, &mut network) };
        let (users, merchants) = (dice.within(4..=12) as usize, 2);
        let wallets: Vec<_> =
            (0..=users + merchants).map(|number| Wallet::derive(seed, "sim", number as u64)).collect();
        let addresses: Vec<_> = wallets.iter().map(Wallet::address).collect();
        let mut genesis = Genesis {
            issuer: addresses[0],
            users: addresses[1..=users].to_vec(),
            merchants: addresses[users + 1..].to_vec(),
            balance: dice.pick(&[50, 150, 150, 1000]),
            accounts_per_ledger: dice.pick(&[0, 50, 400]),
            events: [("final", false), ("opera", true)]
                .map(|(name, numbered)| ScarceEvent {
                    name: Name::new(name),
                    ledger: ledger_name(TICKETING, 0),
                    organizer: addresses[1],
                    seats: dice.within(2..=30),
                    numbered,
                    price: dice.within(1..=15),
                })
                .into(),
            creators: vec![ANYONE],
            ..Genesis::default()
        };
        // A seed that is run as it was found has neither a cap nor a need for grants.
        if focus.fault_kinds.is_none() {
            draw_limits(&mut Dice::new(seed, "limits"), &mut genesis);
        }
        let fussy = dice.some_of(&network.ledgers, 25);
        let share_of_faults = dice.pick(&[15, 40, 40, 100]);
        let changes = if dice.percent(30) { dice.within(1..=2) } else { 0 };
        Self {
            seed,
            policies: fussy.into_iter().map(|ledger| (ledger.name, draw_policy(dice, &genesis))).collect(),
            archives: archive_sets(&network, 1, |_| 0),
            archive_faults_percent: 0,
            network: Arc::new(network),
            genesis: Arc::new(genesis),
            base_fee: Settings::BASE_FEE,
            wallets,
            has_tiny_files: dice.percent(85),
            keep_bytes: focus.keep_bytes,
            failing_store: focus.failing_store,
            has_long_outage: focus.long_outage,
            format: focus.format.unwrap_or(Format::newest().number),
            has_damaged_tails: focus.damaged_tails,
            round_ms: 0,
            batches_until_ms: None,
            disk_ms: dice.pick(&[1, 3, 10]),
            short_stalls_one_in: None,
            line: None,
            storm_ms: dice.within(10_000..=22_000) + if focus.long_outage { LONG_OUTAGE_MS } else { 0 },
            transactions_per_s: dice.pick(&[8, 20, 20, 45]),
            singles_percent: dice.pick(&[20, 50, 80]),
            traders_percent: Dice::new(seed, "traders").pick(&[0, 0, 70]),
            rush_ms: None,
            slow_ledger: None,
            faults: dice.some_of(kinds.copied().take(FaultKind::Stall as usize), share_of_faults),
            fault_gap_ms: dice.pick(&[250, 700, 700, 2000]),
            has_hang_ups: focus.hang_ups,
            episode: None,
            has_disaster: liar.is_none()
                && (focus.disaster || (focus.faults.is_none() && Disaster::is_drawn(seed))),
            liar,
            changes: (0..changes)
                .map(|_| dice.pick(&Change::value_variants()[..=Change::Override as usize]))
                .collect(),
        }
        .with_long_slots(focus)
        .with_stalls(focus)
        .with_inward_loss(focus)
        .with_archives(focus)
        .narrowed(focus)
        .with_episode(focus)
        .with_later_changes(focus)
        .with_evm(focus)
        .with_rush(focus)
        .with_rounds(focus)
        .with_batches(focus)
        .with_slow_ledger(focus)
        .with_line(focus)
    }

    /// A network in which nothing happens by itself.
    pub(crate) fn calm(seed: u64, network: Network, genesis: Genesis) -> Self {
        Self {
            keep_bytes: None,
            failing_store: None,
            has_long_outage: false,
            format: Format::newest().number,
            has_damaged_tails: false,
            seed,
            archives: archive_sets(&network, 1, |_| 0),
            archive_faults_percent: 0,
            network: Arc::new(network),
            genesis: Arc::new(genesis),
            base_fee: Settings::BASE_FEE,
            wallets: Vec::new(),
            policies: BTreeMap::new(),
            has_tiny_files: false,
            round_ms: 0,
            batches_until_ms: None,
            disk_ms: 2,
            short_stalls_one_in: None,
            line: None,
            storm_ms: 0,
            transactions_per_s: 0,
            singles_percent: 0,
            traders_percent: 0,
            rush_ms: None,
            slow_ledger: None,
            faults: Vec::new(),
            fault_gap_ms: 0,
            changes: Vec::new(),
            has_hang_ups: true,
            episode: None,
            liar: None,
            has_disaster: false,
        }
    }

    /// They have dice of their own, and leave alone a seed that was narrowed. A transaction may live for several of them.
    fn with_long_slots(self, focus: &Focus) -> Self {
        let dice = &mut Dice::new(self.seed, "long slots");
        // In format 11, an outage under long slots can keep bundles off a ledger for good.
        let is_free = focus.is_free() && self.format == Format::newest().number;
        let drawn_ms = (dice.percent(6) && is_free).then(|| dice.pick(&[1500, 2000, 3000]));
        let Some(slot_ms) = focus.slot_ms.or(drawn_ms) else { return self };
        let network = Network { slot_ms, max_lifetime_s: 40, ..Network::clone(&self.network) };
        Self { network: Arc::new(network), ..self }
    }

    /// They have dice of their own, so that a seed keeps the rest of its plan. One that is run as it was
    /// found before there were stalls has none.
    fn with_stalls(mut self, focus: &Focus) -> Self {
        let dice = &mut Dice::new(self.seed, "plan of stalls");
        if focus.fault_kinds.is_none_or(|kinds| kinds > FaultKind::Stall as usize) {
            self.short_stalls_one_in = dice.pick(&[None, Some(2000), Some(500), Some(200), Some(100)]);
            if !self.faults.is_empty() && dice.percent(50) {
                self.faults.push(FaultKind::Stall);
            }
        }
        Self { short_stalls_one_in: focus.stall_one_in.map(u64::from).or(self.short_stalls_one_in), ..self }
    }

    /// So has this.
    fn with_inward_loss(mut self, focus: &Focus) -> Self {
        let kind = FaultKind::HardOfHearing;
        if focus.fault_kinds.is_none_or(|kinds| kinds > kind as usize) && !self.faults.is_empty() {
            self.faults.extend(Dice::new(self.seed, "inward loss").some_of([kind], 40));
        }
        self
    }

    /// So has the site that is behind a line.
    fn with_line(self, focus: &Focus) -> Self {
        let dice = &mut Dice::new(self.seed, "line");
        let site = dice.below(3) as u16;
        let drawn = (dice.percent(10) && focus.is_free()).then(|| dice.pick(&LINE_BYTES_PER_MS));
        Self { line: focus.line_bytes_per_ms.or(drawn).filter(|&it| it > 0).map(|it| (site, it)), ..self }
    }

    /// So have the sets of archives, and their faults. Any set but the first may have one archive alone.
    fn with_archives(mut self, focus: &Focus) -> Self {
        let (kind, dice) = (FaultKind::LyingArchive, &mut Dice::new(self.seed, "archives"));
        if focus.fault_kinds.is_none_or(|kinds| kinds > kind as usize) {
            let count = dice.pick(&[1, 1, 1, 2, 3]);
            self.archives =
                archive_sets(
                    &self.network,
                    count,
                    |place| if place < count { place } else { dice.below(count) },
                );
            self.archives.0[1..].iter_mut().for_each(|set| set.members.truncate(dice.pick(&[1, 3, 3, 3])));
            self.archive_faults_percent = dice.pick(&[0, 15, 30, 60]);
            self.faults.extend((!self.faults.is_empty() && dice.percent(40)).then_some(kind));
        }
        Self {
            archive_faults_percent: focus.archive_faults_percent.unwrap_or(self.archive_faults_percent),
            ..self
        }
    }

    /// It has dice of its own, and leaves alone a seed that was narrowed to other faults.
    fn with_episode(mut self, focus: &Focus) -> Self {
        let dice = &mut Dice::new(self.seed, "wrong clocks");
        let is_free = focus.faults.is_none() && focus.fault_kinds.is_none() && self.changes.is_empty();
        if dice.percent(7) && is_free || focus.wrong_clocks {
            let episode = Episode::draw(dice, self.storm_ms, focus.wrong_for_s);
            self.episode = Some(episode.or_staircase(self.seed, focus));
            self.changes = focus.changes.clone().unwrap_or_default();
            let retention_s = dice.pick(&[None, Some(4), Some(20), Some(7 * 86_400)]);
            self.network = Arc::new(Network { retention_s, ..Network::clone(&self.network) });
        }
        self
    }

    /// These have dice of their own too.
    fn with_later_changes(mut self, focus: &Focus) -> Self {
        let dice = &mut Dice::new(self.seed, "later changes");
        if focus.changes.is_none() && focus.fault_kinds.is_none() && self.episode.is_none() {
            self.changes.extend(dice.some_of([Change::RaiseRetention, Change::ReplaceInOutage], 4));
            self.changes.extend(dice.some_of([Change::ReplaceArchive, Change::Override, Change::Restore], 8));
            // A liar signs with its group's first key.
            if self.liar.is_none() && Dice::new(self.seed, "keys").percent(10) {
                self.changes.insert(0, Change::ChangeKey);
            }
            // It comes last, and no disaster follows, since a restore cannot take back a ledger that has left.
            let may_leave = self.liar.is_none() && !self.has_disaster && self.network.ledgers.len() > 2;
            if may_leave && Dice::new(self.seed, "departures").percent(10) {
                self.changes.push(Change::Leave);
            }
        }
        let retention_s = focus.retention_s.or(self.network.retention_s);
        let retention_s = retention_s.or(self.changes.contains(&Change::RaiseRetention).then_some(4));
        self.network = Arc::new(Network { retention_s, ..Network::clone(&self.network) });
        self
    }

    /// So have the EVM ledgers. They take the places of payments and ticketing ledgers, under the same names.
    fn with_evm(self, focus: &Focus) -> Self {
        let dice = &mut Dice::new(self.seed, "evm");
        let is_free = focus.faults.is_none() && focus.fault_kinds.is_none() && focus.changes.is_none();
        if !focus.evm.unwrap_or(dice.percent(25) && is_free) || focus.rush {
            return self;
        }
        let mut network = Network::clone(&self.network);
        let surely = dice.pick(&[PAYMENTS, TICKETING].map(|kind| ledger_name(kind, 0)));
        for ledger in network.ledgers.iter_mut().filter(|it| [PAYMENTS, TICKETING].contains(&it.kind)) {
            if ledger.name == surely || dice.percent(50) {
                ledger.kind = EVM;
            }
        }
        Self { network: Arc::new(network), base_fee: dice.pick(&[0, Settings::BASE_FEE]), ..self }
    }

    /// A rush needs one builder group, slots of a second, and room on two ledgers of money. To save time, it
    /// draws no change, disaster or wrong clocks.
    fn with_rush(mut self, focus: &Focus) -> Self {
        if !focus.rush {
            return self;
        }
        let dice = &mut Dice::new(self.seed, "rush");
        let mut network =
            Network { slot_ms: 1000, max_lifetime_s: 40, retention_s: None, ..Network::clone(&self.network) };
        network.builders.truncate(1);
        if network.ledger(ledger_name(PAYMENTS, 1)).is_none() {
            network.ledgers.push(ledger_info(PAYMENTS, 1, vec![0, 1, 2]));
        }
        self.policies.values_mut().for_each(|policy| policy.block_size = BlockSize::default());
        let from_ms = dice.within(4..=7) * 1000 + 600;
        Self {
            archives: archive_sets(&network, 1, |_| 0),
            network: Arc::new(network),
            changes: focus.changes.clone().unwrap_or_default(),
            episode: None,
            has_disaster: focus.disaster,
            rush_ms: Some(from_ms..from_ms + RUSH_MS),
            ..self
        }
    }

    /// Rounds have dice of their own too. A seed that is run as it was found has none, nor has one with a rush.
    /// Some networks are switched to or from them under load, or lose them to a second builder group.
    fn with_rounds(mut self, focus: &Focus) -> Self {
        let dice = &mut Dice::new(self.seed, "rounds");
        let is_free = focus.fault_kinds.is_none() && !focus.rush;
        let drawn_ms =
            if dice.percent(85) && is_free { draw_round_ms(dice, self.network.slot_ms) } else { 0 };
        self.round_ms = focus.round_ms.unwrap_or(drawn_ms).min(self.network.slot_ms);
        let may_have_rounds = focus.round_ms.map_or(is_free, |it| it > 0) && self.network.builders.len() == 1;
        if may_have_rounds && focus.changes.is_none() && self.episode.is_none() && !focus.rush {
            let changes = [Change::SetRounds, Change::SetRounds, Change::AddBuilder];
            self.changes.splice(..0, dice.some_of(changes, 8));
        }
        for ledger in dice.some_of(&self.network.ledgers, if self.round_ms > 0 { 15 } else { 0 }) {
            self.policies.entry(ledger.name).or_default().singles_wait_for_cut = true;
        }
        self
    }

    fn with_batches(self, focus: &Focus) -> Self {
        let dice = &mut Dice::new(self.seed, "batches");
        // Half of the networks that have yet to be switched get them too.
        let has_batches = dice.percent(50) && self.format == Format::OLDEST_RUN || focus.batches;
        Self {
            batches_until_ms: has_batches.then(|| self.network.slot_ms * dice.pick(&[0, 4, 10]) / 100),
            ..self
        }
    }

    /// It has dice of its own, and leaves alone a seed that was narrowed. The storm is longer, since other faults begin late.
    fn with_slow_ledger(mut self, focus: &Focus) -> Self {
        let dice = &mut Dice::new(self.seed, "slow ledger");
        let is_free = focus.faults.is_none() && focus.fault_kinds.is_none() && focus.changes.is_none();
        let is_plain = self.episode.is_none() && self.rush_ms.is_none() && !self.has_long_outage;
        let has_rounds = self.round_ms > 0 && self.network.builders.len() == 1;
        if dice.percent(10) && is_free && is_plain && has_rounds || focus.slow_ledger {
            self.storm_ms += slow_ledger::ALONE_MS;
            self.slow_ledger = Some(SlowLedger::draw(dice, &self.network, self.storm_ms));
        }
        self
    }

    fn narrowed(mut self, focus: &Focus) -> Self {
        let Focus { faults, changes, delay_ms, .. } = focus.clone();
        if let Some(delay_ms) = delay_ms {
            self.network = Arc::new(Network { slot_ms: 1000, delay_ms, ..Network::clone(&self.network) });
        }
        Self { faults: faults.unwrap_or(self.faults), changes: changes.unwrap_or(self.changes), ..self }
    }

    /// Promise 5. A single may have to wait for a cut, so a slot of over a second adds the difference.
    pub(crate) fn single_within_ms(&self) -> u64 {
        1000 + self.network.slot_ms.max(1000)
    }

    /// Whether no machine fails. A ledger may be slow.
    pub(crate) fn is_calm(&self) -> bool {
        let loses_machines = |change: &Change| {
            matches!(
                change,
                Change::ReplaceMachine | Change::Override | Change::ReplaceInOutage | Change::Restore
            )
        };
        self.faults.is_empty()
            && !self.has_long_outage
            && self.episode.is_none()
            && !self.changes.iter().any(loses_machines)
    }

    /// The EVM ledgers that the network is founded with.
    pub(crate) fn evm_ledgers(&self) -> Vec<Name> {
        self.network.ledgers.iter().filter(|it| it.kind == EVM).map(|it| it.name).collect()
    }

    /// Whether only some may create things.
    pub(crate) fn is_closed(&self) -> bool {
        !self.genesis.creators.contains(&ANYONE)
    }

    /// Whether the traffic can fill a ledger's state.
    pub(crate) fn has_small_cap(&self) -> bool {
        self.genesis.state_cap_bytes < Genesis::STATE_CAP_BYTES
    }

    /// The ledger or builder group that lies.
    pub(crate) fn lying_group(&self) -> Option<Name> {
        self.liar.as_ref()?.group()
    }

    pub(crate) fn is_lying_gateway(&self, number: u16) -> bool {
        self.liar.as_ref().is_some_and(|liar| liar.has(NodeId::gateway(number)))
    }

    pub(crate) fn policy(&self, ledger: Name) -> StandardPolicy {
        self.policies.get(&ledger).cloned().unwrap_or_default()
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Network { slot_ms, delay_ms, max_lifetime_s, retention_s, gateways, .. } = &*self.network;
        let size = |group| self.network.members(group).map_or(0, <[_]>::len);
        let groups: Vec<_> = self.network.groups().map(|group| format!("{group} x{}", size(group))).collect();
        write!(
            f,
            "{}, gateway x{}; slot {slot_ms} ms, delay {delay_ms} ms, ",
            groups.join(", "),
            gateways.len()
        )?;
        write!(f, "round {} ms, ", self.round_ms)?;
        self.line.iter().try_for_each(|(site, rate)| write!(f, "site {site} at {rate} bytes a ms, "))?;
        write!(f, "disk {} ms, lifetime {max_lifetime_s} s, retention {retention_s:?}; ", self.disk_ms)?;
        for ArchiveSet { name, members, groups } in &self.archives.0 {
            write!(f, "{name} x{} for {groups:?}; ", members.len())?;
        }
        if !self.evm_ledgers().is_empty() {
            write!(f, "EVM on {:?}, base fee {}; ", self.evm_ledgers(), self.base_fee)?;
        }
        let openness = if self.is_closed() { "closed" } else { "open" };
        write!(f, "{openness}, state cap {} bytes; ", self.genesis.state_cap_bytes)?;
        write!(f, "{} tx/s for {} ms; ", self.transactions_per_s, self.storm_ms)?;
        write!(f, "{:?} every {} ms, ", self.faults, self.fault_gap_ms)?;
        write!(f, "{}% on archives too; changes {:?}", self.archive_faults_percent, self.changes)?;
        self.short_stalls_one_in
            .iter()
            .try_for_each(|calls| write!(f, "; a short stall in {calls} calls"))?;
        self.batches_until_ms.iter().try_for_each(|close_ms| write!(f, "; batches until {close_ms} ms"))?;
        self.rush_ms.iter().try_for_each(|rush_ms| write!(f, "; a rush at {rush_ms:?} ms"))?;
        self.slow_ledger.iter().try_for_each(|slow| write!(f, "; {slow:?}"))?;
        self.episode.iter().try_for_each(|episode| write!(f, "; {episode:?}"))?;
        self.liar.iter().try_for_each(|liar| write!(f, "; {liar}"))
    }
}

fn draw_network(dice: &mut Dice) -> Network {
    let mut kinds = vec![(PAYMENTS, 0), (TICKETING, 0)];
    kinds.extend(dice.some_of([(PAYMENTS, 1), (MARKETPLACE, 0), (LOYALTY, 0)], 45));
    let (builders, gateways) = (dice.pick(&[1, 1, 2, 3]), dice.pick(&[1, 2, 2, 3]));
    let slot_ms = dice.pick(&[1000, 1000, 1000, 500, 250, 100]);
    // Deadlines shrink with the slot, and leave room only for a delay that is small beside it.
    let delay_ms = dice.pick(&[0, 0, slot_ms / 200, slot_ms / 50]);
    let (max_lifetime_s, retention_s) =
        (dice.pick(&[6, 12, 40]), dice.percent(12).then(|| dice.pick(&[1, 4])));
    let mut members = || (0..dice.pick(&[3, 3, 3, 5])).collect();
    Network {
        name: Name::new("simulated"),
        revision: 1,
        slot_ms,
        delay_ms,
        max_lifetime_s,
        retention_s,
        ledgers: kinds.into_iter().map(|(kind, number)| ledger_info(kind, number, members())).collect(),
        builders: (0..builders).map(|number| builder_info(number, members(), 0)).collect(),
        gateways: (0..gateways).collect(),
        key_changes: Default::default(),
        departures: Default::default(),
    }
}

/// Mostly a new network's share of a slot.
pub(crate) fn draw_round_ms(dice: &mut Dice, slot_ms: u64) -> u64 {
    slot_ms * dice.pick(&[4, 4, 4, 4, 1, 20, 100]) / 100
}

/// So many sets of three. `set_of` gives the number of a group's set, by the group's place.
fn archive_sets(network: &Network, count: u64, mut set_of: impl FnMut(u64) -> u64) -> ArchiveSets {
    let set = |number| ArchiveSet {
        name: Name::new(&format!("archive-{number}")),
        members: vec![0, 1, 2],
        groups: Vec::new(),
    };
    let mut sets = Vec::from_iter((0..count).map(set));
    (0..).zip(network.groups()).for_each(|(place, group)| sets[set_of(place) as usize].groups.push(group));
    ArchiveSets(sets)
}

fn draw_limits(dice: &mut Dice, genesis: &mut Genesis) {
    genesis.least_balance = dice.pick(&[0, 1, 1]);
    if dice.percent(30) {
        genesis.creators = dice.some_of(genesis.users.iter().copied(), 50);
    }
    if dice.percent(30) {
        // Besides its accounts a ledger opens with 700 to 2,500 bytes, so some are full from the start.
        let accounts = genesis.users.len() as u64 + genesis.least_balance * genesis.other_account_count();
        genesis.state_cap_bytes = accounts * COUNTER_BYTES + dice.within(700..=3000);
        genesis.creators.extend((0..SPARE_GRANTS).map(spare_account));
        genesis.state_cap_bytes += SPARE_GRANTS * cell_bytes(&wire::encode(&true));
    }
}

/// An account that only the timed bundles touch.
pub(crate) fn spare_account(number: u64) -> Address {
    let mut address = [1; 20];
    address[..8].copy_from_slice(&number.to_be_bytes());
    Address(address)
}

fn draw_policy(dice: &mut Dice, genesis: &Genesis) -> StandardPolicy {
    let small = BlockSize { singles: dice.within(2..=12) as u32, parts: dice.within(2..=12) as u32 };
    StandardPolicy {
        deny: dice.some_of(genesis.users.last().copied(), 50).into_iter().collect(),
        deny_assets: dice.some_of([Genesis::merchant_asset(1)], 30).into_iter().collect(),
        block_size: if dice.percent(40) { small } else { BlockSize::default() },
        order: dice.pick(&[Order::Offered, Order::Reversed, Order::ById]),
        ..StandardPolicy::default()
    }
}

fn ledger_name(kind: Name, number: usize) -> Name {
    Name::new(&format!("{kind}-{number}"))
}

pub(crate) fn ledger_info(kind: Name, number: usize, members: Vec<u16>) -> LedgerInfo {
    let name = ledger_name(kind, number);
    LedgerInfo { name, kind, key: group_key(name).public(), members }
}

pub(crate) fn builder_info(number: usize, members: Vec<u16>, from_expiry_s: u32) -> BuilderInfo {
    let name = Name::new(&format!("builder-{number}"));
    BuilderInfo { name, key: group_key(name).public(), members, from_expiry_s }
}

pub(crate) fn group_key(group: Name) -> GroupKey {
    GroupKey::from_secret(Hasher::new("sim-key").name(group).finish().0)
}

/// The key that the revision with this number brings to `group`.
pub(crate) fn later_key(group: Name, revision: u64) -> GroupKey {
    GroupKey::from_secret(Hasher::new("sim-key").name(group).number(revision).finish().0)
}
