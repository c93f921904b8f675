# 2071 and 2074. Callers wait for more than their own shard

**Found by** independent testing of the callers, on `0765af22`. **Fixed,** but for the first 3 s of 2074. Bugs 2072, 2073 and 2075 to 2079 were found with them. Four of the nine were old bugs, whose fixes had missed a language or a kind of call.

So `packages/table.rs` now runs each row in every client, over a list of every kind of call. A test compares that list with the Python client's methods. The rows that stage a node over HTTP leave out the Rust library.

| bug | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 2071 | Releases, look-ups and openings for a dead shard used up the token's rate. | The charge came back for three kinds of reply. | It comes back for all, by its weight, in the router too. | `no_kind_of_request_for_a_dead_shard_uses_up_the_tokens_rate` |
| 2074 | The packages kept returning to a node that was cut off. | Without zones it never knew. And a new leader's answers mend no entry. | The node finds out, and refuses batches and greetings. A package forgets a leader that fails a call. | `a_node_refuses_greetings_only_while_*`, `no_call_returns_to_a_leader_that_is_cut_off` |

## A wrong guess about 2074

At first such a node behaved in every way like one that has lost the other zones. An audit then no longer named the shards that were down. So it keeps its connections, and its router's handlers have their time.

## What is left

A node without zones decides after 3 s, so that a plain HTTP call still outlasts a shorter stall of the others. A package's call that reaches it before then waits 2 s. `known_bug_2074_*` shows that.

The packages still rest a node for 10 s after a batch that it has failed, and Go now does too. A node with a hung disk, or of 0.3.0, answers greetings and serves nothing.

## Cost

A node with HTTP callers and no zones calls one shard's voters about once a second, if it hears no majority anyway.
