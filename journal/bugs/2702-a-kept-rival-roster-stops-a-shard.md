# 2702. A rival roster that two voters keep stops their shard (open)

**Found by** independent testing of the fix of bug 2542, which caused it. It showed in 4 runs of 5 on real processes, and not on `9d20bb0e` or `0765af22`.

**How it shows.** n1 leads, and is saved with its memory as a move begins. n1 and n2 confirm payments while n3 is cut off. n2 stops, and n1 is restored, and sends n3 the entry that adds the spare.
n2 returns. Every node and the archive are up, but the shard serves nothing, and restarts, `trust` and `rebuild` change nothing. No payment is lost, and no answer is wrong.
In one run, n1 and n3 were wiped, and a rebuild from n2 brought the shard back whole.

**Cause.** Since that fix, a voter that renounces keeps its rosters. So n1 and n3 keep the rival entry, and never endorse n2, which does not know that its marked entries are committed.

**Why that fix stays.** Bug 2542 spent a balance twice.

**No fix has been tried.** n2 could count the tip of a mark that it holds as committed, and a voter could drop a roster at or beyond the tip that it lacks. That needs the model first.

**Test.** It has none in the repository. The case needs an image of a running process.
