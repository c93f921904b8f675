# 67. A new payment was reported as "already paid"

**Found by** a test of real processes, on a crowded machine.

**How it showed.** `a_person_can_do_the_whole_job` failed once while syncs took 200 ms: its first `pennyrail pay` said "already paid". The payment was made once, but such words can lead a person to think that somebody else had made it.

**Cause.** The library sends a call again when its leader fails or is slow, and the second attempt can find the outcome of the first. It cannot tell that from the outcome of an earlier call, so `replayed` covers both, as the reference says.

**Fix.** A command that made its own key knows that there was no earlier call, so it now says "paid" or "held". With `--key` it cannot know, and says what it did before.
Six assertions had asked that a first call under a given key never be replayed. [They were wrong](../verification/test-changes.md#a-first-call-that-is-replayed-by-its-own-attempt), and could fail CI by chance.

**Test.** `a_command_that_made_its_own_key_never_says_that_it_was_done_already`, which fails without the fix. **Cost.** None.

**What was tried to break it.** On real processes, 80 payments met slow syncs and a leader that was killed or paused, and 400 more waited in crowds of 200 for a shard that had lost its majority. Each said "paid", and was made once.
Of 400 in such crowds from the last release's command, one said "already paid".
