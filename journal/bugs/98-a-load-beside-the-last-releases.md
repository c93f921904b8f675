# 98. A load that overlaps one of the last release's funds accounts twice

**Found by** a tester of the fix of bug 73, on real processes. It went with [the end of formats 1 and 2](../decisions/old-formats.md): that program is unsupported.

**How it showed.** The programs of `c61c1d0` and of this release ran the same load of 50,000 accounts at once, with no fault. Both succeeded, and up to 802 of 1,000 sampled accounts held twice their balance (D27), in 3 runs of 3.
Two loads of this release, or one of each in turn, paid nobody twice.

**Cause.** The last release pays under random keys, which is [bug 7](07-load-funds-twice.md). Its own documents forbid loads that overlap.

**Why no fix is possible here.** It reads an account, and later pays it from an ordinary account under a new key. If this release has funded the account in between, that payment is, byte for byte, a customer's, which must be carried out.

**Its test** showed only what that program does, and was deleted: `known_bug_98_a_load_funds_no_account_that_a_load_of_the_last_release_funds_meanwhile`, in `crates/client/tests/scripted_node.rs`.
