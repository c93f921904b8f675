# 2564. A switch-over finished an upgrade that nobody had finished

**Found by** independent testing of the guides.

**How it showed.** The primary and the standby had the new program, and nobody had run `pennyrail upgrade`. After `standby switch` the ledger was in format 7, and 0.3.0 refused its folders.

**Cause.** Every restore founds its cluster in the program's newest format.

**Fix.** A promotion that has the primary's last cut keeps that cut's format. Any other still takes the newest, since it needs format 7 to hold back lost keys and to leap past lost versions. The guide to upgrades now says so.

**Test.** `a_switch_over_does_not_finish_an_upgrade`.

**Cost.** None. The standby's machines must still support its program's newest format.
