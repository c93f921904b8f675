# 50. A node that had been paused refused a malformed batch with a 503

**Found by** the outside check.

So its caller was told to repeat a batch that could never succeed (promise 13). A thread that is late refused batches unparsed. Since `d96b85a` it validates up to a megabyte of them four times a second.
In a flood it still refuses the rest unread, as load shedding allows. See [the full entry](../verification/bugs.md#a-node-that-had-been-paused-refused-a-malformed-batch-with-a-503).

**Test.** `a_node_that_was_paused_validates_the_batches_that_waited_for_it`, in `crates/pennyrail/tests/processes/fairness.rs`.

**What was tried to break it.** A node with one HTTP thread was paused for 2 s while batches waited for it: 200 small ones that were malformed, 200 that their token forbade, 3 that were too long, and then 8 and 60 full ones with a malformed last transfer.
Each got its 400, 403 or 413 at the first attempt, and nothing was paid. The last 60 are more than the budget for validation, so they could have got a 503, but did not in that run.
