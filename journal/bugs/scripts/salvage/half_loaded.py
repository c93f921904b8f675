"""A restore has loaded some of its shards when two machines are destroyed. The salvage must keep every account.
--control waits for the end of the restore."""

from harness import CONTROL, Cluster, need, salvaged, say, until, verdict

COUNT = 400_000
a = Cluster(3).up().split("", "0", "1", "00", "01")
a.must("load", COUNT, "PNY", "--balance", 10)
name = a.backup()
a.kill()
b = Cluster(3)
need(
    b.init(
        "--restore",
        name,
        "--from",
        a.archive,
        "--replace",
        a.id,
        "--stopped",
        a.id,
        "--nodes",
        "3",
    )[0]
    == 0,
    "no restore",
)
b.start()
riders = range(1, 13)


def served() -> list[int]:
    return [
        it
        for it in riders
        if b.api("GET", f"/v1/accounts/{it}", timeout=0.03)[0] == 200
    ]


say(
    "Served at the loss:",
    until(
        lambda: (not CONTROL or b.cli("audit")[0] == 0) and served(),
        90,
        "nothing is loaded",
    ),
)
c, report = salvaged(b, [1, 2])
say(report["exposed"], report["currencies"], c.must("audit"))
verdict(
    [c.account(it)["balance"] for it in riders] != [10] * 12 or report["losses"] != [],
    "the salvage has lost balances",
)
