# Overload: the first full day collapsed

**The problem.** Every scenario passed at a tenth of its size. The first run of `evening-rush.toml` at full size (`2eec685`)
fell behind at about 50,000 transfers a second and never caught up. It finished 3 splits, its waits reached 200 s, and
11 million operations were still open at the end. It lost nothing, but it could not get out: the cure for an overloaded
shard is a split, and the overload stopped the split.

## Why

| what we had | what it did under overload | the cure |
| --- | --- | --- |
| A node held 100,000 requests. | That was seconds of work. Callers sent again after 0.4 s, so the queue filled with copies. | 16,384: about 100 ms. |
| A handoff's steps waited in that queue, one at a time. | One parcel of 4,096 records for each trip through the queue. A split took 50 s. | Steps go first, and a parcel grows, up to eight times, to make up for a slow commit. |
| Each refused call backed off by itself, to one second. | Millions of open calls meant millions of retries a second, and refusing costs most of what serving does. | A caller queues its calls for an overloaded node behind a probe (`routing::throttle`). |
| A node that was quiet for 150 ms was taken for dead. | Each call then went to a follower, and again by relay: three times the load. | The limit follows the node's latest answer, up to 500 ms. |
| A merge, once begun, ran to its end. | Neither sibling could split meanwhile. | A merge that the shards chose is aborted if the load returns before the seal. |

Two of those cures were later refined: [pacing.md](pacing.md) has the parcels, and [retries.md](../decisions/retries.md) the limit on silence.

## What it bought

With the first three (`4316886`), the first 100 s of that day kept up to 110,000 a second, and then ran out of CPU on the whole machine.
It drained its backlog and answered everything. The rest was cost, not control: see [speed.md](speed.md).

## Wrong guesses

- We thought that bounding every queue was the same as handling overload. The bound must be in *time*, and shorter than the
  callers' patience.
- The simulator did not find any of this. Its nodes work in no time, so a long queue costs nothing there.
- The throttle's first version could lose a call, which the simulator did find ([bugs.md](../verification/bugs.md#a-call-that-queued-behind-an-overloaded-node-was-never-sent-again)).

## Two scenarios that keep watch

`overload.toml` offers one shard 300,000 transfers a second for 8 s. It served about 180,000 a second, no leader was deposed,
and 6 s after the load fell the callers' backlog had gone and the p99 was under 20 ms. The three nodes peaked at 4.4 GiB,
which includes the history of what they served; so that figure cannot say whether the queues are flat.

`pennyrail/tests/processes/overload.rs` can. Three real nodes are each sent up to 100,000 requests a second for 20 s by callers
that never back off, on disks that take 150 ms for a sync and hang for 2 s in every 5. The transfers are repeats, so the history
does not grow. In three runs on a crowded machine the nodes' peak memory went from 470 to 470, 504 to 519 and 452 to 465 MiB,
with 0, 1 and 0 elections, and service was normal 0.3 s after the load fell. With the bound on requests a hundred times
larger, memory went from 1,020 to 3,436 MiB and the test failed.

`surge.toml` takes one shard from 4,000 to 150,000 a second in 10 s, under the default policy. **Its first run failed**: the
split took 50 s, and nothing merged afterwards. Three things were wrong.

- History was written faster than the largest parcel could copy it. A parcel now also grows with the commands applied
  since the last one, so a saturated shard gives its time to the copy.
- A leader compared its node's weight from before its own load changed with its weight after, and so handed a lone shard
  back and forth. Each handover also restarted the measuring that a split waits for.
- At 1,000 operations a second a node's time goes on entries, not on payments, so such shards never looked cold.

It then passed, but that first split still took 25 s, and waits reached 10 s meanwhile. A shard must split well before it is
saturated, or split in four at once. It [now does the first](../decisions/placement.md#dusk), and [earlier-builds.md](earlier-builds.md) has the later runs.
