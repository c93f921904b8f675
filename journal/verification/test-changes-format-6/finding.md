# Tests that finding things has changed

No fault test, judge or seed was changed. The simulator's clerks run only in three new kinds of run.

| test | change | why |
| --- | --- | --- |
| `a_transfer_takes_at_most_100_bytes` in `archive/tests/stores` | Its limit is 103 bytes, and its name says so. **This is a weaker limit.** | A file now has three bytes of fingerprint for each key. It measured 102.8, so the rest is still under 100. [The decision](../../decisions/finding.md) has the options that cost no bytes. |

The OpenAPI fuzzer's `hooks.py` now excuses a 400 for a time to come, for a search with no term or several, for labels beyond their limits, and for closing a cashier or giving it a pocket, as lists now show it their ids. The fuzzer was not run again after that change.

`damage_anywhere_is_an_error_and_never_other_rows` failed once files had fingerprints, since neither of its two reads uses those. It now makes a search too, which must give the same or say that it has failed. Every byte must still fail one of the reads.

`a_gate_holds_no_more_than_its_largest_amount_*` asked for `insufficient_funds` from a gate that had held all that it may, which is now `too_many_holds`. It asserts that, and makes the old check with a token that may hold more.
