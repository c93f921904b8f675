# 903. A token that was limited to one payer read every account

**Found by** trying a wallet's work as a new user would, on `7e23de0a`.

**How it showed.** `--scopes read --payers 2` was listed as "read from 2", and read account 1's statement.

**Cause.** `payers` bound only the scopes that change an account.

**Fix.** It binds reads, statements and look-ups, at both ports. Whatever shows the whole ledger, such as the audit, status and metrics, needs a token without that list. `payees` and `max_amount` bound only payments, so a new token that cannot pay is refused them.
To refuse `read` with `payers`, as `feed` is refused, lost: it leaves the tokens that exist as they were, and a shop that reads its own account is a real need.

**Test.** `a_token_that_is_limited_to_some_accounts_reads_only_those_at_either_port`.

**Cost.** A token with `pay`, `read` and `payers` that read other accounts must be replaced by two.
