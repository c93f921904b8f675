# 2751. A salvage can rebuild a hold's captures in the other order (open)

**Found by** seed 120000565 of `unarchived-salvage`. It has not been tried on real processes.

**How it shows.** Two captures of 6 leave 14 and then 8 of a hold of 20. The payer's shard is lost, and both are rebuilt from their credits. The second now comes first, and each keeps its `still_held`, so the statement says 8 and then 14.
The checker reports a part that was captured twice. But each key has paid once, and the balances are right. By reading, a hold is only ever drawn down, so it keeps 8.

**Cause.** The two receipts had gone by different streams, which have no order between them. That is inferred from their numbers. **No fix has been tried.** One hold's captures could be sorted by what they left.

**Test.** `known_bug_2751_*` plays the seed.
