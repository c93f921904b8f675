# Where the tests' time went

**The problem.** At `7ef9068b`, `cargo test --workspace` took over 35 minutes on two cores, and CI 27 on 32.

**What we measured.** Each test ran alone in a process, five at a time on four busy cores.

| program | tests | wall s | CPU s | where it goes |
| --- | --- | --- | --- | --- |
| the simulator's | 477 | 2,211 | 1,815 | Three tests take 550 s of CPU, and the 387 quickest 183 s. |
| `processes` | 256 | 1,235 | 288 | Waiting for real timeouts. |
| `drills` | 14 | 210 | 124 | The length of their loads. |
| `stores` and `clients` | 72 | 258 | 185 | Two tests compile an S3 server. |
| all others | | about 165 | about 120 | |

Cargo runs test programs in turn, so each of the simulator's 34 left most cores idle while its longest test ran. CI also ran its ignored tests and four drills in turn.

**What we chose.** The simulator's tests are one program. About 190 tests are `#[ignore = "long"]`: those over 2.5 s of CPU in the simulator, and over 4.5 to 9 s on real processes.
The default command keeps every script, the seeds that once failed, and a drill of the wallet. CI runs every ignored test whose name lacks `by_hand`, in five stages on cores of their own.

**What we did not build.**

- More threads than cores would hide the waiting, but many of those tests have limits of time.
- A Cargo feature for long tests would build the test programs twice.
- A list of long tests in CI's script would miss a new one silently.

**The result**, once each, on `3a74338b`. The changes were not timed one by one.

| | before | now |
| --- | --- | --- |
| `cargo test --workspace` on two cores, once built, beside a full machine | over 35 minutes, with its build | 9 min 32 s |
| CI on 32 cores, from a fresh clone | 27 minutes | 13 min 7 s |

The first has little to spare under its 10 minutes: `processes` takes 209 s and the simulator 132. In CI the release build takes 421 s and the four drills 366, and every other stage ends sooner.

**Weak tests.** Six tests of known bugs passed whether or not the bug showed. The four simulated ones now try seeds until one fails, since a pinned seed changes its course with any change of code.
The two on starved processes expect their miss, so they would fail on a machine that is fast enough to keep the promise.
