"""For each check, one small lie in a true record that it must catch. Each is named after its check."""
import promises
from timing import RICH, swap_waits


def a_block(history, ledger="payments-0"):
    return next(block for block in history.chains[ledger][:-2] if block["own"] and block["linked"] and block["linked"][0]["committed"])


def a_report(history, **fields):
    return next(report for report in history.last.values() if report | fields == report)


def hear(history, time, method, params, result):
    history.calls.append({"method": method, "params": params, "start": time, "end": time, "result": result})


def the_end(history): return history.calls[-1]["end"]


def saved(history): a_report(history, status=400)["status"] = 0
def never_means_never(history): hear(history, 0, "sb_getStatus", {}, {"id": a_report(history, status=200)["id"], "status": 0, "never": True})
def never_half(history): a_block(history)["linked"][0]["committed"].pop()
def no_reverts(history): a_block(history)["own"][0]["bundle"]["steps"][0].update(action="transfer", amount=10**9)
def sovereignty(history): a_block(history)["seal"]["header"]["slot"] -= 1
def once(history): history.chains["payments-0"][-1]["own"].append(a_block(history)["own"][0])
def one_home(history): history.network["builders"][-1]["fromExpiryS"] += 1000
def in_real_time_order(history): history.chains["payments-0"][-1]["own"].append(a_block(history)["own"].pop())
def only_what_was_signed(history): history.bundles[a_block(history)["own"][0]["id"]]["refusal"] = 1009
def receipts(history): history.answered["sb_getReceipt"][-1]["result"]["parts"][0]["proof"]["count"] += 1
def proofs_are_served(history): history.troubles.append("sb_getReceipt of an applied bundle has no answer")
def blocks_without_gaps(history): history.calls.append(history.answered["sb_block"][0])


def links_are_numbered_once(history): a_block(history)["seal"]["header"]["links"][0]["number"] += 1000
def money_adds_up(history): next(call for call in history.answered["sb_getBalance"][::-1] if "payments" in call["params"]["ledger"])["result"]["value"] += 1
def status_names_another_link(history): history.last[a_block(history)["linked"][0]["committed"][0]["id"]]["link"] += 1
def status_names_another_height(history): history.last[a_block(history)["own"][0]["id"]]["height"] += 1
def receipt_of_another_link(history): next(call for call in history.answered["sb_getReceipt"] if call["result"].get("commit"))["result"]["commit"]["link"]["number"] += 1


def one_block_a_slot(history):
    one, other = (block["seal"]["header"] for block in history.chains["payments-0"][-2:])
    other["slot"] = one["slot"]


def unknown_only_if_missed(history):
    end = the_end(history)
    history.calls.append({"method": "sb_sendBundle", "bundle": a_block(history)["own"][0]["id"], "gateway": "", "start": end, "end": end, "error": {"code": 1004}})


def a_new_home_stays_unknown(history):
    """Although every node has learnt of the new builder group, and within the notice after it was added."""
    fault = next(fault for fault in history.faults if fault.get("new_home"))
    id, gateway = next(id for id in history.bundles if history.home(id) == fault["group"]), history.calls[0]["gateway"]
    time = history.caught_up(gateway, fault) + 0.001
    history.calls.append({"method": "sb_getStatus", "params": {"id": id}, "gateway": gateway, "start": time, "end": time, "error": {"code": 2007}})


def a_home_is_unknown_in_an_array(history): history.answered["sb_getStatuses"][-1]["result"][0] = {"error": {"code": 2007}}
def no_receipt_without_success(history): history.answered["sb_getReceipt"][-1]["params"]["id"] = a_report(history, status=400)["id"]


def subscribers_hear(history):
    id = promises.watched(history)[0][1]
    for call in history.answered["sb_outcomes"]:
        call["result"] = [report for report in call["result"] if report["id"] != id]


def a_covered_single_is_held(history):
    """A rich payer's transfer fails as `held`, while a part that names that payer is open."""
    def is_beside_an_open_part(part):
        payer, times = part["bundle"]["steps"][0]["from"], (history.first_sent(part["id"]), history.finals(part["id"])[0].end)
        return payer in RICH and any(payer == step["from"] for step in promises.open_steps(history, "payments-0", *times))

    block, part = next((block, part) for block in history.chains["payments-0"][::-1] for part in block["own"] if is_beside_an_open_part(part))
    block["own"].remove(part)
    for seen in history.finals(part["id"]):
        seen.value.update(status=400, reason="held")


def too_busy_for_a_transfer(history):
    """Far from the cap, beside open parts that would make `held` true."""
    def may_be_held(id): return promises.was_held(history, history.bundles[id]["bundle"], history.first_sent(id), history.finals(id)[0].end)

    id = next(id for id, last in history.last.items() if last["status"] == 400 and history.home(id) == "payments-0" and may_be_held(id))
    for seen in history.finals(id):
        seen.value["reason"] = "too_busy"


def forward_only(history):
    hear(history, the_end(history), "sb_getStatus", {}, {"id": a_report(history, status=200)["id"], "status": 100})


def honest_failure(history):
    """Says `not_found` of what was sold out. That was true once, but before most of these purchases were sent."""
    for statuses in history.statuses.values():
        for seen in statuses:
            if seen.value.get("reason") == "sold_out":
                seen.value["reason"] = "not_found"


def no_reader_sees_half(history):
    id = a_block(history)["linked"][0]["committed"][0]["id"]
    hear(history, history.known_applied[id] + 0.001, "sb_getPart", {"id": id, "ledger": "payments-0"}, "absent")


def linearizable_reads(history):
    """A balance that was true once, and says truly when."""
    account = next(key[1] for key, writes in history.replays["payments-0"].writes.items() if key[0] == "balance" and writes and writes[-1][1])
    hear(history, the_end(history), "sb_getBalance", {"ledger": "payments-0", "account": account},
         {"value": 0, "asOf": {"height": 0, "sealed": True}})


def told_singles_bind(history):
    """A single takes all that a payer has, and is told. A later bundle of that payer's is in the block before it."""
    replay = history.replays["payments-0"]
    height, position, payment = next(
        (height, position, step) for height in range(1, len(history.chains["payments-0"]))
        if replay.positions[height, True] < replay.positions[height + 1, False]
        for position in range(replay.positions[height, False], replay.positions[height, True])
        for step in history.bundles[replay.ids[position]]["bundle"]["steps"] if (step["ledger"], step["action"]) == ("payments-0", "transfer")
        and replay.read(("balance", step["from"]), replay.positions[height, True]) >= replay.read(("balance", step["from"]), position) - step["amount"] > 0)
    single = history.chains["payments-0"][height]["own"][0]
    single["bundle"]["steps"] = [payment | {"to": history.issuer, "amount": replay.read(("balance", payment["from"]), replay.positions[height, True])}]
    later = history.bundles[replay.ids[position]]["bundle"]
    later["steps"] = [payment | {"amount": replay.read(("balance", payment["from"]), position)}]
    hear(history, history.first_sent(replay.ids[position]) - 0.001, "sb_getStatus", {}, {"id": single["id"], "status": 200})


def what_was_read_stays(history):
    """Before anyone has heard of a bundle, a read shows it on one ledger, and then another ledger lacks it."""
    replay = history.replays["payments-0"]
    position, id, key = next((position, id, key) for key, writes in replay.writes.items() if key[0] == "balance"
                             for (_, before), (position, after) in zip(writes, writes[1:])
                             if before != after and len(history.landed(id := replay.ids[position - 1])) > 1
                             and [value for _, value in writes].count(after) == 1 and id in history.known_applied)
    time, point = history.known_applied[id] - 0.002, {"height": replay.places[id][0].height, "sealed": False, "withParts": True}
    hear(history, time, "sb_getBalance", {"ledger": "payments-0", "account": key[1]}, {"value": replay.read(key, position) or 0, "asOf": point})
    hear(history, time + 0.001, "sb_getPart", {"id": id, "ledger": next(name for name in history.landed(id) if name != "payments-0")}, "absent")


def linked_blocks_are_fixed_together(history):
    """A single of the chain's last seconds is in a block that was linked long before."""
    late = next(block for block in history.chains["payments-0"][::-1] if block["own"])["own"].pop()
    header = next(header for call in history.answered["sb_block"] if (header := call["result"]["seal"]["header"])["ledger"] == "payments-0" and header["links"])
    history.chains["payments-0"][header["height"] - 1]["own"].append(late)


def minority_is_silent(history):
    """A group says *pending* while it has no majority."""
    fault = next(fault for fault in history.faults if "marooned" in fault)
    id = next(id for id, signed in history.bundles.items() if history.home(id) == fault["group"] and not signed["refusal"])
    hear(history, sum(fault["cut"]) / 2, "sb_getStatus", {}, {"id": id, "status": 100})
    history.calls[-1]["gateway"] = fault["marooned"][0]


def overload_saves_nothing(history):
    id, send = next((id, sends[0]) for id, sends in history.sends.items() if [send.code for send in sends] == [1013])
    hear(history, send.end + 0.001, "sb_getStatus", {}, {"id": id, "status": 100})


def certificates(history):
    """A ledger serves a well-signed certificate, and its chain lacks what that commits."""
    ask = next(call["params"] for call in history.answered["sb_getSettledCertificate"] if "committed" in dict(call["result"]["parts"]).values())
    block = next(block for block in history.chains[ask["ledger"]] if block["seal"]["header"]["height"] == ask["height"])
    next(section for section in block["linked"] if section["group"] == ask["group"])["committed"].pop()


def forged_certificate(history):
    history.answered["sb_getSettledCertificate"][0]["result"]["parts"].append(["0x" + "00" * 32, "void"])


def nothing_pruned(history): hear(history, the_end(history), "sb_getStatus", {}, {"id": a_report(history, status=200)["id"], "status": 1})


def steady_time(history): history.answered["sb_block"][0]["result"]["seal"]["header"]["sealedAtMs"] += 1000


def a_failover_costs_a_slot(history):
    """A swap's outcome comes just too late."""
    failovers, ((_, id, start), *_) = min(swap_waits(history).items())
    for call in history.calls:
        if call["end"] > start and id in str(call.get("result")):
            call["end"] = max(call["end"], start + failovers + 2.01)


def isolation(history):
    id = next(part["id"] for block in history.chains["payments-0"] for part in block["own"])
    next(call for call in history.calls if call.get("bundle") == id)["start"] -= 2


def a_block_every_slot(history):
    history.faults.clear()
    history.chains["payments-0"].pop(-2)
