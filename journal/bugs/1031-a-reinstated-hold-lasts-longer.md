# 1031. A reinstated hold gets its whole lifetime again

**Found by** a second reader.

**Cause.** A hold's end is its record's date plus its lifetime, and a reinstated hold has a new record.

**Fixed in part.** The list of `resume --only` takes `expires_at`, and a hold whose date has passed comes back as expired.

**Open** for a hold that is sent again before that date. It is late by the time between its two openings. Its money is safe, and a release frees it. [The decision](../decisions/reinstating.md#what-is-left) says what a fix needs.

**The tests** are `a_hold_whose_date_has_passed_*` and `known_bug_1031_*`.
