# 389. The example scheduler starts no machine

**Found by** independent testing of the operator's guides, on `158f405f`.

**How it showed.** After a restart at night it repeated its stops for ever. Beside one broken machine it tried no other. It could not reach a secured cluster.

**Cause.** It started only machines whose stop command had exited with 0, and only those that `fleet` named. It ignored `PENNYRAIL_CA`.

**Fix.** It uses no exit status, tries another released machine once a start is overdue, and reads that variable.

**Cost.** A machine that is merely slow to boot makes it start one too many.

**Test.** Only the restart has one, which is that of bug 380. Independent testing of the fix reran two of the three first cases, and neither shows.
