# 929. A restore looks for every file ever written

**Found by** a study of how `7e23de0a` scales.

**How it shows.** With 3,600 files of history a restore took 21.2 s, against 2.6 with `--skip-history-check`, in one run. That is about 190 files a second, so a year of history would take days.

**Cause.** `crates/archive/src/completeness.rs` checks every file, 16 at a time, before the cluster is founded.

**Fix.** A restore looks for the newest 256 files, and 16 more for each shard, by their links' times. An old copy of an archive lacks those first.
The new cluster already read every inherited file, the newest first, to build its index of searches, and kept its place and the lost files in the index's state. That now begins as soon as the first shard has a leader, and status names what it finds.
So there is no second walk, and no new state. Promise 22 changed with it.

**Cost.** An old file that is missing no longer stops a restore, and is named only when its turn comes. The index reads whole files, two at a time, and first walks every fork, so for a busy year that is weeks. A key that needs the file names it at once.

**What lost,** by argument. To check the last day's files would take 9 minutes for 12 shards. A walk of its own in the background would be ten times quicker, but needs its own record of progress.

**The test** is `a_restored_ledger_serves_at_once_*`. [The measurements](../decisions/packs.md#a-years-archive) compare a day with a year.

## Lost objects of the shipped log

No node noticed that a waybill or a segment was gone, so every roll failed until each shard's next copy, up to 20,000 waybills later.

**Fix.** The node that writes the waybills checks all that a roll needs, 30 s after it has taken charge and then every 15 minutes. Each trail that needs a lost object gets a fresh base. `the_log_begins_afresh_once_it_has_lost_a_segment` shows it.

**Cost.** Up to 20,000 reads for each check, four at a time. A segment is only looked for, so damage within one still goes unnoticed.
