# 138. After a power cut during a sealed split, status advised a restore with every node up

**Found by** a tester of the fix of bug 122, on real processes.

**How it showed.** A split was sealed, its two groups were cut from each other, and all six nodes lost power and came back. In 5 runs of 7 status said "No majority" of the sealed half, and spoke of a restore (D24).
In 3 of those the list of shards was refused too (D1). Nothing was lost, and the half served once the link was mended.

**Cause.** Only the route from before the seal names that half, and routes are not logged. A restarted giver publishes only the half that stays, so status took the other's owner for unknown.

**The fix** is in `crates/monitor/src/shards.rs`. Where no route names a sealed half, status makes one from the handoff of the giver's most advanced replica. So the half shows as it does without a restart: as sealed, or with the trouble of its new group. It costs nothing.

**The test** is `a_sealed_half_that_no_route_names_lacks_a_majority_only_if_its_new_group_does`, in `crates/monitor/tests/surveys.rs`.

## The list of shards

`pennyrail shards` and `GET /v1/shards` read the nodes' routes, so they were refused until the split had ended. A giver that starts now publishes its marker from before the seal too, in `publish_whereabouts`.
That is the route which every node would have had without the restart. The test is `the_shards_are_listed_after_a_restart_during_a_sealed_split`.

**What was tried to break the first fix.** The tester of [bug 137's](137-status-overlooks-a-cut-between-shards.md) reran the first case, and saw no false `no_majority` in those runs.
