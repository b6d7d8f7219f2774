"""The trial of changes that one replica of each group and a gateway miss: a longer retention, and a new ledger. Those replicas then lead."""
import asyncio
import random
import time

import mutations
import promises
import wallets
from cables import one_way
from clients import BUSY, ISSUER, MONEY, POOR, SELLER, step
from crashes import crash
from network import RETENTION_S
from splits import ids, successor
from timing import RICH

SHARE_OF_RATE = 0.5
FIRST_RETENTION_S, LAST_RETENTION_S = 30, 3
LAYOUT = {"retention_s": FIRST_RETENTION_S}
NEW, NEWER = "payments-2", "payments-3"
LEADING_S, STRANDED_S, PRUNED_WITHIN_S, STRAND_ATTEMPTS = 15, 12, 20, 20


async def set_retention(network, retention_s):
    network.edit("retentionS", retention_s)
    await network.change("finish")


async def miss(network, victims, change):
    """The victims are down during the change, and then those that are replicas lead. Returns those whose files are still old."""
    await asyncio.gather(*(node.kill() for node in victims))
    await asyncio.sleep(0.5)
    await change()
    for node in victims:
        node.start()
    await network.recovered(victims)
    await asyncio.gather(*(network.make_leader(node) for node in victims if node.group in network.replicated()))
    return ids(node for node in victims if node.own_revision() < network.file()["network"]["revision"])


async def trade(clients, until):
    """Singles on the new ledger and swaps with it, through every gateway. Readers ask for them through every gateway too."""
    dice = clients.dice
    while not until.done():
        one, other = dice.sample(sorted(RICH)[:20] + POOR[:5], 2)
        steps = [clients.transfer(NEW, one, other)] + [clients.transfer(dice.choice(MONEY), other, one)] * dice.randrange(2)
        clients.spawn(clients.submit(id := clients.make(dice.sample(steps, len(steps)))))
        clients.spawn(look_later(clients, id))
        await asyncio.sleep(0.02)


async def look_later(clients, id):
    await asyncio.sleep(clients.dice.uniform(0, 2))
    await clients.look_at(id)
    await clients.call("sb_getStatuses", ids=[id])
    await clients.call("sb_waitForOutcome", id=id, timeoutMs=100)


async def harm(nemesis, clients, options):
    network, dice, story = nemesis.network, random.Random(f"{options.seed}/changes"), clients.record.setdefault("story", {})
    victims, done = [dice.choice(nodes) for nodes in network.groups.values()], asyncio.Future()
    gateway = next(node for node in victims if node.group == "gateway")

    def note(what, start, nodes=victims):
        nemesis.faults += [{"what": what, "group": node.group, "nodes": [node.id], "start": start, "end": time.time(), "failovers": 2} for node in nodes]

    async def add_ledger():
        await network.change("add-ledger", NEW, "--kind", "payments", "--replicas", str(network.replicas))
        added["end"] = time.time()
        clients.ledgers.append(NEW)
        await asyncio.gather(*(clients.land([step(NEW, "issue", ISSUER, to=user, amount=25 if user in POOR else 5000)])
                               for user in sorted(RICH)[:20] + POOR[:5]))
        clients.spawn(trade(clients, done))
        await asyncio.sleep(2)

    start = time.time()
    story["missed_retention"] = await miss(network, victims, lambda: set_retention(network, RETENTION_S))
    note("misses a longer retention, and leads", start)
    await asyncio.sleep(FIRST_RETENTION_S + LEADING_S)

    start = time.time()
    added = {"what": "ledger added", "group": NEW, "nodes": [f"{NEW}/{number}" for number in range(network.replicas)], "start": 0, "unaware": [gateway.id]}
    story["missed_ledger"] = await miss(network, victims, add_ledger)
    note("misses a new ledger, and leads", start)
    await asyncio.sleep(LEADING_S / 2)
    story["behind"] = {"page": await gateway.monitor("/healthz"), "status": await network.status(), "gateway": gateway.id}
    for group in nemesis.builders():  # What one leader has saved is sent again to the next.
        for _ in range(2):
            start, leader = time.time(), await successor(network.groups[group])
            await crash([leader], dice)
            await network.recovered([leader])
            await network.make_leader(next(node for node in victims if node.group == group))
            note("leader killed, and the one that missed the ledger leads", start, [leader])
            await asyncio.sleep(2)
    await network.change("finish")
    nemesis.faults.append(added | {"told": time.time()})
    await asyncio.sleep(4)
    story["caught_up"] = {"page": await gateway.monitor("/healthz"), "status": await network.status()}
    done.set_result(None)


async def strand_a_committed_link(network, clients, send):
    """Keeps the builders' words from the newest ledger, from between an offer and its certificate. Returns the ways, if that worked."""
    builders, delay_s = [node for node in network.nodes if "builder" in node.group], 0.02
    for _ in range(STRAND_ATTEMPTS):
        await asyncio.sleep(1 - (time.time() - 0.6) % 1)
        sent = await send()
        await asyncio.sleep(1 - time.time() % 1 + delay_s)
        await network.cables.cut(ways := one_way(builders, network.groups[NEWER]))
        await asyncio.sleep(0.7)
        applied = any(report.get("result", {}).get("status") == 200 for report in await clients.insist("sb_getStatuses", ids=sent))
        if applied and (await clients.health())[NEWER]["pulse"]["open"]:
            return ways
        await network.cables.mend(ways, reset=False)
        delay_s *= clients.dice.uniform(0.6, 0.9) if applied else clients.dice.uniform(1.1, 1.6)


async def afterwards(network, clients):
    """With the chains safe in the record, the retention is made short. A builder replica misses one more ledger and leads, and that
    ledger then waits for a certificate for several retentions. Balances, which are never pruned, show whether a swap was split."""
    story, swaps, payee = clients.record["story"], [], BUSY[0]
    bundles, clients.record["bundles"] = clients.record["bundles"], {}

    async def balances(): return [(await clients.insist("sb_getBalance", ledger=ledger, account=payee) or {"value": -1})["value"] for ledger in (MONEY[0], NEWER)]

    async def send():
        sent = [clients.make([step(ledger, "issue", ISSUER, to=payee, amount=1) for ledger in (MONEY[0], NEWER)]) for _ in range(6)]
        await asyncio.gather(*(clients.insist("sb_sendBundle", bundle=clients.signed(id)) for id in sent))
        swaps.extend(sent)
        return sent

    try:
        await set_retention(network, LAST_RETENTION_S)
        start, victims = time.time(), [nodes[0] for group, nodes in network.groups.items() if "builder" in group]
        await miss(network, victims, lambda: network.change("add-ledger", NEWER, "--kind", "payments"))
        clients.ledgers.append(NEWER)
        before, ways = await balances(), await strand_a_committed_link(network, clients, send)
        for _ in range(STRANDED_S if ways else 0):  # Later links go by.
            clients.spawn(clients.submit(clients.make([step(ledger, "issue", ISSUER, to=SELLER, amount=1) for ledger in MONEY])))
            await asyncio.sleep(1)
        await network.cables.mend(ways or [], reset=True)
        await asyncio.sleep(max(5, start + PRUNED_WITHIN_S - time.time()))
        story |= {"stranded": bool(ways), "swaps": len(swaps), "gained": [now - then for now, then in zip(await balances(), before)],
                  "first_blocks": {ledger: (await clients.call("sb_getBlock", ledger=ledger, height=1)).get("error", {}).get("code")
                                   for ledger in clients.record["chains"]}}
    finally:
        clients.record["bundles"] = bundles


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), wallets.relays(clients, faults)]


def says_who_missed_it(history):
    behind, caught_up = history.story["behind"], history.story["caught_up"]
    if behind["page"][0] != 206 or behind["status"][0] != 1 or behind["gateway"] not in behind["status"][1]:
        yield f"a gateway has missed a ledger, and the operator is told {behind}"
    if caught_up["page"][0] != 200 or caught_up["status"][0]:
        yield f"after `finish`, the operator is told {caught_up}"


def pruning_splits_nothing(history):
    if history.story["gained"] != [history.story["swaps"]] * 2:
        yield f"{history.story['swaps']} bundles each paid 1 on two ledgers, which gained {history.story['gained']}"


def a_short_retention_prunes(history):
    """Without this, that nothing was pruned before would show little."""
    yield from (f"{ledger}'s first block reads as {code}" for ledger, code in history.story["first_blocks"].items() if code != 2004)


def the_stories_took_place(history):
    if not history.story["stranded"]:
        yield "no committed link was stranded"
    if not any(send.code == 1004 for id, sends in history.sends.items() if not history.bundles[id]["refusal"] for send in sends):
        yield "no gateway was found to have missed the ledger"


def notes(history):
    return [f"{key}: {history.story[key]}" for key in ("missed_retention", "missed_ledger", "stranded", "gained")] + wallets.notes(history)


def all_is_well(history): history.story["behind"]["page"][0] = 200
def half_applied(history): history.story["gained"][1] -= 1
def never_pruned(history): history.story["first_blocks"][MONEY[0]] = None


def never_saved_says_the_gateway(history):
    id = next(part["id"] for block in history.chains[NEW] for part in block["own"])
    mutations.hear(history, history.known_applied[id] + 0.001, "sb_getStatus", {}, {"id": id, "status": 0})


def a_stale_leader_refuses(history):
    """Through a gateway that knows the ledger."""
    call = next(call for call in history.calls if call.get("error", {}).get("code") == 1004 and not history.bundles[call["bundle"]]["refusal"])
    call["gateway"] = "gateway/99"


SAFETY, TIMING = [says_who_missed_it, pruning_splits_nothing], [a_short_retention_prunes, the_stories_took_place]
LIES = [(says_who_missed_it, all_is_well), (pruning_splits_nothing, half_applied), (a_short_retention_prunes, never_pruned),
        (promises.saved, never_saved_says_the_gateway), (promises.unknown_only_if_missed, a_stale_leader_refuses),
        (promises.nothing_pruned, mutations.nothing_pruned)]
