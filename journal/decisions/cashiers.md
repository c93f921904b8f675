# Cashiers

**The problem.** Top-ups are about 5% of the day's transfers, and all came from the reserve. At a million transfers a second that is 50,000 through one leader,
each to a payee that it has not cached. A machine of one core cannot take that, and no split divides an account.

**Options.** We built only the last.

- *Give the reserve's bucket a shard of its own, on a fast machine.* It asks nothing of callers, but it is still one leader.
- *Let the ledger divide the reserve's balance among the shards.* An idempotency key belongs to its payer, and is remembered with that account. A balance that
  moves between shards would have to take keys along by payee, which is a second kind of account for the handoff, the archive and the checker.
- *A cashier for each shard,* or a number of them that the operator sets. A retry after a split, or after a change of that number, would reach another payer and pay again.
- *Fall back to the reserve when a cashier is dry.* The two steps are not atomic, and a look-up would have to try both accounts. We left that step to the caller, after a final rejection.
- *A fixed number of ordinary accounts, chosen by the payee's key.* Chosen. The ledger's rules gain one line, which keeps a cashier from being opened in the wrong currency.

There are 1,024, so that each of a thousand machines has one. More would tie up more money and make each refill longer. The key's hash can be inverted, so a
cashier's id is computed from the key that it should have. All share one high word, by which a token with only `pay` is kept from spending them.

**The price.** A key that is reused with another payee usually reaches another cashier, so it pays and reports no conflict. And the scenarios as written pay from the reserve,
so a run with `pool = "cashiers"` asks something new of callers.

## Measured

Drills of 12 s on 12 nodes and 8 shards, with 32 clients and 200,000 riders, one run each. The machine had 32 cores and **a load average of 56 to 76** from other work, so the latencies say
little: the generator's own lag is beside them. Fewer cores also mean fuller batches, which is why the CPU falls as the rate rises. Every run passed.

| flow | a second | cores: busiest node, next, all | `commit_ms` p50, p99 | generator's lag, p99 |
| --- | --- | --- | --- | --- |
| reserve to riders | 50,000 | **1.06**, 0.42, 3.7 | 3, 14 | 2 |
| cashiers to riders | 50,000 | **0.43**, 0.42, 4.2 | 5, 72 | 31 |
| riders to one merchant | 50,000 | 0.22, 0.20, 2.0 | 26, 188 | 139 |
| reserve to riders | 200,000 | **0.81**, 0.35, 3.0 | 62, 2,550 | 9 |
| cashiers to riders | 200,000 | **0.33**, 0.30, 2.9 | 42, 412 | 235 |
| riders to one merchant | 200,000 | 0.38, 0.32, 2.8 | 69, 468 | 303 |

With cashiers the busiest node does no more than the next, and with the reserve it does over twice as much. One merchant makes no node stand out much. To look for its limit we ran
`pennyrail bench --nodes 12 --shards 4 --accounts 200000 --merchants 1 --batch 100 --clients 64 --duration 5s`, which gave 418,000 a second at a p99 of 34 ms under the same load.
None of this has been measured on small machines.

`scenarios/top-ups.toml` resends a tenth of its top-ups across two splits, a merge and a killed leader. It passed, with 401,080 transfers.

## What one account can take, as tuned in `7e23de0a`

| account | measured | what limits it |
| --- | --- | --- |
| the reserve, as payer | 50,000 top-ups a second took 1.06 cores on its leader, with a p99 of 14 ms. At 200,000 a second the p99 was 2.5 s | Its leader takes every request, checks every payee, and writes a receipt for each |
| the largest merchant, as payee | 418,000 credits a second, at a p99 of 34 ms to commit. We did not find its limit | Its shard applies and archives every credit, but gets them in batches |

These are single runs of 12 nodes on one overloaded machine of 32 cores, with few clients. The journal has
the rest. On small machines with thousands of clients, expect the reserve to take what any one leader takes: see performance.
A merchant that outgrows its shard needs several accounts, such as one for each station. Choose among them by something stored with the order,
so that a retry names the same one.

## One space of keys

"The price" above was [bug 2013](../bugs/2013-a-cashiers-key-pays-each-payee.md). Only the last of these was built.

| option | verdict |
| --- | --- |
| Choose the cashier by the key, for keys dated after the upgrade. | It needs one commit, but changes who pays. Each HTTP node, command line and library would have to know that date before it met such a key. One that did not, such as a paused node or the library of 0.3.0, would send the first attempt to one cashier, and a plain retry would reach another. That turns a caller's mistake into a double payment with no mistake. A restore from before the upgrade loses the date too. |
| The same, and the payee's cashier refuses later keys. | Safe, but every program that calls `AccountId::cashier` stops topping up. |
| Move 1 from the key's cashier to the payee's first. | It needs no new format. But the feed and the statements get a second transfer for each top-up, and a token with `--payees` may not make it. |
| Use a rejection as the claim. | Likewise, and every top-up would count as a rejection. |
| **Claim the key at a register, on the server.** | The payer never changes, so every version's retry stays safe, and no caller changes. If a claim is lost, the old rule is all that is left. It costs a second commit. |

A claim is a payment from an id that no account has, so it gets forgetting, look-ups, handoffs, backups and the salvage from the code of outcomes. The ledger gains one branch, on the path of an unknown payer.
