# 1501. `trust --lost` is quicker than the scribes that would refute it

**Found by** reading, beside [bug 1500](1500-a-crew-dismisses-scribes-unheard.md). No release had it.

**How it shows.** This is [bug 94](94-damage-passes-for-a-torn-write.md) again. A payment is on two replicas and the scribes. One of those replicas loses it, and the operator gives up the other's disk.
A log mark used to show that payment. The scribes did too, but the winner needed none of them, and took office if the archive answered first.

**Fixed.** The word stands only for scribes that have been silent for 0.5 s, and not at all once one has shown a tip that the winner lacks.

**Test.** `scribes::trust_for_an_old_copy_and_a_laggard_undoes_no_payment`, and the planted `trust-outruns-the-scribes`.
