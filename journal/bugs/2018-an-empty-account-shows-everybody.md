# 2018. A search with an empty `account` gave everybody's payments

**Found by** independent testing of a transit wallet's day, on `0765af22`. **Fixed.**

**How it showed.** `search?reference=x&account=`, as from an unset variable, got 200 with all accounts' payments.

**Cause.** An empty parameter counts as none. Lists refused an empty `currency` or `label` by a check of their own.

**Fix.** All three are read by one function, which refuses an empty one.

**Cost.** A caller that sent `account=` for all accounts must leave it out.

**Test.** `an_empty_filter_is_refused_and_not_taken_for_everybody`, which was seen to fail without the fix.
