# 2037 to 2046. Stalls at the limits of size and load

**Found by** independent testing at the limits, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

| bug | how it shows | cause |
| --- | --- | --- |
| 2043 | Recovery from a power cut takes 7 to 14 s with 44 to 128 shards, on full cores or beside a store that throttles. | Not traced. |
| 2044 | `load` of a million accounts takes 115 s on nodes of 512 MiB, and 5 s on larger ones. | The library waits from a lower backlog than that at which a shard writes early. |
| 2046 | While the range of a payer of 300,000 a second moves, writes wait up to 2.3 s. | Probably bug 1640. |
