"""The trial of builder outages: every builder is killed, frozen or cut off for 20 s, with a link open, while the load goes on."""
import asyncio
import random
import time

import mutations
import promises
import simulations
from cables import both_ways
from clients import MONEY, TICKETS
from overrides import kill, strand_a_link
from splits import ids, without
from timing import LIMIT_S

SHARE_OF_RATE = 1
OUTAGE_S, WATCHED_S = 20, 12
FINAL_AFTER_EXPIRY_S = 4


async def harm(nemesis, clients, options):
    network, dice = nemesis.network, random.Random(f"{options.seed}/outages")
    builders = [node for group in nemesis.builders() for node in network.groups[group]]
    await asyncio.sleep(5)
    for how in dice.sample(["killed", "frozen", "cut off"], 3):
        start = time.time()
        ways, _ = await strand_a_link(network, clients, builders, dice.choice([*MONEY, TICKETS]))
        await network.cables.cut(apart := both_ways(builders, without(network.nodes, builders)) if how == "cut off" else [])
        await kill(builders if how == "killed" else [])
        for node in builders if how == "frozen" else []:
            node.pause()
        await asyncio.sleep(OUTAGE_S)
        await network.cables.mend(ways + apart, reset=how == "killed")
        for node in builders:
            (node.start if how == "killed" else node.resume)()
        await network.recovered(builders)
        nemesis.faults += [{"what": f"every builder {how}", "group": group, "nodes": ids(network.groups[group]), "start": start, "end": time.time(),
                            "stops_bundles": True} for group in nemesis.builders()]
        await asyncio.sleep(WATCHED_S)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), simulations.ask(clients, faults)]
def in_an_outage(history, start, end): return any(fault["start"] < end and start < fault["end"] + LIMIT_S for fault in history.faults)


def nothing_healthy_is_refused(history):
    """No single is ever turned away, and no bundle once the builders are back. The load is far from an overload."""
    for id, sends in history.sends.items():
        for send in sends:
            if send.code in (1013, 2001, 2002) and (history.home(id) in history.chains or not in_an_outage(history, send.start, send.end)):
                yield f"{id} of {history.home(id)} got {send.code} at {send.end:.2f}"


def final_soon_after_its_expiry(history):
    for id, statuses in history.statuses.items():
        expiry = history.bundles[id]["bundle"]["expiresAt"]
        if late := [seen.start for seen in statuses if seen.value["status"] == 100 and seen.start > expiry + FINAL_AFTER_EXPIRY_S
                    and not in_an_outage(history, seen.start - FINAL_AFTER_EXPIRY_S, seen.end)]:
            yield f"{id} of {history.home(id)} was pending {max(late) - expiry:.0f} s after its expiry"


def notes(history): return [f"{len(promises.watched(history))} ids were watched on subscriptions"]


def a_single_is_refused(history):
    time = history.faults[0]["end"]
    history.calls.append({"method": "sb_sendBundle", "bundle": mutations.a_block(history)["own"][0]["id"], "gateway": "", "start": time, "end": time, "error": {"code": 1013}})


def pending_for_long(history):
    id = mutations.a_block(history)["own"][0]["id"]
    mutations.hear(history, int(id[:10], 16) + 1000, "sb_getStatus", {}, {"id": id, "status": 100})


SAFETY, TIMING = [simulations.simulations_are_true], [nothing_healthy_is_refused, final_soon_after_its_expiry]
LIES = [(promises.subscribers_hear, mutations.subscribers_hear), (nothing_healthy_is_refused, a_single_is_refused), (final_soon_after_its_expiry, pending_for_long),
        (simulations.simulations_are_true, simulations.a_failure_is_hidden), (promises.never_half, mutations.never_half), (promises.no_reader_sees_half, mutations.no_reader_sees_half)]
