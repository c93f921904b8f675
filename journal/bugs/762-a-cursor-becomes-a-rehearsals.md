# 762. A cursor of the feed that is used at a rehearsal becomes the rehearsal's

**Found by** following a lead from independent testing of the feed. **It is open.**

**How it showed.** `changes` was run once against a rehearsal, with the live consumer's files, and exited with 0. The file then had the rehearsal's payment, and the live ledger answered the stored cursor with 410 and no `rewind`.

**Cause.** A restored cluster takes a cursor from before its cut, and gives it its own id. No answer that a `feed` token can get says whether that cluster is a rehearsal.

**What lost,** by argument:

- A rehearsal refuses the live ledger's cursors. No consumer could then rehearse a restore, which [was decided against](../decisions/feed-after-a-restore.md).
- `changes` stops at every change of cluster. That breaks the promise that a cursor from before the cut goes on, and guards no other consumer.
- The answer names a rehearsal, and the consumer must agree to one. That is the fix, but it needs a new message and a new parameter.

**The test** is `known_bug_762_*`. The script is `762-rehearsals-cursor.py` in `scripts/salvage`.
