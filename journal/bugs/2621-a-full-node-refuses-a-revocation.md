# 2621. A full node that had missed a lapse refused a new token's revocation

**Found by** a reading of [the fix of 2430](2430-ten-thousand-tokens-for-life.md) during independent testing, and shown by a test of one node.

**How it showed.** n3 has 10,000 tokens, and misses the lapse that makes room for one more, and that token. It answered the token's revocation with "the cluster has 10000 tokens". It was then named as unconfirmed, so no answer was wrong, but the revocation did not take effect there at once.

**Cause.** Each node judged a revocation of a token that it did not know by its own count, which bounds made-up ones. Since tokens can lapse, that count may be out of date.

**Fix.** Against a revocation, only tokens that can never lapse count. If those fill the set, no new token can have been made.

**Test.** `a_full_node_that_has_missed_a_lapse_and_a_new_token_takes_its_revocation`.

**Cost.** An admin who makes up revocations can have a node keep twice the limit.
