# History that leaves the shard

**The problem.** A shard must move as fast in its tenth year as on its first day, so history has to leave it. Yet a page
of a statement must cost a bounded number of reads, whichever shards have owned the account.

**Options.** A *manifest of files* for each shard grows for ever, has to be split and merged, and leaves a page to search
every file for an account that rarely pays. *Compacting files by account* bounds that, but is a second system that rewrites
what should never change. An *index in a database* is another store to run and keep consistent.

**We chose links.** An account holds the id of the last file with its entries (8 bytes), and each row names the file
before. Every file that a page reads has something of that account's in it. The link is filed under the account's key, so
handoffs need know nothing of the archive, and nobody ever lists the store. Recent entries are chained in memory the same way.

A leader collects rows in small steps, writes one file, and then commits `Archived`, also in steps. A step applies only if it
starts where its bucket's archived records end. So any mix of files and steps from old and new leaders, before and after
handoffs, leaves every chain whole. The cost is that a row can be in two files, which readers drop by sequence number.

**Measured** with `cargo run --release -p archive --example statements`: a million accounts with small ids, a local folder,
and one core of a virtual machine. Reads are as [old-keys.md](old-keys.md) left them; before, a rider's page took 23 and 76 ms
on a busier machine.

| | 10M entries | 100M entries |
| --- | --- | --- |
| a rider's page of 20: most reads, median wait | 14, 4 ms | 21, 17 ms |
| a busy till's page of 20 | 2, 0.5 ms | 1, 0.4 ms |
| a key of any age: most reads, mean wait | 2, 0.7 ms | 3, 1 ms |
| a key that was never used | 2, 0.5 ms | 3, 1 ms |
| archived bytes a transfer | 45 | 49 |
| the shard's thread, for each transfer: paying | 2.1 µs | 2.3 µs |
| collecting, on the leader only | 0.4 µs | 0.5 µs |
| `Archived` and `Forget`, on every replica | 0.7 + 0.7 µs | 0.8 + 0.8 µs |

Riders had only about 10 entries each in the first column. Each of a rider's entries is in a different file, so a page is
20 reads in a row: quick on a disk, but likely a second or more on a distant store.

**What it costs the commit path.** No payment waits for the store. But archiving adds about 70% to a replica's work of
applying a transfer, nearly all of it cache misses on accounts. A step is 512 records, under a millisecond, with 2 ms between
steps; they grow only when a backlog does. They stop while a giver is about to seal, since their changes would have to cross
in the sealed window.

**Memory is flat.** With a million accounts, 20,000 transfers a second, a 12-second window and a handoff every 10 seconds,
four nodes together held 1,517 to 1,590 MB from the 30th second to the 150th, while the archive grew from 50 to 163 MB.
That run was too short for the logs to level off.

**A folder that is not shared.** Only founding marks the archive, so other machines notice at once. That alone would let
the founder archive to its own disk and forget, leaving one copy that no other leader can read. So a leader writes only while
most of its voters say that they have found the archive too.
