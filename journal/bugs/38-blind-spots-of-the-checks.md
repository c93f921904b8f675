# 38. The checks could not see these bugs

**Found by** the review of `c61c1d0`.

| blind spot | what closes it | how it fails on the old code |
| --- | --- | --- |
| The simulator harmed fewer disks than the fault model allows. | The seeds `--faults sleepers` keep only the documented bound. | See [bug 1](01-retired-shard-comes-back.md). |
| The checker took a hold's expiry from the ledger's own answer. | It counts a hold's lifetime from when it was asked for. | See [bug 6](06-holds-expire-early.md). |
| It asked a range for only one answer in 2 s. | Beside an outage, each call that needs only healthy shards is owed an answer within 1 s. | See [bug 24](24-a-dead-shard-stops-healthy-ones.md). |
| A drill allowed a failover 2 s. | `failover = true` under `[expect]` allows 1 s, and `peak-failover.toml` has it. | `a_failover_of_over_a_second_fails_a_drill_that_expects_better` stages a wait of 1.5 s, which the old rule passes. |
| A drill's judge waited on a dead shard, and called the accounts that it could not read lost money. | See below. | In the scenario of `a_drill_ends_when_a_shard_is_gone_for_good_and_calls_no_money_lost`, `c61c1d0` reports broken durability and conservation. |

**The judge.** It went on through every batch of a dead range, at half a second each, and then took each account that it had not read for one that was gone. It now gives
up at the first read that gets no answer, names the range that has lost its majority, and checks again without reading that range. Those of its accounts that existed at the start are judged by all that was seen of
them before, and those opened later only by whether they existed. A credit that was never seen settled, from a payer in that range, may be missing. The sum of the final balances is not checked, and the run fails, with a message that says so.
`an_account_that_cannot_be_read_is_not_lost` in `crates/check/tests/histories` shows that a stale read of such an account is still caught.

**What is left.** The other scenarios still allow a failover 2 s, since their faults overlap or meet handoffs. The timed seeds judge each call by the 1 s.
A drill still refuses to start if one of the nodes that it is given does not answer, and its judge needs the cluster for the final reads.

**Cost.** None to the ledger.

**What was tried to break it.** A second reader found no way for a breach to pass: each unreadable range fails the run by itself, and with none the checks are those of before. The report showed
conservation as held in such a run, though it was not added up. It now shows it as not exercised, which the drill's test above asserts. `failover = true` only adds expectations.
