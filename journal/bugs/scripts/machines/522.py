"""Two of six idle nodes have a full disk. The split's suspects flip between them for ever. --control: only one is full."""

import collections

from harness import (
    CONTROL,
    Cluster,
    atexit,
    need,
    os,
    say,
    sh,
    sleep,
    subprocess,
    until,
    verdict,
)

need(os.geteuid() == 0, "it needs root")
c = Cluster("a1 a2 a3", flags=["--retry-window", "1s"]).up(accounts=1_500_000)
full = ["a4"] if CONTROL else ["a4", "a7"]
for n in full:
    os.makedirs(f"{c.dir}/{n}")
    sh("mount", "-t", "tmpfs", "-o", "size=45m", "tmpfs", f"{c.dir}/{n}")
    atexit.register(lambda n=n: subprocess.run(["umount", "-l", f"{c.dir}/{n}"]))
c.start("a4", "a5", "a6", "a7", "a8", "a9")
until(lambda: all(map(c.ready, c.names)), 30, "a node did not join")
sleep(10)
say("replicas:", c.layout(), "status:", c.cli("status")[1].splitlines()[-1])


def aborts():
    return [
        line
        for n in c.names
        for line in c.log(n).splitlines()
        if "abort the handoff" in line
    ]


def chosen():
    return collections.Counter(
        {n: c.log(n).count("a replica begins here") for n in c.names}
    )


for attempt in range(1, 9):
    before = chosen()
    c.cli("split", "")
    until(lambda: len(c.shards()) > 1 or len(aborts()) >= attempt, 15)
    sleep(2)
    say(f"attempt {attempt}: chose {sorted(chosen() - before)}; {c.layout()}")
    if len(c.shards()) > 1:
        break
verdict(
    len(c.shards()) < 2 and len(aborts()) >= 8,
    f"{len(aborts())} splits in a row were aborted, beside four idle nodes with room",
)
