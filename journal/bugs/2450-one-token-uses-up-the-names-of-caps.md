# 2450. One paying token could use up an account's names of caps

**Found by** a review of the limits of `0765af22`, which listed it. **Fixed** in format 7.

**How it showed.** A gate's token paid under 16 names of its own choosing. No other program could then use a new cap on that account, until an admin cleared one.

**Cause.** The 16 names were the account's, whoever brought them.

**Fix.** A name counts against the token that first paid under it. Each may bring 16, and all together 64. Any token may still pay under any name, since a city's gates share one day's cap.
A smaller share of the same 16 would have broken a program that uses them all.

**Cost.** A name takes 8 bytes more, and an account can hold four times as many. A salvage does not know who paid a debit that it rebuilds, so such names count against no token. Four tokens together can still use them up, and one can still spoil a shared name's periods.

**Test.** `one_token_cannot_use_up_an_accounts_names_of_caps`, through two splits and two merges.
