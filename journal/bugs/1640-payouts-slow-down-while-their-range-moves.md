# 1640. Payouts slow down while their range moves

**Found by** `scenarios/payouts.toml --tls`, in which one payer pays 200,000 seldom-paid accounts a second. It is open.

**How it shows.** Both runs failed, since writes waited for over 2 s. No answer was wrong. The nodes had 7 cores and the load 3, on a machine whose other cores were full.

| | p99 at rest, ms | in the two splits | in the merge |
| --- | --- | --- | --- |
| before cold payees stayed in their bundles | 30 to 50 | 107 and 136 | 2,486 |
| `5fb690cd`, while compilers and a fuzzer took over a quarter of the same cores | 73 to 2,204 | 13,181; the second was never made | 19,055 |

The second run was overloaded before any range moved, so it shows nothing of the handoffs, nor of what the bundles gain. It was not repeated. The target is 50 ms.

**Probable cause,** by reading. A copy carries every change behind it, one by one. Each payout changes its payer and adds a record. In a merge the giver's outbox moves too, and it is in the first bucket that is copied.
So each payout then also adds a stream's number, a receipt and an acknowledgement, which makes a million changes a second. The copy falls behind, and slows the payer.
Lightening does not help, since the payer's bucket has filled again when the copy reaches it.

**What is left to try.** Carry only the last change of an account or of a stream's number in each parcel, and acknowledgements as gaps. A copy's backlog is replicated, so that needs a new format.
Lightening each bucket just before it is copied needs none. The ledger's own policy never merges so busy a shard.

**Test.** Only the scenario.
