# A salvage beside serving shards

**The plain design failed. A second one held in a model, and is unfinished, not refuted.** [Bug 553](../bugs/553-a-salvage-stops-every-shard.md) stays open.

## The problem

A salvage halts every shard, and the brief has the healthy ones keep serving. Two groups must never spend one balance, even if the lost majority comes back or was in a handoff.

## The model

Commit `8c7f7734` has it, as the ledger's module `live_salvage`: 681 lines, of which 189 are the design.

```sh
SEEDS=2000 cargo test -p ledger --lib live_salvage -- --ignored --nocapture
```

Each group is a real `Shard` with one lagging copy. For 1,500 steps, up to eight shards pay, split and merge. Messages are lost, repeated, reordered and misdelivered.
A lost group is only out of the command's sight: it goes on paying, splitting and delivering, and may return at any step. A history has about four salvages.
After each step, no key may have two groups that answer, and no group that was never lost may be fenced. At the end every key must be served, debits and credits must pair one to one, and only exposed payers may have lost a payment.

## The first design: a new epoch

Rebuild the range in a new group, with its survivor's epoch plus one. **It broke 1,864 seeds of 2,000,** and in 1,851 two groups answered for one key.
An epoch stops only a group that hears of it. The lost majority commits without hearing anybody, and each abort or split raises its own epoch. A lease is not enough either: the last six rows below have one.

## The second design: generations

1. Every group with a majority logs that it enters a new *generation*, is copied at that entry, and serves on. Shards hear only their own generation, so the copies are a consistent cut.
2. When a survey finds no further group, the fence is raised to that generation. That condemns every other group, and all that it splits into. A list of banned groups would miss those.
3. What the cut lacks is rebuilt from survivors, frozen records and the backup. No living shard is changed: a credit that one is owed becomes a receipt again.
4. The new groups start once the earlier generations' leases have ended.

**It held in 200,000 seeds,** with 782,992 salvages and 3.0 million payments during them. Condemned groups committed 559,632 payments more. Of those groups 81,210 had sealed, and 123,115 were receivers.

Each rule was then left out in turn. The reasons are the design's; the seeds were not traced.

| rule | why | seeds of 2,000 that break without it | the first, and its breach |
| --- | --- | --- | --- |
| New groups wait for the lease. | The lost majority still answers. | 1,808 | 1: two groups answer for one key |
| Deliveries keep to a generation. | A condemned group pays out a balance that was rebuilt. | 1,178 | 2: a debit is never credited. In 6 a credit has no debit |
| So do acknowledgements. | A condemned payee takes a receipt that the new one needs. | 34 | 65: a debit is never credited |
| So do a handoff's steps. | A late closing parcel activates a range that was rebuilt. | 423 | 4: two groups answer for one key |
| Entering aborts an unsealed handoff. | A healthy giver seals for a condemned receiver. | 64 | 91: a key is never served again |
| The new epoch is the generation times 2³². | The survivor lags, so its next epoch ends no later handoff. | 578 | 10: a key is never served again |
| If an invited group falls silent, all starts again. | It enters late, after its range was rebuilt. | 641 | 1: two groups answer for one key |

A wrong guess: that no state from before one salvage may be a source for the next. Using them broke none of 2,000 seeds, probably since the model forgets no record.

## What the model leaves out, and the product would need

| part | why it is not small |
| --- | --- |
| A generation in each shard, delivery, acknowledgement, watermark and step | These are stored and sent types, so it works only after an upgrade. The halt must stay for format 4. |
| A lease for a generation | A lease covers a node. Each answer would be checked against its group's generation, also under a borrowed lease. The model takes the lease as exact. |
| The archive | The model keeps every record in memory. A condemned group would go on writing files and marks in the living cluster's archive, where look-ups, the feed and analysts read. Today's restore starts another archive. |
| Payee checks | A yes is cached for ever. If a salvage loses an opening, a healthy shard still pays that account, and the credit breaks the new shard with `Impossible`. The model opens all accounts first. |
| The loss account | The reserve may be in a shard that goes on spending it. The model issues each shortfall as new money, 11,163 times. The product must pay it from the reserve. |
| Fees, holds, refunds, rules and a minority's tail | The model has plain transfers and committed states. `ledger::salvage` has the rest, but edits healthy shards as well. |
| The first key's shard | It confirms orders and tokens, and a new group has no succession from it. |
| The command's own failure | Two generations exchange no credits, so the nodes must finish a salvage that the command has left. |

Nor has it Raft, nodes or disks. It was removed because each row is a new way to lose money, and none has been tried. The stop that it would end loses none.

## A third design: closed streams

Commit `03f8c34c` has it, in an abstract model of handoffs and receipts whose every state is searched. **It is unfinished too, and has not failed.**
The lost groups' partners end their handoffs. Each healthy key then raises its cursors of the lost streams beyond every old number, and reports its own stream, and in a second round its history. No message needs a generation.

With up to two lost groups it held in three whole searches of two keys, with 6.9, 1.4 and 11.5 million states. Two more ran out of 8 GB, and those of four keys were not finished. With one lost group, 2,000 random walks over four keys held.

| left out | the shortest history, in steps |
| --- | --- |
| the lease | two owners, in 6 |
| one salvage at a time | two owners, in 7 |
| the second round | money changes, in 7 |
| the raised cursors | a credit without a debit, in 8 |
| the end of handoffs, or the receiver's new epoch | two owners, in 10 and 12 |
| a survey of all groups at one moment | two owners, in 14 |
| the healthy outboxes | money changes, in 15 |

The model takes the lease and that survey as given. Every row of the table before this one but the first still applies.

## Shortening the stop

| option | verdict |
| --- | --- |
| Shorten the lease before the halt | **Chosen,** as a step in the guide. Unless the lost nodes are known to be off, the lease is nearly all of the stop: 16.5 minutes by default, beside 31 s of work. `fence --lease` needs no shard, so the long lease can run out while the healthy ones serve. |
| Halt last | The checks already come first. A copy from before the halt lacks what is confirmed after it, and the new backup and the restore need the copies. So only the reading of history could move, for a part of the salvage's 19 s. It was not built. |

With six nodes, two of them killed, and a lease of 60 s, the healthy shard stopped for 79.3 s. With the lease first set to 8 s, it stopped for 21.9 s. Each is one run on a crowded machine, of the scene `lease_shortened_before_a_salvage`.
