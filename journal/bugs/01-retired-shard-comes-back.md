# 1. A retired shard came back to life, and a balance was spent twice

**Found by** the review of `c61c1d0`.

**How it showed.** Two nodes were put back to copies that had been made while they held nothing. That harms no replica, so it is inside the fault model. A third node had been down while
its shard moved, split or was merged away. The three started before they heard from anybody else, and elected the third. The false shard confirmed a second payment of the same money.
Its route could displace the true one, its mark could condemn the true shard, and two splits of its own made the true child delete all of its replicas. One old copy and `trust` did the same.

**Cause.** An old copy lacks its tombstones. The sleeper invited its old peers, and `Node::create` made them again, empty and unvouched. The argument for a unanimous election
needs one voter in each old majority that has forgotten nothing. Here both others had forgotten everything, and the fault model no longer counted them.
The simulator kept its bound on harm for every roster on any disk, which is stricter than the documents, so no seed could get there.

**Fix.** [A replica that remembers nothing never votes](../../docs/internals/vouching.md#a-roster-that-was-left-behind).

- A node makes a replica only in the boot for which it was placed.
- A replica that starts unvouched with no entry is deleted. That covers a copy made in a replica's first moment, and one that an earlier release has made again.
- A new group answers its giver's `Expect` only once every first member has synced an entry. Nothing is packed before that answer, so a sealed split never lacks a member.
- Status asks for `trust` when a node has the disk that a roster names, and lacks the replica.

Nothing was changed in routes, marks or the deletion of ended groups. Each of those harms needs a false leader first. Beyond the fault model, where a majority of one roster is
put back from copies that hold it, there can still be one, and only [the archive](../decisions/rollback.md) can tell.

**What lost.**

| option | why |
| --- | --- |
| Refuse a majority of empty votes. | One old copy that holds the replica and one empty vote pass it (`old-copy-beside-an-idle-one`), and so does `trust`. |
| Refuse the late `Create`, and nothing else. | A child could be sealed with a member that was never made, and then never be unanimous. One seed in a hundred was stuck. |
| Make a first member late, if its group has not been activated. | Only the sleeper says so, and it may have slept through the activation. |
| Let a split that lacks a member run into the giver's timeout. | After a power cut its remains lay about for 5 s, and 15 of 400 seeds with one fault at a time were too slow. The refusal now goes to the giver, which aborts at once. |
| Have the giver retry its `Expect` until the members exist. | It added a pause of 5 ms or more to most splits. The request now waits at the receiver. |

**Tests.** In `crates/sim/scripts/disks`: `old-copies-of-idle-nodes`, `merged-away-shard-stays-away`, `old-copy-beside-an-idle-one`, `revived-giver-erases-nothing`, `trust-revives-no-shard`
and `split-waits-for-every-first-member`. `crates/sim/tests/sleepers.rs` runs the new seeds, which keep only the documented bound, and fail as soon as any replica is made twice.
`crates/node/src/node/tests.rs` has the empty replica, and `crates/pennyrail/tests/processes/status.rs` the old copy on real processes. There are three planted bugs.

```sh
cargo run --release -p sim -- seeds 0..100000 --faults sleepers
cargo run --release -p sim -- seeds 0..100000 --faults trust
```

**Cost.** No change of format. A split begins to copy only when the slowest of its new replicas has synced once. If one of their nodes fails in those milliseconds, the split is aborted, where it
used to go on with two. After a power cut, a folder that is older than its replica counts as a wiped one, so the shard waits for `trust`: that is [bug 58](58-a-power-cut-with-a-copy-older-than-its-replica.md).
A node of the last release still has the bug, and a split whose receiver it leads does not wait.

**What was tried to break it.** A second reader went through the ways back for a retired roster on paper: beside provisional votes, the boots of bug 17, a clone that holds the tombstone, and the routes with no leader
that replicas now publish at their start. None elects anybody, and such a route repeats only a committed marker, with a roster that removes nobody. 1,200 further seeds each of `sleepers` and `trust` revived nothing.
One ended with a hold that did not expire, which seems to be a matter of the cluster's clock. With the first two rules of the fix taken out, all six scripts fail, and so does the test of the empty replica.
