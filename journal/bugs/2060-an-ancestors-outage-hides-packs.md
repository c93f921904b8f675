# 2060. An ancestor's outage hid a restored cluster's own packs

**Found by** independent testing of old keys, packs and the index, on `0765af22`. **Fixed.**

**How it showed.** Eleven days after a restore, with the old archive down, a key that the new cluster had paid got 503, and status named sound files as lost.

**Cause.** The reader gave an ancestor's error before it had tried any pack.

**Fix.** It keeps that error until it has tried the packs of every archive that did answer. The error is still given in place of "missing".

**Cost.** None. The first read of a day's packs still waits for the ancestor to fail.

**Test.** `an_ancestors_outage_hides_no_pack_of_this_archive_and_makes_no_file_missing`, which was seen to fail without the fix.
