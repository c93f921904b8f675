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
