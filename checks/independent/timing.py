"""The two promises that depend on the wall clock, and so on the machine: isolation, and a block in every slot."""
import math
from collections import defaultdict

from wire import ledgers_of

LIMIT_S = 2


def condition(history, ledger, start, end, gateway=None):
    """What the nemesis was doing to a ledger, or None if it had no majority or the gateway was harmed."""
    faults = [fault for fault in history.faults if fault["start"] < end and start < fault["end"]]
    own = [fault for fault in faults if fault["group"] == ledger]
    if any(len(fault["nodes"]) > 1 for fault in own) or any(gateway in fault["nodes"] for fault in faults):
        return None
    return "one replica harmed" if own else "ledger unharmed"


def single_waits(history):
    """By condition: each single's wait, from the first send that was not turned away to the first final status."""
    waits = defaultdict(list)
    for id, signed in history.bundles.items():
        ledger, *others = ledgers_of(signed["bundle"])
        if not others and history.acknowledged(id) < math.inf and history.finals(id):
            send = min(send for send in history.sends[id] if send.code != 1013)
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
        slots = {block["seal"]["header"]["slot"] for block in chain}
        for slot in range(math.ceil(history.machine[0]["time"]), max(slots)):
            if slot not in slots and (state := condition(history, ledger, slot - 1, slot + 1)):
                yield f"{ledger} ({state}) has no block for slot {slot}"


TIMING = [isolation, a_block_every_slot]
