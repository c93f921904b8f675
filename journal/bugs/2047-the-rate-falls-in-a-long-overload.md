# 2047. The rate fell in a long overload of batches

**Found by** a drill at full size on `0765af22`, with gathered batches over HTTPS at half as much again as the ledger could take. The rate fell from 390,000 a second to 112,000, and some payments waited 125 s where the median was 10.
It was traced and mended on three nodes that share one core. **It has not been run again at full size.** The uneven waits stay open, as [2191](2191-refused-payments-wait-unevenly.md).

**Causes,** from counters in the edge.

1. Each node let in 35,000 calls, whatever its speed. At 50,000 a second for three nodes an answer took 2 s, and callers gave up after one. Nine jobs in ten then ended for a caller that had gone, and each retry needed a handshake.
   At full size, twelve such nodes hold a second's work, so this is probably the same fault.
2. A refused batch counted against a pass's bytes as if it had been parsed. So refusals queued for a second too, and their callers hung up.
3. `Retry-After` was always 1, and a quick refusal makes a gathering caller send small batches. So refusals cost more as the backlog grew.
4. On a starved node the budget for validating refused batches, which went by the clock, was spent in every pass.
5. Calls that waited for the node's own event loop passed for those of a silent shard, which take no room. So a late node let more in.

**Fix.** [The room](../decisions/overload-over-http.md) of an overloaded node is what it lately answered in 250 ms. Refusals are spaced by their size, and they and the budget are scaled by that room. Calls in the node's own queue always take room.

**Cost.** A full node refuses sooner, so a hiccup there can cost a batch a second more. While its callers' backlog is long, a refusal takes 250 ms, and asks for a pause of up to 4 s.

**Tests.** `a_node_that_is_short_of_time_keeps_fewer_batches_open_and_asks_for_longer_pauses` fails with `0765af22` as the node. Its first draft failed once in 20 runs with the fix too: the node was fast enough for 16 batches, so it now gets less time in each round. On crowded cores the old node then passed that count in three runs of four, so the test also wants a longer `Retry-After`. The rest have unit tests in `server::clients::room`, `server::clients::sockets` and `http::load`, which are of new code.
No test shows cause 2, or the slower refusal.
