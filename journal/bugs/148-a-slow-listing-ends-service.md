# 148. A versioned or slow archive ended service

**Found by** a review of `7ef9068b`, on real processes.

**How it showed.** Each shard stored a mark and deleted the one before, every 10 seconds. A versioned bucket keeps a marker for each deletion, and the listing of `marks/` passes over all of them. After two days of 16 shards on MinIO
it took over 5 s. No new leader archived anything then, and after a power cut none served. A store that took 2.5 s for each request did the same, since the listing came after another request.

**Causes.** The work grew with the ledger's age. And one timeout covered a task of several requests, which was then begun again under the same limit.

**Fix.** [Marks are filed by prefix, and never deleted](../decisions/marks-layout.md). Time is limited for each request. One that is given up goes on in the background, and if it succeeds, the next of its kind gets twice as long as it took.
That covers the check of the archive, the probe, the look for the owner at joining, the marks, the search for the newest backup, the list of revocations, and reads of history.

| what lost, on paper | why |
| --- | --- |
| A longer timeout. | A hung store would be noticed later, and some listing is always longer. |
| Double the timeout after each failure. | After a long hang the last attempt waits for minutes on a dead connection, though the store is back. |
| Take the late answer. | It may be from before the leader that would use it was elected, and so lack its predecessor's marks. |
| One measure for all requests. | A quick read of the owner would undo what a slow listing had taught. |

**Measured,** with one node and four shards at 10 s for every request: no payment failed, status stopped reporting the archive within 31 s, a backup took under 55 s, and each busy shard wrote a file about every 40 s.
A statement that needs a file which is not cached gets 503 until three requests have ended.

**Tests.** `crates/archive/tests/stores/marks.rs` counts requests, `crates/archive/src/timeouts.rs` has the timeouts, and `crates/archive/tests/stores/minio.rs` runs on a versioned bucket.
`a_shard_serves_after_a_power_cut_though_its_archive_is_slower_than_a_nodes_first_timeout` runs on real processes.

**What remains.** A write gets 30 s however slow the store is, and a part of a backup 30 s for two requests. So backups fail from 15 s a request.
