# 832. Five more seeds that fail

**Found by** [100,100 seeds](../verification/the-last-check.md#the-seeds). **It is open.** The causes come from reading the traces, and no fix has been tried.

| seed | what happens | cause |
| --- | --- | --- |
| `disaster` 9003122 | The archive has a debit without its credit. | The judge. A read and the feed show the credit, and the audit adds up. `await_archive` does not wait for the records of a half that has just been sealed. |
| `fence` 9004539 | The simulator panics. | It chooses a backup whose manifest is unsynced, and then loses that. |
| `replicas` 9003256 | A split's new shard never serves. | Probably [bug 783](783-a-node-leaves-with-a-placeholder.md), with the other disk lost before the leaver's. |
| `lasting` 9003610 | A node with a hung disk stays a voter. | Not traced. |
| `broken-logs` 9002351 | A harmed replica is taken on trust. | Not traced. In a seed of `trust` with that message, the judge seemed wrong. |

**Test.** None replays them now. The first had a test that was expected to fail, but its seed passes at `389f6dc6` and at `f9baa29a`. `await_archive` has not changed, so the seed has most likely just taken another course, and the bug stays open. The test is now an ordinary one, `each_debit_of_a_restored_ledger_has_its_credit`.
