# Patching a copy that is spoiled after the seal

**Problem.** If a closing parcel failed its digest, the whole range was copied again while nobody served it. For a large shard that outlasts 2 s ([bug 28](../bugs/28-sealed-range-behind-a-cut.md)).

| option | verdict |
| --- | --- |
| Make the checksum as the parcel is packed, and check it as it is applied | Not built. It only narrows the time in which damage goes unseen. |
| Keep the copy as it was before the closing parcel, and ask for that again | Not built. Every seal would pay for it, and the giver may send the same bad bytes. |
| Send all the buckets that differ in one parcel | Not built. A busy merchant's bucket can be larger than any frame. |
| Walk the frozen records again, and pass over the buckets whose digests agree | **Chosen.** It is the old second copy with fewer buckets, whatever the damage was. |

The receiver answers a sealed giver with each bucket's digest, which the store keeps anyway. Each `PackPatch` names the sound buckets, so no snapshot has changed. The receiver's `Patch` is an `Import` that does not begin by dropping everything.

**Safety is as before.** The closing parcel still carries the digest of the whole range. A wrong list of buckets, or two leaders that hear of the upgrade at different moments, only spoil the copy once more.

**What is left to copy** is the damaged bucket, and those of the changes after the damage. So it follows the closing parcel, and not the shard, but a seal with thousands of scattered changes can still leave a large part of the range. We have not measured that on real processes.
A giver's new leader knows no digests, and copies every bucket that the walk has yet to reach.

**Cost.** Two steps and one answer in format 5. The answer takes up to 80 KB, and a step 16 KB. A handoff with no damage uses neither.
