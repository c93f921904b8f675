"""As copy_ends_the_wait.py, but the fence is in the archive, which is the default. The restore is from the original, with no declaration, and the old
cluster confirms a revocation just after it. The new nodes find an older copy at the old archive's path. --control keeps the original there, and
--control --absent has nothing there. Renames stand in for mounts."""

import glob
import json
import os
import sys
import time
from harness import CONTROL, Cluster, DIR, need, run, say, secure, until, verdict

copy = DIR + "/copy"
secure()
a, b = Cluster(3).up("--lease", "30s"), Cluster(3)
a.open(1, 100), a.open(2)
text = a.must("token", "create", "gate", "--scopes", "pay", "--json")
token = json.loads(text[text.index("{") :])
name, original = a.backup(), a.archive
until(lambda: run(["cp", "-aT", original, copy])[0] == 0, 10, "no copy")
code, text = b.init(
    "--restore", name, "--from", original, "--replace", a.id, "--nodes", "3"
)
need(code == 0, text)
say(a.must("token", "revoke", token["id"]))
until(lambda: glob.glob(original + "/revoked/*"), 10, "not archived")
a.kill()
if not CONTROL:
    os.rename(original, DIR + "/share"), os.rename(copy, original)
"--absent" in sys.argv and os.rename(original, DIR + "/share")
b.start()
until(lambda: b.cli("audit")[0] == 0, 60) or verdict(False, "the replacement waits")
time.sleep(5)
code, text = b.cli("pay", 1, 2, 1, env={"PENNYRAIL_TOKEN": token["token"]})
say(text)
verdict(code == 0, "the revoked token pays in the replacement")
