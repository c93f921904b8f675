# 2564. A switch-over finishes an upgrade that nobody has finished (open)

**Found by** independent testing of the guides.

**How it showed.** The primary and the standby had the new program, and nobody had run `pennyrail upgrade`. After `standby switch` the ledger was in format 7, and 0.3.0 refused its folders.

**Cause.** Every restore founds its cluster in the program's newest format.

**What was tried.** In `9b927d3a`, a promotion that had the primary's last cut kept that cut's format. That caused [bug 2700](2700-the-release-grows-a-switch-overs-founder.md), which is worse, so it was undone. The guide to upgrades now says that the way back ends.

**Test.** `known_bug_2564_*`.
