"""Pay on one ledger and get a ticket on another, or do neither.  KEY=0x… python checkout.py"""
import json, os, time
from urllib.request import Request, urlopen
from eth_account import Account

def call(method, *params):
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
    url = os.getenv("GATEWAY", "http://127.0.0.1:8545")
    answer = json.load(urlopen(Request(url, body, {"content-type": "application/json"}), timeout=40))
    if "error" in answer: raise RuntimeError(answer["error"])
    return answer["result"]

buyer, info = Account.from_key(os.environ["KEY"]), call("sb_getNetwork")
event = call("sb_getEvent", "ticketing-0", "cup-final")["value"]
step = {"from": buyer.address, "to": "0x" + "00" * 20, "asset": "", "price": 0, "seat": 0, "payment": 0, "accepts": []}
bundle = {
    "network": info["network"]["name"],
    "steps": [
        dict(step, ledger="payments-0", action="transfer", to=event["organizer"], amount=event["price"]),
        dict(step, ledger="ticketing-0", action="buy-ticket", asset="cup-final", amount=1, payment=1),
    ],
    "expiresAt": int(time.time()) + 60,
    "salt": "0x" + os.urandom(8).hex(),
}

# eth-account takes only the types that a bundle uses.
types = {name: info["typedData"]["types"][name] for name in ("Bundle", "Step")}
signature = buyer.sign_typed_data(info["typedData"]["domain"], types, bundle).signature.to_0x_hex()
signed = {"bundle": bundle, "signatures": [signature]}
try:
    print(call("sb_sendAndWait", signed))  # status 200: on both ledgers; 400: on neither; 100: saved, ask again
except Exception as error:
    exit(f"{error}\nIt may still land, and running this again would buy twice. Give sb_sendAndWait this instead:\n{json.dumps(signed)}")
