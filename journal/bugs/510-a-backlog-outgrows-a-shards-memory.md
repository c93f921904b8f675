# 510. A backlog that outgrows a shard's memory still cuts the rate

**Found by** reading the fix of [353](353-a-long-overload-cuts-the-rate.md).

**How it shows.** In the simulator, a shard at its limit on remembered records looks waiting keys up as before.
By the limits, a node of 16 GB remembers 11 million records, which is about 16 s at 350,000 payments a second. So this needs no short `--retry-window`.

**Cause.** Such a shard must forget, and so raises its payers' floors above keys that still wait.

A split does the same at any size of memory, since it forgets seven eighths of the moving records to lighten its copy. So the splits that were meant to end an overload made it last.
On real processes the rate fell to 30,000 a second, a tenth of what it had been, and keys waited for 84 s.

**Fix.** From format 6, a bucket keeps [fingerprints](../decisions/waiting-keys.md#fingerprints) of the keys that it forgets while callers have a backlog.

**A lead on memory.** With month-old keys, independent testing saw nodes reach 320 MiB under `--memory 256MiB`, where `158f405f` reached 260. It was not reproduced. By reading, such keys make a shard remember up to its limit,
whose least value of a million records is a third of so small a node. A lower limit would bring this bug on sooner.
Keys that are over an hour old now count as fresh, so they lengthen nothing: see `keys_that_are_older_than_any_backlog_keep_nothing_in_memory`. The memory was not measured again. The archive's cache of up to 128 MiB does not follow `--memory` either.

**Tests.** `nor_do_they_at_a_shard_that_has_no_room_to_remember`, which failed before, `nor_do_they_once_such_a_shard_has_split`, and `scenarios/long-overload.toml`.
