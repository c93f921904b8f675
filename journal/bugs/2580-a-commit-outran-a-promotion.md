# 2580. Two voters committed past a third's promotion without it

**Found by** the model, once it had a founder's short rosters. It has not been shown on real processes. **Fixed.**

**How it showed.** n1 and n2 are a new cluster's voters, and n1 proposes n3's promotion. n1 and n3 go on, and confirm a payment. n1 is then restored with its memory, to when it had just made that proposal.
It proposes another entry, which n2 syncs, and commits both with "every voter". n2 then has a committed rival of the payment, so the shard would stop for good. A short roster takes no call, so no caller is told of that entry.

**Cause.** That step has no joint roster. [Bug 2471](2471-two-voters-ignore-a-third.md) made the newcomer count in elections, but not in commits.

**Fix.** For entries after the promotion, "every voter" includes the newcomer.

**Tests.** `consensus::tests::growth`, and the model's `NewcomerNeedNotHold`.

**Cost.** Such an entry waits for the newcomer, or for a stand-in.

## What the model now has

Reboots, folders that are copied and put back, unanimous elections, the reading of a winner in doubt, the founder's claim and a clone of its folder. Nine worlds grow from one voter: to three and to five with no joint roster, and as a restore does.
It catches bugs 2471, 2500, 2540 and this one as variants.

It also confirmed rival rosters when two of five voters were harmed while the roster had four. That is no minority of the roster of its day, so the fault model excludes it.
