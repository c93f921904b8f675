# 307. A salvage halts every shard, and then cannot finish

**Found by** independent testing of the operator's tools.

**How it showed.** One file of history since the latest backup was missing, or had one wrong byte. The salvage halted the healthy shards for good, and failed at every run. So it did when an ancestor's archive was away, though it needed nothing there.

**Cause.** Any failed read ended the salvage, and neither history nor a backup was read before the halt. The parent's archive was opened even if the cluster had a backup of its own.

**Fix.** The scan and the look-ups pass over a lost file, and the report names it. A look-up now has a third answer, "unknown". A credit whose debit is unknown is left alone if its currency adds up.
Otherwise the debit is rebuilt at the loss account's cost, so the key cannot pay again and no wallet pays twice.
The latest backup is read before the halt, and the parent's only if the cluster has none. A cluster that is only still loading is refused before the halt too; that has no test.

| option | verdict |
| --- | --- |
| Read all history before the halt, and refuse | A file that is lost for good would leave no salvage at all. |
| Take "unknown" for "absent" | It debits a wallet twice. |
| Only write the difference off | The key pays again if the file comes back. |

**Cost.** The latest backup is read once more.

**The tests** are `a_salvage_finishes_without_some_files_and_takes_no_payment_from_a_wallet_twice`, on 1,000 random ledgers that each lack a quarter of their files,
and the two about damaged files and the ancestor's archive in `crates/pennyrail/tests/processes/salvage.rs`.

Doubtful debits are [no longer rebuilt](../decisions/gaps-in-history.md), and the tests of that have been [replaced](../verification/test-changes.md#gaps-and-breakdowns-in-a-salvage).
