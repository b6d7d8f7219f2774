"""Two EVM ledgers under load and faults. Exit status 1 means that a safety promise broke, and 2 that only the wall clock was missed."""

import argparse
import asyncio
import json
import random
import sys
import time
from collections import Counter
from pathlib import Path

import aiohttp
import crashes
from bucket import MOODS, Bucket
from cables import both_ways
from evm_clients import PATIENCE_S, SEATS, Clients
from evm_lies import every_lie_is_caught
from evm_promises import EXPECTED_TO_FAIL, SAFETY, History, code, singles_take_2_s
from evm_wire import BUILT_IN, EVM_LEDGERS, ISSUER, PAYING, SELLING, Json, write_genesis
from network import RETENTION_S, Network, Node

BUILDER, GATEWAY = "builder-0", "gateway"
PORTS = range(9000, 9900)
HARMS = ["kill", "pause", "cut", "empty", "old", "amnesia", "kill-all", "pause-all", "cut-all"]
STORIES = [f"{harm}:{group}" for group in (*EVM_LEDGERS, BUILDER) for harm in HARMS] + [f"{harm}:{GATEWAY}" for harm in HARMS[:3]]
STORIES += ["strand:", f"strand:{PAYING}", f"strand:{SELLING}", "flood:singles", "flood:heavy", "flood:parts", "flood:reads", "rounds:"]


class Stories:
    def __init__(self, network: Network, clients: Clients, options: argparse.Namespace) -> None:
        self.network, self.clients, self.options, self.dice = network, clients, options, random.Random(options.seed)

    async def tell(self, story: str) -> None:
        harm, target = story.split(":")
        fault: Json = {"name": story, "began": time.time(), "harms": []}
        if harm == "flood":
            await self.flood(target)
        elif harm == "strand":
            await self.strand(target)
        elif harm == "rounds":
            await self.change_rounds()
        elif harm == "upgrade":
            fault["harms"] = [*EVM_LEDGERS, BUILT_IN]
            await self.upgrade()
        elif target == GATEWAY:
            gateway = self.dice.choice(self.clients.gateways)
            fault["harms"] = [gateway.id]
            await self.strike(harm, [gateway])
        else:
            nodes = self.network.groups[target]
            leaders = [node for node in nodes if await node.leads()]
            nodes = sorted(nodes, key=lambda node: node not in leaders)
            fault["harms"] = [target] if harm.endswith(("-all", "amnesia")) else []
            await self.strike(harm.removesuffix("-all"), nodes if fault["harms"] else nodes[:1])
        await self.network.recovered(self.network.groups[target] if target in EVM_LEDGERS else self.network.nodes)
        self.clients.record["faults"].append(fault | {"ended": time.time()})
        await asyncio.sleep(2)

    async def strike(self, harm: str, victims: list[Node]) -> None:
        if harm == "pause":
            await crashes.pause(victims, self.dice)
        elif harm == "amnesia":
            await crashes.amnesia(victims, self.dice, self.dice.choice(["empty", "old"]))
        elif harm == "cut":
            ways = both_ways(victims, [node for node in self.network.nodes if node not in victims])
            await crashes.bad_moment(self.dice)
            await self.network.cables.cut(ways)
            await asyncio.sleep(self.dice.uniform(1, 4))
            await self.network.cables.mend(ways, reset=self.dice.random() < 0.5)
        else:
            await crashes.crash(victims, self.dice, "kept" if harm == "kill" else harm)

    async def change_rounds(self) -> None:
        for round_ms in (0, 10, 0, 500, 0, 40 if self.options.round_ms is None else self.options.round_ms):
            await crashes.bad_moment(self.dice)
            self.network.edit("round_ms", round_ms)
            await self.network.change("finish")
            await asyncio.sleep(1.5)

    async def upgrade(self) -> None:
        """One host at a time gets the new program. Then the format is switched, and rounds are turned on."""
        self.network.binary = self.options.binary.resolve()
        for address in sorted({node.ports["address"] for node in self.network.nodes}):
            for node in (nodes := [node for node in self.network.nodes if node.ports["address"] == address]):
                node.binary = self.network.binary
            await crashes.crash(nodes, self.dice)
            await self.network.recovered(self.network.nodes)
            await asyncio.sleep(4)
        await self.network.change("switch-format")
        await self.change_rounds()

    async def flood(self, kind: str) -> None:
        for _ in range(60):
            self.clients.start(self.clients.flood(kind, self.options.flood // 10))
            await asyncio.sleep(0.1)

    async def freeze_with_a_link_open(self, builders: list[Node]) -> None:
        """Without rounds a link is open for about 10 ms, so each miss moves the aim towards it. A round needs clients that keep sending."""
        aim_s = 0.02
        for _ in range(40):
            await asyncio.sleep(1.99 - time.time() % 1)
            if self.network.has_rounds():
                await asyncio.sleep(self.dice.random())
            else:
                time.sleep(max(0, round(time.time()) + aim_s - time.time()))  # The clients would keep a timer waiting just then.
            for node in builders:
                node.pause()
            await asyncio.sleep(0.3)
            balance = await self.clients.call("", "sb_getBalance", PAYING, self.clients.record["offices"][0]["organizer"])
            if code(balance) == 2003:
                return
            aim_s *= 0.8 if balance.get("result", {}).get("asOf", {}).get("sealed") else 1.2
            for node in builders:
                node.resume()
        self.network.troubles.append("the hot seller's balance was never caught in doubt")

    async def strand(self, restarted: str) -> None:
        """The builders are down with a link open. Meanwhile a whole ledger may restart, and must remember its holds."""
        builders = self.network.groups[BUILDER]
        await self.freeze_with_a_link_open(builders)
        if restarted:
            await self.tell(f"kill-all:{restarted}")
        await asyncio.sleep(3 if restarted else self.options.outage_s)
        await crashes.crash(builders, self.dice)


async def run(options: argparse.Namespace) -> Json:
    options.out.mkdir(parents=True)
    write_genesis(options.out / "evm.json")
    ledgers = ", ".join(f'{ledger} = {{ genesis = "evm.json" }}' for ledger in EVM_LEDGERS)
    founder, round_ms = (options.previous, None) if options.previous else (options.binary, options.round_ms)
    network = Network(founder.resolve(), options.out, ISSUER.address, "", 1, options.replicas, PORTS, evm=f"{{ {ledgers} }}",
                      retention_s=None if options.old_history else RETENTION_S, round_ms=round_ms,
                      policies={BUILT_IN: "not_now_percent = 30", PAYING: "not_now_percent = 10"},
                      more_ledgers={"payments": 1, "ticketing": 0, "marketplace": 0, "loyalty": 0})
    dice, bucket = random.Random(options.seed), Bucket()
    bucket.announce()
    crashes.has_rounds = network.has_rounds
    try:
        await network.start()
        if options.old_history:
            await bucket.serve(network)
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(PATIENCE_S)) as session:
            clients = Clients(session, [node for node in network.nodes if node.group.startswith(GATEWAY)], dice)
            order = ["upgrade:"] * bool(options.previous) + (options.stories or dice.sample(STORIES, len(STORIES)))
            await clients.open_shop()
            clients.start_load(options.rate)
            stories = Stories(network, clients, options)
            for number, story in enumerate(order):
                print(time.strftime("%T"), story, flush=True)
                clients.on_sale = 1 + number * (len(SEATS) - 1) // len(order)
                bucket.mood = bucket.dice.choice(MOODS) if number % 3 == 2 else "well"
                await stories.tell(story)
            bucket.mood = "well"
            await clients.stop()
            await clients.read_the_end()
    finally:
        await network.stop()
    alarms = [f"{node.id}: {line}" for node in network.nodes for line in node.config.with_name("node.log").read_text().splitlines()
              if "ERROR" in line or "panicked" in line]
    return clients.record | {"troubles": network.troubles + alarms}


def judge(record: Json) -> int:
    history = History(record)
    print("outcomes:", dict(Counter(it.get("reason") or it["status"] for it in history.statuses.values())))
    print("seats sold:", [len(history.mints(office)) for office in record["offices"]])
    for method in sorted({call["method"] for call in history.calls}):
        print(f"{method}:", dict(Counter("result" if "result" in it else code(it) for it in history.calls if it["method"] == method)))
    waits = [call["ended"] - call["began"] for call in history.sure_singles()]
    print(f"{len(waits)} singles were timed, and the longest took {max(waits):.2f} s")
    broken = []
    for check in [*SAFETY, singles_take_2_s, every_lie_is_caught]:
        breaches = list(check(history))
        print(f"{check.__name__}: {len(breaches)} breaches", *(f"\n    {str(it)[:700]}" for it in breaches[:4]))
        broken += [check] if breaches else []
    for check in EXPECTED_TO_FAIL:
        print(f"{check.__name__}: {len(list(check(history)))} breaches (expected to fail)")
    return 2 if broken == [singles_take_2_s] else int(bool(broken))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("out", type=Path, help="a new folder, or one whose record is to be checked again")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--replicas", type=int, choices=(3, 5), default=3)
    parser.add_argument("--old-history", action="store_true", help="history moves at once to a store that fails in every third story")
    parser.add_argument("--round-ms", type=int, help="the time between rounds, or 0 for none; by default what `init` chooses")
    parser.add_argument("--previous", type=Path, help="the last release, which then founds the network, and is upgraded under load")
    parser.add_argument("--rate", type=float, default=40, help="checkouts a second")
    parser.add_argument("--flood", type=int, default=600, help="endless loops a second")
    parser.add_argument("--outage-s", type=float, default=60)
    parser.add_argument("--stories", nargs="+", choices=STORIES)
    arguments = parser.parse_args()
    saved = arguments.out / "record.json"
    if not saved.exists():
        saved.write_text(json.dumps(asyncio.run(run(arguments))))
    sys.exit(judge(json.loads(saved.read_text())))
