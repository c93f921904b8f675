# 1082. The simulated store panics when a reverted machine repeats a file's id

**Found by** seed 3 of `reverts`, at `389f6dc6` and at `f9baa29a`: "file 516161b945a948dd was written twice". It is fixed, and was in the simulator alone.

**The cause.** A machine that is reverted with its memory repeats its random draws, and so the ids of its files. The real store never replaces a file: `Archive::write` creates it only if it is absent, and gives `Error::Taken` if the one there has other bytes. The leader then collects again, under a new id.
The simulated store refused in the same way only in stories whose invariants are void, which those of `reverts` are not.

**The fix.** It also refuses a taken name from a node that has been reverted. From any other node, that is still a panic.

**What differs.** The real store accepts a repeat with the very same bytes, and stores the mark and the other files of a write that has one taken name. The simulated one refuses the whole write.

**Test.** `what_was_confirmed_outlasts_a_reverted_machine_or_zone`, unchanged, failed before and passes now.
