# 2501. A power cut at a new shard's third promotion needs `trust`

**Found by** independent testing of [the fix of bug 2421](2421-a-reboot-while-founding-needs-trust.md), on `c902c600`. **Open.** No fix has been tried, and it has no test of its own.

**How it shows.** Two voters of three serve, and the third joins. The power fails while its promotion is in the logs and not applied. All three return with their own disks, and the shard waits. It showed 3 times of 3 over links of 60 ms, and not a second later.

**Cause,** by reading. The short roster counts as unanimous only if its candidate's log has no longer one.
