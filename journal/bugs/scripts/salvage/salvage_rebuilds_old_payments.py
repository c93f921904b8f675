"""One old file of the lost shard is missing. Its payments are long before the window, and the surviving replica has them all.
One other payment, whose key is dated by its order, is lost with the majority. The salvage then debits *every* payment of that file a
second time, and their keys get other outcomes. --control leaves the file alone."""

import calendar
import glob
import os
import time
import uuid

from harness import CONTROL, Cluster, accounts_under, key, need, say, until, verdict

c = Cluster(6, ["--retry-window", "2s"]).up().split("")
until(
    lambda: not set(c.nodes_of("0")) & set(c.nodes_of("1")),
    30,
    "the shards share their nodes",
)
near = accounts_under("1")
payer, other, seller, bank = (
    c.open(next(near), 1000),
    c.open(next(near), 1000),
    c.open(next(near)),
    c.open(next(accounts_under("0"))),
)


def files():
    return set(glob.glob(c.archive + "/history/date=*/*.parquet"))


time.sleep(6)
c.backup()
before = files()
early = key()
time.sleep(0.01)
delayed = key()
time.sleep(0.01)


def purchase(c):
    return c.pay(payer, seller, 100, early, fees=[{"to": str(bank), "amount": 2}])


# One batch, so that both are in one file.
transfers = [
    {
        "id": early,
        "from": str(payer),
        "to": str(seller),
        "amount": 100,
        "fees": [{"to": str(bank), "amount": 2}],
    },
    {"id": key(), "from": str(payer), "to": str(bank), "amount": 1},
]
c.final("POST", "/v1/transfers/batch", {"transfers": transfers})
first = purchase(c)
say("The purchase:", first)
time.sleep(10)
debits = sorted(
    (it for it in files() - before if b"debit" in open(it, "rb").read()),
    key=os.path.getmtime,
)
need(len(debits) == 1, f"cannot tell the files apart: {debits}")
[c.pay(other, seller, 1) for _ in range(20)]
time.sleep(1)
survivor = next(it for it in c.nodes_of("1") if it != c.leader_of("1"))
lost = [it for it in c.nodes_of("1") if it != survivor]
c.kill(survivor)
need(c.pay(payer, bank, 7, delayed)[1]["status"] == "settled", "no payment")
c.destroy(*lost)
c.start(survivor)
time.sleep(3)
if not CONTROL:
    os.remove(debits[0])
code, report = c.salvage(lost)
need(code == 0, report)
say(report)
since = calendar.timegm(
    time.strptime(report["exposed"][0]["since"][:19], "%Y-%m-%dT%H:%M:%S")
)
need((uuid.UUID(early).int >> 80) / 1000 + 2 < since, "the purchase is in the window")
c.kill()
d = Cluster(3).restore(
    report["name"],
    c,
    "--replace",
    c.id,
    "--stopped",
    c.id,
    "--nodes",
    "3",
    "--skip-history-check",
)
again = d.pay_once(payer, seller, 100, early, fees=[{"to": str(bank), "amount": 2}])
say("Its retry:", again)
say("Its look-up:", d.api("GET", f"/v1/accounts/{payer}/transfers/{early}"))
if again[1].get("code") == "idempotency_conflict":
    say(
        "The guide says to pay the payees that the look-up lacks, with a new key:",
        d.pay(payer, seller, 100)[0],
    )
say("The payer:", d.account(payer), "The seller:", d.account(seller))
verdict(
    again[0] != 503
    and (again[0], again[1].get("sequence")) != (201, first[1]["sequence"]),
    "a payment from before the window has another outcome",
)
