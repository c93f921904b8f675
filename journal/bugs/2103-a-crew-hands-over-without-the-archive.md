# 2103. A crew's leader handed over into an election that needed the archive

**Found by** independent testing with a record of requests, on real processes. No answer was wrong.

**How it showed.** One node of three was recorded as out, and the archive failed. One statement made the leader hand over, and the shard paid nothing until the archive returned.

**Cause.** The follower's report that it reached the archive was seconds old.

**Fix.** A crew's leader that lacks the archive keeps the lead, unless its node is leaving, or has been cut off for 30 s while another node had the archive.

**Test.** `crews::a_crews_leader_keeps_the_lead_*`, which fails with the planted bug `crew-hands-over-without-the-archive`. In the script that found it, the longest gap is now 0.1 s.

**Cost.** If only that leader lacks the archive, reads of history fail for up to 30 s while a voter is out. A slow leader stays that long too.
