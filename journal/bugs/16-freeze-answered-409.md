# 16. A 409 to a freeze or a thaw was not final

**Found by** the review of `c61c1d0`.

**How it showed.** A freeze was committed, its leader died, somebody thawed the account, and the node's own retry got 409. And a thaw that named a version which the account had yet to reach got 409,
but a late copy of it was applied once a freeze had made that version.

**The cause.** The change was sent blind. An account remembers only its latest change, so "another version" could mean "not yet", "never", or "already, and by you".

**The fix** is in `client::Session`, which the HTTP API uses too. It first reads the version, with a change that names one which no account reaches, and so needs no new operation or scope.
If the account is below the named version, nothing more is sent. If it is past it, no copy can be applied. Either way a 409 is final. If it is at that version the change is sent, and should the account then
turn out to be two or more versions on, the answer is "unknown".

Versions only rise, so a leader says without a log entry that the account has reached the named one. Only "not yet" and "no such account" need an entry.

**The tests** are in `crates/pennyrail/tests/processes/freezes.rs`. The checker no longer lets a request that was refused explain a version,
and accepts "unknown" only where a later change was asked for.

**What it cost.** A change takes two round trips, and one commit. One that two rivals overtake between those gets 503 where it got 409, and its repeat gets the 409. A caller built with the last release's library still sends blind.
The Python and TypeScript packages had the same fault above the nodes, which is [bug 82](82-the-packages-refusals-are-not-final.md).

**What was tried to break it.** A second reader went through each answer to the read and to the change, and found no way to a 409 that is not final. At first the read took an entry too, so the case that first showed the bug lost its leader
during the read, and staged nothing. It now runs as it is, and its freeze gets "unknown". `a_change_from_the_present_version_takes_one_entry` keeps it so.
With either of the checker's two new rules removed, that rule's test fails.
A third reader went through the read at a deposed leader, and ran only that case. Such a leader can say only that a version has been reached, and the 409 then comes from the change's own entry. At worst it is "unknown" where it could have been a 409.
