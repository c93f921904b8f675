# 50. A node that had been paused refused a malformed batch with a 503

So its caller was told to repeat a batch that could never succeed (promise 13). A thread that is late refused batches unparsed. Since `d96b85a` it validates up to a megabyte of them four times a second.
In a flood it still refuses the rest unread, as load shedding allows. See [the full entry](../verification/bugs.md#a-node-that-had-been-paused-refused-a-malformed-batch-with-a-503).

**Test.** `a_node_that_was_paused_validates_the_batches_that_waited_for_it`, in `crates/pennyrail/tests/processes/fairness.rs`. A second reader read the fix, and found no fault.
