# 1321. A large cluster's last holds are late by an outage

**Found by** a second reading of the fault model, which listed it as beyond any design.

**How it shows.** Eight holds of 20 s are opened 100 ms apart, and the power then fails for 30 s. Among 3 or 7 nodes all have ended 3 s after it is back. Among 12, two are still held.

**Cause.** A hold counts no reboot until a look at the store has followed it, which [bug 178](178-a-slow-answer-upholds-an-old-date.md) needed. Only up to seven nodes wait for that look, and for 200 ms at most.

**Fixed in part.** Among up to 100 nodes, every opening now waits for a look. A node pauses 10 ms between looks for each seven nodes, so that a cluster makes no more than one of seven did: 700 a second.
Sharing a scout's look lost on paper. An opening would wait for the scout's current look and its next, and for a second and a half whenever that scout died.

**Cost.** [Bug 928](928-each-hold-waits-for-the-store.md) now reaches those clusters: an opening takes a look and up to one pause longer, and each look takes about 2 ms of a core. A hold no longer needs a second entry there.

At full size, on `4c9e11b8`, the rush's p99 while moving was 41 and 38 ms, with the host's wait at 23 and 7 s. `b3e6f29b` had 27 to 39, in other runs. The p99 of its quiet first seconds is 20 to 26.
Beside the slow store, those seconds of `zone-out` had a p99 of about 130 ms, since 2% of the writes are holds. So **with a real store, this fix decides the p99 of a ledger that opens many holds.**
It was nearly undone for that. It stays because a late hold breaks promise 25, and a slow one breaks none. `MAX_NODES_THAT_LOOK` of 7 would undo it.

**What is left.** Larger clusters, and a look that takes over 200 ms.

**Tests.** `it_makes_none_late_among_a_hundred_nodes_or_fewer` has the story that was expected to fail among 12. `known_bug_1321_*` now has 101.
