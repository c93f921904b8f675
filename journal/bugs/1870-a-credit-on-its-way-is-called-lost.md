# 1870. The drill called a credit lost while its receipt was on its way

**Found by** [an overloaded run of 300 nodes](1611-full-cores-after-a-power-cut.md), which reported one merchant whose four credits no payments explained. **Fixed.** It was the check's mistake.

**Cause.** A drill waits 30 s for the cluster to come to rest, and then reads the final balances whether it has or not. The check took every committed payment's credit to be in those, unless the payer's shard could not be read.
Its words, "no credits explain the 4 changes", are the same for a change too many and for one too few. So they do not say that money came from nowhere.

**Reproduced** on two real nodes, whose packets to each other were delayed by 45 s from just before the end of the load. One history was judged twice.

| the balances were read | verdict on money |
| --- | --- |
| as the drill ended, with two receipts outstanding | one merchant: "no credits explain the 15 changes of 2267". The total was 132 short. |
| after the receipts had arrived | every promise held |

The first run's history was not kept. It had such a backlog, and its unreadable ranges kept the total from being judged.

**The wrong guess** was that a payer had been read before a payment, and its payee after. Each account is judged by itself, and an unanswered payment may be in either, so that raises no such report.

**Fix.** The judge tells the check which shards still held receipts, or had no leader to say. Their credits may be missing, unless a caller was told that they had settled. The run fails for that backlog, and says that the money was not added up.
The first form of this also went by the last picture of a part that had died under load, and so added up no money in such a run. The drill's test of parts caught that.

**Test.** `a_credit_that_is_on_its_way_is_not_lost_unless_its_payer_was_told_that_it_had_settled`.
