# 2542. A voter dropped a committed roster, and the old voters were then unopposed

**Found by** independent testing of the core, on `9d20bb0e`. `0765af22` has it too. **Fixed.**

**How it showed.** n3 is being replaced by n4. n3 fails with the joint roster in its log, and n2 with the end of that. Neither knows that its last entry is committed. n1 and n4 confirm a payment. n1 is then restored to before the move, while n4 is away.
n2 wins, finds that it lacks the last mark's entry, and drops its uncommitted entries. n3 now wins with all three old voters, and so asks no archive. With scribes the money was paid again. Without them the shard stopped.

**Cause.** A winner that renounces drops entries on the ground that the mark's holder has all that count. But an election with every voter reads no mark, and the holder is no voter of the old roster.
Dismissals of scribes were kept for just that reason, and rosters were not.

**Fix.** It keeps its log up to the last roster too. The other ways to drop an entry were read again: each drops only a leader's own unoffered entries, or those of which a rival is committed.

**Tests.** `lost_members::a_voter_that_renounces_*`. The model had the mistake, and no walk had found it in a history of 17 steps, so `a_voter_that_renounces_keeps_its_rosters` tells it.

**Cost.** If the roster that it keeps is a restored leader's rival, this voter endorses no holder until a leader has overwritten that.
