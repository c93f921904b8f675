# Making a handoff hard to notice

**The problem.** At the [baseline](baseline.md) the moving payers' p99 was 195 ms. We took the seal for the cost, and then the
herds of splits. It was neither: the seal is a few milliseconds, and the copy before it was starving the payments.

**How we knew.** We logged every pass of the core thread and every sync over 6 ms, sampled the machine with `perf`, and looked only at the
samples that fell inside slow passes. For syncs we traced the block device.

The runs below are half of [`short-rush.toml`](../../scenarios/short-rush.toml): 6 nodes, 20 million accounts, 75,000 transfers a second, on 14
cores. **Each is one run, on a machine whose other cores were busy**, so they show causes, and prove no figure.
[earlier-builds.md](earlier-builds.md) has the comparisons.

| after | p99 of moving payers, ms | of three splits at once | of merges at night | of all commits |
| --- | --- | --- | --- | --- |
| nothing (`7f44d78`) | 163 | 109-189 | 50-115 | 65 |
| small parcels, and a budget for each turn (`2183167`) | 71 | 93-101 | 27-44 | 48 |
| writes that bypass the cache (`c07fe1a`), and a wrong rule for overload | 542 | 209-753 | 22-33 | 136 |
| that rule mended, and slow deletion (`1c05a62`) | 38 | 32-39 | 6-14 | 23 |
| parcels that shrink when their trip grows (`ed2bbb8`) | 25 | 13-15 | 6-11 | 27 |

## The copy pushed harder when things were slow

A parcel grew with the time that the last commit had taken, to keep the copy's pace. So a slow commit made a large parcel, which
made a slow commit. Passes of 10 to 50 ms followed, on six nodes, for every shard that they held.

Now a parcel is small, and several are under way. A replica applies about 32 KB in a turn, so a follower that cannot keep up
falls behind instead of holding its thread, and says so, which slows the giver.

That left passes of 7 ms in a herd. A node that is 65% busy and is given 2 ms of copying in each pass takes 2 / (1 - 0.65) ms for it.
A smaller window would have slowed every copy. So the giver times a parcel's trip through both logs, and shrinks the parcels when it
grows, as a background download yields to a phone call. The three splits then took 5.5 to 6 s, against 7 to 8.5 s before.

**What failed.**

- *Hurrying when the shard is overloaded*, with "overloaded" at 2,048 open requests. A stall of 100 ms is enough for that, and the hurry
  then kept the shard overloaded: seconds with a p99 of 577 and 872 ms. The bar is now half of what a node will hold.
- *A floor of an eighth of a slice.* A split of 10 million accounts took 21 s, and the morning's load overtook it. It is now a quarter.

## Deleting a file stopped the log

Nearly every disk request of over 12 ms was queued behind a *discard*: the file system telling the device of a deleted snapshot, at about
0.27 ms a megabyte. A file is now shortened 2 MB at a time. In a later trace of 115 s, two requests took over 12 ms, and neither met a discard.

We had guessed that writing the snapshots was the cost. It did not show. What did was the kernel finding fresh memory to cache the log in, 83% of the
time spent on making segments. The log and snapshots now bypass the cache.

## Memory

- The allocator gave memory back on whichever thread allocated next, which was 23% of the samples in the plateau's slow passes. The heap's own thread
  does it now.
- Giving back only whole huge pages **freed almost nothing**: the first nodes stayed at 2.6 GB all day, against 1.7 with small pieces.
- Giving it back every 10 s was **worse**, which these runs hid, as other work kept the machine's memory warm. On the whole machine, just emptied, the day's p99
  was 70 ms and a moving payer's 120: what had been given back was touched again by the core thread, which with the clients spent 0.3 of a core waiting for pages.
  Now only a quiet process gives memory back (`eea9c16`). That gave 14 and 23 ms, for 2.2 GiB more, in one run each. A busy node keeps its peak.
- A file's rows were one block of 40 MB, and so always fresh memory: 60% of what slow passes were left. They are in pieces now.
- A bulk load outran the archive, and sat at the budget of 8 million records: a gigabyte a replica, and live payers would have been refused.
  It now waits for the archive.

## Memory under overload

`processes/overload.rs` [failed once](../verification/test-changes.md#the-seventh-check) on its bound for memory. Three copies of it and six busy loops on four cores fail it often, so we counted every allocation.
**No queue grew.** A node held 27 MiB at most, its links had nothing unsent, and yet it had touched up to 260 MiB. Each time the allocator started on the reserve, for however little, the heap's thread touched a whole new
one, of 20 to 45 MiB. Now a node takes no reserve while it refuses load.

| | three nodes' peaks, MiB | runs that grew by over 64 |
| --- | --- | --- |
| before | 468 to 645 | 5 of 12 |
| no reserve while overloaded | 318 to 462 | 4 of 35 |
| and no huge pages for a small process, which came separately | 176 to 283 | 1 of 12 |
| and none up to 128 MiB while overloaded (not kept) | 161 to 253 | 3 of 24 |

What is left is the allocator's own, and all but one of those runs had two elections or more: a node that changes roles fills pages of other sizes. So crowded a machine also fails the test's limit on elections.

**It still fails so.** Of six more runs, three at a time on shared cores at a load average of 51, one went from 169 to 234 MiB. It was the only one with an election, and most of the growth came within 3 s.
The rest grew by 12 to 34. We changed neither the test nor the node: giving memory back under load is what cost the day its p99, above.

**That was the wrong place to look.** The elections were not the machine's doing, but [a fault of ours](../decisions/hung-disks.md). Without them, sixteen runs of sixteen passed.

## The gap of 150 ms

Two or three handoffs of a day had a gap of 120 to 160 ms, and the rest under 30. We put that down to imports touching fresh memory, and thought it the machine's fault.
**That was wrong.** The [long run](long-run.md) repeated one split 45 times, and the four slow ones each had a single pass of 100 to 130 ms on the new leader, starting at the
activation, on a node that had led nothing since its restart. That node was making its cache of payees: 16 MB of fresh memory, with the sealed range's payments waiting.

The cache now comes 4 KB at a time. In a half-size day straight afterwards, the longest gap of 12 handoffs was 11 ms.

## Sealing first (`b26dbd1`), and splitting in place

Sealing first needs no backlog and no rounds, and copies a frozen range four times as fast. We ran both in turn on the same seeds, with only
**2 million** accounts and the first 58 s of the day.

| | p99 of moving payers, ms | longest gap, ms | missed taps a million |
| --- | --- | --- | --- |
| copy, then seal | 13, 47, 30 | 36, 115, 36 | 0, 0, 0 |
| seal, then copy | broke the 2 s promise, 1,705, 1,793 | 3,309, 1,689, 1,832 | 70,112, 27,843, 22,635 |

The machine itself stalled in the run that broke. Even so the gap is the whole copy, and grows with the shard. It lost.

Would a split in place pay? A record costs each of the giver's replicas 65 to 100 ns and each of the receiver's 95 to 175, so a split that moves 2.5
million accounts with their history is about 4 CPU-seconds, and we estimate a day's handoffs at under a tenth of its CPU. Splitting in place would
put off that copy, not save it, since the halves share three nodes until one is moved. It would spread the *lead* at once, which counts in a
surge: with 20 million accounts in one shard and no warning, our split took 15 s and the p99 was about 100 ms for six of them. That is not worth a second
protocol, and a merge in place cannot pass a lagging replica.

## A flood that outruns the copy

The [independent check](../verification/independent-check.md#the-flooded-merge) flooded a shard as its merge began, and the shard took no write for 21.5 s afterwards. We first suspected the archive's store. It was
two assumptions of ours. One was that each round of a copy is shorter than the last. But a shard applies 400,000 batched payments a second, and its receiver imported the changes of 150,000 to
400,000. The other was that the rounds are soon over, so archiving could rest for them. A limit of 100 rounds is no limit when each is longer than the one before.

We played it again on one machine: six nodes on 8 cores, and 32 callers with batches of 1,000 at one shard for 12 s.

| | the merge ended after | unarchived records, of 8 million | the giver's nodes grew to | longest without a probe's write |
| --- | --- | --- | --- | --- |
| before | 17 s, 5 s after the flood | 7.1 million | 1.3 GB | 0.5 s, as the budget was not quite spent |
| with the brake | 4.5 s, in the flood | 3.9 million | 0.6 GB | 0.5 s |

A split under the same flood took 2.4 s. We thought of four cures, and built the last:

- **Abort the handoff.** Right for a merge. But a flooded shard could then never split, and a split is its way out.
- **Seal at once.** The range would be unserved for as long as the arrears take, which was many seconds.
- **Slow payments in proportion to the arrears.** Any fixed rate is no brake on a slow enough machine.
- **Let only a trickle through while more than 64 slices of changes wait** (`leader/brake.rs`). That needs no rate, bounds the giver's memory, and bounds what a seal leaves to send. It takes 25,000
  payments between two parcels: a flood, or a hot shard whose receiver is electing a leader, which is then slowed for under a second.

The rounds, and the archive's rest with them, now also end after 2 s. The scripts are `flood-meets-a-merge` and `archiving-outlasts-a-slow-copy`, and each has a planted bug that it catches.
