# What the fixes of format 5 cost

`pennyrail drill scenarios/short-rush.toml` ran six times on 32 EPYC cores, with release builds of `158f405f` and `eb98ea08` in turn. All six passed.
`eb98ea08` has the fix of bug 17 and the store's clock, but not the fixes of bugs 321, 350 to 353, 465 and 466.

| build | cores' wait for their host, s | commit p50, p99, p99.9 | moving p99 | settle p99 | longest gap | nodes' CPU, s | memory, MiB | whole drill, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `158f405f` | 27 | 7.0, 14.2, 20 | 20.2 | 34 | 43 | 1,166 | 10,710 | 235 |
| `eb98ea08` | 3 | 6.6, 13.3, 17 | 11.6 | 34 | 23 | 1,051 | 10,684 | 250 |
| `158f405f` | 48 | 6.7, 13.5, 73 | 12.4 | 34 | 33 | 1,149 | 10,520 | 232 |
| `eb98ea08` | 255 | 9.5, 22.9, 32 | 28.3 | 46 | 36 | 1,177 | 10,681 | 251 |
| `158f405f` | 4 | 5.9, 12.2, 15 | 10.1 | 32 | 20 | 1,045 | 10,674 | 232 |
| `eb98ea08` | 24 | 7.3, 14.8, 20 | 12.9 | 35 | 38 | 1,119 | 10,726 | 248 |

Latencies are in milliseconds. The median commit p99 rose from 13.5 to 14.8, and by 0.6 to 1.1 between runs whose hosts were alike. Three runs each cannot confirm so small a change. CPU and memory did not differ.

**The whole drill takes 17 s longer**, in every run. Its load has a fixed length, so the time goes before or after that. It was not traced.

## A zone's loss, with log marks

`pennyrail drill scenarios/zone-out.toml --tls --http` ran six times on 32 cores, with release builds of `158f405f` and `6ba830b7` in turn. The callers share those cores. `6ba830b7` has log marks, but not the change to the drill's retries of bug 352, nor the fix of 616.

| build | cores' wait for their host, s | commit p50, p99, longest | settle p99 | longest gap | generator's lag, p99 | nodes' CPU, s | opening the accounts, s | late writes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `158f405f` | 144 | 25, 1,183, 4,784 | 1,409 | 276 | 445 | 1,772 | 60 | |
| `6ba830b7` | 14 | 28, 690, 4,207 | 897 | 37 | 156 | 1,847 | 98 | 158 |
| `158f405f` | 20 | 14, 256, 2,372 | 347 | 23 | 42 | 1,779 | 53 | |
| `6ba830b7` | 137 | 58, 2,308, 7,668 | 2,576 | 39 | 757 | 1,761 | 100 | 7,827 |
| `158f405f` | 9 | 14, 250, 1,428 | 366 | 18 | 50 | 1,769 | 54 | |
| `6ba830b7` | 287 | 427, 7,225, 20,693 | 7,193 | 118 | 1,590 | 1,725 | 94 | 1,587,456 |

**All three runs of `6ba830b7` failed**, by writes that waited for over 2 s. No other promise broke. `158f405f` does not judge each write, and two of its runs had such waits too.
Between runs whose hosts were alike, the commit p99 is 2 to 2.8 times what it was. Each comparison rests on one run, and the cause was not traced.

**Opening 40 million accounts takes 44 s longer.** That is probably the fix of bug 317, and the 17 s above.

The same six runs were then made with `56818b3e`, which has both of those changes, but not the fix of bug 803.

| build | cores' wait for their host, s | commit p50; p99; longest | nodes' CPU, s | opening the accounts, s | late writes |
| --- | --- | --- | --- | --- | --- |
| `158f405f` | 124 | 16; 931; 5,296 | 1,721 | 58.8 |  |
| `56818b3e` | 28 | 26; 612; 3,183 | 1,894 | 98.6 | 6 |
| `158f405f` | 86 | 16; 434; 2,152 | 1,718 | 53.4 |  |
| `56818b3e` | 68 | 30; 1,055; 5,456 | 1,804 | 93.8 | 1,005 |
| `158f405f` | 31 | 14; 242; 2,615 | 1,742 | 54.0 |  |
| `56818b3e` | 326 | 42; 1,674; 6,255 | 1,774 | 97.5 | 2,867 |

All three of `56818b3e` failed by their late writes. All three of `158f405f` had a wait of over 2 s too.

## The production rush, with all the fixes

`pennyrail drill scenarios/production-rush.toml --tls --http` ran six times on 32 cores, with release builds in turn. The callers had no cores of their own. All six passed.

| build | cores' wait for their host, s | commit p50; p99 | moving p99 | settle p99 | generator's lag, p99 | nodes' CPU, s | memory, MiB | opening the accounts, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `158f405f` | 115 | 19; 480 | 382 | 671 | 255 | 1,843 | 10,999 | 64 |
| `f3ca11fc` | 110 | 25; 557 | 481 | 723 | 285 | 1,862 | 10,976 | 104 |
| `158f405f` | 3 | 12; 20 | 19 | 43 | 1 | 1,706 | 10,792 | 54 |
| `f3ca11fc` | 61 | 23; 383 | 490 | 565 | 161 | 1,866 | 11,220 | 94 |
| `158f405f` | 48 | 14; 723 | 20 | 854 | 374 | 1,808 | 10,771 | 53 |
| `f3ca11fc` | 68 | 26; 442 | 780 | 693 | 140 | 1,842 | 11,346 | 98 |

**The median commit went from 14 ms to 25.** That is probably the wait for the third voter, which a full machine makes late. CPU and memory rose by 3 to 4%.
Only one run had a quiet host, and it was of `158f405f`. So the tails cannot be compared, and nothing shows that `f3ca11fc` still meets the 25 ms for a moving payer.
