# 372. `follow` never passed a long history with no event

**Found by** independent testing of the feed, on real processes.

**How it showed.** It gave no page in 60 s, where plain HTTP took 4 to 9.

**Cause.** A node went on for the wait and 5 s, and a package gave up after the wait and 2 s.

**Fix.** A page with no event ends after its wait, or half a second, once its cursor has moved. It does not end while a window is being measured, which would leave the next an unbounded one.

**Test.** `a_page_that_is_passing_quiet_history_ends_before_its_caller_gives_up`.

**Cost.** More empty pages.

**What was tried.** A longer time in the packages was not built. It would slow their failover, and not help those that are installed.
