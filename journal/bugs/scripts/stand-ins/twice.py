"""For 0.3 s of every 1.6, one follower's syncs take SYNC ms. Each request to the archive takes DELAY s. The leader never changes.
Every request is sent once, so each must get a first request's answer. --control leaves the disk alone."""

import collections
import http.client
import json
import os
import threading
import time

from harness import CONTROL, key, need, until, verdict
from rig import LAG, Rig

E = os.environ.get
SYNC, DELAY = 0 if CONTROL else int(E("SYNC", 100)), float(E("DELAY", 0.02))
c = Rig(3).up()
a, b, card = c.open(1, 10**9), c.open(2), c.open(3)
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 30, "not ready")
time.sleep(2)
lead = c.leader_of("")
f = (lead + 1) % 3
c.delay(DELAY)
LAG[0] = 0


def leads():
    return sum(c.log(n).count('event="leads"') for n in range(3))


before = leads()
end, seen, ids = time.time() + 30, collections.Counter(), iter(range(100, 10**9))


def pay():
    h = http.client.HTTPConnection("127.0.0.1", c.http(lead))
    h.request(
        "POST",
        "/v1/transfers",
        json.dumps({"from": "1", "to": "2", "amount": 1}),
        {"Idempotency-Key": key(), "Content-Type": "application/json"},
    )
    r = h.getresponse()
    r.read()
    seen["pay", r.status, r.getheader("Idempotent-Replayed")] += 1
    h.close()


def opens():
    seen[
        "open", c.api(lead, "PUT", f"/v1/accounts/{next(ids)}", {"currency": "PNY"})[0]
    ] += 1


state = c.api(lead, "GET", "/v1/accounts/3")[1]


def freeze():
    global state
    s, r = c.api(
        lead,
        "PATCH",
        "/v1/accounts/3",
        {"frozen": not state["frozen"], "version": state["version"]},
    )
    if s != 200:
        r = until(
            lambda: (x := c.api(lead, "GET", "/v1/accounts/3"))[0] == 200 and x[1],
            10,
            "no read",
        )
    seen["freeze", s, r["version"] != state["version"]] += 1
    state = r


holders = [c.open(it, 1000) for it in (10, 11, 12)]


def release(who):
    s, h = c.hold(lead, who, 5, 3600)
    need(s == 201, h)
    time.sleep(0.01)
    s = c.api(lead, "DELETE", f"/v1/accounts/{who}/holds/{h['id']}")[0]
    seen[
        "release",
        s,
        s == 204 or c.api(lead, "GET", f"/v1/accounts/{who}")[1]["available"] == 1000,
    ] += 1


def disk():
    c.disk(f, SYNC)
    time.sleep(0.3)
    c.disk(f, 0)
    time.sleep(1.3)


def loop(step):
    while time.time() < end:
        step()
        time.sleep(0.01)


ts = [
    threading.Thread(target=loop, args=(it,))
    for it in (
        pay,
        pay,
        opens,
        freeze,
        disk,
        *(lambda w=w: release(w) for w in holders),
    )
]
[t.start() for t in ts]
[t.join() for t in ts]
verdict(
    set(seen)
    - {
        ("pay", 201, None),
        ("open", 201),
        ("release", 204, True),
        ("freeze", 200, True),
    },
    f"sync {SYNC}, archive {DELAY}: {dict(seen)}; {leads() - before} elections; {c.stored()}",
)
