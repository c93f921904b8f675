# Every scenario, at full size

One run each, with the file's own seed, on one virtual machine of 32 cores: `pennyrail drill scenarios/NAME.toml`.
None had a violation or a missed event. Waits are in milliseconds.

| scenario | commit | transfers | splits, merges | `commit_ms` p99 | `handoff_ms` p99 | longest gap |
| --- | --- | --- | --- | --- | --- | --- |
| `evening-rush` | `eea9c16` | 18,579,509 | 15, 13 | 14 | 23 | 161 |
| `sleeping-leader` | `eea9c16` | 17,409,318 | 5, 0 | 116 | 305 | 282 |
| `hot-account` | `eea9c16` | 2,287,099 | 0, 2 | 4.5 | 4.4 | 6 |
| `lagging-merge` | `1568dde` | 8,044,158 | 0, 4 | 99 | 217 | 277 |
| `hot-prefix` | `1568dde` | 5,179,807 | 20, 18 | 1,072 | 1,855 | 210 |

The last two ran at the same time on 24 of the cores, beside a build and then another drill's bulk load, so their waits say little. We have not shown that
this is all that slowed `hot-prefix`. `broken-machines` runs with every change.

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
