# Every scenario, at full size

One run each, with the file's own seed, on one virtual machine of 32 cores: `pennyrail drill scenarios/NAME.toml`.
None in the tables had a violation or a missed event. Waits are in milliseconds.

| on `6dfb826`, with the machine to itself | transfers | splits, merges | `commit_ms` p99 | `handoff_ms` p99 | longest gap |
| --- | --- | --- | --- | --- | --- |
| `evening-rush` | 18,579,509 | 15, 13 | 13 | 51 | 61 |
| `sleeping-leader` | 17,409,318 | 5, 0 | 37 | 305 | 274 |
| `lagging-merge` | 8,044,158 | 0, 4 | 3.7 | 215 | 278 |
| `hot-prefix` | 5,179,807 | 20, 17 | 9.2 | 153 | 53 |
| `hot-account` | 2,287,099 | 1, 4 | 4.0 | 6.8 | 6 |
| `surge` | 5,937,932 | 4, 3 | 118 | 100 | 61 |
| `peak-failover` | 10,811,130 | 0, 0 | 91 | | |

Two fixes followed, and the scenarios were played again on `6804a45`. These had 16 of the cores, and shared them with the test suite and the simulator, so their waits say little.

| on `6804a45` | splits, merges | `commit_ms` p99 | `handoff_ms` p99 | longest gap |
| --- | --- | --- | --- | --- |
| `sleeping-leader` | 5, 0 | 156 | 393 | 282 |
| `lagging-merge` | 0, 4 | 73 | 197 | 254 |
| `hot-prefix` | 21, 17 | 79 | 160 | 17 |
| `hot-account` | 1, 1 | 374 | none moved | 17 |

`broken-machines`, `forgetful`, `odd-faults`, `old-keys` and `overload` passed on it too, and [earlier-builds.md](earlier-builds.md) has the rush. Not played again: `surge`, `peak-failover`,
`long-run`, and those for many machines.

**One run failed**, shortly before `6dfb826`: `sleeping-leader --tls`, with a test build on 18 crowded cores. It fell behind for good and [broke the time promises](../verification/test-changes.md#the-sixth-check), with no wrong answer.
The runs above were without TLS, so they do not clear it.

## On `95b60f3`

All passed. The rush and `peak-failover` had the machine to themselves. The others had 12 to 20 cores beside other work, and `hot-prefix` shared its 14 with the simulator, so their waits say little.

| | splits, merges | `commit_ms` p99 | `handoff_ms` p99 | longest gap |
| --- | --- | --- | --- | --- |
| `evening-rush` | 15, 12 | 10 | 31 | 27 |
| `sleeping-leader` | 5, 0 | 80 | 391 | 276 |
| the same with `--tls`, which had failed once | 5, 0 | 112 | 313 | 281 |
| `lagging-merge` | 0, 4 | 54 | 215 | 275 |
| `hot-prefix` | 19, 17 | 517 | 840 | 127 |
| `hot-account` | 2, 3 | 35 | none moved | 20 |
| `surge` | 3, 2 | 52 | 81 | 10 |
| `peak-failover` | 0, 0 | 37 | | |

So did `broken-machines`, `forgetful`, `odd-faults`, `old-keys` and `overload`. Not played on it: `long-run`, `short-rush`, and those for many machines.

## On `905b9b6`

All passed. The rush and `hot-account` had the machine to themselves, the next three had 30 cores, and the last two had 14 beside other work.

| | splits, merges | `commit_ms` p99 | `handoff_ms` p99 | longest gap |
| --- | --- | --- | --- | --- |
| `evening-rush` | 15, 13 | 33 | 178 | 162 |
| `hot-account` | 0, 2 | 3.3 | 4.0 | 7 |
| `sleeping-leader` | 5, 0 | 55 | 321 | 375 |
| `surge` | 3, 2 | 46 | 66 | 72 |
| `peak-failover` | 0, 0 | 65 | | |
| `lagging-merge` | 0, 4 | 81 | 209 | 273 |
| `hot-prefix` | 21, 18 | 6.6 | 153 | 33 |

So did `broken-machines`, `forgetful`, `odd-faults`, `old-keys`, `overload`, and `short-rush` as it is cut for [the comparison](earlier-builds.md#against-the-baseline-in-turn). **The rest were last played a few fixes earlier:**

| | on | where | |
| --- | --- | --- | --- |
| `long-run` | `4726587` | one machine, at a quarter of the size | [passed](long-run.md) |
| `real-machines`, `scale-out` | `4726587` | 12 and 8 machines | passed |
| `quiet-hours` | `4726587` | one machine, whose fast cores needed no split | passed |
| `small-machines` | `4726587` | one machine, at half the size | **failed**: it expects four splits and four merges, and fast cores needed none. It broke no promise, but tried nothing that it is for |
| `long-night`, `thousand-nodes` | `4ada74d` | 32 and 72 small machines | passed |

## At the baseline

| scenario | commit | transfers | splits, merges | `commit_ms` p99 | `handoff_ms` p99 | longest gap |
| --- | --- | --- | --- | --- | --- | --- |
| `evening-rush` | `2617bca` | 18,579,509 | 16, 14 | 93 | 195 | 138 |
| `sleeping-leader` | `2617bca` | 17,409,318 | 5, 0 | 148 | 382 | 422 |
| `lagging-merge` | `2617bca` | 8,044,158 | 0, 4 | 70 | 252 | 316 |
| `hot-prefix` | `2617bca` | 5,179,807 | 25, 25 | 218 | 173 | 82 |
| `hot-account` | `2617bca` | 2,287,099 | 0, 2 | 13 | none moved | 46 |
| `broken-machines` | `c952119` | 194,897 | 1, 1 | 6,468 | 2,857 | 2,838 |

- `broken-machines` loses majorities on purpose, once in the middle of a seal, and its waits include those outages.
  It shared the machine with other work.
- `hot-account` never split, as it should not. Its shards merged in the first seconds, before its hot payer began.
- Two earlier runs of `evening-rush` failed, which is the story of [overload.md](overload.md). We stopped a third, on
  `5decaf5`, when it fell behind at 125,000 a second: other work had a third of the cores. The rush needs most of this machine.
