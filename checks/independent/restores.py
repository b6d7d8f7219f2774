"""The trial of `backup` and `restore`, and of machines that are put back with their archives, under a load that never stops."""

import asyncio
import math
import re
import shutil
import time
from argparse import Namespace
from collections.abc import Iterator, Sequence
from datetime import datetime
from pathlib import Path

import disks
import given_up
import mutations
import operating
import promises
import wipeouts
from cables import both_ways
from changes import NEW
from clients import Clients
from crashes import bad_moment
from history import CLOCK_SLACK_S, LONGEST_LIFETIME_S
from hosts import on
from mixes import running
from nemesis import Nemesis
from network import ARCHIVES, Node
from operating import Fault, Faults, History, Scene
from overrides import kill, strand_a_link
from splits import without

FRESH_S, ON_ITS_WAY_S = 3, 1


def folder(scene: Scene, name: str) -> Path:
    return Path(scene.network.machines.with_name(name))


def cut_in(said: str) -> float:
    found = re.search(r"(?m)^cut: (\d\S+)", said)
    return datetime.fromisoformat(found[1]).timestamp() if found else 0


def one_of_each_set(scene: Scene) -> list[Path]:
    return [scene.nodes(group)[0].data for group in sorted(scene.network.groups) if group.startswith("archive")]


async def back_up(scene: Scene, *more: str, name: str = "backup", is_fresh: bool = True) -> Path:
    """Twice it is killed, and then it must succeed."""
    words = ["backup", "--operator", scene.network.operator, folder(scene, name), *more]
    for limit_s in (0.1, 0.5):
        await scene.network.run(*words, killed_after_s=scene.dice.uniform(0, limit_s))
    began, (status, said) = time.time(), await scene.network.run(*words)
    scene.clients.record["backups"].append({"start": began, "status": status, "said": said, "is_fresh": is_fresh})
    return folder(scene, name)


async def restore(
    scene: Scene,
    *sources: Path,
    spared: list[Node] | None = None,
    serves_on_s: float = 0,
    copy: Path | None = None,
    more: Sequence[str] = (),
) -> Faults:
    """The old nodes die, but for the `spared`, which call the restored ones for some seconds. The command is killed, and repeated."""
    network, spared = scene.network, spared or []
    await bad_moment(scene.dice)
    await kill([] if serves_on_s else without(running(network.nodes + network.revoked), spared))
    out = folder(scene, f"restored-{time.time():.0f}")
    words = ["restore", *sources, *more, "--out", out, "--accept-data-loss"]
    words += ["--operator", network.operator] * (sources[0].name == "data")
    await network.run(*words, killed_after_s=scene.dice.uniform(0, scene.dice.choice([0.2, 1])))
    status, said = await network.run(*words)
    if status:
        raise SystemExit(f"safety FAILED: {sources} cannot be restored: {said}")
    if copy:
        shutil.copytree(out / "hosts", copy)
    await asyncio.sleep(serves_on_s)
    await kill(without(running(network.nodes + network.revoked), spared))
    gone = time.time()
    await asyncio.sleep(ON_ITS_WAY_S)
    if not cut_in(said):
        raise SystemExit(f"the story needs a cut after the founding, or all answers would count as given up: {said}")
    times = [cut_in(said) - CLOCK_SLACK_S, time.time()]
    await network.move_to(out, spared)
    await scene.follow_advice()
    fault = {"given_up": times, "doubted": [times[0], time.time()], "down": [gone, times[1]], "restored": True}
    return {group: dict(fault) for group in network.replicated()} | {"gateway": {}, ARCHIVES: {}}


async def every_machine_is_lost(scene: Scene) -> Faults:
    for _ in range(3):
        await bad_moment(scene.dice)
        source = await back_up(scene)
        await asyncio.sleep(2)
    faults = await restore(scene, source)
    await wipeouts.lose_and_recover(scene, scene.ledger(), scene.builder())
    return faults


async def one_backup_is_restored_twice(scene: Scene) -> Faults:
    source = await back_up(scene)
    await asyncio.sleep(2)
    await restore(scene, source)
    await asyncio.sleep(3)
    return await restore(scene, source)


async def the_backup_has_a_link_open(scene: Scene) -> Faults:
    await strand_a_link(scene.network, scene.clients, scene.nodes(scene.builder()), scene.ledger())
    await kill(scene.nodes(ARCHIVES)[:1])
    return await restore(scene, await back_up(scene))


async def a_ledger_is_unprotected_in_the_backup(scene: Scene) -> Faults:
    await scene.network.cables.cut(both_ways(scene.nodes(scene.ledger()), scene.nodes(ARCHIVES)))
    await asyncio.sleep(3)
    return await restore(scene, await back_up(scene, is_fresh=False))


async def the_backup_is_taken_in_an_override(scene: Scene) -> Faults:
    await wipeouts.lose(scene, group := scene.group())
    await scene.admin("override", scene.nodes(group)[0].id, "--grow", killed_after_s=scene.dice.uniform(0.1, 2))
    faults = await restore(scene, await back_up(scene, is_fresh=False))
    if len(scene.nodes(group)) < scene.network.replicas:
        await scene.must("grow", group, "--replicas", str(scene.network.replicas))
    return faults


async def an_old_machine_still_runs(scene: Scene) -> Faults:
    """Its nodes have a later generation and a later network file than the backup."""
    source = await back_up(scene)
    await wipeouts.a_ledger_is_emptied(scene)
    return await restore(scene, source, spared=on(scene.network.nodes, scene.nodes(ARCHIVES)[0].ports["address"]))


async def the_old_network_is_stopped_last(scene: Scene) -> Faults:
    """The source is a copy of running archives, and the old network serves for two lifetimes after the command."""
    copies = {source: folder(scene, f"copy-of-{source.parent.name}") / "data" for source in one_of_each_set(scene)}
    for source, copy in copies.items():
        copy.parent.mkdir()
        await (await asyncio.create_subprocess_exec("cp", "-a", source, copy)).wait()
    return await restore(scene, *copies.values(), serves_on_s=2 * given_up.LAYOUT["max_lifetime_s"])


async def the_restored_folders_are_copied_again(scene: Scene) -> Faults:
    """The operator has kept them as `restore` wrote them. Nothing more may be lost by that, or by the next restart."""
    faults = await restore(scene, await back_up(scene), copy=(kept := folder(scene, "as-restored")))
    await asyncio.sleep(60)  # So that the logs of the restore are pruned.
    await wipeouts.a_ledger_is_emptied(scene)
    copies = [(data, node) for node in scene.network.nodes for data in kept.glob(f"*/nodes/{node.config.parent.name}/*/")]
    if not copies:
        scene.network.troubles.append("the restore laid out no data to copy")
    for data, node in copies:
        await (await asyncio.create_subprocess_exec("cp", "-a", "--remove-destination", data, node.config.parent)).wait()
    shutil.rmtree(kept)
    await asyncio.sleep(3)
    await disks.restart(scene.network.nodes)
    await scene.follow_advice()
    return faults


async def one_archive_is_left(scene: Scene) -> Faults:
    return await restore(scene, *one_of_each_set(scene))


async def the_archive_that_is_left_missed_a_group(scene: Scene) -> Faults:
    left, *others = scene.nodes(ARCHIVES)
    await scene.network.cables.cut(both_ways([left], others + scene.nodes(scene.group())))
    await asyncio.sleep(3 * disks.LOST_S)
    return await restore(scene, left.data, *one_of_each_set(scene)[1:])


async def put_back(scene: Scene, batches: list[list[Node]]) -> Faults:
    """Every disk is a copy, made batch after batch. If `status` then advises a restore, it is from one of the archives."""
    began = time.time()
    for nodes in scene.dice.sample(batches, len(batches)):
        await disks.copy_disks(nodes)
        await asyncio.sleep(scene.dice.choice([0, 1, 2]))
    await kill(scene.network.nodes)
    await asyncio.sleep(ON_ITS_WAY_S)
    gone = await scene.lose_disks(scene.network.nodes)
    if await scene.follow_advice(may_lose=True):
        faults: Faults = {group: {"given_up": [began, gone], "unnoticed": True} for group in scene.network.replicated()}
        return faults | {"gateway": {}, ARCHIVES: {}}
    faults = await restore(scene, *one_of_each_set(scene))
    for group in scene.network.replicated():
        faults[group]["given_up"][0] = min(began, faults[group]["given_up"][0])
    return faults


async def every_host_is_put_back(scene: Scene) -> Faults:
    nodes = scene.network.nodes
    return await put_back(scene, [on(nodes, address) for address in sorted({node.ports["address"] for node in nodes})])


async def every_group_is_put_back_with_the_archives(scene: Scene) -> Faults:
    return await put_back(scene, list(scene.network.groups.values()))


async def two_hosts_come_back_empty(scene: Scene) -> Faults:
    """The third was cut off for the last seconds. The operator starts the two again, and asks `status` what to do."""
    network, began = scene.network, time.time()
    lost = without(network.nodes, left := on(network.nodes, scene.nodes(ARCHIVES)[0].ports["address"]))
    await network.cables.cut(ways := both_ways(left, lost))
    await asyncio.sleep(disks.LOST_S)
    await kill(lost)
    await network.cables.mend(ways, reset=True)
    await asyncio.sleep(ON_ITS_WAY_S)
    gone = await scene.lose_disks(lost)
    if await scene.follow_advice(may_lose=True):
        faults: Faults = {
            group: {"given_up": [began - ON_ITS_WAY_S, gone], "doubted": [began, time.time()]} for group in network.replicated()
        }
        return faults | {"gateway": {}, ARCHIVES: {}}
    return await restore(scene, *(node.data for node in left if node.group.startswith("archive")))


async def the_backup_is_taken_while_a_ledger_is_added(scene: Scene) -> Faults:
    add = ["add-ledger", NEW, "--kind", "payments", "--replicas", str(scene.network.replicas)]
    await scene.admin(*add, killed_after_s=scene.dice.uniform(0.5, 3))
    faults = await restore(scene, await back_up(scene, is_fresh=False))
    if NEW not in scene.network.groups:
        await scene.must(*add)
    scene.clients.ledgers.append(NEW)
    await asyncio.sleep(3)
    await wipeouts.lose_and_recover(scene, NEW)
    # A group that is added after a restore may have existed in the time that was given up, so it starts with the same doubt.
    return faults | {NEW: {"start": 0, "doubted": faults["builder-0"]["doubted"], "follows_a_restore": True}}


async def backups_are_damaged(scene: Scene) -> Faults:
    """One file of a first backup at a time is altered, cut short or deleted. The last is left so, and `--verify` must mend it."""
    source = folder(scene, "damaged")
    await scene.network.run("backup", "--operator", scene.network.operator, source)
    files = sorted((path for path in source.rglob("*") if path.is_file() and path.parent != source), key=lambda path: path.stat().st_size)
    for file in [*scene.dice.sample(files, 15), *(path for path in files if path.parent.name != "objects")]:
        content, how = file.read_bytes(), scene.dice.choice(["altered", "cut short", "deleted"])
        if how == "altered":
            scene.damage(file)
        elif how == "cut short":
            file.write_bytes(content[: len(content) // 2])
        else:
            file.unlink()
        status, said = await scene.network.run("restore", source, "--out", folder(scene, "refused"), "--accept-data-loss")
        scene.clients.record["damages"].append({"what": f"{file.name} {how}", "status": status, "said": said})
        shutil.rmtree(folder(scene, "refused"), ignore_errors=True)
        file.write_bytes(content)
    for file in files[-10:]:
        scene.damage(file)
    return await restore(scene, await back_up(scene, "--verify", name=source.name))


STORIES = [
    every_machine_is_lost,
    one_backup_is_restored_twice,
    the_backup_has_a_link_open,
    a_ledger_is_unprotected_in_the_backup,
    the_backup_is_taken_in_an_override,
    an_old_machine_still_runs,
    one_archive_is_left,
    the_restored_folders_are_copied_again,
    the_old_network_is_stopped_last,
    the_archive_that_is_left_missed_a_group,
    every_host_is_put_back,
    every_group_is_put_back_with_the_archives,
    backups_are_damaged,
    two_hosts_come_back_empty,
    the_backup_is_taken_while_a_ledger_is_added,
]

# For ten minutes after a restore every unknown id reads as in doubt, which hides whatever a later story would deny.
ALSO_TOLD_ALONE = STORIES


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    clients.record |= {"backups": [], "damages": []}
    await Scene(nemesis, clients, f"{options.seed}/restores").play(STORIES, options.stories)


def backups_are_fresh(history: History) -> Iterator[str]:
    """Each succeeds, also after killed ones. While every group reaches its archives, the cut is at most 3 s old."""
    for backup in history.backups:
        if backup["status"] or backup["is_fresh"] and cut_in(backup["said"]) < backup["start"] - FRESH_S:
            yield f"the backup at {backup['start']:.2f} ends with {backup['status']}: {backup['said']}"


def a_damaged_backup_is_refused(history: History) -> Iterator[str]:
    for damage in history.damages:
        if damage["status"] not in (1, 2) or "error:" not in damage["said"]:
            yield f"with {damage['what']}, a restore ends with {damage['status']}: {damage['said']}"


def could_be_denied(history: History, loss: Fault) -> set[str]:
    """The ids that the story of `loss` gave up for good, that were asked about again, and that no earlier restore had put in doubt."""
    restores = [fault["end"] for fault in history.doubts if fault.get("restored") and fault["start"] < loss["start"]]
    doubted_until = max(restores, default=-math.inf) + LONGEST_LIFETIME_S
    told = (report for fault in given_up.losses(history) if fault["start"] == loss["start"] for report in given_up.saved_in(fault))
    gone = {report["id"] for report in told if history.last.get(report["id"], {}).get("status") == 0}
    return {id for id in gone if history.bundles[id]["bundle"]["expiresAt"] > doubted_until}


def notes(history: History) -> list[str]:
    return [
        f"{fault['what']}: {fault['given_up'][1] - fault['given_up'][0]:.1f} s were given up{', unnoticed' * ('unnoticed' in fault)}, "
        f"with {len(could_be_denied(history, fault))} ids of which a denial would show"
        for fault in given_up.losses(history)
        if fault["group"] == "builder-0"
    ]


def last_before_a_cut(history: History) -> Fault:
    cut = next(fault["given_up"][0] for fault in given_up.losses(history) if "doubted" in fault)
    return next(
        block
        for block in history.chains["payments-0"][::-1]
        if block["own"] and block["linked"] and block["linked"][0]["committed"] and history.acknowledged(block["own"][0]["id"]) < cut
    )


def half_a_bundle_at_the_cut(history: History) -> None:
    last_before_a_cut(history)["linked"][0]["committed"].pop()


def a_single_from_before_the_cut_is_in_doubt(history: History) -> None:
    history.last[last_before_a_cut(history)["own"].pop(0)["id"]].update(status=0, in_doubt=True)


def a_cut_is_old(history: History) -> None:
    history.backups[0].update(start=mutations.the_end(history), is_fresh=True)


def damage_passes(history: History) -> None:
    history.damages[0]["status"] = 0


SHARE_OF_RATE = 0.25
LAYOUT = given_up.LAYOUT | {"archive_sets": 2}
extra_traffic, forget_what_has_no_copy = operating.extra_traffic, given_up.forget_what_has_no_copy
SAFETY, TIMING = [backups_are_fresh, a_damaged_backup_is_refused, operating.status_is_honest, *given_up.SAFETY], list[object]()
LIES = [
    *operating.LIES,
    *given_up.LIES,
    (backups_are_fresh, a_cut_is_old),
    (a_damaged_backup_is_refused, damage_passes),
    (promises.never_half, half_a_bundle_at_the_cut),
    (promises.saved, a_single_from_before_the_cut_is_in_doubt),
]
