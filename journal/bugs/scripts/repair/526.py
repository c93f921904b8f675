"""Half of 32 shards lose their majority. 20,000 payments go to them, and then none. What does the wait cost the healthy shards?
With --control nothing is paid to the dead shards."""

from harness import (
    CONTROL,
    Cluster,
    accounts_under,
    key,
    os,
    random,
    say,
    time,
    until,
    verdict,
)

c = Cluster(6, ["--http-threads", "1"]).up()
for depth in range(5):
    for n in range(2**depth):
        c.split(format(n, "b").zfill(depth) if depth else "")
until(lambda: c.cli("status")[0] == 0, 30, "the cluster is not well")
layout = {p: c.nodes_of(p) for p in c.shards()}
survivor = c.leader_of("11111")
dead = layout["11111"] - {survivor}
riders = [
    c.open(next(accounts_under(p)), 10**9)
    for p, nodes in layout.items()
    if len(nodes & dead) < 2
]
shops = [
    c.open(next(accounts_under(p)))
    for p, nodes in layout.items()
    if len(nodes & dead) == 2
]
door = next(n for n in c.procs if n not in layout["11111"])


def batch():
    fares = [
        {"id": key(), "from": str(a), "to": str(b), "amount": 1}
        for a in riders
        for b in shops
    ]
    return sum(
        it["status"] == 201
        for it in c.api(
            door,
            "POST",
            "/v1/transfers/batch",
            {"wait": "committed", "transfers": fares},
        )[1].get("outcomes", [])
    )


batch()
time.sleep(1)
c.kill(*dead)
say(
    len(riders),
    "shards serve,",
    len(shops),
    "are down;",
    0 if CONTROL else sum(batch() for _ in range(80)),
    "credits wait",
)


def stat(n):
    return open(f"/proc/{c.procs[n].pid}/stat").read().split()


def cpu():
    return [int(stat(n)[13]) + int(stat(n)[14]) for n in c.procs]


loads = []
for _ in range(int(os.environ.get("ROUNDS", 10))):
    before, end, times, failed = cpu(), time.time() + 15, [], 0
    while time.time() < end:
        began = time.time()
        failed += c.pay(door, *random.sample(riders, 2), 1, wait="committed")[0] != 201
        times.append(time.time() - began)
        time.sleep(0.1)
    used = [(b - a) // 15 for a, b in zip(before, cpu())]
    loads.append(sum(used))
    times.sort()
    say(
        "cpu %",
        used,
        "MiB",
        [int(stat(n)[23]) // 256 for n in c.procs],
        f"healthy payments: median {times[len(times) // 2]:.3f} s, longest {times[-1]:.3f} s, {failed} failed",
    )
verdict(
    loads[-1] > 1.5 * loads[0],
    f"with no new credits, the nodes' CPU went from {loads[0]}% to {loads[-1]}%",
)
