# The last check of format 7

**The final code is `3b9e9798`.** Later commits change only documents. Most checks below ran on `5d5d92e6`, and two changes to the product came after that: [bug 2701's fix](../bugs/2701-a-bypass-of-scribes-leaves-no-record.md), and [the undoing of 2564's](../bugs/2700-the-release-grows-a-switch-overs-founder.md).

**The ledger does not keep every promise.** The last testing still found bugs, four of which spent a balance twice. Those four are fixed, but more of their kind are likely.

## Independent testing

All of it was by models, on real processes, from the code and the promises.

| build | what was tested | finds |
| --- | --- | --- |
| `9d20bb0e` | a record against every promise, with salvages, promotions and restores | 2520 |
| `9d20bb0e` | founding, moves and rebuilds | 2540 to 2542, each of which spent a balance twice |
| `9d20bb0e` | the packages, the guides and the chart | 2560 to 2566 |
| `a25b807b` | the fixes of clocks, standbys, tokens and the chart | 2660 to 2662 |
| `34399efe` | the fixes of elections and overruling | 2680 and 2681 |
| `5d5d92e6` | three leads from those fixes | 2700, which spent a balance twice, 2701 and 2702 |
| `5d5d92e6` | [the record again](the-last-record-of-format-7.md) | 2720 |

Five of these came from fixes that were an hour old: 2662, 2680, 2681, 2700 and 2702. The fixes of 2641 and 2701 have not been attacked.

## The promises

[The record](the-last-record-of-format-7.md#the-promises) has a verdict on each: 20 held, 19 held in part, 7 and 10 were broken, and 17 was not exercised.
A record shows only what it reaches. By [the known issues](../../docs/reference/known-issues.md), rare faults also break 6, 17, 23, 25, 27, 28, 30, 34, 35 and 42, and many limits of time.

## The other checks

| check | result |
| --- | --- |
| Fresh seeds | **30,580 of the 50,000 that were wanted,** from 120000000, in 32 kinds. 66 failed, as below. |
| Planted bugs | 517 of 539 were caught. [The other 22 are caught](the-planted-bugs-of-format-7.md) since their tests were mended. |
| The scenes of `outside-check/` | 146 of 152 held. See below. |
| Its ten runs | **None held.** Seven broke limits of time, at a load average of up to 247, and three were cut off with no verdict. No breach that we read was a loss or a wrong answer. They were not run on quiet cores. |
| 185 scripts of earlier bugs | Three showed: 342, which is open, and 372 and 921, which did not show in a second run on quieter cores. Eleven gave no verdict, for want of a tool or of time, or because their set-up no longer works. |
| The rush and the faults at full size | [Every target is missed, and `zone-out` fails.](../measurements/the-final-build-of-format-7.md) |
| Bug 1871 | [It did not show among 48 machines with room.](../measurements/a-zones-loss-with-room.md) |
| A rolling upgrade from `0765af22`, with its four libraries as callers | It passed. |
| The four packages, installed outside the checkout | Each paid. The program itself was copied, and not installed by `cargo install`. |
| Folders and backups of formats 1 to 6 | The tests open their samples. |
| The README's two commands, in a fresh clone on two cores | Both passed: the demo on `5d470fa6`, and the tests on `6f5b8a61`, in 19 minutes. The tests were compiled on more cores. |

### The seeds that failed

| kind | seeds, less 120000000 | what |
| --- | --- | --- |
| `single-slow-store` | 52 of 950 | Limits of time: bug 505. |
| `fence`, `disaster` | 14, 68, 386, 907; 333, 441 | A replica is left over in a joint roster, as in bug 2502. Not traced. |
| `finding-disaster` | 269, 670 | A call gets no answer. Not traced. |
| `restored-survivor` | 732, 934 | An account cannot pay without the archive. Not traced. |
| `lasting` | 725 | No whole cut for 7 s. Not traced. |
| `leaps`, `unarchived-salvage`, `misdated-salvage` | 437; 565; 716 | Bugs 2750, 2751 and 2752. |

Fifteen batches of ten ran out of time on starved cores. Each passed when it was played again.

### The scenes that broke

| scene | why |
| --- | --- |
| `power_cut_without_archive`, `old_copy_and_an_absent_node` | Bugs 52 and 834. |
| `lagging_merge` | A replica is recorded as out, and its leader then dies: two outages in turn. It breaks on `0765af22` too. |
| `rolled_back_unevenly` | Nodes of an outdated shard wrote `leases/leaps`, which the scene counts as an addition to the archive. That is no history, so the scene is probably too strict. It is unchanged. |
| `salvage_in_a_split`, `refunds_all_at_once` | Refusals and waits on starved cores. Each held in a second run. |

## What is left to try

- **Bug 2702** stops a shard, and came from the fix of 2542. Its fix needs the model first.
- An overruled winner may have the gap of bug 2701.
- Bugs 17, 2720 and 2750 to 2752 have had no attempt. The proof that 1010 has no fix has fallen, and the arguments for 636 and case 5 show only a price.
- `trust --lost` did nothing three times in one run with its default timeout, and worked with `--timeout 1s`.
- In one record, a range was down for all 5 s of a zone's reboot in a handoff. That did not repeat in 20 more there, nor in 52 in drills.
- Routed callers fell behind at the peak of `zone-out`, twice.
- These open bugs have no test that is expected to fail: 909, 929, 1640, 1871, 2036, 2037, 2040, 2046, 2251, 2321, 2562, 2563 and 2702.
- `overload_is_refused_in_flat_memory_*` failed once on starved cores.
