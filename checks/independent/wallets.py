"""The trial of busy wallets: four accounts that have next to nothing, and spend at once what they receive."""
import asyncio
import itertools

import mutations
import promises
from clients import BANK, BUSY, ISSUER, MARKET, MONEY, NARROW, POINTS, SELLER, TICKETS, step
from history import parts_of
from model import run_part
from network import POLICIES
from wire import hexed, ledgers_of

SHARE_OF_RATE = 0.25
LAYOUT = {"policies": POLICIES | {MONEY[1]: 'order = "reversed"'}}
CALM_S, LIFE_S = 15, 20
EVENT = {"asset": "relay"}


def aside(dice, ledgers):
    """A step that cannot fail. Its ledger may still say *not now*, have no room or be down, and so void the bundle."""
    return step(dice.choice(ledgers), "grant", ISSUER, to=hexed(dice.randbytes(20)))


def money_relay(dice):
    """The bank pays one wallet, which pays the next, and the last pays the bank. Now and then one spends the same money twice."""
    path = [BANK, dice.choice(BUSY)]
    for _ in range(dice.randint(1, 5)):
        path.append(dice.choice([wallet for wallet in BUSY if wallet != path[-1]]))
    hops = list(zip(path, path[1:] + [BANK]))
    if dice.random() < 0.3:
        place = dice.randrange(1, len(hops))
        hops.insert(place, (hops[place][0], BANK))
    ledgers, amount = dice.choice([MONEY, MONEY[:1], MONEY[1:]]), dice.randint(1, 10 ** dice.randint(1, 6))
    return [[step(ledger, "transfer", payer, to=payee, amount=amount) for ledger in dice.sample(ledgers, len(ledgers))]
            + [aside(dice, [MARKET] * 4 + [POINTS, POINTS, TICKETS, NARROW])] * (len(ledgers) == 1 or dice.random() < 0.3) for payer, payee in hops]


def seat_relay(dice, seat):
    """One numbered seat is bought, and given there and back again, on a ledger that reverses what it is offered."""
    one, other, third = dice.sample(BUSY, 3)
    purchase = [step(MONEY[0], "transfer", BANK, to=SELLER, amount=1), step(TICKETS, "buy-ticket", one, seat=seat, amount=1, payment=1, **EVENT)]
    return [purchase] + [[step(TICKETS, "give-ticket", giver, to=taker, seat=seat, amount=1, **EVENT), aside(dice, [MARKET, POINTS])]
                         for giver, taker in [(one, other), (other, one), (one, third), (one, other)]]


async def send_in_order(clients, relay):
    """In one call, so that they stand in line in this order. Then each is followed like any other bundle."""
    ids, connection = [clients.make(steps, LIFE_S, relay=True) for steps in relay], clients.dice.choice(clients.connections)
    await clients.send_together(ids, connection)
    for id in ids:
        clients.spawn(clients.submit(id, connection=connection))
    if clients.dice.random() < 0.1:
        await clients.cancel(clients.dice.choice(ids))


async def sweep(clients):
    """Takes away by a single what a broken relay has left, so that the wallets stay poor and singles meet the open parts."""
    ledger, wallet = clients.dice.choice(MONEY), clients.dice.choice(BUSY)
    if amount := (await clients.call("sb_getBalance", ledger=ledger, account=wallet)).get("result", {}).get("value"):
        await clients.submit(clients.make([step(ledger, "transfer", wallet, to=BANK, amount=min(amount, 2**52))], LIFE_S))


async def relays(clients, faults, per_second=5):
    await clients.land([step(TICKETS, "create-numbered-event", SELLER, amount=10**6, price=1, accepts=["payments"], **EVENT),
                        *(step(ledger, "issue", ISSUER, to=BANK, amount=10**12) for ledger in MONEY)])
    for seat in itertools.takewhile(lambda _: not faults.done(), itertools.count(1)):
        clients.spawn(send_in_order(clients, seat_relay(clients.dice, seat) if seat % 6 == 0 else money_relay(clients.dice)))
        if clients.dice.random() < 3 / per_second:
            clients.spawn(sweep(clients))
        await asyncio.sleep(1 / per_second)


def extra_traffic(clients, _network, _connect, faults): return [relays(clients, faults, 30), clients.probe(faults)]


async def harm(nemesis, _clients, options):
    await asyncio.sleep(CALM_S)
    await nemesis.storm(f"{options.seed}/wallets", options.seconds)
    await nemesis.failovers(f"{options.seed}/wallets", options.seconds / 2)


def chained(history):
    """The committed parts that would fail without the parts before them in their block's links."""
    for ledger, chain in history.chains.items():
        replay = history.replays[ledger]
        for block in chain:
            base = replay.positions[block["seal"]["header"]["height"], False]
            yield from (part for part in parts_of(block)[len(block["own"]):]
                        if run_part(part["bundle"], ledger, lambda key: replay.read(key, base))[1])


def notes(history):
    ids = [id for id, signed in history.bundles.items() if signed.get("relay")]
    waits = sorted(history.known_applied[id] - history.first_sent(id) for id in ids if id in history.known_applied) or [0]
    voids = sum(id in history.bundles and "relay" in history.bundles[id]
                for chain in history.chains.values() for block in chain for section in block["linked"] for _, id in section["void"])
    return [f"busy wallets: {len(waits)} of {len(ids)} bundles applied, in a median of {waits[len(waits) // 2]:.2f} s; {voids} void parts; "
            f"{sum(1 for _ in chained(history))} parts leant on an earlier part of their own block"]


def a_spent_credit(history):
    """A bundle that paid a busy wallet, which later had less than that."""
    replay = history.replays[MONEY[0]]
    for position, part in enumerate((part for block in history.chains[MONEY[0]] for part in parts_of(block)), 1):
        for paid in part["bundle"]["steps"]:
            if (paid["ledger"], paid["action"]) == (MONEY[0], "transfer") and paid["to"] in BUSY and len(ledgers_of(part["bundle"])) > 1:
                if any(at > position and left < paid["amount"] for at, left in replay.writes["balance", paid["to"]]):
                    return part


def strike_out(history, id, ledgers):
    for section in (section for ledger in ledgers for block in history.chains[ledger] for section in block["linked"]):
        section["committed"] = [part for part in section["committed"] if part["id"] != id]


def leans_on_a_void_part(history):
    """The credit is void everywhere, and what spent it is committed."""
    strike_out(history, id := a_spent_credit(history)["id"], history.chains)
    history.last[id] = {"id": id, "status": 400, "reason": "expired"}


def void_on_one_ledger(history):
    part = a_spent_credit(history)
    strike_out(history, part["id"], [ledger for ledger in ledgers_of(part["bundle"]) if ledger != MONEY[0]][:1])


def spends_before_its_credit(history):
    """The ledger reverses one link that holds all the relays."""
    sections = [section for block in history.chains[MONEY[0]] for section in block["linked"]]
    moved = [part for section in sections for part in section["committed"] if "relay" in history.bundles[part["id"]]]
    for section in sections:
        section["committed"] = [part for part in section["committed"] if "relay" not in history.bundles[part["id"]]]
    sections[-1]["committed"] += moved[::-1]


def a_last_read(history, account):
    return next(call["result"] for call in history.answered["sb_getBalance"][::-1] if call["params"] == {"ledger": MONEY[0], "account": account})


def a_debit_stops_at_zero(history): a_last_read(history, BUSY[0])["value"] += 1
def a_credit_is_lost(history): a_last_read(history, BANK)["value"] -= 1


SAFETY, TIMING = [], []
LIES = [(promises.no_reverts, leans_on_a_void_part), (promises.money_adds_up, leans_on_a_void_part), (promises.never_half, void_on_one_ledger),
        (promises.no_reverts, spends_before_its_credit), (promises.money_adds_up, a_debit_stops_at_zero), (promises.money_adds_up, a_credit_is_lost),
        (promises.linearizable_reads, a_debit_stops_at_zero), (promises.honest_failure, mutations.honest_failure)]
