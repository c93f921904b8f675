# Invariants for stops that never end

## Why the seeds missed bugs 344 to 347

Every run ended with all faults healed, and asked only then that shards be whole. No seed filled a disk, kept a notice or a zone's loss to the end, or demanded that a split succeed. The `lasting` seeds keep only one fault, on one node.

## The aftermath

A run that has passed is now left with trouble that nobody heals: up to four nodes that are dead, on notice, drained or without room, or one whole zone. Within 30 s of the time for a replacement, every shard must have its voters if a place exists, and some split must succeed.

It comes after the run's own checks, so every seed takes the course that it took before. A new kind of seed would have met only clusters without a past.
It has no load, and begins at rest, so it does not judge a repair that a fault has interrupted. The `lasting` seeds do.

It found [bug 581](../bugs/581-a-shard-stays-on-a-full-disk.md). Its first operator repeated an aborted merge at once, which left no time for the move that would have let it pass. It now waits 2 s.

## Circuit breakers

[Bug 331](../bugs/331-a-cursor-makes-a-healthy-shard-down.md) cost only time, and the seeds' callers wait for an hour. The simulator now fails if a caller's breaker stays open for 2 s in which that shard answers other calls,
no leader or owner changes, and no fault but one of clocks or of the archive is in force. Nodes' own breakers, for payee checks, are not judged.

Any answer closes a breaker, and each of the seeds' callers sends all kinds of call. So `no_call_that_must_wait_makes_a_serving_shard_seem_down` gives an old key, an early key and a false cursor a caller each. It catches the planted bug `early-key-has-no-owner`.
