#!/usr/bin/env python3
"""Runs a scenario on this machine, and prints where its time went, as tables in Markdown. It needs Linux.

The first table has the waits of clients and of each step. The second has what each kind of thread did in the busy seconds, in cores.
The third has the machine. Other options are given to `superbuilder run`.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from statistics import quantiles

from measure import SCENARIOS, Json, line

SAMPLE_S = 0.5
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
# A sample is busy if the gateways used this share of what they used in the upper quartile of samples.
# Other nodes also work before the load begins.
BUSY_SHARE = 0.8
# Kinds of threads that used fewer cores are left out.
LEAST_CORES = 0.05
ACTIVITIES = ("in its own code", "in the kernel", "waiting for a core", "waiting for the disk")
NODE = re.compile(r"nodes/(builder|gateway|archive)?")

Seconds = dict[str, float]


@dataclass
class Sample:
    """Totals in seconds since each thread or the machine started."""

    at_s: float = field(default_factory=time.monotonic)
    threads: dict[tuple[str, int], Seconds] = field(default_factory=dict)
    # The threads that were waiting for the disk at that moment, since the kernel keeps no total of that by default.
    on_disk: Counter[str] = field(default_factory=Counter)
    machine: Seconds = field(default_factory=dict)


def processes(pid: int) -> list[int]:
    """A process and all below it."""
    found = [pid]
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            found += [below for child in children.read_text().split() for below in processes(int(child))]
    return found


def add_threads(sample: Sample, pid: int) -> None:
    node = NODE.search(Path(f"/proc/{pid}/cmdline").read_text())
    role = (node[1] or "ledger") if node else "driver"
    for task in Path(f"/proc/{pid}/task").iterdir():
        name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(") ")
        stat = rest.split()
        job = "core" if int(task.name) == pid else name.rstrip("-0123456789")
        kind = f"{role}: {job}" if node else role
        runnable_s = int((task / "schedstat").read_text().split()[1]) / 1e9
        totals_s = (int(stat[11]) * TICK_S, int(stat[12]) * TICK_S, runnable_s)
        sample.threads[kind, int(task.name)] = dict(zip(ACTIVITIES[:3], totals_s, strict=True))
        sample.on_disk[kind] += stat[0] == "D"


def take_sample(pid: int) -> Sample:
    sample = Sample()
    for process in processes(pid):
        with suppress(OSError):
            add_threads(sample, process)
    ticks = [int(count) * TICK_S for count in Path("/proc/stat").read_text().split()[1:9]]
    disks = [[int(count) for count in disk.read_text().split()] for disk in Path("/sys/block").glob("*/stat")]
    sample.machine = {
        "idle cores": ticks[3] + ticks[4],
        "cores that the host withheld": ticks[7],
        "MB/s written to disks": sum(disk[6] for disk in disks) * 512 / 1e6,
        "flushes a second": sum(disk[15] for disk in disks),
        "requests waiting on disks": sum(disk[10] for disk in disks) / 1000,
    }
    return sample


def spent(before: Sample, after: Sample) -> dict[str, Seconds]:
    """By the kind of thread, and for the machine."""
    kinds: dict[str, Seconds] = defaultdict(lambda: defaultdict(float))
    for thread in after.threads.keys() & before.threads.keys():
        for activity, total in after.threads[thread].items():
            kinds[thread[0]][activity] += total - before.threads[thread][activity]
    for kind, count in after.on_disk.items():
        kinds[kind][ACTIVITIES[3]] += count * (after.at_s - before.at_s)
    kinds["machine"] = {name: total - before.machine[name] for name, total in after.machine.items()}
    return kinds


def busy_rates(samples: list[Sample]) -> dict[str, Seconds]:
    """What `spent` gives, for one of the busy seconds."""
    spans = [(after.at_s - before.at_s, spent(before, after)) for before, after in pairwise(samples)]
    cores = [sum(it[ACTIVITIES[0]] for kind, it in kinds.items() if kind.startswith("gateway")) / span_s for span_s, kinds in spans]
    least = BUSY_SHARE * quantiles(cores)[2]
    busy = [span for span, used in zip(spans, cores, strict=True) if used >= least]
    busy_s = sum(span_s for span_s, _ in busy)
    rates: dict[str, Seconds] = defaultdict(lambda: defaultdict(float))
    for _, kinds in busy:
        for kind, amounts in kinds.items():
            for name, amount in amounts.items():
                rates[kind][name] += amount / busy_s
    return rates


def table(head: list[str], rows: list[list[str]]) -> None:
    print("", *(f"| {' | '.join(row)} |" for row in [head, ["---"] * len(head), *rows]), sep="\n")


def print_waits(report: Json) -> None:
    rows = [[kind, *(f"{report[kind][name] or 0:.0f}" for name in ("p50_ms", "p99_ms", "max_ms"))] for kind in ("bundles", "singles")]
    for role, measures in report["busy"]["measures"].items():
        steps = {name: it for name, it in measures.items() if name.endswith("_ms")}
        rows += [[f"{role}: {name}", f"{it['mean']:.1f}", f"{it['p99_within']}", f"{it['max_within']}"] for name, it in steps.items()]
    table(["ms", "typical (a step's mean)", "p99 (a step's is at most)", "longest"], rows)


def print_rates(rates: dict[str, Seconds]) -> None:
    machine = rates.pop("machine")
    shown = {kind: it for kind, it in sorted(rates.items()) if sum(it.values()) >= LEAST_CORES}
    shown["all"] = {activity: sum(it[activity] for it in rates.values()) for activity in ACTIVITIES}
    table(["threads", *ACTIVITIES], [[kind, *(f"{it[activity]:.2f}" for activity in ACTIVITIES)] for kind, it in shown.items()])
    table(list(machine), [[f"{rate:.1f}" for rate in machine.values()]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", help="its name")
    parser.add_argument("--binary", default="target/release/superbuilder", help="default: %(default)s")
    options, for_run = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as scratch, (Path(scratch) / "errors").open("w+") as errors:
        report_file = Path(scratch) / "report.json"
        command = [options.binary, "run", str(SCENARIOS / f"{options.scenario}.toml"), f"--report={report_file}", *for_run]
        samples = []
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=errors) as run:
            while run.poll() is None:
                samples.append(take_sample(run.pid))
                time.sleep(SAMPLE_S)
        if run.returncode not in (0, 1):
            raise SystemExit(Path(errors.name).read_text())
        report = json.loads(report_file.read_text())
    print(line(report, with_steps=False, with_bounds=False), f"written={report['written_bytes_per_tx'].get('all')}")
    print_waits(report)
    print_rates(busy_rates(samples))


if __name__ == "__main__":
    main()
