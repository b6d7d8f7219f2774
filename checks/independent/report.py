"""Prints what a record holds, each check's verdict, and whether the check catches its mutation."""
import os
import traceback
from collections import Counter

from history import History
from promises import SAFETY
from timing import TIMING, beside_the_checker, single_waits, swap_waits

EXAMPLES = 4
LIES_AT_ONCE = 4


def tell_lie(check, lie, history, record, before):
    """In a child process, so that the lie does not reach the other checks. Its exit status is 0 if the check catches it."""
    if not (child := os.fork()):
        caught = False
        try:
            lie(history)
            caught = bool(set(check(History(record))) - set(before))
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(0 if caught else 1)
    return child


def judge(checks, lies, history, record):
    breaches, missed = {check: list(check(history)) for check in checks}, []
    lies = [(check, lie) for check, lie in lies if check in checks]
    for start in range(0, len(lies), LIES_AT_ONCE):
        children = {tell_lie(check, lie, history, record, breaches[check]): (check, lie) for check, lie in lies[start:start + LIES_AT_ONCE]}
        missed += [told for child, told in children.items() if os.waitpid(child, 0)[1]]
    for check, found in breaches.items():
        blind_to, told = [lie.__name__ for other, lie in missed if other is check], sum(other is check for other, _ in lies)
        note = f"MUTATION NOT CAUGHT: {', '.join(blind_to)}" if blind_to else f"mutations caught: {told}" if told else ""
        print(f"  {check.__name__:28} {f'BROKEN {len(found)} times' if found else 'kept':20} {note}", *found[:EXAMPLES], sep="\n      ")
    return not missed and not any(breaches.values())


def tally(title, items):
    print(f"{title}:", ", ".join(f"{item} {count}" for item, count in Counter(items).most_common()))


def report(record, trial):
    if hasattr(trial, "forget_what_has_no_copy"):
        trial.forget_what_has_no_copy(record)
    history = History(record)
    print(f"{len(history.bundles)} bundles, {len(history.calls)} calls, {len(history.faults)} faults")
    tally("faults", (fault["what"] for fault in history.faults))
    tally("outcomes", (last.get("reason") or {0: "never saved", 200: "applied"}.get(last["status"]) for last in history.last.values()))
    tally("sends by error code", (send.code or "none" for sends in history.sends.values() for send in sends))
    tally("calls by error code", (call["error"].get("code") for call in history.calls if isinstance(call.get("error"), dict)))
    print("void parts:", sum(len(section["void"]) for chain in history.chains.values() for block in chain for section in block["linked"]))
    print(*trial.notes(history), "safety:", sep="\n")
    lies = [] if record.get("stories") else trial.LIES  # They need the stories that were left out.
    safe = judge(getattr(trial, "PROMISES", SAFETY) + trial.SAFETY, lies, history, record)
    loads = [sample["load"] for sample in history.machine]
    print(f"timing, at a load average of {min(loads):.0f} to {max(loads):.0f} on {os.cpu_count()} cores, with the client itself "
          f"up to {max(sample['late_s'] for sample in history.machine):.2f} s late and its fsyncs up to {record.get('slowest_fsync_s', 0):.2f} s:")
    kinds = [(f"singles, {state}", waits) for state, waits in sorted(single_waits(history).items())]
    for kind, waits in kinds + [(f"swaps, {count} failovers", waits) for count, waits in sorted(swap_waits(history).items())]:
        waits_s = sorted(wait[0] for wait in waits)
        print(f"  {len(waits)} {kind}: p99 {waits_s[len(waits) * 99 // 100]:.2f} s, longest {waits_s[-1]:.2f} s")
    timely = judge(getattr(trial, "TIMES", TIMING) + trial.TIMING, lies, history, record)
    for line in beside_the_checker(history):
        print(line)
    print(f"safety {'PASSED' if safe else 'FAILED'}, timing {'PASSED' if timely else 'FAILED'}")
    return 1 if not safe else 0 if timely else 2
