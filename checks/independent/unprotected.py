"""The trial of singles that are told while their ledger cannot reach the archives, which then loses its disks."""

import asyncio
import json
import re
import time
from argparse import Namespace
from collections.abc import Iterator, Sequence

import disks
import fsyncs
import given_up
import mutations
import operating
import promises
import wipeouts
from cables import both_ways
from clients import Clients
from crashes import bad_moment
from nemesis import Nemesis
from network import ARCHIVES, Node
from operating import Fault, Faults, History, Scene, start
from overrides import kill, leader_first
from splits import ids, without

UNPROTECTED_S, ON_ITS_WAY_S = 4, 1
FOLLOWED_S = 1  # By then every gateway has what another has told.


async def go_unprotected_and_die(scene: Scene, ledger: str, is_copied: bool = False, reached: int = 0,
                                 unheard_by: Sequence[Node] = ()) -> Fault:
    """The archives that are still `reached` are cut off from the others. The nodes that it is `unheard_by` are cut off from the ledger."""
    archives, began = scene.nodes(ARCHIVES), time.time()
    apart = archives[reached:]
    ways = both_ways(apart, scene.nodes(ledger) + without(archives, apart)) + both_ways(list(unheard_by), scene.nodes(ledger))
    await scene.network.cables.cut(ways)
    await asyncio.sleep(0.5)
    await disks.copy_disks(scene.nodes(ledger) * is_copied)
    await asyncio.sleep(UNPROTECTED_S)
    await bad_moment(scene.dice)
    await kill(scene.nodes(ledger))
    gone = time.time()
    await scene.network.cables.mend(ways, reset=True)
    return {"began": began, "given_up": [began, gone + ON_ITS_WAY_S], "through": [], "down": [began + UNPROTECTED_S - 1, gone]}


def but_for(fault: Fault, gateways: list[Node]) -> Fault:
    """Only what these told at the very end may have no other copy."""
    times = [fault["down"][1] - FOLLOWED_S, fault["given_up"][1]]
    return fault | {"through": ids(gateways), "given_up": times, "may_ask": True, "lacks_notes": True}


async def empty(scene: Scene, ledger: str) -> None:
    await scene.lose_disks(scene.nodes(ledger))
    await asyncio.sleep(ON_ITS_WAY_S)


async def consent(scene: Scene, chosen: str, fault: Fault, *more: str) -> Faults:
    """Overrides, with the option only if it is asked for. The list is what the command's file has."""
    status, said = await scene.admin("override", chosen, *more)
    if asked := bool(status) and "--accept-data-loss" in said:
        said = await scene.must("override", chosen, *more, "--accept-data-loss")
    elif status:
        scene.network.troubles.append(f"the override of {chosen} ends with {said}")
    files = [path for path in scene.network.operator.glob("lost/*") if path.name in said]
    listed = [json.loads(line)["id"] for path in files for line in path.read_text().splitlines()]
    doubted = {"doubted": [fault["began"], time.time()]} if "INCOMPLETE" in said else {}
    return {chosen.split("/")[0]: fault | {"asked": asked, "listed": listed} | doubted}


async def recover(scene: Scene, ledger: str, fault: Fault) -> Faults:
    await empty(scene, ledger)
    return await consent(scene, scene.nodes(ledger)[0].id, fault, "--grow")


async def every_gateway_has_its_notes(scene: Scene) -> Faults:
    return await recover(scene, ledger := scene.ledger(), await go_unprotected_and_die(scene, ledger))


async def one_archive_was_still_reached(scene: Scene) -> Faults:
    return await recover(scene, ledger := scene.ledger(), await go_unprotected_and_die(scene, ledger, reached=1))


async def the_recovered_ledger_is_emptied_again(scene: Scene) -> Faults:
    faults = await every_gateway_has_its_notes(scene)
    await wipeouts.lose_and_recover(scene, *faults)
    return faults


async def the_gateways_lose_their_power(scene: Scene) -> Faults:
    await fsyncs.watch(gateways := scene.nodes("gateway"))
    fault = await go_unprotected_and_die(scene, ledger := scene.ledger())
    await scene.cut_the_power(gateways)
    start(gateways)
    return await recover(scene, ledger, fault | {"may_ask": True}) | {"gateway": {}}


async def a_gateway_is_down(scene: Scene) -> Faults:
    fault = await go_unprotected_and_die(scene, ledger := scene.ledger())
    await kill(down := scene.nodes("gateway")[:1])
    faults = await recover(scene, ledger, but_for(fault, down))
    start(down)
    await scene.follow_advice()
    return faults | {"gateway": {"nodes": ids(down)}}


async def a_gateway_is_emptied(scene: Scene) -> Faults:
    fault = await go_unprotected_and_die(scene, ledger := scene.ledger())
    await scene.lose_disks(emptied := scene.nodes("gateway")[:1])
    await asyncio.sleep(2)
    await disks.restart(emptied)
    return await recover(scene, ledger, but_for(fault, emptied)) | {"gateway": {"nodes": ids(emptied)}}


async def a_gateway_is_put_back(scene: Scene) -> Faults:
    await disks.copy_disks(old := scene.nodes("gateway")[:1])
    await asyncio.sleep(disks.LOST_S)
    fault = await go_unprotected_and_die(scene, ledger := scene.ledger())
    await scene.lose_disks(old)
    return await recover(scene, ledger, but_for(fault, old)) | {"gateway": {"nodes": ids(old)}}


async def a_gateways_notes_are_damaged(scene: Scene) -> Faults:
    fault = await go_unprotected_and_die(scene, ledger := scene.ledger())
    await kill(damaged := scene.nodes("gateway")[:1])
    scene.damage(max(damaged[0].data.iterdir(), key=lambda path: len(path.read_bytes().rstrip(b"\0"))))
    start(damaged)
    return await recover(scene, ledger, but_for(fault, damaged) | {"may_list": True}) | {"gateway": {"nodes": ids(damaged)}}


async def consent_is_given_on_another_replica(scene: Scene) -> Faults:
    """The first has fenced the gateways and collected their notes, and then loses its disk again."""
    fault = await go_unprotected_and_die(scene, ledger := scene.ledger())
    await disks.restart(scene.nodes("gateway"))
    await empty(scene, ledger)
    if not (await scene.admin("override", scene.nodes(ledger)[0].id, "--grow"))[0]:
        scene.network.troubles.append("an override asked for no consent, though the gateways had restarted")
    await disks.restart(scene.nodes("gateway"))
    return await recover(scene, ledger, fault | {"may_ask": True}) | {"gateway": {}}


async def the_ledger_is_put_back_and_the_gateways_restart(scene: Scene) -> Faults:
    """Its copies have all that the archives have, so only the gateways' disks can show the loss."""
    fault = await go_unprotected_and_die(scene, ledger := scene.ledger(), is_copied=True)
    await disks.restart(scene.nodes("gateway"))
    await asyncio.sleep(ON_ITS_WAY_S)
    await empty(scene, ledger)
    await asyncio.sleep(UNPROTECTED_S)
    return await consent(scene, await advised(scene, ledger), fault | {"may_ask": True}, "--grow") | {"gateway": {}}


async def the_ledger_is_put_back_and_starts_before_the_gateways(scene: Scene) -> Faults:
    """The archives vouch for it and the builders have not heard its last marks, so it seals other blocks before it learns of the loss."""
    builders = scene.nemesis.builders()
    fault = await go_unprotected_and_die(scene, ledger := scene.ledger(), is_copied=True, unheard_by=scene.nodes(*builders))
    await kill(scene.nodes("gateway"))
    await empty(scene, ledger)
    await asyncio.sleep(2 * UNPROTECTED_S)
    start(scene.nodes("gateway"))
    await asyncio.sleep(UNPROTECTED_S)
    fault |= {"through": ids(scene.nodes("gateway")), "may_ask": True, "may_list": True}
    return await consent(scene, await advised(scene, ledger), fault, "--grow") | {group: {} for group in ("gateway", *builders)}


async def advised(scene: Scene, ledger: str) -> str:
    found = re.search(rf"admin override ({ledger}/\d+)", (await scene.network.status())[1])
    return found[1] if found else str(scene.nodes(ledger)[0].id)


async def the_leaders_disk_survives(scene: Scene) -> Faults:
    """So nothing may be lost."""
    await kill(archives := scene.nodes(ARCHIVES))
    await asyncio.sleep(UNPROTECTED_S)
    leader, *others = await leader_first(scene.nodes(scene.ledger()), scene.dice)
    await kill([leader, *others])
    start([leader, *archives])
    await scene.must("override", leader.id, "--grow")
    return {leader.group: {}, ARCHIVES: {}}


async def the_archives_catch_up_first(scene: Scene) -> Faults:
    """So nothing may be lost."""
    await kill(archives := scene.nodes(ARCHIVES))
    await asyncio.sleep(UNPROTECTED_S)
    start(archives)
    await scene.follow_advice()
    return await wipeouts.a_ledger_is_emptied(scene) | {ARCHIVES: {}}


async def the_old_majority_serves_on_with_a_gateway(scene: Scene) -> Faults:
    """They are frozen during the override, and wake behind a partition."""
    *others, chosen = await leader_first(scene.nodes(scene.ledger()), scene.dice)
    side, began = [scene.nodes("gateway")[0], *others], time.time()
    await scene.network.cables.cut(ways := both_ways(side, without(scene.network.nodes, side)))
    await asyncio.sleep(UNPROTECTED_S)
    for node in side:
        node.pause()
    fault = {"began": began, "given_up": [began], "through": ids(side[:1]), "may_ask": True, "lacks_notes": True}
    faults = await consent(scene, chosen.id, fault)
    for node in side:
        node.resume()
    await asyncio.sleep(UNPROTECTED_S)
    await scene.network.cables.mend(ways, reset=True)
    await asyncio.sleep(ON_ITS_WAY_S)
    faults[chosen.group]["given_up"].append(time.time())
    await asyncio.sleep(UNPROTECTED_S)
    await scene.must("override", chosen.id, "--grow")
    await scene.follow_advice()
    return faults | {"gateway": {"nodes": ids(side[:1])}}


STORIES = [
    every_gateway_has_its_notes,
    the_recovered_ledger_is_emptied_again,
    the_gateways_lose_their_power,
    one_archive_was_still_reached,
    a_gateway_is_down,
    a_gateway_is_emptied,
    a_gateway_is_put_back,
    a_gateways_notes_are_damaged,
    consent_is_given_on_another_replica,
    the_ledger_is_put_back_and_the_gateways_restart,
    the_ledger_is_put_back_and_starts_before_the_gateways,
    the_leaders_disk_survives,
    the_archives_catch_up_first,
    the_old_majority_serves_on_with_a_gateway,
]


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    await Scene(nemesis, clients, f"{options.seed}/unprotected").play(STORIES, options.stories)


def each_loss_is_listed(history: History) -> Iterator[str]:
    """A single ends as it was told, or is listed and fails as `lost`, which takes consent.

    A list may omit one only if it says that it is incomplete, and the story has kept the notes of that gateway from it."""
    listed = set()
    for fault in given_up.losses(history):
        listed |= set(fault["listed"])
        may_omit = "doubted" in fault and fault.get("lacks_notes")
        for report in given_up.saved_in(fault):
            last = history.last.get(report["id"], {"status": 0})
            is_kept = last == report or report["status"] == 100 and last["status"] >= 200 and last.get("reason") != "lost"
            if not is_kept and report["id"] not in listed and not may_omit:
                yield f"{fault['what']}: {report} ends as {last}, and is not listed, though the list was called complete or had its note"
        for id in fault["listed"]:
            if history.last.get(id, {}).get("reason") != "lost":
                yield f"{fault['what']}: {id} was listed as lost, and ends as {history.last.get(id)}"
        if (fault["listed"] or "doubted" in fault) and not fault["asked"]:
            yield f"{fault['what']}: singles were given up with no consent"


def nothing_is_given_up_needlessly(history: History) -> Iterator[str]:
    """Consent is asked for only if a gateway was harmed. A single is listed only after a fork, or if a gateway's disk is damaged."""
    for fault in given_up.losses(history):
        if fault["asked"] and not fault.get("may_ask") or fault["listed"] and not fault.get("may_list"):
            yield f"{fault['what']}: the override asked for consent, and listed {len(fault['listed'])} singles"


def notes(history: History) -> list[str]:
    return [
        f"{fault['what']}: {len({report['id'] for report in given_up.saved_in(fault)})} singles may have had no other copy, "
        f"{len(fault['listed'])} listed{', incomplete' * ('doubted' in fault)}"
        for fault in given_up.losses(history)
    ]


def the_longest_list(history: History) -> Fault:
    return max((fault for fault in given_up.losses(history) if not fault.get("lacks_notes")), key=lambda fault: len(fault["listed"]))


def a_loss_is_not_listed(history: History) -> None:
    fault = the_longest_list(history)
    fault.pop("doubted", None)
    fault["listed"].remove(next(report["id"] for report in given_up.saved_in(fault) if report["id"] in fault["listed"]))


def an_incomplete_list_omits_most_losses(history: History) -> None:
    fault = the_longest_list(history)
    fault.setdefault("doubted", fault["given_up"])
    del fault["listed"][1:]


def a_listed_single_lands(history: History) -> None:
    history.last[the_longest_list(history)["listed"][0]].update(status=200, reason=None)


def nobody_was_asked(history: History) -> None:
    the_longest_list(history)["asked"] = False


def singles_are_listed_for_no_reason(history: History) -> None:
    del the_longest_list(history)["may_list"]


SHARE_OF_RATE, LAYOUT = 0.25, given_up.LAYOUT
extra_traffic, forget_what_has_no_copy = operating.extra_traffic, given_up.forget_what_has_no_copy
SAFETY, TIMING = [each_loss_is_listed, nothing_is_given_up_needlessly, operating.status_is_honest, *given_up.SAFETY], list[object]()
LIES = [
    *operating.LIES,
    *given_up.LIES,
    (promises.never_half, mutations.never_half),
    (promises.forward_only, mutations.forward_only),
    (nothing_is_given_up_needlessly, singles_are_listed_for_no_reason),
    *((each_loss_is_listed, lie) for lie in (a_loss_is_not_listed, an_incomplete_list_omits_most_losses)),
    *((each_loss_is_listed, lie) for lie in (a_listed_single_lands, nobody_was_asked)),
]
