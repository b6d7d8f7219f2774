"""A plan says how a scenario is run on whole hosts. A trial is a plan that has been laid out for certain hosts."""

import json
import tomllib
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

EFFECTS = ("pause", "steal", "silence", "kill")
# The nodes of a host take their ports from the first of these on. The drivers serve their records on the next.
NODE_PORTS = range(7000, 7900)
RECORD_PORT = NODE_PORTS.stop


@dataclass
class Fault:
    """Strikes the host of the node that `host_of` or `site_of` names, or all hosts in that node's site."""

    do: str
    at_s: float
    host_of: str = ""
    site_of: str = ""
    for_s: float | None = None
    every_s: float | None = None
    until_s: float | None = None
    # For `steal`: the share of the time, and the length of one burst.
    percent: float = 0
    ms: float = 0
    # The lay-out fills these in.
    hosts: list[str] = field(default_factory=list)

    def __post_init__(self) -> None:
        if self.do not in EFFECTS:
            raise ValueError(f"fault.do: {self.do!r} is none of {', '.join(EFFECTS)}")
        if bool(self.host_of) == bool(self.site_of):
            raise ValueError("fault: give either host_of or site_of")
        if self.do == "steal" and not (0 < self.percent < 100 and self.ms > 0):
            raise ValueError("fault: `steal` needs ms, and a percent between 0 and 100")
        if self.do == "kill" and self.for_s is not None:
            raise ValueError("fault.for_s: a killed host stays down")
        if self.every_s is not None and self.every_s <= 0:
            raise ValueError("fault.every_s: must be above 0")


@dataclass
class Plan:
    scenario: Path
    # As `--set` takes them.
    set: list[str] = field(default_factory=list)
    # Added to each fsync.
    slow_disk_ms: int = 0
    # How much of a host one node of each group needs, by patterns of the groups' names. The default is 1.
    weight: dict[str, float] = field(default_factory=dict)
    faults: list[Fault] = field(default_factory=list)

    @staticmethod
    def load(path: Path) -> "Plan":
        keys = tomllib.loads(path.read_text())
        try:
            return Plan(path.parent / keys.pop("scenario"), faults=[Fault(**it) for it in keys.pop("fault", [])], **keys)
        except (KeyError, TypeError) as error:
            raise ValueError(f"{path}: a key is missing or unknown: {error}") from error


@dataclass
class Trial:
    """It is kept in a folder with the scenario, the gateways' certificate, and all that `superbuilder init` writes."""

    folder: Path
    sites: dict[str, list[str]]
    drivers: list[str]
    set: list[str]
    rate_factor: float
    warmup_s: float
    duration_s: float
    slot_ms: int
    faults: list[Fault]

    @staticmethod
    def load(folder: Path) -> "Trial":
        keys = json.loads((folder / "trial.json").read_text())
        return Trial(folder.absolute(), faults=[Fault(**it) for it in keys.pop("faults")], **keys)

    def save(self) -> None:
        keys = {name: value for name, value in asdict(self).items() if name != "folder"}
        (self.folder / "trial.json").write_text(json.dumps(keys, indent=1))

    def hosts(self) -> list[str]:
        return [host for hosts in self.sites.values() for host in hosts]

    def host_folder(self, host: str) -> Path:
        if host not in self.hosts():
            raise ValueError(f"{host} is not a host of this trial")
        return self.folder / "hosts" / f"h{self.hosts().index(host)}"

    def nodes(self) -> dict[str, dict[str, Any]]:
        """Each node's address and ports."""
        nodes: dict[str, dict[str, Any]] = tomllib.loads((self.folder / "operator/network.toml").read_text())["nodes"]
        return nodes

    def zero_s(self, start_at_s: int) -> float:
        """When the drivers' warm-up ends, from which the faults' times count."""
        return -(-(start_at_s + self.warmup_s) * 1000 // self.slot_ms) * self.slot_ms / 1000

    def client_arguments(self) -> list[str]:
        """What `superbuilder drive` and `superbuilder report` both need."""
        urls = [f"https://{node['address']}:{node['rpc_port']}" for node in self.nodes().values() if "rpc_port" in node]
        return [
            str(self.folder / "scenario.toml"),
            *(f"--set={setting}" for setting in self.set),
            f"--rate-factor={self.rate_factor}",
            f"--gateway={','.join(urls)}",
            f"--trust={self.folder / 'public.pem'}",
        ]
