# 97. A giver's snapshot could outgrow a frame

**Found by** a tester, from reading the code.

**How it showed.** A split's receiver is paused, and 44,000 payments with seven fees and a reference of 64 bytes are made in 2 s among the moving keys. One of the giver's followers is away meanwhile, and the other dies as it returns.
In the simulator the leader then sent a last slice of 72 MB, and no node reads a frame of over 64 MiB. A giver that needs the snapshot for its majority cannot commit the abort that would make it small.
On real processes it did not serve in the 40 s until its other voter was started again.

**Cause.** Whatever a node sends was bounded in records, changes or messages, and a frame in bytes. A snapshot's last slice holds the shard's state whole, and a giver's state includes its parcels and a backlog of up to 1.3 million changes.
Such a payment makes about 27 changes, of 1.6 KB in all. A packet took any eight large messages, and a thousand others.

## The fix

- **A long slice goes in fragments**, which the member joins before it reads or writes the slice. So the sender need not know what a slice holds, and snapshots on disk are as before. A fragment is 4 MiB at most, and about 3 s of its link, or a window and a half, or 96 KiB.
  While the shard applies nothing it is a window of the link at most, or 256 KiB. Such a shard may be waiting for this member, and its leader steps down if one message holds up the heartbeats.
- **A packet that is too long for a frame goes in several.** One message that is too long by itself is dropped. It used to close the connection, which all shards share.
- **The simulator's links drop such a message too.**

**What else goes whole into one message**, by reading:

| what | its bound |
| --- | --- |
| an outbox of millions of receipts, or many holds, in a snapshot | They are walked like accounts, and now cut like any slice. |
| a parcel, and the entry that imports it | 2 MiB of changes, and 81,920 records. The largest record is an account's eight timed holds, about 620 bytes, so a parcel stays under 54 MB. A closing one adds the cursors. Two such in one packet did not fit. |
| the tail at the seal | It is packed into parcels of 2 MiB of changes. |
| an entry of other commands | About 4,096 payments or receipts, and one more delivery. |
| an audit's answer | 32,768 receipts, and a sum for each currency. |
| the tokens | 10,000, of 2 KB at most. Four such lists in one packet did not fit. |
| a backup's part, and a record of the log or of a snapshot's file | They go in no frame, and their readers have no limit. |

Cursors and currencies have no bound in bytes that is below a frame's. It would take millions of either, and there are 16,384 streams.

**Tests.** `a_givers_snapshot_fits_in_frames`, `a_givers_backlog_does_not_hold_up_the_heartbeats_of_the_follower_that_it_needs` and `fragments_are_joined_in_order_though_some_are_lost_repeated_or_overtaken`,
in `crates/sim/tests/catching_up.rs`, and `no_frame_is_sent_that_is_too_long_to_be_read`, in `crates/server/src/links.rs`. Each fails without its part of the fix.

**What was tried to break it.** The seeds' shards are small, so the seeds that every change must pass were also run with each slice cut in three, and passed.
On real processes in format 2, a node of the last release was repaired by a leader of this build, and the other way round.

**Cost.** There is one new message, in format 3. A slice that comes in fragments is copied once more, and both ends still hold it whole in memory. A packet that is too long is encoded again.

## Format 2

There a slice went whole, since `c61c1d0` can read it in no other way. That went with [the end of formats 1 and 2](../decisions/old-formats.md).
A limit in bytes on the backlog would have ended it too, but would abort large splits that succeed, and was not built.

**On real processes** another tester stalled a receiver as in the first case. The giver served again after 9 s, or 13 s at 200 Mbit/s, with exact balances, where the build before the fix had not after 40 s.
`bench/rolling-upgrade` from `c61c1d0` passed, and so did 72,315 operations through 25 faults at 80 Mbit/s. No packet of over 64 MiB was provoked there.
