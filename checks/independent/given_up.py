"""Judges what was answered in a time that the operator gave up, and keeps it from the other checks, which judge all else.

A fault's `given_up` is that time. With `through`, only those gateways' answers were given up."""

import math
from collections.abc import Iterator
from typing import Any

import history as histories
import mutations
import promises
from operating import Fault, History

LAYOUT = {"max_lifetime_s": 12}  # So the doubt that one story leaves does not hide what the next one denies.


def forget_what_has_no_copy(record: dict[str, Any]) -> None:
    """Moves each status of such a time to its fault's `told`. An acknowledgement counts as *pending*."""
    history: History = histories.History(record)
    record["heard_before_a_loss"] = {
        (group, int(call["end"])) for call in history.calls for group in promises.confirmed_by(history, call, 0)
    }
    for fault in losses(history):
        (began, ended), fault["told"] = fault["given_up"], []
        for call in history.calls:
            if "result" in call and began < call["end"] < ended and call["gateway"] in fault.get("through", [call["gateway"]]):
                fault["told"] += strike(history, call, fault)


def is_at_stake(history: History, id: str, fault: Fault) -> bool:
    """Whether this loss can take the id's outcome. It cannot take one that was told earlier, at a time that was kept."""
    if history.home(id) != fault["group"]:
        return False
    lost = [other["given_up"] for other in losses(history) if other["group"] == fault["group"]]
    earlier = (seen.end for seen in history.finals(id) if seen.end <= fault["given_up"][0])
    return all(any(began < told < ended for began, ended in lost) for told in earlier)


def has_a_lost_seal(history: History, receipt: dict[str, Any], fault: Fault) -> bool:
    """With rounds an outcome comes before its block's seal. So a restore can keep the outcome, and seal that block anew."""
    seals = [part["block"] for part in receipt["parts"] if part["block"]["header"]["ledger"] == fault["group"]]
    return bool(fault.get("restored")) and any(
        history.true_time(fault["group"], seal["header"]["sealedAtMs"] / 1000) > fault["given_up"][0]
        and [block["seal"] for block in history.chains[fault["group"]][seal["header"]["height"] - 1 : seal["header"]["height"]]] != [seal]
        for seal in seals
    )


def strike(history: History, call: dict[str, Any], fault: Fault) -> list[dict[str, Any]]:
    method, result, group = call["method"], call["result"], fault["group"]
    if method == "sb_outcomes":
        told = [report for report in result if "status" in report and history.home(report["id"]) == group]
        call["result"] = [report for report in result if report not in told]
        call.setdefault("forgotten", []).extend(told)
        return told
    if method == "sb_getStatuses":
        struck = [item for item in result if "result" in item and is_at_stake(history, item["result"]["id"], fault)]
        return [item.pop("result") for item in struck]
    if method == "sb_getReceipt":
        if is_at_stake(history, call["params"]["id"], fault) or has_a_lost_seal(history, result, fault):
            call["lost_receipt"] = call.pop("result")
    elif "bundle" in call and method != "sb_sendAndWait":
        if history.home(call["bundle"]) == group and (isinstance(result, str) or "result" in result[0]):
            del call["result"]
            return [{"id": call["bundle"], "status": 100}]
    elif method in ("sb_getStatus", "sb_waitForOutcome", "sb_sendAndWait", "sb_cancel"):
        if history.home(result["id"]) == group:
            return [call.pop("result")]
    elif method == "sb_block":
        header = result["seal"]["header"]
        if header["ledger"] == group and history.chains[group][header["height"] - 1 : header["height"]] != [result]:
            call["lost_block"] = call.pop("result")["seal"]["header"]
    elif call["params"].get("ledger") == group:
        del call["result"]
    return []


def losses(history: History) -> list[Fault]:
    return [fault for fault in history.faults if "given_up" in fault]


def saved_in(fault: Fault) -> list[dict[str, Any]]:
    return [report for report in fault["told"] if report["status"] >= 100]


def what_was_given_up_is_not_denied(history: History) -> Iterator[str]:
    """What was saved never reads as unknown afterwards. Only a network that was put back whole, and never noticed, may say so."""
    for fault in (fault for fault in losses(history) if not fault.get("unnoticed")):
        for id in sorted({report["id"] for report in saved_in(fault)}):
            if denials := [seen for seen in history.statuses[id] if seen.start > fault["given_up"][1] and seen.value["status"] < 100]:
                yield f"{id} was saved by {fault['group']} ({fault['what']}), and then read as {denials[0]}"


def no_subscriber_is_led_across_a_fork(history: History) -> Iterator[str]:
    """A subscription that has sent a lost block sends none of the chain that replaced it."""
    forked = set()
    for call in (call for call in history.calls if call["method"] == "sb_block"):
        subscription = promises.subscription(call, call["params"]["subscription"])
        if "lost_block" in call:
            forked.add(subscription)
        elif "result" in call and subscription in forked:
            forked.remove(subscription)
            yield f"{subscription} sent a block that was lost, and then {call['result']['seal']['header']}"


def lost_receipts_were_genuine(history: History) -> Iterator[str]:
    """A receipt of such a time has true signatures and proofs, though its blocks may be in no chain."""
    for call in history.calls:
        if "lost_receipt" in call and not promises.is_genuine(history, call["params"]["id"], call["lost_receipt"]):
            yield f"the receipt of {call['params']['id']}, from a time that was given up, proves nothing"


def a_lost_receipt_is_forged(history: History) -> None:
    call = history.answered["sb_getReceipt"][-1]
    call["lost_receipt"] = call.pop("result")
    call["lost_receipt"]["parts"][0]["proof"]["count"] += 1


def a_lost_id_is_unknown(history: History) -> None:
    report = next(report for fault in losses(history) if not fault.get("unnoticed") for report in saved_in(fault))
    mutations.hear(history, math.inf, "sb_getStatus", {}, {"id": report["id"], "status": 0})


def a_subscription_goes_on(history: History) -> None:
    history.answered["sb_block"][0]["lost_block"] = {}


SAFETY: list[Any] = [what_was_given_up_is_not_denied, no_subscriber_is_led_across_a_fork, lost_receipts_were_genuine]
LIES: list[tuple[Any, Any]] = list(zip(SAFETY, [a_lost_id_is_unknown, a_subscription_goes_on, a_lost_receipt_is_forged], strict=True))
