"""Ids, hashes and signatures, written from docs/reference/formats.md."""
from functools import cache

from blake3 import blake3
from coincurve import PrivateKey
from Crypto.Hash import keccak as keccak_module
from Crypto.Signature import eddsa

NETWORK = "independent"
STEP = ("Step(string ledger,string action,address from,address to,string asset,"
        "uint64 amount,uint64 price,uint32 seat,uint8 payment,string[] accepts)")
BUNDLE = "Bundle(string network,Step[] steps,uint32 expiresAt,bytes8 salt)" + STEP
UNUSED = {"to": "0x" + "00" * 20, "asset": "", "amount": 0, "price": 0, "seat": 0, "payment": 0, "accepts": []}


def raw(hexadecimal): return bytes.fromhex(hexadecimal[2:])
def hexed(data): return "0x" + data.hex()
def keccak(*pieces): return keccak_module.new(digest_bits=256, data=b"".join(pieces)).digest()
def hashed(*pieces): return blake3(b"".join(pieces)).digest()
def text(name): return bytes([len(name)]) + name.encode()
def u64(number): return number.to_bytes(8, "big")
def ledgers_of(bundle): return list(dict.fromkeys(step["ledger"] for step in bundle["steps"]))


@cache
def string(value): return keccak(value.encode())


def typed_digest(*fields):
    domain = keccak(string("EIP712Domain(string name,string version)"), string("superbuilder"), string("1"))
    return keccak(b"\x19\x01", domain, keccak(*fields))


def step_hash(step):
    return keccak(string(STEP), string(step["ledger"]), string(step["action"]),
                  *(raw(step[field]).rjust(32, b"\0") for field in ("from", "to")), string(step["asset"]),
                  *(step[field].to_bytes(32, "big") for field in ("amount", "price", "seat", "payment")),
                  keccak(*map(string, step["accepts"])))


def bundle_digest(bundle):
    return typed_digest(string(BUNDLE), string(bundle["network"]), keccak(*map(step_hash, bundle["steps"])),
                        bundle["expiresAt"].to_bytes(32, "big"), raw(bundle["salt"]).ljust(32, b"\0"))


def cancel_digest(id):
    return typed_digest(string("Cancel(string network,bytes32 id)"), string(NETWORK), raw(id))


def bundle_id(bundle, digest, all_ledgers):
    first, *others = ledgers_of(bundle)
    home = 0xFFFF if others or first not in all_ledgers else all_ledgers.index(first)
    return hexed(bundle["expiresAt"].to_bytes(4, "big") + home.to_bytes(2, "big") + digest[6:])


class Wallet:
    def __init__(self, name, secret=None):
        self.key = PrivateKey(secret or string(name))
        self.address = hexed(keccak(self.key.public_key.format(compressed=False)[1:])[12:])

    def sign(self, digest):
        signature = self.key.sign_recoverable(digest, hasher=None)
        return hexed(signature[:64] + bytes([27 + signature[64]]))


def root(ids):
    level = [raw(id) for id in ids]
    while len(level) > 1:
        level = [hashed(*level[start:start + 16]) for start in range(0, len(level), 16)]
    return hexed(hashed(text("list"), u64(len(ids)), level[0] if level else bytes(32)))


def root_by_proof(id, proof):
    node, index, width, siblings = raw(id), proof["index"], proof["count"], [raw(s) for s in proof["siblings"]]
    while width > 1:
        others, place = min(16, width - index // 16 * 16) - 1, index % 16
        node = hashed(*siblings[:place], node, *siblings[place:others])
        index, width, siblings = index // 16, (width + 15) // 16, siblings[others:]
    return hexed(hashed(text("list"), u64(proof["count"]), node))


def header_hash(header):
    return hexed(hashed(
        text("block"), text(header["network"]), text(header["ledger"]),
        *(u64(header[field]) for field in ("height", "slot", "sealedAtMs")), raw(header["parent"]), raw(header["own"]),
        u64(len(header["links"])), *(text(link["group"]) + u64(link["number"]) + raw(link["accepted"]) for link in header["links"]),
        raw(header["settled"]), raw(header["effects"])))


def links_in(header):
    """By builder group: the full name of each link that a block has sealed."""
    return {link["group"]: {"height": header["height"], "slot": header["slot"], "group": link["group"], "number": link["number"]}
            for link in header["links"]}


def certificate_digest(link, ledger, committed, void):
    return hexed(hashed(text("certificate"), text(NETWORK), text(link["group"]), u64(link["number"]), u64(link["slot"]),
                        text(ledger), u64(link["height"]), raw(committed), raw(void)))


@cache
def is_signed(key, digest, signature):
    try:
        eddsa.new(eddsa.import_public_key(raw(key)), "rfc8032").verify(raw(digest), raw(signature))
        return True
    except ValueError:
        return False
