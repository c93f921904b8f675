# 336. A stolen token can use up an account's caps for good

**Found by** a review of the known issues, on `158f405f`.

**How it showed.** Any token that may pay from an account could fill its 16 names, or end a name with two payments in periods far ahead. The rider's capped fares were then rejected for ever. Revoking the token mended nothing.

**Cause.** Only closing an account dropped its counts.

**Fix.** `pennyrail clear-cap ACCOUNT NAME`, for admins. The order names the account's sequence number, which every capped payment raises, so a late copy forgets no later payment.

**Cost.** It is a new command of format 5, so it needs `pennyrail upgrade`. The present period counts from zero again. It leaves no record in the history or the feed, so a salvage may bring a cleared cap back. HTTP has no path for it.

**What lost.** Neither was built. A bound on a period's step would refuse callers who number periods sparsely, and a thief could take many steps. A list of names in a token would leave the periods open to it.

**Tests.** `a_cleared_cap_starts_again_and_a_late_copy_of_the_order_clears_nothing`, and `only_an_admin_undoes_what_a_stolen_token_did_to_an_accounts_caps`, whose thief chooses names that cannot be typed.
