"""Runs networks under load and faults, saves their records, and checks them. Exit status: 1 unsafe, 2 only late."""
import argparse
import asyncio
import gc
import itertools
import json
import math
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp

import aftershocks
import answers
import archives
import backups
import batches
import carts
import changes
import clocks
import commands
import crashes
import disks
import divergence
import early
import framing
import fsyncs
import homes
import hosts
import keys
import liars
import limits
import losses
import mixes
import old_history
import orders
import outages
import overrides
import panics
import pileups
import releases
import replacements
import restores
import retention
import rounds
import rush
import sites
import storm
import strangers
import unprotected
import upgrade
import waiters
import wallets
import wipeouts
from clients import BANNED, ISSUER, MONEY, TICKETS, Clients
from gateways import Connection
from nemesis import Nemesis
from network import Network
from report import EXAMPLES, report
from splits import successor

TRIALS = {trial.__name__: trial for trial in (storm, limits, disks, clocks, wallets, hosts, changes,
                                              overrides, backups, replacements, homes, fsyncs, outages, answers,
                                              strangers, commands, divergence, rush, mixes, liars, panics, framing, losses,
                                              pileups, aftershocks, wipeouts, archives, unprotected, restores, upgrade, retention, waiters, batches,
                                              old_history, orders, sites, releases, rounds, keys, early, carts)}
PORTS = {name: range(10_000 + 550 * place, 10_540 + 550 * place) for place, name in enumerate(TRIALS)}


async def watch_machine(samples):
    """Notes the load average and how late this process wakes, without which a measured wait means little."""
    while True:
        due = time.time() + 0.1
        await asyncio.sleep(0.1)
        samples.append({"time": due, "late_s": time.time() - due, "load": os.getloadavg()[0]})


async def watch_disk(path, record):
    """Notes the slowest fsync of a file of its own, since every acknowledgement waits for one."""
    with open(path, "wb", buffering=0) as file:
        while True:
            start = time.time()
            file.write(b".")
            await asyncio.to_thread(os.fdatasync, file.fileno())
            record["slowest_fsync_s"] = max(record.get("slowest_fsync_s", 0), time.time() - start)
            await asyncio.sleep(0.2)


async def experiment(options, record):
    trial, connections = TRIALS[options.only], []
    if hasattr(trial, "prepare"):
        trial.prepare()
    binary = options.binary.with_name(getattr(trial, "PROGRAM", options.binary.name))
    if getattr(trial, "STARTS_ON_THE_PREVIOUS_RELEASE", False) and not (binary := options.previous):
        raise SystemExit(f"the trial {options.only} needs --previous")
    if not binary.exists():
        raise SystemExit(f"{binary} has not been built")
    settings = getattr(trial, "NODE_SETTINGS", {})
    layout = ({} if options.round_ms is None else {"round_ms": options.round_ms}) | getattr(trial, "LAYOUT", {})
    builder_groups = getattr(trial, "BUILDER_GROUPS", 2 - options.seed % 2)
    network = Network(binary.resolve(), options.out, ISSUER, BANNED, builder_groups, options.replicas, PORTS[options.only],
                      node_settings=settings, **layout)
    crashes.has_rounds = network.has_rounds
    record["troubles"] = network.troubles

    def connect(calls, gateway=None, followed=None):
        gateway = gateway or network.groups["gateway"][-1]
        connections.append(Connection(session, gateway.id, gateway.url("rpc"), calls, followed))
        return connections[-1]

    async with aiohttp.ClientSession() as session:
        try:
            await network.start()
            clients = Clients([connect(record["calls"], gateway, followed)
                               for gateway, ledger in zip(network.groups["gateway"], itertools.cycle([*MONEY, TICKETS]))
                               for followed in (ledger, None, None, None)], options.seed, record)
            clients.connect, clients.longest_life_s = connect, getattr(trial, "LAYOUT", {}).get("max_lifetime_s", math.inf) - 1
            clients.waiting_share = options.waiting_share
            await clients.open()
            watchers = [asyncio.create_task(watch_machine(record["machine"])), asyncio.create_task(watch_disk(options.out / "fsync-probe", record))]
            faults = asyncio.create_task(trial.harm(Nemesis(network, clients.health, record["faults"]), clients, options))
            extras = asyncio.gather(*trial.extra_traffic(clients, network, connect, faults))
            await clients.load(options.rate * trial.SHARE_OF_RATE, faults)
            await asyncio.gather(faults, extras)
            for watcher in watchers:
                watcher.cancel()
            await clients.close()
            record["had_rounds"] = network.had_rounds or network.has_rounds()
            record["sizes"] = {ledger: await (await successor(network.groups[ledger])).metric("state_bytes") for ledger in clients.ledgers}
            if hasattr(trial, "afterwards"):
                await trial.afterwards(network, clients)
        finally:
            for connection in connections:
                connection.task.cancel()
            await network.stop()


def run_one(options):
    gc.disable()  # The record only grows, and a collector's pauses would count as the network's.
    if not options.record:
        options.record = options.out / "record.json"
        record = {"trial": options.only, "stories": options.stories, "issuer": ISSUER, "banned": BANNED, "bundles": {}, "calls": [], "faults": [], "machine": [],
                  "last": {}, "chains": {}}
        try:
            asyncio.run(experiment(options, record))
        finally:
            os.nice(10)  # Other trials may still be timing their networks.
            options.record.write_text(json.dumps(record))
            print(f"record: {options.record}", *record.get("troubles", [])[:EXAMPLES], sep="\n")
    record = json.loads(options.record.read_text())
    return report(record, TRIALS[record["trial"]])


def run_all(options):
    """Some side by side, each trial in a process and on a network of its own."""
    def run_on_a_network(output, name, folder, *more):
        return subprocess.call([sys.executable, "-u", *sys.argv, "--only", name, "--out", options.out / folder, *more], stdout=output, stderr=output)

    def run(name):
        alone = [] if options.stories else [story.__name__ for story in getattr(TRIALS[name], "ALSO_TOLD_ALONE", [])]
        with open(options.out / f"{name}.txt", "w") as output:
            statuses = {run_on_a_network(output, name, name)}
            statuses |= {run_on_a_network(output, name, f"{name}-{story}", "--stories", story) for story in alone}
        return 1 if statuses - {0, 2} else max(statuses)

    statuses = {}
    for name, status in zip(options.trials, ThreadPoolExecutor(options.at_once).map(run, options.trials)):
        statuses[name] = {0: "PASSED", 2: "LATE"}.get(status, "FAILED")
        print(f"== {name} ==", (options.out / f"{name}.txt").read_text(), sep="\n")
    print(", ".join(f"{name} {status}" for name, status in statuses.items()))
    return 1 if "FAILED" in statuses.values() else 2 if "LATE" in statuses.values() else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("binary", type=Path, nargs="?", help="the superbuilder command")
    source.add_argument("--record", type=Path, help="only check this saved record")
    parser.add_argument("--only", choices=TRIALS, help="run one trial instead of all")
    parser.add_argument("--trials", nargs="+", choices=TRIALS, default=[name for name in TRIALS if name != "releases"], help="run these instead of all")
    parser.add_argument("--stories", nargs="+", help="of wipeouts, archives, unprotected, restores, retention or releases: tell only these")
    parser.add_argument("--previous", type=Path, help="the superbuilder command of a release without archives, for the trial upgrade, or of the last one, for releases")
    parser.add_argument("--next", type=Path, help="a program with a later format, to which the trial sites then upgrades")
    parser.add_argument("--at-once", type=int, default=4, help="how many trials run side by side")
    parser.add_argument("--seed", type=int, default=1, help="an even one runs two builder groups")
    parser.add_argument("--replicas", type=int, choices=(3, 5), default=3, help="of each ledger and builder group")
    parser.add_argument("--round-ms", type=int, help="the network's time between rounds, or 0 for none; by default what `init` chooses")
    parser.add_argument("--waiting-share", type=float, default=0, help="of the sends, made by sb_sendAndWait; the trial batches has its own")
    parser.add_argument("--seconds", type=int, default=60, help="of the storm; the other phases are in proportion, but for the clocks'")
    parser.add_argument("--rate", type=int, default=400, help="new bundles a second in the storm; the other trials send half")
    parser.add_argument("--out", type=Path, help="a new folder for the records and the nodes' logs")
    options = parser.parse_args()
    if not options.record:
        options.out = options.out or Path(tempfile.mkdtemp(prefix="independent-"))
        options.out.mkdir(parents=True, exist_ok=True)
    return run_one(options) if options.record or options.only else run_all(options)


if __name__ == "__main__":
    sys.exit(main())
