# The check from outside

**The commit checked is `905b9b6`. In two runs, both on one machine, every promise held as far as it was tried**: 2.0 million attempts at a transfer and 0.76 million reads,
through 1,303 splits and merges and 86 faults, with TLS and tokens. They repeat the two seeds that broke promises [11](#a-dead-node-that-was-replaced-late) and [12](#a-node-that-restarted-in-a-flood) on `4726587`, and follow the fixes for both.
Each was run once, and the check was not changed. [Promise 17 is barely tested, and more was not tried](#not-tried). No run in [the table](#the-runs) gave a wrong answer about money, and [every failure is below](#what-failed).

[The second round](independent-check-round-2.md) checks later commits. A run on `0a8f5f4` and a shared disk, [kept the money right and failed on time](attacks-replayed.md#the-outside-check).

**No fresh seed, and nothing on separate machines, was run on `905b9b6`.** The last commit for each attack was:

| attack | last run on | verdict |
| --- | --- | --- |
| a whole run (seed 313), and scaling by itself (511) | `905b9b6` | held |
| a whole run with a fresh seed (340) | `4726587` | held |
| separate machines, with real power cuts (303) | `4726587` | held |
| floods aimed at splits and merges, on separate machines (304) | `4ada74d` | held |
| [three planted bugs](#the-planted-bugs) | `4ada74d` | all caught |

[`outside-check/`](../../outside-check) was written, and later strengthened, from the documents alone, without reading the ledger's code or its checker. Its [README](../../outside-check/README.md) has the commands.

## Each promise

Numbered as in [docs/concepts/guarantees.md](../../docs/concepts/guarantees.md). Every operation was judged, but a flood's and a tide's only in sum. The counts are for [the two runs](#the-runs) on `905b9b6` together, and leave out the 38 blows of two storms.

| | how it was attacked and judged | verdict |
| --- | --- | --- |
| 1 never lost | 2,043,343 attempts through 1,170 handoffs that were ordered and 133 that the ledger began, 7 disks lost, damaged or put back, and 6 power cuts of all. Every outcome is learnt. Each balance seen must be explained by real credits, and the last by exactly all | held |
| 2 not negative | 8 contended accounts; 272,886 answers of `insufficient_funds`, each reason checked against the balance | held |
| 3 one outcome | racing duplicates and rival contents through random nodes and within batches, hang-ups, keys borrowed by other payers; 43,537 conflicts | held |
| 4 linearizable | 755,418 reads, at paused, cut-off and old nodes too, against real time and settled credits | held |
| 5 constant | 2,157 audits asked for. Each answer must add up, and in the calm there must be one. The clients' own sum at the end | held |
| 6 one owner | no two debits share a sequence number; 10,772 lists of shards asked for, each to cover each key once | held |
| 7 handoff, 2 s | 40 writes a second inside each eighth of the keys, with faults aimed at a giver's leader | held: 0.48 s at most |
| 8 leader, 1 s | the same writes, through 15 kills, 13 pauses, 10 cuts and 4 hung disks. Once a fault is 2 s old, every healthy node must answer every probe and read in 2 s: 699,757 calls | held: 0.52 s |
| 9 majority | two of a shard's replicas paused once, and their syncs hung twice. It may commit nothing | held: 0.68 s, for the others or after the fault |
| 10 power cut, 5 s | those power cuts, and the storms. On one machine they keep what was not synced | held: 0.45 s |
| 11 mends | a dead node leaves the rosters in 15 s, and a hung disk in 20. In every 10 s of calm the status must once be `ok`. At the end there are exactly three copies of each shard, before and after all merge into one | held, by the nodes' own count. [Broken on `4726587`](#a-dead-node-that-was-replaced-late) |
| 12 overload | 3 floods of one shard for 12 s, at up to 400,000 transfers a second, two of them with a node killed and restarted. With promise 16's, 14.3 million, of which 9.6 million were put off. Every batch is answered in 10 s, and every call 10 s after the load falls | held: a stall ended 2.00 s after the load at most. [Broken on `4726587`](#a-node-that-restarted-in-a-flood). Memory was not judged |
| 13 bad input | 17,895 bad transfers of 19 kinds, 3,506 keys from the future, and garbage at the nodes' own ports. Once each: a port or a folder in use, another cluster's folder, a second `init`, and bodies too large. No node may stop | held |
| 14 history | 69,989 pages and 41,957 look-ups, under faults and at the end, when every account's whole statement is read | held |
| 15 old keys | 125,476 checks of retries that were over 10 s old, with a window of 2 s; first attempts dated up to an hour back | held |
| 16 no archive | taken away once for some seconds, and once until a budget of a million records was spent | held |
| 17 only nodes | a node with another cluster's credentials asks to join, once | held, but **barely tested**: no client sent a node's message |
| 18 tokens | 37,578 tries of 9 actions with each scope, and with no token, a false one and another cluster's; the command line at a node's own port; logs and folders searched for tokens | held |
| 19 revocation | 2,260 requests for a token and 1,676 to revoke one, under faults; each tried at once on every node, and for the rest of the run. No node may be `unconfirmed` without a reason | held |

These are promised elsewhere in the documents, and held too: a batch's outcomes (10,337 batches, and 1,097 malformed); the form of answers and the truth of
each rejection; TLS 1.3 alone (1,077 tries); a token's rate; that 10 SIGTERMs and 2 rounds of draining fail no payment; that a failed sync stops its node;
that a change of policy outlasts a power cut; and that a `load` which is interrupted pays each account once.

### Scaling by itself

In seed 511 the ledger's own policy was on. Four tides rose from 1,000 transfers a second to 30,000 and fell again, unevenly over the keys, with `split_above` at 4,000. Two floods met the default policy, which goes by heat.
**On `905b9b6` it decided on 61 splits, 72 merges and 15 moves, and every promise that the run tries held meanwhile**, with no allowance for a tide's load. Of 33 faults that hit nodes, 10 began within half a second of its deciding to split, merge or add a replica.

The three tides that no operator joined each took it from 2 shards to 17 and back to 2. Their sinks, and the fourth's, held exactly the 2,452,735 transfers that were acknowledged.
A flood from one account was met with no split, where the check calls more than three a chase. Only one split was for heat, so the default policy is thinly tried.

### Not tried

- **Separate machines, on this commit**, and so lost packets, skewed clocks and the loss of unsynced writes. Nor floods aimed at an operator's split or merge.
- A machine that is crowded on purpose. Those runs are [of older commits](#earlier-rounds).
- Scaling by itself on separate machines, or for memory or size; moves off a hot node; `min_nodes`; that the policy never flaps, and spreads leaders. More than 18 shards or 6 nodes, five replicas, and every figure of speed.
- Of promise 12, that memory stays bounded. Of 17, any message that nodes send each other: their protocol is not documented. Of 9, an outage that outlasts 2 million receipts.
- A full disk; a parcel that is damaged after the seal; a shard that loses two disks for good; `trust` with a prefix; a replica far behind.
- The Parquet files, the bounds on reads of the archive, and a node that cannot find it when it starts.
- A folder of another version or node; a node at a new address; the systemd unit; what each finding of `status` says.
- The limits on connections, frames and slow senders; adding hosts to the certificate; metrics, alerts and the dashboard; the Rust library, and keys derived from an order.

## The runs

A dash is a promise that the run did not try. Each was run once, on a release build, with TLS and tokens, to the end of its final reading. The check was at `c4dfc8c` for `4ada74d` and later, at `acf1fa7` for `e59c51f` to `95b60f3`, and at `bc3ab06` for the rest.
The handoffs are those that the check ordered. No run in the table lost or doubled money, or gave a stale balance.

| ledger | seed | faults | transfer attempts | reads | handoffs | longest stall: 7, 8, 9, 10 | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **`905b9b6`** | 313 again | 50, and 19 in a storm | 1,054,791 | 386,187 | 914 | 0.43, 0.32, 0.68, 0.45 s | nothing |
| **`905b9b6`** | 511 again | 36, and 19 in a storm | 988,552 | 369,231 | 256 | 0.48, 0.52, -, 0.45 s | nothing |
| `4726587` | 303 again, separate machines | 31 | 1,103,578 | 405,785 | 948 | 0.31, 0.28, 0.30, 0.19 s | nothing |
| `4726587` | 313 again | 50, and 19 in a storm | 1,045,199 | 386,714 | 920 | 0.30, 0.32, 0.30, 0.49 s | [**11**](#a-dead-node-that-was-replaced-late) |
| `4726587` | 340 | 50, and 18 in a storm | 1,056,766 | 382,022 | 928 | 0.47, 0.48, 0.27, 0.40 s | nothing |
| `4726587` | 511, `tides` and `mistakes` | 36, and 23 in a storm | 986,424 | 365,317 | 242 | 0.55, 0.57, -, 0.27 s | [**12**](#a-node-that-restarted-in-a-flood) |
| `4ada74d` | 303 again, separate machines | 31 | 1,101,695 | 400,993 | 916 | 0.32, 0.31, 0.31, 0.34 s | nothing |
| `4ada74d` | 304 again, separate machines | 27 | 1,037,715 | 371,998 | 479 | 0.28, 0.29, -, - | nothing |
| `4ada74d` | 313 again | 50, and 21 in a storm | 1,071,494 | 391,132 | 904 | 0.29, 0.30, 0.34, 0.15 s | nothing |
| `4ada74d` | 339 | 50, and 16 in a storm | 1,044,907 | 384,894 | 925 | 0.32, 0.43, 0.57, 0.39 s | nothing |
| `4ada74d` | 510, `tides` and `mistakes` | 36, and 38 in two storms | 993,557 | 373,319 | 250 | 0.31, 0.49, -, 0.34 s | nothing |
| `95b60f3` | 303 again, separate machines | 31 | 1,113,051 | 406,386 | 941 | 0.28, 0.29, 0.30, 0.26 s | nothing |
| `95b60f3` | 304 again, separate machines | 27 | 1,027,776 | 386,451 | 476 | 0.06, 0.28, -, - | nothing, [once the kills were dated rightly](#kills-dated-by-the-wrong-clock) |
| `95b60f3` | 336, `round` and two more `trust` | 25, and 19 in a storm | 670,885 | 238,898 | 571 | 0.31, 0.28, 0.29, 0.20 s | nothing |
| `95b60f3` | 337, `upkeep` and `strain` | 27 | 517,546 | 192,368 | 448 | 0.32, 0.31, 0.38, 0.05 s | nothing |
| `95b60f3` | 338, eight floods | 13 | 326,893 | 61,701 | 309 | 0.02, 0.04, -, 0.29 s | nothing |
| `54b5f16` | 303 again, separate machines | 31 | 1,095,201 | 404,322 | 955 | 0.39, 0.30, 0.36, 0.18 s | nothing, [once the kills were dated rightly](#kills-dated-by-the-wrong-clock) |
| `54b5f16` | 304 again, separate machines | 27 | 1,002,828 | 375,949 | 485 | 0.07, 0.28, -, - | nothing, [once the kills were dated rightly](#kills-dated-by-the-wrong-clock) |
| `54b5f16` | 313 again | 50, and 18 in a storm | 1,046,217 | 387,361 | 930 | 0.31, 0.32, 0.31, 0.27 s | nothing |
| `54b5f16` | 335 | 50, and 15 in a storm | 1,038,274 | 377,738 | 921 | 0.33, 0.33, 0.33, 0.57 s | nothing |
| `54b5f16` | 333 again, floods | 20 | 546,052 | 104,489 | 557 | 0.02, 0.03, -, 0.65 s | nothing |
| `e59c51f` | 303 again, separate machines | 31 | 1,112,420 | 400,193 | 939 | 0.41, 0.33, 0.51, 0.45 s | nothing |
| `e59c51f` | 304, floods on separate machines | 27 | 1,050,666 | 389,143 | 505 | 1.98, 0.33, -, - | **5, 11** |
| `e59c51f` | 313 again | 50, and 19 in a storm | 1,060,921 | 387,392 | 919 | 0.31, 0.55, 0.31, 0.40 s | nothing |
| `e59c51f` | 332 | 50, and 15 in a storm | 1,047,106 | 384,107 | 910 | 0.31, 0.31, 0.34, 0.90 s | nothing |
| `e59c51f` | 333, floods | 20 | 535,574 | 104,034 | 534 | 0.02, 0.05, -, 0.20 s | nothing |
| `6804a45` | 303, separate machines | 31 | 827,054 | 255,588 | 942 | 0.45, 0.41, 0.55, 0.35 s | **12** |
| `6804a45` | 313 again | 50, and 20 in a storm | 1,069,568 | 389,417 | 939 | 0.41, 0.30, 0.65, 0.31 s | nothing |
| `6804a45` | 331 | 50, and 19 in a storm | 1,064,413 | 391,023 | 928 | 0.54, 0.36, 0.30, 0.40 s | nothing |
| `30f9643` | 302, separate machines | 31 | 818,982 | 255,998 | 959 | 0.29, 0.28, 0.40, 0.36 s | 11, 19, [by the check](#two-false-alarms) |
| `30f9643` | 321 | 50, and 19 in a storm | 1,061,118 | 389,769 | 949 | 0.36, 0.41, 0.33, 0.36 s | nothing |
| `30f9643` | 322 | 50, and 18 in a storm | 1,073,427 | 395,293 | 938 | 0.30, 0.31, 0.56, 0.35 s | nothing |
| `30f9643` | 323 | 50, and 14 in a storm | 1,093,385 | 397,329 | 927 | 0.43, 0.44, 0.66, 0.49 s | nothing |
| `6dfb826` | 301, separate machines | 31 | 827,883 | 257,933 | 950 | 0.32, 0.36, 0.26, 0.21 s | nothing |
| `6dfb826` | 311 | 50, and 17 in a storm | 1,025,697 | 375,150 | 899 | 0.28, 0.33, 0.32, 0.20 s | nothing |
| `6dfb826` | 312 | 50, and 17 in a storm | 1,035,659 | 386,893 | 931 | 0.34, 0.47, 0.27, 0.31 s | nothing |
| `6dfb826` | 313 | 50, and 20 in a storm | 1,096,291 | 396,390 | 920 | 0.38, 0.29, 0.31, 0.28 s | **19** |

All have a retry window of 2 s, 200,000 idle accounts for the handoffs to carry, and a split or merge asked for twice a second, except while the ledger is left to scale.

**On one machine** (`check.py run FOLDER --seed N`), a commit's runs, of five nodes each, shared 16 cores of 32; but from `4726587` on, two at a time shared 8. The load average was 24 to 45 for `905b9b6`, 31 to 71 for `4726587`, 13 to 43 for `4ada74d`, 21 to 63 for `95b60f3`, and 7 to 89 before. A whole run, as 313, 339 and 340 are, kills, pauses, isolates, half cuts off,
reboots, wipes, corrupts and rolls back one node, mostly the leader of a handoff that has just begun. It leaves a node dead, hangs and fails syncs, drains, removes and restarts nodes,
cuts the power of all four times (once with an old disk, once with a lost one and `trust`), and batters all nodes at once for 12 s.

**On separate machines** there were six nodes of 4 cores, a recorder of 8, and `s3s-fs` as the archive, all virtual. One machine was destroyed, and replaced by an empty one 40 s later. Two lost power alone,
one of them in silence. All six lost it twice, once with slow disks. There were 6 kills and 7 pauses; a disk wiped, one corrupted and one put back; a node cut off, and another one way; three cut from
three; 2% of packets lost for 17 s; a clock an hour ahead, and one an hour behind; the archive cut off; two majorities paused; and an overload. Kills, pauses and harmed disks waited up to 4 s for their
node to begin a handoff, and over half found one. While the cluster was halved or a clock behind, only safety and the recovery were judged.

**On `4ada74d` and `4726587` each fault there was dated by measurement**, by [a rule](test-changes.md#the-outside-check-lets-the-ledger-scale-and-measures-clocks) that somebody else [checked](test-changes.md#the-twelfth-check) before the run.
The bounds of a stamp were 3.6 ms apart at most on the first, and 1.2 on the second. Each record was judged with every fault as long as they allow, and again as short. Neither way found a breach, so there is no call to list.

**Seed 303 was repeated from the times in its record**, as its scripts had not been kept. It had the same 31 faults in the same order: within 5 s of those times, but up to 15 s later on `e59c51f`, where the two pauses of a lost majority also began 0.3 s apart, and were stated so.
The archive's 4 cores, the slow disks' 100 operations a second, and which links each cut spared were inferred. Its clients got a third more calls through than before.

**The floods** (`--faults floods --rate 400` for seed 333) each meet a split or a merge of the flooded shard, early, late or to and fro. In seed 333 some also meet a killed, wiped or isolated leader, a power cut, or an archive that is slow or lost.
Seed 304 had `--seconds 10`, each of the eight `--floods` and two again, and a node killed every 23 s, in turn, 16 times. Its late merge was accepted only just after the load fell, on `54b5f16` and `95b60f3`, and [not at all](#a-merge-that-was-not-heard) on `4ada74d`.

A seed fixes neither the timing nor which prefix is flooded, so a repeat is the same attack and not the same run. Seed 313 was not repeated on `95b60f3`, whose one fix is to `trust`.
Three runs on `afa5d9e`, and seeds 511 and 341 on `e5cc4c9`, were stopped unjudged after 5 or 6 minutes, when those commits were replaced.

## The planted bugs

Somebody else built the ledger four times, and planted bugs in some of the builds. The check was run once on each (`--seed 21 --rate 800 --faults round`), and its verdicts were written down before the answers were read.
That was done for `2c0bccb`, with the check at `a5a8f99`, and again for `4ada74d`. **Both times all three bugs were caught, and the sound build gave no wrong answer.**
Only the first time was blind in earnest: the second had the same bugs under the same letters, and this table was there to read.

| build | what was planted | the verdict | on `2c0bccb` | on `4ada74d` |
| --- | --- | --- | --- | --- |
| A | `ids-left-behind` | a retried key is applied twice | 243 retries got another outcome, and 1, 2, 4, 14 and 15 broke with it | 272 breaches of promise 3, and the same others |
| B | nothing | no bug | [a stall](#on-the-way-to-this-commit), as in A and D | every promise that it tried held |
| C | `cursors-merged-by-max` | a few credits are lost | 2 accounts were short, and 257 sums were wrong | 2 accounts were short, and 11 sums were wrong |
| D | `reads-without-a-quorum` | stale reads | 11 | 4 |

C and D were caught by very few operations, so a rarer bug could pass one run.
No bug was planted against the time promises, overload, scaling or tokens. There, only the unit tests' small records, most of them doctored, show that the judge can object,
and the real failures below.

## What failed

Nothing failed on `905b9b6`. Before it, promises were broken by [a node that restarted in a flood](#a-node-that-restarted-in-a-flood), [a dead node that was replaced late](#a-dead-node-that-was-replaced-late),
[a flood across shards](#the-flood-across-shards), [a flooded merge](#the-flooded-merge), [a late revocation](#the-revocation-that-came-late),
[an overload over HTTP](#on-the-way-to-this-commit) and [crowded machines](#earlier-rounds).

### A node that restarted in a flood

**Seed 511 broke promise 12 on `4726587`.** A node was killed 2.9 s into a flood of 12 s, just after it had decided on a split, and was back 2.6 s later. It then refused only 94 of 463 batches at once, where each of the others refused over four in five.

- 201 of those that it took in waited 10.1 to 14.2 s, where the check allows 10. It was still paying them 12.4 s after the load fell.
- 47 probes that were sent to it over 10 s after the load fell waited 2.0 to 2.7 s. It was normal after 13 s, and the other four after 5.

The load average was 63 to 71, but the probes ran at most 0.09 s late in those last seconds, so the wait was the node's. The money was right.

[It was mended](bugs.md#a-node-that-restarted-in-a-flood-took-in-more-batches-than-it-could-answer). On `905b9b6` the two nodes that restarted in a flood refused four batches in five, as the others did, and kept none for over 6.2 s.
**That repeat was probably the easier run.** It shared the same 8 cores with one other, but the machine's load was 29 and 41 in its two floods, and those nodes were down for 0.3 and 3.8 s. `4ada74d` had passed the same attack without the fix, in seed 510.

### A dead node that was replaced late

**Seed 313 broke promise 11 on `4726587`.** A dead node stayed in one shard's roster for 16.3 s. The promise is to replace it after 10 s of silence, and the check allows 15. Six seconds after the death that shard's lead was handed over for balance.
The new leader acted 10.1 s after that, and logged that the node had been silent for 10.1 s. A shard that kept its leader had acted after 10.2 s. Both served meanwhile.

[It was mended for such handovers](bugs.md#a-handover-for-balance-made-a-dead-nodes-replacement-late). Any other change of leader still starts the count again, which is now a [known limit](../../docs/reference/known-issues.md) that this check does not attack.
On `905b9b6` both dead nodes were replaced in time. **That says little about the fix**: the handover came by chance, and every earlier run of this seed had held promise 11 without the fix.

### Three faults that this check missed

`4ada74d` passed five runs here. Other tests then found three faults, which were mended for `4726587`: [disks that all hung at once started elections](bugs.md#disks-that-all-hung-at-once-started-elections),
[an ended group's replica stood in the way of `trust`](bugs.md#trust-for-one-group-also-reached-an-ended-one), and [each new route made a call wait afresh](bugs.md#each-new-route-made-a-call-wait-afresh-on-a-paused-node).
The first was found by a test of overload, and the others by the simulator. So the later passes here do not show that they are mended.

### A merge that was not heard

In seed 304 on `4ada74d`, the merge that is asked for 8 s into a flood never began. It was asked for twice, at two healthy nodes, and neither answered in the 3 s that the check waits.
No promise covers an operator's request in an overload. But it means that no merge late in a flood was tried on that commit, and seed 304 has not been run since.

### The flood across shards

**Seed 304 failed on `e59c51f`, on separate machines.** Nine of its floods paid within one shard, and passed. In the other two the payee was in another shard, one of the two was merging, and a node was killed.

- **Audits were refused for up to 19 s after the load fell**, where promise 12 gives service 10 s to be normal and promise 5 says "at any time". Credits piled up to 2.0 and 2.2 million, and
  drained at 115,000 to 160,000 a second, which took 13 and 15 s. Until then every audit said that a shard was behind with its credits. Two later ones named the merging shards.
- **The cluster was not whole in 20 s of calm.** After the second flood a follower of the payee's shard, on a node that had not failed meanwhile, was listed as missing for 23 s, and the merge took 37 s.
  That limit is the check's own: promise 11 gives a lagging replica no time.
- **That nearly broke promise 7.** The shard's other follower was killed 20 s after the load fell. Its leader lost the lead, and the range stalled for 1.98 s of the 2 allowed, until the killed node was back.
  So a longer outage would probably have been a longer stall.

Writes and reads were otherwise served in time, and the money was right. The same two floods passed on one machine, which pays fewer.

[Both were mended](bugs.md#after-a-flood-across-shards-audits-were-refused-for-19-s). Seed 304 has since been run once each on `54b5f16`, `95b60f3` and `4ada74d`. Every audit that was owed was answered, the cluster
was whole in every calm, and no moving range stalled for over 0.28 s outside a flood's allowance. The follower had lagged in one flood of eleven, so three clean runs say less about that fix than about the audits.

### Kills dated by the wrong clock

This was before each stamp was [measured](#the-runs).
The judge needs faults by the recorder's clock. On separate machines each kill was stamped by its own node's. Where that ran ahead, calls seemed to meet silence from a node that was still alive.
After the two runs on `54b5f16` had failed so, and before those on `95b60f3` were judged, kills were dated 30 ms earlier. The same records were judged both ways, by the same judge. [Somebody else checked the change](test-changes.md#the-eleventh-check).

| run | the nodes' clocks, ahead of the recorder's | as stamped | 30 ms earlier | the calls on which they differ |
| --- | --- | --- | --- | --- |
| 303 on `54b5f16` | -14 to 19 ms, afterwards | 1 failed call | holds | silence from the killed node, 2.8 ms before its stamp. That node measured -5.5 ms, but its clock had since been set twice, so **the offset is not shown for this one** |
| 304 on `54b5f16` | 15 to 26 ms, afterwards | 38 | holds | each is silence from the killed node, at most 4.4 ms before its stamp |
| 303 on `95b60f3` | -28 to -18 ms, afterwards, for five of six | holds | holds | none |
| 304 on `95b60f3` | 15 to 26 ms before, 20 to 39 after | 217 | holds | 199 are batches, for which the judge accepts only silence from the killed node. Of 18 probes and reads, the 10 that it printed are such silence too, up to 22 ms before the stamp. **The other 8 were not looked at**, and the record is gone: each ended in the 30 ms before a kill |

### The flooded merge

**Seed 303 broke promise 12 on `6804a45`, on separate machines.** A merge of shard `101` began just as a flood of 800,000 transfers a second hit it. By the nodes' status, the merge then
stayed at `copying` for about 33 s. The shard's unarchived records rose to its budget of 8 million in 12 s, and did not fall while the merge was open, though no fault touched the archive.
So it took no write until 21.5 s after the load fell, when the merge ended. The probes ran 0.01 s late at most. The other shards served, and the money was right.

The status called the range `serving`, so the stall is counted against 12 and not 7; its clients saw
a moving range refuse writes for far longer than 2 s.

[It was mended](bugs.md#a-shard-that-was-flooded-while-it-merged-stopped-for-215-s), and seed 303 has passed five times since. But that seed met its merge by chance, so the better evidence is seed 304. On `e59c51f` two merges were begun just as the
same flood rose. One was done in 2.6 s, the other was given up within the flood, and no write stalled for over 1.1 s. On `95b60f3` they took 8.0 and 2.4 s. Those floods were never aimed at the old build on separate machines.

### The revocation that came late

**Seed 313 broke promise 19 on `6dfb826`.** A node was drained, removed, wiped and started again as a newcomer. 110 ms after its port opened it had heard of the tokens, and took them.
110 ms after that another node answered a revocation, and listed nobody as `unconfirmed`. The newcomer then served that token once more, and logged the revocation 70 ms after the answer.
The older judge excused any node that had just lost its disk, and would have missed it.

`6804a45` [was meant to mend it](bugs.md#a-node-that-was-just-joining-missed-a-revocation), and leaves a narrower [known limit](../../docs/reference/known-issues.md). **The repeat says little about that fix**:
the race lasts a moment, a run has one such removal, and the five other runs on one machine did not hit it without the fix either.

### Two false alarms

On separate machines the judge objected twice to `30f9643`, and so that run exited 1. The record shows both to be the check's doing. Both rules [have been replaced](test-changes.md#the-outside-judges-two-false-alarms) since.

- **11: no handoff began in 15 s of calm.** The recorder asked for none: it holds them back for 40 s, so that a majority can be paused, and that began 0.3 s into this calm. The requests before and after were accepted.
- **19: a revoked token's idle connection stayed open.** It was last used just before all nodes lost power, which closes nothing, and the revocation was answered 8 s later. The restarted node refused the token.

### The trials of scaling, and of the clocks

These were on `95b60f3` and one machine, at loads of 8 to 58, and the judge found nothing in any. Seeds 501, 502 and 503 tried the tides, with 39 splits and 52 merges by the ledger itself.
After the first two, `split_above` was lowered from 7,000 and `merge_below` from 3,000, for more handoffs. After the third, a tide's faults were taken in turn, since chance had given seed 502 three storms and no power cut.
Seed 303's timetable and a short seed 304 were rehearsed in network namespaces, with each machine's monotonic clock set apart.

### The first trials of the floods

They were run on 6 cores, to find what there was to find before the last changes.

| ledger | seed | faults | what the judge said |
| --- | --- | --- | --- |
| `fa03599` | 401 | 10 aimed floods | 12 broken, by the check: it held 782 batches against two nodes that it had killed. [The rule was changed](test-changes.md#the-ninth-check) |
| `fa03599` | 402 | 6, with a budget of 3 million | nothing. So **one machine does not show the flooded merge** |
| `fa03599` | 403 | seed 303's timetable and 2 floods, in network namespaces | nothing |
| `cf92103` | 404 | all 14, with a budget of 3 million | nothing |
| `6beb72c` | 405 | a whole run | nothing |
| `59ef96d` | 406 | 5 floods and 7 kills, in network namespaces | nothing |
| `c0f0bbe` | 407 | 6 removals, lost disks, power cuts and 3 floods | nothing |
| `c64d3e5` | 408 | `round`, hung majorities, and an archive that was lost or slow | nothing |

In seed 402 one flood missed its merge. The check now first waits for every open handoff, and so gives that step 60 s and not 30. It had never run out of time.
A merge begun late in a flood took up to 20 s, and a node that restarted just after one read its folder for up to 9 s. No promise limits either.

### On the way to this commit

Before `6804a45`, the check was first held against the documents afresh, and [strengthened](test-changes.md#the-outside-check-strengthened). These are all its other runs, but for
the blind ones and a rehearsal that was stopped unjudged in its final reading. Loads are averages of a shared machine of 32 cores, of which a run had 10 to 18.

| ledger | run | load | what the judge said |
| --- | --- | --- | --- |
| `2c0bccb` | seed 101, the new faults | 26-35 | Two mistakes of the new check: it gave the command line no `ca.pem`, and did not expect `id_too_old` for a key that had waited out the retry window |
| `2c0bccb` | 103, short; 102, whole | 23-61 | nothing |
| `9aa4987` | 105, whole | 38-96 | **8 broken**: a stall of 1.9 s |
| `9aa4987` | 104, six network namespaces | 63-96 | **8 broken**: 1.03 s. A revoked token's connection closed after 2.2 s. The flood was too weak to overload |
| `7da2f98` | 106, short | 21-26 | **12 broken** |
| `fb383cf` | 106 again | 3-14 | 12 held. Nine batches got a 503 in place of a 400 or a 403 |
| `fb383cf` | 201, separate machines | | 9 and 11 broken, by the rehearsal's timetable |

- **Promise 12 was the ledger's fault, and [was mended](bugs.md#the-http-api-took-in-every-batch-however-far-behind-it-was).** Over HTTP no batch was turned away at once, and 149 of 2,564 heard
  "try again" only after 10 to 13 s. The limit of 10 s had been set before any flood, and stands. The repeat had more cores and a quieter machine.
- **The nine 503s came with that fix**, which refuses a batch before it reads it. They moved no money. The judge now passes over that one answer
  in an overload, and the same record then passes.
- **Five runs reported stalls of 1.0 to 1.9 s, at loads of 39 to 87**: 104, 105, and the blind A, B and D. Each came just after a pause, while the probes' own
  process ran 0.9 to 2 s late. In 105 other clients' writes to the same keys were committed meanwhile. So the stopwatch was probably at fault,
  but for the other four that is not shown. The probes were made sturdier, and no limit changed. The token's 2.2 s also came while its client stood still for 0.9 s.
- **The rehearsal's faults ran 38 s late.** So two nodes were paused while handoffs were under way, and the judge was given a list of shards that was three splits old.
  The record's own lists show that the "minority" which committed was on three other nodes. And it found no handoff in 11 s in which the recorder asked for none. The timetable was
  corrected, and the judge was not changed.

### Earlier rounds

They had an older check, on one machine, and none tried overload. `git show 8be4432:journal/verification/independent-check.md` has them in full.
**No run that was read to its end found lost money or a wrong answer**, but for `--faults sabotage`, which puts all disks back at once to show the check failing.

| ledger | seeds | load | what broke |
| --- | --- | --- | --- |
| `2eec685`, `737eb9b` | 1, 2 | 41-68 | nothing; but no key was forgotten yet |
| `ba092a5`, `4a57012` | 3, 4, 5 | 60-177 | **7, 8 and 9**: stalls of up to 5.0 s. The short seed 5 held, at a load of 24-34 |
| `c952119` | 3, 4 | 32-103 | **7 and 8**: 26 stalls, of up to 3.6 s. Half of all calls failed for minutes. A statement's first page was empty. Stopped in the final reading |
| `66739ce` | 6 | 33-62 | **7 and 8**: 20 stalls, of up to 3.3 s, and the same collapse. Stopped with 40,034 outcomes unknown, so the money was only partly judged |
| `2a97618` | 6 | 7-16 | no stall; but stopped before the final balances |
| `4ae62dc` | 3, 4, 6, 7, 8; and 3, 4, 6 beside 28 busy loops on 14 cores | | **8**, in the crowded seed 4: a shard stalled twice, for 1.2 and 1.3 s |
| `1568dde` | 4, 6, 7, 11; and 3, 4 crowded in the same way | | nothing. The longest crowded stall was 0.79 s of the 1 s allowed |
| `eea9c16` | 4, 6, 7 | 8-30 | nothing |

Those failures led to a [throttle being mended](bugs.md), to [cheaper old keys](../decisions/old-keys.md), to pages that are never empty, and to
[searches keeping their priority](bugs.md#a-starved-search-held-up-the-core-thread). One crowded pass does not prove that last cause: two crowded runs of three had held before it.
The judge was wrong three times, and [each change to it](test-changes.md#changes-to-its-judge-since) was checked by somebody else.
