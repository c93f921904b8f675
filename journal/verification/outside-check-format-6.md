# The checks on real processes, on `da12cf7d`

They ran on a release build of `da12cf7d`, the first in format 6 to meet them. The verdicts are model-labelled.
All shared four cores, with each other and with compilers, so **a missed limit of time says little here.** Where something was played again on quieter cores, both verdicts are given.

No confirmed payment was lost, and no balance was spent twice, within the fault model. It found bugs [1850](../bugs/1850-restarts-set-back-a-time-that-no-clock-shows.md),
[1851](../bugs/1851-a-start-asks-the-store-more-in-turn.md) and [1852](../bugs/1852-a-rebuild-advises-a-salvage-of-a-merged-shard.md), and [eleven faults of the check itself](test-changes-format-6/outside.md).

## The upgrade

`SCALE=4 PACKAGES=... bench/rolling-upgrade` **passed** from a real build of `7e23de0a`, with the four cores to itself. No higher load was tried.

| callers, all of `7e23de0a` | result |
| --- | --- |
| the Rust library, at 22,000 calls a second | 1,829,916 operations and 52 handoffs. None was unanswered. The p99 of a commit was 52 ms, and the longest 153. |
| Python | 7,310 fares, each held, captured, repeated, looked up, and found in a statement and the feed |
| TypeScript | 7,506 likewise |

Only the last 13 of its 80 seconds are in format 6. Reading the packer showed that the way back by an old backup ends once packs have replaced its history, and the guide now says so.

## The scenes

Of 151, **128 held at first.** The other 23:

| scenes | cause | afterwards |
| --- | --- | --- |
| `interrupted_pay`, `rolled_back_to_an_uncommitted_entry`, `terms_in_batches`, `feed_through_handoffs`, `old_folders_that_nothing_outdates`, `trusted_old_copy`, `rotation_without_a_node`, `reboots_on_damaged_disks` | the check | held |
| `rotation_under_load` | the check | 16 of 1,952 calls were late on starved cores. Held on quieter ones. |
| the three other `reboots_*` | the check, and then bug 1852 | All but that claim held. Not played with its fix. |
| `lease_runs_out`, `tied_clocks` | The recorder was starved, and its requests for status timed out. | held on quieter cores |
| `refunds_all_at_once`, `payments_with_the_most_fees`, both `dead_shards_*`, `unreliable_s3` | waits on starved cores | held on quieter cores |
| `holds_through_leaps` | bug 1850 | held on quieter cores |
| `slow_s3` | bug 1851 | **broken** |
| `power_cut_without_archive`, `old_copy_and_an_absent_node` | bugs 52 and 58, [as before](promises.md#what-has-been-weakened) | **broken** |

## The runs

Each wants four to eight cores of its own. **Six of the ten have no verdict.**

| run | verdict |
| --- | --- |
| `upgrade` | Five reads took over 2 s, and old nodes showed bug 903. With the judge mended, and on quieter cores, it **held**. |
| `backups` | **Broken by waits only:** 21 calls and three hang-ups after a revocation took over 2 s. A kill without the archive was misjudged. |
| `upkeep` | **Broken by waits only,** beside a compiler: 354 late or failed calls, 49 old keys, an audit, three credits, five hang-ups, one unconfirmed node, one slow stop, and six spans of calm with warnings. |
| `wide` | **Broken by waits only:** one failover of 1.00 s, one read, seven hang-ups, and the cut between leaders, in which the recorder fell seconds behind. That fault alone failed again on starved cores, and held on idle ones. |
| `round`, `slow_store` | None. A client process gave up as it started. |
| `floods`, `tides`, `strain`, `hostility` | Not played to the end. |

A run that was sent SIGTERM twice failed to stop its nodes, and had to be killed. That was not traced.

## The scripts of earlier bugs

| scripts | result |
| --- | --- |
| the 19 for bugs 900 to 944 | None shows its bug. 901, 905, 924 and 928 to 931 have none among them. |
| the 106 for the bugs of `158f405f` | 92 saw nothing, five showed a bug, and nine gave no verdict. |

| of those 14 | afterwards |
| --- | --- |
| 301, 305, 307, 308, 320, 383 | They used `--destroyed`, `--stopped` to skip a lease, or `--old-place-gone` alone, or deleted a folder in use. Adapted copies saw nothing. 382 and 384 were adapted likewise before they ran. |
| 331, one of two | No verdict: it forges a cursor of the earlier layout. |
| 345, 372 | No verdict: the machine was too slow. |
| 342 | **Shows.** That case is now in the fault model. |
| 369 | One transfer of 28,800 timed out. It saw nothing on quieter cores. |
| 341, 368, 373 | **Showed,** by waits on starved cores. That of 373 saw nothing on quieter cores, and the other two were not played again. |

## Later dates

The eight tests that open stored folders, archives and clusters of formats 1 to 6 passed under libfaketime 5, 9, 400 and 4,000 days ahead, and the packer's test of format 3 at the last three.
The dates of files were shifted as far. Nothing needed a fix. Those tests end before a packer would delete anything, so `the_archive_of_every_format_gives_the_same_statements_once_it_is_packed` now packs every sample first.

## Installing, and input

| what | from a package | from a git URL |
| --- | --- | --- |
| the program | it has none | `cargo install --git`, unoptimised, and `--version` ran |
| the Rust library | `cargo package` built it | built and ran |
| Python, TypeScript | a wheel and a tarball, installed and ran | installed and ran, after the fix of [944](../bugs/940-lesser-faults-of-callers-and-tools.md) |
| Go | it has none | built and ran |

A list for `resume --only`, `ca.pem`, a cursor file and a scenario were rewritten in 118 ways that editors and spreadsheets save them. None was misread. An empty list admits nothing and says so, and an empty cursor file starts from the beginning, as documented.
