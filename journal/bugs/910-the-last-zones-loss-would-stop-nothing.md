# 910. Status said that the last zone's loss "would stop nothing"

**Found by** stopping two zones of three, on `7e23de0a`.

**Cause.** The figure counted only shards that could still commit.

**Fix.** A zone also counts the stopped shards that it has copies of, and those whose last copy it has. The command line and the dashboard say "nothing" only if all three are zero, and say of a dead zone that it is out.

**Test.** `status_says_that_the_last_zone_has_the_last_copy`.
