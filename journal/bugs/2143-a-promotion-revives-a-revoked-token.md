# 2143. A promotion revives a revoked token

**Found by** independent testing of the operator's tools, on `0765af22`.

**How it showed.** With listings 2.5 s late in the standby's bucket, a token that only the fence knew as revoked paid after the promotion.

**Cause.** Revocations are handed on by writing them to one place and listing that, and nothing waited for the listing.

**Fix.** Every such write returns only once a listing shows it, and fails if none does within 3 s.

**Tests.** `revocations_are_handed_on_through_a_store_that_lists_late`.

**Cost.** One more listing wherever a revocation is new, and its lag.
