"""The trial of early singles: clients act on a single as soon as it is told, while ledgers fail between that and its cut."""

import asyncio
import time
from argparse import Namespace
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import batches
import crashes
import indexers
import limits
import mutations
import organizers
import promises
import rounds
import simulations
import timing
import wallets
from clients import BANK, ISSUER, MONEY, POINTS, SELLER, STRANGERS, TICKETS, Clients, step
from gateways import noting
from nemesis import Nemesis
from network import Network
from operating import Faults, History, Scene
from wire import ledgers_of

CALM_S, OUTAGE_S, LIFE_S, OUTAGES = 8, 5, 20, 3
APPLIED = 200


async def tell(clients: Clients, steps: list[Any], life_s: float = LIFE_S) -> bool:
    """Sends once, and says whether it was applied."""
    id = clients.make(steps, life_s)
    answer = await clients.call("sb_sendAndWait", noting(bundle=id), bundle=clients.signed(id), timeoutMs=5000)
    clients.record["bundles"][id]["abandoned"] = "result" not in answer
    return bool(answer.get("result", {}).get("status") == APPLIED)


async def shop(clients: Clients, buyer: str, faults: asyncio.Task[None]) -> None:
    """Tops up an empty wallet on one or both ledgers, and at once spends it all: by a bundle, by a single, or by one after the other."""
    dice = clients.dice
    while await asyncio.sleep(dice.uniform(0, 0.5), not faults.done()):
        ledgers, amount = dice.choice([MONEY, MONEY[:1], MONEY[1:]]), dice.randint(1, 10**6)
        top_ups = (tell(clients, [step(ledger, "issue", ISSUER, to=buyer, amount=amount)]) for ledger in ledgers)
        if all(await asyncio.gather(*top_ups)):
            payments = [step(ledger, "transfer", buyer, to=BANK, amount=amount) for ledger in ledgers]
            clients.spawn(clients.call("sb_getBalance", ledger=ledgers[0], account=buyer))
            if dice.random() < 0.3:
                await tell(clients, payments[:1])
            await tell(clients, payments + [wallets.aside(dice, [MONEY[0], POINTS])])


async def pay_in_haste(clients: Clients, faults: asyncio.Task[None]) -> None:
    """Each expires before an outage is over."""
    while await asyncio.sleep(0.1, not faults.done()):
        for ledger in (*MONEY, TICKETS):
            clients.spawn(tell(clients, [step(ledger, "grant", ISSUER, to=SELLER)], clients.dice.uniform(1, 3)))


def extra_traffic(clients: Any, network: Network, connect: object, faults: asyncio.Task[None]) -> list[Awaitable[None]]:
    own = [*(shop(clients, buyer, faults) for buyer in STRANGERS), pay_in_haste(clients, faults)]
    return [*rounds.extra_traffic(clients, network, connect, faults), *own, organizers.sales(clients, faults)]


async def frozen_past_the_expiry(scene: Scene) -> Faults:
    nodes = scene.nodes(ledger := scene.ledger())
    await crashes.bad_moment(scene.dice)
    for node in nodes:
        node.pause()
    await asyncio.sleep(OUTAGE_S)
    for node in nodes:
        node.resume()
    return {ledger: {}}


async def down_past_the_expiry(scene: Scene) -> Faults:
    nodes = scene.nodes(ledger := scene.ledger())
    await crashes.bad_moment(scene.dice)
    await asyncio.gather(*(node.kill() for node in nodes))
    await asyncio.sleep(OUTAGE_S)
    for node in nodes:
        node.start()
    return {ledger: {}}


STORIES: list[Callable[[Scene], Awaitable[Faults]]] = [frozen_past_the_expiry, down_past_the_expiry]


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    scene, done = Scene(nemesis, clients, f"{options.seed}/early"), asyncio.Future[None]()
    clients.record["story"] = {"changes": [], "previous": options.previous and str(options.previous.resolve()), "verdicts": []}
    index = asyncio.create_task(indexers.follow(clients, scene.network, done))
    await asyncio.sleep(CALM_S)
    await scene.play(STORIES * OUTAGES)
    await rounds.keep_changing(scene, asyncio.sleep(options.seconds / 2))
    await nemesis.failovers(f"{options.seed}/early", options.seconds / 2)
    done.set_result(None)
    await index


def reads_with_singles(history: History) -> list[Any]:
    return [call for call, *_ in promises.reads(history) if call["result"]["asOf"].get("withSingles")]


def dated_back(history: History) -> list[Any]:
    """E6: the blocks that have the slot of a single's expiry, though they were cut seconds later."""
    blocks = ((block["seal"]["header"], block["own"]) for chain in history.chains.values() for block in chain)
    late = ((header, own) for header, own in blocks if header["sealedAtMs"] / 1000 > header["slot"] + OUTAGE_S / 2)
    return [header for header, own in late if any(single["bundle"]["expiresAt"] == header["slot"] for single in own)]


def singles_ran_early(history: History) -> Iterator[str]:
    if not reads_with_singles(history):
        yield "no read showed an early single"
    if not any(promises.overtakers(history)):
        yield "no part came before a single that had been told"


def places_are_proved_in_time(history: History) -> Iterator[str]:
    """Whoever asks as soon as a single is told has the proof of its place within 2 s of sending it."""
    for call in (call for call in history.calls if call["method"] == "sb_getPlaceProof"):
        id = call["params"]["id"]
        sent, told, ledger = history.first_sent(id), history.known_applied.get(id), ledgers_of(history.bundles[id]["bundle"])[0]
        is_at_once = told and len(history.sends[id]) == 1 and call["start"] < sent + 1
        if is_at_once and timing.condition(history, ledger, sent, sent + timing.LIMIT_S, call["gateway"]):
            if "result" not in call or call["end"] > sent + timing.LIMIT_S:
                yield f"{id} on {ledger}, sent at {sent:.2f}, got {call.get('error', 'its proof')} after {call['end'] - sent:.2f} s"


def notes(history: History) -> list[str]:
    return [
        *rounds.notes(history),
        f"{len(reads_with_singles(history))} reads showed early singles",
        f"{sum(1 for _ in promises.overtakers(history))} parts came before a single that had been told",
        f"{len(dated_back(history))} blocks took an earlier slot after an outage",
    ]


def a_told_credit(history: History) -> tuple[Any, Any, int, int]:
    """A top-up that was told before its cut: the replay, its step, the height before its own, and its position."""
    replay = history.replays[MONEY[0]]
    return next(
        (replay, credit, block["seal"]["header"]["height"] - 1, replay.ids.index(single["id"]))
        for block in history.chains[MONEY[0]]
        for single in block["own"]
        if (credit := single["bundle"]["steps"][0])["to"] in STRANGERS and credit["action"] == "issue"
        if history.known_applied.get(single["id"], time.time()) < block["seal"]["header"]["slot"] - 0.2
    )


def a_read_lacks_a_told_single(history: History, **flags: bool) -> None:
    replay, credit, height, position = a_told_credit(history)
    point = {"height": height, "sealed": False, "withParts": True, "withSingles": True} | flags
    result = {"value": replay.read(("balance", credit["to"]), position) or 0, "asOf": point}
    ask = {"ledger": MONEY[0], "account": credit["to"]}
    mutations.hear(history, history.known_applied[replay.ids[position]] + 0.001, "sb_getBalance", ask, result)


def a_read_leaves_the_singles_out(history: History) -> None:
    a_read_lacks_a_told_single(history, withSingles=False)


def a_checkout_misses_its_top_up(history: History) -> None:
    replay, credit, _, position = a_told_credit(history)
    told, payment = history.known_applied[replay.ids[position]], credit | {"action": "transfer", "from": credit["to"], "to": BANK}
    history.bundles["0x"] = {"bundle": {"steps": [payment, payment | {"ledger": MONEY[1]}]}, "refusal": None}
    report = {"id": "0x", "status": 400, "ledger": MONEY[0], "step": 1, "reason": "insufficient_funds"}
    mutations.hear(history, told + 0.001, "sb_sendAndWait", {}, report)
    history.calls[-1] |= {"bundle": "0x", "gateway": "gateway/0"}


def a_single_is_two_blocks_late(history: History) -> None:
    replay, _, height, position = a_told_credit(history)
    own, later = history.chains[MONEY[0]][height]["own"], history.chains[MONEY[0]][height + 2]["own"]
    later.insert(0, own.pop(position - replay.positions[height, True]))


def reads_hide_that_they_show_singles(history: History) -> None:
    for call in reads_with_singles(history):
        del call["result"]["asOf"]["withSingles"]


def a_proof_is_late(history: History) -> None:
    for call in history.answered["sb_getPlaceProof"]:
        call["end"] += timing.LIMIT_S


afterwards = rounds.afterwards
SHARE_OF_RATE, BUILDER_GROUPS, LAYOUT = 0.1, 1, rounds.LAYOUT
SAFETY: list[Any] = [
    singles_ran_early,
    rounds.old_verifiers_accept,
    rounds.places_are_kept,
    indexers.indexes_are_true,
    batches.what_is_told_has_a_receipt,
    simulations.simulations_are_true,
    limits.state_is_measured,
]
TIMING: list[Any] = [places_are_proved_in_time]
LIES = [
    (promises.linearizable_reads, a_read_lacks_a_told_single),
    (promises.linearizable_reads, a_read_leaves_the_singles_out),
    (promises.linearizable_reads, reads_hide_that_they_show_singles),
    (promises.honest_failure, a_checkout_misses_its_top_up),
    (promises.in_real_time_order, a_single_is_two_blocks_late),
    (promises.told_singles_bind, mutations.told_singles_bind),
    (singles_ran_early, reads_hide_that_they_show_singles),
    (places_are_proved_in_time, a_proof_is_late),
]
