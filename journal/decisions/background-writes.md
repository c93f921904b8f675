# The disk's background work, and the memory of the rush

**The problem.** [Three full short rushes](../measurements/after-the-first-pass.md) had a moving p99 of 44, 19 and 34 ms, where one of `7ef9068b` had 14, and took 13.7 GB for 12.3. Their nodes blamed the log's syncs.

**The memory is explained and cut. The slow syncs did not come back on a quiet host, with or without the changes below, so their cause is not proven.**

`4161e5f8` has every design behind a switch, an allocator that counts live bytes, and `bench/stalls/run`, which traces the block device. `bench/disk-work` gives the counts for each thread.

## What is written

`short-rush.toml` with 20 million riders and every time multiplied by 0.6, on 32 EPYC cores that ran nothing else. One run each, in MB for twelve nodes.

| | the log | filler | snapshots | the archive | discarded |
| --- | --- | --- | --- | --- | --- |
| `7ef9068b` | 9,087 | 9,731 | 5,928 | 423 | 7,315 |
| `3eef307e` | 8,284 | 2,408 | 4,200 | 620 | 7,419 |

So the first suspicion was wrong: the new build writes less. The second was that a virtual disk stores zeros more cheaply than filler. The trial under "Filling" shows no clear difference.
The third was the file system's journal, and this ext4 has none. Without one, nearly half of the log's syncs also write the inode, probably for its time of change. A program cannot turn that off.

The twelve nodes share one device with one queue. On a quiet host their small writes and flushes alone keep it busy for half of the time. Whatever else is in that queue delays all three replicas of every shard at once.

## The runs

Each row is **one run** on such a machine, and waits are in ms. A run whose host kept its cores waiting for over 60 s says nothing about waits.
*Filling* and *freeing* are the two changes to the disk that we kept. *Pieces* writes snapshots and archive files 128 KiB at a time, and paces a checkpoint by the log. *Calm* lets no split race a steep rise.

| day | design | the host's delay, s | commit p99 | moving p99 | longest gap | memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| as above, on `3eef307e` | filling, pieces, and freeing by 128 KiB with no hurry | 812 | 1,829 | 1,574 | 42 | 9,368 |
| | `7ef9068b` | 652 | 551 | 65 | 42 | 9,461 |
| | none | 394 | 320 | 47 | 59 | 9,353 |
| | filling | **2** | 12.8 | 23.6 | 19 | 9,456 |
| its first 42 s, with 16 million riders, on `980ea30a` | filling, freeing, pieces | **11** | 17.2 | 17.8 | 20 | 7,824 |
| | those, calm, and purging | **7** | 17.0 | 16.9 | 12 | 6,300 |
| | the first three, no threads that apply, and purging only whole 2 MiB | **3** | 16.8 | 17.3 | 16 | 6,796 |
| | none | **6** | 16.4 | 16.0 | 13 | 7,730 |
| the first 100 s at full size, on `d422e009` | filling, freeing, purging | 1,075 | 1,393 | 1,568 | 301 | 10,521 |
| | none | 463 | 25 | 43 | 26 | 13,240 |
| | filling, freeing, purging, pieces, calm | **15** | 15.5 | 17.9 | 35 | 9,924 |

The last seven had no link-time optimisation. Their plateau also had a p99 of up to 20, against 8 to 11 in the fourth row, because payee checks waited for a link's round. `4440cc63` has since undone that.
It hides any smaller difference between those rows. In the fourth row, the slow seconds were those of the splits, and in seven of the eight slowest the device was hardly held up.
In the last row, three gaps of 25 to 35 ms belong to splits that were all copying in one slow second, and the other twelve were 6 to 13. A gap is the longest silence at any time of a handoff, so it need not be the seal's.

## Memory: purging

Only 3.1 to 4.7 GB of the fourth row's 9.4 were live. At full size it was 7.2 of 13.2. A node that had given away accounts, or forgotten their openings, kept all that memory, since only a node under a tenth of a core gave any back.
We had believed that a busy node would soon need it again.

Every node now purges every 2 s, on the heap's thread. That took **a fifth off the peak**, in rows 5 and 6 and in rows 10 and 9. The event loops showed no more page faults in their slow passes. Purging only whole huge pages gained two thirds as much. Each of those pairs differs in another switch too.
It costs batches nothing that we could measure. This is `pennyrail bench --nodes 3 --clients 4 --batch 4096 --accounts 1000000 --duration 10s`, in turn on 8 shared cores:

| | thousand transfers a second | CPU-s a million |
| --- | --- | --- |
| before | 427, 415, 504 | 7.5, 7.8, 6.3 |
| purging | 451, 483, 481 | 7.4, 6.7, 6.3 |

What is left is probably in pages that are partly used: in the sixth row, six nodes held about 660 MB for 290 live, and the other six 350 for 250. Only moving the store's chunks would free those.

## Filling

Nodes that beat together use up their segments together, and each then filled 16 MiB as fast as it could. A segment is now filled 256 KiB at a time as the log advances, with no timer.
In a small program, twelve threads synced 8 KiB on every beat of 3 ms for 3 s, while twelve others each filled one segment. These are the syncs' p99, in three rounds on a crowded machine:

| nothing | zeros at once | filler at once | filler, paced |
| --- | --- | --- | --- |
| 7.7, 23.1, 6.9 | 22.2, 13.3, 13.9 | 18.7, 14.9, 19.9 | 20.8, 6.8, 7.1 |

Pacing won two rounds and lost one, and the noise is as large as the gain. We kept it because it bounds a burst. With pieces of 128 KiB, as in the runs above, it added up to 1% to the nodes' CPU.

## Freeing

With `discard`, freeing blocks holds the device. Shortening a file of 192 MiB took 589 and 595 ms in steps of 128 KiB, 192 in steps of 512 KiB, 112 and 66 in steps of 2 MiB, and 50 in steps of 8 MiB, each of which took 2 ms.
So the least step is 2 MiB, and a disk with room keeps to it. In the fourth and the last rows, which are different days that both freed about 7.5 GB, discards fell from 21,854 to 3,626, and the time that they spent in the device's queue from 16.3 to 2.7 s.

## What was not kept

- **Pieces** showed no gain. In the fourth row, without them, no snapshot or archive file held the device for over 4 ms. They would multiply the syncs on a slow disk or a network folder.
- **Calm** gave the first six splits a p99 of 10 to 12, against 11 to 24 in the other three runs of that day, and the first two took about twice as long. Small machines need the race.
- **A write that lingers for 1.5 ms**, and not 0.4, saved no CPU that we could see. Six nodes in three zones carried 24,000 transfers a second for 7 s, on a crowded machine. Their logs' threads took 3.9, 3.9 and 4.2 s, and in turn with the longer wait 4.1, 4.0 and 4.0. In one zone they wrote a tenth less, and took 3.5, 3.7 and 3.8 s for 3.8, 4.1 and 3.8. The waits were too noisy to compare.
- **Applying on the event loop alone** changed nothing.
- **Using a deleted snapshot's file again** was not built. It would save most discards, but a small snapshot would keep a large file.
- **Answering before the leader's own sync**, once both followers have synced, was not built. On one shared device it gains nothing. On separate disks a commit would wait for the second quickest of three, so it may be worth having.
  But `raft` 0.7 hands out only entries that are synced locally, and the simulator's checks would have to learn the new rule. A leader whose disk stays slow already gives way.

## The slow seconds of the rush over HTTPS

In [that run](../measurements/after-the-first-pass.md#one-run-each-of-d0efe2d1), commits fell to half of the load in seconds 35 and 36. The generator's own lag rose from 3 ms to 39, 245 and 643 in seconds 34 to 36, on cores that no node used.
A split was sealed at 34.7 s, but its gap was 4 ms, and the median payment of all shards took over 500. So the seal did not stall. The rows above with a busy host look the same, so we suspect the host.
A generator that falls behind once its callers wait would fit too. The nodes' logs were not kept, and we cannot tell which.

## Snapshots and checkpoints, as tuned in `7e23de0a`

A snapshot is a shard exactly as it was at one log index. It is taken in small slices between other work. Each slice carries some new records and the changes to
those already taken, so the whole stands for the moment of the last slice. A leader streams the same format to a member that is too far behind for the log.

A node receives 32 snapshots at once, or one while more would pass its limit on accounts. The others wait. A sender goes on for as long as its slices are answered. Once more has been added to the shard meanwhile than there was to copy, the leader looks for another spare, and the learner gives way only if one answers. Each time that a node has been given up, a change to it or from it takes eight times as much. If a learner's copy fails, or it needs a third, the group tries another node first. So it does if the learner never comes within half a second of the log, but a group that is short of a voter takes such a node when no other is left to try.

All the snapshots for one node share a window of bytes on its link (`crates/node/src/flow/links.rs`). It starts at 64 KiB, grows while slices queue for under 150 ms, and shrinks
while they queue for over 400. A slice takes only as many changes as the link was last seen to carry in 2 s, or a window of them, or 64 KiB, and the rest follow in later slices. It is sent again only once the link has carried or lost it.

A slice has no bound in bytes, since records differ in size and a giver's last slice holds its parcels and its backlog. So a long one goes in *fragments*, which the member joins before it writes them.
A fragment is 4 MiB at most, and about 3 s of its link, or a window and a half, or 96 KiB. While the shard applies nothing it may be waiting for that member, and a fragment is then a window at most, so that heartbeats pass.

A checkpoint keeps the log bounded. It starts when the log has outgrown both 256 MiB and the snapshots, or both 8 MiB and eight times the snapshots. It rewrites the node's Raft state and unapplied
entries at the end of the log, snapshots each replica in turn, and then drops the older segments.
Each byte that is added to the log meanwhile pays for about three of a snapshot.

While the log is fast, a checkpoint is put off until the log reaches the least of five times the snapshots, a quarter of the node's memory, and a 16th of the disk's free room.
Each node uses its own share of that limit, from a half to all, so that they do not checkpoint together. A node that restarts meanwhile has that much more to replay.

The code is in `crates/node/src/replica/snapshot` and `crates/node/src/replica/checkpoint.rs`.

## Room on the disk, as tuned in `7e23de0a`

A node's files take about three times its *state* at most, or seven if its log has been fast and the disk has room to spare. The state is 24 bytes for each account of its replicas, and 64 for each record or receipt that they hold.

| part | at most, in states |
| --- | --- |
| snapshots, with the changes that were made while they were taken | 1.2 |
| one replica's new snapshot, beside its old one | that replica's share |
| the log when a checkpoint starts; segments are then kept for use again | 1, or 256 MiB; 5 for a fast log |
| what is logged during the checkpoint | 0.33 |
| deleted files, which are freed gradually so that the log's syncs do not wait | about 3 s of deletions, and a 128th of the free room up to 512 MiB |

A write to the log that finds no room stops the node, so background work gives way first:

| room left | the node |
| --- | --- |
| under 1 GiB | frees deleted files at once, and keeps no segments for later |
| under 1.5 times what its next checkpoint could add | is *short of disk*. It checkpoints once the log is an eighth of the state. Its shards take no handoff, and forget archived records beyond 262,144. Its replicas move to other nodes, and it is chosen last for new ones. A shard tries a node that it has left or failed at only after a pause, which grows to 15 minutes. The leader's replica moves last, and waits over twice as long |
| under 128 MiB, and under the size of a snapshot that it is writing | deletes that snapshot, and begins it again when there is room |

Nodes that share a disk each count all of its room as their own. The code is in `crates/node/src/replica/disk_room.rs`.
