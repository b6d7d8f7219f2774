"""Knocks at nodes' peer and admin ports, with certificates that may get in and with others, and judges who did."""
import asyncio
import base64
import json
import re
import socket
import ssl
import tempfile

from network import MONITORS

PATIENCE_S = 3
LAB_REQUESTS = [{"switch": {"loss_percent": 100}}, {"trap": {"point": "elected", "strike": "die"}}]


def identity(node): return node.config.with_name("identity.pem")


def load(context, certificate):
    """OpenSSL 3.0 reads an Ed25519 key only in the first version of PKCS #8, which lacks the public key."""
    before, key, after = re.split("-----(?:BEGIN|END) PRIVATE KEY-----", certificate.read_text())
    seed = base64.b64decode(key).split(bytes.fromhex("2b657004220420"), 1)[1][:32]
    key = base64.b64encode(bytes.fromhex("302e020100300506032b657004220420") + seed).decode()
    with tempfile.NamedTemporaryFile("w") as file:
        print(f"{before}-----BEGIN PRIVATE KEY-----\n{key}\n-----END PRIVATE KEY-----{after}", file=file, flush=True)
        context.load_cert_chain(file.name)


def on_a_thread(function):
    """A node gives a handshake only a few seconds, for which this process may be busy with its clients."""
    return lambda *arguments: asyncio.get_running_loop().run_in_executor(MONITORS, function, *arguments)


def connect(node, port, certificate, protocol, newest=ssl.TLSVersion.TLSv1_3):
    """The node's own certificate is not looked at."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, newest
    context.set_alpn_protocols([f"superbuilder/{protocol}"])
    if certificate:
        load(context, certificate)
    return context.wrap_socket(socket.create_connection((node.ports["address"], node.ports[f"{port}_port"]), PATIENCE_S))


def is_silent(stream):
    """A peer that is let in hears nothing. One that is not is told why, or is hung up on."""
    try:
        stream.recv(1)
    except OSError as error:
        return isinstance(error, TimeoutError)
    return False


def exchange(stream, request):
    stream.sendall(f"{json.dumps(request)}\n".encode())
    return json.loads(stream.makefile().readline())


@on_a_thread
def gets_in(node, port, *credentials):
    try:
        with connect(node, port, *credentials) as stream:
            return is_silent(stream) if port == "peer" else bool(exchange(stream, "status"))
    except (OSError, ValueError):
        return False


@on_a_thread
def ask(node, operator, version, request):
    with connect(node, "admin", operator, f"{version}/admin") as stream:
        return exchange(stream, request)


knock, stays_open = on_a_thread(connect), on_a_thread(is_silent)


async def wire_version(network):
    """The newest. A release also speaks the one before it, so that nodes can be upgraded one at a time."""
    for version in range(99, 0, -1):
        if await gets_in(network.nodes[0], "admin", network.operator / "identity.pem", f"{version}/admin"):
            return version
    raise SystemExit("the operator does not get into the admin port")


async def try_all(node, version, callers):
    """`callers` has a certificate for each kind of caller. Those of listed nodes are of nodes that are down, whose connections they would replace."""
    operator, tries = callers["the operator"], []
    allowed = {("admin", "the operator", "admin"), ("peer", "a colleague", "service"), ("peer", "a colleague", "replication"), ("peer", "a node of another group", "service")}
    for port in ("peer", "admin"):
        tries += [(f"{who} at the {port} port, for {purpose}", (port, who, purpose) in allowed, (port, certificate, f"{version}/{purpose}"))
                  for who, certificate in callers.items() for purpose in ("service", "replication", "admin")]
        certificate, purpose = (operator, "admin") if port == "admin" else (callers["a colleague"], "service")
        tries += [(f"version {other} at the {port} port", other == version - 1, (port, certificate, f"{other}/{purpose}"))
                  for other in (version - 2, version - 1, version + 1)]
        tries.append((f"TLS 1.2 at the {port} port", False, (port, certificate, f"{version}/{purpose}", ssl.TLSVersion.TLSv1_2)))
    got_in = [await gets_in(node, *arguments) for *_, arguments in tries]
    await asyncio.sleep(2)  # A port logs one refusal a second, so another version comes again, as a real peer would.
    await gets_in(node, "peer", callers["a colleague"], f"{version + 1}/service")
    await asyncio.sleep(1)
    return {"node": node.id, "tries": [{"who": who, "may": may, "got_in": got} for (who, may, _), got in zip(tries, got_in)],
            "lab": [await ask(node, operator, version, request) for request in LAB_REQUESTS],
            "names_the_version": f"version {version - 1} or {version} of the wire format" in node.config.with_name("node.log").read_text()}


def only_the_listed_get_in(history):
    for door in history.doors:
        yield from (f"{door['node']} {'let in' if one['got_in'] else 'turned away'} {one['who']}" for one in door["tries"] if one["got_in"] != one["may"])
        if not door["names_the_version"]:
            yield f"{door['node']} does not say that it has turned away another version"
    for revocation in history.revocations:
        if revocation["open"] != {"before": True, "after": False}:
            yield f"a connection with the certificate of {revocation['node']} was open so, around its revocation: {revocation['open']}"


def no_switch_without_a_lab(history):
    for door in history.doors:
        yield from (f"{door['node']} answers {request} with {answer}" for request, answer in zip(LAB_REQUESTS, door["lab"]) if "lab" not in answer.get("Err", ""))


def a_stranger_gets_in(history): next(one for one in history.doors[0]["tries"] if not one["may"])["got_in"] = True
def a_revoked_connection_stays(history): history.revocations[0]["open"]["after"] = True
def a_switch_is_set(history): history.doors[0]["lab"][0] = {"Ok": None}


LIES = [(only_the_listed_get_in, a_stranger_gets_in), (only_the_listed_get_in, a_revoked_connection_stays), (no_switch_without_a_lab, a_switch_is_set)]
