# 1734. A quiet node among 256 sent over a quarter more than one among 32

**Found by** a long simulation. **Open again,** since [the fix of bug 1321](1321-a-large-clusters-last-holds-are-late.md) has made a node among 32 cheaper: the ratio is 1.36, and the test is expected to fail. It costs only traffic.

**Cause.** A quiet node sends its entries with its answer to a poll, across the overlay. A round takes two or three polls, and more among more shards, and **every answer had the same entries again.**

**Fix.** The round keeps a leg that reaches its shard's stand, and names no shipper for that shard in later polls. If the stand moves, it drops the leg and asks again. No message has changed.

| bytes each second | among 32 | among 256 | ratio |
| --- | --- | --- | --- |
| logs on their way to be shipped, before | 9,697 | 22,130 | 2.28 |
| after | 5,440 | 7,699 | 1.42 |
| all, with headers, before | 59,779 | 75,241 | 1.26 |
| after | 55,449 | 59,906 | **1.08** |

What is left grows with the length of a path. Straight answers would end that, but every node would then need a connection to one.

**Test.** `a_quiet_node_among_256_sends_at_most_a_quarter_more_than_one_among_32` was then an ordinary test again, with its first limits. It is now `known_bug_1734_*`.

**The margin is thin.** Among 256 shards a round now and then ends without a whole cut, with no fault, and the next follows at once. One such round in the test's three seconds gave 65,348 bytes against a limit of 70,323. One run had twice the polls, and failed with 71,777. Why those cuts are not whole has not been traced. None was among 64 or 128.
