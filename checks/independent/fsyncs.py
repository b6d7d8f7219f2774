"""The trial of failed fsyncs, full disks and power cuts. As on Linux, what a failed fsync covered can still be read until the power fails."""
import asyncio
import random
import struct
import time
from collections import defaultdict

import mutations
import promises
import wallets
from crashes import bad_moment
from network import ARCHIVES
from overrides import kill
from splits import ids

SHARE_OF_RATE = 0.5
UNWATCHED, WATCHED, FSYNC_FAILS, FULL, SLOW = range(5)
WRITTEN, SYNCED, NOT_SYNCED = range(3)
NOTE, PAGE = struct.Struct("5Q"), 4096
STOPS_WITHIN_S = 8


def read_notes(path):
    content, place = path.read_bytes(), 0
    while place + NOTE.size <= len(content):
        *fields, length = NOTE.unpack_from(content, place)
        if place + NOTE.size + length <= len(content):
            yield (path.name, place), *fields, content[place + NOTE.size:place + NOTE.size + length]
        place += NOTE.size + length


def not_on_disk(node):
    """By file and page, the writes that are only in memory; and the pages that Linux would still write. A failed fsync leaves none of those."""
    unsaved, dirty = defaultdict(lambda: defaultdict(list)), defaultdict(set)
    for when, kind, inode, file_size, offset, overwritten in (note for path in sorted(node.disk_notes.iterdir()) for note in read_notes(path)):
        pages = unsaved[inode]
        for page in [page for page in pages if page * PAGE >= file_size]:
            del pages[page]
        if kind == WRITTEN:
            for page in range(offset // PAGE, (offset + len(overwritten) - 1) // PAGE + 1):
                start = max(offset, page * PAGE)
                pages[page].append((when, start, overwritten[start - offset:(page + 1) * PAGE - offset]))
                dirty[inode].add(page)
        elif kind == SYNCED:
            for page in dirty.pop(inode, ()):
                if later := [write for write in pages.pop(page, []) if write[0] >= (when[0], offset)]:
                    pages[page] = later
                    dirty[inode].add(page)
        else:
            dirty.pop(inode, None)
    return unsaved, dirty


def lose_memory(node, dice):
    """Undoes what never reached the disk. Of the pages that were on their way, some have arrived. Returns how many are lost."""
    (unsaved, dirty), lost, luck = not_on_disk(node), 0, dice.choice([0, 0.5])
    for path in node.data.iterdir():
        inode, size = path.stat().st_ino, path.stat().st_size
        with open(path, "r+b") as file:
            for page, writes in unsaved[inode].items():
                if page not in dirty[inode] or dice.random() >= luck:
                    lost += 1
                    for _, start, overwritten in reversed(writes):
                        file.seek(start)
                        file.write(overwritten[:max(0, size - start)])
    for path in node.disk_notes.iterdir():
        path.unlink()
    return lost


async def cut_the_power(network, nodes, dice):
    await bad_moment(dice)
    await kill(nodes)
    lost = sum([await asyncio.to_thread(lose_memory, node, dice) for node in nodes])
    for node in nodes:
        node.set_disk(UNWATCHED)
        node.start()
    return {"nodes": ids(nodes), "pages_lost": lost}


async def watch(nodes):
    for node in nodes:
        node.set_disk(WATCHED)
    await asyncio.sleep(0.5)


async def fail(network, nodes, victims, dice, mode):
    """The victims stop and are started again, as `host` does, perhaps on a disk that still fails. The group goes on, and then loses its power."""
    await watch(nodes)
    await bad_moment(dice)
    for node in victims:
        node.set_disk(mode)
    deadline = time.time() + STOPS_WITHIN_S
    while all(node.process.poll() is None for node in victims) and time.time() < deadline:
        await asyncio.sleep(0.02)
    noticed = time.time() < deadline
    for rounds_left in range(dice.choice([1, 1, 3]), 0, -1):
        await asyncio.sleep(0.4)
        for node in victims if rounds_left == 1 else []:
            node.set_disk(WATCHED)
        await asyncio.sleep(0.3)
        start_again(victims)
    await asyncio.sleep(1)
    start_again(victims)
    await network.recovered(nodes)
    await asyncio.sleep(2)
    return await cut_the_power(network, nodes, dice) | {"failing": ids(victims), "noticed": noticed}


def start_again(nodes):
    for node in nodes:
        if node.process.poll() is not None:
            node.start()


async def every_fsync_fails(network, nodes, dice): return await fail(network, nodes, nodes, dice, FSYNC_FAILS)
async def most_fsyncs_fail(network, nodes, dice): return await fail(network, nodes, dice.sample(nodes, len(nodes) // 2 + 1), dice, FSYNC_FAILS)
async def the_leaders_fsync_fails(network, nodes, dice): return await fail(network, nodes, nodes[:1], dice, FSYNC_FAILS)
async def every_disk_is_full(network, nodes, dice): return await fail(network, nodes, nodes, dice, FULL)
async def the_leaders_disk_is_full(network, nodes, dice): return await fail(network, nodes, nodes[:1], dice, FULL)


async def harm(nemesis, _clients, options):
    network, dice = nemesis.network, random.Random(f"{options.seed}/fsyncs")
    groups = network.replicated()
    failures = nemesis.dealer([every_fsync_fails] * 3 + [most_fsyncs_fail, the_leaders_fsync_fails, every_disk_is_full, the_leaders_disk_is_full]), groups
    await nemesis.phase(f"{options.seed}/fsyncs", options.seconds * 1.25, [failures] * 3)
    for _ in range(3 * (not network.troubles)):
        start, replicas = time.time(), [node for group in [*groups, ARCHIVES] for node in network.groups[group]]
        await watch(replicas)
        fault = await cut_the_power(network, replicas, dice)
        await network.recovered(replicas)
        nemesis.faults += [fault | {"what": "power cut of every replica", "group": group, "nodes": ids(network.groups[group]), "start": start, "end": time.time(),
                                    "pages_lost": fault["pages_lost"] * (group == groups[0])} for group in groups]
        await asyncio.sleep(3)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), wallets.relays(clients, faults)]


def stops_at_a_failed_write(history):
    """That nothing was lost is for the other checks to say."""
    yield from (f"{fault['failing']} ran on for {STOPS_WITHIN_S} s ({fault['what']})" for fault in history.faults if fault.get("noticed") is False)


def notes(history): return [f"the power cuts undid the writes to {sum(fault.get('pages_lost', 0) for fault in history.faults)} pages"]
def runs_on(history): next(fault for fault in history.faults if "noticed" in fault)["noticed"] = False


SAFETY, TIMING = [stops_at_a_failed_write], []
LIES = [(stops_at_a_failed_write, runs_on), (promises.saved, mutations.saved), (promises.forward_only, mutations.forward_only),
        (promises.money_adds_up, mutations.money_adds_up), (promises.subscribers_hear, mutations.subscribers_hear)]
