"""The trial of a network that `--previous` founds. It runs mixed, goes back, is switched, gets rounds, and is restored."""

import asyncio
import re
from argparse import Namespace
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path

import archives
import disks
import fsyncs
import given_up
import old_history
import restores
import rounds
import wipeouts
from clients import Clients
from hosts import on
from nemesis import Nemesis
from network import ADDRESSES
from operating import Faults, History, Scene, start
from overrides import strand_a_link
from sites import restart_host
from splits import without

Story = Callable[[Scene], Awaitable[Faults]]
HOSTS = 3


async def install(scene: Scene, program: Path, *hosts: int) -> None:
    for number in hosts:
        scene.network.programs[ADDRESSES[number]] = program
        await restart_host(scene, number, program)


async def back_up(scene: Scene, *programs: Path) -> int:
    """To one place, with each program in turn. The last stays the operator's. Returns the last backup's number."""
    for scene.network.binary in programs:
        await restores.back_up(scene, "--keep", "9")
        await asyncio.sleep(1)
    found = re.search(r"[Bb]ackup (\d+)", scene.clients.record["backups"][-1]["said"])
    return int(found[1]) if found else 0


def restored_by(program: Path, *more: str) -> Story:
    async def it_is_restored(scene: Scene) -> Faults:
        scene.network.binary = program
        return await restores.restore(scene, restores.folder(scene, "backup"), more=more)

    return it_is_restored


async def the_power_fails_at_the_switch(scene: Scene) -> Faults:
    """A link is open, and a host is down. The command is killed, or has just ended."""
    network = scene.network
    await fsyncs.watch(network.nodes)
    ways, _ = await strand_a_link(network, scene.clients, scene.nodes(scene.builder()), scene.ledger())
    await scene.cut_the_power(absent := on(network.nodes, ADDRESSES[1]))
    await scene.admin("switch-format", "--without", "h1", killed_after_s=scene.dice.choice([10, scene.dice.uniform(0.1, 1.5)]))
    await scene.cut_the_power(without(network.nodes, absent))
    await network.cables.mend(ways, reset=True)
    start(network.nodes)
    await scene.follow_advice()
    await scene.must("switch-format")
    return {group: {} for group in network.groups}


async def the_disks_go_back_to_before_the_switch(scene: Scene) -> Faults:
    await disks.copy_disks(nodes := scene.nodes(*(groups := [scene.ledger(), scene.builder()])))
    await scene.must("switch-format")
    await asyncio.sleep(disks.LOST_S)
    gone = await scene.lose_disks(nodes)
    await asyncio.sleep(wipeouts.STOPPED_S)
    await scene.follow_advice()
    return {group: {"gone": gone} for group in groups}


async def mixed_and_back(scene: Scene, old: Path, new: Path) -> None:
    await back_up(scene, old, new, old, new)
    await install(scene, new, 0)
    await scene.nemesis.storm(scene.dice.random(), 15)
    await scene.play([wipeouts.two_groups_are_put_back])
    await install(scene, new, 1)
    await scene.play([archives.all_lose_their_power, wipeouts.every_group_is_emptied])
    await back_up(scene, old, new)
    await scene.play([restored_by(old)])
    await back_up(scene, old, new)
    await scene.play([restored_by(new)])
    await back_up(scene, new, old)
    await install(scene, old, 0, 1)
    await scene.play([wipeouts.every_group_is_emptied])
    await scene.play([restored_by(old)])


async def across_the_switch(scene: Scene, old: Path, new: Path) -> None:
    before = await back_up(scene, old, new)
    await install(scene, new, *range(HOSTS))
    await scene.play([the_power_fails_at_the_switch])
    await rounds.set_round_ms(scene.network, rounds.ROUND_MS)
    await scene.nemesis.storm(scene.dice.random(), 15)
    await scene.play([wipeouts.every_group_is_emptied])
    await back_up(scene, new)
    await scene.play([restored_by(new)])
    await back_up(scene, new)
    scene.network.programs = dict.fromkeys(ADDRESSES, old)
    await scene.play([restored_by(old, "--number", str(before))])
    await back_up(scene, new)
    await install(scene, new, *range(HOSTS))
    await scene.play([the_disks_go_back_to_before_the_switch])
    last = await back_up(scene, new)
    _, said = await scene.network.run("restore", restores.folder(scene, "backup"), "--out", restores.folder(scene, "refused"))
    scene.clients.record["unnumbered"].append(said)
    await scene.play([restored_by(new, "--number", str(last))])


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    scene, old, new = Scene(nemesis, clients, f"{options.seed}/releases"), options.previous.resolve(), options.binary.resolve()
    clients.record |= {"backups": [], "unnumbered": []}
    scene.network.programs = dict.fromkeys(ADDRESSES, old)
    await old_history.BUCKET.serve(scene.network)
    await asyncio.sleep(10)
    for story in (mixed_and_back, across_the_switch):
        if not scene.network.troubles and story.__name__ in (options.stories or [story.__name__]):
            await story(scene, old, new)


def diverged_backups_need_a_number(history: History) -> Iterator[str]:
    yield from (f"a restore chose by itself: {said}" for said in history.unnumbered if "--number" not in said)


def a_restore_chooses(history: History) -> None:
    history.unnumbered.append("the source is intact")


STARTS_ON_THE_PREVIOUS_RELEASE, SHARE_OF_RATE, LAYOUT = True, 0.25, old_history.LAYOUT
prepare, forget_what_has_no_copy = old_history.prepare, given_up.forget_what_has_no_copy
extra_traffic, notes = old_history.extra_traffic, restores.notes
SAFETY = [diverged_backups_need_a_number, restores.backups_are_fresh, old_history.what_is_old_is_never_denied, *given_up.SAFETY]
# Its restores give up long times, whose blocks and answers are gone, so no wait is judged. `sites` judges those of an upgrade.
TIMES, TIMING = list[object](), list[object]()
LIES = [(diverged_backups_need_a_number, a_restore_chooses)]
