"""What the wallets send and the readers ask. Nothing here judges an answer."""
import asyncio
import math
import random
import time

from gateways import noting
from wire import NETWORK, UNUSED, Wallet, bundle_digest, bundle_id, cancel_digest, hexed, links_in

MONEY = ["payments-0", "payments-1"]
TICKETS, MARKET, POINTS, NARROW = "ticketing-0", "marketplace-0", "loyalty-0", "loyalty-1"
WALLETS = {wallet.address: wallet for wallet in map(Wallet, map(str, range(335)))}
ISSUER, SELLER, BANNED, *USERS, FLOODER, CROWD, HOARDER = list(WALLETS)[:306]
ORGANISERS, STRANGERS = list(WALLETS)[306:310], list(WALLETS)[310:330]
BANK, *BUSY = list(WALLETS)[330:]
POOR = USERS[:30]
PRICE, SEATS, SALE_S = 10, 40, 3
DRAIN_LIMIT_S = 90
FLOOD_ARRAY, FLOOD_ARRAYS, FLOOD_REST_S = 1000, 20, 10


def step(ledger, action, actor, **fields):
    return {"ledger": ledger, "action": action, "from": actor} | UNUSED | fields


def sign(bundle, digest):
    return [WALLETS[actor].sign(digest) for actor in dict.fromkeys(step["from"] for step in bundle["steps"])]


def certificate_queries(blocks):
    """For each link, how to ask its ledger for the certificate, and how to ask its builder group."""
    return [(("sb_getSettledCertificate", ask | {"height": link["height"]}), ("sb_getCertificate", ask | {"link": link["number"]}))
            for header in (block["seal"]["header"] for block in blocks) for link in links_in(header).values()
            for ask in [{"group": link["group"], "ledger": header["ledger"]}]]


class Clients:
    def __init__(self, connections, seed, record):
        self.connections, self.dice, self.record = connections, random.Random(seed), record
        self.ids, self.tasks, self.buyers, self.sale, self.life_s = [], set(), [], 0, 300
        self.waiting_share, self.look_after = 0, None
        self.invalid_share, self.connect, self.longest_life_s = 0.02, None, math.inf

    def call(self, method, annotate=None, /, **params):
        return self.dice.choice(self.connections).call(method, annotate, **params)

    async def insist(self, method, **params):
        for _ in range(20):
            if "result" in (answer := await self.call(method, **params)):
                return answer["result"]
            if answer.get("error", {}).get("code") == 2004:
                break
            await asyncio.sleep(0.5)
        self.record["troubles"].append(f"{method} {params} has no answer on a healed network: {answer.get('error')}")

    def spawn(self, coroutine):
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    def make(self, steps, life_s=300, network=NETWORK, refusal=None, **notes):
        life_s = life_s if refusal == 1011 else min(life_s, self.longest_life_s)
        bundle = {"network": network, "steps": steps, "expiresAt": int(time.time() + life_s),
                  "salt": hexed(self.dice.randbytes(8))}
        digest = bundle_digest(bundle)
        id = bundle_id(bundle, digest, self.ledgers)
        self.record["bundles"][id] = {"bundle": bundle, "signatures": sign(bundle, digest), "refusal": refusal} | notes
        self.ids.append(id)
        return id

    def signed(self, id): return {key: self.record["bundles"][id][key] for key in ("bundle", "signatures", "hints") if key in self.record["bundles"][id]}

    async def send(self, id, connection):
        """Sends once. Returns the error's code, 0 for an acknowledgement, or 2001 if nothing came back."""
        signed = self.signed(id)
        if self.record["bundles"][id]["refusal"] == 1011 and signed["bundle"]["expiresAt"] < time.time() + 660:
            return 1011  # In a long trial its expiry comes within reach, and it would rightly be saved.
        if self.waiting_share and self.dice.random() < self.waiting_share:
            answer = await connection.call("sb_sendAndWait", noting(bundle=id), bundle=signed, timeoutMs=self.dice.choice([0, 300, 5000, 5000]))
            if self.look_after and answer.get("result", {"status": 100})["status"] != 100:
                self.spawn(self.look_after(id))
        elif self.dice.random() < 0.3:
            call = await connection.call("sb_sendBundles", noting(bundle=id), bundles=[signed], notify=connection.outcomes)
            answer = call["result"][0] if "result" in call else call
        else:
            answer = call = await connection.call("sb_sendBundle", noting(bundle=id), bundle=signed)
        return 0 if "result" in answer else answer.get("error", {"code": 2001})["code"]

    async def send_together(self, ids, connection, forgeries=()):
        """Sends once, in one array behind the forgeries, and records a send of each id."""
        def record_each(call):
            answers = call["result"][len(forgeries):] if "result" in call else [call] * len(ids)
            self.record["calls"] += [{key: call[key] for key in ("gateway", "start", "end")} | {"method": "sb_sendBundle", "params": {}, "bundle": id}
                                     | {key: answer[key] for key in ("result", "error") if key in answer} for id, answer in zip(ids, answers)]

        await connection.call("sb_sendBundles", record_each, bundles=[*forgeries, *map(self.signed, ids)])

    async def submit(self, id, patient=True, connection=None):
        """Acts as docs/reference/api.md asks: sends the same bundle until it is acknowledged, then waits. Some give up."""
        connection = connection or self.dice.choice(self.connections)
        while code := await self.send(id, connection):
            elsewhere = code in (1004, 2007) and not self.record["bundles"][id]["refusal"]
            if 1000 < code < 1013 and not elsewhere or not patient or self.dice.random() < 0.1:
                self.record["bundles"][id]["abandoned"] = True
                return
            await asyncio.sleep(0.5 if code == 1013 else 0.1)
            connection = connection if connection.socket and not elsewhere else self.dice.choice(self.connections)
        while True:
            answer = await connection.call("sb_waitForOutcome", id=id, timeoutMs=5000)
            if answer.get("result", {"status": 100})["status"] != 100 or answer.get("error", {}).get("code") == 2003:
                break
            await asyncio.sleep(0.1)
            connection = connection if connection.socket and answer.get("error", {}).get("code") != 2007 else self.dice.choice(self.connections)
        if self.dice.random() < 0.2:
            await self.look_at(id)

    async def land(self, steps):
        await self.submit(id := self.make(steps))
        while (await self.insist("sb_getStatus", id=id))["status"] in (0, 100):
            await self.submit(id)

    async def open(self):
        self.record["network"] = (await self.insist("sb_getNetwork"))["network"]
        self.ledgers = [ledger["name"] for ledger in self.record["network"]["ledgers"]]
        funds = [step(ledger, "issue", ISSUER, to=user, amount=25 if user in POOR else 5000)
                 for ledger in MONEY for user in [BANNED, *USERS, FLOODER]]
        await asyncio.gather(*(self.land(funds[start:start + 7]) for start in range(0, len(funds), 7)), self.land([
            step(POINTS, "issue", ISSUER, to=SELLER, amount=1500),
            step(NARROW, "issue", ISSUER, to=CROWD, amount=10**6),
            step(MONEY[0], "issue", ISSUER, to=CROWD, amount=10**6),
            *(step(ledger, "grant", ISSUER, to=SELLER) for ledger in (POINTS, TICKETS, MARKET)),
            step(POINTS, "run-programme", SELLER, amount=2, price=7, accepts=["payments"])]))

    def open_sale(self):
        self.sale += 1
        terms = {"amount": SEATS, "price": PRICE, "accepts": ["payments"]}
        item = f"item-{self.sale}"
        for steps in ([step(TICKETS, "create-event", SELLER, asset=f"show-{self.sale}", **terms)],
                      [step(TICKETS, "create-numbered-event", SELLER, asset=f"hall-{self.sale}", **terms)],
                      [step(MARKET, "create-item", SELLER, asset=item, amount=SEATS),
                       step(MARKET, "list", SELLER, asset=item, **terms | {"accepts": MONEY[:1]})]):
            self.spawn(self.submit(self.make(steps)))

    def user(self): return self.dice.choice(POOR if self.dice.random() < 0.3 else USERS)
    def on_sale(self): return max(1, self.sale - self.dice.choice([0, 1, 1, 2]))

    def transfer(self, ledger, payer, payee):
        return step(ledger, "transfer", payer, to=payee, amount=self.dice.randint(1, 30))

    def purchase(self, buyer):
        dice, amount, sale = self.dice, self.dice.choice([1, 1, 2]), self.on_sale()
        payment = step(dice.choice(MONEY), "transfer", buyer, to=SELLER, amount=PRICE * amount)
        payment |= dice.choices([{}, {"amount": 1}, {"to": ISSUER}], [48, 1, 1])[0]
        paid = {"amount": amount, "payment": 1}
        goods = dice.choice([step(TICKETS, "buy-ticket", buyer, asset=f"show-{sale}", **paid),
                             step(TICKETS, "buy-ticket", buyer, asset=f"hall-{sale}", seat=dice.randint(1, SEATS), **paid),
                             step(MARKET, "buy-item", buyer, to=SELLER, asset=f"item-{sale}", **paid)])
        self.buyers.append(goods)
        return [payment, goods] + [step(POINTS, "earn", buyer, payment=1)] * (dice.random() < 0.3)

    def steps(self):
        dice, one, other = self.dice, self.user(), self.user()
        kind = dice.choices(["pay", "swap", "buy", "banned", "give", "delist", "squat"], [40, 22, 28, 1, 8, 1, 0.3])[0]
        if kind == "swap":
            return [self.transfer(MONEY[0], one, other), self.transfer(MONEY[1], other, one)]
        if kind in ("buy", "banned"):
            return self.purchase(one if kind == "buy" else BANNED)
        if kind == "give" and self.buyers and (goods := dice.choice(self.buyers[-400:]))["ledger"] == TICKETS:
            gift = goods | {"action": "give-ticket", "to": other, "payment": 0}
            return [gift] + [self.transfer(MONEY[0], other, goods["from"])] * (dice.random() < 0.5)
        if kind == "squat":
            return [step(MARKET, "create-item", one, asset=f"item-{self.sale + 1}", amount=1)]
        if kind == "delist":
            return [step(MARKET, "delist", SELLER, asset=f"item-{self.on_sale()}", amount=3)]
        return [self.transfer(dice.choice(MONEY * 4 + [POINTS]), one, other)]

    def invalid(self):
        payment, goods, *_ = self.purchase(self.user())
        code = self.dice.choice([1003, 1004, 1005, 1007, 1008, 1009, 1009, 1010, 1011])
        steps = {1004: [payment | {"ledger": "payments-9"}], 1005: [payment | {"action": "steal"}], 1007: [goods],
                 1008: [payment, goods, goods], 1009: self.dice.choice([[payment], [payment, goods]])}
        id = self.make(steps.get(code, [payment, goods]), {1010: -30, 1011: 900}.get(code, 300),
                       "other" if code == 1003 else NETWORK, code)
        if code == 1009:  # The right signer's signature of a larger bundle: a part must be worthless alone.
            forged = self.record["bundles"][id]
            whole = forged["bundle"] | {"steps": [payment, goods, payment]}
            forged["signatures"] = sign(whole, bundle_digest(whole))
        return id

    async def cancel(self, id):
        await asyncio.sleep(self.dice.uniform(0, 1.2))
        signer = self.record["bundles"][id]["bundle"]["steps"][-1]["from"] if self.dice.random() < 0.8 else ISSUER
        genuine = any(step["from"] == signer for step in self.record["bundles"][id]["bundle"]["steps"])
        await self.call("sb_cancel", noting(genuine=genuine), cancellation={"id": id, "signature": WALLETS[signer].sign(cancel_digest(id))})

    def recent(self): return self.dice.choice(self.ids[-self.dice.choice([300, 1000, 10**6]):])

    async def look_at(self, id):
        """Reads a bundle's status and parts one after another, to catch a view that goes back or shows half."""
        steps = [step for step in self.record["bundles"][id]["bundle"]["steps"] if step["ledger"] in self.ledgers]
        await self.call("sb_getStatus", id=id)
        for chosen in self.dice.sample(steps, len(steps)):
            await self.call("sb_getPart", ledger=chosen["ledger"], id=id)
        if steps:
            method, params = self.query(self.dice.choice(steps))
            await self.call(method, **params)

    def query(self, step):
        ledger, account, asset = step["ledger"], step["from"], step["asset"]
        if ledger == MARKET:
            return "sb_getItems", {"ledger": ledger, "item": asset, "account": account}
        if ledger.startswith("parking"):
            return "sb_getHead", {"ledger": ledger}
        if ledger != TICKETS:
            return "sb_getBalance", {"ledger": ledger, "account": account}
        if step["seat"]:
            return "sb_getSeatOwner", {"ledger": ledger, "event": asset, "seat": step["seat"]}
        return self.dice.choice([("sb_getEvent", {"ledger": ledger, "event": asset}),
                                 ("sb_getTickets", {"ledger": ledger, "event": asset, "account": account})])

    async def look_at_head(self, ledger):
        if head := (await self.call("sb_getHead", ledger=ledger)).get("result"):
            for method in ("sb_getHeader", "sb_getBlock"):
                answer = await self.call(method, ledger=ledger, height=head["height"])
            for (method, params), _ in certificate_queries([answer["result"]] if "result" in answer else []):
                await self.call(method, **params)

    def act(self):
        dice = self.dice
        id = self.make(self.steps(), dice.uniform(1, 4) if dice.random() < 0.08 else self.life_s)
        self.spawn(self.submit(id))
        for chance, action in [(0.05, lambda: self.cancel(id)), (0.03, lambda: self.submit(id)),
                               (0.05, lambda: self.send(self.recent(), dice.choice(self.connections))),
                               (self.invalid_share, lambda: self.submit(self.invalid())), (0.3, lambda: self.look_at(self.recent())),
                               (0.02, lambda: self.look_at_head(dice.choice(self.ledgers)))]:
            if dice.random() < chance:
                self.spawn(action())

    async def load(self, rate, faults):
        start, sent = time.time(), 0
        while not faults.done():
            elapsed_s = time.time() - start
            if self.sale <= elapsed_s / SALE_S:
                self.open_sale()
            for sent in range(sent + 1, min(int(elapsed_s * rate), sent + 100) + 1):
                self.act()
            await asyncio.sleep(0.01)
        await asyncio.wait(self.tasks, timeout=DRAIN_LIMIT_S)
        for task in list(self.tasks):
            task.cancel()

    async def flood(self, connection, faults):
        """Now and then one sender uses up the rate for forgers, so that the good bundles behind its forgeries are refused.

        It sends each once, and waits for none. The forgeries are left out of the record."""
        def new_id():
            id = self.make([self.transfer(ledger, FLOODER, SELLER) for ledger in self.dice.sample(MONEY, self.dice.choice([1, 2]))])
            self.record["bundles"][id]["abandoned"] = True
            return id

        async def send_behind(forgeries, ids):
            await self.send_together(ids, connection, forgeries)
            connection.calls.clear()

        while not faults.done():
            forgeries = [self.signed(new_id()) | {"signatures": [WALLETS[FLOODER].sign(bytes(32))]}] * FLOOD_ARRAY
            for _ in range(FLOOD_ARRAYS):
                self.spawn(send_behind(forgeries, [new_id() for _ in range(10)]))
                await asyncio.sleep(0.1)
            await asyncio.wait([faults], timeout=FLOOD_REST_S)

    async def crowd(self, faults):
        """Offers the ledger with small blocks three times the singles that fit, and about as many parts as do. None is sent again."""
        while not faults.done():
            for ledgers in [[NARROW]] * 6 + [[NARROW, MONEY[0]]]:
                self.spawn(self.submit(self.make([self.transfer(ledger, CROWD, SELLER) for ledger in ledgers], 10), patient=False))
            await asyncio.sleep(0.1)

    async def probe(self, faults):
        """Sends what nothing can fail or hold up: a single to each ledger, and a bundle to those whose policies delay none."""
        while not faults.done():
            for ledgers in [[ledger] for ledger in self.ledgers] + [[*MONEY, TICKETS, POINTS]] * 2:
                grants = [step(ledger, "grant", ISSUER, to=hexed(self.dice.randbytes(20))) for ledger in ledgers]
                self.spawn(self.submit(self.make(grants, sure=True)))
            await asyncio.sleep(0.25)

    async def ask_for_receipts(self, faults):
        """Of bundles that may be in a link just then, and yet be void."""
        dice = random.Random(len(self.ids))
        while not faults.done():
            self.spawn(dice.choice(self.connections).call("sb_getReceipt", id=dice.choice(self.ids[-500:])))
            await asyncio.sleep(0.05)

    async def watch_revisions(self, faults):
        """Puts into the record when each gateway, and each group, has learnt of a change."""
        while not faults.done():
            for connection in {connection.gateway: connection for connection in self.connections}.values():
                self.spawn(connection.call("sb_getHealth"))
            await asyncio.sleep(0.2)

    async def insist_on_all(self, queries):
        for start in range(0, len(queries), 100):
            await asyncio.gather(*(self.insist(method, **params) for method, params in queries[start:start + 100]))

    async def close(self):
        """On the healed network: every status, the last state, some receipts, the chains, and their certificates."""
        last, deadline = self.record["last"], time.time() + 30
        await asyncio.sleep(3)
        description = await self.insist("sb_getNetwork")
        self.record |= {"network": description["network"], "key_changes": description.get("keyChanges", {})}
        if not all(await asyncio.gather(*(self.insist("sb_getHead", ledger=ledger) for ledger in self.ledgers))):
            raise SystemExit("safety FAILED: a ledger has stopped for good, so its chain cannot be judged")
        while (open_ids := [id for id in self.ids if last.get(id, {"status": 100})["status"] == 100]) and time.time() < deadline:
            for start in range(0, len(open_ids), 1000):
                answers = await self.insist("sb_getStatuses", ids=open_ids[start:start + 1000]) or []
                last |= {answer["result"]["id"]: answer["result"] for answer in answers if "result" in answer}
                last |= {id: {"id": id, "status": 0, "in_doubt": True} for id, answer in zip(open_ids[start:], answers) if answer.get("error", {}).get("code") == 2003}
            await asyncio.sleep(1)
        queries = [("sb_getBalance", {"ledger": ledger, "account": user}) for ledger in self.ledgers if ledger.startswith(("payments", "loyalty")) for user in WALLETS]
        applied = [id for id in last if last[id]["status"] == 200]
        queries += [self.query(goods) for goods in self.buyers[::10]] + [("sb_getReceipt", {"id": id}) for id in applied[::40]]
        self.record["closed"] = time.time()
        await self.insist_on_all(queries)
        for start in range(0, len(others := [id for id in last if last[id]["status"] != 200][::5]), 100):
            await asyncio.gather(*(self.call("sb_getReceipt", id=id) for id in others[start:start + 100]))
        unrecorded = []  # What is seen from here on could lie beyond the chains that are fetched.
        for connection in self.connections:
            connection.calls = unrecorded
        await asyncio.sleep(1)
        for ledger in self.ledgers:
            heights = range(1, (await self.insist("sb_getHead", ledger=ledger))["height"] + 1)
            self.record["chains"][ledger] = [await self.insist("sb_getBlock", ledger=ledger, height=height) for height in heights]
        links = certificate_queries(block for chain in self.record["chains"].values() for block in chain if block)
        await self.insist_on_all([settled for settled, _ in links] + [decided for _, decided in links[::10]])
        self.record["calls"] += [call for call in unrecorded if "Certificate" in call["method"] or "error" in call]

    async def health(self):
        answer = await self.call("sb_getHealth")
        return {group["name"]: group for group in answer.get("result", {"groups": []})["groups"]}
