"""The trial of carts, signed sales, recorded prices, refunds and the door, with books that are kept from the indexer's feed."""

import asyncio
import itertools
import random
from argparse import Namespace
from collections import Counter
from collections.abc import Awaitable, Iterator
from typing import Any

import books
import early
import given_up
import keys
import limits
import organizers
import promises
import restores
import rounds
import wipeouts
from clients import ISSUER, MARKET, MONEY, POINTS, SELLER, TICKETS, Clients, step
from history import parts_of
from model import Seat
from nemesis import Nemesis
from network import Network
from operating import History, Scene
from organizers import FANS, PRICES, Step
from wallets import aside

SEATS, SALE_STEPS, STEPS_A_SECOND, CART_S, LIFE_S, CALM_S = 12, 300, 25, 5, 11, 12
ACTIONS = ("reserve-seats", "release-seats", "sell-ticket", "refund-ticket", "return-ticket", "redeem-ticket", "record-prices")


def next_steps(dice: random.Random, seats: Step, seat: dict[str, Any], price: int) -> list[Step]:
    """Mostly what suits the `seat` as it was just read, and sometimes anything."""

    def paid(payer: str, payee: str, each: int, goods: Step) -> list[Step]:
        payment = step(dice.choice(MONEY), "transfer", payer, to=payee, amount=each * seats["amount"])
        return [payment, goods | {"payment": 1}] if each else [goods]

    def act(action: str, actor: str, **fields: Any) -> Step:
        return dict(step(TICKETS, action, actor, **seats, **fields))

    fan, other = dice.choice([seat.get("account") or dice.choice(FANS)] * 3 + [dice.choice(FANS)]), dice.choice(FANS)
    agreed, organizer = dice.choice([0, 1, 2, price, price + 1]), dice.choice([SELLER] * 30 + [other])
    getting = [
        paid(fan, SELLER, price, act("buy-ticket", fan)),
        paid(fan, SELLER, agreed, act("sell-ticket", organizer, to=fan, price=agreed)),
    ]
    carts = [[act("reserve-seats", organizer, to=fan)]] * 4 + [[act("release-seats", organizer, to=fan)]] if seats["seat"] else []
    refund = paid(SELLER, fan, seat.get("refundPrice") or price, act("refund-ticket", organizer, to=fan))
    giving = [refund, paid(SELLER, fan, agreed, act("return-ticket", fan, price=agreed)), [act("give-ticket", fan, to=other)]]
    using = giving * 3 + [[act("redeem-ticket", fan)]]
    suited = {"free": getting + carts, "reserved": getting + carts, "sold": using}.get(seat.get("state", ""))
    return dice.choice(suited if suited and dice.random() < 0.85 else getting * 2 + carts + using)


async def trade(clients: Clients, event: str, is_numbered: bool, terms: dict[str, Any]) -> None:
    dice = clients.dice
    seats, seat = {"asset": event, "amount": dice.choice([1, 1, 1, 2]), "seat": dice.randint(1, SEATS) * is_numbered}, None
    if is_numbered:
        seat = (await clients.call("sb_getSeat", ledger=TICKETS, event=event, seat=seats["seat"])).get("result", {}).get("value")
    steps = next_steps(dice, seats, seat or {}, terms["price"])
    life_s = dice.uniform(1, CART_S) if steps[0]["action"] == "reserve-seats" else LIFE_S
    await clients.submit(clients.make(steps + [aside(dice, [MARKET, POINTS])] * (dice.random() < 0.2), life_s))
    await clients.call("sb_getSeat", ledger=TICKETS, event=event, seat=seats["seat"] or 1)
    terms |= (await clients.call("sb_getEvent", ledger=TICKETS, event=event)).get("result", {}).get("value") or {}


async def sales(clients: Clients, faults: asyncio.Task[None]) -> None:
    """One event in four has counted seats. Of the others, half record prices from the start, and some begin to later."""
    dice, events = clients.dice, clients.record.setdefault("events", [])
    await clients.land([step(ledger, "issue", ISSUER, to=account, amount=10**7) for ledger in MONEY for account in [SELLER, *FANS]])
    for number in itertools.takewhile(lambda _: not faults.done(), itertools.count()):
        event, is_numbered, terms = f"opera-{number}", number % 4 != 3, {"price": PRICES[1]}
        action, record = "create-numbered-event" if is_numbered else "create-event", step(TICKETS, "record-prices", SELLER, asset=event)
        opening = [step(TICKETS, action, SELLER, asset=event, amount=SEATS, accepts=["payments"], **terms)]
        clients.spawn(clients.submit(clients.make(opening + [record] * (number % 2 == 0), LIFE_S)))
        events.append(event)
        for _ in itertools.takewhile(lambda _: not faults.done(), range(SALE_STEPS)):
            if await asyncio.sleep(1 / STEPS_A_SECOND, dice.random() < 0.03):
                organizers.send(clients, [record if dice.random() < 0.1 else organizers.change(dice, event)])
            clients.spawn(trade(clients, event, is_numbered, terms))


def extra_traffic(clients: Any, network: Network, _connect: object, faults: asyncio.Task[None]) -> list[Awaitable[None]]:
    clients.waiting_share = 0.4
    return [sales(clients, faults), books.keep(clients, network, faults)]


STORIES = [
    early.frozen_past_the_expiry,
    early.down_past_the_expiry,
    wipeouts.every_group_is_emptied,
    keys.keys_change_in_calm,
    restores.one_backup_is_restored_twice,
]


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    scene = Scene(nemesis, clients, f"{options.seed}/carts")
    clients.record |= {"backups": [], "story": {"changes": []}}
    await asyncio.sleep(CALM_S)
    await nemesis.storm(f"{options.seed}/carts", options.seconds / 2)
    await rounds.keep_changing(scene, asyncio.sleep(options.seconds / 4))
    await scene.play(STORIES, options.stories)
    await asyncio.sleep(CALM_S)


def applied(history: History) -> Counter[str]:
    landed = (history.bundles[id]["bundle"]["steps"] for id in history.replays[TICKETS].ids)
    return Counter(step["action"] for steps in landed for step in steps if step["action"] in ACTIONS)


def lapses(history: History) -> Iterator[tuple[int, Seat]]:
    """The position of each part that took a seat from another's cart, and that cart."""
    for key, writes in history.replays[TICKETS].writes.items():
        for (_, cart), (position, seat) in itertools.pairwise(writes if key[0] == "seat" else []):
            if cart and seat and cart.state == "reserved" and cart.account != seat.account:
                yield position, cart


def every_step_was_tried(history: History) -> Iterator[str]:
    yield from (f"no {action} has landed" for action in ACTIONS if not applied(history)[action])
    if not any(lapses(history)):
        yield "no seat was taken from a cart that had ended"


def notes(history: History) -> list[str]:
    return [f"landed: {dict(applied(history))}", f"{len(list(lapses(history)))} seats left carts that had ended", *books.notes(history)]


def carts_last_longer(history: History) -> None:
    for part in (part for block in history.chains[TICKETS] for part in parts_of(block)):
        part["bundle"]["expiresAt"] += 60 * (part["bundle"]["steps"][0]["action"] == "reserve-seats")


def a_cart_reads_as_free(history: History) -> None:
    for call in history.answered["sb_getSeat"]:
        if (call["result"]["value"] or {}).get("until", 0) > call["end"] + 2:
            call["result"]["value"] = {"state": "free"}


def a_refund_price_is_wrong(history: History) -> None:
    next(seat for call in history.answered["sb_getSeat"] if "paid" in (seat := call["result"]["value"] or {}))["refundPrice"] += 1000


def nothing_lands(history: History) -> None:
    history.chains[TICKETS].clear()


SHARE_OF_RATE, BUILDER_GROUPS, LAYOUT = 0.05, 1, given_up.LAYOUT
forget_what_has_no_copy = given_up.forget_what_has_no_copy
SAFETY: list[Any] = [every_step_was_tried, limits.state_is_measured, *books.SAFETY, *given_up.SAFETY]
TIMING = list[object]()
LIES = [
    (promises.no_reverts, carts_last_longer),
    (promises.linearizable_reads, a_cart_reads_as_free),
    (promises.linearizable_reads, a_refund_price_is_wrong),
    (every_step_was_tried, nothing_lands),
    *books.LIES,
]
