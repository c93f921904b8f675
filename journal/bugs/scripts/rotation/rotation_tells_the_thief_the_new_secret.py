"""Whoever has a leaked copy of `node/` is sent the new secret during `pennyrail rotate`, and is an admin after `finish`.

The holder of the copy sends one empty gossip message before the rotation, and then only listens with the old certificate.
The operator follows docs/guides/rotate.md, and then replaces every token, as "After a leak" says.
With --released it sends nothing at all, and listens at the address of a node that was released and switched off.
With --control it does neither, so nothing dials it."""

import shutil
import signal
import socket
import ssl
import struct
import sys
import threading
import time
from harness import CONTROL, Cluster, frame, say, setup_failed, until, varint, verdict

RELEASED = "--released" in sys.argv and not CONTROL
c = Cluster(4)
c.n = 3
c.up()
c.open(666)
stolen = c.dir + "/stolen"
shutil.copytree(c.keys + "/node", stolen)
old_secret, heard, step = open(stolen + "/secret").read().strip(), {}, "before"
own = c.addr(3)
if RELEASED:
    c.start(3)
    until(lambda: c.cli("release", "n3")[0] == 0, 40, "n3 was not released")
    c.stop(3)


def text(it):
    return varint(len(it)) + it.encode()


def read_frame(stream):
    return stream.read(struct.unpack("<I", stream.read(4))[0])[1:]


def listen():
    """Keeps the secret in the greeting of whoever calls, and hangs up."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(stolen + "/node.pem", stolen + "/node.key")
    tls.num_tickets = 0
    listener = socket.create_server(("127.0.0.1", int(own.split(":")[1])))
    for _ in range(100_000):
        plain, _ = listener.accept()
        plain.settimeout(1)
        try:
            with tls.wrap_socket(plain, server_side=True) as s, s.makefile("rb") as stream:
                hello = read_frame(stream)
            if hello[0] == 0:
                heard.setdefault(hello[2:].decode(), step)  # Hello::Client(secret)
            if hello[0] == 1:
                heard.setdefault(hello[hello[1] + 3 :].decode(), step)  # Hello::Node(address, secret)
        except (OSError, struct.error):
            pass


threading.Thread(target=listen, daemon=True).start()


def packet(cluster, message):
    """A `wire::Packet` in format 4, with the right time and zeros in its other fields."""
    return frame(b"\4" + cluster + varint(int(time.time() * 1000)) + bytes(10) + b"\1" + message)


if not CONTROL and not RELEASED:
    tls = ssl.create_default_context(cafile=stolen + "/ca.pem")
    tls.load_cert_chain(stolen + "/node.pem", stolen + "/node.key")
    with (
        tls.wrap_socket(socket.create_connection(("127.0.0.1", c.ports[0]), 5), server_hostname="127.0.0.1") as s,
        s.makefile("rb") as stream,
    ):
        s.sendall(frame(b"\1" + text(own) + text(old_secret)) + packet(b"\0", b"\7"))  # Hello::Node, Join
        read_frame(stream)
        welcome = read_frame(stream)
        cluster = welcome[1 : next(n for n in range(2, 13) if welcome[n] < 128) + 1]
        s.sendall(packet(cluster, b"\x09" + bytes(6)))
        time.sleep(0.3)  # an empty Gossip

for step in ["prepare", "switch", "distrust", "retire", "finish"]:
    status, output = c.cli("rotate", step, c.keys)
    if status:
        setup_failed(output)
    say(f"rotate {step}:", output.splitlines()[0].replace(c.dir, "."))
    if own in output and not RELEASED:
        setup_failed("the command named the listener")
    c.load_ca()
    for i in range(c.n if step != "finish" else 0):
        c.stop(i, signal.SIGTERM)
        c.hand_out(i)
        c.start(i)
        c.ready()
    time.sleep(5)

first = c.api(0, "GET", "/v1/tokens")[1]["tokens"][0]["id"]
c.admin = c.token("second", ["admin"])
status, revoked = c.api(0, "DELETE", "/v1/tokens/" + first)
say("the first token is revoked:", status, "with unconfirmed", revoked.get("unconfirmed"), "and the listener at", own)
say("valid tokens:", [it["name"] for it in c.api(0, "GET", "/v1/tokens")[1]["tokens"] if not it["revoked"]])
say(
    "nodes:",
    [it["name"] for it in c.api(0, "GET", "/v1/nodes")[1]["nodes"]],
    "and status:",
    c.cli("status")[1].splitlines()[-1],
)
say("the old secret pays from the reserve:", c.pay(0, c.reserve, 666, 10**6, token=old_secret)[0])
paid = False
for secret, when in list(heard.items()):
    if secret != old_secret:
        status = c.pay(0, c.reserve, 666, 10**6, token=secret)[0]
        paid |= status == 201
        say(f"a secret that the listener was sent in the round of `{when}` pays from the reserve:", status)
say("the balance of 666:", c.api(0, "GET", "/v1/accounts/666")[1].get("balance"))
verdict(
    paid,
    "after a whole rotation, the holder of the old credentials has the new secret and pays from the reserve",
    "the holder of the old credentials is shut out",
)
