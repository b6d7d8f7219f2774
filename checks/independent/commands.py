"""The trial of the operator's other commands: `restart`, withdrawing a group that is being added, wrong names, and an old operator's folder."""
import asyncio
import random
import shutil
import time

import changes
import mutations
import promises
import wallets
from clients import ISSUER, MONEY, POOR, step
from growth import NOTICE_S, builders
from network import RECOVERY_LIMIT_S
from overrides import kill
from strangers import command, contents
from timing import RICH

SHARE_OF_RATE = 0.5
SHARE_S = 4  # For how long clients send bundles of a share that is only announced.
WRONG = ["replace-host nowhere", "replace-replica payments-0/77", "replace-replica payments-9/0", "replace-replica payments-0/0 --on nowhere",
         "add-host h0 127.0.0.12", "grow payments-9 --replicas 5", "grow payments-0 --replicas 2", "grow payments-0 --replicas 6 --on nowhere",
         "add-ledger payments-0 --kind payments", "add-ledger parking-0 --kind parking", "add-ledger payments-0-b --kind payments",
         "add-ledger payments-7 --kind loyalty", "add-ledger builder-0 --kind payments", "add-ledger gateway --kind payments",
         "add-ledger payments-7 --kind payments --on h0,h1,nowhere", "add-builder-group builder-0", "add-builder-group payments-0", "add-builder-group gateway",
         "add-builder-group builder-7 --on h0,h1,nowhere", "withdraw-ledger payments-0", "withdraw-ledger builder-0", "withdraw-builder-group builder-0",
         "override payments-0/77", "override gateway/0", "restart payments-0 payments-9", "reload payments-9",
         "lead payments-0/77", "lead gateway/0", "rebuild payments-0/0", "vouch payments-9 --no-disk-is-old"]
FROM_AN_OLD_FOLDER = ["finish", "restart", "reload", "replace-host h0", "replace-replica payments-0/0", "grow gateway --replicas 4",
                      "add-ledger payments-7 --kind payments", "add-builder-group builder-7", "override payments-0/0"]


async def refuse(network, operator, words, why):
    """Runs a command that must be refused, and notes what it has changed: in its own folders, or on any machine."""
    def state():
        files = {file: digest for file, digest in contents(operator.parent).items() if not file.endswith("lock")}
        return files | {node.id: (node.own_revision(), node.process.poll()) for node in network.nodes}

    before = state()
    status, said = await command(network, "admin", "--operator", operator, "--patience-s", "5", *words.split())
    return {"words": words, "why": why, "status": status, "said": said, "changed": sorted({name for name, _ in before.items() ^ state().items()})}


async def restart_all(nemesis):
    """Stands in for `superbuilder host`, which starts again each node that has stopped."""
    network, down, restarted, together = nemesis.network, {}, [], []
    process = await network.admin("restart", patience_s=RECOVERY_LIMIT_S)
    while process.returncode is None or down:
        for node in (node for node in network.nodes if node.process.poll() == 0):
            together += [[node.id, other.id] for other in down if other.group == node.group and not await other.is_ready()]
            down[node] = time.time()
            restarted.append(node.id)
            node.start()
        for node in [node for node in down if await node.is_ready() or time.time() > down[node] + RECOVERY_LIMIT_S]:
            # A leader hands over, up to a slot before it stops.
            nemesis.faults.append({"what": "restarted by command", "group": node.group, "nodes": [node.id], "start": down.pop(node) - 1, "end": time.time()})
        await asyncio.sleep(0.02)
    return {"status": process.returncode, "missed": [node.id for node in network.nodes if node.id not in restarted], "together": together}


def is_written(network, name):
    new = [id.replace("/", ".") for id in network.file()["nodes"] if id.startswith(f"{name}/")]
    return new and all(any(network.operator.parent.glob(f"hosts/*/nodes/{folder}/node.toml")) for folder in new)


async def add_and_withdraw(nemesis, dice, name, add, withdraw, dead):
    """The command is killed, and so many new replicas die as they start. The others run on after they are withdrawn, unless their ports are taken."""
    network, start = nemesis.network, time.time()
    process, deadline = await network.admin(*add), start + RECOVERY_LIMIT_S
    while not is_written(network, name) and time.time() < deadline:
        await asyncio.sleep(0.05)
    await asyncio.sleep(dice.uniform(0.2, 1))
    process.kill()
    await process.wait()
    await kill(dice.sample(await network.start_new_nodes(), dead))
    share = builders(network).get(name, {}).get("fromExpiryS")
    await asyncio.sleep(share - 598 - time.time() + SHARE_S if share else SHARE_S)
    await network.change(withdraw, name)
    if share:
        nemesis.faults += [{"what": "builder group withdrawn", "group": group, "nodes": [], "stops_bundles": True, "withdrawn_share": share,
                            "revision": network.revision(), "start": start, "end": time.time()} for group in builders(network)]
    await asyncio.sleep(2)
    return {"group": name, "listed": [id for id in network.file()["nodes"] if id.startswith(name)], "status": await network.status()}


async def harm(nemesis, clients, options):
    network, dice, story = nemesis.network, random.Random(f"{options.seed}/commands"), clients.record.setdefault("story", {})
    clients.invalid_share, clients.life_s, done, replicas = 0, 598, asyncio.Future(), ["--replicas", str(network.replicas)]
    backup = shutil.copytree(network.operator.parent, network.operator.parents[1] / "backup")
    story["refused"], story["withdrawn"] = [await refuse(network, network.operator, words, "names something wrongly") for words in WRONG], []

    add = ["add-ledger", changes.NEW, "--kind", "payments", *replicas]
    story["withdrawn"] += [await add_and_withdraw(nemesis, dice, changes.NEW, add, "withdraw-ledger", dead) for dead in (1, 0)]
    await network.change(*add)
    nemesis.faults.append({"what": "ledger added", "group": changes.NEW, "nodes": [node.id for node in network.groups[changes.NEW]], "start": 0, "end": time.time()})
    clients.ledgers.append(changes.NEW)
    await asyncio.gather(*(clients.land([step(changes.NEW, "issue", ISSUER, to=user, amount=25 if user in POOR else 5000)]) for user in sorted(RICH)[:20] + POOR[:5]))
    clients.spawn(changes.trade(clients, done))

    name = f"builder-{len(builders(network))}"
    add = ["add-builder-group", name, "--notice-s", str(NOTICE_S), *replicas]
    story["withdrawn"] += [await add_and_withdraw(nemesis, dice, name, add, "withdraw-builder-group", dead) for dead in (1, 0)]
    start = time.time()
    await network.change(*add)
    nemesis.faults.append({"what": "builder group added", "group": name, "nodes": [], "stops_bundles": True, "new_home": True, "revision": network.revision(),
                           "start": start, "end": time.time() + NOTICE_S})

    story["refused"] += [await refuse(network, backup / "operator", words, "comes from an old folder") for words in FROM_AN_OLD_FOLDER]
    story["restart"] = await restart_all(nemesis)
    await asyncio.sleep(max(3, start + 2 * NOTICE_S - time.time()))
    story["status"] = await network.status()
    done.set_result(None)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), wallets.relays(clients, faults), clients.watch_revisions(faults)]


def a_wrong_command_changes_nothing(history):
    for one in history.story["refused"]:
        if not one["status"] or "Usage:" in one["said"] or one["changed"]:
            yield f"`{one['words']}` {one['why']}, ends with {one['status']} and changes {one['changed']}: {one['said'][-300:]!r}"


def a_withdrawn_group_is_gone(history):
    """That its name is free again is shown by adding it, and by all that then lands there."""
    yield from (f"after {one['group']} was withdrawn: {one}" for one in history.story["withdrawn"] if one["listed"] or one["status"][0])


def restart_goes_one_by_one(history):
    if (restart := history.story["restart"]) != {"status": 0, "missed": [], "together": []} or history.story["status"][0]:
        yield f"`restart` went so: {restart}, and `status` says {history.story['status']}"


def notes(history): return [f"{len(history.story['refused'])} commands had to be refused"] + wallets.notes(history)
def a_wrong_command_is_saved(history): history.story["refused"][0]["changed"].append("operator/network.toml")
def an_old_folder_is_obeyed(history): history.story["refused"][-1]["status"] = 0
def a_withdrawn_node_stays(history): history.story["withdrawn"][0]["listed"].append(f"{changes.NEW}/0")
def two_at_once(history): history.story["restart"]["together"].append([f"{MONEY[0]}/0", f"{MONEY[0]}/1"])


SAFETY, TIMING = [a_wrong_command_changes_nothing, a_withdrawn_group_is_gone, restart_goes_one_by_one], []
LIES = [(a_wrong_command_changes_nothing, a_wrong_command_is_saved), (a_wrong_command_changes_nothing, an_old_folder_is_obeyed), (a_withdrawn_group_is_gone, a_withdrawn_node_stays),
        (restart_goes_one_by_one, two_at_once), (promises.one_home, mutations.one_home), (promises.unknown_only_if_missed, mutations.a_new_home_stays_unknown)]
