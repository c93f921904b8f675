# 2037 to 2046. Stalls at the limits of size and load

**Found by** independent testing at the limits, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

| bug | how it shows | cause |
| --- | --- | --- |
| 2043 | Recovery from a power cut takes 7 to 14 s with 44 to 128 shards, on full cores or beside a store that throttles. | Not traced. |
