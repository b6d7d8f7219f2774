"""The trial of rounds: the storm and failovers, while the operator changes `round_ms`, and then adds a ledger and a builder group."""

import asyncio
import json
import time
from argparse import Namespace
from collections.abc import Awaitable, Iterator
from typing import Any

import batches
import changes
import crashes
import indexers
import limits
import mutations
import promises
import simulations
import wallets
from clients import ISSUER, MONEY, POOR, Clients, step
from nemesis import Nemesis
from network import Network
from operating import History, Scene
from timing import RICH
from wire import ledgers_of, own_section_digest, root_by_proof

ROUND_MS, OTHER_ROUND_MS = 40, [0, 0, 10, 40, 40, 250, 1000]
CALM_S, BEFORE_THE_SEAL_S, OLD_VERDICTS = 8, 0.2, 100


async def set_round_ms(network: Network, round_ms: int) -> None:
    """`finish` tells the nodes that are up. The others run on the old value until they hear of the new one."""
    network.edit("round_ms", round_ms)
    await network.attempt("finish", patience_s=5)


async def keep_changing(scene: Scene, until: Awaitable[None]) -> None:
    faults = asyncio.ensure_future(until)
    while not faults.done():
        await crashes.bad_moment(scene.dice)
        await set_round_ms(scene.network, round_ms := scene.dice.choice(OTHER_ROUND_MS))
        scene.clients.record["story"]["changes"].append([time.time(), round_ms])
        await asyncio.wait([faults], timeout=scene.dice.uniform(0, 4))
    await faults
    await set_round_ms(scene.network, ROUND_MS)
    await scene.follow_advice()


async def add_a_ledger(scene: Scene, done: asyncio.Future[None]) -> None:
    clients, new = scene.clients, changes.NEW
    await scene.must("add-ledger", new, "--kind", "payments", "--replicas", str(scene.network.replicas))
    everyone = [node.id for node in scene.nodes(new)]
    scene.nemesis.faults.append({"what": "ledger added", "group": new, "nodes": everyone, "start": 0, "end": time.time()})
    clients.ledgers.append(new)
    funds = (step(new, "issue", ISSUER, to=user, amount=25 if user in POOR else 5000) for user in sorted(RICH)[:20] + POOR[:5])
    await asyncio.gather(*(clients.land([fund]) for fund in funds))
    clients.spawn(changes.trade(clients, done))


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    scene, seed, done = Scene(nemesis, clients, f"{options.seed}/rounds"), options.seed, asyncio.Future[None]()
    clients.record["story"] = {"changes": [], "previous": options.previous and str(options.previous.resolve()), "verdicts": []}
    index = asyncio.create_task(indexers.follow(clients, scene.network, done))
    await asyncio.sleep(CALM_S)
    await nemesis.storm(f"{seed}/rounds", options.seconds / 2)
    await nemesis.failovers(f"{seed}/rounds", options.seconds / 3)
    await keep_changing(scene, asyncio.sleep(options.seconds / 4))
    await keep_changing(scene, nemesis.storm(f"{seed}/changing", options.seconds / 2))
    await add_a_ledger(scene, done)
    await asyncio.sleep(CALM_S)
    done.set_result(None)
    await index
    clients.life_s = 598  # Only bundles that live nearly as long as any may can soon be a new builder group's.
    await nemesis.growth(seed)


async def look_after(clients: Clients, id: str) -> None:
    """As soon as an outcome is heard, each of the bundle's ledgers is read, and a single's proof is asked for."""
    steps = clients.record["bundles"][id]["bundle"]["steps"]
    queries = [clients.query(step) for step in steps[:-1]] or [("sb_getPlaceProof", {"id": id})]
    await asyncio.gather(batches.look_after(clients, id), *(clients.call(method, **params) for method, params in queries))


def extra_traffic(clients: Any, network: Network, _connect: object, faults: asyncio.Task[None]) -> list[Awaitable[None]]:
    clients.waiting_share, clients.look_after = 0.4, lambda id: look_after(clients, id)
    return [wallets.relays(clients, faults), clients.crowd(faults), clients.watch_revisions(faults), simulations.ask(clients, faults)]


async def afterwards(network: Network, clients: Clients) -> None:
    """The previous release's `verify` judges receipts, first of bundles that were void in their link before they were committed."""
    record, (keys, file) = clients.record, (network.admin_log.with_name(name) for name in ("keys.json", "receipt.json"))
    if not record["story"]["previous"]:
        return
    keys.write_text(json.dumps(await clients.insist("sb_getNetwork")))
    sections = [section for chain in record["chains"].values() for block in chain for section in block["linked"]]
    landed = [(part["id"] not in dict(section["void"]).values(), part["id"]) for section in sections for part in section["committed"]]
    network.binary = record["story"]["previous"]
    for _, id in sorted(landed)[: OLD_VERDICTS // 2] + clients.dice.sample(landed, OLD_VERDICTS // 2):
        file.write_text(json.dumps(await clients.insist("sb_getReceipt", id=id)))
        record["story"]["verdicts"].append([id, *await network.run("verify", file, "--network", keys)])


def old_verifiers_accept(history: History) -> Iterator[str]:
    yield from (f"the receipt of {id}: {said}" for id, status, said in history.story["verdicts"] if status)


def places_are_kept(history: History) -> Iterator[str]:
    """A single's proof is signed, and the block that is sealed later agrees with it. What is told as applied has one."""
    for call in (call for call in history.calls if call["method"] == "sb_getPlaceProof"):
        id = call["params"]["id"]
        if found := call.get("result"):
            section, proof = found["section"], found["proof"]
            headers = [block["seal"]["header"] for block in history.chains[section["ledger"]][section["height"] - 1 :][:1]]
            is_true = headers and headers[0] | section == headers[0] and root_by_proof(id, proof) == section["own"]
            is_own = history.has_signed(section["ledger"], section, own_section_digest(section), found["signature"], id)
            if not (is_true and is_own and found["bundle"] == history.bundles[id]["bundle"]):
                yield f"the proof of {id} has {section}, and the chain has {headers}"
        elif call.get("error", {}).get("code") == batches.NOT_FOUND and call["start"] > history.known_applied.get(id, call["end"]):
            yield f"{id} was known to be applied, and its place was not found at {call['start']:.3f}"


def told_early(history: History) -> list[str]:
    """The bundles that were known to be applied well before their block was sealed."""
    sections = ((block["seal"]["header"], section) for block in history.chains[MONEY[0]] for section in block["linked"])
    return [
        part["id"]
        for header, section in sections
        for part in section["committed"]
        if history.known_applied.get(part["id"], history.closed) + BEFORE_THE_SEAL_S < header["sealedAtMs"] / 1000
    ]


def reads_of_open_blocks(history: History) -> list[Any]:
    return [call for call, *_ in promises.reads(history) if call["result"]["asOf"].get("withParts")]


def there_were_rounds(history: History) -> Iterator[str]:
    if not told_early(history):
        yield "no outcome was told while its block was open"
    if not reads_of_open_blocks(history):
        yield "no read showed a part of an open block"


def notes(history: History) -> list[str]:
    linked = [id for id in history.known_applied if len(ledgers_of(history.bundles[id]["bundle"])) > 1 and MONEY[0] in history.landed(id)]
    return [
        *wallets.notes(history),
        f"{len(told_early(history))} of {len(linked)} bundles on {MONEY[0]} were told while their block was open",
        f"{len(reads_of_open_blocks(history))} reads showed parts of an open block",
        f"`round_ms` was changed {len(history.story['changes'])} times",
        f"the indexer gave {len(history.indexed)} answers",
        f"the previous release judged {len(history.story['verdicts'])} receipts",
    ]


def a_read_lacks_what_was_told(history: History) -> None:
    """It shows the block's earlier writes, and its `asOf` allows for that."""
    replay, early = history.replays[MONEY[0]], set(told_early(history))
    writes = ((key, number, it[0]) for key, all in replay.writes.items() if key[0] == "balance" for number, it in enumerate(all))
    key, position = next(
        (key, position)
        for key, number, position in writes
        if replay.ids[position - 1] in early and replay.read(key, position - 1) not in dict(replay.writes[key][number:]).values()
    )
    point = {"height": replay.places[id := replay.ids[position - 1]][0].height, "sealed": False, "withParts": True}
    result = {"value": replay.read(key, position - 1) or 0, "asOf": point}
    mutations.hear(history, history.known_applied[id] + 0.001, "sb_getBalance", {"ledger": MONEY[0], "account": key[1]}, result)


def reads_hide_that_they_show_parts(history: History) -> None:
    for call in reads_of_open_blocks(history):
        del call["result"]["asOf"]["withParts"]


def a_place_is_in_another_block(history: History) -> None:
    history.answered["sb_getPlaceProof"][0]["result"]["section"]["height"] += 1


def an_old_verifier_objects(history: History) -> None:
    history.story["verdicts"].append(["0x", 1, "it proves nothing"])


def every_seal_comes_first(history: History) -> None:
    for block in history.chains[MONEY[0]]:
        block["seal"]["header"]["sealedAtMs"] = 0


SHARE_OF_RATE, BUILDER_GROUPS, LAYOUT = 0.3, 1, {"round_ms": ROUND_MS}
SAFETY: list[Any] = [
    old_verifiers_accept,
    places_are_kept,
    indexers.indexes_are_true,
    there_were_rounds,
    batches.one_call_saves,
    batches.what_is_told_has_a_receipt,
    simulations.simulations_are_true,
    limits.state_is_measured,
]
TIMING: list[Any] = []
LIES = [
    (promises.linearizable_reads, a_read_lacks_what_was_told),
    (promises.linearizable_reads, reads_hide_that_they_show_parts),
    (promises.what_was_read_stays, mutations.what_was_read_stays),
    (promises.linked_blocks_are_fixed_together, mutations.linked_blocks_are_fixed_together),
    (promises.never_half, mutations.never_half),
    (old_verifiers_accept, an_old_verifier_objects),
    (places_are_kept, a_place_is_in_another_block),
    (indexers.indexes_are_true, indexers.an_index_has_more_money),
    (there_were_rounds, every_seal_comes_first),
    (batches.what_is_told_has_a_receipt, batches.a_receipt_is_denied),
]
