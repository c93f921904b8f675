"""A restore from a copy of the archive revives a token whose revocation is in the original, though the original is in reach, and the
restore even closes the fence there. The control restores from the original."""

import glob
import json
import os
import time

from harness import BIN, CONTROL, Cluster, DIR, need, run, say, until, verdict

keys = DIR + "/keys"
need(run([BIN, "credentials", keys, "--hosts", "127.0.0.1"])[0] == 0, "no credentials")


def cluster():
    c = Cluster(
        3, ["--credentials", keys + "/node"], env={"PENNYRAIL_CA": keys + "/ca.pem"}
    )
    c.token = open(keys + "/admin.token").read().strip()
    return c


a, b = cluster(), cluster()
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
stolen = json.loads(text[text.index("{") :])
name, copy = a.backup(), DIR + "/copy"
until(lambda: run(["cp", "-aT", a.archive, copy])[0] == 0, 10, "no copy")
a.must("token", "revoke", stolen["id"])
until(
    lambda: glob.glob(a.archive + "/revoked/*"),
    20,
    "the revocation has not reached the archive",
)
time.sleep(1)
a.kill()
code, text = b.init(
    "--restore",
    name,
    "--from",
    a.archive if CONTROL else copy,
    "--replace",
    a.id,
    "--stopped",
    a.id,
    "--nodes",
    "3",
)
need(code == 0, text)
say(text)
need(os.path.exists(a.archive + "/fence"), "the restore has not reached the original")
b.start()
until(lambda: b.cli("audit")[0] == 0, 60, "no audit")
time.sleep(5)
code, text = b.cli("pay", 1, 2, 1, env={"PENNYRAIL_TOKEN": stolen["token"]})
say(text)
verdict(code == 0, "the revoked token pays in the replacement")
