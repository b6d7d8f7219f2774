"""The trial of a ledger that is overridden on a replica which is behind. It forgets singles, blocks and what was read of them,
so the record is judged only by the checks that rest on the final chains."""
import asyncio
import random
import re
import time

import promises
from cables import both_ways
from clients import MONEY, TICKETS
from overrides import BEHIND_S, grow_back, kill, leader_first, override_when_allowed
from splits import ids, without
from wire import ledgers_of

SHARE_OF_RATE = 0.5
LAYOUT = {"gateways": 2}


async def harm(nemesis, _clients, options):
    """Twice a ledger alone, and twice with a builder group, as when two hosts of three are gone."""
    network, dice = nemesis.network, random.Random(f"{options.seed}/losses")
    stories = [[TICKETS], [MONEY[0]], [TICKETS, dice.choice(nemesis.builders())], [MONEY[1], dice.choice(nemesis.builders())]]
    for groups in dice.sample(stories, len(stories)):
        await asyncio.sleep(4)
        start, ways = time.time(), []
        survivors = [(await leader_first(network.groups[group], dice))[-1] for group in groups]
        lost = [node for survivor in survivors for node in without(network.groups[survivor.group], [survivor])]
        for survivor in dice.sample(survivors, len(survivors)):
            await network.cables.cut(apart := both_ways([survivor], without(network.groups[survivor.group], [survivor])))
            await asyncio.sleep(BEHIND_S * dice.uniform(0.5, 1.5))
            ways += apart
        await kill(lost)
        await network.cables.mend(ways, reset=True)
        for survivor in dice.sample(survivors, len(survivors)):
            await override_when_allowed(network, survivor)
        await network.recovered(survivors)
        for survivor in survivors:
            await grow_back(network, survivor)
        nemesis.faults.append({"what": f"override of {len(groups)} groups that are behind", "group": groups[0], "nodes": ids(lost),
                               "start": start, "end": time.time(), "stops_bundles": True, "loses_parts": True})
        if network.troubles:
            return
    await asyncio.sleep(4)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults)]


async def afterwards(network, clients):
    """Asks for the receipts of restored parts, and reads which parts the nodes have called lost."""
    record, calls = clients.record, []
    for connection in clients.connections:
        connection.calls = calls
    restored = {part["id"] for chain in record["chains"].values() for block in chain for part in block["own"] if len(ledgers_of(part["bundle"])) > 1}
    for id in sorted(restored)[::5]:
        await clients.call("sb_getReceipt", id=id)
    record["calls"] += calls
    record["asked"] = sorted(restored)[::5]
    lines = (line for log in network.machines.glob("*/nodes/*/node.log") for line in log.read_text(errors="replace").splitlines())
    record["named"] = sorted({id for line in lines if "its lost part fails" in line for id in re.findall(r"0x[0-9a-f]{64}", line)})


def missing_parts(history):
    for id, signed in history.bundles.items():
        if landed := history.landed(id):
            yield from ((id, ledger) for ledger in ledgers_of(signed["bundle"]) if ledger not in landed)


def restored_parts(history):
    return [(id, ledger) for ledger, replay in history.replays.items() for id, places in replay.places.items()
            if places[0].link is None and len(ledgers_of(history.bundles[id]["bundle"])) > 1]


def whole_if_it_can_be(history):
    """A part may be missing only if it fails on its ledger's last state, and a node has named it."""
    for id, ledger in missing_parts(history):
        replay = history.replays[ledger]
        if id not in history.named or not replay.run(history.bundles[id]["bundle"], max(replay.positions.values()))[1]:
            yield f"{id} has no part on {ledger}, and is in {history.landed(id)}"


def only_what_was_lost_is_restored(history):
    for id, ledger in restored_parts(history):
        slots = [places[0].link[2] for places in history.landed(id).values() if places[0].link]
        if not any(fault["group"] == ledger and fault["start"] - 2 < slot < fault["end"] for fault in history.faults for slot in slots):
            yield f"{id} is restored on {ledger}, and is in {history.landed(id)}"


def restored_parts_have_receipts(history):
    served, half = {call["params"]["id"] for call in history.answered["sb_getReceipt"]}, {id for id, _ in missing_parts(history)}
    yield from (f"{id} has no receipt" for id in set(history.asked) - served - half)


def receipts_are_answered(history):
    """On the healed network, the last answer about a receipt is no call to ask again, even if a part is missing."""
    last = {call["params"]["id"]: call for call in history.calls if call["method"] == "sb_getReceipt" and call["start"] > history.closed}
    yield from (f"{id} still gets {call['error']}" for id, call in last.items()
                if isinstance(call.get("error"), dict) and call["error"].get("code") in (2002, 2003))


def parts_were_restored(history):
    restoring = {ledger for _, ledger in restored_parts(history)}
    yield from (f"{fault['group']} restored nothing" for fault in history.faults if fault["group"] not in restoring)


def notes(history):
    return [f"{len(restored_parts(history))} parts were restored; {len(history.named)} failed at first, and {len(list(missing_parts(history)))} are still missing"]


def a_restored_part_is_dropped(history):
    id, ledger = next(part for part in restored_parts(history) if part[0] not in history.named)
    for block in history.chains[ledger]:
        block["own"] = [part for part in block["own"] if part["id"] != id]


def a_part_is_restored_with_no_override(history):
    _, ledger = restored_parts(history)[0]
    history.faults[:] = [fault for fault in history.faults if fault["group"] != ledger]


def a_receipt_is_denied(history):
    id = next(call["params"]["id"] for call in history.answered["sb_getReceipt"] if call["params"]["id"] in history.asked)
    history.calls[:] = [call for call in history.calls if call["method"] != "sb_getReceipt" or call["params"]["id"] != id]


def a_receipt_stays_unavailable(history):
    call = history.answered["sb_getReceipt"][-1]
    history.calls.append({"method": "sb_getReceipt", "params": call["params"], "start": history.closed + 1, "end": history.closed + 1, "error": {"code": 2002}})


def a_ledger_restores_nothing(history):
    for block in history.chains[history.faults[0]["group"]]:
        block["own"] = [part for part in block["own"] if len(ledgers_of(part["bundle"])) == 1]


PROMISES, TIMES = [promises.no_reverts, promises.once, promises.receipts, promises.recovers], []
SAFETY, TIMING = [whole_if_it_can_be, only_what_was_lost_is_restored, restored_parts_have_receipts, receipts_are_answered, parts_were_restored], []
LIES = [(whole_if_it_can_be, a_restored_part_is_dropped), (only_what_was_lost_is_restored, a_part_is_restored_with_no_override),
        (restored_parts_have_receipts, a_receipt_is_denied), (receipts_are_answered, a_receipt_stays_unavailable),
        (parts_were_restored, a_ledger_restores_nothing)]
