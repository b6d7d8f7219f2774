"""One function for each promise. Each yields the ways in which a history breaks it."""
import math
from collections import defaultdict
from functools import partial

from history import CLOCK_SLACK_S, History, Place, Send, parts_of
from model import ANYONE, CAP, CREATING, ISSUING, SIZE, growth, may_create, owner_of, refund_price, refunds_a_free_seat, run_part, run_steps, shown
from wire import (bundle_digest, bundle_id, certificate_digest, header_hash, ledgers_of, links_in, root,
                  root_by_proof)

STEP_GROWTH = 250  # No step that is sent to a ledger near its cap adds more bytes to the state.
TRIED_PARTS, TRIAL_STEPS, LONG_CHAIN = 10, 262_144, 1000  # Rule 3.
HANDING_OVER = ("name-issuer", "become-issuer")
CANNOT_TELL_S = 2  # For so long a gateway tries to tell an id before it says to a subscriber that it cannot.


def saved(history):
    for id in history.bundles:
        acknowledged, last = history.acknowledged(id), history.last.get(id, {}).get("status")
        if last == 100 and history.has_life_left(id):
            pass  # Rule 8 lets it wait. The clocks' trial judges that wait.
        elif history.last.get(id, {}).get("in_doubt") and not history.may_be_given_up(id):
            yield f"{id} ends in doubt, and was not alive in any time that was given up"
        elif history.last.get(id, {}).get("in_doubt") and (acknowledged < math.inf or history.finals(id)):
            yield f"{id} ends in doubt, though it was told at a time that was not given up"
        elif last in (100, None) or acknowledged < math.inf and last not in (200, 400):
            yield f"{id} ends with status {last}"
        if any(seen.value["status"] < 100 and seen.start > acknowledged for seen in history.statuses[id]):
            yield f"{id} was unknown after its acknowledgement"
        if (last == 200) != bool(history.landed(id)):
            yield f"{id} has status {last}, and the chains have {history.landed(id)}"


def never_means_never(history):
    """An id that its home has once called never saved is not saved later."""
    for id, statuses in history.statuses.items():
        if any(seen.value.get("never") for seen in statuses) and (history.landed(id) or any(seen.value["status"] >= 100 for seen in statuses)):
            yield f"{id} was called never saved, and ends as {history.last.get(id)}"


def never_half(history):
    """A single is in the own section of the block that its status names. All parts of another are in the link that it names."""
    for id, signed in history.bundles.items():
        if landed := history.landed(id):
            last, ledgers, first = history.last.get(id, {}), ledgers_of(signed["bundle"]), next(iter(landed.values()))[0]
            if len(ledgers) == 1:
                good = landed == {ledgers[0]: [Place(last.get("height"), None)]} and "link" not in last
            else:
                good = ({ledger: [place.link for place in places] for ledger, places in landed.items()} == dict.fromkeys(ledgers, [first.link])
                        and (first.link or ())[:2] == (history.home(id), last.get("link")) and "height" not in last)
            if not good:
                yield f"{id} has the status {last}, and is in {landed}"


def links_are_numbered_once(history):
    """A group's number names one link, of one slot, and each chain has a group's links in the order of their numbers."""
    slots = {}
    for ledger, chain in history.chains.items():
        last = {}
        for link in (link for block in chain for link in links_in(block["seal"]["header"]).values()):
            group, number = link["group"], link["number"]
            if slots.setdefault((group, number), link["slot"]) != link["slot"] or number <= last.get(group, -1):
                yield f"{ledger} has {link} after number {last.get(group)}, and that number is also of slot {slots[group, number]}"
            last[group] = number


def no_reverts(history):
    for replay in history.replays.values():
        yield from replay.reverts


def forward_only(history):
    for id, statuses in history.statuses.items():
        final = next(iter(history.finals(id)), None)
        first_known = min((seen.end for seen in statuses if seen.value["status"] >= 100), default=math.inf)
        for seen in statuses:
            if final and seen.value != final.value and (seen.start > final.end or seen.value["status"] >= 200):
                yield f"{final}, then {seen}"
            elif seen.value["status"] < 100 and seen.start > first_known:
                yield f"{id} was known at {first_known}, then {seen}"


def is_sealed(history, seal, *id):
    return header_hash(header := seal["header"]) == seal["hash"] and history.has_signed(header["ledger"], header, seal["hash"], seal["signature"], *id)


def accepted_ids(section):
    ids = [part["id"] for part in section["committed"]]
    for place, id in section["void"]:
        ids.insert(place, id)
    return ids


def too_many_blocks(history, ledger):
    """Slots rise strictly, unless the ledger booted on wrong clocks. Even then blocks come no faster than the true seconds,
    but for what its time can have leant meanwhile."""
    previous, least_lead = None, math.inf
    for header in (block["seal"]["header"] for block in history.chains[ledger]):
        began = history.began(header)
        lead, is_off = header["height"] - began, history.booted_wrong(ledger, began)
        was_off = previous and history.booted_wrong(ledger, history.began(previous))
        if previous and header["slot"] <= previous["slot"] and not (is_off or was_off):
            yield f"{ledger} block {header['height']} has slot {header['slot']}, after {previous['slot']}"
        elif lead > least_lead + math.ceil(history.behind_s(ledger, began if is_off or not was_off else history.began(previous))) + bool(was_off):
            yield f"{ledger} block {header['height']} is {lead - least_lead} more than there have been slots"
        previous, least_lead = header, least_lead if is_off else min(lead, least_lead) if not was_off else lead


def one_block_a_slot(history):
    for ledger in history.chains:
        yield from too_many_blocks(history, ledger)


def sovereignty(history):
    for ledger, chain in history.chains.items():
        parent = "0x" + "00" * 32
        for height, block in enumerate(chain, 1):
            header = block["seal"]["header"]
            numbers = {link["group"]: link["number"] for link in header["links"]}
            links = [{"group": section["group"], "number": numbers.get(section["group"]), "accepted": root(accepted_ids(section))}
                     for section in block["linked"]]
            expected = {"ledger": ledger, "height": height, "parent": parent, "links": links,
                        "own": root([part["id"] for part in block["own"]])}
            if header | expected != header or len(numbers) != len(links) or not is_sealed(history, block["seal"]):
                yield f"{ledger} block {height} does not follow its parent, or does not match its seal"
            parent = block["seal"]["hash"]
    for call in history.answered["sb_getBlock"] + history.answered["sb_block"] + history.answered["sb_getHeader"]:
        seal = call["result"].get("seal", call["result"])
        header = seal["header"]
        kept = history.chains[header["ledger"]][header["height"] - 1:header["height"]]
        if not kept or call["result"] not in (kept[0], kept[0]["seal"]):
            yield f"{header['ledger']} block {header['height']}, seen at {call['end']}, is not the chain's"
        if history.began(header) > call["end"] + CLOCK_SLACK_S + history.ahead_s(header["ledger"], call["end"]):
            yield f"{header['ledger']} block {header['height']} was seen before its slot"
    for id in history.replays["ticketing-0"].places:
        if is_banned(history, history.bundles[id]["bundle"]):
            yield f"{id} landed against its ledger's policy"
    for block in history.chains["loyalty-1"]:
        if len(block["own"]) > 20 or len(parts_of(block)) - len(block["own"]) > 10:
            yield f"loyalty-1 block {block['seal']['header']['height']} is larger than its policy allows"


def is_banned(history, bundle):
    return any((step["ledger"], step["from"]) == ("ticketing-0", history.banned) for step in bundle["steps"])


def once(history):
    for ledger, replay in history.replays.items():
        yield from (f"{id} is on {ledger} at {places}" for id, places in replay.places.items() if len(places) > 1)


def one_home(history):
    """Only the builder group that its id names links a bundle, also while a group is added. Each group gets some,
    unless clocks that were ahead have put its share off."""
    idle = {group["name"] for group in history.network["builders"]} - {fault["group"] for fault in history.faults if fault.get("put_off")}
    for chain in history.chains.values():
        for section in (section for block in chain for section in block["linked"]):
            idle.discard(section["group"])
            yield from (f"{id} was linked by {section['group']}" for id in accepted_ids(section) if history.home(id) != section["group"])
    yield from (f"{group} linked nothing" for group in idle)


def open_parts(history, ledger, start, end):
    """The steps of each part that may have been open on a ledger between two times.

    A link of rounds lasts its whole slot, so a part also counts only from its first send until its ledger showed it as included."""
    def may_be_open(id): return history.first_sent(id) <= end and not any(seen.value != "absent" and seen.end < start for seen in history.parts.get((id, ledger), []))

    first, last = start - history.behind_s(ledger, start), end + history.ahead_s(ledger, end)
    return [[step for step in history.bundles[id]["bundle"]["steps"] if step["ledger"] == ledger]
            for block in history.chains[ledger] for section in block["linked"]
            if history.began(block["seal"]["header"]) <= last and history.true_time(ledger, section["settledAtMs"] / 1000) >= first
            for id in accepted_ids(section) if may_be_open(id)]


def open_steps(history, ledger, start, end): return [step for part in open_parts(history, ledger, start, end) for step in part]


def is_covered(history, own, rivals, start, end):
    """Whether this is one transfer of money whose payer had enough throughout, even with every open debit of it taken and no open credit given.

    There must also be room for a new account, since open parts can decide whether the payee has one, or whether the payer's is emptied."""
    step, *more = own
    if more or step["action"] != "transfer" or not step["ledger"].startswith("payments"):
        return False
    in_doubt = sum(rival["amount"] for rival in rivals if step["from"] in (rival["from"], rival["to"]))

    def fits(read): return (read(("balance", step["from"])) or 0) - in_doubt >= step["amount"] and read(SIZE) + STEP_GROWTH * (len(rivals) + 1) <= read(CAP)
    return all(history.replays[step["ledger"]].outcomes(fits, start, end)) and not any(rival["action"] == "set-cap" for rival in rivals)


def was_held(history, bundle, start, end):
    """Whether a part was open on this single's ledger meanwhile that shares an account, an asset, a grant or the last room with it."""
    ledger, *others = ledgers_of(bundle)
    own, rivals = bundle["steps"], open_steps(history, ledger, start, end)

    def names(steps): return {step["asset"] or step[side] for step in steps for side in ("from", "to")}
    def sets_cap(steps): return any(step["action"] == "set-cap" for step in steps)

    def changes_grant(steps, creators):
        return any(step["action"] in ("grant", "revoke") and other["action"] in CREATING and step["to"] in (other["from"], ANYONE)
                   for step in steps for other in creators)

    def changes_issuer(steps, users):
        return any(step["action"] in HANDING_OVER and other["action"] in ISSUING + HANDING_OVER for step in steps for other in users)

    def may_lack_room(read):
        more = growth(run_steps(bundle, ledger, read)[0], read)
        return more > 0 and (sets_cap(rivals) or read(SIZE) + more + STEP_GROWTH * len(rivals) > read(CAP))

    return not others and rivals and (names(own) & names(rivals) and not is_covered(history, own, rivals, start, end) or changes_grant(own, rivals)
                                      or changes_issuer(own, rivals) or changes_issuer(rivals, own)
                                      or changes_grant(rivals, own) or sets_cap(own) or any(history.replays[ledger].outcomes(may_lack_room, start, end)))


def had_no_time(history, bundle, start, end):
    """Whether ranges can have left a false doubt about this single, and its fates can have been too many to try.

    A transfer reads no cell, so its ranges are exact but near the cap or beside a long chain. A fate is taken to cost four steps for each step and seat, times the parts."""
    ledger = ledgers_of(bundle)[0]
    parts = open_parts(history, ledger, start, end)
    steps = bundle["steps"] + [step for part in parts for step in part]
    near_cap = any(step["action"] == "set-cap" for step in steps) or any(
        history.replays[ledger].outcomes(lambda read: read(SIZE) + STEP_GROWTH * len(steps) > read(CAP), start, end))
    if not near_cap and len(parts) <= LONG_CHAIN and all(step["action"] == "transfer" for step in bundle["steps"]):
        return False
    at_once = sum(ledgers_of(signed["bundle"]) == [ledger] and history.first_sent(id) < end and all(seen.end > start for seen in history.finals(id))
                  for id, signed in history.bundles.items())
    weight = sum(step["amount"] if step["seat"] else 1 for step in steps)
    return len(parts) > TRIED_PARTS or at_once * 2 ** len(parts) * len(parts) * 4 * weight >= TRIAL_STEPS


def fails_so(history, bundle, report, start, end, slot):
    replay, run = history.replays[report["ledger"]], lambda read: run_part(bundle, report["ledger"], read, slot)[1]
    return (failure := (report["step"], report["reason"])) in replay.outcomes(run, start, end) or (
        len(ledgers_of(bundle)) > 1 and failure in replay.outcomes_beside_singles(run, start, end))


def takes_a_free_seat(history, bundle, ledger, start, end):
    return any(history.replays[ledger].outcomes(lambda read: refunds_a_free_seat(bundle, ledger, read), start, end))


def honest_failure(history):
    cancelled = defaultdict(list)
    for call in history.calls:
        if call.get("genuine"):
            cancelled[call["params"]["cancellation"]["id"]].append(call["start"])
    for id, signed in history.bundles.items():
        final = next(iter(history.finals(id)), None)
        if not final or final.value["status"] != 400:
            continue
        bundle, report, start, end = signed["bundle"], final.value, history.first_sent(id), final.end
        match report["reason"]:
            case "expired": honest = history.may_have_expired(id, end) or history.has_had_its_life(id, end)
            case "cancelled": honest = any(time < end for time in cancelled[id])
            case "overridden": honest = any(fault.get("overridden_without_archives") and fault["group"] == history.home(id)
                                            and start < fault["end"] and fault["start"] < end for fault in history.faults)
            case "lost": honest = any(id in fault.get("listed", []) for fault in history.faults)
            case "vetoed": honest = is_banned(history, bundle) or takes_a_free_seat(history, bundle, report["ledger"], start, end)
            case "held": honest = was_held(history, bundle, start, end)
            case "too_busy": honest = was_held(history, bundle, start, end) and had_no_time(history, bundle, start, end)
            case reason:
                honest = any(fails_so(history, bundle, report, start, end, slot) for slot in history.slots_between(report["ledger"], start, end))
        if not honest and not any("lies" in fault and fault["group"] == report.get("ledger") and fault["start"] < end and start < fault["end"] for fault in history.faults):
            yield f"{report} was never true from {start} to {end}"
        if history.landed(id):
            yield f"{id} failed, and is in {history.landed(id)}"


def in_real_time_order(history):
    """What was known to be applied before another bundle was first sent comes before it, on every ledger.

    With rounds, a single may come after the linked parts of the block before its own. The next check judges those."""
    def sent_last(parts, earlier):
        for id in (part["id"] for part in parts):
            if history.known_applied.get(id, math.inf) < earlier[0]:
                yield f"{id} was known to be applied before {earlier[1]} was sent, and comes after it on {ledger}"
            earlier = max(earlier, (history.first_sent(id), id))
        return earlier

    for ledger, chain in history.chains.items():
        by_the_cut = by_the_seal = 0, ""
        for block in chain:
            by_the_cut = max(by_the_seal, (yield from sent_last(block["own"], by_the_cut if history.had_rounds else by_the_seal)))
            by_the_seal = yield from sent_last(parts_of(block)[len(block["own"]):], by_the_cut)


def overtakers(history):
    """Each linked part that was sent after a single of the next block had been told, with its position and that of the last such single."""
    for ledger, replay in history.replays.items():
        for height in range(1, len(history.chains[ledger])):
            for position in range(replay.positions[height, False], replay.positions[height, True]):
                sent = history.first_sent(replay.ids[position])
                if replay.positions[height, True] < (told := replay.window(sent, sent)[0]) <= replay.positions[height + 1, False]:
                    yield replay, height, position, told


def told_singles_bind(history):
    """E2: a part that the chain has before a single that had been told also succeeds after it, and after those before that."""
    for replay, height, position, told in overtakers(history):
        id = replay.ids[position]
        if failure := run_steps(history.bundles[id]["bundle"], replay.ledger, replay.with_singles(height, position, told))[1]:
            yield f"{id} was sent after {replay.ids[told - 1]} was told, comes before it on {replay.ledger}, and after it would fail: {failure}"


def no_reader_sees_half(history):
    for (id, ledger), answers in history.parts.items():
        for seen in answers:
            if seen.value == "absent":
                if seen.start > history.known_applied.get(id, math.inf):
                    yield f"{id} was seen applied, then absent from {ledger} at {seen.start}"
            elif seen.value not in [{"included": {"height": place.height}} for place in history.landed(id).get(ledger, [])]:
                yield f"{id} was {seen} on {ledger}, and the chains have {history.landed(id)}"


def sale_of(read, name):
    event = read(("event", name))
    return event and (read(("unsold", name)), event["price"], event["closed"], event["limit"], event["refund"])


def as_sale(event):
    """The release before an organizer could change a sale has none of the last three fields."""
    return event["seatsLeft"], event["price"], event.get("closed", False), event.get("limit") or 0, event.get("refundPrice", event["price"])


READS = {"sb_getBalance": lambda read, ask: read(("balance", ask["account"])) or 0,
         "sb_getTickets": lambda read, ask: read(("tickets", ask["event"], ask["account"])) or 0,
         "sb_getItems": lambda read, ask: read(("items", ask["item"], ask["account"])) or 0,
         "sb_getSeatOwner": lambda read, ask: owner_of(read(("seat", ask["event"], ask["seat"]))),
         "sb_mayCreate": lambda read, ask: may_create(read, ask["account"]),
         "sb_getEvent": lambda read, ask: sale_of(read, ask["event"])}


def seat_of(read, ask, slot):
    if not (event := read(("event", ask["event"]))) or not event["numbered"] or not 1 <= ask["seat"] <= event["amount"]:
        return None
    if not (seat := shown(read(("seat", ask["event"], ask["seat"])), slot)):
        return {"state": "free"}
    more = {"reserved": {"until": seat.until}, "sold": {"paid": seat.paid, "refundPrice": refund_price(event, seat)}}
    return {"state": seat.state, "account": seat.account} | more.get(seat.state, {})


def reads(history):
    """Each read with its ledger's replay, its value, and how the replay gives that."""
    for method, expected in READS.items():
        for call in history.answered[method]:
            ask, value = call["params"], call["result"]["value"]
            yield call, history.replays[ask["ledger"]], as_sale(value) if isinstance(value, dict) else value, partial(expected, ask=ask)
    for call in history.answered["sb_getSeat"]:
        ask, height = call["params"], call["result"]["asOf"]["height"]
        slot = max((block["seal"]["header"]["slot"] for block in history.chains[ask["ledger"]][height - 1:height]), default=0)
        yield call, history.replays[ask["ledger"]], call["result"]["value"], partial(seat_of, ask=ask, slot=slot)


def writes_that_give(value, replay, compute, positions): return {written for written, result in replay.states(compute, *positions).items() if result == value}


def early_writes_that_give(value, replay, compute, call, known):
    return [writes for writes, result in replay.shown(compute, call["result"]["asOf"], call["start"], call["end"], known).items() if result == value]


def linearizable_reads(history):
    """With parts of an open block, a value must be that of so many first writes of the block, and the same writes must fit its time.

    With singles, so many first writes of the next own section are added."""
    for call, replay, value, compute in reads(history):
        if call["result"]["asOf"].get("withSingles"):
            if not early_writes_that_give(value, replay, compute, call, history.known_applied):
                yield f"no parts and early singles of that time give this: {call}"
            continue
        at_its_point = writes_that_give(value, replay, compute, replay.span(point := call["result"]["asOf"]))
        at_its_time = writes_that_give(value, replay, compute, replay.window(call["start"], call["end"]))
        if point.get("withParts") and not history.had_rounds:
            yield f"it shows parts of an open block, in a network without rounds: {call}"
        elif not at_its_point:
            yield f"the replay has another value at that point: {call}"
        elif not (at_its_time & at_its_point if point.get("withParts") else at_its_time):
            yield f"stale or early: {call}"


def what_was_read_stays(history):
    """A value counts as news of the write that it shows. No later read, of any of that bundle's ledgers, lacks it."""
    known = dict(history.known_applied)
    for call, replay, value, compute in reads(history):
        if call["result"]["asOf"].get("withSingles"):
            news = map(min, zip(*early_writes_that_give(value, replay, compute, call, history.known_applied)))
        else:
            news = [min(writes_that_give(value, replay, compute, replay.span(call["result"]["asOf"])), default=0)]
        for written in filter(None, news):
            known[replay.ids[written - 1]] = min(call["end"], known.get(replay.ids[written - 1], math.inf))
    for call, replay, value, compute in reads(history):
        if not (early_writes_that_give(value, replay, compute, call, known) if call["result"]["asOf"].get("withSingles")
                else writes_that_give(value, replay, compute, replay.window(call["start"], call["end"], replay.latest_for(known)))):
            yield f"an earlier answer showed more: {call}"
    for (id, ledger), answers in history.parts.items():
        yield from (f"a read showed {id}, and then it was absent from {ledger} at {seen.start}"
                    for seen in answers if seen.value == "absent" and seen.start > known.get(id, math.inf))


def linked_blocks_are_fixed_together(history):
    """Once one block of a link is served, nothing that is sent later enters any block of that link, in either section."""
    def links(block): return [(link["group"], link["number"]) for link in block["seal"]["header"]["links"]]

    served = defaultdict(lambda: math.inf)
    for call in history.answered["sb_getBlock"] + history.answered["sb_block"]:
        served |= {link: min(served[link], call["end"]) for link in links(call["result"])}
    for ledger, chain in history.chains.items():
        for block in chain:
            fixed = min((served[link] for link in links(block)), default=math.inf)
            yield from (f"{part['id']} was sent after a block of {links(block)} was served, and is in {ledger}'s"
                        for part in parts_of(block) if history.first_sent(part["id"]) > fixed)


DOUBT_ENDS_S = 10  # After the last fault.


def stands_for_expired(history: History, id: str, send: Send) -> bool:
    """Rule 17: a ledger that may have been put back answers an expired single with *in doubt*. That is judged as the refusal is.

    The doubt takes a fault on that ledger or on archives. A fault on any group can make it last, and nothing else can."""
    if send.code != 2003 or history.may_be_given_up(id) or len(ledgers_of(history.bundles[id]["bundle"])) > 1:
        return False
    earlier = [fault for fault in history.faults if fault["start"] < send.end and fault["group"] != "gateway"]
    return (any(fault["group"] == history.home(id) or fault["group"].startswith("archive") for fault in earlier)
            and any(send.start < fault["end"] + DOUBT_ENDS_S for fault in earlier))


def only_what_was_signed(history):
    for id, signed in history.bundles.items():
        sends = [send._replace(code=1010) if stands_for_expired(history, id, send) else send for send in history.sends[id]]
        codes = {send.code for send in sends if signed["refusal"] or send.code not in (1004, 2007)}  # The next check has those.
        codes -= {2003} if history.may_be_given_up(id) else set()
        if codes - {1013, 2001, 2002, 2006} - ({signed["refusal"]} if signed["refusal"] else {0, 1010, 1011, 1012}):
            yield f"{id} should get {signed['refusal'] or 'saved'}, and got {codes}"
        if not codes & {0, 2001} and history.last.get(id, {}).get("status"):
            yield f"{id} was only ever refused ({codes}), and has status {history.last[id]}"
        for send in sends:
            if (send.code == 0 and send.answer != id or send.code == 1012 and not is_banned(history, signed["bundle"])
                    or send.code == 1010 and not history.may_seem_expired(id, send.end) and not history.may_seem_expired(id, send.start)
                    or send.code == 1011 and not history.may_seem_too_far(id, send.start) and not history.may_seem_too_far(id, send.end)):
                yield f"{id} got {send}"
    for chain in history.chains.values():
        for block in chain:
            for part in parts_of(block):
                sent = history.bundles.get(part["id"])
                if not sent or sent["refusal"] or (sent["bundle"], sent["signatures"]) != (part["bundle"], part["signatures"]):
                    yield f"{part['id']} is in a block, and was not sent so"
                if block["seal"]["header"]["slot"] > part["bundle"]["expiresAt"]:
                    yield f"{part['id']} landed after its expiry"


def homes_called_unknown(history):
    """Each id that got 2007 from a read or a cancellation, in an array or on a subscription too, with the gateway and the times."""
    def is_unknown(answer): return isinstance(answer.get("error"), dict) and answer["error"].get("code") == 2007

    for call in (call for call in history.calls if "bundle" not in call):
        start, items = call["start"], []
        if is_unknown(call):
            yield call["params"].get("id") or call["params"].get("cancellation", {}).get("id"), call["gateway"], start, call["end"]
        elif call["method"] == "sb_getStatuses":
            items = zip(call["params"]["ids"], call.get("result", []))
        elif call["method"] == "sb_outcomes":
            start, items = call["end"] - CANNOT_TELL_S, [(item["id"], item) for item in call.get("result", [])]
        yield from ((id, call["gateway"], start, call["end"]) for id, item in items if is_unknown(item))


def unknown_only_if_missed(history):
    """Only a gateway that has missed a new ledger calls a real one unknown. No group does, whoever leads it. A home is also unknown while it changes."""
    unknown = list(homes_called_unknown(history))
    for id, sends in history.sends.items():
        for send in sends if not history.bundles[id]["refusal"] else []:
            unknown += [(id, send.gateway, send.start, send.end)] * (send.code == 2007)
            if send.code == 1004 and not history.may_have_missed(send.gateway, ledgers_of(history.bundles[id]["bundle"]), send.start, send.end):
                yield f"{id} got {send}"
    for id, gateway, start, end in unknown:
        if not id or not (history.may_have_missed(gateway, [history.home(id)], start, end) or history.is_changing_home(id, gateway, start, end)):
            yield f"{gateway} did not know the home of {id}, from {start:.2f} to {end:.2f}"


def no_receipt_without_success(history):
    for call in history.answered["sb_getReceipt"]:
        if (last := history.last.get(call["params"]["id"], {})).get("status") != 200:
            yield f"{call['params']['id']} had a receipt at {call['end']:.2f}, and ends as {last}"


def subscription(call, number): return call["gateway"], call["connection"], number


def watched(history):
    """Each subscription that did not end, with each id that it has agreed to tell of."""
    ended = {subscription(call, call["params"]["subscription"]) for call in history.calls if call["method"] == "sb_outcomes" and "error" in call}
    closed = {subscription(call, None) for call in history.calls if call["method"] == "closed"}
    return [(agreed, call["bundle"]) for call in history.answered["sb_sendBundles"]
            if call.get("params", {}).get("notify") is not None and "result" in call["result"][0] and call["end"] < history.closed
            and (agreed := subscription(call, call["params"]["notify"])) not in ended and subscription(call, None) not in closed]


def subscribers_hear(history):
    """An outcome subscription tells each watched id's outcome, or ends."""
    told = defaultdict(set)
    for call in history.answered["sb_outcomes"]:
        told[subscription(call, call["params"]["subscription"])].update(report["id"] for report in call["result"] + call.get("forgotten", []) if "status" in report)
    for agreed, id in watched(history):
        if id not in told[agreed] and min((seen.end for seen in history.finals(id)), default=math.inf) < history.closed:
            yield f"{agreed} never told of {id}"


def is_genuine(history, id, receipt):
    """Whether its signatures and proofs hold."""
    ledgers, commit = ledgers_of(receipt["bundle"]), receipt.get("commit")
    headers = [part["block"]["header"] for part in receipt["parts"]]
    good = id == bundle_id(receipt["bundle"], bundle_digest(receipt["bundle"]), list(history.chains))
    good &= [header["ledger"] for header in headers] == ledgers and bool(commit) == (len(ledgers) > 1)
    restored = []
    for part, header in zip(receipt["parts"], headers):
        top = root_by_proof(id, part["proof"])
        is_restored = top == header["own"] and any(fault.get("loses_parts") and fault["group"] == header["ledger"] for fault in history.faults)
        restored.append(is_restored)
        good &= is_sealed(history, part["block"], id) and (top == header["own"] if not commit or is_restored else (
            {"group": commit["link"]["group"], "number": commit["link"]["number"], "accepted": top} in header["links"]
            and header["slot"] == commit["link"]["slot"]))
    if commit:
        digests = [certificate_digest(commit["link"], ledger, root_by_proof(id, commit["proof"]), commit["void"]) for ledger in ledgers]
        good &= any((restored[place] or commit["link"]["height"] == headers[place]["height"])
                    and history.has_signed(commit["link"]["group"], commit["link"], digests[place], commit["signature"], id)
                    for place in range(len(ledgers) if restored[0] else 1))
    return good


def receipts(history):
    for call in history.answered["sb_getReceipt"]:
        id, receipt = call["params"]["id"], call["result"]
        seals = [(part["block"], part["block"]["header"]) for part in receipt["parts"]]
        if not is_genuine(history, id, receipt) or any(
                [block["seal"] for block in history.chains[header["ledger"]][header["height"] - 1:header["height"]]] != [seal] for seal, header in seals):
            yield f"the receipt of {id} proves nothing"


def certificates(history):
    """Whether a ledger serves it or its builder group, a certificate is signed, and decides each part as the chain has it."""
    sections = {(ledger, link["group"], *name): (link, section) for ledger, chain in history.chains.items() for block in chain
                for link, section in zip(links_in(block["seal"]["header"]).values(), block["linked"])
                for name in (("height", link["height"]), ("link", link["number"]))}
    for call in history.answered["sb_getSettledCertificate"] + history.answered["sb_getCertificate"]:
        ask, certificate = call["params"], call["result"]
        by = "height" if "height" in ask else "link"
        link, section = sections.get((ask["ledger"], ask["group"], by, ask[by]), (certificate["link"], None))
        committed, void = ([id for id, decision in certificate["parts"] if decision == wanted] for wanted in ("committed", "void"))
        digest = certificate_digest(link, ask["ledger"], root(committed), root(void))
        if (certificate["link"], certificate["ledger"]) != (link, ask["ledger"]) or not history.has_signed(ask["group"], link, digest, certificate["signature"]):
            yield f"{call['method']} {ask} is not signed by that group"
        if not section or set(committed) != {part["id"] for part in section["committed"]} or {id for _, id in section["void"]} - set(void + committed):
            yield f"{call['method']} {ask} decides otherwise than the chain"
        elif len(set(committed + void)) < len(certificate["parts"]):
            yield f"{call['method']} {ask} lists an id twice"
        elif not history.had_rounds:
            yield from (f"{id} is both void and committed, in a network without rounds" for _, id in section["void"] if id in committed)
        else:  # A bundle that was void in one round can be committed in a later one.
            last_places = {id: place for place, id in enumerate(accepted_ids(section))}
            yield from (f"{id} has a void place after the one that landed" for place, id in section["void"] if id in committed and place == last_places[id])


def nothing_pruned(history):
    """No run lasts as long as its network's retention, whatever the clocks say."""
    for call in history.calls:
        if isinstance(call.get("error"), dict) and call["error"].get("code") == 2004:
            yield f"{call['method']} {call['params']} was pruned"
    for id in history.bundles:
        if any(seen.value["status"] == 1 for seen in history.statuses[id]):
            yield f"the status of {id} was pruned"


def blocks_without_gaps(history):
    last = {}
    for call in (call for call in history.calls if call["method"] == "sb_block" and ("result" in call or "lost_block" in call)):
        subscription, height = (call["gateway"], call["start"]), (call.get("lost_block") or call["result"]["seal"]["header"])["height"]
        if last.get(subscription, height - 1) != height - 1:
            yield f"{subscription} got block {height} after {last[subscription]}"
        last[subscription] = height


def minority_is_silent(history):
    """A gateway that can reach no majority of a group gets no acknowledgement from it, and no read but of what is final."""
    for fault in history.faults:
        for call in history.calls if "marooned" in fault else []:
            if call.get("gateway") in fault["marooned"] and fault["cut"][0] < call["start"] and call["end"] < fault["cut"][1]:
                if fault["group"] in confirmed_by(history, call, fault["cut"][0]):
                    yield f"{fault['group']} answered with no majority ({fault['what']}): {call}"


def confirmed_by(history, call, since):
    """The groups whose majority must have spoken for this answer, after `since`."""
    method, result = call["method"], call.get("result")
    if result is None:
        return []
    if "bundle" in call:
        id = call["bundle"]
        return [history.home(id)] if history.first_sent(id) > since and history.acknowledged(id) == call["end"] else []
    if method in ("sb_getStatus", "sb_waitForOutcome", "sb_cancel"):
        return [history.home(result["id"])] if result["status"] < 200 and not history.bundles[result["id"]]["refusal"] else []
    return [call["params"]["ledger"]] if method in [*READS, "sb_getHead"] or result == "absent" else []


def overload_saves_nothing(history):
    """Until a send that was not refused, a bundle is unknown. The refusal says when to retry."""
    for id, sends in history.sends.items():
        if refusals := [send for send in sends if send.code == 1013]:
            may_be_saved = min((send.start for send in sends if send.code in (0, 2001)), default=math.inf)
            if any(seen.value["status"] and seen.end < may_be_saved for seen in history.statuses[id]):
                yield f"{id} was refused as overloaded, and known before any other send"
            if may_be_saved == math.inf and history.landed(id):
                yield f"{id} was refused as overloaded, and is in {history.landed(id)}"
            yield from (f"{id} got {send}" for send in refusals if send.error["data"]["refused"]["overloaded"]["retryAfterMs"] <= 0)


def steady_time(history):
    """Unless it booted on wrong clocks, a ledger's time never goes back, and is never further ahead than rule 8 allows.

    A block that was open at a boot on slow clocks is sealed by those, and so is dated to the very start of its slot."""
    for ledger, chain in history.chains.items():
        headers = [block["seal"]["header"] for block in chain]
        times = [history.true_time(ledger, header["sealedAtMs"] / 1000) for header in headers]
        open_at_boot = {one["slot"] for one, other in zip(headers, headers[1:])
                        if other["slot"] < one["slot"] and history.booted_wrong(ledger, history.began(other))}
        yield from (f"{ledger}'s time went from {one} to {other}" for one, other in zip(times, times[1:])
                    if other < one and other not in open_at_boot and not history.booted_wrong(ledger, one))
    for call in history.answered["sb_block"]:
        header = call["result"]["seal"]["header"]
        if history.true_time(header["ledger"], header["sealedAtMs"] / 1000) > call["end"] + CLOCK_SLACK_S + history.ahead_s(header["ledger"], call["end"]):
            yield f"{header['ledger']} block {header['height']} was sealed at {header['sealedAtMs']}, and seen at {call['end']}"


def money_adds_up(history):
    """By the clients' own record, with no chain and no model: each last balance of money is what the applied bundles moved."""
    owed = defaultdict(int)
    for step in (step for id, last in history.last.items() if last["status"] == 200 for step in history.bundles[id]["bundle"]["steps"]):
        if step["action"] in ("issue", "transfer"):
            owed[step["ledger"], step["to"]] += step["amount"]
            owed[step["ledger"], step["from"]] -= step["amount"] * (step["action"] == "transfer")
    read = {(call["params"]["ledger"], call["params"]["account"]): call["result"]["value"]
            for call in history.answered["sb_getBalance"] if call["start"] >= history.closed}
    for key in (key for key in set(owed) | set(read) if key[0].startswith("payments")):
        if owed[key] < 0 or read.get(key, owed[key]) != owed[key]:
            yield f"{key} ends with {read.get(key)}, and the applied bundles left it {owed[key]}"


def is_about_a_proof(trouble): return trouble.startswith(("sb_getReceipt", "sb_getCertificate", "sb_getSettledCertificate"))


def proofs_are_served(history):
    yield from filter(is_about_a_proof, history.troubles)


def recovers(history):
    yield from (trouble for trouble in history.troubles if not is_about_a_proof(trouble))


SAFETY = [saved, never_means_never, never_half, no_reverts, forward_only, sovereignty, one_block_a_slot, once, one_home, links_are_numbered_once, money_adds_up,
          unknown_only_if_missed, honest_failure, in_real_time_order, told_singles_bind, no_reader_sees_half, linearizable_reads, what_was_read_stays,
          linked_blocks_are_fixed_together, only_what_was_signed, receipts,
          no_receipt_without_success, subscribers_hear, certificates, proofs_are_served, nothing_pruned, blocks_without_gaps, minority_is_silent,
          overload_saves_nothing, steady_time, recovers]
