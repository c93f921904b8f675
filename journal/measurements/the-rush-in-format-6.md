# The production rush, after the known losses were fixed

The question was whether the rush still passes at full size with logged time, orders in the log and trial marks, and what they cost. No speed work was done.

Six runs took turns on one virtual machine of 32 AMD EPYC cores, which ran nothing else:

```sh
target/release/pennyrail drill scenarios/production-rush.toml --tls --http --client-cores 21-31
```

Every run passed, with 15 splits, 10 to 13 merges, and every transfer answered. Latencies are in ms. The last column is how long the machine's cores waited for its host.

| run | version | moving p99 | commit p50 | commit p99 | settle p99 | longest wait | opening, s | nodes' µs a call | host's wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `7e23de0a` | 33.0 | 14.1 | 28.3 | 50.3 | 146 | 99.5 | 106.2 | 15 |
| 2 | `1587e958` | 27.3 | 13.8 | 26.2 | 47.1 | 139 | 103.4 | 105.6 | 5 |
| 3 | `7e23de0a` | 66.5 | 18.7 | 86.0 | 138.2 | 359 | 95.9 | 101.4 | 119 |
| 4 | `1587e958` | 27.6 | 14.9 | 31.8 | 55.5 | 177 | 104.5 | 108.6 | 15 |
| 5 | `7e23de0a` | 67.1 | 22.2 | 158.2 | 245.5 | 579 | 100.9 | 101.2 | 247 |
| 6 | `1587e958` | 29.5 | 15.8 | 45.7 | 73.8 | 760 | 101.9 | 105.3 | 46 |

**The lower moving p99 is no gain.** Runs 3 and 5 had a busy host. Only runs 1 and 4 had like hosts, and there the new build's moving p99 is lower while its other latencies are 5 to 12% higher.
The new build takes 4% longer to open the accounts, and 1.6% more CPU in all. Both are outside the old build's range. Which change costs that was not measured.

`1587e958` has the redesigns, but not the fixes that followed their checks. Among those, a hold waits for the store again in small clusters, and a rebuild's old roster is fenced.
