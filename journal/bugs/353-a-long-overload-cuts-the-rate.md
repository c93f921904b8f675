# 353. A long overload cuts the rate

**Found by** independent testing of the engine, on `158f405f`, with this drill (`scripts/353-long-overload.toml`).

**How it showed.** The rate fell from about 350,000 a second to under 80,000, and the backlog outlasted the load by over 40 s.

**Cause.** A refused payment comes back after its payer's later ones. Once one of those is forgotten, the waiting key is below the payer's floor, and is looked up in every file since its date.
In a profile the searches took 18% of the nodes' CPU. Each such payment also leaves its bundle, and each node refused 37,000 to 78,000 calls as `searching` or `searches_full`, which its relay then retried.
So the rate falls, keys wait longer, and more need a look-up. When only the generator lagged, keys stayed in order, and waits of 25 s cost a tenth of the rate.

**Fix.** A leader notes the ages of the new keys that it applies, and [remembers for longer](../decisions/waiting-keys.md) while many are old. It changes no format.

**Cost.** Memory during the backlog, within the limits that a shard already had. Beyond those limits the bug remained, as [510](510-a-backlog-outgrows-a-shards-memory.md).

**Tests.** `keys_that_wait_for_longer_than_the_retry_window_need_no_look_up` and `nor_do_they_at_a_new_leader`. Each made about 31,000 reads of the archive, and now makes none.
The receipt that one of the first runs left outstanding was not seen again, and not traced.
