"""The trial of `admin change-key` under load: beside a storm, with a link open, and before disks are lost and backups restored."""

import asyncio
from argparse import Namespace
from collections.abc import Iterator

import disks
import given_up
import operating
import promises
import restores
import wipeouts
from clients import MONEY, Clients
from crashes import bad_moment
from nemesis import Nemesis
from operating import Faults, History, Scene
from overrides import strand_a_link


async def change_key(scene: Scene, group: str) -> None:
    """The first command is killed. `finish` completes whatever it had begun."""
    await bad_moment(scene.dice)
    await scene.admin("change-key", group, killed_after_s=scene.dice.uniform(0, 2))
    await scene.must("finish")
    await scene.must("change-key", group)


async def keys_change_in_calm(scene: Scene) -> Faults:
    for group in (scene.builder(), MONEY[0]):
        await change_key(scene, group)
    return {}


async def keys_change_in_a_storm(scene: Scene) -> Faults:
    """A command may fail while nodes are down. The operator does what `status` advises once they are back."""
    storm = asyncio.create_task(scene.nemesis.storm(scene.dice.random(), 20))
    while not storm.done():
        await scene.admin("change-key", scene.group(), patience_s=5)
        await scene.admin("finish", patience_s=5)
    await storm
    await scene.must("finish")
    await scene.follow_advice()
    return {group: {} for group in scene.network.groups}


async def keys_change_while_a_link_is_stranded(scene: Scene) -> Faults:
    """The ledger gets that link's decisions and its end only once the keys that have signed them are retired."""
    builder, ledger = scene.builder(), scene.ledger()
    ways, _ = await strand_a_link(scene.network, scene.clients, scene.nodes(builder), ledger)
    for group in (builder, *MONEY):
        await scene.must("change-key", group)
    await scene.network.cables.mend(ways, reset=True)
    return {builder: {}, ledger: {}}


async def the_disks_go_back_to_before_a_change(scene: Scene) -> Faults:
    await disks.copy_disks(scene.nodes(*(groups := [scene.builder(), scene.ledger()])))
    for group in groups:
        await scene.must("change-key", group)
    return await wipeouts.lose_and_recover(scene, *groups)


async def the_backup_is_taken_in_a_change(scene: Scene) -> Faults:
    await scene.admin("change-key", scene.group(), killed_after_s=scene.dice.uniform(0.1, 1.5))
    return await restores.restore(scene, await restores.back_up(scene))


async def the_authority_changes(scene: Scene) -> Faults:
    await scene.must("change-key", "authority")
    return {group: {} for group in scene.network.groups} | await wipeouts.a_ledger_is_emptied(scene)


STORIES = [
    keys_change_in_calm,
    keys_change_in_a_storm,
    keys_change_while_a_link_is_stranded,
    the_disks_go_back_to_before_a_change,
    the_backup_is_taken_in_a_change,
    the_authority_changes,
]


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    clients.record["backups"] = []
    await Scene(nemesis, clients, f"{options.seed}/keys").play(STORIES, options.stories)


def old_keys_are_retired(history: History) -> Iterator[str]:
    if not history.key_changes:
        yield "no key has changed"
    for group, changes in history.key_changes.items():
        yield from (f"{group} has not finished {change}" for change in changes if not (change["isUsed"] and change.get("oldKeyUpTo")))


def notes(history: History) -> list[str]:
    return [f"changes of keys: { {group: len(changes) for group, changes in history.key_changes.items()} }"]


def a_key_is_retired_too_early(history: History) -> None:
    history.key_changes[MONEY[0]][0]["oldKeyUpTo"]["height"] = 0


def a_key_stays_good(history: History) -> None:
    history.key_changes[MONEY[0]][-1]["oldKeyUpTo"] = None


SHARE_OF_RATE, LAYOUT = 0.25, given_up.LAYOUT
extra_traffic, forget_what_has_no_copy = operating.extra_traffic, given_up.forget_what_has_no_copy
SAFETY, TIMING = [old_keys_are_retired, restores.backups_are_fresh, *given_up.SAFETY], list[object]()
LIES = [(promises.sovereignty, a_key_is_retired_too_early), (old_keys_are_retired, a_key_stays_good)]
