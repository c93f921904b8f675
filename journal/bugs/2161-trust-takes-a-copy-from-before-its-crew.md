# 2161. `trust --lost` took a copy from before its crew's term

**Found by** a scene of the outside check, which [was then changed](../verification/test-changes-format-6/outside.md). It takes a false word, but the archive could show that.

**How it showed.** A crew confirmed a payment. One member was lost, and the other went back to a copy from before the crew's term. `trust --lost` took the copy for that member, and the payment was lost.

**Cause.** Nothing compared the replica's term with the crew's.

**Fix.** A stranded replica that lacks a voter reads the newest mark. If it is in a crew of a later term than its own, it is an old copy, which status shows and `trust` passes over. A crew is now recorded only once each member has synced its term.

**Test.** `lost_members::trust_passes_over_a_member_of_a_crew_*`, which fails with the planted bug `crews-term-exposes-no-copy`.

**What is left** rests on the operator's word: a copy from within the crew's term, one that has heard of that term from another voter, and a `trust` while the archive is away.

**Cost.** One reading for each replica that waits for a voter after a power cut.
