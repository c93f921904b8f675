# 315. TypeScript dropped a rule that was NaN

**Found by** independent testing of the packages, on real processes.

**How it showed.** It paid with no condition, and made a token with no limit.

**Cause.** `JSON.stringify` writes NaN as null, and drops functions.

**Fix.** One `encode` refuses whatever JSON cannot carry, as `invalid_request`.

**Test.** `a_number_that_json_cannot_carry_is_refused`, in each language.

**Cost.** A callback for each field, which was not timed. A `BigInt` is now refused, where it threw a `TypeError`.

**What was tried.** Throwing was weighed and not built: an amount of NaN already ended as unknown, and a keyed call has four outcomes.
