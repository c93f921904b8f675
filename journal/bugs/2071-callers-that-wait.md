# 2071 to 2079. Callers wait for more than their own shard

**Found by** independent testing of the callers, on `0765af22`. **Fixed,** but for the first 3 s of 2074. Four of them were old bugs, whose fixes had missed a language or a kind of call.

So `packages/table.rs` now runs each row in every client, over a list of every kind of call. A test compares that list with the Python client's methods. The rows that stage a node over HTTP leave out the Rust library.

| bug | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 2071 | Releases, look-ups and openings for a dead shard used up the token's rate. | The charge came back for three kinds of reply. | It comes back for all, by its weight, in the router too. | `no_kind_of_request_for_a_dead_shard_uses_up_the_tokens_rate` |
| 2072 | Go tried one dead idle connection after another. | It closed the idle ones after an error, but not after a timeout. | It closes them after a timeout with no byte heard. | `idle_connections_that_have_fallen_silent_are_not_tried_in_turn` |
| 2073 | Go's stuck statements delayed its payments. | They took all of the token's connections, and then its rate. | Each lane has its own connections, and history 512 at most. A wait for the archive in vain is not charged. | `TestStuckStatements*`, `requests_that_wait_for_the_archive_in_vain_*` |
| 2074 | The packages kept returning to a node that was cut off. | Without zones it never knew. And a new leader's answers mend no entry. | The node finds out, and refuses batches and greetings. A package forgets a leader that fails a call. | `a_node_refuses_greetings_only_while_*`, `no_call_returns_to_a_leader_that_is_cut_off` |
| 2075 | One quick answer made distant nodes seem silent. | Patience went by the quickest answer of any node. | It goes by each node's own. | `no_call_is_repeated_because_*`, `a_near_node_that_falls_silent_*` |
| 2076 | A Go call with an endless timeout never recovered. | An attempt's time doubled until it overflowed. | An attempt has a day at most. | `TestAnEndlessAttemptDoesNotOverflow` |
| 2077 | On Python 3.11.2, a call in a cancelled task raised `CancelledError`, though it paid. | That version's `asyncio.timeout` does so. | A wrapper counts the earlier cancellations. | `a_cancelled_task_may_make_calls_while_it_cleans_up` |
| 2078 | Python never sent a lone key that ended in a line break. | The refusal of the header passed for a node's failure. | Every package trims a key, and refuses at once what is not printable ASCII. | `a_lone_key_is_trimmed_or_refused_at_once` |
| 2079 | Go got no answer through a balancer, given a shared `tls.Config`. | That offered HTTP/2. | It uses a copy that offers nothing. | `TestAConfigurationThatOffersHTTP2*` |

## Wrong guesses

- **2073** was put down to connections alone. With those mended, 124 payments of 500 were still late, and with a rate of a million none. Each statement costs 20, at every node in turn. With the charge given back, 5 were late, and with the longer attempts of [bug 2129](2129-python-threads-wait-for-one-lock.md) none.
- **2075.** With patience for each node, one run in two still had a payment of 2.0 s. Go waited for a distant witness only as long as for the near node in doubt, and so never heard it.
- **2074.** At first such a node behaved in every way like one that has lost the other zones. An audit then no longer named the shards that were down. So it keeps its connections, and its router's handlers have their time.

## What is left

A node without zones decides after 3 s, so that a plain HTTP call still outlasts a shorter stall of the others. A package's call that reaches it before then waits 2 s. `known_bug_2074_*` shows that.

The packages still rest a node for 10 s after a batch that it has failed, and Go now does too. A node with a hung disk, or of 0.3.0, answers greetings and serves nothing.

## Cost

- A node with HTTP callers and no zones calls one shard's voters about once a second, if it hears no majority anyway.
- A token may have 5,000 statements fail each second in an outage, whatever its rate.
- In Go, 512 stuck statements at a node hold up the next, where 1,024 did.
