# 388. After a salvage, every refill fails

**Found by** independent testing of the operator's tools.

**How it showed.** The reserve's shard was lost during a refill. Every later one failed with "a node's answer did not fit the question".

**Cause.** The salvage had rebuilt that refill's payments of 1. A rebuilt debit is compared only by its credits, so the void that should use up its key was told that it had been paid.

**Fix.** That answer means that the key is used, as a conflict does. It costs nothing.

**The test** is `a_refill_shuts_out_a_run_whose_payment_of_1_a_salvage_has_rebuilt`.

The first script later seemed to show it again. It is older than the pause, and never runs `pennyrail resume`, so it stops while it waits for a status without findings. With that step it passes.
