#!/usr/bin/env python3
"""Measures what a network costs with no traffic, at several sizes, and prints one line for each.

CPU is in milliseconds a second, for all processes of a role together. `busiest` is the same for one process.
For the cost under load, run `bench/measure.py tidewell hundred-ledgers`.
"""

import argparse
import re
import signal
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from dataclasses import dataclass
from pathlib import Path

ROLES = ("ledger", "builder", "gateway", "archive")
SETTLING_S = 3


@dataclass
class Rate:
    """A counter that is read twice. Hundreds of nodes take a while to read, so each has its own times."""

    count: float
    at_s: float

    def until(self, later: "Rate") -> float:
        return (later.count - self.count) / (later.at_s - self.at_s)


def role_of(command: str) -> str:
    return next((role for role in ROLES[1:] if f"/nodes/{role}" in command), "ledger")


def processes(folder: Path) -> dict[Path, str]:
    """The role of each node's process, by its folder in /proc."""
    roles = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            command = (process / "cmdline").read_text()
        except OSError:
            continue
        if f"{folder}/host/nodes/" in command:
            roles[process] = role_of(command)
    return roles


def cpu_ms(process: Path) -> Rate:
    threads = process.glob("task/*/schedstat")
    return Rate(sum(int(thread.read_text().split()[0]) for thread in threads) / 1e6, time.monotonic())


def counters(port: int) -> list[Rate]:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as answer:
        page = answer.read().decode()
    found = (re.search(rf"(?m)^superbuilder_{name}\S* (\d+)", page) for name in ("sent_messages_total", "fsync_ms_count"))
    return [Rate(int(it[1]) if it else 0, time.monotonic()) for it in found]


def measure(folder: Path, ledgers: int, seconds: float) -> str:
    nodes = tomllib.loads((folder / "host/network.toml").read_text())["nodes"]
    ports, roles = [node["monitor_port"] for node in nodes.values()], processes(folder)
    counted = {port: counters(port) for port in ports}
    used = {process: cpu_ms(process) for process in roles}
    time.sleep(seconds)
    cpu = {process: before.until(cpu_ms(process)) for process, before in used.items()}
    rates = [list(map(Rate.until, before, counters(port))) for port, before in counted.items()]
    messages, fsyncs = (sum(column) for column in zip(*rates, strict=True))
    by_role = [[ms for process, ms in cpu.items() if roles[process] == role] for role in ROLES]
    shares = ", ".join(f"{role}s {sum(it):.0f} (busiest {max(it):.0f})" for role, it in zip(ROLES, by_role, strict=True))
    total = sum(cpu.values())
    each = f"{total / ledgers:.1f} ms, {messages / ledgers:.0f} messages, {fsyncs / ledgers:.1f} fsyncs"
    return f"CPU {total:.0f}: {shares}; {messages:.0f} messages and {fsyncs:.0f} fsyncs a second; for each ledger {each}"


def run(options: argparse.Namespace, ledgers: int) -> str:
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch) / "network"
        shape = [f"--replicas={options.replicas}", f"--builder-groups={options.builder_groups}", f"--gateways={options.gateways}"]
        command = [options.binary, "up", f"--directory={folder}", "--port=0", "--no-indexer", f"--ledgers=payments={ledgers}", *shape]
        log = Path(scratch) / "log"
        with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as network:
            try:
                while "is ready" not in log.read_text():
                    if network.poll() is not None:
                        raise SystemExit(f"the network did not start: {log.read_text()[-500:]}")
                    time.sleep(0.2)
                time.sleep(SETTLING_S)
                return measure(folder, ledgers, options.seconds)
            finally:
                network.send_signal(signal.SIGTERM)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("ledgers", nargs="*", type=int, default=[12, 100, 300], help="default: %(default)s")
    parser.add_argument("--binary", default="target/release/superbuilder", help="default: %(default)s")
    for flag, default in (("--replicas", 3), ("--builder-groups", 1), ("--gateways", 2), ("--seconds", 5)):
        parser.add_argument(flag, type=int, default=default, help="default: %(default)s")
    options = parser.parse_args()
    for ledgers in options.ledgers:
        print(f"{ledgers} ledgers: {run(options, ledgers)}", flush=True)


if __name__ == "__main__":
    main()
