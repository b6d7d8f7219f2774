"""The trial of a network that the previous release (`--previous`) has founded and filled. It is killed under load, and upgraded."""

import asyncio
import shutil
from argparse import Namespace
from collections.abc import Iterator

import losses
import operating
import promises
import wipeouts
from clients import Clients
from nemesis import Nemesis
from network import ARCHIVES
from operating import Faults, History, Scene, start
from overrides import grow_back, kill, leader_first, strand_a_link

AFTER_AN_OVERRIDE_S = 60  # As CHANGELOG.md asks.


async def the_previous_release_overrides(scene: Scene) -> Faults:
    """On leaders, so that it loses nothing."""
    for group in (groups := [scene.ledger(), scene.builder()]):
        leader, *others = await leader_first(scene.nodes(group), scene.dice)
        await kill(others)
        await asyncio.sleep(3)
        await scene.must("override", leader.id, "--accept-data-loss")
        await scene.network.recovered([leader])
        await grow_back(scene.network, leader)
    return {group: {"overridden_without_archives": True} for group in groups}


async def all_are_killed_and_upgraded(scene: Scene) -> Faults:
    """With a link open. The command that adds the archives is killed, and repeated."""
    network, story = scene.network, scene.clients.record["story"]
    ways, _ = await strand_a_link(network, scene.clients, scene.nodes(scene.builder()), scene.ledger())
    await kill(network.nodes)
    await network.cables.mend(ways, reset=True)
    for user in [network, *network.nodes]:
        user.binary = story["binary"]
    await scene.must("switch-format")
    for node in network.nodes:
        shutil.copy(network.operator / "network.toml", node.config.parent)
    start(network.nodes)
    await network.recovered(network.nodes)
    await asyncio.sleep(3)
    story["without_archives"] = await network.status()
    await scene.admin("add-archives", killed_after_s=scene.dice.uniform(0, scene.dice.choice([0.3, 1.5])))
    await scene.must("add-archives")
    return await wipeouts.every_group_is_emptied(scene) | {"gateway": {}, ARCHIVES: {}}


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    scene, clients.record["story"] = Scene(nemesis, clients, f"{options.seed}/upgrade"), {"binary": str(options.binary.resolve())}
    await scene.play([the_previous_release_overrides])
    await nemesis.phase(options.seed, AFTER_AN_OVERRIDE_S / 2, [(nemesis.crash, scene.network.replicated())])
    await asyncio.sleep(AFTER_AN_OVERRIDE_S / 2)
    await scene.play([all_are_killed_and_upgraded])


def asks_for_archives(history: History) -> Iterator[str]:
    status, said = history.story["without_archives"]
    if not status or "add-archives" not in said:
        yield f"without archives, `status` ends with {status}: {said}"


def content_without_archives(history: History) -> None:
    history.story["without_archives"][0] = 0


def an_old_status_is_forgotten(history: History) -> None:
    history.last[min(history.known_applied, key=history.known_applied.get)]["status"] = 0


def an_old_block_differs(history: History) -> None:
    history.answered["sb_getHeader"][0]["result"]["hash"] = "0x" + "00" * 32


STARTS_ON_THE_PREVIOUS_RELEASE = True
SHARE_OF_RATE = 0.25
LAYOUT = {"retention_s": None}
extra_traffic, notes = operating.extra_traffic, losses.notes
SAFETY, TIMING = [asks_for_archives, *wipeouts.SAFETY], list[object]()
LIES = wipeouts.LIES + [
    (asks_for_archives, content_without_archives),
    (promises.saved, an_old_status_is_forgotten),
    (promises.sovereignty, an_old_block_differs),
]
