"""As 763-copy-with-the-default-fence.py, but the copy is from just after the restore, and before the old cluster's last revocation. The replacement
rightly waits. The operator starts the restore again, as backup.md says, with the same --from. --control keeps the original at that path.
Renames stand in for mounts."""

import glob
import json
import os
import time

from harness import CONTROL, DIR, Cluster, need, run, say, secure, until, verdict

copy = DIR + "/copy"
secure()
a, b, c = Cluster(3).up("--lease", "30s"), Cluster(3), Cluster(3)
a.open(1, 100), a.open(2)
text = a.must("token", "create", "gate", "--scopes", "pay", "--json")
token = json.loads(text[text.index("{") :])
name, original = a.backup(), a.archive
code, text = b.init(
    "--restore", name, "--from", original, "--replace", a.id, "--nodes", "3"
)
need(code == 0, text)
until(lambda: run(["cp", "-aT", original, copy])[0] == 0, 10, "no copy")
say(a.must("token", "revoke", token["id"]))
until(lambda: glob.glob(original + "/revoked/*"), 10, "not archived")
a.kill()
if not CONTROL:
    os.rename(original, DIR + "/share"), os.rename(copy, original)
b.start()
say("the first replacement serves:", bool(until(lambda: b.cli("audit")[0] == 0, 45)))
b.kill()
code, text = c.init(
    "--restore", name, "--from", original, "--replace", b.id, "--nodes", "3"
)
say(text), need(code == 0, text)
c.start()
until(lambda: c.cli("audit")[0] == 0, 60) or verdict(
    False, "the second replacement waits"
)
time.sleep(5)
code, text = c.cli("pay", 1, 2, 1, env={"PENNYRAIL_TOKEN": token["token"]})
say(text)
verdict(code == 0, "the revoked token pays in the second replacement")
