"""The trial of replacing replicas that still run, while others of their groups restart and the command is killed."""
import asyncio
import math
import random
import time

import hosts
import mutations
import promises
import wallets
from clients import MONEY, TICKETS
from network import ADDRESSES, RECOVERY_LIMIT_S
from overrides import host_of, kill
from splits import ids, successor, without

SHARE_OF_RATE = 0.5
LAYOUT = {"hosts": 6, "gateways": 3}


async def restart_soon(node, dice):
    await asyncio.sleep(dice.uniform(0, dice.choice([0.1, 0.4, 1.5])))
    if node.process.poll() is None:
        await node.kill()
        await asyncio.sleep(dice.uniform(0, 1))
        node.start()


async def choose(nemesis, dice, names):
    """A command, and the running nodes that it is to replace."""
    network = nemesis.network
    nodes = network.groups[dice.choice([*MONEY, TICKETS, *nemesis.builders() * 2])]
    old = await successor(nodes) if dice.random() < 0.5 else dice.choice(nodes)
    address, spare = old.ports["address"], without(ADDRESSES, names)
    if spare and dice.random() < 0.3 and not hosts.on(network.groups["gateway"], address):
        names[spare[0]] = names[address]
        return ["replace-host", names[address], "--address", spare[0]], hosts.on(network.nodes, address)
    return ["replace-replica", old.id], [old]


async def finish(network):
    deadline = time.time() + RECOVERY_LIMIT_S
    while (ending := await network.attempt("finish", patience_s=20))[0] and time.time() < deadline:
        await asyncio.sleep(0.5)
    return ending


async def members(network, group):
    """How many voters the group's leader counts, and which replicas the operator's file lists."""
    return {"voters": await (await successor(network.groups[group])).metric("voters"), "listed": [id for id in network.file()["nodes"] if id.startswith(f"{group}/")]}


async def replace(nemesis, clients, dice, names):
    network, start = nemesis.network, time.time()
    (command, old), story = await choose(nemesis, dice, names), {"places": [hosts.places(network)]}
    restarted = [dice.choice(without(network.groups[node.group], old)) for node in old]
    killed_after_s = dice.choice([math.inf, math.inf, dice.uniform(0, 0.1), dice.uniform(0, 0.5), dice.uniform(0, 2)])
    ending, *_ = await asyncio.gather(network.attempt(*command, patience_s=20, killed_after_s=killed_after_s), *(restart_soon(node, dice) for node in restarted))
    story["places"].append(hosts.places(network))
    if ending[0]:
        await asyncio.gather(*(restart_soon(node, dice) for node in restarted if dice.random() < 0.5))
    story |= {"command": command, "old": ids(old), "ending": ending, "finish": await finish(network) if ending[0] else ending}
    story["places"].append(hosts.places(network))
    is_well = await network.recovered(network.nodes)
    await asyncio.sleep(1)
    revoked = without(old, network.nodes)
    story |= {"groups": [await members(network, node.group) for node in old], "replicas": network.replicas, "status": await network.status(),
              "still_serving": [node.id for node in revoked if node.process.poll() is None and (await node.leads() or await node.is_ready())]}
    await kill(revoked)
    clients.record["replacements"].append(story)
    nemesis.faults += [{"what": f"{command[0]} beside a restart", "group": node.group, "nodes": [node.id, other.id], "start": start, "end": time.time(), "failovers": 2}
                       for node, other in zip(old, restarted)]
    return is_well


async def harm(nemesis, clients, options):
    dice, clients.record["replacements"] = random.Random(f"{options.seed}/replacements"), []
    names, until = {node.ports["address"]: host_of(node) for node in nemesis.network.nodes}, time.time() + options.seconds * 1.5
    while time.time() < until and await replace(nemesis, clients, dice, names):
        await asyncio.sleep(0.5)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), wallets.relays(clients, faults)]


def done_means_done(history):
    """A command that succeeds has revoked what it was to replace. One that was killed or refused is finished, or has changed nothing."""
    for story in history.replacements:
        name, left = " ".join(story["command"]), [id for id in story["old"] if id in story["places"][-1]]
        if story["finish"][0]:
            yield f"`finish` does not complete `{name}`: {story['finish'][1]}"
        if left and (not story["ending"][0] or left != story["old"]):
            yield f"`{name}` ends with {story['ending']}, and {left} are not revoked"
        yield from (f"after `{name}` a group has {group}" for group in story["groups"] if not group["voters"] == len(group["listed"]) == story["replicas"])


def notes(history):
    endings = [story["ending"][0] for story in history.replacements]
    return [f"{len(endings)} commands: {endings.count(0)} succeeded, {sum(status < 0 for status in endings)} were killed, {sum(status > 0 for status in endings)} failed"]


def done_and_not_revoked(history):
    story = history.replacements[0]
    story["ending"], story["places"][-1][story["old"][0]] = [0, "Done."], "127.0.0.1"


def a_voter_is_missing(history): history.replacements[0]["groups"][0]["voters"] -= 1
def a_replica_moves(history): history.replacements[-1]["places"][-1][history.replacements[0]["old"][0]] = "127.0.0.99"


SAFETY, TIMING = [done_means_done, hosts.numbers_are_not_reused, hosts.the_old_machine_is_shut_out], []
LIES = [(done_means_done, done_and_not_revoked), (done_means_done, a_voter_is_missing), (hosts.numbers_are_not_reused, a_replica_moves),
        (hosts.the_old_machine_is_shut_out, hosts.an_old_replica_leads), (promises.forward_only, hosts.a_fork), (promises.money_adds_up, mutations.money_adds_up)]
