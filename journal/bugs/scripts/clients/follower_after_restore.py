"""follower_after_restore.py PROGRAM FOLLOWER [--control]. FOLLOWER is follower.rs, built.
A Rust client follows the feed while its cluster is replaced at the same addresses. It also reads ten times a second, which --control leaves out."""

import os
import re
import shutil
import subprocess
import sys
import time

os.environ["PENNYRAIL"] = sys.argv[1]
from harness import ARGS, CONTROL, Cluster, until, verdict

c = Cluster().found()
p = c.procs["follower"] = subprocess.Popen(
    [ARGS[1], c.env["PENNYRAIL_NODE"]] + ["busy"] * (not CONTROL),
    env=c.env,
    stdin=-1,
    stdout=-1,
    text=True,
)
name, old = c.run("backup").split()[-1], c.folder + "/archive"
id = re.search("[0-9a-f]{16}", c.run("backups", "list", "--from", old))[0]
time.sleep(2)
c.kill(*c.nodes)
for n in c.nodes:
    shutil.rmtree(f"{c.folder}/{n}")
c.place = lambda n, place=c.place: [it + "2" if it == old else it for it in place(n)]
c.run(
    "init",
    *c.place(0),
    "--restore",
    name,
    "--from",
    old,
    "--replace",
    id,
    "--stopped",
    id,
)
c.start(*c.nodes)
until("no audit", lambda: c.cli("audit").returncode == 0)
time.sleep(60)
said = p.communicate("\n\n")[0].splitlines()
verdict(
    not any("follow ended" in it for it in said),
    f"70 s after the replacement began to serve, the client has said {said}",
)
