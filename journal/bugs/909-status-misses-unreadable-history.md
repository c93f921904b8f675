# 909. Status said "All is well" while history could not be read

**Found by** a review of faults in ordinary use, with history in a cold storage class, where a HEAD succeeds and a GET gets 403.

**How it showed.** Old keys and statements got 503, and status had no finding.

**Cause.** A node noted only files that were missing or damaged, and only when a key was looked up. A statement or a replay of the feed noted nothing at all, and the look for a shard's newest files was a HEAD.

**Fix.** Every failed read is noted, whoever asked for it. A missing or damaged file is named at once. After any other error its files are suspects: the next review reads each again, and names those that still fail while the archive itself answers.
So neither an outage nor one throttled request becomes `archive_file_lost`. The look for the newest files reads a byte.

**Test.** `status_names_history_that_the_store_will_not_give_until_it_does` failed on `7e23de0a`. No test covers the feed's replays, or a damaged file that only a statement meets.

**What remains.** A missing file that only a caller's cursor names is not noted, since a caller can make one up. It is named once a key, a first page or the feed needs it.
