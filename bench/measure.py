#!/usr/bin/env python3
"""Runs scenarios one after another, and prints one line for each.

A RUN is a scenario's name or file, then any changes, with commas between: `on-sale`, `capacity,x0.5,duration_s=20`.
`x0.5` multiplies every rate, and KEY=VALUE is given to `--set`. A report's JSON file is only printed.

In a line, `B` is bundles and `S` singles: p99/max in ms, then how many were refused. `served` is per second. `us` is CPU time for
each final transaction: all nodes (ledgers+builders+gateways+archives), then the driver. `busy` is the busiest core thread of a
ledger, a builder and a gateway, in percent. `b[...]` and `l[...]` are the builders' and ledgers' mean times in the busy seconds.
`checked` is how many transactions the audit saw, and `written` the bytes that the nodes wrote for each.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

SCENARIOS = Path(__file__).resolve().parent.parent / "scenarios"
NODE_ROLES = ("ledger", "builder", "gateway", "archive")
UNKNOWN_BOUND = re.compile(r"expect\.(\S+): the report has no such figure")
# Only the first few bounds that were missed are named, so that many lines fit on a screen.
MISSES_NAMED = 4

Json = dict[str, Any]


def short(figure: float | None) -> str:
    if figure is None:
        return "-"
    return f"{figure / 1000:.0f}k" if figure >= 100_000 else f"{figure:.0f}"


def waits(label: str, group: Json) -> str:
    return f"{label} {short(group['p99_ms'])}/{short(group['max_ms'])} ref={short(group['refused'])}"


def costs(report: Json) -> str:
    finals = max(report["throughput_per_s"] * report["duration_s"], 1)
    cost_us = {role: cpu_s * 1e6 / finals for role, cpu_s in report["cpu_s"].items()}
    by_role = "+".join(short(cost_us.get(role, 0)) for role in NODE_ROLES)
    cores = (sum(report["cpu_s"].values()) - report["cpu_s"]["driver"]) / report["duration_s"]
    return f"us={short(report['cpu_us_per_tx'])}({by_role})+{cost_us['driver']:.1f} cores={cores:.1f}"


def steps(report: Json, role: str) -> str:
    measures = report["busy"]["measures"].get(role, {})
    times = sorted((it["mean"], name.removesuffix("_ms").removeprefix("slot_")) for name, it in measures.items() if name.endswith("_ms"))
    return f"{role[0]}[{' '.join(f'{name}={mean:.0f}' for mean, name in times)}]"


def verdict(report: Json) -> str:
    missed = [f"{bound['field']}={short(bound['value'])}" for bound in report["expect"] if not bound["held"]]
    words = ["MISSED", *missed[:MISSES_NAMED]] if missed else []
    if len(missed) > MISSES_NAMED:
        words.append(f"+{len(missed) - MISSES_NAMED}")
    words += [f"LOST {kind}={report[kind]['lost']}" for kind in ("bundles", "singles") if report[kind]["lost"]]
    for field in ("violation_totals", "unchecked", "problems"):
        if report[field]:
            words.append(f"{field.upper()} {str(report[field])[:200]}")
    return " ".join(words) or "ok"


def figures(report: Json) -> str:
    bounds = [it for it in report["expect"] if it["value"] or not it["held"]]
    words = [f"{'' if it['held'] else '!'}{it['field']}={short(it['value'])}" for it in bounds]
    written = short(report["written_bytes_per_tx"].get("all"))
    return f"checked={report['checked_transactions']} written={written} [{' '.join(words)}]"


def line(report: Json, with_steps: bool, with_bounds: bool) -> str:
    healthy = "healthy_" if report["faults"] else ""
    words = [waits(healthy + label, report[healthy + kind]) for label, kind in (("B", "bundles"), ("S", "singles")) if report[kind]["sent"]]
    if report.get("reads", {}).get("sent"):
        words.append(f"reads {short(report['reads']['p99_ms'])} failed={short(report['reads']['failed'])}")
    words.append(f"served={short(report['throughput_per_s'])}/{short(report['offered_per_s'])}")
    if report.get("busy"):
        busiest = "/".join(short(report["busy"]["core_percent"][role]["max"]) for role in NODE_ROLES[:3])
        words += [costs(report), f"busy={busiest}", f"elect={short(report.get('elections'))}"]
    words.append(f"late={report['driver']['most_late_ms']}")
    if report.get("busy") and with_steps:
        words += [steps(report, "builder"), steps(report, "ledger")]
    if with_bounds:
        words.append(figures(report))
    return " ".join([*words, verdict(report)])


def run(binary: str, spec: str, shared_changes: list[str], report: Path) -> str | None:
    """Writes the report, or returns why the run could not be made."""
    name, *changes = spec.split(",")
    text = (Path(name) if name.endswith(".toml") else SCENARIOS / f"{name}.toml").read_text()
    flags = [f"--set={change}" if "=" in change else f"--rate-factor={change.removeprefix('x')}" for change in shared_changes + changes]
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as copy:
        while True:
            Path(copy.name).write_text(text)
            ended = subprocess.run([binary, "run", copy.name, f"--report={report}", *flags], capture_output=True, text=True)
            if ended.returncode in (0, 1):
                return None
            # An older release is measured without the bounds on figures that it does not report.
            unknown = UNKNOWN_BOUND.search(ended.stderr)
            without = re.sub(rf'(?m)^"{re.escape(unknown[1])}" =.*$', "", text) if unknown else text
            if without == text:
                return f"exit {ended.returncode}: {ended.stderr.strip()[-300:]}"
            text = without


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", nargs="+", metavar="RUN")
    parser.add_argument("--binary", default="target/release/superbuilder", help="default: %(default)s")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a change to every scenario")
    parser.add_argument("--brief", action="store_true", help="leave out the steps of the slot")
    parser.add_argument("--bounds", action="store_true", help="add each bound's figure, unless it is 0 and held; `!` marks a miss")
    parser.add_argument("--reports", type=Path, metavar="DIR", help="keep the reports here")
    options = parser.parse_args()
    were_all_made = True
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.reports or Path(scratch)
        folder.mkdir(parents=True, exist_ok=True)
        for spec in options.runs:
            is_report = spec.endswith(".json")
            report = Path(spec) if is_report else folder / f"{Path(spec).name}.json"
            trouble = None if is_report else run(options.binary, spec, options.set, report)
            were_all_made &= trouble is None
            print(f"{spec}: {trouble or line(json.loads(report.read_text()), not options.brief, options.bounds)}", flush=True)
    sys.exit(0 if were_all_made else 2)


if __name__ == "__main__":
    main()
