# The planted bugs of format 7

A whole run on `5d5d92e6` caught **517 of 539**, in 23 minutes on 32 cores. Twenty survived, and two had no verdict. Only tests and the names of tests
were then changed: no planted edit, no product code, and no assertion was removed. `plant` was run again on those 22, and not on the others.

The causes come from reading, and no survivor was traced. *Second guard* means that something else now stops the harm in the old test.

| bug | why it survived | its test now | seen caught |
| --- | --- | --- | --- |
| `renouncing-drops-a-roster` | Not known. Its story depends on two waits of 13 ms. | New unit test of what a renunciation drops | yes |
| `bypassed-crew-is-not-recorded` | The old crew confirms nothing even without the record. What stops it is not known. | The same story, which now demands the record | yes |
| `salvage-uses-a-deposed-leaders-tail` | Second guard: the shipped log shows the successor. | The same story, also with no shipped log | yes |
| `salvage-ignores-scribes` | The same | The same | yes |
| `salvage-ignores-the-shipped-log` | Probably a second guard: a shipped state that is not needed is still used as an older state. The 24 seeds of `a_salvage_keeps_all_that_it_does_not_name` miss it too. | New unit test of when that log is needed | yes |
| `acknowledgement-without-revocations` | Probably a second guard: revocations also go with entries, and with the messages that lend a lease. | New unit test of an acknowledgement's packet | yes |
| `rebuilt-capture-overtakes-its-hold` | No verdict: it named a test that is gone. | The ledger's test of that retry | yes |
| `reinstating-ignores-what-was-paid` | Its 48 seeds probably no longer list a payment that was paid in part. | The ledger's test of a lost `up_to` payment | yes |
| `overdue-hold-shrinks-a-payout` | Second guard: the ledger refuses a payment that an overdue hold would decide. The leader's check spares the entry. | New unit test of that check | yes |
| `credits-ahead-are-not-counted` | The same | New unit test of that check | yes |
| `captures-go-by-the-count` | Probably the same | The unit test of a queued capture | yes, by its second edit only |
| `captures-go-by-an-old-reading` | Probably the same | The same | yes, by its second edit only |
| `older-holds-forget-their-timers` | Its stories now start in format 6, whose holds have an end. | New unit test, with a hold of format 5 | yes |
| `older-holds-forget-the-jumps` | The same | New unit test, with a hold of format 5 | yes |
| `jumps-are-not-passed-on` | Probably the same: holds that have an end go by the stopwatches. | New unit test of the clock | yes |
| `an-inherited-count-expires-holds` | Probably the same | New unit test of the clock | yes |
| `new-command-before-the-order` | The edit writes a row that format 6 has, and its story now starts in format 6. | The codec's test of rows | yes |
| `policy-version-without-the-term` | Not known. Probably no story has an edit that is outside its successor's log. | New unit test of versions across terms | yes |
| `postdated-backup-displaces-the-latest` | Second guard: backups are ordered by their cuts, and the test's postdated one has the earlier cut. | New test of real processes, in which it is last | yes |
| `refund-begins-again` | Probably a refund's searches now overlap, and so end within the script's wait. | The test of how long those searches take | yes |
| `withheld-winner-claims-its-term` | Not known | New unit test of the term that a route claims | yes |
| `queues-too-long` | No verdict: its test failed without the bug too, beside the other trials. That failure's output was not kept. | Unchanged | yes, in a second run |

## What this does not show

- A unit test shows that a rule is kept, and not that a cluster needs it. Where the table names a new unit test, no known story goes wrong without the rule.
- Each of the two bugs of captures has two edits, and they share the second. No test was seen to fail because of the first.
- `new-command-before-the-order` no longer does what its description says. Its edit now only picks a longer row than the payment needs.
