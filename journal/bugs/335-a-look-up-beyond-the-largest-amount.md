# 335. A token looks up a payment that it could not have made

**Found by** independent testing of tokens, rotation and TLS, on `158f405f`.

**How it showed.** A token with `--max-amount 500` looked up a closing, and an `up_to` payment that asked for 100,000, and was shown the balance.

**Cause.** `may_see` judged the amount that was paid, and `may_make` the one that was asked.

**Fix.** Both judge the request.

**Cost.** None.

**Tests.** `a_gate_looks_up_only_what_it_could_have_paid`. The case that first showed it was run again.
