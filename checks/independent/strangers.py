"""The trial of what does not belong: callers with the wrong certificate, data directories of others, and empty disks.

The twin is a second, small network of the same name, with an authority and keys of its own."""
import asyncio
import hashlib
import random
import shutil
import subprocess
import time
import tomllib
import zlib

import doors
import mutations
import promises
from clients import ISSUER, MONEY, TICKETS
from network import ADDRESSES, Node, free_ports
from overrides import kill, leader_first
from splits import ids
from wire import NETWORK

SHARE_OF_RATE = 0.5
EMPTY_S, REFUSAL_S = 8, 10
TWIN_PORTS = range(9000, 10_000)
HEADER_BYTES = 16


def contents(folder): return {str(path.relative_to(folder)): hashlib.sha256(path.read_bytes()).hexdigest() for path in folder.rglob("*") if path.is_file()}


async def command(network, *arguments):
    process = await asyncio.create_subprocess_exec(network.binary, *arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    said = (await process.communicate())[0].decode()
    return process.returncode, said


async def lay_out(network, folder, name=None):
    folder.with_suffix(".toml").write_text(
        f'issuer = "{ISSUER}"\n[network]\n' + f'name = "{name}"\n' * bool(name) + "gateways = 1\nledgers = { payments = 1 }\n"
        f'[hosts]\nbase_port = {free_ports(16, TWIN_PORTS)}\nexpose = ["monitor"]\n'
        + "".join(f'[[host]]\nname = "h{number}"\naddress = "{ADDRESSES[number]}"\n' for number in range(3)))
    await command(network, "init", folder.with_suffix(".toml"), "--out", folder)
    return tomllib.loads((folder / "operator/network.toml").read_text())


async def leaders(nodes, wanted):
    """The groups that have had a leader, once those that are wanted have or the time is up."""
    found, deadline = set(), time.time() + (REFUSAL_S * 3 if wanted else EMPTY_S)
    while time.time() < deadline and not (wanted and wanted <= found):
        found |= {node.group for node in nodes if await node.leads()}
        await asyncio.sleep(0.2)
    return sorted(found)


async def run_the_twin(network, story):
    """It is started on empty disks, then founded, and then started on empty disks again. Its founded disks are kept."""
    folder = network.operator.parents[1] / "twin"
    listed = (await lay_out(network, folder, NETWORK))["nodes"]
    story["drawn_names"] = [(await lay_out(network, folder.with_name(f"nameless-{number}")))["network"]["name"] for number in range(2)]
    nodes = [Node(network.binary, network.library, next(folder.glob(f"hosts/*/nodes/{id.replace('/', '.')}/node.toml")), ports, 0, network.troubles) for id, ports in listed.items()]

    async def found(): return [(await command(network, "host", host, "--found", "--no-start"))[0] for host in folder.glob("hosts/*")]

    async def run(wanted=None):
        try:
            for node in nodes:
                node.environment = None  # They dial each other directly.
                node.start()
            return await leaders(nodes, wanted)
        finally:
            await kill(nodes)

    story["never_founded"] = await run()
    for node in nodes:
        shutil.rmtree(node.data, ignore_errors=True)
    await found()
    story["founded"] = await run({MONEY[0], "builder-0"})
    story["found_again"] = await found()
    for node in (node for node in nodes if node.data.exists()):
        node.data.rename(node.data.with_name("founded"))
    story["emptied"] = await run()
    return folder, {node.id: node for node in nodes}


def change_version(data, by):
    """Rewrites each copy of the marker, whose first byte is the version of the format, with good checksums."""
    marker = bytearray((data / "marker").read_bytes())
    for start in (start for start in range(0, len(marker), 512) if marker[start:].startswith(marker[:4])):
        body = slice(start + HEADER_BYTES, start + HEADER_BYTES + int.from_bytes(marker[start + 4:start + 8], "little"))
        marker[body.start] += by
        marker[start + 8:start + 12] = zlib.crc32(marker[body]).to_bytes(4, "little")
        marker[start + 12:start + 16] = zlib.crc32(marker[start:start + 12]).to_bytes(4, "little")
    (data / "marker").write_bytes(marker)


async def start_and_see(node):
    """Whether it stops at once, what it says, and whether it has changed its data directory."""
    log, before = node.config.with_name("node.log"), contents(node.data)
    said_before, deadline = log.stat().st_size, time.time() + REFUSAL_S
    node.start()
    while node.process.poll() is None and time.time() < deadline:
        await asyncio.sleep(0.05)
    status = node.process.poll()
    node.process.kill()
    await asyncio.to_thread(node.process.wait)
    after = contents(node.data)
    return {"node": node.id, "status": status, "said": log.read_bytes()[said_before:].decode(), "changed": sorted({file for file, _ in before.items() ^ after.items()})}


async def try_foreign_disks(node, sources):
    """`node` is down. `sources` has a data directory for each owner, and what must be said of it."""
    own, refusals = node.data.rename(node.data.with_name("own")), []
    for whose, source, words, change in [*sources, *((f"format {by:+}", own, "format", lambda data, by=by: change_version(data, by)) for by in (-2, 1))]:
        await asyncio.to_thread(shutil.copytree, source, node.data)
        change(node.data)
        refusals.append(await start_and_see(node) | {"what": f"the data of {whose}", "words": words})
        shutil.rmtree(node.data)
    own.rename(node.data)
    for key in (key for key in node.config.parent.iterdir() if is_key(key)):
        key.chmod(0o644)
        refusals.append(await start_and_see(node) | {"what": f"a {key.name} that all can read", "words": key.name})
        key.chmod(0o600)
    return refusals


def is_key(path): return path.is_file() and (path.suffix == ".key" or path.name == "identity.pem")


async def replace_a_replica(network, version, old, witness):
    """`old` is down, and a thief with its certificate is connected to `witness`."""
    stream = await doors.knock(witness, "peer", doors.identity(old), f"{version}/replication")
    before = await doors.stays_open(stream)
    await network.change("replace-replica", old.id)
    return {"node": old.id, "open": {"before": before, "after": await doors.stays_open(stream)}}


async def harm(nemesis, clients, options):
    network, dice, record = nemesis.network, random.Random(f"{options.seed}/strangers"), clients.record
    record |= {"story": {}, "doors": [], "revocations": [], "refusals": []}
    (folder, twin), version = await run_the_twin(network, record["story"]), await doors.wire_version(network)
    for group in (MONEY[0], "builder-0"):
        start, (leader, *_, old) = time.time(), await leader_first(network.groups[group], dice)
        await old.kill()
        record["revocations"].append(await replace_a_replica(network, version, old, leader))
        await network.recovered(network.groups[group])
        nemesis.faults.append({"what": "a dead replica is replaced", "group": group, "nodes": [old.id], "start": start, "end": time.time()})

        start, (*others, node) = time.time(), await leader_first(network.groups[group], dice)
        outsider = (await leader_first(network.groups[TICKETS], dice))[-1]
        await kill([node, outsider])
        callers = {"the operator": network.operator / "identity.pem", "a colleague": doors.identity(node), "a node of another group": doors.identity(outsider),
                   "a revoked node": doors.identity(old), "nobody": None, "the twin's operator": folder / "operator/identity.pem",
                   "the twin's node": doors.identity(namesake := twin.get(node.id, twin[f"{group}/0"]))}
        record["doors"] += await asyncio.gather(*(doors.try_all(other, version, callers) for other in others))
        record["refusals"] += await try_foreign_disks(node, [(whose, source, "belongs to", lambda data: None) for whose, source in [
            ("a revoked colleague", old.data), ("another group", outsider.data), (f"the twin's {namesake.id}", namesake.data.with_name("founded"))]])
        for down in (node, outsider):
            down.start()
        await network.recovered([node, outsider])
        nemesis.faults += [{"what": "a follower is down", "group": down.group, "nodes": ids([down]), "start": start, "end": time.time()} for down in (node, outsider)]

    record["story"]["found_after_a_change"] = [(await command(network, "host", host, "--found", "--no-start"))[0] for host in network.operator.parent.glob("hosts/*")]
    keys = [path for path in network.operator.parent.rglob("*") if is_key(path)]
    logs = "".join(path.read_text() for path in [network.admin_log, *network.machines.rglob("node.log")])
    record["keys_on_disk"] = [{"file": str(path), "mode": path.stat().st_mode & 0o777, "logged": any(line in logs for line in secret_lines(path))} for path in keys]


def secret_lines(path): return [line.removeprefix("0x") for line in path.read_text().split("BEGIN PRIVATE KEY-----")[-1].split("-----")[0].split() if len(line) > 20]
def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults)]


def empty_disks_found_nothing(history):
    story = history.story
    yield from (f"{story[when]} had a leader on empty disks ({when})" for when in ("never_founded", "emptied") if story[when])
    yield from (f"`--found` ended with {story[when]} ({when})" for when in ("found_again", "found_after_a_change") if not all(story[when]))
    if len(story["founded"]) != 2:
        yield f"the twin was founded, and only {story['founded']} had a leader"


def a_foreign_disk_is_refused(history):
    """The node stops, says why, and leaves the directory as it was. So does one whose key others can read."""
    for one in history.refusals:
        if not one["status"] or one["words"] not in one["said"] or one["changed"]:
            yield f"with {one['what']}, {one['node']} ended with {one['status']}, changed {one['changed']} and said {one['said'][-300:]!r}"


def keys_are_private(history):
    yield from (f"{key['file']} has mode {key['mode']:o}, or is in a log" for key in history.keys_on_disk if key["mode"] != 0o600 or key["logged"])


def networks_get_names_of_their_own(history):
    """A signature is good on every network of the name that it signs."""
    if len({*history.story["drawn_names"], "local"}) != 3:
        yield f"`init` named two networks {history.story['drawn_names']}"


def notes(history):
    return [f"{sum(len(door['tries']) for door in history.doors)} knocks, {len(history.refusals)} foreign disks and open keys, {len(history.keys_on_disk)} key files"]


def empty_disks_elect(history): history.story["emptied"].append(MONEY[0])
def a_foreign_disk_is_served(history): history.refusals[0]["status"] = None
def a_foreign_disk_is_changed(history): history.refusals[0]["changed"].append("marker")
def a_key_is_logged(history): history.keys_on_disk[0]["logged"] = True
def one_name_twice(history): history.story["drawn_names"][1] = history.story["drawn_names"][0]


SAFETY = [doors.only_the_listed_get_in, doors.no_switch_without_a_lab, empty_disks_found_nothing, a_foreign_disk_is_refused, keys_are_private, networks_get_names_of_their_own]
TIMING = []
LIES = doors.LIES + [(empty_disks_found_nothing, empty_disks_elect), (a_foreign_disk_is_refused, a_foreign_disk_is_served), (a_foreign_disk_is_refused, a_foreign_disk_is_changed),
                     (keys_are_private, a_key_is_logged), (networks_get_names_of_their_own, one_name_twice), (promises.saved, mutations.saved)]
