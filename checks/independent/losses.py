"""The trial of a ledger that is overridden on a replica which is behind. It forgets singles, blocks and what was read of them,
so the record is judged only by the checks that rest on the final chains."""
import asyncio
import random
import re
import time
from collections import Counter

import mutations
import promises
from cables import both_ways
from clients import MONEY, TICKETS
from history import parts_of
from overrides import BEHIND_S, grow_back, kill, leader_first, override_when_allowed
from splits import ids, without
from wire import ledgers_of

SHARE_OF_RATE = 0.5
LAYOUT = {"gateways": 2}


async def harm(nemesis, _clients, options):
    """Twice a ledger alone, and twice with a builder group, as when two hosts of three are gone."""
    network, dice = nemesis.network, random.Random(f"{options.seed}/losses")
    stories = [[TICKETS], [MONEY[0]], [TICKETS, dice.choice(nemesis.builders())], [MONEY[1], dice.choice(nemesis.builders())]]
    for groups in dice.sample(stories, len(stories)):
        await asyncio.sleep(4)
        start, ways = time.time(), []
        survivors = [(await leader_first(network.groups[group], dice))[-1] for group in groups]
        lost = [node for survivor in survivors for node in without(network.groups[survivor.group], [survivor])]
        for survivor in dice.sample(survivors, len(survivors)):
            await network.cables.cut(apart := both_ways([survivor], without(network.groups[survivor.group], [survivor])))
            await asyncio.sleep(BEHIND_S * dice.uniform(0.5, 1.5))
            ways += apart
        await kill(lost)
        gone = time.time()
        await network.cables.mend(ways, reset=True)
        for survivor in dice.sample(survivors, len(survivors)):
            await override_when_allowed(network, survivor)
        await network.recovered(survivors)
        for survivor in survivors:
            await grow_back(network, survivor)
        nemesis.faults.append({"what": f"override of {len(groups)} groups that are behind", "group": groups[0], "overrides": groups, "nodes": ids(lost),
                               "start": start, "gone": gone, "end": time.time(), "stops_bundles": True, "loses_parts": True})
        if network.troubles:
            return
    await asyncio.sleep(4)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults)]


def every_fifth_restored(chains):
    return sorted({part["id"] for chain in chains.values() for block in chain for part in block["own"] if len(ledgers_of(part["bundle"])) > 1})[::5]


async def afterwards(network, clients):
    """Asks for the receipts of restored parts and of every bundle that lacks one, and reads which parts the nodes have called lost."""
    record, calls = clients.record, []
    for connection in clients.connections:
        connection.calls = calls
    parts = Counter(part["id"] for chain in record["chains"].values() for block in chain for part in parts_of(block))
    for id in every_fifth_restored(record["chains"]) + [id for id, count in parts.items() if count < len(ledgers_of(record["bundles"][id]["bundle"]))]:
        await clients.call("sb_getReceipt", id=id)
    record["calls"] += calls
    lines = (line for log in network.machines.glob("*/nodes/*/node.log") for line in log.read_text(errors="replace").splitlines())
    record["named"] = sorted({id for line in lines if "its lost part fails" in line for id in re.findall(r"0x[0-9a-f]{64}", line)})


def missing_parts(history):
    for id, signed in history.bundles.items():
        if landed := history.landed(id):
            yield from ((id, ledger) for ledger in ledgers_of(signed["bundle"]) if ledger not in landed)


def restored_parts(history):
    return [(id, ledger) for ledger, replay in history.replays.items() for id, places in replay.places.items()
            if places[0].link is None and len(ledgers_of(history.bundles[id]["bundle"])) > 1]


def overrides_of_ledgers(history): return [fault for fault in history.faults if fault.get("loses_parts")]


def loss_of(history, id, ledger):
    """The override that can have cost the ledger this part, by the slot of its link on another ledger."""
    slots = [history.true_time(other, places[0].link[2]) for other, places in history.landed(id).items() if places[0].link]
    return next((fault for fault in overrides_of_ledgers(history) if fault["group"] == ledger and any(fault["start"] - 2 < slot < fault["gone"] for slot in slots)), None)


def first_new_work(history, fault):
    """The position and height at which the ledger first takes a single or a link after this override. Every lost part has had its turn by then."""
    replay = history.replays[fault["group"]]
    for block in history.chains[fault["group"]]:
        header = block["seal"]["header"]
        for place, part in enumerate(parts_of(block) if history.began(header) > fault["gone"] else []):
            if place >= len(block["own"]) or len(ledgers_of(part["bundle"])) == 1:
                return replay.positions[header["height"] - 1, True] + place, header["height"]
    return max(replay.positions.values()), len(history.chains[fault["group"]])


def lost_singles(history, fault):
    """By the clients' record: those that the lost replicas can have applied, and that the chain did not have then."""
    ledger, chain = fault["group"], history.chains[fault["group"]]
    return [id for id, sends in history.sends.items() if history.home(id) == ledger
            and any(send.code in (0, 2001) and fault["start"] - 3 < send.start < fault["gone"] for send in sends)
            and not any(seen.value["status"] == 400 and seen.end < fault["gone"] for seen in history.finals(id))
            and not any(history.began(chain[place.height - 1]["seal"]["header"]) < fault["gone"] for place in history.replays[ledger].places.get(id, []))]


def holding(step, account): return ("tickets", step["asset"], account) if step["asset"] else ("balance", account)


def gifts(history, id, ledger):
    """What this part provides that another may need. Nothing that is lost can have freed a seat or lowered a price."""
    given = Counter()
    for step in (step for step in history.bundles[id]["bundle"]["steps"] if step["ledger"] == ledger):
        match step["action"]:
            case "transfer" | "issue" | "give-ticket": given[holding(step, step["to"])] += step["amount"]
            case "buy-ticket": given[holding(step, step["from"])] += step["amount"]
            case "create-event" | "create-numbered-event": given["event", step["asset"]] += 1
    return given


def is_made_good(history, id, replay, position, lost):
    """Whether it fails for want of something, of which enough was lost."""
    bundle = history.bundles[id]["bundle"]
    number, reason = replay.run(bundle, position)[1] or (1, None)
    step = bundle["steps"][number - 1]
    if reason == "not_found":
        return lost["event", step["asset"]] > 0
    key = holding(step, step["from"])
    return reason in ("insufficient_funds", "not_owned") and lost[key] > 0 and (replay.read(key, position) or 0) + lost[key] >= step["amount"]


def late_only_for_what_was_lost(history):
    """A lost part is back before the ledger takes anything new, unless it needs what a lost single gave, or what another such part would."""
    absent = list(missing_parts(history)) + restored_parts(history)
    for fault in overrides_of_ledgers(history):
        ledger, (position, height) = fault["group"], first_new_work(history, fault)
        replay, chain = history.replays[ledger], history.chains[ledger]
        back = set([part["id"] for block in chain[:height] for part in parts_of(block)][:position])
        late = {id: loss for id, other in absent if other == ledger and id not in back and (loss := loss_of(history, id, ledger)) and loss["gone"] <= fault["gone"]}
        givers, lost = lost_singles(history, fault) + [id for id, loss in late.items() if loss is not fault], Counter()
        unexplained = {id for id, loss in late.items() if loss is fault}
        while givers:
            for id in givers:
                lost += gifts(history, id, ledger)
            unexplained -= set(givers := [id for id in unexplained if is_made_good(history, id, replay, position, lost)])
        for id in sorted(unexplained):
            yield f"{id} was not back when {ledger} took new work in block {height}, and needs nothing that was lost: {replay.run(history.bundles[id]['bundle'], position)[1]}"


def whole_if_it_can_be(history):
    """A part may be missing only after an override, if a node has named it, and if it has failed at the end of every own section since, and on the last state."""
    for id, ledger in missing_parts(history):
        replay, fault = history.replays[ledger], loss_of(history, id, ledger)
        heights = range(first_new_work(history, fault)[1], len(history.chains[ledger]) + 1) if fault else []
        could = [height for height in heights if not replay.run(history.bundles[id]["bundle"], replay.positions[height, False])[1]]
        could += ["next"] * (not replay.run(history.bundles[id]["bundle"], max(replay.positions.values()))[1])
        if not fault or could or id not in history.named:
            yield f"{id} has no part on {ledger}, could have landed in the blocks {could[:5]}, and is in {history.landed(id)}"


def only_what_was_lost_is_restored(history):
    yield from (f"{id} is restored on {ledger}, and is in {history.landed(id)}" for id, ledger in restored_parts(history) if not loss_of(history, id, ledger))


def bundles_keep_their_word(history):
    """Singles may be lost, but no bundle that has landed reads otherwise, and a builder group that has lost nothing takes nothing back."""
    for id in (id for id in history.bundles if history.home(id) not in history.chains):
        last, finals = history.last.get(id, {}).get("status"), history.finals(id)
        may_be_lost = any(history.home(id) in fault["overrides"] and history.first_sent(id) < fault["gone"] and all(seen.end > fault["start"] for seen in finals)
                          for fault in history.faults)
        if history.landed(id) and (last != 200 or any(seen.value["status"] != 200 for seen in finals)) or last == 200 and not history.landed(id):
            yield f"{id} was told as {[seen.value for seen in finals[:1]]}, ends with {last}, and is in {history.landed(id)}"
        elif not may_be_lost and (history.acknowledged(id) < history.closed and last not in (200, 400) or any(seen.value != finals[0].value for seen in finals)):
            yield f"{id} was told as {[seen.value for seen in finals[:1]]}, and ends as {history.last.get(id)}"


def last_receipts(history): return {call["params"]["id"]: call for call in history.calls if call["method"] == "sb_getReceipt" and call["start"] > history.closed}


def whole_bundles_have_receipts(history):
    half = {id for id, _ in missing_parts(history)}
    yield from (f"{id} has no receipt: {call.get('error')}" for id, call in last_receipts(history).items() if "result" not in call and history.landed(id) and id not in half)


def receipts_are_answered(history):
    """On the healed network, each call for a receipt ends with one or with *not found*, and each bundle that lacks a part is asked about,
    as is every fifth with a restored part."""
    last = last_receipts(history)
    yield from (f"{id} still gets {call.get('error')}" for id, call in last.items() if "result" not in call and call.get("error", {}).get("code") != 2005)
    due = [id for id, _ in missing_parts(history)] + every_fifth_restored(history.chains)
    yield from (f"nobody asked about {id}" for id in due if id not in last)


def parts_were_restored(history):
    restoring = [loss_of(history, *part) for part in restored_parts(history)]
    yield from (f"{fault['group']} restored nothing after {fault['gone']:.0f}" for fault in overrides_of_ledgers(history) if fault not in restoring)


def notes(history):
    return [f"{len(restored_parts(history))} parts were restored; {len(history.named)} failed at first, and {len(list(missing_parts(history)))} are still missing"]


def a_restored_part_is_dropped(history):
    id, ledger = next(part for part in restored_parts(history) if part[0] not in history.named)
    for block in history.chains[ledger]:
        block["own"] = [part for part in block["own"] if part["id"] != id]
    return id


def a_part_is_dropped_and_named(history): history.named.append(a_restored_part_is_dropped(history))


def a_part_fails_though_nothing_that_it_needs_was_lost(history):
    """A node names it, and it fails on every state."""
    history.named.append(id := a_restored_part_is_dropped(history))
    for step in history.bundles[id]["bundle"]["steps"]:
        step["amount"] = 10**9


def an_old_single_overtakes_a_lost_part(history):
    """A single from before the loss, which has landed nowhere, goes ahead of the parts that a block restores."""
    id, ledger = next(part for part in restored_parts(history) if part[0] not in history.named)
    single = next(single for single in lost_singles(history, loss_of(history, id, ledger)) if not history.landed(single))
    block = history.chains[ledger][history.replays[ledger].places[id][0].height - 1]
    block["own"].insert(0, {"id": single} | {key: history.bundles[single][key] for key in ("bundle", "signatures")})


def a_part_is_restored_with_no_override(history):
    _, ledger = restored_parts(history)[0]
    history.faults[:] = [fault for fault in history.faults if fault["group"] != ledger]


def a_restored_bundle_was_told_as_failed(history):
    mutations.hear(history, 0, "sb_getStatus", {}, {"id": restored_parts(history)[0][0], "status": 400, "reason": "overridden"})


def a_failed_bundle_is_forgotten(history):
    next(last for id, last in history.last.items() if last["status"] == 400 and history.home(id) not in history.chains
         and history.acknowledged(id) <= history.finals(id)[0].end < history.faults[0]["start"])["status"] = 0


def a_receipt_gets_no_answer(history):
    del (call := history.answered["sb_getReceipt"][-1])["result"]
    return call


def a_receipt_is_denied(history): a_receipt_gets_no_answer(history)["error"] = {"code": 2005}
def a_receipt_stays_unavailable(history): a_receipt_gets_no_answer(history)["error"] = {"code": 2002}


def a_restored_bundle_is_not_asked_about(history):
    half = {id for id, _ in missing_parts(history)}
    id = next(id for id in every_fifth_restored(history.chains) if id not in half)
    history.calls[:] = [call for call in history.calls if call["method"] != "sb_getReceipt" or call["params"]["id"] != id]


def a_ledger_restores_nothing(history):
    for block in history.chains[overrides_of_ledgers(history)[0]["group"]]:
        block["own"] = [part for part in block["own"] if len(ledgers_of(part["bundle"])) == 1]


PROMISES, TIMES = [promises.no_reverts, promises.once, promises.receipts, promises.recovers], []
SAFETY, TIMING = [whole_if_it_can_be, late_only_for_what_was_lost, only_what_was_lost_is_restored, bundles_keep_their_word, whole_bundles_have_receipts,
                  receipts_are_answered, parts_were_restored], []
LIES = [(whole_if_it_can_be, a_restored_part_is_dropped), (whole_if_it_can_be, a_part_is_dropped_and_named), (late_only_for_what_was_lost, a_part_is_dropped_and_named),
        (late_only_for_what_was_lost, a_part_fails_though_nothing_that_it_needs_was_lost), (only_what_was_lost_is_restored, a_part_is_restored_with_no_override),
        (late_only_for_what_was_lost, an_old_single_overtakes_a_lost_part), (bundles_keep_their_word, a_restored_bundle_was_told_as_failed), (bundles_keep_their_word, a_failed_bundle_is_forgotten),
        (whole_bundles_have_receipts, a_receipt_is_denied), (receipts_are_answered, a_receipt_stays_unavailable), (receipts_are_answered, a_receipt_gets_no_answer),
        (receipts_are_answered, a_restored_bundle_is_not_asked_about), (parts_were_restored, a_ledger_restores_nothing),
        (promises.no_reverts, mutations.no_reverts), (promises.once, mutations.once), (promises.receipts, mutations.receipts)]
