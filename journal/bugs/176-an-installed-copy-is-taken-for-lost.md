# 176. A copy that had been installed was taken for lost

**Fixed.** It cost time, and never an answer.

**How it showed.** A change to the timing of the simulator's clients failed `a_copy_that_has_arrived_is_not_taken_for_lost`, with a spare whose disk took 358 ms. The learner restored its snapshot, was removed as one that "makes no progress", and was copied again.

**Cause.** A member reports a snapshot through Raft, and so only after its log is synced. A repeat of the last slice that came before that sync was answered at once, with "no such copy".

**Fix.** Until that sync, the member answers a repeat as it did while the file was being written. No message changes.

**Test.** `a_copy_that_is_installed_and_not_yet_reported_is_not_taken_for_lost`, in `crates/sim/tests/suite/catching_up.rs`, tries 800 delays. Only a few meet the race, and which do depends on the rest of the timing.
