# 2420. A restored machine undoes an overruled leader's payment

**Found by** modelling [bug 1010](1010-a-power-cut-and-a-lost-disk-need-trust.md), and shown in the simulator. `0765af22` has it too, by reading. **Open,** and harder to meet with scribes.

**How it shows.** n2 is cut off, the archive is away, and n1 and n3 pay on `trust --without-archive`. n3 stops. n1 is restored with its memory to before all that, and n2 and the archive return. n1 and n2 spend the balance again.
One machine is harmed, and the operator's word was true when it was given. The guide forbade only a snapshot from the time of the overruling.

**Cause.** An overruled leader's commits leave no mark.

**Fixed in part.** Such a leader now needs two of any scribes, so it takes a restored scribe as well, and another that is away.

**Why the rest stays.** With three nodes and one store, n1, n2 and the archive hold just what they would if n1 had been paused and n3 had crashed, and that must be served (promise 8). So no fix keeps the command.
With a fence that is apart and in reach, the overruling could be recorded there as a rebuild is. That was not built: a record today needs the archive too, and one from old copies would shut out the latest folders for good.

**Test.** `known_bug_2420_*` is expected to fail.
