"""What one machine and its nodes did in each second."""

import contextlib
import os
import re
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException
from pathlib import Path

# Sums since some earlier time, by what they count.
Totals = dict[str, float]
SERIES = re.compile(r'^superbuilder_(\w+)\{group="[^"]*",node="[^"]*"(?:,\w+="([^"]*)")?\} (\S+)$', re.MULTILINE)
# These are noted as they are. Of all else, a second has the increase.
GAUGES = ("leading", "pending", "rss_mb", "free_mb", "disk_free_mb")
MACHINE = "machine"
SCRAPE_PATIENCE_S = 0.6
SECTOR_MB = 512 / 1e6


def children(parent: int) -> dict[str, int]:
    """The nodes that `superbuilder host` runs."""
    found = {}
    with contextlib.suppress(OSError):
        for pid in (pid for task in Path(f"/proc/{parent}/task").iterdir() for pid in (task / "children").read_text().split()):
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if words[1:3] == ["node", "--config"]:
                found["/".join(Path(words[3]).parent.name.rsplit(".", 1))] = int(pid)
    return found


def machine(folder: Path) -> Totals:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, _, _, hard, soft, stolen = (int(count) / os.sysconf("SC_CLK_TCK") for count in ticks)
    disks = [(disk / "stat").read_text().split() for disk in Path("/sys/block").iterdir() if (disk / "device").exists()]
    room = os.statvfs(folder)
    return {
        "user_s": user + nice,
        "kernel_s": system + hard + soft,
        "stolen_s": stolen,
        "written_mb": sum(int(disk[6]) for disk in disks) * SECTOR_MB,
        "disk_busy_s": sum(int(disk[9]) for disk in disks) / 1000,
        "free_mb": int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) // 1000,
        "disk_free_mb": room.f_bavail * room.f_frsize // 1_000_000,
    }


def process(pid: int) -> Totals:
    """For how long its threads ran, and were ready but had no core, by their names. The first is a node's core thread."""
    totals: Totals = defaultdict(float)
    with contextlib.suppress(OSError):
        totals["rss_mb"] = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") // 1_000_000
        for task in Path(f"/proc/{pid}/task").iterdir():
            name = "core" if task.name == str(pid) else (task / "comm").read_text().strip()
            ran_ns, queued_ns, _ = map(int, (task / "schedstat").read_text().split())
            totals[f"ran_s {name}"] += ran_ns / 1e9
            totals[f"queued_s {name}"] += queued_ns / 1e9
    return totals


def metrics(address: tuple[str, int]) -> Totals:
    """A node's counters and histograms. A paused node gives none."""
    try:
        with contextlib.closing(HTTPConnection(*address, timeout=SCRAPE_PATIENCE_S)) as connection:
            connection.request("GET", "/metrics")
            page = connection.getresponse().read().decode()
    except (OSError, HTTPException):
        return {}
    wanted = (series for series in SERIES.findall(page) if series[0].endswith(("_total", "_bucket", "_sum")) or series[0] in GAUGES)
    return {f"{name} {label}".strip(): float(value) for name, label, value in wanted}


def sample(zero_s: float, seconds: int, folder: Path, supervisor: int, monitors: dict[str, tuple[str, int]]) -> list[dict[str, Totals]]:
    """For each second, the figures of the machine and of each node. What a node did not tell in time counts for a later one."""
    found = []
    last: dict[str, Totals] = {}
    with ThreadPoolExecutor(max(1, len(monitors))) as pool:
        for second in range(seconds + 1):
            time.sleep(max(0, zero_s + second - time.time()))
            now = {MACHINE: machine(folder)} | {node: process(pid) for node, pid in children(supervisor).items()}
            for node, told in zip(monitors, pool.map(metrics, monitors.values()), strict=True):
                now.setdefault(node, {}).update(told)
            changes = {}
            for source, totals in now.items():
                before = last.setdefault(source, {})
                change = {name: total if name in GAUGES else round(total - before.get(name, 0), 4) for name, total in totals.items()}
                changes[source] = {name: value for name, value in change.items() if value > 0}
                before.update(totals)
            found.append(changes)
    return found[1:]
