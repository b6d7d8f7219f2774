"""The trial of clients that wait. A ledger is frozen, and more of its buyers wait on a gateway than that has connections for."""

import asyncio
import itertools
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import aiohttp
from clients import ISSUER, MONEY, TICKETS, Clients, step
from nemesis import Nemesis
from network import Network, Node
from operating import History
from splits import ids
from timing import LIMIT_S
from wire import hexed

SHARE_OF_RATE = 0.1
CONNECTIONS, BUYERS, PENDING, APPLIED = 128, 240, 100, 200
WAYS = ["one call", "two calls", "a batch", "a WebSocket"]


class Phone:
    """Makes each call on a new connection, in one of the ways that docs/reference/api.md shows, and repeats nothing that fails."""

    def __init__(self, clients: Clients, gateway: Node, way: str) -> None:
        self.clients, self.gateway, self.way = clients, gateway, way

    async def call(self, method: str, **params: object) -> dict[str, Any]:
        request, url = {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}, self.gateway.url("rpc")
        try:
            async with aiohttp.ClientSession() as session:
                if self.way == "a WebSocket":
                    async with session.ws_connect(url) as socket:
                        await socket.send_json(request)
                        return dict(await socket.receive_json())
                ping = {"jsonrpc": "2.0", "id": 2, "method": "sb_ping"}
                async with session.post(url, json=[request, ping] if self.way == "a batch" else request) as response:
                    answer = await response.json()
                    return dict(answer[0] if self.way == "a batch" else answer)
        except (aiohttp.ClientError, OSError, TypeError):
            return {}

    async def buy(self, ledgers: list[str], pause_s: float) -> int | None:
        """Returns the first status that is not pending, or nothing if a call failed."""
        to = hexed(self.clients.dice.randbytes(20))
        steps = [step(it, "grant", ISSUER, to=to) if it == TICKETS else step(it, "issue", ISSUER, to=to, amount=1) for it in ledgers]
        id, start = self.clients.make(steps, abandoned=True), time.time()
        answer = await self.call("sb_sendBundle" if self.way == "two calls" else "sb_sendAndWait", bundle=self.clients.signed(id))
        told = {"result": id} if "result" in answer else {key: answer[key] for key in ["error"] if key in answer}
        self.note("sb_sendBundle", start, told | {"bundle": id})
        report = {"status": PENDING} if self.way == "two calls" and "result" in answer else answer.get("result", {})
        while True:
            if "id" in report:
                self.note("sb_waitForOutcome", start, {"params": {"id": id}, "result": report})
            if report.get("status") != PENDING:
                return report.get("status")
            await asyncio.sleep(pause_s)
            start, report = time.time(), (await self.call("sb_waitForOutcome", id=id)).get("result", {})

    def note(self, method: str, start: float, more: dict[str, Any]) -> None:
        call = {"method": method, "params": {}, "gateway": self.gateway.id, "start": start, "end": time.time()}
        self.clients.record["calls"].append(call | more)


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    gateway, frozen = nemesis.network.groups["gateway"][0], nemesis.network.groups[TICKETS]
    start, singles = time.time(), clients.record.setdefault("singles", [])
    await gateway.kill()
    gateway.config.write_text(f"{gateway.config.read_text()}\n[rpc.limits]\nconnections = {CONNECTIONS}\n")
    gateway.start()
    await nemesis.network.recovered([gateway])
    nemesis.faults.append({"what": "restart", "group": "gateway", "nodes": [gateway.id], "start": start, "end": time.time()})
    await asyncio.sleep(3)

    async def pay(way: str) -> None:
        began = time.time()
        status = await Phone(clients, gateway, way).buy([MONEY[1]], 0)
        singles.append({"way": way, "status": status, "wait_s": time.time() - began})

    start, ways, buyers, payers = time.time(), itertools.cycle(WAYS), [], []
    for node in frozen:
        node.pause()
    try:
        for _ in range(BUYERS):
            buyers.append(asyncio.create_task(Phone(clients, gateway, next(ways)).buy([MONEY[0], TICKETS], 2)))
            await asyncio.sleep(0.02)
        while await asyncio.sleep(0.1, time.time() < start + options.seconds):
            payers.append(asyncio.create_task(pay(next(ways))))
        await asyncio.gather(*payers)
        clients.record["still_waiting"] = sum(not buyer.done() for buyer in buyers)
    finally:
        for node in frozen:
            node.resume()
    await nemesis.network.recovered(frozen)
    nemesis.faults.append({"what": "pause all", "group": TICKETS, "nodes": ids(frozen), "start": start, "end": time.time()})
    await asyncio.gather(*buyers)


def extra_traffic(clients: Clients, _network: Network, _connect: object, faults: Awaitable[None]) -> list[Awaitable[None]]:
    return [clients.probe(faults)]


def waits_keep_nobody_out(history: History) -> Iterator[str]:
    for single in history.singles:
        if single["status"] != APPLIED or single["wait_s"] > LIMIT_S:
            yield f"a single by {single['way']} ended as {single['status']} after {single['wait_s']:.2f} s"


def more_waited_than_fit(history: History) -> Iterator[str]:
    if history.still_waiting <= CONNECTIONS or {single["way"] for single in history.singles} != set(WAYS):
        yield f"{history.still_waiting} buyers waited, beside {len(history.singles)} singles, so this shows nothing"


def notes(history: History) -> list[str]:
    by_way, longest_s = Counter(it["way"] for it in history.singles), max(it["wait_s"] for it in history.singles)
    return [f"{history.still_waiting} buyers waited on {CONNECTIONS} connections; singles: {dict(by_way)}, the longest {longest_s:.2f} s"]


def a_phone_is_turned_away(history: History) -> None:
    history.singles[-1]["status"] = None


def a_phone_is_held_up(history: History) -> None:
    history.singles[-1]["wait_s"] += LIMIT_S


def no_single_was_sent(history: History) -> None:
    history.singles.clear()


SAFETY: list[Callable[[History], Iterator[str]]] = [more_waited_than_fit]
TIMING = [waits_keep_nobody_out]
LIES = [
    (waits_keep_nobody_out, a_phone_is_turned_away),
    (waits_keep_nobody_out, a_phone_is_held_up),
    (more_waited_than_fit, no_single_was_sent),
]
