"""Makes a whole trial, by running each step on its machine."""

import io
import json
import shlex
import subprocess
import tarfile
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from plan import Trial


@dataclass
class Machines:
    trial: Trial
    # With a machine in place of {}, this takes a shell command as one more argument, as ssh does.
    prefix: str
    # Each machine works in a new folder below this one.
    root: str
    # Where the machines' output and results are put.
    results: Path

    def all(self) -> list[str]:
        return list(dict.fromkeys(self.trial.hosts() + self.trial.drivers))

    def folder(self, machine: str) -> str:
        return f"{self.root}/{machine}"

    def command(self, machine: str, words: str) -> list[str]:
        return [word.replace("{}", machine) for word in shlex.split(self.prefix)] + [words]

    def call(self, machine: str, words: str, given: bytes = b"") -> bytes:
        return subprocess.run(self.command(machine, words), input=given, stdout=subprocess.PIPE, check=True).stdout

    def start(self, machine: str, step: str, *arguments: str) -> "subprocess.Popen[bytes]":
        folder = self.folder(machine)
        words = [
            "python3",
            f"{folder}/steps",
            step,
            f"{folder}/trial",
            *arguments,
            f"--work={folder}/work",
            f"--binary={folder}/superbuilder",
        ]
        with (self.results / f"{machine}.log").open("a") as log:
            return subprocess.Popen(self.command(machine, shlex.join(words)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def finish(self, processes: Iterable["subprocess.Popen[bytes]"]) -> None:
        for process in list(processes):
            if process.wait():
                raise ValueError(f"this failed, and its machine's log in {self.results} says why: {process.args!r}")

    def fetch(self, machine: str, name: str, saved_as: str) -> None:
        (self.results / saved_as).write_bytes(self.call(machine, shlex.join(["cat", f"{self.folder(machine)}/work/{name}"])))


def pack(trial: Trial, binary: Path) -> bytes:
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w", dereference=True) as archive:
        for path, name in ((trial.folder, "trial"), (binary, "superbuilder"), (Path(__file__).parent, "steps")):
            archive.add(path, name)
    return packed.getvalue()


def run(machines: Machines, binary: Path, lead_s: int) -> bool:
    """Says whether the audit passed and the scenario's bounds held. It leaves nothing on the machines, unless the audit found a defect."""
    trial, packed, reached, keeps_files = machines.trial, pack(machines.trial, binary), [], False
    auditor = trial.drivers[0]
    try:
        for machine in machines.all():
            root, folder = shlex.quote(machines.root), shlex.quote(machines.folder(machine))
            machines.call(machine, f"mkdir -p {root} && mkdir -m 700 {folder} && tar -x -C {folder}", packed)
            reached.append(machine)
        print("starting the network", flush=True)
        for host in trial.hosts():
            machines.start(host, "serve", host)
        machines.finish([machines.start(auditor, "wait")])
        start_at = f"--start-at={int(time.time()) + lead_s}"
        print(f"the traffic starts in {lead_s} s, and lasts for {trial.warmup_s + trial.duration_s} s", flush=True)
        for driver in trial.drivers:
            machines.start(driver, "drive", driver, start_at)
        machines.finish(machines.start(machine, "watch", machine, start_at) for machine in machines.all())
        for machine in machines.all():
            machines.fetch(machine, "samples.json.gz", f"{machine}.samples.json.gz")
        print("auditing", flush=True)
        # An audit that fails to end may also be a sign of a defect.
        keeps_files = True
        passed = machines.start(auditor, "audit").wait() == 0
        for name in ("report.json", "report.html"):
            machines.fetch(auditor, name, name)
        report = json.loads((machines.results / "report.json").read_text())
        keeps_files = any(report[key] for key in ("violation_totals", "unchecked", "problems"))
        return passed
    finally:
        for machine in reached:
            machines.start(machine, "stop").wait()
            if not keeps_files:
                subprocess.run(machines.command(machine, shlex.join(["rm", "-r", machines.folder(machine)])), stdin=subprocess.DEVNULL)
        if keeps_files:
            print(f"the machines keep their files in {machines.root}")
