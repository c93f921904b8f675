# 1157. Beside a store with real delays, a cold statement gets 503

**Found by** independent testing, at `ea51973c`. `7e23de0a` does the same.

**How it shows.** An account has one entry in each of 100 files, and the store has a median of 25 ms. With cold caches, 20 entries take 2.9 s, and `limit=100` gets 503 after 5 s. After a restore even 20 get 503.
Retries make progress through the cache, and status is well. With no delay, every page took 0.1 to 1.9 s.

**Cause,** as guessed: files are read one after another, at about 140 ms each, and a restored cluster asks its own archive before its ancestor's. A page ends at 64 files, but not at a deadline.

**Open,** with no test.
