# The last check of format 5

It ran on a release build of `f3ca11fc`. The product has changed once since: `8da229f0` undid six lines of bug 822's fix. The verdicts are model-labelled.
Most checks shared 32 cores with each other, at a load average of up to 190, which may explain some waits.

**It did not pass whole.** No run on real processes lost a confirmed payment or spent a balance twice within the fault model.

| check | result |
| --- | --- |
| the record against every promise | 10 runs of 13 passed, two failed, and one's harness crashed |
| the outside check's runs | 7 of 9 held, in 4.2 million requests |
| its scenes | 137 of 144 held, six broke, and one could not be staged |
| seeds | 35 of 100,100 failed. Ten of the kinds ran again on `8da229f0`, with the same failures |
| planted bugs | 337 of 346 were caught |
| the 119 scripts that first showed the bugs of `158f405f` | 99 saw nothing, six show, and 14 gave no verdict |
| `sleeping-leader`, `lagging-merge` and `hot-prefix` at full size | passed, with longest waits of 1,130, 140 and 166 ms |
| `zone-out --tls --http` at full size | **failed** by its waits, with no wrong answer. Beside compilers and other checks it never kept up, and the longest was 94 s. With only a little other work on the machine, 4.6 million writes were late, and the longest took 37 s: bug 716 |
| `production-rush --tls --http` | [passed three times](../measurements/what-the-fixes-cost.md#the-production-rush-with-all-the-fixes) |
| `bench/rolling-upgrade` from a real `158f405f` | passed, with that build's Rust library as the callers. Its Python and TypeScript packages were not run |
| folders and backups of formats 1 to 4 | only the samples, in `.ci/run` |
| the README's two commands, in a fresh clone on two cores | both passed, in 14 and 31 minutes with their compiling. The tests were those of `a29ab5ce` |

## The record

These were the runs of [the check of `56818b3e`](independent-check-56818b3e.md), played again. Its table gives each promise as held, broken or not exercised, and stands but for these:

| promise | verdict | evidence |
| --- | --- | --- |
| G8, G29 | held in part | The scripts of bugs 803 and 800 no longer show them. |
| G16a | **broken** | Bug 822's script passes, but a store that hangs still stops the ledger after a pause. |
| G30 | **broken** | In run b, 33 openings and freezes were dated up to 7 s early, with right clocks. Two runs of b on `8da229f0` had none. |
| G25c | **broken** | In run f on `8da229f0`, one `up_to` capture of 1,183 left the money of two holds that had expired 2 and 3 s before. That run mixes versions, and the cause was not traced: bug 830. |
| D68 | **broken** | Nodes took up to 3.6 s to stop, in runs b and f, on crowded cores. |

Run a, whose harness had crashed, passed on `8da229f0`.

## The outside check

Of [its 129 promises](promises.md), B12, B13, B19, N14, N16, N17 and N37 were not exercised, these 19 broke, and the other 103 held.

| promises | where | cause |
| --- | --- | --- |
| B6, B11, G7, G8, G9, and probably G15 | `backups`, `round` | A node was killed while the archive was away, and its shards waited for it. That is [the cost of log marks](../decisions/log-marks.md). |
| B5, G5, G10, G11 | `round` | [Bug 834](../bugs/834-trust-after-a-power-cut-with-an-old-disk.md). The audits were refused, and none was wrong. |
| G10, G11, D17 | `power_cut_without_archive`, `old_copy_and_an_absent_node` | They ask for [what was weakened](promises.md#what-has-been-weakened) before `158f405f`. |
| B17, B18 | `old_folders_that_nothing_outdates`, `trusted_old_copy` | So do these. Old folders under most of a shard undo payments: bugs 5 and 17. |
| G25, D12, D13 | `holds_through_restarts`, in two runs of four | A hold was still open 2 to 3 s late, after a pause of all nodes of 3 s: bug 55. |
| G8, G12, G21, D29 | `refunds_all_at_once` | Payments waited over 2 s, and not every refund was answered. It held when it was played again beside less work. |

`zone_cut_off_in_a_split` could not be staged at first, and then held three times.

## The seeds

Each of the 22 kinds ran `9000000..9004550`.

| failures | seeds | cause |
| --- | --- | --- |
| 8 | `clocks` 9001692, 9003023, 9003478; `notices` 9001211; `orders` 9002016; `slow` 9003372; `witnessed-leaps` 9000917; `replicas` 9004330 | dates and holds: [bug 830](../bugs/830-seeds-with-wrong-times.md) |
| 2 | `upgrade` 9001732, 9003683 | short holds: the same file |
| 8 | `salvage` 9000067, 9000247, 9001865, 9003827, 9004120; `misdated-salvage` 9000385, 9003032, 9003569 | [bug 831](../bugs/831-rules-after-a-salvage.md): the judge in seven, and the product in one |
| 4 | `disaster` 9003122; `fence` 9004539; `replicas` 9003256; `lasting` 9003610 | [bug 832](../bugs/832-other-seeds-that-fail.md) |
| 1 | `broken-logs` 9002351 | the same file |
| 4 | `fence` 9000893, 9001378, 9001629, 9003409 | an unanswered payment. Such seeds have been bugs 55 and 445, but these were not traced |
| 8 | `salvage` 9002337, 9002442, 9004272, 9004384; `misdated-salvage` 9002337, 9002442, 9003673, 9004272 | a consumer with pages of one event does not catch up in time. In two such seeds that were traced, it was still advancing |

Of the first 23, all but `replicas` 9003256 and `broken-logs` 9002351 fail on `56818b3e` too. No judge was changed for them.

## The planted bugs that survived

`lost-snapshot-is-waited-for`, `trusted-time-is-not-inherited`, `a-stalled-answer-ends-a-check`, `a-slow-answer-widens-the-skew`, `captures-go-by-an-old-reading`, `deadline-moves-the-date`, `sole-voter-leads-unsynced`, `lease-never-ends` and `lease-goes-by-the-wall-clock`.
Either a second rule now hides each, or no test guards it. Nobody has found out which, so they count towards bug 396.

## The first scripts

| bugs | verdict | why |
| --- | --- | --- |
| 342 | shows | It is open. |
| 371, with old nodes | shows | Those nodes are of `7ef9068b`. |
| 395, four scripts | show | They hold the old sentences, and not the pages. |
| 263, 301, 308, 309 (two), 319 | none | They need a cluster that serves in format 3. |
| 301, 302, 308, 330 (two), 388 | none | A fix refuses a step of their set-up. Each bug's file tells of a script that was adapted, and those were not run again. |
| 300, one of its scripts | none | It crashed. The others saw nothing. |
| 345 | none | The machine was too slow. |
