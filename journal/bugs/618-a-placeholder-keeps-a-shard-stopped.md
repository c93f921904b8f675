# 618. A placeholder kept a shard stopped with every node up

**Found by** independent testing of the log marks on real processes.

**How it showed.** A shard split while a zone was away. The archive failed, and the zone came back. The new half served nothing until the archive was back too.

**Cause.** A node made no replica until it had found its cluster's archive. A placeholder is a voter from the start, so its shard lacked one.
That was only our first guess. A waiting winner also invited nobody, and a blank replica [could not endorse it](619-an-old-node-never-endorses.md).

**Fix.** A node makes a placeholder without that, unless it has found another cluster's archive. If such a node is thrown away, the shard has what it had before. A winner that waits invites its silent voters.

**Test.** `a_shard_made_while_a_zone_was_out_serves_without_the_archive_*` failed without it. The script is `scripts/stand-ins/placeholder.py`.

**Cost.** None.
