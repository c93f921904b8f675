# Changes to the packages' tests

The packages now gather reads, greet other nodes when one is quiet, and size their pools by load. These tests assumed otherwise.

| test | what was wrong | now |
| --- | --- | --- |
| `a_silent_node_does_not_use_up_the_time_of_every_call` | It demanded that the first call ends unanswered at a silent node. That call now succeeds. | Its node answers greetings and withholds payments, so the call still runs out of time, and a later one must reach the third node. `a_silent_node_is_left_with_no_timeout` has the wholly silent node. |
| `one_dead_connection_discredits_the_idle_ones`, and `threads_keep_their_connections` and `a_stall_brings_few_dials_and_no_call_waits_for_them` in `connections.py` | They used reads to take one connection each. | They read labels, which are not gathered. The limits are the same. |
| `time_in_the_queue_is_not_a_nodes` in `backlog.py` | It counted greetings as calls. | It counts releases: 3,000 and 0, as before. |
| "a stall brings few dials" in `connections.mjs` | It demanded exactly three dials. | Two or three. |
| "a field that is a getter", and the forged batches of `SPOILED` | They had the form of a batch of transfers. | They have that of a mixed batch. Two forgeries are new: a bare 201, and a rejection that names no key. |
| `known_bug_367_*` | Its look-ups are now gathered if their keys are valid. | It uses statements, which still fail. A new test has 5,000 stuck look-ups and reads, with the same 1,024 files. |

After a second reading, `a_gathered_change_that_may_have_been_made_is_not_refused` judges every call that the lossy node has seen, in every try. It had repeated until one try was right.
