"""The fence is in a third place, which the new nodes cannot read. The restore is from the original archive, with no declaration. The old cluster
confirms a revocation just after it. The new nodes find an older copy at the old archive's path. --control keeps the original there, and
--control --absent has nothing there. Renames stand in for mounts. Harness: journal/bugs/scripts/fence."""

import glob
import json
import os
import sys
import time
from harness import CONTROL, Cluster, DIR, need, run, say, secure, until, verdict

F, copy = DIR + "/fence", DIR + "/copy"
secure()
a, b = Cluster(3, ["--fence", F]).up("--fence", F, "--lease", "60s"), Cluster(3)
a.open(1, 100), a.open(2)
text = a.must("token", "create", "gate", "--scopes", "pay", "--json")
token = json.loads(text[text.index("{") :])
name, original = a.backup(), a.archive
until(lambda: run(["cp", "-aT", original, copy])[0] == 0, 10, "no copy")
say("the fence names as the live archive:", open(F + "/leases/archive").read().strip())
code, text = b.init(
    "--restore", name, "--from", original, "--replace", a.id, "--nodes", "3"
)
need(code == 0, text)
say(a.must("token", "revoke", token["id"]))
until(
    lambda: glob.glob(original + "/revoked/*") and glob.glob(F + "/revoked/*"),
    10,
    "not archived",
)
a.kill()
say(
    "revocations in the copy:",
    len(glob.glob(copy + "/revoked/*")),
    "noted:",
    open(b.archive + "/leases/replaced-archives").read(),
)
os.rename(F, F + ".away")
if not CONTROL:
    os.rename(original, DIR + "/share"), os.rename(copy, original)
"--absent" in sys.argv and os.rename(original, DIR + "/share")
b.start()
until(lambda: b.cli("audit")[0] == 0, 95) or verdict(
    False, "the replacement waits: " + b.cli("status")[1][-300:]
)
b.cli("resume"), time.sleep(5)
code, text = b.cli("pay", 1, 2, 1, env={"PENNYRAIL_TOKEN": token["token"]})
say(text)
if code == 0:
    os.rename(F + ".away", F)
    CONTROL or (os.rename(original, copy), os.rename(DIR + "/share", original))
    time.sleep(35)
    say(
        "35 s after the fence and the archive are back:",
        b.cli("pay", 1, 2, 1, env={"PENNYRAIL_TOKEN": token["token"]}),
    )
verdict(code == 0, "the revoked token pays in the replacement")
