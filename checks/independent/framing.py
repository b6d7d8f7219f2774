"""The trial of framing. A ledger's signature checks are starved, while a stranger sends forgeries in a victim's name and repeats its payments."""
import asyncio
import os
import re
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import aiohttp

from clients import CROWD, ISSUER, MONEY, SELLER, WALLETS, step
from splits import ids
from wire import Wallet

SHARE_OF_RATE = 0.1
LEDGER, THREADS = MONEY[0], "singles\n"
VICTIM, TWIN = Wallet("victim"), Wallet("twin")
ARRAY, STRANGERS, LEAST_TELLING, LOOPS = 100, 50, 10, 3


def prepare(): WALLETS.update((wallet.address, wallet) for wallet in (VICTIM, TWIN))


async def watch_refusals(nodes, periods):
    """Notes the half seconds in which something was refused because the leader's checks were too slow for it."""
    before, start = 0, time.time()
    while await asyncio.sleep(0.5, True):
        pages = "".join(text for _, text in await asyncio.gather(*(node.monitor("/metrics") for node in nodes)))
        count = sum(map(int, re.findall(r'(?m)^superbuilder_overloaded_by_delay_total{.*} (\d+)', pages)))
        periods += [(start, time.time())] * (count > before)
        before, start = max(before, count), time.time()


async def harm(nemesis, clients, options):
    """The threads that check singles get only what some busy loops leave of one core."""
    nodes, core = nemesis.network.groups[LEDGER], clients.dice.choice(sorted(os.sched_getaffinity(0)))
    await clients.land([step(LEDGER, "issue", ISSUER, to=account, amount=10**6) for account in (VICTIM.address, TWIN.address)])
    await asyncio.sleep(3)
    start, loops = time.time(), [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(LOOPS)]
    refusals = asyncio.create_task(watch_refusals(nodes + nemesis.network.groups["gateway"], clients.record.setdefault("refusing", [])))
    try:
        for loop in loops:
            os.sched_setaffinity(loop.pid, [core])
        while await asyncio.sleep(0.1, time.time() < start + options.seconds):
            for thread in (thread for node in nodes for thread in Path(f"/proc/{node.process.pid}/task").iterdir()):
                with suppress(OSError):
                    if (thread / "comm").read_text() == THREADS:
                        os.sched_setaffinity(int(thread.name), [core])
                        os.setpriority(os.PRIO_PROCESS, int(thread.name), 19)
    finally:
        refusals.cancel()
        for loop in loops:
            loop.kill()
            loop.wait()
    for node in nodes:
        await node.kill()
        node.start()
        await nemesis.network.recovered([node])
    nemesis.faults.append({"what": "signature checks are starved", "group": LEDGER, "nodes": ids(nodes), "start": start, "end": time.time()})


def payment(clients, payer, steps=1): return clients.make([step(LEDGER, "transfer", payer, to=SELLER, amount=1)] * steps, abandoned=True)


async def honest(clients, connect, faults):
    """One account really sends much. It, the victim and a twin who sends just what the victim does then pay in one call, in that order."""
    heavy, light, clients.record["trios"] = connect([]), connect([]), []
    await asyncio.sleep(2)
    while not faults.done():
        clients.spawn(clients.send_together([payment(clients, CROWD, 4) for _ in range(10)], heavy))
        clients.record["trios"].append(trio := [payment(clients, payer) for payer in (CROWD, VICTIM.address, TWIN.address)])
        clients.spawn(clients.send_together(trio, light))
        await asyncio.sleep(0.1)


async def stranger(clients, network, faults, number):
    """From an address of its own. What it sends is left out of the record, and it repeats only what has been sent before."""
    url = clients.dice.choice(network.groups["gateway"]).url("rpc")
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(local_addr=(f"127.2.0.{number + 1}", 0))) as session:
        while await asyncio.sleep(clients.dice.uniform(0.5, 1.5), not faults.done()):
            if saved := [call["result"] for call in clients.record["calls"][-3000:] if "bundle" in call and isinstance(call.get("result"), str)
                         and clients.signed(call["bundle"])["bundle"]["steps"][0]["from"] == VICTIM.address]:
                genuine = [clients.signed(id) for id in clients.dice.choices(saved, k=ARRAY // 2)]
                forged = [signed | {"bundle": signed["bundle"] | {"salt": "0x" + clients.dice.randbytes(8).hex()}} for signed in genuine]
                with suppress(aiohttp.ClientError):
                    async with session.post(url, json={"jsonrpc": "2.0", "id": 1, "method": "sb_sendBundles", "params": {"bundles": genuine + forged}}) as answer:
                        for item in (await answer.json()).get("result", []):
                            clients.record["framed"] += "result" in item or item["error"]["code"] == 1009


def extra_traffic(clients, network, connect, faults):
    clients.record["framed"] = 0
    return [clients.probe(faults), honest(clients, connect, faults), *(stranger(clients, network, faults, number) for number in range(STRANGERS))]


def telling(history):
    """The victim's payments in the calls in which the leader saved the twin's, though others were being refused just then."""
    def code(id): return history.sends[id][0].code if history.sends[id] else None
    return [victim for _, victim, twin in history.trios if code(twin) == 0 and any(start < history.first_sent(twin) < end for start, end in history.refusing)]


def nobody_is_framed(history):
    """A queue can fill between two payments of one call, so one refusal in ten is allowed. One that was framed would be refused every time."""
    if len(refused := [id for id in telling(history) if history.sends[id][0].code == 1013]) > len(telling(history)) / 10:
        yield f"the victim was refused in {len(refused)} of {len(telling(history))} calls in which its twin was not"


def the_leader_was_overloaded(history):
    if len(telling(history)) < LEAST_TELLING or history.framed < 128 * len(history.trios) / 10:
        yield f"only {len(telling(history))} calls got through an overload, beside {history.framed} checked sends in the victim's name"


def notes(history): return [f"{len(telling(history))} of {len(history.trios)} calls got through an overload; the leader checked {history.framed} sends in the victim's name"]
def nobody_was_refused(history): history.trios.clear()


def the_victim_is_slowed(history):
    victims = set(telling(history)[::2])
    for call in (call for call in history.calls if call.get("bundle") in victims):
        call["error"] = {"code": 1013, "was": call.pop("result", None)}


SAFETY, TIMING = [nobody_is_framed], [the_leader_was_overloaded]
LIES = [(nobody_is_framed, the_victim_is_slowed), (the_leader_was_overloaded, nobody_was_refused)]
