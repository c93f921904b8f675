# Retries: a crowd that kept a slow cluster down

The design on this page has been [replaced](failover.md). The model of the crowd remains.

**The problem.** Every run of the rush on [small machines](../measurements/small-machines.md) collapsed the same way. One leader fell 150 ms behind, its clients took that for a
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
| **chosen**: that, fading, and only for nodes that are seldom asked | 2.4 | 2.9 | 4.2 | 4.8 |

"Never" is not within 20 s. These were a few lines each, and were not committed.

**The wrong guess** was that it is enough to learn each node's speed. Finding out costs each caller one wrong doubt, which is two requests to a follower. Those make
the followers slow, whose callers then doubt *them*, and the wave goes round the cluster. It stops only if one wrong doubt makes a caller patient with all nodes.

We thought through a budget of retries, as in gRPC, and did not build it. One slow node of 32 is 3% of a caller's calls, which any budget allows; and a shard with no
majority would use up what another's failover needs.

## What it cost at first

- **After an overload, a caller that seldom asks a node is slower to leave it.** If answers took 2 s, it waits about 4 s for a leader that has gone silent, and is back
  under a second in about 15 s. A killed process is still noticed at once, by its connections. Callers that ask a node four times a second or more, as nodes and the HTTP API do under load,
  keep the old limit of 500 ms.
- **A thinner crowd recovers slowly.** With five times the callers, at 4 calls a second each, the four cases take 3.4, 8.6, 26 and over 40 s. Each caller's one wrong doubt is then
  more than the slow node can spare. A longer memory (30 s for 8) made the last 26 s. The cure would be for new leaders to tell clients, so that no client need ask.
- Our first version broke promise 8 in 3 seeds of 16,000, by up to 88 ms: a call stayed with a relay that was itself cut off, although its leader had spoken again. A call now
  leaves a relay that is overdue, and goes back to a leader that is heard.

The library had the same fault on a longer scale. It dropped a connection that owed an answer for 2 s, and with it the late answers that it needed to learn from. That limit now follows the lag too.

## Asking who leads

The first of those costs broke promise 8. A new leader could tell its clients, but a thin client may have no connection to it. So a patient call now **enquires** (`calls/enquiry.rs`): after 600 ms
of silence it sends one copy, not to be relayed, to another node, and goes on waiting. In a test, two failovers just after answers of 2 s now take 0.8 s at most.

An enquiry is load too, so what matters is whom it asks, and how often. Seconds to recover at 4 calls a second, in the four cases above:

| | all stop | all slow | half | one |
| --- | --- | --- | --- | --- |
| no enquiries | 3.4 | 8.6 | 26 | over 40 |
| to a follower, every 5 s at most | 3.8 | 10.5 | over 40 | over 40 |
| the same, relayed, and with a longer memory | over 40 | over 40 | over 40 | over 40 |
| to a node that has just answered promptly, every 250 ms | 3.7 | over 40 | over 40 | over 40 |
| **the same, every 5 s** | 3.7 | 9.2 | 26 | over 40 |

An enquiry that finds a new leader does not count against the 5 s.

## Sparing a slow leader

**All the figures above are from one draw of the nodes' speeds, and it was a kind one.** Over eight draws, at 20 calls a second, one slow node took up to 18 s, and once never recovered.
A caller that had found it silent relayed each new call to it, *and* sent it a copy as a probe. Now a call that can be relayed sends no probe for 2 s, since a slow node answers anyway.

| one slow node | 20 calls a second, eight draws | 4 calls a second, four draws |
| --- | --- | --- |
| before | 4.7, 15, over 40, 8.7, 18, 6.8, 8.2, 5.4 | over 40, 34, 25, 27 |
| **as shipped** | 3.8, 9.8, 13, 6.1, 11, 5.0, 6.4, 4.1 | over 40, 17, 14, 14 |
| with 700 ms for a relay, not 400 | 3.3, 8.4, 11, 6.0, 8.2, 4.6, 5.7, 3.5 | 19, 15, 12, 12 |

With half of the nodes slow, the thin crowd went from 14 to 26 s to 10 to 17. The other cases stay under 10 s.

- **The longer wait for a relay lost**, although it is better here. Over 12,000 seeds with one fault at a time, the longest failover that passed was 991 ms with it, 901 as shipped, and 777 before any of this.
- **Our first sparing broke promise 8** in 4 seeds of 5,000, with that longer wait: a leader was back, nobody probed it, and the relay was cut off. Sparing now ends as soon as a copy overtakes an overdue attempt.
- **One seed in 12,000 met two faults in one call**, and waited 500 ms for each. A second wait is now 400 at most.
- **The thin crowd is not mended.** Each caller's first doubt is still one relayed copy, since it cannot tell a slow leader from one that is cut off from it. Only the follower could, and we did not build that.

**On real processes we could not show it.** 12,000 clients made 4 calls a second each to 3 nodes, and twice for 3 s we stopped two of the nodes for six sevenths of the time. Waits reached 1 s, and
both times they were back to 3 ms within a second. But those nodes were only 30% busy, against the model's 50 to 70%. The model is also harsher than a node in two ways: its queues refuse nothing, and a relayed copy costs it
as much as a request on a client's own connection.
