# 799. Handoffs make a hold late after a pause of all nodes

**Fixed in format 6** by [logged time](../decisions/logged-time.md): a timeline moves with its keys, and loses nothing on the way. The test is now an ordinary one.

The rest is as it stood before.

**Found by** independent testing of the record of requests, on `56818b3e`. `158f405f` has it too.

**How it shows.** All nodes pause for 3 s. A hold of 15 s is then opened, and its shard splits or merges every 0.6 s. It expires 10 to 12 s late.

**Cause.** The time is unconfirmed for 10 s after the pause, so the hold has a timer. Its age is logged once a second, and each handoff loses what has not been logged.

**Open.** No fix was tried. A giver could log the ages before it seals.

**Test.** `known_bug_799_*` is expected to fail. The script (`scripts/stand-ins/799-late-hold.py`) shows it on real processes.
