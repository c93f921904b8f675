# Counting bytes

## The problem

A node's limits were counted in stand-ins: accounts, records and receipts. Each kind of call chose its own checks, and some chose none. Independent testing ran nodes out of memory with
[receipts](../bugs/2031-receipts-outgrow-memory.md), [holds and caps](../bugs/2032-holds-outgrow-memory.md), [labels](../bugs/2033-labels-ignore-the-memory-limit.md) and
[empty shards](../bugs/2034-empty-shards-outgrow-memory.md), and out of disk with [a merge](../bugs/2035-a-merge-fills-the-disks.md). [Copies and reads](../bugs/2036-copies-and-reads-have-no-bound-in-bytes.md) had no bound in bytes.

## What was chosen

1. **Weigh in bytes, and keep the two units that nodes exchange.** What lasts counts as accounts of 32 bytes, up to a third of `--memory`. What leaves by itself, records and receipts, counts as records of 90, up to a quarter.
2. **`Shard::cost` matches on every command,** with no catch-all, and `leader::requests::room` is the one place that admits by it.
3. **The process's own size is the backstop.** From seven eighths of `--memory` a node offers its leaders no room for what lasts, and a quarter of the usual for records. From two thirds it gives freed memory back at once, even under load.
4. **A test fills a shard with each thing,** and compares the counts with the allocator and the snapshot.

| for each account, once history has gone | counted before, in bytes of a plain account's 32 | counted now | the allocator, over that | the snapshot, over its estimate |
| --- | --- | --- | --- | --- |
| nothing more | 32 | 32 | 0.84 | 0.31 |
| an id of 128 bits | 32 | 48 | 0.87 | 0.53 |
| a hold | 96 | 304 | 1.02 | 0.4 |
| eight holds | 320 | 752 | 1.01 | 0.8 |
| a cap | 96 | 272 | 1.01 | 0.4 |
| a pocket | 96 | 256 | 1.01 | 0.2 |
| a freeze | 64 | 176 | 1.01 | 0.2 |
| four short labels | 160 | 420 | 0.93 | 0.17 |
| eight long labels | 608 | 1,704 | 0.90 | 0.66 |
| a payment's eight receipts, with a reference and seven fees | 32 | 5,792 | 0.94 | 0.25 |

## What was not chosen

None of these was built.

- **One quota in bytes, in a new message.** It would do nothing until `pennyrail upgrade`, and a second way of counting would stay until the next format. The old units need no new message, and a node of `0765af22` obeys them.
- **Receipts in a shard's size.** Placement would split a shard for them, though a split moves none, and a dead shard would stop the others from opening accounts.
- **A fixed share of receipts for each replica.** One busy shard beside 63 idle ones would get a 64th, and miss its 2 million on a large node.
- **A count for the shelves of an empty shard.** 16,384 shards would have needed 19 GB for them alone. They are no longer made.
- **The giver's size in `Expect`.** It needs a new format. With a true size the receiver is short of disk in time, and aborts.
- **A `Pack` that counts bytes.** Replicas of two versions must pack the same. The leader asks for fewer records instead.

## Wrong guesses

- Restrictions were taken to need half of their memory in a snapshot. Eight holds need 55%, and the test said so.
- A leader was to tell an overfull voter by how far its quota lay under what it holds. But a small shard's quota is 0 as soon as its node is slightly over. So a quota is now at least 1, and 0 says that the node is overfull.

## Under a cap

Three nodes of 512 MiB had one shard, and took labels or holds until they refused. These are the most MiB that any node then held, in one run each.

| | filling | split | merge | backup | restart | reboot |
| --- | --- | --- | --- | --- | --- | --- |
| 105,000 accounts with long labels | 401 | 476 | 459 | 376 | 318 | 469 |
| 499,000 holds on 768,000 accounts | 454 | 460, and aborted | | 419 | 323 | **523** |

A rebooted node holds its shard twice, until the new replica has replaced the old. With autoscaling a shard is a sixteenth of the memory at most. Here it was off.

With 3 GiB and 628,000 labelled accounts the same steps took 1,450, 1,782, 1,878, 1,878, 1,148 and 2,068 MiB, and the backup 53 s. On full nodes of 1 GiB, 900 lists at once took one to 697 MiB, and 1,115 of their 1,800 calls were refused.

With one upgraded follower of 768 MiB, two leaders of `0765af22` stopped at 815,000 holds, and no node passed 692 MiB. A merge then took the two old nodes over their memory, and the new one to 717.

## Speed

`measure 4000000 1000 counted 2` ran three times each, alternately, on a busy machine. A payment took 477, 338 and 420 ns on `0765af22`, and 325, 386 and 434 ns now. The final digests were equal. The leader's admission was not timed.

## What is still not counted

The sums of a bucket's currencies, sparse pages of receipts, a copy's backlog, the archive's cache of 128 MiB, and the pages that an HTTP server gathers. Only the backstop sees those.
