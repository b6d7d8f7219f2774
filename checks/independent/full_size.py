"""Tidewell's size: 12 ledgers, 50 million accounts and 8,000 tx/s, while leaders are killed. Exit status: 1 unsafe, 2 only late.

Python cannot sign so much, so `superbuilder drive` sends the load, and its record is not read. This judges the chains, and probes of its own.
Usage: .venv/bin/python full_size.py PATH_TO_BINARY NEW_FOLDER. It needs 16 GB of memory, 8 GB of disk and about 8 idle cores."""
import asyncio
import gc
import os
import random
import shutil
import subprocess
import sys
import time
import tomllib
from collections import defaultdict, deque
from pathlib import Path

import aiohttp

from clients import WALLETS, Clients, step
from gateways import Connection
from main import watch_machine
from network import ADDRESSES, MONITORS, fetch, free_ports
from wire import NETWORK, Wallet, hashed, header_hash, hexed, is_signed, ledgers_of, links_in, text, u64

SCENARIO = Path(__file__).parents[2] / "scenarios/tidewell.toml"
WALLET = Wallet("issuer", hashed(text("wallet"), u64(1), text("issuer"), u64(0)))  # As a scenario of seed 1 derives it.
ISSUER = WALLET.address
RATE, CALM_S, FAULTS_S, SIGNING_S = 8000, 30, 30, 40
P99_S, P99_IN_FAULTS_S = 1.1, 1.5  # The scenario's own bound for the README's "about 1.0 s", and the README's.


class Network:
    def __init__(self, binary, folder):
        self.binary, self.processes, hosts = binary, {}, range(3)
        (folder / "description.toml").write_text(
            f'issuer = "{ISSUER}"\n[network]\nname = "{NETWORK}"\n[hosts]\nbase_port = {free_ports(96, range(9000, 9900))}\nexpose = ["rpc", "monitor"]\n'
            + "".join(f'[[host]]\nname = "h{number}"\naddress = "{ADDRESSES[number]}"\n' for number in hosts))
        for arguments in [["init", "description.toml", "--out", "network", "--scenario", SCENARIO, "--set", "seed=1"],
                          *(["host", f"network/hosts/h{number}", "--found", "--no-start"] for number in hosts)]:
            subprocess.run([binary, *arguments], cwd=folder, check=True, stdout=subprocess.DEVNULL)
        self.ports = tomllib.loads((folder / "network/operator/network.toml").read_text())["nodes"]
        self.configs = {tomllib.loads(path.read_text())["id"]: path for path in folder.glob("network/hosts/*/nodes/*/node.toml")}
        self.urls = {id: f"http://{ports['address']}:{ports['rpc_port']}" for id, ports in self.ports.items() if id.startswith("gateway")}

    def start(self, id):
        with open(self.configs[id].with_name("node.log"), "ab") as log:
            self.processes[id] = subprocess.Popen([self.binary, "node", "--config", self.configs[id]], stdout=log, stderr=log)

    async def ready(self, ids):
        async with asyncio.timeout(300):
            for ports in map(self.ports.get, ids):
                while (await asyncio.get_running_loop().run_in_executor(MONITORS, fetch, ports["address"], ports["monitor_port"], "/readyz"))[0] != 200:
                    await asyncio.sleep(0.5)

    async def kill(self, id):
        self.processes[id].kill()
        await asyncio.to_thread(self.processes[id].wait)


async def probe(clients, until):
    """Singles and bundles that nothing can fail."""
    while await asyncio.sleep(0.02, time.time() < until):
        ledgers = clients.dice.sample(clients.ledgers, clients.dice.choice([1, 2, 3]))
        clients.spawn(clients.submit(clients.make([step(ledger, "grant", ISSUER, to=hexed(clients.dice.randbytes(20))) for ledger in ledgers])))


async def kill_leaders(network, clients, until):
    """The builder's each time, and a ledger's that has not been harmed yet."""
    for ledger in clients.dice.sample(clients.ledgers, len(clients.ledgers)):
        health = await clients.health()
        await asyncio.sleep(1 - time.time() % 1 + clients.dice.uniform(0, 0.04))
        victims = [f"{group}/{health[group]['leader']}" for group in ("builder-0", ledger) if health.get(group, {}).get("leader") is not None]
        await asyncio.gather(*map(network.kill, victims))
        clients.record["killed"] += victims
        await asyncio.sleep(2)
        for id in victims:
            network.start(id)
        await asyncio.gather(network.ready(victims[:1]), asyncio.sleep(3))
        if time.time() > until:
            return


async def experiment(binary, folder, record):
    network, drive = Network(binary, folder), None
    try:
        for id in network.configs:
            network.start(id)
        await network.ready(network.configs)
        async with aiohttp.ClientSession() as session:
            clients = Clients([Connection(session, id, url, record["calls"], None) for id, url in network.urls.items()], random.random(), record)
            record["network"] = (await clients.insist("sb_getNetwork"))["network"]
            clients.ledgers, start = [ledger["name"] for ledger in record["network"]["ledgers"]], int(time.time()) + SIGNING_S
            drive = subprocess.Popen([binary, "drive", SCENARIO, "--set", "seed=1", "--start-at", str(start), "--record", folder / "driven",
                                      "--gateway", ",".join(network.urls.values())], stdout=subprocess.DEVNULL)
            await asyncio.sleep(start + 5 - time.time())
            record["start"], end, watcher = start + 5, start + 5 + CALM_S + FAULTS_S, asyncio.create_task(watch_machine(record["machine"]))
            await asyncio.gather(probe(clients, end), after(CALM_S, kill_leaders(network, clients, end - 5)))
            watcher.cancel()
            await asyncio.to_thread(drive.wait)
            await network.ready(network.configs)
            await asyncio.sleep(5)
            for first in range(0, len(clients.ids), 1000):
                record["last"] |= {item["result"]["id"]: item["result"] for item in await clients.insist("sb_getStatuses", ids=clients.ids[first:first + 1000])}
            for connection in clients.connections:
                connection.calls = deque(maxlen=1)
            for ledger in clients.ledgers:
                for height in range(1, (await clients.insist("sb_getHead", ledger=ledger))["height"] + 1):
                    record["chains"].setdefault(ledger, []).append(outline(await clients.insist("sb_getBlock", ledger=ledger, height=height)))
            record["troubles"] += [f"{id} stopped by itself" for id, process in network.processes.items() if process.poll() is not None]
            for connection in clients.connections:
                connection.task.cancel()
    finally:
        for process in [*network.processes.values(), *[drive] * bool(drive)]:
            process.kill()
            process.wait()
        for bulky in [folder / "driven", *(config.with_name("data") for config in network.configs.values())]:
            shutil.rmtree(bulky, ignore_errors=True)


async def after(wait_s, coroutine):
    await asyncio.sleep(wait_s)
    await coroutine


def outline(block):
    """The seal, and of each part its id, its ledgers and its link, which is None in the own section."""
    links = {group: (group, link["number"], link["slot"]) for group, link in links_in(block["seal"]["header"]).items()}
    sections = [(None, block["own"])] + [(links[section["group"]], section["committed"]) for section in block["linked"]]
    return block["seal"], [(part["id"], tuple(ledgers_of(part["bundle"])), link) for link, parts in sections for part in parts]


def places(record):
    found = defaultdict(list)
    for ledger, chain in record["chains"].items():
        for id, ledgers, link in (part for _, parts in chain for part in parts):
            found[id, ledgers].append((ledger, link))
    return found


def whole_and_once(record):
    for (id, ledgers), found in places(record).items():
        link = found[0][1]
        if sorted(found, key=str) != sorted(((ledger, link) for ledger in ledgers), key=str) or bool(link) != (len(ledgers) > 1):
            yield f"{id} touches {ledgers}, and is in {found}"


def chains_are_sound(record):
    keys = {ledger["name"]: ledger["key"] for ledger in record["network"]["ledgers"]}
    for ledger, chain in record["chains"].items():
        for (parent, _), (seal, _) in zip(chain, chain[1:]):
            if (seal["header"]["parent"] != parent["hash"] or seal["header"]["slot"] <= parent["header"]["slot"]
                    or header_hash(seal["header"]) != seal["hash"] or not is_signed(keys[ledger], seal["hash"], seal["signature"])):
                yield f"{ledger} block {seal['header']['height']} does not follow its parent, or does not match its seal"


def probes(record):
    """By id: when it was first sent, whether it was acknowledged or refused, and when it was first heard to be applied."""
    seen = {id: {"refused": False, "saved": False} for id in record["bundles"]}
    for call in record["calls"]:
        answer = call["result"][0] if isinstance(call.get("result"), list) and "bundle" in call else call
        if "bundle" in call:
            seen[call["bundle"]].setdefault("sent", call["start"])
            seen[call["bundle"]]["saved"] |= "result" in answer
            seen[call["bundle"]]["refused"] |= answer.get("error", {}).get("code") == 1013
        elif call["method"] == "sb_waitForOutcome" and call.get("result", {}).get("status") == 200:
            seen[call["params"]["id"]].setdefault("applied", call["end"])
    return seen


def probes_are_kept(record):
    landed = {id for id, _ in places(record)}
    yield from record["troubles"]
    for id, seen in probes(record).items():
        if (record["last"][id]["status"] == 200) != (id in landed) or seen["saved"] and id not in landed:
            yield f"{id} was {seen}, ends as {record['last'][id]}, and is {'in a' if id in landed else 'in no'} chain"


def waits(record, in_faults):
    return sorted(seen["applied"] - seen["sent"] for seen in probes(record).values() if "applied" in seen and (seen["sent"] > record["start"] + CALM_S - 2) == in_faults)


def rates(record):
    """How many transactions landed in a second, and how many of them were bundles."""
    ids = {id: link for chain in record["chains"].values() for seal, parts in chain for id, _, link in parts
           if record["start"] <= seal["header"]["slot"] < record["start"] + CALM_S + FAULTS_S}
    return len(ids) / (CALM_S + FAULTS_S), sum(map(bool, ids.values())) / (CALM_S + FAULTS_S)


def keeps_up(record):
    """A second's worth may fall outside the minute."""
    if rates(record)[0] < RATE * 0.98:
        yield f"only {rates(record)[0]:.0f} landed in a second"
    if refused := sum(seen["refused"] for seen in probes(record).values()):
        yield f"{refused} probes were refused as overloaded"
    for in_faults, limit_s in ((False, P99_S), (True, P99_IN_FAULTS_S)):
        if (p99_s := (found := waits(record, in_faults))[len(found) * 99 // 100]) > limit_s:
            yield f"the p99 {'with' if in_faults else 'without'} faults is {p99_s:.2f} s"


def a_busy_block(record): return max((block for chain in record["chains"].values() for block in chain), key=lambda block: sum(bool(part[2]) for part in block[1]))
def a_part_is_missing(record): a_busy_block(record)[1].pop()
def a_part_lands_twice(record): a_busy_block(record)[1].append(a_busy_block(record)[1][0])
def a_block_is_altered(record): a_busy_block(record)[0]["header"]["slot"] += 1
def a_probe_is_lost(record): next(last for last in record["last"].values() if last["status"] == 200)["status"] = 0


def answers_come_late(record):
    for call in record["calls"]:
        call["end"] += 1


LIES = {whole_and_once: [a_part_is_missing, a_part_lands_twice], chains_are_sound: [a_block_is_altered], probes_are_kept: [a_probe_is_lost], keeps_up: [answers_come_late]}


def catches(check, lie, record, before):
    if not (child := os.fork()):
        lie(record)
        os._exit(0 if set(check(record)) - set(before) else 1)
    return not os.waitpid(child, 0)[1]


def main(binary, folder):
    gc.disable()
    WALLETS[ISSUER] = WALLET
    record = {"bundles": {}, "calls": [], "machine": [], "last": {}, "chains": {}, "troubles": [], "killed": []}
    folder.mkdir(parents=True)
    asyncio.run(experiment(binary, folder, record))
    print("{:.0f} landed in a second, {:.0f} of them bundles; killed:".format(*rates(record)), *record["killed"])
    for in_faults in (False, True):
        print(f"{len(found := waits(record, in_faults))} probes {'with' if in_faults else 'without'} faults: p99 {found[len(found) * 99 // 100]:.2f} s, longest {found[-1]:.2f} s")
    print(f"the load was up to {max(sample['load'] for sample in record['machine']):.0f}, and the checker up to {max(sample['late_s'] for sample in record['machine']):.2f} s late")
    failed = set()
    for check, lies in LIES.items():
        found = list(check(record))
        missed = [lie.__name__ for lie in lies if not catches(check, lie, record, found)]
        print(f"  {check.__name__:20} {'BROKEN' if found else 'kept':8} {f'MUTATION NOT CAUGHT: {missed}' if missed else f'mutations caught: {len(lies)}'}", *found[:4], sep="\n      ")
        failed |= {check} if found or missed else set()
    return 1 if failed - {keeps_up} else 2 if failed else 0


if __name__ == "__main__":
    sys.exit(main(*(Path(argument).resolve() for argument in sys.argv[1:])))
