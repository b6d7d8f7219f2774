"""Saves small networks as a release left them, with all that they had answered, for `tests/operations/specimens/` to open.

    python3 scripts/make_specimens.py RELEASED_BINARY OUTPUT_FOLDER [--previous BINARY] [--only SPECIMEN...]

Each specimen is a `.tar.xz` of `operator/`, `hosts/`, one `machine-N/` for each host, the history `store/` and any `mirror/`,
`backups/`, `index/` and `told.json`. Its keys are drawn here, and protect nothing. `switched` needs the release before, too,
and `changed` needs 0.4.0 or later.
It takes 0.2.0 or later, and the packages of `examples/requirements.txt`. The script's version of 0.3.0 made those of format 8.
"""

import argparse
import json
import os
import re
import signal
import subprocess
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

from eth_account import Account

HOSTS = range(3)
EVM = "payments-evm"
LEDGERS = ("payments-0", "ticketing-0", EVM)
GROUPS = (*LEDGERS, "builder-0")
GUEST = "guest-0"
MONEY = "0x0000000000000000000000000000000000005b20"
MINT, TRANSFER = "0x40c10f19", "0xa9059cbb"
# Deploys a contract that adds 1 to its first slot whenever it is called.
COUNTER = "0x6009600c60003960096000f3600160005401600055"
# The sealed network file holds whole paths. This one is right wherever the specimen is unpacked.
HERE = "/proc/self/cwd"


def wait_until(what: str, is_so: Callable[[], object]) -> None:
    deadline = time.monotonic() + 180
    while not is_so():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(0.05)


def post(url: str, method: str, params: object) -> Any:
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
    with urllib.request.urlopen(urllib.request.Request(url, body, {"content-type": "application/json"}), timeout=40) as page:
        return json.load(page).get("result")


def token_call(selector: str, account: str, amount: int) -> str:
    return f"{selector}{int(account, 16):064x}{amount:064x}"


def version_of(binary: Path) -> tuple[int, ...]:
    return tuple(map(int, subprocess.check_output([binary, "--version"], text=True).split()[1].split(".")))


class Network:
    """Three hosts on loopback addresses, and the operator's commands."""

    def __init__(self, binary: Path, root: Path, subnet: str) -> None:
        self.binary, self.root, self.subnet = binary, root, subnet
        folders = {"SUPERBUILDER_OPERATOR": "operator", "SUPERBUILDER_OWNER": "guest/owner"}
        self.environment = os.environ | folders | {"SUPERBUILDER_KEY": "buyer.key"}
        self.processes: list[subprocess.Popen[bytes]] = []
        self.buyer, self.shop = (self.run("key", "new", f"{name}.key").strip() for name in ("buyer", "shop"))
        hosts = "".join(f'[[host]]\nname = "h{host}"\naddress = "{subnet}.{host + 1}"\n' for host in HOSTS)
        mirror = f'network.history.mirror = "{self.make_store("mirror")}"\n' if version_of(binary) >= (0, 3) else ""
        (root / "hosts.toml").write_text(
            f'issuer = "{self.buyer}"\ncreators = ["{self.shop}"]\nhosts.expose = ["rpc", "monitor"]\n'
            f"network.ledgers = {{ payments = 1, ticketing = 1 }}\nnetwork.gateways = 2\nnetwork.evm.{EVM} = {{}}\n"
            f'network.history.store = "{self.make_store("store")}"\nnetwork.history.keep_bytes = 20_000\n{mirror}{hosts}'
        )
        self.run("init", "hosts.toml", "--out", ".")
        gateway = self.nodes()["gateway/0"]
        self.gateway = self.environment["SUPERBUILDER_GATEWAY"] = f"http://{gateway['address']}:{gateway['rpc_port']}"
        self.indexer = f"{subnet}.1:8645"

    def make_store(self, name: str) -> str:
        (self.root / name / "history").mkdir(parents=True)
        return f"{HERE}/{name}"

    def attempt(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *words], cwd=self.root, env=self.environment, text=True, capture_output=True, check=False)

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
        """Starts the hosts, and then an indexer."""
        self.ship()
        with open(self.root / "hosts.log", "a") as log:
            for host in HOSTS:
                command = [str(self.binary), "host", f"machine-{host}", *flags]
                self.processes.append(subprocess.Popen(command, cwd=self.root, stdout=log, stderr=log))
            self.await_health()
            command = [str(self.binary), "indexer", "operator", "--gateway", self.gateway, "--listen", self.indexer]
            self.processes.append(subprocess.Popen(command, cwd=self.root, stdout=log, stderr=log))

    def await_health(self) -> None:
        wait_until("all is well", lambda: self.attempt("status").returncode == 0)

    def stop(self, how: signal.Signals, spare: int = 0) -> None:
        """Stops all processes but the `spare` that were started last."""
        count = len(self.processes) - spare
        stopping, self.processes = self.processes[:count], self.processes[count:]
        for process in stopping:
            process.send_signal(how)
        for process in stopping:
            process.wait()
        time.sleep(1)

    def signal(self, nodes: list[str], how: signal.Signals) -> None:
        pids = dict(re.findall(r"started (\S+) pid=(\d+)", (self.root / "hosts.log").read_text()))
        for node in nodes:
            os.kill(int(pids[node]), how)

    def gauge(self, node: str, name: str) -> float:
        endpoint = self.nodes()[node]
        with urllib.request.urlopen(f"http://{endpoint['address']}:{endpoint['monitor_port']}/metrics") as page:
            return float(re.findall(rf"(?m)^superbuilder_{name}(?:{{.*}})? (\S+)", page.read().decode())[0])

    def gauges(self, name: str) -> dict[str, float]:
        return {node: self.gauge(node, name) for group in GROUPS for node in self.replicas(group)}

    def turn_rounds_on(self) -> None:
        path = self.root / "operator/network.toml"
        raised = re.sub(r"(?m)^revision = (\d+)", lambda old: f"revision = {int(old[1]) + 1}", path.read_text(), count=1)
        path.write_text(f"round_ms = 40\n{raised}")
        self.run("admin", "finish")

    def admit_guest(self) -> None:
        """Lets another party's ledger join. Its hosts run from `guest/`, and are stopped with the network's."""
        hosts = "".join(f'[[host]]\nname = "g{host}"\naddress = "{self.subnet}.{host + 11}"\n' for host in HOSTS)
        ledger = f'name = "{GUEST}"\nkind = "payments"\nissuer = "{self.buyer}"\nhosts.expose = ["monitor"]\n'
        (self.root / "guest.toml").write_text(ledger + hosts)
        self.run("owner", "init", "guest.toml", "--out", "guest", "--network", "operator/network.toml")
        with ThreadPoolExecutor() as pool, open(self.root / "guest.log", "a") as log:
            accepting = pool.submit(self.run, "admin", "accept", "guest/owner/charter.toml")
            wait_until("the charter is accepted", lambda: self.replicas(GUEST))
            finishing = pool.submit(self.run, "owner", "finish", "--network", "operator/network.toml")
            for host in HOSTS:
                wait_until("the guest's folders are written", (self.root / f"guest/hosts/g{host}/network.toml").exists)
                command = [str(self.binary), "host", f"guest/hosts/g{host}"]
                self.processes.insert(0, subprocess.Popen(command, cwd=self.root, stdout=log, stderr=log))
            accepting.result()
            finishing.result()

    def dismiss_guest(self) -> None:
        self.run("admin", "leave", GUEST)
        self.stop(signal.SIGTERM, spare=len(self.processes) - len(HOSTS))

    def override(self, group: str) -> None:
        """Overrides `group` on a replica that has missed three seconds, and grows it again."""
        survivor, *others = sorted(self.replicas(group), key=lambda node: self.gauge(node, "leading"))
        hosts = ",".join(f"h{int(self.nodes()[node]['address'].rsplit('.', 1)[1]) - 1}" for node in others)
        self.signal([survivor], signal.SIGSTOP)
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
        self.await_health()


class Shop:
    """A buyer keeps paying 1 for a ticket, in either money. Notes all that the network tells."""

    def __init__(self, network: Network) -> None:
        self.network = network
        self.acknowledged: list[str] = []
        self.answers: dict[str, dict[str, Any]] = {}
        self.backed_up: list[int] = []
        self.indexed: list[dict[str, Any]] = []
        self.is_selling = threading.Event()
        self.seller: threading.Thread | None = None

    def call(self, method: str, *params: object) -> Any:
        return post(self.network.gateway + (f"/eth/{EVM}" if method.startswith("eth_") else ""), method, params)

    def note(self, method: str, *params: object) -> Any:
        """Makes a call whose answer may never change."""
        result = self.call(method, *params)
        if result is not None:
            answer = {"method": method, "params": params, "result": result}
            first = self.answers.setdefault(json.dumps([method, params]), answer)
            assert first == answer, f"the release itself has changed {first} to {result}"
        return result

    def open(self) -> None:
        network = self.network
        network.start("--found")
        network.run("send", f"payments-0 issue to={network.buyer} amount=1000000")
        network.run("send", f"{EVM} call to={MONEY} data={token_call(MINT, network.buyer, 1000000)}")
        network.run("send", "--key", "shop.key", "ticketing-0 create-event asset=gig amount=1000000 price=1 accepts=payments")
        self.send_raw({"data": COUNTER})
        self.resume()

    def send_raw(self, fields: dict[str, Any]) -> None:
        """Sends an Ethereum transaction as the buyer, and waits for it."""
        nonce = int(self.call("eth_getTransactionCount", self.network.buyer, "latest"), 16)
        usual = {"chainId": int(self.call("eth_chainId"), 16), "nonce": nonce, "gas": 300_000, "gasPrice": 10**9}
        signed = Account.sign_transaction(usual | fields, (self.network.root / "buyer.key").read_text().strip())
        sent = self.call("eth_sendRawTransaction", signed.raw_transaction.to_0x_hex())
        wait_until("it has a receipt", lambda: self.call("eth_getTransactionReceipt", sent))

    def sales(self) -> list[list[str]]:
        """Those that pay 2 fail."""
        prices = [("payments-0", 1), (EVM, 1), ("payments-0", 1), ("payments-0", 2), (EVM, 2)]
        ticket = "ticketing-0 buy-ticket asset=gig amount=1 payment=1"
        return [[f"{ledger} transfer to={self.network.shop} amount={amount}", ticket] for ledger, amount in prices]

    def singles(self) -> list[list[str]]:
        return [[f"payments-0 issue to={self.network.buyer} amount=1"], [f"{EVM} transfer to={MONEY} amount=1"]]

    def send(self, steps: list[str]) -> None:
        sent = self.network.attempt("send", "--no-wait", *steps)
        if sent.returncode == 0:
            self.acknowledged += re.findall("0x[0-9a-f]{64}", sent.stdout)[:1]

    def resume(self) -> None:
        def sell() -> None:
            while self.is_selling.is_set():
                for steps in [*self.sales(), *self.singles()]:
                    if self.is_selling.is_set():
                        self.send(steps)
                        time.sleep(0.15)

        self.send_raw({"to": bytes.fromhex(MONEY[2:]), "data": token_call(TRANSFER, MONEY, 1)})
        self.is_selling.set()
        self.seller = threading.Thread(target=sell, daemon=True)
        self.seller.start()

    def pause(self) -> None:
        self.is_selling.clear()
        if self.seller:
            self.seller.join()
        time.sleep(3)

    def note_history(self) -> None:
        for bundle in list(self.acknowledged):
            if (self.call("sb_getStatus", bundle) or {}).get("status") in (200, 400):
                self.note("sb_getStatus", bundle)
                self.note("sb_getReceipt", bundle)
        for ledger in LEDGERS:
            for height in range(1, self.call("sb_getHead", ledger)["height"] - 2):
                self.note("sb_getBlock", ledger, height)
        last = int(self.call("eth_getBlockByNumber", "finalized", False)["number"], 16)
        for number in map(hex, range(last + 1)):
            self.note("eth_getBlockByNumber", number, True)
            self.note("eth_getBlockReceipts", number)
        self.note("eth_getLogs", {"fromBlock": hex(max(last - 20, 0)), "toBlock": hex(last)})

    def sell_seats(self) -> None:
        """Leaves a numbered event with a seat in each lasting state, and one in a cart."""
        network = self.network
        buyer, event = network.buyer, "ticketing-0 {} asset=play".format
        for steps in (
            [f"{event('create-numbered-event')} amount=9 price=5 accepts=payments", event("record-prices")],
            [f"{event('sell-ticket')} to={buyer} seat=1 amount=3"],
            [f"{event('reserve-seats')} to={buyer} seat=5 amount=1"],
        ):
            network.run("send", "--key", "shop.key", *steps)
        network.run("send", f"{event('redeem-ticket')} seat=1 amount=1", f"{event('return-ticket')} seat=2 amount=1")

    def grow_old(self) -> None:
        """Sells until every replica has a checkpoint, and old history in the store."""
        for gauge in ("history_objects", "checkpoint_index"):
            while not all(self.network.gauges(gauge).values()):
                time.sleep(1)

    def back_up(self) -> None:
        self.note_history()
        time.sleep(4)
        self.network.run("backup", "backups")
        self.backed_up.append(len(self.answers))

    def save(self, path: Path) -> None:
        """Kills every process, and saves what they have left."""
        network = self.network
        self.is_selling.clear()
        network.stop(signal.SIGKILL, spare=1)
        time.sleep(7)
        accounts = [{"account": account} for account in (network.buyer, network.shop)]
        questions: list[tuple[str, dict[str, Any]]] = [("sb_getHoldings", account) for account in accounts]
        questions += [("sb_getHistory", account | {"limit": 500}) for account in accounts]
        questions.append(("sb_getSales", {"ledger": "ticketing-0", "event": "gig", "limit": 500}))
        for method, params in questions:
            self.indexed.append({"method": method, "params": params, "result": post(f"http://{network.indexer}", method, params)["value"]})
        network.stop(signal.SIGKILL)
        told = {"subnet": network.subnet, "buyer": network.buyer, "shop": network.shop, "acknowledged": self.acknowledged}
        answers = {"answers": list(self.answers.values()), "backed_up": self.backed_up, "indexed": self.indexed}
        (network.root / "told.json").write_text(json.dumps(told | answers))
        with tarfile.open(path, "w:xz", preset=9) as archive:
            for entry in sorted(network.root.iterdir()):
                archive.add(entry, entry.name, filter=lambda it: None if it.name.endswith(".log") else it)


def killed(shop: Shop, _: Path) -> None:
    """Restarts once, and is backed up. Every process is then killed in the middle of the sale, while each ledger has a link open."""
    network = shop.network
    time.sleep(10)
    shop.pause()
    network.stop(signal.SIGTERM)
    network.start()
    shop.resume()
    shop.grow_old()
    shop.back_up()
    shop.note_history()
    builders = network.replicas("builder-0")
    for age_ms in range(4, 400, 2):
        time.sleep(2 - time.time() % 1 + age_ms / 1000)
        network.signal(builders, signal.SIGSTOP)
        time.sleep(0.15)
        if all(network.gauge(f"{ledger}/0", "open_links") for ledger in LEDGERS):
            return
        network.signal(builders, signal.SIGCONT)
    raise RuntimeError("no link was caught open")


def unarchived(shop: Shop, _: Path) -> None:
    """The archives hang, so the last singles are only on the ledgers' disks, and in the gateways' notes and any tails."""
    time.sleep(10)
    shop.pause()
    shop.note_history()
    shop.network.signal(shop.network.replicas("archive-0"), signal.SIGSTOP)
    for steps in 3 * shop.singles():
        shop.acknowledged.append(json.loads(shop.network.run("send", "--json", *steps))["id"])
        assert shop.note("sb_getStatus", shop.acknowledged[-1])["status"] == 200


def overridden(shop: Shop, _: Path) -> None:
    """Two ledgers and the builder group have each been overridden, and have grown again."""
    for group in ("ticketing-0", EVM, "builder-0"):
        time.sleep(3)
        shop.network.override(group)
    shop.pause()
    shop.note_history()


def switched(shop: Shop, newer: Path) -> None:
    """Is founded by the release before. Each replica's log since its last checkpoint spans the switch, with a backup on either side."""
    network = shop.network
    shop.grow_old()
    shop.back_up()
    shop.pause()
    network.stop(signal.SIGTERM)
    network.binary = newer
    network.start()
    shop.resume()
    checkpoints = network.gauges("checkpoint_index")
    wait_until("a checkpoint", lambda: all(now > checkpoints[node] for node, now in network.gauges("checkpoint_index").items()))
    time.sleep(2)
    before = network.gauges("applied_index")
    mirror = [] if (network.root / "mirror").exists() else ["--history-mirror", network.make_store("mirror")]
    network.run("admin", "switch-format", *mirror)
    if version_of(newer)[:2] == (0, 4):
        time.sleep(2)
        network.turn_rounds_on()
    time.sleep(4)
    shop.back_up()
    spans = [node for node, checkpoint in network.gauges("checkpoint_index").items() if checkpoint < before[node]]
    assert {node.split("/")[0] for node in spans} == set(GROUPS), f"only the logs of {spans} span the switch"


def changed(shop: Shop, _: Path) -> None:
    """Every key has changed, and another party's ledger has joined and left. Checkpoints have some of that, and logs the rest."""
    network = shop.network
    shop.sell_seats()
    network.admit_guest()
    network.run("send", f"{GUEST} issue to={network.buyer} amount=1", f"payments-0 issue to={network.buyer} amount=1")
    network.run("admin", "change-key", "payments-0")
    shop.grow_old()
    network.dismiss_guest()
    for key in ("builder-0", EVM, "authority"):
        network.run("admin", "change-key", key)
    shop.back_up()
    shop.pause()
    shop.note_history()


def make(story: Callable[[Shop, Path], None], subnet: str, arguments: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as root:
        founder = arguments.previous if story is switched else arguments.binary
        shop = Shop(Network(founder.resolve(), Path(root), subnet))
        try:
            shop.open()
            story(shop, arguments.binary.resolve())
            shop.save(arguments.folder / f"{story.__name__}.tar.xz")
        finally:
            shop.is_selling.clear()
            shop.network.stop(signal.SIGKILL)
        print(f"{story.__name__}: {len(shop.acknowledged)} transactions, {len(shop.answers)} answers", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--previous", type=Path)
    parser.add_argument("--only", nargs="+")
    arguments = parser.parse_args()
    stories = [killed, unarchived, overridden, switched, changed]
    can_make = {switched: bool(arguments.previous), changed: version_of(arguments.binary) >= (0, 4)}
    # Sealed files cannot be moved to other addresses. So each specimen has its own, where no test's fleet is ever drawn.
    first_subnet = 10 * version_of(arguments.binary)[1]
    with ThreadPoolExecutor() as makers:
        making = [
            makers.submit(make, story, f"127.0.{first_subnet + number}", arguments)
            for number, story in enumerate(stories)
            if can_make.get(story, True) and (not arguments.only or story.__name__ in arguments.only)
        ]
        for made in making:
            made.result()


if __name__ == "__main__":
    main()
