"""Steps with data, Ethereum transactions and geneses, written from docs/guides/evm.md and docs/reference/api.md."""

import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

from eth_account import Account
from wire import BUNDLE, NETWORK, STEP_WITH_DATA, UNUSED, Wallet, bundle_digest, bundle_id, hexed, keccak, raw, string, typed_digest

Json = Any
ROOT = Path(__file__).resolve().parents[2]
PAYING, SELLING, BUILT_IN = "payments-evm", "ticketing-evm", "payments-0"
EVM_LEDGERS = (PAYING, SELLING)
MONEY, TRAPS = "0x" + "aa" * 20, ["0x" + f"b{number}" * 20 for number in range(4)]
TRAP_COUNT = 33
# Gifts to an organizer are of 1, so its balance divided by the price counts its sales.
PRICE, FORTUNE = 10**6, 10**12
ISSUER = Wallet("issuer")
BUYERS, SENDERS, FLOODERS, PAUPERS = ([Wallet(f"{name} {number}") for number in range(24)] for name in ("buy", "send", "flood", "poor"))
TRANSFER = hexed(string("Transfer(address,address,uint256)"))


def word(value: int | str) -> bytes:
    return (int(value, 16) if isinstance(value, str) else value).to_bytes(32, "big")


def calldata(signature: str, *arguments: int | str) -> str:
    return str(hexed(string(signature)[:4] + b"".join(map(word, arguments))))


def step(ledger: str, action: str, wallet: Wallet, **fields: Json) -> Json:
    return UNUSED | {"ledger": ledger, "action": action, "from": wallet.address} | fields


def digest_with_data(bundle: Json) -> Json:
    hashes = [
        keccak(string(STEP_WITH_DATA), string(it["ledger"]), string(it["action"]), word(it["from"]), word(it["to"]), string(it["asset"]),
               *(word(it[field]) for field in ("amount", "price", "seat", "payment")), keccak(), keccak(raw(it.get("data", "0x"))))
        for it in bundle["steps"]
    ]
    return typed_digest(string(BUNDLE + STEP_WITH_DATA), string(NETWORK), keccak(*hashes), word(bundle["expiresAt"]),
                        raw(bundle["salt"]).ljust(32, b"\0"))


def signed(wallet: Wallet, steps: list[Json], ledgers: list[str], life_s: int) -> tuple[str, Json]:
    bundle = {"network": NETWORK, "steps": steps, "expiresAt": int(time.time()) + life_s, "salt": hexed(os.urandom(8))}
    digest = digest_with_data(bundle) if any("data" in it for it in steps) else bundle_digest(bundle)
    return bundle_id(bundle, digest, ledgers), {"bundle": bundle, "signatures": [wallet.sign(digest)]}


def transaction(wallet: Wallet, **fields: Json) -> str:
    if "to" in fields:
        fields["to"] = raw(fields["to"])
    fees: Json = {"gas": 5_000_000, "maxFeePerGas": 2 * 10**9, "maxPriorityFeePerGas": 0}
    return str(hexed(bytes(Account.sign_transaction(fees | fields, wallet.key.secret).raw_transaction)))


def hash_of(signed_transaction: str) -> str:
    return str(hexed(keccak(raw(signed_transaction))))


def box_office(seats: int, organizer: str) -> str:
    accepts = hexed(PAYING.encode().ljust(32, b"\0"))
    arguments = b"".join(map(word, [6 * 32, seats, 0, organizer, PRICE, accepts, 0]))
    return "0x" + (ROOT / "crates/core/contracts/out/BoxOffice.bin").read_text() + arguments.hex()


def write_genesis(path: Path) -> None:
    """Both ledgers start from it."""
    request = {"language": "Solidity", "sources": {"it": {"content": Path(__file__).with_name("Traps.sol").read_text()}},
               "settings": {"optimizer": {"enabled": True}, "outputSelection": {"*": {"*": ["evm.deployedBytecode.object"]}}}}
    said = subprocess.check_output([ROOT / "node_modules/.bin/solcjs", "--standard-json"], input=json.dumps(request), text=True)
    code = json.loads(said[said.index("{"):])["contracts"]["it"]["Traps"]["evm"]["deployedBytecode"]["object"]
    alloc: Json = {wallet.address: {"balance": str(10**24)} for wallet in [ISSUER, *BUYERS, *SENDERS, *FLOODERS, *PAUPERS]}
    alloc |= {address: {"balance": "0", "code": "0x" + code} for address in TRAPS}
    balances = {hexed(keccak(word(wallet.address), word(0))): hexed(word(FORTUNE)) for wallet in BUYERS + SENDERS + FLOODERS}
    alloc[MONEY] = {"balance": "0", "code": "0x" + (ROOT / "crates/core/contracts/out/Money.bin-runtime").read_text(), "storage": balances}
    settings = {"issuer": ISSUER.address, "deployers": [ISSUER.address], "money": MONEY}
    path.write_text(json.dumps({"config": {"superbuilder": settings}, "alloc": alloc}))
