# 510. A backlog that outgrows a shard's memory still cuts the rate

**Found by** reading the fix of [353](353-a-long-overload-cuts-the-rate.md). It is open.

**How it shows.** In the simulator, a shard at its limit on remembered records looks waiting keys up as before. It was not run on real processes.
By the limits, a node of 16 GB remembers 11 million records, which is about 16 s at 350,000 payments a second. So this needs no short `--retry-window`.

**Cause.** Such a shard must forget, and so raises its payers' floors above keys that still wait.

**What is left to try.** A leader could keep a Bloom filter of the keys that it forgets, at a fiftieth of their memory. It would have to give an `Absence`, where a mistake pays twice.
Or the clients could send each payer's keys in order, which needs no look-up at any age.

**A lead on memory.** With month-old keys, independent testing saw nodes reach 320 MiB under `--memory 256MiB`, where `158f405f` reached 260. It was not reproduced. By reading, such keys make a shard remember up to its limit,
whose least value of a million records is a third of so small a node. A lower limit would bring this bug on sooner.
Keys that are over an hour old now count as fresh, so they lengthen nothing: see `keys_that_are_older_than_any_backlog_keep_nothing_in_memory`. The memory was not measured again. The archive's cache of up to 128 MiB does not follow `--memory` either.

**Test.** `known_bug_510_nor_do_they_at_a_shard_that_has_no_room_to_remember`.
