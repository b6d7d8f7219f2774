"""Runs an indexer beside a scenario, kills it once, and prints its lag and cost, and whether its holdings are the ledgers'.

    python3 bench/indexer.py target/release/superbuilder scenarios/tidewell.toml [OPTIONS OF `run`]
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

KILL_AFTER_S = 20
SETTLED_AFTER_S = 15
Key = tuple[str, str, str, str]


def call(url: str, method: str, **params: object) -> Any:
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
    with urllib.request.urlopen(urllib.request.Request(url, body, {"content-type": "application/json"}), timeout=5) as answer:
        return json.load(answer)["result"]


def find_gateway(host: Path) -> str:
    for _ in range(600):
        try:
            gateway = tomllib.loads((host / "network.toml").read_text())["nodes"]["gateway/0"]
            url = f"http://{gateway['address']}:{gateway['rpc_port']}"
            call(url, "sb_getHead", ledger="ticketing-0")
            return url
        except (OSError, KeyError):
            time.sleep(0.5)
    sys.exit("the network did not start")


def start_indexer(binary: str, work: Path, gateway: str) -> tuple[subprocess.Popen[str], str]:
    command = [binary, "indexer", "network/host", "--gateway", gateway, "--listen", "127.0.0.1:0", "--log", "error"]
    process = subprocess.Popen(command, cwd=work, stdout=subprocess.PIPE, text=True)
    assert process.stdout
    return process, process.stdout.readline().split()[-1]


def on_ledger(gateway: str, key: Key) -> Any:
    account, ledger, kind, asset = key
    if kind == "tickets":
        return call(gateway, "sb_getTickets", ledger=ledger, event=asset, account=account)
    if kind == "items":
        return call(gateway, "sb_getItems", ledger=ledger, item=asset, account=account)
    return call(gateway, "sb_getBalance", ledger=ledger, account=account)


def in_index(url: str, account: str) -> dict[Key, int]:
    holdings = call(url, "sb_getHoldings", account=account)["value"]["holdings"]
    return {(account, it["ledger"], it["kind"], it["asset"]): it["amount"] for it in holdings if it["kind"] != "listed"}


def usage(pid: int) -> list[float]:
    """The time, and the process's seconds of CPU, megabytes written and megabytes of memory."""
    stat = Path(f"/proc/{pid}/stat").read_text().split()
    written = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())["wchar"]
    cpu_s = (int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK")
    return [time.time(), cpu_s, int(written) / 1e6, int(stat[23]) * os.sysconf("SC_PAGE_SIZE") / 1e6]


def watch(binary: str, work: Path) -> None:
    gateway = find_gateway(work / "network/host")
    process, url = start_indexer(binary, work, gateway)
    read: dict[Key, Any] = {}
    lags_s: list[float] = []
    usages: list[list[float]] = []
    agreed: list[bool] = []
    began = killed = 0.0
    try:
        while True:
            time.sleep(0.23)
            answer = call(url, "sb_getSales", ledger="ticketing-0", event="merchant-0", limit=1)
            as_of, newest = answer["asOf"], answer["value"]["bundles"]["entries"]
            if not newest:
                call(gateway, "sb_ping")
                continue
            if as_of["timeMs"] > newest[0]["timeMs"] + 3000:
                break
            began = began or time.time()
            if not killed and time.time() > began + KILL_AFTER_S:
                process.kill()
                process.wait()
                killed = time.time()
                process, url = start_indexer(binary, work, gateway)
            if killed and time.time() > killed + SETTLED_AFTER_S:
                lags_s.append(time.time() - as_of["timeMs"] / 1000)
                usages.append(usage(process.pid))
            # What a ledger says both before and after the index's heights must be what the index says.
            for key in [key for key, first in read.items() if first["asOf"]["height"] <= as_of["heights"][key[1]]]:
                indexed, value = in_index(url, key[0]).get(key, 0), read.pop(key)["value"]
                if on_ledger(gateway, key)["value"] == value:
                    agreed.append(indexed == value)
            keys = [key for key in in_index(url, newest[0]["steps"][0]["from"]) if key[1] in newest[0]["heights"]]
            read.update({key: on_ledger(gateway, key) for key in keys if key not in read})
    except (OSError, KeyError):
        # The run has stopped its network. The indexer must still answer.
        answer = call(url, "sb_getAlarms")
    finally:
        process.kill()
    seconds, cpu_s, written_mb, _ = (last - first for first, last in zip(usages[0], usages[-1], strict=True))
    print(
        f"indexer: over {seconds:.0f} s, lag median {statistics.median(lags_s):.2f} s,",
        f"longest {max(lags_s):.2f} s, last {lags_s[-1]:.2f} s;",
        f"{cpu_s / seconds:.2f} cores, {written_mb / seconds:.0f} MB/s written, {usages[-1][3]:.0f} MB of memory,",
        f"{(work / 'index/index.sqlite').stat().st_size / 1e6:.0f} MB stored;",
        f"{sum(agreed)} of {len(agreed)} holdings agree; {answer['alarms']} alarms",
    )


def main() -> None:
    binary = str(Path(sys.argv[1]).resolve())
    with tempfile.TemporaryDirectory() as work, subprocess.Popen([binary, "run", *sys.argv[2:], "--keep", work]):
        watch(binary, Path(work))


if __name__ == "__main__":
    main()
