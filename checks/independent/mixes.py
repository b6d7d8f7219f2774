"""The trial of faults in combination. In each round two groups at once lose disks, change members or are overridden, often on wrong clocks."""
import asyncio
import random
import shutil
import time

import clocks
import disks
import growth
import mutations
import overrides
import promises
import replacements
import wallets
from clients import MONEY, TICKETS
from crashes import bad_moment, crash
from network import ARCHIVES, RECOVERY_LIMIT_S
from overrides import host_of, kill, leader_first, override_when_allowed
from splits import ids, without

SHARE_OF_RATE = 0.25
HOSTS = 6
LAYOUT = {"hosts": HOSTS}
GHOSTS_S = 5


def network_file(node): return node.config.with_name("network.toml")
def running(nodes): return [node for node in nodes if node.process and node.process.poll() is None]


async def finish(network):
    if (ending := await replacements.finish(network))[0]:
        network.troubles.append(f"`admin finish` ends with {ending}")


async def change(network, *words, killed_after_s=RECOVERY_LIMIT_S):
    """The other story may keep it from being done in time. It is then finished, or repeated if it was refused."""
    for _ in range(RECOVERY_LIMIT_S):
        before = set(network.groups[words[1].split("/")[0]])
        if not (ending := await network.attempt(*words, patience_s=20, killed_after_s=killed_after_s))[0]:
            return
        await finish(network)
        if network.troubles or before != set(network.groups[words[1].split("/")[0]]):
            return
        killed_after_s = await asyncio.sleep(1, RECOVERY_LIMIT_S)
    network.troubles.append(f"`admin {' '.join(words)}` ends with {ending}")


async def grow_back(network, survivor, dice):
    """Often on other hosts, so that the replicas which were given up keep their ports, and can come back."""
    if len(network.groups[survivor.group]) == 1:
        hosts = dice.sample(without([f"h{number}" for number in range(HOSTS)], [host_of(survivor)]), network.replicas - 1)
        await change(network, "grow", survivor.group, "--replicas", str(network.replicas), "--on", ",".join(hosts))
    await network.recovered(network.groups[survivor.group])


def a_change(nodes, old, dice):
    return ["grow", old.group, "--replicas", "5"] if len(nodes) == 3 and dice.random() < 0.3 else ["replace-replica", old.id]


async def go_back(network, group, losers, files, absent, ghosts, dice):
    """The losers start on their old disks, or empty if they have none, and beside them the replicas that were revoked since.
    The group must stop. The true disks are then put back."""
    await bad_moment(dice)
    await kill(losers + absent + running(ghosts))
    true_files = {node: network_file(node).read_bytes() for node in losers if node in files}
    for node in losers + ghosts:
        node.data.rename(disks.true_disk(node))
        if disks.old_disk(node).exists():
            disks.old_disk(node).rename(node.data)
        if node in files:
            network_file(node).write_bytes(files[node])
        node.start()
    stop = [time.time()]
    await asyncio.sleep(disks.STOP_S * 1.5)
    stop.append(time.time())
    await kill(losers + running(ghosts))
    for node in losers:
        disks.put_back(node)
    for node, content in true_files.items():
        network_file(node).write_bytes(content)
    for node in losers + absent:
        node.start()
    return {"stop": stop, "told": [], "returned": ids(losers)}


async def back_to_before_a_change(network, _clients, nodes, dice):
    """Every old member comes back as it was before the change, perhaps with its network file. The new ones may be down."""
    await disks.copy_disks(nodes)
    files = {node: network_file(node).read_bytes() for node in nodes} if dice.random() < 0.6 else {}
    await change(network, *a_change(nodes, dice.choice(nodes), dice))
    await network.recovered(members := network.groups[nodes[0].group])
    await asyncio.sleep(disks.LOST_S)
    new, ghosts = without(members, nodes), [node for node in without(nodes, members) if node in network.cables.plugged]
    losers = without(members, new) + (new if len(members) > len(nodes) and dice.random() < 0.5 else [])
    return await go_back(network, nodes[0].group, losers, files, without(new, losers) if dice.random() < 0.6 else [], ghosts, dice)


async def a_disk_is_lost_in_a_change(network, _clients, nodes, dice):
    """One replica that is to stay comes back empty or old. If it was then half of the voters, the group stops and gets the true disk."""
    old, loser = dice.sample(nodes, 2)
    if dice.random() < 0.6:
        await disks.copy_disks([loser])
        await asyncio.sleep(disks.LOST_S)

    async def lose():
        await asyncio.sleep(dice.uniform(0, dice.choice([0.1, 0.4, 1.5])))
        await loser.kill()
        loser.data.rename(disks.true_disk(loser))
        if disks.old_disk(loser).exists():
            disks.old_disk(loser).rename(loser.data)
        loser.start()
        for _ in range(RECOVERY_LIMIT_S):
            if await asyncio.sleep(1, await loser.is_ready()):
                break
            if disks.EXPLANATION in (await loser.monitor("/healthz"))[1]:
                await disks.restart([loser], disks.put_back)
                return {"was_stopped": True}
        shutil.rmtree(disks.true_disk(loser))
        return {}

    return (await asyncio.gather(lose(), change(network, *a_change(nodes, old, dice), killed_after_s=dice.choice([RECOVERY_LIMIT_S, dice.uniform(0, 1)]))))[0]


async def most_disks_are_lost(network, _clients, nodes, dice):
    return await disks.lose(network, nodes, dice, dice.choice(["old", "old", "empty"]), dice.random() < 0.3)


async def overridden(network, clients, nodes, dice):
    if nodes[0].group.startswith("builder"):
        who = dice.choice(["leader", "follower", "follower that is behind", "deposed leader"])
        meanwhile = dice.choice([overrides.ledgers_answer_late, overrides.it_restarts_before_they_answer])
        survivor, fault = await overrides.builder_story(who, meanwhile, network, clients, nodes, dice)
    else:
        survivor, fault = await overrides.ledgers_leader(network, clients, nodes, dice)
    await network.recovered([survivor])
    return survivor, fault | {"how": fault["what"], "overridden": time.time(), "refusals": {}}


async def an_override(network, clients, nodes, dice):
    survivor, fault = await overridden(network, clients, nodes, dice)
    await grow_back(network, survivor, dice)
    await crash([survivor], dice, dice.choice(["empty", "old", "damaged"]))
    return fault


async def back_to_just_after_an_override(network, clients, nodes, dice):
    """The survivor's disk is from when it was the whole group. The replicas that it has gained are empty, or down."""
    survivor, fault = await overridden(network, clients, nodes, dice)
    await disks.copy_disks([survivor])
    files = {survivor: network_file(survivor).read_bytes()} if dice.random() < 0.6 else {}
    await grow_back(network, survivor, dice)
    await asyncio.sleep(disks.LOST_S)
    new = without(network.groups[survivor.group], [survivor])
    empty = new if dice.random() < 0.5 else []
    return fault | await go_back(network, survivor.group, [survivor, *empty], files, without(new, empty), [], dice)


async def an_override_in_a_change(network, _clients, nodes, dice):
    """The command is killed, and all but the leader are lost, with the replicas that it may have added."""
    await network.attempt(*a_change(nodes, nodes[-1], dice), killed_after_s=dice.uniform(0, dice.choice([0.2, 0.6, 1.5])))
    await network.start_new_nodes()
    survivor, *others = await leader_first(network.groups[nodes[0].group], dice)
    await kill(running(others + without(nodes, [survivor, *others])))
    await override_when_allowed(network, survivor)
    fault = {"overridden": time.time(), "refusals": {}}
    await network.start_new_nodes()
    await network.recovered([survivor])
    await grow_back(network, survivor, dice)
    return fault


STORIES = [back_to_before_a_change, a_disk_is_lost_in_a_change, most_disks_are_lost, an_override, back_to_just_after_an_override, an_override_in_a_change]


async def tell(nemesis, clients, group, story, dice):
    network, start = nemesis.network, time.time()
    await asyncio.sleep(dice.uniform(0, dice.choice([0.1, 5])))
    nodes = await leader_first(network.groups[group], dice)
    fault = await story(network, clients, nodes, dice)
    return fault | {"what": story.__name__.replace("_", " "), "group": group, "nodes": ids({*nodes, *network.groups[group]}), "start": start, "stops_bundles": True}


def set_clocks(network, groups, dice):
    """One, most or all of each group's clocks, and perhaps one gateway's. The stories boot some of those replicas, and leave others alone in a group."""
    offset_s = dice.choice([-1, 1]) * dice.choice([3 * clocks.HOUR_S, 14 * clocks.HOUR_S, 8 * clocks.DAY_S])
    wrong = {group: dice.sample(nodes, dice.choice([1, len(nodes) // 2 + 1, len(nodes)])) for group in groups for nodes in [network.groups[group]]}
    for node in sum(wrong.values(), dice.sample(network.groups["gateway"], dice.randrange(2))):
        node.set_clock(offset_s)
    return [{"what": f"clocks {offset_s:+} s", "group": group, "nodes": ids(network.groups[group]), "wrong": ids(nodes), "offset_s": offset_s, "start": time.time()}
            for group, nodes in wrong.items()]


async def the_revoked_come_back(nemesis, known, _dice):
    """On their own disks and files, perhaps as a majority of what their group was. Every other node knows that they are revoked."""
    network = nemesis.network
    for node in (ghosts := [node for node in without(known, network.nodes) if node in network.cables.plugged]):
        node.start()
    await asyncio.sleep(GHOSTS_S)
    await kill(ghosts)


async def a_power_cut(nemesis, _known, dice):
    """One replica of each group, and one archive, also lose their disks."""
    network, start = nemesis.network, time.time()
    await bad_moment(dice)
    await kill(network.nodes)
    for group in [*network.replicated(), ARCHIVES]:
        shutil.rmtree(dice.choice(network.groups[group]).data)
    for node in network.nodes:
        node.start()
    await network.recovered(network.nodes)
    nemesis.faults += [{"what": "power cut", "group": name, "nodes": ids(nodes), "start": start, "end": time.time()} for name, nodes in network.groups.items()]


async def play(nemesis, clients, stories, dice):
    network, known = nemesis.network, list(nemesis.network.nodes)
    builder = dice.choice(nemesis.builders())
    groups = dice.choice([[builder, dice.choice([*MONEY, TICKETS])]] * 3 + [dice.sample([*MONEY, TICKETS], 2), dice.sample(nemesis.builders() + MONEY[:1], 2)])
    clocks_are_calm = all(fault["end"] + 2 < time.time() for fault in nemesis.faults if "offset_s" in fault)
    wrong_clocks = set_clocks(network, groups, dice) if clocks_are_calm and dice.random() < 0.8 else []
    print(f"{time.time():.0f}", *(f"{group}: {story.__name__}" for group, story in zip(groups, stories)), *(f"{fault['wrong']}: {fault['what']}" for fault in wrong_clocks), sep="  ")
    faults = await asyncio.gather(*(tell(nemesis, clients, group, story, random.Random(dice.random())) for group, story in zip(groups, stories)))
    await finish(network)
    await network.recovered(network.nodes)
    await kill(running(network.revoked))
    nemesis.faults += (faults := [fault | {"end": time.time()} for fault in faults])
    if not network.troubles:
        await dice.choice([the_revoked_come_back, the_revoked_come_back, a_power_cut])(nemesis, known, dice)
    for node in network.nodes:
        node.set_clock(0)
    nemesis.faults += [fault | {"end": time.time() + clocks.NORMAL_AFTER_S} for fault in wrong_clocks]
    for node in network.revoked:
        for folder in (node.data, disks.true_disk(node), disks.old_disk(node)):
            shutil.rmtree(folder, ignore_errors=True)
    await asyncio.sleep(3)


async def add_a_builder_group(nemesis, dice):
    network, name = nemesis.network, f"builder-{len(nemesis.builders())}"
    await asyncio.sleep(dice.uniform(0, 6))
    start = time.time()
    while name not in growth.builders(network) and time.time() < start + 2 * RECOVERY_LIMIT_S:
        await network.attempt("add-builder-group", name, "--notice-s", str(growth.NOTICE_S), "--replicas", str(network.replicas))
        await asyncio.sleep(dice.random())
    await finish(network)
    return {"group": name, "what": "builder group added", "nodes": ids(network.groups[name]), "stops_bundles": True, "new_home": True, "start": start}


async def grow_the_network(nemesis, clients, dice):
    """A builder group is added while one that must give up a share loses disks, changes or is overridden. The clocks are right, or it would be refused."""
    network, group, story = nemesis.network, dice.choice(nemesis.builders()), dice.choice(STORIES)
    clients.life_s = 598  # Only bundles that live nearly as long as any may can soon be the new group's.
    print(f"{time.time():.0f}  {group}: {story.__name__}  a builder group is added")
    faults = await asyncio.gather(add_a_builder_group(nemesis, random.Random(dice.random())), tell(nemesis, clients, group, story, dice))
    await finish(network)
    await network.recovered(network.nodes)
    faults[0]["revision"] = network.revision()
    await asyncio.sleep(growth.NOTICE_S)
    nemesis.faults += [fault | {"end": time.time()} for fault in faults]
    await asyncio.sleep(growth.NOTICE_S)


async def harm(nemesis, clients, options):
    network, dice = nemesis.network, random.Random(f"{options.seed}/mixes")
    clients.invalid_share = 0  # Which refusal an invalid bundle gets first depends on the clocks.
    await asyncio.sleep(3)
    for stories in zip(dice.sample(STORIES, len(STORIES)), dice.sample(STORIES, len(STORIES))):
        await play(nemesis, clients, stories, dice)
        if network.troubles:
            break
    await asyncio.sleep(max(fault["end"] for fault in nemesis.faults) - time.time() + clocks.WATCHED_S)
    if not network.troubles:
        await grow_the_network(nemesis, clients, dice)
    await note_the_rest(network, clients)


async def note_the_rest(network, clients):
    pulses = [entry.get("pulse") or {"open": []} for entry in (await clients.health()).values()]
    clients.record["rest"] = {"time": time.time(), "open": [link for pulse in pulses for link in pulse["open"]], "status": await network.status(),
                              "groups": {group: await replacements.members(network, group, network.replicas) for group in network.replicated()}}


def extra_traffic(clients, _network, _connect, faults):
    return [clients.probe(faults), overrides.look_back(clients, faults), clocks.replay(clients, faults), wallets.relays(clients, faults), clients.watch_revisions(faults)]


def all_comes_to_rest(history):
    """No old link is open, every group has all its voters, and `status` is content."""
    rest = history.rest
    yield from (f"{link} is still open" for link in rest["open"] if abs(link["slot"] - rest["time"]) > 3)
    yield from (f"{name} ends with {group}" for name, group in rest["groups"].items() if not group["voters"] == len(group["listed"]) >= group["before"])
    if rest["status"][0]:
        yield f"in the end `status` says {rest['status'][1]}"


def notes(history):
    return [f"{sum('was_stopped' in fault for fault in history.faults)} groups stopped for one disk that was lost in a change"]


def a_link_stays_open(history): history.rest["open"].append({"slot": 0})
def a_voter_is_missing(history): history.rest["groups"][TICKETS]["voters"] -= 1


def an_answer_while_stopped(history):
    fault = disks.losses(history)[0]
    id = next(id for id in history.bundles if history.home(id) == fault["group"])
    mutations.hear(history, sum(fault["stop"]) / 2, "sb_getStatus", {}, {"id": id, "status": 100})


SAFETY, TIMING = [*disks.SAFETY, all_comes_to_rest], []
LIES = [(all_comes_to_rest, a_link_stays_open), (all_comes_to_rest, a_voter_is_missing), (disks.stops_after_a_loss, an_answer_while_stopped),
        (promises.sovereignty, disks.a_second_history), (promises.never_half, mutations.never_half), (promises.saved, mutations.saved),
        (promises.forward_only, mutations.forward_only), (promises.money_adds_up, mutations.money_adds_up)]
