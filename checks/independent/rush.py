"""The trial of a rush: 500 bundles a second for the last seats, while the leaders of the builders and of both ledgers fail."""
import asyncio
import random
import time
from collections import Counter

import mutations
import promises
from clients import MONEY, PRICE, SELLER, TICKETS, step
from splits import leader_killed, leader_paused, leader_without_peers

SHARE_OF_RATE = 0.1
BUYERS_A_SECOND, SALE_S, SEATS = 500, 6, 1200
SALES = [("stalls-0", "create-event"), ("boxes-0", "create-numbered-event"), ("stalls-1", "create-event"), ("boxes-1", "create-numbered-event")]


async def sell(clients, event, action):
    """Numbered seats are asked for in turn, so each is wanted twice or more, and two buyers in a row want the same."""
    await clients.land([step(TICKETS, action, SELLER, asset=event, amount=SEATS, price=PRICE, accepts=["payments"])])
    start, buyers = time.time(), []
    for number in range(BUYERS_A_SECOND * SALE_S):
        await asyncio.sleep(start + number / BUYERS_A_SECOND - time.time())
        buyer, seat = clients.user(), (number // 2 % SEATS + 1) * ("numbered" in action)
        buyers.append(asyncio.create_task(clients.submit(clients.make([
            step(MONEY[0], "transfer", buyer, to=SELLER, amount=PRICE), step(TICKETS, "buy-ticket", buyer, asset=event, amount=1, seat=seat, payment=1)]))))
    await asyncio.wait(buyers, timeout=60)


async def harm(nemesis, clients, options):
    failovers = nemesis.dealer([leader_killed, leader_paused, leader_without_peers])
    for event, action in SALES:
        await asyncio.gather(sell(clients, event, action), *(nemesis.lane(failovers, groups, random.Random(f"{options.seed}/{event}/{groups}"), time.time() + SALE_S / 2)
                                                             for groups in (nemesis.builders(), [MONEY[0], TICKETS])))


async def afterwards(_network, clients):
    clients.record["seats_left"] = {event: (await clients.insist("sb_getEvent", ledger=TICKETS, event=event))["value"]["seatsLeft"] for event, _ in SALES}


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults)]


def purchases(history, event):
    """Each one's seat, or 0, and its last status."""
    return [(steps[1]["seat"], history.last[id]) for id, signed in history.bundles.items()
            if len(steps := signed["bundle"]["steps"]) == 2 and steps[1]["asset"] == event and id in history.last]


def the_last_seats_go_once(history):
    """By the clients' own record: none is oversold, and none is left that a buyer failed to get, but for lack of funds. `money_adds_up` shows that no loser paid."""
    for event, left in history.seats_left.items():
        sold = Counter(seat for seat, last in purchases(history, event) if last["status"] == 200)
        if sold.total() != SEATS - left or left < 0 or any(seat and count > 1 for seat, count in sold.items()):
            yield f"{event} has {left} of {SEATS} seats left, and sold {sold.total()}: {sold.most_common(2)}"
        for seat, last in purchases(history, event):
            if last["status"] == 400 and last["reason"] != "insufficient_funds" and (not sold[seat] if seat else left):
                yield f"{last} though its seat of {event} was never sold"


def notes(history): return [f"{event}: {dict(Counter(last.get('reason', last['status']) for _, last in purchases(history, event)))}" for event in history.seats_left]
def oversold(history): next(last for _, last in purchases(history, "stalls-0") if last["status"] == 400)["status"] = 200


def a_seat_is_left(history):
    next(last for _, last in purchases(history, "stalls-0") if last["status"] == 200).update(status=400, reason="sold_out")
    history.seats_left["stalls-0"] += 1


SAFETY, TIMING = [the_last_seats_go_once], []
LIES = [(the_last_seats_go_once, oversold), (the_last_seats_go_once, a_seat_is_left), (promises.money_adds_up, mutations.money_adds_up), (promises.never_half, mutations.never_half)]
