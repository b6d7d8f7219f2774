"""Clients of two EVM ledgers. They judge nothing, and record every call with its times."""

import asyncio
import random
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress

import aiohttp
import evm_wire as evm
from evm_wire import BUILT_IN, BUYERS, EVM_LEDGERS, ISSUER, MONEY, PAYING, PRICE, SELLING, TRAPS, Json, calldata, step, word
from network import Node
from wire import Wallet, hexed

Job = Coroutine[None, None, Json]
SEATS = [10**6, 100, 100, 100, 100, 100, 100]
PATIENCE_S, LIFE_S, HEAVY = 40, 25, 16
FAILED = (3, -32000)


class Clients:
    def __init__(self, session: aiohttp.ClientSession, gateways: list[Node], dice: random.Random) -> None:
        self.session, self.gateways, self.dice = session, gateways, dice
        self.record: Json = {"calls": [], "bundles": {}, "offices": [], "faults": [], "streams": [], "chains": {}}
        self.tasks: set[asyncio.Task[Json]] = set()
        self.ledgers: list[str] = []
        self.chain_ids: dict[str, int] = {}
        self.is_running, self.on_sale = True, 1

    def start(self, job: Job) -> None:
        self.tasks.add(asyncio.create_task(job))

    async def stop(self) -> None:
        self.is_running = False
        while self.tasks:
            await self.tasks.pop()

    async def call(self, ledger: str, method: str, *params: Json, session: aiohttp.ClientSession | None = None, **notes: Json) -> Json:
        gateway = self.dice.choice(self.gateways)
        call = {"ledger": ledger, "method": method, "params": params, "gateway": gateway.id, "began": time.time()} | notes
        request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
        with suppress(aiohttp.ClientError, TimeoutError):
            async with (session or self.session).post(gateway.url("rpc") + (ledger and f"/eth/{ledger}"), json=request) as response:
                call |= {key: value for key, value in (await response.json()).items() if key in ("result", "error")}
        call["ended"] = time.time()
        self.record["calls"].append(call)
        return call

    async def insist(self, ledger: str, method: str, *params: Json, **notes: Json) -> Json:
        deadline = time.time() + PATIENCE_S
        while "result" not in (call := await self.call(ledger, method, *params, **notes)):
            assert time.time() < deadline, (ledger, method, call.get("error"))
            await asyncio.sleep(0.2)
        return call["result"]

    async def at_rate(self, rate: float, job: Callable[[], Job]) -> None:
        due = time.time()
        while self.is_running:
            self.start(job())
            due += self.dice.expovariate(rate)
            await asyncio.sleep(due - time.time())

    def sign(self, wallet: Wallet, steps: list[Json]) -> tuple[str, Json]:
        id, bundle = evm.signed(wallet, steps, self.ledgers, LIFE_S)
        self.record["bundles"][id] = steps
        return id, bundle

    async def send(self, wallet: Wallet, *steps: Json, **notes: Json) -> None:
        id, bundle = self.sign(wallet, list(steps))
        if self.dice.random() < 0.1:
            self.start(self.call("", "sb_sendBundle", bundle, id=id))
        await self.call(steps[0]["ledger"] if notes else "", "sb_sendAndWait", bundle, 5000, id=id, **notes)

    async def open_shop(self) -> None:
        self.ledgers = [it["name"] for it in (await self.insist("", "sb_getNetwork"))["network"]["ledgers"]]
        self.chain_ids = {ledger: int(await self.insist(ledger, "eth_chainId"), 16) for ledger in EVM_LEDGERS}

        async def deploy(nonce: int, seats: int) -> Json:
            organizer = Wallet(f"organizer {nonce}").address
            sent = evm.transaction(ISSUER, chainId=self.chain_ids[SELLING], nonce=nonce, data=evm.box_office(seats, organizer))
            address = (await self.insist(SELLING, "eth_sendRawTransactionSync", sent))["contractAddress"]
            tickets = "0x" + (await self.insist(SELLING, "eth_call", {"to": address, "data": calldata("tickets()")}))[-40:]
            return {"address": address, "tickets": tickets, "organizer": organizer, "seats": seats}

        self.record["offices"] = await asyncio.gather(*(deploy(nonce, seats) for nonce, seats in enumerate(SEATS)))
        await asyncio.gather(*(self.send(ISSUER, step(BUILT_IN, "issue", ISSUER, to=it.address, amount=10**9)) for it in BUYERS))

    def start_load(self, rate: float) -> None:
        shares = {self.buy: 1, self.trap: 1, self.give: 0.2, self.count_sales: 0.6, self.read_block: 0.3}
        for job, share in shares.items():
            self.start(self.at_rate(rate * share, job))
        for ledger in EVM_LEDGERS:
            self.start(self.subscribe(ledger, "newHeads"))
            self.start(self.subscribe(ledger, "logs", {}))
            for wallet in evm.SENDERS:
                self.start(self.send_raws(ledger, wallet))

    async def buy(self) -> None:
        office = self.record["offices"][self.dice.choice([0, self.on_sale])]
        buyer, count = self.dice.choice(BUYERS + evm.PAUPERS[:2]), self.dice.choice([1, 1, 1, 2, 3])
        amount = count * PRICE - (self.dice.random() < 0.03)
        target = office["address"] if self.dice.random() < 0.97 else Wallet("mistyped").address
        await self.send(buyer, step(PAYING, "transfer", buyer, to=office["organizer"], amount=amount),
                        step(SELLING, "call", buyer, to=target, payment=1, data=calldata("buy(uint256)", count)))
        if self.dice.random() < 0.2:
            await self.count_sales()

    async def trap(self) -> None:
        """As a single, or as a part whose fate a fickle ledger decides."""
        wallet, dice = self.dice.choice(BUYERS), self.dice
        data = calldata("spring(uint256,uint256)", dice.randrange(dice.choice([2, evm.TRAP_COUNT, evm.TRAP_COUNT])), dice.randrange(6))
        steps = [step(SELLING, "call", wallet, to=dice.choice(TRAPS), data=data, amount=int(dice.random() < 0.01))]
        if dice.random() < 0.6:
            steps.append(step(BUILT_IN, "transfer", wallet, to=ISSUER.address, amount=1))
        await self.send(wallet, *steps)

    async def give(self) -> None:
        wallet = self.dice.choice(BUYERS)
        await self.send(wallet, step(PAYING, "transfer", wallet, to=self.record["offices"][0]["organizer"], amount=1), is_sure=True)

    async def send_raw(self, ledger: str, sent: str, **notes: Json) -> bool:
        """Whether it has landed, once a call has said."""
        deadline = time.time() + PATIENCE_S
        while time.time() < deadline:
            call = await self.call(ledger, self.dice.choice(["eth_sendRawTransaction", "eth_sendRawTransactionSync"]), sent, **notes)
            if "result" in call or call.get("error", {}).get("code") in FAILED:
                await self.call(ledger, "eth_getTransactionReceipt", evm.hash_of(sent))
                return "result" in call
            await asyncio.sleep(0.3)
        return False

    async def send_raws(self, ledger: str, wallet: Wallet) -> None:
        """Pays the hot seller, or on its ledger sends ether to buyers whose fees are held."""
        def gift(nonce: int, amount: int = 1) -> str:
            data = calldata("transfer(address,uint256)", self.record["offices"][0]["organizer"], amount)
            is_ether = ledger == SELLING and amount == 1
            fields = {"to": self.dice.choice(BUYERS).address, "value": 1} if is_ether else {"to": MONEY, "data": data}
            return evm.transaction(wallet, chainId=self.chain_ids[ledger], nonce=nonce, gas=self.dice.randrange(10**5, 10**7), **fields)

        while self.is_running:
            await asyncio.sleep(self.dice.random())
            nonce, luck = int(await self.insist(ledger, "eth_getTransactionCount", wallet.address, "latest"), 16), self.dice.random()
            if luck < 0.1:
                await self.send_raw(ledger, gift(nonce, 2 * evm.FORTUNE))
            elif luck < 0.2:
                await self.send_raw(ledger, gift(nonce + 1))
            elif luck < 0.3:
                await asyncio.gather(*(self.send_raw(ledger, gift(nonce + more)) for more in (2, 1, 0, 0)))
            elif luck < 0.5:
                sent = gift(nonce)
                first = asyncio.create_task(self.send_raw(ledger, sent))
                await asyncio.sleep(self.dice.uniform(0, 1.5))
                await asyncio.gather(first, self.send_raw(ledger, sent))
            else:
                await self.send_raw(ledger, gift(nonce), is_sure=True)

    async def count_sales(self) -> None:
        number = self.dice.choice([0, self.on_sale])
        office = self.record["offices"][number]
        sold = {"to": office["tickets"], "data": calldata("sold()")}
        paid = {"to": MONEY, "data": calldata("balanceOf(address)", office["organizer"])}
        tag = self.dice.choice(["latest", "finalized"])
        ways: list[Json] = [(SELLING, "eth_call", sold, tag), (PAYING, "eth_call", paid, tag),
                            (PAYING, "sb_getBalance", PAYING, office["organizer"])]
        if number:
            payments = [evm.TRANSFER, None, hexed(word(office["organizer"]))]
            ways += [(SELLING, "eth_getLogs", {"fromBlock": "0x0", "toBlock": tag, "address": office["tickets"], "topics": [evm.TRANSFER]}),
                     (PAYING, "eth_getLogs", {"fromBlock": "0x0", "toBlock": tag, "address": MONEY, "topics": payments})]
        for way in self.dice.sample(ways, 2):
            call = await self.call(*way, office=number)
            if "result" in call:
                call["result"] = sales_in(call["result"]) // (PRICE if call["ledger"] == PAYING else 1)

    async def read_block(self) -> None:
        ledger = self.dice.choice(EVM_LEDGERS)
        block = (await self.call(ledger, "eth_getBlockByNumber", self.dice.choice(["latest", "finalized"]), False)).get("result")
        if block and block["transactions"]:
            await self.call(ledger, "eth_getTransactionReceipt", self.dice.choice(block["transactions"]), is_known=True)
        if block and ledger == SELLING:
            sold = {"to": self.record["offices"][0]["tickets"], "data": calldata("sold()")}
            number = int(block["number"], 16) - self.dice.choice([0, 0, 1])
            await self.call(ledger, "eth_call", sold, hex(number), at=number)

    async def subscribe(self, ledger: str, *params: Json) -> None:
        while self.is_running:
            stream: Json = {"ledger": ledger, "kind": params[0], "items": []}
            self.record["streams"].append(stream)
            with suppress(aiohttp.ClientError, TimeoutError, TypeError, KeyError):
                async with self.session.ws_connect(f"{self.dice.choice(self.gateways).url('rpc')}/eth/{ledger}") as socket:
                    await socket.send_json({"jsonrpc": "2.0", "id": 1, "method": "eth_subscribe", "params": params})
                    await socket.receive_json(timeout=10)
                    while self.is_running:
                        stream["items"].append((await socket.receive_json(timeout=10))["params"]["result"])
            await asyncio.sleep(0.2)

    async def flood(self, kind: str, count: int) -> None:
        """Endless loops on the ledger of the hot seller. Padding adds weight, and so fuel."""
        padding = "00" * 256 * HEAVY if kind == "heavy" else ""
        wallet, spin = self.dice.choice(evm.FLOODERS), {"to": TRAPS[0], "data": calldata("spin()") + padding}
        if kind == "reads":
            await asyncio.gather(*(self.call(PAYING, "eth_call", spin) for _ in range(count // 4)))
            return
        steps = [step(ledger, "call", wallet, **spin) for ledger in (EVM_LEDGERS if kind == "parts" else [PAYING])]
        ids, bundles = zip(*(self.sign(wallet, steps) for _ in range(count)), strict=True)
        stranger = aiohttp.TCPConnector(local_addr=(f"127.2.0.{self.dice.randrange(1, 255)}", 0))
        async with aiohttp.ClientSession(connector=stranger) as session:
            (await self.call("", "sb_sendBundles", bundles, session=session))["params"] = ids

    async def read_the_end(self) -> None:
        statuses = self.record["statuses"] = dict[str, Json]()
        deadline = time.time() + 2 * PATIENCE_S
        while time.time() < deadline and (ids := [id for id in self.record["bundles"] if statuses.get(id, {}).get("status", 100) == 100]):
            for start in range(0, len(ids), 1000):
                answers = await self.insist("", "sb_getStatuses", ids[start:start + 1000])
                statuses |= {it["result"]["id"]: it["result"] for it in answers if "result" in it}
            await asyncio.sleep(1)
        for ledger in EVM_LEDGERS:
            # A part that is settled is listed at the next cut.
            last = int(await self.insist(ledger, "eth_blockNumber"), 16) + 2
            while int(await self.insist(ledger, "eth_blockNumber"), 16) < last:
                await asyncio.sleep(0.2)
            self.record["chains"][ledger] = [
                await self.insist(ledger, "eth_getBlockByNumber", hex(number), True)
                | {"receipts": await self.insist(ledger, "eth_getBlockReceipts", hex(number))} for number in range(last + 1)]
            for number, block in enumerate(self.record["chains"][ledger][1:last], 1):
                block["own"] = [it["id"] for it in (await self.insist("", "sb_getBlock", ledger, number))["own"]]
        self.record["built_in"] = (await self.insist("", "sb_getBalance", BUILT_IN, ISSUER.address))["value"]


def sales_in(result: Json) -> int:
    """Tickets or money, from a word, a balance or logs."""
    if isinstance(result, list):
        return sum(1 if log["data"] == "0x" else int(log["data"], 16) for log in result)
    return int(result, 16) if isinstance(result, str) else int(result["value"])
