"""From a plan and a list of hosts to a folder with all that each machine needs."""

import ipaddress
import json
import shutil
import subprocess
import tomllib
from fnmatch import fnmatch
from pathlib import Path
from typing import Any

from plan import NODE_PORTS, Plan, Trial

KINDS = ("payments", "marketplace", "ticketing", "loyalty")
ARCHIVES_IN_A_SET = 3


def overridden(scenario: Path, settings: list[str]) -> dict[str, Any]:
    """The scenario with those settings that a lay-out depends on."""
    keys = tomllib.loads(scenario.read_text())
    for key, _, value in (setting.partition("=") for setting in settings):
        table, _, name = key.strip().rpartition(".")
        if table in ("", "network") and name != "name":
            (keys[table] if table else keys)[name] = tomllib.loads(f"it = {value}")["it"]
    return keys


def place(shape: dict[str, Any], weights: dict[str, float], sites: list[list[str]]) -> dict[str, list[str]]:
    """The host of each group's nodes. The first site has every replica 0, and so all the leaders, as scenarios assume.

    In each site the heaviest nodes choose first, and take the host with the least weight. So a node that outweighs
    all the light ones together has a host to itself, if there are enough.
    """
    replicas = shape.get("replicas", 3)
    groups = [f"{kind}-{number}" for kind in KINDS for number in range(shape.get(kind, 0))]
    groups += [f"builder-{number}" for number in range(shape.get("builder_groups", 1))]
    site_numbers = {group: [number * len(sites) // replicas for number in range(replicas)] for group in groups}
    for number in range(shape.get("archive_sets", 1)):
        site_numbers[f"archive-{number}"] = [archive % len(sites) for archive in range(ARCHIVES_IN_A_SET)]
    site_numbers["gateway"] = [gateway % len(sites) for gateway in range(shape.get("gateways", 2))]

    def weight(group: str) -> float:
        return next((weight for pattern, weight in weights.items() if fnmatch(group, pattern)), 1)

    loads = {host: 0.0 for hosts in sites for host in hosts}
    leads = dict.fromkeys(loads, 0)
    placement: dict[str, list[str]] = {}
    for group in sorted(site_numbers, key=weight, reverse=True):
        chosen = placement[group] = []
        for site in site_numbers[group]:
            free = [host for host in sites[site] if group == "gateway" or host not in chosen]
            if not free:
                raise ValueError(f"site {site + 1} has too few hosts for each replica of {group} to have its own")
            chosen.append(min(free, key=lambda host: (loads[host], leads[host])))
            loads[chosen[-1]] += weight(group)
        leads[chosen[0]] += 1
    return placement


def describe(trial: Trial, placement: dict[str, list[str]]) -> str:
    """What `superbuilder init` takes."""
    lines = ["[network]", "retention_s = 604_800", "[hosts]", f"base_port = {NODE_PORTS.start}", 'expose = ["rpc", "monitor"]']
    for site, hosts in trial.sites.items():
        for host in hosts:
            lines += ["[[host]]", f'name = "{trial.host_folder(host).name}"', f"address = {json.dumps(host)}", f"site = {json.dumps(site)}"]
    names = {group: [trial.host_folder(host).name for host in hosts] for group, hosts in placement.items()}
    return "\n".join([*lines, "[placement]", *(f"{group} = {json.dumps(hosts)}" for group, hosts in names.items()), ""])


def certify(folder: Path, hosts: list[str]) -> None:
    """Makes the certificate that the gateways show, and that the drivers trust."""

    def name(host: str) -> str:
        try:
            return f"IP:{ipaddress.ip_address(host)}"
        except ValueError:
            return f"DNS:{host}"

    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 -subj /CN=gateways".split()
    command += ["-addext", "basicConstraints=CA:FALSE", "-addext", f"subjectAltName={','.join(map(name, hosts))}"]
    subprocess.run([*command, "-keyout", "public.key", "-out", "public.pem"], cwd=folder, check=True, capture_output=True)


def lay_out(plan: Plan, sites: dict[str, list[str]], drivers: list[str], rate_factor: float, binary: Path, folder: Path) -> Trial:
    scenario = overridden(plan.scenario, plan.set)
    shape, timing = scenario["network"], (scenario.get("warmup_s", 0), scenario["duration_s"])
    trial = Trial(folder.absolute(), sites, drivers, plan.set, rate_factor, *timing, shape.get("slot_ms", 1000), plan.faults)
    placement = place(shape, plan.weight, list(sites.values()))
    for fault in plan.faults:
        group, _, number = (fault.host_of or fault.site_of).partition("/")
        if not number.isdigit() or int(number) >= len(placement.get(group, [])):
            raise ValueError(f"fault: there is no node {fault.host_of or fault.site_of}, which is written as GROUP/NUMBER")
        host = placement[group][int(number)]
        fault.hosts = [host] if fault.host_of else next(hosts for hosts in sites.values() if host in hosts)

    folder.mkdir(parents=True)
    shutil.copy(plan.scenario, folder / "scenario.toml")
    (folder / "hosts.toml").write_text(describe(trial, placement))
    init = [str(binary.absolute()), "init", "hosts.toml", "--scenario=scenario.toml", "--out=.", *(f"--set={it}" for it in plan.set)]
    with (folder / "init.txt").open("w") as said:
        subprocess.run(init, cwd=folder, check=True, stdout=said)
    certify(folder, sorted(set(placement["gateway"])))
    for config in folder.glob("hosts/*/nodes/*/node.toml"):
        added = f"\n[lab]\nslow_disk_ms = {plan.slow_disk_ms}\n" if plan.slow_disk_ms else ""
        if config.parent.name.startswith("gateway"):
            added += '\n[rpc]\ntls = { certificate = "public.pem", key = "public.key" }\n'
            for file in folder.glob("public.*"):
                shutil.copy(file, config.parent)
        config.write_text(config.read_text() + added)
    trial.save()
    return trial
