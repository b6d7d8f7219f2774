#!/usr/bin/env python3
"""Runs a scenario with slots of one second, and prints a line for each slot.

The columns are those of a slot without rounds, so add --set=network.round_ms=0.

The columns are the second of the run, and then:
  p99                        the p99 of the bundles that were sent in it, less 1,000 ms
  rd hld cl off dec bk       ms into the slot: read, bulk held, close, last offers, told, booked. A lost slot has none
  w lim pen po               thousands of weight at the close: in the link, its limit, pending, passed over for a ledger
  un                         hundreds of bundles that were not staged in time for the close
  bt lt fs                   the longest turn of a builder's thread and of a ledger's, and the longest fsync, in ms
  MB dis st                  what the machine wrote to disk, its ms of discarding deleted files, and the tenths of a core that its host took
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

from measure import SCENARIOS, line

# Each with its role, its name in the log, and what it is divided by.
COLUMNS = {
    "rd": ("builder", "read_ms", 1),
    "hld": ("builder", "held_ms", 1),
    "cl": ("builder", "closed_ms", 1),
    "off": ("builder", "offered_ms", 1),
    "dec": ("builder", "decided_ms", 1),
    "bk": ("builder", "booked_ms", 1),
    "w": ("builder", "weight", 1000),
    "lim": ("builder", "limit", 1000),
    "pen": ("builder", "pending", 1000),
    "po": ("builder", "passed_over", 1000),
    "un": ("builder", "unready", 100),
    "bt": ("builder", "long_turn_ms", 1),
    "lt": ("ledger", "long_turn_ms", 1),
    "fs": ("archive", "fsync_ms", 1),
}
FIGURE = re.compile(r"(\w+)=(\d+)")

Slot = dict[tuple[str, str], int]


def read_slots(folder: Path) -> dict[int, Slot]:
    """The greatest value of each role's figures, by the second since 1970."""
    slots: dict[int, Slot] = defaultdict(dict)
    for log in folder.glob("network/host/nodes/*/*.log"):
        role = next((role for role in ("builder", "gateway", "archive") if log.parent.name.startswith(role)), "ledger")
        for text in log.read_text().splitlines():
            if " slots: " in text:
                slot = slots[int(datetime.fromisoformat(text[:19] + "+00:00").timestamp())]
                for name, value in FIGURE.findall(text):
                    slot[role, name] = max(int(value), slot.get((role, name), 0))
    return slots


def watch_machine(seconds: dict[int, list[int]]) -> None:
    """Notes the last three columns, by the second since 1970."""

    def totals() -> list[int]:
        written_kb = int(Path("/proc/vmstat").read_text().split("pgpgout")[1].split()[0])
        discard_ms = sum(int(disk.read_text().split()[14]) for disk in Path("/sys/block").glob("*/stat"))
        return [written_kb // 1000, discard_ms, int(Path("/proc/stat").read_text().split()[8]) // 10]

    while True:
        before, now = totals(), time.time()
        time.sleep(1 - now % 1)
        seconds[int(now)] = [total - earlier for total, earlier in zip(totals(), before, strict=True)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", help="its name")
    parser.add_argument("--binary", default="target/release/superbuilder", help="default: %(default)s")
    parser.add_argument("--warmup", type=int, default=5, metavar="SECONDS", help="default: %(default)s")
    parser.add_argument("--worst", type=int, metavar="COUNT", help="print only so many, in which bundles waited longest")
    options, for_run = parser.parse_known_args()
    machine: dict[int, list[int]] = {}
    threading.Thread(target=watch_machine, args=[machine], daemon=True).start()
    with tempfile.TemporaryDirectory() as scratch:
        kept, report_file = Path(scratch) / "kept", Path(scratch) / "report.json"
        flags = [f"--keep={kept}", f"--report={report_file}", f"--set=warmup_s={options.warmup}", *for_run]
        command = [options.binary, "run", str(SCENARIOS / f"{options.scenario}.toml"), *flags]
        ended = subprocess.run(command, env={**os.environ, "SUPERBUILDER_LOG": "info,slots=debug"}, capture_output=True, text=True)
        if ended.returncode not in (0, 1):
            raise SystemExit(ended.stderr)
        slots, report = read_slots(kept), json.loads(report_file.read_text())
    # The first bundles of the warm-up are linked in its second slot.
    start = min(second for second, slot in slots.items() if slot.get(("builder", "weight"))) - 1 + options.warmup
    waits = {second["at_s"]: second["bundles_p99_ms"] or 0 for second in report["timeline"]}
    print("s p99", *COLUMNS, "MB dis st")
    for at in sorted(sorted(waits, key=lambda at: -max(waits[at], waits.get(at - 1, 0)))[: options.worst]):
        slot = slots[start + at]
        figures = (slot[role, name] // unit if (role, name) in slot else "-" for role, name, unit in COLUMNS.values())
        print(at, round(waits[at] - 1000), *figures, *machine.get(start + at, []))
    print(line(report, with_steps=False, with_bounds=False))


if __name__ == "__main__":
    main()
