"""Adds a builder group to the running network, with a command that is killed on the way, as docs/operating/change.md allows."""
import asyncio
import time

NOTICE_S, LIMIT_S = 8, 60


def builders(network):
    return {group["name"]: group for group in network.file()["network"]["builders"]}


async def operate(network, name, dice):
    """The first command that gets as far as the operator's network file is soon killed. `finish` does the rest."""
    while name not in builders(network):
        command = await network.admin("add-builder-group", name, "--notice-s", str(NOTICE_S))
        while command.returncode is None and name not in builders(network):
            await asyncio.sleep(0.01)
        await asyncio.sleep(dice.uniform(0, 0.8))
        if command.returncode is None:
            command.kill()
        await command.wait()
    while await (await network.admin("finish")).wait():
        await asyncio.sleep(0.5)


async def start_new_nodes(network):
    said_before = len(network.admin_log.read_text())
    while "to start: copy" not in network.admin_log.read_text()[said_before:]:
        await asyncio.sleep(0.05)
    await network.start_new_nodes()


async def add_builder_group(network, dice):
    """Returns once the new group can be sent bundles."""
    name, start = f"builder-{len(builders(network))}", time.time()
    try:
        await asyncio.wait_for(asyncio.gather(operate(network, name, dice), start_new_nodes(network)), LIMIT_S)
        await asyncio.sleep(NOTICE_S)
    except TimeoutError:
        network.troubles.append(f"{name} was not added within {LIMIT_S} s")
    return {"group": name, "what": "builder group added", "nodes": [], "stops_bundles": True, "new_home": True, "revision": network.revision(),
            "start": start, "end": time.time()}
