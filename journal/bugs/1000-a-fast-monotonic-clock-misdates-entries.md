# 1000. A fast monotonic clock misdates entries

**Found by** the fuzzer of dates that was written for bug 830, in a few of 8,000 runs.

**How it showed.** The leader's wall clock was behind and its monotonic clock three times too fast, while the third node was stalled. An entry was dated 1.2 s after its answer. Others were early.

**Cause.** With every wall clock behind its count, the leader dated by where the *faster* of its clocks had taken that count. And entries waited out an uncertain date by the monotonic clock alone.

**Fix.** It dates by the slower, and entries wait out the rest. That wait must pass on both clocks.

**What lost.** To wait until the date itself had advanced. A date from a store that tells whole seconds goes back at each look, so an opening took over 3 s and a test failed.

**Test.** Seed 4421 of `one_wrong_clock_dates_nothing_early_among_pauses_and_stalls` failed without the first fix. `a_command_waits_out_an_uncertain_date_on_both_clocks` has the second.
