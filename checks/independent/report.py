"""Prints what a record holds, each check's verdict, and whether the check catches its mutation."""
import os
from collections import Counter

import mutations
from history import History
from promises import SAFETY
from timing import TIMING, single_waits, swap_waits

EXAMPLES = 4


def catches_mutation(check, history, record, before):
    """In a child process, so that the lie does not reach the other checks."""
    if not (child := os.fork()):
        caught = False
        try:
            getattr(mutations, check.__name__)(history)
            caught = bool(set(check(History(record))) - set(before))
        finally:
            os._exit(0 if caught else 1)
    return os.waitpid(child, 0)[1] == 0


def judge(checks, history, record):
    passed = True
    for check in checks:
        breaches = list(check(history))
        mutated = hasattr(mutations, check.__name__)
        blind = mutated and not catches_mutation(check, history, record, breaches)
        note = "MUTATION NOT CAUGHT" if blind else "mutation caught" if mutated else ""
        print(f"  {check.__name__:24} {f'BROKEN {len(breaches)} times' if breaches else 'kept':20} {note}",
              *breaches[:EXAMPLES], sep="\n      ")
        passed &= not breaches and not blind
    return passed


def tally(title, items):
    print(f"{title}:", ", ".join(f"{item} {count}" for item, count in Counter(items).most_common()))


def report(record):
    history = History(record)
    print(f"{len(history.bundles)} bundles, {len(history.calls)} calls, {len(history.faults)} faults")
    tally("faults", (fault["what"] for fault in history.faults))
    tally("outcomes", (last.get("reason") or {0: "never saved", 200: "applied"}.get(last["status"]) for last in history.last.values()))
    tally("sends by error code", (send.code or "none" for sends in history.sends.values() for send in sends))
    tally("calls by error code", (call["error"].get("code") for call in history.calls if isinstance(call.get("error"), dict)))
    print("void parts:", sum(len(section["void"]) for chain in history.chains.values() for block in chain for section in block["linked"]))
    print("safety:")
    safe = judge(SAFETY, history, record)
    loads = [sample["load"] for sample in history.machine]
    print(f"timing, at a load average of {min(loads):.0f} to {max(loads):.0f} on {os.cpu_count()} cores, with the client itself "
          f"up to {max(sample['late_s'] for sample in history.machine):.2f} s late:")
    kinds = [(f"singles, {state}", waits) for state, waits in sorted(single_waits(history).items())]
    for kind, waits in kinds + [(f"swaps, {count} failovers", waits) for count, waits in sorted(swap_waits(history).items())]:
        waits_s = sorted(wait[0] for wait in waits)
        print(f"  {len(waits)} {kind}: p99 {waits_s[len(waits) * 99 // 100]:.2f} s, longest {waits_s[-1]:.2f} s")
    timely = judge(TIMING, history, record)
    print(f"safety {'PASSED' if safe else 'FAILED'}, timing {'PASSED' if timely else 'FAILED'}")
    return 1 if not safe else 0 if timely else 2
