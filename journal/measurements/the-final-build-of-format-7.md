# The final build of format 7

Each set of runs had a fresh virtual machine of 32 AMD EPYC cores, which ran nothing else, and binaries from `cargo build --release`. Every run is here.
Times are in ms. *Host* is the seconds for which the cores waited for their host, which is under 20 on a quiet one. *Lag* is the generator's own lateness, and is part of every wait.

## The rush

`production-rush.toml --tls --http --client-cores 21-31` ran in this order, with a folder as its archive. `5d5d92e6` is this version, but for [two last changes](../verification/the-last-check-of-format-7.md) that the rush does not reach, and `0765af22` is 0.3.0. Each played its own drill, of 12,616,091 transfers.

**No promise about money or answers was broken, and every call was answered.**

| build | host | verdict | moving p99 | commit p50, p99 | settle p99 | longest wait | nodes' CPU, s | peak MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `0765af22` | 212 | **failed**: 3 late writes | 50.9 | 23.8, 327 | 424 | 2,136 | 1,828 | 13,913 |
| `5d5d92e6` | 361 | passed | 313 | 39.2, 415 | 630 | 1,838 | 1,838 | 12,964 |
| `0765af22` | 2 | passed | 53.6 | 12.7, 26.9 | 48 | 448 | 1,771 | 13,832 |
| `5d5d92e6` | 4 | passed | 56.4 | 13.3, 36.5 | 69 | 279 | 1,858 | 13,402 |
| `0765af22` | 10 | passed | 39.3 | 13.6, 29.2 | 54 | 164 | 1,844 | 13,216 |
| `5d5d92e6` | 3 | passed | 40.9 | 13.9, 50.1 | 109 | 419 | 1,888 | 13,570 |
| target | | | 15 | p50 9 | 30 | 100 | 1,790 | 11,200 |

| build | a median second's p99 | p99 near a seal | longest gap | missed taps a million | splits, merges | lag p99, longest |
| --- | --- | --- | --- | --- | --- | --- |
| `0765af22` | 38.1 | 50.9 | 42 | 13,938 | 15, 12 | 5.4, 96 |
| `5d5d92e6` | 43.5 | 310 | 45 | 23,517 | 15, 11 | 12.3, 106 |
| `0765af22` | 21.9 | 27.2 | 208 | 24 | 15, 13 | 0.9, 53 |
| `5d5d92e6` | 29.3 | 31.7 | 45 | 0 | 15, 11 | 0.9, 99 |
| `0765af22` | 22.6 | 38.6 | 49 | 0 | 15, 10 | 1.0, 111 |
| `5d5d92e6` | 30.5 | 35.1 | 33 | 2 | 15, 12 | 1.0, 68 |

- **Every target is missed,** in each run of the new build.
- **The host starved the first pair,** and unequally, so it compares nothing.
- **No gain is shown.** Over all three runs, the two builds' ranges overlap in every column of the first table. The 5% of memory that [`18d95d7e` saved](where-the-time-goes.md#again-on-a-quieter-host) did not show in the quiet pairs.
- **The p99 of all commits has probably become worse.** In the quiet pairs it was 37 and 50 against 27 and 29, the settle p99 69 and 109 against 48 and 54, and a median second's p99 about 8 higher. The CPU was 5 and 2% higher.
  Two pairs do not prove that, and it was not traced. [Each hold's look at the store](../bugs/1321-a-large-clusters-last-holds-are-late.md) is the first thing to try, since 2% of the writes are holds.

## Faults at the peak

These are single runs of `9b2ef527`, in this order, beside the slow store. That build lacks the version's last fixes, among them those of overrulings and rosters (`3e4f592c`), of salvages, and of a cut's age.
The first three had `--tls --http --client-cores 21-31`, and the others `--client-cores 24-31`.

**No promise about money or answers was broken, no node stopped, and every call was answered.** Both failures are of the limit of 2 s.

| | host | verdict | commit p50, p99 | moving p99 | settle p99 | longest wait | longest gap | missed taps a million |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `zone-out --routed` | 106 | **failed**: 760,010 late writes | 430, 13,206 | 4,928 | 13,369 | 51,499 | 141 | 580,245 |
| `zone-out` | 4 | **failed**: 1,675 | 13, 225 | 230 | 305 | 5,072 | 129 | 5,313 |
| `peak-stall` | 6 | passed | 14, 181 | | 202 | 516 | | 315 |
| `sleeping-leader` | 2 | passed | 6, 209 | 532 | 301 | 980 | 525 | 2,987 |
| `lagging-merge` | 1 | passed | 4, 249 | 379 | 414 | 739 | 473 | 5,737 |
| `hot-prefix` | 2 | passed | 4, 166 | 156 | 592 | 1,311 | 218 | 1,355 |

| | transfers | splits, merges | a median second's p99 | lag p50, p99, longest | nodes' CPU, s | peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `zone-out --routed` | 12,616,091 | 15, 10 | 289 | 12, 1,943, 2,898 | 1,900 | 14,619 |
| `zone-out` | 12,616,091 | 15, 12 | 121 | 0.4, 1.0, 72 | 1,696 | 13,906 |
| `peak-stall` | 4,209,370 | 0, 0 | 121 | 0.5, 1.3, 82 | 454 | 5,513 |
| `sleeping-leader` | 17,409,318 | 5, 0 | 14 | 0.4, 10, 180 | 966 | 8,856 |
| `lagging-merge` | 8,044,158 | 0, 4 | 8 | 0.2, 0.7, 16 | 621 | 6,851 |
| `hot-prefix` | 5,179,807 | 22, 20 | 7 | 0.2, 0.7, 9 | 904 | 4,756 |

- **The routed run fell behind as the load reached its peak.** The p99 was 350 in second 41, 1,034 in second 44, while the first zone was still cut off, and 9,486 just before the power cut. So it shows nothing about that fault.
- **Its cause was not traced.** Its host was busy, but plain callers [have had 15,253 late writes](faults-at-full-size.md#with-a-silent-power-cut) on one as busy. The generator's lag explains under 3 s of any wait.
  The other routed run at full size [fell behind too](faults-at-full-size.md#whose-are-the-7-s), on a starved host. So **routed callers have passed at `--scale 0.4`, and not at full size,** and these runs cannot rule out that routing adds to the overload.
- **Plain callers fail on a quiet host.** The p99 was 678 in the second of the cut, and 1,354 in that of the power cut. In four later seconds of that outage the longest commit took 1,028 to 1,039, and in one 3,031, which fits [their own timeouts](faults-at-full-size.md#whose-are-the-7-s).
  Both runs miss the targets of 40 for the p99, 1,000 for the longest wait, and 1,000 missed taps.
- **`peak-stall` misses its target.** It had 0.45 seconds' worth of late payments, for a target of 0.4. That counts commits of over 100 ms, and so probably includes holds that waited for [their look at the store](../bugs/1321-a-large-clusters-last-holds-are-late.md).
- **`hot-prefix`** had a slowest settlement of 3,228. The scenario holds receipts up on purpose.

[The runs of format 6](faults-at-full-size.md) were on another machine and did not take turns with these, so no gain or loss is shown.

### Again, on the final code

These are single runs of `6f5b8a61`, whose product is the final code's, with the same flags. No other promise was broken, and every call was answered.

| | host | verdict | commit p50, p99 | moving p99 | settle p99 | longest wait | longest gap | missed taps a million | splits, merges |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `zone-out` | 232 | **failed**: 2,494 late writes | 23, 524 | 643 | 764 | 5,058 | 211 | 37,718 | 15, 12 |
| `peak-stall` | 1 | passed | 14, 175 | | 184 | 466 | | 268 | 0, 0 |
| `sleeping-leader` | 2 | passed | 6, 170 | 654 | 312 | 1,229 | 609 | 4,791 | 5, 0 |
| `lagging-merge` | 1 | passed | 4, 227 | 338 | 387 | 611 | 359 | 3,211 | 0, 4 |
| `hot-prefix` | 2 | passed | 4, 153 | 22 | 470 | 1,162 | 15 | 0 | 20, 18 |

`peak-stall` had 0.413 seconds' worth of late payments, for a target of 0.4.

## Not measured again

The manual gave these figures until this version. They are of earlier builds.

| | where |
| --- | --- |
| a promotion, a switch-over, and zones in three regions | [standby.md](../decisions/standby.md#what-was-measured) |
| a late or lost replica | [scribes.md](../decisions/scribes.md#measured) |
| 128 machines | [128-machines-again.md](128-machines-again.md) |
| twice the rush's rate | [where-the-time-goes.md](where-the-time-goes.md#twice-the-rate) |
| PostgreSQL on the same cores | [the-rush-on-0a0682d9.md](the-rush-on-0a0682d9.md#beside-postgresql) |

The manual's figures for 48 machines are [of `9d20bb0e`](a-zones-loss-with-room.md), which is this version before its last fixes.
