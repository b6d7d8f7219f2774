"""JSON-RPC by `POST`, recorded as in gateways.py. Calls that are made at one moment share a JSON-RPC batch, unless they may wait."""

import asyncio
import itertools
import time
from collections.abc import Callable
from typing import Any

import aiohttp
from gateways import CALL_LIMIT_S
from network import Node

Json = dict[str, Any]
BATCH_CALLS, GATHER_S, DOWN_S = 100, 0.005, 0.2


class Posts:
    def __init__(self, session: aiohttp.ClientSession, gateway: Node, calls: list[Json]) -> None:
        self.session, self.url, self.gateway, self.calls = session, gateway.url("rpc"), gateway.id, calls
        self.numbers, self.failed_at, self.outcomes = itertools.count(), 0.0, None
        self.batch: tuple[list[Json], asyncio.Task[dict[int, Json]]] | None = None

    @property
    def socket(self) -> bool:
        return time.time() > self.failed_at + DOWN_S

    async def post(self, body: Json | list[Json]) -> dict[int, Json]:
        try:
            async with asyncio.timeout(CALL_LIMIT_S), self.session.post(self.url, json=body) as response:
                answers = await response.json()
                return {answer["id"]: answer for answer in (answers if isinstance(answers, list) else [answers])}
        except (aiohttp.ClientError, OSError):
            self.failed_at = time.time()
            return {}

    async def post_soon(self, requests: list[Json]) -> dict[int, Json]:
        await asyncio.sleep(GATHER_S)
        if self.batch and self.batch[0] is requests:
            self.batch = None
        return await self.post(requests)

    async def post_together(self, request: Json) -> dict[int, Json]:
        if not self.batch or len(self.batch[0]) == BATCH_CALLS:
            requests: list[Json] = []
            self.batch = requests, asyncio.create_task(self.post_soon(requests))
        self.batch[0].append(request)
        return await asyncio.shield(self.batch[1])

    async def call(self, method: str, annotate: Callable[[Json], None] | None = None, /, **params: Any) -> Json:
        number, start, answer = next(self.numbers), time.time(), {}
        request = {"jsonrpc": "2.0", "id": number, "method": method, "params": params}
        is_quick = method in ("sb_getStatus", "sb_getBalance", "sb_getEvent", "sb_getTickets", "sb_getPart")
        try:
            answer = (await (self.post_together(request) if is_quick else self.post(request))).get(number, {})
        finally:
            call = {"method": method, "params": params, "gateway": self.gateway, "connection": 0, "start": start, "end": time.time()}
            call |= {key: answer[key] for key in ("result", "error") if key in answer}
            if annotate:
                annotate(call)
            self.calls.append(call)
        return call
