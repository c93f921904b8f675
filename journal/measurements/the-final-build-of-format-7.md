# The final build of format 7

Each set of runs had a fresh virtual machine of 32 AMD EPYC cores, which ran nothing else, and binaries from `cargo build --release`. Every run is here.
Times are in ms. *Host* is the seconds for which the cores waited for their host, which is under 20 on a quiet one. *Lag* is the generator's own lateness, and is part of every wait.

## Faults at the peak

These are single runs of `9b2ef527`, in this order, beside the slow store. That build lacks the version's last fixes, among them those of overrulings and rosters (`3e4f592c`), of salvages, and of a cut's age. The faults were not played again after those.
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
