"""Puts a proxy between every two nodes, so that any of them can be cut off from any other, in one direction or both."""
import asyncio
import json
import sys
from collections import Counter
from pathlib import Path


class Cables:
    def __init__(self):
        self.proxies, self.plugged, self.cuts, self.turn = {}, [], Counter(), asyncio.Lock()

    async def plug(self, nodes):
        """Lays the ways between these nodes and all others. `dial.c` leads each node to its own, whatever its network file says."""
        async with self.turn:
            self.plugged += nodes
            for group in {node.group for node in nodes} - set(self.proxies):
                self.proxies[group] = await asyncio.create_subprocess_exec(
                    sys.executable, Path(__file__).with_name("proxy.py"), stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE)
            await asyncio.gather(*(tell(proxy, {"cut": list(self.cuts), "reset": [], "routes": [
                route(caller, node) for caller in self.plugged for node in self.plugged
                if node.group == group and node is not caller and (node in nodes or caller in nodes)]}) for group, proxy in self.proxies.items()))

    async def unplug(self, node):
        """Frees the ways to a revoked node, whose ports a new one takes."""
        async with self.turn:
            self.plugged.remove(node)
            await tell(self.proxies[node.group], {"cut": list(self.cuts), "reset": [], "routes": [], "vacated": [place(node)]})

    async def cut(self, ways):
        self.cuts += Counter(ways)
        await self.publish(reset=[])

    async def mend(self, ways, reset):
        """What was held back arrives late, or with `reset` is lost with its connection."""
        self.cuts -= Counter(ways)
        await self.publish(reset=ways if reset else [])

    async def publish(self, reset):
        async with self.turn:
            await asyncio.gather(*(tell(proxy, {"cut": list(self.cuts), "reset": reset, "routes": []}) for proxy in self.proxies.values()))

    async def stop(self):
        for proxy in self.proxies.values():
            proxy.kill()
            await proxy.wait()


def place(node): return node.ports["address"], node.ports["peer_port"]


def route(caller, node):
    address, port = place(node)
    return {"way": [caller.id, node.id], "at": [f"127.1.{caller.number}.{address.split('.')[-1]}", port], "to": [address, port]}


async def tell(proxy, command):
    proxy.stdin.write(f"{json.dumps(command)}\n".encode())
    assert await proxy.stdout.readline(), "a proxy has stopped"


def one_way(senders, receivers): return [(sender.id, receiver.id) for sender in senders for receiver in receivers]
def both_ways(some, others): return one_way(some, others) + one_way(others, some)
