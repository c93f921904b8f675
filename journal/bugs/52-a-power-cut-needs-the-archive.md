# 52. After a power cut no shard serves without the archive

**Found by** the outside check.

**How it showed.** The outside check cut the power with the archive away (`outside-check/check.py scene FOLDER power_cut_without_archive`). No shard served, which breaks
power-cut recovery (promise 10). `c61c1d0` served after a second.

**Cause.** This is the price of [the fix of bug 3](03-doubt-runs-out.md). After a power cut, the latest folders and old copies of them look the same to their nodes. Only the archive can tell them apart.

**Why it stays.** A shard that serves in that state also serves on old copies, and then spends a balance twice. That was bug 3, and it is worse than a wait. So no fix can keep both promises.
Status says `awaits_archive`, and an operator who knows that the folders are the latest runs `pennyrail trust --without-archive`.

**Test.** `known_bug_52_a_shard_serves_after_a_power_cut_though_the_archive_is_away`, which is expected to fail.

To copy the marks to the fence was [weighed, and not built](../decisions/sound-majorities.md#a-power-cut-without-the-archive).
