"""The trial of six hosts in three sites. Each site is lost in turn, and then every host restarts, or is upgraded to `--next`."""

import asyncio
import time
from argparse import Namespace
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

import operating
import wipeouts
from cables import both_ways
from clients import Clients
from crashes import bad_moment
from hosts import on
from nemesis import Nemesis
from network import ADDRESSES, Node
from operating import History, Scene, start
from overrides import kill
from splits import ids, without

HOSTS, SITES, LOST_S, HOME_S = 6, 3, 8, 45


@asynccontextmanager
async def harming(scene: Scene, what: str, nodes: list[Node]) -> AsyncIterator[None]:
    """Notes just these nodes as harmed, so that the waits on what is left are judged."""
    await bad_moment(scene.dice)
    began = time.time()
    yield
    await scene.network.recovered(scene.network.nodes)
    for group in {node.group for node in nodes}:
        harmed = [node.id for node in nodes if node.group == group]
        scene.nemesis.faults.append({"what": what, "group": group, "nodes": harmed, "start": began, "end": time.time()})


async def lose(scene: Scene, how: str, site: list[Node]) -> None:
    network = scene.network
    if how == "killed":
        await kill(site)
        start(await asyncio.sleep(LOST_S, site))
    elif how == "frozen":
        for node in site:
            node.pause()
        for node in await asyncio.sleep(LOST_S, site):
            node.resume()
    else:
        await network.cables.cut(ways := both_ways(site, without(network.nodes, site)))
        await network.cables.mend(await asyncio.sleep(LOST_S, ways), reset=True)


async def leaders(nodes: list[Node]) -> list[Node]:
    return [node for node in nodes if await node.leads()]


async def restart_host(scene: Scene, number: int, program: Path) -> None:
    """The nodes end by themselves, and are started again as `host` would."""
    async with harming(scene, "a host restarts", nodes := on(scene.network.nodes, ADDRESSES[number])):
        for node in nodes:
            node.binary = program.resolve()
        command = asyncio.create_task(scene.must("restart", "--on", f"h{number}"))
        while not await asyncio.sleep(0.05, command.done()):
            start([node for node in nodes if node.process.poll() == 0])


async def upgrade(scene: Scene, options: Namespace) -> None:
    """One host goes ahead and back. Another is down at the switch, and the others crash just after it."""
    network, switches = scene.network, scene.clients.record["switches"]
    network.binary = options.next.resolve()
    await restart_host(scene, 0, options.next)
    await restart_host(scene, 0, options.binary)
    for number in range(HOSTS):
        switches.append({"is_early": True, "status": (await scene.admin("switch-format", patience_s=3))[0]})
        await restart_host(scene, number, options.next)
    async with harming(scene, "the format is switched", network.nodes):
        await kill(absent := on(network.nodes, ADDRESSES[1]))
        switches.append({"is_early": False, "status": (await scene.admin("switch-format", "--without", "h1"))[0]})
        await kill(without(network.nodes, absent))
        start(network.nodes)
    await scene.follow_advice()
    await scene.nemesis.storm(options.seed, options.seconds / 3)
    await scene.play([wipeouts.every_group_is_emptied])


async def harm(nemesis: Nemesis, clients: Clients, options: Namespace) -> None:
    scene, network = Scene(nemesis, clients, f"{options.seed}/sites"), nemesis.network
    losses = clients.record["story"] = list[dict[str, Any]]()
    await asyncio.sleep(5)
    for number, how in enumerate(scene.dice.sample(["killed", "frozen", "cut off"], SITES)):
        led = await leaders(site := on(network.nodes, *ADDRESSES[number:HOSTS:SITES]))
        shares = {group: 1 - len(without(nodes, site)) / len(nodes) for group, nodes in network.groups.items()}
        async with harming(scene, f"a site is {how}", site):
            await lose(scene, how, site)
        await asyncio.sleep(HOME_S)
        losses.append({"how": how, "shares": shares, "led": ids(led), "leads": ids(await leaders(site))})
    clients.record["switches"] = []
    if options.next:
        await upgrade(scene, options)
    else:
        for number in range(HOSTS):
            await restart_host(scene, number, options.binary)
    await scene.follow_advice()


def the_switch_waits_for_every_node(history: History) -> Iterator[str]:
    yield from (f"`switch-format` went so: {switch}" for switch in history.switches if bool(switch["status"]) != switch["is_early"])


def any_site_can_be_lost(history: History) -> Iterator[str]:
    for loss in history.story:
        yield from (f"a site has {share:.0%} of {group}" for group, share in loss["shares"].items() if share >= 0.5)


def leads_go_home(history: History) -> Iterator[str]:
    for loss in history.story:
        if away := set(loss["led"]) - set(loss["leads"]):
            yield f"{sorted(away)} were {loss['how']}, and do not lead {HOME_S} s after they were ready again"


def notes(history: History) -> list[str]:
    losses = [f"a site with {len(loss['led'])} leads was {loss['how']}, and then had {len(loss['leads'])}" for loss in history.story]
    return [*losses, f"`switch-format` ran {len(history.switches)} times"]


def an_early_switch_passes(history: History) -> None:
    history.switches.append({"is_early": True, "status": 0})


def a_site_has_a_majority(history: History) -> None:
    history.story[0]["shares"]["builder-0"] = 0.6


def a_lead_stays_away(history: History) -> None:
    history.story[0]["led"].append("builder-0/99")


SHARE_OF_RATE = 0.5
LAYOUT = {"hosts": HOSTS, "sites": SITES}
extra_traffic = operating.extra_traffic
SAFETY, TIMING = [any_site_can_be_lost, the_switch_waits_for_every_node], [leads_go_home]
LIES = [
    (any_site_can_be_lost, a_site_has_a_majority),
    (leads_go_home, a_lead_stays_away),
    (the_switch_waits_for_every_node, an_early_switch_passes),
]
