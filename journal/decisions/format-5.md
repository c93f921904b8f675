# Format 5, and the fixes that are not applied yet

**A raised folder may have no fence.** A node used to found one while it wrote format 3. It now raises its folder as it starts, and could not tell that case from a lost fence.
Founding the fence before the raise was tried first, but an old folder then did not open without its archive. So the raise leaves a file, `unfenced`, which the first sight of a fence removes.

**Still to delete:** the writing of flat marks, `Ask::Trust` and `Ask::TrustBrokenLogs`, and the simulator's cases for a cluster without a feed.

These commits are in the history, and their changes are not in the tree. None has passed CI.

| commits | hold | lack |
| --- | --- | --- |
| `91bb8b85` | false `--stopped` declarations, 381, 382, 86, 127, a copied archive; expected failures for 400 and 401 | Their last edits were never compiled. They have no documents. |
| `a8e213e9` | 336, with a command of format 5, and parts of 337 | new samples, and a run of the simulator |
| `3a47a2fe` | 361 | the cause of a test that fails with it |
