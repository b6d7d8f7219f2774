"""What the operator does after a loss, by docs/operating/recover.md and the advice of `status`, and the check that `status` is honest."""

import asyncio
import random
import re
import shutil
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import disks
import fsyncs
import overrides
import promises
import wallets
from clients import MONEY, TICKETS, Clients
from crashes import bad_moment
from mixes import running
from nemesis import Nemesis
from network import RECOVERY_LIMIT_S, Network, Node

History = Any  # It takes its fields from a record.
Fault = dict[str, Any]
Faults = dict[str, Fault]  # By group.
SILENT_S = 5


class Scene:
    def __init__(self, nemesis: Nemesis, clients: Clients, seed: str) -> None:
        self.nemesis, self.clients, self.dice = nemesis, clients, random.Random(seed)
        self.network: Network = nemesis.network

    def ledger(self) -> str:
        return self.dice.choice([*MONEY, TICKETS])

    def builder(self) -> str:
        return str(self.dice.choice(self.nemesis.builders()))

    def group(self) -> str:
        return self.dice.choice([self.ledger(), self.builder()])

    def nodes(self, *groups: str) -> list[Node]:
        """In a random order."""
        nodes = [node for group in groups for node in self.network.groups[group]]
        return self.dice.sample(nodes, len(nodes))

    async def admin(self, *words: str, **limits: float) -> tuple[int, str]:
        """The exit status, and all that commands said meanwhile."""
        before = len(self.network.admin_log.read_text())
        status, _ = await self.network.attempt(*words, **{"patience_s": 30} | limits)
        await self.network.start_new_nodes()
        return status, self.network.admin_log.read_text()[before:]

    async def must(self, *words: str) -> str:
        status, said = await self.admin(*words)
        if status:
            self.network.troubles.append(f"`admin {' '.join(words)}` ends with {status}: {said.splitlines()[-1]}")
        return said

    async def lose_disks(self, nodes: list[Node]) -> float:
        """They start again on their copies, or else empty. Returns when they were all dead."""
        await bad_moment(self.dice)
        await overrides.kill(running(nodes))
        gone = time.time()
        for node in nodes:
            shutil.rmtree(node.data, ignore_errors=True)
            if disks.old_disk(node).exists():
                disks.old_disk(node).rename(node.data)
        start(nodes)
        return gone

    async def cut_the_power(self, nodes: list[Node]) -> None:
        """Their disks have been watched. They stay down."""
        await overrides.kill(nodes)
        for node in nodes:
            await asyncio.to_thread(fsyncs.lose_memory, node, self.dice)
            node.set_disk(fsyncs.UNWATCHED)

    def damage(self, file: Path) -> None:
        content = bytearray(file.read_bytes())
        content[self.dice.randrange(len(content.rstrip(b"\0")) or 1)] ^= 0xFF
        file.write_bytes(content)

    async def follow_advice(self, may_lose: bool = False) -> bool:
        """Runs each command that `status` names twice in a row. Returns whether it is content in the end."""
        deadline, before = time.time() + RECOVERY_LIMIT_S, set[str]()
        for _ in range(4 * RECOVERY_LIMIT_S):
            status, said = await self.network.status()
            if not status:
                return True
            if may_lose and "stop every host and use `superbuilder restore`" in said:
                return False
            advised = set(re.findall(r"`superbuilder admin ([^`A-Z]+)`", said))
            advised |= {"finish"} if "runs on revision" in said else set()  # As docs/operating/change.md says.
            for command in sorted(advised & before, key=lambda words: (not words.startswith("override "), words))[:1]:
                status, answer = await self.admin(*command.split())
                if status and may_lose and "--accept-data-loss" in answer:
                    status, answer = await self.admin(*command.split(), "--accept-data-loss")
                if not status:
                    deadline = time.time() + RECOVERY_LIMIT_S
            if time.time() > deadline:
                break
            before = await asyncio.sleep(0.5, advised)
        self.network.troubles.append(f"the advice of `status` leads nowhere: {said}")
        return False

    async def play(self, stories: Sequence[Callable[["Scene"], Awaitable[Faults]]], only: list[str] | None = None) -> None:
        """Each story says which groups it harmed. Unless it says otherwise, it harmed all their nodes, for as long as it took."""
        network = self.network
        for story in (story for story in self.dice.sample(stories, len(stories)) if not only or story.__name__ in only):
            await asyncio.sleep(3)
            print(f"{(began := time.time()):.0f}  {story.__name__}")
            faults = await story(self)
            if not network.troubles:
                await network.recovered(network.nodes)
            for group, fault in faults.items():
                everyone = [f"{group}/{number}" for number in range(overrides.NUMBERS)]
                what = {"what": story.__name__.replace("_", " "), "group": group, "nodes": everyone, "stops_bundles": True}
                self.nemesis.faults.append(what | {"start": began, "end": time.time()} | fault)
            if network.troubles:
                return
            await overrides.kill(running(network.revoked))
            for node in network.revoked:
                shutil.rmtree(node.data, ignore_errors=True)
        await asyncio.sleep(3)


def start(nodes: list[Node]) -> None:
    for node in nodes:
        node.start()


async def watch_status(clients: Clients, network: Network, faults: asyncio.Task[None]) -> None:
    verdicts = clients.record["verdicts"] = []
    while not faults.done():
        began, (status, said) = time.time(), await network.status()
        verdicts.append({"start": began, "end": time.time(), "is_well": not status or "All is well" in said})
        await asyncio.sleep(0.5)


def extra_traffic(clients: Clients, network: Network, _connect: object, faults: asyncio.Task[None]) -> list[Awaitable[None]]:
    readers = [overrides.look_back(clients, faults), watch_status(clients, network, faults)]
    return [clients.probe(faults), wallets.relays(clients, faults), *readers]


def status_is_honest(history: History) -> Iterator[str]:
    """It is never content while a group is known to be unable to serve, nor throughout 5 s in which one confirmed nothing."""
    for fault in (fault for fault in history.faults if "down" in fault):
        for verdict in history.verdicts:
            if verdict["is_well"] and fault["down"][0] < verdict["start"] and verdict["end"] < fault["down"][1]:
                yield f"all was well at {verdict['start']:.2f}, and {fault['group']} was down from {fault['down'][0]:.2f} ({fault['what']})"
    heard = {(group, int(call["end"])) for call in history.calls for group in promises.confirmed_by(history, call, 0)}
    heard |= {(group, second) for group, second in getattr(history, "heard_before_a_loss", [])}
    founded = set(history.keys) - {fault["group"] for fault in history.faults if not fault["start"]}
    well, amiss = ({int(verdict["start"]) for verdict in history.verdicts if verdict["is_well"] == side} for side in (True, False))
    for seconds in (range(first, first + SILENT_S) for first in sorted(well)):
        if seconds[-1] in well and not amiss.intersection(seconds):
            silent = [group for group in founded if not any((group, second) in heard for second in seconds)]
            yield from (f"all was well for {SILENT_S} s from {seconds[0]}, and {group} confirmed nothing" for group in silent)


def content_while_a_group_is_down(history: History) -> None:
    middle = sum(next(fault["down"] for fault in history.faults if "down" in fault)) / 2
    history.verdicts.append({"start": middle, "end": middle, "is_well": True})


def content_while_nothing_is_confirmed(history: History) -> None:
    history.verdicts.extend({"start": second, "end": second, "is_well": True} for second in range(SILENT_S))


LIES: list[tuple[Any, Any]] = [(status_is_honest, content_while_a_group_is_down), (status_is_honest, content_while_nothing_is_confirmed)]
