"""Estimates bundles' waits under several designs of rounds. rounds-that-do-not-wait.md has the results and what is left out.

It runs no node. Each step takes a time that is drawn at random, and does not depend on the round's size. Times are in ms.
"""

import bisect
import math
import random
from dataclasses import dataclass, field, replace

SLOT, BEAT, GO_ON, LONGEST, RUN = 1000.0, 40.0, 10.0, 450.0, 40_000.0
NEVER = math.inf


@dataclass(frozen=True)
class Design:
    name: str
    # When the next round may begin: once "all" votes are in, the "prompt" ones, the round is "logged", or it is "decided".
    next_after: str
    # Whether a ledger that has yet to answer a question is left out.
    one_question: bool = False
    # Whether the bundles of a late read get a round of their own when it comes.
    keeps_reads: bool = False
    links_overlap: bool = True


CHOSEN = Design("chosen", "logged", keeps_reads=True)
DESIGNS = [
    Design("format 11", "all", one_question=True, links_overlap=False),
    Design("late voters are left out", "prompt", one_question=True),
    Design("each beat, on the free ledgers", "logged", one_question=True),
    replace(CHOSEN, name="chosen, but late reads are dropped", keeps_reads=False),
    replace(CHOSEN, name="chosen, but one link at a time", links_overlap=False),
    replace(CHOSEN, name="chosen, if every round is contended", next_after="decided"),
    CHOSEN,
]


@dataclass(frozen=True)
class Weather:
    name: str
    # The means of saving, a read, a ledger's commit, the builder's entry for a round, and its decision.
    means: tuple[float, float, float, float, float]
    has_long_turns: bool = False
    # These two are of ledger 0, which has 39% of the bundles where either is set.
    fsync: float = 0
    away: float = 0


QUIET = Weather("quiet", (10, 1, 3, 3, 3))
CLOUD = Weather("cloud", (64, 11, 31, 23, 13), has_long_turns=True)
WEATHERS = [
    CLOUD,
    replace(CLOUD, name="cloud, if more rounds make each step a fifth slower", means=(77, 13, 37, 28, 16)),
    replace(CLOUD, name="cloud, if saving took 20 and each other step half as long", means=(20, 6, 16, 12, 7)),
    QUIET,
    *(replace(QUIET, name=f"fsync + {ms}", fsync=ms) for ms in (100, 250, 350, 500)),
    replace(QUIET, name="150 away", away=150),
]


@dataclass
class Ledger:
    weather: Weather
    dice: random.Random
    is_slow: bool
    turn_starts: list[float] = field(default_factory=list)
    turn_ends: list[float] = field(default_factory=list)
    cuts: dict[int, float] = field(default_factory=dict)
    busy_until: float = 0

    def __post_init__(self) -> None:
        self.away = self.weather.away * self.is_slow
        # Each replica of a slow ledger writes without a pause, at a pace and in a phase of its own.
        self.disks = [(self.weather.fsync + self.dice.uniform(2, 12), self.dice.uniform(0, SLOT)) for _ in range(3)]

    def awake(self, at: float) -> float:
        last = bisect.bisect(self.turn_starts, at) - 1
        return max(at, self.turn_ends[last]) if last >= 0 else at

    def commit(self, at: float) -> float:
        if self.is_slow and self.weather.fsync:
            return sorted(at + (phase - at) % period + period for period, phase in self.disks)[1]
        return self.awake(self.awake(at) + 2 * self.away + draw(self.dice, self.weather.means[2]))

    def read(self, at: float, slot: int) -> float:
        cut = self.cuts.setdefault(slot, self.commit(slot * SLOT))
        return self.awake(max(at + self.away, cut)) + self.away + draw(self.dice, self.weather.means[1])

    def vote(self, at: float, slot: int) -> tuple[float, bool]:
        """When its answer to an offer arrives, and whether the offer came before the seal."""
        if at + self.away >= (slot + 1) * SLOT:
            return at + 2 * self.away, False
        return self.commit(at + self.away) + self.away, True


@dataclass
class Bundle:
    sent: float
    ready: float
    ledgers: tuple[int, ...]
    final: float = NEVER


def draw(dice: random.Random, mean: float) -> float:
    return dice.gammavariate(6, mean / 6)


def pick_ledgers(weather: Weather, dice: random.Random) -> tuple[int, ...]:
    def skewed(first: int, count: int, skew: float) -> int:
        return first + dice.choices(range(count), [(place + 1) ** -skew for place in range(count)])[0]

    if not weather.has_long_turns:
        return (0 if dice.random() < 0.39 else skewed(1, 3, 1), skewed(4, 3, 1), skewed(7, 5, 1))
    # The bundles of scenarios/cloud.toml. Payments begin at 0, ticketing at 10, marketplaces at 18 and loyalty at 24.
    kinds = [(0, skewed(18, 6, 2), skewed(24, 6, 2)), (2, 12, skewed(18, 6, 2), skewed(24, 6, 2)), (0, 10), (1, 11)]
    return dice.choices([*kinds, (3, skewed(18, 6, 1.2), skewed(24, 6, 1.2))], [2, 1, 5, 1, 6])[0]


def worth_waiting(bundles: list[Bundle], answers: dict[int, float], asked: float, length: float) -> float:
    """Format 11's rule: go on once waiting has cost the other bundles as much as missing the round costs the late ones."""
    own = sorted(max(answers[ledger] for ledger in it.ledgers) for it in bundles)
    for ready, (heard, following) in enumerate(zip(own, own[1:], strict=False), 1):
        until = max(heard + (len(own) - ready) * length / ready, asked + GO_ON)
        if until < following:
            return until
    return own[-1]


class Run:
    def __init__(self, design: Design, weather: Weather, seed: int) -> None:
        self.design, self.weather, self.dice = design, weather, random.Random(seed)
        dice, is_slow = self.dice, bool(weather.fsync or weather.away)
        self.ledgers = [Ledger(weather, dice, is_slow and place == 0) for place in range(30)]
        for place, ledger in enumerate(self.ledgers if weather.has_long_turns else []):
            at, a_second = 0.0, {0: 6, 1: 6, 3: 3, 10: 3, 11: 3}.get(place, 0.5)
            while at < 2 * RUN:
                ledger.turn_starts.append(at := at + dice.expovariate(a_second / 1000))
                ledger.turn_ends.append(at := at + 10 + dice.expovariate(1 / 17))
        sent = [dice.uniform(0, RUN) for _ in range(int(RUN / 2))]
        self.bundles = [Bundle(at, at + draw(dice, weather.means[0]), pick_ledgers(weather, dice)) for at in sent]
        self.coming = sorted(self.bundles, key=lambda it: -it.ready)
        self.usual_vote = weather.means[2]
        self.rounds, self.link_ends, self.slow_slot = 0, 0.0, -1

    def offer(self, bundles: list[Bundle], read: float, slot: int) -> tuple[float, dict[int, float]]:
        """Logs a round and decides its bundles. Returns when it was offered, and when each ledger answered."""
        self.rounds += 1
        offered = read + draw(self.dice, self.weather.means[3])
        votes = {place: self.ledgers[place].vote(offered, slot) for place in sorted({place for it in bundles for place in it.ledgers})}
        deadline = offered + LONGEST + 2 * self.usual_vote + (0 if self.design.next_after == "all" else SLOT)
        deciding = draw(self.dice, self.weather.means[4])
        for place, (at, _) in votes.items():
            self.ledgers[place].busy_until = at
        for it in bundles:
            last = max(votes[place][0] for place in it.ledgers)
            if last <= deadline and all(votes[place][1] for place in it.ledgers):
                it.final = last + deciding
            else:
                it.ready = min(last, deadline) + deciding
            self.link_ends = max(self.link_ends, min(last, deadline))
        return offered, {place: min(at, deadline) for place, (at, _) in votes.items()}

    def round(self, bundles: list[Bundle], now: float, slot: int) -> float:
        """Runs one round, and returns when the next may begin."""
        design, end = self.design, (slot + 1) * SLOT
        reads = {place: self.ledgers[place].read(now, slot) for place in sorted({place for it in bundles for place in it.ledgers})}
        length = max(BEAT, sum(self.weather.means[1:]))
        if design.keeps_reads:
            go_on = min(max(reads.values()), now + GO_ON + 2 * (sorted(reads.values())[(len(reads) - 1) // 2] - now))
        elif design.next_after == "all" and self.ledgers[0].is_slow and 0 in reads and self.weather.fsync + self.weather.away > 100:
            go_on, self.slow_slot = min(max(reads.values()), now + LONGEST), slot
        else:
            go_on = worth_waiting(bundles, reads, now, length)
        by_time: dict[float, list[Bundle]] = {}
        for it in bundles:
            by_time.setdefault(max(go_on, *(reads[place] for place in it.ledgers)), []).append(it)
        for place, at in reads.items():
            self.ledgers[place].busy_until = at
        following = go_on
        for at, some in sorted(by_time.items()):
            if at + self.weather.means[3] >= end or at > go_on and not design.keeps_reads:
                for it in some:
                    it.ready = min(at, end) if design.keeps_reads else go_on
                continue
            offered, votes = self.offer(some, at, slot)
            if at == go_on:
                voted, young = max(votes.values()), offered + max(BEAT, 2 * self.usual_vote)
                decided = min(voted, young) + self.weather.means[4] + self.usual_vote
                prompt = worth_waiting(some, votes, offered, length)
                following = {"all": voted, "prompt": prompt, "logged": offered, "decided": decided}[design.next_after]
        return following

    def run(self) -> None:
        now, last_slot = 0.0, 0
        pending: list[Bundle] = []
        while now < RUN + 5 * SLOT:
            slot, next_beat = int(now // SLOT), (now // BEAT + 1) * BEAT
            if slot != last_slot and not self.design.links_overlap and now < self.link_ends:
                now = self.link_ends
                continue
            last_slot = slot
            while self.coming and self.coming[-1].ready <= now:
                pending.append(self.coming.pop())
            out = {place for place, it in enumerate(self.ledgers) if self.design.one_question and it.busy_until > now}
            out |= {0} if self.slow_slot == slot else set()
            drafted = [it for it in pending if it.ready <= now and out.isdisjoint(it.ledgers)]
            if drafted and now + 2 * self.weather.means[3] < (slot + 1) * SLOT:
                next_beat = max(next_beat, self.round(drafted, now, slot))
                pending = [it for it in pending if it.final == NEVER]
            now = next_beat


def summary(bundles: list[Bundle]) -> str:
    waits = sorted(it.final - it.sent for it in bundles)
    shown = (waits[min(int(len(waits) * share), len(waits) - 1)] for share in (0.5, 0.99, 1))
    return " / ".join("never" if wait == NEVER else f"{wait:,.0f}" for wait in shown)


def main() -> None:
    for weather in WEATHERS:
        print(f"{weather.name}: half / p99 / longest, and rounds a second")
        for design in DESIGNS:
            runs = [Run(design, weather, seed) for seed in range(3)]
            for run in runs:
                run.run()
            bundles = [it for run in runs for it in run.bundles]
            kinds = [[it for it in bundles if (runs[0].ledgers[0].is_slow and 0 in it.ledgers) == slow] for slow in (False, True)]
            rate = sum(run.rounds for run in runs) * 1000 / RUN / len(runs)
            print(f"  {design.name:38} {rate:3.0f}  " + "   on the slow ledger: ".join(summary(it) for it in kinds if it), flush=True)


if __name__ == "__main__":
    main()
