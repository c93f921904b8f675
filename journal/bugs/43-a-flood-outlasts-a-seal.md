# 43. A flood on a saturated machine outlasts the limits of a seal and of a batch

**Found by** the outside check.

**How it showed.** With 36 nodes on 20 cores, a split met a flood. [The range was sealed for 2.06 s, and 58 batches waited over 10 s](../verification/independent-check-at-scale.md#a-a-flood-that-meets-a-split-on-18-nodes)
(promises 7 and 12). With the machine to itself, the same run had 0.16 and 0.9 s.

The batches need neither a split nor another tenant. With five nodes and the flood's own senders on six cores, 38 waited up to 13.9 s, and a 503 took up to 9.4. On three cores, 698 of 2,494 waited over 10 s:

```sh
sudo taskset -c 0-2 outside-check/check.py run /tmp/surge --seed 2705 --rate 400 --faults surge
```

**Cause, for the batches.** We flooded five nodes with 400 batches a second, on three cores beside 14 busy loops, and timed their HTTP threads. Each got about a fourteenth of a core.

- Most of that goes to the batches that it has *taken in*, and not to those that it refuses. Its client of the cluster keeps up to 32,000 calls open, and wakes and retries each for 5 s.
  One turn of that client held the thread for up to 1 s. In a profile of a milder flood, JSON and TLS were small beside it.
- So passes are long, and a request needs many. A handshake took a median of 2 to 3 s for a batch that was then refused. Reading that batch took 5.5 turns more, or 2 to 3 s, since hyper gives up the thread after each piece of a body.
  Only then is a batch refused, or do its 5 s begin. A connection that has shown no token after 10 s is closed.
- The thread calls itself late only once a *single* beat has waited 750 ms. That was seldom so, and it went on taking in its full share.

**An attempt that failed.** It had two parts, each with a test that failed without it. A connection read all that had come of a body in one turn. And the share of unanswered transfers shrank in proportion once two beats in a row had waited over 100 ms.

| | batches that waited over 10 s, in each run of that flood | in the case above |
| --- | --- | --- |
| as it is | 707, 418, 223 | 698, and up to 15 s |
| a body in one turn | 425, 623 | |
| both parts | 28, 0 | 479, and up to 12.9 s |

So it helped, but did not keep the promise. It also cost a lone token its documented share: with seven copies on three busy cores, `one_tokens_unanswered_batches_leave_room_for_anothers` failed 7 times in 21, and never without it.
We did not keep it. Giving handshakes five times as many places did not help either. The host was shared, so all these counts are rough.
Shrinking the share at the *first* slow beat left no batch late in two runs of the flood, but was not tried on the case, and would cost that share more often.

**A second attempt that failed: one timer for each batch.** Payments that left for one leader at one instant shared a timer in `routing::Calls`. It woke only the first of them that still waited, and the rest only if that one did more than go on waiting.
Both builds were run on a crowded host, at load averages of about 100.

| | as it is | one timer |
| --- | --- | --- |
| 128 batches at a node that runs for 5 ms in every 700: those that waited over 10 s, in four runs | 6, 13, 22, 27 | 4, 6, 13, 18 |
| the longest wait in those runs | 10.5 to 18.5 s | 11.1 to 16.3 s |
| the case above, once: breaches of load shedding (promise 12) | 835 | 740 |

The first difference is within the noise, and every run broke the limit. At that node five batches in six were refused, and a refused batch has no timer. In the case above the breaches that were printed are probes that a node left unanswered for 3 s,
and the second run also broke other limits of time. It was not kept.

**Cause, for the seal.** Probably the want of CPU, which is not proved. A seal needs two commits and a hop, and its work is bounded in records and not in time. No timeout may undo it.

In the simulator we slowed nodes by 3 to 30 times, stopped them for up to 95% of the time, and split their shard in a flood. Each split was either sealed for 0.4 s at most, or never sealed.
So we found no cause in the ledger to mend. Only machines that are starved *after* the seal broke the limit, when we slowed them a thousandfold.

**Test.** `known_bug_43_a_range_is_sealed_for_two_seconds_at_most_though_its_machines_are_starved`, in `crates/sim/tests/crowd.rs`, does that. The simulator has no HTTP server.
So `known_bug_43_a_starved_node_answers_every_batch_within_ten_seconds`, in `crates/pennyrail/tests/processes/starved.rs`, sends 128 batches to a real node that runs for 5 ms in every 700. Some were late in each of 20 runs.
With 5 ms in every 250, the longest took 8.5 s. The first case was far less starved than either, and had a split.
