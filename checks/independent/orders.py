"""The trial of order references: buyers sign one order several times, as singles and as bundles, at once and much later."""

import asyncio
import math
from argparse import Namespace
from collections import defaultdict
from collections.abc import Awaitable, Iterator
from typing import Any, NamedTuple

import promises
import wipeouts
from clients import MARKET, MONEY, NARROW, TICKETS, Clients, step
from nemesis import Nemesis
from network import Network
from operating import History, Scene
from wire import hexed, raw

INVALID_STEP = 1005
STORIES = [wipeouts.every_group_is_emptied, wipeouts.both_ends_of_an_open_link_are_emptied, wipeouts.two_groups_are_put_back]
Step = dict[str, Any]


class Order(NamedTuple):
    account: str
    reference: str

    def step(self, first_ledger: str) -> Step:
        keeper = self.reference[1:].split("/")[0] if self.reference.startswith("@") else first_ledger
        return dict(step(keeper, "reference", self.account, data=hexed(self.reference.encode())))


async def attempt(clients: Clients, order: Order) -> None:
    dice, buyer = clients.dice, order.account
    await asyncio.sleep(dice.choice([0, 0, dice.uniform(0, 1.5)]))
    ledgers = dice.sample(MONEY, dice.choice([1, 1, 2]))
    rest = clients.purchase(buyer) if dice.random() < 0.3 else [clients.transfer(ledger, buyer, clients.user()) for ledger in ledgers]
    rest = [later | {"payment": later["payment"] and later["payment"] + 1} for later in rest]
    await clients.submit(clients.make([order.step(clients.ledgers[0]), *rest]))
    await clients.call("sb_getReference", **order._asdict())


def cheat(clients: Clients, order: Order) -> None:
    """With another keeper, with the reference second, or with it twice."""
    named, payment = order.step(clients.ledgers[0]), clients.transfer(MONEY[0], order.account, clients.user())
    steps = clients.dice.choice([[named | {"ledger": NARROW}, payment], [payment, named], [named, named, payment]])
    clients.spawn(clients.submit(clients.make(steps, refusal=INVALID_STEP)))


async def shop(clients: Clients, faults: asyncio.Task[None]) -> None:
    """Three buyers in a row use the same number."""
    dice, orders = clients.dice, list[Order]()
    while not await asyncio.sleep(0.04, faults.done()):
        prefix = dice.choice(["", *(f"@{ledger}/" for ledger in [*MONEY, *MONEY, TICKETS, MARKET])])
        orders.append(Order(clients.user(), f"{prefix}A-{len(orders) // 3}"))
        for order in [orders[-1]] * dice.randint(1, 4) + [dice.choice(orders)]:
            clients.spawn(attempt(clients, order))
        clients.spawn(clients.call("sb_getReference", **dice.choice(orders[-dice.choice([30, 10**6]) :])._asdict()))
        if dice.random() < 0.1:
            cheat(clients, dice.choice(orders))


def extra_traffic(clients: Clients, _network: Network, _connect: object, faults: asyncio.Task[None]) -> list[Awaitable[None]]:
    return [shop(clients, faults), clients.ask_for_receipts(faults), clients.watch_revisions(faults)]


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    await nemesis.storm(options.seed, options.seconds)
    await nemesis.failovers(options.seed, options.seconds / 3)
    await Scene(nemesis, clients, f"{options.seed}/orders").play(STORIES, options.stories)


def attempts(history: History) -> dict[Order, list[str]]:
    found = defaultdict(list)
    for id, signed in history.bundles.items():
        if (first := signed["bundle"]["steps"][0])["action"] == "reference":
            found[Order(first["from"], raw(first["data"]).decode())].append(id)
    return found


def an_order_lands_once(history: History) -> Iterator[str]:
    for order, ids in attempts(history).items():
        if len(landed := [id for id in ids if history.landed(id) or id in history.known_applied]) > 1:
            yield f"{order} has landed as {landed}"


def a_reference_names_what_landed(history: History) -> Iterator[str]:
    """And it names nothing only until that bundle's success, or a `reference_used`, was heard in any way."""
    tried, heard = attempts(history), dict[Order, float]()
    for order, ids in tried.items():
        used = [seen.end for id in ids for seen in history.finals(id) if seen.value.get("reason") == "reference_used"]
        heard[order] = min(used + [history.known_applied.get(id, math.inf) for id in ids])
    for call in sorted(history.answered["sb_getReference"], key=lambda call: call["end"]):
        order, named = Order(**call["params"]), call["result"]["value"]
        if named and named in tried[order] and history.landed(named):
            heard[order] = min(heard[order], call["end"])
        elif named or heard.get(order, math.inf) < call["start"]:
            yield f"{call}, and {[id for id in tried[order] if history.landed(id)]} landed"


def notes(history: History) -> list[str]:
    orders = attempts(history).values()
    apart = sum(len({history.home(id) for id in ids}) > 1 for ids in orders)
    return [f"{sum(map(len, orders))} attempts at {len(orders)} orders, of which {apart} were tried at several homes"]


def a_loser(history: History) -> Any:
    return next(id for id, last in history.last.items() if last.get("reason") == "reference_used")


def a_second_attempt_is_applied(history: History) -> None:
    history.finals(a_loser(history))[0].value["status"] = 200


def a_free_reference_is_called_used(history: History) -> None:
    history.bundles[a_loser(history)]["bundle"]["steps"][0]["data"] = hexed(b"free")


def a_reference_is_forgotten(history: History) -> None:
    call = next(call for call in history.answered["sb_getReference"] if call["result"]["value"])
    call.update(start=history.closed, end=history.closed, result={"value": None})


SHARE_OF_RATE = 0.2
SAFETY, TIMING = [an_order_lands_once, a_reference_names_what_landed], list[object]()
LIES = [
    (an_order_lands_once, a_second_attempt_is_applied),
    (a_reference_names_what_landed, a_reference_is_forgotten),
    (promises.honest_failure, a_free_reference_is_called_used),
]
