# 929. A restore looks for every file ever written

**Found by** a study of how `7e23de0a` scales.

**How it shows.** With 3,600 files of history a restore took 21.2 s, against 2.6 with `--skip-history-check`, in one run. That is about 190 files a second, so a year of history would take days.

**Cause.** `crates/archive/src/completeness.rs` checks every file, 16 at a time, before the cluster is founded.

**Open,** with no test. The new cluster could serve first, and check in the background.
