"""A zone is away for 3 s, and one of its three machines never returns. --control: only that machine fails."""

from harness import CONTROL, Cluster, need, now, say, signal, sleep, until, verdict

c = Cluster("a1 b1 c1 a2 b2 c2 a3 b3 c3", zones=True).up()
c.split("", "0", "1")
sleep(3)
layout = c.layout()
need(
    {"a1", "a2", "a3"} <= {n for it in layout.values() for n in it},
    "a node of zone a is not in use",
)
say("replicas:", layout)
others = [] if CONTROL else [c.procs[n] for n in ("a2", "a3")]
[it.send_signal(signal.SIGSTOP) for it in others]
c.destroy("a1")
began = now()
sleep(3)
[it.send_signal(signal.SIGCONT) for it in others]
until(
    lambda: (it := c.layout("b1")) and not any("a1" in nodes for nodes in it.values()),
    90,
)
took = now() - began
say("replicas:", c.layout("b1"))
verdict(took > 25, f"a1's replicas were replaced after {took:.1f} s")
