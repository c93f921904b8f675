# 832. Five more seeds that fail

**Found by** [100,100 seeds](../verification/the-last-check.md#the-seeds). The causes come from reading the traces. **The first two are mended, and the rest are open.**

| seed | what happens | cause |
| --- | --- | --- |
| `disaster` 9003122 | The archive has a debit without its credit. | The judge. A read and the feed show the credit, and the audit adds up. `await_archive` does not wait for the records of a half that has just been sealed. |
| `fence` 9004539 | The simulator panics. | It chooses a backup whose manifest is unsynced, and then loses that. |
| `replicas` 9003256 | A split's new shard never serves. | Probably [bug 783](783-a-node-leaves-with-a-placeholder.md), with the other disk lost before the leaver's. |
| `lasting` 9003610 | A node with a hung disk stays a voter. | Not traced. |
| `broken-logs` 9002351 | A harmed replica is taken on trust. | Not traced. In a seed of `trust` with that message, the judge seemed wrong. |

**Mended.** `await_archive` also waits while a replica says that its half is sealed. `the_archive_is_awaited_for_the_records_of_a_half_that_is_sealed` stages that, but was not run without the change. The backup that a seed chooses now has its manifest synced, as a real reader's has. That has no test.

**The other three** no longer replay. None of their messages came up in [17,820 seeds of format 6](../verification/seeds-of-format-6.md), but each was one in 100,100, so that shows little.
