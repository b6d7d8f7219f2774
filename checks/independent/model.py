"""The rules of the four kinds of ledger, written from the table in docs/reference/actions.md."""
import math
from collections import namedtuple

ANYONE = "0x" + "ff" * 20
CREATING = ("run-programme", "create-event", "create-numbered-event", "create-item")
MISTAKES = ("execute-panics", "keys-panics", "too-many-keys", "undeclared-key")  # The garages in which `careless-parking` errs.
NOBODY = "0x" + "00" * 20
ISSUING = ("issue", "grant", "revoke", "set-cap", "name-issuer")
COUNTERS = ("balance", "unsold", "tickets", "redeemed", "items", "listed", "size")  # The other keys are cells.
SIZE, CAP, ISSUER, HEIR = ("size",), ("cap",), ("issuer",), ("heir",)
COUNTER_BYTES, CELL_BYTES, ADDRESS_BYTES, DEFAULT_CAP = 48, 96, 21, 2**30
Seat = namedtuple("Seat", "account state paid until", defaults=(None, None))


class Fails(Exception):
    pass


def require(condition, reason):
    if not condition:
        raise Fails(reason)


def size_of(key, value):
    """What one key adds to the state's size."""
    def varint(number): return max(1, -(-number.bit_length() // 7))
    def terms(): return ADDRESS_BYTES + varint(value["price"]) + 1 + sum(1 + len(name) for name in value["accepts"])

    def changes():
        earlier = value["refund"] * (value["refund"] > value["price"])
        is_changed = value["records"] or value["closed"] or value["limit"] or earlier
        return 2 - value["records"] + varint(value["limit"]) + varint(earlier) if is_changed else 0

    match key[0] if value else None:
        case None | "reference": return 0
        case "issuer" | "heir" | "item": return CELL_BYTES + ADDRESS_BYTES
        case "seat": return CELL_BYTES + ADDRESS_BYTES + 9 * (value != Seat(value.account, "sold"))
        case "grant": return CELL_BYTES + 1
        case "cap": return CELL_BYTES + 8
        case "listing": return CELL_BYTES + terms()
        case "programme": return CELL_BYTES + terms() + varint(value["amount"])
        case "event": return CELL_BYTES + terms() + varint(value["amount"]) + 1 + changes()
        case _: return COUNTER_BYTES


def first_state(issuer):
    state = {ISSUER: issuer, ("grant", issuer): True, CAP: DEFAULT_CAP}
    return state | {SIZE: sum(size_of(key, value) for key, value in state.items())}


def run_part(bundle, ledger, read, slot=math.inf):
    """Runs one part on the state that `read` gives, in a `slot` that ends carts. Returns its writes, and (step, reason) if it fails."""
    writes, failure = run_steps(bundle, ledger, read, slot)
    if change := growth(writes, read):
        writes[SIZE] = read(SIZE) + change
        if change > 0 and writes[SIZE] > read(CAP):
            return {}, (next(number for number, step in enumerate(bundle["steps"], 1) if step["ledger"] == ledger), "state_full")
    return writes, failure


def growth(writes, read): return sum(size_of(key, value) - size_of(key, read(key)) for key, value in writes.items())


def run_steps(bundle, ledger, read, slot=math.inf):
    writes = {}
    for number, step in enumerate(bundle["steps"], 1):
        if step["ledger"] == ledger:
            payment = bundle["steps"][step["payment"] - 1] if step["payment"] else None
            try:
                run_step(step, payment, lambda key: writes[key] if key in writes else read(key), writes, slot, bundle.get("expiresAt"))
            except Fails as failure:
                return {}, (number, str(failure))
    for key in [key for key, count in writes.items() if key[0] == "listed" and not count]:
        writes["listing", *key[1:]] = None
    return writes, None


def refunds_a_free_seat(bundle, ledger, read):
    """Whether its part takes back a seat that was sold for nothing, and the holder has not signed. The ledger must veto that."""
    signers = {step["from"] for step in bundle["steps"]}
    refunds = [step for step in bundle["steps"] if step["action"] == "refund-ticket" and step["ledger"] == ledger and step["to"] not in signers]
    seats = [("seat", step["asset"], step["seat"] + offset) for step in refunds if step["seat"] for offset in range(step["amount"])]
    return any(seat and seat.paid == 0 for seat in map(read, seats))


def may_create(read, account): return bool(read(("grant", account)) or read(("grant", ANYONE)))


def owner_of(seat): return seat.account if seat and seat.state != "reserved" else None
def shown(seat, slot): return None if seat and seat.state == "reserved" and seat.until <= slot else seat
def refund_price(event, seat): return event["refund"] if seat.paid is None else seat.paid


def run_step(step, payment, read, writes, slot, expiry):
    actor, other, asset, amount = step["from"], step["to"], step["asset"], step["amount"]
    seats = [("seat", asset, step["seat"] + offset) for offset in range(amount if step["seat"] else 0)]
    terms = {"seller": actor, "price": step["price"], "accepts": step["accepts"], "amount": amount}

    def credit(key, count=amount):
        writes[key] = (read(key) or 0) + count
        require(writes[key] < 2**53, "overflow")

    def move(source, target, reason, count=amount):
        require((read(source) or 0) >= count, reason)
        credit(source, -count)
        credit(target, count)

    def find(key):
        require(read(key), "not_found")
        return read(key)

    def check_money(offer):
        require(any(f"{payment['ledger']}-".startswith(f"{name}-") for name in offer["accepts"]), "money_not_accepted")

    def check_payment(offer, total=None):
        require(payment["to"] == offer["seller"], "wrong_payee")
        check_money(offer)
        require(payment["amount"] == (offer["price"] * amount if total is None else total), "wrong_amount")

    def check_seats(event):
        require(event["numbered"] == bool(seats) and all(seat[2] <= event["amount"] for seat in seats), "no_such_seat")

    def check_limit(holder): require(not (limit := read(("event", asset))["limit"]) or read(("tickets", asset, holder)) <= limit, "over_limit")

    def take_seats(taker, record):
        require(all(not (seat := shown(read(key), slot)) or (seat.account, seat.state) == (taker, "reserved") for key in seats), "seat_taken")
        writes.update(dict.fromkeys(seats, record))

    def sell(event, buyer, price):
        check_seats(event)
        take_seats(buyer, Seat(buyer, "sold", price if event["records"] else None))
        move(("unsold", asset), ("tickets", asset, buyer), "sold_out")
        check_limit(buyer)

    def unused_seats(holder):
        check_seats(find(("event", asset)))
        for seat in map(read, seats):
            require(owner_of(seat) == holder, "not_owned")
            require(seat.state == "sold", "redeemed")
        return list(map(read, seats))

    def take_back(holder):
        unused_seats(holder)
        move(("tickets", asset, holder), ("unsold", asset), "not_owned")
        writes.update(dict.fromkeys(seats))

    def own_event():
        require(find(("event", asset))["seller"] == actor, "not_organizer")
        return read(("event", asset))

    if step["action"] in ISSUING:
        require(actor == read(ISSUER), "not_issuer")
    if step["action"] in CREATING:
        require(may_create(read, actor), "not_authorised")

    match step["action"]:
        case "grant" | "revoke":
            writes["grant", other] = step["action"] == "grant"
        case "set-cap":
            writes[CAP] = amount
        case "name-issuer":
            writes[HEIR] = other if other != NOBODY else None
        case "become-issuer":
            require(actor == read(HEIR), "not_issuer")
            writes[ISSUER], writes[HEIR] = actor, None
        case "reference":
            require(not read(("reference", actor, step["data"])), "reference_used")
            writes["reference", actor, step["data"]] = True
        case "transfer":
            move(("balance", actor), ("balance", other), "insufficient_funds")
        case "issue":
            credit(("balance", other))
        case "run-programme":
            writes["programme", actor] = terms
        case "earn":
            programme = find(("programme", payment["to"]))
            check_money(programme)
            points = payment["amount"] // programme["price"] * programme["amount"]
            move(("balance", payment["to"]), ("balance", actor), "insufficient_funds", points)
        case "create-event" | "create-numbered-event":
            require(not read(("event", asset)), "already_exists")
            writes["event", asset] = terms | {"numbered": "numbered" in step["action"], "closed": False, "records": False, "limit": 0, "refund": step["price"]}
            credit(("unsold", asset))
        case "buy-ticket":
            require(not find(("event", asset))["closed"], "sale_closed")
            check_payment(find(("event", asset)))
            sell(event := find(("event", asset)), actor, event["price"])
        case "sell-ticket":
            event = own_event()
            if payment:
                check_payment(event | {"price": step["price"]})
                require(step["price"] <= event["refund"], "wrong_amount")
            sell(event, other, step["price"])
        case "give-ticket":
            writes.update((key, seat._replace(account=other)) for key, seat in zip(seats, unused_seats(actor)))
            move(("tickets", asset, actor), ("tickets", asset, other), "not_owned")
            check_limit(other)
        case "refund-ticket":
            event = own_event()
            owed = sum(refund_price(event, seat) for seat in unused_seats(other)) if event["records"] else event["refund"] * amount
            check_payment(event | {"seller": other}, owed)
            take_back(other)
        case "return-ticket":
            event = find(("event", asset))
            if payment:
                check_payment(event | {"seller": actor, "price": step["price"]})
            take_back(actor)
        case "redeem-ticket":
            unused_seats(actor)
            move(("tickets", asset, actor), ("redeemed", asset, actor), "not_owned")
            writes.update(dict.fromkeys(seats, Seat(actor, "redeemed")))
        case "reserve-seats":
            check_seats(own_event())
            take_seats(other, Seat(other, "reserved", until=expiry))
        case "release-seats":
            check_seats(own_event())
            require(all(seat and (seat.account, seat.state) == (other, "reserved") for seat in map(read, seats)), "not_owned")
            writes.update(dict.fromkeys(seats))
        case "record-prices":
            require((event := own_event())["numbered"], "no_such_seat")
            writes["event", asset] = event | {"records": True}
        case "set-price":
            writes["event", asset] = (event := own_event()) | {"price": step["price"], "refund": max(event["refund"], step["price"])}
        case "set-limit":
            writes["event", asset] = own_event() | {"limit": amount}
        case "close-sale" | "open-sale":
            writes["event", asset] = own_event() | {"closed": step["action"] == "close-sale"}
        case "create-item":
            require(not read(("item", asset)), "already_exists")
            writes["item", asset] = True
            credit(("items", asset, actor))
        case "list":
            move(("items", asset, actor), ("listed", asset, actor), "not_owned")
            writes["listing", asset, actor] = terms
        case "delist":
            move(("listed", asset, actor), ("items", asset, actor), "not_owned")
        case "buy-item":
            require(read(("listing", asset, other)), "sold_out")
            check_payment(read(("listing", asset, other)))
            move(("listed", asset, other), ("items", asset, actor), "sold_out")
        case "leave":
            require(asset not in MISTAKES, "rule_broken")
        case _:
            raise Fails("unknown action")
