"""Checks a record against the promises of EVM ledgers. Each check yields its breaches."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise

from evm_clients import FAILED
from evm_wire import BUILT_IN, EVM_LEDGERS, MONEY, PAYING, PRICE, SELLING, TRANSFER, Json, hash_of

Breaches = Iterator[Json]
CHANGED_NOTHING = (*FAILED, -32002, -32003, -32005)
LIMIT_S, RECOVERY_S = 2, 2
LONG_CUTS = ("flood:singles", "flood:heavy")


class History:
    def __init__(self, record: Json) -> None:
        self.record, self.calls, self.chains, self.statuses = record, record["calls"], record["chains"], record["statuses"]
        self.transactions = {ledger: [it for block in chain for it in block["transactions"]] for ledger, chain in self.chains.items()}
        self.receipts = {it["transactionHash"]: it for chain in self.chains.values() for block in chain for it in block["receipts"]}
        self.logs = {ledger: [log for block in chain for it in block["receipts"] for log in it["logs"]]
                     for ledger, chain in self.chains.items()}
        self.sends = defaultdict[str, list[Json]](list)
        self.sent, self.told = dict[str, float](), dict[str, float]()
        for call in self.calls:
            if call["method"].startswith("eth_sendRaw"):
                self.sends[hash_of(call["params"][0])].append(call)
            elif "id" in call:
                self.sent[call["id"]] = min(call["began"], self.sent.get(call["id"], math.inf))
                if call["method"] == "sb_sendAndWait" and call.get("result", {}).get("status") == 200:
                    self.told[call["id"]] = call["ended"]

    def answered(self, method: str) -> list[Json]:
        return [call for call in self.calls if call["method"] == method and "result" in call]

    def mints(self, office: Json) -> list[Json]:
        return [log for log in self.logs[SELLING] if log["address"] == office["tickets"] and log["topics"][0] == TRANSFER]

    def was_confirmed(self, hash: str, before: float) -> bool:
        return any("result" in call and call["ended"] < before for call in self.sends.get(hash, []))

    def faults_in(self, call: Json) -> list[Json]:
        return [it for it in self.record["faults"] if it["began"] < call["ended"] and call["began"] < it["ended"] + RECOVERY_S]

    def is_beside(self, call: Json, *stories: str) -> bool:
        return any(fault["name"] in stories for fault in self.faults_in(call))

    def sure_singles(self) -> list[Json]:
        """Those that cannot fail, and whose ledger and gateway were healthy."""
        return [call for call in self.calls if call.get("is_sure")
                and not any({call["ledger"], call["gateway"]} & set(fault["harms"]) for fault in self.faults_in(call))]


def code(call: Json) -> Json:
    return call.get("error", {}).get("code")


def falls(seen: list[tuple[Json, int]]) -> Breaches:
    """The calls that saw less than one which had ended before they began."""
    seen = sorted(seen, key=lambda it: it[0]["ended"])
    ends, highest = [call["ended"] for call, _ in seen], [0, *accumulate((value for _, value in seen), max)]
    yield from ((value, "after", known, call) for call, value in seen if value < (known := highest[bisect_left(ends, call["began"])]))


def whole_and_once(history: History) -> Breaches:
    for ledger in EVM_LEDGERS:
        landed = Counter(it["bundleId"] for it in history.transactions[ledger] if it["hash"] not in history.sends)
        for id, steps in history.record["bundles"].items():
            wanted = sum(it["ledger"] == ledger for it in steps) if history.statuses[id]["status"] == 200 else 0
            if landed.pop(id, 0) != wanted:
                yield ledger, history.statuses[id], steps
        yield from (("nobody sent", id) for id in landed)
    paid = sum(it["amount"] for id, steps in history.record["bundles"].items() for it in steps
               if (it["ledger"], it["action"], history.statuses[id]["status"]) == (BUILT_IN, "transfer", 200))
    if paid != history.record["built_in"]:
        yield BUILT_IN, paid, history.record["built_in"]


def no_part_lands_late(history: History) -> Breaches:
    """One that fails at its settling is tried again, and may then land behind parts that were held after it.

    Rounds overlap, so it may also have waited for a slow ledger. But it cannot have, if it was final before the other was sent."""
    for ledger in EVM_LEDGERS:
        newest = (0, 0.0)  # The latest block that has held a part, and when the last of its parts so far was sent.
        for it in history.transactions[ledger]:
            if history.statuses.get(id := it["bundleId"], {}).get("link"):
                block = int(it["step"]["blockNumber"], 16)
                if block < newest[0] and history.told.get(id, math.inf) < newest[1]:
                    yield ledger, block, id
                newest = max(newest, (block, history.sent.get(id, 0.0)))


def signed_blocks_replay(history: History) -> Breaches:
    """Takes `own` in order, as the API says to. Each raw one must have its sender's next nonce, and Ethereum's block must agree."""
    for ledger, chain in history.chains.items():
        nonces = Counter[str]()
        for block in (it for it in chain if "own" in it):
            ran, own = {it["bundleId"]: it for it in block["transactions"]}, set(block["own"])
            if block["own"] != [id for id in ran if id in own]:
                yield "listed in another order than they ran", ledger, block["number"]
            for it in (ran[id] for id in block["own"] if id in ran and "step" not in ran[id]):
                if int(it["nonce"], 16) != nonces[it["from"]]:
                    yield "fails on its nonce", ledger, it["hash"]
                nonces[it["from"]] += 1


def outcomes_stay(history: History) -> Breaches:
    reports = [call["result"] for call in history.answered("sb_sendAndWait")]
    saved = [it["id"] for it in reports] + [call["result"] for call in history.answered("sb_sendBundle")]
    saved += [it["result"] for call in history.answered("sb_sendBundles") for it in call["result"] if "result" in it]
    yield from (history.statuses[id] for id in saved if history.statuses[id]["status"] not in (200, 400))
    yield from ((it, history.statuses[it["id"]]) for it in reports if it["status"] != 100 and it != history.statuses[it["id"]])


def each_seat_is_paid_for(history: History) -> Breaches:
    for office in history.record["offices"]:
        mints, paid = history.mints(office), Counter[str]()
        for log in history.logs[PAYING]:
            if log["address"] == MONEY and log["topics"][2].endswith(office["organizer"][2:]):
                paid[log["topics"][1]] += round(int(log["data"], 16) / PRICE)
        if +paid != Counter(log["topics"][2] for log in mints):
            yield "payers and owners differ", office
        if len(mints) > office["seats"] or [int(log["topics"][3], 16) for log in mints] != list(range(1, len(mints) + 1)):
            yield "wrong tokens", len(mints), office


def raw_answers_are_true(history: History) -> Breaches:
    for hash, calls in history.sends.items():
        has_landed = hash in history.receipts
        if has_landed and all(code(call) in CHANGED_NOTHING for call in calls):
            yield "landed, though every call failed", calls
        for call in calls:
            if not has_landed and ("result" in call or code(call) == 4):
                yield "lost", call
            elif "result" in call and call["result"] not in (hash, history.receipts[hash]):
                yield "another receipt", call
            elif code(call) in FAILED and has_landed:
                if history.was_confirmed(hash, call["began"]) or "nonce too low" in call["error"]["message"]:
                    yield "failed, though it had landed", call


def nonces_count(history: History) -> Breaches:
    by_sender = defaultdict[Json, list[Json]](list)
    for ledger, transactions in history.transactions.items():
        for it in transactions:
            if it["hash"] in history.sends:
                by_sender[ledger, it["from"]].append(it)
    yield from (key for key, sent in by_sender.items() if [int(it["nonce"], 16) for it in sent] != list(range(len(sent))))
    for call in history.answered("eth_getTransactionCount"):
        sent, nonce = by_sender[call["ledger"], call["params"][0]], int(call["result"], 16)
        if nonce > len(sent) or any(history.was_confirmed(it["hash"], call["began"]) for it in sent[nonce:]):
            yield call


def no_read_shows_half(history: History) -> Breaches:
    """Sales never fall, whether they are counted by outcomes, money, tickets or logs."""
    for number, office in enumerate(history.record["offices"]):
        reads = [(call, call["result"]) for call in history.calls if call.get("office") == number and "result" in call]
        sales = len(history.mints(office))
        yield from (("more than were ever sold", call) for call, count in reads if count > sales)
        told, total = set(), 0
        for call in history.answered("sb_sendAndWait"):
            steps = history.record["bundles"][call["id"]]
            if call["result"]["status"] == 200 and steps[-1]["to"] == office["address"] and call["id"] not in told:
                told.add(call["id"])
                total += steps[0]["amount"] // PRICE
                reads.append(({"began": 0, "ended": call["ended"]}, total))
        yield from falls(reads)


def blocks_never_change(history: History) -> Breaches:
    for chain in history.chains.values():
        yield from (block["hash"] for parent, block in pairwise(chain) if block["parentHash"] != parent["hash"])
    for call in history.answered("eth_getBlockByNumber"):
        seen = call["result"]
        final = history.chains[call["ledger"]][int(seen["number"], 16)]
        if not call["params"][1]:
            final = final | {"transactions": [it["hash"] for it in final["transactions"]]}
        if any(final[key] != value for key, value in seen.items()):
            yield call


def heads_only_rise(history: History) -> Breaches:
    for ledger in EVM_LEDGERS:
        for tag in ("latest", "finalized"):
            calls = [call for call in history.answered("eth_getBlockByNumber") if (call["ledger"], call["params"][0]) == (ledger, tag)]
            yield from falls([(call, int(call["result"]["number"], 16)) for call in calls])


def receipts_stay(history: History) -> Breaches:
    yield from (it for it in history.receipts.values() if it["status"] != "0x1")
    for call in history.answered("eth_getTransactionReceipt"):
        hash = call["params"][0]
        is_due = call["result"] or call.get("is_known") or history.was_confirmed(hash, call["began"])
        if is_due and call["result"] != history.receipts.get(hash):
            yield call


def old_state_is_its_blocks(history: History) -> Breaches:
    blocks = [int(log["blockNumber"], 16) for log in history.mints(history.record["offices"][0])]
    for call in history.answered("eth_call"):
        if "at" in call and int(call["result"][2:] or "0", 16) != bisect_left(blocks, call["at"] + 1):
            yield bisect_left(blocks, call["at"] + 1), call


def streams_have_no_gaps(history: History) -> Breaches:
    for stream in history.record["streams"]:
        seen, final = stream["items"], history.logs[stream["ledger"]]
        if stream["kind"] == "newHeads":
            seen, final = ([it["hash"] for it in blocks] for blocks in (seen, history.chains[stream["ledger"]]))
        if seen and (seen[0] not in final or final[final.index(seen[0]):][:len(seen)] != seen):
            yield stream["ledger"], stream["kind"], seen[0]


def no_node_is_troubled(history: History) -> Breaches:
    yield from history.record["troubles"]


def tells_of_an_earlier_call(history: History, call: Json) -> bool:
    """Whether it is the documented answer to a repeat: another call has landed the same bytes while this one waited."""
    if code(call) != 2001 or not call["method"].startswith("eth_sendRaw"):
        return False
    hash = hash_of(call["params"][0])
    is_repeat = any(it["began"] < call["began"] for it in history.sends[hash])
    return is_repeat and hash in history.receipts and (call["error"].get("data") or {}).get("hash") == hash


def late_singles(history: History, calls: list[Json]) -> Breaches:
    for call in calls:
        has_landed = "result" in call and (call["method"] != "sb_sendAndWait" or call["result"]["status"] == 200)
        has_landed = has_landed or tells_of_an_earlier_call(history, call)
        if not has_landed or call["ended"] - call["began"] > LIMIT_S:
            yield ([it["name"] for it in history.faults_in(call)], round(call["ended"] - call["began"], 2), call["ledger"], call["method"],
                   call["began"], has_landed or call.get("error") or call.get("result"))


def singles_take_2_s(history: History) -> Breaches:
    return late_singles(history, [call for call in history.sure_singles() if not history.is_beside(call, *LONG_CUTS)])


def loops_delay_no_single(history: History) -> Breaches:
    return late_singles(history, [call for call in history.sure_singles() if history.is_beside(call, *LONG_CUTS)])


def loops_fail_no_checkout(history: History) -> Breaches:
    for id, steps in history.record["bundles"].items():
        if steps[-1]["payment"] and history.statuses[id].get("reason") == "too_busy":
            yield id, f"{round(steps[0]['amount'] / PRICE)} seats"


SAFETY = [whole_and_once, no_part_lands_late, outcomes_stay, each_seat_is_paid_for, raw_answers_are_true, nonces_count, no_read_shows_half,
          blocks_never_change, heads_only_rise, receipts_stay, old_state_is_its_blocks, streams_have_no_gaps, no_node_is_troubled,
          loops_fail_no_checkout, signed_blocks_replay]
# Open bugs: see journal/runs/independent-check-of-evm-ledgers.md. They are reported, and leave the exit status alone.
EXPECTED_TO_FAIL = [loops_delay_no_single]
