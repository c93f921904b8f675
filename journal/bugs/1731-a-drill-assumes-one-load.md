# 1731. A drill took the reserve to have been drawn on once

**Found by** [runs on 128 machines](../measurements/128-machines.md), of `7e23de0a` too.

**How it showed.** "No transfer is applied twice" was broken once: the reserve's sequence number was 69 and not 2, with the right balance.

**Cause.** It was the check. The reserve's statement showed that all 69 entries were from before the play: the load that opens the accounts had given its money back, and begun again. Why it did was not traced.

**Fix.** The first part reads the reserve's sequence number before the start. Its balance is still the scenario's. That change has no test of its own.

**A second reader,** a model that did not write it, found it as strict for the play. The reserve's balance and every rider's opening still come from the scenario, and a reading that came late could only fail a sound run.
It is looser for the load before the play: one that draws on the reserve again and again, and gives it all back, now goes unseen. Why this one did is still not known.
