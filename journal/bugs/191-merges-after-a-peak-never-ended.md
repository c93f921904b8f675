# 191. Merges after a peak never ended

**Fixed.** It cost time and disk, and never an answer.

**How it showed.** `festival.toml` expects six merges in its last 35 seconds. Eight began, and none ended.
Under some seeds, `overload/flood-meets-a-merge` sealed only after its flood.

**Causes.**

- A merge copied up to 3.6 million remembered records beside 2.5 million accounts, at 853 records a step. It shared its node's slots with imports and a checkpoint, and so needed about a minute.
- A step has a largest size, and what it could not cover was dropped from the account. With a slow receiver the first pass then chased the history that a flood appended ahead of it. Backpressure saw only the changes behind it.

**Fix.** The giver first forgets most of the moving range's archived records, and a large merge takes up to six slices a step.
A handoff carries its arrears from step to step, and they count towards backpressure. [Heavy handoffs](../decisions/heavy-handoffs.md) has the options.

**Tests.** `crates/sim/tests/suite/heavy_handoffs.rs`. Two thirds of the seeds that are not healthy have files so small that their handoffs forget in this way.
`flood-meets-a-merge` still fails under 5 seeds of 32, in which the merge seals within 4 s. The merged shard then has the 200 ms disks and 128 open requests, which allow 430 payments a second, and the script's 30 s are too few for the rest.
