"""Sales whose organizer changes them while fans buy, and a ledger whose issuer is handed round. Each step may be a single or a part."""

import asyncio
import itertools
import random
from typing import Any

from clients import ISSUER, MARKET, MONEY, POINTS, SELLER, TICKETS, USERS, Clients, step
from model import NOBODY
from wallets import aside

Step = dict[str, Any]
FANS, HEIRS, HANDED_ROUND = USERS[100:106], [ISSUER, *USERS[106:108]], "loyalty-2"
PRICES, SEATS, SALE_STEPS, STEPS_A_SECOND, LIFE_S = (3, 4, 200), 12, 250, 40, 20


def change(dice: random.Random, event: str) -> Step:
    actor = SELLER if dice.random() < 0.9 else dice.choice(FANS)
    action, fields = dice.choice([("set-price", {"price": dice.choices(PRICES, [10, 10, 1])[0]}), ("close-sale", {}), ("open-sale", {}),
                                  ("open-sale", {}), ("open-sale", {}), ("set-limit", {"amount": dice.choice([0, 1, 2, 3])})])
    made: Step = step(TICKETS, action, actor, asset=event, **fields)
    return made


def trade(dice: random.Random, event: str, seen: dict[str, Any]) -> list[Step]:
    """By what was last `seen` of the event, which may be out of date."""
    (fan, other), amount, money = dice.sample(FANS, 2), dice.choice([1, 1, 2]), dice.choice(MONEY)
    seats = {"asset": event, "amount": amount, "seat": dice.randint(1, SEATS) * seen["numbered"]}
    purchase = [step(money, "transfer", fan, to=SELLER, amount=seen["price"] * amount),
                step(TICKETS, "buy-ticket", fan, payment=1, **seats)]
    refund = [step(money, "transfer", SELLER, to=fan, amount=seen[dice.choice(["refundPrice"] * 4 + ["price"])] * amount),
              step(TICKETS, "refund-ticket", SELLER, to=dice.choice([fan] * 19 + [other]), payment=1, **seats)]
    return dice.choices([purchase, refund, [step(TICKETS, "give-ticket", fan, to=other, **seats)]], [5, 4, 2])[0]


def send(clients: Clients, steps: list[Step]) -> None:
    asides = [aside(clients.dice, [MARKET, POINTS])] * (clients.dice.random() < 0.4)
    clients.spawn(clients.submit(clients.make(steps + asides, LIFE_S)))


async def sales(clients: Clients, faults: asyncio.Task[None]) -> None:
    async def look(event: str, seen: dict[str, Any]) -> None:
        seen |= (await clients.call("sb_getEvent", ledger=TICKETS, event=event)).get("result", {}).get("value") or {}

    await clients.land([step(ledger, "issue", ISSUER, to=account, amount=10**7) for ledger in MONEY for account in [SELLER, *FANS]])
    for number in itertools.takewhile(lambda _: not faults.done(), itertools.count()):
        event, seen = f"club-{number}", {"numbered": number % 2, "price": PRICES[0], "refundPrice": PRICES[0]}
        action = "create-numbered-event" if seen["numbered"] else "create-event"
        send(clients, [step(TICKETS, action, SELLER, asset=event, amount=SEATS, price=PRICES[0], accepts=["payments"])])
        for _ in itertools.takewhile(lambda _: not faults.done(), range(SALE_STEPS)):
            await asyncio.sleep(1 / STEPS_A_SECOND)
            send(clients, [change(clients.dice, event)] if clients.dice.random() < 0.06 else trade(clients.dice, event, seen))
            clients.spawn(look(event, seen))


async def handovers(clients: Clients, faults: asyncio.Task[None]) -> None:
    while await asyncio.sleep(0.1, not faults.done()):
        one, other = clients.dice.sample(HEIRS, 2)
        naming, taking = step(HANDED_ROUND, "name-issuer", one, to=other), step(HANDED_ROUND, "become-issuer", other)
        issuing = step(HANDED_ROUND, "issue", other, to=one, amount=1)
        send(clients, clients.dice.choice([[naming], [naming | {"to": NOBODY}], [taking], [naming, taking], [taking, issuing], [issuing]]))
