"""A cluster of format 3 is raised and upgraded. A card is frozen and a hold expires, and both are archived. Every shard is then lost whole,
and the latest backup is from before the upgrade. The salvage keeps the freeze and the hold's end, but the feed never gives either.
--control also opens an account."""

import json
import os
import pathlib
import time
import harness
from harness import BIN, CONTROL, DIR, need, run, say, spawn, until, verdict

os.chdir(DIR)
need(
    run(
        [
            "tar",
            "-xzof",
            pathlib.Path(harness.__file__).resolve().parents[4]
            / "crates/pennyrail/tests/samples/3/cluster.tar.gz",
        ]
    )[0]
    == 0,
    "no sample",
)
nodes, addr = {}, lambda n: f"127.143.3.{n}:17100"


def cli(words, token="keys/admin.token"):
    return run(
        [BIN, *words.split()],
        {
            "PENNYRAIL_TOKEN": open(token).read().strip(),
            "PENNYRAIL_NODE": ",".join(map(addr, nodes)),
        },
    )


def must(words):
    return until(lambda: (lambda got: got[0] == 0 and got[1])(cli(words)), 60, words)


def place(n, new):
    return f"--data n{n}{new} --name n{n} --machine n{n} --listen {addr(n)} --archive {DIR}/archive{new} --witness-dir .".split()


def start(new=""):
    for n in (1, 2, 3, 4):
        nodes[n] = spawn(
            [
                BIN,
                "node",
                *place(n, new),
                "--http",
                f"127.143.3.{n}:17101",
                "--join",
                addr(1),
                "--credentials",
                "keys/node",
            ],
            f"n{n}{new}.log",
        )
    must("audit")


def kill(*names):
    for n in names:
        nodes[n].kill(), nodes.pop(n).wait()


def events():
    lines = [
        json.loads(it) for it in must("changes").splitlines() if it.startswith("{")
    ]
    return sorted(
        (it["type"], it["account"])
        for it in lines
        if it["type"] in ("frozen", "hold_closed", "closed")
    )


start(), must("upgrade")
CONTROL and must("open 5 PNY")
must("freeze 1001"), must("close 1002 --sweep-to 1004")
time.sleep(12)
say("before:", before := events())
kill(1, 2, 3)
code, text = cli("salvage --lost n1,n2,n3", "keys/node/secret")
need(code == 0, text)
kill(4)
id = open("archive/cluster").read().split()[0]
need(
    run(
        [
            BIN,
            "init",
            *place(1, "b"),
            "--restore",
            text.split()[-1],
            "--from",
            DIR + "/archive",
            "--replace",
            id,
            "--stopped",
            id,
        ]
    )[0]
    == 0,
    "no restore",
)
start("b"), must("resume"), time.sleep(12)
say("after:", after := events(), must("balance 1001"), must("balance 1002"))
need(json.loads(must("balance 1001 --json"))["frozen"], "the freeze was not salvaged")
verdict(
    after != before,
    f"the ledger has {before}, and a feed from the beginning gives {after}",
)
