"""The trial of losses beyond the fault model: most of a group's disks come back empty or old, until the true ones are put back."""
import asyncio
import random
import shutil
import time
from functools import partial

import mutations
import promises
from cables import both_ways
from clients import MONEY
from crashes import bad_moment
from splits import ids, without

SHARE_OF_RATE = 0.5
LOST_S = 4
STOP_S, EXPLANATION_LIMIT_S = 4, 20
EXPLANATION = "acknowledged data may be gone"
LOSSES_AT_ONCE = 2


def true_disk(node): return node.data.with_name("true")
def old_disk(node): return node.data.with_name("old")


async def copy_disks(nodes):
    for node in nodes:
        node.pause()
        await asyncio.to_thread(shutil.copytree, node.data, old_disk(node))
        node.resume()


async def restart(nodes, change_disk=lambda node: None):
    await asyncio.gather(*(node.kill() for node in nodes))
    for node in nodes:
        change_disk(node)
        node.start()


def put_back(node):
    shutil.rmtree(node.data, ignore_errors=True)
    true_disk(node).rename(node.data)


async def explanations(network, nodes):
    """What the operator is told by each replica's health page, by the alarm's metric, and by `status`."""
    deadline = time.time() + EXPLANATION_LIMIT_S

    async def page(node):
        while EXPLANATION not in (answer := await node.monitor("/healthz"))[1] and time.time() < deadline:
            await asyncio.sleep(0.2)
        return node.id, answer

    pages = dict(await asyncio.gather(*map(page, nodes)))
    status, *alarms = await asyncio.gather(network.status(), *(node.metric("stopped_for_loss") for node in nodes))
    return {"pages": pages, "alarm": any(alarms), "status": status}


async def lose(network, nodes, dice, disk, everyone=False, meanwhile=None):
    """A minority misses some seconds of writes, and all the others then forget them. With `everyone` no replica keeps its disk."""
    minority = len(nodes) // 2
    stale = [] if everyone else dice.sample(nodes, minority)
    losers = dice.sample(without(nodes, stale), len(nodes) - len(stale))
    await network.cables.cut(ways := both_ways(stale, without(network.nodes, stale) if dice.random() < 0.5 else losers))
    if disk == "old":
        await copy_disks(losers)
    await asyncio.sleep(LOST_S)
    await bad_moment(dice)
    await asyncio.gather(*(node.kill() for node in losers))
    await network.cables.mend(ways, reset=True)
    if meanwhile:
        await meanwhile()
    for node in losers:
        node.data.rename(true_disk(node))
        if disk == "old":
            old_disk(node).rename(node.data)
        node.start()
    start, told = time.time(), [await explanations(network, nodes)]
    await asyncio.sleep(STOP_S / 2)
    await restart(dice.choice([nodes, losers, stale or nodes]))  # That must not end the stop.
    told.append(await explanations(network, nodes))
    await asyncio.sleep(STOP_S / 2)
    end, returned = time.time(), losers[:dice.choice([len(losers) - minority, len(losers)])]
    await restart(returned, put_back)
    for node in without(losers, returned):
        shutil.rmtree(true_disk(node))
    return {"what": f"{'every disk' if everyone else 'most disks'} {disk}", "nodes": ids(nodes), "stop": [start, end], "told": told,
            "losers": ids(losers), "returned": ids(returned)}


async def most_empty(network, nodes, dice): return await lose(network, nodes, dice, "empty")
async def most_old(network, nodes, dice): return await lose(network, nodes, dice, "old")
async def all_empty(network, nodes, dice): return await lose(network, nodes, dice, "empty", everyone=True)
async def all_old(network, nodes, dice): return await lose(network, nodes, dice, "old", everyone=True)


async def restart_the_witnesses(nemesis, group):
    """Then only what other groups have logged can show the loss."""
    network, start = nemesis.network, time.time()
    await restart(others := without(network.nodes, network.groups[group]))
    await network.recovered(others)
    nemesis.faults += [{"what": "restart beside a loss", "group": name, "nodes": ids(nodes), "start": start, "end": time.time()}
                       for name, nodes in network.groups.items() if name != group]


async def harm(nemesis, _clients, options):
    network, dice = nemesis.network, random.Random(f"{options.seed}/disks")
    groups = network.replicated()
    losses = nemesis.dealer([most_empty, most_empty, most_old, most_old, all_empty, all_old]), groups
    await nemesis.phase(f"{options.seed}/disks", options.seconds * 1.5, [losses] * LOSSES_AT_ONCE + [(nemesis.crash, sorted(network.groups))])
    for group in (dice.choice(MONEY), dice.choice(nemesis.builders())):
        await asyncio.sleep(3)
        start = time.time()
        fault = await lose(network, network.groups[group], dice, "old", dice.random() < 0.5, partial(restart_the_witnesses, nemesis, group))
        await network.recovered(network.groups[group])
        nemesis.faults.append(fault | {"what": f"{fault['what']}, witnesses restarted", "group": group, "start": start, "end": time.time()})
    await asyncio.sleep(3)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults)]
def losses(history): return [fault for fault in history.faults if "stop" in fault]
def name(fault): return f"{fault['group']} at {fault['stop'][0]:.2f} ({fault['what']})"


def stops_after_a_loss(history):
    """Until a true disk is back, the group acknowledges, confirms, seals and links nothing."""
    for fault in losses(history):
        (start, end), group = fault["stop"], fault["group"]
        for call in history.calls:
            if start < call["start"] and call["end"] < end and group in promises.confirmed_by(history, call, start):
                yield f"{name(fault)} answered: {call}"
        for ledger, chain in history.chains.items():
            for header in (block["seal"]["header"] for block in chain):
                if (start + history.ahead_s(ledger, start) < history.began(header)
                        and history.true_time(ledger, header["sealedAtMs"] / 1000) < end - history.behind_s(ledger, end)):
                    if group in [ledger] + [link["group"] for link in header["links"]]:
                        yield f"{name(fault)} had a hand in {ledger} block {header['height']}"


def says_why_it_stopped(history):
    for fault in losses(history):
        for told in fault["told"]:
            exit_status, text = told["status"]
            yield from (f"{name(fault)}: {node} says {page}" for node, page in told["pages"].items()
                        if page[0] != 503 or EXPLANATION not in page[1])
            if exit_status != 1 or not any(f"{fault['group']}/" in line and EXPLANATION in line for line in text.splitlines()):
                yield f"{name(fault)}: `status` ends with {exit_status}, and says {text}"
            if not told["alarm"]:
                yield f"{name(fault)} raised no alarm"


def goes_on_with_a_true_disk(history):
    """With no command. That it lost nothing is for the other checks to say."""
    for fault in losses(history):
        if not any(history.home(id) == fault["group"] and history.first_sent(id) > fault["stop"][1] for id in history.known_applied):
            yield f"{name(fault)} applied nothing new after {fault['returned']} were put back"


def notes(history):
    back_s = [fault["end"] - fault["stop"][1] for fault in losses(history)]
    return [f"{len(back_s)} losses; every replica was ready at most {max(back_s):.1f} s after the true disks were put back"]


def a_head_while_stopped(history):
    fault = next(fault for fault in losses(history) if fault["group"] in history.chains)
    mutations.hear(history, sum(fault["stop"]) / 2, "sb_getHead", {"ledger": fault["group"]}, {"height": 1, "slot": 1})


def a_block_while_stopped(history):
    fault = next(fault for fault in losses(history) if fault["group"] in history.chains)
    slot = int(fault["stop"][0]) + 2
    history.chains[fault["group"]][-1]["seal"]["header"].update(slot=slot, sealedAtMs=slot * 1000)


def all_is_well(history): losses(history)[0]["told"][0]["status"] = [0, "All is well"]
def stays_stopped(history): losses(history)[-1]["stop"][1] = mutations.the_end(history)


def a_second_history(history):
    """A client once saw another block at a height."""
    history.answered["sb_getHeader"][-1]["result"]["hash"] = "0x" + "00" * 32


SAFETY, TIMING = [stops_after_a_loss, says_why_it_stopped, goes_on_with_a_true_disk], []
LIES = [(stops_after_a_loss, a_head_while_stopped), (stops_after_a_loss, a_block_while_stopped), (says_why_it_stopped, all_is_well),
        (goes_on_with_a_true_disk, stays_stopped), (promises.sovereignty, a_second_history), (promises.saved, mutations.saved),
        (promises.forward_only, mutations.forward_only)]
