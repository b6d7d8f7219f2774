"""The trial of faults that strike during and just after the override of a ledger. Nothing may be lost."""
import asyncio
import random
import shutil
import time

import clocks
import disks
import fsyncs
import losses
import wallets
from cables import both_ways
from clients import MONEY, TICKETS
from crashes import crash
from overrides import BEHIND_S, grow_back, kill, leader_first, override_when_allowed, strand_a_link
from splits import ids, restart, successor, without

SHARE_OF_RATE = 0.5
LAYOUT = {"gateways": 2}


def builders(network): return [group for group in sorted(network.groups) if group.startswith("builder")]
async def soon(dice): await asyncio.sleep(dice.uniform(0, dice.choice([0.2, 1.2])))


async def it_loses_its_power(network, survivor, dice):
    await fsyncs.watch([survivor])
    await override_when_allowed(network, survivor)
    await fsyncs.cut_the_power(network, [survivor], dice)
    await soon(dice)
    await crash([survivor], dice)


async def the_builders_restart(network, survivor, dice):
    """All of them, and one of each group on an empty disk."""
    await override_when_allowed(network, survivor)
    await asyncio.gather(*(crash(dice.sample(network.groups[group], network.replicas), dice, "empty") for group in builders(network)))


async def the_other_ledgers_restart(network, survivor, dice):
    await kill(others := [node for group in without([*MONEY, TICKETS], [survivor.group]) for node in network.groups[group]])
    await override_when_allowed(network, survivor)
    await asyncio.sleep(3)
    for node in others:
        node.start()
    await soon(dice)
    await crash([await successor(network.groups[dice.choice(builders(network))])], dice)


async def it_is_overridden_again(network, survivor, dice):
    """It grows while no builder group hears it, and is then overridden on a new replica."""
    callers = [node for group in builders(network) for node in network.groups[group]]
    await network.cables.cut(ways := [(node.id, f"{survivor.group}/{number}") for node in callers for number in range(50)])
    await override_when_allowed(network, survivor)
    await grow_back(network, survivor)
    await network.make_leader(heir := dice.choice(without(network.groups[survivor.group], [survivor])))
    await kill(without(network.groups[survivor.group], [heir]))
    await network.cables.mend(ways, reset=True)
    await override_when_allowed(network, heir)


async def a_builder_group_is_overridden_next(network, survivor, dice):
    """On its leader."""
    await override_when_allowed(network, survivor)
    await soon(dice)
    leader, *others = await leader_first(network.groups[dice.choice(builders(network))], dice)
    await kill(others)
    await override_when_allowed(network, leader)
    await network.recovered([leader])
    await grow_back(network, leader)


async def it_boots_on_a_wrong_clock(network, survivor, dice):
    start, offset_s = time.time(), dice.choice([-3, 3]) * clocks.HOUR_S
    await restart([survivor], offset_s)
    await override_when_allowed(network, survivor)
    await asyncio.sleep(5)
    survivor.set_clock(0)
    await asyncio.sleep(clocks.NORMAL_AFTER_S)
    return {"what": f"clock {offset_s:+} s", "offset_s": offset_s, "start": start, "end": time.time()}


async def cut_off(network, _clients, survivor, others, dice):
    await network.cables.cut(ways := both_ways([survivor], others))
    await asyncio.sleep(BEHIND_S * dice.uniform(0.7, 1.5))
    await kill(others)
    return ways


async def with_a_link_open(network, clients, survivor, others, dice):
    """The survivor has a link open whose certificate only the lost replicas got, and they are lost with another link open."""
    nodes = network.groups[dice.choice(builders(network))]
    stranding, _ = await strand_a_link(network, clients, nodes, survivor.group)
    await network.cables.cut(ways := both_ways([survivor], others))
    await network.cables.mend(stranding, reset=False)
    await asyncio.sleep(BEHIND_S)
    stranding, _ = await strand_a_link(network, clients, nodes, survivor.group)
    await kill(others)
    return ways + stranding


async def on_a_backup(_network, _clients, survivor, others, _dice):
    await disks.copy_disks([survivor])
    await asyncio.sleep(2 * BEHIND_S)
    await kill([survivor, *others])
    shutil.rmtree(survivor.data)
    disks.old_disk(survivor).rename(survivor.data)
    survivor.start()
    return []


LOSSES = [cut_off, with_a_link_open, on_a_backup]
SHOCKS = [it_loses_its_power, the_builders_restart, the_other_ledgers_restart, it_is_overridden_again, a_builder_group_is_overridden_next, it_boots_on_a_wrong_clock]


def also_harmed(network, shock):
    return {the_builders_restart: builders(network), a_builder_group_is_overridden_next: builders(network), the_other_ledgers_restart: [*MONEY, TICKETS]}.get(shock, [])


async def harm(nemesis, clients, options):
    network, dice = nemesis.network, random.Random(f"{options.seed}/aftershocks")
    for lose, shock in zip(dice.sample(LOSSES * 2, len(SHOCKS)), dice.sample(SHOCKS, len(SHOCKS))):
        await asyncio.sleep(5)
        group, start = dice.choice([*MONEY, TICKETS]), time.time()
        *others, survivor = await leader_first(network.groups[group], dice)
        print(f"{start:.0f}  {survivor.id}: {lose.__name__}, {shock.__name__}")
        ways = await lose(network, clients, survivor, others, dice)
        gone = time.time()
        await network.cables.mend(ways, reset=True)
        if wrong_clock := await shock(network, survivor, dice):
            nemesis.faults.append(wrong_clock | {"group": group, "nodes": [survivor.id]})
        await network.start_new_nodes()
        await network.recovered(network.nodes)
        await grow_back(network, network.groups[group][0])
        fault = {"what": f"override {lose.__name__}; {shock.__name__}".replace("_", " "), "start": start, "end": time.time(), "stops_bundles": True}
        nemesis.faults.append(fault | {"group": group, "nodes": ids([survivor, *others]), "gone": gone})
        nemesis.faults += [fault | {"group": other, "nodes": ids(network.groups[other])} for other in also_harmed(network, shock)]
        if network.troubles:
            return
    await asyncio.sleep(5)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), wallets.relays(clients, faults)]


notes, SAFETY, TIMING, LIES = losses.notes, [], [], losses.LIES
