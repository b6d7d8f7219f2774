"""Puts a proxy between every two nodes, so that any of them can be cut off from any other, in one direction or both."""
import asyncio
import json
import re
import sys
from collections import Counter
from pathlib import Path


class Cables:
    def __init__(self, nodes, network_file):
        """Gives each node a network file of its own, in which every other node has an address that only it dials."""
        self.routes, self.proxies, self.cuts, self.turn = {}, [], Counter(), asyncio.Lock()
        for caller_number, caller in enumerate(nodes, 1):
            text = network_file.read_text()
            for number, node in enumerate(nodes, 1):
                if node is not caller:
                    address, port = f"127.1.{caller_number}.{number}", node.ports["peer_port"]
                    text = text.replace(f'"{node.id}"]\naddress = "{node.ports["address"]}"', f'"{node.id}"]\naddress = "{address}"')
                    assert f'"{address}"' in text, "the network file's layout has changed"
                    self.routes.setdefault(node.group, []).append(
                        {"way": [caller.id, node.id], "at": [address, port], "to": [node.ports["address"], port]})
            caller.config.with_name("network.toml").write_text(text)
            caller.config.write_text(re.sub(r"(?m)^network = .*", 'network = "network.toml"', caller.config.read_text()))

    async def start(self):
        for routes in self.routes.values():
            self.proxies.append(await asyncio.create_subprocess_exec(
                sys.executable, Path(__file__).with_name("proxy.py"), stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE))
            await tell(self.proxies[-1], routes)

    async def cut(self, ways):
        self.cuts += Counter(ways)
        await self.publish(reset=[])

    async def mend(self, ways, reset):
        """What was held back arrives late, or with `reset` is lost with its connection."""
        self.cuts -= Counter(ways)
        await self.publish(reset=ways if reset else [])

    async def publish(self, reset):
        async with self.turn:
            await asyncio.gather(*(tell(proxy, {"cut": list(self.cuts), "reset": reset}) for proxy in self.proxies))

    async def stop(self):
        for proxy in self.proxies:
            proxy.kill()
            await proxy.wait()


async def tell(proxy, command):
    proxy.stdin.write(f"{json.dumps(command)}\n".encode())
    assert await proxy.stdout.readline(), "a proxy has stopped"


def one_way(senders, receivers): return [(sender.id, receiver.id) for sender in senders for receiver in receivers]
def both_ways(some, others): return one_way(some, others) + one_way(others, some)
