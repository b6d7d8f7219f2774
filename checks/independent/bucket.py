"""A small S3 store on loopback, which can fail in several ways. It checks no credentials."""

import asyncio
import os
import random
import socket

from aiohttp import web
from network import Network

NAME, ADDRESS = "old", "127.2.0.1"  # `dial.c` lets nodes reach it directly.
KEEP_BYTES = 20_000
STAMPS = {"ETag": '"0"', "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
MOODS = ["down", "hung", "slow", "flaky", "empty", "damaged", "swapped", "forgetful"]


class Bucket:
    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}
        self.mood, self.dice = "well", random.Random(0)

    def announce(self) -> None:
        """To the processes that start from now on."""
        self.socket = socket.create_server((ADDRESS, 0))
        os.environ.update(AWS_ACCESS_KEY_ID="any", AWS_SECRET_ACCESS_KEY="any", AWS_REGION="any")
        os.environ["AWS_ENDPOINT_URL"] = f"http://{ADDRESS}:{self.socket.getsockname()[1]}"

    async def serve(self, network: Network) -> None:
        """Names itself as the store of a running network."""
        application = web.Application(client_max_size=2**28)
        application.router.add_route("*", "/{path:.*}", self.answer)
        await (runner := web.AppRunner(application)).setup()
        await web.SockSite(runner, self.socket).start()
        with open(network.operator / "network.toml", "a") as file:
            file.write(f'\n[history]\nstore = "s3://{NAME}/independent"\nkeep_bytes = {KEEP_BYTES}\n')
        network.edit("keep_bytes", KEEP_BYTES)
        await network.change("finish")

    def listing(self, prefix: str) -> str:
        row = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        rows = (row.format(key, len(content)) for key, content in sorted(self.objects.items()) if key.startswith(prefix))
        return f"<ListBucketResult>{''.join(rows)}</ListBucketResult>"

    async def answer(self, request: web.Request) -> web.Response:
        key, body = request.path.removeprefix(f"/{NAME}").lstrip("/"), await request.read()
        await asyncio.sleep(self.dice.uniform(0, 3) if self.mood == "slow" else 0)
        while self.mood == "hung":
            await asyncio.sleep(0.1)
        if self.mood == "down" or self.mood == "flaky" and self.dice.random() < 0.5:
            return web.Response(status=503)
        if request.method == "PUT":
            self.objects |= {} if self.mood == "forgetful" else {key: body}
            return web.Response(headers=STAMPS)
        if not key:
            return web.Response(text=self.listing(request.query.get("prefix", "")))
        if key not in self.objects or self.mood == "empty":
            return web.Response(status=404)
        content = self.objects[self.dice.choice(list(self.objects)) if self.mood == "swapped" else key]
        first, end, _ = request.http_range.indices(len(content))
        if (piece := bytearray(content[first:end])) and self.mood == "damaged":
            piece[self.dice.randrange(len(piece))] ^= 1
        if "Range" not in request.headers:
            return web.Response(body=piece, headers=STAMPS)
        return web.Response(body=piece, status=206, headers=STAMPS | {"Content-Range": f"bytes {first}-{end - 1}/{len(content)}"})
