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
