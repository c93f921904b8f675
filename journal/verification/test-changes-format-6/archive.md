# Tests that changed with the last fixes to the archive

| test | change | why |
| --- | --- | --- |
| `known_bug_1351_*`, `known_bug_1156_*` | Renamed, and no longer expected to fail. Their bodies are the same. | Fixed. |
| `known_bug_636_*` | It runs `ledger::salvage` on a minority's tail, with and without a file of the first buckets. It also demands every event from after the start. | It ran no salvage. It made by hand the state that the faulty one left, so no fix to the salvage could reach it. |
| `a_minoritys_tail_counts_as_the_old_ledgers_*` | Its overwritten payment is now followed by a record of the same bucket. The old case stays, and expects the payment to be passed over. | **It demanded bug 636.** Its evidence, a later record in another bucket only, is also that of a follower that lags and a file that is full. There the payment was committed. Only the log marks tell the two apart, and they drop the overwritten tail before this code sees it. |
| Two tests of `analyst.rs` | They also query packs. The dataset has four copies of its row, for one. | Stricter. |
**Second reading** (read, not run). The three changes are as strict, or rightly different. The remainders of 1351 and 1156 stand: the first needs two objects deleted, one of them under `marks/`, and the second answers that it does not know.
That of 636 needs two lost disks and an old copy of the third, which is beyond the fault model. But there the fix has traded an extra event for a missed one, so the reference now says so.
