"""A process that carries the TCP connections to one group's nodes, and holds back the bytes of whichever way is cut.

Each line of input gives new routes and says which ways are cut, and is answered once that is so."""
import asyncio
import json
import sys
from collections import defaultdict
from functools import partial

cut_ways, ends, listeners = set(), set(), defaultdict(list)


class End(asyncio.Protocol):
    """The proxy's end of a connection with the node `way[0]`. What arrives here is for `way[1]`."""

    def __init__(self, way, other=None, destination=None):
        self.way, self.other, self.destination, self.congested = way, other, destination, False

    def connection_made(self, transport):
        self.transport = transport
        ends.add(self)
        if self.other:
            self.other.other = self
            self.other.regulate()
        else:
            self.dialling = asyncio.create_task(self.dial())
        self.regulate()

    async def dial(self):
        try:
            await asyncio.get_running_loop().create_connection(partial(End, self.way[::-1], self), *self.destination)
        except OSError:
            self.transport.abort()

    def regulate(self):
        if self.other and not self.other.congested and self.way not in cut_ways:
            self.transport.resume_reading()
        else:
            self.transport.pause_reading()

    def congest(self, congested):
        self.congested = congested
        self.other.regulate()

    def pause_writing(self): self.congest(True)
    def resume_writing(self): self.congest(False)

    def data_received(self, data):
        if not self.other.transport.is_closing():
            self.other.transport.write(data)

    def connection_lost(self, _error):
        ends.remove(self)
        if self.other:
            self.other.transport.close()


async def main():
    loop, commands = asyncio.get_running_loop(), asyncio.StreamReader(limit=2**20)
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(commands), sys.stdin)
    async for line in commands:
        command = json.loads(line)
        cut_ways.clear()
        cut_ways.update(map(tuple, command["cut"]))
        for listener in (listener for place in command.get("vacated", []) for listener in listeners.pop(tuple(place), [])):
            listener.close()
        for route in command["routes"]:
            listeners[tuple(route["to"])].append(await loop.create_server(partial(End, tuple(route["way"]), destination=route["to"]), *route["at"]))
        for end in list(ends):
            if list(end.way) in command["reset"]:
                end.transport.abort()
            end.regulate()
        print(flush=True)


if __name__ == "__main__":
    asyncio.run(main())
