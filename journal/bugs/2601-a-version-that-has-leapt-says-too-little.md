# 2601. After a restore, the loser of two first changes of a freeze gets "unknown"

**Found by** independent testing of lost versions, by reading. **A limit,** and no wrong answer.

Two callers change one account from version 1. The first change after a restore makes the version leap, so the loser is told of a version above 2^32. Clients report a mismatch only if the version has risen by one, since only then can no attempt of their own have been applied. So the loser gets "unknown", and must read the account.

**Why it stays.** The leap's length is random, and a client is not told it. So the answer is the same if its own attempt made the leap, that answer was lost, and another change has followed. "Mismatch" would then be wrong.
To tell them apart needs a new answer in the protocol and in four clients, for one race on each account after a restore.
