"""Plants lies in a record, one at a time, so that a check which sees nothing does not pass."""

from collections.abc import Callable, Iterator

import evm_promises as promises
from evm_promises import Breaches, History
from evm_wire import PAYING, SELLING, Json

# A check, and where to put which value.
Lie = tuple[Callable[[History], Breaches], Json, Json, Json]


def lies(history: History) -> Iterator[Lie]:
    office = history.record["offices"][0]
    mint = history.mints(office)[-1]
    sale = next(it for it in history.transactions[SELLING] if it["hash"] == mint["transactionHash"])
    yield promises.whole_and_once, history.transactions, SELLING, [it for it in history.transactions[SELLING] if it is not sale]
    yield promises.whole_and_once, history.transactions, SELLING, [*history.transactions[SELLING], sale]
    parts = [it for it in history.transactions[SELLING] if history.statuses.get(it["bundleId"], {}).get("link")]
    early = next(it for it in parts if it["bundleId"] in history.told)
    passing = next(it for it in parts if history.sent.get(it["bundleId"], 0) > history.told[early["bundleId"]] + 2)
    yield promises.no_part_lands_late, history.transactions, SELLING, [passing, early]
    busiest = max(history.chains[PAYING], key=lambda it: len(it.get("own", [])))
    yield promises.signed_blocks_replay, busiest, "own", busiest["own"][::-1]
    yield promises.outcomes_stay, history.statuses[history.answered("sb_sendAndWait")[0]["id"]], "status", 400
    yield promises.each_seat_is_paid_for, mint["topics"], 2, mint["topics"][1]
    yield promises.each_seat_is_paid_for, office, "seats", len(history.mints(office)) - 1

    hash, [call] = next(it for it in history.sends.items() if len(it[1]) == 1 and "result" in it[1][0])
    yield promises.raw_answers_are_true, history.sends, hash, [{"began": 0, "error": {"code": 3, "message": ""}}]
    yield promises.raw_answers_are_true, history.sends, next(it for it in history.sends if it not in history.receipts), [call]
    yield promises.nonces_count, history.answered("eth_getTransactionCount")[-1], "result", "0x0"

    count = [call for call in history.calls if call.get("office") == 0 and "result" in call][-1]
    yield promises.no_read_shows_half, count, "result", count["result"] // 2
    head = [call for call in history.answered("eth_getBlockByNumber") if call["params"][0] == "finalized"][-1]["result"]
    yield promises.blocks_never_change, head, "stateRoot", head["hash"]
    yield promises.heads_only_rise, head, "number", "0x0"
    yield promises.receipts_stay, next(it for it in history.answered("eth_getTransactionReceipt") if it.get("is_known")), "result", None
    yield promises.old_state_is_its_blocks, [it for it in history.answered("eth_call") if "at" in it][-1], "result", "0x0"
    stream = max(history.record["streams"], key=lambda it: len(it["items"]))
    yield promises.streams_have_no_gaps, stream, "items", stream["items"][:1] + stream["items"][2:]
    upgraded = max((it["ended"] for it in history.record["faults"] if it["name"] == "upgrade:"), default=0)
    single = next(it for it in history.sure_singles() if it["began"] > upgraded + promises.RECOVERY_S + promises.LIMIT_S + 0.1)
    yield promises.singles_take_2_s, single, "began", single["ended"] - promises.LIMIT_S - 0.01


def every_lie_is_caught(history: History) -> Breaches:
    for check, place, key, lie in lies(history):
        breaches, truth = len(list(check(history))), place.copy()
        place[key] = lie
        if len(list(check(history))) <= breaches:
            yield check.__name__, key
        if isinstance(place, dict) and key not in truth:
            del place[key]
        else:
            place[key] = truth[key]
