# 576. `PENNYRAIL_NO_BACKUPS=1` was refused

**Found by** a reading of the operator's tools.

**How it showed.** `init` took only `true` or `false`.

**Cause.** That is the parser's default. No other flag has a variable.

**Fix.** It takes the usual words, and an empty value.

**Test.** `init_takes_the_usual_words_for_its_variable_about_backups`, which fails without the fix.

**Cost.** None.
