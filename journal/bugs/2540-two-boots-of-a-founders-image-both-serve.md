# 2540. Two boots of a founder's image both served

**Found by** independent testing of the core, on `9d20bb0e`. No release had it. **Fixed.**

**How it showed.** A restore's first folder was imaged before any node had joined, and booted in two networks that shared one archive. Each copy took in two new machines, and a balance was spent in both.

**Cause.** The [fix of bug 2421](2421-a-reboot-while-founding-needs-trust.md) let a rebooted founder vouch for itself if no node had joined. Both copies read that, and nothing made them take turns.

**Fix.** The founder now writes `leases/joined` itself, with its boot, and only if the note is absent. It adds no member until that has succeeded. A founder that finds another boot there is unvouched, and waits for `trust`.
That also stops a copy beside an original that never rebooted. Joiners write nothing any more, so the cause of [bug 2500](2500-a-joiner-leaves-no-note.md) is gone, and its fix with it.

The first version asked for a second claim when a trusted founder lost its learners, and so undid the `trust`. `restores::a_load_goes_on_*` showed that.

**Tests.** `status::nor_does_a_founder_grow_*` on real processes, and the model's `AnyBootMayGrow`. The simulator answers the claim at once unless the store has a fault, and has no second boot of one folder.

**Cost.** One write to the archive before a new cluster's first replica is copied. A joiner makes two readings fewer.
