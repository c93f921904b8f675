# 462. The census counts a machine twice

**Found by** an independent reading of the request path.

**How it showed.** If only one of a machine's nodes named a zone, a shard with voters on both passed for whole.

**Cause.** The census compared whole labels.

**Fix.** It asks `FailureDomain::shares_machine`, as placement does. That cost nothing.

**Test.** `a_group_is_not_whole_while_any_voter_falls_short_*` failed without the fix.
