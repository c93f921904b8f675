# 2076. An endless timeout overflowed in Go

**Found by** independent testing of the callers, on `0765af22`, [with several of its kind](2071-callers-that-wait.md). **Fixed.**

**How it showed.** A Go call with an endless timeout never recovered.

**Cause.** An attempt's time doubled until it overflowed.

**Fix.** An attempt has a day at most.

**Test.** `TestAnEndlessAttemptDoesNotOverflow`.
