"""The fence is in a third place. A replacement is founded from a copy of the archive, with no declaration. The old cluster still
serves, and confirms a revocation, which reaches its archive and its fence's place. The control revokes before `init`."""

import glob
import json
import time
from harness import BIN, CONTROL, Cluster, DIR, need, run, say, until, verdict

keys = DIR + "/keys"
need(run([BIN, "credentials", keys, "--hosts", "127.0.0.1"])[0] == 0, "no credentials")


def cluster(fence):
    c = Cluster(
        3,
        ["--credentials", keys + "/node"],
        env={"PENNYRAIL_CA": keys + "/ca.pem", "PENNYRAIL_FENCE": DIR + fence},
    )
    c.token = open(keys + "/admin.token").read().strip()
    return c


a, b = cluster("/fence-a"), cluster("/fence-b")
need(a.init()[0] == 0, "no cluster")
a.start()
until(
    lambda: a.cli("currency", "PNY", 10**6)[0] == 0 and a.cli("status")[0] == 0,
    60,
    "no currency",
)
a.must("open", 1, "PNY")
a.must("open", 2, "PNY")
a.must("pay", "reserve:PNY", 1, 100)
text = a.must("token", "create", "gate", "--scopes", "pay", "--json")
token = json.loads(text[text.index("{") :])
name, copy = a.backup(), DIR + "/copy"
until(lambda: run(["cp", "-aT", a.archive, copy])[0] == 0, 10, "no copy")


def revoke():
    say(a.must("token", "revoke", token["id"]))
    until(
        lambda: (
            glob.glob(a.archive + "/revoked/*")
            and glob.glob(DIR + "/fence-a/revoked/*")
        ),
        10,
        "not archived",
    )
    say("the revocation is in the archive and at the fence's place")


if CONTROL:
    revoke()
code, text = b.init(
    "--restore", name, "--from", copy, "--replace", a.id, "--nodes", "3"
)
need(code == 0, text)
say("restored")
if not CONTROL:
    time.sleep(8)
    revoke()
a.kill()
b.start()
say(b.must("fence", "--stopped", a.id))  # true, and only saves the 16.5 minutes
until(lambda: b.cli("audit")[0] == 0, 90, "no audit")
time.sleep(8)
code, text = b.cli("pay", 1, 2, 1, env={"PENNYRAIL_TOKEN": token["token"]})
say(text)
verdict(code == 0, "the revoked token pays in the replacement")
