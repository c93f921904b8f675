# 1930. A rebuilt capture conflicts with the salvage's own report of it

**Found by** the last sweep, on `fbaa00f3`, in 3 seeds of 14,040: `finding-salvage` 70000211, and `unarchived-salvage` 70000264 and 70000290. **Open, not traced, and with no test.** It may be the check's mistake.

The judge sends each payment of the report again, and expects a replay. Three captures got `idempotency_conflict`. So each key has an outcome, and did not pay again, but its terms differ from those that the judge made of the report.

In 70000290 the caller's request had `draw` and `keep_rest`, and the judge's had neither. The report may lack terms that the rebuilt record has, or the judge may drop them. What the caller's own retry gets was not seen, since the run ends there.
The 17,820 seeds of the first sweep had no such failure, so one of the last changes may have brought it.
