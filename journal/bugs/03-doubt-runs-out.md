# Bug 3: an outdated shard serves, because its doubt runs out

**Found by** the review of `c61c1d0`.

## How it showed

Three nodes started on old copies of different ages. The newest was elected, took over a second to bring another up to date, and then confirmed a second payment of the same money, though the
archive would have answered at once. With the archive down or slow, old copies of any age served until it was back. And a leader that had kept its witness served at once, though both of its votes were unvouched.

## The cause

Requests waited for the archive for one second, counted from when a leader was known. And the doubt belonged to each replica that had started unvouched, not to the election.

## The fix

The timer is gone. A leader is in doubt unless a quorum of its votes came from replicas that are vouched for outright, and only a comparison with the archive, or `pennyrail trust --without-archive`, ends that.
[Vouching](../../docs/internals/vouching.md#doubt) has the rules.

It is not enough to doubt the winner of a unanimous election, since that election vouches for its voters. Each of these would have ended the doubt:

| way out | what closes it |
| --- | --- |
| The leader fails or hands over, and its voters elect another. | They are only provisionally vouched for, and their votes say so. |
| The nodes restart, now with witnesses. | A provisional replica has logged nothing, and starts unvouched. |
| `trust` vouches for the voters. | It too is provisional. |
| The leader replaces its voters with new replicas, or splits. | A leader in doubt does neither. |

A command in the log would have served too, but only after an upgrade. This needs no new format: the mark on a message is in Raft's `context`, which the release before ignores there. A node of that release
vouches outright as before, so the bug is gone once every node runs this one.

## The tests

- Scripts in `crates/sim/scripts/disks`: `power-cut-with-a-silent-archive`, `doubt-belongs-to-the-election` and `trust-does-not-overrule-the-archive`.
  `vouched-majority-needs-no-archive` and `one-node-reaches-the-archive` keep the wait from growing.
- `rollback::old_folders_that_start_without_the_archive_answer_nothing_however_often_they_restart`, on processes.

## What was tried to break it

With provisional votes counted as outright ones, the second and third script fail; that is now the planted bug `a-second-leader-is-in-no-doubt`. 10,800 seeds of passing faults, volumes, lasting faults,
disasters, upgrades and single faults passed, and so did 1,500 with sleepers and 300 with a fence. Of 1,000 with `trust`, one ended with an open call of `trust` to a node that had since been destroyed.

**A second reader found a hole.** The sealed giver of a merge was cleared without a comparison. Copy every folder at that moment, let the merged shard split again, and pay only in the upper half. Put back, the
receiver passed for its own keys, took the closing parcel, and served the upper half's old balances until it had read the marks again. Such a giver now compares its frozen keys, and sends nothing if they have moved on.
It cannot call itself outdated, since the latest giver is rightly behind its receiver, so status says `awaits_archive` for those keys. The test is `old_copies_of_a_sealed_merge_serve_no_key_that_the_archive_has_seen_change`
in `crates/sim/tests/rollback.rs`, which read 100 for a spent balance without this.

That reader also ran 2,000 simulated rollbacks of every folder of 3 to 6 nodes, copied at a random stage of a split, a merge or a payment, with a slow or failing archive, restarts and `trust`. No read was stale.
The searches of `consensus/tests/interleavings.rs` passed with the leaders of three terms in four left in doubt.

A third reader saw the test of the sealed merge fail without its fix, and looked for a sound giver that would now wait for ever. Two scripts ran under 20 seeds each. A giver that was cut off, overtaken and rebooted answered nothing,
and was deleted within 3 s of the healing. A sealed merge with marks in the archive finished within 3 s of a power cut, or of the archive's return.

## What it costs

- After a power cut, or a reboot of most of its machines, a shard does not serve until the archive answers or an operator steps in. That holds for a sealed range that it is about to receive, or to merge away, too.
- Until then it repairs nothing, and a node that restarts forgets that it was trusted.

## What it does not cover

Old copies that lack nothing which the archive has, such as copies from the last few seconds. Nothing outside the folders knows more than they do.
