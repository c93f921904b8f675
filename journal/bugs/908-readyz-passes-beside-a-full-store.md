# 908. `/readyz` passed while the store refused every write

**Found by** an outside stress test of `7e23de0a`, on MinIO.

**How it showed.** On a ledger that only answered reads, `/readyz` and status still passed 30 s after the store had filled up. Stopping one follower, as the probe allows, then stopped all payments and reads.

**Cause.** A node's check of the archive read one object, until some write had failed. The census took that for an archive that can stand in.

**Fix.** Every check stores a trial mark, through the code that stores a real one: a conditional write under `marks/logs/`, the listing that confirms it, and a read. It also waits for the test of conditional writes, as a real mark does.
So a full store, a permission that is missing for one prefix, and listings that fail or are over 3 s late all fail `/readyz`, and show as `archive_down`.
A node whose check fails only at the write still knows that the archive is its own, and so may be given replicas.

| what lost, on paper | why |
| --- | --- |
| A conditional write of an object that exists. It leaves nothing behind. | A store may refuse the condition before it looks for room. |
| A write only when a census asks. | The census would wait for three requests in turn, and has 1.5 s. Status and `archive_up` need the answer too, and a monitored cluster asks for those all the time. |
| Replacing one object. | It tests neither the condition nor a folder's hard links, and MinIO slows down as one object gains versions. |

**Cost.** Each node sends a write, a listing, a read and a deletion more every 3 s. At S3's list prices that is about $9 a month for each node. Each process leaves up to 32 small objects under `marks/logs/probes/`,
and a versioned bucket keeps a version and a marker for each trial until a lifecycle rule expires them.

**Test.** `readyz_fails_while_the_store_refuses_any_request_that_a_log_mark_takes` failed on `7e23de0a`.

**What remains.** The word is up to 3 s old, as the deploy guide says. No check reads each group's own newest mark, so damage to one shows only at that group's next election or outage. `known_bug_908_*` shows that, and is expected to fail.
