# The log, and the threads around it

**The problem.** Every payment waits for a sync on two machines, so the log sets the floor of the wait. It must also
never lie: a log that quietly drops a synced record lets a voter forget its promise. And the simulator has to run the
same code on a fake disk. No crate that we tried does both ([dependencies.md](dependencies.md)), so the log is ours.

## A sync is one write into a file that is already there

One writer, a sync for each write, 4,000 writes, ext4 on a shared VM. Milliseconds, median / p99:

| | 4 KiB | 64 KiB |
| --- | --- | --- |
| a file that grows | 0.24 / 0.37 | 0.26 / 0.40 |
| segments filled beforehand, on another thread | 0.08 / 0.44 | 0.13 / 0.64 |
| the same, beside a snapshot written at 145 MB/s | 0.08 / 0.54 | 0.16 / 0.86 |

Filling first halves the median or better, and **costs some tail** while the filling goes on. These runs never trimmed,
so every segment was new; after its first checkpoint a node reuses them. Snapshots and filling sync every 1 MiB, so that
the log never queues behind much: its worst sync above was 2.1 ms. We do not know that this VM's sync reaches stable media.

Segments start at 256 KiB and double up to 16 MiB, so an idle node takes 0.8 MB. The log never waits for one: if the
spare is late, the file just grows.

**A checkpoint does not begin a new file**, though that was the plan. It would have had to wait for a spare on the
commit path. Instead a small `head` file names the record at which the log begins, and every segment that must exist.
That also makes a trim one rename, and tells a lost segment, even the newest, from a trimmed one.

## A torn tail or damage?

Each record says which record had been synced when it was written, and starts with its segment's random salt. So
recovery can search past a bad record, and any later one that says "that was synced" proves damage. Only the very last
sync has no such record. The witness covers it, and without a witness the disk is not vouched for anyway. That overlooked `trust`
([bug 94](../bugs/94-damage-passes-for-a-torn-write.md)), and since then a segment that is reused is filled again too.

The tests flip a bit in every byte of every file. With a witness, each flip is harmless or caught. Without, at most the
last sync is lost. Another test crashes 24,000 times at random steps of opening, writing and trimming, half of them with
a power cut that keeps any part of the unsynced bytes and names.

We took out eight safeguards one at a time, and the tests caught seven. The eighth, a sync between setting aside the
head and the other files, turned out to guard nothing, and is gone.

## One core thread, at first

Clients' sockets have since moved to a thread of their own, the porter. Before that, a stand-in node that only logged each
request and answered it gave these figures, with 10,000 connections and one request in each frame:

| requests a second | p50 / p99 (ms) | CPU for each: core thread | log thread |
| --- | --- | --- | --- |
| 2,000 | 0.27 / 0.52 | 53 µs | 70 µs |
| 17,000 | 0.21 / 0.45 | 14 µs | 25 µs |
| 60,000 | 0.34 / 4.4 | 13 µs | 5 µs |

Batches grow by themselves with the load. At light load most of the CPU goes to waking and syncing. A least gap between
syncs (0.5 or 1 ms) ought to save some; a first try, on a busy machine, showed no difference. Syncs are now at least
0.5 ms apart, and a shard's entries 1 ms unless they are full ([speed.md](../measurements/speed.md)).

Links give up on bytes that go unacknowledged for 2 s. With every packet dropped for 7 s and for 14 s, three nodes took a
write 0.53 s and 0.23 s after the network came back.

On a file system that was really full, a node stopped with status 1 and said why. With room again it came back vouched for.

## A used segment is not filled again

[Two of three short rushes](../verification/checks-of-format-4.md#the-short-rush) had a far longer tail once zeros had given way to filler. The guess was that a virtual disk stores zeros for nothing. **We could not reproduce the tail, and the guess is wrong on this disk.**
Six writers synced 8 KiB about every millisecond while five others filled 16 MiB files. Their p99 in ms, in two rounds of 3 s on a shared VM:

| beside | nothing | new files, zeros | new files, filler | old files, zeros | old files, filler |
| --- | --- | --- | --- | --- | --- |
| first round | 103 | 153 | 1.6 | 2.7 | 2.8 |
| second | 2.4 | 1.7 | 1.4 | 1.8 | 2.7 |

The stalls of over 100 ms came with no filler at all, probably from a large copy that was under way on that disk. Three nodes at 100,000 operations a second, on the disk and twice each, had a commit p99 of 19 and 18 ms on `7ef9068b`, and of 31 and 26
with filler. But of the latter's 23 reports of slowness, 15 blamed the wait for a core and one a sync. By reading, the checks of the clocks hold proposals back only after a pause of a second or a step. We did not examine the lease or the census.

Filling each segment for each use did double what a busy log writes, as zeros had in `7ef9068b`. One block of filler after the end tells a clean end from damage as well as a whole segment of it. So a used segment
keeps its old bytes, and each write brings that block: 4 KiB for a sync, and no bursts. A table of each old block's checksum would save that block too, but needs the old segment read or remembered, and was not built.
The price is that a power cut which keeps a record and loses its filler counts as a broken log.

A quiet node's log also grew to 256 MiB, at one block for each sync. It now checkpoints at 8 MiB if its snapshots are small, and segments double only while a round between checkpoints fills four.

[A later trace of the device](background-writes.md) led to filling at the pace of the log.

## `io_uring`, a second time

`ff687dc5` has the log on a ring, and on the event loop itself, behind switches that changed every 2 s within a run. Three nodes with four shards were on the disk. Figures are ms of CPU a second for each node's serving threads, and the commit p50 and p99 of a median second.

| | the thread | the ring |
| --- | --- | --- |
| 5,300 a second, three runs | 355, 340, 335; 3.9 to 5.8, 13 to 15 | 291, 272, 272; 4.3 to 5.2, 14 to 23 |
| the kernel's own threads, in the third | 15 | 30 |
| 44,000 a second, one run | 799; 5.8, 14 | 712; 7.0, 16 |

So it saves **14% at night, and about 9% at the peak** if the kernel's share is the same there. The waits are no better. This disk needs a flush after each write, which costs the thread one more wake-up than a disk with FUA would.
On ext4 over a loop device whose flushes hung three times for 1.5 s and then failed, a node with either log answered only after each hang, and stopped at the failure. We had expected the ring's submission to block the event loop there, and it did not.

**It was not kept.** Both suites of faults replace `fdatasync`, so the path that makes money durable would be untested wherever tests lack root. A dead process's last write may also land after its folder's lock has gone.
With those two solved, the gain is worth having.

## The write-ahead log, as tuned in `7e23de0a`

All replicas on a node share one log, so one `fdatasync` commits a turn's writes for all of them (group commit). No message leaves the node before the write that it
rests on is synced. A new segment is filled before its first use, so a sync allocates no blocks. That is done 256 KiB at a time, while the log passes through the first half of the segment before.
The *filler* derives from the segment's salt and the offset, and has no zero byte.
Filling doubles the bytes written, so once the mean sync is over 16 KiB a new segment is only allocated.
A segment that is used again keeps its old bytes. In both of those, and in one that has had to grow, each write ends with a block of filler of its own.
Each sync begins a new block of 4 KiB, so a power cut that destroys the
sector being written harms nothing that was synced before, even if that sector then gives an error. A start cannot tell whether the last sync succeeded, so it replaces the last segment with a synced copy, and writes nothing in place.

| file | holds |
| --- | --- |
| `head` | the disk's id, which segments make up the log, and whether a start has dropped a broken record |
| `log-N` | one segment of the log |
| `snapshot-N` | one replica's state, in slices |
| `syncing` | an empty file that is there while a start syncs the others. A start that finds it writes them anew, since a sync may have failed |
| `rejected-N/` | files that could not be trusted. The node never erases them |

Every record has a CRC-32 and a number, and says which records had been synced when it was written. That lets recovery tell a torn tail from corruption:
if a later record says that a missing one had been synced, the disk is damaged. Otherwise the log ends at the gap. If less than a block of filler follows, or anything else lies where filler was written, zeros included, and no witness says
that nothing more was synced, a record that was acknowledged may be lost, and the disk remembers that.

A damaged disk is never repaired in place. Its files are set aside, the node joins as a new one, and its replicas are copied again from their leaders. A failed write or
sync stops the node, but a lack of file descriptors only makes it wait. Vouching covers a disk that is intact but may be old.

The code is in `crates/disk`.

## Putting a checkpoint off

While the log grows by over 5 MB a second, it is put off until up to five times the snapshots, so a restart then takes longer.
