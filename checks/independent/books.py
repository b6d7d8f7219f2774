"""Keeps books from an indexer's feed while the indexer is killed, asks it about events, and judges both by the replay."""

import asyncio
import shutil
import socket
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import aiohttp
import given_up
from clients import SELLER, TICKETS, Clients
from indexers import ADDRESS
from model import Seat, owner_of, shown
from network import RECOVERY_LIMIT_S, Network
from operating import History

FORKED, LONGEST_RUN_S = 2008, 20
Answer = dict[str, Any]


async def run_and_kill(clients: Clients, network: Network, listen: str) -> None:
    """Its folder is renewed at each start, as the manual asks after a change of keys or a restore."""
    folder, gateways = network.admin_log.with_name("index"), ",".join(node.url("rpc") for node in network.groups["gateway"])
    folder.mkdir()
    words = ["indexer", str(folder), "--gateway", gateways, "--directory", str(folder / "data"), "--listen", listen]
    while True:
        for name in ("network.toml", "genesis.bin"):
            shutil.copy(network.operator / name, folder)
        with open(folder / "log", "ab") as log:
            indexer = await asyncio.create_subprocess_exec(network.binary, *words, stdout=log, stderr=log)
        try:
            await asyncio.sleep(clients.dice.uniform(0, LONGEST_RUN_S))
            if indexer.returncode is not None:
                network.troubles.append(f"the indexer stopped by itself, with status {indexer.returncode}")
        finally:
            with suppress(ProcessLookupError):
                indexer.kill()
            await indexer.wait()


async def keep(clients: Clients, network: Network, faults: asyncio.Task[None]) -> None:
    """Goes on until the faults are over and the books have come as far. Error 2008 takes entries out again, newest first."""

    async def ask(method: str, **params: Any) -> Answer:
        with suppress(aiohttp.ClientError):
            async with session.post(f"http://{listen}", json={"jsonrpc": "2.0", "id": 1, "method": method, "params": params}) as response:
                return dict(await response.json(), method=method, params=params, end=time.time())
        return {}

    async def read_on() -> None:
        undone = 1
        while answer := await ask("sb_getFeed", limit=500, **({"after": entries[-1]["cursor"]} if entries else {})):
            if answer.get("error", {}).get("code") == FORKED:
                del entries[-undone:]
                undone, books["forks"] = 2 * undone, books["forks"] + (undone == 1)
                continue
            entries.extend((page := answer.get("result", {}).get("value", {})).get("entries", []))
            books["asOf"] = answer["result"]["asOf"] if page and not page["hasMore"] else None
            if not page.get("hasMore"):
                return

    with socket.create_server((ADDRESS, 0)) as free:
        listen = f"{ADDRESS}:{free.getsockname()[1]}"
    entries: list[Answer] = []
    books: Answer = clients.record.setdefault("books", {"entries": entries, "answers": [], "asOf": None, "forks": 0})
    indexer, healed = asyncio.create_task(run_and_kill(clients, network, listen)), time.time()
    try:
        async with aiohttp.ClientSession() as session:
            while not (faults.done() and books["asOf"] and books["asOf"]["timeMs"] / 1000 > healed):
                healed = await asyncio.sleep(0.3, healed if faults.done() else time.time())
                if time.time() > healed + RECOVERY_LIMIT_S:
                    return network.troubles.append(f"the indexer has not caught up: {await ask('sb_getAlarms', limit=1)}")
                for event in clients.record.get("events", [])[-2:]:
                    answers = [await ask(method, ledger=TICKETS, event=event) for method in EXPECTED]
                    books["answers"] += [answer for answer in answers if "result" in answer]
                await read_on()
    finally:
        indexer.cancel()
        await asyncio.wait([indexer])


def changes_by_the_replay(history: History, heights: dict[str, int]) -> dict[str, Counter[tuple[str, ...]]]:
    changes: dict[str, Counter[tuple[str, ...]]] = {}
    for ledger, replay in history.replays.items():
        last, money = replay.positions[heights.get(ledger, 0), True], "money" if ledger.startswith("payments") else "points"
        changes |= {id: Counter() for id in replay.ids[:last] if id not in changes}
        for key, writes in replay.writes.items():
            if key[0] in ("balance", "tickets", "redeemed", "items", "listed"):
                holding = (ledger, key[-1], *((money, "") if key[0] == "balance" else key[:2]))
                for position, value in writes:
                    if position <= last and (change := value - (replay.read(key, position - 1) or 0)):
                        changes[replay.ids[position - 1]][holding] = change
    return changes


def the_books_are_the_chains(history: History) -> Iterator[str]:
    """They have each bundle up to the feed's last `asOf` once, and no other, with the changes that the replay gives it."""
    changes = changes_by_the_replay(history, (history.books["asOf"] or {}).get("heights", {}))
    for entry in history.books["entries"]:
        booked = {(it["ledger"], it["account"], it["kind"], it["asset"]): it["change"] for it in entry["changes"]}
        if booked != (expected := changes.pop(entry["id"], None)):
            yield f"the books have {entry['id']} with {booked}, and the chains have {expected}"
    yield from (f"the books lack {id}" for id in changes)


def seats_at(history: History, event: str, height: int) -> dict[int, Seat | None]:
    """A cart has ended if its time had come when the block was sealed."""
    replay = history.replays[TICKETS]
    position, time_s = replay.positions[height, True], history.chains[TICKETS][height - 1]["seal"]["header"]["sealedAtMs"] / 1000
    numbers = range(1, replay.read(("event", event), position)["amount"] + 1)
    return {number: shown(replay.read(("seat", event, number), position), time_s) for number in numbers}


def seat_map(history: History, event: str, height: int) -> Answer:
    letters = {None: ".", "reserved": "c", "sold": "s", "redeemed": "r"}
    return {"map": "".join(letters[seat.state if seat else None] for seat in seats_at(history, event, height).values())}


def holders(history: History, event: str, height: int) -> Answer:
    def seats(account: str, state: str) -> list[int]:
        return [
            number for number, seat in seats_at(history, event, height).items() if seat and (owner_of(seat), seat.state) == (account, state)
        ]

    replay = history.replays[TICKETS]
    accounts = sorted({key[2] for key in replay.writes if key[:2] == ("tickets", event)})
    counts = (
        (it, *(replay.read((kind, event, it), replay.positions[height, True]) or 0 for kind in ("tickets", "redeemed"))) for it in accounts
    )
    return {
        "entries": [
            {"account": it, "tickets": unused, "redeemed": used, "seats": seats(it, "sold"), "redeemedSeats": seats(it, "redeemed")}
            for it, unused, used in counts
            if unused or used
        ]
    }


def takings(history: History, event: str, height: int) -> Answer:
    replay, sums = history.replays[TICKETS], dict[str, Counter[str]]()
    for steps in (history.bundles[id]["bundle"]["steps"] for id in replay.ids[: replay.positions[height, True]]):
        for goods in (step for step in steps if step["asset"] == event and step["payment"]):
            names = ("sold", "paid") if (payment := steps[goods["payment"] - 1])["to"] == SELLER else ("refunded", "paidBack")
            sums.setdefault(payment["ledger"], Counter()).update(dict(zip(names, (goods["amount"], payment["amount"]), strict=True)))
    rows = [{"money": money} | {name: sums[money][name] for name in ("sold", "paid", "refunded", "paidBack")} for money in sorted(sums)]
    return {"seatsLeft": replay.read(("unsold", event), replay.positions[height, True]), "takings": rows}


EXPECTED = {"sb_getSeatMap": seat_map, "sb_getHolders": holders, "sb_getSales": takings}


def kept_answers(history: History) -> list[Answer]:
    """All but those that may be of chains that a restore has replaced."""
    lost = [fault["given_up"] for fault in given_up.losses(history)]
    spans = ((answer, answer["result"]["asOf"]["timeMs"] / 1000, answer["end"]) for answer in history.books["answers"])
    return [answer for answer, first, last in spans if not any(began < last and first < ended for began, ended in lost)]


def events_are_indexed_truly(history: History) -> Iterator[str]:
    for answer in kept_answers(history):
        value, height = answer["result"]["value"], answer["result"]["asOf"]["heights"][TICKETS]
        if value | (expected := EXPECTED[answer["method"]](history, answer["params"]["event"], height)) != value:
            yield f"{answer['method']} {answer['params']} at {height} should have {expected}: { {key: value[key] for key in expected} }"


def notes(history: History) -> list[str]:
    books = history.books
    return [
        f"the books have {len(books['entries'])} entries, after {books['forks']} forks",
        f"{len(kept_answers(history))} answers about events",
    ]


def an_entry_is_repeated(history: History) -> None:
    history.books["entries"].append(history.books["entries"][-1])


def an_entry_is_missed(history: History) -> None:
    history.books["entries"].pop(0)


def a_change_is_wrong(history: History) -> None:
    next(entry for entry in history.books["entries"] if entry["changes"])["changes"][0]["change"] += 1


def no_map_shows_a_cart(history: History) -> None:
    for value in (answer["result"]["value"] for answer in history.books["answers"] if answer["method"] == "sb_getSeatMap"):
        value["map"] = value["map"].replace("c", ".")


SAFETY = [the_books_are_the_chains, events_are_indexed_truly]
LIES = [
    *((the_books_are_the_chains, lie) for lie in (an_entry_is_repeated, an_entry_is_missed, a_change_is_wrong)),
    (events_are_indexed_truly, no_map_shows_a_cart),
]
