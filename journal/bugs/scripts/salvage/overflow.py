"""With the largest supply, a salvage halts the cluster and then fails at every run. The reserve's shard is lost after it has paid a top-up,
which the rider has paid back. The control has a supply of 10^12."""

import sys

from harness import CONTROL, Cluster, accounts_under, bits, need, say, verdict

c = Cluster(6).up().split("").well()
reserve = c.final(
    "PUT", "/v1/currencies/MAX", {"supply": 10**12 if CONTROL else 2**53 - 1}
)[1]["reserve"]
gone = bits(reserve)[0]
safe = "10"[int(gone)]
rider = next(accounts_under(safe))
need(
    c.final("PUT", f"/v1/accounts/{rider}", {"currency": "MAX"})[0] == 201, "no account"
)
c.backup()
lost = c.nodes_of(gone)
need(len(set(lost) & set(c.nodes_of(safe))) < 2, "the shards share nodes")
need(c.pay(reserve, rider, 500)[1].get("status") == "settled", "no top-up")
c.destroy(*lost) if "--late" in sys.argv else None
need(c.pay(rider, reserve, 200)[0] == 201, "no payment back")
c.destroy(*lost) if "--late" not in sys.argv else None
for _ in range(2):
    code, report = c.salvage(lost)
    say(code, report)
    if code == 0:
        need(report["rebuilt"], "the top-up had been archived")
        break
say("The healthy shard:", c.api("GET", f"/v1/accounts/{rider}"))
verdict(
    code != 0 and "unfinished" in report,
    "the salvage has halted every shard, and cannot finish",
)
