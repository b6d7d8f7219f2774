"""The trial of a ledger that is overridden on a replica which is behind. The archives have the rest, so nothing may be lost."""
import asyncio
import random
import time

import mutations
import promises
from cables import both_ways
from clients import MONEY, TICKETS
from history import parts_of
from overrides import BEHIND_S, grow_back, kill, leader_first, override_when_allowed
from splits import ids, without

SHARE_OF_RATE = 0.5
LAYOUT = {"gateways": 2}


async def harm(nemesis, _clients, options):
    """Twice a ledger alone, and twice with a builder group, as when two hosts of three are gone."""
    network, dice = nemesis.network, random.Random(f"{options.seed}/losses")
    stories = [[TICKETS], [MONEY[0]], [TICKETS, dice.choice(nemesis.builders())], [MONEY[1], dice.choice(nemesis.builders())]]
    for groups in dice.sample(stories, len(stories)):
        await asyncio.sleep(4)
        start, ways = time.time(), []
        survivors = [(await leader_first(network.groups[group], dice))[-1] for group in groups]
        lost = [node for survivor in survivors for node in without(network.groups[survivor.group], [survivor])]
        for survivor in dice.sample(survivors, len(survivors)):
            await network.cables.cut(apart := both_ways([survivor], without(network.groups[survivor.group], [survivor])))
            await asyncio.sleep(BEHIND_S * dice.uniform(0.5, 1.5))
            ways += apart
        await kill(lost)
        gone = time.time()
        await network.cables.mend(ways, reset=True)
        for survivor in dice.sample(survivors, len(survivors)):
            await override_when_allowed(network, survivor)
        await network.recovered(survivors)
        for survivor in survivors:
            await grow_back(network, survivor)
        nemesis.faults += [{"what": f"override of {len(groups)} groups that are behind", "group": group, "nodes": ids(lost),
                            "start": start, "gone": gone, "end": time.time(), "stops_bundles": True} for group in groups]
        if network.troubles:
            return
    await asyncio.sleep(4)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults)]


def missed(history):
    """The blocks that a ledger sealed in the last seconds of its lost replicas, which the survivor lacked."""
    return [block for fault in history.faults if "gone" in fault for block in history.chains.get(fault["group"], [])
            if fault["gone"] - BEHIND_S / 2 < history.began(block["seal"]["header"]) < fault["gone"]]


def notes(history): return [f"{sum(len(parts_of(block)) for block in missed(history))} parts were in the last blocks of lost replicas"]
def a_single_is_forgotten(history): next(block for block in missed(history) if block["own"])["own"].pop()
def a_part_is_forgotten(history): next(section for block in missed(history) for section in block["linked"] if section["committed"])["committed"].pop()


SAFETY, TIMING = [], []
LIES = [(promises.saved, a_single_is_forgotten), (promises.never_half, a_part_is_forgotten), (promises.forward_only, mutations.forward_only),
        (promises.no_reverts, mutations.no_reverts), (promises.once, mutations.once), (promises.receipts, mutations.receipts)]
