"""Saves small networks as a release left them, with all that they had answered, for `upgrades.rs` to open.

    python3 scripts/make_specimens.py RELEASED_BINARY OUTPUT_FOLDER [SPECIMEN...]

Each specimen is a `.tar.xz` of `operator/`, `hosts/`, one `machine-N/` for each host, and `told.json`.
Its keys are drawn here, and protect nothing.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

HOSTS = range(3)
LEDGERS = ("payments-0", "ticketing-0")


def wait_until(what: str, is_so: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not is_so():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(0.05)


class Network:
    """Three hosts on loopback addresses, on which a buyer keeps paying 1 for a ticket."""

    def __init__(self, binary: Path, root: Path, subnet: str) -> None:
        self.binary, self.root, self.subnet = binary, root, subnet
        self.environment = os.environ | {"SUPERBUILDER_OPERATOR": "operator", "SUPERBUILDER_KEY": "buyer.key"}
        self.hosts: dict[int, subprocess.Popen[bytes]] = {}
        self.acknowledged: list[str] = []
        self.owed: list[str] = []
        self.answers: list[dict[str, Any]] = []
        self.is_selling = threading.Event()
        self.seller = threading.Thread(target=self.sell, daemon=True)
        self.buyer, self.shop = (self.run("key", "new", f"{name}.key").strip() for name in ("buyer", "shop"))
        hosts = "".join(f'[[host]]\nname = "h{host}"\naddress = "{subnet}.{host + 1}"\n' for host in HOSTS)
        (root / "hosts.toml").write_text(
            f'issuer = "{self.buyer}"\ncreators = ["{self.shop}"]\nhosts.expose = ["rpc", "monitor"]\n'
            f"network = {{ ledgers = {{ payments = 1, ticketing = 1 }}, gateways = 2 }}\n{hosts}"
        )
        self.run("init", "hosts.toml", "--out", ".")
        gateway = self.nodes()["gateway/0"]
        self.gateway = self.environment["SUPERBUILDER_GATEWAY"] = f"http://{gateway['address']}:{gateway['rpc_port']}"

    def attempt(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.binary, *words], cwd=self.root, env=self.environment, text=True, capture_output=True, check=False
        )

    def run(self, *words: str) -> str:
        ended = self.attempt(*words)
        if ended.returncode:
            raise RuntimeError(f"{words}: {ended.stdout}{ended.stderr}")
        return ended.stdout

    def nodes(self) -> dict[str, Any]:
        return dict(tomllib.loads((self.root / "operator/network.toml").read_text())["nodes"])

    def replicas(self, group: str) -> list[str]:
        return [node for node in self.nodes() if node.startswith(f"{group}/")]

    def ship(self) -> None:
        for host in HOSTS:
            subprocess.run(["cp", "-an", f"hosts/h{host}/.", f"machine-{host}"], cwd=self.root, check=False)

    def start(self, *flags: str) -> None:
        self.ship()
        with open(self.root / "hosts.log", "a") as log:
            for host in HOSTS:
                command = [str(self.binary), "host", f"machine-{host}", *flags]
                self.hosts[host] = subprocess.Popen(command, cwd=self.root, stdout=log, stderr=log)
        self.await_health()

    def await_health(self) -> None:
        wait_until("all is well", lambda: self.attempt("status").returncode == 0)

    def stop(self, how: signal.Signals) -> None:
        for process in self.hosts.values():
            process.send_signal(how)
        while self.hosts:
            self.hosts.popitem()[1].wait()
        time.sleep(1)

    def signal(self, nodes: list[str], how: signal.Signals) -> None:
        pids = dict(re.findall(r"started (\S+) pid=(\d+)", (self.root / "hosts.log").read_text()))
        for node in nodes:
            os.kill(int(pids[node]), how)

    def gauge(self, node: str, name: str) -> float:
        endpoint = self.nodes()[node]
        with urllib.request.urlopen(f"http://{endpoint['address']}:{endpoint['monitor_port']}/metrics") as page:
            return float(re.findall(rf"(?m)^superbuilder_{name}(?:{{.*}})? (\S+)", page.read().decode())[0])

    def call(self, method: str, *params: object) -> Any:
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
        request = urllib.request.Request(self.gateway, body, {"content-type": "application/json"})
        with urllib.request.urlopen(request, timeout=40) as page:
            return json.load(page).get("result")

    def note(self, method: str, *params: object) -> Any:
        """Makes a call whose answer may never change."""
        result = self.call(method, *params)
        if result is not None:
            self.answers.append({"method": method, "params": params, "result": result})
        return result

    def open_shop(self) -> None:
        self.start("--found")
        self.run("send", f"payments-0 issue to={self.buyer} amount=1000000")
        event = "ticketing-0 create-event asset=gig amount=1000000 price=1 accepts=payments"
        self.run("send", "--key", "shop.key", event)
        self.is_selling.set()
        self.seller.start()

    def sell(self) -> None:
        ticket = "ticketing-0 buy-ticket asset=gig amount=1 payment=1"
        sales = [[f"payments-0 transfer to={self.shop} amount={amount}", ticket] for amount in (1, 1, 2)]
        while self.is_selling.is_set():
            for steps in [*sales, [f"payments-0 issue to={self.buyer} amount=1"]]:
                sent = self.attempt("send", "--no-wait", *steps)
                if sent.returncode == 0:
                    self.acknowledged += re.findall("0x[0-9a-f]{64}", sent.stdout)[:1]
                if not self.is_selling.is_set():
                    return
                time.sleep(0.3)

    def note_history(self) -> None:
        for bundle in list(self.acknowledged):
            if (self.call("sb_getStatus", bundle) or {}).get("status") in (200, 400):
                self.note("sb_getStatus", bundle)
                self.note("sb_getReceipt", bundle)
        for ledger in LEDGERS:
            for height in range(1, self.call("sb_getBalance", "payments-0", self.shop)["asOf"]["height"] - 1):
                self.note("sb_getBlock", ledger, height)

    def close_shop(self) -> None:
        self.is_selling.clear()
        self.seller.join()
        time.sleep(3)
        self.note_history()
        self.stop(signal.SIGTERM)

    def override(self, group: str, meanwhile: Callable[[], object] = lambda: None) -> None:
        """Overrides `group` on a replica that has missed three seconds and what happens `meanwhile`, and grows it again."""
        survivor, *others = sorted(self.replicas(group), key=lambda node: self.gauge(node, "leading"))
        hosts = ",".join(f"h{int(self.nodes()[node]['address'].rsplit('.', 1)[1]) - 1}" for node in others)
        self.signal([survivor], signal.SIGSTOP)
        meanwhile()
        time.sleep(3)
        self.signal(others, signal.SIGSTOP)
        self.signal([survivor], signal.SIGKILL)
        time.sleep(4)
        self.run("admin", "override", survivor, "--accept-data-loss")
        with ThreadPoolExecutor() as pool:
            growing = pool.submit(self.run, "admin", "grow", group, "--replicas", "3", "--on", hosts)
            while not growing.done():
                time.sleep(1)
                self.ship()
            growing.result()
        if not self.owed:
            self.await_health()

    def save(self, path: Path) -> None:
        told = {"subnet": self.subnet, "buyer": self.buyer, "shop": self.shop}
        history = {"acknowledged": self.acknowledged, "answers": self.answers, "owed": self.owed}
        (self.root / "told.json").write_text(json.dumps(told | history))
        with tarfile.open(path, "w:xz") as archive:
            for entry in sorted(self.root.iterdir()):
                archive.add(entry, entry.name, filter=lambda it: None if it.name.endswith(".log") else it)


def stopped(network: Network) -> None:
    """Runs past a checkpoint, restarts once, and stops cleanly."""
    time.sleep(35)
    network.stop(signal.SIGTERM)
    network.start()
    time.sleep(5)
    network.close_shop()


def killed(network: Network) -> None:
    """Every process is killed in the middle of the sale, while both ledgers have a link open."""
    time.sleep(35)
    network.note_history()
    builders = network.replicas("builder-0")
    for age_ms in range(4, 400, 2):
        time.sleep(2 - time.time() % 1 + age_ms / 1000)
        network.signal(builders, signal.SIGSTOP)
        time.sleep(0.15)
        if all(network.gauge(f"{ledger}/0", "open_links") for ledger in LEDGERS):
            return network.stop(signal.SIGKILL)
        network.signal(builders, signal.SIGCONT)
    raise RuntimeError("no link was caught open")


def overridden(network: Network) -> None:
    """A ledger has got lost parts back, and the builder group has lost links. Each has a checkpoint since."""
    time.sleep(5)
    network.override("ticketing-0")
    time.sleep(5)
    network.override("builder-0")
    time.sleep(65)
    network.close_shop()


def owing(network: Network) -> None:
    """An override loses what two guests were given, but not their tickets. One is paid again after the last checkpoint."""
    guests = {name: network.run("key", "new", f"{name}.key").strip() for name in ("guest", "funded")}
    sale = [f"payments-0 transfer to={network.shop} amount=1", "ticketing-0 buy-ticket asset=gig amount=1 payment=1"]

    def treat_guests() -> None:
        for name, guest in guests.items():
            network.run("send", f"payments-0 issue to={guest} amount=1")
            network.owed.append(json.loads(network.run("send", "--json", "--key", f"{name}.key", *sale))["id"])

    network.is_selling.clear()
    time.sleep(5)
    network.override("payments-0", treat_guests)
    time.sleep(65)
    checkpoint = network.gauge(network.replicas("payments-0")[0], "checkpoint_index")
    wait_until("a checkpoint", lambda: network.gauge(network.replicas("payments-0")[0], "checkpoint_index") > checkpoint)
    network.run("send", f"payments-0 issue to={guests['funded']} amount=1")
    time.sleep(1)
    network.note("sb_getReceipt", network.owed.pop())
    network.close_shop()


def unfinished(network: Network) -> None:
    """The builder group has restarted while a ledger was down, and has not heard it since."""
    network.close_shop()
    configs = [it for it in network.root.glob("machine-*/nodes/*/node.toml") if "ticketing" not in it.parent.name]
    for number, config in enumerate(configs):
        command = [str(network.binary), "node", "--config", str(config)]
        network.hosts[number] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    time.sleep(8)


def make(number: int, story: Callable[[Network], None]) -> None:
    with tempfile.TemporaryDirectory() as root:
        network = Network(Path(sys.argv[1]).resolve(), Path(root), f"127.8.{number}")
        try:
            network.open_shop()
            story(network)
        finally:
            network.is_selling.clear()
            network.stop(signal.SIGKILL)
        network.save(Path(sys.argv[2]) / f"{story.__name__}.tar.xz")
        print(f"{story.__name__}: {len(network.acknowledged)} transactions, {len(network.answers)} answers")


if __name__ == "__main__":
    with ThreadPoolExecutor() as makers:
        stories = [stopped, killed, overridden, unfinished, owing]
        chosen = [story for story in stories if story.__name__ in sys.argv[3:]] or stories
        list(makers.map(make, range(len(chosen)), chosen))
