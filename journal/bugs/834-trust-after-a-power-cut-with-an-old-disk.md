# 834. A shard needs `trust` after a power cut with one old disk

**Found by** the outside check's run `round`, in [the last check](../verification/the-last-check.md). **It is open, and was seen once.**

**How it showed.** After `power_cut_with_old_disk`, with all five nodes up, one shard of eight said `needs_trust`. It served again after 22 s, when the run's next fault gave that command. No answer was wrong.

**Cause.** That run was not traced. If the old folder was from before that replica was made, no election could be unanimous, which is [bug 58](58-a-power-cut-with-a-copy-older-than-its-replica.md). The run splits and merges twice a second, so that is likely.
The search of [bug 1763](1763-a-shard-awaits-its-crew-with-every-voter-up.md) has such power cuts among handoffs, and found no shard that waits with all of its replicas up.

**Why it is not fixed.** The two that are left could elect beside the archive, once the third node shows the same disk without the replica. That is no late mount, so the history of [bug 1010](1010-a-power-cut-and-a-lost-disk-need-trust.md) does not apply, and no other was found inside the fault model.

But a roster that its shard has left behind looks just the same, and only a log mark would then keep it from serving. Today it also cannot elect. `disks/left-behind-with-every-node-up` was played with `trust` in place of such a rule.
Beside an archive that keeps its marks the second payment was refused. As that script is written, with the marks lost, **a balance was spent twice.** The other `left-behind-*` scripts rest on the same defence, and [the last attempt](78-a-roll-call-revives-a-roster.md) to do without it gave two owners three times.

So a fix would trade a tested defence for one command, after a restore that the guide forbids. Nor would it end the wait if the lost replica is in a crew on record, as it often is after a power cut ([bug 1733](1733-a-shard-waits-for-a-crew-that-trust-cannot-name.md)).

**Test.** The script `disks/power-cut-with-a-copy-older-than-its-replica` has the wait and its end.

**Since then** it is fixed for a shard that has scribes, as [bug 1010](1010-a-power-cut-and-a-lost-disk-need-trust.md#with-scribes) is (`power_cuts::so_it_does_beside_a_copy_*`). For the others the rule above was modelled, built and [taken out](../decisions/sound-majorities.md#after-a-power-cut). `known_bug_834_*` is expected to fail.
