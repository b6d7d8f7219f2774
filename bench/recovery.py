#!/usr/bin/env python3
"""Times the two ways back from a loss of disks, on a scenario's network of three hosts on this machine.

One ledger loses every disk and is recovered from the archives. Then every machine is lost, and the network is restored
from a backup that was taken under load. Each time runs from the operator's first command until a bundle has landed.
"""

import argparse
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

HOSTS = ["h1", "h2", "h3"]
PATIENCE_S = 600
# What `balance` needs on each kind of ledger.
ASSETS = {"payments": [], "marketplace": ["any"], "ticketing": ["any"], "loyalty": []}
# The test key of the first user of any scenario with this seed.
SEED, KEY = "--set=seed=1", "0xf41925e3baba7320ff744f169adb876ddfdb31e99dfb4b7b2d0df3eaf945ca45"


class Network:
    """The folders that `init` or `restore` has written, and a `host` command for each."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.operator = f"--operator={folder / 'operator'}"
        self.hosts: list[subprocess.Popen[bytes]] = []

    def start(self, *flags: str) -> None:
        commands = (["superbuilder", "host", str(self.folder / "hosts" / host), *flags] for host in HOSTS)
        self.hosts = [subprocess.Popen(command, stderr=subprocess.DEVNULL) for command in commands]

    def kill(self) -> None:
        """A host's nodes die with it."""
        for host in self.hosts:
            host.kill()
            host.wait()

    def wipe(self, group: str) -> None:
        """Kills the replicas of `group` and erases their disks. Their hosts then start them again."""
        for host in self.hosts:
            host.send_signal(signal.SIGSTOP)
            os.kill(int(subprocess.check_output(["pgrep", "--parent", str(host.pid), "--full", f"/{group}[.]"])), signal.SIGKILL)
        disks = list(self.folder.glob(f"hosts/*/nodes/{group}.*/data"))
        assert len(disks) == len(HOSTS)
        for disk in disks:
            shutil.rmtree(disk)
        for host in self.hosts:
            host.send_signal(signal.SIGCONT)

    def is_well(self) -> bool:
        return succeeds("status", self.operator)


def run(*arguments: str | Path) -> str:
    done = subprocess.run(["superbuilder", *arguments], capture_output=True, text=True)
    if done.returncode != 0:
        raise SystemExit(f"`{arguments[0]}` failed:\n{done.stdout}{done.stderr}")
    return done.stdout


def succeeds(*arguments: str) -> bool:
    return subprocess.run(["superbuilder", *arguments], capture_output=True).returncode == 0


def wait_until(is_done: Callable[[], bool], began: float) -> str:
    """Returns the time since `began`."""
    while not is_done():
        if time.monotonic() > began + PATIENCE_S:
            raise TimeoutError
        time.sleep(0.1)
    return since(began)


def since(began: float) -> str:
    return f"{time.monotonic() - began:.1f} s"


def measure(scenario: Path, first: Network, restored: Network, work: Path) -> None:
    subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    hosts = (f"[[host]]\nname = '{name}'\naddress = '{subnet}.{number}'\n" for number, name in enumerate(HOSTS, 1))
    (work / "hosts.toml").write_text("hosts = { expose = ['rpc', 'monitor'] }\n" + "".join(hosts))
    said = run("init", work / "hosts.toml", "--out", first.folder, "--scenario", scenario, SEED)
    gateways = [f"--gateway={word}" for word in said.split() if word.startswith("http://")]

    def lands() -> bool:
        steps = (f"payments-{number} transfer to=0x{'22' * 20} amount=1" for number in (0, 1))
        return succeeds("send", *gateways, "--key", KEY, *steps)

    def all_serve() -> bool:
        kinds = tomllib.loads(scenario.read_text())["network"]
        ledgers = (f"{kind}-{number}" for kind in ASSETS for number in range(kinds[kind]))
        return all(succeeds("balance", *gateways, ledger, f"0x{'22' * 20}", *ASSETS[ledger.split("-")[0]]) for ledger in ledgers)

    first.start("--found")
    print(f"first start: all is well after {wait_until(first.is_well, time.monotonic())}")

    load = ["superbuilder", "drive", str(scenario), SEED, "--set=duration_s=20", *gateways, f"--record={work / 'record'}"]
    start_at = int(time.time()) + 15
    with subprocess.Popen([*load, f"--start-at={start_at}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as driver:
        time.sleep(start_at + 10 - time.time())
        began = time.monotonic()
        said = run("backup", work / "backup", first.operator)
        print(f"backup: {said.split(': ')[1].split(',')[0]} in {since(began)}")
    assert driver.returncode == 0

    first.wipe("payments-0")
    began = time.monotonic()
    run("admin", first.operator, "override", "payments-0/0")
    print(f"one ledger: recovered after {since(began)}, and a bundle has landed on it after {wait_until(lands, began)}")

    first.kill()
    shutil.rmtree(first.folder, ignore_errors=True)
    began = time.monotonic()
    run("restore", work / "backup", "--out", restored.folder, "--accept-data-loss")
    laid_out = since(began)
    restored.start()
    serving = wait_until(lambda: all_serve() and lands(), began)
    print(f"whole network: laid out after {laid_out}, serves after {serving}, and all is well after {wait_until(restored.is_well, began)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="such as scenarios/tidewell.toml; `superbuilder` must be on the PATH")
    scenario = parser.parse_args().scenario
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        first, restored = Network(Path(name) / "first"), Network(Path(name) / "restored")
        try:
            measure(scenario, first, restored, Path(name))
        finally:
            first.kill()
            restored.kill()


if __name__ == "__main__":
    main()
