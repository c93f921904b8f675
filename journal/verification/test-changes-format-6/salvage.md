# Changes to the salvage's tests and judges

No second reader has checked these.

## The judge

It used to find a violation, match its text, and then edit the history until that was gone. The checker is now told of each rebuilt debit (`check::Rebuilt`), from what callers sent, and no answer is dropped. No workload or seed changed.

| was | is | why |
| --- | --- | --- |
| Any leftover of a rebuilt sweep was excused, and its answers were dropped. | It may leave at most what may have been credited since the account's first closing was sent, less what it swept. | Stricter, as the last reading asked. |
| The report said which debit is a sweep. | A rebuilt debit has no rule but a closing's, and that only if a caller sent a closing under its key. | Stricter, likewise. |
| A fare before a rebuilt one's retry lost its cap, and so did not count. | A cap counts from the retry, and every fare keeps its own. | Stricter. |
| A retry's `closes` and cap were dropped, so right answers failed. | They may hold once the retry has begun, and must once it is answered. | The judge was wrong in seven seeds, which now pass. "Must" is new. |
| A rebuilt debit of a frozen account lost its answers. | Only the judge of freezes passes over it. | Stricter. |

Every simulated salvage now also fails if an answered key has another outcome than its caller was told, unless it was rebuilt. That is new, for bug 1030.

`a_rebuilt_debits_rules_hold_*` and `a_rebuilt_sweep_leaves_*` give the checker wrong histories.

## A consumer's time to catch up

It was 120 s for any run. It is now 50 ms for each page that the run's records fill, if that is more. **This is looser for a consumer that needs over 2,400 pages, in every kind of seed,** and the same for all others.

The old limit was wrong. In all 13 seeds that failed it, the consumer had read 3,014 to 3,834 pages in that time, each with the one event that it asked for, on a network of 5 ms. Those runs had 3,476 to 5,361 records.

## Expected failures

| test | now |
| --- | --- |
| `known_bug_556_*`, three | `reinstating.rs` asserts the first answers, given the callers' records. `an_amount_that_no_caller_has_kept_*` keeps the two histories. |
| `known_bug_761_*` | The same test, which passes. |
| `known_bug_802_*` | `loads_and_refills_need_no_file_*`, which also counts the money. |
| `known_bug_831_*` | Its seed is in `the_seeds_that_once_failed_pass`, and `a_rebuilt_refund_leaves_the_rest_*` has the case. |
| `known_bug_420_*` | A test of the same name on real processes, since the fix is in the archive. |
| `known_bug_419_*` | `the_schedule_takes_a_backup_as_soon_as_*`. Credits of format 4 still cannot say, and `the_largest_credit_of_format_4_*` pins the guess. |
| `known_bug_421_*` | `money_whose_debit_and_credit_are_both_destroyed_*` shows that two histories leave one ledger, and asserts where the money is. |
| `known_bug_557_*` | It asked for events whose file is gone. `a_consumer_is_told_of_a_given_up_file_*` asks for the report and every other event. |

`an_undecided_key_its_look_up_*` now deletes `origin-links` first, as after an earlier version's restore, and its old cluster pays once more after the backup. Its claims are unchanged. The drill of `backups lost` expects the new columns.

## After the second reading

No second reader has checked these. No existing seed's workload has changed.

| test or judge | change | why |
| --- | --- | --- |
| A consumer's time to catch up | It counts only the records under its prefix. | Stricter, as the reader asked. |
| `known_bug_557_a_rewind_to_one_time_*` | It is back as `a_rewind_to_one_time_is_offered_only_if_*`, with the same histories, and passes. `known_bug_557_a_rewind_of_over_33_ranges_*` is new. | The rewind to one time is now offered only where it is the rewind by range. |
| Three other tests in `feed/cursors.rs` | They take the one time if it is offered, and else the ranges. | The other rewind no longer exists. |
| `a_consumer_that_has_a_lost_payment_*` | It rewinds by range, with the events' keys. | That is what the guide now says. Its neighbours still use `since`. |
| Entries of the feed against statements, in `processes/feed.rs` and the outside check's `feed.py` and `rules.py` | They leave out `key`, as they do `account`. The first asserts its value. | Events have gained that field. |
| `lost_requests.rs`, and the drill of `backups lost` | The rows are sent during a pause, and have three more columns. | That is what the page now says. |
| Each salvage seed | It also judges a second cluster, in `seeded/salvage/reinstating.rs`. A refusal as out of turn is senseless only in a world that has listed no key. | Stricter. The first cluster is judged as before. |

`the_lost_requests_that_are_listed_*` is new, and asks that 48 seeds reinstate over 100 requests. The old family reinstated 9, so it failed. A family with an outage of the archive reinstated 74, and failed too. That family then spared no replica, and reinstated 235.

The outside check's rule that one id names one event now lets either copy lack `key`, which nodes of format 5 do not show. Two keys must still agree.

`the_retry_of_a_rebuilt_capture_*` failed once in 20 runs, since the retry was answered at once. That is right if the hold had been archived, which the test did not rule out. It now looks the hold up first, and begins again if that has survived. Whenever the hold is lost, it asserts what it did. It then passed 35 runs, in none of which the hold survived, so that cause is not confirmed.

## A capture's credit names its hold

| test | change |
| --- | --- |
| `known_bug_1159_*` | Ordinary tests now, whose capture is made as a leader of format 6 makes it. The duplicate must also be a replay. |
| `the_retry_of_a_rebuilt_capture_waits_*` | It now runs in a cluster of format 5, and asserts the same. It needs a salvage that has lost the hold, which format 6 no longer gives. `a_rebuilt_capture_ends_its_hold_*` is new for format 6. |
| `sim/src/records.rs` | A breakdown's hold and opening are compared with the debit and the hold's record too. |

## Lost forks, and `origin-links`

| test | change |
| --- | --- |
| `known_bug_1156_*` | Now `a_given_up_file_hides_no_other`. Its model of the archive remakes forks with the ledger's code, as a salvage does. It has 80 files for 20, so a fork of forks, and also loses two at once. A fork that is called whole must equal the lost one. |
| `known_bug_420_*` | Now `a_cluster_that_an_earlier_version_restored_*`. It removed the note after the loss, which no version that had run before could have mended. It now removes it before, restarts a node as an upgrade does, and waits for the note. The assertion is the same. |
