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
    """A command, the running nodes that it is to replace, and the groups that it changes."""
    network = nemesis.network
    nodes = network.groups[dice.choice([*MONEY, TICKETS, *nemesis.builders() * 2])]
    old = await successor(nodes) if dice.random() < 0.5 else dice.choice(nodes)
    address, spare = old.ports["address"], without(ADDRESSES, names)
    if dice.random() < 0.15 and len(nodes) < 5:
        return ["grow", old.group, "--replicas", str(len(nodes) + 1)], [], [old.group]
    if spare and dice.random() < 0.5 and not hosts.on(network.groups["gateway"], address):
        names[spare[0]], leaving = names[address], hosts.on(network.nodes, address)
        return ["replace-host", names[address], "--address", spare[0]], leaving, [node.group for node in leaving]
    return ["replace-replica", old.id], [old], [old.group]


async def finish(network):
    deadline = time.time() + RECOVERY_LIMIT_S
    while (ending := await network.attempt("finish", patience_s=20))[0] and time.time() < deadline:
        await asyncio.sleep(0.5)
    return ending


async def members(network, group, before):
    """How many replicas the group had, how many voters its leader counts, and which the operator's file lists."""
    return {"before": before, "voters": await (await successor(network.groups[group])).metric("voters"),
            "listed": [id for id in network.file()["nodes"] if id.startswith(f"{group}/")]}


async def restart_a_newcomer(network, known, dice):
    while not (new := [node for node in without(network.nodes, known) if node.process]):
        await asyncio.sleep(0.05)
    await asyncio.shield(restart_soon(dice.choice(new), dice))


async def run(network, command, dice):
    killed_after_s = dice.choice([math.inf, math.inf, dice.uniform(0, 0.1), dice.uniform(0, 0.5), dice.uniform(0, 2)])
    return await network.attempt(*command, patience_s=20, killed_after_s=killed_after_s)


async def replace(nemesis, clients, dice, names):
    """One command or two at once. Another replica of each group restarts, and perhaps a new one."""
    network, start, known = nemesis.network, time.time(), list(nemesis.network.nodes)
    said_before = len(network.admin_log.read_text())
    chosen, places = [await choose(nemesis, dice, names) for _ in range(dice.choice([1, 1, 2]))], [hosts.places(network)]
    old, sizes = [node for _, leaving, _ in chosen for node in leaving], {group: len(network.groups[group]) for *_, groups in chosen for group in groups}
    restarted = [dice.choice(without(network.groups[group], old)) for group in sizes]
    newcomer = asyncio.create_task(restart_a_newcomer(network, known, dice) if dice.random() < 0.3 else asyncio.sleep(0))
    endings, _ = await asyncio.gather(asyncio.gather(*(run(network, command, dice) for command, *_ in chosen)),
                                      asyncio.gather(*(restart_soon(node, dice) for node in restarted)))
    places.append(hosts.places(network))
    finished = endings[0]
    if any(status for status, _ in endings):
        finished, *_ = await asyncio.gather(finish(network), *(restart_soon(node, dice) for node in restarted if dice.random() < 0.5))
    newcomer.cancel()
    await asyncio.sleep(2.5)
    if not finished[0] and network.asks_for_finish(said_before):
        finished = await finish(network)
    places.append(hosts.places(network))
    is_well, revoked = await network.recovered(network.nodes), without(known, network.nodes)
    clients.record["replacements"].append({
        "commands": [{"words": command, "old": ids(leaving), "ending": ending} for (command, leaving, _), ending in zip(chosen, endings)],
        "places": places, "finish": finished, "groups": [await members(network, *size) for size in sizes.items() if size[0] in network.replicated()], "status": await network.status(),
        "still_serving": [node.id for node in revoked if node.process.poll() is None and (await node.leads() or await node.is_ready())]})
    await kill(revoked)
    nemesis.faults += [{"what": "a change of members beside restarts", "group": group, "nodes": ids(network.groups[group]), "start": start, "end": time.time()} for group in sizes]
    return is_well


async def harm(nemesis, clients, options):
    dice, clients.record["replacements"] = random.Random(f"{options.seed}/replacements"), []
    names, until = {node.ports["address"]: host_of(node) for node in nemesis.network.nodes}, time.time() + options.seconds * 2
    while time.time() < until and await replace(nemesis, clients, dice, names):
        pass


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), wallets.relays(clients, faults)]


def done_means_done(history):
    """A command that succeeds has revoked what it was to replace. One that was killed or refused is finished, or has changed nothing."""
    for story in history.replacements:
        names = [" ".join(command["words"]) for command in story["commands"]]
        if story["finish"][0]:
            yield f"`finish` does not complete {names}: {story['finish'][1]}"
        for name, command in zip(names, story["commands"]):
            left = [id for id in command["old"] if id in story["places"][-1]]
            if left and (not command["ending"][0] or len(names) == 1 and left != command["old"]):
                yield f"`{name}` ends with {command['ending']}, and {left} are not revoked"
        yield from (f"after {names} a group has {group}" for group in story["groups"] if not group["voters"] == len(group["listed"]) >= group["before"])


def commands(history): return [command for story in history.replacements for command in story["commands"]]


def notes(history):
    endings = [command["ending"][0] for command in commands(history)]
    return [f"{len(endings)} commands: {endings.count(0)} succeeded, {sum(status < 0 for status in endings)} were killed, {sum(status > 0 for status in endings)} failed"]


def done_and_not_revoked(history): commands(history)[0].update(ending=[0, "Done."], old=["gateway/0"])
def a_voter_is_missing(history): history.replacements[0]["groups"][0]["voters"] -= 1
def a_replica_moves(history): history.replacements[-1]["places"][-1]["gateway/0"] = "127.0.0.99"


SAFETY, TIMING = [done_means_done, hosts.numbers_are_not_reused, hosts.the_old_machine_is_shut_out], []
LIES = [(done_means_done, done_and_not_revoked), (done_means_done, a_voter_is_missing), (hosts.numbers_are_not_reused, a_replica_moves),
        (hosts.the_old_machine_is_shut_out, hosts.an_old_replica_leads), (promises.forward_only, hosts.a_fork), (promises.money_adds_up, mutations.money_adds_up)]
