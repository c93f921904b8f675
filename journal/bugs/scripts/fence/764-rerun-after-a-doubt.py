"""A restore with --stopped may not write at the old fence's third place, and fails half way. The operator mends that, and runs the same command
again, as it says. --control gives no --stopped."""

import encodings.idna  # noqa: F401
import os

from harness import CONTROL, DIR, Cluster, need, run, say, verdict

if os.getuid() == 0:  # Root ignores permissions.
    os.chown(DIR, 65534, 65534), os.setgid(65534), os.setuid(65534)
F = DIR + "/fence"
a, b = Cluster(3, ["--fence", F]).up("--fence", F), Cluster(3)
a.open(1, 100)
name = a.backup()
a.kill()
words = [
    "--restore",
    name,
    "--from",
    a.archive,
    "--replace",
    a.id,
    *([] if CONTROL else ["--stopped", a.id]),
]
run(["chmod", "-R", "a-w", F])
code, text = b.init(*words)
run(["chmod", "-R", "u+w", F])
say("first:", code, text)
need(code != 0, "it did not fail")
for _ in range(2):
    code, text = b.init(*words)
    say("again:", code, text)
    if code == 0:
        break
verdict(code != 0, "the same command cannot finish the restore")
