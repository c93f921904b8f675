# A quicker first run

## The problem

On two cores the README's commands took 14 and 31 minutes at `7e23de0a`. The demo was a release build with link-time optimisation, and the
tests a development build, so they shared no compiled code. The aim is 8 minutes for the demo, and 20 for both.

## What was tried

All times are of one run, from nothing, on two cores of a machine whose other 30 were saturated. So they are long, and not comparable with the two above.

| step | wall | CPU |
| --- | --- | --- |
| the program, in the tests' profile, with line tables | 534 s | 1,026 s |
| the demo itself, which passed in that profile | 64 s | 70 s |
| building the tests after it | 615 s | 1,191 s |

One profile was not enough. Cargo gives a dependency the features that the whole command needs, and `--workspace` with the tests' dependencies
changes four: `memchr`, `once_cell`, `scopeguard` and `tokio`. Nearly every crate depends on one of those. So the program has a feature `like-tests`, which
asks for the same, and `cargo demo` turns it on. `cargo tree` then shows no dependency that differs.

Making those features the default was rejected, since tokio's `test-util` would be in the installed program. Cargo's own unification across a workspace is not stable yet.

Line tables were then turned off for development builds. Its gain was not timed.

## What is left

The aim is missed: the demo took 10 minutes, and the tests 10 more before they began to run. The largest units were `node` (82 s), `server` (76), `drill` (64),
`http` (56), `aws-lc-sys` (50) and `ledger` (50), and each of ours is compiled again for its unit tests. Untried: no optimisation for cold dependencies, and one binary for the small suites of tests.
