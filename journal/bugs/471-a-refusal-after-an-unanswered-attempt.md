# 471. A change that had been made was reported as refused

**Found by** reading the packages, and then on real processes.

**How it showed.** A release, a freeze, an opening or a new token took effect, its answer was lost, and the retry got a 401. Python and TypeScript raised `Refused`, and Rust gave `Error::Denied`. Payments were safe: they ended as unknown.

**Cause.** Each call listed the refusals that a retry must not believe.

**Fix.** The packages list those that it may: what is malformed, too large or forbidden, and an opening's conflict. Any other is `NoAnswer`. In Rust a change that is denied on a later attempt ends as `Unknown::Denied`, unless it is forbidden.

**Test.** `a_change_that_may_have_been_made_is_not_refused` in each language, and `a_change_is_not_called_denied_after_an_attempt_that_may_have_made_it`.

**Cost.** Some refusals take one more call to learn. Rust counts a redirect or a failed dial as an attempt too.

**What was tried.** An opening's `unknown_currency` had the same flaw in the packages, and is mended. Rust's changes of tokens were left as they are.
