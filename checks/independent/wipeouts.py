"""The trial of groups that lose every disk, or are put back in time, while two archives are intact. Nothing may be lost."""

import asyncio
import time
from argparse import Namespace

import disks
import fsyncs
import losses
import operating
from cables import both_ways
from clients import Clients
from mixes import running
from nemesis import Nemesis
from network import ADDRESSES, ARCHIVES
from operating import Faults, Scene, start
from overrides import kill, leader_first, strand_a_link
from splits import without

STOPPED_S = 2


async def lose(scene: Scene, *groups: str, is_old: bool = False) -> Faults:
    if is_old:
        await disks.copy_disks(scene.nodes(*groups))
        await asyncio.sleep(disks.LOST_S)
    gone = await scene.lose_disks(scene.nodes(*groups))
    await asyncio.sleep(STOPPED_S)
    return {group: {"gone": gone, "down": [gone, time.time()], "stop": [gone, time.time()]} for group in groups}


async def lose_and_recover(scene: Scene, *groups: str, is_old: bool = False) -> Faults:
    faults = await lose(scene, *groups, is_old=is_old)
    await scene.follow_advice()
    return faults


async def a_ledger_is_emptied(scene: Scene) -> Faults:
    return await lose_and_recover(scene, scene.ledger())


async def two_groups_are_put_back(scene: Scene) -> Faults:
    return await lose_and_recover(scene, scene.ledger(), scene.builder(), is_old=True)


async def every_group_is_put_back_and_the_gateways_restart(scene: Scene) -> Faults:
    """So the ledgers ask for consent, and may doubt unknown ids. Nothing that was told is excused."""
    await disks.copy_disks(nodes := scene.nodes(*scene.network.replicated()))
    await asyncio.sleep(disks.LOST_S)
    await kill(nodes)
    gone = time.time()
    await disks.restart(scene.nodes("gateway", ARCHIVES))
    faults = await lose(scene, *scene.network.replicated())
    await scene.follow_advice(may_lose=True)
    for ledger in scene.clients.ledgers:
        faults[ledger]["doubted"] = [gone, time.time()]
    return faults | {"gateway": {}, ARCHIVES: {}}


async def every_group_is_emptied(scene: Scene) -> Faults:
    return await lose_and_recover(scene, *scene.network.replicated())


async def both_ends_of_an_open_link_are_emptied(scene: Scene) -> Faults:
    builder, ledger = scene.builder(), scene.ledger()
    ways, _ = await strand_a_link(scene.network, scene.clients, scene.nodes(builder), ledger)
    await kill(scene.nodes(builder, ledger))
    await scene.network.cables.mend(ways, reset=True)
    return await lose_and_recover(scene, builder, ledger)


async def one_archive_is_behind_and_another_dies(scene: Scene) -> Faults:
    """So only one of the two that answer has the last seconds."""
    groups, (behind, dead, _) = [scene.ledger(), scene.builder()], scene.nodes(ARCHIVES)
    await scene.network.cables.cut(ways := both_ways([behind], scene.network.nodes))
    await asyncio.sleep(disks.LOST_S)
    await kill([dead, *scene.nodes(*groups)])
    faults = await lose(scene, *groups)
    await scene.network.cables.cut(apart := both_ways([behind], scene.nodes(ARCHIVES)))
    await scene.network.cables.mend(ways, reset=True)
    for group in groups:
        await scene.must("override", scene.nodes(group)[0].id, "--grow")
    await scene.network.cables.mend(apart, reset=True)
    dead.start()
    await scene.follow_advice()
    return faults | {ARCHIVES: {}}


async def overrides_are_killed_and_repeated_elsewhere(scene: Scene) -> Faults:
    """The replica that was chosen before runs on, restarts, or loses its disk again."""
    group, dice = scene.group(), scene.dice
    faults = await lose(scene, group, is_old=dice.random() < 0.5)
    for _ in range(5):
        chosen = scene.nodes(group)[0]
        await scene.admin("override", chosen.id, "--grow", killed_after_s=dice.uniform(0, dice.choice([0.2, 0.6, 1.5])))
        victims = [chosen] * dice.randrange(2)
        await (scene.lose_disks(victims) if dice.random() < 0.5 else disks.restart(victims))
    await scene.follow_advice()
    if len(scene.nodes(group)) < scene.network.replicas:
        await scene.must("grow", group, "--replicas", str(scene.network.replicas))
    return faults


async def two_overrides_race(scene: Scene) -> Faults:
    faults = await lose(scene, group := scene.group(), is_old=scene.dice.random() < 0.5)
    await asyncio.gather(*(scene.admin("override", node.id, "--grow", patience_s=10) for node in scene.nodes(group)[:2]))
    await scene.follow_advice()
    return faults


async def the_power_fails_in_an_override(scene: Scene) -> Faults:
    faults = await lose(scene, group := scene.group())
    await fsyncs.watch(victims := [scene.nodes(group)[0], *scene.nodes(ARCHIVES)])
    await scene.admin("override", victims[0].id, "--grow", killed_after_s=scene.dice.uniform(0.1, 0.6))
    await scene.cut_the_power(victims)
    start(victims)
    await scene.follow_advice()
    return faults | {ARCHIVES: {}}


async def the_old_majority_wakes(scene: Scene) -> Faults:
    """It was only frozen. It wakes in or after the override, and hears everyone but the chosen replica."""
    *others, chosen = await leader_first(scene.nodes(scene.group()), scene.dice)
    await scene.network.cables.cut(ways := both_ways([chosen], others))
    await asyncio.sleep(disks.LOST_S)
    for node in others:
        node.pause()
    gone, generation = time.time(), await chosen.metric("generation")
    command = asyncio.create_task(scene.admin("override", chosen.id, "--grow"))
    while not command.done() and await chosen.metric("generation") == generation:
        await asyncio.sleep(0.01)
    for node in running(others):
        node.resume()
    await asyncio.gather(command, asyncio.sleep(disks.LOST_S))
    await scene.network.cables.mend(ways, reset=False)
    await scene.follow_advice()
    return {chosen.group: {"gone": gone}}


async def every_machine_of_a_group_is_gone(scene: Scene) -> Faults:
    await kill(scene.nodes(group := scene.group()))
    gone, address = time.time(), without(ADDRESSES, [node.ports["address"] for node in scene.network.nodes])[0]
    await scene.must("add-host", host := f"h{ADDRESSES.index(address)}", address)
    await scene.must("override", group, "--on", host, "--grow")
    await scene.follow_advice()
    return {group: {"gone": gone}}


STORIES = [
    a_ledger_is_emptied,
    two_groups_are_put_back,
    every_group_is_put_back_and_the_gateways_restart,
    every_group_is_emptied,
    both_ends_of_an_open_link_are_emptied,
    one_archive_is_behind_and_another_dies,
    every_machine_of_a_group_is_gone,
    *[overrides_are_killed_and_repeated_elsewhere, two_overrides_race, the_power_fails_in_an_override, the_old_majority_wakes] * 2,
]


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    await Scene(nemesis, clients, f"{options.seed}/wipeouts").play(STORIES, options.stories)


SHARE_OF_RATE = 0.25
extra_traffic, notes = operating.extra_traffic, losses.notes
SAFETY, TIMING = [disks.stops_after_a_loss, operating.status_is_honest], list[object]()
LIES = operating.LIES + losses.LIES
