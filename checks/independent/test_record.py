"""A call that the end of a trial cancels was sent all the same, so the record must say what it was about."""
import asyncio
import unittest
from unittest.mock import patch

import aiohttp
from aiohttp import test_utils, web

import wallets
from clients import ISSUER, MONEY, SELLER, Clients
from gateways import Connection


class CancelledCalls(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        async def never_answer(request):
            await (socket := web.WebSocketResponse()).prepare(request)
            async for frame in socket:
                self.heard.put_nowait(frame.json())
            return socket

        (app := web.Application()).router.add_get("/", never_answer)
        self.heard, self.record = asyncio.Queue(), {"bundles": {}, "calls": []}
        server, session = await self.enterAsyncContext(test_utils.TestServer(app)), await self.enterAsyncContext(aiohttp.ClientSession())
        self.connection = Connection(session, "gateway/0", server.make_url("/"), self.record["calls"], None)
        self.addCleanup(self.connection.task.cancel)
        self.clients = Clients([self.connection], 1, self.record)
        self.clients.ledgers, self.steps = MONEY, [self.clients.transfer(MONEY[0], ISSUER, SELLER)]
        await self.heard.get()  # Its subscription.

    async def cancel_once_heard(self, coroutine):
        task = asyncio.create_task(coroutine)
        await self.heard.get()
        task.cancel()
        await asyncio.wait([task])

    def assert_all_were_sent(self):
        self.assertEqual([call["bundle"] for call in self.record["calls"] if "bundle" in call], self.clients.ids)

    async def test_a_send_alone_and_with_a_subscription(self):
        for throw in (0, 0.9):
            with patch.object(self.clients.dice, "random", return_value=throw):
                await self.cancel_once_heard(self.clients.send(self.clients.make(self.steps), self.connection))
        self.assert_all_were_sent()

    async def test_a_relay(self):
        await self.cancel_once_heard(wallets.send_in_order(self.clients, [self.steps] * 3))
        self.assert_all_were_sent()

    async def test_a_cancellation(self):
        await self.cancel_once_heard(self.clients.cancel(self.clients.make(self.steps)))
        self.assertTrue(self.record["calls"][-1].get("genuine"))
