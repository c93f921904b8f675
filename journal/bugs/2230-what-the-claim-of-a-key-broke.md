# 2230, 2231 and 2234. What the claim of a top-up's key broke

**Found by** independent testing of the fix of [bug 2013](2013-a-cashiers-key-pays-each-payee.md), on `dd9b181a`. No release had them.

## 2231. A payment from a register stopped its shard

**Fixed.** A caller with the scope `reserve` sent 5 from a register's id, and was told that it was paid. History keeps no amount for a claim, so a replaced replica later found another record in the place of its own, and the shard stopped for good.

The cause was that any payment from such an id counted as a claim. A caller's is now refused, and only a payment of 1 with no terms is a claim. It costs nothing. The test is `no_caller_pays_from_a_register`.

## 2234. A top-up that arrived as a pause ended claimed no key

**Fixed.** Top-ups ran through 20 pauses, with keys that were 2 s ahead. 73 keys of 1,024 then paid a second payee.

A paused cashier's top-up skipped its claim, since the leader would refuse it. But a key that is ahead first waits for a check of the clocks, and the pause could end meanwhile. The leader now asks the same question again as it proposes, which also covers the moment of `upgrade`.
Such a top-up is told to try again, and there is no other cost. The test is `a_key_that_arrives_as_a_pause_ends_pays_one_payee`, which was seen to fail without the fix.

## 2230. A dead shard stops some top-ups in every shard

**Open,** against promise 9. With one shard of two down, half of the top-ups within the other were told to try again, since their keys' registers were in the dead one.

If a key may be sent to any cashier and pays once, then some one place must decide it, or else a cut between two shards lets both pay. So some top-ups of healthy payees must wait in any design. With the cashier chosen by the key, they would too.
What the claim adds is a second shard: with a tenth of the shards down, 19% of the top-ups wait in place of 10%. The fix stays, since paying twice is worse.

**A second reading** upholds the conclusion, but not the step "some one place must decide it".

- *What holds.* Take shards A and B, a payee in each, and a cut between them. Neither can tell the cut from the other's death, nor whether the key was sent there too. If each pays alone, as promise 9 asks, both pay.
  So for each key, at most one shard can pay it alone. With two shards, some top-ups wait in any design.
- *What does not.* A quorum of places can decide. Give each key three registers in three shards, and pay if two name the cashier, or if all three differ and the first does. One dead shard then stops no top-up of the others, unless its key is being raced.
  With a tenth of the shards down, about 12.5% would wait in place of 19%. So the argument does not show that *one* dead shard of many must stop anything.
- *Why that was not built.* A top-up would leave four records in place of two, at all times. It needs three shards or more, and promise 9 would still be broken once two are down.
- *Other ways out.* A lease on the keys has a holder, which is one place again. A key that names its payee needs no register, but callers choose their keys.

The test is `known_bug_2230_a_top_up_within_a_healthy_shard_is_paid_while_another_is_down`.
