"""The trial of links without rounds: the storm and failovers, with clients that send and wait in one call, and look at once."""

import asyncio
import random
import re
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Awaitable, Iterator
from typing import Any

import aiohttp
import hints
import limits
import mutations
import organizers
import promises
import wallets
from clients import MONEY, SELLER, TICKETS, WALLETS, Clients
from gateways import noting
from history import parts_of
from nemesis import Nemesis
from network import Network
from operating import History
from posts import Posts
from splits import failovers
from wire import cancel_digest, ledgers_of

SHARE_OF_RATE, NODE_SETTINGS = 0.3, {"client_hints": "true", "vector_signatures": "false"}
LAYOUT = {**wallets.LAYOUT, "more_ledgers": {"loyalty": 3}, "round_ms": 0}
POINTS = ("after_open", "after_seal", "after_decide", "offered_again", "chained")
CALM_S, PENDING, APPLIED, NOT_FOUND = 8, 100, 200, 2005


async def look_after(clients: Clients, id: str) -> None:
    """Asks in every way at once, through any gateway, as soon as the outcome is told."""
    steps = clients.record["bundles"][id]["bundle"]["steps"]
    cancellation = {"id": id, "signature": WALLETS[steps[0]["from"]].sign(cancel_digest(id))}
    method, params = clients.query(steps[-1])
    await asyncio.gather(clients.call("sb_getStatus", id=id), clients.call("sb_getPart", ledger=steps[-1]["ledger"], id=id),
                         clients.call(method, **params), clients.dice.choice([
                             lambda: clients.call("sb_getReceipt", id=id), lambda: clients.call("sb_getStatuses", ids=[id]),
                             lambda: clients.call("sb_sendAndWait", noting(bundle=id), bundle=clients.signed(id), timeoutMs=0),
                             lambda: clients.call("sb_cancel", noting(genuine=True), cancellation=cancellation)])())


async def by_post(clients: Clients, network: Network, faults: asyncio.Task[None]) -> None:
    """Also reads one busy balance without a pause, so that a gateway has reads to share."""
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        sockets = list(clients.connections)
        clients.connections += [Posts(session, gateway, clients.record["calls"]) for gateway in network.groups["gateway"]] * 2
        while await asyncio.sleep(0.01, not faults.done()):
            clients.spawn(clients.call("sb_getBalance", ledger=MONEY[0], account=SELLER))
        clients.connections = sockets
        await asyncio.wait(set(clients.tasks), timeout=2 * wallets.LIFE_S)


def extra_traffic(clients: Any, network: Network, connect: Any, faults: asyncio.Task[None]) -> list[Awaitable[None]]:
    clients.waiting_share, clients.look_after = 0.4, lambda id: look_after(clients, id)
    return [by_post(clients, network, faults), wallets.relays(clients, faults, 10), organizers.sales(clients, faults),
            organizers.handovers(clients, faults), hints.arrays(clients, connect([]), faults)]


async def count_points(network: Network, reached: dict[str, float]) -> None:
    """A restart resets a node's counts, so these are lower bounds."""
    pages = "".join(text for _, text in await asyncio.gather(*(node.monitor("/metrics") for node in network.nodes)))
    for point in POINTS:
        counts = re.findall(rf'(?m)^superbuilder_points_total{{.*point="{point}".*}} (\d+)', pages)
        reached[point] = max(reached.get(point, 0), sum(map(int, counts)))


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    reached: dict[str, float] = clients.record.setdefault("reached", {})
    await asyncio.sleep(CALM_S)
    await count_points(nemesis.network, reached)
    await nemesis.storm(f"{options.seed}/batches", options.seconds)
    await count_points(nemesis.network, reached)
    # Only the groups of the busy keys fail now, so that more of their links are struck.
    lanes = [nemesis.builders(), [*MONEY, TICKETS]]
    until, dealer = time.time() + options.seconds / 2, nemesis.dealer(failovers(nemesis.network.replicas))
    await asyncio.gather(*(nemesis.lane(dealer, groups, random.Random(f"{options.seed}/{groups}"), until) for groups in lanes))
    await count_points(nemesis.network, reached)


def one_call_saves(history: History) -> Iterator[str]:
    """`sb_sendAndWait` answers with a status only of what is saved."""
    for call in history.answered["sb_sendAndWait"]:
        if call["result"]["status"] < PENDING:
            yield f"{call['bundle']} got {call['result']}"


def what_is_told_has_a_receipt(history: History) -> Iterator[str]:
    for call in history.calls:
        if call["method"] == "sb_getReceipt" and call.get("error", {}).get("code") == NOT_FOUND:
            if call["start"] > history.known_applied.get(call["params"]["id"], call["end"]):
                yield f"{call['params']['id']} was known to be applied, and its receipt was not found at {call['start']:.3f}"


def the_trial_took_place(history: History) -> Iterator[str]:
    parts = (part for chain in history.chains.values() for block in chain for part in parts_of(block))
    landed = {step["action"] for part in parts for step in part["bundle"]["steps"]}
    yield from (f"no node reached {point}" for point in POINTS[:3] if not history.reached[point])
    for action in {"set-price", "set-limit", "close-sale", "open-sale", "refund-ticket", "name-issuer", "become-issuer"} - landed:
        yield f"no {action} landed"
    for kind in set(hints.FORGED + hints.TRUE) - {kind for kind, code in hinted(history) if code in (0, hints.BAD_SIGNATURE)}:
        yield f"no signature of the kind '{kind}' was judged"


def hinted(history: History) -> Counter[tuple[str, int]]:
    kinds = {id: signed["hinted"] for id, signed in history.bundles.items() if "hinted" in signed}
    return Counter((kind, send.code) for id, kind in kinds.items() for send in history.sends[id])


def notes(history: History) -> list[str]:
    verdicts = Counter(f"{'forged' if kind in hints.FORGED else 'true'} got {code}" for kind, code in hinted(history).elements())
    return [*wallets.notes(history), f"points reached, at least: {history.reached}",
            f"sends with hints: {dict(verdicts)}",
            f"{len(history.answered['sb_sendAndWait'])} answers of sb_sendAndWait"]


def a_wait(history: History, status: int) -> Any:
    return next(call for call in history.answered["sb_sendAndWait"] if call["result"]["status"] == status)


def a_wait_says_unknown(history: History) -> None:
    a_wait(history, PENDING)["result"]["status"] = 0


def a_wait_names_another_link(history: History) -> None:
    next(call["result"] for call in history.answered["sb_sendAndWait"] if "link" in call["result"])["link"] += 1


def a_receipt_is_denied(history: History) -> None:
    call = a_wait(history, APPLIED)
    history.calls.append({"method": "sb_getReceipt", "params": {"id": call["bundle"]}, "error": {"code": NOT_FOUND},
                          "start": call["end"] + 0.001, "end": call["end"] + 0.002})


def a_forgery_is_saved(history: History) -> None:
    call = next(call for call in history.calls if history.bundles.get(call.get("bundle"), {}).get("hinted") == "cancelling")
    call["result"] = call["bundle"]


def a_closed_sale_reads_as_open(history: History) -> None:
    next(sale for call in history.answered["sb_getEvent"] if (sale := call["result"]["value"]) and sale["closed"])["closed"] = False


def a_refund_is_short(history: History) -> None:
    parts = (part for block in history.chains[TICKETS] for part in parts_of(block) if len(ledgers_of(part["bundle"])) > 1)
    next(steps for part in parts if (steps := part["bundle"]["steps"])[1]["action"] == "refund-ticket")[0]["amount"] -= 1


def no_handover_lands(history: History) -> None:
    for part in (part for block in history.chains[organizers.HANDED_ROUND] for part in parts_of(block)):
        part["bundle"]["steps"] = [step for step in part["bundle"]["steps"] if step["action"] != "name-issuer"]


SAFETY: list[Any] = [one_call_saves, what_is_told_has_a_receipt, limits.state_is_measured, the_trial_took_place]
TIMING: list[Any] = []
LIES = [(one_call_saves, a_wait_says_unknown), (promises.forward_only, a_wait_names_another_link),
        (what_is_told_has_a_receipt, a_receipt_is_denied), (promises.only_what_was_signed, a_forgery_is_saved),
        (promises.linearizable_reads, a_closed_sale_reads_as_open), (promises.no_reverts, a_refund_is_short),
        (promises.no_reverts, no_handover_lands), (promises.never_half, mutations.never_half)]
