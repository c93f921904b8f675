# `production-rush` and `festival`: the first runs at full size

One run of each, with `--tls`, on a 32-core AMD EPYC virtual machine that ran nothing else, with the data on its disk. The rush had `--client-cores 22-31`, and the festival `24-31`.
`98222765` is from before the work on the request path and the engine. Its drill's clients [share their TLS tickets, and shake hands on their main thread](../verification/drill.md#cold-clients-zones-and-a-million-a-second),
so some of the difference is the drill's. `25cee360` has one edge tier, dialling out of a payment's way, bundles, and the faster store. Times are in ms.

| | commit p50 / p99 | moving p99 | settle p99 | over 300, in a million | generator's lag, p99 | CPU of nodes; of clients, s | nodes' GiB | the host kept its cores waiting, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rush, `98222765` | 10 / 1,014 | 1,462 | 1,084 | 44,566 | 976 | 1,631; 782 | 13.0 | 133 |
| rush, `25cee360` | 9 / 136 | 161 | 159 | 193 | 109 | 1,579; 757 | 14.0 | 103 |
| `--http`, `98222765` | 16 / 775 | 571 | 799 | 31,711 | 741 | 2,115; 683 | 14.4 | 11 |
| `--http`, `25cee360` | 20 / 145 | 95 | 213 | 368 | 47 | 1,773; 701 | 13.2 | 292 |
| festival, `98222765` | 6,656 / 38,371 | 38,666 | 43,450 | 804,516 | 24,396 | 1,998; 1,001 | 26.9 | 20 |
| festival, `25cee360` | 2,292 / 40,075 | 37,388 | 47,710 | 690,106 | 7,688 | 1,668; 858 | 26.9 | 3 |

Every operation was answered, and every promise about money held. **Every target of latency was missed.**

**In the rush the generator is much of the tail.** It took 40 to 45 µs an operation, which at the peak's 203,000 a second is 8 or 9 of its 10 cores. The nodes' average would fill 19 or more of their 22.
On `25cee360` the median second's p99 was 40 at 97,000 commits a second (18 over HTTP), while the generator's lag stayed under 20. On the plateau it was 97 to 138, and the lag in the worst seconds 134 to 223.

**The festival was not carried.** Both runs also failed, since a handoff was still copying at the end. Each figure below is of ten seconds, on `25cee360`:

| from second | 20 | 30 | 40 | 50 | 60 to 120 |
| --- | --- | --- | --- | --- | --- |
| thousands of commits a second | 218 | 428 | 667 | 745 | 780 to 965 |
| the median second's p99 | 10 | 837 | 18 | 13,943 | 28,541 to 62,620 |
| shards | 4 | 7 | 8 | 12 | 13 to 20 |

`98222765` made 678,000 to 788,000 on the plateau. The nodes of `25cee360` put their slow moments down to applying (694), to being blocked in a sync (501), to syncing the log (170), and to handoffs (168).
The generator kept up until the ledger fell behind, and lagged by seconds once millions of calls were open.

Opening the accounts ran at 263,000 to 275,000 a second on the first build, and 393,000 to 398,000 on the second. Reading them all back took 5 to 9 s. The judge took 9 s for the rush's 17 million operations, and 50 s for the festival's 109 million.
