"""What one machine does in a trial. Each keeps its files in a working folder of its own."""

import contextlib
import gzip
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from plan import RECORD_PORT, Trial
from sampling import children, sample
from strikes import inflict

READY_PATIENCE_S = 300
# Of each node's log, the samples have this many of the lines that were written while they were taken.
LOG_LINES = 400


def become(command: list[str], work: Path, name: str) -> None:
    """Goes on as `command`, and leaves its process id for the later steps."""
    (work / f"{name}.pid").write_text(str(os.getpid()))
    os.execv(command[0], command)


def running(work: Path, name: str) -> int | None:
    """The process that `become` noted, unless its id has since gone to another."""
    with contextlib.suppress(OSError, ValueError):
        pid = int((work / f"{name}.pid").read_text())
        if str(work) in Path(f"/proc/{pid}/cmdline").read_text():
            return pid
    return None


def serve(trial: Trial, host: str, binary: Path, work: Path) -> None:
    """Runs a host's nodes. In a new working folder it founds them, and otherwise it starts them again."""
    is_new = not (work / "host").exists()
    if is_new:
        shutil.copytree(trial.host_folder(host), work / "host")
        # As on a real host, a power cut must find these files long written.
        os.sync()
    become([str(binary), "host", str(work / "host"), *(["--found"] if is_new else [])], work, "host")


def wait(trial: Trial, binary: Path, work: Path) -> None:
    """Returns once all is well with the network."""
    # `status` writes in the operator's folder.
    operator = shutil.copytree(trial.folder / "operator", work / "operator", dirs_exist_ok=True)
    deadline_s = time.time() + READY_PATIENCE_S
    while (told := subprocess.run([binary, "status", "--operator", operator], capture_output=True, text=True)).returncode:
        if time.time() > deadline_s:
            raise SystemExit(told.stdout + told.stderr)
        time.sleep(1)


def watch(trial: Trial, machine: str, start_at_s: int, work: Path) -> None:
    """Inflicts a machine's faults, and saves what it did in each second as samples.json.gz."""
    supervisor, zero_s = running(work, "host") or 0, trial.zero_s(start_at_s)
    if machine in trial.hosts() and not supervisor:
        raise ValueError(f"no nodes run in {work}")
    monitors = {name: (machine, node["monitor_port"]) for name, node in trial.nodes().items() if node["address"] == machine}
    logs = {log: log.stat().st_size for log in work.glob("host/nodes/*/node.log")}
    # So that the faults are undone.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: sys.exit(1))
    (work / "watch.pid").write_text(str(os.getpid()))
    pool = ThreadPoolExecutor()
    sampling = pool.submit(sample, zero_s, math.ceil(trial.duration_s), work, supervisor, monitors)
    try:
        struck = inflict(trial, machine, zero_s, supervisor, lambda: list(children(supervisor).values()))
        seconds = sampling.result()
    except (SystemExit, KeyboardInterrupt):
        os._exit(1)
    said = {log.parent.name: log.read_bytes()[start:].decode(errors="replace").splitlines()[:LOG_LINES] for log, start in logs.items()}
    processor = Path("/proc/cpuinfo").read_text().partition("model name")[2].partition("\n")[0].strip("\t :")
    about = {"machine": machine, "processor": processor, "cores": os.cpu_count(), "zero_s": zero_s, "struck": struck, "logs": said}
    (work / "samples.json.gz").write_bytes(gzip.compress(json.dumps(about | {"seconds": seconds}).encode()))


def drive(trial: Trial, driver: str, start_at_s: int, binary: Path, work: Path) -> None:
    """Sends a driver's share, and then serves its record until it is stopped."""
    share = f"{trial.drivers.index(driver)}/{len(trial.drivers)}"
    own = [f"--share={share}", f"--start-at={start_at_s}", f"--record={work / 'record'}", f"--serve-record={driver}:{RECORD_PORT}"]
    become([str(binary), "drive", *trial.client_arguments(), *own], work, "drive")


def audit(trial: Trial, binary: Path, work: Path) -> None:
    """Waits for the drivers, and checks their records against the chains. It leaves report.json and report.html."""
    records = ",".join(f"{driver}:{RECORD_PORT}" for driver in trial.drivers)
    own = [f"--from={records}", f"--keep={work / 'audit'}", f"--report={work / 'report.json'}", f"--html={work / 'report.html'}"]
    become([str(binary), "report", *trial.client_arguments(), *own], work, "audit")


def stop(work: Path) -> None:
    """Ends what the other steps have started in this working folder."""
    for name in ("watch", "audit", "drive", "host"):
        if pid := running(work, name):
            os.kill(pid, signal.SIGTERM)
            while running(work, name):
                time.sleep(0.1)
