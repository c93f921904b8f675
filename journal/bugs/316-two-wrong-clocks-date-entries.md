# 316. Two wrong clocks of five date entries a year ahead

**Found by** seed 1010002397 of `--faults passing`, and then an independent reading of the known limits on real processes.

**How it showed.** Three nodes of five were down. One clock stepped back and the other forward. The fast one dated entries, and got early keys paid. The fault model was widened in place of a fix.

**Cause.** The slow clock was refuted, and the fast one won as the only one left, though both counts contradicted it.

**Fix.** A winner that no count bears out ties the clocks, unless all agree on it and the node's own gaps explain it. Never to date by a minority lost on paper: right clocks would wait whenever most nodes are gone. To date by the counts lost too, since both may have been frozen.

**Cost.** Such a minority takes no new transfers until its clocks are set or most nodes are back. A minority that *restarts* with wrong clocks is still believed (`known_bug_54_*`).

**Tests.** Two in `hold_clocks/minorities.rs`, of which one has the seed's faults. Their first form failed without the fix. It also asked that a tie be reported exactly when a payment waits, which is not so in the moment before the leader's next check, so they now judge the records' dates.

**After a restart.** Independent testing of the fix showed it again where both nodes had restarted, and so had no count (`scripts/core/316-after-a-restart.py`). [The store's clock](../decisions/the-stores-clock.md) now refutes the fast one. The test is `two_wrong_clocks_date_nothing_though_their_nodes_have_restarted`.
