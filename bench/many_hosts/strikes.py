"""The faults that one host inflicts on itself."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from plan import NODE_PORTS, Fault, Trial

TABLE = "superbuilder_silence"


class Event(NamedTuple):
    at_s: float
    begins: bool
    fault: Fault


def spans(fault: Fault, duration_s: float) -> list[tuple[float, float]]:
    """From when until when it is in force. All faults end with the traffic."""
    found, at_s = [], fault.at_s
    while at_s < min(duration_s, fault.until_s or duration_s):
        found.append((at_s, duration_s if fault.for_s is None else min(duration_s, at_s + fault.for_s)))
        at_s += fault.every_s or duration_s
    if fault.do != "steal":
        return found
    # The gaps are drawn, so that the bursts do not keep striking the same step of a slot.
    bursts, burst_s, dice = [], fault.ms / 1000, random.Random(1)
    for at_s, until_s in found:
        while at_s < until_s:
            bursts.append((at_s, min(until_s, at_s + burst_s)))
            at_s += burst_s + dice.expovariate(fault.percent / (100 - fault.percent) / burst_s)
    return bursts


def silence(kept: list[str]) -> None:
    """Drops every packet to or from a node's port, unless its other end is one of the `kept` hosts."""
    addresses = {str(found[4][0]) for host in kept for found in socket.getaddrinfo(host, None)}
    ports = f"{NODE_PORTS[0]}-{NODE_PORTS[-1]}"
    rules = f"table inet {TABLE} {{\n"
    for hook, end in (("input", "saddr"), ("output", "daddr")):
        rules += f"chain {hook} {{ type filter hook {hook} priority 0\n"
        rules += "".join(f"{'ip6' if ':' in address else 'ip'} {end} {address} accept\n" for address in sorted(addresses))
        rules += f"tcp sport {ports} drop\ntcp dport {ports} drop\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules + "}\n", text=True, check=True)


def end_silence() -> None:
    subprocess.run(["nft", "delete", "table", "inet", TABLE], check=True)


def inflict(trial: Trial, host: str, zero_s: float, supervisor: int, nodes: Callable[[], list[int]]) -> list[str]:
    """Inflicts this host's faults, and undoes them however it ends. Tells when each began that does not repeat."""
    events = [
        Event(at_s, begins, fault)
        for fault in trial.faults
        if host in fault.hosts
        for span in spans(fault, trial.duration_s)
        for at_s, begins in zip(span, (True, False), strict=True)
    ]

    def signal_nodes(number: signal.Signals) -> None:
        for pid in nodes():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def switch(effect: str, is_on: bool, fault: Fault) -> None:
        if effect == "pause":
            signal_nodes(signal.SIGSTOP if is_on else signal.SIGCONT)
        elif effect == "silence":
            silence(fault.hosts) if is_on else end_silence()
        elif is_on:
            # Its nodes die with it.
            os.kill(supervisor, signal.SIGKILL)

    in_force, struck = Counter[str](), []
    try:
        for at_s, begins, fault in sorted(events, key=lambda event: (event.at_s, not event.begins)):
            time.sleep(max(0, zero_s + at_s - time.time()))
            effect = "pause" if fault.do == "steal" else fault.do
            if in_force[effect] == (0 if begins else 1):
                switch(effect, begins, fault)
            in_force[effect] += 1 if begins else -1
            if begins and fault.do != "steal" and fault.every_s is None:
                struck.append(f"{fault.do} at {time.time() - zero_s:.3f} s")
    finally:
        signal_nodes(signal.SIGCONT)
        if in_force["silence"]:
            end_silence()
    return struck
