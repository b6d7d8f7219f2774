"""The trial of `add-builder-group` when saved bundles expire later than a new one could: after a lower lifetime, and after clocks that were ahead."""
import asyncio
import random
import time

import clocks
import mutations
import promises
from growth import NOTICE_S
from splits import ids, restart

SHARE_OF_RATE = 0.5
LONG_LIFE_S, SHORT_LIFE_S, AHEAD_S = 600, 60, 3600


async def add_group(nemesis, **more):
    name, start = f"builder-{len(nemesis.builders())}", time.time()
    await nemesis.network.change("add-builder-group", name, "--notice-s", str(NOTICE_S), "--replicas", str(nemesis.network.replicas))
    await asyncio.sleep(NOTICE_S)
    nemesis.faults.append({"group": name, "what": "builder group added", "nodes": [], "stops_bundles": True, "new_home": True,
                           "revision": nemesis.network.revision(), "start": start, "end": time.time()} | more)


async def set_lifetime(network, clients, lifetime_s):
    clients.life_s = min(clients.life_s, lifetime_s - 2)
    network.edit("maxLifetimeS", lifetime_s)
    await network.change("finish")
    clients.life_s = lifetime_s - 2


async def harm(nemesis, clients, options):
    network, dice = nemesis.network, random.Random(f"{options.seed}/homes")
    clients.invalid_share, clients.life_s = 0, LONG_LIFE_S - 2
    await asyncio.sleep(8)
    start = time.time()
    await set_lifetime(network, clients, SHORT_LIFE_S)
    await add_group(nemesis)
    await set_lifetime(network, clients, LONG_LIFE_S)
    nemesis.faults.append({"what": "lifetime lowered", "group": "gateway", "nodes": [], "lifetime_s": SHORT_LIFE_S, "start": start, "end": time.time()})
    await asyncio.sleep(2 * NOTICE_S)

    start, nodes = time.time(), list(network.nodes)
    await restart(nodes, AHEAD_S)
    await network.recovered(nodes)
    await clocks.wrong_wallets(clients, AHEAD_S, time.time() + 6)
    await asyncio.sleep(2)
    if rebooted := dice.random() < 0.5:
        await restart(nodes, 0)
    for node in nodes:
        node.set_clock(0)
    await asyncio.sleep(clocks.NORMAL_AFTER_S)
    nemesis.faults += [{"what": f"all clocks {AHEAD_S} s ahead, then {'rebooted' if rebooted else 'set'}", "group": group, "nodes": ids(members), "offset_s": AHEAD_S,
                        "start": start, "end": time.time()} for group, members in network.groups.items()]
    await add_group(nemesis, put_off=True)
    await asyncio.sleep(3)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), clocks.replay(clients, faults), clients.watch_revisions(faults)]
def additions(history): return [fault for fault in history.faults if fault.get("new_home")]


def saved_before(history, fault):
    return [id for id in history.bundles if history.home(id) not in history.chains and history.acknowledged(id) < fault["start"]]


def homes_stay(history):
    """A new group is not the home of a bundle that was saved before it. Some of those expire later than any new one could."""
    for fault in additions(history):
        earlier, longest_s = saved_before(history, fault), LONG_LIFE_S if fault.get("put_off") else SHORT_LIFE_S
        yield from (f"{id} was saved before its home, {fault['group']}, was added" for id in earlier if history.home(id) == fault["group"])
        if not any(int(id[:10], 16) > fault["end"] + longest_s + NOTICE_S for id in earlier):
            yield f"no bundle that was saved before {fault['group']} expires late enough to test it"


def notes(history):
    shares = {group["name"]: group["fromExpiryS"] for group in history.network["builders"]}
    return [f"{fault['group']} takes what expires {shares.get(fault['group'], 0) - fault['start']:.0f} s or more after it was added" for fault in additions(history)]


def the_share_goes_by_the_present_clocks(history):
    """The new group also takes the place that the latest id draws, since a slow run may have saved only a few so late."""
    groups, fault = history.network["builders"], additions(history)[-1]
    groups[-1]["fromExpiryS"] = int(fault["end"]) + LONG_LIFE_S
    groups.insert(int(max(saved_before(history, fault))[-8:], 16) % len(groups), groups.pop())


SAFETY, TIMING = [homes_stay], []
LIES = [(homes_stay, the_share_goes_by_the_present_clocks), (promises.saved, mutations.saved), (promises.forward_only, mutations.forward_only)]
