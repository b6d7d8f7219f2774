"""Faults of processes and disks. `nodes` are a group's replicas, with the leader first."""
import asyncio
import shutil
import time

STRAND_ATTEMPTS = 12


def has_rounds(): return False  # A run replaces it with its network's.


async def bad_moment(dice):
    """Without rounds, links are open only in a slot's first few milliseconds, so most faults aim there.

    With rounds, any moment is in a round. Half of the faults aim at the slot's turn, with its last round, its seals and the link's end."""
    if has_rounds():
        return await asyncio.sleep((dice.choice([dice.uniform(-0.05, 0.05), dice.random()]) - time.time()) % 1)
    await asyncio.sleep(1 - time.time() % 1 + dice.uniform(0, dice.choice([0.02, 0.04, 0.08, 1])))


async def pause(victims, dice):
    await bad_moment(dice)
    for node in victims:
        node.pause()
    await asyncio.sleep(dice.uniform(0.3, 4))
    for node in victims:
        node.resume()


async def crash(victims, dice, disk="kept"):
    """Kills the victims and starts them again. Only the first one's disk is harmed, so an intact copy survives."""
    data, old = victims[0].data, victims[0].data.with_name("old")
    if disk == "old":
        victims[0].pause()
        await asyncio.to_thread(shutil.copytree, data, old)
        victims[0].resume()
        await asyncio.sleep(2)
    await bad_moment(dice)
    await asyncio.gather(*(node.kill() for node in victims))
    if disk in ("old", "empty"):
        shutil.rmtree(data)
    if disk == "old":
        old.rename(data)
    if disk == "damaged":
        file = dice.choice(sorted(path for path in data.iterdir() if path.stat().st_size > 1024))
        content = bytearray(file.read_bytes())
        content[dice.randrange(len(content.rstrip(b"\0")) or 1)] ^= 0xFF
        file.write_bytes(content)
    await asyncio.sleep(dice.uniform(0, 3))
    for node in victims:
        node.start()


async def amnesia(nodes, dice, disk):
    """Leaves only replicas that missed the last writes and one that forgot them. They must not form a majority."""
    minority = len(nodes) // 2
    keepers, forgetful, laggards = nodes[:minority], nodes[minority], nodes[minority + 1:]
    for node in laggards:
        node.pause()
    await asyncio.sleep(2)
    await crash([forgetful], dice, disk)
    for node in keepers:
        node.pause()
    for node in laggards:
        node.resume()
    await asyncio.sleep(3)
    for node in keepers:
        node.resume()


async def strand(nodes, dice, disk, health):
    """Stops a whole builder group between a seal and its certificate, so that ledgers must carry on with parts open."""
    group = nodes[0].group
    for _ in range(STRAND_ATTEMPTS):
        await asyncio.sleep(1 - time.time() % 1 + dice.uniform(0.003, 0.025))
        for node in nodes:
            node.pause()
        await asyncio.sleep(0.25)
        pulses = [entry.get("pulse") or {"open": []} for name, entry in (await health()).items() if name != group]
        if stranded := any(link["group"] == group for pulse in pulses for link in pulse["open"]):
            await asyncio.sleep(2)
            await crash(nodes, dice, disk)
        for node in nodes:
            node.resume()
        if stranded:
            return
