# 551. A file that cannot be read keeps a salvage from finishing

**Found by** reading the fix of bug 307.

**Cause.** An error such as `EIO` was taken for a store that is away, which is worth another run. On a bad sector every run failed, after the halt.

**Fix.** A file that fails twice, while the store gives its owner's object, is passed over and named. A restore refuses that backup unless it is told otherwise, so a passing error costs one more run.

**The test** is `a_salvage_finishes_though_every_read_of_one_file_fails`. The script is `unlinked_file.py --unreadable` in `scripts/salvage`.
