# 2144. Revoked tokens prolong a switch-over

**Found by** independent testing of the operator's tools, on `0765af22`.

**How it showed.** With 3,000 revoked tokens a switch-over paused payments for 40 s.

**Cause.** Each is written to the new archive and the new fence while nothing serves, 16 at a time.

**Fix.** Buckets now take 256 at a time. One object for all would be quicker still, but every reader of `revoked/` would need a second form.

**Tests.** `thousands_of_revocations_add_few_requests_in_turn_to_a_switch_over`, on simulated time. On crowded cores, the case that found it still paused for 29 s in a debug build.

**Cost.** More connections at once. A promotion's other requests still go in turn, so 200 ms between regions take most of the 30 s.
