"""The trial of what `superbuilder send`, the SDK and the examples conclude when a relay in front of the gateways loses, delays or replaces their sends' answers."""
import asyncio
import contextlib
import itertools
import json
import logging
import os
import random
import re
import subprocess
import sys
import time
from pathlib import Path

from aiohttp import web

import mutations
import promises
from clients import MONEY, PRICE, SELLER, TICKETS, WALLETS, step
from gateways import noting
from timing import RICH
from wire import UNUSED, bundle_digest, bundle_id, hexed

SHARE_OF_RATE = 0.25
ROOT = Path(__file__).resolve().parents[2]
CALLERS = ["command", "send", "sendAndWait", "call", "call with an array", "send, then wait", "send, then cancel"]
EXAMPLES = {"checkout.py": sys.executable, "checkout.mjs": "node"}
NAMES = {"sb_getEvent": ["ledger", "event"], "sb_waitForOutcome": ["id"]}  # The examples give parameters by position.
SENDS = ("sb_sendBundle", "sb_sendBundles", "sb_sendAndWait")
FIRST = ["answer lost", "answer late", "delivered late", "proxy's error", "internal error", "never delivered"]
LATER = ["passed", "never delivered", "unavailable", "overloaded"]
OUT_OF_ORDER = ["first gateway hangs up", "first gateway is frozen", "first gateway is cut off", "overloaded for a while"]
OVERLOAD_S, FULL_PATIENCE_S = 2, 30
LIFE_S, LATE_S, COMMAND_PATIENCE_S, SDK_PATIENCE_S = 25, 2, 10, 1.5
ERRORS = {"proxy's error": {"code": 504, "message": "upstream timed out"}, "internal error": {"code": -32603, "message": "Internal error"},
          "unavailable": {"code": 2002, "message": "no leader could be reached in time, and nothing was changed", "data": "unavailable"},
          "overloaded": {"code": 1013, "message": "overloaded", "data": {"refused": {"overloaded": {"retryAfterMs": 200}}}}}
IN_DOUBT = re.compile("may or may not|may have been saved|is saved|not known")
WARNS = re.compile("(?i)(do not|don't|never) (repeat|run)")


def prepare():
    if not (ROOT / "node_modules").exists():
        subprocess.run(["npm", "ci", "--silent"], cwd=ROOT, check=True)
    subprocess.run(["npm", "run", "--silent", "build", "--workspace", "sdk"], cwd=ROOT, check=True)


class Relay:
    """Stands for two gateways, by HTTP and WebSocket. A case says what befalls its first send, and all later ones. Other calls pass.

    `unavailable` and `overloaded` are true refusals: that send is not passed on. Those that are passed on join the record."""

    def __init__(self, clients):
        self.clients, self.cases = clients, []

    async def serve(self, request):
        case = self.cases[int(request.match_info["case"])]
        hitch = case["first"] if request.match_info["gateway"] == "0" else None
        if hitch == "first gateway is frozen":
            await asyncio.sleep(2 * FULL_PATIENCE_S)
        if hitch in ("first gateway hangs up", "first gateway is frozen"):
            return request.transport and request.transport.abort() or web.Response()
        if request.method == "POST":
            answer = await asyncio.shield(self.answer(case, await request.json(), hitch))
            return web.json_response(answer) if answer else request.transport and request.transport.abort() or web.Response()
        await (socket := web.WebSocketResponse()).prepare(request)

        async def reply(call):
            answer = await self.answer(case, call, hitch)
            with contextlib.suppress(ConnectionError):  # The caller may have given up.
                await (socket.send_json(answer) if answer else socket.close())

        async for frame in socket:
            self.clients.spawn(reply(json.loads(frame.data)))
        return socket

    async def answer(self, case, call, hitch):
        if hitch == "first gateway is cut off":
            return {"jsonrpc": "2.0", "id": call["id"], "error": ERRORS["unavailable"]}
        params, fate = call.get("params") or {}, "passed"
        if call["method"] in SENDS:
            signed = params[0] if isinstance(params, list) else params.get("bundle") or params["bundles"]
            id = self.enter(signed[0] if isinstance(signed, list) else signed)
            fate = case["later"] if case["ids"] else case["first"]
            if case["first"] == "overloaded for a while" and time.time() < case.setdefault("overloaded_until", time.time() + OVERLOAD_S):
                fate = "overloaded"
            case["ids"] = list({*case["ids"], id})
        if fate == "delivered late":
            self.clients.spawn(self.deliver_late(id, LATE_S + (COMMAND_PATIENCE_S if case["caller"] == "command" else SDK_PATIENCE_S)))
        if fate in ("never delivered", "delivered late"):
            return None
        if fate in ("unavailable", "overloaded"):
            refusal = {"error": ERRORS[fate]}
            return {"jsonrpc": "2.0", "id": call["id"]} | ({"result": [refusal]} if call["method"] == "sb_sendBundles" else refusal)
        answer = await self.pass_on(call, params, id if call["method"] in SENDS else None)
        await asyncio.sleep(LATE_S if fate == "answer late" else 0)
        answer = {"error": ERRORS[fate]} if fate in ERRORS else {key: answer[key] for key in ("result", "error") if key in answer}
        return {"jsonrpc": "2.0", "id": call["id"]} | answer if answer and fate != "answer lost" else None

    async def pass_on(self, call, params, id):
        if id:
            signed = self.clients.signed(id)
            others = {key: params[key] for key in ("timeoutMs",) if key in params}
            params = {"bundles": [signed]} if call["method"] == "sb_sendBundles" else {"bundle": signed} | others
        params = dict(zip(NAMES[call["method"]], params)) if isinstance(params, list) else params
        annotate = noting(bundle=id) if id else noting(genuine=True) if call["method"] == "sb_cancel" else None
        return await self.clients.call(call["method"], annotate, **params)

    async def deliver_late(self, id, delay_s):
        await asyncio.sleep(delay_s)
        await self.pass_on({"method": "sb_sendBundle"}, {}, id)

    def enter(self, signed):
        bundle = signed["bundle"] | {"steps": [UNUSED | step | {side: step[side].lower() for side in ("from", "to") if side in step} for step in signed["bundle"]["steps"]]}
        id = bundle_id(bundle, bundle_digest(bundle), self.clients.ledgers)
        if id not in self.clients.record["bundles"]:
            self.clients.record["bundles"][id] = {"bundle": bundle, "signatures": signed["signatures"], "refusal": None, "abandoned": True}
            self.clients.ids.append(id)
        return id


async def run_command(binary, case, urls):
    """Acts as a user who reads the message: runs it again, unless it says that the bundle may have been saved and warns against that."""
    steps, said = [f"{step['ledger']} transfer to={step['to']} amount=1" for step in case["steps"]], []
    for _ in range(2):
        command = await asyncio.create_subprocess_exec(binary, "send", "--gateway", ",".join(urls), "--key", case["key"], "--expires-s", str(LIFE_S), *steps,
                                                       stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        said.append(words := (await command.communicate())[0].decode().strip())
        if not command.returncode or IN_DOUBT.search(words) and WARNS.search(words):
            return {"conclusion": "in doubt" if command.returncode else "applied", "said": said}
        case["later"] = "passed"
    return {"conclusion": "in doubt" if IN_DOUBT.search(words) else "no effect", "said": said}


async def run_example(case):
    example = await asyncio.create_subprocess_exec(EXAMPLES[case["caller"]], ROOT / "examples" / case["caller"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                                   env=os.environ | {"GATEWAY": case["urls"][0], "KEY": case["key"]})
    said = (await example.communicate())[0].decode().strip()
    status = not example.returncode and re.search(r"status'?: (\d+)", said)[1]
    return {"conclusion": "in doubt" if "would buy twice" in said else {"200": "applied", "100": "saved"}.get(status, "no effect"), "said": said}


async def run_sdk(cases, patience_s):
    wallet = await asyncio.create_subprocess_exec("node", Path(__file__).with_name("wallet.mjs"), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    endings = json.loads((await wallet.communicate(json.dumps({"cases": cases, "lifeS": LIFE_S, "patienceS": patience_s}).encode()))[0])
    for case, ending in zip(cases, endings):
        case |= ending


async def harm(nemesis, clients, options):
    dice, relay, application = random.Random(f"{options.seed}/answers"), Relay(clients), web.Application()
    application.router.add_route("*", "/{case}/{gateway}", relay.serve)
    await (runner := web.AppRunner(application, shutdown_timeout=1, logger=logging.Logger("callers that hang up", logging.CRITICAL))).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    await clients.land([step(TICKETS, "create-event", SELLER, asset="cup-final", amount=1000, price=PRICE, accepts=["payments"])])
    for caller, first, later in [*itertools.product([*CALLERS, *EXAMPLES], FIRST, LATER), *itertools.product(EXAMPLES, ["passed"], ["passed"]),
                                 *itertools.product(["command", "sendAndWait"], OUT_OF_ORDER, ["passed"])]:
        payer, payee, number = dice.choice(sorted(RICH)), hexed(dice.randbytes(20)), len(relay.cases)
        relay.cases.append({"caller": caller, "first": first, "later": later, "ids": [], "key": hexed(WALLETS[payer].key.secret),
                            "urls": [f"http://127.0.0.1:{runner.addresses[0][1]}/{number}/{gateway}" for gateway in range(2)],
                            "steps": [{"ledger": ledger, "action": "transfer", "from": payer, "to": payee, "amount": 1} for ledger in MONEY[:dice.choice([1, 2])]]})

    async def by_command(case):
        await asyncio.sleep(dice.uniform(0, 10))
        case |= await (run_example(case) if case["caller"] in EXAMPLES else run_command(nemesis.network.binary, case, case["urls"]))

    of_the_sdk = [case for case in relay.cases if case["caller"] not in ("command", *EXAMPLES)]
    await asyncio.gather(run_sdk([case for case in of_the_sdk if case["first"] in FIRST], SDK_PATIENCE_S),
                         run_sdk([case for case in of_the_sdk if case["first"] in OUT_OF_ORDER], FULL_PATIENCE_S),
                         *(by_command(case) for case in relay.cases if case not in of_the_sdk))
    await asyncio.sleep(LATE_S + 2)
    await runner.cleanup()
    clients.record["cases"] = relay.cases


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults)]
def name(case): return f"`{case['caller']}` (first send: {case['first']}; later ones: {case['later']})"
def payments(history, case): return [id for id in case["ids"] if history.landed(id)]


def conclusions_are_true(history):
    """What a client calls not saved, never saved or failed does not land. What it calls saved is, and what it calls applied has landed."""
    for case in history.cases:
        is_saved = any(history.last.get(id, {}).get("status") for id in case["ids"])
        if not {"no effect": not payments(history, case), "saved": is_saved, "applied": payments(history, case), "in doubt": True}.get(case["conclusion"]):
            yield f"{name(case)} concludes {case['conclusion']!r} from {case['said']}, and {payments(history, case)} landed"


def advice_pays_once(history):
    yield from (f"{name(case)} paid twice, having said {case['said']}" for case in history.cases if len(payments(history, case)) > 1)


def the_examples_run(history):
    """As they are, so viem and eth-account sign bundles."""
    yield from (f"{name(case)} says {case['said']}" for case in history.cases if case["first"] == "passed" and case["conclusion"] != "applied")


def clients_find_a_way(history):
    """Past a gateway that is out of order, and through an overload, at the first call."""
    for case in history.cases:
        if case["first"] in OUT_OF_ORDER and (case["conclusion"] != "applied" or case["caller"] == "command" and len(case["said"]) > 1):
            yield f"{name(case)} says {case['said']}"


def notes(history):
    return [f"{conclusion}: {len(cases)} clients, of which {sum(bool(payments(history, case)) for case in cases)} paid"
            for conclusion in sorted({case["conclusion"] for case in history.cases})
            for cases in [[case for case in history.cases if case["conclusion"] == conclusion]]]


def one_that_paid(history): return next(case for case in history.cases if case["conclusion"] == "in doubt" and payments(history, case))
def not_saved_and_it_lands(history): one_that_paid(history)["conclusion"] = "no effect"
def pays_again(history): one_that_paid(history)["ids"].append(mutations.a_block(history)["own"][0]["id"])
def an_example_fails(history): next(case for case in history.cases if case["first"] == "passed")["conclusion"] = "no effect"
def gives_up(history): history.cases[-1]["conclusion"] = "in doubt"


SAFETY, TIMING = [conclusions_are_true, advice_pays_once, the_examples_run], [clients_find_a_way]
LIES = [(clients_find_a_way, gives_up), (the_examples_run, an_example_fails),
        (conclusions_are_true, not_saved_and_it_lands), (advice_pays_once, pays_again), (promises.once, mutations.once)]
