# 143. A folder of an old format was refused

**Found by** a script that stored data with `c61c1d0`, and opened it with `7ef9068b`.

**How it showed.** A node on a folder of format 1 stopped, and advised an upgrade "through the releases in between". One of format 2 would have done so from format 4 on.

**Cause.** `startup/src/lib.rs` asked whether the build could *write* the folder's format, though it only had to read it. The test of the samples gave its node a wider range of formats than any real build has, and so passed.

**Fix.** A folder is refused only if its format is too late. An earlier one is [raised as the node starts](../decisions/old-formats.md).

**Tests.** In `crates/pennyrail/tests/processes`, `samples.rs` opens every sample with the build's own range, and starts the real program on each. `migration.rs` starts it on whole clusters that the builds of formats 1, 2 and 3 left.
`upgrades.rs` has the node whose peers still run. The planted bug `old-folder-is-refused` puts the gate back.
