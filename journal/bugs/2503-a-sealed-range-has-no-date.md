# 2503. A waybill's time left out a range that was sealed

**Found by** `salvage` 91000609, among [fresh seeds](2502-fresh-seeds-of-format-7.md). It broke promise 40. **Fixed.**

**How it showed.** A cut had a record that was dated after its waybill's time, so `roll --until` could keep it.

**Cause.** The steps of the clocks in that seed only made the nodes' dates differ by some tens of milliseconds. The cut fell between a merge's seal and its activation, and so took that range from its giver.
A waybill's time covers each shard's present. But a giver that has sealed all its keys has no present, and a split's giver has only that of the half which it keeps.

**Fix.** A stand has the later of the shard's present and its sealed range's.

**Tests.** `a_shards_latest_date_covers_the_range_that_a_cut_takes_from_it`, and the seed.

**Cost.** None.
