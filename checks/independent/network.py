"""A network of real processes on loopback."""
import asyncio
import itertools
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import aiohttp

from cables import Cables
from wire import NETWORK

ADDRESSES = [f"127.0.0.{number}" for number in range(1, 6)]
RECOVERY_LIMIT_S = 60
RETENTION_S = 3600  # Longer than any run, and shorter than the clocks' errors.


def free_ports(count, among):
    while True:
        base = random.SystemRandom().choice(among[:-count])
        try:
            for place in itertools.product(ADDRESSES, range(base, base + count)):
                socket.create_server(place).close()
            return base
        except OSError:
            continue


class Node:
    def __init__(self, binary, clock_library, config, ports, troubles):
        self.binary, self.config, self.data, self.troubles = binary, config, config.parent / "data", troubles
        self.id = tomllib.loads(config.read_text())["id"]
        self.group, self.ports, self.process = self.id.split("/")[0], ports[self.id], None
        self.clock = config.with_name("clock-offset")
        self.clock.write_bytes(bytes(8))
        self.environment = os.environ | {"LD_PRELOAD": str(clock_library), "CLOCK_OFFSET_FILE": str(self.clock)}

    def start(self):
        with open(self.config.parent / "node.log", "ab") as log:
            self.process = subprocess.Popen([self.binary, "node", "--config", self.config], stdout=log, stderr=log,
                                            env=self.environment)

    def set_clock(self, offset_s):
        with open(self.clock, "r+b") as file:
            file.write(offset_s.to_bytes(8, sys.byteorder, signed=True))

    def url(self, port): return f"http://{self.ports['address']}:{self.ports[port + '_port']}"
    def pause(self): self.process.send_signal(signal.SIGSTOP)
    def resume(self): self.process.send_signal(signal.SIGCONT)

    async def kill(self):
        if self.process.poll() is not None:
            self.troubles.append(f"{self.id} stopped by itself, with status {self.process.returncode}")
        self.process.kill()
        await asyncio.to_thread(self.process.wait)

    async def monitor(self, path):
        """The page's HTTP status and text, or 0 if there is no answer."""
        try:
            async with aiohttp.request("GET", self.url("monitor") + path, timeout=aiohttp.ClientTimeout(total=2)) as answer:
                return answer.status, await answer.text()
        except (aiohttp.ClientError, TimeoutError):
            return 0, ""

    async def metric(self, name):
        found = re.search(rf"(?m)^superbuilder_{name}(?:{{.*}})? (\S+)", (await self.monitor("/metrics"))[1])
        return float(found[1]) if found else None

    async def is_ready(self): return (await self.monitor("/readyz"))[0] == 200
    async def leads(self): return await self.metric("leading") == 1


class Network:
    def __init__(self, binary, folder, issuer, banned, builder_groups, replicas, ports):
        self.binary, self.replicas, self.troubles, self.groups, self.nodes = binary, replicas, [], {}, []
        self.operator, self.admin_log, self.clock_library = (folder.resolve() / name for name in ("network/operator", "admin.log", "clock.so"))
        self.admin_log.touch()
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", self.clock_library, Path(__file__).with_name("clock.c"), "-ldl"], check=True)
        hosts = "".join(f'[[host]]\nname = "h{number}"\naddress = "{address}"\n' for number, address in enumerate(ADDRESSES[:replicas]))
        (folder / "description.toml").write_text(
            f'issuer = "{issuer}"\n[network]\nname = "{NETWORK}"\nbuilder_groups = {builder_groups}\ngateways = 3\n'
            f"replicas = {replicas}\nretention_s = {RETENTION_S}\nledgers = {{ payments = 2, ticketing = 1, marketplace = 1, loyalty = 2 }}\n"
            f'[hosts]\nbase_port = {free_ports(48, ports)}\nexpose = ["rpc", "monitor"]\n{hosts}')
        for arguments in [["init", "description.toml", "--out", "network"],
                          *(["host", f"network/hosts/h{number}", "--found", "--no-start"] for number in range(replicas))]:
            subprocess.run([binary, *arguments], cwd=folder, check=True, stdout=subprocess.DEVNULL)
        self.find_new_nodes()
        policies = {"ticketing-0": f'deny = ["{banned}"]\norder = "reversed"', "marketplace-0": "not_now_percent = 10",
                    "loyalty-1": "block_size = { singles = 20, parts = 10 }"}
        for group, policy in policies.items():
            for node in self.groups[group]:
                node.config.write_text(f"{node.config.read_text()}\n[policy]\n{policy}\n")
        self.cables = Cables(self.nodes, self.operator / "network.toml")

    def find_new_nodes(self):
        ports, known = tomllib.loads((self.operator / "network.toml").read_text())["nodes"], {node.config for node in self.nodes}
        configs = sorted(set(self.operator.parent.glob("hosts/*/nodes/*/node.toml")) - known, key=lambda path: path.parent.name)
        for node in (new := [Node(self.binary, self.clock_library, config, ports, self.troubles) for config in configs]):
            self.groups.setdefault(node.group, []).append(node)
        self.nodes += new
        return new

    async def start(self):
        await self.cables.start()
        for node in self.nodes:
            node.start()
        assert await self.recovered(self.nodes), "the network did not start"

    async def admin(self, *arguments):
        with open(self.admin_log, "ab") as log:
            return await asyncio.create_subprocess_exec(
                self.binary, "admin", "--operator", self.operator, "--patience-s", "10", *arguments, stdout=log, stderr=log)

    async def status(self):
        """The exit status and the text of `superbuilder status`."""
        command = await asyncio.create_subprocess_exec(self.binary, "status", "--operator", self.operator,
                                                       stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        text, _ = await command.communicate()
        return command.returncode, text.decode()

    async def make_leader(self, node):
        if await (await self.admin("lead", node.id)).wait():
            self.troubles.append(f"{node.id} is ready, and could not be made to lead")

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
        await self.cables.stop()
