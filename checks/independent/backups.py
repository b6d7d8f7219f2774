"""The trial of old disks that start before their witnesses: after a power cut, and on one machine that is restored to just after an override."""
import asyncio
import random
import shutil
import time

import disks
import mutations
import promises
from cables import both_ways
from clients import MONEY, TICKETS
from overrides import grow_back, kill, leader_first, override_when_allowed
from splits import ids, without

SHARE_OF_RATE = 0.5
LAYOUT = {"gateways": 3}
ALONE_S = 6


def start(nodes):
    for node in nodes:
        node.start()


def note_the_power_cut(nemesis, began):
    nemesis.faults += [{"what": "power cut", "group": name, "nodes": ids(nodes), "start": began, "end": time.time()}
                       for name, nodes in nemesis.network.groups.items()]


async def late_witnesses(nemesis, clients, group, dice, late_s):
    """Every node is down. The group starts on old disks, with gateways that remember nothing, and the other groups start later."""
    network, began = nemesis.network, time.time()
    nodes, gateways = network.groups[group], network.groups["gateway"]
    witnesses = without(network.nodes, nodes + gateways)

    async def start_late():
        await asyncio.sleep(late_s)
        start(witnesses)

    async def cut_the_power():
        running = [node for node in nodes + gateways if node.process.poll() is None]
        await kill(running + witnesses)
        start(running)
        clients.spawn(start_late())

    fault = await disks.lose(network, nodes, dice, "old", dice.random() < 0.3, cut_the_power)
    await network.recovered(network.nodes)
    note_the_power_cut(nemesis, began)
    nemesis.faults.append(fault | {"what": f"{fault['what']}, witnesses {late_s} s late", "group": group, "start": began, "end": time.time()})


async def relayed_leader(nemesis, group, dice):
    """The witnesses keep running, but hear the leader only through its followers. Then every disk of the group is old."""
    network, began = nemesis.network, time.time()
    nodes = await leader_first(network.groups[group], dice)
    await network.cables.cut(ways := both_ways(nodes[:1], without(network.nodes, nodes)))
    await asyncio.sleep(2)
    fault = await disks.lose(network, nodes, dice, "old", True, lambda: network.cables.mend(ways, reset=True))
    await network.recovered(nodes)
    nemesis.faults.append(fault | {"what": f"{fault['what']}, after a relayed leader", "group": group, "start": began, "end": time.time()})


async def restored_machine(nemesis, _clients, group, dice):
    """The survivor of an override is backed up with its gateway, the group grows again, and the power fails. That machine is restored, and boots first."""
    network, began = nemesis.network, time.time()
    survivor, *others = await leader_first(network.groups[group], dice)
    gateway = dice.choice(network.groups["gateway"])
    await kill(others)
    await override_when_allowed(network, survivor)
    await network.recovered([survivor])
    await asyncio.sleep(1)
    await disks.copy_disks([survivor])
    files = {path: path.read_bytes() for node in (survivor, gateway) for path in [node.config.with_name("network.toml")]}
    await grow_back(network, survivor)
    await asyncio.sleep(disks.LOST_S)
    await kill(network.nodes)
    shutil.rmtree(survivor.data)
    disks.old_disk(survivor).rename(survivor.data)
    for path, content in files.items():
        path.write_bytes(content)
    stop = [time.time()]
    start([survivor, gateway])
    await asyncio.sleep(ALONE_S)
    stop.append(time.time())
    start(without(network.nodes, [survivor, gateway]))
    await network.recovered(without(network.nodes, [gateway]))
    await network.change("finish")
    note_the_power_cut(nemesis, began)
    nemesis.faults.append({"what": "one machine restored to just after an override", "group": group, "nodes": ids(network.groups[group]), "start": began,
                           "end": time.time(), "stop": stop, "told": [], "returned": ids(without(network.groups[group], [survivor]))})


async def harm(nemesis, clients, options):
    dice = random.Random(f"{options.seed}/backups")
    groups = [dice.choice(MONEY), dice.choice(nemesis.builders())]
    for group, late_s in zip(groups * 2, dice.sample([0.3, 1.3, 3, 7], 4)):
        await asyncio.sleep(4)
        await late_witnesses(nemesis, clients, group, dice, late_s)
        if nemesis.network.troubles:
            return
    for group in groups:
        await asyncio.sleep(4)
        await relayed_leader(nemesis, group, dice)
    for group in (dice.choice([*MONEY, TICKETS]), dice.choice(nemesis.builders())):
        await asyncio.sleep(4)
        await restored_machine(nemesis, clients, group, dice)
    await asyncio.sleep(4)


def a_head_from_the_restored_machine(history):
    fault = next(fault for fault in disks.losses(history) if not fault["told"])
    mutations.hear(history, sum(fault["stop"]) / 2, "sb_getHead", {"ledger": fault["group"]}, {"height": 1, "slot": 1})


extra_traffic, notes, SAFETY, TIMING = disks.extra_traffic, disks.notes, disks.SAFETY, []
LIES = disks.LIES + [(disks.stops_after_a_loss, a_head_from_the_restored_machine), (promises.money_adds_up, mutations.money_adds_up)]
