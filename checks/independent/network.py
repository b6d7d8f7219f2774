"""A network of real processes on loopback, and the nemesis that harms them."""
import asyncio
import itertools
import random
import shutil
import signal
import socket
import subprocess
import time
import tomllib

import aiohttp

from wire import NETWORK

ADDRESSES = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
RECOVERY_LIMIT_S = 60
FAULTS_AT_ONCE = 3
STRAND_ATTEMPTS = 12


def free_ports(count):
    while True:
        base = random.SystemRandom().randrange(10_000, 30_000)
        try:
            for place in itertools.product(ADDRESSES, range(base, base + count)):
                socket.create_server(place).close()
            return base
        except OSError:
            continue


class Node:
    def __init__(self, binary, config, ports, troubles):
        self.binary, self.config, self.data, self.troubles = binary, config, config.parent / "data", troubles
        self.id = tomllib.loads(config.read_text())["id"]
        self.ports, self.process = ports[self.id], None

    def start(self):
        with open(self.config.parent / "node.log", "ab") as log:
            self.process = subprocess.Popen([self.binary, "node", "--config", self.config], stdout=log, stderr=log)

    def url(self, port): return f"http://{self.ports['address']}:{self.ports[port + '_port']}"
    def pause(self): self.process.send_signal(signal.SIGSTOP)
    def resume(self): self.process.send_signal(signal.SIGCONT)

    async def kill(self):
        if self.process.poll() is not None:
            self.troubles.append(f"{self.id} stopped by itself, with status {self.process.returncode}")
        self.process.kill()
        await asyncio.to_thread(self.process.wait)

    async def is_ready(self):
        try:
            async with aiohttp.request("GET", self.url("monitor") + "/readyz", timeout=aiohttp.ClientTimeout(total=2)) as answer:
                return answer.status == 200
        except (aiohttp.ClientError, TimeoutError):
            return False


class Network:
    def __init__(self, binary, folder, issuer, banned, builder_groups):
        self.troubles, self.groups = [], {}
        hosts = "".join(f'[[host]]\nname = "h{number}"\naddress = "{address}"\n' for number, address in enumerate(ADDRESSES))
        (folder / "description.toml").write_text(
            f'issuer = "{issuer}"\n[network]\nname = "{NETWORK}"\nbuilder_groups = {builder_groups}\ngateways = 3\n'
            "ledgers = { payments = 2, ticketing = 1, marketplace = 1, loyalty = 1 }\n"
            f'[hosts]\nbase_port = {free_ports(40)}\nexpose = ["rpc", "monitor"]\n{hosts}')
        for arguments in [["init", "description.toml", "--out", "network"],
                          *(["host", f"network/hosts/h{number}", "--found", "--no-start"] for number in range(3))]:
            subprocess.run([binary, *arguments], cwd=folder, check=True, stdout=subprocess.DEVNULL)
        ports = tomllib.loads((folder / "network/operator/network.toml").read_text())["nodes"]
        policies = {"ticketing-0": f'deny = ["{banned}"]\norder = "reversed"', "marketplace-0": "not_now_percent = 10"}
        for config in sorted(folder.glob("network/hosts/*/nodes/*/node.toml"), key=lambda path: path.parent.name):
            node = Node(binary, config, ports, self.troubles)
            group = node.id.split("/")[0]
            self.groups.setdefault(group, []).append(node)
            if group in policies:
                config.write_text(f"{config.read_text()}\n[policy]\n{policies[group]}\n")
        self.nodes = [node for nodes in self.groups.values() for node in nodes]

    async def recovered(self, nodes):
        deadline = time.time() + RECOVERY_LIMIT_S
        while waiting := [node.id for node in nodes if not await node.is_ready()]:
            if time.time() > deadline:
                self.troubles.append(f"{waiting} not ready {RECOVERY_LIMIT_S} s after the last fault was undone")
                return False
            await asyncio.sleep(0.2)
        return True

    async def stop(self):
        for node in self.nodes:
            if node.process:
                await node.kill()
                shutil.rmtree(node.data, ignore_errors=True)


async def bad_moment(dice):
    """Links are open only in a slot's first few milliseconds, so most faults aim there."""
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
    """Leaves only a replica that missed the last writes and one that forgot them. They must not form a majority."""
    leader, forgetful, laggard = nodes
    laggard.pause()
    await asyncio.sleep(2)
    await crash([forgetful], dice, disk)
    leader.pause()
    laggard.resume()
    await asyncio.sleep(3)
    leader.resume()


async def strand(nodes, dice, disk, health):
    """Stops a whole builder group between a seal and its certificate, so that ledgers must carry on with parts open."""
    group = nodes[0].id.split("/")[0]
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


async def nemesis(network, health, seed, until, faults):
    """Harms a few groups at once, each only when it has wholly recovered from its last fault."""
    calm = sorted(network.groups)

    async def strike(group, dice):
        leader = (await health()).get(group, {}).get("leader")
        nodes = dice.sample(network.groups[group], 3)
        nodes.sort(key=lambda node: node.id != f"{group}/{leader}")
        whom, victims = dice.choice([("leader", nodes[:1])] * 3 + [("follower", nodes[2:])] + [("all", nodes)] * 2
                                    + [("majority", nodes[:2])])
        how = dice.choice(["pause"] * 3 + ["crash"] * 4 + ["amnesia"] + ["strand"] * 4 * group.startswith("builder"))
        disk = dice.choice(["kept", "kept", "empty", "old", "damaged"]) if how != "pause" else "kept"
        if group == "gateway":
            whom, victims, how, disk = "one", nodes[:1], dice.choice(["pause", "crash"]), "kept"
        elif how in ("amnesia", "strand"):
            whom, victims = "all", nodes
        fault = {"group": group, "what": f"{how} {whom}, disk {disk}", "nodes": [node.id for node in victims],
                 "start": time.time()}
        match how:
            case "pause": await pause(victims, dice)
            case "crash": await crash(victims, dice, disk)
            case "amnesia": await amnesia(victims, dice, disk)
            case "strand": await strand(victims, dice, disk, health)
        await asyncio.sleep(0.5)
        recovered = await network.recovered(nodes)
        faults.append(fault | {"end": time.time()})
        return recovered

    async def lane(dice):
        while await asyncio.sleep(dice.uniform(0, 2), time.time() < until):
            group = dice.choices(calm, [3 if name.startswith("builder") else 1 for name in calm])[0]
            calm.remove(group)
            if not await strike(group, dice):
                return
            calm.append(group)

    await asyncio.gather(*(lane(random.Random(f"{seed}/{number}")) for number in range(FAULTS_AT_ONCE)))
