"""JSON-RPC over WebSockets. Every call and notification is recorded, with the times at which it began and ended."""
import asyncio
import itertools
import json
import time

import aiohttp

CALL_LIMIT_S = 8


def noting(**notes): return lambda call: call.update(notes)


class Connection:
    def __init__(self, session, gateway, url, calls, followed_ledger):
        self.gateway, self.calls, self.socket, self.outcomes = gateway, calls, None, None
        self.answers, self.numbers = {}, itertools.count()
        self.task = asyncio.create_task(self.keep_open(session, url, followed_ledger))

    async def keep_open(self, session, url, followed_ledger):
        while True:
            try:
                async with session.ws_connect(url, max_msg_size=0) as self.socket:
                    self.opened = time.time()
                    await asyncio.gather(self.listen(), self.subscribe(followed_ledger))
            except (aiohttp.ClientError, OSError):
                pass
            if self.socket:
                self.record("closed", {}, time.time(), {})
            self.socket = self.outcomes = None
            await asyncio.sleep(0.2)

    async def subscribe(self, ledger):
        self.outcomes = (await self.call("sb_subscribeOutcomes")).get("result")
        if ledger:
            self.followed = {"ledger": ledger}
            await self.call("sb_subscribeBlocks", **self.followed)

    async def listen(self):
        async for frame in self.socket:
            if frame.type != aiohttp.WSMsgType.TEXT:
                break
            message = json.loads(frame.data)
            if "method" in message:
                self.record(message["method"], {"subscription": message["params"]["subscription"]}, self.opened, message["params"])
                if message["method"] == "sb_outcomes" and "error" in message["params"]:
                    self.outcomes, self.renewal = None, asyncio.create_task(self.subscribe(None))
                if message["method"] == "sb_block" and "result" in message["params"]:
                    self.followed["fromHeight"] = message["params"]["result"]["seal"]["header"]["height"] + 1
                elif message["method"] == "sb_block" and message["params"]["error"]["code"] == 2002:
                    self.resumption = asyncio.create_task(self.call("sb_subscribeBlocks", **self.followed))
            elif answer := self.answers.get(message["id"]):
                answer.put_nowait(message)
        for answer in self.answers.values():
            answer.put_nowait({})

    async def call(self, method, annotate=None, /, **params):
        """Returns the record of the call, which has a `result`, an `error`, or neither if no answer came.

        What the checks must know of a call is added by `annotate`, not after the return: a call that is cancelled was sent all the same."""
        if not self.socket:
            return {}
        number, start, answer = next(self.numbers), time.time(), {}
        self.answers[number] = asyncio.Queue()
        try:
            async with asyncio.timeout(CALL_LIMIT_S):
                await self.socket.send_json({"jsonrpc": "2.0", "id": number, "method": method, "params": params})
                answer = await self.answers[number].get()
        except (aiohttp.ClientError, OSError):
            pass
        finally:
            del self.answers[number]
            call = self.record(method, params, start, answer)
            if annotate:
                annotate(call)
        return call

    def record(self, method, params, start, answer):
        call = {"method": method, "params": params, "gateway": self.gateway, "connection": self.opened, "start": start, "end": time.time()}
        self.calls.append(call | {key: answer[key] for key in ("result", "error") if key in answer})
        return self.calls[-1]
