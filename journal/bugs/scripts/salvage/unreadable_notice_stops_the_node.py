"""`leave` is run by root with umask 027, as a hardened machine's hook would, and the node runs as another user, as in deploy.md.
After a restart that node cannot start, though it still has its replica. It needs root. The control has umask 022."""

import os
import shutil
import signal
import time
from harness import BIN, CONTROL, Cluster, DIR, run, say, verdict

c = Cluster(3).up()
c.kill(1, 2, how=signal.SIGTERM)
shutil.copy(BIN, DIR + "/pennyrail")
open(DIR + "/unprivileged", "w").write(
    f'#!/bin/sh\nexec setpriv --reuid 65534 --regid 65534 --clear-groups {DIR}/pennyrail "$@"\n'
)
os.chmod(DIR + "/unprivileged", 0o755)
run(["chown", "-R", "65534:65534", DIR])
c.start(1, 2, program=DIR + "/unprivileged")
c.well().open(1, 100)
os.umask(0o022 if CONTROL else 0o027)
for node in 1, 2:
    say(c.cli("leave", "--data", c.data(node), "--timeout", "2s"))
    c.kill(node, how=signal.SIGTERM)
    c.start(node, program=DIR + "/unprivileged")
    time.sleep(4)
say(c.log(2).splitlines()[-1], "| a read gets", c.api("GET", "/v1/accounts/1", at=0)[0])
verdict(
    c.procs[2].poll() is not None, "a node that has had a notice cannot start again"
)
