#!/usr/bin/env python3
"""Helps to run nation.toml on separate hosts: describes them for `init`, watches each during the run, and sums up what they saw."""

import argparse
import json
import os
import time
import tomllib
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from statistics import median

from slots import FIGURE

KINDS = ("payments", "marketplace", "ticketing", "loyalty")
HUB = "payments-0"
# Each of these leads from a host with few other ledgers.
BUSY_LEDGERS = {"ticketing-0": 8}
REPLICAS_BY_SITE = (2, 2, 1)
STEPS = {
    "hub": ("cut", "sealed", "settled", "long_turn", "fsync"),
    "ledger": ("cut", "sealed", "fsync"),
    "builder": ("read", "simulated", "opened", "closed", "offered", "voted", "decided", "long_turn", "fsync"),
    "archive": ("fsync",),
}



def describe(options: argparse.Namespace) -> None:
    """Prints a description in which the first site has replicas 0 and 1 of each group, and the hub has hosts of its own."""
    shape = tomllib.loads(options.scenario.read_text())["network"]
    sites = {name: hosts.split(",") for name, hosts in (site.split("=") for site in options.sites)}
    ledgers = [f"{kind}-{number}" for kind in KINDS for number in range(shape[kind])]
    placement: dict[str, list[str]] = defaultdict(list)

    def deal(groups: list[str], hosts: list[str], replicas: int) -> None:
        loads, leads = Counter[str](), Counter[str]()
        for group in sorted(groups, key=lambda group: group not in BUSY_LEDGERS):
            chosen = sorted(sorted(hosts, key=lambda host: loads[host])[:replicas], key=lambda host: leads[host])
            loads.update(dict.fromkeys(chosen, BUSY_LEDGERS.get(group, 1)))
            leads[chosen[0]] += 1
            placement[group] += chosen

    print('[network]\nretention_s = 604_800\n\n[hosts]\nexpose = ["rpc", "monitor"]')
    for (site, hosts), replicas in zip(sites.items(), REPLICAS_BY_SITE, strict=True):
        for host in hosts:
            print(f'\n[[host]]\nname = "{host}"\naddress = "{host}"\nsite = "{site}"')
        rest = iter(hosts)
        edge, hub, builders = ([next(rest) for _ in range(count)] for count in (options.edge, replicas, options.builders * replicas))
        others = list(rest)
        deal([HUB], hub, replicas)
        deal([ledger for ledger in ledgers if ledger != HUB], others, replicas)
        deal([f"builder-{number}" for number in range(shape["builder_groups"])], builders or others, replicas)
        deal([f"archive-{number}" for number in range(shape["archive_sets"])], edge, 1)
    edges = [hosts[place] for place in range(options.edge) for hosts in sites.values()]
    placement["gateway"] = [edges[number % len(edges)] for number in range(shape["gateways"])]
    print("\n[placement]", *(f"{group} = {json.dumps(hosts)}" for group, hosts in placement.items()), sep="\n")


def node_processes(folder: Path) -> dict[str, Path]:
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
        except OSError:
            continue
        if words[1:3] == ["node", "--config"] and Path(words[3]).is_relative_to(folder):
            found[Path(words[3]).parent.name] = process
    return found


def totals(folder: Path) -> dict[str, float]:
    """Seconds of CPU so far: the machine's, each node's, and its core thread's. Also the megabytes that the machine has written."""
    tick_s = 1 / os.sysconf("SC_CLK_TCK")
    user, nice, system, _, _, hard, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    written_mb = int(Path("/proc/vmstat").read_text().split("pgpgout")[1].split()[0]) / 1000
    found = {"cores": (user + nice + system + hard + soft) * tick_s, "stolen": stolen * tick_s, "written_mb": written_mb}
    for node, process in node_processes(folder).items():
        for name, task in (("cpu", process), ("core", process / "task" / process.name)):
            try:
                found[f"{name} {node}"] = sum(map(int, (task / "stat").read_text().rsplit(")")[-1].split()[11:13])) * tick_s
            except OSError:
                continue
    return found


def watch(options: argparse.Namespace) -> None:
    """Prints what this host did in each second. The slot's steps need nodes that run with SUPERBUILDER_LOG=info,slots=debug."""
    seconds: list[dict[str, float]] = []
    time.sleep(max(0, options.start_at - time.time()))
    before = totals(options.folder)
    for second in range(options.seconds):
        time.sleep(max(0, options.start_at + second + 1 - time.time()))
        now = totals(options.folder)
        seconds.append({name: round(total - before[name], 2) for name, total in now.items() if name in before})
        before = now
    for log in options.folder.glob("nodes/*/node.log"):
        for text in log.read_text().splitlines():
            if " slots: " in text:
                second = int(datetime.fromisoformat(text[:19] + "+00:00").timestamp()) - options.start_at
                for name, value in FIGURE.findall(text) if 0 <= second < options.seconds else []:
                    key = f"{name} {log.parent.name}"
                    seconds[second][key] = max(int(value), seconds[second].get(key, 0))
    print(json.dumps(seconds))


def role_of(node: str) -> str:
    if node.startswith(f"{HUB}."):
        return "hub"
    return next((role for role in ("builder", "gateway", "archive") if node.startswith(role)), "ledger")


def summarise(options: argparse.Namespace) -> None:
    """Prints the greatest value in each second, and the median of those: the slot's steps in ms, and each role's core thread in percent."""
    hosts = [json.loads(file.read_text()) for file in options.files]
    columns = [(role, f"{step}_ms") for role, steps in STEPS.items() for step in steps]
    threads = [(role, "core") for role in (*STEPS, "gateway")]
    rows = []
    for seen in zip(*hosts, strict=True):
        values: dict[tuple[str, str], list[float]] = defaultdict(lambda: [0])
        for key, value in (item for host in seen for item in host.items()):
            name, _, node = key.partition(" ")
            values[role_of(node) if node and name != "cpu" else "", name].append(value)
        rows.append(
            [max(values[column]) for column in columns]
            + [100 * max(values[column]) for column in (*threads, ("", "cores"), ("", "stolen"))]
            + [sum(values["", "cpu"]), sum(values["", "cores"]), max(values["", "written_mb"])]
        )
    names = [f"{role[0]}.{name[:4]}" for role, name in columns + threads] + ["host%", "stolen", "nodes", "cores", "MB"]
    print("  s", *(f"{name:>6}" for name in names))
    for label, row in [*enumerate(rows), ("mid", [median(column) for column in zip(*rows, strict=True)])]:
        print(f"{label:>3}", *(f"{value:6.0f}" for value in row))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    describing, watching, summarising = (commands.add_parser(it.__name__, help=it.__doc__) for it in (describe, watch, summarise))
    describing.set_defaults(run=describe)
    describing.add_argument("scenario", type=Path)
    describing.add_argument("sites", nargs=3, metavar="SITE=HOST,HOST,...")
    describing.add_argument("--edge", type=int, default=3, help="each site's hosts for gateways and archives; default: %(default)s")
    describing.add_argument("--builders", type=int, default=2, help="hosts for one replica of all builder groups; default: %(default)s")
    watching.set_defaults(run=watch)
    watching.add_argument("folder", type=Path, help="as it was given to `superbuilder host`")
    watching.add_argument("--start-at", type=int, required=True, metavar="SECONDS", help="since 1970")
    watching.add_argument("--seconds", type=int, default=60, help="default: %(default)s")
    summarising.set_defaults(run=summarise)
    summarising.add_argument("files", nargs="+", type=Path, help="what `watch` printed on each host")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
