# 398. `sleeping-leader` failed once on a starved host

**Found by** the drill at full size with seed 5883, on `158f405f`. It has not been reproduced or explained, so no test shows it.

**How it showed.** Calls went unanswered and work was left behind, with no wrong answer. The host withheld over half of the CPU, and the generator lagged by minutes.

**What was tried.** The same seed passed on a quieter host. It also passed with `--scale 0.1` on four cores beside a compiler, where the longest wait was 1.5 s and the generator lagged by 1.1 s.

**A lead.** Keys that wait for minutes would have met [bug 353](353-a-long-overload-cuts-the-rate.md).
