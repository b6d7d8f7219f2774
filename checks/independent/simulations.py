"""Asks `sb_simulate` about bundles that are never sent, and judges its answers by the replay."""
import asyncio

from model import run_steps
from wire import ledgers_of

LONG_EXPIRED_S = -60


async def ask(clients, faults):
    """Nobody sends these, so `only_what_was_signed` shows that a simulation saves nothing."""
    while not faults.done():
        id = clients.make(clients.steps(), LONG_EXPIRED_S if clients.dice.random() < 0.1 else clients.life_s)
        clients.ids.pop()
        clients.spawn(simulate(clients, id))
        await asyncio.sleep(0.05)


async def simulate(clients, id):
    await clients.call("sb_simulate", bundle=clients.signed(id)["bundle"])
    clients.record["last"][id] = (await clients.call("sb_getStatus", id=id)).get("result", {"id": id, "status": 0})


def simulations_are_true(history):
    for call in history.answered["sb_simulate"]:
        bundle, failure, points = call["params"]["bundle"], call["result"].get("failure"), call["result"]["asOf"]
        said, endings = failure and (failure.get("step"), failure["reason"]), []
        if bundle["expiresAt"] < call["start"] + LONG_EXPIRED_S / 2:
            endings.append({(None, "expired")})
        for ledger in (ledger for ledger in ledgers_of(bundle) if ledger in points):
            replay, point, run = history.replays[ledger], points[ledger], lambda read: run_steps(bundle, ledger, read)[1] or None
            endings.append(set((replay.shown(run, point, call["start"], call["end"], history.known_applied) if point.get("withSingles")
                                else replay.states(run, *replay.span(point))).values()))
        if not (any if said else all)((said or None) in ending for ending in endings) or not said and set(points) != set(ledgers_of(bundle)):
            yield f"its ledgers would end with {endings}: {call}"


def a_failure_is_hidden(history):
    """With rounds, an `asOf` spans several states, so this takes a bundle that succeeds in none."""
    results = (call["result"] for call in history.answered["sb_simulate"])
    next(result for result in results if (result.get("failure") or {}).get("reason") in ("money_not_accepted", "wrong_payee"))["failure"] = None
