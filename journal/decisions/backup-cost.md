# What a backup costs the payers

**The problem.** At the rush a backup [raised the commit p99 by 59% to 88%](../measurements/three-days.md#backups), where the target is a quarter. It did so in every second that it ran, and the p50 hardly moved.

## The suspects

A backup of 16 shards writes 2.2 GiB in 17 s. Each leader walks its shard on the event loop, and encodes every change meanwhile. The parts, of 4 MB, go to the archive, which in a drill is a folder on
the disk of all twelve logs. A copy took every free slot of its node's budget, so a node with one lead finished in a third of the time of one with three, and most of the writing came early.

## The controls

`82ab72f` puts each suspect behind a switch, and has each thread report its time every second. Its `bench/backup-controls` holds the rush at full size, and takes one backup for each setting, with 5 s
between them. This is one run, of `13c425e` with the switches, on 32 cores that ran nothing else, in order. The p99 is the median of the seconds' own, in ms. The last three columns are ms a second, for the average node.

| setting | took, s | p99 before, during | the log's thread, in passes of over 3 ms: before, during | the event loop, in such passes | the event loop, copying |
| --- | --- | --- | --- | --- | --- |
| as it was | 13 | 13.0, **32.5** | 13, **173** | 18 | 33 |
| parts are made, but written empty | 16 | 15.9, 14.1 | 65, 16 | 3 | 26 |
| parts are synced every 128 KiB, and dropped from the page cache | 16 | 11.4, **16.5** | 16, **249** | 3 | 25 |
| the same, but left in the cache | 17 | 14.3, 15.4 | 88, **147** | 7 | 29 |
| a step every 10 ms, and empty parts | 17 | 9.6, 10.4 | 11, 12 | 1 | 32 |
| a step every 10 ms, and synced every 128 KiB, and dropped | 17 | 12.4, 10.6 | 42, 13 | 1 | 28 |
| as it was | 17 | 9.9, **16.8** | 16, **72** | 2 | 25 |

**The cause is the disk: the logs' syncs wait behind the parts.** With empty parts the event loop does all the same work, and the logs' slow passes are back at their usual level. Copying takes about 3% of the event loop,
and the machine is 27% to 30% idle in every row. So we did not build the cures for CPU: a follower that copies, or a thread of low priority.

We had expected small pieces alone to do, and they did not. We take it that the early burst filled the disk however it was cut, but checkpoints may have fallen in those two rows too. A pace alone, with whole
parts, was not tried. Nor does this run show that dropping the pages helps: it is kept because it was part of the setting that won, and nobody reads a part soon.

## What was chosen (`b0c837e`)

- **Every copy steps once in 10 ms**, whether it walks or only follows changes. A backup ends with its slowest copy, so at the rush it takes no longer. A step still outruns its shard's inflow.
- **In a folder, a part is synced every 128 KiB**, as a snapshot is every megabyte. An S3 store gets the pace alone, and was not measured.

The price is paid at night. A quiet shard is copied at 256,000 accounts a second, where it had up to five times that, so by arithmetic one of 10 million accounts takes 39 s.
Letting shards take turns was not built: those that have finished must follow changes until the last has, so it writes more in all.

## The result

Three runs of `rush-backup.toml` on `73b3e37` with that change, one after another on one machine. All passed. Each cell has the commit p99 of the 10 s before a backup and of its own seconds, in ms.

| | first | second | third |
| --- | --- | --- | --- |
| at 70 s, for 15 s | 17.5, 21.9: **25.3%** | 9.3, 9.3: -1% | 12.1, 12.9: 6% |
| at 100 s, for 17 s | 12.7, 18.8: **48%** | 12.0, 12.1: 1% | 11.4, 12.7: 11% |
| at 130 s, for 17 s | 9.9, 16.6: **68%** | 9.4, 9.6: 3% | 13.1, 14.0: 7% |
| seconds with a p99 of 25 or more: of 52 in a backup, and of 53 others from the 55th on | 6, 1 | 0, 0 | 2, 4 |
| the host kept the cores waiting, s | 181 | 61 | 116 |

**The target is met in two runs, and missed in the worst.** What is left has another shape. In the two backups that missed by far, the typical second rose only from 13 to 14 and from 10 to 11, and three seconds of 32 to 53 ms
made the rest. That run's host was the busiest, and in the controls such seconds also came with empty parts and between backups. But six of its seven came during a backup, and they were not traced, so we cannot
say that the backup had no part in them. The build without the change was not run in turn with these.
