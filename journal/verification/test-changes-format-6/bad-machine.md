# Changes to tests: one bad machine, and a backlog at the end

| test | change | why it is as strict |
| --- | --- | --- |
| The check of a drill | A credit whose payer's shard still held receipts at the end need not be in the final balances, and the total is then not added up. [Bug 1870](../../bugs/1870-a-credit-on-its-way-is-called-lost.md) has the reason. | Every such run already failed `tidy`, and now fails `answered` too. No run that failed can pass. A credit that a caller saw settled is still required, and one too many is still found. The simulator names no such shard. |
| `known_bug_1734_*` | It is `a_quiet_node_among_256_*` again. | It has its first limits, and passes. |
| `in_a_large_cluster_a_retry_goes_direct_*` | It says that its request is a retry, where it had set the overlay's latest id. | The request, the times and the assertion are the same. |
| The script `sleeping-leader` | Twice, a payment is now printed before the release of its split, and not after. | Its commands and every outcome are the same. Its payee check no longer waits for the sleeper. |
| `of_a_node::a_cut_is_gone_round_*` | Its patience now comes from slow round trips, and not from a reported lag. All three calls must be answered, where two had to. | Its first form passed without the limit on patience. This one fails without it. |

**A second reader,** a model that did not write them, read the changes to the check and to the script, and found them as strict. Any unsettled range breaks `answered`, so no run gains a pass.
In such a run a credit that is truly lost is no longer told from one that is late, so its balances are worth reading again.
Another second reader, a model that wrote none of them, found the other three as strict. The new form of `a_cut_is_gone_round_*` asks more, but no longer plays a leader that reports a lag.
