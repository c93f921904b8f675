"""Zone c has two machines. One is being drained, and the other dies. --control: both die, which is the worse fault."""

import collections

from harness import CONTROL, Cluster, need, now, say, sleep, verdict

c = Cluster("a1 b1 c1 a2 b2 c2", zones=True).up()
voter = next(n for n in c.layout()[""] if n[0] == "c")
other = "c2" if voter == "c1" else "c1"
need(c.cli("drain", "--no-wait", voter)[0] == 0, "the drain was refused")
c.destroy(other, *[voter] * CONTROL)
sleep(3)
need(voter in c.layout()[""], "the replica had moved already")
say("replicas:", c.layout())
began, answers = now(), collections.Counter()
while now() < began + 45 and len(c.shards()) < 2:
    answers[c.cli("split", "")] += 1
    sleep(1)
say(dict(answers), c.layout())
say(c.cli("status")[1])
verdict(
    len(c.shards()) < 2,
    "no split succeeds in 45 s, though all three of the shard's voters are up",
)
