# Bug 5: the cure for `shard_outdated` sets the latest folders aside

## How it showed

An operator did as status advised: stopped every node, and put the latest folders back. Each node called its folder an old copy, moved it to `rejected-1/`, and waited to join. The project's own test
had rebooted the machines in between, which the guide does not ask for.

With that reboot, but with some other node still up, the shard stayed unreachable while status said that all was well.

## The causes

1. A witness accuses any log that ends in the boot before its own. When its own boot began on an old copy, the latest folder usually ends in that same earlier boot, only further on.
2. The old copies elected leaders, and published routes. The latest folders then elected another in the same term or an earlier one, whose route could not displace those.

## The fix

1. The witness keeps the record at which its boot began, and accuses only a log that goes no further. The release before reads the longer witness, and a shorter one accuses as it always did.
2. A leader in doubt gives term 0 in its route. That also spares a library client, which keeps its routes though every node is stopped. If an operator has overruled the doubt, the route has its true term:
   a leader that hears of it then steps down to that term, so that the next election passes it.

## The tests

- `the_latest_folder_is_not_set_aside_after_a_boot_on_an_old_copy`, in `crates/disk/tests/recovery/witness.rs`.
- `rollback::the_latest_folders_serve_again_when_they_are_put_back_as_status_advises` follows the guide.
- `rollback::a_node_and_a_caller_that_stayed_up_find_the_latest_folders`, and the same `_though_the_old_ones_were_let_serve`.

## What was tried to break it

The test of the disk fails when the witness accuses every log of the boot before, as it did. In the [search of bug 3](03-doubt-runs-out.md#what-was-tried-to-break-it), 1,591 runs had an outdated shard, and were then
given the cure with no reboot and no `trust`. All accounts had their latest balances again in 1,589. In the other two a shard had passed on its old copies and written a file, which is the open case below.

A folder that has not changed since its copy is still set aside. To its witness that is a copy from before a reboot, which `a_copy_from_the_previous_boot_is_set_aside` requires it to refuse. That cost no shard in the search.

## What it costs

The witness has 64 bytes, and had 56. A copy that holds a write which a power cut then lost is now unvouched, where it was set aside.

## What it does not cover

Old copies that an operator has let serve can split, merge and replace replicas. Their routes then outrank any of the latest folders', and could have those replicas deleted. So every node must be stopped, as the guide says, and library clients started again.

## What stays open

A shard that has archived nothing since the copy passes its comparison, and serves beside the outdated ones. Each set of folders then has payments that the other lacks, and neither cures the cluster.
The expected failure is `known_bug_05_the_latest_folders_serve_again_though_an_idle_shard_has_served_from_the_old_ones`.

That shard cannot be made to wait. Its replicas hold what they would after a plain power cut, and the outdated shard's nodes may be away, in which case promise 9 says that it serves. Nor does an outdated replica
on the same node prove that the node's folder is old: it may be the one sound disk, which lagged. What is left is a tool that joins two folders shard by shard, and that has not been built.
