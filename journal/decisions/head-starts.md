# A rebooted node catches up from its own disk

## The problem

A rebooted node's replicas are [unvouched](vouching.md), and each was replaced by a whole copy from its leader, though the node held nearly all of it. When a zone returned, every leader walked and sent its whole shard at once.

## Options

Only the last was built. The others were weighed on paper.

| option | verdict |
| --- | --- |
| Vouch for the old id once it has caught up. | Among five voters it may have forgotten a vote, and vote twice in one term. |
| Start the new replica from the old one's shard, and compare digests before its promotion. | The unchecked state would be logged, applied and gossiped, and the need to compare would have to outlast crashes and leaders. |
| Move the shard and its snapshot file from the old replica to the new. | It costs no copy at all. But a unanimous election may need the old replica to lead, and two replicas would share a file. |
| **Make the leader's snapshot on the rebooted node, from the old shard and the entries since.** | Raft, vouching and the disk's format do not change. The result passes the same digest as any snapshot. |

The price is that the rebooted node walks its shard twice, to copy it and to write it, and holds it twice meanwhile, as it did before. The leader walks nothing.

An offer rides on a copy that has already begun, and the leader declines it by going on. So it has no timer, and a lost offer costs only a whole copy. The entries' end moves on twice at most, so the copy ends under any load.

## Figures

Three nodes on six cores of a busy host, with TLS, four shards of 2.5 million accounts, and 20,000 transfers a second. One node is rebooted and stays away for 10 s. Each row is one run.

| | from the first learner until all four shards had their snapshots |
| --- | --- |
| copied afresh | 25 s |
| head starts, with a step every 2 ms | 14 s for each shard in turn. The run ended after two. |
| **head starts, with a step in every turn while the node leads nothing** | 9.7 s, and 3.1 s for the first |

[Zones](zones.md#the-return-looked-at-again) has the effect on the p99.

## Wrong guesses

- The pace of an urgent job seemed enough, and was on small shards. On large ones the event loop slept for most of the time.
- With the entries' end fixed at the offer, Raft sent the 15 s of log that had come since in one burst, which held up the leader for 100 ms.
- Reporting `u32::MAX` as the leader load overflowed a sum if the node was also strained. A seed of `--faults reboots` found that.
- We first offered only the last entry that the old replica had applied. No leader took it: a leader drops what all members have acknowledged, and a follower has always acknowledged more than it knows to be committed.
  The offer names the terms of those entries too.
- An old copy seemed to be just a shorter head start. It is safe as one, but for the same reason the leader seldom has the entries that it lacks.

## Tests

`crates/sim/tests/suite/head_starts.rs` has a folder from another history with the same indexes and terms, which only the digest exposes. In the seeds, a head start that differs is a failure.
`--faults reboots` makes head starts common: 3,000 fresh seeds passed, with 3,867 of them.
