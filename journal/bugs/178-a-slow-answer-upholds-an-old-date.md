# 178. A slow answer upheld a date from before a freeze

**Fixed where one peer answers quickly, and open where all are slow.** Entries were dated early by the length of a short freeze. No balance was wrong.

**How it showed.** Seed 2182 of `--faults clocks` dated a payment 230 ms before its call, where the simulator allows 225. Only the leader's clock was wrong, so the run is within the fault model. Later changes of timing took that seed elsewhere.

**Cause.** The leader was suspended for 267 ms, and its wall clock was stepped meanwhile, so its last date had lost that span. It checked the clocks. In milliseconds of the run:

| source | the time |
| --- | --- |
| its wall clock | 9,463 |
| its last date, run on | 14,825 |
| an answer over a stalled link | 14,823 to 15,093 |
| a quick answer | 15,065 to 15,093 |

With one wrong clock of three, the majority's bounds are as wide as the slower answer. A node keeps its last date, or its wall clock, if that fits those bounds. The quick answer refuted the date, and was ignored.

**Fix.** No message changes.

- A node's own time must also be no more than 50 ms behind any answer that matches the majority's bounds. Otherwise it dates by their late end. This alone mends the seed, whose trace is the same up to that check.
- An answer that is newly over 250 ms ahead makes entries wait for the rest of the check. Any other packet did so already. Without this, a leader that was frozen with both clocks dated entries while it waited for the slow answer.

**Price.** Beside one clock that is a little ahead and one slow answer, a leader whose own clock is right dates ahead until its next check, by that round trip at most. It cannot tell this from a freeze.

**Tests.** The two in `crates/sim/tests/suite/hold_clocks/slow_answers.rs` fail without the first rule, and the second also fails without the other.

**What is left.** With both clocks frozen for 300 ms and both peers stalled, a payment that came as the stall ended was still dated 300 ms early. Those from 100 ms later on were right.
Counting at most 50 ms of a round trip in what is known of a peer was tried, and changed neither result.

`sim trace 299 --faults clocks` also still fails, with the same trace on `a31f1d68` plus this fix as on builds without it. It was the only failure among seeds 0 to 1,499 and 2,000 to 2,199.
Two clocks of five are wrong, so it is within the fault model. The wall clock of `n0` is 372 ms behind, and all packets to it are stalled for 2.8 s. A payment 320 ms after that stall is dated 333 ms early.
The likely cause is read from the trace, and not proved: a late check ends on the first stalled answer, `make_do` goes by the node's own clock, and the next check waits half a second for a silent peer.
Entries do not wait with it, since `begin_check` has already counted the later clocks as known.
