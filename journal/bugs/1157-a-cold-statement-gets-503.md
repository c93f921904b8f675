# 1157. Beside a store with real delays, a cold statement gets 503

**Found by** independent testing, at `ea51973c`. `7e23de0a` does the same.

**How it shows.** An account has one entry in each of 100 files, and the store has a median of 25 ms. With cold caches, 20 entries take 2.9 s, and `limit=100` gets 503 after 5 s. After a restore even 20 get 503.
Retries make progress through the cache, and status is well. With no delay, every page took 0.1 to 1.9 s.

**Cause,** as guessed: files are read one after another, at about 140 ms each, and a restored cluster asks its own archive before its ancestor's. A page ends at 64 files, but not at a deadline.

**Fixed.** A page that has taken a second ends with its next file, and gives a cursor. A restored cluster remembers which ancestor has a file, so only its first request goes the long way.
A page of a search or a list ends after 2 s likewise, and so do the statements of a page of past balances.

**Cost.** Such pages are short. A slice of past balances that needs over 5 s still gets 503, and its retry joins the same work: to cut it short would leave its accounts to statements, which are far slower.

**Test.** `a_page_of_a_statement_ends_in_time_and_its_cursor_leads_on` took 8.6 s for one page without the fix. `known_bug_1157_*` counts the reads of a slice.
