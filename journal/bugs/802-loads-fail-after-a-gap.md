# 802. After a salvage without a file that had a load's keys, no load can pay

**Found by** independent testing of the fix of bug 555: `scripts/salvage/load_after_gap.py` and `scripts/salvage/refill_after_gap.py`. No money is lost.

**How it shows.** Each later `load --balance` of that currency ends in "try again", even for other accounts. If the file had a failed refill's notes, each later `cashiers` levels the cashiers and then exits with 1.

**Cause,** by reading. All loads share the series of keys that fill the distributors, and look them up first. Their exemption from undecided keys changes a look-up that ends, and one that leads into a missing file never does.

**Not tried.** A node cannot tell a file that is gone for good from one that will be put back, and to pass over the second could pay an account twice. The salvage would have to log the files that it gave up, which takes a new format. [Bug 557](557-a-rewind-into-a-missing-file.md) needs the same.

**Test.** `known_bug_802_*`.

## In format 6

**Fixed.** The restore lists the files that the salvage lacked, and a load's look-ups pass over those: [the decision](../decisions/given-up-files.md). The test is `loads_and_refills_need_no_file_*`.
