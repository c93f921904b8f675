# 762. A cursor of the feed that is used at a rehearsal becomes the rehearsal's

**Found by** following a lead from independent testing of the feed.

**How it showed.** `changes` was run once against a rehearsal, with the live consumer's files, and exited with 0. The file then had the rehearsal's payment, and the live ledger answered the stored cursor with 410 and no `rewind`.

**Cause.** A restored cluster takes a cursor from before its cut, and gives it its own id. No answer that a `feed` token can get says whether that cluster is a rehearsal.

**What lost,** by argument:

- A rehearsal refuses the live ledger's cursors. No consumer could then rehearse a restore, which [was decided against](../decisions/feed-after-a-restore.md).
- `changes` stops at every change of cluster. That breaks the promise that a cursor from before the cut goes on, and guards no other consumer.
- The answer names a rehearsal, and the consumer must agree to one. That is the fix, but it needs a new message and a new parameter.

**Fix.** That last one. A query for a rehearsal's feed is an operation of its own, and a leader refuses the kind that its cluster is not. So the check is at both ports, and also keeps a test consumer from the live ledger.

**Test.** `a_feed_answers_only_the_requests_that_are_meant_for_its_kind_of_cluster`.

**Cost.** Whoever rehearses a consumer must add `rehearsal=true`.
