"""The archive has a volume of its own. `cp -a` copies its files to a new volume, which a second site mounts at the same path.
A restore there, with --replace and no declaration, must be refused, since it cannot reach the fence.

--control makes one file on the new volume first, so that the copy gets other inode numbers.
--history mounts the copy under the nodes instead, where it must take no history.
FS is ext4 (default), xfs or tmpfs. SUB=/name puts the archive in a subfolder. COPY replaces `cp -a`. Run it as root, under `unshare -m`."""

import os
import sys
import atexit
import glob
import signal
import time
from harness import BIN, CONTROL, Cluster, DIR, key, need, run, say, until, verdict

FS, SUB, mounts = os.environ.get("FS", "ext4"), os.environ.get("SUB", ""), []


def sh(line):
    code, text = run(["sh", "-c", line])
    need(code == 0, f"{line}: {text}")
    return text


def volume(name):
    path = f"{DIR}/{name}"
    os.mkdir(path)
    sh(
        f"mount -t tmpfs none {path}"
        if FS == "tmpfs"
        else f"truncate -s 320M {path}.img && mkfs.{FS} -q {path}.img && mount -o loop {path}.img {path}"
    )
    atexit.register(run, ["umount", "-l", path])
    return path


first, second = volume("archive"), volume("second-site")
a = Cluster(3, ["--retry-window", "2s"], archive=first + SUB).up("--lease", "4s")
a.open(1, 100), a.open(2), a.open(3)
name = a.backup()
if CONTROL:
    sh(f"mkdir -p {second}{SUB} && touch {second}{SUB}/x")
until(
    lambda: (
        run(["sh", "-c", f"{os.environ.get('COPY', 'cp -a')} {first}/. {second}"])[0]
        == 0
    ),
    10,
    "no copy",
)
say(
    "inodes of cluster and original:",
    [
        [
            os.stat(p).st_ino
            for it in ("cluster", "original")
            if os.path.exists(p := f"{at}{SUB}/{it}")
        ]
        for at in (first, second)
    ],
)
# The second site's machines have their own volume at the archive's path.
there = DIR + "/at-second-site"
open(there, "w").write(
    f"""#!/bin/sh\nexec unshare -m sh -c 'mount --bind {second} {first} && exec "$0" "$@"' {BIN} "$@"\n"""
)
os.chmod(there, 0o755)

if "--history" in sys.argv:

    def files(at):
        return {os.path.basename(it) for it in glob.glob(f"{at}{SUB}/history/date*/*")}

    a.kill(how=signal.SIGTERM)
    a.start(program=there)
    time.sleep(3)
    a.api(
        "POST",
        "/v1/transfers",
        {"from": "1", "to": "2", "amount": 1},
        {"Idempotency-Key": key()},
    )
    taken = until(lambda: files(second) - files(first), 20)
    say("status:", a.cli("status")[1].splitlines()[-1])
    verdict(
        taken, f"a copy that nobody has adopted gives leases and takes history: {taken}"
    )

b = Cluster(3, program=there)
code, text = b.init(
    "--restore", name, "--from", a.archive, "--replace", a.id, "--nodes", "3"
)
say([line for line in text.splitlines() if "fence" in line])
if code:
    need("cannot be closed" in text, text)
    verdict(False, "the restore is refused")
b.start()
until(lambda: b.cli("audit")[0] == 0, 40, "the replacement does not serve")
time.sleep(12)
got = [
    c.api(
        "POST",
        "/v1/transfers",
        {"from": "1", "to": to, "amount": 100},
        {"Idempotency-Key": key()},
    )[0]
    for c, to in ((a, "2"), (b, "3"))
]
say("status exits with", [c.cli("status")[0] for c in (a, b)])
verdict(
    got == [201, 201], f"three leases later, both clusters spend the same 100: {got}"
)
