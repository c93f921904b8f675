# 2421. A reboot while founding or restoring needed `trust`

**Found by** a review of the known issues, which had it as a limit. **Fixed in part.**

**How it showed.** A machine ran `init`, and rebooted before the others had joined. Its shards elected nobody, though they had confirmed nothing.

**Cause.** A short roster was never unanimous, since the founder's folder from that moment is the same when it is put back a year later.

**Fix.** The first node to join creates `leases/joined` in the archive, before it joins. A rebooted founder that is still alone asks for that note, and vouches for itself if there is none. It welcomes nobody until it knows.
An archive with no `leases/founded` is an earlier version's, whose nodes left no such note, so it counts as joined.

A short roster is also unanimous if it is most of a full one, and its candidate's log has no longer one. One of its voters is then sound, and would hold the entry that made it longer, or else a mark has that. `crates/model` has these rules. The note is now [the founder's own](2540-two-boots-of-a-founders-image-both-serve.md), and [a pending promotion](2501-a-power-cut-at-the-third-promotion.md) no longer stands in the way.

**What lost,** on paper. The founder could store a mark before its first payment. No existing cluster has one, so each new one would need a flag, and every founding would wait for the store.

**What is left.** From the first join until a majority has been promoted: well under a second with three replicas, and with five until a third node starts. `known_bug_2421_*` is expected to fail.

**An attempt on the rest.** To let any roster of two or more be unanimous would end it for two of five. The model refutes that (`AnyShortRosterIsUnanimous`): both may be old copies, and the other three may have served with every vote, and so left no mark.
A second note, written before the first call is served, would make it safe on paper. It was not built, since the first note has already spent a balance twice, in two ways.

**Tests.** `founding::*` and `restores::the_first_machine_may_reboot_*`, and on real processes `status::a_founder_that_has_rebooted_*`. Those in the simulator failed without it.

**Cost.** Two more readings when a node joins, and one write for the first.
