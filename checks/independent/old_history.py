"""The trial of history that moves to an object store within seconds, and is read again and again while nodes and the store fail."""

import asyncio
import math
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Awaitable, Iterator
from typing import Any

import archives
import given_up
import operating
import restores
import wipeouts
from bucket import MOODS, Bucket
from clients import Clients, certificate_queries
from nemesis import Nemesis
from network import Network
from operating import Faults, History, Scene
from splits import successor
from timing import faults_within

BUCKET = Bucket()
OLD_S, MOOD_S, NOTICED_S = 20, 6, 30
UNAVAILABLE, NOT_FOUND = 2002, 2005
Call = dict[str, Any]


async def read_again(clients: Clients, faults: asyncio.Task[None]) -> None:
    """The first table judges each answer, unless a restore gives it up."""
    dice, counts = clients.dice, []

    async def read_a_block(ledger: str) -> None:
        if (head := (await clients.call("sb_getHead", ledger=ledger)).get("result")) and head["height"] > OLD_S:
            await clients.call("sb_getHeader", ledger=ledger, height=(height := dice.randint(1, head["height"] - OLD_S)))
            answer = await clients.call("sb_getBlock", ledger=ledger, height=height)
            for queries in certificate_queries([answer["result"]] if "result" in answer else []):
                await asyncio.gather(*(clients.call(method, **params) for method, params in queries))

    while not await asyncio.sleep(0.2, faults.done()):
        counts.append(len(clients.ids))
        if len(counts) > 5 * OLD_S:
            clients.spawn(read_a_block(dice.choice(clients.ledgers)))
            clients.spawn(clients.call("sb_getStatuses", ids=(ids := dice.sample(clients.ids[: counts[-5 * OLD_S]], 3))))
            for id in ids:
                for call in (clients.look_at(id), clients.call("sb_getReceipt", id=id), clients.send(id, dice.choice(clients.connections))):
                    clients.spawn(call)


async def sulk(scene: Scene, mood: str, meanwhile: Awaitable[Any]) -> Any:
    began, BUCKET.mood = time.time(), mood
    result = await meanwhile
    BUCKET.mood = "well"
    scene.nemesis.faults.append({"what": f"the store is {mood}", "group": "store", "nodes": [], "start": began, "end": time.time()})
    return result


async def sulk_in_every_way(scene: Scene) -> None:
    for mood in scene.dice.sample(MOODS, len(MOODS)):
        await sulk(scene, mood, asyncio.sleep(MOOD_S))
        await asyncio.sleep(2)


async def complaint(network: Network) -> tuple[int, str]:
    deadline = time.time() + NOTICED_S
    while not (verdict := await network.status())[0] and time.time() < deadline:
        await asyncio.sleep(0.5)
    return verdict[0], verdict[1]


async def every_group_is_emptied_while_the_store_is_down(scene: Scene) -> Faults:
    faults, _ = await asyncio.gather(wipeouts.every_group_is_emptied(scene), sulk(scene, "down", asyncio.sleep(2 * MOOD_S)))
    return faults


async def the_store_is_lost_with_every_machine(scene: Scene) -> Faults:
    source = await restores.back_up(scene)
    BUCKET.objects.clear()
    return await restores.restore(scene, source)


STORIES = [
    wipeouts.two_groups_are_put_back,
    wipeouts.both_ends_of_an_open_link_are_emptied,
    archives.most_are_emptied,
    every_group_is_emptied_while_the_store_is_down,
    restores.one_archive_is_left,
    the_store_is_lost_with_every_machine,
]


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    scene, network = Scene(nemesis, clients, f"{options.seed}/old_history"), nemesis.network
    story: dict[str, Any] = {}
    clients.record |= {"backups": [], "story": story}
    await BUCKET.serve(network)
    await asyncio.sleep(OLD_S)
    await nemesis.storm(options.seed, options.seconds / 2)
    story["complaints"] = {"empty": await sulk(scene, "empty", complaint(network))}
    await sulk_in_every_way(scene)
    await asyncio.gather(sulk_in_every_way(scene), nemesis.storm(f"{options.seed}/again", options.seconds))
    await scene.follow_advice()
    await scene.play(STORIES, options.stories)
    await asyncio.sleep(OLD_S)
    story["objects"] = {group: await (await successor(network.groups[group])).metric("history_objects") for group in network.replicated()}


def extra_traffic(clients: Clients, network: Network, connect: object, faults: asyncio.Task[None]) -> list[Awaitable[None]]:
    return [read_again(clients, faults), *operating.extra_traffic(clients, network, connect, faults)]


def known_since(history: History, call: Call) -> float:
    """From when this call must have an answer, by the final chains and by what clients had heard."""
    ask = call["params"]
    if call["method"] in ("sb_getBlock", "sb_getHeader", "sb_getSettledCertificate"):
        later = history.chains[ask["ledger"]][ask["height"] + OLD_S // 2 :][:1]
        return float(later[0]["seal"]["header"]["slot"]) if later else math.inf
    if call["method"] == "sb_getCertificate":
        return 0  # It is asked for only with its block in hand.
    is_of_an_id = call["method"] in ("sb_getStatus", "sb_getPart", "sb_getReceipt")
    return float(history.known_applied.get(ask["id"], math.inf)) + OLD_S // 2 if is_of_an_id else math.inf


def old_errors(history: History) -> list[Call]:
    return [call for call in history.calls if "error" in call and known_since(history, call) < call["start"]]


def what_is_old_is_never_denied(history: History) -> Iterator[str]:
    """The only error about an old block, certificate, status, part or receipt is `unavailable`."""
    yield from (str(call) for call in old_errors(history) if call["error"]["code"] != UNAVAILABLE)


def what_is_old_is_served(history: History) -> Iterator[str]:
    """From 5 s after the last fault."""
    yield from (str(call) for call in old_errors(history) if not faults_within(history, call["start"] - 5, call["end"]))


def history_has_moved(history: History) -> Iterator[str]:
    """Every group has moved some, nodes no longer have it, and `status` says so when the store has lost it."""
    yield from (f"{group} has moved nothing" for group, count in history.story["objects"].items() if not count)
    yield from (f"the store is {mood}: {said}" for mood, (status, said) in history.story["complaints"].items() if not status)
    causes = ({fault["group"] for fault in faults_within(history, call["start"], call["end"])} for call in old_errors(history))
    if {"store"} not in causes:
        yield "no read ever needed the store"


def notes(history: History) -> list[str]:
    asked = Counter(call["method"] for call in history.calls if known_since(history, call) < call["start"])
    return [f"objects: {history.story['objects']}", f"old reads: {dict(asked)}, of which {len(old_errors(history))} got an error"]


def an_old_block_is_not_found(history: History) -> None:
    next(call for call in old_errors(history) if call["method"] == "sb_getBlock")["error"]["code"] = NOT_FOUND


def an_error_has_no_cause(history: History) -> None:
    old_errors(history)[0].update(start=history.closed, end=history.closed)


def nothing_has_moved(history: History) -> None:
    history.story["objects"]["builder-0"] = 0


SHARE_OF_RATE = 0.25
LAYOUT = {"retention_s": None, "max_lifetime_s": 30}
prepare, forget_what_has_no_copy = BUCKET.announce, given_up.forget_what_has_no_copy
SAFETY = [what_is_old_is_never_denied, history_has_moved, restores.backups_are_fresh, *given_up.SAFETY]
TIMING = [what_is_old_is_served]
LIES = [
    (what_is_old_is_never_denied, an_old_block_is_not_found),
    (what_is_old_is_served, an_error_has_no_cause),
    (history_has_moved, nothing_has_moved),
]
