# The check from outside

[`outside-check/`](../outside-check) was written from the documents alone, without reading the ledger's code or its checker.
**It found no wrong answer and no lost money. Three time promises broke while the machine was heavily overloaded.**
That is seeds 1 to 5. [The repeat after the last fix](#after-the-last-fix) did not pass, and was cut short.
[Repeated on `c952119`](#repeated-on-c952119), it again found no lost money, and 7 and 8 broke again, at a lower load.

## The runs

Five nodes on one shared 32-core machine, release builds, about 2,000 to 3,000 requests a second, 200,000 idle accounts
for the handoffs to carry, and a split or merge asked for twice a second. These are all the runs but one short trial.

| seed | commit | faults | transfer attempts | reads | audits | handoffs | load average | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `2eec685` | a whole round: 21, and 16 in a storm | 561,672 | 216,001 | 564 | 454 | 41-68 | nothing |
| 2 | `737eb9b` | a whole round: 21, and 18 in a storm | 539,995 | 201,060 | 551 | 404 | 41-68 | nothing |
| 3 | `ba092a5` | a whole round: 23, and 17 in a storm | 468,651 | 151,887 | 643 | 437 | 60-177 | 7, 8 |
| 4 | `4a57012` | none that harm a disk: 28, and 31 in two storms | 349,355 | 118,019 | 534 | 372 | 78-177 | 7, 8, 9 |
| 5 | `4a57012` | 6 | 100,074 | 36,031 | 97 | 91 | 24-34 | nothing |

A round kills, pauses, isolates, half cuts off, reboots, wipes, corrupts and rolls back one node (with and without its
witness), mostly the leader of a handoff that has just begun. It leaves a node dead, and pauses a majority. It cuts the power
three times: plainly, with one old disk, and with one lost disk and `trust`. A storm batters all nodes at once for 12 s.
Seed 1 had no archive yet. Seeds 3 to 5 had a retry window of 2 s and an outage of the archive.

## The promises

Numbered as in [docs/promises.md](../docs/promises.md). Each was judged on every operation above.

| | how it was attacked and judged | verdict |
| --- | --- | --- |
| 1 never lost | every outcome is learnt; each balance seen must be explained by real credits, and the last by exactly all | held |
| 2 not negative | 8 contended accounts; 235,000 answers of `insufficient_funds`, each reason checked against the balance | held |
| 3 one outcome | racing duplicates and rival contents through random nodes, hang-ups, keys borrowed by other payers | held |
| 4 linearizable | sequence numbers against real time, and settled credits; reads at paused, cut-off and old nodes | held |
| 5 constant | two audits a second throughout, and the clients' own sum at the end | held |
| 6 one owner | no two debits share a sequence number; each list of shards covers each key once | held |
| 7 handoff, 2 s | 40 writes a second inside each eighth of the keys | 0.46 s at most at load 24-68. **Broken 8 times** at 159-177, the longest 3.6 s |
| 8 leader, 1 s | the same writes | 0.35 s at most at load 24-68. **Broken 16 times** at 124-177, the longest 5.0 s |
| 9 majority | both followers paused for 3 s, 5 times | no minority committed. **Bystanders stalled 1.5 s, once**, at load 165 |
| 10 power cut, 5 s | 9 power cuts and 5 storms | held: 1.4 s at most |
| 11 mends | a dead node leaves the rosters in 15 s; the next fault comes 15 s after a lost disk; all shards merge into one at the end | held, as far as HTTP shows |
| 12 overload | | **not tested** |
| 13 bad input | 19 kinds of bad transfer, 17,000 in all, and garbage at the nodes' own ports; no node may stop | held |
| 14 history | pages and look-ups under faults, and every account's whole statement at the end | held (seeds 2 to 5) |
| 15 old keys | retries of every age, and first attempts dated up to an hour back | held, but see below |
| 16 no archive | its folder made unreadable for some seconds, with a kill; in seed 2, unwritable throughout | held; the budget was never reached |

## What failed

- **The time promises, under overload.** All 26 stalls came within two minutes, at 4 to 5.5 times as many runnable
  tasks as cores. Seeds 3 and 4 ran side by side and stalled at some of the same moments, the probes themselves ran up to
  0.9 s late, and a killed node took up to 13 s to come back. The logs show elections that took 1.5 to 4.5 s. Starvation is the likely cause,
  but that is not proven, and the promises did not exclude it. They now [do](../docs/promises.md#known-limits); the check's limits were left as they are.
- **Old keys are dear.** With 5 minutes of history and 64 old keys asked at a time, the cluster answered 65 to 135 a
  second while one node used 9 cores. The median wait was 40 ms for a quiet payer's key under a minute old, and 1.1 s
  for a busy payer's at 5 minutes. Anybody who may pay can cause this work with old dates.
- **The check's own mistake.** In seed 2 the nodes' users could not write to the archive, so nothing was forgotten. After that was
  mended, `id_too_old` was judged by the documented floor instead of by the attempt's age, before any run had failed on it.

## That it can fail

35 unit tests feed the judge small records, most of them doctored. `--faults sabotage` puts all five disks back at
once, which no ledger survives: on the record of that run, cut short while it read the last answers, the judge found 1, 2, 3, 4, 6 and 15 broken.

## Not shown

Separate machines; tokens and TLS; loss of unsynced writes; wrong clocks; packet loss; a full disk or a failed `fsync`;
overload; a replica 50,000 operations behind; scaling by itself; orphan groups; S3 and the Parquet files; the Rust client
and the command line; a port or folder in use; a bug planted in the ledger itself.

## Repeated on `c952119`

**No money was lost or spent twice. Promises 7 and 8 broke again, and the judge objects to two kinds of answer.**
Seeds 3 and 4 ran side by side, once, with the check unchanged, next to the test suite and the simulator. The load average,
sampled every 10 s, rose from 32 to 103 during the faults.

| seed | faults | transfer attempts | reads | audits | handoffs |
| --- | --- | --- | --- | --- | --- |
| 3 | a whole round: 23, and 16 in a storm | 590,514 | 196,770 | 576 | 403 |
| 4 | none that harm a disk: 28, and 32 in two storms | 517,640 | 146,108 | 466 | 238 |

Seed 4's first list of faults was not written down, so this one was rebuilt from its counts, and may differ:
`kill pause isolate` six times, then `cut_partly lose_majority lose_archive storm` twice.

**Both runs were stopped for lack of time**, 11 and 13 minutes into their closing questions. Seed 4 had learnt every outcome and read
every balance, but no whole statement. Seed 3 still lacked 12,736 outcomes. On those records alone the judge therefore also fails
14 for both, and 1, 2, 5 and 11 for seed 3. A one-off script read every statement, beside the closing questions and again after the
stop, then the balances and the audit, and merged the shards. 1,394 of the missing outcomes were debits in the statements, and were given
to the judge as commits; the other 11,342 moved no money, and stay unanswered. Verdicts marked † rest on that, which is weaker than a whole run.

| | seed 3 | seed 4 |
| --- | --- | --- |
| 1 never lost | every balance is right †; flagged twice for empty first pages | held |
| 2 not negative, 5 constant | held † | held |
| 3 one outcome, 6 one owner, 13 bad input, 15 old keys, 16 no archive | held | held |
| 4 linearizable | held for balances †; flagged 6 times for empty first pages | held |
| 7 handoff, 2 s | **broken 4 times**, the longest 3.59 s | **broken 3 times**, the longest 3.03 s |
| 8 leader, 1 s | **broken 7 times**, the longest 1.82 s | **broken 12 times**, the longest 3.08 s |
| 9 majority | held | held |
| 10 power cut, 5 s | held: 0.44 s at most | held after storms: 0.74 s at most |
| 11 mends | the dead node was replaced, and the shards merged †; the outcomes were not all learnt | held † |
| 12 overload | not tested | not tested |
| 14 history | complete †; flagged 4 times for empty first pages | held † |

### What failed

- **26 stalls, all at a load of 91 to 98.** That is three times the cores, less than the known limit describes, and the probes ran
  0.05 s late at most. Starvation alone does not explain them. In each seed's longest stall the logs show no election, and a handoff
  that took 0.3 s or less. The cause is not known.
- **The cluster fell into a slow state, and stayed there between faults.** From the first storm of seed 4 to its end, over two minutes, about
  half or more of the probes got no answer in 3 s. Mostly one node answered quickly while the other four timed out, and reads timed
  out too. Seed 3 had shorter spells. Of all probes that overlapped no fault, 13% and 27% went unanswered. The judge counts little of
  this, since one write by any node ends a stall. Forwarding between nodes, and searches for old keys under the 2 s retry window, are suspects; neither was tested.
- **A first page can be empty although the account has an entry.** Two accounts, idle since their only credit 11 minutes before, gave
  no entries and a `next`, both times that each was asked. The second page had the entry, and the balances were right.
  [history.md](../docs/history.md) allows empty pages, but also says that a statement starts with the very latest entry, and promise 14 makes the
  first page a linearizable read. The judge takes it for an account that never changed. Either the ledger or that wording must change.
- **One `id_too_old` was flagged in seed 4, and the judge seems to be wrong.** The key had the same millisecond as one that its payer had
  used. The documented floor is a date, which covers it; the judge compares whole keys. The judge was left as it is.
- **Old keys are still dear**, which is why the runs did not end: 700 to 8,000 answers a minute, while one node of each cluster used over 4 cores.

No promise is new since the first runs. Two new statements are not covered: `trust` with a prefix, and resuming an interrupted `load`.
All that is [not shown](#not-shown) above still applies. Commits after `c952119` are unchecked.

## After the last fix

**Seed 6, at `66739ce`, did not pass: 7 and 8 broke, service collapsed under load, and the money was only partly judged.**
The check was unchanged, and was run once.

```sh
outside-check/check.py run /tmp/run-6 --seed 6 --faults wipe wipe roll_back roll_back_and_reboot corrupt reboot die \
    power_cut power_cut_with_old_disk power_cut_and_trust kill isolate cut_partly
```

Four minutes, 16 faults, 507,990 transfer attempts, 153,668 reads, 495 audits and 250 handoffs, at a load average of 33 to 62
on 32 cores, which the simulator shared. For lack of time it was stopped after 3 minutes of its final reading, with
40,034 of 302,602 transfers still without an outcome, and before the last balances, audit, statements and merge.

| | verdict |
| --- | --- |
| 3, 6, 13, 15, look-ups, the form of answers | held, on the answers that came |
| 10 | held: 0.85 s at most, in 3 power cuts |
| 7 | **broken 6 times**, the longest 3.25 s |
| 8 | **broken 14 times**, the longest 3.09 s |
| 1, 2, 4, 5, 11, statements, reasons | **the judge says broken** (3,915; 134,811; 41; 3; 40,034; 168,508; 84 times). It needs every outcome and the final reading, so these are neither shown nor refuted |
| 9, 12, 16 | not tested |

- **What needs no missing outcome held.** Judged apart, shortly before the stop: no balance was negative, no sequence number went
  back or was spent twice, all 417 answered audits added up, and every balance was explained on the 954 of 2,644 accounts
  that no open transfer touched. All 84 doubted reasons were given to payers that an open transfer touched.
- **Service collapsed, and stayed so for the last two minutes of load.** From about the reboot on, 54% of transfer attempts got a 503 or
  timed out, and 47% of reads timed out, between faults too. The operator had merged down to one or two shards by then.
  Afterwards old keys were answered at about 100 a second, with one node on 4.5 cores. Retries that outlive the 2 s window
  and search the archive may feed the overload, but the cause is not established, nor whether the last fix has a part in it.
- **The stalls are not covered by the known limit.** Those listed came at a load of 60 to 62, the probes at most 0.07 s late,
  and several with no fault under way. Seeds 1 and 2 held at such a load, though without the 2 s window.

## Seed 6 again, after mending the throttle

The same command on `2a97618`, where a full search table no longer holds up a caller's other calls ([bugs.md](bugs.md)). The load
average was only 7 to 16, so **the fix and the quieter machine cannot be told apart**. 412,943 transfer attempts, 167,230
reads, 420 handoffs and 16 faults. It was judged two minutes into its final reading, with 110 outcomes still unknown,
and stopped three minutes later, unfinished.

| | verdict |
| --- | --- |
| 2, 3, 4, 6, 13 | held |
| 7, 8, 10 | held: 0.28 s, 0.26 s and 0.13 s at most |
| 1, 5, 11, 14 | **the judge says broken.** They need the final balances, audit and statements, which were never read |
| 9, 12 | not tested |

One transfer attempt in nine still got no answer, and we have not looked at which. A whole run to its end is still owed.
