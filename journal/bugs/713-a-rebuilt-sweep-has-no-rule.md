# 713. A rebuilt sweep shows as a payment of a closed account

**Found by** `misdated-salvage` seed 5419, on a draft of the fix of bug 620.

**How it showed.** The feed's judge said that a payment came after its account was closed. The request was a second closing, and its record had no terms.

**Cause.** A salvage rebuilds a debit from its credit, and no payee sees a payment's rules.

**Fix.** A debit that is rebuilt for a closed account is recorded as the sweep that it was.

The first guess was that such a debit can only have been a sweep. Two more ways led to the same events, and each now has a fix:

- The closing was replayed from beyond a missing file, before that file's payments were rebuilt. It now waits for them.
- The closing was in an overwritten tail. A rebuilt debit with a fee, a reference or a refund now refutes that tail.

**Cost.** A plain payment after an overwritten closing that nothing refutes is shown as a sweep, since a true sweep leaves the same evidence. Its retry is still a replay.
Like any rebuilt debit, the sweep follows the credits that survive, so its entry can show a balance above 0. Seeds seldom get here: with about ten times the closings and top-ups, 4,200 seeds rebuilt 18 such sweeps.

**The tests** are `a_closed_accounts_rebuilt_sweep_*`, `a_closing_from_beyond_a_missing_file_*` and `a_rebuilt_payment_that_is_no_sweep_*`. The script is `713-rebuilt-sweep.py` in `scripts/salvage`.
