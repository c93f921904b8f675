# 2500. A node joined without leaving its note, and a balance was spent twice

**Found by** independent testing of [the fix of bug 2421](2421-a-reboot-while-founding-needs-trust.md), on `c902c600`. No release had it. **Fixed.**

**How it showed.** A new node's `--join` named a node of another cluster too, which answered first. Later the founder's first folder was put back. It vouched for itself, and stopped the shard beside two sound disks.
With a store that held up the first file of history, it served beside a new machine, and a balance was spent again.

**Cause.** The archive writes `leases/joined` only when it is asked for its own cluster. The node had asked for the other one, kept the answer, and then joined its own without asking again.

**Fix.** An answer lets a node join only the cluster that it was asked for.

**Cost.** Such a node asks the archive once more.

**Since then** the founder writes that note itself ([bug 2540](2540-two-boots-of-a-founders-image-both-serve.md)), so this fix and its test are gone. The model's `GrowthLeavesNoNote` has the mistake.
