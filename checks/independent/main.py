"""Runs a network under load and faults, saves the record, and checks it. Exit status: 1 unsafe, 2 only late."""
import argparse
import asyncio
import gc
import json
import os
import sys
import tempfile
import time
from pathlib import Path

import aiohttp

from clients import BANNED, ISSUER, MONEY, TICKETS, Clients
from gateways import Connection
from nemesis import Nemesis
from network import Network
from report import report


async def watch_machine(samples):
    """Notes the load average and how late this process wakes, without which a measured wait means little."""
    while True:
        due = time.time() + 0.1
        await asyncio.sleep(0.1)
        samples.append({"time": due, "late_s": time.time() - due, "load": os.getloadavg()[0]})


async def harm(nemesis, clients, options):
    await nemesis.storm(options.seed, options.seconds)
    await nemesis.failovers(options.seed, options.seconds / 2)
    clients.life_s = 598  # Only bundles that live nearly as long as any may can soon be a new builder group's.
    await nemesis.growth(options.seed)


async def experiment(options, record):
    network = Network(options.binary.resolve(), options.out, ISSUER, BANNED, 2 - options.seed % 2, options.replicas)
    record["troubles"], connections = network.troubles, []
    async with aiohttp.ClientSession() as session:
        try:
            await network.start()
            for node, ledger in zip(network.groups["gateway"], [*MONEY, TICKETS]):
                connections += [Connection(session, node.id, node.url("rpc"), record["calls"], followed)
                                for followed in (ledger, None, None, None)]
            clients = Clients(connections[:], options.seed, record)
            connections.append(flooded := Connection(session, node.id, node.url("rpc"), [], None))
            await clients.open()
            watcher = asyncio.create_task(watch_machine(record["machine"]))
            faults = asyncio.create_task(harm(Nemesis(network, clients.health, record["faults"]), clients, options))
            clients.spawn(clients.flood(flooded, faults))
            clients.spawn(clients.crowd(faults))
            await clients.load(options.rate, faults)
            await faults
            watcher.cancel()
            await clients.close()
        finally:
            for connection in connections:
                connection.task.cancel()
            await network.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("binary", type=Path, nargs="?", help="the superbuilder command")
    source.add_argument("--record", type=Path, help="only check this saved record")
    parser.add_argument("--seed", type=int, default=1, help="an even one runs two builder groups")
    parser.add_argument("--replicas", type=int, choices=(3, 5), default=3, help="of each ledger and builder group")
    parser.add_argument("--seconds", type=int, default=60, help="of the storm; the failovers take half as long")
    parser.add_argument("--rate", type=int, default=400, help="new bundles a second")
    parser.add_argument("--out", type=Path, help="a new folder for the record and the nodes' logs")
    options = parser.parse_args()
    gc.disable()  # The record only grows, and a collector's pauses would count as the network's.
    if not options.record:
        options.out = options.out or Path(tempfile.mkdtemp(prefix="independent-"))
        options.out.mkdir(parents=True, exist_ok=True)
        options.record = options.out / "record.json"
        record = {"issuer": ISSUER, "banned": BANNED, "bundles": {}, "calls": [], "faults": [], "machine": [],
                  "last": {}, "chains": {}}
        try:
            asyncio.run(experiment(options, record))
        finally:
            options.record.write_text(json.dumps(record))
            print(f"record: {options.record}", *record.get("troubles", []), sep="\n")
    return report(json.loads(options.record.read_text()))


if __name__ == "__main__":
    sys.exit(main())
