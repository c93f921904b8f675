# Format 4 on 120 small machines

## The questions

One machine of 32 cores cannot answer these. Its nodes share a scheduler and a disk, a packet between them costs next to nothing, and 1,000 of them fill it at rest.

1. What does one ledger's commit p99 cost, over the same machines as ledgers of 8? It was 2.2 times on 120. The target is 1.5.
2. How many machines of 2 cores carry a million transfers a second from gathering callers, at a p99 of 100 ms, with every answer checked? The target is 120, and the hope 48.
3. Do 1,000 nodes, several to a machine, keep every promise through a day with a fault every 3 s, at a moving p99 of 300 ms?

The first question names its size, and the other two fit on the same 120 servers. The scripts are first tried on 8.

## The machines

120 servers of 2 EPYC cores and 8 GiB, 30 machines of 4 cores for the callers, and MinIO on one of 8 as the archive. All were virtual. Their traffic ran through tunnels in user space, which took about as much CPU as the ledger,
and a round trip took 2 ms at least. Processors can differ twofold between such machines. Every connection was TLS. Times are in ms.

- **The steady load** is 2,500 single transfers a second for each server, from 25 callers for each, for 45 s on fixed shards. Nine in ten go to merchants by Zipf's law.
- **The million** is the mix of `festival.toml` from 32 callers, on fixed shards. It reaches its full rate in 15 s, and keeps it for 40.
- **The day** is `thousand-nodes.toml` for 130 s, with 8 or 9 nodes to a machine, three zones and a backup. Of its 38 faults, 29 hit all the nodes of one machine for 2 s, by a kill, a pause, or a kill with the loss of their witnesses. The rest isolated one node.

## The first runs, of `d0efe2d1`

One run each. The million had 10 million accounts.

| load | servers; shards | commit p50, p99 | settle p99 | for each server: the ledger's cores; packets sent a second | verdict |
| --- | --- | --- | --- | --- | --- |
| steady, as 15 ledgers | 120; 120 | 9, 24 to 38, with a median of 28.5 | 54 | 0.43; 5,251 | passed |
| steady, as one | 120; 128 | a p99 of 108 to 137, as one caller's process saw it | | 0.48; 5,349 | none |
| the million at a scale of 0.15, on the trial's machines | 8; 8 | 13, 47 | 71 | | passed |
| the million | 64; 64 | 53, 928 | 1,193 | 0.56; 6,161 | passed |
| the million | 120; 128 | 316, 1,722 | 2,296 | 0.61; 3,922 | passed |
| the day | 120; 119 to 553 | 20, 184, and **235 while moving** | 309 | | passed |

**1,000 nodes kept every promise**, through 332 splits and 469 merges, for 954,823 transfers. 65 audits of 66 were answered, and the longest wait was 1,413.

**The million was carried and checked, but twice the machines made it six times as slow at the median.** On 120, each machine of callers sent 4,400 packets a second, against 25,800 on 64, so the callers seem to have been sent through gateways.

The one ledger has no verdict, in two tries: its 3,000 callers make 360,000 TLS connections, and some were not ready 45 s after they began.

The trial also played the day on 64 nodes and 8 machines, with `--scale 0.064`. That was a mistake, since the scale lowers the thresholds too: 433 shards filled the 16 cores. Money held, but five ranges stalled for over 2 s.

## After the work on [traffic among many leaders](../decisions/many-leaders.md)

Each build had a new set of machines, with 128 servers and 32 for the callers, so that no server leads two shards of the steady load. One run each.

| build | load | servers; shards | commit p50, p99 | settle p99 | verdict |
| --- | --- | --- | --- | --- | --- |
| `b922ef72`, no LTO | the million, 10 million accounts | 48; 32 | 29, 438 | 794 | passed |
| | | 64; 64 | 22, 84 | 178 | passed |
| | | 120; 128 | 23, 65 | 136 | passed |
| | steady, as 16 ledgers | 128; 128 | 10, 25 to 87, with a median of 32 | 58 | passed |
| | steady, as one | 128; 128 | 27, 15,540 | 16,572 | passed. One machine of callers was full, and lagged by 15 s. Another saw a p99 of 137 to 185 |
| `a7d0b679` | the million, 40 million accounts | 64; 64 | 25, **90** | 189 | passed |
| | | 120; 128 | 23, 75 | 144 | **failed**: our script stopped the nodes before the final balances were read. The other checks held |
| | steady, as 16 ledgers | 128; 128 | 9, 19 to 59, with a median of 28 | 53 | passed |
| | steady, as one | 128; 128 | 18, **77** | 173 | passed |
| | the day | 120; 124 to 551 | 8, 79, and **152 while moving** | 212 | passed, with 324 splits and 456 merges. 64 audits of 66 were answered |

Opening and funding the 40.5 million accounts took 38 and 40 s on 64 servers, and 43 s on 120.

Four more runs have no verdict, through our timetable. In three steady runs of `c5dc5731` some callers connected too late: a drill makes its TCP connections one at a time, so give it four parts to a machine.
A first million of `a7d0b679` on 64 lost its final balances too. One caller saw a p99 of 78 to 80 there. Reading 40 million balances takes 18 s or more.

## The answers

1. **2.8 times, which misses 1.5**, and is worse than the 2.2 that was measured without TLS on other machines. With 1,024 merchants as the only payees, a caller saw 43 to 51, and with nothing crossing shards 34 to 48.
   So checks of cold payees are probably most of the gap. The rest is near 1.5 times by itself, perhaps because each of the control's servers hears only two machines of callers.
2. **64 machines**, on fixed shards and for 40 s. 48 carry the rate, but not the p99.
3. **Yes**, in both runs. No machine was destroyed in them, and there was no power cut.
