# 520. `pennyrail policy` shows nothing without a majority

**Found by** independent testing of the fix of bug 322.

**How it showed.** With two of three nodes down the command failed, where that of `158f405f` worked.

**Cause.** With no options it sends an empty change, and since that fix a change is answered with the first key's leader's policy.

**Fix.** An empty change shows what one node knows, as `GET /v1/policy` does.

**Cost.** That may trail a change that has just been confirmed.

**Test.** `the_policy_is_shown_without_a_majority`, which fails without the fix.
