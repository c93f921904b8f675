# One build for all the planted bugs

**The problem.** `plant` edited a copy of the tree for each bug, and built it again. Nearly all of the 321 bugs are in `ledger` or `node`, under everything else, so each cost minutes of CPU before any test ran.
They were never run whole while format 4 was written. One, `edit-of-a-stale-policy`, had stopped compiling, and nobody knew.

## Options

| option | verdict |
| --- | --- |
| A build for each bug, on more machines | It was the old way, with `--part`. |
| Switches in the product's source, behind a feature | Not tried. No build of the product may be able to turn a bug on. |
| Several bugs in one build, all on | Not tried. One can hide another, and a failure does not say which it caught. |
| **A mutant schema, in the copy** | Chosen. Each function that a bug edits gets one more body, and a variable of the environment chooses among them. |

Whole bodies are switched, so an edit may be any text inside one. Of 321 bugs, 316 fitted as they were. Two added a function, which `adds` does.
Three changed a signature, the order of a struct's fields, or another file's constant, and were quoted anew with the same effect.

**What went wrong.** With `#[inline(always)]` kept, `ledger` took over three minutes of CPU, most likely since the variants of functions that call each other multiply. The copy has plain `#[inline]` in the files that it edits.

## The order of the trials

A trial is one test, or ten seeds, in a process of its own. A failure counts only if the same test or seed passes with no switch on.
Every bug has its first trial before any has its second, so a limit of time leaves only the hard ones without a verdict. The test that last caught a bug is recorded, and goes first.
Seeds are not recorded, since any change to the code deals them anew. Expected failures are no trials: a bug that merely changes the course of a run can make one pass.

## The first whole run

It was on `7c448712`, on a machine with a load average over 100, and was stopped and resumed twice. The last 45 that were caught had their likeliest tests tried first, by a script with the same programs that did not repeat them without the bug.
**Of 321 bugs, 303 were caught by the tests or seeds that the list named.** One more had been given too narrow a filter. None of the other 17 showed a fault in the product.

These seven passed every one of their tests that was run. For two of them, up to five long tests on other subjects were left out.

| bug | why | what catches it |
| --- | --- | --- |
| `restore-forgets-cursors` | It was in code that only checks a backup, since shards load their own. | It is planted in the load. |
| `released-node-takes-a-replica` | The test looked only after 200 ms, and a split that names a released node is soon given up. | A new test holds the invitation up, and looks at every step. |
| `superseded-order-is-confirmed` | Its test was deleted with the orders that name no version. | A new test races two edits of one version. |
| `most-of-a-narrow-panel-confirms` | Not traced. It has survived before. | A new unit test. **No test of a cluster shows that this rule is needed.** |
| `retries-go-direct`, `one-share-for-all-payees` | Not traced. Letters may have taken most of the traffic that they shaped. | New unit tests. Both rules are only for speed. |
| `copy-ignores-its-inflow` | Handoffs have a constant of their own. | A unit test that there was already. |

Ten were not caught by the first 100 seeds, and there was no time for thousands. `expect-ignores-epoch` and `failed-sync-is-not-redone` were caught within 200 more. The other eight name a test instead, so nothing says that the seeds still catch them:

| bug | what catches it |
| --- | --- |
| `reads-cross-the-seal`, `levelled-past-an-open-receipt`, `link-takes-times-to-rise`, `unvouched-follows-any-leader` | Tests that there were already. That of the first tries only the ledger's half of the bug. |
| `a-part-passes-for-a-letter` | A new unit test. |
| `cut-only-when-asked`, `settled-before-its-fees`, `mark-stored-uncommitted` | New tests on the simulator. The mark's race needs a copy whose last rounds outlast archiving's rest, and 4 seeds of 20 meet it. |

`load-does-not-wait-for-home` is caught only by an assertion about its test's setup. A script may also catch a bug by a line that merely differs.

## The second

**On the code of `4c5c1e66`, one run of `plant` caught all 342 bugs.** It took 9 min 45 s and 60 CPU-minutes, with 24 trials at once at idle priority on a crowded machine.
Of that, 281 s went on an incremental build. A build of the whole workspace had taken 6 to 8 minutes there, with the dependencies built.
A seed takes 0.4 s of CPU in this build. The dearest bug, `discard-needs-cover`, needed seed 1,110, though the first run had caught it within about 100.

## The third

It was the first on format 6, on the code of `da12cf7d`, and took about 17 minutes of twelve busy cores. **Of 468 bugs, 447 had been caught when it was stopped,** among them all those of pockets and searches. Seeds caught 98, the last by seed 212.
The other 21 were then tried by hand, on their likeliest tests. Seven only had long lists of tests ahead of them, and two of those were in the salvage. The rest needed this:

| bug | why it had survived | what catches it |
| --- | --- | --- |
| `trusted-time-is-not-inherited`, `a-witnessed-clock-is-not-waited-for`, `a-slow-answer-widens-the-skew`, `repairs-ignore-copysets`, `unanimous-winner-checks-no-log-mark`, `withheld-winner-claims-its-term` | The list named tests that no longer reach them. | Other tests that there were already |
| `own-watermark-passes-an-open-receipt` | Over 500 seeds passed. | A test of the ledger's rules |
| `replacement-does-not-wait`, `salvage-uses-a-deposed-leaders-tail` | A second rule hid each: `lease_given`, and the crews in a mark. | Their old tests, with edits that get past that |
| `a-stalled-answer-ends-a-check`, `sole-voter-leads-unsynced`, `leaver-goes-on-campaigning`, `member-takes-a-leavers-term` | No story comes to the rule any more. | New unit tests. **No test of a cluster shows that these rules are needed.** |
| `deadline-moves-the-date` | The story's hold had its date confirmed, and so no timer. | A new story |
| `captures-go-by-an-old-reading` | A capture is judged again when its entry is dated, and a hold that is due is closed before it. | A new story, whose hold is overdue and not yet due, with both rules off |

`lease-never-ends` and `lease-goes-by-the-wall-clock` had edited a function that no longer decides whether a lease is held. They were moved before the run, and `lost-snapshot-is-waited-for` needed nothing. That accounts for the nine of [bug 396](../bugs/396-checks-ask-less-than-the-promises.md).

**Wrong guesses.** `captures-go-by-an-old-reading` was first put down to the check of its payee, and then to its key's date. Two stories of a payment that needs the held money passed with it too, so `Wait::Turn` may be needless.

**What it does not show.** The bugs were not all played again on later code. `snapshot-has-no-digest`, which came after the run, survived in a later build, since its story's probe names the same entry. It is now planted in the receiver, and caught.
