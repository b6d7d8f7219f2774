"""The promises that depend on the wall clock, and so on the machine."""
import math
from collections import defaultdict
from itertools import groupby

from clients import POOR, USERS
from network import ARCHIVES
from wire import ledgers_of

LIMIT_S = 2
TURNED_AWAY = (1013, 1004)  # Other checks say when these are allowed.
RICH = set(USERS) - set(POOR)


def faults_within(history, start, end): return [fault for fault in history.faults if fault["start"] < end and start < fault["end"]]


def condition(history, group, start, end, gateway=None):
    """What the nemesis was doing to a group, or None if it had no majority, or the gateway was harmed or cut off from that."""
    faults, minority = faults_within(history, start, end), 1 if group == ARCHIVES else len(history.network["ledgers"][0]["members"]) // 2
    own = [fault for fault in faults if fault["group"] == group]
    if (any(len(fault["nodes"]) > minority or gateway in fault.get("marooned", []) for fault in own)
            or any(gateway in fault["nodes"] for fault in faults)):
        return None
    return "unharmed" if not own else "one replica harmed" if "disk" in own[0]["what"] else own[0]["what"]


def single_waits(history):
    """By condition: each single's wait, from the first send that was not turned away to the first final status."""
    waits = defaultdict(list)
    for id, signed in history.bundles.items():
        ledger, *others = ledgers_of(signed["bundle"])
        if not others and history.acknowledged(id) < math.inf and history.finals(id):
            send = min(send for send in history.sends[id] if send.code not in TURNED_AWAY)
            if not signed.get("abandoned") and (state := condition(history, ledger, send.start, send.start + LIMIT_S, send.gateway)):
                waits[state].append((history.finals(id)[0].end - send.start, id, ledger, send.start))
    return waits


def isolation(history):
    for state, waits in single_waits(history).items():
        for wait_s, id, ledger, start in sorted(waits, reverse=True):
            if wait_s > LIMIT_S:
                yield f"{id} on {ledger} ({state}), sent at {start:.2f}, took {wait_s:.2f} s"


def a_block_every_slot(history):
    for ledger, chain in history.chains.items():
        slots = {history.began(block["seal"]["header"]) for block in chain}
        for slot in range(math.ceil(history.machine[0]["time"]), max(slots)):
            if slot not in slots and (state := condition(history, ledger, slot - 1, slot + 1)):
                yield f"{ledger} ({state}) has no block for slot {slot}"


def swap_waits(history):
    """By the number of failovers that it may have met: the wait of each swap that cannot fail, if all its groups were healthy."""
    waits = defaultdict(list)
    for id, signed in history.bundles.items():
        steps, ledgers = signed["bundle"]["steps"], ledgers_of(signed["bundle"])
        sure = signed.get("sure") or all(step["action"] == "transfer" and {step["from"], step["to"]} <= RICH for step in steps)
        if (len(ledgers) > 1 and sure and history.acknowledged(id) < math.inf and history.finals(id) and not signed.get("abandoned")):
            send, groups = min(send for send in history.sends[id] if send.code not in TURNED_AWAY), [history.home(id), *ledgers]
            limit_s, failovers = 0, 0
            while limit_s < LIMIT_S + failovers:  # A fault that comes after the limit excuses nothing.
                limit_s = LIMIT_S + failovers
                window = send.start - LIMIT_S, send.start + limit_s
                faults = faults_within(history, *window)
                failovers = sum(fault.get("failovers", 1) for fault in faults if fault["group"] in groups)
            if (all(condition(history, group, *window, send.gateway) for group in [*groups, ARCHIVES])
                    and not any(fault.get("stops_bundles") and fault["group"] in groups for fault in faults)):
                waits[failovers].append((history.finals(id)[0].end - send.start, id, send.start))
    return waits


def a_failover_costs_a_slot(history):
    for failovers, waits in swap_waits(history).items():
        for wait_s, id, start in sorted(waits, reverse=True):
            if wait_s > LIMIT_S + failovers:
                yield f"{id} of {history.home(id)}, sent at {start:.2f}, took {wait_s:.2f} s with {failovers} failovers"


def beside_the_checker(history):
    """For each second in which something was sent that came late, how late this process woke meanwhile, which waits for no node. That excuses nothing."""
    late = [(wait[-1], wait[0]) for waits in single_waits(history).values() for wait in waits if wait[0] > LIMIT_S]
    late += [(wait[-1], wait[0]) for failovers, waits in swap_waits(history).items() for wait in waits if wait[0] > LIMIT_S + failovers]
    for second, waits in groupby(sorted(late), lambda wait: int(wait[0])):
        waits_s = [wait_s for _, wait_s in waits]
        samples = [sample for sample in history.machine if second < sample["time"] + sample["late_s"] and sample["time"] < second + 1 + max(waits_s)]
        yield (f"  {len(waits_s)} late from {second}, up to {max(waits_s):.2f} s; the checker was up to {max((sample['late_s'] for sample in samples), default=0):.2f} s late, "
               f"at a load of {max((sample['load'] for sample in samples), default=0):.0f}")


TIMING = [isolation, a_block_every_slot, a_failover_costs_a_slot]
