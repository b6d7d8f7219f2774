"""A record, put in order: what was seen of each bundle, and each ledger's states by replay of its chain."""
import math
from bisect import bisect_left, bisect_right
from collections import defaultdict, namedtuple
from itertools import accumulate

from model import COUNTERS, first_state, refunds_a_free_seat, run_part
from wire import is_signed, ledgers_of, links_in

CLOCK_SLACK_S = 0.05  # All run on one machine, but a group's time is a median of samples and may differ a little.
SLEW = 0.05  # Rule 8: how far from real time a clock may run while it follows its wall clock.
LONGEST_LIFETIME_S = 600  # A restored network cannot know which lifetime it had.
LATE_CUT_S = 1
EARLY_EXPIRY_S = 10  # How much of its life a pending bundle may lose to clocks that are far ahead.
Seen = namedtuple("Seen", "start end value")
Place = namedtuple("Place", "height link")  # The link is its group, number and slot, or None in the own section.
Send = namedtuple("Send", "start end code gateway answer error")


def parts_of(block):
    return block["own"] + [part for section in block["linked"] for part in section["committed"]]


class Replay:
    """One ledger's states. Position n is the state after the first n parts of its chain.

    With early singles a ledger also shows states that its chain never has. Each is a pair of positions: one among the open
    block's linked parts, and one in the next block's own section."""

    def __init__(self, history, ledger):
        self.history, self.ledger, self.writes, self.reverts = history, ledger, defaultdict(list), []
        self.places, self.positions = defaultdict(list), {(0, False): 0, (0, True): 0}
        self.writes.update((key, [(0, value)]) for key, value in first_state(history.issuer).items())
        earliest, known, self.ids = [0], [], []
        for block in history.chains[ledger]:
            header = block["seal"]["header"]
            began = history.began(header)
            self.positions[header["height"], False] = len(known) + len(block["own"])
            links = {group: (group, link["number"], link["slot"]) for group, link in links_in(header).items()}
            for part, link in [(part, None) for part in block["own"]] + [
                    (part, links.get(section["group"], ())) for section in block["linked"] for part in section["committed"]]:
                writes, failure = self.run(part["bundle"], len(known), header["slot"])
                self.reverts += [f"{part['id']} on {ledger}: {failure}"] if failure else []
                if refunds_a_free_seat(part["bundle"], ledger, lambda key: self.read(key, len(known))):
                    self.reverts.append(f"{part['id']} on {ledger} has taken a free seat without its holder")
                self.places[part["id"]].append(Place(header["height"], link))
                earliest.append(max(history.first_sent(part["id"]), began - CLOCK_SLACK_S - history.ahead_s(ledger, began)))
                known.append(history.known_applied.get(part["id"], math.inf))
                self.ids.append(part["id"])
                for key, value in writes.items():
                    self.writes[key].append((len(known), value))
            self.positions[header["height"], True] = len(known)
        self.earliest = list(accumulate(earliest, max))
        self.latest = self.ends(history.known_applied)
        self.cached_ends = history.known_applied, self.latest

    def ends(self, known_applied):
        """For each position, when anyone first knew of a later part."""
        return list(accumulate(reversed([known_applied.get(id, math.inf) for id in self.ids] + [math.inf]), min))[::-1]

    def last_write(self, key, position):
        index = bisect_right(self.writes[key], position, key=lambda write: write[0])
        return self.writes[key][index - 1] if index else (0, None)

    def read(self, key, position): return self.last_write(key, position)[1]

    def run(self, bundle, position, slot=math.inf):
        return run_part(bundle, self.ledger, lambda key: self.read(key, position), slot)

    def states(self, compute, first, last):
        """`compute(read)` at each position from `first` to `last`, by the position of the last write that it has read."""
        results, position = {}, last
        while position >= first:
            keys = []
            result = compute(lambda key: keys.append(key) or self.read(key, position))
            results[written := max((self.last_write(key, position)[0] for key in keys), default=0)] = result
            position = written - 1
        return results

    def span(self, point):
        """The first and last position that an `asOf` can mean. It is exact unless it says that parts of the open block have landed."""
        first = self.positions.get((point["height"], point["sealed"]))
        last = self.positions.get((point["height"], True)) if point.get("withParts") else first
        return (0, -1) if first is None else (first, last)

    def window(self, start, end, latest=None):
        """The first and last position that can have been the present one between two times.

        A state cannot be before its last part was sent and its slot began, nor after anyone saw a later part applied."""
        return bisect_left(latest or self.latest, start), bisect_right(self.earliest, end) - 1

    def outcomes(self, compute, start, end): return self.states(compute, *self.window(start, end)).values()

    def with_singles(self, height, parts, singles):
        """How to read the state at the position `parts` of the block at `height`, with the next block's singles up to `singles`."""
        sealed = self.positions[height, True]

        def read(key):
            written, value = self.last_write(key, singles)
            if written <= sealed:
                return self.read(key, parts)
            return (self.read(key, parts) or 0) + value - (self.read(key, sealed) or 0) if key[0] in COUNTERS else value
        return read

    def early_window(self, height, start, end, known):
        """Like `window`, for each of the two positions, while the block at `height` was open. One is empty if it was not open then."""
        cut, sealed, next_cut = (self.positions.get(point) for point in ((height, False), (height, True), (height + 1, False)))
        if next_cut is None or not self.history.had_rounds or self.latest_for(known)[next_cut] < start:
            return (0, -1), (0, -1)

        def told(first, last): return next((at for at in range(last, first, -1) if known.get(self.ids[at - 1], math.inf) < start), first)
        sent = next((at for at in range(sealed, next_cut) if self.history.first_sent(self.ids[at]) > end), next_cut)
        return (told(cut, sealed), min(sealed, self.window(start, end)[1])), (max(sealed + 1, told(sealed, next_cut)), sent)

    def latest_for(self, known):
        if self.cached_ends[0] is not known:
            self.cached_ends = known, self.ends(known)
        return self.cached_ends[1]

    def early_states(self, compute, height, parts, singles):
        """Like `states`, for each pair of positions in the ranges `parts` and `singles`. `compute` also gets the state without the singles."""
        results, part = {}, parts[1]
        while part >= parts[0]:
            single, back_to = singles[1], 0
            while single >= singles[0]:
                keys, read = [], self.with_singles(height, part, single)
                result = compute(lambda key: keys.append(key) or read(key), lambda key: keys.append(key) or self.read(key, part))
                by_part, by_single = (max((self.last_write(key, at)[0] for key in keys), default=0) for at in (part, single))
                results[by_part, by_single if by_single > self.positions[height, True] else 0] = result
                single, back_to = by_single - 1, max(back_to, by_part)
            part = back_to - 1
        return results

    def shown(self, compute, point, start, end, known):
        """What a read at a `point` with singles can give, by the last part and the last early single that it has read."""
        parts, singles = self.early_window(point["height"], start, end, known)
        at_its_point, at_its_time = (self.early_states(lambda read, _: compute(read), point["height"], it, singles) for it in (self.span(point), parts))
        if not point.get("withParts"):  # A part that was told and is not yet settled may write what is there already.
            return {writes: result for writes, result in at_its_point.items()
                    if any((single, later) == (writes[1], result) for (_, single), later in at_its_time.items())}
        return {writes: result for writes, result in at_its_point.items() if writes in at_its_time}

    def outcomes_beside_singles(self, compute, start, end):
        """E5: what comes out the same with and without the early singles, of which some had been told by `start`."""
        told = self.window(start, end)[0]
        height = self.places[self.ids[told - 1]][0].height - 1 if told else 0
        both = self.early_states(lambda *reads: set(map(compute, reads)), height, *self.early_window(height, start, end, self.history.known_applied))
        return [outcomes.pop() for outcomes in both.values() if len(outcomes) == 1]


class History:
    def __init__(self, record):
        vars(self).update({"key_changes": {}, "had_rounds": True} | record)
        self.sends, self.statuses, self.parts = defaultdict(list), defaultdict(list), defaultdict(list)
        self.known_applied, self.answered, self.catch_ups = {}, defaultdict(list), {}
        self.ended = {call["params"]["subscription"] for call in self.calls if call["method"] == "sb_outcomes" and "error" in call}
        for call in self.calls:
            self.note(call)
        self.far_off = [fault for fault in self.faults if "offset_s" in fault]
        self.doubts = [fault for fault in self.faults if "doubted" in fault]
        self.keys = {group["name"]: group["key"] for group in self.network["ledgers"] + self.network["builders"]}
        self.replays = {ledger: Replay(self, ledger) for ledger in self.chains}

    def note(self, call):
        method, result, times = call["method"], call.get("result"), (call["start"], call["end"])
        if "bundle" in call:
            answer = result[0] if isinstance(result, list) else call
            code = 0 if "result" in answer else answer.get("error", {"code": 2001})["code"]
            if code == -32602 and call["params"].get("notify") in self.ended:
                code = 2002  # The call crossed the end of its subscription, and must have saved nothing.
            id = result["id"] if result and method == "sb_sendAndWait" else answer.get("result")
            self.sends[call["bundle"]].append(Send(*times, code, call["gateway"], id, answer.get("error")))
        if result is None:
            return
        self.answered[method].append(call)
        reports, applied = [], []
        if method in ("sb_getStatus", "sb_waitForOutcome", "sb_sendAndWait", "sb_cancel"):
            reports = [result]
        elif method == "sb_getStatuses":
            reports = [item["result"] for item in result if "result" in item]
        elif method == "sb_outcomes":
            reports = [item for item in result if "status" in item]  # The others only say that an id cannot be told yet.
        elif method == "sb_getPart":
            self.parts[call["params"]["id"], call["params"]["ledger"]].append(Seen(*times, result))
            applied = [call["params"]["id"]] if "included" in result else []
        elif method in ("sb_getBlock", "sb_block"):
            applied = [part["id"] for part in parts_of(result)]
        for report in reports:
            self.statuses[report["id"]].append(Seen(*times, report))
        for id in applied + [report["id"] for report in reports if report["status"] == 200]:
            self.known_applied[id] = min(call["end"], self.known_applied.get(id, math.inf))

    def has_signed(self, group, place, digest, signature, id="0x00000000"):
        """Whether a key of the group has, that is good at this `place`: a header or a link. A receipt also names its bundle's `id`."""
        def is_good(reach):
            is_within = reach and (place["number"] <= reach["links"].get(place["group"], 0) if "number" in place else place["height"] <= reach["height"])
            return not reach or is_within and int(id[:10], 16) <= reach["expiryS"]

        changes = self.key_changes.get(group, [])
        keys = zip([self.keys[group]] + [change["key"] for change in changes], [change.get("oldKeyUpTo") for change in changes] + [None])
        return any(is_good(reach) and is_signed(key, digest, signature) for key, reach in keys)

    def clock_error_s(self, group, time, sign):
        """How far a group's time may have leant ahead (1) or behind (-1). Not at all, unless most of its clocks are wrong."""
        if booted := self.booted_wrong(group, time):
            return SLEW * (time - booted["start"])
        return max((SLEW * min(time - fault["start"], fault["end"] - time) for fault in self.faults
                    if fault["group"] == group and fault.get("clock") == sign and fault["start"] < time < fault["end"]), default=0)

    def booted_wrong(self, group, time):
        """The fault, if any, in which a group may have taken its time from clocks that were far off at their boot."""
        return next((fault for fault in self.far_off if fault["group"] == group and fault["start"] - 1 < time < fault["end"]), None)

    def offset_s(self, group, time): return (self.booted_wrong(group, time) or {"offset_s": 0})["offset_s"]

    def true_time(self, group, time):
        """Takes out of a group's time the offset of the clocks that it booted on. Offsets are too large to be confused."""
        return next((time - fault["offset_s"] for fault in self.far_off if self.booted_wrong(group, time - fault["offset_s"]) is fault), time)

    def began(self, header):
        """E6: on clocks that are far ahead, a block with early singles takes the slot of their first expiry, which has yet to come."""
        ledger, chain = header["ledger"], self.chains.get(header["ledger"], [])
        if self.far_off and 1 < header["height"] <= len(chain) and header["slot"] > (sealed := self.true_time(ledger, header["sealedAtMs"] / 1000)):
            before, block = chain[header["height"] - 2:header["height"]]
            if self.offset_s(ledger, sealed) > 0 and any(single["bundle"]["expiresAt"] == header["slot"] for single in block["own"]) \
                    and self.true_time(ledger, header["slot"]) == header["slot"]:
                return self.began(before["seal"]["header"]) + 1
        return self.true_time(ledger, header["slot"])

    def ahead_s(self, group, time): return self.clock_error_s(group, time, 1)
    def behind_s(self, group, time): return self.clock_error_s(group, time, -1)

    def home(self, id, groups=None):
        """With `groups`, as it was when the network had only so many builder groups."""
        ledger, *others = ledgers_of(self.bundles[id]["bundle"])
        builders = [group for group in self.network["builders"][:groups] if group["fromExpiryS"] <= int(id[:10], 16)]
        return builders[int(id[-8:], 16) % len(builders)]["name"] if others else ledger

    def caught_up(self, gateway, fault):
        """When a gateway first said that it and every builder group had the revision which ended this fault. If it never did, nothing is excused."""
        def has_it(health):
            pulses = [group.get("pulse") or {"revision": 0} for group in health["groups"] if group["name"] not in self.chains]
            return min(part["revision"] for part in [health, *pulses]) >= fault["revision"]

        if (key := (gateway, fault["revision"])) not in self.catch_ups:
            self.catch_ups[key] = min((call["end"] for call in self.answered["sb_getHealth"] if call["gateway"] == gateway and has_it(call["result"])), default=0)
        return self.catch_ups[key]

    def is_changing_home(self, id, gateway, start, end):
        """Whether the share of a new builder group moves this id, and that gateway or some builder group had yet to learn how that ended.

        A share also moves ids from one old group to another. None that was saved before it may move."""
        for fault in self.faults:
            if "revision" in fault and fault["start"] < end and start < self.caught_up(gateway, fault) and self.acknowledged(id) >= fault["start"]:
                if "withdrawn_share" in fault:
                    is_moved = self.home(id) not in self.chains and int(id[:10], 16) >= fault["withdrawn_share"]
                else:
                    before = [group["name"] for group in self.network["builders"]].index(fault["group"])
                    is_moved = self.home(id, before) != (home := self.home(id, before + 1)) and (home == fault["group"] or start < fault["end"])
                if is_moved:
                    return True
        return False

    def may_have_missed(self, gateway, ledgers, start, end):
        """Whether a gateway may not have known one of these ledgers, because it was down when that was added."""
        return any(fault["group"] in ledgers and fault["start"] < end and gateway in fault.get("unaware", []) and start < fault["told"] for fault in self.faults)

    def may_have_expired(self, id, time, lead_s=0):
        return time + lead_s + CLOCK_SLACK_S + self.ahead_s(self.home(id), time) >= self.bundles[id]["bundle"]["expiresAt"]

    def may_seem_expired(self, id, time):
        return self.may_have_expired(id, time, max(0, self.offset_s(self.home(id), time)))

    def may_seem_too_far(self, id, time):
        home = self.home(id)
        earliest = time + min(0, self.offset_s(home, time)) - CLOCK_SLACK_S - self.behind_s(home, time)
        return self.bundles[id]["bundle"]["expiresAt"] > earliest + min([self.network["maxLifetimeS"]] + [
            fault["lifetime_s"] for fault in self.faults if "lifetime_s" in fault and fault["start"] < time < fault["end"]])

    def has_had_its_life(self, id, time):
        """If its home has been far ahead since it was sent, the life that its wallet gave it counts, less a little."""
        return any(fault["group"] == self.home(id) and fault["offset_s"] > 0 and fault["start"] < time and self.first_sent(id) < fault["end"]
                   and self.may_have_expired(id, time, EARLY_EXPIRY_S + max(0, self.bundles[id].get("offset_s", 0))) for fault in self.far_off)

    def has_life_left(self, id):
        """Whether, in the end, it still has life by the time of a home that was behind when it was sent."""
        if self.bundles[id]["bundle"]["expiresAt"] + 30 >= self.statuses[id][-1].start: return False
        return any(self.bundles[id]["bundle"]["expiresAt"] - self.offset_s(self.home(id), send.start) > self.statuses[id][-1].start
                   for send in self.sends[id] if send.code in (0, 2001) and self.offset_s(self.home(id), send.start) < 0)

    def may_be_given_up(self, id):
        """Whether it can have been alive in a time that its home has given up. The home is unsure of its time by its earlier outages (rule 8)."""
        def unsure_s(loss): return EARLY_EXPIRY_S + sum(fault["end"] - fault["start"] for fault in self.faults
                                                        if fault["group"] == loss["group"] and 0 < fault["start"] < loss["start"])

        def lifetime_s(loss): return LONGEST_LIFETIME_S if loss.get("follows_a_restore") or any(it["start"] <= loss["start"] for it in restores) else self.network["maxLifetimeS"]

        expiry, restores = self.bundles[id]["bundle"]["expiresAt"], [fault for fault in self.doubts if fault.get("restored")]
        return any(fault["doubted"][0] - unsure_s(fault) < expiry < fault["end"] + lifetime_s(fault) + EARLY_EXPIRY_S
                   for fault in self.doubts if fault["group"] == self.home(id) or self.home(id) not in self.keys)

    def slots_between(self, ledger, start, end):
        """The first and last slot by which a ledger can have ended carts between two times. A slot's cut may come a little late."""
        return math.floor(start - LATE_CUT_S - self.behind_s(ledger, start)), end + CLOCK_SLACK_S + self.ahead_s(ledger, end)

    def first_sent(self, id): return min((send.start for send in self.sends[id]), default=0)
    def acknowledged(self, id): return min((send.end for send in self.sends[id] if not send.code), default=math.inf)
    def finals(self, id): return sorted((seen for seen in self.statuses[id] if seen.value["status"] >= 200), key=lambda seen: seen.end)
    def landed(self, id): return {ledger: replay.places[id] for ledger, replay in self.replays.items() if id in replay.places}
