# 2001. A restored survivor resumed a rebuild that had been overtaken

**Found by** independent testing of the core, on real processes. **A balance was spent twice.**

**How it showed.** n1 was saved with its memory while its rebuild waited for a node. n2 and n3 came back, and all three confirmed a payment. They went again, n1 was restored, and it rebuilt the shard without that payment.

**Cause.** The right to lead alone was only in memory, and commits on every voter leave no mark. An order that was still being examined had the same gap.

**Fix.** The survivor logs that it leads alone, and needs the operator's word again after that write. However its term ends, it takes no part until a mark outranks it (`replica/resignation.rs`). [The decision](../decisions/evidence.md) has the options. It needs no new format.

**Tests.** `restored_memory::a_restored_survivor_*` and `nor_does_it_begin_*`, which failed under 20 and 12 seeds of 20. The script that found it needs `criu`, and has not been run again.
`sim seeds --faults restored-survivor` restores survivors at any moment, but did not find the planted bug `survivor-resigns-without-a-mark` in 30 seeds.

**The first form** let two survivors that were asked at the same moments depose each other for ever: the loser's mark outranked the winner. Long seeds found that. A loser now stores none if another leader has marked its term (`of_two_survivors_*`).

**Cost.** A rebuild ends with one more mark and an election. An order lapses if the command stops for 5 s before the survivor leads, so one that has waited in vain for the archive must be given again.
A survivor that restarts needs the archive before it votes.
