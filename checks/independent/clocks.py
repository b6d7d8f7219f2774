"""The trial of clocks that are hours or days off when most replicas boot, and are then put right with no other help."""
import asyncio
import random
import time

import mutations
import promises
from clients import MONEY, TICKETS
from splits import ids, restart
from timing import LIMIT_S, RICH

SHARE_OF_RATE = 0.5
NORMAL_AFTER_S, WATCHED_S = 30, 5
HOUR_S, DAY_S = 3600, 86_400
RECENT_PAST_S = -400  # Brings back to life what has landed and expired in this very run.
WRONG_WALLETS_LIFE_S = 28  # Some outlive the 20 s after which a group steps back.


def episodes(nemesis, dice):
    """The groups and their offset: one ledger, one builder group, and every node, each way. The recent past comes last."""
    offsets = dice.sample([3 * HOUR_S, 14 * HOUR_S, 8 * DAY_S, 400 * DAY_S], 4)
    everyone, signs = sorted(nemesis.network.groups), dice.sample([1, -1], 2)
    chosen = [([dice.choice([*MONEY, TICKETS])], signs[0]), ([dice.choice(nemesis.builders())], signs[1]), (everyone, 1), (everyone, -1)]
    return [(groups, sign * offset) for (groups, sign), offset in zip(dice.sample(chosen, 4), offsets)] + [(everyone, RECENT_PAST_S)]


async def wrong_wallets(clients, offset_s, until):
    """Wallets whose clocks are as wrong get transactions in, whose ids the groups must then keep."""
    while time.time() < until:
        one, other = clients.dice.sample(sorted(RICH), 2)
        steps = [clients.transfer(ledger, one, other) for ledger in clients.dice.sample(MONEY, clients.dice.choice([1, 2]))]
        clients.spawn(clients.submit(clients.make(steps, offset_s + WRONG_WALLETS_LIFE_S, offset_s=offset_s, abandoned=True)))
        await asyncio.sleep(0.05)


async def harm(nemesis, clients, options):
    network, dice = nemesis.network, random.Random(f"{options.seed}/clocks")
    clients.invalid_share = 0  # Which refusal an invalid bundle gets first depends on the clocks.
    await asyncio.sleep(WATCHED_S)
    for groups, offset_s in episodes(nemesis, dice):
        whom, how, start = dice.choice(["most", "all"]), dice.choice(["set", "set", "rebooted"]), time.time()
        victims = {group: dice.sample(nodes, len(nodes) if whom == "all" else len(nodes) // 2 + 1)
                   for group, nodes in network.groups.items() if group in groups}
        await restart(nodes := sum(victims.values(), []), offset_s)
        await network.recovered(nodes)
        await wrong_wallets(clients, offset_s, time.time() + dice.uniform(4, 7))
        if how == "rebooted":
            await restart(nodes, 0)
        for node in nodes:
            node.set_clock(0)
        right = time.time()
        what = f"{whom} clocks of {groups[0] if len(groups) == 1 else 'every group'} {offset_s:+} s, then {how}"
        nemesis.faults += [{"what": what, "group": group, "nodes": ids(nodes), "offset_s": offset_s, "start": start,
                            "end": right + NORMAL_AFTER_S} for group, nodes in victims.items()]
        await asyncio.sleep(NORMAL_AFTER_S + WATCHED_S)


async def replay(clients, faults):
    """Sends old transactions again, most of all those whose expiry only a wrong clock can make good."""
    while not faults.done():
        for id in clients.dice.choices(clients.ids, k=40):
            if clients.dice.random() < 0.1 or not 0 < int(id[:10], 16) - time.time() < 600:
                clients.spawn(clients.send(id, clients.dice.choice(clients.connections)))
        await asyncio.sleep(0.1)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), replay(clients, faults)]
def ends(history): return {fault["what"]: fault for fault in history.far_off}.values()


def probes(history, start, end):
    """Each probe that was made between two times, with how long it took to land if it did so."""
    for id, signed in history.bundles.items():
        if signed.get("sure") and start <= (sent := history.first_sent(id)) < end:
            yield id, sent, history.known_applied.get(id, float("inf")) - sent


def normal_within_30_s(history):
    for fault in ends(history):
        waits = list(probes(history, fault["end"], fault["end"] + WATCHED_S - LIMIT_S))
        yield from (f"after {fault['what']}, {id} of {history.home(id)} took {wait_s:.2f} s" for id, _, wait_s in waits if wait_s > LIMIT_S)
        yield from (f"after {fault['what']}, nothing was sent to {group}" for group in set(history.keys) - {history.home(id) for id, _, _ in waits})


def expired_within_30_s(history):
    """From 30 s after the clocks are right, nothing is pending whose expiry has long passed."""
    for id, statuses in history.statuses.items():
        expiry, home = history.bundles[id]["bundle"]["expiresAt"], history.home(id)
        late = [seen.start for seen in statuses if seen.value["status"] == 100 and seen.start > expiry + NORMAL_AFTER_S
                and not any(fault["start"] < seen.start < fault["end"] for fault in history.far_off)]
        if late:
            yield f"{id} of {home} was acknowledged at {history.acknowledged(id):.0f}, and pending at {max(late):.0f}, {max(late) - expiry:.0f} s after its expiry"


def notes(history):
    for fault in ends(history):
        right = fault["end"] - NORMAL_AFTER_S
        late = [sent for _, sent, wait_s in probes(history, fault["start"], fault["end"]) if wait_s > LIMIT_S]
        landed = sum(signed.get("offset_s") == fault["offset_s"] and bool(history.landed(id)) for id, signed in history.bundles.items())
        again = sum(fault["start"] < send.start < fault["end"] and send.start > known for id, known in history.known_applied.items() for send in history.sends[id])
        yield (f"{fault['what']}: normal {max([right, *late]) - right:.1f} s after they were right; "
               f"{landed} landed from wallets as wrong; {again} applied ones were sent again")


def slow_to_recover(history):
    for fault in history.far_off:
        fault["end"] -= NORMAL_AFTER_S + WATCHED_S


def pending_for_long(history):
    id = next(id for id, signed in history.bundles.items() if signed.get("offset_s", 0) < 0)
    mutations.hear(history, mutations.the_end(history), "sb_getStatus", {}, {"id": id, "status": 100})


def lands_again_in_the_past(history):
    chain = history.chains["payments-0"]
    block = next(block for block in chain if history.booted_wrong("payments-0", history.began(block["seal"]["header"])))
    chain[-1]["own"].append(next(block for block in chain[chain.index(block):] if block["own"])["own"][0])


def a_probe_expires_early(history):
    """It was pending when its builder group's clocks went ahead, and had minutes to live."""
    fault = next(fault for fault in history.far_off if fault["offset_s"] > 0 and fault["group"].startswith("builder"))
    id = next(id for id, signed in history.bundles.items() if signed.get("sure") and history.home(id) == fault["group"]
              and history.first_sent(id) > fault["start"] and not history.finals(id))
    mutations.hear(history, fault["end"] - 1, "sb_getStatus", {}, {"id": id, "status": 400, "reason": "expired"})


def refused_after_the_30_s(history):
    end = history.far_off[-1]["end"]
    id, _, _ = next(probes(history, end + 0.1, end + WATCHED_S))
    history.calls.append({"method": "sb_sendBundle", "bundle": id, "gateway": "", "start": end + 1, "end": end + 1, "error": {"code": 1011}})


def blocks_come_too_fast(history):
    """While its time is far off, a ledger makes all its blocks in one slot."""
    headers = [block["seal"]["header"] for block in history.chains["payments-0"]]
    off = [header for header in headers if history.began(header) != header["slot"]]
    for header in off[:-1]:
        header["slot"] = off[0]["slot"]


def stays_ahead(history): history.answered["sb_block"][-1]["result"]["seal"]["header"]["sealedAtMs"] += max(f["offset_s"] for f in history.far_off) * 1000


SAFETY, TIMING = [], [normal_within_30_s, expired_within_30_s]
LIES = [(normal_within_30_s, slow_to_recover), (expired_within_30_s, pending_for_long), (promises.once, lands_again_in_the_past),
        (promises.honest_failure, a_probe_expires_early), (promises.only_what_was_signed, refused_after_the_30_s),
        (promises.nothing_pruned, mutations.nothing_pruned), (promises.steady_time, stays_ahead), (promises.one_block_a_slot, blocks_come_too_fast),
        (promises.linearizable_reads, mutations.linearizable_reads)]
