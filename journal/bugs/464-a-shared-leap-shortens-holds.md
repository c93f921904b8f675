# 464. A leap that the store's clock shares shortens holds

**Found by** a reading of the promises after [the store's clock](../decisions/the-stores-clock.md) became a witness. It is open, and `158f405f` does not have it.

**How it shows.** Both clocks of every node leap forward, and so does the store's. Or a minority restarts alone, with clocks as wrong as the store's. Holds then expire early by that much.

**Cause.** Each looks just like a real pause or outage. The fix of bug 55 counts those, so that right clocks cause no wait. `158f405f` chose the other way, and held the money for as long again.

**What was tried.** That fix had reworded promise 25 and the fault model to leave these cases out. Both have their old reach again.
To count no gap that fewer than most nodes confirm would end the second case, and bring back that part of bug 55. Only a further clock, such as a second store, could end both bugs.

**Test.** `known_bug_464_*` shows the first case.
