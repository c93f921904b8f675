# 322. The answer to a change of policy lacked a confirmed change

**Found by** an independent record of clients' requests.

**How it showed.** A node that had missed one change answered the next with the first field's old value.

**Cause.** The answer was built from any node's status, before the order.

**Fix.** It is read afterwards, from the leader of the first key, once a quorum of its voters shows no later term.

**Test.** `a_node_that_has_missed_a_change_answers_the_next_with_both`. The first case no longer shows the bug.

**Cost.** One request for routes, and a status from each voter.

**What was tried.** `GET /v1/policy` read the same way at first. It then failed without a majority, when operators need it, so it still shows one node's copy. The new tests were not run without the fix, and no independent test has attacked it yet.
