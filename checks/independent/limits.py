"""The trial of grants, caps, weight and the public port's bounds, in a storm, and of gateways that are cut off from everything."""
import asyncio
import time
from collections import Counter

import aiohttp

import greedy
import promises
from cables import both_ways
from clients import MONEY, STRANGERS, TICKETS
from history import parts_of
from model import ANYONE, CREATING, SIZE
from network import ARCHIVES
from splits import partition, without
from timing import LIMIT_S, RICH, condition
from wire import ledgers_of

SHARE_OF_RATE = 0.5
CALM_S = 15
NODE_SETTINGS = {"vector_signatures": "false"}
LETS_GO_S, AT_ONCE_S = 0.8, 0.25  # docs/reference/api.md says "about 0.4 s", and "at once".


async def cut_off(network, clients, _group, dice):
    """A gateway still hears its clients, and no node. One client there is subscribed to an outcome, and pings."""
    gateway = dice.choice(network.groups["gateway"])
    connection, start = next(connection for connection in clients.connections if connection.gateway == gateway.id), time.time()
    cut = asyncio.create_task(partition(network, dice, both_ways([gateway], without(network.nodes, [gateway])), [gateway]))
    while not any(gateway.id in way for way in network.cables.cuts):
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.05)
    watch = await connection.call("sb_subscribeOutcomes", ids=[clients.make([clients.transfer(MONEY[0], *dice.sample(sorted(RICH), 2))],
                                                                             abandoned=True)])  # Nobody waits for it, if it is ever sent.
    await asyncio.sleep(LETS_GO_S)
    ping, ready = await connection.call("sb_ping"), await gateway.is_ready()
    return await cut | {"what": "gateway cut off", "start": start, "watch": watch.get("result"), "ping": ping, "ready": ready}


async def bounds(network):
    """The error code, or the HTTP status, with which a gateway answers requests at and beyond its bounds."""
    def request(method, **params): return {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
    def statuses(count): return request("sb_getStatuses", ids=["0x" + "7f" * 4 + "00" * 28] * count)
    def code(answer): return answer.get("error", {}).get("code") if isinstance(answer, dict) else None

    url, found = network.groups["gateway"][0].url("rpc"), {}
    async with aiohttp.ClientSession() as session:
        for what, body in {"2000 items": statuses(2000), "2001 items": statuses(2001), "100 calls": [request("sb_ping")] * 100,
                           "101 calls": [request("sb_ping")] * 101, "over 4 MiB": request("sb_ping", padding="x" * 2**22)}.items():
            try:
                async with session.post(url, json=body) as answer:
                    found[what] = code(await answer.json()) if answer.status == 200 else answer.status
            except aiohttp.ClientError:
                found[what] = "closed"
        async with session.ws_connect(url) as socket:
            for count in range(1, 258):
                await socket.send_json(request("sb_subscribeOutcomes"))
                found[f"{max(count, 256)} subscriptions"] = code(await socket.receive_json())
    return found


async def harm(nemesis, clients, options):
    network = nemesis.network
    clients.record["bounds"] = await bounds(network)
    await asyncio.sleep(CALM_S)
    await nemesis.storm(f"{options.seed}/limits", options.seconds)
    await nemesis.failovers(f"{options.seed}/limits", options.seconds / 2)
    await nemesis.phase(f"{options.seed}/cut off", CALM_S, [(lambda *fault: cut_off(network, clients, *fault), ["gateway"])])
    clients.record["vector_calls"] = {node.id: await node.metric("vector_calls_total") for node in network.nodes}


def extra_traffic(clients, network, connect, faults):
    async def weigh():
        await greedy.open_venues(clients)
        await asyncio.gather(greedy.heavy(clients, connect(clients.record["calls"]), faults), greedy.too_heavy(clients, faults),
                             greedy.ordinary(clients, faults), greedy.caps(clients, network, faults))
    return [weigh(), greedy.grants(clients, faults), greedy.accounts(clients, faults),
            greedy.strangers(clients, connect(clients.record["calls"]), faults)]


def weight(bundle):
    further_signers, further_ledgers = len({step["from"] for step in bundle["steps"]}) - 1, len(ledgers_of(bundle)) - 1
    return sum(1 + step["amount"] * bool(step["seat"]) + len(step["accepts"]) // 2 for step in bundle["steps"]) + further_signers * further_ledgers


def is_heavy(bundle): return weight(bundle) > (4 if len(ledgers_of(bundle)) > 1 else 1)


def only_the_granted_create(history):
    """By the chain alone: nothing is created without a grant, and a key with nothing lands nothing unless anyone may create."""
    for ledger, chain in history.chains.items():
        granted = {history.issuer: True}
        for part in (part for block in chain for part in parts_of(block)):
            for step in (step for step in part["bundle"]["steps"] if step["ledger"] == ledger):
                if step["action"] in CREATING and not (granted.get(step["from"]) or granted.get(ANYONE)):
                    yield f"{part['id']} created on {ledger} with no grant"
                if step["from"] in STRANGERS and not (step["action"] in CREATING and granted.get(ANYONE)):
                    yield f"{part['id']} landed on {ledger}, from a key with nothing"
                if step["action"] in ("grant", "revoke"):
                    granted[step["to"]] = step["action"] == "grant"


def state_is_measured(history):
    """A ledger's own measure of its state is that of the replay, in which what is empty takes no room."""
    for ledger, replay in history.replays.items():
        if history.sizes[ledger] != (size := replay.writes[SIZE][-1][1]):
            yield f"{ledger} has {history.sizes[ledger]} bytes, and the replay {size}"


def too_heavy_is_refused(history):
    for id, signed in history.bundles.items():
        steps = signed["bundle"]["steps"]
        too_heavy = weight(signed["bundle"]) > 200 or len(steps) > 16 or any(step["seat"] and step["amount"] > 64 for step in steps)
        yield from (f"{id} weighs {weight(signed['bundle'])}, and got {send}" for send in history.sends[id]
                    if send.code == (0 if too_heavy else 1002))


def bounds_hold(history):
    """Also that no node has entered the vector code, which this trial turns off."""
    yield from (f"{what}: {answer}" for what, answer in history.bounds.items()
                if (answer is None) != (what in ("2000 items", "100 calls", "256 subscriptions")))
    yield from (f"{node} has entered the vector code {count} times" for node, count in history.vector_calls.items() if count != 0)


def refusals(history, heavy):
    """The refusals as overloaded of heavy or of ordinary transactions, none of whose groups had been harmed of late.

    By rule 13, a builder group also refuses while most of its archives are down."""
    for id, signed in history.bundles.items():
        bundle = signed["bundle"]
        if is_heavy(bundle) == heavy and not signed["refusal"] and bundle["steps"][0]["from"] not in STRANGERS:
            yield from ((id, send) for send in history.sends[id] if send.code == 1013 and all(
                condition(history, group, send.start - LIMIT_S, send.end, send.gateway) == "unharmed" for group in [history.home(id), *ledgers_of(bundle)])
                and (len(ledgers_of(bundle)) == 1 or condition(history, ARCHIVES, send.start - LIMIT_S, send.end)))


def heavy_crowds_out_nothing(history):
    """The ordinary ones' waits are for the other checks to judge."""
    yield from (f"{id} of {history.home(id)} is ordinary, and got {send}" for id, send in refusals(history, heavy=False))
    if {history.home(id) == TICKETS for id, _ in refusals(history, heavy=True)} != {True, False}:
        yield "heavy singles and heavy bundles did not both fill their queues, so this shows nothing"


def needs_a_group(history, call):
    if "bundle" in call:
        return not history.bundles[call["bundle"]]["refusal"]
    return call["method"] in [*promises.READS, "sb_getHead", "sb_waitForOutcome"]


def cut_off_gateway_lets_go(history):
    for fault in (fault for fault in history.faults if "ping" in fault):
        (start, end), (gateway,) = fault["cut"], fault["nodes"]
        calls = [call for call in history.calls if call.get("gateway") == gateway and call["end"] > start]
        for call in calls:
            if call["start"] < end - AT_ONCE_S and needs_a_group(history, call) and call["end"] > max(start + LETS_GO_S, call["start"] + AT_ONCE_S):
                yield f"{gateway} was cut off at {start:.2f}, and held {call['method']} from {call['start']:.2f} to {call['end']:.2f}"
        if fault["ready"] or fault["ping"].get("error", {}).get("code") != 2002:
            yield f"{gateway} was cut off at {start:.2f}, and called itself ready, or answered {fault['ping']}"
        if not any(call["method"] == "sb_outcomes" and "error" in call and call["params"]["subscription"] == fault["watch"]
                   and call["end"] < start + LETS_GO_S for call in calls):
            yield f"{gateway} was cut off at {start:.2f}, and kept a subscription waiting"


def notes(history):
    heavy = Counter((history.home(id) == TICKETS, history.last[id]["status"]) for id, signed in history.bundles.items() if weight(signed["bundle"]) > 190)
    full = Counter(len(ledgers_of(history.bundles[id]["bundle"])) > 1 for id, last in history.last.items() if last.get("reason") == "state_full")
    return [f"heavy singles: {heavy[True, 200]} applied, {heavy[True, 0]} refused; heavy bundles: {heavy[False, 200]} applied, {heavy[False, 0]} refused",
            f"state_full: {full[False]} singles, {full[True]} bundles", f"bounds: {history.bounds}"]


def parts_with(history, ledger, action):
    return [step for block in history.chains[ledger] for part in parts_of(block) for step in part["bundle"]["steps"]
            if (step["ledger"], step["action"]) == (ledger, action)]


def grants_were_revokes(history):
    for step in parts_with(history, TICKETS, "grant")[1:]:
        step["action"] = "revoke"


def caps_were_lower(history):
    """By one account."""
    for step in parts_with(history, MONEY[0], "set-cap") + parts_with(history, MONEY[1], "set-cap"):
        step["amount"] = max(1, step["amount"] - 48)


def full_for_what_adds_nothing(history):
    """A payment between two who have accounts."""
    id = next(id for id, signed in reversed(history.bundles.items()) if history.landed(id) and len(steps := signed["bundle"]["steps"]) == 1
              and steps[0]["ledger"] in MONEY and {steps[0]["from"], steps[0]["to"]} <= RICH)
    ledger = history.home(id)
    for block in history.chains[ledger]:
        block["own"] = [part for part in block["own"] if part["id"] != id]
    for seen in history.finals(id):
        seen.value.update(status=400, reason="state_full", step=1, ledger=ledger)


def may_create_wrongly(history): history.answered["sb_mayCreate"][-1]["result"]["value"] ^= True
def an_empty_account_stays(history): history.sizes[MONEY[0]] += 48
def a_long_array_is_taken(history): history.bounds["2001 items"] = None


def a_send(history, code, **fields):
    return next(call for call in history.calls if "bundle" in call and history.bundles[call["bundle"]] | fields == history.bundles[call["bundle"]]
                and call["method"] == "sb_sendBundle" and call.get("error", {"code": 0})["code"] == code)


def too_heavy_is_saved(history): a_send(history, 1002)["result"] = "0x"


def an_ordinary_one_is_refused(history):
    call = a_send(history, 0, sure=True)
    del call["result"]
    call["error"] = {"code": 1013}


def a_client_is_held(history):
    fault = next(fault for fault in history.faults if "ping" in fault)
    call = next(call for call in history.calls if call.get("gateway") in fault["nodes"] and call["start"] > fault["cut"][0] and needs_a_group(history, call))
    call["end"] = call["start"] + 1


SAFETY = [only_the_granted_create, state_is_measured, too_heavy_is_refused, bounds_hold]
TIMING = [heavy_crowds_out_nothing, cut_off_gateway_lets_go]
LIES = [(only_the_granted_create, grants_were_revokes), (promises.no_reverts, caps_were_lower), (promises.honest_failure, full_for_what_adds_nothing),
        (promises.linearizable_reads, may_create_wrongly), (state_is_measured, an_empty_account_stays), (too_heavy_is_refused, too_heavy_is_saved),
        (bounds_hold, a_long_array_is_taken), (heavy_crowds_out_nothing, an_ordinary_one_is_refused), (cut_off_gateway_lets_go, a_client_is_held)]
