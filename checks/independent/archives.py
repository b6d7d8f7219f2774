"""The trial of faults on archives. After each, a group loses every disk, which shows whether they still hold its log."""

import asyncio
import time
from argparse import Namespace
from collections.abc import Iterator

import disks
import fsyncs
import liars
import losses
import operating
import wipeouts
from cables import both_ways, one_way
from clients import Clients
from crashes import bad_moment
from mixes import running
from nemesis import Nemesis
from network import ARCHIVES
from operating import Fault, Faults, History, Scene, start
from overrides import kill
from splits import without
from timing import LIMIT_S, condition, isolation

OUTAGE_S, NOTICED_S, BACK_WITHIN_S = 7, 3, 5


async def outage() -> Faults:
    began = time.time()
    await asyncio.sleep(OUTAGE_S)
    return {ARCHIVES: {"down": [began + NOTICED_S, time.time()], "back": time.time(), "end": time.time() + BACK_WITHIN_S}}


async def all_lose_their_power(scene: Scene) -> Faults:
    await fsyncs.watch(nodes := scene.nodes(ARCHIVES))
    await bad_moment(scene.dice)
    await scene.cut_the_power(nodes)
    faults = await outage()
    start(nodes)
    return faults


async def most_are_frozen(scene: Scene) -> Faults:
    await bad_moment(scene.dice)
    for node in (nodes := scene.nodes(ARCHIVES)[scene.dice.randrange(2) :]):
        node.pause()
    faults = await outage()
    for node in nodes:
        node.resume()
    return faults


async def all_are_cut_off(scene: Scene) -> Faults:
    nodes, everyone = scene.nodes(ARCHIVES), scene.network.nodes
    await scene.network.cables.cut(ways := scene.dice.choice([both_ways, one_way])(nodes, without(everyone, nodes)))
    faults = await outage()
    await scene.network.cables.mend(ways, reset=scene.dice.random() < 0.5)
    return faults


async def bad_disks(scene: Scene, mode: int) -> Faults:
    for node in (nodes := scene.nodes(ARCHIVES)):
        node.set_disk(mode)
    faults = await outage()
    for node in nodes:
        node.set_disk(fsyncs.UNWATCHED)
    for path in (path for node in without(nodes, running(nodes)) for path in node.disk_notes.iterdir()):
        path.unlink()
    fsyncs.start_again(nodes)
    return faults


async def all_are_slow(scene: Scene) -> Faults:
    return await bad_disks(scene, fsyncs.SLOW)


async def all_are_full(scene: Scene) -> Faults:
    return await bad_disks(scene, fsyncs.FULL)


async def two_are_damaged_in_turn(scene: Scene) -> Faults:
    """So one copy of everything stays sound."""
    for node in scene.nodes(ARCHIVES)[:2]:
        await node.kill()
        files = sorted(path for path in node.data.iterdir() if path.stat().st_size)
        for file in scene.dice.sample(files, len(files) // scene.dice.choice([2, 8])):
            scene.damage(file)
        node.start()
        await scene.network.recovered([node])
    return {ARCHIVES: {}} | await wipeouts.every_group_is_emptied(scene)


async def most_are_emptied(scene: Scene) -> Faults:
    await scene.lose_disks(scene.nodes(ARCHIVES)[:2])
    await scene.follow_advice()
    return {ARCHIVES: {}}


async def all_are_emptied(scene: Scene) -> Faults:
    await scene.lose_disks(scene.nodes(ARCHIVES))
    await scene.follow_advice()
    return {ARCHIVES: {}}


async def all_are_put_back(scene: Scene) -> Faults:
    """To before an override, whose generation they thus forget."""
    await disks.copy_disks(scene.nodes(ARCHIVES))
    return await wipeouts.lose_and_recover(scene, scene.group()) | await all_are_emptied(scene)


async def one_is_dead_and_another_restarts(scene: Scene) -> Faults:
    dead, restarted, _ = scene.nodes(ARCHIVES)
    await dead.kill()
    await disks.restart([restarted])
    await asyncio.sleep(NOTICED_S)
    await scene.must("vouch", ARCHIVES, "--no-disk-is-old")
    await scene.network.recovered([restarted])
    await scene.must("replace-replica", dead.id)
    return {ARCHIVES: {}}


async def all_are_replaced(scene: Scene) -> Faults:
    for node in scene.nodes(ARCHIVES):
        await scene.admin("replace-replica", node.id, killed_after_s=scene.dice.choice([30, scene.dice.uniform(0.1, 1.5)]))
        await scene.follow_advice()
    return {ARCHIVES: {}}


async def two_are_gone_for_good(scene: Scene) -> Faults:
    await kill(gone := scene.nodes(ARCHIVES)[:2])
    for node in gone:
        await scene.admin("replace-replica", node.id, patience_s=10)
    await scene.follow_advice()
    return {ARCHIVES: {}}


async def all_lie(scene: Scene) -> Faults:
    await liars.lie(scene.nemesis, scene.nodes(ARCHIVES), scene.dice)
    await scene.follow_advice()
    return {ARCHIVES: {}}


async def a_group_is_emptied(scene: Scene) -> Faults:
    return await wipeouts.lose_and_recover(scene, scene.group())


STORIES = [
    all_lose_their_power,
    most_are_frozen,
    all_are_cut_off,
    all_are_slow,
    all_are_full,
    two_are_damaged_in_turn,
    most_are_emptied,
    all_are_emptied,
    all_are_put_back,
    one_is_dead_and_another_restarts,
    all_are_replaced,
    two_are_gone_for_good,
    all_lie,
]


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    scene = Scene(nemesis, clients, f"{options.seed}/archives")
    for story in scene.dice.sample(STORIES, len(STORIES)):
        for told in (story, a_group_is_emptied):
            if not scene.network.troubles and (not options.stories or story.__name__ in options.stories):
                await scene.play([told])


def outages(history: History) -> list[Fault]:
    return [fault for fault in history.faults if "back" in fault]


def singles_need_no_archive(history: History) -> Iterator[str]:
    """No healthy ledger turns a single away. `isolation` judges their waits, and takes no fault of an archive as an excuse."""
    for id, sends in history.sends.items():
        for send in (send for send in sends if send.code in (1013, 2001, 2002) and history.home(id) in history.chains):
            if condition(history, history.home(id), send.start - LIMIT_S, send.end, send.gateway) == "unharmed":
                yield f"{id} of {history.home(id)} got {send.code} at {send.end:.2f}"


def bundles_return_within_5_s(history: History) -> Iterator[str]:
    for fault in outages(history):
        back = fault["back"]
        homes = {
            history.home(id) for id, at in history.known_applied.items() if back < history.acknowledged(id) and at < back + BACK_WITHIN_S
        }
        yield from (f"{group} applied nothing new within 5 s of {back:.2f} ({fault['what']})" for group in set(history.keys) - homes)


def in_an_outage(history: History) -> Fault:
    """The first send of a single."""
    began, ended = outages(history)[0]["down"]
    sends = (call for call in history.answered["sb_sendBundle"] if began < call["start"] < ended)
    return next(call for call in sends if history.home(call["bundle"]) in history.chains and history.bundles[call["bundle"]].get("sure"))


def a_single_is_refused(history: History) -> None:
    del (call := in_an_outage(history))["result"]
    call["error"] = {"code": 1013}


def a_single_waits_for_the_archives(history: History) -> None:
    in_an_outage(history)["start"] -= LIMIT_S


def bundles_return_late(history: History) -> None:
    outages(history)[0]["back"] = 0


SHARE_OF_RATE = 0.25
extra_traffic, notes = operating.extra_traffic, losses.notes
SAFETY, TIMING = wipeouts.SAFETY, [singles_need_no_archive, bundles_return_within_5_s]
LIES = wipeouts.LIES + [
    (singles_need_no_archive, a_single_is_refused),
    (isolation, a_single_waits_for_the_archives),
    (bundles_return_within_5_s, bundles_return_late),
]
