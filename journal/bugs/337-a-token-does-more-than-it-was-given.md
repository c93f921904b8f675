# 337. A revoked token works in corners, and a narrow one closes large holds

**Found by** a review of the known issues, on `158f405f`. The guide admitted each case.

**A drill's controls** took an admin's token at a node that had missed its revocation. They now ask a majority first, as status does. The cost is that only the nodes' secret heals a node that is cut off.
`f5b6c04e` took only that secret at all times, which also stopped drills that cut nothing. The test is `assert_only_the_secret_sees_status`, in each of its callers.

**A token with a small `--max-amount` released a larger hold**, or captured 1 and so freed the rest. The ports judge a request alone, and it does not state the hold's amount. The leader now compares the two.
The cost is that a token which captures needs a largest amount as high as the hold. The test is `a_gate_closes_no_hold_above_its_largest_amount`.

**A hold whose opening was still being committed** passed that comparison. We had thought that the entry must carry the token's limit. But the leader knows what it has queued, so it has such a request try again.
The test is `a_gate_closes_no_large_hold_whose_opening_is_still_being_committed`, in which the capture is paid without the fix.

The paused leader and the unread ancestor are in [18](18-revoked-token-works.md) and [87](87-revocations-that-no-link-leads-to.md).

## What is left

A token without `read` learns a balance by paying: `known_bug_337_*`. No design can prevent that. Take two histories that differ only in a balance, 4 in one and 5 in the other. A payment of 5 must be rejected in the first, since no balance goes negative, and is paid in the second.
A gate must be told which (promises 1 and 2), and so it finds any balance by halving with holds, or by paying until it is refused.

Leaving the number out of the answer would only make that slower, and was weighed. The released guide promises it to gates, for their display. The released Rust library and the schema of the HTTP answer have no paid outcome without a balance, and a thief would speak their version.
So they would have to be told a false one, or something that they cannot read, for a payment that was made.

An answer that comes later, or a limit on attempts, only slows the search too. So nothing is left to try. Promise 18 holds, since the token makes only requests that it was given, and `--max-amount` bounds what it can probe.
