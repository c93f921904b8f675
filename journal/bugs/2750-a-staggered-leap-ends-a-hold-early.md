# 2750. A leap that reaches some clocks first can end a hold early (open)

**Found by** seed 120000437 of `leaps`, under the stricter judge of lifetimes. It has not been tried on real processes, nor on an earlier build.

**How it shows.** n0, n2 and the store leap by 600 ms. A hold of 1 s is opened two seconds later, while n2 is suspended. The other three nodes then leap too. The account is closed 0.63 s after the opening, so the hold had ended.

**Cause.** It is not traced. We guess that the second leap passes for a pause, since the clocks that had leapt first bear it out. **No fix has been tried.**

**Test.** `known_bug_2750_*` plays the seed.
