# 692. A wait for the clocks is blamed on load

**Found by** independent testing of clocks.

**How it showed.** While clocks were tied, a payment's 503 said that the node had as many such requests as it could take.

**Cause.** Clients of `158f405f` can decode no new reason, so `Crowded` also answers for tied clocks, an overdue hold and a salvage's pause. Its words named only the first meaning.

**Fix.** They name all four, and point to `pennyrail status`. A reason of its own would need a new version of the clients' protocol. Only words have changed, so there is no test.
