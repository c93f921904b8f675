# Upgrading in place

**The problem.** Any change to a message or a record raised a version, and every other version was refused. So each such release needed a new cluster. One number
covered nodes and clients alike, so a change between nodes also locked out every Rust caller. A backup could be restored only by a release with the same wire version.

## What was chosen

- **One format number for logs, snapshots, packets and backups.** They hold the same bytes: a log entry is also sent to followers, and a snapshot's slice is also a part of a backup.
  Separate numbers would always have risen together. The clients' protocol, the layout of a folder's files and the layout of history files keep versions of their own.
- **A format may only add variants to enums.** Then one set of types reads every format, and no decoder needs to be told a version. Postcard refuses an unknown variant, so
  later bytes are never misread.
- **The number travels ahead of the bytes.** It is a record in the log, and the first field of every packet and manifest. This matters most for the log: a record that cannot
  be decoded counts as damage, and a damaged folder is set aside. Without the number, going back too late would have emptied the node.
- **An operator finishes the upgrade.** Each node's record says what its build supports, and `pennyrail upgrade` is refused until all have the new format.

## What was not

These were weighed, and not built.

| option | why not |
| --- | --- |
| Switch by itself once every node has the new build | The way back would close at the very moment when the last node restarts, before anybody has seen the release under a day's load. |
| A command in each shard's log | Packets, gossip and a node's own log belong to no shard. A new group would also have to inherit it. The format only rises, so "take the highest that you hear" needs no consensus. |
| A copy of the types for each version, with conversions | It allows any change, but doubles `wire` and `ledger`'s types for each release, and the entries inside a packet are opaque bytes that nobody converts. |
| An encoding with field tags | It costs bytes and CPU on every payment, and an old node that skips an unknown field in a command applies something else than its leader did. The gate would still be needed. |
| Negotiating a version on each link | A follower stores an entry and may later send it to anyone, so the whole cluster's oldest build decides in any case. |

The price is that a struct can never gain a field, even `NodeStatus`: it needs a successor in a new variant. Code that reads old formats is never deleted, and [a folder of any of them opens](old-formats.md).

## Noticing an accident

`crates/pennyrail/tests/samples` has three things for each format. `serde-reflection` records the shape of every message and command, so no variant can be missed there.
What is stored in private or hand-packed types is covered by a real folder and a real archive, which must give the same digests and statements. Those cover only the kinds of record that
`do_everything` causes. Two accidents were tried: swapping two fields of `RaftMessage` failed the schema, and swapping two of the log's `HardState` failed the folder.

## What the simulator found

`--faults upgrade` moves nodes between two releases under the usual faults, and gives the order again and again.

**Seed 1482 of the first 3,000 stopped a node.** At first any node took the order, if all the nodes *that it knew* supported the format. The founder came back with the new build and its disk from
the founding, on which it knew nobody, while the others were down. It raised the format, and the first old node to hear it stopped. No money was at risk, but every old node would have followed.
Now only the leader of the first key takes the order, because an old copy is not vouched for and cannot lead (2b31ea3). `disks/old-founder-takes-no-upgrade` keeps the case. The same 3,000 seeds then passed.

**A planted bug survived at first.** A node that did not log the format passed every seed, because after a restart it heard the number again before any new entry. But its folder would have been set aside
by an old build. Each seed now ends by restarting every node and reading its format at once. That also catches a checkpoint that drops the record.

What remains is a race with gossip: a node that goes back, or joins with the old build, just as the order is given. It stops, says why, and keeps its folder.

## The first change of format

A shard logs the numbers of the receipts that have been credited. Format 2 logs the gaps between them: 1,000 consecutive numbers near ten million take 1,007 bytes, where they took 4,004.
It suits a demonstration because every payment between shards causes one, and a build of format 1 cannot decode it.

`bench/rolling-upgrade` was run with release builds of 37f5d8b (format 1) and e8c23c4 (formats 1 and 2): four nodes on one busy machine, 5,000 transfers and 500 reads a second for 80 seconds, all from the old program's clients.

| second | step |
| --- | --- |
| 9, 16 | n1 and n2 are ready on the new build. `pennyrail upgrade` is refused |
| 22, 29 | both are back on the old build |
| 35 to 56 | all four move to the new build |
| 59 | `pennyrail upgrade` succeeds |
| 67 | the old build has refused n4's folder by name, and n4 is ready again on the new one |

Of 401,098 transfers, 371,415 were committed, 29,683 were rejected with cause, and none went unanswered. There were 26 splits and 26 merges. A commit took 8 ms at the p99, and 66 ms at most.
Every promise that the load exercises held, and no restart was offered to the checker as an excuse. It has no holds, freezes or refunds.

Two rehearsals on earlier commits passed too, with none unanswered. With release builds the longest commit took 31 ms. With test builds, commits took up to 660 ms for about ten seconds, around the rollback.
The machine was shared and the cause was not looked for; neither run with release builds showed it.
