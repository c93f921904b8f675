# 1031. A reinstated hold gets its whole lifetime again

**Found by** a second reader.

**Cause.** A hold's end is its record's date plus its lifetime, and a reinstated hold has a new record.

**Fixed in part.** The list of `resume --only` takes `expires_at`, and a hold whose date has passed comes back as expired.

**Fixed** in format 7 for a hold that is sent again before that date. Its record keeps the date in `Extras::expires`, which a salvage already used, so no new field of a record was needed. It never lasts longer than it asks for.

**Open** for a hold that a salvage rebuilds from history or from its capture. It has its first `expires_at`, but its money is held for its whole lifetime again. Shortening that by dates was considered and dropped: the clocks may have jumped, and `a_hold_that_only_history_has_is_counted_afresh_*` guards against just that. A hold in the shipped log is no longer rebuilt, so this is now rare.

**The tests** are `a_hold_whose_date_has_passed_*` and `a_hold_that_is_reinstated_while_open_*`, which was the known bug's.

`known_bug_1031_*` asserts the promise for the rest. It has the same evidence as the test that guards against a jump, so no salvage can pass both until it reads more, such as the store's dates of the files and the fence's notes of leaps. That has not been built.
