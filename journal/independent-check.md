# The check from outside

[`outside-check/`](../outside-check) was written from the documents alone, without reading the ledger's code or its checker.
Its [README](../outside-check/README.md) has the commands.

**On `1568dde` every promise that was tried held, in six runs of six, two of them on a machine crowded on purpose.**
Three of them were [repeated on `eea9c16`](#the-runs-on-eea9c16), uncrowded, and held again. Earlier, on
`4ae62dc`, the same crowding [broke promise 8](#what-failed): one shard stalled twice, for 1.2 and 1.3 s.
[Earlier rounds](#earlier-rounds) broke 7, 8 and 9, with stalls of up to 5 s. But for [sabotage](#that-it-can-fail), no run that was read to its end found a wrong answer
or lost money.

## The runs on `eea9c16`

Two changes to the node followed `1568dde`: when it says that a replica is vouched for, and when it gives memory back. So yet another
person, who wrote neither the ledger nor the check, repeated three runs with the check unchanged, on a release build that was handed to them.
Each was run once, reached the end of its final reading, and exited 0.

| seed | faults | transfer attempts | reads | handoffs | longest stall: 7, 8, 9, 10 | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 28, and 34 in two storms | 384,244 | 155,183 | 332 | 0.28, 0.28, 0.28, 0.25 s | nothing |
| 6 | 16, most of them to disks | 434,082 | 168,306 | 405 | 0.27, 0.28, none, 0.42 s | nothing |
| 7, TLS | upkeep: 23 | 394,397 | 140,664 | 360 | 0.31, 0.31, none, 0.18 s | nothing |

They ran together on 24 cores of 32, with compilers on the others, at a load average of 8 to 30. **The crowded runs were not repeated**, nor
were seeds 3, 8 and 11. Overload (promise 12) was again not tried.

## The runs on `1568dde`

They follow `e0a538b`, which was [meant to mend](bugs.md#a-starved-search-held-up-the-core-thread) that stall. They were made by somebody who wrote neither
the ledger nor the check, with the check unchanged and the set-up [of the round before](#the-runs-on-4ae62dc). Each was run once, reached the end
of its final reading, and exited 0. Seed 11 is new: `--seed 11 --tls --guests --faults round`.

| seed | faults | transfer attempts | reads | handoffs | longest stall: 7, 8, 9, 10 | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 3, crowded | a round: 23, and 16 in a storm | 594,861 | 218,423 | 486 | 0.39, 0.61, 0.41, 0.57 s | nothing |
| 4, crowded | 28, and 26 in two storms | 432,909 | 161,493 | 330 | 0.35, **0.79**, 0.41, 0.30 s | nothing |
| 4 | 28, and 35 in two storms | 389,377 | 155,245 | 314 | 0.38, 0.30, 0.42, 0.39 s | nothing |
| 6 | 16, most of them to disks | 456,659 | 172,694 | 387 | 0.32, 0.28, none, 0.34 s | nothing |
| 7, TLS | upkeep: 23 | 381,178 | 136,462 | 318 | 0.40, 0.36, none, 0.30 s | nothing |
| 11, TLS | a round: 23, and 21 in a storm | 557,924 | 188,122 | 447 | 0.44, 0.32, 0.54, 0.60 s | nothing |

The crowded pair ran together on 14 cores, beside 28 busy loops and at times compilers. The cores were 100% busy, with a median of 58 runnable
threads and never under 40, sampled every 5 s. The other four then ran together on the same cores without the loops: 79% busy, and a median of 43.

- **One pass does not prove the cause.** The seed fixes the order of the faults, but not their timing or whom they hit, and on `4ae62dc` two crowded
  runs of three held as well. The release profile changed too (`ecbb424`). The margin is thin: 0.79 s of the 1 s allowed, against 0.36 s without the loops.
- **The loops were ended once both runs' faults were over**, to save time. So seed 3's final reading was not crowded, and seed 4's was for 50 of its
  58 s. On `4ae62dc` they took 4 and 6 minutes. The other four took 26 to 38 s. Seed 6 was not run crowded again.
- **Passes of the core thread can still be long.** Under the clients' load, the longest on a node that was not itself in a fault took 419 ms. While the
  clusters were being set up, with their bulk load and before any probe, passes took up to 1.9 s. Nothing judges that time, and the cause is not known.
- Between faults every probe was committed, 287,511 in all, leaving out the 6 s for which `power_cut_and_trust` keeps a node down.
- What was [not tried](#what-is-promised-and-what-became-of-it) before was not tried now, overload (promise 12) included.

## The runs on `4ae62dc`

Five nodes, release builds, a real disk, about 2,500 requests a second, a retry window of 2 s, 200,000 idle accounts for the
handoffs to carry, and a split or merge asked for twice a second. Each row was run once, mostly two at a time on 14 cores.
Seeds 3, 4 and 6 have the faults that they had when they failed, with tokens and without TLS. Seeds 7 and 8 add TLS,
batches and the clients that misuse tokens.

| seed | faults | transfer attempts | reads | handoffs | cores busy: mean, peak | longest stall: 7, 8, 10 | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | a round: 23, and 15 in a storm | 526,427 | 204,278 | 466 | 67%, 98% | 0.28, 0.28, 0.39 s | nothing |
| 4 | 28, and 32 in two storms | 390,032 | 154,959 | 335 | 73%, 98% | 0.28, 0.28, 0.06 s | nothing |
| 6 | 16, most of them to disks | 429,474 | 167,095 | 411 | 50%, 88% | 0.28, 0.31, 0.16 s | nothing |
| 7 | upkeep: 23 | 377,538 | 136,375 | 353 | 57%, 88% | 0.31, 0.30, 0.40 s | nothing |
| 8 | a round: 23, and 17 in a storm | 553,369 | 195,133 | 469 | 33%, 75% | 0.29, 0.29, 0.28 s | nothing, once [the judge was mended](#what-failed) |
| 3, crowded | a round: 23, and 15 in a storm | 667,654 | 224,065 | 448 | 100% | 0.38, 0.41, 1.07 s | nothing |
| 4, crowded | 28, and 29 in two storms | 422,003 | 155,647 | 312 | 100% | 0.57, **1.29**, 0.45 s | **8** |
| 6, crowded | 16, most of them to disks | 510,403 | 184,225 | 413 | 100% | 0.36, 0.47, 0.34 s | nothing |

Another drill shared the cores with the first four minutes of seeds 3 and 4. The crowded runs came last, to see whether the
ledger had been mended or the machine was only quieter. They had 28 busy loops beside them, and compilers at times. Seeds 3 and 4 then had
49 to 80 runnable threads on the 14 cores, sampled in their last minute together: about the crowding of the first failures.
Seed 6 ran alone with the loops, which ended just before its final reading.

A round kills, pauses, isolates, half cuts off, reboots, wipes, corrupts and rolls back one node (with and without its
witness), mostly the leader of a handoff that has just begun. It leaves a node dead, pauses a majority, and takes the archive away. It
cuts the power three times: plainly, with one old disk, and with one lost disk and `trust`. A storm batters all nodes at once for 12 s.

## What is promised, and what became of it

Numbered as in [docs/promises.md](../docs/promises.md). Each was judged on every operation of both rounds. The counts and times are
for the five runs on `4ae62dc` that were not crowded.

| | how it was attacked and judged | verdict |
| --- | --- | --- |
| 1 never lost | every outcome is learnt; each balance seen must be explained by real credits, and the last by exactly all | held |
| 2 not negative | 8 contended accounts; 300,000 answers of `insufficient_funds`, each reason checked against the balance | held |
| 3 one outcome | racing duplicates and rival contents through random nodes and within batches, hang-ups, keys borrowed by other payers | held |
| 4 linearizable | sequence numbers against real time, and settled credits; reads at paused, cut-off and old nodes | held |
| 5 constant | two audits a second throughout, and the clients' own sum at the end | held |
| 6 one owner | no two debits share a sequence number; each list of shards covers each key once | held |
| 7 handoff, 2 s | 40 writes a second inside each eighth of the keys | held |
| 8 leader, 1 s | the same writes; also 4 disks whose syncs hung | held; **broken when crowded on `4ae62dc`**, and not on `1568dde` |
| 9 majority | both followers of a shard paused for 3 s, 4 times | held: bystanders waited 0.76 s at most |
| 10 power cut, 5 s | 10 power cuts and 4 storms | held |
| 11 mends | a dead node leaves the rosters in 15 s, and a hung disk in 20; all shards merge into one at the end | held, as far as HTTP shows |
| 12 overload | | **not tested** |
| 13 bad input | 19 kinds of bad transfer, 20,000 in all, and garbage at the nodes' own ports; no node may stop | held |
| 14 history | pages and look-ups under faults, and every account's whole statement at the end; no page empty, and none of 63 or fewer short | held |
| 15 old keys | retries of every age, and first attempts dated up to an hour back | held |
| 16 no archive | its folder made unreadable for some seconds, with a kill, 4 times | held; the budget was never reached |
| 17 only nodes | a node with another cluster's credentials asks to join | held, but **barely tested**: no client sent a node's message |
| 18 tokens | 15,000 tries of 9 actions with each scope, with named payers, and with no token, a false one and another cluster's; logs and folders searched for tokens | held, at the HTTP port |
| 19 revocation | 969 requests for a token and 682 to revoke one, under faults; each tried at once on every node's open connections, and for the rest of the run | held |

The other documents, and the project's requirements, promise these as well.

| | how it was attacked and judged | verdict |
| --- | --- | --- |
| A batch has one outcome for each transfer, in order; a malformed one pays nothing | 4,458 batches of up to 1,000, judged as single transfers are, and 452 malformed | held |
| Errors and receipts have their form; a rejection's reason is true; a retry is marked | every answer | held |
| Only TLS 1.3 is served | 462 requests with the admin's token, in the clear or in TLS 1.2 | held |
| A revoked token's connections close in 2 s; a token keeps to its rate | an idle connection for each revocation; 42 bursts of 3 s | held |
| Credentials can be changed by restarting every node with new ones | it is how the check turns TLS on | held |
| SIGTERM ends a node in 3 s, and restarting all in turn fails no payment | 11 stops. Only new requests to the stopping node are excused | held: the longest wait, drains included, was 0.06 s |
| A drain fails no payment, leaves no shard short, outlasts the disk, can be undone, and is refused if too few would remain | 5 drains, one with the node wiped and one with another killed, and a refusal | held |
| A removed node is forgotten, and comes back as a newcomer | once | held |
| A failed sync stops its node with an error | twice | held |
| A change of policy is durable | once, with a power cut at its answer | held |

**Promised and not tried:** separate machines; the loss of unsynced writes; wrong clocks, and `id_in_future`; lost or
reordered packets; a full disk; a replica 50,000 operations behind; orphan groups; scaling, gathering and relief by itself;
S3 and the Parquet files; `trust` with a prefix; resuming a `load`; a port or folder in use; tokens at the nodes' own port; the
limits on connections, sizes and slow senders; the findings of `status`, metrics, alerts and the dashboard; the Rust client and the
command line; and every figure of speed.

A second reader, who has not read the ledger's code either, held these lists against the documents. All 19 promises are there.
These were missing, and are **not tried** either:

- From [operations.md](../docs/operations.md): the systemd unit and the steps of the guide; five replicas; that no two copies share a machine's name;
  a node that joins at a new address; a folder of another version or cluster, another node's, or a log that contradicts itself; that rejected
  files are kept; a shard that has lost two disks for good; and that `up` never founds twice.
- From [security.md](../docs/security.md): that a node without TLS keeps to loopback; adding hosts to the certificate; that tokens outlast new
  credentials; and that no client can delay a heartbeat.
- From [history.md](../docs/history.md): the bounds on reads of the archive; a node that cannot find the archive when it starts; and what `/healthz` says of it.
- From the [known limits](../docs/promises.md#known-limits): a parcel that is damaged after the seal.

## What failed

All of this was on `4ae62dc`, or before it.

- **Promise 8, in the crowded seed 4.** Just after a node woke from a pause of 2.5 s, a shard with a replica there took no write for
  1.24 s, and a moment later for 1.29 s. The judge counts 8 breaches, as the shard had four probed prefixes. The probes' own process was
  0.04 s late at most, yet single passes of the core thread took 990 ms on the leader, 613 ms on the next leader and 1,213 ms on the node that woke.
  So those threads seem to have been blocked, and not just short of a core. The waking node brings a backlog of keys older than the retry
  window, and searches then ran at `nice` 10: a core thread that waits for something a starved search holds would fit. That is a guess.
- **Old keys are slow when crowded.** The final reading took 20 to 29 s in each ordinary run, where it never ended before. In the crowded seeds 3 and 4 it
  took 4 and 6 minutes, and about 2,000 attempts a run timed out or got a 503 between faults.
- **Seed 8 first failed through the judge.** A node that was cut off refused a new token three times. The answer had listed it as
  `unconfirmed`, by address, and the judge looked for its name. The same record passes with that [mended](test-changes.md#the-outside-check).
- **A trial failed through the judge too**, over a 503 to a stranger from a node that had just started. There were four trials, with
  seeds 101, 102, 103 and 109 at an eighth of the rate, and they flagged nothing else.
- **The `id_too_old` of an earlier round was the judge's mistake.** A floor is a date, and the judge compared whole keys.

Between faults, every probe of every run above was answered, but for those sent to a node that `power_cut_and_trust` keeps down.

## That it can fail

61 unit tests feed the judge small records, most of them doctored. `--faults sabotage` puts all five disks back at once, which no
ledger survives. Run to its end on `4ae62dc` with seed 10, it broke 1, 2, 3, 4, 6, 14 and 15, and lost tokens. No bug
was planted in the ledger's own code, since the check's author does not read it.

## Earlier rounds

They ran on a shared machine of 32 cores, before tokens. Seed 1 had no archive yet; from seed 3 on, the retry window was 2 s.

| seed | commit | faults | transfer attempts | reads | audits | handoffs | load average | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `2eec685` | a whole round: 21, and 16 in a storm | 561,672 | 216,001 | 564 | 454 | 41-68 | nothing |
| 2 | `737eb9b` | a whole round: 21, and 18 in a storm | 539,995 | 201,060 | 551 | 404 | 41-68 | nothing |
| 3 | `ba092a5` | a whole round: 23, and 17 in a storm | 468,651 | 151,887 | 643 | 437 | 60-177 | 7, 8 |
| 4 | `4a57012` | none that harm a disk: 28, and 31 in two storms | 349,355 | 118,019 | 534 | 372 | 78-177 | 7, 8, 9 |
| 5 | `4a57012` | 6 | 100,074 | 36,031 | 97 | 91 | 24-34 | nothing |

No money was lost or doubled. At a load of 24 to 68, stalls were 0.46 s at most. At 124 to 177, promise 7 broke 8 times (the
longest 3.6 s), 8 broke 16 times (5.0 s), and 9 once (1.5 s).

- **The time promises, under overload.** All 26 stalls came within two minutes, at 4 to 5.5 times as many runnable
  tasks as cores. Seeds 3 and 4 ran side by side and stalled at some of the same moments, the probes themselves ran up to
  0.9 s late, and a killed node took up to 13 s to come back. The logs show elections that took 1.5 to 4.5 s. Starvation is the likely cause,
  but that is not proven, and the promises did not exclude it. They now [do](../docs/promises.md#known-limits); the check's limits were left as they are.
- **Old keys are dear.** With 5 minutes of history and 64 old keys asked at a time, the cluster answered 65 to 135 a
  second while one node used 9 cores. The median wait was 40 ms for a quiet payer's key under a minute old, and 1.1 s
  for a busy payer's at 5 minutes. Anybody who may pay can cause this work with old dates.
- **The check's own mistake.** In seed 2 the nodes' users could not write to the archive, so nothing was forgotten. After that was
  mended, `id_too_old` was judged by the documented floor instead of by the attempt's age, before any run had failed on it.

### Repeated on `c952119`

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

#### What failed then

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

### Seed 6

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

### Seed 6 again, after mending the throttle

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

One transfer attempt in nine still got no answer, and we have not looked at which.
