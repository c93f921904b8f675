"""Bug 453's case, but the restore is started again, as backup.md's "If a restore fails half way" says, with a true --stopped for both
earlier clusters. The control declares only the abandoned one to `init`, and the first to `fence --stopped`."""

import glob
import time
from harness import CONTROL, DIR, need, run, say, until, verdict
from secured import cluster, token

a, b, c = cluster("/fence-a").up(), cluster("/fence-b"), cluster("/fence-c")
a.open(1, 100), a.open(2)
gate = token(a, "gate", "--scopes", "pay")
name, copy = a.backup(), DIR + "/copy"
until(lambda: run(["cp", "-aT", a.archive, copy])[0] == 0, 10, "no copy")
code, text = b.init(
    "--restore", name, "--from", copy, "--replace", a.id, "--nodes", "4"
)
need(code == 0, text)
say(a.must("token", "revoke", gate["id"]))
until(
    lambda: (
        glob.glob(a.archive + "/revoked/*") and glob.glob(DIR + "/fence-a/revoked/*")
    ),
    10,
    "not archived",
)
a.kill()
code, text = c.init(
    "--restore",
    name,
    "--from",
    copy,
    "--replace",
    b.id,
    "--nodes",
    "3",
    "--stopped",
    b.id if CONTROL else f"{a.id},{b.id}",
)
need(code == 0, text)
say(text)
c.start()
CONTROL and c.must("fence", "--stopped", a.id)
until(lambda: c.cli("audit")[0] == 0, 90, "no audit")
time.sleep(8)
code, text = c.cli("pay", 1, 2, 1, env={"PENNYRAIL_TOKEN": gate["token"]})
verdict(code == 0, "the revoked token pays in the replacement: " + text)
