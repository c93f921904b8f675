# 23. The binary port took keys that HTTP could not name

**Found by** the review of `c61c1d0`.

**How it showed.** A gate's token paid a fare and opened eight holds of 31 days, under UUIDs of version 4. An admin's look-up, refund and releases all got 400, and the rider could open no other hold.

**The cause.** A key was checked only when it was read from text. A frame may hold any 128 bits.

**The fix.** A leader refuses a key that is not a UUIDv7, if it is new. To refuse it at admission would have denied an earlier payment's retry its first outcome, and its caller might then have paid again under another key.
Wherever text names an earlier transfer or hold, it is read as a `UsedKey`, which is any UUID.

**The tests.** `crates/pennyrail/tests/processes/keys.rs`. One of them restores a backup that the last release wrote, with such keys in it.

**What it cost.** A caller of the library that makes its own keys must now make UUIDv7s. A look-up or a release with a wrong UUID gets 404 and not 400, and a refund or a capture with one is rejected.
While the last release leads a shard, that shard still takes such keys.

**What was tried to break it.** The second test retries the old payment, which must be replayed and not refused.
A second reader read the path of a key that is below its payer's floor, which is refused only after its look-up has found nothing, and found no fault.
A third sent keys of every version and variant to three nodes with four shards, dated now, below the payer's floor, months back and an hour ahead. Each went as a payment, a payment with a fee, a hold, a capture and a refund.
All 1,260 that were not UUIDv7s were refused as invalid, as were the keys of all zeros and all ones. The 15 others got outcomes.
