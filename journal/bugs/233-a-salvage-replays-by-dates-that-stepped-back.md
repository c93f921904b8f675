# 233. A salvage replays freezes and holds by dates that have stepped back

It is open, and is listed in the [known issues](../../docs/reference/known-issues.md#salvage-and-restore).

**Found by** seeds 1138 and 1691 of `--faults salvage`, on `56d49d3b`. In both, all clocks stepped ahead and back, and the account's range was rebuilt from the archive.
In the first, the new feed has a hold's end apart from its capture. In the second, it has a freeze before two payments that had come before it.

**Cause.** An archived row has its date but not its era. Entries are replayed by their sequence numbers, so balances are right. Other records are placed among them by date.
A freeze that is then replayed before the thaw that it followed is ignored, and so is the end of a hold that comes before its opening. No seed has shown either.

**A fix** could place such a record beside the account's entries in the same file. Where the file has none, it needs the era, which the file's index could store.
