# Bug 5: the cure for `shard_outdated` sets the latest folders aside

**Found by** the review of `c61c1d0`.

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
given the cure with no reboot and no `trust`. All accounts had their latest balances again in 1,589. In the other two a shard had passed on its old copies and written a file, which is the idle shard below.

A folder that has not changed since its copy is still set aside. To its witness that is a copy from before a reboot, which `a_copy_from_the_previous_boot_is_set_aside` requires it to refuse. That cost no shard in the search.

## What it costs

The witness has 64 bytes, and had 56. A copy that holds a write which a power cut then lost is now unvouched, where it was set aside.

## An idle shard served beside the outdated ones

A shard that had archived nothing since the copy passed its comparison. Each set of folders then had payments that the other lacked, and neither cured the cluster.

Now a file begins a *round*, which gossip spreads, and every idle shard stores a mark for it (`crates/node/src/history/rounds.rs`). So its old copies are outdated when the others are, wherever its nodes are.
The test is `the_latest_folders_serve_again_though_a_shard_has_been_idle_since_the_copy`, in `crates/sim/tests/rollback.rs`, which fails without that.

| what lost, on paper | why |
| --- | --- |
| Wait while a replica on the same node is behind the marks. | That replica may only have lagged, and its shard may be away. It also misses a shard that shares no node with a busy one. |
| Stop on hearing of an outdated shard. | The idle shard has usually confirmed something by then. |
| Mark on a timer. | Old copies that passed would outdate the latest folders with no payment at all, and an idle cluster would never stop writing. |

While any shard writes files, each idle one costs a commit, an empty object and a deletion every 10 seconds, and every node hears one piece of gossip. Old copies of an idle shard alone used to serve, and are now outdated like any others.

## Old copies that were let serve had the latest replicas deleted

They could split, merge and replace replicas. A node that stayed up kept those routes, and the latest replicas deleted themselves on hearing them.

Such a group is now *overruled* until it has been compared with the archive, and does none of that (`crates/node/src/consensus/caveat.rs`). The test is
`old_copies_that_are_let_serve_publish_no_route_that_deletes_the_latest_replicas`, which restarts them all and changes their leader. Without the fix the shard never answers again.

So after `trust --without-archive` a shard is not repaired until the archive is back (`disks/overruled-shard-is-repaired-once-compared`). Format 3 has a record for it. In format 2 a group forgets it if all of its nodes restart.

**What was tried to break it.** A second reader cut the power at each stage of a split and of a merge, and overruled both sides. Sealed handoffs finished, and the others went on or were aborted once the archive was back.
But a giver that was copying stopped taking payments for as long as the archive was away, once its uncopied changes reached their bound, since it could neither copy nor abort. That bound now holds no overruled group back:
`many-seeds/overruled-shard-serves-beside-its-copy` committed 256 of 1,500 payments before. A third reader then brought the archive back under load: the split was aborted, and all 4,000 payments committed. The seeds fail on any outdated shard, and [those that were run](58-a-power-cut-with-a-copy-older-than-its-replica.md) had none.

## What stays open

A shard that has stored no mark since the copy still serves: it had no majority or no archive all that time, or the copy is younger than the 10 seconds between rounds. The expected failure is
`beyond_the_fault_model_old_copies_of_a_shard_that_has_stored_no_mark_since_outdate_the_latest_folders`.

Its nodes and the archive then hold just what they would after a plain power cut with the other shard's nodes away, when promise 10 says that it serves. Only if no shard wrote a file until every other had stored a mark
would that be closed, and one dead shard would then stop all the others, against promise 9.

The rounds make that case worse in one way. A node that stayed up prompts such old copies to store a mark, so the latest folders are outdated though the copies have confirmed nothing:
`beyond_the_fault_model_copies_that_are_a_moment_old_outdate_the_latest_folders`. If a leader passed over the round that it finds after a power cut, a sound idle shard would miss its mark instead, and in a busy cluster
the next round would do the same harm. That was weighed on paper and not built. The rounds stay, since without them a copy of any age let an idle shard serve.

**An attempt at that failed** (`d7b620de`). An idle mark counted its shard's records, and outdated no state that had more. That test then passed. But a tester of the change showed on real processes that an old copy can have more records too,
once it has gone its own way: after `trust --without-archive` and one rejected payment, or by committing a payment that the true log had overwritten. It then served for good, a frozen account paid, and the latest folders were outdated.
That is a wrong answer where the old bug only refuses, so it was undone. It had refused no sound folders in 116 restarts of all nodes. `old_copies_that_have_gone_their_own_way_are_outdated_by_an_idle_mark` fails on it.

## Why no fix is left

Let the archive be away, and all three replicas confirm a payment, as promise 16 demands under that one fault. Nothing but their disks can know of it. Put back copies from just before it, and bring the archive back.
Every byte is now what a power cut just before the payment would have left, after which promise 10 says that the shard serves. A block-level copy keeps inodes and birth times too.

With the archive up, [a log mark](../decisions/log-marks.md) before every answer would tell. That puts two requests to the store into each payment, and [failed 32 tests](../decisions/stand-ins.md) as a mark of the older kind.
It would have to go on without them in an outage, so safety would again rest on a timer. Copies are now outdated by any payment that a voter was late for, as well as by a file.
