# 420. A restored cluster cannot be salvaged once a whole shard and its only backup are gone

**Found by** fixing bug 410, of which it is the rest. **It is open.**

**How it shows.** The salvage refuses, and changes nothing. Only another backup is left to restore, which loses the healthy shards' payments too.

**Cause.** The ancestor's files hold records from both sides of the backup's cut, and the cut was known only to the backup and the lost shard. `prune` in an ancestor does not know which backup a descendant needs.

**The test** is `known_bug_420_*`, which is expected to fail.
