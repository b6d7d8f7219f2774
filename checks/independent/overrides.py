"""The trial of `admin override`: most of a ledger's or a builder group's replicas are gone for good, and the group is grown again."""
import asyncio
import random
import time
from functools import partial
from itertools import permutations

import crashes
import mutations
import promises
from cables import both_ways, one_way
from clients import MONEY, TICKETS
from crashes import bad_moment, crash
from network import ADDRESSES
from splits import ids, successor, without

SHARE_OF_RATE = 0.5
LAYOUT = {"gateways": 2}
BEHIND_S, ATTEMPTS = 3, 25
NUMBERS = 50  # More than any group gives out in a run.


def host_of(node): return f"h{ADDRESSES.index(node.ports['address'])}"
async def kill(nodes): await asyncio.gather(*(node.kill() for node in nodes))
async def override(network, node): return await network.attempt("override", node.id, patience_s=30)


async def override_when_allowed(network, node):
    """It is refused for as long as the survivor still believes in a leader."""
    for _ in range(20):
        if not (ending := await override(network, node))[0]:
            return
        await asyncio.sleep(0.5)
    network.troubles.append(f"{node.id} is the only replica left, and its override ends with {ending}")


async def grow_back(network, survivor):
    hosts = [f"h{number}" for number in range(network.replicas) if f"h{number}" != host_of(survivor)]
    await network.change("grow", survivor.group, "--replicas", str(network.replicas), "--on", ",".join(hosts))
    await network.recovered(network.groups[survivor.group])


async def leader_first(nodes, dice):
    leader = await successor(nodes)
    return [leader, *dice.sample(without(nodes, [leader]), len(nodes) - 1)]


async def strand_a_link(network, clients, nodes, ledger):
    """Keeps a builder group's words from one ledger, from between an offer and its certificate, which the link's other ledgers get.
    Returns the ways that are cut, and whether that worked."""
    delay_s = 0.03
    for attempt in range(ATTEMPTS):
        # A link of rounds is open for its whole slot, so the cut comes in its last rounds, and keeps its end from the ledger.
        await asyncio.sleep(1 - time.time() % 1 + (clients.dice.uniform(0.85, 1) if crashes.has_rounds() else delay_s))
        await network.cables.cut(ways := one_way(nodes, network.groups[ledger]))
        await asyncio.sleep(0.3)
        health = await clients.health()
        here, elsewhere = ({link["number"] for name in names for link in (health.get(name, {}).get("pulse") or {"open": []})["open"] if link["group"] == nodes[0].group}
                           for names in ([ledger], without([*MONEY, TICKETS], [ledger])))
        stranded, others = bool(here), bool(here & elsewhere if crashes.has_rounds() else elsewhere)
        if stranded and not others or attempt == ATTEMPTS - 1:
            return ways, stranded
        await network.cables.mend(ways, reset=False)
        delay_s *= clients.dice.uniform(1.1, 1.4) if others else clients.dice.uniform(0.5, 0.9) if delay_s > 0.004 else 20


async def builder_story(who, meanwhile, network, clients, nodes, dice):
    """The survivor is the leader, a follower, a follower that was cut off for some links, or a leader that was deposed."""
    survivor, ledger = nodes[0] if who in ("leader", "deposed leader") else nodes[-1], dice.choice([*MONEY, TICKETS])
    others, apart = without(nodes, [survivor]), []
    if who in ("follower that is behind", "deposed leader"):
        await bad_moment(dice)
        apart = both_ways([survivor], others)
    last_heard = time.time()
    await network.cables.cut(apart)
    await asyncio.sleep(BEHIND_S if apart else 0)
    ways, stranded = await strand_a_link(network, clients, nodes, ledger)
    last_heard = last_heard if apart else time.time()
    await kill(others)
    missed = [last_heard, time.time()]
    await network.cables.mend(apart + ways, reset=True)
    late = [node for name in dice.choice([[ledger], without([*MONEY, TICKETS], [ledger]), [*MONEY, TICKETS]]) for node in network.groups[name]]
    ways = [way for number in range(NUMBERS) for node in late for way in permutations([f"{survivor.group}/{number}", node.id])]
    await network.cables.cut(ways)
    await override_when_allowed(network, survivor)
    await asyncio.sleep(dice.uniform(1, 3))
    survivor = await meanwhile(network, survivor, dice)
    await network.cables.mend(ways, reset=True)
    what = f"override of a builder group's {who}; {meanwhile.__name__.replace('_', ' ')}"
    return survivor, {"what": what, "stranded": stranded, "missed": missed}


async def ledgers_answer_late(_network, survivor, _dice): return survivor


async def it_restarts_before_they_answer(network, survivor, dice):
    await crash([survivor], dice)
    await network.recovered([survivor])
    return survivor


async def another_leads_before_they_answer(network, survivor, dice):
    await grow_back(network, survivor)
    await network.make_leader(heir := dice.choice(without(network.groups[survivor.group], [survivor])))
    return heir


async def it_is_overridden_again_before_they_answer(network, survivor, dice):
    heir = await another_leads_before_they_answer(network, survivor, dice)
    await asyncio.sleep(1)
    heir, *others = await leader_first(network.groups[heir.group], dice)
    await kill(others)
    await override_when_allowed(network, heir)
    return heir


async def ledgers_leader(network, _clients, nodes, dice):
    await bad_moment(dice)
    await kill(nodes[1:])
    await override_when_allowed(network, nodes[0])
    return nodes[0], {"what": "override of a ledger's leader"}


async def listens(node):
    while True:
        try:
            return (await asyncio.open_connection(node.ports["address"], node.ports["admin_port"]))[1].close()
        except OSError:
            await asyncio.sleep(0.005)


async def after_a_power_cut(network, _clients, nodes, dice):
    """A bare majority comes back. The operator hurries, and names one that is behind, which must lose nothing."""
    behind, back = nodes[-1], nodes[len(nodes) // 2:]
    await network.cables.cut(ways := both_ways([behind], nodes))
    await asyncio.sleep(BEHIND_S)
    await bad_moment(dice)
    await kill(nodes)
    for node in back:
        node.start()
    await asyncio.gather(*map(listens, back))
    await override_when_allowed(network, behind)
    await network.cables.mend(ways, reset=True)
    await kill(without(back, [behind]))
    return behind, {"what": "override after a power cut"}


async def harm(nemesis, clients, options):
    network, dice = nemesis.network, random.Random(f"{options.seed}/overrides")
    meanwhiles = [ledgers_answer_late, it_restarts_before_they_answer, another_leads_before_they_answer, it_is_overridden_again_before_they_answer]
    survivors = ["leader", "follower"] + ["follower that is behind", "deposed leader"] * 2
    builders = [(dice.choice(nemesis.builders()), partial(builder_story, who, meanwhile)) for who, meanwhile in zip(survivors, dice.sample(meanwhiles, 4) * 2)]
    stories = builders + [(dice.choice(nemesis.builders()), after_a_power_cut), (dice.choice(MONEY), after_a_power_cut), (TICKETS, ledgers_leader)]
    for group, story in dice.sample(stories, len(stories)):
        await asyncio.sleep(3)
        start, nodes = time.time(), await leader_first(network.groups[group], dice)
        refusals = {"its group has a leader": await override(network, nodes[0])}
        survivor, fault = await story(network, clients, nodes, dice)
        fault["overridden"] = time.time()
        await network.recovered([survivor])
        await asyncio.sleep(2)
        if len(network.groups[group]) == 1:
            await grow_back(network, survivor)
        await asyncio.sleep(2)
        pulses = [entry.get("pulse") or {"open": []} for entry in (await clients.health()).values()]
        nemesis.faults.append(fault | {"group": group, "nodes": ids(nodes), "start": start, "end": time.time(), "stops_bundles": True,
                                       "refusals": refusals | fault.get("refusals", {}), "open": [link for pulse in pulses for link in pulse["open"]]})
        if network.troubles:
            return


async def look_back(clients, faults):
    """Keeps asking about the bundles of the last few seconds, which a survivor may never have had."""
    while not faults.done():
        clients.spawn(clients.call("sb_getStatus", id=clients.dice.choice(clients.ids[-1500:])))
        await asyncio.sleep(0.02)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), look_back(clients, faults)]


def stories(history): return [fault for fault in history.faults if "refusals" in fault]


def a_needless_override_is_refused(history):
    for fault in stories(history):
        yield from (f"a replica of {fault['group']} was overridden though {why}: {words}" for why, (status, words) in fault["refusals"].items() if not status)


def no_hold_stays(history):
    for fault in stories(history):
        yield from (f"after the {fault['what']}, {link} is still open" for link in fault["open"] if link["slot"] < fault["end"] - 3)


def a_link_was_stranded(history):
    if not any(fault.get("stranded") for fault in stories(history)):
        yield "no builder group was overridden with a link open"


def notes(history):
    return [f"{sum(bool(fault.get('stranded')) for fault in stories(history))} overrides had a link open"]


def an_override_beside_a_leader(history): stories(history)[0]["refusals"]["its group has a leader"] = [0, "Done."]
def a_link_stays_open(history): stories(history)[0]["open"].append({"slot": 0})


def no_link_was_open(history):
    for fault in stories(history):
        fault["stranded"] = False


def in_a_missed_link(history):
    """A block and its section, with a bundle that a builder group applied after its survivor had last heard it."""
    return next((block, section) for fault in stories(history) if "missed" in fault for block in history.chains[MONEY[0]] for section in block["linked"]
                if section["group"] == fault["group"] and section["committed"] and fault["missed"][0] < block["seal"]["header"]["slot"] < fault["missed"][1])


def paid_without_a_ticket(history): in_a_missed_link(history)[1]["committed"].pop()
def landed_and_unknown(history): history.last[in_a_missed_link(history)[1]["committed"][0]["id"]]["status"] = 0


SAFETY, TIMING = [a_needless_override_is_refused, no_hold_stays, a_link_was_stranded], []
LIES = [(a_needless_override_is_refused, an_override_beside_a_leader), (no_hold_stays, a_link_stays_open), (a_link_was_stranded, no_link_was_open),
        (promises.never_half, paid_without_a_ticket), (promises.saved, landed_and_unknown), (promises.forward_only, mutations.forward_only)]
