"""A consumer follows the guide: `pennyrail changes >> events.jsonl`, and after `cursor_lost` it goes on from an old cursor and skips the ids that it has seen.
restore: a payment is in the backup, and its credit is in flight at the cut.
salvage: a shard loses all its disks; the salvage rebuilds its last payments, and their retries say "already paid".
--control: the payments are settled and archived before the backup or the loss."""

import collections
import itertools
import json
import shutil
import subprocess
import sys
import threading
import time

from harness import (
    BIN,
    CONTROL,
    DIR,
    ENV,
    Cluster,
    accounts_under,
    key,
    need,
    salvaged,
    say,
    two_shards,
    verdict,
)

c = two_shards()
payers = [c.open(a, 10**6) for a in itertools.islice(accounts_under("0"), 20)]
shop = c.open(next(accounts_under("1")))


def consume(cluster, *flags):
    with open(DIR + "/events.jsonl", "a") as out:
        done = subprocess.run(
            [
                BIN,
                "changes",
                "--node",
                ",".join(map(cluster.addr, cluster.procs)),
                "--cursor-file",
                DIR + "/cursor",
                *flags,
            ],
            stdout=out,
            stderr=subprocess.PIPE,
            text=True,
            env=ENV,
        )
    return done.returncode, done.stderr.strip()


need(consume(c)[0] == 0, "no feed")
shutil.copy(DIR + "/cursor", DIR + "/old-cursor")
paid = {}


def pay(payer):
    id = key()
    need(c.pay(payer, shop, 100, id, wait="committed")[0] == 201, "a payment failed")
    paid[id] = payer


if "restore" in sys.argv:
    stop = False

    def busy(payer):
        while not stop:
            pay(payer)

    threads = [threading.Thread(target=busy, args=[it]) for it in payers]
    [t.start() for t in threads]
    time.sleep(0.5)
    if CONTROL:
        stop = True
        time.sleep(2)
    name = c.backup()
    stop = True
    [t.join() for t in threads]
    time.sleep(1)
    consume(c), c.kill()
    d = Cluster(3).restore(name, c)
else:
    c.backup()
    [pay(it) for it in payers]
    time.sleep(25 if CONTROL else 0.2)
    consume(c)
    d, report = salvaged(c, c.nodes_of("0"))
    d.must("resume")
    need(
        all(d.pay(payer, shop, 100, id)[0] == 201 for id, payer in paid.items()),
        "a retry failed",
    )
    say(
        len(report["rebuilt"]),
        "of",
        len(paid),
        "payments were rebuilt; every retry says paid",
    )
say("the consumer's next run:", consume(d))
shutil.copy(DIR + "/old-cursor", DIR + "/cursor")
need(consume(d)[0] == 0 or consume(d, "--rewind")[0] == 0, "the old cursor failed")
events = {e["id"]: e for e in map(json.loads, open(DIR + "/events.jsonl"))}
legs = collections.defaultdict(list)
for e in events.values():
    if e.get("transfer") in paid:
        legs[e["account"], e["transfer"]].append(e)
twice = [it for it in legs.values() if len(it) > 1]
for e in twice[0] if twice else []:
    say(json.dumps(e))
if "restore" not in sys.argv:  # As the guide's query counts: each debit once by its id.
    say(
        "the shop has",
        d.account(shop)["balance"],
        "and the day's closing gives it",
        -sum(e["amount"] for it in legs.values() for e in it if e["amount"] < 0),
    )
verdict(
    twice,
    f"{len(twice)} debits or credits, which the ledger has once, reached the consumer under two ids",
)
