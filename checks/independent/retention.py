"""The trial of losses on a network that prunes. Its chains cannot be fetched, so it is judged by balances, which are never pruned."""

import asyncio
import time
from argparse import Namespace
from collections.abc import Iterator
from typing import Any

import archives
import operating
import restores
import wipeouts
from changes import set_retention
from clients import ISSUER, MONEY, Clients, step
from nemesis import Nemesis
from network import Network
from operating import History, Scene
from wire import hexed

RETENTION_S, PRUNED_AFTER_S, LIFE_S = 3, 25, 20
STORIES = [
    wipeouts.every_group_is_emptied,
    wipeouts.two_groups_are_put_back,
    wipeouts.both_ends_of_an_open_link_are_emptied,
    archives.most_are_emptied,
    archives.all_lose_their_power,
    restores.one_archive_is_left,
    restores.the_backup_has_a_link_open,
    restores.the_archive_that_is_left_missed_a_group,
]


async def harm(_nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    clients.record["story"] = {"seed": options.seed, "only": options.stories, "gifts": [], "faults": []}
    clients.record["backups"] = []
    await asyncio.sleep(10)


async def give(clients: Clients, gift: dict[str, Any]) -> None:
    """One unit to a new account, on one ledger or on both."""
    id = clients.make([step(ledger, "issue", ISSUER, to=gift["to"], amount=1) for ledger in gift["ledgers"]], LIFE_S)
    if not await clients.send(id, clients.dice.choice(clients.connections)):
        answer = await clients.call("sb_waitForOutcome", id=id, timeoutMs=7000)
        gift |= {"status": answer.get("result", {}).get("status"), "told": time.time()}


async def afterwards(network: Network, clients: Clients) -> None:
    story, bundles, clients.record["bundles"] = clients.record["story"], clients.record["bundles"], {}
    scene = Scene(Nemesis(network, clients.health, story["faults"]), clients, f"{story['seed']}/retention")

    async def strike() -> None:
        await set_retention(network, RETENTION_S)
        await asyncio.sleep(PRUNED_AFTER_S)
        story["first_block"] = (await clients.call("sb_getBlock", ledger=MONEY[0], height=1)).get("error", {}).get("code")
        await scene.play(STORIES, story["only"])

    async def read(gift: dict[str, Any]) -> None:
        answers = [await clients.insist("sb_getBalance", ledger=ledger, account=gift["to"]) for ledger in gift["ledgers"]]
        gift["balances"] = [answer and answer["value"] for answer in answers]

    try:
        faults = asyncio.create_task(strike())
        while not await asyncio.sleep(0.01, faults.done()):
            story["gifts"].append(
                {"to": hexed(clients.dice.randbytes(20)), "ledgers": clients.dice.sample(MONEY, clients.dice.randint(1, 2))}
            )
            clients.spawn(give(clients, story["gifts"][-1]))
        await asyncio.gather(faults, asyncio.sleep(5))
        for first in range(0, len(story["gifts"]), 200):
            await asyncio.gather(*map(read, story["gifts"][first : first + 200] if not network.troubles else []))
    finally:
        clients.record["bundles"] = bundles


def gifts_are_as_told(history: History) -> Iterator[str]:
    """Each is on all its ledgers once, or on none. That is as it was told, unless a restore has given that time up."""
    given_up = {tuple(fault["given_up"]) for fault in history.story["faults"] if "given_up" in fault}
    for gift in history.story["gifts"]:
        is_kept = not any(began < gift.get("told", 0) < ended for began, ended in given_up)
        allowed = {200: [{1}], 400: [{0}]}.get(gift.get("status") if is_kept else 0, [{0}, {1}])
        if set(gift.get("balances", [])) not in allowed:
            yield str(gift)


def history_was_pruned(history: History) -> Iterator[str]:
    if history.story["first_block"] != 2004:
        yield f"the first block was not pruned {PRUNED_AFTER_S} s after the retention was cut"


def notes(history: History) -> list[str]:
    return [
        f"{sum(gift.get('status') == 200 for gift in history.story['gifts'])} of {len(history.story['gifts'])} gifts were told as applied"
    ]


def a_gift_on_both(history: History) -> Any:
    return next(gift for gift in history.story["gifts"] if gift.get("status") == 200 and gift["balances"] == [1, 1])


def a_gift_is_split(history: History) -> None:
    a_gift_on_both(history).update(status=None, balances=[1, 0])


def a_gift_is_lost(history: History) -> None:
    a_gift_on_both(history)["balances"] = [0, 0]


def nothing_was_pruned(history: History) -> None:
    history.story["first_block"] = None


SHARE_OF_RATE = 0.5
extra_traffic = operating.extra_traffic
SAFETY, TIMING = [gifts_are_as_told, history_was_pruned], list[object]()
LIES = [(gifts_are_as_told, a_gift_is_split), (gifts_are_as_told, a_gift_is_lost), (history_was_pruned, nothing_was_pruned)]
