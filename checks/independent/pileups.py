"""The trial of overrides, backups, changes and steps of the clocks that come on top of each other."""
import asyncio
import random
import shutil
import time

import clocks
import disks
import fsyncs
import mixes
import overrides
import wallets
from cables import both_ways, one_way
from clients import ISSUER, MONEY, POINTS, TICKETS, WALLETS, step
from crashes import crash
from gateways import noting
from overrides import kill, leader_first, override_when_allowed, strand_a_link
from splits import ids, restart, without
from wire import cancel_digest, hexed

SHARE_OF_RATE = 0.25
LAYOUT = {"hosts": mixes.HOSTS}
WAITING, CANCELS_S = 30, 6
STEP_S = -3 * clocks.HOUR_S


async def override_all(network, survivors, dice):
    """In any order. Some commands are killed and repeated, and some survivors lose their power just after."""
    async def override(survivor, dice):
        await fsyncs.watch([survivor])
        if dice.random() < 0.4:
            await network.attempt("override", survivor.id, killed_after_s=dice.uniform(0, dice.choice([0.05, 0.5])))
            await overrides.override(network, survivor)
            await network.start_new_nodes()
        if len(network.groups[survivor.group]) > 1:
            await override_when_allowed(network, survivor)
        if dice.random() < 0.4:
            await fsyncs.cut_the_power(network, [survivor], dice)
        survivor.set_disk(fsyncs.UNWATCHED)
        for path in survivor.disk_notes.iterdir():
            path.unlink()

    for survivor in dice.sample(survivors, len(survivors)):
        await override(survivor, dice)
        await asyncio.sleep(dice.uniform(0, dice.choice([0.1, 2])))
    await network.recovered(survivors)
    await asyncio.sleep(2)
    overridden = time.time()
    for survivor in survivors:
        await mixes.grow_back(network, survivor, dice)
    return {survivor.group: {"overridden": overridden, "refusals": {}} for survivor in survivors}


async def overrides_with_a_link_open(network, clients, builder, ledgers, dice):
    """Every survivor is its group's leader. The first ledger has a link open that the others have settled."""
    groups = [await leader_first(network.groups[group], dice) for group in [builder, *ledgers]]
    ways, stranded = await strand_a_link(network, clients, groups[0], ledgers[0])
    groups = [await leader_first(nodes, dice) for nodes in groups]
    await kill([node for nodes in groups for node in nodes[1:]])
    await network.cables.mend(ways, reset=True)
    faults = await override_all(network, [nodes[0] for nodes in groups], dice)
    faults[builder]["stranded"] = stranded
    return faults


async def a_builder_and_a_ledger_are_overridden(nemesis, clients, dice):
    return await overrides_with_a_link_open(nemesis.network, clients, dice.choice(nemesis.builders()), [dice.choice([*MONEY, TICKETS])], dice)


async def every_group_is_overridden(nemesis, clients, dice):
    builder, ledger = dice.choice(nemesis.builders()), dice.choice([*MONEY, TICKETS])
    return await overrides_with_a_link_open(nemesis.network, clients, builder, [ledger, *without(nemesis.network.replicated(), [builder, ledger])], dice)


async def overrides_in_killed_changes(nemesis, _clients, dice):
    """A builder group and a ledger are each changed until the command is killed. The newest replica that will lead survives. Its `grow` is killed too, and it is overridden again."""
    network, groups = nemesis.network, [dice.choice(nemesis.builders()), dice.choice([*MONEY, TICKETS])]
    for is_first in (True, False):
        known = list(network.nodes)
        for group in groups:
            words = ["replace-replica", dice.choice(network.groups[group]).id] if is_first else ["grow", group, "--replicas", "5"]
            await network.attempt(*words, killed_after_s=dice.uniform(0.1, dice.choice([0.6, 1.5])))
        await network.start_new_nodes()
        for node in [node for node in without(network.nodes, known) if await node.is_ready()]:
            await network.attempt("lead", node.id, patience_s=2)
        survivors = [(await leader_first(network.groups[group], dice))[0] for group in groups]
        await kill(mixes.running(node for node in without(network.nodes + network.revoked, survivors) if node.group in groups))
        faults = await override_all(network, survivors, dice)
    return faults


async def settle_an_instalment(network, clients, nodes, dice):
    """A late vote of one payment ledger leaves a link open on the other, which gets an instalment that the ticketing ledger does not.

    Returns the ways that are cut, and whether that worked."""
    connection = clients.connect([])  # An instalment is not the chain's last word, so it is kept out of the record.
    for attempt in range(overrides.ATTEMPTS):
        await asyncio.sleep(1 - time.time() % 1 + dice.uniform(0.004, dice.choice([0.02, 0.06])))
        await network.cables.cut(ways := both_ways(nodes, network.groups[MONEY[1]]))
        await asyncio.sleep(0.15)
        await network.cables.cut(more := one_way(nodes, network.groups[TICKETS]))
        await asyncio.sleep(max(0, dice.uniform(0.52, 0.59) - time.time() % 1))
        await network.cables.cut(last := one_way(nodes, network.groups[MONEY[0]]))
        open_links = ((await clients.health()).get(MONEY[0], {}).get("pulse") or {"open": []})["open"]
        asks = [{"group": link["group"], "height": link["height"], "ledger": MONEY[0]} for link in open_links if link["group"] == nodes[0].group]
        answers = [await connection.call("sb_getSettledCertificate", **ask) for ask in asks]
        if (settled := any("committed" in dict(answer["result"]["parts"]).values() for answer in answers if "result" in answer)) or attempt == overrides.ATTEMPTS - 1:
            return ways + more + last, settled
        await network.cables.mend(ways + more + last, reset=False)
        await asyncio.sleep(1)


async def a_restart_and_then_a_backup(nemesis, clients, dice):
    """The builder group restarts after an instalment, while the ticketing ledger is down. It is then overridden on a backup."""
    network = nemesis.network
    nodes, down = list(network.groups[dice.choice(nemesis.builders())]), network.groups[TICKETS]
    survivor = dice.choice(nodes)
    await disks.copy_disks([survivor])
    ways, settled = await settle_an_instalment(network, clients, nodes, dice)
    await kill(nodes + down)
    await network.cables.mend(ways, reset=True)
    for node in nodes:
        node.start()
    await network.recovered(nodes)
    await asyncio.sleep(3)
    await kill(nodes)
    shutil.rmtree(survivor.data)
    disks.old_disk(survivor).rename(survivor.data)
    for node in [survivor, *down]:
        node.start()
    faults = await override_all(network, [survivor], dice)
    return {survivor.group: faults[survivor.group] | {"instalment": settled}, TICKETS: {}, MONEY[1]: {}}


def note_wrong_clocks(nemesis, groups, offset_s, start):
    nemesis.faults += [{"what": f"clocks {offset_s:+} s", "group": group, "nodes": ids(nemesis.network.groups[group]), "offset_s": offset_s, "start": start,
                        "end": time.time() + clocks.NORMAL_AFTER_S} for group in groups]


async def backups_across_a_step(nemesis, _clients, dice):
    """A builder group and a ledger go back to backups that were taken on wrong clocks, which are put right while they are stopped."""
    network, groups, start = nemesis.network, [dice.choice(nemesis.builders()), dice.choice([*MONEY, TICKETS])], time.time()
    offset_s, nodes = dice.choice([-1, 1]) * STEP_S, [node for group in groups for node in network.groups[group]]
    await restart(nodes, offset_s)
    await network.recovered(nodes)
    await asyncio.sleep(2)
    await disks.copy_disks(nodes)
    await asyncio.sleep(disks.LOST_S)

    async def put_right():
        await asyncio.sleep(dice.uniform(0, 6))
        for node in nodes:
            node.set_clock(0)

    _, *faults = await asyncio.gather(put_right(), *(mixes.go_back(network, group, list(network.groups[group]), {}, [], [], dice) for group in groups))
    await network.recovered(nodes)
    note_wrong_clocks(nemesis, groups, offset_s, start)
    return dict(zip(groups, faults))


async def cancel_until_final(clients, id):
    deadline, cancellation = time.time() + CANCELS_S, {"id": id, "signature": WALLETS[ISSUER].sign(cancel_digest(id))}
    clients.record["cancelled"][id] = time.time()
    while time.time() < deadline:
        call = await clients.call("sb_cancel", noting(genuine=True), cancellation=cancellation)
        if call.get("result", {"status": 100})["status"] >= 200:
            return
        await asyncio.sleep(0.3)


async def cancels_after_a_step_back(nemesis, clients, groups, dice):
    """Bundles wait for a frozen ledger. The clocks step back, and a replica with an empty disk takes over each builder group. Half are cancelled then, and half once the clocks are right.

    The other ledger of some is frozen too, and first hears of them after the step."""
    network, frozen, late = nemesis.network, nemesis.network.groups[POINTS], nemesis.network.groups[TICKETS]
    for node in frozen + late:
        node.pause()
    await asyncio.sleep(2)
    waiting = [clients.make([step(ledger, "grant", ISSUER, to=hexed(dice.randbytes(20))) for ledger in (dice.choice([*MONEY, TICKETS]), POINTS)], abandoned=True)
               for _ in range(WAITING)]
    for id in waiting:
        while await clients.send(id, dice.choice(clients.connections)):
            await asyncio.sleep(0.2)
    await asyncio.sleep(2)
    stepped, nodes = time.time(), without([node for group in groups for node in network.groups[group]], frozen)
    for node in nodes:
        node.set_clock(STEP_S)
    for group in nemesis.builders():
        await crash([heir := (await leader_first(network.groups[group], dice))[-1]], dice, "empty")
        await network.recovered([heir])
        await network.make_leader(heir)
    for group in dice.sample(MONEY, 1):
        await network.make_leader((await leader_first(network.groups[group], dice))[-1])
    await asyncio.sleep(max(0, stepped + clocks.NORMAL_AFTER_S - time.time()))
    for node in late:
        node.resume()
    await network.recovered(late)
    await asyncio.gather(*(cancel_until_final(clients, id) for id in waiting[::2]))
    for node in nodes:
        node.set_clock(0)
    note_wrong_clocks(nemesis, without(groups, [POINTS]), STEP_S, stepped)
    await asyncio.sleep(clocks.NORMAL_AFTER_S)
    await asyncio.gather(*(cancel_until_final(clients, id) for id in waiting[1::2]))
    for node in frozen:
        node.resume()
    return {group: {} for group in {POINTS, TICKETS, *MONEY, *groups}}


async def all_clocks_step_back(nemesis, clients, dice): return await cancels_after_a_step_back(nemesis, clients, sorted(nemesis.network.groups), dice)
async def the_builders_clocks_step_back(nemesis, clients, dice): return await cancels_after_a_step_back(nemesis, clients, nemesis.builders(), dice)


STORIES = [a_builder_and_a_ledger_are_overridden, a_builder_and_a_ledger_are_overridden, every_group_is_overridden, overrides_in_killed_changes,
           a_restart_and_then_a_backup, backups_across_a_step, all_clocks_step_back, the_builders_clocks_step_back]


async def harm(nemesis, clients, options):
    network, dice = nemesis.network, random.Random(f"{options.seed}/pileups")
    clients.invalid_share, clients.record["cancelled"] = 0, {}  # Which refusal an invalid bundle gets first depends on the clocks.
    for story in dice.sample(STORIES, len(STORIES)):
        await asyncio.sleep(4)
        print(f"{(start := time.time()):.0f}  {story.__name__}")
        faults = await story(nemesis, clients, dice)
        await mixes.finish(network)
        await network.recovered(network.nodes)
        await asyncio.sleep(max([fault["end"] for fault in nemesis.faults] + [start]) - time.time())
        nemesis.faults += [fault | {"what": story.__name__.replace("_", " ") + ", with an override" * ("overridden" in fault), "group": group, "start": start,
                                    "end": time.time(), "nodes": [f"{group}/{number}" for number in range(overrides.NUMBERS)], "stops_bundles": True}
                           for group, fault in faults.items()]
        for node in network.revoked:
            shutil.rmtree(node.data, ignore_errors=True)
        if network.troubles:
            break
    await asyncio.sleep(5)
    await mixes.note_the_rest(network, clients)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), overrides.look_back(clients, faults), wallets.relays(clients, faults)]


def what_waits_can_be_cancelled(history):
    """Each was acknowledged seconds before any clock was wrong, and one of its ledgers serves."""
    for id, asked in history.cancelled.items():
        if not any(seen.value.get("reason") == "cancelled" and seen.end < asked + CANCELS_S + 1 for seen in history.finals(id)):
            yield f"{id} of {history.home(id)} was cancelled from {asked:.0f} on, and ends as {history.last.get(id)}"


def a_cancellation_is_ignored(history):
    for seen in history.finals(next(id for id in history.cancelled if history.last[id].get("reason") == "cancelled")):
        seen.value["status"], seen.value["reason"] = 100, None


def notes(history):
    return [f"{sum(bool(fault.get('stranded')) for fault in history.faults)} overrides had a link open, and "
            f"{sum(bool(fault.get('instalment')) for fault in history.faults)} restarts came after an instalment"]


SAFETY, TIMING = [disks.stops_after_a_loss, disks.goes_on_with_a_true_disk, mixes.all_comes_to_rest, overrides.a_link_was_stranded, what_waits_can_be_cancelled], []
LIES = mixes.LIES + [(overrides.a_link_was_stranded, overrides.no_link_was_open), (what_waits_can_be_cancelled, a_cancellation_is_ignored)]
