"""A hold whose opening commits slowly is captured, and gets a payment rejected, after its expires_at. All clocks are right. Needs root."""

import datetime
import os
import subprocess
import sys
import tempfile
import time
import signal

if "INSIDE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, "-B", *sys.argv],
        {**os.environ, "INSIDE": "1"},
    )
import os
import sys

from harness import CONTROL, Cluster, new_key, run, spawn

HOW, STALL = os.environ.get("HOW", "followers"), float(os.environ.get("STALL", 1.5))


def sh(s):
    subprocess.run(["bash", "-ec", s], check=True)


def at(text):
    return datetime.datetime.fromisoformat(text).timestamp()


class Disks(Cluster):
    def place(self, n):
        return [
            a.replace(f"{self.folder}/data{n}", f"{root}/{n}/data")
            for a in super().place(n)
        ]


def test():
    sh(
        f"mount -t tmpfs t {root}; cd {root}; for n in 0 1 2; do truncate -s 2G $n.img; mkfs.ext4 -q $n.img; mkdir $n; mount -o loop $n.img $n; done"
    )
    with Disks(3) as c:
        c.fund(["1", "2", "3"], 1000)
        time.sleep(4)
        leader, *others = c.shards()[""]
        hurt = (
            []
            if CONTROL
            else {
                "followers": others,
                "all": c.nodes,
                "leader": [leader],
                "pause": others,
            }[HOW]
        )
        got, h1, h2, capture = {}, new_key(), new_key(), new_key()

        def send(name, path, body, key):
            return spawn(
                lambda: got.update(
                    {name: (time.time(), *c.call("POST", path, body, key, node=leader))}
                )
            )

        def stall(on):
            c.signal(
                signal.SIGSTOP if on else signal.SIGCONT, *hurt
            ) if HOW == "pause" else sh(
                "".join(f"fsfreeze -{'f' if on else 'u'} {root}/{n} & " for n in hurt)
                + "wait"
            )

        try:
            stall(True)
            threads = [
                send(
                    "hold" + a,
                    "holds",
                    {"account": a, "amount": 900, "expires_in_s": 1},
                    k,
                )
                for a, k in (("1", h1), ("2", h2))
            ]
            time.sleep(STALL - 0.15)
            threads += [
                send(
                    "capture",
                    "transfers",
                    {"from": "1", "to": "3", "amount": 500, "hold": h1},
                    capture,
                ),
                send(
                    "pay",
                    "transfers",
                    {"from": "2", "to": "3", "amount": 500},
                    new_key(),
                ),
            ]
            time.sleep(0.15)
        finally:
            stall(False)
        [t.join() for t in threads]
        for name, it in sorted(got.items()):
            print(name, str(it)[:210])
        assert got["hold1"][1] == got["hold2"][1] == 201
        late1, late2 = (
            got["capture"][0] - at(got["hold1"][2]["expires_at"]),
            got["pay"][0] - at(got["hold2"][2]["expires_at"]),
        )
        return (
            late1 > 0.05
            and got["capture"][1] == 201
            or late2 > 0.05
            and got["pay"][2].get("code") == "insufficient_funds",
            f"the capture, sent {late1:.2f} s after expires_at, got {got['capture'][1]}; the payment, sent {late2:.2f} s after, got {got['pay'][1]} {got['pay'][2].get('code', '')}",
        )


root = tempfile.mkdtemp()
try:
    run(test)
finally:
    os.system(f"umount -Rl {root}; rmdir {root}")
