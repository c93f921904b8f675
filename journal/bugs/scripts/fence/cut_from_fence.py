"""The old nodes are cut off from their fence's third place, which is the case that the wait is for. The replacement is founded from the archive
itself, and started. The old cluster then confirms a revocation, which reaches that archive long before the wait ends.
Run as root: the old nodes have mounts of their own. The control gives them back the fence's place as well as the archive."""

import glob
import os
import time
from harness import CONTROL, DIR, need, run, say, spawn, until, verdict
from secured import cluster, token
import harness

holder = spawn(
    ["unshare", "-m", "--propagation", "private", "sleep", "600"], DIR + "/mounts.log"
)
until(
    lambda: open(f"/proc/{holder.pid}/comm").read() == "sleep\n",
    5,
    "no mount namespace",
)
inside = ["nsenter", "-m", "-t", str(holder.pid)]
a, b = cluster("/fence-a"), cluster("/fence-b")
harness.spawn = lambda command, *more: spawn(inside + command, *more)
a.up("--lease", "40s")
harness.spawn = spawn
a.open(1, 100), a.open(2)
gate = token(a, "gate", "--scopes", "pay")
name = a.backup()
for place in (DIR + "/fence-a", a.archive):
    need(run(inside + ["mount", "-t", "tmpfs", "none", place])[0] == 0, "no mount")
code, text = b.init(
    "--restore", name, "--from", a.archive, "--replace", a.id, "--nodes", "3"
)
need(code == 0, text)
b.start()
time.sleep(8)
say(a.must("token", "revoke", gate["id"]))
for place in [a.archive] + [DIR + "/fence-a"] * CONTROL:
    need(run(inside + ["umount", "-l", place])[0] == 0, "no unmount")
until(lambda: glob.glob(a.archive + "/revoked/*"), 15, "not archived")
say("the revocation is in the archive that the replacement was restored from")
need(not os.path.exists(DIR + "/fence-b/leases/2"), "the wait has ended already")
until(lambda: b.cli("audit")[0] == 0, 90, "no audit")
say("the replacement serves")
time.sleep(10 if CONTROL else 65)
code, text = b.cli("pay", 1, 2, 1, env={"PENNYRAIL_TOKEN": gate["token"]})
verdict(code == 0, "the revoked token pays in the replacement: " + text)
