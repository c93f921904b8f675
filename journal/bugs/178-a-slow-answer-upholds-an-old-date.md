# 178. A slow answer upheld a date from before a freeze

**Fixed, unless two checks in a row get only slow answers.** Entries were dated early by the length of a short freeze. No balance was wrong.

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

**Tests.** The first two in `crates/sim/tests/suite/hold_clocks/slow_answers.rs` failed without the first rule, and the second also without the other.
With the rules below they pass when either is taken out, so neither has a test of its own in that file.

## When all peers are slow

Two runs still failed, for different causes. Counting at most 50 ms of a round trip in what is known of a peer was tried, and changed neither.

| run | cause, from a print of the leader's clock at each turn | rule |
| --- | --- | --- |
| Seed 299 of `--faults clocks`, 333 ms early | A late check ended on its first answer, which took 690 ms. The leader's wall clock was 372 ms behind, and fitted it. The next check waited for a silent peer, and entries did not. | An answer that took over 200 ms makes the check begin again, once. |
| Both clocks frozen for 300 ms, and both peers stalled | The slow answers were a wrong guess: no check was open. The payment overtook the stalled packets. The uptime showed the freeze, but was read only if another clock had moved. | A suspension that the uptime shows makes entries wait for a check. |

Each of the last two tests in `slow_answers.rs` fails without its rule, and each rule has a planted bug. Seeds 0 to 499 of `--faults clocks` pass.

Two options were rejected without a run. Refusing every slow answer would stop a cluster whose links are always slow. Dating by the late end would put a right leader ahead by the length of any stall.

**Price.** A node with a peer over 200 ms away may ask twice for each check. Entries that wait for such a check wait for the second too.

**What is left.** The second check takes any answer. If its answers are slow too, a clock that is behind by less than their delay, and under a second, still fits them. This is read from the code, and no run has shown it.
