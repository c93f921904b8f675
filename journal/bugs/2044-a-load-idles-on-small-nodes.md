# 2044. `load` mostly slept on small nodes

**Found by** independent testing at the limits, on `0765af22`. **Fixed.**

**How it showed.** A million accounts took 115 s on nodes of 512 MiB, and 5 s on nodes of 4 GiB.

**Cause.** The library waited from an eighth of a shard's budget of unarchived records, and the shard wrote early only from a quarter. In between, both waited for the file that is due every 10 s.

**Fix.** The library goes on to a third of a small budget, or a million records. Having the shard write earlier would have made every small, busy node's files smaller.

**Cost.** A load on small nodes leaves two thirds of the budget for an outage, and left seven eighths.

**Test.** None in the project, since only the time shows it. The case that found it now takes 5 s.
