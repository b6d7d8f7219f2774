"""Chooses the faults. It harms several groups at once, each only when it has wholly recovered from its last fault."""
import asyncio
import random
import time

from clients import MARKET, MONEY, NARROW, POINTS, TICKETS
from crashes import amnesia, crash, pause, strand
from growth import add_builder_group
from splits import all_splits, failovers, gateway_with_a_wrong_clock, ids, successor

CRASHES_AT_ONCE, SPLITS_AT_ONCE = 3, 2
GROWTH_S = 6


class Nemesis:
    def __init__(self, network, health, faults):
        self.network, self.health, self.faults, self.harmed = network, health, faults, set()

    async def crash(self, group, dice):
        leader = (await self.health()).get(group, {}).get("leader")
        nodes = dice.sample(self.network.groups[group], len(self.network.groups[group]))
        nodes.sort(key=lambda node: node.id != f"{group}/{leader}")
        whom, victims = dice.choice([("leader", nodes[:1])] * 3 + [("follower", nodes[-1:])] + [("all", nodes)] * 2
                                    + [("majority", nodes[:len(nodes) // 2 + 1])])
        how = dice.choice(["pause"] * 3 + ["crash"] * 4 + ["amnesia"] + ["strand"] * 4 * group.startswith("builder"))
        disk = dice.choice(["kept", "kept", "empty", "old", "damaged"]) if how != "pause" else "kept"
        if group == "gateway":
            whom, victims, how, disk = "one", nodes[:1], dice.choice(["pause", "crash"]), "kept"
        elif how in ("amnesia", "strand"):
            whom, victims = "all", nodes
        fault = {"what": f"{how} {whom}, disk {disk}", "nodes": ids(victims), "start": time.time()}
        match how:
            case "pause": await pause(victims, dice)
            case "crash": await crash(victims, dice, disk)
            case "amnesia": await amnesia(victims, dice, disk)
            case "strand": await strand(victims, dice, disk, self.health)
        return fault

    def dealer(self, kinds):
        """Deals from a deck, so that a run has every kind."""
        deck = []

        async def strike(group, dice):
            nodes = dice.sample(self.network.groups[group], len(self.network.groups[group]))
            leader = await successor(nodes)
            nodes.sort(key=lambda node: node is not leader)
            deck[:] = deck or dice.sample(kinds, len(kinds))
            kind = deck.pop()
            return {"what": kind.__name__.replace("_", " "), "start": time.time()} | await kind(self.network, nodes, dice)
        return strike

    async def lane(self, strike, targets, dice, until):
        while await asyncio.sleep(dice.uniform(0, 2), time.time() < until):
            if not (calm := [group for group in targets if group not in self.harmed]):
                continue
            self.harmed.add(group := dice.choices(calm, [3 if name.startswith("builder") else 1 for name in calm])[0])
            fault = await strike(group, dice)
            await asyncio.sleep(0.5)
            recovered = await self.network.recovered(self.network.groups[group])
            self.faults.append(fault | {"group": group, "end": time.time()})
            if not recovered:
                return
            self.harmed.remove(group)

    async def phase(self, seed, length_s, lanes):
        until = time.time() + length_s
        await asyncio.gather(*(self.lane(*lane, random.Random(f"{seed}/{number}"), until) for number, lane in enumerate(lanes)))

    def builders(self): return [group for group in sorted(self.network.groups) if group.startswith("builder")]

    async def storm(self, seed, length_s):
        everyone = sorted(self.network.groups)
        splits = self.dealer(all_splits(self.network.replicas)), self.network.replicated()
        await self.phase(seed, length_s, [(self.crash, everyone)] * CRASHES_AT_ONCE + [splits] * SPLITS_AT_ONCE)

    async def failovers(self, seed, length_s):
        """The groups that a swap needs stay healthy, so that its wait can be judged. The other ledgers do not."""
        await self.phase(f"{seed}/failovers", length_s, [
            (self.dealer(failovers(self.network.replicas)), self.builders() + MONEY),
            (self.crash, [TICKETS, MARKET, POINTS, NARROW]),
            (lambda group, dice: gateway_with_a_wrong_clock(self.network.groups[group], dice), ["gateway"])])

    async def growth(self, seed):
        """Builders and gateways crash while a builder group is added, and then the new group does."""
        said_before = len(self.network.admin_log.read_text())
        added, _ = await asyncio.gather(add_builder_group(self.network, random.Random(f"{seed}/growth")),
                                        self.phase(f"{seed}/growing", GROWTH_S, [(self.crash, self.builders() + ["gateway"])]))
        self.faults.append(added)
        if self.network.asks_for_finish(said_before):
            await self.network.change("finish")
        await self.phase(f"{seed}/grown", GROWTH_S, [(self.crash, self.builders()[-1:])])
