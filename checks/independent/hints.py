"""Arrays of bundles with hints. Some are forgeries that a careless batch would pass, and some are odd but true."""

import asyncio
import random
from typing import Any

from clients import ISSUER, MONEY, USERS, WALLETS, Clients, step
from coincurve import PrivateKey, PublicKey
from gateways import Connection
from wire import Wallet, bundle_digest, hexed, keccak, raw

ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
PRIME = 2**256 - 2**32 - 977
LAMBDA = 0x5363AD4CC05C30E0A5261C028812645A122E22EA20816678DF02967C1B23BD72
BAD_SIGNATURE, ARRAY, REST_S = 1009, 24, 0.5
# Their keys are the generator, its opposite, and points that the batch derives from it.
RELATED = [Wallet("", secret.to_bytes(32)) for secret in (1, 2, ORDER - 1, LAMBDA, ORDER - LAMBDA)]
INFINITY = hexed(keccak(bytes(64))[12:])  # The address of the "key" that is all zeros, for which anyone could sign.


class Signature:
    """With its hint. `error` moves the point that the key gives away from the one that is claimed, by that multiple of the generator."""

    def __init__(self, secret: int, digest: bytes, nonce: int, error: int = 0) -> None:
        self.key = point(secret) if secret else bytes(64)
        self.r, self.y = (int.from_bytes(point(nonce)[start:start + 32]) for start in (0, 32))
        self.s, self.v = (int.from_bytes(digest) + self.r * secret) * pow(nonce + error, -1, ORDER) % ORDER, 27 + self.y % 2

    def fields(self) -> dict[str, list[str]]:
        return {"signatures": [hexed(self.r.to_bytes(32) + self.s.to_bytes(32) + bytes([self.v]))],
                "hints": [hexed(self.key + self.y.to_bytes(32))]}


def point(secret: int) -> bytes:
    key: PublicKey = PrivateKey.from_int(secret).public_key
    return bytes(key.format(compressed=False)[1:])


def secret_of(account: str) -> int:
    return int(WALLETS[account].key.to_int())


def alter(kind: str, it: Signature, dice: random.Random) -> None:
    other_v, other_y, other_s = 55 - it.v, PRIME - it.y, ORDER - it.s
    changes: dict[str, dict[str, Any]] = {
        "other parity": {"v": other_v}, "other point": {"v": other_v, "y": other_y}, "other s": {"s": other_s},
        "other s and y": {"s": other_s, "y": other_y}, "r of zero": {"r": 0}, "s of zero": {"s": 0}, "s of the order": {"s": ORDER},
        "r of the order": {"r": ORDER}, "v of 29": {"v": it.v + 2},
        "mirrored": {"s": other_s, "v": other_v, "y": other_y}, "small v": {"v": it.v - 27}, "wrong y": {"y": other_y},
        "y off the curve": {"y": it.y ^ 2}, "wrong key": {"key": dice.randbytes(64)},
    }
    vars(it).update(changes.get(kind, {}))


FORGED = ["other parity", "other point", "other s", "other s and y", "r of zero", "s of zero", "s of the order", "r of the order",
          "v of 29", "a thief's", "a thief's, with the victim's key", "of another bundle", "infinity", "cancelling"]
TRUE = ["plain", "mirrored", "small v", "related key", "same nonce", "wrong y", "y off the curve", "wrong key", "twice"]


def make(clients: Clients, kind: str, ledgers: list[str], error: int = 0) -> str:
    dice = clients.dice
    payer = dice.choice(RELATED).address if kind == "related key" else INFINITY if kind == "infinity" else dice.choice(USERS[200:210])
    steps = [step(ledger, "transfer", payer, to=dice.choice(USERS), amount=1) for ledger in ledgers]
    id: str = clients.make(steps, 30, refusal=BAD_SIGNATURE if kind in FORGED else None, hinted=kind, abandoned=True)
    signed = clients.record["bundles"][id]
    digest = dice.randbytes(32) if kind == "of another bundle" else bundle_digest(signed["bundle"])
    secret = 0 if kind == "infinity" else secret_of(USERS[0] if "thief" in kind else payer)
    signature = Signature(secret, digest, 7 if kind == "same nonce" else dice.randrange(1, ORDER), error)
    if "victim" in kind:
        signature.key = point(secret_of(payer))
    alter(kind, signature, dice)
    signed |= signature.fields()
    return id


async def arrays(clients: Clients, connection: Connection, faults: asyncio.Task[None]) -> None:
    """Each has one kind of oddity, since any other fault in its batch would have all of it recovered instead."""
    WALLETS.update({wallet.address: wallet for wallet in RELATED} | {INFINITY: RELATED[0]})
    dice = clients.dice
    payers = [INFINITY, *(wallet.address for wallet in RELATED)]
    await clients.land([step(ledger, "issue", ISSUER, to=payer, amount=10**6) for ledger in MONEY for payer in payers])
    while not faults.done():
        for kind in dice.sample(FORGED + TRUE, len(FORGED + TRUE)):
            if await asyncio.sleep(REST_S, faults.done()):
                return
            ledgers, error = dice.choice([MONEY, MONEY[:1]]), int.from_bytes(raw(dice.choice(USERS)))
            errors = [error, -error] if kind == "cancelling" else [0] if kind in FORGED else [0] * 5
            ids = [make(clients, kind, ledgers, each) for each in errors]
            ids += ids * (kind == "twice") + [make(clients, "plain", ledgers) for _ in range(ARRAY)]
            clients.spawn(clients.send_together(dice.sample(ids, len(ids)), connection))
