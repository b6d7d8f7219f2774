"""Traffic that presses on the limits: an issuer who keeps changing grants and caps, keys with nothing, and heavy transactions."""
import asyncio
import itertools

from clients import HOARDER, ISSUER, MARKET, MONEY, ORGANISERS, POINTS, SELLER, STRANGERS, TICKETS, step
from model import ANYONE, DEFAULT_CAP
from splits import successor
from timing import RICH
from wire import hexed

CAPPED, OPEN_AT_TIMES = [*MONEY, MARKET, POINTS], POINTS
TERMS = {"price": 1, "accepts": ["payments"]}
STADIUM = {"asset": "stadium"}
HEAVY_A_SECOND = 120  # A block has room for 9 such singles, and a link for 27 such bundles.


async def repeat(faults, pause_s, action):
    while not faults.done():
        action()
        await asyncio.sleep(pause_s)


def creation(dice, creator):
    asset = f"own-{dice.randrange(10**6)}"
    return dice.choice([[step(TICKETS, dice.choice(["create-event", "create-numbered-event"]), creator, asset=asset, amount=5, **TERMS)],
                        [step(MARKET, "create-item", creator, asset=asset, amount=2), step(MARKET, "list", creator, asset=asset, amount=1, **TERMS)],
                        [step(POINTS, "run-programme", creator, amount=dice.choice([1, 1000]), **TERMS)]])


async def grants(clients, faults):
    """Grants come and go, alone and in bundles, while their holders create and readers ask who may."""
    dice = clients.dice

    def act():
        organiser, ledgers = dice.choice(ORGANISERS), dice.sample([TICKETS, MARKET, POINTS], dice.choice([1, 2]))
        if dice.random() < 0.3:
            whom = ANYONE if ledgers == [OPEN_AT_TIMES] and dice.random() < 0.5 else organiser
            steps = [step(ledger, dice.choice(["grant", "revoke"]), ISSUER, to=whom) for ledger in ledgers]
        else:
            steps = [one for _ in ledgers for one in creation(dice, organiser)]
        clients.spawn(clients.submit(clients.make(steps)))
        clients.spawn(clients.call("sb_mayCreate", ledger=ledgers[0], account=organiser))
    await repeat(faults, 0.04, act)


async def caps(clients, network, faults):
    """Each cap is by turns just above the state's size, below it, and out of reach."""
    dice = clients.dice
    while not faults.done():
        steps = []
        for ledger in dice.sample(CAPPED, dice.choice([1, 1, 2])):
            size = int(await (await successor(network.groups[ledger])).metric("state_bytes") or 1)
            steps.append(step(ledger, "set-cap", ISSUER, amount=dice.choice([size + dice.randrange(2000)] * 3 + [size, size // 2 + 1, DEFAULT_CAP])))
        clients.spawn(clients.submit(clients.make(steps)))
        await asyncio.sleep(0.7)


async def accounts(clients, faults):
    """Opens accounts, alone and in bundles, and empties some of them again."""
    dice = clients.dice

    def act():
        ledgers, payer = dice.sample(MONEY, dice.choice([1, 2])), dice.choice(sorted(RICH))
        payer, payee = dice.choice([(payer, hexed(dice.randbytes(20))), (payer, dice.choice(ORGANISERS)), (dice.choice(ORGANISERS), payer)])
        clients.spawn(clients.submit(clients.make([step(ledger, "transfer", payer, to=payee, amount=1) for ledger in ledgers])))
    await repeat(faults, 0.025, act)


async def strangers(clients, connection, faults):
    """Keys that have nothing try every action."""
    dice = clients.dice

    def attempt(key):
        other, item, show = dice.choice(STRANGERS), f"item-{clients.on_sale()}", f"show-{clients.on_sale()}"
        return dice.choice([creation(dice, key)] * 4 + [
            [step(dice.choice(clients.ledgers), "grant", key, to=dice.choice([key, ANYONE]))], [step(TICKETS, "revoke", key, to=SELLER)],
            [step(dice.choice(CAPPED), "set-cap", key, amount=2**40)], [step(MONEY[0], dice.choice(["issue", "transfer"]), key, to=other, amount=1)],
            [step(MARKET, "list", key, asset=item, amount=1, **TERMS)], [step(MARKET, "delist", key, asset=item, amount=1)],
            [step(TICKETS, "give-ticket", key, to=other, asset=show, amount=1)]])

    def act():
        key = dice.choice(STRANGERS)
        clients.spawn(clients.submit(clients.make(attempt(key) + attempt(key) * (dice.random() < 0.4)), False, connection))
    await repeat(faults, 0.05, act)


def gifts(giver, first, amounts):
    return [step(TICKETS, "give-ticket", giver, to=HOARDER, seat=first + 64 * place, amount=amount, **STADIUM) for place, amount in enumerate(amounts)]


async def open_venues(clients):
    await clients.land([step(TICKETS, "create-numbered-event", SELLER, amount=10**8, **STADIUM, **TERMS),
                        step(TICKETS, "create-event", SELLER, asset="arena", amount=10**8, **TERMS),
                        *(step(MONEY[0], "issue", ISSUER, to=account, amount=10**9) for account in (HOARDER, SELLER))])


async def heavy(clients, connection, faults):
    """Offers several times as many heavy transactions as fit: purchases and gifts of 192 seats, also by keys that own none."""
    dice, fresh, bought = clients.dice, itertools.count(1, 192), [1]

    async def buy(first):
        steps = [step(MONEY[0], "transfer", HOARDER, to=SELLER, amount=64)] * 3
        steps += [step(TICKETS, "buy-ticket", HOARDER, seat=first + 64 * place, amount=64, payment=place + 1, **STADIUM) for place in range(3)]
        await clients.submit(id := clients.make(steps, 10), False, connection)
        bought.extend([first] * (not clients.record["bundles"][id].get("abandoned")))

    def act():
        giver = dice.choice([HOARDER] * 4 + [dice.choice(STRANGERS)])
        steps = gifts(giver, dice.choice(bought), [64] * 3) + [step(MONEY[0], "transfer", giver, to=SELLER, amount=1)] * (giver != HOARDER)
        clients.spawn(buy(next(fresh)) if dice.random() < 0.6 else clients.submit(clients.make(steps, 10), False, connection))
    await repeat(faults, 0.1, lambda: [act() for _ in range(HEAVY_A_SECOND // 10)])


async def too_heavy(clients, faults):
    """The lightest of each shape that must be refused, and the heaviest that must not."""
    pay = step(MONEY[0], "transfer", HOARDER, to=SELLER, amount=1)
    shapes = [([pay] * 16, [pay] * 17, 1002), (gifts(HOARDER, 1, [64]), gifts(HOARDER, 1, [65]), 1005),
              (gifts(HOARDER, 1, [64, 64, 64, 4]), gifts(HOARDER, 1, [64, 64, 64, 5]), 1002), ([pay], gifts(HOARDER, 1, [64] * 15), 1002),
              (gifts(HOARDER, 1, [64, 64, 64, 3]) + [pay], gifts(HOARDER, 1, [64, 64, 64, 4]) + [pay], 1002)]

    def act():
        allowed, refused, code = clients.dice.choice(shapes)
        for steps, refusal in ((allowed, None), (refused, code)):
            clients.spawn(clients.submit(clients.make(steps, 10, refusal=refusal), patient=False))
    await repeat(faults, 0.25, act)


async def ordinary(clients, faults):
    """Purchases that cannot fail, and singles, on the ledgers that the heavy ones fill."""
    def act():
        buyer = clients.dice.choice(sorted(RICH))
        purchase = [step(MONEY[0], "transfer", buyer, to=SELLER, amount=1), step(TICKETS, "buy-ticket", buyer, asset="arena", amount=1, payment=1)]
        for steps in (purchase, [step(TICKETS, "grant", ISSUER, to=hexed(clients.dice.randbytes(20)))]):
            clients.spawn(clients.submit(clients.make(steps, sure=True)))
    await repeat(faults, 0.05, act)
