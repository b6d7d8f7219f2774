"""Where a trial's time went: tables in Markdown, from its report and its machines' samples."""

import gzip
import json
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from statistics import mean
from typing import Any

from plan import Trial
from sampling import MACHINE, Totals

# A second is at the peak if it offers this share of the most that any does.
PEAK_SHARE = 0.9
# The time after the loss of a site that belongs to neither of the steady states.
SETTLING_S = 5
ROWS = 8
ROLES = ("gateway", "builder", "archive", "ledger")


def role(node: str) -> str:
    return next((role for role in ROLES if node.startswith(role)), "ledger")


def table(title: str, heading: str, rows: Iterable[Iterable[object]]) -> str:
    def cell(value: object) -> str:
        if isinstance(value, float):
            return f"{value:,.0f}" if abs(value) >= 10 else f"{value:.1f}"
        return f"{value:,}" if isinstance(value, int) else "" if value is None else str(value)

    columns = heading.split("|")
    return f"{title}\n\n" + "".join(f"| {' | '.join(map(cell, row))} |\n" for row in [columns, ["---"] * len(columns), *rows])


def added(parts: Iterable[Totals]) -> Totals:
    total: Totals = defaultdict(float)
    for part in parts:
        for name, value in part.items():
            total[name] += value
    return total


def average(totals: Totals, measure: str) -> float | None:
    count = totals.get(f"{measure}_bucket +Inf")
    return totals.get(f"{measure}_sum", 0) / count if count else None


def within(totals: Totals, measure: str, share: float) -> str:
    """The least bound of the histogram that this share of the samples does not exceed."""
    counts = {float(name.split()[1]): count for name, count in totals.items() if name.startswith(f"{measure}_bucket ")}
    return f"≤ {min(bound for bound, count in counts.items() if count >= share * counts[math.inf]):,.0f}"


class Window:
    """Some seconds of a trial."""

    def __init__(self, machines: list[dict[str, Any]], seconds: list[int]) -> None:
        self.length_s, self.machines = len(seconds), machines
        self.sums = {
            (machine["machine"], source): added(machine["seconds"][second].get(source, {}) for second in seconds)
            for machine in machines
            for source in machine["seconds"][0]
        }
        self.nodes = {key: totals for key, totals in self.sums.items() if key[1] != MACHINE}

    def of_role(self, wanted: str, host: str | None = None) -> Totals:
        return added(totals for (at, node), totals in self.nodes.items() if role(node) == wanted and host in (None, at))

    def phases(self) -> Iterator[list[object]]:
        for wanted in ROLES:
            totals = self.of_role(wanted)
            hosts = {machine["machine"]: self.of_role(wanted, machine["machine"]) for machine in self.machines}
            for measure in (name.split("_bucket")[0] for name in list(totals) if name.endswith("_ms_bucket +Inf")):
                means = sorted((it, host) for host, own in hosts.items() if (it := average(own, measure)) is not None)
                spread = [means[math.ceil(share * len(means)) - 1][0] for share in (0.5, 0.9, 1)]
                each = [average(totals, measure), within(totals, measure, 0.5), within(totals, measure, 0.99)]
                yield [wanted, f"`{measure}`", totals[f"{measure}_bucket +Inf"] / self.length_s, *each, *spread, means[-1][1]]

    def uses(self) -> Iterator[list[object]]:
        for machine in self.machines:
            host = machine["machine"]
            own, nodes = self.sums[host, MACHINE], added(totals for key, totals in self.nodes.items() if key[0] == host)
            shares = [100 * own[name] / self.length_s / machine["cores"] for name in ("user_s", "kernel_s", "stolen_s")]
            ran_s = sum(value for name, value in nodes.items() if name.startswith("ran_s"))
            rates = [
                100 * own["disk_busy_s"],
                own["written_mb"],
                nodes["sent_bytes_total"] / 1e6,
                ran_s,
                nodes["leading"],
                nodes["rss_mb"] / 1000,
            ]
            yield [host, *shares, 100 - sum(shares), *(rate / self.length_s for rate in rates)]

    def threads(self) -> Iterator[list[object]]:
        for wanted in ROLES:
            totals = self.of_role(wanted)
            cores = added(
                {name[6:].rstrip("-0123456789"): value / self.length_s} for name, value in totals.items() if name.startswith("ran_s ")
            )
            named = [f"{name} {used:.2f}" for name, used in sorted(cores.items(), key=lambda it: -it[1]) if used >= 0.01]
            yield [wanted, float(sum(cores.values())), ", ".join(named)]

    def busiest(self) -> Iterator[list[object]]:
        for (host, node), totals in sorted(self.nodes.items(), key=lambda it: -it[1]["ran_s core"])[:ROWS]:
            ran, queued, led = (100 * totals[name] / self.length_s for name in ("ran_s core", "queued_s core", "leading"))
            yield [node, host, led, ran, queued, 100 - ran - queued]

    def tables(self) -> list[str]:
        phases = "role|step|a second|mean|half|99%|half of the hosts|90%|the last|which"
        uses = "machine|programs|kernel|withheld|idle|disk busy|MB/s written|MB/s sent|nodes' cores|leaders|nodes' GB"
        return [
            table("Each step, in ms. The columns for hosts go by each host's mean.", phases, self.phases()),
            table("Each machine. Its processors' time and its disk's are in percent.", uses, self.uses()),
            table("The cores that each role's threads used.", "role|cores|by thread", self.threads()),
            table("The busiest core threads, in percent of the time.", "node|host|led|ran|waited for a core|slept", self.busiest()),
        ]


def worst_seconds(timeline: list[dict[str, Any]], machines: list[dict[str, Any]]) -> Iterator[list[object]]:
    for second in sorted(sorted(timeline, key=lambda it: -(it["bundles_p99_ms"] or 0))[:ROWS], key=lambda it: it["at_s"]):
        window = Window(machines, [second["at_s"]])
        builder, nodes = window.of_role("builder"), added(window.nodes.values())
        steps = [average(builder, f"round{step}_ms") for step in ("", "_read", "_logged", "_voted")]
        turn_ms, (_, slowest) = max((totals["long_turn_ms_sum"], key) for key, totals in window.nodes.items())
        withheld, (robbed, _) = max((totals["stolen_s"], key) for key, totals in window.sums.items())
        causes = [int(nodes["points_total elected"]), f"{turn_ms:,.0f}, {slowest}" if turn_ms else "", f"{withheld:.1f}, {robbed}"]
        yield [second["at_s"], second["bundles_p99_ms"], second["singles_p99_ms"], second["refused"], *steps, *causes]


def account(trial: Trial, results: Path) -> str:
    report = json.loads((results / "report.json").read_text())
    machines = [json.loads(gzip.decompress(file.read_bytes())) for file in results.rglob("*samples.json.gz")]
    machines.sort(key=lambda machine: (trial.hosts() + trial.drivers).index(machine["machine"]))
    waits = [
        [name, *(report[name].get(key) for key in ("sent", "p50_ms", "p99_ms", "max_ms", "worst_5s_p99_ms", "refused", "failed", "lost"))]
        for name in ("bundles", "singles", "reads")
    ]
    defects = {key: report[key] for key in ("violation_totals", "unchecked", "problems") if report[key]}
    parts = [
        f"{report['checked_transactions']:,} transactions were audited: {defects or 'no defect'}. "
        f"The drivers were at most {report['driver']['most_late_ms']:,} ms late.\n",
        table("The clients' waits, in ms.", "|sent|half|99%|longest|99% in the worst 5 s|refused|failed|lost", waits),
        *(f"`{bound['field']}` missed its bound, with {bound['value']}.\n" for bound in report["expect"] if not bound["held"]),
        *(f"{machine['machine']}: {', '.join(machine['struck'])}\n" for machine in machines if machine["struck"]),
    ]
    # A host that has lost its power has lost its samples.
    if not any(machine["machine"] in trial.hosts() for machine in machines):
        return "\n".join(parts)
    timeline = report["timeline"]
    heading = "second|bundles' p99|singles' p99|refused|round|its reads|its log|its votes|elections|most long turns|most withheld"
    parts.append(
        table("The worst seconds. Long turns are in ms, and what was withheld in cores.", heading, worst_seconds(timeline, machines))
    )
    peak = [second for second in timeline if second["offered"] >= PEAK_SHARE * max(it["offered"] for it in timeline)]
    loss_s = min((fault.at_s for fault in trial.faults if fault.site_of and fault.for_s is None), default=math.inf)
    spans = {"At the peak": (0, loss_s - 1), "At the peak, without the lost site": (loss_s + SETTLING_S, math.inf)}
    lost = [host for fault in trial.faults if fault.site_of and fault.at_s == loss_s for host in fault.hosts]
    for title, (from_s, until_s) in spans.items():
        if seconds := [second for second in peak if from_s <= second["at_s"] < until_s]:
            offered, p99_ms = (mean(second[key] or 0 for second in seconds) for key in ("offered", "bundles_p99_ms"))
            parts.append(f"### {title}\n\n{len(seconds)} s of {offered:,.0f} tx/s. A second's p99 of bundles averaged {p99_ms:,.0f} ms.\n")
            left = [machine for machine in machines if from_s < loss_s or machine["machine"] not in lost]
            parts += Window(left, [second["at_s"] for second in seconds]).tables()
    return "\n".join(parts)
