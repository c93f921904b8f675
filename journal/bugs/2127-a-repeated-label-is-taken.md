# 2127. A label that was given twice was taken

**Found by** independent testing of the callers, on `0765af22`. **Fixed.**

**How it showed.** `{"tier": "gold", "tier": "basic"}` got 200, and set `basic`.

**Cause.** The labels were read into a map, which keeps the last. No other request has a map.

**Fix.** They are read as a list of pairs, so `Labels::new` sees both.

**Cost.** None.

**Test.** `a_label_that_is_given_twice_is_refused`, which was seen to fail without the fix.
