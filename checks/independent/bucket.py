"""A small S3 store on loopback, whose two buckets fail together in several ways. It checks no credentials."""

import asyncio
import os
import random
import socket
from collections import defaultdict

from aiohttp import web
from network import Network

NAME, MIRROR, ADDRESS = "old", "mirror", "127.2.0.1"  # `dial.c` lets nodes reach it directly.
KEEP_BYTES = 20_000
STAMPS = {"ETag": '"0"', "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
MOODS = ["down", "hung", "slow", "flaky", "empty", "damaged", "swapped", "forgetful"]


class Bucket:
    def __init__(self) -> None:
        self.objects = defaultdict[str, dict[str, bytes]](dict)  # By bucket and key.
        self.mood, self.dice = "well", random.Random(0)

    def announce(self) -> None:
        """To the processes that start from now on."""
        self.socket = socket.create_server((ADDRESS, 0))
        os.environ.update(AWS_ACCESS_KEY_ID="any", AWS_SECRET_ACCESS_KEY="any", AWS_REGION="any")
        os.environ["AWS_ENDPOINT_URL"] = f"http://{ADDRESS}:{self.socket.getsockname()[1]}"

    async def serve(self, network: Network) -> None:
        """Names itself as the store and the mirror of a running network."""
        application = web.Application(client_max_size=2**28)
        application.router.add_route("*", "/{path:.*}", self.answer)
        await (runner := web.AppRunner(application)).setup()
        await web.SockSite(runner, self.socket).start()
        with open(network.operator / "network.toml", "a") as file:
            file.write(f'\n[history]\nstore = "s3://{NAME}/independent"\nmirror = "s3://{MIRROR}/independent"\nkeep_bytes = {KEEP_BYTES}\n')
        network.edit("keep_bytes", KEEP_BYTES)
        await network.change("finish")

    def listing(self, bucket: str, prefix: str) -> str:
        row = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        rows = (row.format(key, len(content)) for key, content in sorted(self.objects[bucket].items()) if key.startswith(prefix))
        return f"<ListBucketResult>{''.join(rows)}</ListBucketResult>"

    async def answer(self, request: web.Request) -> web.Response:
        (bucket, _, key), body = request.path.lstrip("/").partition("/"), await request.read()
        await asyncio.sleep(self.dice.uniform(0, 3) if self.mood == "slow" else 0)
        while self.mood == "hung":
            await asyncio.sleep(0.1)
        if self.mood == "down" or self.mood == "flaky" and self.dice.random() < 0.5:
            return web.Response(status=503)
        objects = self.objects[bucket]
        if request.method == "PUT":
            objects |= {} if self.mood == "forgetful" else {key: body}
            return web.Response(headers=STAMPS)
        if not key:
            return web.Response(text=self.listing(bucket, request.query.get("prefix", "")))
        if key not in objects or self.mood == "empty":
            return web.Response(status=404)
        content = objects[self.dice.choice(list(objects)) if self.mood == "swapped" else key]
        first, end, _ = request.http_range.indices(len(content))
        if (piece := bytearray(content[first:end])) and self.mood == "damaged":
            piece[self.dice.randrange(len(piece))] ^= 1
        if "Range" not in request.headers:
            return web.Response(body=piece, headers=STAMPS)
        return web.Response(body=piece, status=206, headers=STAMPS | {"Content-Range": f"bytes {first}-{end - 1}/{len(content)}"})
