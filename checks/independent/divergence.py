"""The trial of bad memory: `memory.c` changes a balance in one follower, and a payment then uses it."""
import asyncio
import os
import random
import sys
import time

import mutations
import promises
import wallets
from clients import ISSUER, MONEY, SELLER, WALLETS, step
from crashes import crash
from overrides import leader_first
from wire import Wallet

SHARE_OF_RATE = 0.5
STOP_S, SPOILING_S = 10, 2
HOARDS = [Wallet(f"hoard {number}") for number in range(4)]


def prepare(): WALLETS.update((wallet.address, wallet) for wallet in HOARDS)


async def sight(network, node):
    """What the node says once it has stopped or the time is up, and what comes of making it lead."""
    deadline = time.time() + STOP_S
    while not await node.metric("diverged") and time.time() < deadline:
        await asyncio.sleep(0.1)
    return {"page": await node.monitor("/healthz"), "alarm": await node.metric("diverged"), "ready": await node.is_ready(), "status": await network.status(),
            "made_to_lead": not (await network.attempt("lead", node.id, patience_s=2))[0] or await node.leads()}


async def diverge(nemesis, clients, dice, owner, ledgers):
    """The payment is a single, or a bundle if there are two ledgers."""
    network, start, amount = nemesis.network, time.time(), dice.randrange(2**44, 2**45)
    node = (await leader_first(network.groups[ledgers[0]], dice))[-1]
    os.mkfifo(pipe := node.config.with_name(f"bad-memory-{owner}"))
    node.environment |= {"BAD_MEMORY_PIPE": str(pipe)}
    await crash([node], dice)
    await network.recovered([node])
    for part in (amount // 3, amount - amount // 3):  # So that the balance is in no message, and no log.
        await clients.land([step(ledger, "issue", ISSUER, to=owner, amount=part) for ledger in ledgers])
    await asyncio.sleep(1)
    pipe.write_bytes(amount.to_bytes(8, sys.byteorder))
    await asyncio.sleep(SPOILING_S)
    await clients.land([step(ledger, "transfer", owner, to=SELLER, amount=1) for ledger in ledgers])
    sights = [await sight(network, node)]
    await crash([node], dice)
    sights.append(await sight(network, node))
    await network.change("rebuild", node.id)
    if await network.recovered([node]):
        await network.make_leader(node)
    await clients.insist("sb_getBalance", ledger=node.group, account=owner)
    await clients.land([step(ledger, "transfer", owner, to=SELLER, amount=amount) for ledger in ledgers])  # One more than there is.
    nemesis.faults.append({"what": "a follower's memory goes bad", "group": node.group, "nodes": [node.id], "start": start, "end": time.time(), "sights": sights})


async def harm(nemesis, clients, options):
    dice = random.Random(f"{options.seed}/divergence")
    for wallet, ledgers in zip(HOARDS, [MONEY[:1], MONEY[::-1], MONEY, MONEY[1:]]):
        await asyncio.sleep(2)
        await diverge(nemesis, clients, dice, wallet.address, ledgers)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), wallets.relays(clients, faults)]


def a_diverged_replica_stops(history):
    """Also after a restart. Once it is rebuilt it leads, and the other checks judge its answers."""
    for fault in history.faults:
        for seen in fault["sights"]:
            says_so = seen["page"][0] == 503 and "diverged" in seen["page"][1] and seen["alarm"] and seen["status"][0] == 1 and "diverged" in seen["status"][1]
            if not says_so or seen["ready"] or seen["made_to_lead"]:
                yield f"{fault['nodes'][0]} has a wrong balance, and {seen}"


def notes(history): return wallets.notes(history)
def it_leads_after_a_restart(history): history.faults[0]["sights"][1]["made_to_lead"] = True
def it_is_silent(history): history.faults[0]["sights"][0]["page"] = [200, ""]


SAFETY, TIMING = [a_diverged_replica_stops], []
LIES = [(a_diverged_replica_stops, it_leads_after_a_restart), (a_diverged_replica_stops, it_is_silent), (promises.money_adds_up, mutations.money_adds_up)]
