"""A process that speaks for a lying group. It has both ends' certificates, and tampers with the messages that the group sends to others.

It knows only that a message comes after four bytes of length, and that numbers in it are varints. It has no group's key, so it signs no lie.
Its input is one line of routes, and then each line gives the share of messages to lie in. Each is answered with the number of lies so far."""
import asyncio
import json
import random
import ssl
import sys
from collections import deque
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from doors import load

BOUNDS = [0, 1, 255, 2**31, 2**32 - 1, 2**40, 2**53, 2**63 - 1, 2**63, 2**64 - 1000, 2**64 - 1]
dice, overheard, state = random.Random(), deque(maxlen=2000), {"share": 0, "lies": 0}


def varint(number): return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def distort(message):
    at = dice.choice([dice.randrange(len(message)), dice.randrange(min(len(message), 24)), len(message) - 1 - dice.randrange(min(len(message), 48))])
    end = next((place for place in range(at, len(message)) if message[place] < 128), at) + 1
    number, other = sum((byte & 127) << 7 * place for place, byte in enumerate(message[at:end])), dice.choice(overheard)
    return dice.choice([
        *[message[:at] + varint(dice.choice(BOUNDS)) + message[end:]] * 4,
        *[message[:at] + varint(abs(number + dice.choice([-1, 1]) * dice.choice([1, 2, 1000, 10**8]))) + message[end:]] * 4,
        message[:at] + bytes([message[at] ^ 1 << dice.randrange(8)]) + message[at + 1:], message[:at] + other[at:], other, message[:at]])


def say(writer, message):
    if not writer.is_closing():
        writer.write(len(message).to_bytes(4, "little") + message)


async def lie(reader, writer):
    while True:
        overheard.append(message := await reader.readexactly(int.from_bytes(await reader.readexactly(4), "little")))
        if not message or dice.random() >= state["share"]:
            say(writer, message)
            continue
        state["lies"] += 1
        for delay_s, words in dice.choice([[(0, distort(message))]] * 4 + [[(0, distort(message)), (0, message)]] * 4 + [[], [(dice.uniform(0, 3), message)], [(0, message)] * 2]):
            asyncio.get_running_loop().call_later(delay_s, say, writer, words) if delay_s else say(writer, words)


async def repeat(reader, writer):
    while data := await reader.read(2**16):
        writer.write(data)


def context(side, certificate, protocols):
    made = ssl.SSLContext(side)
    made.check_hostname, made.verify_mode = False, ssl.CERT_NONE
    made.set_alpn_protocols(protocols)
    load(made, Path(certificate))
    return made


async def carry(route, reader, writer):
    heard = writer.get_extra_info("ssl_object")
    tls = heard and context(ssl.PROTOCOL_TLS_CLIENT, route["speaker"], [heard.selected_alpn_protocol()])
    with closing(writer), suppress(OSError):
        back, onward = await asyncio.open_connection(*route["to"], ssl=tls)
        with closing(onward):
            ways = [asyncio.create_task(way) for way in ((lie if tls else repeat)(reader, onward), repeat(back, writer))]
            await asyncio.wait(ways, return_when=asyncio.FIRST_COMPLETED)
            for way in ways:
                way.cancel()
            await asyncio.gather(*ways, return_exceptions=True)


async def main():
    commands = asyncio.StreamReader(limit=2**20)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(commands), sys.stdin)
    setup = json.loads(await commands.readline())
    dice.seed(setup["seed"])
    for route in setup["routes"]:
        server = context(ssl.PROTOCOL_TLS_SERVER, route["hearer"], setup["protocols"]) if route["is_a_stranger"] else None
        await asyncio.start_server(partial(carry, route), *route["at"], ssl=server)
    print(0, flush=True)
    async for line in commands:
        state["share"] = json.loads(line)
        print(state["lies"], flush=True)


if __name__ == "__main__":
    asyncio.run(main())
