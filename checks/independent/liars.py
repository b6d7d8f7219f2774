"""The trial of a ledger or a gateway that lies: `mouthpiece.py` tampers with what it sends to other groups, while their leaders fail."""
import asyncio
import json
import random
import sys
import time
from pathlib import Path

import doors
import mutations
import promises
import wallets
from cables import place
from clients import MARKET, MONEY, POINTS
from history import parts_of
from splits import ids, leader_killed, without
from wire import ledgers_of

SHARE_OF_RATE = 0.5
SHARES, SPELL_S = [0.02, 0.1, 0.3, 0.9], 7
FIRST_CALLER = 200  # No node has so high a number, so `dial.c` leads these past the cables.
ECHO_S = 5


async def restart(network, nodes, numbers):
    for node, number in zip(nodes, numbers):
        await node.kill()
        node.environment |= {"CALLER_NUMBER": str(number)}
        node.start()
        await network.recovered([node])


async def lie(nemesis, liars, dice):
    network, start, numbers = nemesis.network, time.time(), range(FIRST_CALLER, FIRST_CALLER + len(liars))
    mouthpiece = await asyncio.create_subprocess_exec(sys.executable, Path(__file__).with_name("mouthpiece.py"), stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE)

    async def tell(command):
        mouthpiece.stdin.write(f"{json.dumps(command)}\n".encode())
        return int(await mouthpiece.stdout.readline())

    try:
        version = await doors.wire_version(network)
        await tell({"seed": dice.random(), "protocols": [f"superbuilder/{version}/{purpose}" for purpose in ("service", "replication")], "routes": [
            {"at": [f"127.1.{number}.{place(node)[0].split('.')[-1]}", place(node)[1]], "to": place(node), "is_a_stranger": node.group != liar.group,
             "speaker": str(doors.identity(liar)), "hearer": str(doors.identity(node))} for liar, number in zip(liars, numbers) for node in without(network.nodes, [liar])]})
        await restart(network, liars, numbers)
        for share in dice.sample(SHARES, len(SHARES)):
            await tell(share)
            await asyncio.gather(asyncio.sleep(SPELL_S), nemesis.phase(dice.random(), SPELL_S / 3, [(nemesis.dealer([leader_killed]), nemesis.builders() + MONEY)]))
        lies = await tell(0)
        await restart(network, liars, [node.number for node in liars])
    finally:
        mouthpiece.kill()
        await mouthpiece.wait()
    await asyncio.sleep(ECHO_S)
    nemesis.faults.append({"what": f"{liars[0].group} lies", "group": liars[0].group, "nodes": ids(liars), "start": start, "end": time.time(), "lies": lies})


async def harm(nemesis, _clients, options):
    groups, dice = nemesis.network.groups, random.Random(f"{options.seed}/liars")
    for liars in dice.sample([groups[MARKET], groups[POINTS], [dice.choice(groups["gateway"])]], 3):
        await asyncio.sleep(3)
        await lie(nemesis, liars, dice)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), wallets.relays(clients, faults)]
def spells(faults): return [fault for fault in faults if "lies" in fault]


def forget_what_has_no_copy(record):
    """Strikes from the record what a gateway answered while it lied, and what a lying ledger said of its own state and singles.
    All else is judged: a bundle that touches the liar too, but for the reason of a failure that blames it."""
    record["forgotten"], names = 0, [ledger["name"] for ledger in record["network"]["ledgers"]]
    for fault in spells(record["faults"]):
        def is_its_own(id): return int(id[10:14], 16) == names.index(fault["group"]) if fault["group"] in names else False

        for call in (call for call in record["calls"] if fault["start"] < call["end"] < fault["end"]):
            ask = call.get("params", {})
            id, is_its_gateway = call.get("bundle") or ask.get("id") or ask.get("cancellation", {}).get("id"), call["gateway"] in fault["nodes"]
            if call["method"] == "sb_outcomes" and "result" in call:
                call.setdefault("forgotten", []).extend(told := [report for report in call["result"] if is_its_gateway or is_its_own(report["id"])])
                call["result"] = [report for report in call["result"] if report not in told]
                record["forgotten"] += len(told)
            elif call["method"] not in ("sb_outcomes", "sb_block") and (is_its_gateway or ask.get("ledger") == fault["group"] or id and is_its_own(id)):
                record["forgotten"] += call.pop("result", call.pop("error", None)) is not None
    respell_signatures(record)


def respell_signatures(record):
    """A signature's `v` may be 27 or 28, or as well 0 or 1. What went through a lying gateway may land in the other spelling."""
    passed_on = {call["bundle"] for fault in spells(record["faults"]) for call in record["calls"]
                 if "bundle" in call and call["gateway"] in fault["nodes"] and fault["start"] < call["end"] and call["start"] < fault["end"]}
    for part in (part for chain in record["chains"].values() for block in chain for part in parts_of(block) if part["id"] in passed_on):
        respelt = [signature[:-2] + {"00": "1b", "01": "1c"}.get(signature[-2:], signature[-2:]) for signature in part["signatures"]]
        if respelt == record["bundles"][part["id"]]["signatures"]:
            record["bundles"][part["id"]]["signatures"] = part["signatures"]


def beside(history, fault, touching):
    """The bundles that were sent while it lied and were applied, of those that touch it or of those that do not."""
    return [id for id, signed in history.bundles.items() if fault["start"] < history.first_sent(id) < fault["end"] - ECHO_S and history.landed(id)
            and len(ledgers := ledgers_of(signed["bundle"])) > 1 and (fault["group"] in ledgers) == touching]


def the_lies_were_heard(history):
    """Bundles land on a lying ledger, so the other nodes take its mouthpiece for it."""
    for fault in spells(history.faults):
        if fault["lies"] < 100 or not beside(history, fault, fault["group"] != "gateway"):
            yield f"{fault['group']} told {fault['lies']} lies, and no bundle landed beside them"


def notes(history):
    return [f"{fault['what']}: {fault['lies']} times, beside {len(beside(history, fault, False))} bundles that landed elsewhere" for fault in spells(history.faults)] + [
        f"{history.forgotten} answers were the liars' own, and are not judged"]


def a_lying_ledger(history): return next(fault for fault in spells(history.faults) if fault["group"] == MARKET)
def nothing_was_said(history): a_lying_ledger(history)["lies"] = 0
def another_node_stops(history): history.troubles.append("builder-0/0 stopped by itself, with status 101")


def another_ledger_is_blamed(history):
    """A bundle that touches the liar fails for lack of money that was there."""
    id = beside(history, a_lying_ledger(history), True)[0]
    for seen in history.finals(id):
        seen.value.update(status=400, reason="overflow", step=1, ledger=history.bundles[id]["bundle"]["steps"][0]["ledger"])
    for section in (section for chain in history.chains.values() for block in chain for section in block["linked"]):
        section["committed"] = [part for part in section["committed"] if part["id"] != id]


def an_altered_bundle_lands(history):
    mutations.a_block(history)["own"][0]["bundle"]["steps"][0]["amount"] += 1


def another_bundle_changes_its_status(history):
    fault = a_lying_ledger(history)
    mutations.hear(history, fault["end"] - 1, "sb_getStatus", {}, {"id": beside(history, fault, False)[0], "status": 100})


SAFETY, TIMING = [the_lies_were_heard], []
LIES = [(the_lies_were_heard, nothing_was_said), (promises.recovers, another_node_stops), (promises.honest_failure, another_ledger_is_blamed),
        (promises.forward_only, another_bundle_changes_its_status), (promises.never_half, mutations.never_half), (promises.only_what_was_signed, an_altered_bundle_lands)]
