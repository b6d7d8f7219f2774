"""Runs an indexer beside a trial, and judges its answers by the replay."""

import asyncio
import socket
import time
from collections.abc import Iterator
from contextlib import suppress

import aiohttp
from clients import MONEY, Clients
from network import RECOVERY_LIMIT_S, Network
from operating import History

ADDRESS = "127.2.0.2"


async def follow(clients: Clients, network: Network, faults: asyncio.Future[None]) -> None:
    """Asks what users own, until the faults are over and the index has come as far."""
    with socket.create_server((ADDRESS, 0)) as free:
        listen = f"{ADDRESS}:{free.getsockname()[1]}"
    folder, gateways = network.admin_log.with_name("index"), ",".join(node.url("rpc") for node in network.groups["gateway"])
    with open(folder.with_suffix(".log"), "wb") as log:
        words = ["indexer", str(network.operator), "--gateway", gateways, "--directory", str(folder), "--listen", listen]
        indexer = await asyncio.create_subprocess_exec(network.binary, *words, stdout=log, stderr=log)
    answers, healed = clients.record.setdefault("indexed", []), time.time()
    try:
        async with aiohttp.ClientSession() as session:
            while not (faults.done() and answers and answers[-1]["asOf"]["timeMs"] / 1000 > healed):
                healed = await asyncio.sleep(0.2, healed if faults.done() else time.time())
                if time.time() > healed + RECOVERY_LIMIT_S:
                    return network.troubles.append(f"the indexer has not caught up: {answers[-1:]}")
                call = {"jsonrpc": "2.0", "id": 1, "method": "sb_getHoldings", "params": {"account": clients.user()}}
                with suppress(aiohttp.ClientError):
                    async with session.post(f"http://{listen}", json=call) as response:
                        answers += [result | {"call": call} for result in [(await response.json()).get("result")] if result]
    finally:
        with suppress(ProcessLookupError):
            indexer.kill()
        await indexer.wait()


def indexes_are_true(history: History) -> Iterator[str]:
    """There is no alarm, and each account's money is the replay's at the heights that the answer names."""
    for answer in history.indexed:
        if answer["alarms"]:
            yield f"the indexer has raised {answer['alarms']} alarms"
        money = {it["ledger"]: it["amount"] for it in answer["value"]["holdings"] if it["kind"] == "money"}
        for ledger in MONEY:
            replay, key = history.replays[ledger], ("balance", answer["call"]["params"]["account"])
            if money.get(ledger, 0) != (replay.read(key, replay.positions[answer["asOf"]["heights"].get(ledger, 0), True]) or 0):
                yield f"the indexer is wrong about {ledger}: {answer}"


def an_index_has_more_money(history: History) -> None:
    holdings = (it for answer in history.indexed for it in answer["value"]["holdings"])
    next(it for it in holdings if it["kind"] == "money" and it["ledger"] in MONEY)["amount"] += 1
