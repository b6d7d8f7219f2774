"""Kills the operator's commands at their system calls, two at a time, beside edits by hand and restarts of hosts.

Usage: killed_commands.py BINARY NEW_FOLDER [SEED [ROUNDS]]. It needs strace. Exit status 1 means that a promise broke.
"""
import collections
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from wire import NETWORK, UNUSED, Wallet, bundle_digest, bundle_id, hexed

ISSUER, PAYEE, LEDGERS = Wallet("0"), Wallet("1").address, ["payments-0", "payments-1"]
HOSTS, LIMIT_S, RECEIPTS = 6, 60, 200
# Each file is synced, renamed, and its folder synced. Each question to a node is a connection.
KILL_POINTS = {"fdatasync": 40, "fsync": 40, "rename": 30, "renameat2": 4, "unlink": 8, "connect": 250}


class Broken(Exception):
    pass


def demand(holds, what):
    if not holds:
        raise Broken(what)


def within(seconds, find):
    deadline = time.time() + seconds
    while not (found := find()) and time.time() < deadline:
        time.sleep(0.1)
    return found


def read(path): return tomllib.loads(path.read_text())
def group_of(id): return id.split("/")[0]


class Fleet:
    """Host h0 runs on `hosts/h0` itself until it is replaced. Every other machine has a copy."""

    def __init__(self, binary, folder, dice):
        self.binary, self.folder, self.dice, self.operator = binary, folder, dice, folder / "operator"
        self.subnet, self.addresses = "127.%d.%d" % tuple(random.SystemRandom().sample(range(1, 255), 2)), 0
        self.machines, self.running, self.lock, self.places, self.keys, self.disks = {}, {}, threading.RLock(), {}, set(), set()
        self.is_shipping, self.is_over, self.retention_s = True, False, 100_000
        hosts = "".join(f'[[host]]\nname = "h{number}"\naddress = "{self.new_address()}"\n' for number in range(HOSTS))
        (folder / "description.toml").write_text(
            f'issuer = "{ISSUER.address}"\n[network]\nname = "{NETWORK}"\ngateways = 2\nretention_s = {self.retention_s}\n'
            f'ledgers = {{ payments = 2 }}\n[hosts]\nexpose = ["rpc", "monitor"]\n{hosts}')
        subprocess.run([binary, "init", "description.toml", "--out", "."], cwd=folder, check=True, stdout=subprocess.DEVNULL)
        self.machines[self.hosts()["h0"]] = folder / "hosts/h0"
        self.ship("--found")
        self.settle()

    def new_address(self):
        self.addresses += 1
        return f"{self.subnet}.{self.addresses}"

    def file(self): return read(self.operator / "network.saved.toml")
    def estate(self): return read(self.operator / "deployment.toml")
    def hosts(self): return {host["name"]: host["address"] for host in self.estate()["host"]}
    def members(self, group): return [id for id in self.file()["nodes"] if group_of(id) == group]
    def groups(self): return [group["name"] for kind in ("ledgers", "builders") for group in self.file()["network"][kind]]
    def config(self, id): return self.machines[self.places[id]] / "nodes" / id.replace("/", ".") / "node.toml"

    def start(self, address, *flags):
        with open(self.folder / "hosts.log", "ab") as log:
            self.running[address] = subprocess.Popen([self.binary, "host", self.machines[address], *flags], stderr=log)

    def stop(self, address):
        self.running[address].kill()
        self.running[address].wait()

    def restart(self, addresses):
        with self.lock:
            for address in addresses:
                self.stop(address)
            time.sleep(self.dice.uniform(0.2, 0.8))
            for address in addresses:
                self.start(address)

    def ship(self, *flags):
        """Copies each new node, and its host's network file, to its machine, as soon as it is written."""
        with self.lock:
            for name, address in self.hosts().items():
                source = self.folder / "hosts" / name
                machine = self.machines.get(address, self.folder / "machines" / address)
                configs = list(source.glob("nodes/*/node.toml"))
                if self.hosts()[name] != address or not (source / "network.toml").exists():
                    continue
                listed = read(source / "network.toml")["nodes"]
                for config in configs:
                    id = config.parent.name.replace(".", "/")
                    if listed.get(id, {}).get("address") != address or self.places.get(id) == address:
                        continue
                    demand(self.places.setdefault(id, address) == address, f"{id} is given to a second machine")
                    if machine != source:
                        node = machine / "nodes" / config.parent.name
                        node.mkdir(parents=True, exist_ok=True)
                        for file in ["authority.pem", "genesis.bin", "network.toml", *(f"nodes/{node.name}/{it}" for it in ("identity.pem", "group.key", "node.toml"))]:
                            try:
                                os.replace(shutil.copy(source / file, machine / "draft"), machine / file)
                            except FileNotFoundError:
                                pass
                    self.machines[address] = machine
                if address in self.machines and address not in self.running:
                    self.start(address, *flags)

    def keep_shipping(self, troubles):
        while not self.is_over:
            try:
                self.ship() if self.is_shipping else None
            except Broken as trouble:
                troubles.append(str(trouble))
            time.sleep(0.15)

    def run(self, words, kill=None, patience_s=20):
        tracer = ["strace", "-o", os.devnull, "-e", f"trace={kill[0]}", "-e", "inject=%s:signal=KILL:when=%d" % kill] if kill else []
        ended = subprocess.run([*tracer, self.binary, "admin", "--operator", self.operator, "--patience-s", str(patience_s), *words.split()],
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        with open(self.folder / "admin.log", "a") as log:
            log.write(f"== {words} {kill}: {ended.returncode}\n{ended.stdout}")
        return ended.returncode, ended.stdout.strip().rsplit("\n", 1)[-1]

    def status(self, *flags):
        return subprocess.run([self.binary, "status", "--operator", self.operator, *flags], capture_output=True, text=True)

    def leader(self, group):
        def find():
            statuses = json.loads(self.status("--json").stdout or "{}")
            leaders = [it for id, it in statuses.items() if it and group_of(id) == group and it["role"]["leading"]]
            return max(leaders, key=lambda it: it["role"]["term"], default=None)
        demand(leader := within(LIMIT_S, find), f"{group} has no leader: {self.status().stdout}")
        return leader

    def voters(self, group): return {f"{group}/{it['number']}" for it in self.leader(group)["role"]["replica"]["members"] if it["voter"]}

    def edit(self):
        """As an editor does that is opened, and saves a moment later."""
        path = self.operator / "network.toml"
        self.retention_s += 1
        text = re.sub(r"(?m)^retentionS = .*", f"retentionS = {self.retention_s}", path.read_text())
        text = re.sub(r"(?m)^revision = (.*)", lambda found: f"revision = {int(found[1]) + 1}", text)
        time.sleep(self.dice.choice([0, 0, 0.02]))
        if self.dice.random() < 0.5:
            path.write_text(text)
        else:
            path.with_name("edited").write_text(text)
            path.with_name("edited").rename(path)

    def finish(self):
        """An edit that was made to an old copy is refused, and is then made again as the message says."""
        status, said = self.run("finish")
        if "mend the edit" in said:
            shutil.copy(self.operator / "network.saved.toml", self.operator / "network.toml")
            self.edit()
        elif aside := re.search(r"an edit went to (\S+)", said):
            os.remove(aside[1])
            self.edit()
        return status == 0

    def settle(self):
        def attempt():
            is_finished = self.finish()
            left = [id for id, it in self.file()["nodes"].items() if it["address"] not in self.hosts().values()]
            for id in left:
                self.run(f"replace-replica {id}")
            return is_finished and not left and within(3, lambda: self.status().returncode == 0)

        is_well = within(LIMIT_S, attempt)
        demand(is_well, f"it cannot be finished: {self.run('finish', patience_s=1)}\n{self.status().stdout}")
        file, estate = self.file(), self.estate()
        demand(not estate.get("leaving") and not estate["is_held_back"], f"`finish` has left work: {estate.get('leaving')}")
        demand(file["network"]["retentionS"] == self.retention_s, "an edit is lost")
        for group in self.groups():
            demand(self.voters(group) == set(self.members(group)), f"{group} has other voters than its members")
        for name, address in self.hosts().items():
            for path in (self.folder / "hosts" / name).glob("nodes/*/*"):
                is_own = file["nodes"].get(path.parent.name.replace(".", "/"), {}).get("address") == address
                demand(is_own or path.name in ("data", "node.log"), f"{path} has outlasted its node")
        self.disks |= set(self.folder.glob("hosts/*/nodes/*/data"))
        demand(all(disk.exists() for disk in self.disks), "a disk is deleted")
        with self.lock:
            for address in [it for it in self.running if it not in self.hosts().values() and self.running[it].poll() is None]:
                self.stop(address)
                self.machines.pop(address)


class Load:
    """Each bundle issues 1 on both ledgers. It is sent until it has an outcome."""

    def __init__(self, fleet):
        self.fleet, self.outcomes, self.is_over = fleet, {}, False
        self.threads = [threading.Thread(target=self.send, daemon=True) for _ in range(8)]
        for thread in self.threads:
            thread.start()

    def call(self, method, **params):
        while True:
            gateway = random.choice([it for it in self.fleet.file()["nodes"].values() if "rpc_port" in it])
            body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
            try:
                request = urllib.request.Request(f"http://{gateway['address']}:{gateway['rpc_port']}", body, {"content-type": "application/json"})
                if "result" in (answer := json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10))):
                    return answer["result"]
            except Exception:
                pass
            time.sleep(0.2)

    def send(self):
        while not self.is_over:
            steps = [{"ledger": ledger, "action": "issue", "from": ISSUER.address} | UNUSED | {"to": PAYEE, "amount": 1} for ledger in LEDGERS]
            bundle = {"network": NETWORK, "steps": steps, "expiresAt": int(time.time() + 500), "salt": hexed(os.urandom(8))}
            id, signed = bundle_id(bundle, digest := bundle_digest(bundle), LEDGERS), {"bundle": bundle, "signatures": [ISSUER.sign(digest)]}
            while id not in self.outcomes:
                self.call("sb_sendBundle", bundle=signed)
                if (status := self.call("sb_waitForOutcome", id=id, timeoutMs=3000)["status"]) in (200, 400):
                    self.outcomes[id] = status

    def check(self):
        self.is_over = True
        demand(within(LIMIT_S, lambda: not any(thread.is_alive() for thread in self.threads)), "a bundle has no outcome")
        applied = list(self.outcomes.values()).count(200)
        balances = [int(self.call("sb_getBalance", ledger=ledger, account=PAYEE)["value"]) for ledger in LEDGERS]
        demand(applied and balances == [applied] * 2, f"{applied} bundles were applied, and the ledgers have {balances}")
        demand(all(self.call("sb_getStatus", id=id)["status"] == status for id, status in self.outcomes.items()), "a status has changed")
        landed, receipt = [id for id, status in self.outcomes.items() if status == 200], self.fleet.folder / "receipt.json"
        for id in landed[::len(landed) // RECEIPTS + 1]:
            receipt.write_text(json.dumps(self.call("sb_getReceipt", id=id)))
            verdict = subprocess.run([self.fleet.binary, "verify", receipt, "--network", self.fleet.operator / "network.toml"], capture_output=True, text=True)
            demand(not verdict.returncode, f"the receipt of {id} is refused: {verdict.stderr}")
        return f"{applied} of {len(self.outcomes)} bundles were applied, on both ledgers"


def keys_retired(file, whose):
    if whose == "authority":
        return sum(charter["step"] == "done" for charter in file.get("charters", []))
    return sum("oldKeyUpTo" in change for change in file["network"].get("keyChanges", {}).get(whose, []))


def choose(fleet, dice):
    """A command, and what must hold as soon as it has exited with 0."""
    group, file = dice.choice(fleet.groups()), fleet.file()
    members, new = fleet.members(group), f"{len(fleet.estate()['numbers'])}"
    old, host = dice.choice(members), dice.choice(list(fleet.hosts()))
    on_host = [id for id, it in file["nodes"].items() if it["address"] == fleet.hosts()[host]]
    def has(group, count): return len(fleet.voters(group)) >= count - 1 and len(fleet.members(group)) >= count
    def are_gone(ids): return not set(ids) & set(fleet.file()["nodes"]) and not any(id in fleet.voters(group_of(id)) for id in ids if group_of(id) != "gateway")
    def serves(name): return name in fleet.groups() and name not in fleet.file().get("founding", []) and has(name, 3)
    choices = [(f"replace-replica {old}", lambda: are_gone([old]) and has(group, len(members)))] * 4
    choices += [(f"replace-host {host} --address {fleet.new_address()}", lambda: are_gone(on_host))] * 3
    choices += [(f"grow {group} --replicas {len(members) + 1}", lambda: has(group, len(members) + 1))] * 2 * (len(members) < 5)
    choices += [(f"grow gateway --replicas {len(fleet.members('gateway')) + 1}", lambda: True)] * (len(fleet.members("gateway")) < 4)
    choices += [(f"add-ledger payments-{new} --kind payments", lambda: serves(f"payments-{new}"))] * (len(file["network"]["ledgers"]) < 4)
    choices += [(f"add-builder-group builder-{new} --notice-s 8", lambda: serves(f"builder-{new}") and "announcement" not in fleet.file())] * (len(file["network"]["builders"]) < 2)
    choices += [(f"change-key {it}", lambda it=it: keys_retired(fleet.file(), it) > keys_retired(file, it)) for it in (group, "authority")] * 2
    return dice.choice(choices + [(words, lambda: True) for words in (f"restart {group}", "spread-leaders", "finish")])


def kill_point(dice, chance=0.75):
    call = dice.choice(list(KILL_POINTS))
    return (call, dice.randint(1, dice.choice([min(4, KILL_POINTS[call]), KILL_POINTS[call], KILL_POINTS[call]]))) if dice.random() < chance else None


def change(fleet, dice, endings):
    def run(words, is_done, kill):
        time.sleep(dice.choice([0, 0, dice.uniform(0, 2)]))
        status, said = fleet.run(words, kill)
        endings[words.split()[0], "done" if status == 0 else "failed" if 0 < status < 100 else "killed"] += 1
        print(f"  {words} {kill}: {status} {said[-150:] if 0 < status < 100 else ''}")
        demand(status or is_done(), f"`{words}` has exited with 0, and its work is not done")

    def soon(act, chance):
        if dice.random() < chance:
            time.sleep(dice.uniform(0, dice.choice([0.1, 0.5, 2])))
            act()

    def restart(): fleet.restart(dice.sample(live := [it for it in fleet.running if it in fleet.machines], dice.choice([1, 1, 2, len(live)])))
    for commands in ([choose(fleet, dice) for _ in range(dice.choice([1, 2]))], [("finish", lambda: True)] * dice.choice([0, 1, 2])):
        with ThreadPoolExecutor(4) as pool:
            tasks = [pool.submit(run, *command, kill_point(dice)) for command in commands]
            for task in tasks + [pool.submit(soon, fleet.edit, 0.25), pool.submit(soon, restart, 0.4)]:
                task.result()


def withdraw(fleet, dice, endings):
    """The new group's machines never get it. Its name is used again and again, and must never get an old key."""
    name, add, take_back = dice.choice([("payments-99", "add-ledger payments-99 --kind payments", "withdraw-ledger"),
                                        ("builder-99", "add-builder-group builder-99", "withdraw-builder-group")])
    fleet.is_shipping = False
    for _ in range(3):
        fleet.run(add, kill_point(dice), patience_s=1)
        if name not in fleet.groups():
            fleet.run(add, patience_s=1)
        key = (fleet.operator / f"groups/{name}.key").read_text()
        demand(key not in fleet.keys, f"{name} has the key of a withdrawn group")
        fleet.keys.add(key)
        for kill in (kill_point(dice, 1), None):
            status, _ = fleet.run(f"{take_back} {name}", kill)
            endings[take_back, "killed" if kill and status not in (0, 2) else "done"] += 1
            demand(status or name not in fleet.groups(), f"{name} is not withdrawn")
    fleet.is_shipping = True


def override(fleet, dice, endings):
    """The leader outlives its peers, so nothing is lost. The command is repeated until the group is led."""
    group = dice.choice(fleet.groups())
    survivor = fleet.leader(group)["id"]
    for id in set(fleet.members(group)) - {survivor}:
        fleet.config(id).unlink()
    time.sleep(3)
    def attempt():
        status, said = fleet.run(f"override {survivor}", kill := kill_point(dice))
        endings["override", "done" if status == 0 else "failed" if 0 < status < 100 else "killed"] += 1
        print(f"  override {survivor} {kill}: {status} {said[-150:] if 0 < status < 100 else ''}")
        demand(status or fleet.voters(group) == {survivor}, "the override has exited with 0, and its work is not done")
        return status == 0 or "needs no override" in said and fleet.members(group) == [survivor]
    demand(within(LIMIT_S, attempt), f"{group} cannot be overridden")
    demand(within(LIMIT_S, lambda: fleet.run(f"grow {group} --replicas 3", kill_point(dice)) and len(fleet.members(group)) == 3), f"{group} cannot grow")


def main(binary, folder, seed=1, rounds=30):
    Path(folder).mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    dice, endings, troubles = random.Random(int(seed)), collections.Counter(), []
    fleet = Fleet(Path(binary).resolve(), Path(folder).resolve(), dice)
    threading.Thread(target=fleet.keep_shipping, args=[troubles], daemon=True).start()
    load = Load(fleet)
    try:
        for number in range(int(rounds)):
            print(f"round {number}: {(story := dice.choice([change] * 8 + [withdraw, override])).__name__}")
            story(fleet, dice, endings)
            fleet.settle()
            demand(not troubles, troubles)
        print(load.check(), *(f"{count} {words} {how}" for (words, how), count in sorted(endings.items())), sep="\n")
    except Broken as trouble:
        sys.exit(f"BROKEN: {trouble}")
    finally:
        fleet.is_over = True
        for address in fleet.running:
            fleet.stop(address)


if __name__ == "__main__":
    main(*sys.argv[1:])
