"""The trial of a team's rules that panic. Every node runs `careless-parking`, in which a garage's name picks the mistake, under the storm and failovers."""
import asyncio

import promises
from clients import MONEY, SELLER, step
from model import MISTAKES
from wire import ledgers_of

SHARE_OF_RATE = 0.5
PROGRAM, PARKING = "careless-parking", "parking-0"
LAYOUT = {"more_ledgers": {"parking": 1}}
INVALID_STEP = 1005


async def harm(nemesis, _clients, options):
    await nemesis.storm(options.seed, options.seconds / 2)
    await nemesis.failovers(options.seed, options.seconds / 3)


async def drivers(clients, faults):
    """Singles, and bundles with a payment before or after. A sound step may come before the one that panics."""
    dice = clients.dice
    while not faults.done():
        driver, garage = clients.user(), dice.choice(["sound"] * 3 + ["check-panics", *MISTAKES])
        steps = [step(PARKING, "leave", driver, asset=asset) for asset in ["sound"] * dice.randrange(2) + [garage]]
        if dice.random() < 0.6:
            steps.insert(dice.choice([0, len(steps)]), clients.transfer(dice.choice(MONEY), driver, SELLER))
        clients.spawn(clients.submit(clients.make(steps, refusal=INVALID_STEP if garage == "check-panics" else None, garage=garage)))
        await asyncio.sleep(0.02)


def extra_traffic(clients, _network, _connect, faults): return [clients.probe(faults), drivers(clients, faults)]


def endings(history, garage, ledgers):
    return [history.last[id] for id, signed in history.bundles.items() if signed.get("garage") == garage and len(ledgers_of(signed["bundle"])) == ledgers]


def a_panic_fails_its_step_alone(history):
    """The first table shows that no node stopped, that nothing of these landed, and that each failure names the right step."""
    for ledgers in (1, 2):
        yield from (f"nothing on {ledgers} ledgers failed for {garage}" for garage in MISTAKES
                    if not any(last.get("reason") == "rule_broken" for last in endings(history, garage, ledgers)))
        sound = endings(history, "sound", ledgers)
        yield from (f"{last} is of a sound garage" for last in sound if last.get("reason") == "rule_broken")
        if not any(last["status"] == 200 for last in sound):
            yield f"nothing on {ledgers} ledgers landed beside the panics"


def notes(history):
    return [", ".join(f"{garage}: {sum(last.get('reason') == 'rule_broken' for ledgers in (1, 2) for last in endings(history, garage, ledgers))} failed" for garage in MISTAKES)]


def a_neighbour_fails(history): endings(history, "sound", 2)[0].update(status=400, reason="rule_broken")
def a_node_stops(history): history.troubles.append(f"{PARKING}/0 stopped by itself, with status 101")


def a_panic_lands(history):
    next(step for block in history.chains[PARKING] for part in block["own"] for step in part["bundle"]["steps"] if step["asset"])["asset"] = MISTAKES[0]


def the_sound_step_is_blamed(history):
    for seen in (seen for statuses in history.statuses.values() for seen in statuses if seen.value.get("reason") == "rule_broken"):
        seen.value["step"] = 1


SAFETY, TIMING = [a_panic_fails_its_step_alone], []
LIES = [(a_panic_fails_its_step_alone, a_neighbour_fails), (promises.recovers, a_node_stops), (promises.no_reverts, a_panic_lands),
        (promises.honest_failure, the_sound_step_is_blamed)]
