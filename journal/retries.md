# Retries: a crowd that kept a slow cluster down

**The problem.** Every run of the rush on [small machines](small-machines.md) collapsed the same way. One leader fell 150 ms behind, its clients took that for a
failure and asked its followers, and the cluster never caught up again. The simulator could not show it, since its nodes work in no time.

So we wrote the smallest model that could: `routing/tests/calls/crowd.rs`. It has 32 nodes, each a queue that is 50 to 70% busy, and callers that run the
shipped `routing::Calls` and make 20 calls a second each, as at the rush. Some nodes are slowed for a while, and we time the recovery. With no copy at
all the queues drain in 0.7 to 2.5 s.

**With the old code, one node at half speed for 3 s sank all 32 for good**, with over 20 requests for each call (at 60 to 80% busy). A caller that asks each node only
every second or two cannot tell a slow node from a dead one, and it never learned: it measured only answers to first attempts, and once answers took 150 ms
there were none.

## What we tried

Seconds to recover, at 20 calls a second. The first two rows had the busier nodes, slowed to a half; the others to 0.4.

| | all stop for 0.4 s | all slow for 3 s | half of them | one of them |
| --- | --- | --- | --- | --- |
| learn from late answers; allow 1.5 times the median of the last five | never | never | never | never |
| and wait longer for a relay; three times each node's own last lag, with no limit | 8.4 | 5.6 | never | never |
| and 500 ms for *every* node once any has been slow | 1.9 | 2.9 | 14.0 | 3.6 |
| the same, relaying at once and with no redirect first | 2.4 | 2.9 | 17.4 | 5.1 |
| never doubt before 400 ms, nor relay before 800 | 0.7 | 2.7 | 11.3 | 0.8 |
| three times the slowest answer from any node, with no limit | 1.9 | 2.5 | 2.9 | 2.9 |
| **as shipped**: that, fading, and only for nodes that are seldom asked | 2.4 | 2.9 | 4.2 | 4.8 |

"Never" is not within 20 s. These were a few lines each, and were not committed.

**The wrong guess** was that it is enough to learn each node's speed. Finding out costs each caller one wrong doubt, which is two requests to a follower. Those make
the followers slow, whose callers then doubt *them*, and the wave goes round the cluster. It stops only if one wrong doubt makes a caller patient with all nodes.

We thought through a budget of retries, as in gRPC, and did not build it. One slow node of 32 is 3% of a caller's calls, which any budget allows; and a shard with no
majority would use up what another's failover needs.

## What it costs

- **After an overload, a caller that seldom asks a node is slower to leave it.** If answers took 2 s, it waits about 4 s for a leader that has gone silent, and is back
  under a second in about 15 s. A killed process is still noticed at once, by its connections. Callers that ask a node four times a second or more, as nodes and the HTTP API do under load,
  keep the old limit of 500 ms.
- **A thinner crowd recovers slowly.** With five times the callers, at 4 calls a second each, the four cases take 3.4, 8.6, 26 and over 40 s. Each caller's one wrong doubt is then
  more than the slow node can spare. A longer memory (30 s for 8) made the last 26 s. The cure would be for new leaders to tell clients, so that no client need ask.
- Our first version broke promise 8 in 3 seeds of 16,000, by up to 88 ms: a call stayed with a relay that was itself cut off, although its leader had spoken again. A call now
  leaves a relay that is overdue, and goes back to a leader that is heard.

The library had the same fault on a longer scale. It dropped a connection that owed an answer for 2 s, and with it the late answers that it needed to learn from. That limit now follows the lag too.
