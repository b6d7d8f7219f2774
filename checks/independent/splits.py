"""Faults of the network, of clocks, and of one leader after another. `nodes` are a group's replicas, with the leader first.

Each returns what the checks must know of it:
`nodes`, the replicas that it harmed; `failovers`, if it can cost more than one; `stops_bundles`, if the group rightly takes none;
`marooned`, the gateways that could reach no majority while it was `cut`; and `clock`, the sign of a whole group's error."""
import asyncio
import time

from cables import both_ways, one_way
from crashes import bad_moment, crash, pause

SUCCESSOR_LIMIT_S = 3


def ids(nodes): return [node.id for node in nodes]
def minority_of(nodes, dice): return nodes[:dice.randint(1, len(nodes) // 2)]
def without(nodes, some): return [node for node in nodes if node not in some]


def partners(network, nodes):
    """The builders of a ledger, or the ledgers of a builder group."""
    return [node for node in network.nodes if node.group in network.replicated() and ("builder" in node.group) != ("builder" in nodes[0].group)]


async def partition(network, dice, ways, victims):
    await bad_moment(dice)
    await network.cables.cut(ways)
    start = time.time()
    await asyncio.sleep(dice.uniform(2.5, 5))
    end = time.time()
    await network.cables.mend(ways, reset=dice.random() < 0.5)
    return {"nodes": ids(victims), "cut": [start, end]}


async def leader_without_peers(network, nodes, dice):
    """Every caller can still ask the stale leader."""
    minority = minority_of(nodes, dice)
    return await partition(network, dice, both_ways(minority, without(nodes, minority)), minority)


async def leader_without_callers(network, nodes, dice):
    gateways, others = network.groups["gateway"], partners(network, nodes)
    callers = dice.choice([gateways, others, gateways + others])
    ways = dice.choice([both_ways(nodes[:1], callers)] * 2 + [one_way(nodes[:1], callers), one_way(callers, nodes[:1])])
    return await partition(network, dice, ways, nodes[:1])


async def leader_one_way(network, nodes, dice):
    """It is deaf or dumb: to everyone, to its peers, or to so many of them that it only just lacks a majority."""
    others = dice.choice([without(network.nodes, nodes[:1]), nodes[1:], nodes[len(nodes) // 2:]])
    return await partition(network, dice, dice.choice([one_way(nodes[:1], others), one_way(others, nodes[:1])]), nodes[:1])


async def leader_without_a_follower(network, nodes, dice):
    """Both still reach all the others, so the follower may keep trying to depose it."""
    return await partition(network, dice, both_ways(nodes[:1], nodes[-1:]), nodes[:1])


async def gateway_with_a_minority(network, nodes, dice):
    """One gateway can ask only a stale leader or lagging followers, while the others see the group move on."""
    minority, gateway = minority_of(dice.choice([nodes, nodes, nodes[::-1]]), dice), dice.choice(network.groups["gateway"])
    return await partition(network, dice, both_ways([*minority, gateway], without(nodes, minority)), minority) | {"marooned": [gateway.id]}


async def no_majority(network, nodes, dice):
    """Callers reach every replica, and no replica another."""
    return await partition(network, dice, one_way(nodes, nodes), nodes) | {"marooned": ids(network.groups["gateway"])}


async def group_without_partners(network, nodes, dice):
    ways = dice.choice([both_ways, one_way])(*dice.sample([nodes, partners(network, nodes)], 2))
    return await partition(network, dice, ways, []) | {"stops_bundles": True}


async def successor(nodes):
    deadline = time.time() + SUCCESSOR_LIMIT_S
    while time.time() < deadline:
        for node, leads in zip(nodes, await asyncio.gather(*(node.leads() for node in nodes))):
            if leads:
                return node
        await asyncio.sleep(0.02)
    return nodes[0]


async def two_leaders(network, nodes, dice):
    """Of five replicas, the leader is killed, frozen or cut off, and so is the next as soon as it leads."""
    victims, ways, killed = [], [], []
    await asyncio.sleep(dice.random())
    for _ in range(2):
        victims.append(victim := await successor(without(nodes, victims)))
        match dice.choice(["kill", "pause", "cut"]):
            case "kill": killed.append(victim); await victim.kill()
            case "pause": victim.pause()
            case "cut": ways += (more := both_ways([victim], network.nodes)); await network.cables.cut(more)
    await asyncio.sleep(dice.uniform(2.5, 4))
    await network.cables.mend(ways, reset=False)
    for node in victims:
        (node.start if node in killed else node.resume)()
    return {"nodes": ids(victims), "failovers": 2}


def an_offset_s(dice): return dice.choice([-1, 1]) * dice.choice([1, 5, 400, 86_400])


async def restart(nodes, offset_s):
    await asyncio.gather(*(node.kill() for node in nodes))
    for node in nodes:
        node.set_clock(offset_s)
        node.start()


async def leader_with_a_wrong_clock(network, nodes, dice):
    """A minority of followers restart with their clocks far off, and one is made to lead. They must be outvoted."""
    minority = minority_of(nodes[::-1], dice)
    await restart(minority, an_offset_s(dice))
    if await network.recovered(minority):
        await network.make_leader(minority[0])
    await asyncio.sleep(3)
    await restart(minority, 0)
    return {"nodes": ids(minority), "failovers": 2}


async def all_clocks_jump(_network, nodes, dice):
    """The group's time may follow at 5%, and needs as long again to come back."""
    offset_s, length_s = an_offset_s(dice), dice.uniform(4, 6)
    for offset in (offset_s, 0):
        for node in nodes:
            node.set_clock(offset)
        await asyncio.sleep(length_s)
    return {"nodes": [], "clock": offset_s // abs(offset_s), "stops_bundles": True}


async def gateway_with_a_wrong_clock(nodes, dice):
    """A jump of its clock excuses nothing. A restart does, but only a wait."""
    start, gateway = time.time(), dice.choice(nodes)
    if dice.random() < 0.5:
        await restart([gateway], an_offset_s(dice))
        await asyncio.sleep(3)
        await restart([gateway], 0)
        return {"what": "gateway restarts with a wrong clock", "nodes": [gateway.id], "start": start}
    gateway.set_clock(an_offset_s(dice))
    await asyncio.sleep(dice.uniform(2, 4))
    gateway.set_clock(0)
    return {"what": "gateway clock jumps", "nodes": [], "start": start}


async def leader_killed(_network, nodes, dice):
    await crash(nodes[:1], dice)
    return {"nodes": ids(nodes[:1])}


async def leader_paused(_network, nodes, dice):
    await pause(nodes[:1], dice)
    return {"nodes": ids(nodes[:1])}


def all_splits(replicas):
    return [leader_without_peers, leader_without_callers, leader_without_callers, leader_one_way, leader_without_a_follower,
            gateway_with_a_minority, gateway_with_a_minority, no_majority, group_without_partners, leader_with_a_wrong_clock,
            all_clocks_jump] + [two_leaders] * 3 * (replicas >= 5)


def failovers(replicas):
    """Those that leave a group healthy."""
    return [leader_killed, leader_paused, leader_without_peers, leader_without_callers, leader_without_callers,
            leader_one_way] + [two_leaders] * (replicas >= 5)
