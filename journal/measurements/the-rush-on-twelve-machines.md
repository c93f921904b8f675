# The production rush on twelve machines

## The question

On 32 cores, `production-rush` fills the machine, and [nearly all of its tail is the generator's own lag](after-the-second-pass.md#one-run-each-of-a7d0b679).
What does a moving payer wait when each of the 12 nodes has a machine, and the callers have cores to spare? The scenario fixes the number of servers.

## The runs

The build was `edd81d74`. There were 12 servers of 6 cores in three zones, 16 machines of 4 cores for the callers, and MinIO on one of 8.
All were virtual, with [the same tunnels in user space](a-hundred-and-twenty-machines.md#the-machines) as before, so every round trip took 2 ms at least, a caller's too. Each row is one run, in ms.

| | commit p50, p99 | moving p99 | settle p99 | over 300, in a million | generator's lag, p99 | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| TLS, full size | 6,136, 43,418 | 52,593 | 54,919 | 843,867 | 30,015 | **failed**: one range stalled for 3 s. Every promise about money held |
| TLS, `--scale 0.5` | 12, 37 | 56 | 68 | 0 | 2.0 | passed, with 15 splits and 12 merges |
| HTTPS, `--scale 0.5` | 26, 62 | 77 | 108 | 1 | 2.2 | passed, with 15 splits and 10 merges |

## The answer

**These machines cannot answer the question at full size.** A machine's tunnel has one thread, which was full on all three servers that we looked at. We had guessed that spare cores would help it.
The tail began earlier, at 28 s, as a new shard came to a machine whose host withheld more than a core from it. That it caused the tail is not proven. Some payments then waited 110 s, while later ones were served.

At half size the generator keeps up, so those rows show the ledger and its network. Nearly nothing misses a gate's 300 ms, but **the moving p99 is two to three times the target of 25**.
At night the p99 is already 17 to 20 here. On the plateau it is about 27 over TLS, and 55 over HTTPS, whose calls make one more trip.
The slowest handoffs are the first six, at 45 to 160. Until then two to four leaders carry all of the load, and copy millions of accounts as well.
